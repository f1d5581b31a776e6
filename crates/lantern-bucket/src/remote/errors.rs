//! Classifies the errors of `object_store`, and describes them without a URL or a response body.
//!
//! Errors reach logs and tenants' clients, and the body of an S3 error can repeat the session token.

use std::{error::Error, fmt};

use object_store::{RetryError, client::HttpError};

use super::documents::{describe_response, is_error_code, parse_error_code, parse_request_id};
use crate::{BackendError, ErrorKind, RequestKind};

enum ErrorResponse {
    Status(u16, Option<String>),
    /// A redirect without `Location`: S3's answer to a request that was sent to the wrong region.
    WrongRegion,
}

fn iterate_causes(error: &object_store::Error) -> impl Iterator<Item = &(dyn Error + 'static)> {
    std::iter::successors(Some(error as &dyn Error), |&cause| cause.source())
}

/// Returns the status and the error code of the response, if one was received.
fn find_response(error: &object_store::Error) -> Option<ErrorResponse> {
    let mut causes = iterate_causes(error);
    let response = causes.find_map(|cause| cause.downcast_ref::<RetryError>())?;
    let code = parse_error_code(response.body().unwrap_or_default().as_bytes());
    match response.status() {
        Some(status) => Some(ErrorResponse::Status(status.as_u16(), code)),
        None if causes.any(|cause| cause.is::<HttpError>()) => None,
        None => Some(ErrorResponse::WrongRegion),
    }
}

/// A missing key is evidence in the fencing protocol, so a 404 from a proxy or for the bucket must
/// not pass for one. Only a HEAD response has no body that tells them apart.
pub(super) fn is_missing_key(error: &object_store::Error, kind: RequestKind) -> bool {
    matches!(find_response(error), Some(ErrorResponse::Status(404, code))
        if kind == RequestKind::Head || matches!(code.as_deref(), Some("NoSuchKey" | "BlobNotFound")))
}

/// Returns the name of the object that `error`, a result of a bulk delete, reports as missing. Azure does that
/// in a part of its response. On S3, the 404 of a whole request also becomes `NotFound`, with the request's keys.
pub(super) fn find_missing_name(error: &object_store::Error) -> Option<&str> {
    let object_store::Error::NotFound { path, .. } = error else { return None };
    (find_response(error).is_none() || is_missing_key(error, RequestKind::Delete)).then_some(path)
}

pub(super) fn is_not_implemented(error: &object_store::Error) -> bool {
    matches!(find_response(error), Some(ErrorResponse::Status(501, _)))
}

pub(super) fn is_credential_expired(error: &object_store::Error) -> bool {
    matches!(find_response(error), Some(ErrorResponse::Status(status, Some(code)))
        if is_expiry_status(status, &code))
}

/// The answers of S3 and of Azure to an expired token.
fn is_expiry_status(status: u16, code: &str) -> bool {
    matches!(
        (status, code),
        (400, "ExpiredToken" | "TokenRefreshRequired") | (401, "InvalidAuthenticationInfo")
    )
}

/// Only the error for a missing bucket contains `bucket_name`, since a backup uses two buckets.
pub(super) fn classify_error(error: object_store::Error, bucket_name: &str) -> BackendError {
    let kind = match find_response(&error) {
        Some(ErrorResponse::Status(404, Some(code)))
            if code == "NoSuchBucket" || code == "ContainerNotFound" =>
        {
            let response = describe_error(&error);
            let message = format!("the bucket {bucket_name:?} does not exist ({response})");
            return BackendError::new(ErrorKind::Rejected, message);
        }
        Some(ErrorResponse::Status(status, code)) => {
            classify_status(status, code.as_deref().unwrap_or_default())
        }
        Some(ErrorResponse::WrongRegion) => ErrorKind::Rejected,
        None => ErrorKind::Unavailable,
    };
    BackendError::new(kind, RedactedError(error))
}

fn classify_status(status: u16, code: &str) -> ErrorKind {
    // A damaged or stalled upload comes as 400. The last code is MinIO's.
    const UPLOAD_CODES: [&str; 4] =
        ["RequestTimeout", "BadDigest", "IncompleteBody", "XAmzContentChecksumMismatch"];
    match status {
        412 => ErrorKind::PreconditionFailed,
        // Azure's answer to a create-only PUT of an existing key.
        409 if code == "BlobAlreadyExists" => ErrorKind::PreconditionFailed,
        409 => ErrorKind::Conflict,
        416 => ErrorKind::InvalidRange,
        429 | 503 => ErrorKind::Throttled,
        // The request quota of KMS, on a bucket with SSE-KMS.
        400 if code.ends_with("ThrottlingException") => ErrorKind::Throttled,
        // Azure's other answer at the request limit of a partition.
        500 if code == "OperationTimedOut" => ErrorKind::Throttled,
        _ if is_expiry_status(status, code) => ErrorKind::Unavailable,
        400 if code.is_empty() || UPLOAD_CODES.contains(&code) => ErrorKind::Unavailable,
        // The 200 of a bulk delete can carry an error document.
        200 if code == "SlowDown" => ErrorKind::Throttled,
        // 501 is the answer of a store that lacks conditional writes or the upload checksum.
        200..400 | 408 | 500 | 502.. => ErrorKind::Unavailable,
        _ => ErrorKind::Rejected,
    }
}

/// Hides the URL and the response body of an error. Its source is the transport error, if any.
pub(super) struct RedactedError(pub(super) object_store::Error);

impl fmt::Display for RedactedError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&describe_error(&self.0))
    }
}

impl fmt::Debug for RedactedError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl Error for RedactedError {
    fn source(&self) -> Option<&(dyn Error + 'static)> {
        iterate_causes(&self.0).find(|cause| cause.is::<HttpError>())
    }
}

fn describe_error(error: &object_store::Error) -> String {
    match find_response(error) {
        Some(ErrorResponse::Status(status, code)) => {
            let description = describe_response(status, code.as_deref());
            let response =
                iterate_causes(error).find_map(|cause| cause.downcast_ref::<RetryError>());
            match response.and_then(|response| parse_request_id(response.body()?.as_bytes())) {
                Some(request_id) => format!("{description}, request id {request_id}"),
                None => description,
            }
        }
        Some(ErrorResponse::WrongRegion) => {
            "a redirect without Location; the bucket may be in another region".to_owned()
        }
        None => {
            // The outer errors add the URL.
            let text = iterate_causes(error).last().unwrap_or(error).to_string();
            // The error of one key of a bulk delete has a private type: "… MESSAGE (code: CODE)".
            match text.strip_suffix(')').and_then(|text| text.rsplit_once("(code: ")) {
                Some((_, code)) => describe_response(200, is_error_code(code).then_some(code)),
                None => text,
            }
        }
    }
}
