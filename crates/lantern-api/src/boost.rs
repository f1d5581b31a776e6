//! The `boost` of a search.

use serde::de::value::{MapAccessDeserializer, SeqAccessDeserializer};
use serde::de::{MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value;
use utoipa::openapi::{ArrayBuilder, OneOfBuilder};
use utoipa::{PartialSchema, ToSchema};

use crate::query_validation::{check_path_length, check_weight};
use crate::{ApiError, Validate, abbreviate_text};

/// A factor of each score. It has either `origin` and `half_life`, for the factor
/// 2^(-distance / half_life), or a `function`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Boost {
    /// The path of a number or, with `origin`, of a timestamp.
    pub field: String,
    /// A number or a timestamp.
    #[serde(default, skip_serializing_if = "Value::is_null")]
    #[serde(deserialize_with = "crate::deserialize_verbatim")]
    pub origin: Value,
    /// In the unit of the field, which for timestamps is seconds.
    #[serde(skip_serializing_if = "Option::is_none", serialize_with = "crate::serialize_finite")]
    pub half_life: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(inline)]
    pub function: Option<BoostFunction>,
    /// The weight of `function`; the default is 1.
    #[serde(skip_serializing_if = "Option::is_none", serialize_with = "crate::serialize_finite")]
    pub weight: Option<f64>,
}

/// A function of a row's value. A missing or negative value counts as 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum BoostFunction {
    /// The factor 1 + weight × ln(1 + value).
    Log1p,
}

impl Validate for Boost {
    fn validate(&self) -> Result<(), ApiError> {
        check_path_length("boost.field", &self.field)?;
        let message = match (self.function, self.origin.is_null(), self.half_life, self.weight) {
            _ if self.field.starts_with('$') => {
                let field = abbreviate_text(&self.field);
                format!("boost.field is {field:?}; it cannot start with `$`")
            }
            (Some(_), true, None, weight) => {
                return check_weight("boost.weight", weight.unwrap_or(1.0));
            }
            (None, false, Some(half_life), None) if half_life > 0.0 && half_life.is_finite() => {
                return Ok(());
            }
            (None, false, Some(half_life), None) => {
                format!("boost.half_life is {half_life}; it must be above 0")
            }
            _ => "a boost needs either `origin` and `half_life`, or `function` with an optional \
                  `weight`"
                .to_owned(),
        };
        Err(ApiError::invalid_request(message))
    }
}

pub(crate) fn describe_boosts() -> OneOfBuilder {
    OneOfBuilder::new()
        .description(Some("One boost, or a list of boosts whose factors multiply."))
        .item(Boost::schema())
        .item(ArrayBuilder::new().items(Boost::schema()))
}

/// Writes a single boost without a list, which is the only form that release 0.3 reads.
pub(crate) fn serialize_boosts<S: Serializer>(
    boosts: &[Boost],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    match boosts {
        [boost] => boost.serialize(serializer),
        _ => boosts.serialize(serializer),
    }
}

/// Reads `null`, one boost or a list of boosts. Unlike an untagged enum, it reports the key at fault.
pub(crate) fn deserialize_boosts<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<Boost>, D::Error> {
    struct BoostsVisitor;

    impl<'de> Visitor<'de> for BoostsVisitor {
        type Value = Vec<Boost>;

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            formatter.write_str("an object or a list of objects")
        }

        fn visit_unit<E>(self) -> Result<Self::Value, E> {
            Ok(Vec::new())
        }

        fn visit_map<M: MapAccess<'de>>(self, map: M) -> Result<Self::Value, M::Error> {
            Ok(vec![Boost::deserialize(MapAccessDeserializer::new(map))?])
        }

        fn visit_seq<S: SeqAccess<'de>>(self, list: S) -> Result<Self::Value, S::Error> {
            Vec::deserialize(SeqAccessDeserializer::new(list))
        }
    }

    deserializer.deserialize_any(BoostsVisitor)
}
