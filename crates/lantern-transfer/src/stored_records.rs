//! Looks up the records of a batch in the tenant.
//!
//! Under a `queries_per_second` of 0, commits with only preconditions replace the queries.

use std::{
    collections::{BTreeSet, HashMap},
    hash::{BuildHasher, RandomState},
    iter::repeat_n,
    sync::Arc,
};

use anyhow::{Context, Result, anyhow, bail};
use lantern_api::{
    CommitRequest, EdgesQuery, ErrorCode, GetQuery, NodeSet, Operation, Position, Precondition,
    QueryRequest, ScanQuery, UpsertEdge, limits::MAX_RESULT_COUNT,
};
use lantern_client::{Error, TenantClient, generate_request_id};
use tokio::{sync::mpsc, task::spawn_blocking};

use crate::{
    batch::Batch,
    overload::OverloadRetries,
    source::{Dataset, MAX_CHUNK_RECORD_COUNT},
};

const LEGACY_LOOKUP_ERROR: &str = "cannot look up the ids that an earlier release generated";

/// Fails if an earlier release has imported a CSV file of `dataset` under other column types.
///
/// It looks up the ids in question until they outnumber the tenant's `row_count`, and then reads all
/// ids of the tenant instead.
pub(crate) async fn check_legacy_types(
    tenant: &TenantClient,
    dataset: Arc<Dataset>,
    row_count: u64,
) -> Result<()> {
    let (sender, mut receiver) = mpsc::channel(MAX_CHUNK_RECORD_COUNT);
    let generator = spawn_blocking(move || {
        dataset.generate_retyped_ids(|record| {
            sender.blocking_send(record).map_err(|_| anyhow!("the check has ended"))
        })
    });
    let (retries, mut id_count) = (OverloadRetries::default(), 0);
    let (mut versions, mut has_all_rows) = (HashMap::new(), false);
    loop {
        let (mut records, mut ids) = (Vec::new(), Vec::new());
        while ids.len() < MAX_RESULT_COUNT
            && let Some(record) = receiver.recv().await
        {
            ids.extend(record.legacy_ids.iter().chain(&record.retyped_ids).cloned());
            records.push(record);
        }
        if records.is_empty() {
            return generator.await?;
        }
        id_count += ids.len() as u64;
        if !has_all_rows {
            has_all_rows = id_count > row_count && retries.allows_queries(tenant).await;
            versions = match has_all_rows {
                true => scan_versions(tenant, &retries).await,
                false => read_versions(tenant, &retries, &ids, None).await,
            }
            .context(LEGACY_LOOKUP_ERROR)?;
        }
        for record in records {
            if !record.legacy_ids.iter().any(|id| versions.contains_key(id))
                && let Some(id) = record.retyped_ids.iter().find(|id| versions.contains_key(*id))
            {
                bail!(
                    "{}: {}: a release up to 0.2.0 stored this record as the row {id:?}, with an id \
                     that depends on column types which have changed since, so this import would \
                     store the records twice; delete the rows of that import first, or import into a \
                     new tenant",
                    record.file_name,
                    record.location
                );
            }
        }
    }
}

/// Returns the version of each row.
async fn scan_versions(
    tenant: &TenantClient,
    retries: &OverloadRetries,
) -> Result<HashMap<String, Position>> {
    let (mut versions, mut cursor) = (HashMap::new(), None);
    loop {
        let (limit, select) = (Some(MAX_RESULT_COUNT), Some(Vec::new()));
        let query = ScanQuery { limit, cursor, select, ..Default::default() };
        let request = QueryRequest { queries: vec![query.into()], ..Default::default() };
        let mut response = retries.repeat_call(tenant, || tenant.query(request.clone())).await?;
        let page = response.results.pop().unwrap_or_default();
        versions.extend(page.rows.into_iter().flatten().map(|row| (row.id, row.version)));
        cursor = page.next_cursor;
        if cursor.is_none() {
            return Ok(versions);
        }
    }
}

/// Makes `batch` overwrite the rows that an earlier release has imported from its records.
pub(crate) async fn reuse_legacy_ids(
    tenant: &TenantClient,
    retries: &OverloadRetries,
    batch: &mut Batch,
) -> Result<()> {
    let records = batch.legacy_ids.chunk_by(|left, right| left.0 == right.0);
    let mut ranked_ids = Vec::from_iter(records.flat_map(|ids| ids.iter().rev().enumerate()));
    // Ids of one rank tend to be all stored or all missing, which `probe_versions` relies on.
    ranked_ids.sort_by_key(|(rank, _)| *rank);
    let ids = Vec::from_iter(ranked_ids.into_iter().map(|(_, (_, id))| id.clone()));
    let versions = read_versions(tenant, retries, &ids, None).await.context(LEGACY_LOOKUP_ERROR)?;
    batch.apply_legacy_ids(|id| versions.contains_key(id));
    Ok(())
}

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
    batch: &mut Batch,
    position: Position,
) -> Result<(Vec<(u64, Option<RecordChange>)>, Vec<UpsertEdge>)> {
    reuse_legacy_ids(tenant, retries, batch).await?;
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
