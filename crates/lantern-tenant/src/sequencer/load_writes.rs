//! The rows and edges that loads have written with recent tickets.

use std::collections::HashMap;

use lantern_api::{Condition, DeleteWhere, Filter, ID_FIELD, Operation, PatchWhere};
use twox_hash::XxHash3_128;

/// About 8 MB. Beyond this, the writes of the earlier tickets are forgotten.
const MAX_KEY_COUNT: usize = 100_000;

#[derive(Clone, Copy)]
struct LoadWrite {
    ticket_number: u64,
    /// Whether the result was independent of the earlier row or edge.
    is_replacement: bool,
}

pub(super) struct LoadWrites {
    /// `writes` covers every commit with a higher ticket number.
    base_number: u64,
    /// By the hash of its key, the write with the highest ticket number.
    writes: HashMap<u128, LoadWrite>,
    /// The highest ticket number that has written an edge, which the deletion of a row may remove.
    edge_number: u64,
}

impl LoadWrites {
    pub fn new(base_number: u64) -> Self {
        Self { base_number, writes: HashMap::new(), edge_number: 0 }
    }

    pub fn get_base_number(&self) -> u64 {
        self.base_number
    }

    pub fn record_operations(&mut self, ticket_number: u64, operations: &[Operation]) {
        for operation in operations {
            if ticket_number <= self.base_number {
                return;
            }
            let keys = list_keys(operation);
            let Some(keys) = keys.filter(|keys| self.writes.len() + keys.len() <= MAX_KEY_COUNT)
            else {
                self.base_number = ticket_number;
                self.writes.retain(|_, write| write.ticket_number > ticket_number);
                return;
            };
            if matches!(operation, Operation::UpsertEdge(_)) {
                self.edge_number = self.edge_number.max(ticket_number);
            }
            let is_replacement = is_upsert(operation) || matches!(operation, Operation::Delete(_));
            let write = LoadWrite { ticket_number, is_replacement };
            for key in keys {
                let latest_write = self.writes.entry(key).or_insert(write);
                if latest_write.ticket_number <= ticket_number {
                    *latest_write = write;
                }
            }
        }
    }

    /// Returns the indexes of the upserts whose row or edge a later ticket has replaced. Returns
    /// `None` if `operations` may overlap the write of a later ticket in another way.
    pub fn find_superseded_operations(
        &self,
        ticket_number: u64,
        operations: &[Operation],
    ) -> Option<Vec<usize>> {
        let mut indexes = Vec::new();
        for (index, operation) in operations.iter().enumerate() {
            let is_deletion = matches!(operation, Operation::Delete(_) | Operation::DeleteWhere(_));
            if is_deletion && self.edge_number > ticket_number {
                return None;
            }
            for write in list_keys(operation)?.iter().filter_map(|key| self.writes.get(key)) {
                if write.ticket_number > ticket_number {
                    indexes.push((write.is_replacement && is_upsert(operation)).then_some(index)?);
                }
            }
        }
        Some(indexes)
    }
}

pub(super) fn is_upsert(operation: &Operation) -> bool {
    matches!(operation, Operation::Upsert(_) | Operation::UpsertEdge(_))
}

/// Returns the hashes of the rows or of the edge that `operation` names, unless it may write any.
fn list_keys(operation: &Operation) -> Option<Vec<u128>> {
    match operation {
        Operation::Upsert(row) => Some(vec![hash_key(&[&row.id])]),
        Operation::Patch(row) => Some(vec![hash_key(&[&row.id])]),
        Operation::Delete(row) => Some(vec![hash_key(&[&row.id])]),
        Operation::UpsertEdge(edge) => {
            Some(vec![hash_key(&[&edge.source, &edge.label, &edge.target])])
        }
        Operation::PatchWhere(PatchWhere { filter, .. })
        | Operation::DeleteWhere(DeleteWhere { filter, .. }) => list_filter_keys(filter),
        Operation::DeleteEdges(_) => None,
    }
}

fn list_filter_keys(filter: &Filter) -> Option<Vec<u128>> {
    match filter {
        Filter::And(members) => members.iter().find_map(list_filter_keys),
        Filter::Field { path, condition: Condition::In(ids) } if path == ID_FIELD => {
            ids.iter().map(|id| Some(hash_key(&[id.as_str()?]))).collect()
        }
        _ => None,
    }
}

/// The byte 0xFF does not occur in UTF-8.
fn hash_key(parts: &[&str]) -> u128 {
    XxHash3_128::oneshot(&Vec::from_iter(parts.iter().map(|part| part.as_bytes())).join(&0xFF))
}
