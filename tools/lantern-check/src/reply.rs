//! Turns HTTP replies into history events.

use lantern_api::{ApiError, CommitResponse, ErrorCode, ErrorResponse, Outcome, RequestStatus};
use serde_json::Value;

use crate::chunk::parse_id;
use crate::history::Reply;

/// Errors that a failing node or bucket may cause. Any other is wrong for a valid request.
pub fn is_transient_error(error: &ApiError) -> bool {
    use ErrorCode::*;
    matches!(error.code, Overloaded | Unavailable | Timeout | Internal)
}

fn describe_reply(status: u16, body: &[u8]) -> String {
    let body = lantern_api::abbreviate_text(&String::from_utf8_lossy(body));
    format!("unexpected reply with status {status}: {body}")
}

/// Parses a 200 as `T`. Returns `Ok(Err(_))` for an error that `is_expected` accepts, and a
/// description of the violation for anything else.
pub fn parse_reply<T: serde::de::DeserializeOwned>(
    status: u16,
    body: &[u8],
    is_expected: impl Fn(&ApiError) -> bool,
) -> Result<Result<T, ApiError>, String> {
    let parsed = match status {
        200 => serde_json::from_slice(body).ok().map(Ok),
        _ => (serde_json::from_slice::<ErrorResponse>(body).ok())
            .filter(|response| is_expected(&response.error))
            .map(|response| Err(response.error)),
    };
    parsed.ok_or_else(|| describe_reply(status, body))
}

/// Interprets the reply to a valid commit.
pub fn parse_commit_reply(status: u16, body: &[u8]) -> Result<Reply, String> {
    let is_expected = |error: &ApiError| {
        is_transient_error(error)
            || matches!(error.code, ErrorCode::PreconditionFailed | ErrorCode::RequestAborted)
    };
    Ok(match parse_reply::<CommitResponse>(status, body, is_expected)? {
        Ok(response) if response.replayed => Reply::Replayed { position: response.position.0 },
        Ok(response) => Reply::Committed { position: response.position.0, epoch: response.epoch.0 },
        Err(error) if error.code == ErrorCode::PreconditionFailed => {
            let key = error.details.get("id").and_then(Value::as_str).and_then(parse_id);
            match (key, error.details.get("current_version"), error.outcome) {
                (Some(key), Some(version), Outcome::Aborted) => {
                    Reply::PreconditionFailed { key, current_version: version.as_u64() }
                }
                _ => return Err(describe_reply(status, body)),
            }
        }
        Err(error) => match error.outcome {
            Outcome::Aborted => Reply::Aborted,
            Outcome::Refused => Reply::Refused,
            Outcome::Unknown => Reply::Unknown,
        },
    })
}

/// Interprets the reply to a `resolve` call or a request lookup.
pub fn parse_status_reply(status: u16, body: &[u8]) -> Result<Reply, String> {
    Ok(match parse_reply(status, body, is_transient_error)? {
        Ok(RequestStatus::Committed { position }) => Reply::Replayed { position: position.0 },
        Ok(RequestStatus::Aborted) => Reply::Aborted,
        Ok(RequestStatus::NotSeen) => Reply::NotSeen,
        Err(_) => Reply::Unknown,
    })
}
