//! The reply to a query request.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize, Serializer, ser::SerializeMap};
use serde_json::Value;
use utoipa::ToSchema;

use crate::{
    ApiError, ErrorCode, Explanation, Fields, JsonText, Position, Snippet, TenantName, is_default,
    parse_json,
};

/// One result for each query, all at `position`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QueryResponse {
    pub position: Position,
    /// Whether the results may lack acknowledged commits. Only a request with `allow_stale` gets it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub stale: bool,
    pub results: Vec<QueryResult>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub explain: Option<Explanation>,
}

/// The result of one query. Its type decides which keys are present.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QueryResult {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rows: Option<Vec<ResultRow>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub edges: Option<Vec<ResultEdge>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub count: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub groups: Option<Vec<ResultGroup>>,
    /// The exact score of each row of a `pagerank` is higher by at most this much.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error_bound: Option<f64>,
    /// Continues a `scan`, `edges` or `aggregate` query at the same position.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next_cursor: Option<String>,
    /// Whether a limit cut short a result that has no cursor.
    #[serde(default, skip_serializing_if = "is_default")]
    pub truncated: bool,
}

impl QueryResponse {
    /// Moves the [`ResultRow::unparsed_fields`] of each row into its `fields`.
    pub fn parse_fields(mut self) -> Result<Self, ApiError> {
        for row in self.results.iter_mut().flat_map(|result| result.rows.iter_mut().flatten()) {
            if let Some(json) = row.unparsed_fields.take() {
                row.fields = parse_json(json.get_text().as_bytes()).map_err(|error| {
                    let message =
                        format!("the fields of row {:?} are not an object: {error}", row.id);
                    ApiError::new(ErrorCode::Corruption, message)
                })?;
            }
        }
        Ok(self)
    }
}

/// A row in a result.
#[derive(Clone, Debug, Default, PartialEq, Deserialize, ToSchema)]
pub struct ResultRow {
    pub id: String,
    /// The position of the row's last write.
    pub version: Position,
    #[schema(value_type = Object)]
    #[serde(deserialize_with = "crate::deserialize_verbatim")]
    pub fields: Fields,
    /// Only a server sets this. It is serialized in place of `fields`, so that stored JSON reaches
    /// the client without being parsed.
    #[serde(skip)]
    pub unparsed_fields: Option<JsonText>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub score: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub distance: Option<f64>,
    /// The matches in each highlighted field, as `[start, end]` in code points.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub highlights: Option<BTreeMap<String, Vec<[usize; 2]>>>,
    /// The best passage of each field in the search's `snippets`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub snippets: Option<BTreeMap<String, Snippet>>,
    /// A shortest path of ids from a start of the traversal to this row.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub path: Option<Vec<String>>,
    /// The row's tenant, in a search of several tenants.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tenant: Option<TenantName>,
}

impl Serialize for ResultRow {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        fn write_optional<M: SerializeMap>(
            map: &mut M,
            key: &str,
            value: &Option<impl Serialize>,
        ) -> Result<(), M::Error> {
            value.iter().try_for_each(|value| map.serialize_entry(key, value))
        }
        let Self {
            id,
            version,
            fields,
            unparsed_fields,
            score,
            distance,
            highlights,
            snippets,
            path,
            tenant,
        } = self;
        let mut map = serializer.serialize_map(None)?;
        map.serialize_entry("id", id)?;
        map.serialize_entry("version", version)?;
        match unparsed_fields {
            Some(json) => map.serialize_entry("fields", json)?,
            None => map.serialize_entry("fields", fields)?,
        }
        write_optional(&mut map, "score", score)?;
        write_optional(&mut map, "distance", distance)?;
        write_optional(&mut map, "highlights", highlights)?;
        write_optional(&mut map, "snippets", snippets)?;
        write_optional(&mut map, "path", path)?;
        write_optional(&mut map, "tenant", tenant)?;
        map.end()
    }
}

/// An edge in a result.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ResultEdge {
    pub source: String,
    pub label: String,
    pub target: String,
    #[schema(value_type = Object)]
    #[serde(deserialize_with = "crate::deserialize_verbatim")]
    pub fields: Fields,
}

/// One group of a `count`, which has `value`, or of an `aggregate`, which has `key` and `metrics`.
#[derive(Clone, Debug, Default, PartialEq, Deserialize, ToSchema)]
pub struct ResultGroup {
    #[serde(default, deserialize_with = "crate::deserialize_verbatim")]
    pub value: Value,
    /// One scalar for each field of `group_by`.
    pub key: Option<Vec<Value>>,
    pub count: u64,
    pub metrics: Option<BTreeMap<String, Value>>,
}

impl Serialize for ResultGroup {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        match &self.key {
            Some(key) => map.serialize_entry("key", key)?,
            None => map.serialize_entry("value", &self.value)?,
        }
        map.serialize_entry("count", &self.count)?;
        self.metrics.iter().try_for_each(|metrics| map.serialize_entry("metrics", metrics))?;
        map.end()
    }
}
