//! Runs queries on a snapshot.
//!
//! A snapshot is a set of parts, and exactly one live copy of each row exists among them. A filter
//! therefore evaluates to one bitmap for each part, and every query type is a union over the parts
//! of the rows in those bitmaps. Ids and rows are read last, and only for what is returned.
//!
//! A search is divided between a coordinator, which fuses and orders rankings, and one searcher for
//! each set of parts. The module `part_searcher` explains their three phases, and `shards` carries
//! them to other nodes.
//!
//! The queries of a request, the conditions of a filter and the parts of a snapshot are all read
//! concurrently, so the number of bucket round trips of a cold query does not depend on their count.

mod aggregate;
mod boost;
mod budget;
mod coordinator;
mod count;
mod cursor;
mod deferred_filter;
mod diversity;
mod edges;
mod execution;
mod fused_rerank;
mod fusion;
mod get;
mod highlights;
mod hit;
mod limit_per;
mod multi_tenant;
mod page;
mod pagerank;
mod part_searcher;
mod prefetch;
mod projection;
mod ranking;
mod row_set;
mod scan;
mod search;
mod search_ranking;
mod shards;
mod side_ranking;
mod similar_rows;
mod snippets;
mod traversal;
mod value_filter;
mod vector_ranking;
mod vector_search;

use lantern_api::{ApiError, Filter, QueryRequest, QueryResponse, TenantName};
use lantern_snapshot::Snapshot;

pub use cursor::get_cursor_position;
pub use multi_tenant::{HeldSnapshot, TenantConnector, search_tenants};
pub use shards::{PhaseForm, PhaseMessage, PhaseQueue, PhaseSession, RemoteSearcher, Shard};

use crate::budget::MemoryBudget;
use crate::execution::{Execution, prepare_snapshot};
use crate::part_searcher::PartSearcher;
use crate::ranking::IdSource;

/// The memory that one request may use for its working state and its results. It leaves room for a
/// traversal through a million rows, or for several full pages.
pub const DEFAULT_MEMORY_LIMIT: usize = 256 << 20;

/// What a request needs besides its snapshot.
#[derive(Clone, Copy)]
pub struct QueryContext<'a> {
    /// The tenant to which cursors are bound.
    pub tenant: &'a TenantName,
    /// A request that needs more bytes than this fails with `limit_exceeded`.
    pub memory_limit: usize,
    /// The parts that other nodes search. This process searches all others.
    pub shards: &'a [Shard],
}

/// Runs the queries of a validated `request` on `snapshot`. The caller applies its timeout.
///
/// If the request has a cursor, `snapshot` must be the one at [`get_cursor_position`].
#[lantern_runtime::boxed_future]
pub async fn execute_request(
    snapshot: &Snapshot,
    request: &QueryRequest,
    context: &QueryContext<'_>,
) -> Result<QueryResponse, ApiError> {
    let snapshot = &prepare_snapshot(snapshot).await?;
    let is_local = |index| context.shards.iter().all(|shard| shard.find_part(index).is_none());
    let local_snapshot = match context.shards {
        [] => None,
        _ => Some(Box::pin(snapshot.retain_parts(is_local)).await?),
    };
    let budget = MemoryBudget::new(context.memory_limit);
    let mut execution = Execution::for_request(snapshot, request, &budget).await?;
    if let Some(local_snapshot) = &local_snapshot {
        execution.set_shards(context.shards, PartSearcher::open(local_snapshot, &budget).await?);
    }
    let results = execution.run_queries(request, context.tenant).await?;
    budget.transfer_to_account();
    Ok(QueryResponse { position: snapshot.get_position(), results, stale: false, explain: None })
}

/// Returns the ids of the rows that match `filter` in ascending order, or `limit_exceeded` if there
/// are more than `max_rows`.
#[lantern_runtime::boxed_future]
pub async fn find_matching_rows(
    snapshot: &Snapshot,
    filter: &Filter,
    max_rows: usize,
) -> Result<Vec<String>, ApiError> {
    let snapshot = &prepare_snapshot(snapshot).await?;
    let budget = MemoryBudget::new(DEFAULT_MEMORY_LIMIT);
    let execution = Execution::for_filter(snapshot, &budget).await?;
    let rows = execution.find_allowed_rows(Some(filter)).await?;
    let row_count = rows.count_rows();
    if row_count > max_rows {
        let message = format!("the filter matches {row_count} rows, but max_rows is {max_rows}");
        return Err(ApiError::limit_exceeded(message));
    }
    let locations: Vec<_> = rows.iter_locations().collect();
    let mut ids = execution.read_ids(&locations).await?;
    ids.sort_unstable();
    Ok(ids.into_iter().map(String::from).collect())
}

/// Returns the number of rows that match `filter`.
#[lantern_runtime::boxed_future]
pub async fn count_matching_rows(snapshot: &Snapshot, filter: &Filter) -> Result<u64, ApiError> {
    let snapshot = &prepare_snapshot(snapshot).await?;
    let budget = MemoryBudget::new(DEFAULT_MEMORY_LIMIT);
    let execution = Execution::for_filter(snapshot, &budget).await?;
    Ok(execution.find_allowed_rows(Some(filter)).await?.count_rows() as u64)
}
