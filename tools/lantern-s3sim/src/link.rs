//! Sends and receives bodies at the rate of a simulated link, so that a client sees their bytes move.

use std::{io, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, stream};
use lantern_bucket::simulated::{CHUNK_BYTES, Direction, SimulatedStore};
use s3s::dto::StreamingBlob;

use crate::storage::Storage;

type Store = Arc<SimulatedStore<Storage>>;

/// Reads all of `body` at the rate of the links of `client`, and returns a body with the same content.
pub(crate) async fn receive_body(
    store: &Store,
    client: &str,
    mut body: StreamingBlob,
) -> StreamingBlob {
    let mut chunks = Vec::new();
    while let Some(chunk) = body.next().await {
        let Ok(bytes) = chunk else {
            chunks.push(chunk.map_err(io::Error::other));
            break;
        };
        store.transfer_bytes(client, Direction::Upload, bytes.len() as u64).await;
        chunks.push(Ok(bytes));
    }
    StreamingBlob::wrap(stream::iter(chunks))
}

/// Returns a body that yields `content` at the rate of the links of `client`.
pub(crate) fn send_body(store: Store, client: String, content: Bytes) -> StreamingBlob {
    StreamingBlob::wrap(stream::unfold(content, move |mut content| {
        let (store, client) = (store.clone(), client.clone());
        async move {
            let chunk = content.split_to(content.len().min(CHUNK_BYTES as usize));
            store.transfer_bytes(&client, Direction::Download, chunk.len() as u64).await;
            (!chunk.is_empty()).then_some((io::Result::Ok(chunk), content))
        }
    }))
}
