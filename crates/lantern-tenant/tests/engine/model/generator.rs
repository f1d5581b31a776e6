//! Random requests over small domains of ids, values and words, so that they collide often.

use lantern_api::limits::MAX_ID_BYTES;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Map, Value, json};

const UNUSUAL_IDS: [&str; 7] = ["", "a", "a\0", "a\u{1}", "ab", "é", "\u{10FFFF}"];
const LABELS: [&str; 4] = ["cites", "cite", "", "z"];
const WORDS: [&str; 10] =
    ["fox", "foxes", "owl", "the", "elm", "running", "Run", "向量", "检索", "of"];
/// The fields that schema changes declare and drop. `note` and `extra` start undeclared.
const DROPPED_FIELDS: [&str; 8] = ["n", "tags", "o", "o.k", "note", "extra", "title", "point"];

/// Gives `operand` the type of the system field `path`, since any other is an invalid request.
fn cast_operand(path: &str, operand: Value) -> Value {
    match path {
        "$id" if operand.as_str().is_none_or(|id| id.len() > MAX_ID_BYTES) => "absent".into(),
        "$version" if !operand.is_u64() => operand.to_string().len().into(),
        _ => operand,
    }
}

pub struct Generator {
    rng: StdRng,
    id_count: usize,
    /// A field name above the length that the index covers.
    long_name: String,
    /// Whether "point" and "extra" are declared as f16, and get values that this type rounds.
    pub has_f16_vectors: bool,
}

/// The declarations that the tests add to those of `Owner::create`.
pub fn get_additional_schema() -> Value {
    json!({
        "vectors": {"point": {"dimensions": 3, "metric": "euclidean"}},
        "text": {"title": {"language": "none"}},
    })
}

impl Generator {
    pub fn new(seed: u64, id_count: usize) -> Self {
        Self {
            rng: StdRng::seed_from_u64(seed),
            id_count,
            long_name: "k".repeat(170),
            has_f16_vectors: false,
        }
    }

    pub fn draw_below(&mut self, bound: usize) -> usize {
        self.rng.random_range(0..bound)
    }

    pub fn draw_chance(&mut self, percent: usize) -> bool {
        self.draw_below(100) < percent
    }

    pub fn choose<T: Clone>(&mut self, items: &[T]) -> T {
        items.choose(&mut self.rng).unwrap().clone()
    }

    fn generate_list(&mut self, max_length: usize, generate: impl Fn(&mut Self) -> Value) -> Value {
        (0..self.draw_below(max_length + 1)).map(|_| generate(self)).collect()
    }

    /// Sets `object[key]` with a probability of `percent`.
    fn set_sometimes(
        &mut self,
        object: &mut Value,
        key: &str,
        percent: usize,
        generate: impl FnOnce(&mut Self) -> Value,
    ) {
        if self.draw_chance(percent) {
            object[key] = generate(self);
        }
    }

    /// Returns a `patch_where` that changes no vector field and, mostly, no text field.
    pub fn generate_bulk_patch(&mut self) -> Value {
        let all_rows = json!({"$id": {"$gte": self.generate_id()}});
        let filter = if self.draw_chance(50) { all_rows } else { self.generate_filter() };
        let (mut set, mut unset) = (Map::new(), Vec::new());
        for name in ["n", "tags", "o", "note"] {
            match self.draw_below(6) {
                0 | 1 => _ = set.insert(name.to_owned(), self.generate_value()),
                2 => unset.push(name),
                _ => {}
            }
        }
        json!({"op": "patch_where", "filter": filter, "set": set, "unset": unset})
    }

    /// The unusual ids are drawn often, which makes them hubs.
    pub fn generate_id(&mut self) -> Value {
        match self.draw_chance(15) {
            true => self.choose(&UNUSUAL_IDS).into(),
            false => format!("r{}", self.draw_below(self.id_count)).into(),
        }
    }

    fn generate_label(&mut self) -> Value {
        self.choose(&LABELS).into()
    }

    fn generate_number(&mut self) -> Value {
        match self.draw_below(10) {
            0 => json!((1u64 << 53) + self.draw_below(3) as u64),
            1 => {
                self.choose(&[json!(u64::MAX), json!(i64::MIN), json!(2f64.powi(53)), json!(-0.0)])
            }
            2 => json!(self.draw_below(8) as f64 / 2.0 - 1.0),
            3 | 4 => json!(self.draw_below(self.id_count)),
            _ => json!(self.draw_below(4)),
        }
    }

    /// Few instants in many spellings. Some are cut short, or name a day that does not exist.
    fn generate_timestamp(&mut self) -> Value {
        let pieces: [&[&str]; 5] = [
            &["2024-02-29", "2024-02-29", "2024-03-01", "2024-03-01", "2024-02-30", "0000-01-01"],
            &["T", "T", " "],
            &["00:00", "09:00", "15:00"],
            &["", ":00", ":00", ":00.000", ":00.5", ":00,50"],
            &["", "Z", "Z", "+00", "+09:00", "+0900", " -09", " UTC"],
        ];
        let mut text = pieces.map(|choices| self.choose(choices)).concat();
        if self.draw_chance(30) {
            text.truncate(self.choose(&[1, 7, 10, 10, 11, 13, 20, 23]));
        }
        text.into()
    }

    /// The longer strings are around the length at which the index starts to hash.
    fn generate_string(&mut self) -> Value {
        if self.draw_chance(40) {
            return self.generate_timestamp();
        }
        let prefix = "p".repeat(self.choose(&[0, 0, 0, 63, 64, 90]));
        (prefix + self.choose(&["", "a", "ab", "b", "é", "\0"])).into()
    }

    fn generate_scalar(&mut self) -> Value {
        match self.draw_below(10) {
            0 => self.choose(&[json!(null), json!(true), json!(false)]),
            1..5 => self.generate_string(),
            _ => self.generate_number(),
        }
    }

    pub fn generate_value(&mut self) -> Value {
        match self.draw_below(10) {
            0 | 1 => self.generate_list(3, Self::generate_value),
            2 => json!({"k": self.generate_value()}),
            _ => self.generate_scalar(),
        }
    }

    fn generate_text(&mut self, max_word_count: usize) -> Value {
        let word_count = self.draw_below(max_word_count + 1);
        (0..word_count).map(|_| self.choose(&WORDS)).collect::<Vec<_>>().join(" ").into()
    }

    /// Small integers make exact ties. Cosines would tie only up to rounding, so those are random.
    pub fn generate_vector(&mut self, field: &str) -> Value {
        match field {
            "embedding" => {
                json!([self.rng.random_range(-1.0..1.0), self.rng.random_range(0.1..1.0)])
            }
            // Distances stay exact, so both sides find the same ties. 70,000 overflows f16.
            _ if self.has_f16_vectors => (0..3)
                .map(|_| match self.draw_below(300) {
                    0 => 70_000.0,
                    number => (number % 4) as f64 - 1.0 + (number % 7) as f64 / 4096.0,
                })
                .collect(),
            _ => (0..3).map(|_| self.draw_below(4) as i64 - 1).collect(),
        }
    }

    fn generate_fields(&mut self, percent: usize) -> Value {
        let mut fields = json!({});
        self.set_sometimes(&mut fields, "n", percent, Self::generate_number);
        self.set_sometimes(&mut fields, "s", percent, Self::generate_string);
        self.set_sometimes(&mut fields, "tags", percent, |g| {
            g.generate_list(3, Self::generate_scalar)
        });
        self.set_sometimes(&mut fields, "o", percent, Self::generate_value);
        self.set_sometimes(&mut fields, "o.k", percent / 20, Self::generate_scalar);
        self.set_sometimes(&mut fields, &self.long_name.clone(), percent / 4, Self::generate_value);
        self.set_sometimes(&mut fields, "body", percent, |g| g.generate_text(20));
        self.set_sometimes(&mut fields, "title", percent / 2, |g| g.generate_text(3));
        self.set_sometimes(&mut fields, "note", percent / 10, |g| g.generate_text(3));
        for (field, divisor) in [("embedding", 1), ("point", 1), ("extra", 10)] {
            self.set_sometimes(&mut fields, field, percent / divisor, |g| g.generate_vector(field));
        }
        fields
    }

    fn generate_path(&mut self) -> String {
        let long_name = self.long_name.clone();
        let paths =
            ["n", "n", "s", "s", "tags", "tags", "o", "o.k", "o.k.k", "body", "$id", "$version"];
        let rare_paths = ["point", "extra", "absent", &long_name];
        if self.draw_chance(85) { self.choose(&paths) } else { self.choose(&rare_paths) }.to_owned()
    }

    fn generate_operand(&mut self, path: &str) -> Value {
        match path {
            "$id" if self.draw_chance(90) => self.generate_id(),
            "$version" if self.draw_chance(90) => self.draw_below(40).into(),
            "n" if self.draw_chance(80) => self.generate_number(),
            "s" if self.draw_chance(80) => self.generate_string(),
            "body" => self.generate_text(2),
            _ => self.generate_value(),
        }
    }

    fn generate_condition(&mut self, path: &str) -> Value {
        let mut operators = Map::new();
        for _ in 0..self.choose(&[1, 1, 2]) {
            let operand = self.generate_operand(path);
            let is_ordered = operand.is_number() || operand.is_string() || operand.is_boolean();
            let (operator, operand) = match self.draw_below(10) {
                0 => ("$exists", self.draw_chance(50).into()),
                1 if operand.is_string() => ("$prefix", operand),
                2 | 3 => {
                    let operands = self.generate_list(5, |g| g.generate_operand(path));
                    (self.choose(&["$in", "$nin"]), operands)
                }
                4..9 if is_ordered => (self.choose(&["$gt", "$gte", "$lt", "$lte"]), operand),
                _ => (self.choose(&["$eq", "$ne"]), operand),
            };
            let (operator, operand) = match (path, operator, operand) {
                (_, "$exists", operand) => (operator, operand),
                (_, "$in" | "$nin", Value::Array(values)) => {
                    (operator, values.into_iter().map(|value| cast_operand(path, value)).collect())
                }
                ("$version", "$prefix", operand) => ("$eq", cast_operand(path, operand)),
                (_, _, operand) => (operator, cast_operand(path, operand)),
            };
            operators.insert(operator.to_owned(), operand);
        }
        operators.into()
    }

    pub fn generate_filter(&mut self) -> Value {
        match self.draw_below(20) {
            0..4 => {
                let operator = self.choose(&["$and", "$or", "$or"]);
                json!({operator: [self.generate_filter(), self.generate_filter()]})
            }
            4 | 5 => json!({"$not": self.generate_filter()}),
            6 => {
                json!({"$reachable": {"start": self.generate_nodes(0), "steps": self.generate_steps()}})
            }
            _ => {
                let path = self.generate_path();
                json!({&path: self.generate_condition(&path)})
            }
        }
    }

    /// The first `row_result_count` queries of the request return rows.
    pub fn generate_nodes(&mut self, row_result_count: usize) -> Value {
        match self.draw_below(4) {
            0 if row_result_count > 0 => json!({"query": self.draw_below(row_result_count)}),
            1 => self.choose(&UNUSUAL_IDS).into(),
            _ => json!({"ids": self.generate_list(6, Self::generate_id)}),
        }
    }

    fn generate_steps(&mut self) -> Value {
        let step_count = self.choose(&[1, 1, 2, 3]);
        let generate_step = |_| {
            let mut step = json!({"direction": self.choose(&["out", "in", "both"])});
            self.set_sometimes(&mut step, "label", 40, Self::generate_label);
            self.set_sometimes(&mut step, "filter", 25, Self::generate_filter);
            let max_depth = (8 / step_count).min(4);
            self.set_sometimes(&mut step, "max_depth", 50, |g| json!(1 + g.draw_below(max_depth)));
            step
        };
        (0..step_count).map(generate_step).collect()
    }

    pub fn generate_insertion(&mut self) -> Value {
        if self.draw_chance(40) {
            return json!({"op": "upsert", "id": self.generate_id(), "fields": self.generate_fields(80)});
        }
        let (source, label, target) =
            (self.generate_id(), self.generate_label(), self.generate_id());
        let mut edge =
            json!({"op": "upsert_edge", "source": source, "label": label, "target": target});
        self.set_sometimes(&mut edge, "fields", 30, |g| json!({"n": g.generate_number()}));
        edge
    }

    pub fn generate_operation(&mut self) -> Value {
        let mut operation = match self.draw_below(30) {
            0..3 => {
                json!({"op": "patch", "id": self.generate_id(), "create": self.draw_chance(70)})
            }
            3..6 => json!({"op": "delete", "id": self.generate_id()}),
            6 | 7 => json!({"op": "patch_where", "filter": self.generate_filter()}),
            8 => json!({"op": "delete_where", "filter": self.generate_filter(), "max_rows": 8}),
            9..12 => {
                let mut pattern = json!({"op": "delete_edges"});
                pattern[self.choose(&["source", "target"])] = self.generate_id();
                self.set_sometimes(&mut pattern, "target", 30, Self::generate_id);
                self.set_sometimes(&mut pattern, "label", 50, Self::generate_label);
                return pattern;
            }
            12 if self.draw_chance(30) => {
                return json!({"op": "upsert", "id": self.generate_id(), "fields": {"point": [1]}});
            }
            _ => return self.generate_insertion(),
        };
        if operation["op"].as_str().unwrap().starts_with("delete") {
            operation["edges"] = self.choose(&["all", "out", "none"]).into();
        } else {
            operation["set"] = self.generate_fields(20);
            let name = self.choose(&["n", "tags", "body", "embedding"]);
            if operation["set"].get(name).is_none() {
                operation["unset"] = json!([name]);
            }
        }
        operation
    }

    /// Returns a field to drop and, usually, a schema that declares it again.
    pub fn generate_schema_change(&mut self) -> (&'static str, Value) {
        let name = self.choose(&DROPPED_FIELDS);
        let schema = match name {
            "note" | "title" => {
                json!({"text": {name: {"language": self.choose(&["none", "english"])}}})
            }
            "extra" | "point" => {
                let metric = self.choose(&["dot", "euclidean"]);
                json!({"vectors": {name: {"dimensions": 3, "metric": metric}}})
            }
            _ => json!({}),
        };
        (name, schema)
    }

    fn generate_search(&mut self) -> Value {
        let mut search = json!({"type": "search"});
        let sides = self.choose(&[&["vector"][..], &["text"], &["vector", "text"]]);
        if sides.contains(&"vector") {
            let field = self.choose(&["embedding", "embedding", "point", "point", "extra"]);
            search["vector"] =
                json!({"field": field, "value": self.generate_vector(field), "exact": true});
        }
        if sides.contains(&"text") {
            let match_mode = self.choose(&["any", "any", "all", "phrase"]);
            search["text"] = json!({"query": self.generate_text(3), "match": match_mode});
            match self.draw_chance(30) {
                true => search["text"]["fields"] = json!({"title": 3, "body": 0.5}),
                false => {
                    search["text"]["field"] = self.choose(&["body", "body", "title", "note"]).into()
                }
            }
            self.set_sometimes(&mut search, "highlight", 30, |_| json!(["body"]));
        }
        for side in sides {
            self.set_sometimes(&mut search[side], "weight", 30, |g| json!(g.draw_below(4)));
            self.set_sometimes(&mut search[side], "candidates", 30, |g| json!(1 + g.draw_below(9)));
        }
        self.set_sometimes(
            &mut search,
            "limit_per",
            30,
            |g| json!({"field": g.generate_path(), "limit": 1 + g.draw_below(2)}),
        );
        search
    }

    /// Returns a query of the type `query_type`, which may start from the rows of the first
    /// `row_result_count` queries.
    pub fn generate_query(&mut self, query_type: &str, row_result_count: usize) -> Value {
        let mut query = json!({"type": query_type});
        match query_type {
            "get" => query["ids"] = self.generate_list(12, Self::generate_id),
            "search" => query = self.generate_search(),
            "scan" => self.set_sometimes(
                &mut query,
                "order_by",
                85,
                |g| json!({"field": g.generate_path(), "direction": g.choose(&["asc", "desc"])}),
            ),
            "count" => self.set_sometimes(&mut query, "group_by", 70, |g| g.generate_path().into()),
            "aggregate" => {
                query["group_by"] = self.generate_list(3, |g| match g.draw_chance(30) {
                    true => json!({"field": g.choose(&["s", "tags"]), "interval": g.choose(&["hour", "day", "week", "month", "year"])}),
                    false => g.generate_path().replace("$id", "n").into(),
                });
                for name in ["a", "b", "c"] {
                    let function = self.choose(&["sum", "avg", "min", "max", "distinct"]);
                    let path = self.generate_path().replace("$id", "tags").replace("extra", "n");
                    query["metrics"][name] = json!({function: path});
                }
            }
            "edges" => {
                self.set_sometimes(&mut query, "source", 60, |g| {
                    g.generate_nodes(row_result_count)
                });
                self.set_sometimes(&mut query, "target", 50, |g| {
                    g.generate_nodes(row_result_count)
                });
                self.set_sometimes(&mut query, "label", 40, Self::generate_label);
            }
            _ => {
                query["start"] = self.generate_nodes(row_result_count);
                query["steps"] = self.generate_steps();
            }
        }
        if matches!(query_type, "search" | "scan" | "count" | "aggregate") {
            self.set_sometimes(&mut query, "filter", 70, Self::generate_filter);
        }
        if !matches!(query_type, "count" | "aggregate" | "edges") {
            let selections =
                [json!(["*"]), json!([]), json!(["n", "point", "o.k"]), json!(["o.k.k"])];
            self.set_sometimes(&mut query, "select", 50, |g| g.choose(&selections));
        }
        let limits = [1, 2, 5, 17, self.id_count / 3 + 1];
        self.set_sometimes(&mut query, "limit", 80, |g| g.choose(&limits).into());
        query
    }

    pub fn generate_request(&mut self, queries: Vec<Value>) -> Value {
        let mut request = json!({"queries": queries, "min_position": 0});
        self.set_sometimes(&mut request, "filter", 30, Self::generate_filter);
        self.set_sometimes(&mut request, "vector_encoding", 30, |_| json!("base64"));
        request
    }
}
