//! Keeps a late commit of a failed bulk load from overwriting the writes of a later load.
//!
//! A commit can outlive its sender in a proxy, a socket buffer or a paused node. The owner cannot
//! distinguish it from the commit of a slow load, except that only a running sender answers a refusal.
//!
//! # The rule
//!
//! **Commits with a ticket are appended in the order of their ticket numbers.** A load begins with a
//! lookup, which issues a ticket with a new number, and sends that ticket with each commit.
//!
//! 1. The *current ticket* is the highest one that a commit has carried or a refusal has returned.
//! 2. A commit with at least the current number enters a queue. It waits there until no entry has a
//!    lower number, and its entry stays until it has been appended or cannot be appended any more.
//! 3. A commit with a lower number is refused. The refusal returns a *renewed ticket*, which becomes
//!    the current one, and adds a *reservation* to the queue: an entry for that request id and number.
//!    While the reservation exists, the commit is admitted with the renewed ticket whatever the current
//!    one is. No other load can therefore have it refused twice. [`super::load_commits`] ends the
//!    reservation after a timeout, and saves the sender a second upload.
//!
//! If the current ticket already belongs to the refused load, the refusal returns it again. Otherwise
//! the concurrent commits of one load would keep invalidating each other's tickets.
//!
//! # Why it is correct
//!
//! Suppose that load B began after load A, and sends a commit after A has stopped. B's first ticket is
//! higher than A's first. Each renewed ticket of A became current before A stopped, so B's commit is
//! admitted only with a higher number than all of A's. Each commit of A is thus appended before it, or
//! never. The argument uses no clock: a timeout or a pause of the owner costs at most another refusal.
//!
//! Nothing is stored. A takeover or a move starts a new epoch, whose owner refuses all tickets of other
//! epochs, and the log's fence keeps the previous owner from appending.

use std::{collections::BTreeMap, fmt};

use lantern_api::Epoch;
use tokio::sync::watch;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Ticket {
    epoch: u64,
    number: u64,
    /// The epoch and the number of the load's first ticket.
    load_id: (u64, u64),
}

impl Ticket {
    pub fn parse_text(text: &str) -> Option<Self> {
        let parts: Vec<u64> =
            text.splitn(5, '.').map(|part| part.parse().ok()).collect::<Option<_>>()?;
        match parts[..] {
            [epoch, number] => Some(Self { epoch, number, load_id: (epoch, number) }),
            [epoch, number, first_epoch, first_number, _] => {
                Some(Self { epoch, number, load_id: (first_epoch, first_number) })
            }
            _ => None,
        }
    }
}

impl fmt::Display for Ticket {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { epoch, number, load_id: (first_epoch, first_number) } = *self;
        if self.load_id == (epoch, number) {
            return write!(formatter, "{epoch}.{number}");
        }
        // A successor that runs release 0.3.0 needs a fifth component to read `load_id`.
        write!(formatter, "{epoch}.{number}.{first_epoch}.{first_number}.0")
    }
}

/// A ticket number and a request id.
type QueueKey = (u64, String);

#[derive(Default)]
struct FenceState {
    last_issued_number: u64,
    current_ticket: Option<Ticket>,
    /// The count of [`QueueEntry`] values with each key.
    queue: BTreeMap<QueueKey, usize>,
}

impl FenceState {
    fn issue_ticket(&mut self, epoch: u64) -> Ticket {
        self.last_issued_number += 1;
        Ticket { epoch, number: self.last_issued_number, load_id: (epoch, self.last_issued_number) }
    }

    fn get_first_number(&self) -> Option<u64> {
        self.queue.first_key_value().map(|((number, _), _)| *number)
    }
}

/// The tickets and the queue of one epoch.
pub(super) struct LoadFence {
    epoch: u64,
    /// Its receivers are notified when the lowest number in the queue changes.
    state: watch::Sender<FenceState>,
}

impl LoadFence {
    pub fn new(epoch: Epoch) -> Self {
        Self { epoch: epoch.0, state: watch::Sender::default() }
    }

    /// Returns the first ticket of a load. It affects no other load until a commit carries it.
    pub fn issue_ticket(&self) -> Ticket {
        self.update_state(|state| state.issue_ticket(self.epoch))
    }

    /// Adds the commit `request_id` to the queue, or returns `None` if `ticket` must be renewed.
    pub fn admit_commit(&self, ticket: Ticket, request_id: &str) -> Option<QueueEntry> {
        self.update_state(|state| {
            if ticket.epoch != self.epoch || ticket.number > state.last_issued_number {
                return None;
            }
            let key = (ticket.number, request_id.to_owned());
            if state.current_ticket.is_none_or(|current| current.number <= ticket.number) {
                state.current_ticket = Some(ticket);
            } else if !state.queue.contains_key(&key) {
                return None;
            }
            Some(self.add_entry(state, key))
        })
    }

    /// Returns the renewed ticket and the reservation for the refused commit `request_id`.
    /// `refused_ticket` is `None` if its text is invalid.
    pub fn renew_ticket(
        &self,
        refused_ticket: Option<Ticket>,
        request_id: &str,
    ) -> (Ticket, QueueEntry) {
        let load_id = refused_ticket.map(|ticket| ticket.load_id);
        self.update_state(|state| {
            let own_ticket = state.current_ticket.filter(|ticket| Some(ticket.load_id) == load_id);
            let ticket = own_ticket.unwrap_or_else(|| {
                let ticket = state.issue_ticket(self.epoch);
                Ticket { load_id: load_id.unwrap_or(ticket.load_id), ..ticket }
            });
            state.current_ticket = Some(ticket);
            (ticket, self.add_entry(state, (ticket.number, request_id.to_owned())))
        })
    }

    fn add_entry(&self, state: &mut FenceState, key: QueueKey) -> QueueEntry {
        *state.queue.entry(key.clone()).or_default() += 1;
        QueueEntry { state: self.state.clone(), key }
    }

    /// Runs `update` under the lock, and notifies no receiver.
    fn update_state<T>(&self, update: impl FnOnce(&mut FenceState) -> T) -> T {
        let mut result = None;
        self.state.send_if_modified(|state| {
            result = Some(update(state));
            false
        });
        result.expect("send_if_modified calls its argument")
    }
}

/// Delays the commits with higher ticket numbers until it is dropped. The task that may append the
/// commit must own it, because an aborted task can still finish its current poll.
pub(super) struct QueueEntry {
    state: watch::Sender<FenceState>,
    key: QueueKey,
}

impl QueueEntry {
    /// Waits until no entry has a lower ticket number. None can be added afterwards.
    pub async fn wait_for_predecessors(&self) {
        let mut receiver = self.state.subscribe();
        let is_first = |state: &FenceState| state.get_first_number() == Some(self.key.0);
        receiver.wait_for(is_first).await.expect("self has a sender");
    }
}

impl Drop for QueueEntry {
    fn drop(&mut self) {
        self.state.send_if_modified(|state| {
            let first_number = state.get_first_number();
            let count = state.queue.get_mut(&self.key).expect("add_entry has counted this entry");
            *count -= 1;
            if *count == 0 {
                state.queue.remove(&self.key);
            }
            state.get_first_number() != first_number
        });
    }
}
