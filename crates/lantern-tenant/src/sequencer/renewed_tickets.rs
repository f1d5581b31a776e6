//! Separates the loads that share a ticket number.
//!
//! A refused load continues with the number of a later one, so numbers cannot order their commits. Its
//! *renewed* ticket therefore also names its first ticket, and the number of commits before the refusal.
//! It is refused again if a later load has written one of its keys since then.

use std::collections::VecDeque;

use foldhash::HashMap;
use lantern_api::Operation;

use super::load_writes::{SupersededKeys, is_replacement, list_keys};

/// About a million keys. Beyond this, the oldest renewed tickets expire.
const MAX_RECORDED_BYTES: usize = 8 << 20;

/// The epoch and the number of a load's first ticket.
type LoadId = (u64, u64);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Ticket {
    pub epoch: u64,
    pub number: u64,
    load_id: LoadId,
    /// For a renewed ticket, [`RenewedTickets::get_sequence`] at the refusal.
    pub sequence: Option<u64>,
}

impl Ticket {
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
    /// Truncated to 64 bits.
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

    pub fn record_commit(&mut self, ticket: Ticket, operations: &[Operation]) {
        if self.first_load_id.is_none_or(|load_id| ticket.load_id <= load_id) {
            return;
        }
        let Some(keys) = list_all_keys(operations) else { return self.expire_tickets() };
        self.sequence += 1;
        let commit = RecordedCommit {
            sequence: self.sequence,
            ticket,
            has_only_replacements: operations.iter().all(is_replacement),
            keys: keys.into_iter().map(|key| key as u64).collect(),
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
            return None;
        }
        let commits = (self.commits.iter().rev().take_while(|commit| commit.sequence > sequence))
            .filter(|commit| {
                commit.ticket.load_id > ticket.load_id && commit.ticket.number <= ticket.number
            });
        let mut own_keys = HashMap::default();
        for commit in commits {
            if own_keys.is_empty() {
                own_keys
                    .extend(list_all_keys(operations)?.into_iter().map(|key| (key as u64, key)));
            }
            for key in commit.keys.iter().filter_map(|key| own_keys.get(key)) {
                superseded_keys.insert(commit.has_only_replacements.then_some(*key)?);
            }
        }
        Some(superseded_keys)
    }
}

fn list_all_keys(operations: &[Operation]) -> Option<Vec<u128>> {
    Some(operations.iter().map(list_keys).collect::<Option<Vec<_>>>()?.concat())
}
