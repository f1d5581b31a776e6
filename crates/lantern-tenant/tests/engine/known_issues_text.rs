//! Expected failures of text search and text fields. Each test first checks a case without its trigger.

use serde_json::{Value, json};

use crate::support::{Owner, parse, upsert};

/// Returns whether the text query `text` matches a row whose field in `language` is `document`.
async fn matches_document(language: &str, document: &str, mut text: Value) -> bool {
    let owner = Owner::create().await;
    let schema = json!({"text": {"title": {"language": language}}});
    owner.tenant.update_schema(parse(schema)).await.unwrap();
    owner.commit(json!([upsert("a", json!({"title": document}))])).await;
    text["field"] = "title".into();
    !owner.query_one(json!({"type": "search", "text": text})).await.rows.unwrap().is_empty()
}

async fn matches_phrase(document: &str, query: &str) -> bool {
    matches_document("english", document, json!({"query": query, "match": "phrase"})).await
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: fragments share a position")]
async fn phrase_keeps_the_order_of_three_word_fragments() {
    let match_phrases = async |document| {
        let has_full_phrase = matches_phrase(document, "low mid or high").await;
        (has_full_phrase, matches_phrase(document, "low or high").await)
    };
    assert_eq!(match_phrases("low mid- or high-range").await, (true, false));
    let matches = match_phrases("low- mid- or high-range").await;
    assert_eq!(matches, (true, false), "known issue: fragments share a position");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the dictionary splits a pattern")]
async fn prefix_and_fuzzy_match_thai_words() {
    let word = "คอมพิวเตอร์";
    assert!(matches_document("none", word, json!({"query": word, "prefix": true})).await);
    let prefixes = word.char_indices().skip(1).map(|(end, _)| (&word[..end], "prefix"));
    let mut misses = Vec::new();
    for (query, option) in prefixes.chain([("คอมพีวเตอร์", "fuzzy")]) {
        if !matches_document("none", word, json!({"query": query, option: true})).await {
            misses.push(query);
        }
    }
    assert!(misses.is_empty(), "known issue: the dictionary splits a pattern: {misses:?}");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: an accented stop word has another term")]
async fn stop_word_matches_with_and_without_its_accent() {
    let match_spellings = async |language| {
        let mut matches = Vec::new();
        for (document, query) in [("pie à la mode", "a la mode"), ("pie a la mode", "à la mode")]
        {
            for mode in ["all", "phrase"] {
                let text = json!({"query": query, "match": mode});
                matches.push(matches_document(language, document, text).await);
            }
        }
        matches
    };
    assert_eq!(match_spellings("none").await, [true; 4]);
    let matches = match_spellings("english").await;
    assert_eq!(matches, [true; 4], "known issue: an accented stop word has another term");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a subscript must be ASCII")]
async fn greek_subscript_continues_its_word() {
    assert!(matches_document("english", "K<sub>b</sub> line", json!({"query": "Kb"})).await);
    let is_match = matches_document("english", "K<sub>β</sub> line", json!({"query": "Kβ"})).await;
    assert!(is_match, "known issue: a subscript must be ASCII");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a subscript must start its formula")]
async fn subscript_inside_a_tex_formula_continues_its_word() {
    assert!(matches_document("english", "NO$_2$ levels", json!({"query": "NO2"})).await);
    let is_match = matches_document("english", "$NO_2$ levels", json!({"query": "NO2"})).await;
    assert!(is_match, "known issue: a subscript must start its formula");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a stop word changes the bonus of exact matches")]
async fn prefix_phrase_with_a_stop_word_has_the_scores_of_all() {
    let compute_scores = async |query: &str| {
        let owner = Owner::create().await;
        let rows = [("exact", query), ("longer", "climbdown rate")];
        owner.commit(json!(rows.map(|(id, body)| upsert(id, json!({"body": body}))))).await;
        let mut scores = Vec::new();
        for mode in ["all", "phrase"] {
            let text = json!({"field": "body", "query": query, "prefix": true, "match": mode});
            let rows = owner.query_one(json!({"type": "search", "text": text})).await.rows.unwrap();
            assert_eq!(rows[0].id, "exact");
            scores.push(rows[0].score);
        }
        scores
    };
    let scores = compute_scores("rate during climb").await;
    assert_eq!(scores[0], scores[1]);
    let scores = compute_scores("rate of climb").await;
    assert_eq!(scores[0], scores[1], "known issue: a stop word changes the bonus of exact matches");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the drop keeps nested values")]
async fn drop_of_a_dotted_text_path_erases_its_values() {
    let keeps_value = async |name| {
        let owner = Owner::create().await;
        owner.tenant.update_schema(parse(json!({"text": {"author.name": {}}}))).await.unwrap();
        owner.commit(json!([upsert("a", json!({"author": {"name": "Noether"}}))])).await;
        owner.tenant.drop_field(name).await.unwrap();
        owner.read_rows().await.to_string().contains("Noether")
    };
    assert!(!keeps_value("author").await);
    assert!(!keeps_value("author.name").await, "known issue: the drop keeps nested values");
}
