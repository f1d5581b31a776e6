//! The result of a history check.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// One lost segment can fail millions of observations, so a report keeps only the first few.
const MAX_EXAMPLES_PER_PROMISE: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    /// An acknowledged write survives.
    P1,
    /// At most one epoch extends a log, and a deposed writer's commits never count.
    P2,
    /// A read sees a transaction in all four models at one position, or not at all.
    P3,
    /// A client that has seen an acknowledgement reads that write or a later state.
    P4,
    /// A request id has one outcome, and a refusal never counts as saved.
    P5,
    /// Positions agree with real time, and preconditions hold exactly at their position.
    StrictSerializability,
    /// A reply is well formed and satisfies its request's filter, order and limit.
    ValidAnswer,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    pub message: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckReport {
    pub committed_count: u64,
    pub aborted_count: u64,
    pub refused_count: u64,
    pub unknown_count: u64,
    pub read_count: u64,
    pub observation_count: u64,
    /// The longest time from a transaction's first attempt to its final outcome.
    pub longest_commit_wait: Duration,
    pub violation_counts: BTreeMap<Promise, u64>,
    /// The first few violations of each promise.
    pub examples: Vec<Violation>,
}

impl CheckReport {
    pub fn is_clean(&self) -> bool {
        self.violation_counts.is_empty()
    }

    pub fn get_violation_count(&self) -> u64 {
        self.violation_counts.values().sum()
    }

    pub(super) fn add(&mut self, promise: Promise, format_message: impl FnOnce() -> String) {
        let count = self.violation_counts.entry(promise).or_default();
        *count += 1;
        if *count <= MAX_EXAMPLES_PER_PROMISE as u64 {
            self.examples.push(Violation { promise, message: format_message() });
        }
    }

    /// Adds another report, with `prefix` (such as its tenant's name) before each message.
    pub fn merge(&mut self, prefix: &str, other: Self) {
        self.committed_count += other.committed_count;
        self.aborted_count += other.aborted_count;
        self.refused_count += other.refused_count;
        self.unknown_count += other.unknown_count;
        self.read_count += other.read_count;
        self.observation_count += other.observation_count;
        self.longest_commit_wait = self.longest_commit_wait.max(other.longest_commit_wait);
        for (promise, count) in other.violation_counts {
            *self.violation_counts.entry(promise).or_default() += count;
        }
        for Violation { promise, message } in other.examples {
            let kept = self.examples.iter().filter(|example| example.promise == promise);
            if kept.count() < MAX_EXAMPLES_PER_PROMISE {
                self.examples.push(Violation { promise, message: format!("{prefix}{message}") });
            }
        }
    }
}

impl fmt::Display for CheckReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} violations in {} committed, {} aborted, {} refused and {} unknown transactions \
             and {} reads of {} rows",
            self.get_violation_count(),
            self.committed_count,
            self.aborted_count,
            self.refused_count,
            self.unknown_count,
            self.read_count,
            self.observation_count,
        )?;
        for Violation { promise, message } in &self.examples {
            write!(formatter, "\n  {promise:?}: {message}")?;
        }
        Ok(())
    }
}
