//! Reading request bodies within the size limit and the node's memory budget.

use std::time::Duration;

use axum::{
    body::{Body, HttpBody},
    http::{header, request::Parts},
};
use bytes::Bytes;
use http_body_util::BodyExt;
use lantern_api::{ApiError, ErrorCode, Outcome, check_limit};
use tokio::time::timeout;

const READ_TIMEOUT: Duration = Duration::from_secs(120);
const DISCARD_TIMEOUT: Duration = Duration::from_secs(2);

/// Reads a body of at most `max_bytes`. `reserve` is called with each increase of the buffer before
/// it is allocated, and its results are returned with the body.
pub(crate) async fn read_body<R>(
    body: &mut Body,
    max_bytes: usize,
    reserve: impl Fn(usize) -> Result<R, ApiError>,
) -> Result<(Bytes, Vec<R>), ApiError> {
    let check_size = |size| check_limit("the request size in bytes", size, max_bytes);
    let mut reserved_bytes = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
    check_size(reserved_bytes)?;
    let mut reservations = vec![reserve(reserved_bytes)?];
    let read_chunks = async {
        let mut buffer = Vec::new();
        while let Some(frame) = body.frame().await {
            let frame = frame.map_err(|error| {
                ApiError::new(
                    ErrorCode::Unavailable,
                    format!("cannot read the request body: {error}"),
                )
            })?;
            let Ok(chunk) = frame.into_data() else { continue };
            let size = buffer.len() + chunk.len();
            check_size(size)?;
            if size > reserved_bytes {
                let increase = (2 * size).min(max_bytes) - reserved_bytes;
                reservations.push(reserve(increase)?);
                reserved_bytes += increase;
            }
            if buffer.is_empty() && body.is_end_stream() {
                return Ok(chunk);
            }
            buffer.reserve_exact(reserved_bytes - buffer.len());
            buffer.extend_from_slice(&chunk);
        }
        Ok(buffer.into())
    };
    let bytes = timeout(READ_TIMEOUT, read_chunks).await.unwrap_or_else(|_| {
        let message = format!("the request body did not arrive within {READ_TIMEOUT:?}");
        Err(ApiError::new(ErrorCode::Timeout, message).with_outcome(Outcome::Refused))
    })?;
    Ok((bytes, reservations))
}

/// Reads and drops the body of a refused request. Most clients send the whole body before they read
/// the reply, and would otherwise see a reset connection instead of the error.
pub(crate) async fn discard_body(request: &Parts, mut body: Body) {
    if !request.headers.contains_key(header::EXPECT) {
        let read_frames = async { while let Some(Ok(_)) = body.frame().await {} };
        let _ = timeout(DISCARD_TIMEOUT, read_frames).await;
    }
}
