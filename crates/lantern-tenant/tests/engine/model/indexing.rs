//! Fields that are declared after rows use them, among them paths and arrays; `prefix` and `fuzzy`.

use std::time::Duration;

use lantern_threshold::{Shrinking, ShrunkThresholds};
use serde_json::{Value, json};

use super::{Comparison, Generator, run_seeds};
use crate::support::upsert;

/// Longer than all other steps together, so that only a step that waits for it activates a field.
pub const ACTIVATION_DELAY: Duration = Duration::from_secs(300);

const TEXT_PATHS: [&str; 4] = ["body", "keywords", "authors.name", "authors.name"];
const WORDS: [&str; 17] = [
    "flow",
    "flows",
    "flowing",
    "flour",
    "the",
    "theory",
    "hypersonic",
    "hypersonics",
    "hypertonic",
    "supersonic",
    "Naïve",
    "naive",
    "гиперзвуковой",
    "non-\nlinear",
    "CO<sub>2</sub>",
    "co2",
    "向量",
];

impl Generator {
    fn generate_words(&mut self, max_count: usize) -> String {
        let count = 1 + self.draw_below(max_count);
        Vec::from_iter((0..count).map(|_| self.choose(&WORDS))).join(" ")
    }

    fn generate_text_value(&mut self) -> Value {
        match self.draw_below(60) {
            0 => json!(["flow", 7]),
            1..5 => Value::Null,
            5..25 => (0..self.draw_below(4)).map(|_| self.generate_words(2)).collect(),
            _ => self.generate_words(12).into(),
        }
    }

    fn generate_undeclared_fields(&mut self) -> Value {
        let authors = [(); 2].map(|()| json!({"name": self.generate_text_value(), "age": 3}));
        let vector = if self.draw_chance(2) { json!([1]) } else { self.generate_vector("extra") };
        let fields = [
            ("body", self.generate_words(30).into()),
            ("keywords", self.generate_text_value()),
            ("authors", self.choose(&[json!(authors), authors[0].clone(), json!("anonymous")])),
            ("extra", vector),
        ];
        fields.into_iter().filter(|_| self.draw_chance(60)).collect()
    }

    fn generate_declaration(&mut self) -> Value {
        if self.draw_chance(12) {
            return json!({"cancel_indexing": [self.choose(&TEXT_PATHS), "extra"]});
        }
        let (path, language) = (self.choose(&TEXT_PATHS), self.choose(&["none", "english"]));
        let mut schema = json!({"text": {path: {"language": language}}});
        if self.draw_chance(30) {
            let metric = self.choose(&["dot", "dot", "euclidean"]);
            schema["vectors"] = json!({"extra": {"dimensions": 3, "metric": metric}});
        }
        schema
    }

    /// Returns words that lack a character or have two transposed, and may end early.
    fn generate_typed_words(&mut self) -> String {
        let mut characters = Vec::from_iter(self.generate_words(3).chars());
        for _ in 0..self.draw_below(3) {
            let index = self.draw_below(characters.len());
            match self.draw_chance(50) {
                true => characters.swap(index.saturating_sub(1), index),
                false => _ = characters.remove(index),
            }
        }
        String::from_iter(&characters[..characters.len().saturating_sub(self.draw_below(4))])
    }

    fn generate_pattern_search(&mut self, path: &str, mode: &str) -> Value {
        let (prefix, fuzzy) = self.choose(&[(true, false), (false, true), (true, true)]);
        let (fields, query) = (json!({"body": 1, path: 2}), self.generate_typed_words());
        let text = json!({"fields": fields, "query": query, "match": mode, "prefix": prefix, "fuzzy": fuzzy});
        let filter = if self.draw_chance(30) { self.generate_filter() } else { json!({}) };
        let limit = self.choose(&[2, 100]);
        json!({"type": "search", "text": text, "filter": filter, "highlight": [path], "limit": limit})
    }

    fn generate_indexed_queries(&mut self) -> [Value; 6] {
        let (path, mode) = (self.choose(&TEXT_PATHS), self.choose(&["any", "all", "phrase"]));
        let text = json!({"field": path, "query": self.generate_words(2), "match": mode});
        let vector =
            json!({"field": "extra", "value": self.generate_vector("extra"), "exact": true});
        let condition = self.choose(&[json!({"$exists": true}), json!(1)]);
        [
            self.generate_pattern_search(path, mode),
            self.generate_pattern_search("body", mode),
            json!({"type": "search", "text": text, "highlight": [path], "limit": 100}),
            json!({"type": "search", "vector": vector}),
            json!({"type": "scan", "filter": {"extra": condition}, "select": ["*"]}),
            json!({"type": "count", "group_by": "extra"}),
        ]
    }
}

impl Comparison {
    async fn write_undeclared_fields(&mut self, row_count: usize) {
        for _ in 0..row_count {
            let id = self.generator.generate_id();
            let operation =
                upsert(id.as_str().unwrap(), self.generator.generate_undeclared_fields());
            self.compare_commit(json!([operation]), Vec::new()).await;
        }
    }

    /// Lets indexing finish, and sometimes deletes the rows that prevent that.
    async fn compare_activation(&mut self) {
        tokio::time::sleep(ACTIVATION_DELAY.mul_f64(3.1)).await;
        self.model.activate_fields();
        self.compare_description().await;
        for progress in self.owner.tenant.describe("").await.unwrap().indexing.values() {
            assert!(!progress.invalid_rows.is_empty(), "seed {}: {progress:?}", self.seed);
            if self.generator.draw_chance(80) {
                let deletions =
                    progress.invalid_rows.iter().map(|row| json!({"op": "delete", "id": row.id}));
                self.compare_commit(deletions.collect(), Vec::new()).await;
            }
        }
    }

    pub(super) async fn run_indexing_steps(&mut self, step_count: usize) {
        self.write_undeclared_fields(30).await;
        for _ in 0..step_count {
            match self.generator.draw_below(20) {
                0..3 => self.write_undeclared_fields(4).await,
                3..6 => {
                    let mut patch = self.generator.generate_bulk_patch();
                    (patch["set"], patch["unset"]) =
                        (self.generator.generate_undeclared_fields(), json!([]));
                    patch["set"].as_object_mut().unwrap().remove("body");
                    self.compare_commit(json!([patch]), Vec::new()).await;
                }
                6..10 => {
                    let schema = self.generator.generate_declaration();
                    self.compare_declaration(schema).await;
                }
                10..13 => self.compare_activation().await,
                13..17 => self.run_maintenance().await,
                17 => {
                    let name = self.generator.choose(&["authors", "keywords", "extra"]);
                    assert_eq!(
                        self.owner.tenant.drop_field(name).await.unwrap(),
                        self.model.drop_field(name)
                    );
                }
                _ => self.run_steps(2).await,
            }
            for query in self.generator.generate_indexed_queries() {
                let mut request = self.generator.generate_request(vec![query]);
                if !self.pinned_positions.is_empty() && self.generator.draw_chance(20) {
                    let position = self.generator.choose(&self.pinned_positions);
                    (request["at_position"], request["min_position"]) =
                        (json!(position), Value::Null);
                }
                self.compare_query(&request, &request).await;
            }
        }
    }
}

#[test]
fn indexing_in_place_matches_the_reference_model() {
    run_seeds(0..16, async |seed| {
        let _thresholds =
            (seed % 2 == 1).then(|| ShrunkThresholds::new(Shrinking::Random { seed }));
        Comparison::create(seed, 40).await.run_indexing_steps(50).await;
    });
}
