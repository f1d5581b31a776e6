//! What the clients of one tenant sent and received, and its check against the five promises.
//!
//! Every reply names a log position, so the server itself claims a serial order. The checker
//! does not search for an order: it verifies that the claimed one agrees with real time and
//! explains every read and precondition. That takes a few sorts, and about 50 bytes a commit.
//!
//! Times are offsets on any one monotonic clock, real or simulated. Rows are numbered by `u32`
//! keys, and each row stores the id of the transaction that wrote it.

mod check;
mod timeline;
mod violation;

use std::time::Duration;

pub use check::CheckOptions;
pub use violation::{CheckReport, Promise, Violation};

/// The index of a transaction in its [`History`]. All attempts of one request id share it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TransactionId(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Write {
    pub key: u32,
    /// The value that readers must report in [`RowState::Present`]; `None` deletes the row.
    pub value: Option<i32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Precondition {
    pub key: u32,
    /// `None` requires absence.
    pub version: Option<u64>,
}

/// The reply to one commit attempt, `resolve` call or request lookup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reply {
    /// A 200 with `"replayed": false`.
    Committed { position: u64, epoch: u64 },
    /// A 200 with `"replayed": true`, or the outcome `committed` of a resolve or lookup.
    Replayed { position: u64 },
    /// `precondition_failed`, with the row and version that the error named.
    PreconditionFailed { key: u32, current_version: Option<u64> },
    /// Any other final failure.
    Aborted,
    /// This attempt wrote nothing, or was never sent.
    Refused,
    /// A timeout, a broken connection or the outcome `unknown`.
    Unknown,
    /// A lookup found no record of the request id.
    NotSeen,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DataModel {
    Row,
    Vector,
    Text,
    Edge,
}

/// What a read reported about one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowState {
    Absent,
    Present {
        writer: TransactionId,
        version: u64,
        value: i32,
    },
    /// The row was written before this history began.
    Preexisting,
    /// Within one reply, this model disagreed with the row's own fields.
    Inconsistent(DataModel),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Observation {
    pub key: u32,
    pub state: RowState,
}

/// A successful query.
#[derive(Clone, Copy, Debug)]
pub struct Read {
    pub sent_at: Duration,
    pub received_at: Duration,
    /// `None` for a linearizable read.
    pub min_position: Option<u64>,
    pub position: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionOutcome {
    Committed {
        position: u64,
    },
    Aborted,
    /// Every attempt so far was refused.
    Refused,
    /// An attempt is unanswered or got `unknown`.
    Unknown,
}

/// All attempts of one request id, folded as their replies arrive.
#[derive(Clone, Debug)]
struct Transaction {
    first_sent_nanos: u64,
    /// When a client first learned the final outcome; `u64::MAX` until then.
    decided_nanos: u64,
    position: u64,
    /// The epoch of the reply that was not a replay, or `NO_EPOCH`.
    epoch: u32,
    first_write_index: u32,
    /// Attempts sent, less those refused.
    unrefused_attempt_count: u32,
    is_aborted: bool,
}

const UNDECIDED: u64 = u64::MAX;
const NO_EPOCH: u32 = u32::MAX;

impl Transaction {
    fn get_outcome(&self) -> TransactionOutcome {
        match (self.decided_nanos, self.is_aborted) {
            (UNDECIDED, _) if self.unrefused_attempt_count == 0 => TransactionOutcome::Refused,
            (UNDECIDED, _) => TransactionOutcome::Unknown,
            (_, true) => TransactionOutcome::Aborted,
            (_, false) => TransactionOutcome::Committed { position: self.position },
        }
    }
}

#[derive(Clone, Debug)]
struct RecordedRead {
    read: Read,
    observations: Box<[Observation]>,
}

/// The client-side record of one tenant.
#[derive(Clone, Debug, Default)]
pub struct History {
    transactions: Vec<Transaction>,
    writes: Vec<Write>,
    preconditions: Vec<(TransactionId, Precondition)>,
    /// The row and version that each `precondition_failed` named.
    precondition_failures: Vec<(TransactionId, Precondition)>,
    reads: Vec<RecordedRead>,
    /// Violations that a single reply proves.
    early_report: CheckReport,
}

impl History {
    /// The id that the next [`Self::begin_transaction`] returns, for building its body.
    pub fn get_next_transaction_id(&self) -> TransactionId {
        TransactionId(self.transactions.len() as u32)
    }

    /// Records a transaction and its first attempt. `sent_at` must not be later than the
    /// moment of sending, and `writes` must name each key at most once.
    pub fn begin_transaction(
        &mut self,
        sent_at: Duration,
        writes: &[Write],
        preconditions: &[Precondition],
    ) -> TransactionId {
        let id = self.get_next_transaction_id();
        self.transactions.push(Transaction {
            first_sent_nanos: to_nanos(sent_at),
            decided_nanos: UNDECIDED,
            position: 0,
            epoch: NO_EPOCH,
            first_write_index: self.writes.len() as u32,
            unrefused_attempt_count: 1,
            is_aborted: false,
        });
        self.writes.extend_from_slice(writes);
        self.preconditions.extend(preconditions.iter().map(|precondition| (id, *precondition)));
        id
    }

    /// Records that the transaction's body is sent again. A resolve or lookup is no attempt.
    pub fn begin_retry(&mut self, id: TransactionId) {
        self.transactions[id.0 as usize].unrefused_attempt_count += 1;
    }

    /// Records a reply. Report a failed resolve or lookup as `Unknown`, never as `Refused`.
    pub fn record_reply(
        &mut self,
        id: TransactionId,
        sent_at: Duration,
        received_at: Duration,
        reply: Reply,
    ) {
        let transaction = &mut self.transactions[id.0 as usize];
        let report = &mut self.early_report;
        let previous = transaction.get_outcome();
        let outcome = match reply {
            Reply::Unknown => return,
            Reply::Refused => {
                transaction.unrefused_attempt_count =
                    transaction.unrefused_attempt_count.saturating_sub(1);
                if transaction.unrefused_attempt_count == 0
                    && matches!(previous, TransactionOutcome::Committed { .. })
                {
                    report.add(Promise::P5, || format!("{id:?} committed but was always refused"));
                }
                return;
            }
            Reply::NotSeen => {
                if transaction.decided_nanos < to_nanos(sent_at) {
                    report.add(Promise::P5, || format!("{id:?} was {previous:?}, then not seen"));
                }
                return;
            }
            Reply::Committed { position, .. } | Reply::Replayed { position } => {
                TransactionOutcome::Committed { position }
            }
            Reply::PreconditionFailed { key, current_version } => {
                self.precondition_failures
                    .push((id, Precondition { key, version: current_version }));
                TransactionOutcome::Aborted
            }
            Reply::Aborted => TransactionOutcome::Aborted,
        };

        let is_conflict = match previous {
            TransactionOutcome::Unknown => false,
            TransactionOutcome::Refused => outcome != TransactionOutcome::Aborted,
            _ => previous != outcome,
        };
        if is_conflict {
            report.add(Promise::P5, || format!("{id:?} was {previous:?}, then {outcome:?}"));
            if transaction.decided_nanos != UNDECIDED {
                return;
            }
        }
        if let Reply::Committed { epoch, .. } = reply {
            if transaction.epoch != NO_EPOCH {
                report.add(Promise::P5, || format!("{id:?} got two replies that were no replay"));
            }
            transaction.epoch = epoch.min(u64::from(NO_EPOCH - 1)) as u32;
        }
        transaction.decided_nanos = transaction.decided_nanos.min(to_nanos(received_at));
        match outcome {
            TransactionOutcome::Committed { position } => transaction.position = position,
            _ => transaction.is_aborted = true,
        }
    }

    pub fn record_read(&mut self, read: Read, observations: Vec<Observation>) {
        self.reads.push(RecordedRead { read, observations: observations.into() });
    }

    /// Records a violation that the caller found, such as a reply that cannot be parsed.
    pub fn record_violation(&mut self, promise: Promise, message: String) {
        self.early_report.add(promise, || message);
    }

    pub fn get_outcome(&self, id: TransactionId) -> TransactionOutcome {
        self.transactions[id.0 as usize].get_outcome()
    }

    /// The transactions that may or may not have committed. Resolve them before the final
    /// audit: the checker has to accept both outcomes for any that remain.
    pub fn find_unknown_transactions(&self) -> Vec<TransactionId> {
        let is_unknown = |id: &TransactionId| self.get_outcome(*id) == TransactionOutcome::Unknown;
        self.iterate_transaction_ids().filter(is_unknown).collect()
    }

    pub fn get_writes(&self, id: TransactionId) -> &[Write] {
        let index = id.0 as usize;
        let next = self.transactions.get(index + 1);
        let end = next.map_or(self.writes.len(), |next| next.first_write_index as usize);
        &self.writes[self.transactions[index].first_write_index as usize..end]
    }

    /// The key and last writer of each row that the committed transactions leave, in key order.
    pub fn compute_live_rows(&self) -> Vec<(u32, TransactionId)> {
        let positions: Vec<_> = self.iterate_known_positions().collect();
        timeline::VersionIndex::new(self, &positions).iterate_live_rows().collect()
    }

    fn iterate_transaction_ids(&self) -> impl Iterator<Item = TransactionId> + use<> {
        (0..self.transactions.len() as u32).map(TransactionId)
    }

    fn iterate_known_positions(&self) -> impl Iterator<Item = Option<u64>> {
        self.transactions.iter().map(|transaction| match transaction.get_outcome() {
            TransactionOutcome::Committed { position } => Some(position),
            _ => None,
        })
    }
}

fn to_nanos(time: Duration) -> u64 {
    time.as_nanos() as u64
}
