//! Ordered edges, traversals with a `target` or `edges`, and PageRank.

use std::collections::BTreeMap;

use lantern_threshold::{Shrinking, ShrunkThresholds};
use serde_json::{Value, json};

use super::{Comparison, Generator, run_seeds};
use crate::support::{parse, remove_nulls, upsert};

/// The rounding error of the model's scores.
const SCORE_TOLERANCE: f64 = 1e-12;

impl Generator {
    fn generate_weighted_insertion(&mut self) -> Value {
        let mut operation = self.generate_insertion();
        if operation["op"] == "upsert_edge" {
            let weight = self.draw_element(json!([1, 2, 2, 0.25, 30, 0, -1, "7", [1, 5], null]));
            operation["fields"] =
                remove_nulls(json!({"weight": weight, "o": self.generate_value()}));
        }
        operation
    }

    fn generate_edge_filter(&mut self) -> Value {
        self.draw_element(json!([null, null, {"weight": {"$ne": 2}}]))
    }

    fn generate_ordered_edges(&mut self) -> Value {
        let mut query = self.generate_query("edges", 0);
        let (field, direction) =
            (self.choose(&["weight", "o", "o.k"]), self.choose(&["asc", "desc"]));
        query["order_by"] = json!({"field": field, "direction": direction});
        query["edge_filter"] = self.generate_edge_filter();
        remove_nulls(query)
    }

    fn generate_traversal(&mut self) -> Value {
        let mut query = self.generate_query("traverse", 0);
        if self.draw_chance(50) {
            let direction = self.choose(&["out", "in", "both"]);
            let (max_depth, edge_filter) = (1 + self.draw_below(8), self.generate_edge_filter());
            let step =
                json!({"direction": direction, "max_depth": max_depth, "edge_filter": edge_filter});
            query["steps"] = json!([remove_nulls(step)]);
        }
        if self.draw_chance(60) {
            query["target"] =
                (0..self.choose(&[1, 1, 3, 40])).map(|_| self.generate_id()).collect();
        }
        // The edges of a path depend on which of the shortest paths it is. The model chooses the same
        // one as the engine unless a step after the first has several hops.
        let later_steps = &query["steps"].as_array().unwrap()[1..];
        let has_same_paths = later_steps.iter().all(|step| step.get("max_depth").is_none());
        query["edges"] = json!(has_same_paths || query.get("target").is_none());
        query
    }

    fn generate_pagerank(&mut self) -> Value {
        remove_nulls(json!({
            "type": "pagerank",
            "start": self.generate_nodes(0),
            "direction": self.choose(&["out", "in", "both"]),
            "label": self.choose(&[None, None, Some("cites")]),
            "weight": self.choose(&[None, Some("weight")]),
            "edge_filter": self.generate_edge_filter(),
            "filter": self.draw_chance(30).then(|| self.generate_filter()),
            "max_error": self.choose(&[None, None, Some(1e-2), Some(1e-9)]),
            "limit": self.choose(&[3, 10_000, 10_000]),
        }))
    }
}

impl Comparison {
    /// Checks the result against the exact scores, and that it does not depend on the parts.
    /// Returns its `error_bound`.
    async fn compare_pagerank(&mut self, query: Value) -> f64 {
        let mut request = self.generator.generate_request(vec![query.clone()]);
        let actual = self.owner.query(request.clone()).await.unwrap().results.remove(0);
        if self.generator.draw_chance(20) {
            self.run_maintenance().await;
            assert_eq!(
                self.owner.query(request.clone()).await.unwrap().results[0],
                actual,
                "{request}"
            );
        }
        request["queries"][0]["limit"] = json!(10_000);
        let expected = self.model.query(&parse(request.clone())).unwrap().results.remove(0);
        let mut expected_rows = BTreeMap::from_iter(
            expected.rows.unwrap().into_iter().map(|row| (row.id.clone(), row)),
        );
        let (rows, error_bound) = (actual.rows.unwrap(), actual.error_bound.unwrap());
        assert!(error_bound <= query["max_error"].as_f64().unwrap_or(0.85), "{request}");
        assert!(rows.is_sorted_by(|a, b| (b.score, &a.id) < (a.score, &b.id)), "{request}");
        let mut error_sum = 0.0;
        for row in &rows {
            let expected_row = expected_rows.remove(&row.id).expect("a walk reaches the row");
            assert_eq!((row.version, &row.fields), (expected_row.version, &expected_row.fields));
            let error = expected_row.score.unwrap() - row.score.unwrap();
            assert!(error >= -SCORE_TOLERANCE, "{request}: {:?} is {error} too low", row.id);
            error_sum += error;
        }
        let is_full = rows.len() == query["limit"];
        let last_score = rows.last().filter(|_| is_full).map_or(0.0, |row| row.score.unwrap());
        error_sum += expected_rows
            .values()
            .map(|row| (row.score.unwrap() - last_score).max(0.0))
            .sum::<f64>();
        assert!(
            error_sum <= error_bound + SCORE_TOLERANCE,
            "{request}: {error_sum} > {error_bound}"
        );
        error_bound
    }
}

#[test]
fn graph_queries_match_the_reference_model() {
    run_seeds(0..10, async |seed| {
        let _thresholds =
            (seed % 2 == 1).then(|| ShrunkThresholds::new(Shrinking::Random { seed }));
        let id_count = if seed % 5 < 2 { 150 } else { 40 };
        let mut comparison = Comparison::create(seed, id_count).await;
        for _ in 0..4 {
            let operations =
                (0..2 * id_count).map(|_| comparison.generator.generate_weighted_insertion());
            let operations = operations.collect();
            comparison.compare_commit(operations, Vec::new()).await;
            for _ in 0..4 {
                comparison.compare_random_commit().await;
                let queries = (0..8).map(|_| comparison.generator.generate_traversal()).collect();
                let request = comparison.generator.generate_request(queries);
                assert!(comparison.compare_query(&request, &request).await.is_some(), "{request}");
                let query = comparison.generator.generate_ordered_edges();
                comparison.compare_query_pages(query).await;
                let query = comparison.generator.generate_pagerank();
                comparison.compare_pagerank(query).await;
            }
            comparison.run_maintenance().await;
        }
    });
}

#[lantern_virtual_time::test]
async fn pagerank_that_reads_only_a_part_of_the_graph_keeps_its_error_bound() {
    let (row_count, mut error_bounds) = (4000, Vec::new());
    let mut comparison = Comparison::create(0, row_count).await;
    let rows = (0..row_count).map(|index| upsert(&format!("r{index}"), json!({"n": index % 4})));
    comparison.compare_commit(rows.collect(), Vec::new()).await;
    for _ in 0..3 {
        let operations = (0..9000).map(|_| comparison.generator.generate_weighted_insertion());
        let operations = operations.collect();
        comparison.compare_commit(operations, Vec::new()).await;
        comparison.owner.tenant.checkpoint().await.unwrap();
    }
    for weight in [None, Some("weight"), Some("weight")] {
        let start = [comparison.generator.generate_id(), comparison.generator.generate_id()];
        let query = json!({"type": "pagerank", "start": start, "direction": "both", "weight": weight, "limit": 10_000});
        error_bounds.push(comparison.compare_pagerank(query).await);
    }
    assert!(error_bounds.iter().any(|bound| *bound > 0.01), "{error_bounds:?}");
}
