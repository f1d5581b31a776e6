//! Traversals through nodes with hundreds of edges, whose rows and edges are rewritten separately.

use serde_json::{Value, json};

use super::{Comparison, Generator};
use crate::support::{remove_nulls, upsert};

const ROW_COUNT: usize = 900;
const HUB_COUNT: usize = 3;
const LABELS: [&str; 3] = ["a", "ab", "b"];

impl Generator {
    fn draw_node(&mut self, hub_percent: usize) -> String {
        let count = if self.draw_below(100) < hub_percent { HUB_COUNT } else { ROW_COUNT };
        self.draw_below(count).to_string()
    }

    fn generate_hub_edge(&mut self) -> Value {
        let (source, target) = (self.draw_node(45), self.draw_node(45));
        let label = LABELS[self.draw_below(LABELS.len())];
        json!({"op": "upsert_edge", "source": source, "label": label, "target": target})
    }

    fn generate_hub_operation(&mut self) -> Value {
        let id = self.draw_node(0);
        match self.draw_below(10) {
            0..3 => upsert(&id, json!({"rank": self.draw_below(100)})),
            3 => json!({"op": "delete", "id": id, "edges": (["all", "none"][self.draw_below(2)])}),
            4 => json!({"op": "delete_edges", (["source", "target"][self.draw_below(2)]): id}),
            _ => self.generate_hub_edge(),
        }
    }

    fn generate_rank_filter(&mut self) -> Option<Value> {
        let bound = [2, 30, 90].get(self.draw_below(7))?;
        Some(json!({"rank": {"$lt": bound}}))
    }

    fn generate_hub_request(&mut self) -> Value {
        let step_count = 1 + self.draw_below(2);
        let generate_step = |_| {
            remove_nulls(json!({
                "direction": (["out", "in", "both"][self.draw_below(3)]),
                "label": LABELS.get(self.draw_below(5)),
                "filter": self.generate_rank_filter(),
                "max_depth": 1 + self.draw_below(4) / 2,
            }))
        };
        let steps: Vec<_> = (0..step_count).map(generate_step).collect();
        let start = [self.draw_node(80), self.draw_node(0)];
        let filter = json!({"$reachable": {"start": start, "steps": steps}});
        let limit = [1, 7, 100, 1000][self.draw_below(4)];
        remove_nulls(json!({"filter": self.generate_rank_filter(), "queries": [
            {"type": "traverse", "start": start, "steps": steps, "limit": limit},
            {"type": "scan", "filter": filter, "limit": ROW_COUNT, "select": []},
        ]}))
    }
}

#[lantern_virtual_time::test]
async fn hub_traversals_equal_the_model_through_rewrites() {
    for seed in 0..3 {
        let mut comparison = Comparison::create(seed, ROW_COUNT).await;
        let rows = (0..ROW_COUNT).map(|id| upsert(&id.to_string(), json!({"rank": id % 100})));
        let edges = (0..3000).map(|_| comparison.generator.generate_hub_edge());
        let operations = rows.chain(edges).collect();
        comparison.compare_commit(operations, Vec::new()).await;
        // The large commits have their edge deletions resolved in the background.
        for operation_count in [60, 60, 60, 400].repeat(10) {
            let operations = (0..operation_count)
                .map(|_| comparison.generator.generate_hub_operation())
                .collect();
            comparison.compare_commit(operations, Vec::new()).await;
            if comparison.generator.draw_chance(40) {
                comparison.run_maintenance().await;
            }
            let mut request = comparison.generator.generate_hub_request();
            for position in [None, comparison.pinned_positions.last().copied()] {
                request["at_position"] = json!(position);
                assert!(comparison.compare_query(&request, &request).await.is_some(), "{request}");
            }
        }
    }
}
