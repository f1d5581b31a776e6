//! Test support that keeps released encodings from changing.
//!
//! A sample file is a JSON object with a list of samples for each type. A sample has a `value`, with
//! the names of the tagged encoding. One of a stored type also has its `positional` bytes in
//! hexadecimal. Add samples for new fields, and never edit a released sample.

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::Value;

use crate::Encoding;

#[derive(Deserialize)]
struct Sample {
    value: Value,
    #[serde(default)]
    positional: String,
}

fn parse_samples(sample_file: &str, type_name: &str) -> Vec<Sample> {
    let file: Value = serde_json::from_str(sample_file).expect("the sample file must be JSON");
    Vec::deserialize(&file[type_name]).expect("type_name must have samples")
}

/// Panics if a sample of `type_name` lacks a field of `T` that has no default, or if the tagged
/// encoding loses or renames one of its fields.
pub fn check_samples<T: Serialize + DeserializeOwned>(sample_file: &str, type_name: &str) {
    for (index, sample) in parse_samples(sample_file, type_name).iter().enumerate() {
        let value = T::deserialize(&sample.value).unwrap_or_else(|error| {
            panic!("{type_name}[{index}]: {error}; a new field needs #[serde(default)]")
        });
        let tagged = Encoding::Tagged.encode_value(&[], &value, &[]);
        let decoded: T = Encoding::Tagged.decode_value(&tagged).expect("the value must round-trip");
        let actual = serde_json::to_value(decoded).expect("the value came from JSON");
        assert!(
            contains_fields(&actual, &sample.value),
            "{type_name}[{index}] has become {actual}"
        );
    }
}

/// Like [`check_samples`]. It also panics unless `decode_positional` returns the value of each sample.
pub fn check_stored_samples<T: Serialize + DeserializeOwned>(
    sample_file: &str,
    type_name: &str,
    decode_positional: impl Fn(&[u8]) -> T,
) {
    check_samples::<T>(sample_file, type_name);
    for (index, sample) in parse_samples(sample_file, type_name).iter().enumerate() {
        let bytes = Vec::from_iter((0..sample.positional.len()).step_by(2).map(|offset| {
            u8::from_str_radix(&sample.positional[offset..][..2], 16)
                .expect("positional must be hexadecimal")
        }));
        let actual =
            serde_json::to_value(decode_positional(&bytes)).expect("the value must be JSON");
        assert!(
            contains_fields(&actual, &sample.value),
            "the positional bytes of {type_name}[{index}] decode as {actual}; a new field needs tagged_only"
        );
    }
}

/// Returns whether `actual` equals `expected`, apart from additional fields at any depth.
fn contains_fields(actual: &Value, expected: &Value) -> bool {
    match (actual, expected) {
        (Value::Object(actual), Value::Object(expected)) => {
            expected.iter().all(|(key, expected)| {
                actual.get(key).is_some_and(|actual| contains_fields(actual, expected))
            })
        }
        (Value::Array(actual), Value::Array(expected)) => {
            actual.len() == expected.len()
                && actual.iter().zip(expected).all(|(left, right)| contains_fields(left, right))
        }
        _ => actual == expected,
    }
}
