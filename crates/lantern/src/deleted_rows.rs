//! Derives from consecutive changes of the feed which of their deleted ids had a row.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use lantern_api::{ChangeOperation, GetQuery, Operation, Position, QueryRequest};
use lantern_client::{Error, TenantClient};

const ID_BATCH_SIZE: usize = 1000;

/// Bounds the memory. Each reset at this size costs a read of one more past position.
const MAX_TRACKED_ID_COUNT: usize = 100_000;

/// The rows that existed before one change, and that it deleted.
#[derive(Default)]
pub struct DeletedRows {
    pub verified_count: usize,
    /// Each counts if it had a row at `base_position`.
    pub unverified_ids: Vec<String>,
    pub base_position: Position,
}

/// Whether each id that was written after `base_position` has a row.
pub struct RowTracker {
    base_position: Position,
    row_presence: BTreeMap<String, bool>,
}

impl RowTracker {
    pub fn new(base_position: Position) -> Self {
        Self { base_position, row_presence: BTreeMap::new() }
    }

    /// Applies the next change. `matched_ranges` are the ascending index ranges of its `delete_where`.
    pub fn apply_change(
        &mut self,
        position: Position,
        operations: &[ChangeOperation],
        matched_ranges: &[Range<usize>],
    ) -> DeletedRows {
        let (mut new_presence, mut deleted_ids) = (BTreeMap::new(), BTreeSet::new());
        for (index, operation) in operations.iter().enumerate() {
            match operation {
                ChangeOperation::Data(Operation::Upsert(upsert)) => {
                    new_presence.insert(upsert.id.clone(), true);
                }
                ChangeOperation::Data(Operation::Delete(delete)) => {
                    let range_index = matched_ranges.partition_point(|range| range.end <= index);
                    let is_first_write = new_presence.insert(delete.id.clone(), false).is_none();
                    if is_first_write
                        && matched_ranges
                            .get(range_index)
                            .is_some_and(|range| range.contains(&index))
                    {
                        self.row_presence.insert(delete.id.clone(), true);
                    }
                    deleted_ids.insert(&delete.id);
                }
                _ => {}
            }
        }
        let mut rows = DeletedRows { base_position: self.base_position, ..Default::default() };
        for id in deleted_ids {
            match self.row_presence.get(id) {
                Some(&has_row) => rows.verified_count += usize::from(has_row),
                None => rows.unverified_ids.push(id.clone()),
            }
        }
        self.row_presence.extend(new_presence);
        if self.row_presence.len() > MAX_TRACKED_ID_COUNT {
            *self = Self::new(position);
        }
        rows
    }
}

/// Returns those of `ids` that have a row at `position`.
pub async fn filter_existing_ids(
    tenant: &TenantClient,
    ids: &[String],
    position: Position,
) -> Result<BTreeSet<String>, Error> {
    let mut existing_ids = BTreeSet::new();
    for ids in ids.chunks(ID_BATCH_SIZE) {
        let queries =
            vec![GetQuery { ids: ids.to_vec(), limit: None, select: Some(Vec::new()) }.into()];
        let request = QueryRequest { at_position: Some(position), queries, ..Default::default() };
        for result in tenant.query(request).await?.results {
            existing_ids.extend(result.rows.into_iter().flatten().map(|row| row.id));
        }
    }
    Ok(existing_ids)
}
