//! A small tenant that takes the code paths of a large one.

use std::cell::RefCell;

use lantern_api::ResultRow;
use lantern_threshold::{Shrinking, ShrunkThresholds, ThresholdCounts};
use serde_json::json;

use super::{Comparison, run_seeds};
use crate::code_layouts::check_search_among_ties;
use crate::support::{parse, upsert};

impl Comparison {
    /// Checkpoints only new rows, so that every merge can reuse all row files of its inputs.
    async fn merge_many_row_files(&mut self) {
        for file_index in 0..8 {
            let create_upsert = |index| {
                upsert(&format!("{index}/{file_index}"), json!({"padding": "p".repeat(200)}))
            };
            self.compare_commit((0..12).map(create_upsert).collect(), Vec::new()).await;
            self.owner.tenant.checkpoint().await.unwrap();
        }
        self.compare_all_query_types().await;
    }

    /// The search may miss a row, but must fill its limit with current rows that pass its filters.
    async fn check_approximate_search(&mut self) {
        let vector =
            json!({"field": "embedding", "value": self.generator.generate_vector("embedding")});
        let query = json!({"type": "search", "vector": vector, "limit": 1000});
        let mut request = self.generator.generate_request(vec![query]);
        // The field may have been dropped.
        let Ok(mut response) = self.model.query(&parse(request.clone())) else { return };
        let allowed_rows = response.results.remove(0).rows.unwrap();
        let limit = 1 + self.generator.draw_below(4);
        request["queries"][0]["limit"] = limit.into();
        let rows = self.owner.query(request.clone()).await.unwrap().results.remove(0).rows.unwrap();
        let is_returned = |allowed: &&ResultRow| {
            rows.iter().any(|row| {
                (&row.id, row.version, &row.fields)
                    == (&allowed.id, allowed.version, &allowed.fields)
            })
        };
        let counts = [rows.len(), allowed_rows.iter().filter(is_returned).count()];
        assert_eq!(counts, [limit.min(allowed_rows.len()); 2], "seed {}: {request}", self.seed);
        // The first ten rows of a hybrid search are exact.
        request["queries"][0]["vector"]["candidates"] = (4 * limit).into();
        request["queries"][0]["text"] = json!({"field": "body", "query": "foxes"});
        request["queries"][0]["limit"] = 10.into();
        self.compare_query(&request, &request).await;
    }
}

#[test]
fn tenant_with_shrunk_thresholds_matches_the_reference_model_on_both_sides_of_each() {
    let counts = RefCell::new(ThresholdCounts::default());
    run_seeds(0..32, async |seed| {
        let thresholds = ShrunkThresholds::new(Shrinking::Random { seed });
        let mut comparison = Comparison::create(seed, 60).await;
        comparison.insert_data(200).await;
        let (step_count, mut logical_bytes) = (seed as usize % 5, 0);
        for _ in 0..15 {
            let patch = comparison.generator.generate_bulk_patch();
            comparison.compare_commit(json!([patch]), Vec::new()).await;
            comparison.run_maintenance().await;
            comparison.check_approximate_search().await;
            comparison.run_steps(step_count).await;
            logical_bytes = comparison.owner.tenant.read_usage().await.unwrap().logical_bytes;
        }
        // The steps may drop a field, which counts until a merge.
        if step_count == 0 {
            let tenant = &comparison.owner.tenant;
            tenant.compact().await.unwrap();
            assert_eq!(
                logical_bytes,
                tenant.read_usage().await.unwrap().logical_bytes,
                "seed {seed}"
            );
        }
        if seed % 4 == 0 {
            comparison.run_indexing_steps(12).await;
        }
        if seed % 4 == 1 {
            comparison.merge_many_row_files().await;
        }
        counts.borrow_mut().add_counts(thresholds.into_counts());
        if seed == 0 {
            let thresholds = ShrunkThresholds::new(Shrinking::All);
            check_search_among_ties(100).await;
            counts.borrow_mut().add_counts(thresholds.into_counts());
        }
    });
    let list_uncovered =
        |name| counts.borrow().list_uncovered(&format!("crates/lantern-{name}/src"));
    let uncovered = ["index", "run", "snapshot", "query", "scheduler"]
        .map(|name| list_uncovered(name).unwrap());
    assert!(uncovered.concat().is_empty(), "{uncovered:#?}");
}
