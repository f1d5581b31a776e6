//! The state that the queries of one request share, and their batched reads.
//!
//! `search`, `count` without groups, and all reads of ids and rows go through the phases of the
//! [`PartSearcher`]s. The other operators still read the indexes of the whole snapshot.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize};

use fixedbitset::FixedBitSet;
use futures::future::{join_all, try_join, try_join_all};
use lantern_api::{
    ApiError, ErrorCode, Filter, NodeSet, Query, QueryRequest, QueryResult, TenantName,
};
use lantern_run::{CompactString, Row, VectorField};
use lantern_scheduler::{Counter, MemoryAccount, Reservation, StageTimer};
use lantern_snapshot::{Part, RowLocation, Snapshot};
use tokio::sync::{OnceCell, SetOnce};

use crate::budget::MemoryBudget;
use crate::cursor::CursorScope;
use crate::multi_tenant::TenantSet;
use crate::page::Page;
use crate::part_searcher::{
    FetchReply, FetchedColumns, PartSearcher, ResolvedFilter, RowCondition, RowSelection,
};
use crate::prefetch::MAX_PREFETCHED_ROW_COUNT;
use crate::projection::Projection;
use crate::ranking::IdSource;
use crate::row_set::RowSet;
use crate::shards::Shard;
use crate::traversal::{FilterResolution, Visibility, resolve_filter};
use crate::{aggregate, count, edges, get, pagerank, scan, search, traversal};

/// The entries of one row in the rankings of a query, and its slot in the result.
const CANDIDATE_BYTES: usize = 320;
/// A candidate of one shard, in the decoded reply and in the merged list.
const SHARD_CANDIDATE_BYTES: usize = 48;

pub(crate) struct Execution<'a> {
    pub snapshot: &'a Snapshot,
    pub parts: &'a [Part],
    pub budget: &'a MemoryBudget,
    /// See [`QueryRequest::has_fixed_position`].
    pub has_fixed_position: bool,
    permission_filter: Option<&'a Filter>,
    permission_resolution: OnceCell<FilterResolution>,
    /// Covers all parts.
    pub local_searcher: PartSearcher<'a>,
    pub shards: &'a [Shard],
    /// In a search of several tenants, each is one of `shards`, and `snapshot` has only their fields.
    pub tenants: Option<&'a TenantSet>,
    /// Covers the parts that are in none of `shards`. It is `None` if there is no shard.
    unsharded_searcher: Option<PartSearcher<'a>>,
    /// These two number the searches and the conditions of the request, for the sessions of `shards`.
    pub search_count: AtomicUsize,
    pub condition_count: AtomicU32,
    /// The row ids of each query's result, for later queries that start from it.
    result_ids: Vec<SetOnce<Vec<String>>>,
}

/// Loads the marks and headers of `snapshot`, and returns the snapshot for an [`Execution`].
pub(crate) async fn prepare_snapshot(snapshot: &Snapshot) -> Result<Snapshot, ApiError> {
    // A reader or a restored backup can have an activation without the checkpoint before it.
    if snapshot.count_rows_before(snapshot.get_schema().get_active_index_generation()) > 0 {
        let message = "some runs lack the index of a declared field and are being rewritten";
        return Err(ApiError::new(ErrorCode::Unavailable, message));
    }
    let _timer = StageTimer::start("snapshot");
    snapshot.prefetch_headers().await?;
    Ok(snapshot.omit_dead_runs().await?)
}

impl<'a> Execution<'a> {
    pub async fn for_request(
        snapshot: &'a Snapshot,
        request: &'a QueryRequest,
        budget: &'a MemoryBudget,
    ) -> Result<Self, ApiError> {
        Ok(Self {
            has_fixed_position: request.has_fixed_position(),
            permission_filter: request.filter.as_ref(),
            result_ids: request.queries.iter().map(|_| SetOnce::new()).collect(),
            ..Self::for_filter(snapshot, budget).await?
        })
    }

    pub async fn for_filter(
        snapshot: &'a Snapshot,
        budget: &'a MemoryBudget,
    ) -> Result<Self, ApiError> {
        let parts = snapshot.load_parts().await?;
        Counter::Runs.add_count(parts.iter().filter_map(|part| part.get_data().get_run()).count());
        Ok(Self {
            snapshot,
            parts,
            budget,
            has_fixed_position: false,
            permission_filter: None,
            permission_resolution: OnceCell::new(),
            local_searcher: PartSearcher::open(snapshot, budget).await?,
            shards: &[],
            tenants: None,
            unsharded_searcher: None,
            search_count: 0.into(),
            condition_count: 0.into(),
            result_ids: Vec::new(),
        })
    }

    /// Sends the phases to `shards`. `unsharded_searcher` must cover exactly the other parts.
    pub fn set_shards(&mut self, shards: &'a [Shard], unsharded_searcher: PartSearcher<'a>) {
        (self.shards, self.unsharded_searcher) = (shards, Some(unsharded_searcher));
    }

    /// Runs the queries concurrently. One that starts from an earlier result waits for it.
    pub async fn run_queries(
        &self,
        request: &QueryRequest,
        tenant: &TenantName,
    ) -> Result<Vec<QueryResult>, ApiError> {
        let request_hasher = &std::sync::OnceLock::new();
        try_join_all(request.queries.iter().enumerate().map(|(index, query)| async move {
            let result =
                (self.run_query(CursorScope { tenant, request, query, request_hasher }).await)
                    .map_err(|error| error.with_location(format_args!("queries[{index}]")))?;
            if index + 1 < request.queries.len() {
                let ids = Vec::from_iter(result.rows.iter().flatten().map(|row| row.id.clone()));
                self.budget.consume(ids.iter().map(|id| size_of_val(id) + id.len()).sum())?;
                self.result_ids[index].set(ids).expect("each query runs once");
            }
            Ok(result)
        }))
        .await
    }

    async fn run_query(&self, scope: CursorScope<'_>) -> Result<QueryResult, ApiError> {
        let _timer = StageTimer::start(scope.query.get_type_name());
        let limit = scope.query.get_limit();
        let _reservation = self.reserve_candidates(scope.query)?;
        let page = Page::new(self.budget, limit);
        let project = |select| {
            Projection::new(self.snapshot.get_schema(), select, scope.request.vector_encoding)
        };
        // Boxing keeps a request's future as small as the query types that it really has.
        match scope.query {
            Query::Get(query) => {
                Box::pin(get::run_get(self, query, &project(&query.select), page)).await
            }
            Query::Search(query) => {
                Box::pin(search::run_search(self, query, project(&query.select), page)).await
            }
            Query::Scan(query) => {
                Box::pin(scan::run_scan(self, query, scope, &project(&query.select), page)).await
            }
            Query::Traverse(query) => {
                Box::pin(traversal::run_traverse(self, query, &project(&query.select), page)).await
            }
            Query::PageRank(query) => {
                Box::pin(pagerank::run_pagerank(self, query, &project(&query.select), page)).await
            }
            Query::Count(query) => Box::pin(count::run_count(self, query, page)).await,
            Query::Aggregate(query) => {
                Box::pin(aggregate::run_aggregate(self, query, scope, page)).await
            }
            Query::Edges(query) => Box::pin(edges::run_edges(self, query, scope, page)).await,
        }
    }

    /// Reserves the lists of candidates that a query keeps until its page is complete.
    fn reserve_candidates(&self, query: &Query) -> Result<Reservation, ApiError> {
        let depth = match query {
            Query::Search(search) => query.get_limit() + search.offset.unwrap_or(0),
            Query::Count(_) | Query::Aggregate(_) | Query::Edges(_) => 0,
            _ => query.get_limit(),
        };
        let row_count = self.count_searched_rows() as usize;
        let byte_count = depth.min(row_count) * CANDIDATE_BYTES
            + (depth * self.shards.len()).min(row_count) * SHARD_CANDIDATE_BYTES;
        MemoryAccount::get_current().reserve_bytes(byte_count)
    }

    /// Returns the ids of `nodes`, in their order and with their duplicates.
    pub async fn resolve_nodes<'b>(&'b self, nodes: &'b NodeSet) -> Result<&'b [String], ApiError> {
        match nodes {
            NodeSet::Ids(ids) => Ok(ids),
            NodeSet::Query(index) => match self.result_ids.get(*index) {
                Some(ids) => Ok(ids.wait().await),
                None => Err(ApiError::invalid_request(format!("query {index} does not exist"))),
            },
        }
    }

    /// Returns the request's top-level filter. The first call runs its traversals.
    pub async fn resolve_permission_filter(&self) -> Result<Option<ResolvedFilter<'_>>, ApiError> {
        let Some(filter) = self.permission_filter else { return Ok(None) };
        let resolve = || resolve_filter(self, Some(filter), Visibility::AllRows);
        Ok(Some(self.permission_resolution.get_or_try_init(resolve).await?.apply_to(filter)))
    }

    /// Returns the selection of all visible rows, and the results of the traversals of `filter`.
    pub async fn resolve_filters(
        &self,
        filter: Option<&Filter>,
    ) -> Result<(RowSelection<'_>, FilterResolution), ApiError> {
        let resolution = resolve_filter(self, filter, Visibility::Permitted);
        let (permission_filter, resolution) =
            try_join(self.resolve_permission_filter(), resolution).await?;
        let (conditions, excluded_rows) = Default::default();
        Ok((RowSelection { permission_filter, conditions, excluded_rows }, resolution))
    }

    /// Returns the live rows that pass the request's top-level filter, or `None` if it has none.
    pub async fn get_visible_rows(&self) -> Result<Option<&[FixedBitSet]>, ApiError> {
        self.local_searcher.get_visible_rows(self.resolve_permission_filter().await?).await
    }

    /// Returns the live, visible rows that match `filter`.
    pub async fn find_allowed_rows(&self, filter: Option<&Filter>) -> Result<RowSet<'_>, ApiError> {
        let (visible, resolution) = self.resolve_filters(filter).await?;
        let condition = filter.map(|filter| RowCondition::Filter(resolution.apply_to(filter)));
        self.local_searcher.find_allowed_rows(visible.permission_filter, condition).await
    }

    /// Returns where the live row of each of `ids` is, whether or not it is visible.
    pub async fn locate_rows(&self, ids: &[&str]) -> Result<Vec<Option<RowLocation>>, ApiError> {
        Ok(self.snapshot.locate_rows(ids).await?)
    }

    /// Reads rows with at least their vectors of `vector_fields`.
    pub async fn read_rows(
        &self,
        locations: &[RowLocation],
        vector_fields: &[VectorField],
    ) -> Result<Vec<Arc<Row>>, ApiError> {
        let _timer = StageTimer::start("rows");
        self.fetch(locations, FetchedColumns::Rows(vector_fields), |reply| reply.rows).await
    }

    /// Reads the rows at `locations` into the cache, unless they are many. With shards, every step has
    /// to wait, so a wait does not show that the rows are cold, and nothing is read.
    pub async fn prefetch_rows(&self, locations: &[RowLocation], vector_fields: &[VectorField]) {
        if self.shards.is_empty() && !MAX_PREFETCHED_ROW_COUNT.is_exceeded_by(locations.len()) {
            self.get_phase_searcher().prefetch_rows(locations, vector_fields).await;
        }
    }

    /// See [`lantern_run::Run::prefetch_for_dense_reads`]. With shards, nothing is read.
    pub async fn prefetch_dense_runs(&self, mut locations: Vec<RowLocation>) {
        let (true, Ok(parts)) = (self.shards.is_empty(), self.snapshot.load_parts().await) else {
            return;
        };
        locations.sort_by_key(|row| row.part_index);
        let mut downloads = Vec::new();
        for rows in locations.chunk_by(|left, right| left.part_index == right.part_index) {
            if let Some(run) = parts[rows[0].part_index].get_data().get_run() {
                downloads.push(run.prefetch_for_dense_reads(rows[0].ordinal, rows.len()));
            }
        }
        join_all(downloads).await;
    }

    /// See [`PartSearcher::get_row_batch_size`].
    pub fn get_row_batch_size(&self) -> usize {
        self.tenants
            .map_or_else(|| self.local_searcher.get_row_batch_size(), |set| set.row_batch_size)
    }

    /// Returns the number of rows that the phases search.
    pub fn count_searched_rows(&self) -> u64 {
        self.tenants.map_or_else(|| self.snapshot.get_row_count(), |set| set.row_count)
    }

    /// Returns the searcher of the parts that are in no shard.
    pub fn get_phase_searcher(&self) -> &PartSearcher<'a> {
        self.unsharded_searcher.as_ref().unwrap_or(&self.local_searcher)
    }

    /// Returns one value for each of `locations`, in their order. `read_local` gets the locations in
    /// no shard, and `read_shard` those in each shard, all at once.
    pub async fn read_from_searchers<T, Local, Remote>(
        &self,
        locations: &[RowLocation],
        read_local: impl FnOnce(Vec<RowLocation>) -> Local,
        read_shard: impl Fn(&'a Shard, Vec<RowLocation>) -> Remote,
    ) -> Result<Vec<T>, ApiError>
    where
        Local: Future<Output = Result<Vec<T>, ApiError>>,
        Remote: Future<Output = Result<Vec<T>, ApiError>>,
    {
        // The last group has the local rows.
        let find_group = |row: &RowLocation| {
            let has_row = |shard: &Shard| shard.find_part(row.part_index).is_some();
            self.shards.iter().position(has_row).unwrap_or(self.shards.len())
        };
        let group_indexes = Vec::from_iter(locations.iter().map(find_group));
        let mut groups = vec![Vec::new(); self.shards.len() + 1];
        group_indexes.iter().zip(locations).for_each(|(&index, &row)| groups[index].push(row));
        let (local_read, mut reads) = (read_local(groups.pop().unwrap_or_default()), Vec::new());
        for (shard, group) in self.shards.iter().zip(groups) {
            reads.push(read_shard(shard, group));
        }
        let (groups, local_values) = try_join(try_join_all(reads), local_read).await?;
        let mut groups =
            Vec::from_iter(groups.into_iter().chain([local_values]).map(Vec::into_iter));
        let values: Option<_> = group_indexes.iter().map(|&index| groups[index].next()).collect();
        values.ok_or_else(|| ApiError::new(ErrorCode::Internal, "a shard returned too few values"))
    }

    async fn fetch<T>(
        &self,
        locations: &[RowLocation],
        columns: FetchedColumns<'_>,
        take_values: fn(FetchReply) -> Vec<T>,
    ) -> Result<Vec<T>, ApiError> {
        let searcher = self.get_phase_searcher();
        if locations.is_empty() {
            return Ok(Vec::new());
        } else if self.shards.is_empty() {
            return searcher.fetch(locations, columns).await.map(take_values);
        }
        Box::pin(self.read_from_searchers(
            locations,
            |rows| async move { searcher.fetch(&rows, columns).await.map(take_values) },
            |shard, rows| async move { shard.fetch(&rows, columns).await.map(take_values) },
        ))
        .await
    }
}

impl IdSource for Execution<'_> {
    async fn read_ids(&self, locations: &[RowLocation]) -> Result<Vec<CompactString>, ApiError> {
        self.fetch(locations, FetchedColumns::Ids, |reply| reply.ids).await
    }
}

/// Whether the row at `location` is in the result of [`Execution::get_visible_rows`].
pub(crate) fn is_visible(visible_rows: Option<&[FixedBitSet]>, location: RowLocation) -> bool {
    visible_rows.is_none_or(|parts| parts[location.part_index].contains(location.ordinal as usize))
}
