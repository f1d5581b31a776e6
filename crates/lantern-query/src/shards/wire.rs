//! The owned, encodable forms of the messages of a [`PartSearcher`](crate::part_searcher::PartSearcher).
//!
//! They have the tagged encoding, so the rules of `lantern-encoding` apply to them. The entries of
//! long lists are tuples, so that they repeat no field names.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use lantern_api::{
    ApiError, Comparison, Condition, ErrorCode, Filter, NodeSet, Position, Reachable, ReadCounts,
    TextQuery, VectorQuery, estimate_parsed_bytes, parse_json,
};
use lantern_index::text::FieldStatistics;
use lantern_index::vector::Candidate;
use lantern_run::{FieldId, Row, VectorField};
use lantern_scheduler::{MemoryAccount, Profile, Reservation, attach_guard};
use lantern_snapshot::RowLocation;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{PhaseForm, Shard, report_malformed_message};
use crate::hit::Hit;
use crate::part_searcher::{
    CappedGroups, FetchReply, PrepareReply, ReachableRows, ResolvedFilter, RowCondition,
    RowSelection, ScoreReply, TextScoring, TextStatistics,
};
use crate::vector_search::ScanMode;

/// The id of the top-level filter, which no condition has.
pub(super) const PERMISSION_FILTER_ID: u32 = u32::MAX;

/// The index of a part within its shard, and an ordinal.
type WireLocation = (usize, u32);

pub(super) fn decode_locations(locations: Vec<WireLocation>) -> Vec<RowLocation> {
    locations.into_iter().map(|(part_index, ordinal)| RowLocation { part_index, ordinal }).collect()
}

#[derive(Serialize, Deserialize)]
pub(super) struct PhaseRequest<'a> {
    pub vector: Option<(Cow<'a, VectorQuery>, ScanMode)>,
    pub text: Option<Cow<'a, TextQuery>>,
    pub phase: Phase,
    /// The phases with one index have the same `vector` and `text`. It is `None` in a fetch, and in
    /// the phases of release 0.4.0, which have only the sides that they read.
    #[serde(default)]
    pub search_index: Option<usize>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Phase {
    /// The reply is a [`WirePrepareReply`].
    Prepare {
        selection: WireSelection,
        counts_rows: bool,
        tested_rows: Vec<WireLocation>,
        element_matches: Vec<(String, WireFilter)>,
        computes_text_statistics: bool,
        vector_limit: Option<usize>,
    },
    /// The reply is a [`WireScoreReply`].
    Score { text: Option<WireTextScoring>, vector_rows: Vec<WireLocation>, caches_fields: bool },
    /// The reply is a [`WireFetchReply`]. Without `vector_fields`, it has only ids.
    Fetch { rows: Vec<WireLocation>, vector_fields: Option<Vec<VectorField>> },
}

impl Phase {
    /// Returns the memory that the decoded conditions of this phase take outside [`DecodedFilters`].
    pub fn estimate_filter_bytes(&self) -> usize {
        match self {
            Self::Prepare { selection, element_matches, .. } => {
                let filters = element_matches.iter().map(|(_, filter)| filter);
                selection.estimate_decoded_bytes()
                    + filters.map(WireFilter::estimate_decoded_bytes).sum::<usize>()
            }
            Self::Score { text: Some(scoring), .. } => scoring.selection.estimate_decoded_bytes(),
            Self::Score { text: None, .. } | Self::Fetch { .. } => 0,
        }
    }
}

/// The nodes of a filter in postfix order, with operands as JSON text. The decoder of the tagged
/// encoding would refuse the nesting that a filter and its operands may have.
#[derive(Serialize, Deserialize)]
pub(super) struct WireFilter(Vec<FilterNode>);

#[derive(Serialize, Deserialize)]
enum FilterNode {
    And { member_count: usize },
    Or { member_count: usize },
    Not,
    Field { path: String, condition: WireCondition },
    TextMatch { path: String, query: String },
    ElementMatch { path: String },
    Reachable { start: NodeSet },
}

#[derive(Serialize, Deserialize)]
enum WireCondition {
    Equal(String),
    In(Vec<String>),
    Compare(Comparison, String),
    Exists,
    Prefix(String),
}

fn encode_values(values: &[Value]) -> Vec<String> {
    values.iter().map(Value::to_string).collect()
}

fn decode_value(json: String) -> Result<Value, ApiError> {
    parse_json(json.as_bytes()).map_err(report_malformed_message)
}

fn estimate_operand_bytes(values: &[String]) -> usize {
    let estimate = |json: &String| 2 * size_of::<Value>() + estimate_parsed_bytes(json.as_bytes());
    values.iter().map(estimate).sum()
}

fn decode_values(values: Vec<String>) -> Result<Vec<Value>, ApiError> {
    values.into_iter().map(decode_value).collect()
}

impl WireFilter {
    /// Each `$reachable` in `filter` must be resolved.
    pub fn new(filter: &Filter) -> Self {
        let mut nodes = Self(Vec::new());
        nodes.append_filter(filter);
        nodes
    }

    fn append_filter(&mut self, filter: &Filter) {
        let node = match filter {
            Filter::And(members) => {
                members.iter().for_each(|member| self.append_filter(member));
                FilterNode::And { member_count: members.len() }
            }
            Filter::Or(members) => {
                members.iter().for_each(|member| self.append_filter(member));
                FilterNode::Or { member_count: members.len() }
            }
            Filter::Not(negated) => {
                self.append_filter(negated);
                FilterNode::Not
            }
            Filter::ElementMatch { path, filter } => {
                self.append_filter(filter);
                FilterNode::ElementMatch { path: path.clone() }
            }
            Filter::Field { path, condition } => {
                let condition = match condition {
                    Condition::Equal(value) => WireCondition::Equal(value.to_string()),
                    Condition::In(values) => WireCondition::In(encode_values(values)),
                    Condition::Compare(comparison, value) => {
                        WireCondition::Compare(*comparison, value.to_string())
                    }
                    Condition::Exists => WireCondition::Exists,
                    Condition::Prefix(prefix) => WireCondition::Prefix(prefix.clone()),
                };
                FilterNode::Field { path: path.clone(), condition }
            }
            Filter::TextMatch { path, query } => {
                FilterNode::TextMatch { path: path.clone(), query: query.clone() }
            }
            Filter::Reachable(reachable) => {
                FilterNode::Reachable { start: reachable.start.clone() }
            }
        };
        self.0.push(node);
    }

    fn estimate_decoded_bytes(&self) -> usize {
        let estimate_operands = |node: &FilterNode| match node {
            FilterNode::Field { condition: WireCondition::In(values), .. } => {
                estimate_operand_bytes(values)
            }
            FilterNode::Field {
                condition: WireCondition::Equal(json) | WireCondition::Compare(_, json),
                ..
            } => estimate_operand_bytes(std::slice::from_ref(json)),
            _ => 0,
        };
        let node_bytes = size_of::<FilterNode>() + 2 * size_of::<Filter>();
        self.0.len() * node_bytes + self.0.iter().map(estimate_operands).sum::<usize>()
    }

    pub fn decode(self) -> Result<Filter, ApiError> {
        let report_missing_operand = || report_malformed_message("a filter lacks an operand");
        let mut stack = Vec::new();
        for node in self.0 {
            let mut pop_members = |member_count: usize| {
                let start = stack.len().checked_sub(member_count);
                start.map(|start| stack.split_off(start)).ok_or_else(report_missing_operand)
            };
            let filter = match node {
                FilterNode::And { member_count } => Filter::And(pop_members(member_count)?),
                FilterNode::Or { member_count } => Filter::Or(pop_members(member_count)?),
                FilterNode::Not => Filter::Not(pop_members(1)?.remove(0).into()),
                FilterNode::ElementMatch { path } => {
                    Filter::ElementMatch { path, filter: pop_members(1)?.remove(0).into() }
                }
                FilterNode::Field { path, condition } => {
                    let condition = match condition {
                        WireCondition::Equal(json) => Condition::Equal(decode_value(json)?),
                        WireCondition::In(values) => Condition::In(decode_values(values)?),
                        WireCondition::Compare(comparison, json) => {
                            Condition::Compare(comparison, decode_value(json)?)
                        }
                        WireCondition::Exists => Condition::Exists,
                        WireCondition::Prefix(prefix) => Condition::Prefix(prefix),
                    };
                    Filter::Field { path, condition }
                }
                FilterNode::TextMatch { path, query } => Filter::TextMatch { path, query },
                FilterNode::Reachable { start } => {
                    Filter::Reachable(Reachable { start, steps: Vec::new() })
                }
            };
            stack.push(filter);
        }
        stack.pop().ok_or_else(report_missing_operand)
    }
}

/// It has no nodes if the phase omits it.
#[derive(Serialize, Deserialize)]
struct WireResolvedFilter {
    filter: WireFilter,
    /// For each `$reachable`, a portable Roaring bitmap for each part of the shard.
    reachable_rows: Vec<Vec<Bytes>>,
}

struct OwnedFilter {
    filter: Filter,
    reachable_rows: Vec<ReachableRows>,
    _reservation: Reservation,
}

/// The filters that a session has received, by id.
#[derive(Default)]
pub(super) struct DecodedFilters(Mutex<BTreeMap<u32, Arc<OwnedFilter>>>);

impl DecodedFilters {
    fn find_or_decode(
        &self,
        id: u32,
        wire: WireResolvedFilter,
    ) -> Result<Arc<OwnedFilter>, ApiError> {
        let lock_filters = || self.0.lock().expect("no holder of the lock panics");
        if let Some(filter) = lock_filters().get(&id) {
            return Ok(filter.clone());
        } else if wire.filter.0.is_empty() {
            let message = format!("the session of the search has not received filter {id}");
            return Err(ApiError::new(ErrorCode::SnapshotExpired, message));
        }
        let filter = Arc::new(wire.decode()?);
        lock_filters().insert(id, filter.clone());
        Ok(filter)
    }
}

impl WireResolvedFilter {
    fn new(shard: &Shard, id: u32, resolved: ResolvedFilter, form: PhaseForm) -> Self {
        if shard.is_filter_omitted(id, form) {
            return Self { filter: WireFilter(Vec::new()), reachable_rows: Vec::new() };
        }
        let encode_rows = |rows: &ReachableRows| {
            let encode_part = |&part_index: &usize| {
                let mut bytes = Vec::new();
                rows[part_index].serialize_into(&mut bytes).expect("a Vec accepts every write");
                Bytes::from(bytes)
            };
            shard.part_indexes.iter().map(encode_part).collect()
        };
        let reachable_rows = resolved.reachable_rows.iter().map(encode_rows).collect();
        Self { filter: WireFilter::new(resolved.filter), reachable_rows }
    }

    fn decode(self) -> Result<OwnedFilter, ApiError> {
        let bitmap_bytes: usize = self.reachable_rows.iter().flatten().map(Bytes::len).sum();
        let _reservation = MemoryAccount::get_current()
            .reserve_bytes(self.filter.estimate_decoded_bytes() + bitmap_bytes)?;
        let decode_part = |bytes: &Bytes| RoaringBitmap::deserialize_from(&bytes[..]);
        let rows = self.reachable_rows.iter().map(|parts| parts.iter().map(decode_part).collect());
        let reachable_rows = rows.collect::<Result<_, _>>().map_err(report_malformed_message)?;
        Ok(OwnedFilter { filter: self.filter.decode()?, reachable_rows, _reservation })
    }
}

impl OwnedFilter {
    fn as_resolved(&self) -> ResolvedFilter<'_> {
        ResolvedFilter { filter: &self.filter, reachable_rows: &self.reachable_rows }
    }
}

#[derive(Serialize, Deserialize)]
enum WireRowCondition {
    Filter(WireResolvedFilter),
    OutsideScalars { path: String, values: Vec<String> },
    OutsideScalarSets { path: String, sets: Vec<Vec<Vec<u8>>> },
}

enum OwnedRowCondition {
    Filter(Arc<OwnedFilter>),
    OutsideScalars { path: String, values: Vec<Value> },
    OutsideScalarSets { path: String, sets: Vec<Vec<Vec<u8>>> },
}

#[derive(Serialize, Deserialize)]
pub(super) struct WireSelection {
    permission_filter: Option<WireResolvedFilter>,
    conditions: Vec<WireRowCondition>,
    /// The id of each of `conditions`. A phase has them if it has a `search_index`.
    #[serde(default)]
    condition_ids: Vec<u32>,
    excluded_rows: Vec<WireLocation>,
}

pub(super) struct OwnedSelection {
    permission_filter: Option<Arc<OwnedFilter>>,
    conditions: Vec<(u32, OwnedRowCondition)>,
    excluded_rows: Vec<RowLocation>,
}

impl WireSelection {
    pub fn new(shard: &Shard, selection: &RowSelection, form: PhaseForm) -> Self {
        let encode_filter = |id, filter| WireResolvedFilter::new(shard, id, filter, form);
        let conditions = selection.conditions.iter().map(|&(id, condition)| match condition {
            RowCondition::Filter(filter) => WireRowCondition::Filter(encode_filter(id, filter)),
            RowCondition::OutsideGroups { path, groups: CappedGroups::Scalars(values) } => {
                WireRowCondition::OutsideScalars {
                    path: path.into(),
                    values: encode_values(values),
                }
            }
            RowCondition::OutsideGroups { path, groups: CappedGroups::ScalarSets(sets) } => {
                WireRowCondition::OutsideScalarSets { path: path.into(), sets: sets.to_vec() }
            }
        });
        Self {
            conditions: conditions.collect(),
            condition_ids: selection.conditions.iter().map(|(id, _)| *id).collect(),
            permission_filter: (selection.permission_filter)
                .map(|filter| encode_filter(PERMISSION_FILTER_ID, filter)),
            excluded_rows: shard.encode_locations(&selection.excluded_rows),
        }
    }

    fn estimate_decoded_bytes(&self) -> usize {
        let conditions = self.conditions.iter().map(|condition| match condition {
            WireRowCondition::OutsideScalars { values, .. } => estimate_operand_bytes(values),
            WireRowCondition::Filter(_) | WireRowCondition::OutsideScalarSets { .. } => 0,
        });
        conditions.sum()
    }

    pub fn decode(self, filters: &DecodedFilters) -> Result<OwnedSelection, ApiError> {
        let ids = self.condition_ids.into_iter().chain(0..);
        let conditions = self.conditions.into_iter().zip(ids).map(|(condition, id)| {
            let condition = match condition {
                WireRowCondition::Filter(filter) => {
                    OwnedRowCondition::Filter(filters.find_or_decode(id, filter)?)
                }
                WireRowCondition::OutsideScalars { path, values } => {
                    OwnedRowCondition::OutsideScalars { path, values: decode_values(values)? }
                }
                WireRowCondition::OutsideScalarSets { path, sets } => {
                    OwnedRowCondition::OutsideScalarSets { path, sets }
                }
            };
            Ok((id, condition))
        });
        let decode_permissions = |filter| filters.find_or_decode(PERMISSION_FILTER_ID, filter);
        Ok(OwnedSelection {
            conditions: conditions.collect::<Result<_, ApiError>>()?,
            permission_filter: self.permission_filter.map(decode_permissions).transpose()?,
            excluded_rows: decode_locations(self.excluded_rows),
        })
    }
}

impl OwnedSelection {
    pub fn as_selection(&self) -> RowSelection<'_> {
        let conditions = self.conditions.iter().map(|(_, condition)| match condition {
            OwnedRowCondition::Filter(filter) => RowCondition::Filter(filter.as_resolved()),
            OwnedRowCondition::OutsideScalars { path, values } => {
                RowCondition::OutsideGroups { path, groups: CappedGroups::Scalars(values) }
            }
            OwnedRowCondition::OutsideScalarSets { path, sets } => {
                RowCondition::OutsideGroups { path, groups: CappedGroups::ScalarSets(sets) }
            }
        });
        RowSelection {
            permission_filter: self.permission_filter.as_deref().map(OwnedFilter::as_resolved),
            conditions: self.conditions.iter().map(|(id, _)| *id).zip(conditions).collect(),
            excluded_rows: self.excluded_rows.clone(),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct WireStatistics {
    /// The row count and the total length of each field.
    fields: Vec<(u64, u64)>,
    document_frequencies: Vec<u64>,
}

impl WireStatistics {
    fn new(statistics: &TextStatistics) -> Self {
        let fields = statistics.fields.iter().map(|field| (field.row_count, field.total_length));
        let document_frequencies = statistics.document_frequencies.clone();
        Self { fields: fields.collect(), document_frequencies }
    }

    pub fn decode(self) -> TextStatistics {
        let decode_field = |(row_count, total_length)| FieldStatistics { row_count, total_length };
        let fields = self.fields.into_iter().map(decode_field).collect();
        TextStatistics { fields, document_frequencies: self.document_frequencies }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct WireTextScoring {
    pub statistics: WireStatistics,
    pub selection: WireSelection,
    pub limit: usize,
    pub exact_bonus: f64,
}

impl WireTextScoring {
    pub fn new(shard: &Shard, scoring: TextScoring, form: PhaseForm) -> Self {
        Self {
            statistics: WireStatistics::new(scoring.statistics),
            selection: WireSelection::new(shard, scoring.selection, form),
            limit: scoring.limit,
            exact_bonus: scoring.exact_bonus,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct WirePrepareReply {
    row_count: usize,
    passed_rows: Vec<WireLocation>,
    text_statistics: WireStatistics,
    /// The fields of each [`Candidate`], in the order of their declaration. The third is unused.
    vector_candidates: Vec<(u32, u32, u32, bool, f64, f64)>,
    /// What the phase has read. Releases before 0.5.0 omit it.
    #[serde(default)]
    counts: ReadCounts,
}

impl WirePrepareReply {
    pub fn new(reply: PrepareReply) -> Self {
        let encode_candidate = |candidate| {
            let Candidate { part_index, ordinal, is_exact, key, deviation } = candidate;
            (part_index, ordinal, 0, is_exact, key, deviation)
        };
        let passed_rows = reply.passed_rows.iter().map(|row| (row.part_index, row.ordinal));
        Self {
            row_count: reply.row_count,
            passed_rows: passed_rows.collect(),
            text_statistics: WireStatistics::new(&reply.text_statistics),
            vector_candidates: reply.vector_candidates.into_iter().map(encode_candidate).collect(),
            counts: Profile::get_current_counts(),
        }
    }

    pub fn decode(self, shard: &Shard) -> Result<PrepareReply, ApiError> {
        Profile::add_shard_counts(self.counts);
        let passed_rows = self.passed_rows.into_iter().map(|(index, ordinal)| {
            Ok(RowLocation { part_index: shard.decode_part_index(index)?, ordinal })
        });
        let candidates = self.vector_candidates.into_iter().map(|candidate| {
            let (index, ordinal, _, is_exact, key, deviation) = candidate;
            let part_index = shard.decode_part_index(index as usize)? as u32;
            Ok(Candidate { part_index, ordinal, is_exact, key, deviation })
        });
        Ok(PrepareReply {
            row_count: self.row_count,
            passed_rows: passed_rows.collect::<Result<_, ApiError>>()?,
            text_statistics: self.text_statistics.decode(),
            vector_candidates: candidates.collect::<Result<_, ApiError>>()?,
        })
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct WireScoreReply {
    /// The part index, the ordinal and the score of each hit.
    text_hits: Vec<(usize, u32, f64)>,
    max_inexact_score: f64,
    vector_keys: Vec<f64>,
    /// What the phase has read. Releases before 0.5.0 omit it.
    #[serde(default)]
    counts: ReadCounts,
}

impl WireScoreReply {
    pub fn new(ScoreReply { text_hits, max_inexact_score, vector_keys }: ScoreReply) -> Self {
        let text_hits = text_hits.iter().map(|hit| (hit.part_index, hit.ordinal, hit.score));
        let counts = Profile::get_current_counts();
        Self { text_hits: text_hits.collect(), max_inexact_score, vector_keys, counts }
    }

    pub fn decode(self, shard: &Shard) -> Result<ScoreReply, ApiError> {
        let Self { text_hits, max_inexact_score, vector_keys, counts } = self;
        Profile::add_shard_counts(counts);
        let decode_hit =
            |(index, ordinal, score)| Ok(Hit::new(shard.decode_part_index(index)?, ordinal, score));
        let text_hits = text_hits.into_iter().map(decode_hit).collect::<Result<_, ApiError>>()?;
        Ok(ScoreReply { text_hits, max_inexact_score, vector_keys })
    }
}

/// The id, the version, the fields and the vectors of a [`Row`].
type WireRow = (String, Position, Bytes, Vec<(FieldId, Bytes)>);

#[derive(Serialize, Deserialize)]
pub(super) struct WireFetchReply {
    ids: Vec<String>,
    rows: Vec<WireRow>,
    /// What the phase has read. Releases before 0.5.0 omit it.
    #[serde(default)]
    counts: ReadCounts,
}

impl WireFetchReply {
    /// Has only the vectors of `vector_fields`, each under the corresponding one of `field_ids`.
    pub fn new(reply: FetchReply, vector_fields: &[VectorField], field_ids: &[FieldId]) -> Self {
        let encode_row = |row: &Arc<Row>| {
            let vectors = (vector_fields.iter().zip(field_ids))
                .filter_map(|(field, id)| Some((*id, row.get_vector(field.id)?.clone())));
            (row.id.to_string(), row.version, row.fields.clone(), vectors.collect())
        };
        let ids = reply.ids.into_iter().map(String::from).collect();
        let rows = reply.rows.iter().map(encode_row).collect();
        Self { ids, rows, counts: Profile::get_current_counts() }
    }

    /// Each row keeps `reservation` alive.
    pub fn decode(self, reservation: &Arc<Reservation>) -> FetchReply {
        Profile::add_shard_counts(self.counts);
        let decode_row = |(id, version, fields, vectors): WireRow| {
            Arc::new(Row::new(
                id,
                version,
                attach_guard(fields, reservation.clone()),
                vectors.into(),
            ))
        };
        let ids = self.ids.into_iter().map(Into::into).collect();
        FetchReply { ids, rows: self.rows.into_iter().map(decode_row).collect() }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::shards::{decode_message, encode_message};

    #[test]
    fn filter_keeps_its_nesting_and_its_exact_operands() {
        let deep_operand = (0..100).fold(json!(1), |value, _| json!([value]));
        let leaf = json!({
            "a": {"$eq": deep_operand},
            "b": {"$in": [0.1, 1e300, u64::MAX, i64::MIN, -0.0, null, "\u{0}"]},
            "c": {"$eq": {"$serde_json::private::RawValue": "1"}},
            "d": {"$elemMatch": {"$gte": 2.5, "$lt": 7}},
            "$or": [{"e": {"$exists": false}}, {"f": {"$prefix": "x"}}, {"g": {"$match": "y"}}, {}],
        });
        let filter = Filter::try_from((0..100).fold(leaf, |filter, _| json!({"$not": filter})));
        let filter = filter.unwrap();
        let decoded: WireFilter =
            decode_message(&encode_message(&WireFilter::new(&filter))).unwrap();
        assert_eq!(decoded.decode().unwrap(), filter);
    }
}
