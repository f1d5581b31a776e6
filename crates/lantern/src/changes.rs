//! `lantern changes`: reads the change feed backwards, in windows of positions, and prints counts.

use std::{
    io::{self, Write},
    time::SystemTime,
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use indicatif::ProgressBar;
use lantern_api::{
    ChangeOperation, ChangesRequest, CountQuery, ErrorCode, Operation, Position, Query,
    QueryRequest, SchemaOperation, VectorEncoding, format_time_ms, parse_time_ms,
};
use lantern_client::{Error, TenantClient};
use serde::{Deserialize, Serialize};

use crate::{
    deleted_rows::{DeletedRows, RowTracker, filter_existing_ids},
    output::{print_json, print_table},
};

const MAX_WINDOW_SIZE: u64 = 1000;

/// The feed holds whole rows, so a search without `--since` ends after this many positions.
const DEFAULT_SCAN_LENGTH: u64 = 100_000;

#[derive(Args)]
pub struct ChangesArguments {
    /// List only changes that delete rows, drop a field or may delete edges; with a value, at least that many rows
    #[arg(long, value_name = "MIN_ROWS", num_args = 0..=1, default_missing_value = "1")]
    deletions: Option<usize>,
    /// Search back to this RFC 3339 time, or to an age such as 2h [default: 100,000 positions]
    #[arg(long, value_name = "TIME", value_parser = parse_time_or_age)]
    since: Option<u64>,
    /// Start the search at this time or age [default: now]
    #[arg(long, value_name = "TIME", value_parser = parse_time_or_age)]
    until: Option<u64>,
    /// The most changes to list
    #[arg(long, value_name = "COUNT", default_value_t = 20)]
    limit: usize,
    /// Print JSON instead of a table
    #[arg(long)]
    json: bool,
}

/// Returns a Unix time in milliseconds.
fn parse_time_or_age(text: &str) -> Result<u64> {
    match humantime::parse_duration(text) {
        Ok(age) => Ok(SystemTime::UNIX_EPOCH.elapsed()?.saturating_sub(age).as_millis() as u64),
        Err(_) => parse_time_ms("the time", text)
            .context("expected a time such as 2027-01-31T09:30:00Z, or an age such as 2h"),
    }
}

/// The parts of [`lantern_api::ChangePage`] that a summary needs. It omits the filters, since the
/// parser may reject one that an earlier version accepted.
#[derive(Deserialize)]
struct PartialChangePage {
    changes: Vec<PartialChange>,
    position: Position,
}

#[derive(Deserialize)]
struct PartialChange {
    position: Position,
    time: String,
    request_id: Option<String>,
    operations: Vec<ChangeOperation>,
    resolutions: Option<Vec<PartialResolution>>,
}

#[derive(Deserialize)]
struct PartialResolution {
    operation: OperationTag,
    start: usize,
    end: usize,
}

#[derive(Deserialize)]
struct OperationTag {
    op: String,
}

#[derive(Default, Serialize)]
struct ChangeSummary {
    position: u64,
    /// Absent for a restore that the feed cannot describe.
    time: Option<String>,
    request_id: Option<String>,
    /// An upper bound until [`verify_deleted_rows`].
    deleted_row_count: usize,
    #[serde(skip)]
    deleted_rows: DeletedRows,
    upserted_row_count: usize,
    patched_row_count: usize,
    /// The feed does not record how many edges a deletion matched.
    may_delete_edges: bool,
    upserted_edge_count: usize,
    dropped_field_count: usize,
    schema_change_count: usize,
}

impl ChangeSummary {
    fn new(
        PartialChange { position, time, request_id, operations, resolutions }: PartialChange,
        tracker: &mut RowTracker,
    ) -> Self {
        use ChangeOperation::{Data, Schema};
        let mut summary =
            Self { position: position.0, time: Some(time), request_id, ..Self::default() };
        let matched_ranges = (resolutions.iter().flatten())
            .filter(|resolution| resolution.operation.op == "delete_where")
            .map(|resolution| resolution.start..resolution.end);
        let rows = tracker.apply_change(position, &operations, &Vec::from_iter(matched_ranges));
        summary.deleted_row_count = rows.verified_count + rows.unverified_ids.len();
        summary.deleted_rows = rows;
        for operation in operations {
            *match operation {
                Data(Operation::Delete(_) | Operation::DeleteWhere(_)) => continue,
                Data(Operation::Upsert(_)) => &mut summary.upserted_row_count,
                Data(Operation::Patch(_) | Operation::PatchWhere(_)) => {
                    &mut summary.patched_row_count
                }
                Data(Operation::DeleteEdges(_)) => {
                    summary.may_delete_edges = true;
                    continue;
                }
                Data(Operation::UpsertEdge(_)) => &mut summary.upserted_edge_count,
                Schema(SchemaOperation::DropField { .. }) => &mut summary.dropped_field_count,
                Schema(SchemaOperation::PutSchema { .. }) => &mut summary.schema_change_count,
            } += 1;
        }
        summary
    }

    /// A dropped field and a replaced state have no row count, and count as one.
    fn count_deletions(&self) -> usize {
        let has_other_deletion = self.time.is_none() || self.dropped_field_count > 0;
        self.deleted_row_count.max(has_other_deletion.into())
    }

    /// Returns whether `--deletions` selects this change. A possible deletion of edges counts as one,
    /// and a replaced state may have deleted any number of rows.
    fn has_deletions(&self, min_count: Option<usize>) -> bool {
        self.time.is_none()
            || Some(self.count_deletions().max(self.may_delete_edges.into())) >= min_count
    }

    fn format_cells(&self) -> Vec<String> {
        let counts = [
            ("rows deleted", self.deleted_row_count),
            ("fields dropped", self.dropped_field_count),
            ("rows upserted", self.upserted_row_count),
            ("rows patched", self.patched_row_count),
            ("edges upserted", self.upserted_edge_count),
            ("schema changes", self.schema_change_count),
        ];
        let counts = counts.iter().filter(|(_, count)| *count > 0);
        let operations = match self.time {
            Some(_) => {
                let counts = counts.map(|(label, count)| format!("{label}: {count}"));
                let edges = self.may_delete_edges.then(|| "may have deleted edges".to_owned());
                Vec::from_iter(counts.chain(edges)).join(", ")
            }
            None => "a restore replaced the whole state".to_owned(),
        };
        let [time, request_id] =
            [&self.time, &self.request_id].map(|text| text.clone().unwrap_or_default());
        vec![self.position.to_string(), time, operations, request_id]
    }
}

/// Makes the `deleted_row_count` of `changes` exact. They must have one `base_position`.
async fn verify_deleted_rows(
    tenant: &TenantClient,
    changes: &mut [ChangeSummary],
) -> Result<(), Error> {
    let ids = changes.iter().flat_map(|change| change.deleted_rows.unverified_ids.clone());
    let position = changes[0].deleted_rows.base_position;
    let existing_ids = filter_existing_ids(tenant, &Vec::from_iter(ids), position).await?;
    for ChangeSummary { deleted_row_count, deleted_rows, .. } in changes {
        let ids = deleted_rows.unverified_ids.iter().filter(|id| existing_ids.contains(*id));
        *deleted_row_count = deleted_rows.verified_count + ids.count();
    }
    Ok(())
}

/// Returns the changes after the position `after`, up to `end`.
async fn read_window(
    tenant: &TenantClient,
    mut after: u64,
    end: u64,
) -> Result<Vec<ChangeSummary>, Error> {
    let (mut changes, mut tracker) = (Vec::new(), RowTracker::new(Position(after)));
    while after < end {
        let request = ChangesRequest {
            after: Position(after),
            limit: (end - after) as usize,
            vector_encoding: VectorEncoding::Base64,
            ..Default::default()
        };
        match tenant.get_changes_as::<PartialChangePage>(request).await {
            Ok(page) => {
                after = if page.changes.is_empty() { end } else { page.position.0 };
                changes.extend(
                    page.changes.into_iter().map(|change| ChangeSummary::new(change, &mut tracker)),
                );
            }
            Err(Error::Api(error)) => {
                after = error
                    .details
                    .get("resume_position")
                    .and_then(|position| position.as_u64())
                    .ok_or(error)?;
                tracker = RowTracker::new(Position(after));
                changes.push(ChangeSummary { position: after, ..Default::default() });
            }
            Err(error) => return Err(error),
        }
    }
    changes.retain(|change| change.position <= end);
    Ok(changes)
}

async fn find_position(tenant: &TenantClient, time_ms: u64) -> Result<u64, Error> {
    let (at_time, queries) =
        (Some(format_time_ms(time_ms)), vec![Query::Count(CountQuery::default())]);
    Ok(tenant.query(QueryRequest { at_time, queries, ..Default::default() }).await?.position.0)
}

/// Returns the position after which the search ends, and the one at which it starts.
async fn find_search_range(
    tenant: &TenantClient,
    arguments: &ChangesArguments,
) -> Result<(u64, u64)> {
    let history = tenant.get_history().await?;
    let earliest_time = history.earliest_time.with_context(|| {
        format!(
            "tenant {} keeps no history; `lantern settings --retention 7d` starts one",
            tenant.get_name()
        )
    })?;
    let end = match arguments.until {
        Some(time_ms) => find_position(tenant, time_ms).await?,
        None => history.position.0,
    };
    let start = match arguments.since {
        Some(time_ms) if time_ms > parse_time_ms("earliest_time", &earliest_time)? => {
            // The search excludes `start`, and must include the changes at `time_ms`.
            match find_position(tenant, time_ms - 1).await {
                // The time is ambiguous, and the search needs only a lower bound.
                Err(Error::Api(error)) => (error.details.get("min_position"))
                    .and_then(|position| position.as_u64())
                    .ok_or(Error::Api(error))?,
                result => result?,
            }
        }
        Some(_) => 0,
        None => end.saturating_sub(DEFAULT_SCAN_LENGTH),
    };
    Ok((start.max(history.earliest_position.0), end))
}

pub async fn print_changes(
    tenant: TenantClient,
    arguments: ChangesArguments,
    flags: &str,
) -> Result<()> {
    let ChangesArguments { deletions, since, until, limit, json } = arguments;
    ensure!(until.is_none() || since <= until, "--since is later than --until");
    let (mut min_start, end) = find_search_range(&tenant, &arguments).await?;
    let progress = ProgressBar::new(end.saturating_sub(min_start));
    let (mut changes, mut start, mut window_size) =
        (Vec::new(), end, MAX_WINDOW_SIZE.min(limit as u64));
    while start > min_start && changes.len() < limit {
        let after = min_start.max(start.saturating_sub(window_size));
        let search_window = async {
            let mut window = read_window(&tenant, after, start).await?;
            window.retain(|change| change.has_deletions(deletions));
            window.reverse();
            for group in window.chunk_by_mut(|left, right| {
                left.deleted_rows.base_position == right.deleted_rows.base_position
            }) {
                if changes.len() < limit {
                    verify_deleted_rows(&tenant, group).await?;
                }
                for change in group.iter_mut().map(std::mem::take) {
                    if changes.len() == limit {
                        return Ok(change.position);
                    }
                    start = change.position - 1;
                    changes.extend(change.has_deletions(deletions).then_some(change));
                }
            }
            Ok::<_, Error>(after)
        };
        match search_window.await {
            // `after` has expired during the search, but later positions of its window may be retained.
            Err(error) if error.get_code() == Some(ErrorCode::SnapshotExpired) => {
                (min_start, window_size) = (after + 1, (start - after).div_ceil(2));
            }
            result => (start, window_size) = (result?, MAX_WINDOW_SIZE),
        }
        progress.set_position(end - start);
    }
    progress.finish_and_clear();
    if json {
        return Ok(print_json(
            &serde_json::json!({"after": start, "position": end, "changes": changes}),
        )?);
    }
    print_table(
        ["position", "time", "operations", "request id"],
        changes.iter().map(ChangeSummary::format_cells),
    )?;
    writeln!(
        io::stdout(),
        "Searched after position {start}, up to {end}. --since, --until and --limit select another range."
    )?;
    let get_rank =
        |change: &&ChangeSummary| (change.count_deletions(), change.has_deletions(Some(1)));
    if let Some(change) = changes.iter().rev().max_by_key(get_rank) {
        writeln!(
            io::stdout(),
            "To undo the change at position {} and every later one (--as NAME makes a copy instead):\n  lantern rollback {flags} --position {}",
            change.position,
            change.position - 1
        )?;
    }
    Ok(())
}
