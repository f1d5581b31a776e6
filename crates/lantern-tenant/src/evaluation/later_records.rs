//! Tells how the records that follow an evaluation can affect its filters.

use lantern_api::{Filter, Operation, Position};
use lantern_run::{CompactString, RunError};
use lantern_snapshot::{Change, Effect, Snapshot};

/// Returns a snapshot of only the rows that `changes` write, with the schema and the store of `snapshot`.
/// They follow `position`, and have neither a bulk patch nor a change of the schema.
pub(crate) async fn apply_to_empty_snapshot(
    snapshot: &Snapshot,
    position: Position,
    mut changes: Vec<Change>,
) -> Result<Snapshot, RunError> {
    let effects = vec![Effect::SetSchema(snapshot.get_schema().clone())];
    changes.insert(0, Change { position, effects, request: None });
    Snapshot::new(snapshot.get_store().clone(), position).apply(&changes).await
}

pub(crate) fn get_filter(operation: &Operation) -> Option<&Filter> {
    match operation {
        Operation::PatchWhere(patch) => Some(&patch.filter),
        Operation::DeleteWhere(delete) => Some(&delete.filter),
        _ => None,
    }
}

pub(crate) fn get_row_ids(effect: &Effect) -> &[CompactString] {
    match effect {
        Effect::PutRow(row) => std::slice::from_ref(&row.id),
        Effect::DeleteRow(id) => std::slice::from_ref(id),
        Effect::PatchRows(patch) => &patch.ids,
        _ => &[],
    }
}
