//! Recognizes the XML documents of a store, and the pages of a gateway in front of it.

use quick_xml::{Reader, events::Event};
use serde::{Deserialize, de::DeserializeOwned};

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

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ErrorDocument {
    code: String,
    request_id: Option<String>,
    message: Option<String>,
}

/// Returns whether a read of the binary object `key` has returned text that is also declared as text.
/// `content_type` alone may be a copying tool's choice, and `body` alone may be damage.
pub(crate) fn is_text_page(key: &str, content_type: &str, body: &[u8]) -> bool {
    let content_type = content_type.to_ascii_lowercase();
    BINARY_KEY_PREFIXES.iter().any(|prefix| key.starts_with(prefix))
        && ["text/", "json", "xml"].iter().any(|name| content_type.contains(name))
        && body.iter().all(|byte| !byte.is_ascii_control() || byte.is_ascii_whitespace())
}

/// Returns the `Code` of `body`, if that is an error document.
pub(crate) fn parse_error_code(body: &[u8]) -> Option<String> {
    Some(parse_document::<ErrorDocument>(body, "Error")?.code).filter(|code| is_error_code(code))
}

/// Returns the `RequestId` of the error document `body`, which the store's support asks for.
/// S3 has it in an element, and Azure has a UUID in a line of the message.
pub(crate) fn parse_request_id(body: &[u8]) -> Option<String> {
    let ErrorDocument { request_id, message, .. } = parse_document(body, "Error")?;
    let find_in_message =
        || Some(message?.lines().find_map(|line| line.strip_prefix("RequestId:"))?.to_owned());
    request_id.or_else(find_in_message).filter(|id| is_error_code(&id.replace('-', ".")))
}

/// Returns whether `text` is a single identifier, which can be shown to a client.
pub(crate) fn is_error_code(text: &str) -> bool {
    (1..=MAX_ERROR_CODE_LENGTH).contains(&text.len())
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'.')
}

pub(crate) fn describe_response(status: u16, code: Option<&str>) -> String {
    match code {
        Some(code) => format!("status {status}, code {code}"),
        None => format!("status {status}"),
    }
}

/// The deserializer alone accepts any root element.
pub(crate) fn parse_document<T: DeserializeOwned>(body: &[u8], root_name: &str) -> Option<T> {
    find_root_name(body).filter(|name| name == root_name)?;
    quick_xml::de::from_reader(body).ok()
}

pub(crate) fn find_root_name(body: &[u8]) -> Option<String> {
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
