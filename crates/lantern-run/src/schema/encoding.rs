//! The stored forms of a schema.
//!
//! # Adding a field or a setting
//!
//! Declare the field with `#[serde(default)]`, in [`TenantSchema`] or in a type inside it, or add the
//! variant, as to [`SettingKey`](lantern_api::SettingKey). No encoder needs a change:
//!
//! - Snapshot states and messages have the derived, tagged form.
//! - Log records and the values of a history are positional. They have the [`legacy`] form of a
//!   schema only if that loses nothing, and otherwise embed the tagged form.
//! - [`TenantSchema::prepare_for_storage`] refuses a schema that the cluster's write version cannot
//!   store. A feature of a later release adds its condition to
//!   [`TenantSchema::get_min_write_version`].
//!
//! ```text
//! tagged_schema     = min_write_version:u8 tagged(TenantSchema)
//! positional_schema = legacy_schema | 0xffffffff:varint length:varint tagged_schema
//! ```

use lantern_api::{
    ApiError, NewerFormat, RELEASE_0_4_WRITE_VERSION, RELEASE_0_5_WRITE_VERSION,
    check_format_version, require_write_version,
};
use lantern_encoding::{Encoding, MalformedValue};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{
    TenantSchema,
    legacy::{self, LegacySchema},
};

/// Takes the place of the vector field count, with which the legacy form starts. A decoder of that
/// form reports an error for it.
const TAGGED_FORM_MARKER: u32 = u32::MAX;

impl TenantSchema {
    /// Returns the lowest supported write version whose nodes read all of this schema.
    pub fn get_min_write_version(&self) -> u8 {
        match LegacySchema::from_schema(self) {
            Some(_) => RELEASE_0_4_WRITE_VERSION,
            None => RELEASE_0_5_WRITE_VERSION,
        }
    }

    /// Returns this schema as a cluster at `write_version` stores it, or the error for a request whose
    /// result needs a higher version. Every new or changed schema must pass through here.
    pub fn prepare_for_storage(mut self, write_version: u8) -> Result<Self, ApiError> {
        if write_version >= RELEASE_0_5_WRITE_VERSION {
            self.write_version = Some(RELEASE_0_5_WRITE_VERSION);
        }
        // An earlier owner may have learned of a higher write version before this node.
        let write_version =
            write_version.max(self.write_version.unwrap_or(RELEASE_0_4_WRITE_VERSION));
        require_write_version("this schema", self.get_min_write_version(), write_version)?;
        Ok(self)
    }

    /// Appends a `tagged_schema` to `prefix`.
    pub fn encode_tagged(&self, prefix: &[u8]) -> Vec<u8> {
        Encoding::Tagged.encode_value(
            &[prefix, &[self.get_min_write_version()]].concat(),
            self,
            &[],
        )
    }

    /// Fails if the `tagged_schema` in `bytes` may have a field that this release would drop.
    pub fn check_tagged_version(bytes: &[u8]) -> Result<(), NewerFormat> {
        check_format_version("schema", *bytes.first().unwrap_or(&0), RELEASE_0_5_WRITE_VERSION)
    }

    pub fn decode_tagged(bytes: &[u8]) -> Result<Self, MalformedValue> {
        Self::check_tagged_version(bytes).map_err(|error| MalformedValue(error.to_string()))?;
        Encoding::Tagged.decode_value(bytes.get(1..).unwrap_or_default())
    }
}

impl Serialize for TenantSchema {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            // The inherent function is the derived one.
            return Self::serialize(self, serializer);
        }
        match LegacySchema::from_schema(self) {
            Some(schema) => schema.serialize_positional(serializer),
            None => (TAGGED_FORM_MARKER, self.encode_tagged(&[])).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for TenantSchema {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => Self::deserialize(deserializer),
            // The positional encoding stores no length for a tuple.
            false => deserializer.deserialize_tuple(usize::MAX, PositionalVisitor),
        }
    }
}

struct PositionalVisitor;

impl<'de> Visitor<'de> for PositionalVisitor {
    type Value = TenantSchema;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a schema")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<TenantSchema, A::Error> {
        match legacy::read_element(&mut elements)? {
            TAGGED_FORM_MARKER => {
                let bytes: Vec<u8> = legacy::read_element(&mut elements)?;
                TenantSchema::decode_tagged(&bytes).map_err(A::Error::custom)
            }
            vector_count => Ok(LegacySchema::read_positional(vector_count, elements)?.to_schema()),
        }
    }
}

#[cfg(test)]
mod tests {
    use lantern_api::{ErrorCode, SettingKey};
    use serde_json::json;

    use super::*;

    /// Returns a schema with a value in each field of the legacy form.
    fn create_schema() -> TenantSchema {
        let declarations = json!({
            "vectors": {"half": {"dimensions": 2, "metric": "dot", "type": "f16"}, "used": {"dimensions": 3}},
            "text": {"body": {"language": "german"}, "title": {}},
        });
        let declarations = serde_json::from_value(declarations).unwrap();
        let schema = TenantSchema::default().add_fields(&declarations, &["used", "title"]).unwrap();
        let schema = schema.change_settings(&[(SettingKey::PurgePosition, Some(7))], 0).unwrap();
        schema.drop_field("draft").start_restore_generation(9)
    }

    fn encode_positional(value: &impl Serialize) -> Vec<u8> {
        Encoding::Positional.encode_value(&[], value, &[])
    }

    #[test]
    fn schema_has_the_legacy_form_only_if_that_loses_nothing() {
        for (write_version, expected_first_byte) in [(5, 1), (6, 0xff)] {
            let schema = create_schema().prepare_for_storage(write_version).unwrap();
            assert_eq!(schema.get_min_write_version(), write_version);
            let value = (schema, "the next value".to_owned());
            let bytes = encode_positional(&value);
            assert_eq!(bytes[0], expected_first_byte);
            assert_eq!(Encoding::Positional.decode_value(&bytes), Ok(value));
        }
    }

    #[test]
    fn field_that_the_legacy_form_lacks_is_refused_at_write_version_5() {
        // This value stands for any new field: it is not the default, and it proves no write version.
        let schema = TenantSchema { write_version: Some(0), ..create_schema() };
        let error = schema.clone().prepare_for_storage(5).unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidRequest);
        assert!(error.message.contains("needs write version 6, but the cluster has 5"), "{error}");
        assert_eq!(Encoding::Positional.decode_value(&encode_positional(&schema)), Ok(schema));
    }

    #[test]
    fn successor_with_an_outdated_write_version_can_change_a_schema() {
        let schema = create_schema().prepare_for_storage(6).unwrap().drop_field("body");
        assert_eq!(schema.clone().prepare_for_storage(5).unwrap(), schema);
    }

    #[test]
    fn schema_of_a_later_write_version_is_not_decoded() {
        let mut bytes = create_schema().prepare_for_storage(6).unwrap().encode_tagged(&[]);
        bytes[0] += 1;
        let error = TenantSchema::decode_tagged(&bytes).unwrap_err();
        assert!(error.0.contains("needs a newer Lantern"), "{error}");
    }
}
