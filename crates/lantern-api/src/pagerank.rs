//! The `pagerank` query.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Direction, Filter, NodeSet, reject_null};

/// The probability that a walk follows an edge instead of returning to a start.
pub const PAGERANK_DAMPING: f64 = 0.85;
/// The smallest `max_error`, which is well above the rounding errors of the scores.
pub const MIN_PAGERANK_ERROR: f64 = 1e-9;

/// Ranks rows by their personalized PageRank.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PageRankQuery {
    /// The rows at which walks start, all with the same probability.
    pub start: NodeSet,
    #[serde(default)]
    pub direction: Direction,
    #[serde(default, deserialize_with = "reject_null", skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub label: Option<String>,
    /// A condition on the fields of each edge.
    #[serde(default, deserialize_with = "reject_null", skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub edge_filter: Option<Filter>,
    /// The field with each edge's weight. An edge without a number there has the weight 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub weight: Option<String>,
    /// A condition on the returned rows. Walks also pass through the others.
    #[serde(default, deserialize_with = "reject_null", skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub filter: Option<Filter>,
    /// Continues until the result's `error_bound` is at most this.
    #[serde(skip_serializing_if = "Option::is_none", serialize_with = "crate::serialize_finite")]
    pub max_error: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<usize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub select: Option<Vec<String>>,
}
