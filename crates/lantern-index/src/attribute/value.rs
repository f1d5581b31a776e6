//! Order-preserving encoding of JSON scalars: comparing the bytes compares the values.

use serde_json::{Number, Value};
use sha2::{Digest, Sha256};

use super::timestamp::Timestamp;

/// A longer string is indexed as this many bytes plus a digest, so a text body costs a fixed
/// 86 bytes of dictionary. The digest is collision resistant because equality on it is trusted
/// without reading the row, also in permission filters.
pub const STRING_PREFIX_BYTES: usize = 64;
const DIGEST_BYTES: usize = 20;
/// Follows the prefix of a hashed string. UTF-8 contains neither this byte nor [`END`].
pub(super) const HASH_MARKER: u8 = 0xFE;
/// Sorts after every continuation of a path or string.
pub(super) const END: u8 = 0xFF;

/// The first byte of an encoded value. The order of the tags is the order of the types.
pub(super) mod tag {
    /// The path exists and holds at most one scalar in this row.
    pub const PRESENT: u8 = 0;
    /// The path exists and may hold several scalars in this row.
    pub const PRESENT_REPEATED: u8 = 1;
    pub const NULL: u8 = 2;
    pub const FALSE: u8 = 3;
    pub const TRUE: u8 = 4;
    pub const NUMBER: u8 = 5;
    pub const STRING: u8 = 6;
    /// The written text of a timestamp. It is not a scalar of its own.
    pub const WRITTEN_TIMESTAMP: u8 = 7;
}

/// The encoding of `null`, which sorts before every other scalar.
pub const ENCODED_NULL: &[u8] = &[tag::NULL];

const SIGN_BIT: u64 = 1 << 63;

/// Writes the number `float + remainder`. Trailing zero bytes are dropped, which keeps the order
/// because nothing follows a value in a key.
fn write_number(float: f64, remainder: u16, output: &mut Vec<u8>) {
    // Adding 0.0 turns -0.0 into 0.0.
    let bits = (float + 0.0).to_bits();
    let ordered_bits = if bits & SIGN_BIT == 0 { bits | SIGN_BIT } else { !bits };
    output.push(tag::NUMBER);
    output.extend_from_slice(&ordered_bits.to_be_bytes());
    output.extend_from_slice(&remainder.to_be_bytes());
    while output.last() == Some(&0) {
        output.pop();
    }
}

pub(super) fn write_float(value: f64, output: &mut Vec<u8>) {
    write_number(value, 0, output);
}

/// Writes a 64-bit integer as the largest f64 that does not exceed it, plus the difference, which
/// is below 2,048. Integers and floats therefore share one exact order.
pub(super) fn write_integer(value: i128, output: &mut Vec<u8>) {
    if value.unsigned_abs() <= 1 << f64::MANTISSA_DIGITS {
        return write_number(value as i64 as f64, 0, output);
    }
    let nearest = value as f64;
    let floor = if nearest as i128 > value { nearest.next_down() } else { nearest };
    write_number(floor, (value - floor as i128) as u16, output);
}

/// Returns whether `value` is a timestamp.
fn write_exact_string(value: &str, output: &mut Vec<u8>) -> bool {
    output.push(tag::STRING);
    let timestamp = Timestamp::parse(value.as_bytes());
    match &timestamp {
        Some(timestamp) => timestamp.write_normal_form(output),
        None => output.extend_from_slice(value.as_bytes()),
    }
    timestamp.is_some()
}

/// Returns whether `value` is a timestamp, which also needs [`write_timestamp_text`].
pub(super) fn write_indexed_string(value: &str, output: &mut Vec<u8>) -> bool {
    if value.len() <= STRING_PREFIX_BYTES {
        return write_exact_string(value, output);
    }
    output.push(tag::STRING);
    output.extend_from_slice(&value.as_bytes()[..STRING_PREFIX_BYTES]);
    output.push(HASH_MARKER);
    output.extend_from_slice(&Sha256::digest(value)[..DIGEST_BYTES]);
    false
}

pub(super) fn write_timestamp_text(text: &[u8], output: &mut Vec<u8>) {
    output.push(tag::WRITTEN_TIMESTAMP);
    output.extend_from_slice(text);
}

/// Returns the two values that replace `encoded`, a value of format version 1, if it is a timestamp.
pub fn convert_version_1_timestamp(encoded: &[u8]) -> Option<[Vec<u8>; 2]> {
    let text = encoded.strip_prefix(&[tag::STRING])?;
    let timestamp = Timestamp::parse(text)?;
    let mut values = [vec![tag::STRING], Vec::new()];
    timestamp.write_normal_form(&mut values[0]);
    write_timestamp_text(text, &mut values[1]);
    Some(values)
}

/// Whether `encoded` is an instant, from which the written text cannot be read.
pub fn is_timestamp_value(encoded: &[u8]) -> bool {
    encoded.strip_prefix(&[tag::STRING]).and_then(Timestamp::parse).is_some()
}

/// Encodes a scalar without shortening strings. Returns `None` for an array or object.
pub fn encode_exact_value(value: &Value) -> Option<Vec<u8>> {
    let mut output = Vec::new();
    match value {
        Value::Null => output.push(tag::NULL),
        Value::Bool(flag) => output.push(if *flag { tag::TRUE } else { tag::FALSE }),
        Value::Number(number) => match number.as_i128() {
            Some(integer) => write_integer(integer, &mut output),
            None => write_float(number.as_f64()?, &mut output),
        },
        Value::String(text) => {
            write_exact_string(text, &mut output);
        }
        Value::Array(_) | Value::Object(_) => return None,
    }
    Some(output)
}

/// Encodes a scalar as the dictionary stores it. Returns `None` for an array or object.
pub fn encode_indexed_value(value: &Value) -> Option<Vec<u8>> {
    let Value::String(text) = value else { return encode_exact_value(value) };
    let mut output = Vec::new();
    write_indexed_string(text, &mut output);
    Some(output)
}

/// Whether `encoded` is a long string's prefix and digest, from which the string cannot be read.
pub fn is_hashed_value(encoded: &[u8]) -> bool {
    encoded.get(1 + STRING_PREFIX_BYTES) == Some(&HASH_MARKER)
}

/// The leading bytes of an exact or indexed value on whose order both encodings agree. Long
/// strings with equal order prefixes can only be ordered by their rows.
pub fn get_order_prefix(encoded: &[u8]) -> &[u8] {
    &encoded[..encoded.len().min(1 + STRING_PREFIX_BYTES)]
}

/// Decodes a scalar; a float with an integer value becomes that integer. Returns `None` for a
/// hashed string or for bytes that are no scalar.
pub fn decode_value(encoded: &[u8]) -> Option<Value> {
    match encoded {
        [tag::NULL] => Some(Value::Null),
        [tag::FALSE] => Some(Value::Bool(false)),
        [tag::TRUE] => Some(Value::Bool(true)),
        [tag::NUMBER, payload @ ..] => decode_number(payload).map(Value::Number),
        [tag::STRING, payload @ ..] => str::from_utf8(payload).ok().map(Value::from),
        _ => None,
    }
}

/// Like [`decode_value`], but returns `None` for any other type than a number.
pub fn decode_encoded_number(encoded: &[u8]) -> Option<Number> {
    decode_number(encoded.strip_prefix(&[tag::NUMBER])?)
}

fn decode_number(payload: &[u8]) -> Option<Number> {
    let mut padded = [0; 10];
    padded.get_mut(..payload.len())?.copy_from_slice(payload);
    let [float_bytes @ .., high, low] = padded;
    let ordered_bits = u64::from_be_bytes(float_bytes);
    let bits = if ordered_bits & SIGN_BIT == 0 { !ordered_bits } else { ordered_bits ^ SIGN_BIT };
    let float = f64::from_bits(bits);
    let integer = (float as i128).saturating_add(u16::from_be_bytes([high, low]).into());
    let exact_integer = if float.fract() == 0.0 { Number::from_i128(integer) } else { None };
    exact_integer.or_else(|| Number::from_f64(float))
}
