//! The rows of the benchmark, and one generator of requests for each case.

use lantern_api::{VectorEncoding, encode_vector};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use serde_json::{Value, json};

use crate::support::upsert;

const CHUNKS_PER_DOCUMENT: usize = 20;
const TOPIC_COUNT: usize = 200;
const VOCABULARY_SIZE: f64 = 50_000.0;
/// Words of a higher Zipf rank than this are too common to be searched for.
const COMMON_WORD_COUNT: usize = 20;

pub type Generate = fn(&mut Workload) -> Value;

/// Each returns the `queries` of a request, or a whole request.
pub const QUERIES: &[(&str, Generate)] = &[
    ("get 1 row", |w| json!([{"type": "get", "ids": [w.draw_id()]}])),
    ("get 100 rows", |w| json!([{"type": "get", "ids": w.draw_ids(100)}])),
    ("search: vector", |w| json!([{"type": "search", "vector": w.generate_search()["vector"]}])),
    ("search: text", |w| json!([{"type": "search", "text": w.generate_search()["text"]}])),
    ("search: hybrid", |w| json!([w.generate_search()])),
    ("search: hybrid, permission filter, graph step", |w| {
        let traverse = json!({"type": "traverse", "start": {"query": 0}, "steps": [{"label": "cites"}], "limit": 50, "select": ["document"]});
        json!({"filter": {"groups": {"$in": [w.draw_group()]}}, "queries": [w.generate_search(), traverse]})
    }),
    ("search: hybrid, limit_per, highlight", |w| {
        let mut search = w.generate_search();
        search["limit_per"] = json!({"field": "year", "limit": 1});
        search["highlight"] = json!(["body"]);
        json!([search])
    }),
    ("count: one document", |w| create_count(json!({"document": w.draw_document()}))),
    ("count: $in on an array, 1/8 of the rows", |w| {
        create_count(json!({"groups": {"$in": [w.draw_group()]}}))
    }),
    ("count: range on 25 values, half of the rows", |_| {
        create_count(json!({"year": {"$gte": 2012}}))
    }),
    ("count: range on unique values, half of the rows", |w| {
        create_count(json!({"time": {"$gte": w.row_count / 2}}))
    }),
    ("count: range on unique values, 100 rows", |w| {
        let start = w.draw_key();
        create_count(json!({"time": {"$gte": start, "$lt": start + 100}}))
    }),
    ("count: $in with 1,000 ids", |w| create_count(json!({"$id": {"$in": w.draw_ids(1000)}}))),
    ("count: $reachable in 3 hops", |w| {
        create_count(
            json!({"$reachable": {"start": w.draw_id(), "steps": [{"label": "cites", "max_depth": 3}]}}),
        )
    }),
    ("group_by 25 values", |_| json!([{"type": "count", "group_by": "year"}])),
    ("group_by document", |_| json!([{"type": "count", "group_by": "document", "limit": 100}])),
    (
        "scan 100 by id",
        |w| json!([{"type": "scan", "filter": {"$id": {"$gt": w.draw_id()}}, "limit": 100}]),
    ),
    ("scan 100 by a unique value, filtered", |w| {
        create_ordered_scan(json!({"groups": w.draw_group()}), "time")
    }),
    ("scan 100 by a repeated value", |_| create_ordered_scan(json!({}), "year")),
    ("scan one document by a unique value", |w| {
        create_ordered_scan(json!({"document": w.draw_document()}), "time")
    }),
    ("edges of one row", |w| json!([{"type": "edges", "source": w.draw_id()}])),
    ("edges: 100 of the hub", |_| json!([{"type": "edges", "source": "hub", "limit": 100}])),
    (
        "edges: hub to one row",
        |w| json!([{"type": "edges", "source": "hub", "target": w.draw_id()}]),
    ),
    ("traverse 3 hops", |w| {
        create_traversal(w.draw_id(), json!([{"label": "cites", "max_depth": 3}]))
    }),
    ("traverse: 100 rows of the hub", |_| create_traversal("hub".into(), json!([{}]))),
    ("traverse: through all rows of the hub", |_| {
        create_traversal("hub".into(), json!([{}, {"label": "cites"}]))
    }),
];

/// Each returns the operations of a commit.
pub const COMMITS: &[(&str, Generate)] = &[
    ("upsert a chunk with its edges", |w| w.generate_overwrite().into()),
    ("patch", |w| json!([{"op": "patch", "id": w.draw_id(), "set": {"year": 2000}}])),
    (
        "patch_where, one document",
        |w| json!([{"op": "patch_where", "filter": {"document": w.draw_document()}, "set": {"year": 2000}}]),
    ),
    ("upsert_edge", |w| json!([create_edge(&w.draw_id(), "cites", &w.draw_id())])),
    ("delete_edges", |w| json!([{"op": "delete_edges", "source": w.draw_id()}])),
    ("delete", |w| json!([{"op": "delete", "id": w.draw_id()}])),
    (
        "delete_where, one row",
        |w| json!([{"op": "delete_where", "filter": {"time": w.draw_key()}}]),
    ),
];

fn create_count(filter: Value) -> Value {
    json!([{"type": "count", "filter": filter}])
}

fn create_ordered_scan(filter: Value, field: &str) -> Value {
    json!([{"type": "scan", "filter": filter, "order_by": {"field": field, "direction": "desc"}, "limit": 100}])
}

fn create_traversal(start: String, steps: Value) -> Value {
    json!([{"type": "traverse", "start": start, "steps": steps, "limit": 100}])
}

fn create_edge(source: &str, label: &str, target: &str) -> Value {
    json!({"op": "upsert_edge", "source": source, "label": label, "target": target})
}

#[derive(Clone)]
pub struct Workload {
    random: SmallRng,
    row_count: usize,
    centroids: Vec<Vec<f32>>,
    word_ranks: Zipf<f64>,
}

impl Workload {
    pub fn new(seed: u64, row_count: usize, dimension_count: usize) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut create_centroid =
            |_| (0..dimension_count).map(|_| random.random_range(-1.0..1.0)).collect();
        let centroids = (0..TOPIC_COUNT).map(&mut create_centroid).collect();
        let word_ranks = Zipf::new(VOCABULARY_SIZE, 1.0).expect("the parameters are valid");
        Self { random, row_count, centroids, word_ranks }
    }

    pub fn get_schema(&self) -> Value {
        json!({"vectors": {"vector": {"dimensions": self.centroids[0].len(), "metric": "cosine"}}})
    }

    /// A row with about 1 KB of text, 1 to 5 citations, and an edge from the hub.
    pub fn generate_chunk(&mut self, key: usize) -> Vec<Value> {
        let id = format!("chunk:{key}");
        let fields = json!({
            "document": format!("document:{}", key / CHUNKS_PER_DOCUMENT),
            "groups": [self.draw_group(), self.draw_group()],
            "year": self.random.random_range(2000..2025),
            "time": key * 7919 % self.row_count,
            "source": {"page": self.random.random_range(0..300), "url": format!("https://example.org/{key}")},
            "body": self.generate_text(200, 0),
            "vector": self.generate_vector(),
        });
        let mut operations = vec![upsert(&id, fields), create_edge("hub", "contains", &id)];
        for _ in 0..self.random.random_range(1..=5) {
            operations.push(create_edge(&id, "cites", &self.draw_id()));
        }
        operations
    }

    pub fn generate_overwrite(&mut self) -> Vec<Value> {
        let key = self.draw_key();
        let deletion = json!({"op": "delete_edges", "source": format!("chunk:{key}")});
        [vec![deletion], self.generate_chunk(key)].concat()
    }

    pub fn generate_request(&mut self, generate: Generate) -> Value {
        let value = generate(self);
        let mut request = if value.is_array() { json!({"queries": value}) } else { value };
        request["min_position"] = 0.into();
        request["timeout_ms"] = 600_000.into();
        request
    }

    fn generate_search(&mut self) -> Value {
        let text = json!({"field": "body", "query": self.generate_text(3, COMMON_WORD_COUNT)});
        json!({"type": "search", "vector": {"field": "vector", "value": self.generate_vector()}, "text": text})
    }

    fn generate_text(&mut self, word_count: usize, skipped_rank_count: usize) -> String {
        let ranks = (&mut self.random).sample_iter(self.word_ranks).map(|rank| rank as usize);
        let ranks = ranks.filter(|&rank| rank > skipped_rank_count).take(word_count);
        ranks.map(|rank| format!("w{rank} ")).collect()
    }

    /// A mix of one main topic and two lesser ones.
    fn generate_vector(&mut self) -> Value {
        let mut vector = vec![0.0; self.centroids[0].len()];
        for max_weight in [2.0, 0.6, 0.6] {
            let weight = max_weight * self.random.random_range(0.5..1.0);
            let centroid = &self.centroids[self.random.random_range(0..TOPIC_COUNT)];
            vector.iter_mut().zip(centroid).for_each(|(sum, element)| *sum += weight * element);
        }
        encode_vector(&vector, VectorEncoding::Base64)
    }

    fn draw_key(&mut self) -> usize {
        self.random.random_range(0..self.row_count)
    }

    fn draw_id(&mut self) -> String {
        format!("chunk:{}", self.draw_key())
    }

    fn draw_ids(&mut self, count: usize) -> Vec<String> {
        (0..count).map(|_| self.draw_id()).collect()
    }

    fn draw_document(&mut self) -> String {
        format!("document:{}", self.draw_key() / CHUNKS_PER_DOCUMENT)
    }

    fn draw_group(&mut self) -> String {
        format!("group-{}", self.random.random_range(0..16))
    }
}
