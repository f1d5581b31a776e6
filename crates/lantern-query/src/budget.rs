//! The memory limit of one request.

use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

use lantern_api::ApiError;
use lantern_scheduler::MemoryAccount;

/// The node's ledger is shared by all threads, so a budget draws from it in steps of this size.
const LEDGER_STEP_BYTES: usize = 64 << 10;

/// Counts the allocations that grow with the data or the request. Small fixed costs are ignored.
pub(crate) struct MemoryBudget {
    limit: usize,
    used_bytes: AtomicUsize,
    /// The peak of `used_bytes`, in the account of the request.
    ledger_reservation: Mutex<lantern_scheduler::Reservation>,
}

/// A share of a [`MemoryBudget`], returned when it is dropped.
pub(crate) struct Reservation<'a> {
    budget: &'a MemoryBudget,
    byte_count: usize,
}

impl MemoryBudget {
    pub fn new(limit: usize) -> Self {
        let ledger_reservation = MemoryAccount::get_current().record_bytes(0).into();
        Self { limit, used_bytes: AtomicUsize::new(0), ledger_reservation }
    }

    pub fn get_limit(&self) -> usize {
        self.limit
    }

    /// Takes `byte_count` until the end of the request.
    pub fn consume(&self, byte_count: usize) -> Result<(), ApiError> {
        let used_bytes = self.used_bytes.fetch_add(byte_count, Ordering::Relaxed) + byte_count;
        if used_bytes > self.limit {
            return Err(ApiError::limit_exceeded(format!(
                "the request needs more than {} bytes of memory; use fewer queries, smaller \
                 limits or narrower traversal steps",
                self.limit
            )));
        }
        let mut reservation = self.ledger_reservation.lock().expect("reserving does not panic");
        reservation.grow_to(used_bytes.next_multiple_of(LEDGER_STEP_BYTES))
    }

    pub fn reserve(&self, byte_count: usize) -> Result<Reservation<'_>, ApiError> {
        let mut reservation = Reservation { budget: self, byte_count: 0 };
        reservation.grow(byte_count)?;
        Ok(reservation)
    }

    /// Leaves what was consumed in the request's account, for results that live until the reply is
    /// encoded. A failed request frees it at once instead, for the requests that it competes with.
    pub fn transfer_to_account(&self) {
        let mut reservation = self.ledger_reservation.lock().expect("reserving does not panic");
        reservation.transfer_to_account(self.used_bytes.load(Ordering::Relaxed));
    }
}

impl Reservation<'_> {
    pub fn grow(&mut self, byte_count: usize) -> Result<(), ApiError> {
        self.byte_count += byte_count;
        self.budget.consume(byte_count)
    }

    /// Takes over the bytes of `other`, which is from the same budget.
    pub fn absorb(&mut self, mut other: Self) {
        self.byte_count += std::mem::take(&mut other.byte_count);
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.budget.used_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}
