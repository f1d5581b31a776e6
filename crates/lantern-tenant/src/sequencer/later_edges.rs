//! Keeps the edges that later loads have written at the rows of a starved deletion.
//!
//! The deletion takes effect as if it had preceded those loads. It removes all edges of its rows, so
//! its record then writes the later edges again, with their present fields.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use lantern_api::{
    ApiError, CommitRequest, Condition, DeleteWhere, Filter, ID_FIELD, Operation, UpsertEdge,
    parse_json,
};
use lantern_query::find_matching_rows;
use lantern_run::{Direction, Edge, EdgeScan, RunError};
use lantern_scheduler::{MemoryAccount, yield_if_due};
use lantern_snapshot::Snapshot;

use super::{
    Sequencer,
    append_gate::ExclusiveGuard,
    load_fence::BarrierCheck,
    load_writes::{
        SupersededKeys, create_edge_deletions, has_superseded_key, list_excluded_ids,
        list_superseded_edge_ends,
    },
};
use crate::{error::Result, evaluation::has_filter};

/// A deletion is refused if the rows with a later edge have more bytes of edges than this.
const MAX_SCANNED_BYTES: usize = 16 << 20;
const EDGE_PAGE_SIZE: usize = 1024;
const PREFETCH_CONCURRENCY: usize = 64;
const DIRECTIONS: [Direction; 2] = [Direction::Outgoing, Direction::Incoming];

/// What later loads have written. It stays complete while `guard` is held.
pub(super) struct LaterEdges<'a> {
    pub guard: ExclusiveGuard<'a>,
    pub superseded_keys: SupersededKeys,
    /// These must follow the operations of the commit.
    pub operations: Vec<Operation>,
}

impl Sequencer {
    /// Closes the append gate, and checks `ticket` of `request` again. The caller must not hold the gate.
    pub(super) async fn collect_later_edges<'a>(
        self: &'a Arc<Self>,
        ticket: &str,
        request: &CommitRequest,
        known_keys: &SupersededKeys,
        barrier_check: &mut BarrierCheck,
    ) -> Result<LaterEdges<'a>> {
        if !has_filter(request) {
            self.append_gate.admit_transaction()?;
        }
        let (view, _) = self.fork_head().await?;
        prefetch_edges(&view.snapshot, &list_superseded_edge_ends(request, known_keys)).await?;
        let guard = self.append_gate.lock_exclusive().await;
        let (view, schema) = self.fork_head().await?;
        barrier_check.evaluate_barriers(&self.load_fence, request, &schema).await;

        let (epoch, runtime) = (self.log.get_epoch(), self.scope.get_runtime());
        let refund_commit = |_: &ApiError| self.head.lock_state().refund_commit(runtime);
        let admission = self.load_fence.lock().check_ticket(
            ticket,
            request,
            barrier_check,
            epoch,
            runtime.now(),
        );
        let superseded_keys = admission.inspect_err(refund_commit)?.superseded_keys;
        let ids = list_superseded_edge_ends(request, &superseded_keys);
        let edges = read_edges(&view.snapshot, &ids).await?;
        let edge_operations = edges.as_ref().map(|(operations, _)| &operations[..]);
        let mut excluded_ids = list_excluded_ids(request, &superseded_keys);
        let mut later_operations = Vec::new();
        if let [Operation::DeleteWhere(deletion)] = &request.operations[..]
            && !excluded_ids.is_empty()
            && edge_operations.is_some_and(|operations| !operations.is_empty())
        {
            let ids = std::mem::take(&mut excluded_ids);
            later_operations = delete_edges_of_matches(&view.snapshot, deletion, ids).await?;
        }
        let edge_keys = self.load_fence.lock().check_edges(
            ticket,
            request,
            edge_operations,
            &excluded_ids,
            runtime.now(),
        );
        let edge_keys = edge_keys.inspect_err(refund_commit)?;

        let (operations, fields) = edges.unwrap_or_default();
        for (operation, fields) in operations.into_iter().zip(fields) {
            if has_superseded_key(&operation, &edge_keys)
                && let Operation::UpsertEdge(edge) = operation
            {
                let fields = parse_json(&fields)
                    .map_err(|_| RunError::InvalidArgument("edge fields are not a JSON object"))?;
                later_operations.push(UpsertEdge { fields, ..edge }.into());
            }
            yield_if_due().await;
        }
        Ok(LaterEdges { guard, superseded_keys, operations: later_operations })
    }
}

/// Returns the operations that delete the edges of those of `ids` that `deletion` matches. Later loads
/// have replaced these rows, so the filter judges their present fields.
async fn delete_edges_of_matches(
    snapshot: &Snapshot,
    deletion: &DeleteWhere,
    ids: BTreeSet<&str>,
) -> Result<Vec<Operation>> {
    let condition = Condition::In(ids.into_iter().map(Into::into).collect());
    let filter = Filter::And(vec![
        Filter::Field { path: ID_FIELD.into(), condition },
        deletion.filter.clone(),
    ]);
    let matches = find_matching_rows(snapshot, &filter, usize::MAX).boxed().await?;
    Ok(matches.iter().flat_map(|id| create_edge_deletions(id, deletion.edges)).collect())
}

fn create_scan(id: &str, direction: Direction) -> EdgeScan<'_> {
    let limit = EDGE_PAGE_SIZE;
    EdgeScan { direction, node: Some(id), label: None, after: None, limit, includes_fields: false }
}

/// Loads the first page of the edges of each of `ids` into the cache.
async fn prefetch_edges(snapshot: &Snapshot, ids: &[&str]) -> Result<(), RunError> {
    let prefetch_page = |index: usize| async move {
        snapshot.scan_edges(&create_scan(ids[index / 2], DIRECTIONS[index % 2])).await.map(drop)
    };
    stream::iter(0..2 * ids.len())
        .map(Ok)
        .try_for_each_concurrent(PREFETCH_CONCURRENCY, prefetch_page)
        .await
}

/// Returns the edges of `ids` as upserts without fields, and the JSON of their fields.
/// Returns `None` if they exceed [`MAX_SCANNED_BYTES`].
async fn read_edges(
    snapshot: &Snapshot,
    ids: &[&str],
) -> Result<Option<(Vec<Operation>, Vec<Bytes>)>> {
    let (mut operations, mut fields, mut byte_count) = (Vec::new(), Vec::new(), 0);
    let mut reservation = MemoryAccount::get_current().record_bytes(0);
    let limit =
        (MAX_SCANNED_BYTES / snapshot.get_max_edge_field_bytes().max(1)).clamp(1, EDGE_PAGE_SIZE);
    for id in ids {
        for direction in DIRECTIONS {
            let mut last_edge: Option<Edge> = None;
            loop {
                let after = last_edge.as_ref().map(|edge| edge.get_sort_key(direction));
                let scan =
                    EdgeScan { after, limit, includes_fields: true, ..create_scan(id, direction) };
                let mut page = snapshot.scan_edges(&scan).await?;
                for edge in &page {
                    let [source, label, target] =
                        edge.get_sort_key(Direction::Outgoing).map(String::from);
                    byte_count += size_of::<Edge>()
                        + source.len()
                        + label.len()
                        + target.len()
                        + edge.fields.len();
                    operations
                        .push(UpsertEdge { source, label, target, ..Default::default() }.into());
                    // A slice would keep its whole block in memory.
                    fields.push(Bytes::copy_from_slice(&edge.fields));
                }
                if byte_count > MAX_SCANNED_BYTES {
                    return Ok(None);
                }
                reservation.grow_to(2 * byte_count)?;
                yield_if_due().await;
                if page.len() < limit {
                    break;
                }
                last_edge = page.pop();
            }
        }
    }
    reservation.transfer_to_account(usize::MAX);
    Ok(Some((operations, fields)))
}
