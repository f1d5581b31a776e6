//! Deserializes a [`Value`], or a collection of them, without a reserved key.

use std::{collections::BTreeMap, fmt};

use serde::de::{Deserialize, Deserializer, MapAccess, SeqAccess, Visitor};
use serde_json::Value;

use crate::Fields;

/// Deserializes like `T`, except that no object key has a special meaning.
pub struct Verbatim<T>(pub T);

/// Parses `json` as a [`Value`] or as [`Fields`].
pub fn parse_json<'a, T>(json: &'a [u8]) -> serde_json::Result<T>
where
    Verbatim<T>: Deserialize<'a>,
{
    serde_json::from_slice(json).map(|Verbatim(value)| value)
}

/// The `deserialize_with` function of every struct field that has users' JSON.
pub fn deserialize_verbatim<'de, D: Deserializer<'de>, T>(deserializer: D) -> Result<T, D::Error>
where
    Verbatim<T>: Deserialize<'de>,
{
    Verbatim::deserialize(deserializer).map(|Verbatim(value)| value)
}

impl<'de> Deserialize<'de> for Verbatim<Value> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ValueVisitor).map(Self)
    }
}

impl<'de> Deserialize<'de> for Verbatim<Fields> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(FieldsVisitor).map(Self)
    }
}

impl<'de> Deserialize<'de> for Verbatim<BTreeMap<String, Vec<Value>>> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let lists = BTreeMap::<String, Vec<Verbatim<Value>>>::deserialize(deserializer)?;
        let unwrap_list = |list: Vec<_>| list.into_iter().map(|Verbatim(value)| value).collect();
        Ok(Self(lists.into_iter().map(|(name, list)| (name, unwrap_list(list))).collect()))
    }
}

struct FieldsVisitor;

impl<'de> Visitor<'de> for FieldsVisitor {
    type Value = Fields;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a map")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<Fields, A::Error> {
        let mut fields = Fields::new();
        while let Some((name, Verbatim(value))) = members.next_entry()? {
            fields.insert(name, value);
        }
        Ok(fields)
    }
}

struct ValueVisitor;

impl<'de> Visitor<'de> for ValueVisitor {
    type Value = Value;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_bool<E>(self, flag: bool) -> Result<Value, E> {
        Ok(flag.into())
    }

    fn visit_i64<E>(self, integer: i64) -> Result<Value, E> {
        Ok(integer.into())
    }

    fn visit_u64<E>(self, integer: u64) -> Result<Value, E> {
        Ok(integer.into())
    }

    fn visit_f64<E>(self, float: f64) -> Result<Value, E> {
        Ok(float.into())
    }

    fn visit_str<E>(self, text: &str) -> Result<Value, E> {
        Ok(text.into())
    }

    fn visit_string<E>(self, text: String) -> Result<Value, E> {
        Ok(text.into())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Value, A::Error> {
        let mut values = Vec::new();
        while let Some(Verbatim(value)) = elements.next_element()? {
            values.push(value);
        }
        Ok(Value::Array(values))
    }

    fn visit_map<A: MapAccess<'de>>(self, members: A) -> Result<Value, A::Error> {
        FieldsVisitor.visit_map(members).map(Value::Object)
    }
}
