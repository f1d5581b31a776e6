//! Looks up the records of a batch in the tenant.

use std::collections::HashMap;

use anyhow::{Context, Result};
use lantern_api::{GetQuery, Position, QueryRequest};
use lantern_client::{Error, TenantClient};

use crate::batch::Batch;

/// Makes `batch` overwrite the rows that an earlier release has imported from its records.
pub(crate) async fn reuse_legacy_ids(tenant: &TenantClient, batch: &mut Batch) -> Result<()> {
    let ids = batch.legacy_ids.iter().map(|(_, id)| id.clone()).collect();
    let versions = (read_versions(tenant, ids).await)
        .context("cannot look up the ids that an earlier release generated")?;
    batch.apply_legacy_ids(|id| versions.contains_key(id));
    Ok(())
}

/// Returns the version of each of `ids` that is a row.
async fn read_versions(
    tenant: &TenantClient,
    ids: Vec<String>,
) -> Result<HashMap<String, Position>, Error> {
    if ids.is_empty() {
        return Ok(HashMap::new());
    }
    let query = GetQuery { ids, limit: None, select: Some(Vec::new()) };
    let request = QueryRequest { queries: vec![query.into()], ..Default::default() };
    let response = tenant.query(request).await?;
    let rows = response.results.into_iter().filter_map(|result| result.rows).flatten();
    Ok(rows.map(|row| (row.id, row.version)).collect())
}
