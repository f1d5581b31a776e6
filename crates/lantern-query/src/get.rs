//! The `get` query.

use std::collections::BTreeSet;

use futures::future::try_join;
use lantern_api::{ApiError, GetQuery, QueryResult};

use crate::execution::{Execution, is_visible};
use crate::page::Page;
use crate::projection::Projection;

pub(crate) async fn run_get(
    execution: &Execution<'_>,
    query: &GetQuery,
    projection: &Projection<'_>,
    mut page: Page<'_>,
) -> Result<QueryResult, ApiError> {
    let mut seen_ids = BTreeSet::new();
    let ids: Vec<_> =
        query.ids.iter().map(String::as_str).filter(|id| seen_ids.insert(*id)).collect();
    let (locations, visible_rows) =
        try_join(execution.locate_rows(&ids), execution.get_visible_rows()).await?;
    let mut locations: Vec<_> = locations.into_iter().flatten().collect();
    locations.retain(|&location| is_visible(visible_rows, location));
    let rows = page.read_rows(execution, &locations, projection, |_, _, _, _| ()).await?;
    let truncated = rows.len() < locations.len();
    Ok(QueryResult { rows: Some(rows), truncated, ..QueryResult::default() })
}
