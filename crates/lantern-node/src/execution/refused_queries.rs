//! Counts the queries that are refused for lack of bucket reads as part of their tenant's demand.
//!
//! Caches choose tenants by their queries. If only the admitted ones counted, an uncached tenant
//! could never earn its space. If every attempt counted, its retries would outweigh the queries of
//! the cached tenants, and the two groups would keep changing places. So a table of the hashes of
//! recently refused requests identifies the retries.

use std::sync::{
    OnceLock,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use bytes::Bytes;
use lantern_api::Gate;
use lantern_runtime::Runtime;
use lantern_scheduler::TenantKey;
use lantern_tenant::TenantError;
use twox_hash::XxHash3_64;

use crate::{NodeRequest, ownership::OpenTenant};

/// At 1,000 refused queries a second, 98% of the hashes outlast the second before a retry.
const SLOT_COUNT: usize = 1 << 16;

/// Each slot has half of a hash, and is indexed by the other half. The first refusal allocates them.
#[derive(Default)]
pub(super) struct RefusedQueries(OnceLock<Box<[AtomicU32]>>);

impl RefusedQueries {
    pub fn record_result(
        &self,
        open: &OpenTenant,
        request: &NodeRequest,
        result: &Result<Bytes, TenantError>,
        runtime: &Runtime,
    ) {
        let is_refused = matches!(result, Err(TenantError::Api(error)) if error.find_gate_index() == Some(Gate::BucketReads as usize));
        if !is_refused && (result.is_err() || open.activity.lock().refusal_balance.is_none()) {
            return;
        }
        let slots = self.0.get_or_init(|| (0..SLOT_COUNT).map(|_| AtomicU32::new(0)).collect());
        let seed = TenantKey::from_name(open.name.as_str()).into();
        let hash = XxHash3_64::oneshot_with_seed(seed, &request.body);
        let (slot, tag) = (&slots[(hash >> 32) as usize % SLOT_COUNT], hash as u32);
        let change = match is_refused {
            true => i64::from(slot.swap(tag, Relaxed) != tag),
            // Its first refusal has counted it.
            false => -i64::from(slot.compare_exchange(tag, 0, Relaxed, Relaxed).is_ok()),
        };
        let mut activity = open.activity.lock();
        *activity.refusal_balance.get_or_insert(0) += change;
        activity.last_query_time = Some(runtime.now());
    }
}
