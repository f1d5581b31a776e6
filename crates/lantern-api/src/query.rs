//! The query request.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use utoipa::{
    ToSchema,
    openapi::{ArrayBuilder, ObjectBuilder, OneOfBuilder, RefOr, Schema, Type},
};

use crate::{
    AggregateQuery, Boost, Diversify, Filter, PageRankQuery, Position, SnippetOptions,
    VectorEncoding, is_default, reject_null,
};

/// The default `limit` of `search`.
pub const DEFAULT_SEARCH_LIMIT: usize = 10;
/// The default `limit` of every other query type.
pub const DEFAULT_LIMIT: usize = 1000;
/// The default `candidates` of each side of a hybrid search.
pub const DEFAULT_CANDIDATE_COUNT: usize = 100;
/// The default `timeout_ms`.
pub const DEFAULT_TIMEOUT_MS: u64 = 10_000;

/// Queries that run at one log position.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct QueryRequest {
    /// Reads at this position or later, without a bucket round trip.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_position: Option<Position>,
    /// While the owner cannot prove that its state is current, as in an outage of the bucket, it
    /// answers from its newest confirmed state and sets `stale`. `min_position` still holds.
    #[serde(default, skip_serializing_if = "is_default")]
    pub allow_stale: bool,
    /// Reads this position, which must be pinned or within the retention.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub at_position: Option<Position>,
    /// Reads the position that the tenant had at this RFC 3339 time, within the retention.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub at_time: Option<String>,
    /// Hides the rows that fail it, and their edges, from every query.
    #[serde(default, deserialize_with = "reject_null", skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub filter: Option<Filter>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub vector_encoding: VectorEncoding,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timeout_ms: Option<u64>,
    /// Whether the reply says what the request has cost.
    #[serde(default, skip_serializing_if = "is_default")]
    pub explain: bool,
    pub queries: Vec<Query>,
}

impl QueryRequest {
    /// Returns whether `at_position` or `at_time` selects the position.
    pub fn has_fixed_position(&self) -> bool {
        self.at_position.is_some() || self.at_time.is_some()
    }

    /// Returns whether a search has an `offset`.
    pub fn has_paged_search(&self) -> bool {
        (self.queries.iter())
            .any(|query| matches!(query, Query::Search(SearchQuery { offset: Some(_), .. })))
    }

    /// Returns `timeout_ms` or its default.
    pub fn get_timeout(&self) -> std::time::Duration {
        std::time::Duration::from_millis(self.timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS))
    }
}

define_tagged_enum! {
    /// One query of a request.
    Query, "type", {
        "get" => Get(GetQuery),
        "search" => Search(SearchQuery),
        "scan" => Scan(ScanQuery),
        "count" => Count(CountQuery),
        "aggregate" => Aggregate(AggregateQuery),
        "edges" => Edges(EdgesQuery),
        "traverse" => Traverse(TraverseQuery),
        "pagerank" => PageRank(PageRankQuery),
    }
}

impl Query {
    /// Returns `limit`, or its default for this type. `get` defaults to all of its ids.
    pub fn get_limit(&self) -> usize {
        match self {
            Self::Get(query) => query.limit.unwrap_or(query.ids.len().max(1)),
            Self::Search(query) => query.limit.unwrap_or(DEFAULT_SEARCH_LIMIT),
            Self::Scan(ScanQuery { limit, .. })
            | Self::Count(CountQuery { limit, .. })
            | Self::Aggregate(AggregateQuery { limit, .. })
            | Self::Edges(EdgesQuery { limit, .. })
            | Self::PageRank(PageRankQuery { limit, .. })
            | Self::Traverse(TraverseQuery { limit, .. }) => limit.unwrap_or(DEFAULT_LIMIT),
        }
    }

    /// Returns the value of `type`.
    pub fn get_type_name(&self) -> &'static str {
        match self {
            Self::Get(_) => "get",
            Self::Search(_) => "search",
            Self::Scan(_) => "scan",
            Self::Count(_) => "count",
            Self::Aggregate(_) => "aggregate",
            Self::Edges(_) => "edges",
            Self::Traverse(_) => "traverse",
            Self::PageRank(_) => "pagerank",
        }
    }

    /// Returns the `cursor` key, if this type of query has one.
    pub fn get_cursor_mut(&mut self) -> Option<&mut Option<String>> {
        match self {
            Self::Scan(ScanQuery { cursor, .. })
            | Self::Edges(EdgesQuery { cursor, .. })
            | Self::Aggregate(AggregateQuery { cursor, .. }) => Some(cursor),
            Self::Get(_)
            | Self::Search(_)
            | Self::Count(_)
            | Self::Traverse(_)
            | Self::PageRank(_) => None,
        }
    }

    /// Returns the cursor of a `scan`, `edges` or `aggregate` query.
    pub fn get_cursor(&self) -> Option<&str> {
        match self {
            Self::Scan(ScanQuery { cursor, .. })
            | Self::Edges(EdgesQuery { cursor, .. })
            | Self::Aggregate(AggregateQuery { cursor, .. }) => cursor.as_deref(),
            _ => None,
        }
    }
}

/// Reads rows by id.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct GetQuery {
    pub ids: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<usize>,
    /// The fields to return: by default all but vectors, and all with `"*"`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub select: Option<Vec<String>>,
}

/// Ranks rows by vector distance, by BM25, or by the reciprocal rank fusion of both.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SearchQuery {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vector: Option<VectorQuery>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub text: Option<TextQuery>,
    #[serde(default, deserialize_with = "reject_null", skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub filter: Option<Filter>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<usize>,
    /// The rows to skip. With any value, 0 included, the snapshot is kept for the other pages.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub offset: Option<usize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit_per: Option<LimitPer>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(serialize_with = "crate::boost::serialize_boosts")]
    #[serde(deserialize_with = "crate::boost::deserialize_boosts")]
    #[schema(schema_with = crate::boost::describe_boosts)]
    pub boost: Vec<Boost>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub diversify: Option<Diversify>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub snippets: Option<SnippetOptions>,
    /// The text fields whose matches are returned as code point ranges.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub highlight: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub select: Option<Vec<String>>,
}

/// The vector side of a search. It has either `value` or `id`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VectorQuery {
    pub field: String,
    /// An array of numbers, or a base64 string of little-endian f32 values.
    #[serde(default, skip_serializing_if = "Value::is_null")]
    #[schema(schema_with = describe_vector)]
    #[serde(deserialize_with = "crate::deserialize_verbatim")]
    pub value: Value,
    /// Searches by the vector of this row, and leaves the row out.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub id: Option<String>,
    /// Whether every vector is compared, instead of using the index.
    #[serde(default, skip_serializing_if = "is_default")]
    pub exact: bool,
    /// This side finds no row at a greater distance.
    #[serde(skip_serializing_if = "Option::is_none", serialize_with = "crate::serialize_finite")]
    pub max_distance: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none", serialize_with = "crate::serialize_finite")]
    pub weight: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub candidates: Option<usize>,
}

fn describe_vector() -> OneOfBuilder {
    OneOfBuilder::new()
        .description(Some("An array of numbers, or a base64 string of little-endian f32 values."))
        .item(ArrayBuilder::new().items(ObjectBuilder::new().schema_type(Type::Number)))
        .item(ObjectBuilder::new().schema_type(Type::String))
}

/// The full-text side of a search. It has either `field` or `fields`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TextQuery {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub field: Option<String>,
    /// The weight of each field in the sum of BM25 scores.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fields: Option<BTreeMap<String, f64>>,
    pub query: String,
    #[serde(default, rename = "match", skip_serializing_if = "is_default")]
    pub match_mode: MatchMode,
    /// The last word also matches the words that start with it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub prefix: bool,
    /// A word also matches those one edit away from 5 characters on, and two from 9.
    #[serde(default, skip_serializing_if = "is_default")]
    pub fuzzy: bool,
    /// This side finds no row with a lower BM25 score.
    #[serde(skip_serializing_if = "Option::is_none", serialize_with = "crate::serialize_finite")]
    pub min_score: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none", serialize_with = "crate::serialize_finite")]
    pub weight: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub candidates: Option<usize>,
}

impl TextQuery {
    pub fn has_patterns(&self) -> bool {
        self.prefix || self.fuzzy
    }

    /// Returns the searched fields in name order, each with its weight.
    pub fn get_weighted_fields(&self) -> Vec<(&str, f64)> {
        let weighted = self.fields.iter().flatten().map(|(name, weight)| (name.as_str(), *weight));
        self.field.iter().map(|name| (name.as_str(), 1.0)).chain(weighted).collect()
    }
}

/// Which rows a text query matches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MatchMode {
    #[default]
    Any,
    All,
    Phrase,
}

/// Caps the rows that share a value of `field`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LimitPer {
    pub field: String,
    pub limit: usize,
}

/// Reads matching rows in order, in pages.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ScanQuery {
    #[serde(default, deserialize_with = "reject_null", skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub filter: Option<Filter>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub order_by: Option<OrderBy>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<usize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cursor: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub select: Option<Vec<String>>,
}

/// The order of rows or edges.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OrderBy {
    pub field: String,
    #[serde(default)]
    pub direction: SortDirection,
}

/// Ascending or descending.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub enum SortDirection {
    #[default]
    #[serde(rename = "asc")]
    Ascending,
    #[serde(rename = "desc")]
    Descending,
}

/// Counts matching rows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CountQuery {
    #[serde(default, deserialize_with = "reject_null", skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub filter: Option<Filter>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub group_by: Option<String>,
    /// The most groups to return.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<usize>,
}

/// Reads matching edges, in pages.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EdgesQuery {
    #[serde(default, deserialize_with = "reject_null", skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub source: Option<NodeSet>,
    #[serde(default, deserialize_with = "reject_null", skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub target: Option<NodeSet>,
    #[serde(default, deserialize_with = "reject_null", skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub label: Option<String>,
    /// A condition on the fields of each edge.
    #[serde(default, deserialize_with = "reject_null", skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub edge_filter: Option<Filter>,
    /// Orders the edges by one of their fields.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub order_by: Option<OrderBy>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<usize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cursor: Option<String>,
}

/// Follows edges and returns the rows at the end of the steps.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TraverseQuery {
    pub start: NodeSet,
    pub steps: Vec<TraversalStep>,
    /// The only rows to return.
    #[serde(default, deserialize_with = "reject_null", skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub target: Option<NodeSet>,
    /// Whether the result also has the edges that the steps followed.
    #[serde(default, skip_serializing_if = "is_default")]
    pub edges: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<usize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub select: Option<Vec<String>>,
}

/// One step of a traversal.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TraversalStep {
    #[serde(default)]
    pub direction: Direction,
    #[serde(default, deserialize_with = "reject_null", skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub label: Option<String>,
    /// A condition on the fields of each edge.
    #[serde(default, deserialize_with = "reject_null", skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub edge_filter: Option<Filter>,
    /// A condition on each row that the step enters.
    #[serde(default, deserialize_with = "reject_null", skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub filter: Option<Filter>,
    /// Repeats the step 1 to this many times; the default is 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_depth: Option<usize>,
}

/// The edges that a step follows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    #[default]
    Out,
    In,
    Both,
}

/// Graph nodes: an id, a list of ids, `{"ids": [...]}` or `{"query": index}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "crate::Verbatim<Value>", rename_all = "snake_case")]
pub enum NodeSet {
    Ids(Vec<String>),
    /// The rows of an earlier query of the same request.
    Query(usize),
}

impl TryFrom<crate::Verbatim<Value>> for NodeSet {
    type Error = String;

    fn try_from(crate::Verbatim(value): crate::Verbatim<Value>) -> Result<Self, String> {
        let parse_ids = |ids| Vec::deserialize(ids).map(Self::Ids);
        let result = match &value {
            Value::String(id) => Some(Ok(Self::Ids(vec![id.clone()]))),
            Value::Array(_) => Some(parse_ids(&value)),
            Value::Object(entries) if entries.len() == 1 => (entries.get("ids").map(parse_ids))
                .or(entries.get("query").map(|index| usize::deserialize(index).map(Self::Query))),
            _ => None,
        };
        result.and_then(Result::ok).ok_or_else(|| {
            let expected = json!([{"ids": ["id"]}, {"query": 0}]);
            format!("expected an id, a list of ids or one of {expected}, found {value}")
        })
    }
}

impl utoipa::PartialSchema for NodeSet {
    fn schema() -> RefOr<Schema> {
        let create_scalar = |scalar_type: Type| ObjectBuilder::new().schema_type(scalar_type);
        let create_list = || ArrayBuilder::new().items(create_scalar(Type::String));
        let index = create_scalar(Type::Integer).minimum(Some(0));
        OneOfBuilder::new()
            .item(create_scalar(Type::String))
            .item(create_list())
            .item(ObjectBuilder::new().property("ids", create_list()).required("ids"))
            .item(ObjectBuilder::new().property("query", index).required("query"))
            .into()
    }
}

impl ToSchema for NodeSet {}
