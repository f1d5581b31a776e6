//! The causes of `overloaded`.

use crate::{ApiError, ErrorCode};

/// The queue or limit that has refused a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gate {
    /// The tenant's tasks have a persistent backlog.
    Cpu,
    /// The tenant's cache misses have a persistent backlog.
    BucketReads,
    Memory,
    /// Too many of the tenant's records await a checkpoint.
    Checkpoints,
    /// Too many records await their upload.
    Log,
    /// Too many of the tenant's compactions, restores or copies are running.
    Operations,
    Quota,
    /// The tenant's transactions that are evaluated one at a time have a persistent backlog.
    Transactions,
    /// Too many tenants are waiting to be opened or created.
    Openings,
}

impl Gate {
    /// The values of `gate` in errors and metrics, in the order of the variants.
    pub const NAMES: [&str; 9] = [
        "cpu",
        "bucket_reads",
        "memory",
        "checkpoints",
        "log",
        "operations",
        "quota",
        "transactions",
        "openings",
    ];
}

impl ApiError {
    /// Creates an `overloaded` error.
    pub fn overloaded(gate: Gate, message: impl Into<String>) -> Self {
        Self::new(ErrorCode::Overloaded, message).with_detail("gate", Gate::NAMES[gate as usize])
    }

    /// Adds the key `retry_after`, which is also the value of the header `Retry-After`.
    #[must_use]
    pub fn with_retry_after(self, seconds: u64) -> Self {
        self.with_detail("retry_after", seconds)
    }

    /// Returns the index of its `gate` in [`Gate::NAMES`].
    pub fn find_gate_index(&self) -> Option<usize> {
        let gate = self.details.get("gate")?;
        Gate::NAMES.iter().position(|name| gate == name)
    }
}
