//! The `aggregate` query.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    ApiError, Filter, ID_FIELD, Validate, check_id, check_limit,
    limits::{MAX_GROUP_FIELD_COUNT, MAX_METRIC_COUNT},
    reject_null,
};

/// Groups the matching rows and computes metrics of each group, in pages.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AggregateQuery {
    #[serde(default, deserialize_with = "reject_null", skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub filter: Option<Filter>,
    /// Without any, all matching rows form one group.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub group_by: Vec<GroupField>,
    /// By the names that the result gives them.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub metrics: BTreeMap<String, AggregateMetric>,
    /// The most groups to return.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<usize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cursor: Option<String>,
}

/// One component of a group's key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(
    untagged,
    expecting = "expected a field name, or an object with `field` and an `interval` of hour, day, week, month or year"
)]
pub enum GroupField {
    Value(String),
    Interval(IntervalField),
}

/// Groups timestamps by the start of their interval.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct IntervalField {
    pub field: String,
    pub interval: Interval,
}

/// A period of the calendar in UTC. A week starts on Monday.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Interval {
    Hour,
    Day,
    Week,
    Month,
    Year,
}

/// A function of the values that the rows of a group have in one field.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AggregateMetric {
    Sum(String),
    Avg(String),
    Min(String),
    Max(String),
    /// The number of distinct values.
    Distinct(String),
}

impl GroupField {
    pub fn get_path(&self) -> &String {
        let (Self::Value(field) | Self::Interval(IntervalField { field, .. })) = self;
        field
    }
}

impl AggregateMetric {
    pub fn get_path(&self) -> &String {
        let (Self::Sum(path)
        | Self::Avg(path)
        | Self::Min(path)
        | Self::Max(path)
        | Self::Distinct(path)) = self;
        path
    }
}

impl AggregateQuery {
    /// Returns each field that the query reads outside its filter, with the key that names it.
    pub(crate) fn list_paths(&self) -> Vec<(&'static str, &String)> {
        let group_paths = self.group_by.iter().map(|field| ("group_by", field.get_path()));
        group_paths
            .chain(self.metrics.values().map(|metric| ("metrics", metric.get_path())))
            .collect()
    }
}

impl Validate for AggregateQuery {
    fn validate(&self) -> Result<(), ApiError> {
        check_limit("the count of group_by", self.group_by.len(), MAX_GROUP_FIELD_COUNT)?;
        check_limit("the count of metrics", self.metrics.len(), MAX_METRIC_COUNT)?;
        self.metrics.keys().try_for_each(|name| check_id("the name of a metric", name))?;
        match self.list_paths().iter().find(|(_, path)| *path == ID_FIELD) {
            Some((key, _)) => Err(ApiError::invalid_request(format!(
                "{key}: an aggregate cannot use $id; each group has the `count` of its rows"
            ))),
            None => Ok(()),
        }
    }
}
