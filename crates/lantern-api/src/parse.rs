//! Parsing and state-independent validation of request bodies.

use serde::de::{Deserialize, DeserializeOwned, Deserializer, Error};

use crate::{
    ApiError, abbreviate_text, find_excessive_nesting,
    limits::{MAX_ID_BYTES, MAX_JSON_DEPTH, MAX_REQUEST_BYTES, MAX_REQUEST_ID_BYTES},
};

/// Release 0.2.0 stored filters in their normal form, which has up to three JSON levels for each level
/// of the request. So the change feed can exceed the 128 levels that `serde_json` accepts by default.
const MAX_RESPONSE_DEPTH: usize = 4 * MAX_JSON_DEPTH;

/// Parses the body of a node's response.
pub fn parse_response<T: DeserializeOwned>(body: &[u8]) -> serde_json::Result<T> {
    // Measuring the depth takes another pass, so only a body that has failed is measured.
    serde_json::from_slice(body).or_else(|error| {
        if find_excessive_nesting(body, MAX_RESPONSE_DEPTH).next().is_some() {
            return Err(error);
        }
        let mut deserializer = serde_json::Deserializer::from_slice(body);
        deserializer.disable_recursion_limit();
        let value = T::deserialize(&mut deserializer)?;
        deserializer.end().map(|()| value)
    })
}

/// A request body with rules beyond its JSON shape.
pub trait Validate {
    /// Checks every rule and limit that does not depend on the tenant's rows or schema.
    fn validate(&self) -> Result<(), ApiError>;
}

/// Parses and validates a JSON request body. An error names the key and the value at fault.
pub fn parse_request<T: DeserializeOwned + Validate>(body: &[u8]) -> Result<T, ApiError> {
    check_limit("the request size in bytes", body.len(), MAX_REQUEST_BYTES)?;
    check_json_depth(body)?;
    let body = strip_byte_order_mark(body);
    if body.trim_ascii_start().first() != Some(&b'{') {
        return Err(ApiError::invalid_request("the request body must be a JSON object"));
    }
    // One check of the whole body is faster than `from_slice`'s check of each string.
    let request: T = match simdutf8::basic::from_utf8(body).map(serde_json::from_str) {
        Ok(Ok(request)) => request,
        _ => parse_with_path(body)
            .map_err(|message| ApiError::invalid_request(abbreviate_text(&message)))?,
    };
    request.validate()?;
    Ok(request)
}

pub(crate) fn strip_byte_order_mark(body: &[u8]) -> &[u8] {
    body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body)
}

/// Tracking the path of an error costs time, so only a body that has failed is parsed with it.
#[cold]
fn parse_with_path<T: DeserializeOwned>(body: &[u8]) -> Result<T, String> {
    let mut deserializer = serde_json::Deserializer::from_slice(body);
    let request =
        serde_path_to_error::deserialize(&mut deserializer).map_err(|error| error.to_string())?;
    deserializer.end().map(|()| request).map_err(|error| error.to_string())
}

/// Returns an upper estimate of the memory that [`parse_request`] needs for `body`.
///
/// A parsed object takes a B-tree node and a parsed element a `Value`, so a body of tiny objects
/// grows about 90-fold. A caller reserves this amount before it parses.
pub fn estimate_parsed_bytes(body: &[u8]) -> usize {
    let (mut byte_count, mut rest) = (2 * body.len(), body);
    while !rest.is_empty() {
        let (syntax, string) = rest.split_at(memchr::memchr(b'"', rest).unwrap_or(rest.len()));
        let nonempty_objects =
            memchr::memchr_iter(b'{', syntax).filter(|index| syntax.get(index + 1) != Some(&b'}'));
        byte_count += 704 * nonempty_objects.count()
            + 128 * count_bytes(syntax, |byte| byte == b'[')
            + 64 * count_bytes(syntax, |byte| (byte == b',') | (byte == b':'));
        rest = skip_string(string);
    }
    byte_count
}

/// Returns what follows the string at the start of `json`; nothing if that is not closed.
fn skip_string(json: &[u8]) -> &[u8] {
    let mut rest = json.get(1..).unwrap_or_default();
    while let Some(index) = memchr::memchr2(b'"', b'\\', rest) {
        if rest[index] == b'"' {
            return &rest[index + 1..];
        }
        rest = rest.get(index + 2..).unwrap_or_default();
    }
    &[]
}

/// Counts the bytes that satisfy `predicate`, in 8-bit lanes, which the compiler vectorizes.
pub fn count_bytes(bytes: &[u8], predicate: impl Fn(u8) -> bool) -> usize {
    let count_chunk =
        |chunk: &[u8]| chunk.iter().map(|&byte| u8::from(predicate(byte))).sum::<u8>();
    bytes.chunks(128).map(|chunk| usize::from(count_chunk(chunk))).sum()
}

fn check_json_depth(body: &[u8]) -> Result<(), ApiError> {
    let is_exceeded = find_excessive_nesting(body, MAX_JSON_DEPTH).next().is_some();
    check_limit("the JSON nesting depth", MAX_JSON_DEPTH + usize::from(is_exceeded), MAX_JSON_DEPTH)
}

/// Returns `limit_exceeded` if `value`, described by `subject`, is above `limit`.
pub fn check_limit(subject: &str, value: usize, limit: usize) -> Result<(), ApiError> {
    if value > limit {
        return Err(ApiError::limit_exceeded(format!(
            "{subject} is {value}; the limit is {limit}"
        )));
    }
    Ok(())
}

/// Checks the length of the row id or label in the key `key`.
pub(crate) fn check_id(key: &str, id: &str) -> Result<(), ApiError> {
    check_limit("the length in bytes", id.len(), MAX_ID_BYTES)
        .map_err(|error| error.with_location(key))
}

/// Checks that a request id has 1 to 128 bytes.
pub fn check_request_id(request_id: &str) -> Result<(), ApiError> {
    if request_id.is_empty() || request_id.len() > MAX_REQUEST_ID_BYTES {
        return Err(ApiError::invalid_request(format!(
            "request_id has {} bytes; it must have 1 to {MAX_REQUEST_ID_BYTES}",
            request_id.len()
        )));
    }
    Ok(())
}

/// Applies `check` to each item, and locates an error as `key[index]`.
pub(crate) fn check_each<T>(
    key: &str,
    items: &[T],
    mut check: impl FnMut(usize, &T) -> Result<(), ApiError>,
) -> Result<(), ApiError> {
    items.iter().enumerate().try_for_each(|(index, item)| {
        check(index, item).map_err(|error| error.with_location(format_args!("{key}[{index}]")))
    })
}

/// Deserializes a key whose absence matches every row or edge. A `null` is usually a value that the
/// caller failed to compute, such as a user's permission filter, so it must not count as absent.
pub(crate) fn reject_null<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    let value = Option::deserialize(deserializer)?;
    value
        .map(Some)
        .ok_or_else(|| Error::custom("the value is null; to match everything, omit the key"))
}

pub(crate) fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
