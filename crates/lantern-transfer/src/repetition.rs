//! The check that an import with generated ids does not store an earlier import's records again.
//!
//! A record gets another id if its file was renamed or edited, or if a release up to 0.2.0 imported
//! it. A row does not show which file it came from, so only `--append` can tell those cases from an
//! import of other files.

use std::{collections::HashSet, pin::pin, sync::Arc};

use anyhow::{Context, Result, bail};
use futures::StreamExt;
use lantern_api::{QueryRequest, ScanQuery, limits::MAX_RESULT_COUNT};
use lantern_client::TenantClient;

use crate::{import::read_chunks, overload::OverloadRetries, source::Dataset};

/// Fails if `dataset` adds a generated id, and `tenant` has one that `dataset` lacks.
pub(crate) async fn check_repeated_import(
    tenant: &TenantClient,
    dataset: &Arc<Dataset>,
) -> Result<()> {
    if !dataset.arguments.generate_ids || dataset.arguments.append {
        return Ok(());
    }
    let (mut new_ids, mut given_ids) = (HashSet::new(), HashSet::new());
    let mut chunks = pin!(read_chunks(dataset.clone()));
    // The import itself reports the errors of the reader and of records.
    while let Some(Ok(Some(chunk))) = chunks.next().await {
        for record in chunk.records.iter().flatten() {
            let ids = if record.has_generated_id { &mut new_ids } else { &mut given_ids };
            ids.extend(record.numeric_id);
        }
    }

    let retries = OverloadRetries::default();
    let (mut other_id, mut cursor) = (None, None);
    while !new_ids.is_empty() {
        let (limit, select) = (Some(MAX_RESULT_COUNT), Some(Vec::new()));
        let query = ScanQuery { limit, cursor, select, ..Default::default() };
        let request = QueryRequest { queries: vec![query.into()], ..Default::default() };
        let mut response = (retries.repeat_call(tenant, || tenant.query(request.clone())).await)
            .context("cannot read the stored ids; --append imports without that check")?;
        let page = response.results.pop().unwrap_or_default();
        for id in page.rows.iter().flatten().filter_map(|row| parse_generated_id(&row.id)) {
            if !new_ids.remove(&id) && !given_ids.contains(&id) {
                other_id.get_or_insert(id);
            }
        }
        cursor = page.next_cursor;
        if cursor.is_none() {
            break;
        }
    }
    if let Some(id) = other_id.filter(|_| !new_ids.is_empty()) {
        bail!(
            "no record of these files has the generated id of the stored row \"{id:032x}\", so nothing \
             was imported; pass --append if that row comes from other files; if it comes from these \
             files before an edit or a renaming, or from a release up to 0.2.0, delete the rows of \
             that import first or use a new tenant, since the records would be stored twice"
        );
    }
    Ok(())
}

/// Returns the value of `id` if it has the form of a generated one.
pub(crate) fn parse_generated_id(id: &str) -> Option<u128> {
    let has_form =
        id.len() == 32 && id.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'));
    has_form.then(|| u128::from_str_radix(id, 16).expect("32 hexadecimal digits fit"))
}
