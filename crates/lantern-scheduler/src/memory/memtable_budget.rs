//! Divides a node's space for records that await a checkpoint among its tenants.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use lantern_api::{ApiError, Gate};

use super::{MemoryLedger, MemoryUse, Reservation};
use crate::TenantKey;

/// The bytes of memory for each byte of a memtable's size. Analyzed terms, vector codes and key
/// tables add about a half to typical records.
pub const MEMTABLE_MEMORY_FACTOR: u64 = 2;

/// The calls of `take_shortage_bytes`, 100 ms apart, for which checkpoints keep space for a retry.
const SHORTAGE_POLL_COUNT: u64 = 50;

pub(super) struct BudgetState {
    capacity_bytes: AtomicU64,
    guaranteed_bytes: AtomicU64,
    /// The free space that the largest refused record needs, until it passes or its polls run out.
    required_bytes: AtomicU64,
    remaining_poll_count: AtomicU64,
}

impl Default for BudgetState {
    fn default() -> Self {
        Self {
            capacity_bytes: u64::MAX.into(),
            guaranteed_bytes: 0.into(),
            required_bytes: 0.into(),
            remaining_poll_count: 0.into(),
        }
    }
}

/// A tenant may hold the guaranteed size, or else less than twice what stays free. So busy tenants
/// get equal parts, and no other tenant's backlog refuses a quiet one. Sizes are those of memtables.
pub struct MemtableBudget<'a> {
    ledger: &'a MemoryLedger,
    state: &'a BudgetState,
}

impl<'a> MemtableBudget<'a> {
    pub(super) fn new(ledger: &'a MemoryLedger) -> Self {
        Self { ledger, state: &ledger.0.memtable_budget }
    }

    pub fn set_capacity_bytes(&self, byte_count: u64) {
        self.state.capacity_bytes.store(byte_count, Relaxed);
    }

    pub fn set_guaranteed_bytes(&self, byte_count: u64) {
        self.state.guaranteed_bytes.store(byte_count, Relaxed);
    }

    /// Returns the bytes that checkpoints must free for the retry of a refused record. Other
    /// tenants refill the space, so a refusal counts for `SHORTAGE_POLL_COUNT` calls.
    pub fn take_shortage_bytes(&self) -> u64 {
        let decrement_count = |count: u64| count.checked_sub(1);
        if self.state.remaining_poll_count.fetch_update(Relaxed, Relaxed, decrement_count).is_err()
        {
            self.state.required_bytes.store(0, Relaxed);
        }
        self.state.required_bytes.load(Relaxed).saturating_sub(self.get_free_bytes())
    }

    fn get_free_bytes(&self) -> u64 {
        let used_bytes = self.ledger.get_bytes(MemoryUse::Memtable) / MEMTABLE_MEMORY_FACTOR;
        self.state.capacity_bytes.load(Relaxed).saturating_sub(used_bytes)
    }

    /// Returns whether memtables exceed the capacity by more than the guarantees can explain.
    pub fn is_overcommitted(&self) -> bool {
        let used_bytes = self.ledger.get_bytes(MemoryUse::Memtable) / MEMTABLE_MEMORY_FACTOR;
        used_bytes / 3 * 2 > self.state.capacity_bytes.load(Relaxed)
    }

    /// Returns whether memtables take two thirds of the capacity. Timely checkpoints keep them below half.
    pub fn is_nearly_full(&self) -> bool {
        self.get_free_bytes() < self.state.capacity_bytes.load(Relaxed) / 3
    }

    fn is_within_share(&self, held_bytes: u64, free_bytes: u64) -> bool {
        held_bytes <= self.state.guaranteed_bytes.load(Relaxed) || held_bytes / 2 < free_bytes
    }

    /// Fails with `overloaded` unless a tenant may hold `held_bytes` while `free_bytes` stay free.
    pub fn check_share(&self, held_bytes: u64, free_bytes: u64) -> Result<(), ApiError> {
        if self.is_within_share(held_bytes, free_bytes) {
            return Ok(());
        }
        let message = format!(
            "checkpoints lag behind commits: {held_bytes} bytes of the tenant would await one, and \
             the node would have space for {free_bytes} more"
        );
        Err(ApiError::overloaded(Gate::Checkpoints, message))
    }

    /// Returns whether a tenant could not hold twice its `held_bytes`.
    pub fn needs_checkpoint(&self, held_bytes: u64) -> bool {
        !self.is_within_share(2 * held_bytes, self.get_free_bytes().saturating_sub(held_bytes))
    }

    /// Reserves `record_bytes` for a tenant that has `held_bytes`, until its memtable counts them.
    pub fn reserve_record(
        &self,
        held_bytes: u64,
        record_bytes: u64,
    ) -> Result<Reservation, ApiError> {
        let max_bytes = self.state.capacity_bytes.load(Relaxed) / 3 * 2;
        if record_bytes >= max_bytes {
            return Err(ApiError::limit_exceeded(format!(
                "the commit's rows and indexes need {} bytes of memory; the node's memory limit \
                 allows {} for one commit",
                MEMTABLE_MEMORY_FACTOR * record_bytes,
                MEMTABLE_MEMORY_FACTOR * max_bytes
            )));
        }
        // A busy node is never empty, so a quiet tenant's record needs at most 3/4 of the capacity
        // to be free. That still leaves 1/12 of it beside the largest record.
        let share_bytes = record_bytes + record_bytes / 2 + 1;
        let required_bytes = share_bytes.min(self.state.capacity_bytes.load(Relaxed) / 4 * 3);
        let waived_bytes = if held_bytes == 0 { share_bytes - required_bytes } else { 0 };
        // The first check keeps a refused record out of the total that other tenants see. The
        // second one detects concurrent reservations.
        let (new_bytes, free_bytes) = (held_bytes + record_bytes, self.get_free_bytes());
        let remaining_bytes = (free_bytes + waived_bytes).saturating_sub(record_bytes);
        self.check_share(new_bytes, remaining_bytes).inspect_err(|_| {
            if self.state.required_bytes.load(Relaxed) <= required_bytes {
                self.state.remaining_poll_count.store(SHORTAGE_POLL_COUNT, Relaxed);
                self.state.required_bytes.fetch_max(required_bytes, Relaxed);
            }
        })?;
        let account = self.ledger.open_account(TenantKey::NODE, MemoryUse::Memtable);
        let reservation = account.record_bytes((MEMTABLE_MEMORY_FACTOR * record_bytes) as usize);
        self.check_share(new_bytes, self.get_free_bytes() + waived_bytes)?;
        if (1..=required_bytes).contains(&self.state.required_bytes.load(Relaxed)) {
            self.state.required_bytes.store(0, Relaxed);
        }
        Ok(reservation)
    }
}
