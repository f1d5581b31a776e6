//! Refuses a response that reports an outcome but is not the store's answer to its request.
//!
//! A gateway may answer any request with a page of its own, and S3 may send an error document with
//! status 200. `object_store` would take either for a stored object or for an empty last page.

use async_trait::async_trait;
use http::{HeaderValue, Method, header::CONTENT_TYPE, response::Parts};
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService};
use quick_xml::{Reader, events::Event};
use serde::{Deserialize, de::DeserializeOwned};

const CHECKSUM_HEADER: &str = "x-amz-checksum-crc64nvme";

const MAX_ERROR_CODE_LENGTH: usize = 64;

/// Every object under these prefixes has a control character, such as a byte of its format version.
const BINARY_KEY_PREFIXES: [&str; 10] = [
    "tenants/",
    "runs/",
    "blobs/",
    "streams/",
    "ends/",
    "bindings/",
    "versions/",
    "quotas/",
    "cluster/members",
    "cluster/plan",
];

#[derive(Debug)]
pub(super) struct ValidatingClient(pub(super) reqwest::Client);

#[async_trait]
impl HttpService for ValidatingClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let operation = Operation::from_request(&request);
        let (head, mut body) = self.0.call(request).await?.into_parts();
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

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ErrorDocument {
    code: String,
    request_id: Option<String>,
}

/// Returns whether a read of the binary object `key` has returned text that is also declared as text.
/// `content_type` alone may be a copying tool's choice, and `body` alone may be damage.
pub(super) fn is_text_page(key: &str, content_type: &str, body: &[u8]) -> bool {
    let content_type = content_type.to_ascii_lowercase();
    BINARY_KEY_PREFIXES.iter().any(|prefix| key.starts_with(prefix))
        && ["text/", "json", "xml"].iter().any(|name| content_type.contains(name))
        && body.iter().all(|byte| !byte.is_ascii_control() || byte.is_ascii_whitespace())
}

/// Returns the `Code` of `body`, if that is an S3 error document.
pub(super) fn parse_error_code(body: &[u8]) -> Option<String> {
    Some(parse_document::<ErrorDocument>(body, "Error")?.code).filter(|code| is_error_code(code))
}

/// Returns the `RequestId` of the S3 error document `body`, which the store's support asks for.
pub(super) fn parse_request_id(body: &[u8]) -> Option<String> {
    parse_document::<ErrorDocument>(body, "Error")?.request_id.filter(|id| is_error_code(id))
}

/// Returns whether `text` is a single identifier, which can be shown to a client.
pub(super) fn is_error_code(text: &str) -> bool {
    (1..=MAX_ERROR_CODE_LENGTH).contains(&text.len())
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'.')
}

pub(super) fn describe_response(status: u16, code: Option<&str>) -> String {
    match code {
        Some(code) => format!("status {status}, code {code}"),
        None => format!("status {status}"),
    }
}

/// The deserializer alone accepts any root element.
fn parse_document<T: DeserializeOwned>(body: &[u8], root_name: &str) -> Option<T> {
    find_root_name(body).filter(|name| name == root_name)?;
    quick_xml::de::from_reader(body).ok()
}

fn find_root_name(body: &[u8]) -> Option<String> {
    let mut reader = Reader::from_reader(body);
    loop {
        match reader.read_event().ok()? {
            Event::Start(root) | Event::Empty(root) => {
                return Some(root.local_name().as_ref().to_owned());
            }
            Event::Eof => return None,
            _ => {}
        }
    }
}
