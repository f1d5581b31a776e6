//! The check that the committed records of an interrupted import are not overwritten or deleted.

use std::{collections::HashMap, pin::pin, sync::Arc};

use anyhow::Result;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use lantern_api::{ErrorCode, Position, Precondition};
use lantern_client::TenantClient;

use crate::{
    batch::Batch,
    import::read_chunks,
    overload::OverloadRetries,
    resumption::BatchRequest,
    source::Dataset,
    state_file::ImportState,
    stored_records::{CommittedEdges, RecordChange, commit_preconditions, find_row_changes},
};

const CONCURRENT_BATCH_COUNT: usize = 8;

/// Returns how another writer has changed the records that the import of `state` has committed. A
/// deletion precedes an overwrite. `dataset` must have the batches of that import.
pub(crate) async fn find_record_change(
    state: &mut ImportState,
    dataset: &Arc<Dataset>,
    tenant: &TenantClient,
) -> Result<Option<RecordChange>> {
    let (retries, import_id) = (&OverloadRetries::default(), &state.import_id);
    // A later call could wait forever for one that `results` has begun and no longer polls.
    let allows_queries = retries.allows_queries(tenant).await;
    let check_batch = |(index, batch): (usize, Batch)| async move {
        let mut request = BatchRequest::new(import_id, index);
        let Some(position) = request.find_commit(tenant).await? else { return Ok(None) };
        let changes = find_row_changes(tenant, retries, &batch, position).await;
        changes.map(|changes| Some((position, changes)))
    };
    let batches = read_batches(dataset.clone()).enumerate();
    let mut results = pin!(batches.map(check_batch).buffered(CONCURRENT_BATCH_COUNT));
    let (mut changes, mut uncommitted_count) = (HashMap::new(), 0);
    let mut committed_edges = CommittedEdges::default();
    let (mut positions, mut edge_positions) = (Vec::new(), Vec::new());
    while uncommitted_count < state.concurrency
        && let Some(records) = results.try_next().await?
    {
        let Some((position, (row_changes, edges))) = records else {
            uncommitted_count += 1;
            continue;
        };
        positions.push(position);
        edge_positions.extend((!edges.is_empty()).then_some(position));
        // The last committed record of a key decides.
        edges.into_iter().for_each(|edge| committed_edges.add_edge(edge));
        for (key_hash, change) in row_changes {
            match change {
                Some(change) => changes.insert(key_hash, change),
                None => changes.remove(&key_hash),
            };
        }
    }
    let row_change = changes.into_values().max();
    let Some(first_position) = edge_positions.into_iter().min() else { return Ok(row_change) };
    if allows_queries {
        return Ok(row_change.max(committed_edges.find_change(tenant, retries).await?));
    }
    let start_position = first_position.max(state.verified_position);
    match verify_exclusive_writes(tenant, retries, start_position, positions).await? {
        Some(position) => state.verified_position = position,
        None => return Ok(row_change.max(Some(RecordChange::Unknown))),
    }
    Ok(row_change)
}

/// Returns the present position if only `own_positions` can have written after `start_position`.
async fn verify_exclusive_writes(
    tenant: &TenantClient,
    retries: &OverloadRetries,
    start_position: Position,
    mut own_positions: Vec<Position>,
) -> Result<Option<Position>> {
    own_positions.retain(|position| *position > start_position);
    // After a gap in `own_positions`, the last of them fails this precondition.
    let position = Position(start_position.0 + own_positions.len() as u64);
    match commit_preconditions(tenant, retries, vec![Precondition::Position { position }]).await {
        Err(error) if error.get_code() == Some(ErrorCode::PreconditionFailed) => Ok(None),
        result => Ok(Some(result?)),
    }
}

/// Returns the batches that an import commits, which end at the first error that stops it.
fn read_batches(dataset: Arc<Dataset>) -> impl Stream<Item = Batch> {
    let (sender, mut receiver) = tokio::sync::mpsc::channel(1);
    tokio::spawn(async move {
        let (mut chunks, mut batch) = (pin!(read_chunks(dataset.clone())), Batch::default());
        'input: while let Some(Ok(Some(chunk))) = chunks.next().await {
            for record in chunk.records {
                let record = match record {
                    Ok(record) => record,
                    Err(_) if dataset.arguments.skip_invalid => continue,
                    Err(_) => break 'input,
                };
                if let Some(full_batch) = batch.take_if_full(&record, &chunk.file_name) {
                    sender.send(full_batch).await?;
                }
                batch.add_record(record);
            }
        }
        sender.send(batch).await
    });
    stream::poll_fn(move |context| receiver.poll_recv(context))
}
