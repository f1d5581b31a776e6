//! Deserialization of enums that are tagged by one key of a JSON object.
//!
//! Serde's derived form buffers the whole object first, which doubles the cost of a vector and
//! loses the name of the key at fault. This form streams when the tag is the first key.

use compact_str::CompactString;
use serde::de::{Error, MapAccess};
use serde_json::Value;
use utoipa::openapi::{ObjectBuilder, RefOr, Schema, Type};

use crate::{Fields, Verbatim};

/// Reads the tag. Also returns the other entries if they had to be buffered to find it.
pub(crate) fn read_tag<'de, M: MapAccess<'de>>(
    map: &mut M,
    tag_key: &'static str,
) -> Result<(CompactString, Option<Value>), M::Error> {
    let mut entries = Fields::new();
    while let Some(key) = map.next_key::<CompactString>()? {
        if key == tag_key && entries.is_empty() {
            return Ok((map.next_value()?, None));
        }
        if entries.contains_key(key.as_str()) {
            return Err(Error::custom(format_args!("duplicate field `{key}`")));
        }
        entries.insert(key.into(), map.next_value::<Verbatim<Value>>()?.0);
    }
    match entries.remove(tag_key) {
        Some(Value::String(tag)) => Ok((tag.into(), Some(Value::Object(entries)))),
        Some(other) => Err(Error::custom(format_args!("`{tag_key}` is {other}, not a string"))),
        None => Err(Error::missing_field(tag_key)),
    }
}

/// Adds the tag to the schema of a variant's body. It cannot be a separate member of an `allOf`,
/// since the body allows no additional properties.
pub(crate) fn add_tag_to_schema(
    mut schema: RefOr<Schema>,
    tag_key: &str,
    tag: &str,
) -> RefOr<Schema> {
    if let RefOr::T(Schema::Object(object)) = &mut schema {
        let tag_schema = ObjectBuilder::new().schema_type(Type::String).enum_values(Some([tag]));
        object.properties.insert(tag_key.to_owned(), tag_schema.into());
        object.required.push(tag_key.to_owned());
        object.title = Some(tag.to_owned());
    }
    schema
}

macro_rules! define_tagged_enum {
    ($(#[$attribute:meta])* $name:ident, $tag_key:literal, { $($tag:literal => $variant:ident($body:ty),)* }) => {
        $(#[$attribute])*
        #[derive(Clone, Debug, PartialEq, serde::Serialize)]
        #[serde(tag = $tag_key)]
        #[allow(clippy::large_enum_variant)]
        pub enum $name {
            $(#[serde(rename = $tag)] $variant($body),)*
        }

        $(impl From<$body> for $name {
            fn from(body: $body) -> Self {
                Self::$variant(body)
            }
        })*

        impl utoipa::PartialSchema for $name {
            fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
                use $crate::tagged::add_tag_to_schema;
                utoipa::openapi::OneOfBuilder::new()
                    $(.item(add_tag_to_schema(<$body>::schema(), $tag_key, $tag)))*
                    .into()
            }
        }

        impl utoipa::ToSchema for $name {
            fn schemas(schemas: &mut Vec<(String, utoipa::openapi::RefOr<utoipa::openapi::Schema>)>) {
                $(<$body>::schemas(schemas);)*
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                use serde::de::{Error, MapAccess, Visitor, value::MapAccessDeserializer};

                struct TagVisitor;

                impl<'de> Visitor<'de> for TagVisitor {
                    type Value = $name;

                    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
                        write!(formatter, "an object with the key `{}`", $tag_key)
                    }

                    fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<$name, M::Error> {
                        let (tag, entries) = $crate::tagged::read_tag(&mut map, $tag_key)?;
                        match tag.as_str() {
                            $($tag => match entries {
                                None => serde::Deserialize::deserialize(MapAccessDeserializer::new(map)),
                                Some(entries) => {
                                    serde_path_to_error::deserialize(entries).map_err(Error::custom)
                                }
                            }
                            .map($name::$variant),)*
                            other => Err(Error::unknown_variant(other, &[$($tag),*])),
                        }
                    }
                }

                deserializer.deserialize_map(TagVisitor)
            }
        }
    };
}
