//! Looks up the records of a batch in the tenant.

use std::collections::HashMap;

use anyhow::{Context, Result};
use lantern_api::{
    EdgesQuery, Fields, GetQuery, NodeSet, Operation, Position, QueryRequest,
    limits::MAX_RESULT_COUNT,
};
use lantern_client::{Error, TenantClient};

use crate::{batch::Batch, overload::OverloadRetries};

/// Makes `batch` overwrite the rows that an earlier release has imported from its records.
pub(crate) async fn reuse_legacy_ids(
    tenant: &TenantClient,
    retries: &OverloadRetries,
    batch: &mut Batch,
) -> Result<()> {
    let ids = Vec::from_iter(batch.legacy_ids.iter().map(|(_, id)| id.clone()));
    let versions = (read_versions(tenant, retries, &ids).await)
        .context("cannot look up the ids that an earlier release generated")?;
    batch.apply_legacy_ids(|id| versions.contains_key(id));
    Ok(())
}

/// What has become of a committed record.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum RecordChange {
    Overwritten,
    Deleted,
}

/// Returns, for each record of `batch`, how it has changed since the commit at `position` wrote it.
/// Edges have no version, so their fields decide.
pub(crate) async fn find_record_changes(
    tenant: &TenantClient,
    retries: &OverloadRetries,
    batch: &mut Batch,
    position: Position,
) -> Result<Vec<Option<RecordChange>>> {
    reuse_legacy_ids(tenant, retries, batch).await?;
    let operations = batch.decode_operations()?;
    let (mut ids, mut sources, mut targets) = (Vec::new(), Vec::new(), Vec::new());
    for operation in &operations {
        if let Operation::Upsert(row) = operation {
            ids.push(row.id.clone());
        } else if let Operation::UpsertEdge(edge) = operation {
            sources.push(edge.source.clone());
            targets.push(edge.target.clone());
        }
    }
    let versions = read_versions(tenant, retries, &ids).await?;
    let edges = retries
        .repeat_call(tenant, || read_edges(tenant, sources.clone(), targets.clone()))
        .await?;
    let find_change = |operation| {
        let is_intact = match operation {
            Operation::Upsert(row) => versions.get(&row.id).map(|version| *version == position),
            Operation::UpsertEdge(edge) => (edges.get(&[edge.source, edge.label, edge.target]))
                .map(|fields| *fields == edge.fields),
            _ => Some(true),
        };
        match is_intact {
            Some(is_intact) => (!is_intact).then_some(RecordChange::Overwritten),
            None => Some(RecordChange::Deleted),
        }
    };
    Ok(operations.into_iter().map(find_change).collect())
}

/// Returns the fields of the edges from `sources` to `targets`, by source, label and target.
async fn read_edges(
    tenant: &TenantClient,
    sources: Vec<String>,
    targets: Vec<String>,
) -> Result<HashMap<[String; 3], Fields>, Error> {
    let mut edges = HashMap::new();
    if sources.is_empty() {
        return Ok(edges);
    }
    let query = EdgesQuery {
        source: Some(NodeSet::Ids(sources)),
        target: Some(NodeSet::Ids(targets)),
        limit: Some(MAX_RESULT_COUNT),
        ..Default::default()
    };
    let mut pages =
        tenant.query_pages(QueryRequest { queries: vec![query.into()], ..Default::default() });
    while let Some(page) = pages.read_next_page().await? {
        for edge in page.edges.into_iter().flatten() {
            edges.insert([edge.source, edge.label, edge.target], edge.fields);
        }
    }
    Ok(edges)
}

/// Returns the version of each of `ids` that is a row.
async fn read_versions(
    tenant: &TenantClient,
    retries: &OverloadRetries,
    ids: &[String],
) -> Result<HashMap<String, Position>, Error> {
    if ids.is_empty() {
        return Ok(HashMap::new());
    }
    let query = GetQuery { ids: ids.to_vec(), limit: None, select: Some(Vec::new()) };
    let request = QueryRequest { queries: vec![query.into()], ..Default::default() };
    let response = retries.repeat_call(tenant, || tenant.query(request.clone())).await?;
    let rows = response.results.into_iter().filter_map(|result| result.rows).flatten();
    Ok(rows.map(|row| (row.id, row.version)).collect())
}
