//! Looks up the records of a batch in the tenant.
//!
//! Under a `queries_per_second` of 0, commits with only preconditions replace the queries.

use std::{
    collections::{BTreeSet, HashMap},
    hash::{BuildHasher, RandomState},
    iter::repeat_n,
};

use anyhow::{Context, Result};
use lantern_api::{
    CommitRequest, EdgesQuery, ErrorCode, GetQuery, NodeSet, Operation, Position, Precondition,
    QueryRequest, UpsertEdge, limits::MAX_RESULT_COUNT,
};
use lantern_client::{Error, TenantClient, generate_request_id};

use crate::{batch::Batch, overload::OverloadRetries, source::MAX_CHUNK_RECORD_COUNT};

/// What has become of a committed record.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum RecordChange {
    Overwritten,
    /// Another writer may have changed an edge, and the tenant allows no query that could tell.
    Unknown,
    Deleted,
}

/// Returns, for each row of `batch`, its key hash and how it has changed since the commit at
/// `position` wrote it, and also the edges of `batch`.
pub(crate) async fn find_row_changes(
    tenant: &TenantClient,
    retries: &OverloadRetries,
    batch: &Batch,
    position: Position,
) -> Result<(Vec<(u64, Option<RecordChange>)>, Vec<UpsertEdge>)> {
    let (mut ids, mut key_hashes, mut edges) = (Vec::new(), Vec::new(), Vec::new());
    for (operation, key_hash) in batch.decode_operations()?.into_iter().zip(&batch.key_hashes) {
        match operation {
            Operation::Upsert(row) => {
                ids.push(row.id);
                key_hashes.push(*key_hash);
            }
            Operation::UpsertEdge(edge) => edges.push(edge),
            _ => {}
        }
    }
    let versions = read_versions(tenant, retries, &ids, Some(position)).await?;
    let changes = ids.iter().map(|id| match versions.get(id) {
        Some(version) => (*version != position).then_some(RecordChange::Overwritten),
        None => Some(RecordChange::Deleted),
    });
    Ok((key_hashes.into_iter().zip(changes).collect(), edges))
}

/// The edges that an import has committed. They have no version, so their fields decide.
#[derive(Default)]
pub(crate) struct CommittedEdges {
    sources: BTreeSet<String>,
    /// By the hash of an edge's key, that of its fields.
    field_hashes: HashMap<u64, u64>,
    hasher: RandomState,
}

impl CommittedEdges {
    /// Replaces an earlier edge with that key.
    pub(crate) fn add_edge(&mut self, UpsertEdge { source, label, target, fields }: UpsertEdge) {
        let key_hash = self.hasher.hash_one([&source, &label, &target]);
        self.field_hashes.insert(key_hash, self.hasher.hash_one(fields));
        self.sources.insert(source);
    }

    /// Reads the edges of each source once. A deletion precedes an overwrite.
    pub(crate) async fn find_change(
        mut self,
        tenant: &TenantClient,
        retries: &OverloadRetries,
    ) -> Result<Option<RecordChange>, Error> {
        let mut change = None;
        for sources in Vec::from_iter(self.sources).chunks(MAX_CHUNK_RECORD_COUNT) {
            let mut cursor = None;
            loop {
                let query = EdgesQuery {
                    source: Some(NodeSet::Ids(sources.to_vec())),
                    limit: Some(MAX_RESULT_COUNT),
                    cursor,
                    ..Default::default()
                };
                let request = QueryRequest { queries: vec![query.into()], ..Default::default() };
                let mut response =
                    retries.repeat_call(tenant, || tenant.query(request.clone())).await?;
                let page = response.results.pop().unwrap_or_default();
                for edge in page.edges.into_iter().flatten() {
                    let key_hash = self.hasher.hash_one([&edge.source, &edge.label, &edge.target]);
                    let field_hash = self.field_hashes.remove(&key_hash);
                    if field_hash.is_some_and(|hash| hash != self.hasher.hash_one(&edge.fields)) {
                        change = Some(RecordChange::Overwritten);
                    }
                }
                cursor = page.next_cursor;
                if cursor.is_none() {
                    break;
                }
            }
        }
        Ok(if self.field_hashes.is_empty() { change } else { Some(RecordChange::Deleted) })
    }
}

/// Returns the version of each of `ids` that is a row. `expected_version` affects only the cost.
async fn read_versions(
    tenant: &TenantClient,
    retries: &OverloadRetries,
    ids: &[String],
    expected_version: Option<Position>,
) -> Result<HashMap<String, Position>> {
    let mut versions = HashMap::new();
    for ids in ids.chunks(MAX_RESULT_COUNT) {
        if !retries.allows_queries(tenant).await {
            versions.extend(probe_versions(tenant, retries, ids, expected_version).await?);
            continue;
        }
        let query = GetQuery { ids: ids.to_vec(), limit: None, select: Some(Vec::new()) };
        let request = QueryRequest { queries: vec![query.into()], ..Default::default() };
        let response = retries.repeat_call(tenant, || tenant.query(request.clone())).await?;
        let rows = response.results.into_iter().filter_map(|result| result.rows).flatten();
        versions.extend(rows.map(|row| (row.id, row.version)));
    }
    Ok(versions)
}

/// Like [`read_versions`], with a further commit for each id that lacks `expected_version`.
async fn probe_versions(
    tenant: &TenantClient,
    retries: &OverloadRetries,
    mut ids: &[String],
    mut expected_version: Option<Position>,
) -> Result<HashMap<String, Position>> {
    let (mut versions, mut max_id_count) = (HashMap::new(), ids.len());
    while !ids.is_empty() {
        let probed_ids = &ids[..ids.len().min(max_id_count)];
        let preconditions = (probed_ids.iter())
            .map(|id| Precondition::Row { id: id.clone(), version: expected_version })
            .collect();
        let (match_count, next_version) = match commit_preconditions(tenant, retries, preconditions)
            .await
        {
            Ok(_) => (probed_ids.len(), expected_version),
            // The error names the first precondition that has failed.
            Err(Error::Api(error)) if error.code == ErrorCode::PreconditionFailed => {
                let failed_id = error.details.get("id").and_then(|id| id.as_str());
                let index = probed_ids.iter().position(|id| Some(id.as_str()) == failed_id);
                let version = error.details.get("current_version").and_then(|value| value.as_u64());
                (index.context(error.message)?, version.map(Position))
            }
            Err(error) => return Err(error.into()),
        };
        let known_versions = repeat_n(expected_version, match_count).chain([next_version]);
        for (id, version) in probed_ids.iter().zip(known_versions) {
            versions.extend(version.map(|version| (id.clone(), version)));
            ids = &ids[1..];
        }
        // Adjacent rows tend to share a commit. `max_id_count` keeps the total size of the probes linear.
        (expected_version, max_id_count) = (next_version, 64 * (match_count + 1));
    }
    Ok(versions)
}

/// Returns a position at which `preconditions` hold. The commit writes nothing.
pub(crate) async fn commit_preconditions(
    tenant: &TenantClient,
    retries: &OverloadRetries,
    preconditions: Vec<Precondition>,
) -> Result<Position, Error> {
    let request =
        CommitRequest { request_id: generate_request_id(), preconditions, ..Default::default() };
    Ok(retries.repeat_call(tenant, || tenant.commit(&request)).await?.position)
}
