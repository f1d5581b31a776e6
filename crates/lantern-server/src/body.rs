//! Reading and writing bodies, with their memory in the node's ledger and a timeout for stalls.

use std::{fmt::Display, io, time::Duration};

use axum::{
    body::{Body, HttpBody},
    http::{header, request::Parts},
    response::Response,
};
use bytes::Bytes;
use futures::{future::poll_immediate, stream};
use http_body_util::BodyExt;
use lantern_api::{ApiError, ErrorCode, check_limit};
use lantern_scheduler::{MemoryAccount, ReservedBuffer, attach_guard};
use tokio::{sync::mpsc, time::timeout};

/// The time for which a client may neither send more of a request nor read more of a reply.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(30);
const READ_TIMEOUT: Duration = Duration::from_secs(120);
const DISCARD_TIMEOUT: Duration = Duration::from_secs(2);

/// A larger reply is passed to the connection in chunks of this size.
const REPLY_CHUNK_BYTES: usize = 128 << 10;

pub(crate) trait RequestBody: HttpBody<Data = Bytes, Error: Display> + Unpin {}

impl<B: HttpBody<Data = Bytes, Error: Display> + Unpin> RequestBody for B {}

/// Reads a body of at most `max_bytes`, and reserves its memory in `account` while it arrives. The node
/// reserves the complete body itself.
pub(crate) async fn read_body(
    body: &mut impl RequestBody,
    max_bytes: usize,
    account: &MemoryAccount,
) -> Result<Bytes, ApiError> {
    Ok(read_attributed_body(body, max_bytes, |_| account.clone()).await?.0)
}

/// Like [`read_body`], but `open_account` selects the account from the body's first chunk.
pub(crate) async fn read_attributed_body(
    body: &mut impl RequestBody,
    max_bytes: usize,
    open_account: impl FnOnce(&[u8]) -> MemoryAccount,
) -> Result<(Bytes, MemoryAccount), ApiError> {
    let check_size = |size| check_limit("the request size in bytes", size, max_bytes);
    check_size(usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX))?;
    let (length, start_time) = (body.size_hint().exact(), tokio::time::Instant::now());
    let first_chunk = read_chunk(body, STALL_TIMEOUT).await?.unwrap_or_default();
    check_size(first_chunk.len())?;
    let account = open_account(&first_chunk);
    if body.is_end_stream() {
        return Ok((first_chunk, account));
    }
    let (mut buffer, mut next_chunk) = (ReservedBuffer::new(&account, length), Some(first_chunk));
    while let Some(chunk) = next_chunk {
        check_size(buffer.get_length() + chunk.len())?;
        buffer.append_bytes(&chunk)?;
        drop(chunk);
        let max_wait = STALL_TIMEOUT.min(READ_TIMEOUT.saturating_sub(start_time.elapsed()));
        next_chunk = read_chunk(body, max_wait).await?;
    }
    Ok((buffer.into_bytes(), account))
}

/// Returns the data of the next frame of `body`, or `None` at its end.
async fn read_chunk(
    body: &mut impl RequestBody,
    max_wait: Duration,
) -> Result<Option<Bytes>, ApiError> {
    // A small body has usually arrived with its head, and then needs no timer.
    let frame = match poll_immediate(body.frame()).await {
        Some(frame) => frame,
        None => timeout(max_wait, body.frame()).await.map_err(|_| report_timeout())?,
    };
    let frame = frame.transpose().map_err(|error| {
        ApiError::new(ErrorCode::Unavailable, format!("cannot read the body: {error}"))
    })?;
    Ok(frame.map(|frame| frame.into_data().unwrap_or_default()))
}

fn report_timeout() -> ApiError {
    let message = format!(
        "the request body stalled for {STALL_TIMEOUT:?} or did not arrive within {READ_TIMEOUT:?}"
    );
    ApiError::new(ErrorCode::Timeout, message)
}

/// Makes `bytes` the body of `response`, and records them in `account` until they are sent.
///
/// A connection does not poll a body while its client does not read, and an HTTP/2 connection may
/// carry other tenants' requests. So a task owns a large reply, passes on copies of its chunks, and
/// frees it after a stall. The client then gets a reset in place of the rest.
pub(crate) fn attach_body(
    mut response: Response,
    bytes: Bytes,
    account: MemoryAccount,
) -> Response {
    // The buffer of a reply has grown by doubling.
    let reservation = account.record_bytes(bytes.len().next_power_of_two());
    let (length, bytes) = (bytes.len(), attach_guard(bytes, reservation));
    if length <= REPLY_CHUNK_BYTES {
        return response.map(|_| bytes.into());
    }
    let (sender, receiver) = mpsc::channel(1);
    tokio::spawn(async move {
        for chunk in bytes.chunks(REPLY_CHUNK_BYTES) {
            let Ok(Ok(permit)) = timeout(STALL_TIMEOUT, sender.reserve()).await else { return };
            permit.send(attach_guard(
                Bytes::copy_from_slice(chunk),
                account.record_bytes(chunk.len()),
            ));
        }
    });
    let chunks =
        stream::try_unfold((receiver, length), async |(mut receiver, unsent_bytes)| match receiver
            .recv()
            .await
        {
            Some(chunk) => {
                let unsent_bytes = unsent_bytes - chunk.len();
                Ok(Some((chunk, (receiver, unsent_bytes))))
            }
            None if unsent_bytes == 0 => Ok(None),
            None => Err(io::Error::from(io::ErrorKind::TimedOut)),
        });
    response.headers_mut().insert(header::CONTENT_LENGTH, length.into());
    response.map(|_| Body::from_stream(chunks))
}

/// Reads and drops the body of a refused request. Most clients send the whole body before they read
/// the reply, and would otherwise see a reset connection instead of the error.
pub(crate) async fn discard_body(request: &Parts, mut body: impl RequestBody) {
    if !request.headers.contains_key(header::EXPECT) {
        let read_frames = async { while let Some(Ok(_)) = body.frame().await {} };
        let _ = timeout(DISCARD_TIMEOUT, read_frames).await;
    }
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;
    use lantern_scheduler::{MemoryLedger, MemoryUse, TenantKey};
    use tokio::time::{Instant, sleep};

    use super::*;

    fn open_account() -> (MemoryLedger, MemoryAccount) {
        let ledger = MemoryLedger::new(1 << 30);
        (ledger.clone(), ledger.open_account(TenantKey::NODE, MemoryUse::Request))
    }

    #[lantern_virtual_time::test]
    async fn stalled_request_body_times_out_and_releases_its_memory() {
        let (ledger, account) = open_account();
        let chunks = stream::iter([Ok::<_, io::Error>(vec![0; 9000])]).chain(stream::pending());
        let start_time = Instant::now();
        let error =
            read_body(&mut Body::from_stream(chunks), 1 << 20, &account).await.err().unwrap();
        assert_eq!(
            (error.code, error.outcome),
            (ErrorCode::Timeout, lantern_api::Outcome::Unknown)
        );
        assert_eq!((start_time.elapsed(), ledger.get_total_bytes()), (STALL_TIMEOUT, 0));
    }

    #[lantern_virtual_time::test]
    async fn unread_reply_is_freed_after_the_stall_timeout_and_ends_with_an_error() {
        let (ledger, account) = open_account();
        let response = attach_body(Response::default(), vec![7; 8 << 20].into(), account);
        sleep(STALL_TIMEOUT / 2).await;
        assert!(ledger.get_total_bytes() >= 8 << 20);
        sleep(STALL_TIMEOUT).await;
        assert_eq!(ledger.get_total_bytes(), REPLY_CHUNK_BYTES as u64);
        assert!(response.into_body().collect().await.is_err());
        assert_eq!(ledger.get_total_bytes(), 0);
    }

    #[lantern_virtual_time::test]
    async fn slow_reader_gets_the_whole_reply() {
        let (ledger, account) = open_account();
        let expected: Vec<u8> = (0..1_000_000).map(|index| (index % 251) as u8).collect();
        let response = attach_body(Response::default(), expected.clone().into(), account);
        let (mut chunks, mut received) = (response.into_body().into_data_stream(), Vec::new());
        while let Some(chunk) = chunks.next().await {
            received.extend(chunk.unwrap());
            sleep(STALL_TIMEOUT / 2).await;
        }
        assert!(received == expected);
        assert_eq!(ledger.get_total_bytes(), 0);
    }
}
