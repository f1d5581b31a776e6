//! The `aggregate` query.
//!
//! It works on one part at a time and reads the attribute index, which lists the rows of each value.
//! A walk over each field of `group_by` gives every matching row its groups. A walk over each field
//! of `metrics` then adds every value to the groups of its rows. So the cost is one step for each
//! distinct value and for each row, and rows are read only for what the index does not have.
//!
//! No result depends on the order in which values are added, and so none depends on how the rows are
//! divided among parts. Each page computes all groups again, on the snapshot of its cursor.

mod exact_sum;
mod groups;
mod statistics;
mod values;

use std::collections::BTreeMap;

use lantern_api::{AggregateQuery, ApiError, QueryResult, ResultGroup};
use lantern_index::attribute::encode_exact_value;
use lantern_scheduler::yield_after_steps;
use serde_json::Value;

use self::groups::GroupTable;
use self::statistics::FieldStatistics;
use self::values::{PartRows, decode_result_value};
use crate::cursor::{CursorScope, reject_cursor};
use crate::execution::Execution;
use crate::page::{ItemSize, Page};

pub(crate) async fn run_aggregate(
    execution: &Execution<'_>,
    query: &AggregateQuery,
    scope: CursorScope<'_>,
    mut page: Page<'_>,
) -> Result<QueryResult, ApiError> {
    let previous_key = scope.decode_key()?.map(|[json]| parse_cursor_key(&json)).transpose()?;
    let allowed = execution.find_allowed_rows(query.filter.as_ref()).await?;
    let mut table = GroupTable::new(&query.group_by, execution.budget)?;
    let mut fields = BTreeMap::new();
    for metric in query.metrics.values() {
        let field =
            fields.entry(metric.get_path()).or_insert(FieldStatistics::new(execution.budget)?);
        field.add_metric(metric);
    }
    for (part_index, rows) in allowed.parts.iter().enumerate().filter(|(_, rows)| !rows.is_clear())
    {
        let part = PartRows { execution, part_index, rows };
        let row_groups = table.add_part(part).await?;
        for (path, statistics) in &mut fields {
            statistics.add_part(part, path, &row_groups, table.count_groups()).await?;
        }
    }

    let (mut groups, mut next_cursor) = (Vec::<ResultGroup>::new(), None);
    // One more group shows whether there is another page.
    for (key, group) in table.list_first_groups(previous_key.as_deref(), page.limit + 1).await {
        yield_after_steps().await;
        let key: Vec<Value> = key.into_iter().map(decode_result_value).collect::<Result<_, _>>()?;
        let mut metrics = BTreeMap::new();
        for (name, metric) in &query.metrics {
            let value = fields[metric.get_path()].compute_metric(metric, group);
            metrics.insert(
                name.clone(),
                value.map_err(|error| error.with_location(format_args!("metrics.{name}")))?,
            );
        }
        let mut size = ItemSize::for_text("");
        size.add_json(&serde_json::to_vec(&(&key, &metrics)).expect("the names are strings"));
        if !page.admit_item(size)? {
            let last_key = serde_json::json!(groups.last().map(|group| &group.key)).to_string();
            next_cursor =
                Some(scope.encode_cursor(execution.snapshot.get_position(), &[&last_key]));
            break;
        }
        let (key, metrics) = (Some(key), Some(metrics));
        groups.push(ResultGroup {
            key,
            metrics,
            count: table.count_rows(group),
            value: Value::Null,
        });
    }
    Ok(QueryResult { groups: Some(groups), next_cursor, ..QueryResult::default() })
}

fn parse_cursor_key(json: &str) -> Result<Vec<Vec<u8>>, ApiError> {
    let values = serde_json::from_str::<Vec<Value>>(json).ok();
    (values.and_then(|values| values.iter().map(encode_exact_value).collect()))
        .ok_or_else(|| reject_cursor("its key is not a list of scalars"))
}
