//! How the memory limit is divided, and the ledger account of each request.

use lantern_api::{ApiError, TenantName};
use lantern_scheduler::{MemoryAccount, MemoryLedger, MemoryUse, TenantKey};
use lantern_tenant::TenantOptions;

use crate::Node;

/// The task, the headers and the stream state of a request in progress.
const REQUEST_OVERHEAD_BYTES: usize = 8 << 10;

/// The node's memory limit in bytes. The cache has 30% of it and the ledger 60%. The rest is for
/// code, stacks, connections and the allocator.
///
/// Every use can take what the others leave of the ledger. The other percentages say when memory
/// that can be reclaimed is, so that requests are rarely refused because of it.
#[derive(Clone, Copy)]
pub(crate) struct MemoryLimit(pub u64);

impl MemoryLimit {
    fn get_share(self, percent: u64) -> u64 {
        self.0 / 100 * percent
    }

    pub fn get_cache_limit(self) -> u64 {
        self.get_share(30)
    }

    /// Returns the bytes of decoded run headers and dead marks above which headers are freed.
    pub fn get_index_limit(self) -> u64 {
        self.get_share(8)
    }

    /// Returns the size of all memtables above which the largest are checkpointed early.
    pub fn get_memtable_target(self) -> u64 {
        self.get_share(7)
    }

    /// Returns the bytes of records that all tenants together may have awaiting a checkpoint.
    pub fn get_memtable_limit(self) -> u64 {
        self.get_share(16)
    }

    /// Sets the ledger's capacity, and lowers the sizes in `options` to fit one tenant's share of it.
    pub fn limit_tenant_options(self, options: TenantOptions) -> TenantOptions {
        TenantOptions {
            ledger_capacity_bytes: self.get_share(60),
            checkpoint_bytes: options.checkpoint_bytes.min(self.get_share(3)),
            max_memtable_bytes: options.max_memtable_bytes.min(self.get_share(9)),
            max_cursor_memory_bytes: options.max_cursor_memory_bytes.min(self.get_share(3)),
            ..options
        }
    }
}

impl Node {
    pub fn get_ledger(&self) -> &MemoryLedger {
        self.0.tenant_context.get_ledger()
    }

    /// Opens an empty account, such as for a body that is arriving or a reply that is being sent.
    pub fn open_request_account(&self, tenant: &TenantName) -> MemoryAccount {
        self.get_ledger().open_account(TenantKey::from_name(tenant.as_str()), MemoryUse::Request)
    }

    /// Opens the account to attach to a request, and reserves its body in it.
    pub fn reserve_request(
        &self,
        tenant: &TenantName,
        body_bytes: usize,
    ) -> Result<MemoryAccount, ApiError> {
        let account = self.open_request_account(tenant);
        let byte_count = body_bytes + REQUEST_OVERHEAD_BYTES;
        (account.reserve_bytes(byte_count))
            .inspect_err(|_| self.0.counters.overloaded.increment())?
            .transfer_to_account(byte_count);
        Ok(account)
    }
}
