//! Which spellings of a word match, through the index.

use lantern_index::text::AnalyzerVersion;
use serde_json::{Value, json};

use crate::support::{Owner, parse, sleep_seconds, upsert};
use crate::vector_data::find_ids;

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

#[lantern_virtual_time::test]
async fn phrase_keeps_the_order_of_three_word_fragments() {
    let match_phrases = async |document| {
        let has_full_phrase = matches_phrase(document, "low mid or high").await;
        (has_full_phrase, matches_phrase(document, "low or high").await)
    };
    assert_eq!(match_phrases("low mid- or high-range").await, (true, false));
    let matches = match_phrases("low- mid- or high-range").await;
    assert_eq!(matches, (true, false));
}

#[lantern_virtual_time::test]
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
    assert!(misses.is_empty(), "{misses:?}");
}

#[lantern_virtual_time::test]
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
    assert_eq!(matches, [true; 4]);
}

#[lantern_virtual_time::test]
async fn greek_subscript_continues_its_word() {
    assert!(matches_document("english", "K<sub>b</sub> line", json!({"query": "Kb"})).await);
    let is_match = matches_document("english", "K<sub>β</sub> line", json!({"query": "Kβ"})).await;
    assert!(is_match);
}

#[lantern_virtual_time::test]
async fn subscript_inside_a_tex_formula_continues_its_word() {
    assert!(matches_document("english", "NO$_2$ levels", json!({"query": "NO2"})).await);
    let is_match = matches_document("english", "$NO_2$ levels", json!({"query": "NO2"})).await;
    assert!(is_match);
}

#[lantern_virtual_time::test]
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
    assert_eq!(scores[0], scores[1]);
}

#[lantern_virtual_time::test]
async fn thai_pattern_replaces_only_its_own_words() {
    for mode in ["all", "phrase"] {
        for (query, option, expected) in [
            ("ชอบคอมพิวเ", "prefix", true),
            ("ชอบคอมพีวเตอร์มาก", "fuzzy", true),
            ("อ่านคอมพิวเ", "prefix", false),
            ("อ่านคอมพีวเตอร์มาก", "fuzzy", false),
            ("มากคอมพิวเ", "prefix", mode == "all"),
        ] {
            let text = json!({"query": query, option: true, "match": mode});
            assert_eq!(
                matches_document("none", "ฉันชอบคอมพิวเตอร์มาก", text).await,
                expected,
                "{query}, {mode}"
            );
        }
    }
}

#[lantern_virtual_time::test]
async fn accented_stop_word_is_optional_but_searchable() {
    let owner = Owner::create().await;
    let rows = [("accent", "Å gap"), ("neither", "one gap"), ("plain", "a gap")];
    owner.commit(json!(rows.map(|(id, body)| upsert(id, json!({"body": body}))))).await;
    for _ in 0..2 {
        for (query, mode, expected) in [
            ("Å", "any", "accent"),
            ("Å", "all", "accent"),
            ("Å", "phrase", "accent plain"),
            ("Å gap", "all", "accent neither plain"),
            ("Å gap", "phrase", "accent plain"),
        ] {
            let mut queries = Vec::from([false, true].map(|fuzzy| {
                json!({"type": "search", "text": {"field": "body", "query": query, "match": mode, "fuzzy": fuzzy}})
            }));
            queries.extend(
                (mode == "all")
                    .then(|| json!({"type": "scan", "filter": {"body": {"$match": query}}})),
            );
            for query in queries {
                let mut ids = find_ids(&owner, &query).await;
                ids[1..].sort();
                assert_eq!(ids.join(" "), expected, "{query}");
            }
        }
        owner.tenant.checkpoint().await.unwrap();
    }
}

#[lantern_virtual_time::test]
async fn field_gets_analyzer_4_only_when_it_is_declared_again() {
    let schema = json!({"text": {"title": {}}});
    let owner = Owner::create_with_analyzer(
        Default::default(),
        schema["text"].clone(),
        AnalyzerVersion::V3,
    )
    .await;
    let search = json!({"type": "search", "text": {"field": "title", "query": "NO2"}});
    owner.commit(json!([upsert("a", json!({"title": "$NO_2$"}))])).await;
    owner.tenant.checkpoint().await.unwrap();
    let mut owner = owner.take_over().await;
    owner.commit(json!([upsert("b", json!({"title": "$NO_2$"}))])).await;
    assert!(find_ids(&owner, &search).await.is_empty());
    for _ in 0..2 {
        owner = owner.take_over().await;
        owner.tenant.update_schema(parse(schema.clone())).await.unwrap();
        sleep_seconds(60).await;
        assert_eq!(find_ids(&owner, &search).await, ["a", "b"]);
    }
}

#[lantern_virtual_time::test]
async fn highlight_follows_an_array_string_that_ends_with_a_hyphen() {
    let owner = Owner::create().await;
    owner.commit(json!([upsert("a", json!({"body": ["é", "OH-", "CO<sub>2</sub>"]}))])).await;
    owner.commit(json!([upsert("b", json!({"body": "é OH, CO<sub>2</sub>"}))])).await;
    let search =
        json!({"type": "search", "text": {"field": "body", "query": "CO2"}, "highlight": ["body"]});
    let rows = json!(owner.query_one(search).await.rows);
    assert_eq!(rows[0]["highlights"]["body"][0][0], 6);
    assert_eq!(rows[0]["highlights"], rows[1]["highlights"]);
}
