//! The accounts of the ledger, and their reservations.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use lantern_api::{ApiError, Gate};
use tokio::task::futures::TaskLocalFuture;

use super::{MemoryLedger, MemoryUse};
use crate::TenantKey;

/// A request that holds less has done too little work to deserve priority.
const MIN_PRIORITY_BYTES: u64 = 4 << 20;

tokio::task_local! {
    static CURRENT_ACCOUNT: MemoryAccount;
}

/// The memory of one request, or of one use of a tenant's data. Clones share their total. The default
/// account belongs to no ledger and refuses nothing.
#[derive(Clone, Default)]
pub struct MemoryAccount(Option<Arc<AccountState>>);

struct AccountState {
    ledger: MemoryLedger,
    tenant: TenantKey,
    memory_use: MemoryUse,
    byte_count: AtomicU64,
    has_priority: AtomicBool,
}

impl AccountState {
    /// Adds `difference`, in two's complement, to the totals.
    fn add_bytes(&self, difference: u64) {
        if difference != 0 {
            let byte_count =
                self.byte_count.fetch_add(difference, Relaxed).wrapping_add(difference);
            if byte_count < MIN_PRIORITY_BYTES && self.has_priority.load(Relaxed) {
                self.has_priority.store(false, Relaxed);
                self.ledger.get_priority_flag(self.tenant).store(false, Relaxed);
            }
            // Stored data counts towards no share, so a tenant that loads data can still read it.
            if !matches!(
                self.memory_use,
                MemoryUse::Memtable
                    | MemoryUse::Cursor
                    | MemoryUse::Index
                    | MemoryUse::Schema
                    | MemoryUse::Tenant
            ) {
                self.ledger.get_tenant_total(self.tenant).fetch_add(difference, Relaxed);
            }
            self.ledger.0.bytes_by_use[self.memory_use as usize].fetch_add(difference, Relaxed);
        }
    }

    /// Returns whether this is, or has now become, its tenant's one request with priority.
    fn acquire_priority(&self) -> bool {
        if self.memory_use == MemoryUse::Request
            && self.byte_count.load(Relaxed) >= MIN_PRIORITY_BYTES
            && !self.ledger.get_priority_flag(self.tenant).swap(true, Relaxed)
        {
            self.has_priority.store(true, Relaxed);
        }
        self.has_priority.load(Relaxed)
    }

    /// Fails unless this account may hold `increase` bytes more than it does.
    fn check_share(&self, increase: u64) -> Result<(), ApiError> {
        let own_bytes = self.byte_count.load(Relaxed).saturating_add(increase);
        let max_bytes = self.ledger.get_max_request_bytes();
        if own_bytes > max_bytes {
            return Err(ApiError::limit_exceeded(format!(
                "the request needs at least {own_bytes} bytes of memory; the node's memory limit \
                 allows {max_bytes} for one request"
            )));
        }
        let tenant_bytes = self.ledger.get_tenant_total(self.tenant).load(Relaxed) + increase;
        // An account's own bytes count half, so a tenant's newest requests are refused before the
        // one that has come furthest.
        let mut required_free_bytes = tenant_bytes.saturating_sub(own_bytes / 2);
        if self.memory_use == MemoryUse::Merge {
            required_free_bytes += self.ledger.get_share_growth_bytes();
        }
        let is_enough = |free_bytes| {
            free_bytes >= required_free_bytes
                || (free_bytes >= tenant_bytes / 3 && self.acquire_priority())
        };
        while !self.ledger.get_free_bytes(increase).is_some_and(is_enough) {
            if self.ledger.0.evict_entry.get().is_some_and(|evict_entry| evict_entry()) {
                continue;
            }
            let message =
                format!("{tenant_bytes} bytes exceed the tenant's share of the node's memory");
            return Err(ApiError::overloaded(Gate::Memory, message));
        }
        Ok(())
    }
}

impl Drop for AccountState {
    fn drop(&mut self) {
        self.add_bytes(self.byte_count.load(Relaxed).wrapping_neg());
    }
}

impl MemoryAccount {
    pub(super) fn new(ledger: MemoryLedger, tenant: TenantKey, memory_use: MemoryUse) -> Self {
        Self(Some(Arc::new(AccountState {
            ledger,
            tenant,
            memory_use,
            byte_count: 0.into(),
            has_priority: false.into(),
        })))
    }

    /// Returns the innermost attached account, or the default one.
    pub fn get_current() -> Self {
        CURRENT_ACCOUNT.try_with(Self::clone).unwrap_or_default()
    }

    /// Makes this the current account whenever `future` is polled. A spawned task does not inherit it.
    pub fn attach_to<F: Future>(self, future: F) -> TaskLocalFuture<Self, F> {
        CURRENT_ACCOUNT.scope(self, future)
    }

    /// Returns the sum of the account's reservations.
    pub fn get_bytes(&self) -> u64 {
        self.0.as_ref().map_or(0, |state| state.byte_count.load(Relaxed))
    }

    pub fn get_tenant(&self) -> Option<TenantKey> {
        self.0.as_ref().map(|state| state.tenant)
    }

    /// See [`MemoryLedger::get_max_request_bytes`]. The default account has no limit.
    pub fn get_max_request_bytes(&self) -> u64 {
        self.0.as_ref().map_or(u64::MAX, |state| state.ledger.get_max_request_bytes())
    }

    /// Returns the bytes that no account of the ledger holds. The default account has no limit.
    pub fn get_free_bytes(&self) -> u64 {
        self.0.as_ref().map_or(u64::MAX, |state| state.ledger.get_free_bytes(0).unwrap_or(0))
    }

    /// Reserves `byte_count`, or fails like [`Reservation::grow`].
    pub fn reserve_bytes(&self, byte_count: usize) -> Result<Reservation, ApiError> {
        let mut reservation = self.record_bytes(0);
        reservation.grow(byte_count).map(|()| reservation)
    }

    /// Records memory that cannot be refused.
    pub fn record_bytes(&self, byte_count: usize) -> Reservation {
        let mut reservation = Reservation { account: self.clone(), byte_count: 0 };
        reservation.set_bytes(byte_count as u64);
        reservation
    }
}

/// Memory that returns to the ledger when this is dropped.
#[derive(Default)]
pub struct Reservation {
    account: MemoryAccount,
    byte_count: u64,
}

impl Reservation {
    pub fn get_bytes(&self) -> u64 {
        self.byte_count
    }

    /// Adds `byte_count`. Fails with `overloaded` if the tenant has used up its share, and with
    /// `limit_exceeded` if the account would be too large even for an idle node.
    pub fn grow(&mut self, byte_count: usize) -> Result<(), ApiError> {
        let increase = byte_count as u64;
        if let Some(state) = self.account.0.as_ref().filter(|_| increase > 0) {
            // The first check keeps a refused amount out of the totals that other tenants see. The
            // second one detects concurrent reservations.
            state.check_share(increase)?;
            state.add_bytes(increase);
            state.check_share(0).inspect_err(|_| state.add_bytes(increase.wrapping_neg()))?;
        }
        self.byte_count += increase;
        Ok(())
    }

    /// Grows to at least `byte_count`.
    pub fn grow_to(&mut self, byte_count: usize) -> Result<(), ApiError> {
        self.grow(byte_count.saturating_sub(self.byte_count as usize))
    }

    /// Sets the size without a check, to release memory or to record what cannot be refused.
    pub fn set_bytes(&mut self, byte_count: u64) {
        if let Some(state) = &self.account.0 {
            state.add_bytes(byte_count.wrapping_sub(self.byte_count));
        }
        self.byte_count = byte_count;
    }

    /// Leaves `byte_count` reserved until the account and its reservations are dropped, for a result
    /// that outlives its producer, and releases the rest.
    pub fn transfer_to_account(&mut self, byte_count: usize) {
        self.set_bytes(self.byte_count.min(byte_count as u64));
        self.byte_count = 0;
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.set_bytes(0);
    }
}
