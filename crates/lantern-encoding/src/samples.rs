//! Test support that keeps released encodings from changing.
//!
//! A sample file is a JSON object with a list of samples for each type. A sample has a `value`, with
//! the names of the tagged encoding, and its `positional` bytes in hexadecimal. Add samples for new
//! fields, and never edit a released sample.

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::Value;

use crate::Encoding;

#[derive(Deserialize)]
struct Sample {
    value: Value,
    positional: String,
}

/// Checks the samples of `type_name` in `sample_file` against the serde implementation of `T`.
pub fn check_samples<T: Serialize + DeserializeOwned>(sample_file: &str, type_name: &str) {
    check_samples_with(sample_file, type_name, |value: &T| {
        Encoding::Positional.encode_value(&[], value, &[])
    });
}

/// Panics if a sample lacks a field without a default, if the tagged encoding loses or renames one
/// of its fields, or if `encode_positional` does not return its positional bytes.
pub fn check_samples_with<T: Serialize + DeserializeOwned>(
    sample_file: &str,
    type_name: &str,
    encode_positional: impl Fn(&T) -> Vec<u8>,
) {
    let file: Value = serde_json::from_str(sample_file).expect("the sample file must be JSON");
    let samples =
        Vec::<Sample>::deserialize(&file[type_name]).expect("type_name must have samples");
    let advice = r#"a new field needs #[serde(default, with = "lantern_api::tagged_only")]"#;
    for (index, sample) in samples.iter().enumerate() {
        let name = format!("{type_name}[{index}]");
        let value = T::deserialize(&sample.value)
            .unwrap_or_else(|error| panic!("{name}: {error}; {advice}"));
        let positional: String =
            encode_positional(&value).iter().map(|byte| format!("{byte:02x}")).collect();
        assert_eq!(positional, sample.positional, "{name} has other positional bytes; {advice}");

        let tagged = Encoding::Tagged.encode_value(&[], &value, &[]);
        let decoded: T = Encoding::Tagged.decode_value(&tagged).expect("the value must round-trip");
        let actual = serde_json::to_value(decoded).expect("the value came from JSON");
        assert!(contains_fields(&actual, &sample.value), "{name} has become {actual}");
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
