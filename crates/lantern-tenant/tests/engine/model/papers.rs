//! The requests of a search page, on rows with arrays of objects and edges with fields.

use lantern_threshold::{Shrinking, ShrunkThresholds};
use serde_json::{Value, json};

use super::{Comparison, Generator, QUERY_TYPES, run_seeds};

impl Generator {
    pub fn draw_element(&mut self, array: Value) -> Value {
        array[self.draw_below(array.as_array().unwrap().len())].clone()
    }

    fn generate_author(&mut self) -> Value {
        match self.draw_below(12) {
            0 => self.draw_element(json!([0, 2, 3, "ann", null, {}])),
            1 => json!([self.generate_author(), self.generate_author()]),
            2 => json!({"name": "bo", "team": [self.generate_author(), self.generate_author()]}),
            _ => json!({
                "name": self.draw_element(json!(["ann", "bo", "cy"])),
                "rank": self.draw_element(json!([0, 1, 2.0, 3, [0, 3], "1"])),
            }),
        }
    }

    /// Returns a filter on the result of [`Self::generate_author`].
    fn generate_author_filter(&mut self) -> Value {
        match self.draw_below(10) {
            0 => json!({"$or": [self.generate_author_filter(), self.generate_author_filter()]}),
            1 => json!({"$not": self.generate_author_filter()}),
            2 => json!({"team": {"$elemMatch": self.generate_author_filter()}}),
            3 => self.draw_element(json!([{"team.name": "ann"}, {"rank": {"$exists": false}}])),
            _ => json!({
                "name": self.draw_element(json!(["ann", {"$ne": "bo"}, {"$in": ["bo", "cy"]}])),
                "rank": self.draw_element(json!([2, {"$gt": 0, "$lt": 3}, {"$elemMatch": {"$gt": 2}}, [0, 3]])),
            }),
        }
    }

    pub fn generate_paper_filter(&mut self) -> Value {
        match self.draw_below(12) {
            0 | 1 => json!({"$and": [self.generate_paper_filter(), self.generate_paper_filter()]}),
            2 => json!({"$or": [self.generate_paper_filter(), self.generate_filter()]}),
            3 => json!({"$not": self.generate_paper_filter()}),
            4 => {
                let step = json!({"direction": "both", "edge_filter": self.generate_author_filter(), "max_depth": 3});
                json!({"$reachable": {"start": [self.generate_id(), "a", "ab"], "steps": [step]}})
            }
            5 => {
                let operands = json!([{"$gt": 0, "$lt": 3}, {"$ne": 1}, {"$elemMatch": {"$gte": 1}}, {"k": {"$lt": 3}}]);
                let path =
                    ["tags", "o", "o.k", "authors", "authors.rank", "point"][self.draw_below(6)];
                json!({path: {"$elemMatch": self.draw_element(operands)}})
            }
            6..9 => json!({"authors": {"$elemMatch": self.generate_author_filter()}}),
            _ => {
                let words = json!([
                    "fox",
                    "Foxes run",
                    "the owl of elm",
                    "the",
                    "",
                    "向量检索",
                    "elm elm",
                    "yak"
                ]);
                json!({(["body", "body", "title"][self.draw_below(3)]): {"$match": self.draw_element(words)}})
            }
        }
    }

    fn extend_operation(&mut self, mut operation: Value) -> Value {
        if operation.get("set").is_some() {
            (operation["set"], operation["unset"]) = (json!({"s": "2024-03-01"}), json!(["note"]));
            let name = ["n", "n", "n", "n", "views", "o", "point"][self.draw_below(7)];
            operation["increment"] = json!({name: self.draw_element(json!([1, -2, 0.5]))});
            for key in ["add", "remove"] {
                let lists =
                    json!([[], [1.0, 2], [1, 1, null], ["2024-03-01T09:00+09"], [{"k": [0]}, "a"]]);
                operation[key] =
                    json!({(["tags", "groups"][self.draw_below(2)]): self.draw_element(lists)});
            }
        }
        if operation["op"] == "upsert" {
            let authors = (0..self.draw_below(4)).map(|_| self.generate_author()).collect();
            operation["fields"]["authors"] =
                if self.draw_chance(90) { authors } else { self.generate_author() };
        } else if operation["op"] == "upsert_edge" {
            operation["fields"] =
                Some(self.generate_author()).filter(Value::is_object).unwrap_or(json!({}));
        } else if operation.get("filter").is_some() {
            operation["filter"] = self.generate_paper_filter();
        }
        operation
    }

    fn extend_search(&mut self, search: &mut Value) {
        if self.draw_chance(50) {
            search["offset"] = self.draw_element(json!([0, 1, 3, 12]));
        }
        if self.draw_chance(40) {
            let length = self.draw_element(json!([1, 4, 15, 30, null]));
            search["snippets"] = json!({"fields": ["body", "title"], "length": length});
        }
        // The cosine distance of equal vectors is a rounding error, which a boost would magnify.
        if search.get("vector").is_some() && self.draw_chance(25) {
            search["vector"]["id"] = self.generate_id();
            search["vector"]["value"] = Value::Null;
        } else if self.draw_chance(60) {
            search["boost"] = self.draw_element(json!([
                {"field": "n", "origin": 2, "half_life": 1.7},
                {"field": "tags", "origin": 40.5, "half_life": 13},
                {"field": "authors.rank", "origin": 0, "half_life": 0.7},
                {"field": "s", "origin": "2024-03-01T12:00:00.25+02:00", "half_life": 30_000},
            ]));
        }
    }

    fn generate_paper_query(&mut self, query_type: &str, row_result_count: usize) -> Value {
        let mut query = self.generate_query(query_type, row_result_count);
        if query.get("filter").is_some() {
            query["filter"] = self.generate_paper_filter();
        }
        match query_type {
            "search" => self.extend_search(&mut query),
            "edges" => query["edge_filter"] = self.generate_author_filter(),
            "traverse" => query["steps"][0]["edge_filter"] = self.generate_author_filter(),
            _ => {}
        }
        query
    }

    fn generate_paper_request(&mut self) -> Value {
        let queries = QUERY_TYPES.into_iter().enumerate();
        let queries =
            queries.map(|(index, name)| self.generate_paper_query(name, index.min(4))).collect();
        let mut request = self.generate_request(queries);
        if self.draw_chance(20) {
            request["filter"] = json!({"$not": self.generate_paper_filter()});
        }
        request
    }
}

impl Comparison {
    async fn commit_papers(&mut self, count: usize, generate: fn(&mut Generator) -> Value) {
        let generate_operation = |_| {
            let operation = generate(&mut self.generator);
            self.generator.extend_operation(operation)
        };
        let operations = (0..count).map(generate_operation).collect();
        self.compare_commit(operations, Vec::new()).await;
    }
}

#[test]
fn search_page_requests_match_the_reference_model() {
    run_seeds(0..12, async |seed| {
        let _thresholds =
            (seed % 2 == 1).then(|| ShrunkThresholds::new(Shrinking::Random { seed }));
        // Posting lists of the larger size have full blocks.
        let (id_count, round_count) = if seed % 12 == 0 { (800, 3) } else { (60, 12) };
        let mut comparison = Comparison::create(seed, id_count).await;
        comparison.commit_papers(4 * id_count, Generator::generate_insertion).await;
        for _ in 0..round_count {
            for _ in 0..4 {
                comparison.commit_papers(3, Generator::generate_operation).await;
                let mut request = comparison.generator.generate_paper_request();
                if comparison.generator.draw_chance(20) {
                    request["at_position"] = json!(comparison.pinned_positions.last());
                    request["min_position"] = Value::Null;
                }
                comparison.compare_query(&request, &request).await;
            }
            comparison.run_maintenance().await;
        }
    });
}
