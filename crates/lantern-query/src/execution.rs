//! The state that the queries of one request share, and their batched reads.

use std::sync::Arc;

use fixedbitset::FixedBitSet;
use futures::future::{try_join, try_join_all};
use lantern_api::{ApiError, Filter, NodeSet, Query, QueryRequest, QueryResult, TenantName};
use lantern_run::{CompactString, Row, VectorField};
use lantern_scheduler::{Counter, StageTimer};
use lantern_snapshot::{Part, RowBatchReader, RowLocation, Snapshot};
use lantern_threshold::Threshold;
use tokio::sync::{OnceCell, SetOnce};

use crate::DEFAULT_MEMORY_LIMIT;
use crate::budget::MemoryBudget;
use crate::cursor::CursorScope;
use crate::filter::{Visibility, evaluate_filter};
use crate::page::Page;
use crate::projection::Projection;
use crate::row_set::RowSet;
use crate::{count, edges, get, scan, search, traversal};

const MAX_ROW_BATCH_SIZE: Threshold = Threshold::new(256, 1..=8);

pub(crate) struct Execution<'a> {
    pub snapshot: &'a Snapshot,
    pub parts: &'a [Part],
    pub budget: MemoryBudget,
    /// See [`QueryRequest::has_fixed_position`].
    pub has_fixed_position: bool,
    permission_filter: Option<&'a Filter>,
    /// The rows that pass `permission_filter`, evaluated by the first query that needs them.
    visible_rows: OnceCell<Vec<FixedBitSet>>,
    /// The row ids of each query's result, for later queries that start from it.
    result_ids: Vec<SetOnce<Vec<String>>>,
}

/// Loads the marks and headers of `snapshot`, and returns the snapshot for an [`Execution`].
pub(crate) async fn prepare_snapshot(snapshot: &Snapshot) -> Result<Snapshot, ApiError> {
    // A reader or a restored backup can have an activation without the checkpoint before it.
    if snapshot.count_rows_before(snapshot.get_schema().get_active_index_generation()) > 0 {
        let message = "some runs lack the index of a declared field and are being rewritten";
        return Err(ApiError::new(lantern_api::ErrorCode::Unavailable, message));
    }
    let _timer = StageTimer::start("snapshot");
    snapshot.prefetch_headers().await?;
    Ok(snapshot.omit_dead_runs().await?)
}

impl<'a> Execution<'a> {
    pub async fn for_request(
        snapshot: &'a Snapshot,
        request: &'a QueryRequest,
        memory_limit: usize,
    ) -> Result<Self, ApiError> {
        Ok(Self {
            budget: MemoryBudget::new(memory_limit),
            has_fixed_position: request.has_fixed_position(),
            permission_filter: request.filter.as_ref(),
            result_ids: request.queries.iter().map(|_| SetOnce::new()).collect(),
            ..Self::for_filter(snapshot).await?
        })
    }

    pub async fn for_filter(snapshot: &'a Snapshot) -> Result<Self, ApiError> {
        let parts = snapshot.load_parts().await?;
        Counter::Runs.add_count(parts.iter().filter_map(|part| part.get_data().get_run()).count());
        Ok(Self {
            snapshot,
            parts,
            budget: MemoryBudget::new(DEFAULT_MEMORY_LIMIT),
            has_fixed_position: false,
            permission_filter: None,
            visible_rows: OnceCell::new(),
            result_ids: Vec::new(),
        })
    }

    /// Runs the queries concurrently. One that starts from an earlier result waits for it.
    pub async fn run_queries(
        &self,
        request: &QueryRequest,
        tenant: &TenantName,
    ) -> Result<Vec<QueryResult>, ApiError> {
        try_join_all(request.queries.iter().enumerate().map(|(index, query)| async move {
            let result = (self.run_query(CursorScope { tenant, request, query }).await)
                .map_err(|error| error.with_location(format_args!("queries[{index}]")))?;
            if index + 1 < request.queries.len() {
                let ids = result.rows.iter().flatten().map(|row| row.id.clone()).collect();
                self.result_ids[index].set(ids).expect("each query runs once");
            }
            Ok(result)
        }))
        .await
    }

    async fn run_query(&self, scope: CursorScope<'_>) -> Result<QueryResult, ApiError> {
        let _timer = StageTimer::start(scope.query.get_type_name());
        let limit = scope.query.get_limit();
        let page = Page::new(&self.budget, limit);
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
            Query::Count(query) => Box::pin(count::run_count(self, query, page)).await,
            Query::Edges(query) => Box::pin(edges::run_edges(self, query, scope, page)).await,
        }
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

    /// Returns the live rows that pass the request's top-level filter, or `None` if it has none.
    pub async fn get_visible_rows(&self) -> Result<Option<&[FixedBitSet]>, ApiError> {
        let Some(filter) = self.permission_filter else { return Ok(None) };
        let evaluate = || async {
            let _timer = StageTimer::start("filter");
            let mut rows = evaluate_filter(self, filter, Visibility::AllRows).await?;
            rows.remove_dead(self.parts);
            Ok::<_, ApiError>(rows.parts)
        };
        Ok(Some(self.visible_rows.get_or_try_init(evaluate).await?))
    }

    /// Returns the live, visible rows that match `filter`.
    pub async fn find_allowed_rows(&self, filter: Option<&Filter>) -> Result<RowSet<'_>, ApiError> {
        let Some(filter) = filter else {
            let rows = match self.get_visible_rows().await? {
                Some(visible_rows) => visible_rows.to_vec(),
                None => self.parts.iter().map(Part::compute_live_rows).collect(),
            };
            return RowSet::new(rows, &self.budget);
        };
        let _timer = StageTimer::start("filter");
        let matches = evaluate_filter(self, filter, Visibility::Permitted);
        let (mut rows, visible_rows) = try_join(matches, self.get_visible_rows()).await?;
        for (rows, visible_rows) in rows.parts.iter_mut().zip(visible_rows.unwrap_or_default()) {
            rows.intersect_with(visible_rows);
        }
        rows.remove_dead(self.parts);
        Ok(rows)
    }

    /// Returns where the live row of each of `ids` is, whether or not it is visible.
    pub async fn locate_rows(&self, ids: &[&str]) -> Result<Vec<Option<RowLocation>>, ApiError> {
        Ok(self.snapshot.locate_rows(ids).await?)
    }

    /// Returns the id of each row, with one concurrent read for each part.
    pub async fn read_ids(
        &self,
        locations: &[RowLocation],
    ) -> Result<Vec<CompactString>, ApiError> {
        let mut indexes: Vec<_> = (0..locations.len()).collect();
        indexes.sort_by_key(|&index| locations[index].part_index);
        let mut reads = Vec::new();
        for group in indexes.chunk_by(|&a, &b| locations[a].part_index == locations[b].part_index) {
            let part = &self.parts[locations[group[0]].part_index];
            let ordinals: Vec<_> = group.iter().map(|&index| locations[index].ordinal).collect();
            reads.push(async move { part.get_ids(&ordinals).await });
        }
        let mut ids = vec![CompactString::default(); locations.len()];
        for (id, &index) in try_join_all(reads).await?.into_iter().flatten().zip(&indexes) {
            ids[index] = id;
        }
        Ok(ids)
    }

    /// Reads rows with at least their vectors of `vector_fields`.
    pub async fn read_rows(
        &self,
        locations: &[RowLocation],
        vector_fields: &[VectorField],
    ) -> Result<Vec<Arc<Row>>, ApiError> {
        let _timer = StageTimer::start("rows");
        Ok(self.snapshot.read_rows(locations, vector_fields).await?)
    }

    pub async fn read_row_batch(
        &self,
        reader: &mut RowBatchReader<'_, impl Iterator<Item = RowLocation>>,
    ) -> Result<Option<Vec<(RowLocation, Arc<Row>)>>, ApiError> {
        let _timer = StageTimer::start("rows");
        Ok(reader.read_batch().await?)
    }

    /// The number of rows to read at once: many, to save round trips, but about 16 MiB at most.
    pub fn get_row_batch_size(&self) -> usize {
        let summaries = self.parts.iter().map(|part| part.get_data().get_summary());
        let row_sizes = summaries.filter_map(|summary| {
            summary.logical_size.row_bytes.checked_div(summary.row_count.into())
        });
        let max_size = MAX_ROW_BATCH_SIZE.get_limit_for(self.snapshot.get_row_count() as usize);
        ((16 << 20) / row_sizes.max().unwrap_or(0).max(1) as usize).max(32).min(max_size)
    }
}

/// Whether the row at `location` is in the result of [`Execution::get_visible_rows`].
pub(crate) fn is_visible(visible_rows: Option<&[FixedBitSet]>, location: RowLocation) -> bool {
    visible_rows.is_none_or(|parts| parts[location.part_index].contains(location.ordinal as usize))
}
