//! Separates the loads that share a ticket number.
//!
//! A refused load continues with the number of a later one, so numbers cannot order their commits. Its
//! *renewed* ticket therefore also names its first ticket, and the number of commits before the refusal.
//! It is refused again if a later load has written one of its keys since then.

use std::collections::VecDeque;

use foldhash::HashMap;
use lantern_api::Operation;

use super::load_writes::{
    SupersededKeys, is_replacement, list_keys, list_overwritten_keys, list_written_edge_ends,
};

/// About a million keys. Beyond this, the oldest renewed tickets expire, except for unwritten keys.
const MAX_RECORDED_BYTES: usize = 8 << 20;
/// About 36 MB, or 40 commits of 10,000 edges with four keys each.
const MAX_UNWRITTEN_KEY_COUNT: usize = 1_600_000;

/// The epoch and the number of a load's first ticket.
pub(super) type LoadId = (u64, u64);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Ticket {
    pub epoch: u64,
    pub number: u64,
    pub load_id: LoadId,
    /// For a renewed ticket, [`RenewedTickets::get_sequence`] at the refusal.
    pub sequence: Option<u64>,
}

impl Ticket {
    /// Returns whether `load_id` is a later load, and its commit at `sequence` followed this ticket's renewal.
    pub fn precedes_commit(self, load_id: LoadId, sequence: u64) -> bool {
        self.load_id < load_id && self.sequence.is_some_and(|own_sequence| own_sequence < sequence)
    }

    pub fn parse_text(text: &str) -> Option<Self> {
        let parts: Vec<u64> =
            text.splitn(5, '.').map(|part| part.parse().ok()).collect::<Option<_>>()?;
        match parts[..] {
            [epoch, number] => {
                Some(Self { epoch, number, load_id: (epoch, number), sequence: None })
            }
            [epoch, number, first_epoch, first_number, sequence] => Some(Self {
                epoch,
                number,
                load_id: (first_epoch, first_number),
                sequence: Some(sequence),
            }),
            _ => None,
        }
    }
}

struct RecordedCommit {
    sequence: u64,
    ticket: Ticket,
    has_only_replacements: bool,
    /// With the ends of the edges. Truncated to 64 bits.
    keys: Box<[u64]>,
}

impl RecordedCommit {
    fn get_byte_count(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.keys)
    }
}

#[derive(Default)]
pub(super) struct RenewedTickets {
    sequence: u64,
    /// A ticket with a lower sequence has expired.
    min_sequence: u64,
    /// The earliest load with a renewed ticket. `commits` has those of the later loads.
    first_load_id: Option<LoadId>,
    commits: VecDeque<RecordedCommit>,
    recorded_bytes: usize,
    /// For keys of refused commits, the sequence since which no load has written them. Unlike `commits`,
    /// this does not grow while a slow client uploads its commit again.
    unwritten_keys: HashMap<u64, u64>,
    /// The latest load and the highest sequence of any barrier.
    barrier_load_id: LoadId,
    barrier_sequence: u64,
}

impl RenewedTickets {
    pub fn get_sequence(&self) -> u64 {
        self.sequence
    }

    /// Returns a ticket with `epoch` and `number` for the load of `ticket`.
    pub fn renew_ticket(&mut self, ticket: Ticket, epoch: u64, number: u64) -> String {
        let load_id @ (first_epoch, first_number) = ticket.load_id;
        self.first_load_id = Some(self.first_load_id.map_or(load_id, |id| id.min(load_id)));
        format!("{epoch}.{number}.{first_epoch}.{first_number}.{}", self.sequence)
    }

    pub fn expire_tickets(&mut self) {
        let sequence = self.sequence + 1;
        *self = Self { sequence, min_sequence: sequence, ..Self::default() };
    }

    pub fn record_refusal(&mut self, operations: &[Operation]) {
        let Some(keys) = list_conflict_keys(operations) else { return };
        if self.unwritten_keys.len() + keys.len() > MAX_UNWRITTEN_KEY_COUNT {
            self.unwritten_keys.clear();
        }
        for key in keys.into_keys().take(MAX_UNWRITTEN_KEY_COUNT) {
            self.unwritten_keys.entry(key).or_insert(self.sequence);
        }
    }

    /// Follows the barrier's `record_commit`.
    pub fn record_barrier(&mut self, ticket: Ticket) {
        self.barrier_load_id = self.barrier_load_id.max(ticket.load_id);
        self.barrier_sequence = self.sequence;
    }

    pub fn may_precede_barrier(&self, ticket: Ticket) -> bool {
        ticket.precedes_commit(self.barrier_load_id, self.barrier_sequence)
    }

    pub fn record_commit(&mut self, ticket: Ticket, operations: &[Operation]) {
        let is_later_load = self.first_load_id.is_some_and(|load_id| ticket.load_id > load_id);
        if !is_later_load && self.unwritten_keys.is_empty() {
            return;
        }
        let keys = list_written_keys(operations);
        for key in keys.iter().flatten() {
            self.unwritten_keys.remove(key);
        }
        if !is_later_load {
            return;
        }
        let Some(keys) = keys else { return self.expire_tickets() };
        self.sequence += 1;
        let commit = RecordedCommit {
            sequence: self.sequence,
            ticket,
            has_only_replacements: operations.iter().all(is_replacement),
            keys,
        };
        self.recorded_bytes += commit.get_byte_count();
        self.commits.push_back(commit);
        while self.recorded_bytes > MAX_RECORDED_BYTES
            && let Some(commit) = self.commits.pop_front()
        {
            self.recorded_bytes -= commit.get_byte_count();
            self.min_sequence = commit.sequence;
        }
    }

    /// Returns the keys of `operations` that later loads have replaced since the renewal of `ticket`,
    /// without a higher number. Returns `None` if they may overlap in another way.
    pub fn find_superseded_keys(
        &self,
        ticket: Ticket,
        operations: &[Operation],
    ) -> Option<SupersededKeys> {
        let mut superseded_keys = SupersededKeys::new();
        let Some(sequence) = ticket.sequence else { return Some(superseded_keys) };
        if sequence < self.min_sequence {
            let is_unwritten =
                |key| self.unwritten_keys.get(&key).is_some_and(|start| *start <= sequence);
            return list_conflict_keys(operations)?
                .into_keys()
                .all(is_unwritten)
                .then_some(superseded_keys);
        }
        let commits = (self.commits.iter().rev().take_while(|commit| commit.sequence > sequence))
            .filter(|commit| {
                commit.ticket.load_id > ticket.load_id && commit.ticket.number <= ticket.number
            });
        let mut own_keys = HashMap::default();
        for commit in commits {
            if own_keys.is_empty() {
                own_keys = list_conflict_keys(operations)?;
            }
            for key in commit.keys.iter().filter_map(|key| own_keys.get(key)) {
                superseded_keys.insert(commit.has_only_replacements.then_some(*key)?);
            }
        }
        Some(superseded_keys)
    }
}

fn list_written_keys(operations: &[Operation]) -> Option<Box<[u64]>> {
    let mut keys = Vec::new();
    for operation in operations {
        keys.extend(list_keys(operation)?);
        keys.extend(list_written_edge_ends(operation));
    }
    Some(keys.into_iter().map(|key| key as u64).collect())
}

/// Returns the truncated keys that `operations` overwrite, each with the full key.
fn list_conflict_keys(operations: &[Operation]) -> Option<HashMap<u64, u128>> {
    let mut keys = HashMap::default();
    for operation in operations {
        keys.extend(list_overwritten_keys(operation)?.into_iter().map(|key| (key as u64, key)));
    }
    Some(keys)
}

#[cfg(test)]
mod tests {
    use lantern_api::UpsertEdge;

    use super::*;

    #[test]
    fn refused_commits_of_two_loads_of_edges_keep_their_unwritten_keys() {
        let mut tickets = RenewedTickets::default();
        let create_commit = |commit_index: usize| {
            Vec::from_iter((0..10_000).map(|index| {
                let [source, target] = ["s", "t"].map(|end| format!("{end}{commit_index}-{index}"));
                Operation::from(UpsertEdge { source, target, ..Default::default() })
            }))
        };
        (0..32).for_each(|commit_index| tickets.record_refusal(&create_commit(commit_index)));
        let mut keys = list_conflict_keys(&create_commit(0)).unwrap().into_keys();
        assert!(keys.all(|key| tickets.unwritten_keys.contains_key(&key)));
    }
}
