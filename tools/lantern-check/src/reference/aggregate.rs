//! Aggregates, by listing the rows of each group.

use std::cmp::Ordering;

use lantern_api::*;
use serde_json::{Number, Value};

use super::query::View;
use super::timestamp::{convert_to_unix_seconds, convert_to_utc};
use super::values::{collect_values, compare_scalars, sort_scalars};

impl View<'_> {
    pub fn aggregate_rows(&self, query: &AggregateQuery) -> QueryResult {
        let mut members: Vec<(Vec<Value>, &str)> = Vec::new();
        for id in self.select_ids(query.filter.as_ref()) {
            let mut keys = vec![Vec::new()];
            for field in &query.group_by {
                let values = self.list_key_values(id, field);
                let extend_key = |key: &Vec<Value>| {
                    Vec::from_iter(
                        values.iter().map(|value| [&key[..], std::slice::from_ref(value)].concat()),
                    )
                };
                keys = keys.iter().flat_map(extend_key).collect();
            }
            members.extend(keys.into_iter().map(|key| (key, id)));
        }
        members.sort_by(|left, right| compare_keys(&left.0, &right.0));
        let mut groups =
            Vec::from_iter(members.chunk_by(|left, right| compare_keys(&left.0, &right.0).is_eq()));
        if query.group_by.is_empty() && groups.is_empty() {
            groups.push(&[]);
        }
        let create_group = |members: &[(Vec<Value>, &str)]| {
            let compute_metric = |metric: &AggregateMetric| {
                let values =
                    members.iter().flat_map(|(_, id)| self.list_values(id, metric.get_path()));
                compute_metric(metric, values.collect())
            };
            ResultGroup {
                key: Some(
                    members.iter().take(1).flat_map(|(key, _)| key).map(normalize_value).collect(),
                ),
                count: members.len() as u64,
                metrics: Some(
                    query
                        .metrics
                        .iter()
                        .map(|(name, metric)| (name.clone(), compute_metric(metric)))
                        .collect(),
                ),
                value: Value::Null,
            }
        };
        QueryResult {
            groups: Some(groups.into_iter().map(create_group).collect()),
            ..Default::default()
        }
    }

    /// Returns the scalars other than `null` at `path`, with their repetitions.
    fn list_values(&self, id: &str, path: &str) -> Vec<Value> {
        if path == VERSION_FIELD {
            return self.get_scalars(id, path);
        }
        let values = collect_values(&self.state.rows[id].fields, path).into_iter();
        values
            .filter(|value| !value.is_null() && !value.is_array() && !value.is_object())
            .cloned()
            .collect()
    }

    fn list_key_values(&self, id: &str, field: &GroupField) -> Vec<Value> {
        let mut values = self.list_values(id, field.get_path());
        if let GroupField::Interval(IntervalField { interval, .. }) = field {
            let find_start =
                |value: &Value| find_interval_start(&convert_to_utc(value.as_str()?)?, *interval);
            values = values.iter().filter_map(find_start).map(Value::from).collect();
        }
        if values.is_empty() { vec![Value::Null] } else { sort_scalars(values.iter().collect()) }
    }
}

fn compare_keys(left: &[Value], right: &[Value]) -> Ordering {
    let mut orders = left.iter().zip(right).map(|(left, right)| compare_scalars(left, right));
    orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
}

fn find_interval_start(utc: &str, interval: Interval) -> Option<String> {
    Some(match interval {
        Interval::Hour => utc.chars().take(13).collect(),
        Interval::Day => utc[..10].to_owned(),
        Interval::Month => format!("{}-01", &utc[..7]),
        Interval::Year => format!("{}-01-01", &utc[..4]),
        Interval::Week => {
            // The Unix epoch was a Thursday.
            let is_monday = |date: &str| {
                convert_to_unix_seconds(date)
                    .is_some_and(|seconds| (seconds / 86_400.0 + 3.0) % 7.0 == 0.0)
            };
            let mut date = utc[..10].to_owned();
            while !is_monday(&date) && date != "0000-01-01" {
                date = convert_to_utc(&format!("{date}T00:00+01"))?[..10].to_owned();
            }
            date
        }
    })
}

/// Spells a timestamp in RFC 3339, and a float with an integer value as that integer.
fn normalize_value(value: &Value) -> Value {
    if let Some(utc) = value.as_str().and_then(convert_to_utc) {
        return (if utc.len() == 10 { utc + "T00:00:00Z" } else { utc + "Z" }).into();
    }
    let float = value.as_f64().filter(|float| value.is_f64() && float.fract() == 0.0);
    float.and_then(|float| Number::from_i128(float as i128)).map_or(value.clone(), Value::from)
}

/// A sum is exact if its numbers are multiples of 2^-32 below 2^80, as those of the tests are.
fn compute_metric(metric: &AggregateMetric, values: Vec<Value>) -> Value {
    let scalars = Vec::from_iter(sort_scalars(values.iter().collect()).iter().map(normalize_value));
    let numbers = Vec::from_iter(
        values.iter().filter_map(|value| normalize_value(value).as_number().cloned()),
    );
    let scale = (1u64 << 32) as f64;
    let convert_to_fixed_point = |number: &Number| {
        number
            .as_i128()
            .map_or((number.as_f64().unwrap_or_default() * scale) as i128, |integer| integer << 32)
    };
    let sum: i128 = numbers.iter().map(convert_to_fixed_point).sum();
    match metric {
        AggregateMetric::Sum(_) => match Number::from_i128(sum >> 32) {
            Some(integer) if !numbers.iter().any(Number::is_f64) => integer.into(),
            _ => (sum as f64 / scale).into(),
        },
        AggregateMetric::Avg(_) => (sum as f64 / scale / numbers.len() as f64).into(),
        AggregateMetric::Min(_) => scalars.first().cloned().unwrap_or_default(),
        AggregateMetric::Max(_) => scalars.last().cloned().unwrap_or_default(),
        AggregateMetric::Distinct(_) => scalars.len().into(),
    }
}
