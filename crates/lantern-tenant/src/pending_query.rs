//! The interface of `lantern-query`, until that crate is implemented.

use lantern_api::*;
use lantern_snapshot::Snapshot;

pub const DEFAULT_MEMORY_LIMIT: usize = 0;
#[allow(dead_code)]
pub struct QueryContext<'a> {
    pub tenant: &'a TenantName,
    pub memory_limit: usize,
}
pub async fn execute_request(
    _: &Snapshot,
    _: &QueryRequest,
    _: &QueryContext<'_>,
) -> Result<QueryResponse, ApiError> {
    unimplemented!()
}
pub fn get_cursor_position(_: &TenantName, _: &QueryRequest) -> Result<Option<Position>, ApiError> {
    unimplemented!()
}
pub async fn find_matching_rows(
    _: &Snapshot,
    _: &Filter,
    _: usize,
) -> Result<Vec<String>, ApiError> {
    unimplemented!()
}
pub async fn count_matching_rows(_: &Snapshot, _: &Filter) -> Result<u64, ApiError> {
    unimplemented!()
}
