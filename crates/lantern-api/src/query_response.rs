//! The reply to a query request.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize, Serializer, ser::SerializeMap};
use serde_json::Value;
use utoipa::ToSchema;

use crate::{Explanation, Fields, Position, Snippet, is_default};

/// One result for each query, all at `position`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QueryResponse {
    pub position: Position,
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
    /// Continues a `scan`, `edges` or `aggregate` query at the same position.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next_cursor: Option<String>,
    /// Whether a limit cut short a result that has no cursor.
    #[serde(default, skip_serializing_if = "is_default")]
    pub truncated: bool,
}

/// A row in a result.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ResultRow {
    pub id: String,
    /// The position of the row's last write.
    pub version: Position,
    #[schema(value_type = Object)]
    #[serde(deserialize_with = "crate::deserialize_verbatim")]
    pub fields: Fields,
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
