//! Deserialization of enums that are tagged by one key of a JSON object.
//!
//! Serde's derived form buffers the whole object first, which doubles the cost of a vector and
//! loses the name of the key at fault. This form streams when the tag is the first key.

use serde::de::{Error, MapAccess};
use serde_json::Value;

use crate::Fields;

/// Reads the tag. Also returns the other entries if they had to be buffered to find it.
pub(crate) fn read_tag<'de, M: MapAccess<'de>>(
    map: &mut M,
    tag_key: &'static str,
) -> Result<(String, Option<Value>), M::Error> {
    let mut entries = Fields::new();
    while let Some(key) = map.next_key::<String>()? {
        if key == tag_key && entries.is_empty() {
            return Ok((map.next_value()?, None));
        }
        if entries.contains_key(&key) {
            return Err(Error::custom(format_args!("duplicate field `{key}`")));
        }
        entries.insert(key, map.next_value()?);
    }
    match entries.remove(tag_key) {
        Some(Value::String(tag)) => Ok((tag, Some(Value::Object(entries)))),
        Some(other) => Err(Error::custom(format_args!("`{tag_key}` is {other}, not a string"))),
        None => Err(Error::missing_field(tag_key)),
    }
}

macro_rules! define_tagged_enum {
    ($(#[$attribute:meta])* $name:ident, $tag_key:literal, { $($tag:literal => $variant:ident($body:ty),)* }) => {
        $(#[$attribute])*
        #[derive(Clone, Debug, PartialEq, serde::Serialize, utoipa::ToSchema)]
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
