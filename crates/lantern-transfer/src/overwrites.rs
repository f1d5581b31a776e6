//! The check that the committed records of an interrupted import are not overwritten or deleted.

use std::{collections::HashMap, pin::pin, sync::Arc};

use anyhow::Result;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use lantern_client::TenantClient;

use crate::{
    batch::Batch,
    import::read_chunks,
    overload::OverloadRetries,
    resumption::BatchRequest,
    source::Dataset,
    state_file::ImportState,
    stored_records::{CommittedEdges, RecordChange, find_row_changes},
};

const CONCURRENT_BATCH_COUNT: usize = 8;

/// Returns how another writer has changed the records that the import of `state` has committed. A
/// deletion precedes an overwrite. `dataset` must have the batches of that import.
pub(crate) async fn find_record_change(
    state: &ImportState,
    dataset: &Arc<Dataset>,
    tenant: &TenantClient,
) -> Result<Option<RecordChange>> {
    let retries = &OverloadRetries::default();
    let check_batch = |(index, mut batch): (usize, Batch)| async move {
        let mut request = BatchRequest::new(&state.import_id, index);
        let Some(position) = request.find_commit(tenant).await? else { return Ok(None) };
        find_row_changes(tenant, retries, &mut batch, position).await.map(Some)
    };
    let batches = read_batches(dataset.clone()).enumerate();
    let mut results = pin!(batches.map(check_batch).buffered(CONCURRENT_BATCH_COUNT));
    let (mut changes, mut uncommitted_count) = (HashMap::new(), 0);
    let mut committed_edges = CommittedEdges::default();
    while uncommitted_count < state.concurrency
        && let Some(records) = results.try_next().await?
    {
        uncommitted_count += usize::from(records.is_none());
        // The last committed record of a key decides.
        let (row_changes, edges) = records.unwrap_or_default();
        edges.into_iter().for_each(|edge| committed_edges.add_edge(edge));
        for (key_hash, change) in row_changes {
            match change {
                Some(change) => changes.insert(key_hash, change),
                None => changes.remove(&key_hash),
            };
        }
    }
    Ok(changes.into_values().max().max(committed_edges.find_change(tenant, retries).await?))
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
