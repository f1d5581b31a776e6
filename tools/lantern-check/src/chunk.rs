//! Self-describing rows, and the query that reads them in all four models at once.
//!
//! A chunk's fields say what its vector, postings and edges must be. One reply therefore shows
//! whether the models agree, and the history says whether it shows the right transaction.
//!
//! | Model | Written as | Read by |
//! |---|---|---|
//! | Row | `revision` (run and transaction id), `value`, `residue` | `get` |
//! | Vector | `embedding`, with its distance from the all-ones vector in `probe_distance` | exact search |
//! | Text | one of [`MARKER_COUNT`] words in `body`, chosen by the revision | a search for each word |
//! | Edges | `value` outgoing edges, each with the `revision` | `edges` |
//!
//! A chunk that may be patched keeps the revision of its text and edges in `text_revision`.

use std::collections::BTreeMap;
use std::io::Write as _;

use lantern_api::{QueryResponse, QueryResult, ResultRow};
use serde_json::{Value, json};

use crate::history::{DataModel, Observation, RowState, TransactionId};

pub const VECTOR_FIELD: &str = "embedding";
pub const TEXT_FIELD: &str = "body";
pub const EDGE_LABEL: &str = "cites";
/// The most edges that a chunk may have.
pub const MAX_EDGE_COUNT: usize = 5;
/// Chunks are counted by `revision % RESIDUE_COUNT`: a checksum of a whole tenant in one query.
pub const RESIDUE_COUNT: u64 = 61;
const MARKER_COUNT: u64 = 7;
/// `probe_distance` has six decimals and comes from f32 sums.
const DISTANCE_TOLERANCE: f64 = 2e-5;
const ID_PREFIX: &str = "chunk:";

/// The layout of one run's chunks.
#[derive(Clone, Copy, Debug)]
pub struct ChunkFormat {
    /// Tells this run's rows from those of an earlier run on the same tenant.
    pub run_id: u16,
    pub dimension_count: usize,
}

/// The content of one chunk.
pub struct Chunk<'a> {
    pub key: u32,
    pub writer: TransactionId,
    /// Whether an earlier version may exist, whose outgoing edges must be deleted.
    pub replaces_edges: bool,
    /// More `"name":value,` pairs, as JSON.
    pub attributes: &'a [u8],
    /// Pieces of `body` that need no JSON escaping.
    pub text: &'a [&'a [u8]],
    pub vector: &'a [f32],
    /// The distinct keys of the edges' targets. Their count is the chunk's `value`.
    pub targets: &'a [u32],
}

pub fn format_id(key: u32) -> String {
    format!("{ID_PREFIX}{key}")
}

pub fn parse_id(id: &str) -> Option<u32> {
    id.strip_prefix(ID_PREFIX)?.parse().ok()
}

/// The sum of `term` over both vectors, in independent lanes so that it is vectorized.
pub fn sum_pairs(left: &[f32], right: &[f32], term: impl Fn(f32, f32) -> f32) -> f64 {
    let ((left, left_rest), (right, right_rest)) =
        (left.as_chunks::<16>(), right.as_chunks::<16>());
    let mut lanes = [0.0f32; 16];
    for (left, right) in left.iter().zip(right) {
        for lane in 0..16 {
            lanes[lane] += term(left[lane], right[lane]);
        }
    }
    let rest = left_rest.iter().zip(right_rest).map(|(left, right)| term(*left, *right));
    lanes.into_iter().chain(rest).map(f64::from).sum()
}

impl ChunkFormat {
    pub fn get_schema(&self) -> Value {
        json!({
            "vectors": {VECTOR_FIELD: {"dimensions": self.dimension_count, "metric": "cosine"}},
            "text": {TEXT_FIELD: {"language": "english"}},
        })
    }

    pub fn get_revision(&self, writer: TransactionId) -> u64 {
        u64::from(self.run_id) << 32 | u64::from(writer.0)
    }

    /// Appends the fields that every write of a chunk sets, each followed by a comma.
    pub fn append_revision_fields(&self, writer: TransactionId, output: &mut Vec<u8>) {
        let revision = self.get_revision(writer);
        let _ = write!(output, r#""revision":{revision},"residue":{},"#, revision % RESIDUE_COUNT);
    }

    /// Appends `probe_distance` and the vector, without a final comma.
    pub fn append_vector_fields(&self, vector: &[f32], output: &mut Vec<u8>) {
        let squared_norm = sum_pairs(vector, vector, |element, _| element * element);
        let element_sum = sum_pairs(vector, vector, |element, _| element);
        let distance = 1.0 - element_sum / (squared_norm * vector.len() as f64).sqrt();
        let _ = write!(output, r#""probe_distance":{distance:.6},"{VECTOR_FIELD}":""#);
        append_base64_vector(vector, output);
        output.push(b'"');
    }

    /// Appends the operations that write `chunk`, each followed by a comma.
    pub fn append_operations(&self, chunk: &Chunk, output: &mut Vec<u8>) {
        let Chunk { key, vector, targets, .. } = *chunk;
        let revision = self.get_revision(chunk.writer);
        // Writing to a `Vec` cannot fail.
        let _ = write!(output, r#"{{"op":"upsert","id":"{ID_PREFIX}{key}","fields":{{"#);
        output.extend_from_slice(chunk.attributes);
        self.append_revision_fields(chunk.writer, output);
        let _ = write!(output, r#""value":{},"{TEXT_FIELD}":""#, targets.len());
        chunk.text.iter().for_each(|piece| output.extend_from_slice(piece));
        let _ = write!(output, r#" marker{}","#, revision % MARKER_COUNT);
        self.append_vector_fields(vector, output);
        output.extend_from_slice(b"}},");
        if chunk.replaces_edges {
            let _ = write!(output, r#"{{"op":"delete_edges","source":"{ID_PREFIX}{key}"}},"#);
        }
        for target in targets {
            let _ = write!(
                output,
                r#"{{"op":"upsert_edge","source":"{ID_PREFIX}{key}","label":"{EDGE_LABEL}","target":"{ID_PREFIX}{target}","fields":{{"revision":{revision}}}}},"#,
            );
        }
    }

    /// The queries that read `keys` (at most 1,000, all distinct) in all four models.
    pub fn create_queries(&self, keys: &[u32]) -> Vec<Value> {
        let ids: Vec<String> = keys.iter().map(|key| format_id(*key)).collect();
        let create_search = |side: &str, query: Value| {
            let filter = json!({"$id": {"$in": ids}});
            json!({"type": "search", side: query, "filter": filter, "limit": ids.len(), "select": []})
        };
        let probe = vec![1; self.dimension_count];
        let mut queries = vec![
            json!({"type": "get", "ids": ids, "select": ["revision", "text_revision", "value", "probe_distance"]}),
            json!({"type": "edges", "source": ids, "limit": ids.len() * 2 * MAX_EDGE_COUNT}),
            create_search("vector", json!({"field": VECTOR_FIELD, "value": probe, "exact": true})),
        ];
        queries.extend((0..MARKER_COUNT).map(|marker| {
            create_search("text", json!({"field": TEXT_FIELD, "query": format!("marker{marker}")}))
        }));
        queries
    }

    /// The state that a result row reports. It needs `revision` and `value` in `select`.
    pub fn observe_row(&self, row: &ResultRow) -> RowState {
        let get_integer = |name| row.fields.get(name).and_then(Value::as_i64);
        match (get_integer("revision"), get_integer("value")) {
            (Some(revision), Some(value)) if revision >> 32 == i64::from(self.run_id) => {
                let writer = TransactionId(revision as u32);
                RowState::Present { writer, version: row.version.0, value: value as i32 }
            }
            (Some(_), Some(_)) => RowState::Preexisting,
            _ => RowState::Inconsistent(DataModel::Row),
        }
    }

    /// Interprets a reply whose first results answer [`Self::create_queries`].
    pub fn observe_chunks(&self, keys: &[u32], response: &QueryResponse) -> Vec<Observation> {
        let mut found: BTreeMap<&str, FoundChunk> = BTreeMap::new();
        for (index, result) in response.results.iter().take(3 + MARKER_COUNT as usize).enumerate() {
            for edge in result.edges.iter().flatten() {
                let revision = edge.fields.get("revision").and_then(Value::as_u64);
                found.entry(&edge.source).or_default().edge_revisions.push(revision);
            }
            for row in get_rows(result) {
                let chunk = found.entry(&row.id).or_default();
                match index {
                    0 => chunk.row = Some(row),
                    2 => chunk.distances.push(row.distance.unwrap_or(f64::NAN)),
                    _ => chunk.markers.push(index as u64 - 3),
                }
            }
        }
        let observe = |&key| {
            let chunk = found.remove(format_id(key).as_str()).unwrap_or_default();
            let state = match chunk.find_inconsistent_model() {
                Some(model) => RowState::Inconsistent(model),
                None => chunk.row.map_or(RowState::Absent, |row| self.observe_row(row)),
            };
            Observation { key, state }
        };
        keys.iter().map(observe).collect()
    }
}

pub fn get_rows(result: &QueryResult) -> &[ResultRow] {
    result.rows.as_deref().unwrap_or_default()
}

pub fn append_base64_vector(vector: &[f32], output: &mut Vec<u8>) {
    let elements: Vec<[u8; 4]> = vector.iter().map(|element| element.to_le_bytes()).collect();
    base64_simd::STANDARD.encode_append(elements.as_flattened(), output);
}

/// What each model returned for one id.
#[derive(Default)]
struct FoundChunk<'a> {
    row: Option<&'a ResultRow>,
    distances: Vec<f64>,
    markers: Vec<u64>,
    edge_revisions: Vec<Option<u64>>,
}

impl FoundChunk<'_> {
    fn find_inconsistent_model(&self) -> Option<DataModel> {
        let get_field = |name| self.row.and_then(|row| row.fields.get(name));
        let revision = get_field("text_revision").or(get_field("revision")).and_then(Value::as_u64);
        let edge_count = get_field("value").and_then(Value::as_u64).unwrap_or(0);
        let is_vector_consistent =
            match (get_field("probe_distance").and_then(Value::as_f64), &self.distances[..]) {
                (Some(expected), [actual]) => (actual - expected).abs() <= DISTANCE_TOLERANCE,
                (None, []) => true,
                _ => false,
            };
        if !is_vector_consistent {
            Some(DataModel::Vector)
        } else if self.markers != revision.map(|revision| revision % MARKER_COUNT).as_slice() {
            Some(DataModel::Text)
        } else if self.edge_revisions.len() as u64 != edge_count
            || self.edge_revisions.iter().any(|edge_revision| *edge_revision != revision)
        {
            Some(DataModel::Edge)
        } else {
            None
        }
    }
}
