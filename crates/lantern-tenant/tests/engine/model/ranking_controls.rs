//! Searches with thresholds, lists of boosts and `diversify`.

use lantern_threshold::{Shrinking, ShrunkThresholds};
use serde_json::{Value, json};

use super::{Comparison, Generator, run_seeds};

impl Generator {
    fn generate_boost(&mut self) -> Value {
        self.draw_element(json!([
            {"field": "n", "function": "log1p"},
            {"field": "n", "function": "log1p", "weight": 0.03},
            {"field": "tags", "function": "log1p", "weight": 7.5},
            {"field": "o.k", "function": "log1p", "weight": 0},
            {"field": "n", "origin": 2, "half_life": 1.7},
            {"field": "tags", "origin": 40.5, "half_life": 13},
            {"field": "s", "origin": "2024-03-01T12:00:00.25+02:00", "half_life": 30_000},
        ]))
    }

    pub fn generate_controlled_search(&mut self) -> Value {
        let mut search = self.generate_query("search", 0);
        if self.draw_chance(60) {
            search.as_object_mut().unwrap().remove("filter");
        }
        // The distances 2 and -1 occur exactly, and are within the threshold.
        if search.get("vector").is_some() && self.draw_chance(50) {
            search["vector"]["max_distance"] = self.draw_element(json!([-1, 0.05, 0.6, 1.5, 2]));
        }
        if search.get("text").is_some() && self.draw_chance(50) {
            search["text"]["min_score"] = self.draw_element(json!([0, 0.4, 0.9, 2.1]));
        }
        if self.draw_chance(60) {
            search["boost"] = (0..self.draw_below(4)).map(|_| self.generate_boost()).collect();
        }
        if self.draw_chance(40) {
            search["diversify"] = json!({
                "field": self.choose(&["embedding", "embedding", "point", "point", "body"]),
                "lambda": self.draw_element(json!([0, 0.37, 0.81, 1, null])),
                "candidates": self.draw_element(json!([1, 6, 25, null])),
            });
        }
        if self.draw_chance(25) {
            search["offset"] = self.draw_element(json!([0, 1, 3, 12]));
        }
        search
    }
}

#[test]
fn ranking_controls_match_the_reference_model() {
    run_seeds(0..10, async |seed| {
        let _thresholds =
            (seed % 2 == 1).then(|| ShrunkThresholds::new(Shrinking::Random { seed }));
        let id_count = if seed % 5 < 2 { 400 } else { 60 };
        let mut comparison = Comparison::create(seed, id_count).await;
        for _ in 0..5 {
            comparison.insert_data(id_count).await;
            comparison.compare_random_commit().await;
            for _ in 0..24 {
                let search = comparison.generator.generate_controlled_search();
                let request = comparison.generator.generate_request(vec![search]);
                comparison.compare_query(&request, &request).await;
            }
            comparison.run_maintenance().await;
        }
    });
}
