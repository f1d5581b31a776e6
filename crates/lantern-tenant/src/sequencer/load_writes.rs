//! The rows and edges that loads have written with recent tickets.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use lantern_api::{
    CommitRequest, Condition, Delete, DeleteEdges, DeleteWhere, EdgeDeletion, Filter, ID_FIELD,
    Operation, PatchWhere, Position,
};
use lantern_run::TenantSchema;
use twox_hash::XxHash3_128;

use super::renewed_tickets::Ticket;

/// About 8 MB. Beyond this, the writes of the earlier tickets are forgotten.
const MAX_KEY_COUNT: usize = 100_000;
/// The same for the JSON of the barriers' filters, which is that of about 2,000 deletions.
const MAX_BARRIER_BYTES: usize = 256 << 10;

/// The hashes of the rows and edges that later tickets have replaced, and of the deleted ends of their edges.
pub(super) type SupersededKeys = BTreeSet<u128>;

#[derive(Clone, Copy)]
struct LoadWrite {
    ticket_number: u64,
    /// Whether the result was independent of the earlier row or edge.
    is_replacement: bool,
}

#[derive(Clone)]
pub(super) struct Barrier {
    ticket: Ticket,
    /// The sequence of the renewed tickets after the barrier's commit.
    sequence: u64,
    pub filter: Arc<Filter>,
    pub position: Position,
    pub schema: Arc<TenantSchema>,
}

impl Barrier {
    pub fn follows_ticket(&self, ticket: Ticket) -> bool {
        ticket.number < self.ticket.number
            || ticket.precedes_commit(self.ticket.load_id, self.sequence)
    }
}

pub(super) struct LoadWrites {
    /// `writes` covers every commit with a higher ticket number.
    base_number: u64,
    /// By the hash of a row, an edge or an edge's end, the write with the highest ticket number.
    writes: HashMap<u128, LoadWrite>,
    /// `barriers` covers every commit with a higher sequence.
    base_sequence: u64,
    /// In the order of their commits.
    barriers: Vec<Barrier>,
    barrier_bytes: usize,
}

impl LoadWrites {
    pub fn new(base_number: u64, base_sequence: u64) -> Self {
        Self {
            base_number,
            base_sequence,
            writes: HashMap::new(),
            barriers: Vec::new(),
            barrier_bytes: 0,
        }
    }

    pub fn get_base_number(&self) -> u64 {
        self.base_number
    }

    pub fn get_base_sequence(&self) -> u64 {
        self.base_sequence
    }

    pub fn get_barriers(&self) -> &[Barrier] {
        &self.barriers
    }

    /// Returns false if the barriers exceed their limit.
    pub fn record_barrier(
        &mut self,
        ticket: Ticket,
        sequence: u64,
        filter: &Filter,
        position: Position,
        schema: &Arc<TenantSchema>,
    ) -> bool {
        self.barrier_bytes += serde_json::to_vec(filter).map_or(0, |json| json.len());
        let is_within_limit = self.barrier_bytes <= MAX_BARRIER_BYTES;
        self.barriers.extend(is_within_limit.then(|| Barrier {
            ticket,
            sequence,
            filter: Arc::new(filter.clone()),
            position,
            schema: schema.clone(),
        }));
        is_within_limit
    }

    pub fn record_operations(&mut self, ticket_number: u64, operations: &[Operation]) {
        for operation in operations {
            if ticket_number <= self.base_number {
                return;
            }
            let keys = list_keys(operation);
            let Some(mut keys) =
                keys.filter(|keys| self.writes.len() + keys.len() <= MAX_KEY_COUNT)
            else {
                self.base_number = ticket_number;
                self.writes.retain(|_, write| write.ticket_number > ticket_number);
                return;
            };
            keys.extend(list_written_edge_ends(operation));
            let write = LoadWrite { ticket_number, is_replacement: is_replacement(operation) };
            for key in keys {
                let latest_write = self.writes.entry(key).or_insert(write);
                if latest_write.ticket_number <= ticket_number {
                    *latest_write = write;
                }
            }
        }
    }

    /// Returns `None` if `operations` may overlap the write of a later ticket in another way.
    pub fn find_superseded_keys(
        &self,
        ticket_number: u64,
        operations: &[Operation],
    ) -> Option<SupersededKeys> {
        let find_later_write =
            |key| self.writes.get(&key).filter(|write| write.ticket_number > ticket_number);
        let mut superseded_keys = SupersededKeys::new();
        for operation in operations {
            for key in list_overwritten_keys(operation)? {
                if let Some(write) = find_later_write(key) {
                    superseded_keys.insert(write.is_replacement.then_some(key)?);
                }
            }
        }
        Some(superseded_keys)
    }
}

/// Returns whether the other effects of `request` are the same without its writes of some keys.
pub(super) fn can_omit_keys(request: &CommitRequest) -> bool {
    request.preconditions.is_empty()
        && (request.operations.iter()).all(|operation| {
            is_replacement(operation) || matches!(operation, Operation::DeleteWhere(_))
        })
}

/// Returns `request` without its writes of `keys`, unless there are none. Requires [`can_omit_keys`].
pub(super) fn omit_keys(request: &CommitRequest, keys: &SupersededKeys) -> Option<CommitRequest> {
    if keys.is_empty() {
        return None;
    }
    let mut operations = Vec::new();
    for operation in &request.operations {
        match operation {
            _ if !has_superseded_key(operation, keys) => {
                operations.push(operation.clone());
            }
            // The later write has kept the edges of the row.
            Operation::Delete(Delete { id, edges }) => {
                operations.extend(create_edge_deletions(id, *edges));
            }
            Operation::DeleteWhere(deletion) => {
                let ids = (list_row_ids(operation).into_iter().flatten())
                    .filter(|id| keys.contains(&hash_key(&[id])));
                let condition = Condition::In(ids.map(Into::into).collect());
                let exclusion =
                    Filter::Not(Filter::Field { path: ID_FIELD.into(), condition }.into());
                let filter = Filter::And(vec![deletion.filter.clone(), exclusion]);
                operations.push(DeleteWhere { filter, ..*deletion }.into());
            }
            _ => {}
        }
    }
    Some(CommitRequest { request_id: request.request_id.clone(), operations, ..Default::default() })
}

/// Returns the operations that delete the `edges` of the row `id`, and keep the row.
pub(super) fn create_edge_deletions(id: &str, edges: EdgeDeletion) -> Vec<Operation> {
    let outgoing = DeleteEdges { source: Some(id.into()), ..Default::default() }.into();
    let incoming = DeleteEdges { target: Some(id.into()), ..Default::default() }.into();
    match edges {
        EdgeDeletion::All => vec![outgoing, incoming],
        EdgeDeletion::Out => vec![outgoing],
        EdgeDeletion::None => Vec::new(),
    }
}

pub(super) fn has_superseded_key(operation: &Operation, keys: &SupersededKeys) -> bool {
    let own_keys = list_keys(operation).into_iter().flatten();
    own_keys.chain(list_covering_deletions(operation)).any(|key| keys.contains(&key))
}

/// Returns the ids whose edges a `delete_where` of `request` keeps only because of [`omit_keys`].
pub(super) fn list_excluded_ids<'a>(
    request: &'a CommitRequest,
    keys: &SupersededKeys,
) -> BTreeSet<&'a str> {
    let deletions = request.operations.iter().filter(|operation| {
        matches!(operation, Operation::DeleteWhere(deletion) if deletion.edges != EdgeDeletion::None)
    });
    deletions
        .filter_map(list_row_ids)
        .flatten()
        .filter(|id| keys.contains(&hash_key(&[id])))
        .collect()
}

/// Returns the distinct row ids of `request` that `keys` has as the end of an edge, and [`list_excluded_ids`].
pub(super) fn list_superseded_edge_ends<'a>(
    request: &'a CommitRequest,
    keys: &SupersededKeys,
) -> Vec<&'a str> {
    let ids = request.operations.iter().filter_map(list_row_ids).flatten();
    let mut edge_ends = list_excluded_ids(request, keys);
    edge_ends.extend(ids.filter(|id| keys.contains(&hash_edge_end(id))));
    Vec::from_iter(edge_ends)
}

/// Returns the filter of a *barrier*: a `delete_where` of no ids, which announces a deletion by filter.
pub(super) fn find_barrier_filter(request: &CommitRequest) -> Option<&Filter> {
    let [Operation::DeleteWhere(DeleteWhere { filter, .. })] = &request.operations[..] else {
        return None;
    };
    list_filter_ids(filter)?.is_empty().then_some(filter)
}

pub(super) fn is_replacement(operation: &Operation) -> bool {
    matches!(operation, Operation::Upsert(_) | Operation::UpsertEdge(_) | Operation::Delete(_))
}

/// Returns the hashes of the rows or of the edge that `operation` names, unless it may write any.
pub(super) fn list_keys(operation: &Operation) -> Option<Vec<u128>> {
    match operation {
        Operation::UpsertEdge(edge) => {
            Some(vec![hash_key(&[&edge.source, &edge.label, &edge.target])])
        }
        _ => Some(list_row_ids(operation)?.into_iter().map(|id| hash_key(&[id])).collect()),
    }
}

/// Returns the hashes of the ends of an upserted edge, or of the deletions of rows' edges.
pub(super) fn list_written_edge_ends(operation: &Operation) -> Vec<u128> {
    match operation {
        Operation::UpsertEdge(edge) => {
            vec![hash_edge_end(&edge.source), hash_edge_end(&edge.target)]
        }
        Operation::Delete(Delete { edges, .. })
        | Operation::DeleteWhere(DeleteWhere { edges, .. })
            if *edges != EdgeDeletion::None =>
        {
            let ids = list_row_ids(operation).into_iter().flatten();
            ids.map(|id| hash_edge_deletion(id, *edges)).collect()
        }
        _ => Vec::new(),
    }
}

/// Returns the hashes of the deletions of rows that remove the edge of `operation`.
fn list_covering_deletions(operation: &Operation) -> Vec<u128> {
    let Operation::UpsertEdge(edge) = operation else { return Vec::new() };
    vec![
        hash_edge_deletion(&edge.source, EdgeDeletion::Out),
        hash_edge_deletion(&edge.source, EdgeDeletion::All),
        hash_edge_deletion(&edge.target, EdgeDeletion::All),
    ]
}

/// Returns [`list_keys`], [`list_deleted_edge_ends`] and [`list_covering_deletions`].
pub(super) fn list_overwritten_keys(operation: &Operation) -> Option<Vec<u128>> {
    let mut keys = list_keys(operation)?;
    keys.extend(list_deleted_edge_ends(operation)?);
    keys.extend(list_covering_deletions(operation));
    Some(keys)
}

/// Returns the hashes of the ends whose edges `operation` deletes with their row, unless it may delete any.
fn list_deleted_edge_ends(operation: &Operation) -> Option<Vec<u128>> {
    match operation {
        Operation::Delete(Delete { edges, .. })
        | Operation::DeleteWhere(DeleteWhere { edges, .. })
            if *edges != EdgeDeletion::None =>
        {
            Some(list_row_ids(operation)?.into_iter().map(hash_edge_end).collect())
        }
        _ => Some(Vec::new()),
    }
}

fn list_row_ids(operation: &Operation) -> Option<Vec<&str>> {
    match operation {
        Operation::Upsert(row) => Some(vec![&row.id]),
        Operation::Patch(row) => Some(vec![&row.id]),
        Operation::Delete(row) => Some(vec![&row.id]),
        Operation::PatchWhere(PatchWhere { filter, .. })
        | Operation::DeleteWhere(DeleteWhere { filter, .. }) => list_filter_ids(filter),
        Operation::UpsertEdge(_) | Operation::DeleteEdges(_) => None,
    }
}

fn list_filter_ids(filter: &Filter) -> Option<Vec<&str>> {
    match filter {
        Filter::And(members) => members.iter().find_map(list_filter_ids),
        Filter::Field { path, condition: Condition::In(ids) } if path == ID_FIELD => {
            ids.iter().map(|id| id.as_str()).collect()
        }
        _ => None,
    }
}

fn hash_edge_end(id: &str) -> u128 {
    hash_key(&[id, ""])
}

fn hash_edge_deletion(id: &str, edges: EdgeDeletion) -> u128 {
    hash_key(&[id, if edges == EdgeDeletion::All { "all" } else { "out" }])
}

/// The byte 0xFF does not occur in UTF-8.
fn hash_key(parts: &[&str]) -> u128 {
    XxHash3_128::oneshot(&Vec::from_iter(parts.iter().map(|part| part.as_bytes())).join(&0xFF))
}
