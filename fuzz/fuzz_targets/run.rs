//! A run with changed bytes and valid checksums: every kind of query, then a write and a merge.
#![no_main]

use lantern_fuzz::fixture::{Fixture, block_on};
use lantern_fuzz::mutation::read_and_merge;
use lantern_fuzz::{SAMPLE, run_query};
use serde_json::json;

/// Returns the number of queries that failed.
fn read_run(mutations: &[(u8, u16, u8)]) -> usize {
    let sample = &*SAMPLE;
    let vector = json!({"field": "embedding", "value": [1, 2, 3]});
    let queries = [
        json!({"type": "search", "vector": vector, "text": {"field": "body", "query": "common word1"}, "highlight": ["body"]}),
        json!({"type": "search", "vector": {"field": "embedding", "value": [1, 2, 3], "exact": true}, "filter": {"tags": 1}}),
        json!({"type": "search", "text": {"field": "body", "query": "common word2 向量", "match": "phrase"}}),
        json!({"type": "scan", "filter": {"n": {"$gt": 50}, "$id": {"$prefix": "row-1"}}, "order_by": {"field": "n"}, "limit": 5}),
        json!({"type": "count", "filter": {"embedding": {"$exists": true}}, "group_by": "tags"}),
        json!({"type": "traverse", "start": {"ids": ["row-12"]}, "steps": [{"direction": "both", "max_depth": 2}]}),
    ];
    block_on(async {
        let fixture = Fixture::new();
        let snapshot = sample.open(&fixture, sample.mutate_object(mutations));
        let mut failure_count = 0;
        for query in queries {
            let body = json!({"queries": [query]}).to_string();
            failure_count += usize::from(run_query(&snapshot, body.as_bytes()).await.is_err());
        }
        failure_count + usize::from(read_and_merge(&fixture, &snapshot).await.is_err())
    })
}

libfuzzer_sys::fuzz_target!(
    init: assert_eq!(read_run(&[]), 0),
    |mutations: Vec<(u8, u16, u8)>| {
        read_run(&mutations);
    }
);
