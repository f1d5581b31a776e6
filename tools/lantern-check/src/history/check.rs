//! The checks that need the whole history.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::timeline::{Frontier, VersionIndex};
use super::*;

#[derive(Clone, Copy, Debug, Default)]
pub struct CheckOptions {
    /// The tenant held rows before the history began, so a key that no recorded transaction
    /// has written yet may be present or absent.
    pub has_preexisting_rows: bool,
    /// A node's clock may have stopped. A read with `min_position` then has to reach only
    /// that position, and may miss other clients' acknowledged commits.
    pub clocks_can_stop: bool,
    /// P5's limit on the time from a transaction's first attempt to its outcome. Set it only
    /// if the bucket was healthy and clients retried without a break.
    pub max_commit_wait: Option<Duration>,
}

impl History {
    /// Checks P1 to P5 and strict serializability in `O(n log n)` time.
    pub fn check(&self, options: CheckOptions) -> CheckReport {
        let checker = Checker::new(self, options);
        let mut report = self.early_report.clone();
        checker.check_outcomes(&mut report);
        checker.check_log_order(&mut report);
        checker.check_preconditions(&mut report);
        checker.check_precondition_failures(&mut report);
        for read in &self.reads {
            checker.check_read_position(&read.read, &mut report);
            checker.check_observations(read, &mut report);
        }
        report
    }
}

struct Checker<'a> {
    history: &'a History,
    options: CheckOptions,
    /// For each transaction, its position: from a reply, or else from a read that saw it.
    positions: Vec<Option<u64>>,
    /// The transactions that have a position, in position order.
    log: Vec<(u64, TransactionId)>,
    versions: VersionIndex,
    /// For each key that a transaction with no known position writes: whether one deletes it.
    uncertain_keys: BTreeMap<u32, bool>,
    acknowledged: Frontier,
    /// Like `acknowledged`, with the positions of reads too.
    observed: Frontier,
}

impl<'a> Checker<'a> {
    fn new(history: &'a History, options: CheckOptions) -> Self {
        let mut positions: Vec<_> = history.iterate_known_positions().collect();
        let unknown: BTreeSet<_> = history.find_unknown_transactions().into_iter().collect();
        for observation in history.reads.iter().flat_map(|read| &read.observations) {
            if let RowState::Present { writer, version, .. } = observation.state
                && unknown.contains(&writer)
            {
                positions[writer.0 as usize].get_or_insert(version);
            }
        }
        let mut log: Vec<_> = (positions.iter().zip(history.iterate_transaction_ids()))
            .filter_map(|(position, id)| Some(((*position)?, id)))
            .collect();
        log.sort_unstable();
        let mut uncertain_keys = BTreeMap::new();
        for &id in unknown.iter().filter(|id| positions[id.0 as usize].is_none()) {
            for write in history.get_writes(id) {
                *uncertain_keys.entry(write.key).or_default() |= write.value.is_none();
            }
        }
        let iterate_acknowledgements = || {
            let known = history.transactions.iter().zip(history.iterate_known_positions());
            known.filter_map(|(transaction, position)| Some((transaction.decided_nanos, position?)))
        };
        let read_events = history
            .reads
            .iter()
            .map(|RecordedRead { read, .. }| (to_nanos(read.received_at), read.position));
        Self {
            history,
            options,
            versions: VersionIndex::new(history, &positions),
            positions,
            log,
            uncertain_keys,
            acknowledged: Frontier::new(iterate_acknowledgements()),
            observed: Frontier::new(iterate_acknowledgements().chain(read_events)),
        }
    }

    fn get_transaction(&self, id: TransactionId) -> &Transaction {
        &self.history.transactions[id.0 as usize]
    }

    fn is_position_taken(&self, position: u64) -> bool {
        self.log.binary_search_by_key(&position, |entry| entry.0).is_ok()
    }

    fn check_outcomes(&self, report: &mut CheckReport) {
        for id in self.history.iterate_transaction_ids() {
            let transaction = self.get_transaction(id);
            match transaction.get_outcome() {
                TransactionOutcome::Committed { .. } => report.committed_count += 1,
                TransactionOutcome::Aborted => report.aborted_count += 1,
                TransactionOutcome::Refused => report.refused_count += 1,
                TransactionOutcome::Unknown => report.unknown_count += 1,
            }
            if transaction.decided_nanos == UNDECIDED {
                continue;
            }
            let wait = Duration::from_nanos(
                transaction.decided_nanos.saturating_sub(transaction.first_sent_nanos),
            );
            report.longest_commit_wait = report.longest_commit_wait.max(wait);
            if self.options.max_commit_wait.is_some_and(|limit| wait > limit) {
                report.add(Promise::P5, || format!("{id:?} waited {wait:?} for its outcome"));
            }
        }
    }

    /// Positions are unique, epochs never fall, and a transaction follows every position that
    /// a client had received before sending it.
    fn check_log_order(&self, report: &mut CheckReport) {
        for pair in self.log.windows(2).filter(|pair| pair[0].0 == pair[1].0) {
            let ((position, first), (_, second)) = (pair[0], pair[1]);
            report
                .add(Promise::P2, || format!("{first:?} and {second:?} share position {position}"));
        }
        let mut highest_epoch = 0;
        for &(position, id) in &self.log {
            let Transaction { epoch, first_sent_nanos, .. } = *self.get_transaction(id);
            if epoch < highest_epoch {
                report.add(Promise::P2, || {
                    format!(
                        "epoch {epoch} acknowledged {id:?} at position {position}, after a record \
                         of epoch {highest_epoch}"
                    )
                });
            } else if epoch != NO_EPOCH {
                highest_epoch = epoch;
            }
            if let Some(seen) = self.observed.get_position_before(first_sent_nanos)
                && position <= seen
            {
                report.add(Promise::StrictSerializability, || {
                    format!("{id:?} got position {position}, but was sent after {seen} was seen")
                });
            }
        }
    }

    fn is_state_known(&self, key: u32, has_earlier_write: bool) -> bool {
        !self.uncertain_keys.contains_key(&key)
            && (has_earlier_write || !self.options.has_preexisting_rows)
    }

    fn check_preconditions(&self, report: &mut CheckReport) {
        for &(id, Precondition { key, version }) in &self.history.preconditions {
            let Some(position) = self.positions[id.0 as usize] else { continue };
            let (current, _) = self.versions.split_at(key, position.saturating_sub(1));
            let actual = current.and_then(|current| current.get_version());
            if actual != version && self.is_state_known(key, current.is_some()) {
                report.add(Promise::StrictSerializability, || {
                    format!(
                        "{id:?} committed at {position} requiring version {version:?} of key \
                         {key}, which had version {actual:?}"
                    )
                });
            }
        }
    }

    /// The version that a failure names differs from the required one, and the row had it at
    /// some time between the first attempt and the reply.
    fn check_precondition_failures(&self, report: &mut CheckReport) {
        let preconditions = &self.history.preconditions;
        for &(id, Precondition { key, version }) in &self.history.precondition_failures {
            let transaction = self.get_transaction(id);
            let start = preconditions.partition_point(|entry| entry.0 < id);
            let mut required = preconditions[start..].iter().take_while(|entry| entry.0 == id);
            let is_mismatch =
                required.any(|(_, entry)| entry.key == key && entry.version != version);

            let floor = self.observed.get_position_before(transaction.first_sent_nanos);
            let (current, later) = self.versions.split_at(key, floor.unwrap_or(0));
            let mut concurrent = later.take_while(|write| {
                self.get_transaction(write.writer).first_sent_nanos <= transaction.decided_nanos
            });
            let was_current = !self.is_state_known(key, current.is_some())
                || current.and_then(|current| current.get_version()) == version
                || concurrent.any(|write| write.get_version() == version);
            if !is_mismatch || !was_current {
                report.add(Promise::StrictSerializability, || {
                    format!("{id:?} failed on version {version:?} of key {key} without cause")
                });
            }
        }
    }

    fn check_read_position(&self, read: &Read, report: &mut CheckReport) {
        report.read_count += 1;
        let sent_nanos = to_nanos(read.sent_at);
        let is_linearizable = read.min_position.is_none();
        let acknowledged = (self.acknowledged.get_position_before(sent_nanos))
            .filter(|_| is_linearizable || !self.options.clocks_can_stop);
        if let Some(floor) = acknowledged.max(read.min_position)
            && read.position < floor
        {
            report.add(Promise::P4, || format!("{read:?} misses acknowledged position {floor}"));
        } else if let Some(floor) = self.observed.get_position_before(sent_nanos)
            && is_linearizable
            && read.position < floor
        {
            report.add(Promise::StrictSerializability, || {
                format!("{read:?} precedes an earlier read at position {floor}")
            });
        }
    }

    fn check_observations(&self, recorded: &RecordedRead, report: &mut CheckReport) {
        let position = recorded.read.position;
        report.observation_count += recorded.observations.len() as u64;
        let mut visible_writers = None;
        for &Observation { key, state } in &recorded.observations {
            let (current, _) = self.versions.split_at(key, position);
            let expected = current.and_then(|write| {
                let value = write.value?;
                Some(RowState::Present { writer: write.writer, version: write.position, value })
            });
            let is_explained = match state {
                RowState::Absent => {
                    expected.is_none() || self.uncertain_keys.get(&key) == Some(&true)
                }
                RowState::Preexisting => current.is_none() && self.options.has_preexisting_rows,
                _ => Some(state) == expected,
            };
            if is_explained {
                continue;
            }
            let promise = self.classify_invalid_state(key, state, position).unwrap_or_else(|| {
                // The state is an old one. That is a partial transaction if the same read shows
                // another row of the missing write, and otherwise a lost one.
                let visible = visible_writers.get_or_insert_with(|| collect_writers(recorded));
                let is_partial = current.is_some_and(|write| visible.contains(&write.writer));
                if is_partial { Promise::P3 } else { Promise::P1 }
            });
            report.add(promise, || {
                format!("key {key} at position {position} was {state:?}, expected {current:?}")
            });
        }
    }

    /// The promise that `state` breaks whatever else was written, or `None` if it is a state
    /// that the row had at an earlier position.
    fn classify_invalid_state(&self, key: u32, state: RowState, position: u64) -> Option<Promise> {
        let (writer, version, value) = match state {
            RowState::Absent => return None,
            RowState::Preexisting if self.options.has_preexisting_rows => return None,
            RowState::Preexisting => return Some(Promise::ValidAnswer),
            RowState::Inconsistent(_) => return Some(Promise::P3),
            RowState::Present { writer, version, value } => (writer, version, value),
        };
        let was_sent = writer < self.history.get_next_transaction_id()
            && self.history.get_writes(writer).contains(&Write { key, value: Some(value) });
        if !was_sent {
            return Some(Promise::ValidAnswer);
        }
        match self.positions[writer.0 as usize] {
            // Another transaction holds that position, so a second writer assigned it too.
            own if own != Some(version) && self.is_position_taken(version) => Some(Promise::P2),
            own if own != Some(version) => Some(Promise::P5),
            _ if version > position => Some(Promise::P3),
            _ => None,
        }
    }
}

fn collect_writers(read: &RecordedRead) -> BTreeSet<TransactionId> {
    let writers = read.observations.iter().filter_map(|observation| match observation.state {
        RowState::Present { writer, .. } => Some(writer),
        _ => None,
    });
    writers.collect()
}
