//! Refuses a response that reports an outcome but is not the store's answer to its request.
//!
//! A gateway may answer any request with a page of its own, and S3 may send an error document with
//! status 200. `object_store` would take either for a stored object or for an empty last page.

use http::{HeaderValue, Method, header::CONTENT_TYPE, response::Parts};
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse};
use serde::Deserialize;

use crate::remote::{
    StoreClient,
    documents::{describe_response, find_root_name, parse_document, parse_error_code},
};

const CHECKSUM_HEADER: &str = "x-amz-checksum-crc64nvme";

pub(super) async fn send_and_validate(
    client: &StoreClient,
    request: HttpRequest,
) -> Result<HttpResponse, HttpError> {
    let operation = Operation::from_request(&request);
    let (head, mut body) = client.call(request).await?.into_parts();
    let status = head.status.as_u16();
    let (is_valid, code) = match (&operation, status) {
        (Operation::Read, 200..300) => (operation.matches_success(&head, &[]), None),
        // A 412 or 416 says that an object exists.
        (_, 200..300 | 412 | 416) => {
            let bytes = body.bytes().await?;
            body = bytes.clone().into();
            let code = parse_error_code(&bytes);
            let is_valid = match head.status.is_success() {
                true => operation.matches_success(&head, &bytes),
                false => code.is_some(),
            };
            (is_valid, code)
        }
        _ => (true, None),
    };
    if !is_valid {
        let response = describe_response(status, code.as_deref());
        let message = format!("the response ({response}) is not a result of this S3 operation");
        return Err(HttpError::new_boxed(HttpErrorKind::Decode, message.into()));
    }
    Ok(HttpResponse::from_parts(head, body))
}

enum Operation {
    Put { checksum: Option<HeaderValue> },
    Copy,
    Read,
    List,
    Delete,
}

impl Operation {
    fn from_request(request: &HttpRequest) -> Self {
        let mut parameters = request.uri().query().unwrap_or_default().split('&');
        match *request.method() {
            Method::PUT if request.headers().contains_key("x-amz-copy-source") => Self::Copy,
            Method::PUT => Self::Put { checksum: request.headers().get(CHECKSUM_HEADER).cloned() },
            Method::POST | Method::DELETE => Self::Delete,
            _ if parameters.any(|parameter| parameter == "list-type=2") => Self::List,
            _ => Self::Read,
        }
    }

    /// Returns whether a store can answer this operation with the 2xx response `head` and `body`.
    fn matches_success(&self, head: &Parts, body: &[u8]) -> bool {
        match self {
            Self::Put { checksum } => {
                let stored_checksum = head.headers.get(CHECKSUM_HEADER);
                head.status != 202
                    && body.trim_ascii().is_empty()
                    && (stored_checksum.is_none() || stored_checksum == checksum.as_ref())
            }
            // No object has this type. Checksums protect their content.
            Self::Read => (head.headers.get(CONTENT_TYPE))
                .is_none_or(|value| !value.as_bytes().starts_with(b"text/html")),
            Self::List => parse_document::<PageEnd>(body, "ListBucketResult")
                .is_some_and(|end| !end.is_truncated || !end.next_continuation_token.is_empty()),
            // `object_store` reports the `Error` of these two. `Bucket` confirms a copy by reading.
            Self::Copy => {
                body.trim_ascii().is_empty()
                    || find_root_name(body).is_none() && body.starts_with(b"<?xml")
                    || matches!(find_root_name(body).as_deref(), Some("CopyObjectResult" | "Error"))
            }
            Self::Delete => {
                head.status == 204
                    || matches!(find_root_name(body).as_deref(), Some("DeleteResult" | "Error"))
            }
        }
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct PageEnd {
    is_truncated: bool,
    #[serde(default)]
    next_continuation_token: String,
}
