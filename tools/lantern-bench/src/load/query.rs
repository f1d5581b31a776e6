//! Builds queries, sends them, and checks each answer.

use std::collections::BTreeSet;
use std::io::Write as _;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use lantern_api::{QueryResponse, ResultRow};
use lantern_check::Delivery;
use lantern_check::chunk::{
    EDGE_LABEL, TEXT_FIELD, VECTOR_FIELD, append_base64_vector, format_id, get_rows, parse_id,
    sum_pairs,
};
use lantern_check::history::{Observation, Promise, Read, RowState, TransactionId};
use lantern_check::reply::{is_transient_error, parse_reply};
use rand::Rng;
use rand::rngs::SmallRng;
use serde_json::{Value, json};
use tokio::time::Instant;

use super::dataset::{ChunkVersion, GROUP_COUNT, Vector, YEARS};
use super::documents::{draw_entity, format_permission_filter, list_permitted_groups};
use super::{Driver, Tenant};
use crate::http::{AttemptObserver, RetryPolicy};

pub(super) const SEARCH_LIMIT: usize = 10;
const SELECTED_FIELDS: &str = r#""revision","value","document","year","groups","body""#;
/// What the checks of the `documents` workload need besides.
const DOCUMENT_FIELDS: &str = r#","groups","entities","vector_revision""#;
const DISTANCE_TOLERANCE: f64 = 1e-4;
/// The `timeout_ms` of reads that may have to load a whole tenant from the bucket.
pub(super) const COLD_QUERY_TIMEOUT_MS: u64 = 120_000;

/// A group selects 1/8 of the rows, and a year any share from 1/25 to all.
#[derive(Clone, Copy, Debug)]
pub(super) enum SearchFilter {
    None,
    Group(u32),
    MinYear(u32),
    /// The chunks with an edge to the entity with this key.
    Entity(u32),
}

impl SearchFilter {
    pub fn generate(random: &mut SmallRng) -> Self {
        match random.random_range(0..4) {
            0 => Self::Group(random.random_range(0..GROUP_COUNT)),
            1 => Self::MinYear(random.random_range(YEARS)),
            _ => Self::None,
        }
    }

    /// A `"filter":…,` pair, or nothing.
    pub fn format_pair(self) -> String {
        match self {
            Self::None => String::new(),
            Self::Group(group) => format!(r#""filter":{{"groups":{{"$in":["group-{group}"]}}}},"#),
            Self::MinYear(year) => format!(r#""filter":{{"year":{{"$gte":{year}}}}},"#),
            Self::Entity(key) => format!(
                r#""filter":{{"$reachable":{{"start":"{}","steps":[{{"direction":"in","label":"{EDGE_LABEL}"}}]}}}},"#,
                format_id(key)
            ),
        }
    }

    fn matches_row(self, row: &ResultRow) -> bool {
        match self {
            Self::None => true,
            Self::Group(group) => (row.fields.get("groups").and_then(Value::as_array))
                .is_some_and(|groups| groups.contains(&format!("group-{group}").into())),
            Self::Entity(key) => (row.fields.get("entities").and_then(Value::as_array))
                .is_some_and(|entities| entities.contains(&key.into())),
            Self::MinYear(year) => {
                row.fields.get("year").and_then(Value::as_u64) >= Some(year.into())
            }
        }
    }
}

pub(super) fn compute_cosine_distance(left: &Vector, right: &Vector) -> f64 {
    let dot = |left: &Vector, right: &Vector| sum_pairs(left, right, |a, b| a * b);
    1.0 - dot(left, right) / (dot(left, left) * dot(right, right)).sqrt()
}

struct QueryObserver {
    driver: Arc<Driver>,
    tenant: Arc<Tenant>,
    min_position: Option<u64>,
}

impl AttemptObserver for QueryObserver {
    type Output = (Read, QueryResponse);

    fn observe_delivery(&self, sent_at: Instant, delivery: Delivery) -> Option<Self::Output> {
        let Self { driver, tenant, min_position } = self;
        let received_at = driver.get_history_time();
        driver.count_error(sent_at, delivery);
        let Delivery::Response { status, body } = delivery else { return None };
        let response = parse_reply::<QueryResponse>(status, body, is_transient_error)
            .map_err(|message| tenant.record_invalid_answer(message))
            .ok()?
            .ok()?;
        let (sent_at, position) = (driver.to_history_time(sent_at), response.position.0);
        Some((Read { sent_at, received_at, min_position: *min_position, position }, response))
    }
}

impl Tenant {
    pub(super) fn record_invalid_answer(&self, message: String) {
        self.state.lock().history.record_violation(Promise::ValidAnswer, message);
    }
}

impl Driver {
    /// The caller must record the returned read in the tenant's history.
    pub(super) async fn send_query(
        self: &Arc<Self>,
        tenant: &Arc<Tenant>,
        body: Vec<u8>,
        min_position: Option<u64>,
        policy: RetryPolicy,
    ) -> Option<(Read, QueryResponse)> {
        let observer = QueryObserver { driver: self.clone(), tenant: tenant.clone(), min_position };
        let request = tenant.create_query_request(body);
        self.router.send_with_retries(&tenant.route, request, policy, observer).await
    }

    /// Reads `keys` in all four models, linearizably, and returns whether it got an answer.
    pub(super) async fn read_chunks(
        self: &Arc<Self>,
        tenant: &Arc<Tenant>,
        mut keys: Vec<u32>,
        policy: RetryPolicy,
    ) -> bool {
        keys.sort_unstable();
        keys.dedup();
        if keys.is_empty() {
            return true;
        }
        let queries = self.dataset.format.create_queries(&keys);
        let body = json!({"timeout_ms": COLD_QUERY_TIMEOUT_MS, "queries": queries}).to_string();
        let Some((read, response)) = self.send_query(tenant, body.into_bytes(), None, policy).await
        else {
            return false;
        };
        let observations = self.dataset.format.observe_chunks(&keys, &response);
        tenant.state.lock().history.record_read(read, observations);
        true
    }

    /// Sends the workload's query, and returns whether it got an answer.
    pub async fn send_hybrid_query(
        self: &Arc<Self>,
        tenant: &Arc<Tenant>,
        policy: RetryPolicy,
        random: &mut SmallRng,
    ) -> bool {
        let query = self.dataset.generate_query(random);
        let mut search = Search {
            vector: Box::new(query.vector),
            text: Some(query.text),
            filter: SearchFilter::generate(random),
            hop_count: random.random_ratio(1, 10).into(),
            permission_group: None,
        };
        if self.has_documents() {
            search.permission_group = Some(random.random_range(0..GROUP_COUNT));
            (search.filter, search.hop_count) = match random.random_range(0..6) {
                0 => (SearchFilter::Entity(draw_entity(tenant.entity_count, random)), 0),
                1 => (SearchFilter::None, 2),
                _ => (SearchFilter::None, 0),
            };
        }
        self.send_search(tenant, &search, policy).await.is_some()
    }

    /// Checks the answer, and returns the keys that the search found.
    pub(super) async fn send_search(
        self: &Arc<Self>,
        tenant: &Arc<Tenant>,
        search: &Search,
        policy: RetryPolicy,
    ) -> Option<Vec<u32>> {
        let min_position = tenant.highest_position.load(Ordering::Relaxed);
        let extra_fields = if self.has_documents() { DOCUMENT_FIELDS } else { "" };
        let body = search.encode_body(min_position, extra_fields);
        let (read, response) = self.send_query(tenant, body, Some(min_position), policy).await?;
        let rows = response.results.iter().flat_map(get_rows);
        // An id that is no chunk's becomes a key that nobody wrote, which the history rejects.
        let observations: Vec<_> = rows
            .map(|row| {
                let key = parse_id(&row.id).unwrap_or(u32::MAX);
                Observation { key, state: self.dataset.format.observe_row(row) }
            })
            .collect();
        let hits = response.results.first().map(get_rows).unwrap_or_default();
        if let Err(problem) = self.check_search(tenant, search, &response, &observations) {
            let position = response.position;
            tenant.record_invalid_answer(format!("the search at position {position} {problem}"));
        }
        let keys = observations[..hits.len()].iter().map(|observation| observation.key).collect();
        tenant.state.lock().history.record_read(read, observations);
        Some(keys)
    }

    fn check_search(
        &self,
        tenant: &Tenant,
        search: &Search,
        response: &QueryResponse,
        observations: &[Observation],
    ) -> Result<(), String> {
        let (hits, neighbours) = match (&response.results[..], search.hop_count > 0) {
            ([hits], false) => (get_rows(hits), &[][..]),
            ([hits, neighbours], true) => (get_rows(hits), get_rows(neighbours)),
            (results, _) => return Err(format!("has {} results", results.len())),
        };
        let min_count = match search.filter {
            SearchFilter::None => tenant.count_permanent_rows() as usize,
            _ => 0,
        };
        let ids: BTreeSet<_> = hits.iter().map(|row| &row.id).collect();
        if ids.len() != hits.len()
            || !(min_count.min(SEARCH_LIMIT)..=SEARCH_LIMIT).contains(&ids.len())
        {
            return Err(format!("has {} rows, {} of them distinct", hits.len(), ids.len()));
        }
        if !hits.is_sorted_by(|better, worse| better.score >= worse.score && worse.score.is_some())
        {
            return Err("is not ordered by score".to_owned());
        }
        for (row, &Observation { key, state }) in hits.iter().zip(observations) {
            if !search.filter.matches_row(row) {
                return Err(format!("has {}, which fails {:?}", row.id, search.filter));
            }
            if let (RowState::Present { writer, .. }, Some(actual)) = (state, row.distance) {
                let vector_revision = row.fields.get("vector_revision").and_then(Value::as_u64);
                let writer =
                    vector_revision.map_or(writer, |revision| TransactionId(revision as u32));
                let vector = self.dataset.get_chunk_vector(ChunkVersion {
                    tenant_index: tenant.index,
                    key,
                    writer,
                });
                let expected = compute_cosine_distance(&vector, &search.vector);
                if (actual - expected).abs() > DISTANCE_TOLERANCE {
                    return Err(format!(
                        "has {} at distance {actual}, expected {expected}",
                        row.id
                    ));
                }
            }
        }
        let is_permitted = |row: &&ResultRow| {
            let has_group = |group| SearchFilter::Group(group).matches_row(row);
            search
                .permission_group
                .is_none_or(|group| list_permitted_groups(group).into_iter().any(has_group))
        };
        if let Some(row) = hits.iter().chain(neighbours).find(|row| !is_permitted(row)) {
            return Err(format!("has {}, which fails the permission filter", row.id));
        }
        let has_valid_path = |row: &&ResultRow| {
            let Some([start, entities @ .., end]) = row.path.as_deref() else { return false };
            let Some(hit) = hits.iter().find(|hit| hit.id == *start) else { return false };
            let is_shared = |entity: &String| {
                let filter = parse_id(entity).map(SearchFilter::Entity);
                filter.is_some_and(|filter| filter.matches_row(hit) && filter.matches_row(row))
            };
            *end == row.id
                && entities.len() + 1 == search.hop_count
                && entities.iter().all(is_shared)
        };
        match neighbours.iter().find(|row| !has_valid_path(row)) {
            Some(row) => Err(format!("reaches {} by path {:?}", row.id, row.path)),
            None => Ok(()),
        }
    }
}

pub(super) struct Search {
    pub vector: Box<Vector>,
    pub text: Option<String>,
    pub filter: SearchFilter,
    /// The hops of a traversal from the hits: 1 to their targets, and 2 on to those targets' sources.
    pub hop_count: usize,
    /// The group that the request's top-level filter names.
    pub permission_group: Option<u32>,
}

impl Search {
    fn encode_body(&self, min_position: u64, extra_fields: &str) -> Vec<u8> {
        let mut body = Vec::with_capacity(4800);
        let filter = self.filter.format_pair();
        let _ = write!(
            body,
            r#"{{"min_position":{min_position},"queries":[{{"type":"search","limit":{SEARCH_LIMIT},"select":[{SELECTED_FIELDS}{extra_fields}],{filter}"#
        );
        if let Some(text) = &self.text {
            let _ = write!(body, r#""text":{{"field":"{TEXT_FIELD}","query":"{text}"}},"#);
        }
        let _ = write!(body, r#""vector":{{"field":"{VECTOR_FIELD}","value":""#);
        append_base64_vector(&*self.vector, &mut body);
        body.extend_from_slice(b"\"}}");
        if self.hop_count > 0 {
            let steps = ["out", "in"].map(|direction| {
                format!(r#"{{"direction":"{direction}","label":"{EDGE_LABEL}"}}"#)
            });
            let steps = steps[..self.hop_count].join(",");
            let _ = write!(
                body,
                r#",{{"type":"traverse","start":{{"query":0}},"steps":[{steps}],"limit":50,"select":["revision","value","document"{extra_fields}]}}"#
            );
        }
        body.push(b']');
        if let Some(group) = self.permission_group {
            let _ = write!(body, r#","filter":{}"#, format_permission_filter(group));
        }
        body.push(b'}');
        body
    }
}
