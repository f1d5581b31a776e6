//! The memory limit of one request.

use std::sync::atomic::{AtomicUsize, Ordering};

use lantern_api::ApiError;

/// Counts the allocations that grow with the data or the request. Small fixed costs are ignored.
pub(crate) struct MemoryBudget {
    limit: usize,
    used_bytes: AtomicUsize,
}

/// A share of a [`MemoryBudget`], returned when it is dropped.
pub(crate) struct Reservation<'a> {
    budget: &'a MemoryBudget,
    byte_count: usize,
}

impl MemoryBudget {
    pub fn new(limit: usize) -> Self {
        Self { limit, used_bytes: AtomicUsize::new(0) }
    }

    pub fn get_limit(&self) -> usize {
        self.limit
    }

    /// Takes `byte_count` until the end of the request.
    pub fn consume(&self, byte_count: usize) -> Result<(), ApiError> {
        if self.used_bytes.fetch_add(byte_count, Ordering::Relaxed) + byte_count > self.limit {
            return Err(ApiError::limit_exceeded(format!(
                "the request needs more than {} bytes of memory; use fewer queries, smaller \
                 limits or narrower traversal steps",
                self.limit
            )));
        }
        Ok(())
    }

    pub fn reserve(&self, byte_count: usize) -> Result<Reservation<'_>, ApiError> {
        let mut reservation = Reservation { budget: self, byte_count: 0 };
        reservation.grow(byte_count)?;
        Ok(reservation)
    }
}

impl Reservation<'_> {
    pub fn grow(&mut self, byte_count: usize) -> Result<(), ApiError> {
        self.byte_count += byte_count;
        self.budget.consume(byte_count)
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.budget.used_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}
