//! Parsing of users' JSON, in which every object key is data.
//!
//! `serde_json` reserves the key `$serde_json::private::RawValue`: `Value` replaces an object that
//! starts with it by the JSON in its string, and `RawValue` rejects such an object. So rows, edges
//! and operands are never deserialized as either type. They use [`Verbatim`] instead of the first,
//! and [`split_json_object`] instead of the second, at admission, in replay and in reads.

mod stored;
mod text;
mod verbatim;

pub use stored::*;
pub use text::*;
pub use verbatim::*;

/// Serializes an optional number of a request. `serde_json` would write NaN and infinity as null,
/// which a node reads as an absent option.
pub(crate) fn serialize_finite<S: serde::Serializer>(
    number: &Option<f64>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    match number {
        Some(number) if !number.is_finite() => Err(serde::ser::Error::custom(format!(
            "an option of a query is {number}, but must be finite"
        ))),
        _ => serde::Serialize::serialize(number, serializer),
    }
}
