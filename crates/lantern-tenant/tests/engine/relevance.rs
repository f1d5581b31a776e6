//! Ranking quality: irregular text, and the Cranfield collection against the figures of other
//! implementations.

use std::path::Path;

use serde_json::{Value, json};

use crate::cases::check_every_state;
use crate::support::{Owner, get_test_directory, parse, upsert};

const DIMENSION_COUNT: usize = 384;
/// A ranking may fall this far short of its reference.
const TOLERANCE: f64 = 0.01;

fn read_records(directory: &Path, name: &str) -> Vec<Value> {
    let text = std::fs::read_to_string(directory.join(format!("cranfield_{name}.jsonl"))).unwrap();
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Adds the embeddings that `benchmarks/search/embed.py cranfield` wrote.
fn add_embeddings(records: &mut [Value], directory: &Path, name: &str) {
    let bytes = std::fs::read(directory.join(format!("cranfield_{name}.f32"))).unwrap();
    let values: Vec<f32> = bytes.as_chunks().0.iter().map(|&v| f32::from_le_bytes(v)).collect();
    assert_eq!(values.len(), records.len() * DIMENSION_COUNT);
    for (record, vector) in records.iter_mut().zip(values.chunks(DIMENSION_COUNT)) {
        record["meaning"] = json!(vector);
    }
}

/// Leaves two runs and rows in memory.
async fn load_documents(documents: &[Value]) -> Owner {
    let owner = Owner::create().await;
    let schema = json!({"vectors": {"meaning": {"dimensions": DIMENSION_COUNT}}});
    owner.tenant.update_schema(parse(schema)).await.unwrap();
    for batch in documents.chunks(600) {
        owner.tenant.checkpoint().await.unwrap();
        owner
            .commit(
                batch.iter().map(|row| upsert(row["id"].as_str().unwrap(), row.clone())).collect(),
            )
            .await;
    }
    owner
}

/// Returns the mean nDCG@10, with binary relevance, of a search on the given sides.
async fn compute_ndcg(owner: &Owner, queries: &[Value], sides: &[&str]) -> f64 {
    let get_gain = |rank: usize| 1.0 / (rank as f64 + 2.0).log2();
    let mut total = 0.0;
    for query in queries {
        let mut search = json!({"type": "search", "select": []});
        for &side in sides {
            search[side] = match side {
                "text" => json!({"field": "body", "query": query["query"]}),
                _ => json!({"field": "meaning", "value": query["meaning"]}),
            };
        }
        let relevant = query["relevant"].as_array().unwrap();
        let rows = owner.query_one(search).await.rows.unwrap();
        let ranks = (0..rows.len()).filter(|&rank| relevant.contains(&json!(rows[rank].id)));
        total += ranks.map(get_gain).sum::<f64>()
            / (0..relevant.len().min(10)).map(get_gain).sum::<f64>();
    }
    let ndcg = total / queries.len() as f64;
    println!("nDCG@10 of {sides:?}: {ndcg:.4}");
    ndcg
}

/// The reference is bm25s with English stemming and stop words.
#[lantern_virtual_time::test]
#[ignore = "needs LANTERN_TEST_DATA"]
async fn cranfield_bm25_reaches_the_reference_ndcg() {
    let data = get_test_directory("LANTERN_TEST_DATA");
    let queries = read_records(&data, "queries");
    check_every_state(load_documents(&read_records(&data, "documents")).await, async |owner| {
        assert!(compute_ndcg(owner, &queries, &["text"]).await >= 0.376 - TOLERANCE);
    })
    .await;
}

/// The references are an exact search with all-MiniLM-L6-v2, and its fusion with bm25s.
#[lantern_virtual_time::test]
#[ignore = "needs LANTERN_TEST_DATA and LANTERN_TEST_EMBEDDINGS"]
async fn cranfield_vector_and_hybrid_search_reach_the_reference_ndcg() {
    let [data, embeddings] =
        ["LANTERN_TEST_DATA", "LANTERN_TEST_EMBEDDINGS"].map(get_test_directory);
    let [documents, queries] = ["documents", "queries"].map(|name| {
        let mut records = read_records(&data, name);
        add_embeddings(&mut records, &embeddings, name);
        records
    });
    check_every_state(load_documents(&documents).await, async |owner| {
        assert!(compute_ndcg(owner, &queries, &["vector"]).await >= 0.395 - TOLERANCE);
        assert!(compute_ndcg(owner, &queries, &["vector", "text"]).await >= 0.424 - TOLERANCE);
    })
    .await;
}

#[lantern_virtual_time::test]
async fn text_search_finds_exactly_the_rows_with_an_equivalent_spelling() {
    let owner = Owner::create().await;
    let schema = json!({"text": {"turkish": {"language": "turkish"}}});
    owner.tenant.update_schema(parse(schema)).await.unwrap();
    let rows = json!({
        "city": {"turkish": "İzmir IŞIK"},
        "soft": {"body": "naïve photo\u{ad}synthesis"},
        "split": {"body": "a well-\nknown photosyn-\nthesis rate, well measured"},
        "thai": {"body": "ฉันชอบอ่านหนังสือมาก"},
        "c": {"body": "C"},
        "c#": {"body": "C# guide"},
        "c++": {"body": "the long C++ guide"},
        "a": {"body": "vitamin A deficiency"},
        "d": {"body": "a vitamin D deficiency"},
        "hamlet": {"body": "To be, or not to be"},
    });
    let rows = rows.as_object().unwrap().iter();
    owner.commit(rows.map(|(id, fields)| upsert(id, fields.clone())).collect()).await;
    let cases: [(_, _, _, &[&str]); 11] = [
        ("turkish", "izmir", "any", &["city"]),
        ("turkish", "ışık", "any", &["city"]),
        ("body", "naive", "any", &["soft"]),
        ("body", "photosynthesis", "any", &["soft", "split"]),
        ("body", "a well-known photosynthesis rate", "phrase", &["split"]),
        ("body", "หนังสือ", "any", &["thai"]),
        ("body", "C++", "any", &["c++"]),
        ("body", "C", "any", &["c"]),
        ("body", "vitamin A deficiency", "phrase", &["a"]),
        ("body", "to be or not to be", "phrase", &["hamlet"]),
        ("body", "the", "any", &[]),
    ];
    check_every_state(owner, async |owner| {
        let mut mismatches = Vec::new();
        for (field, query, mode, expected) in cases {
            let text = json!({"field": field, "query": query, "match": mode});
            let rows = owner.query_one(json!({"type": "search", "text": text})).await.rows.unwrap();
            let ids: Vec<_> = rows.into_iter().map(|row| row.id).collect();
            if ids != expected {
                mismatches.push((query, ids));
            }
        }
        assert_eq!(mismatches, []);
    })
    .await;
}
