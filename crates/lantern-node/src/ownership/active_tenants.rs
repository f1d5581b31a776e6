//! The open tenants that the periodic work has to visit.
//!
//! Most open tenants of a large database wait for their release. Such a tenant is *parked*: it is a
//! pending future, which completes with its next request, with the end of its epoch or with a timeout.
//! Only then does it become *active* again, so a tick takes time in proportion to the traffic.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use lantern_api::TenantName;

use super::table::OpenTenant;

#[derive(Default)]
pub(super) struct ActiveTenants {
    active: BTreeMap<TenantName, Arc<OpenTenant>>,
    parked: FuturesUnordered<BoxFuture<'static, Arc<OpenTenant>>>,
}

impl ActiveTenants {
    /// Adds `opened_tenants` and the parked tenants that have work again, and returns all active ones.
    /// A tenant whose epoch has ended is returned once more, and then forgotten.
    pub fn update_tenants(&mut self, opened_tenants: Vec<Arc<OpenTenant>>) -> Vec<Arc<OpenTenant>> {
        let mut tenants = Vec::new();
        // Tokio's cooperative budget would end this loop while tenants are ready.
        let take_ready = || tokio::task::unconstrained(self.parked.next()).now_or_never()?;
        for open in std::iter::from_fn(take_ready).chain(opened_tenants) {
            if open.tenant.get_log().is_deposed() {
                tenants.push(open);
            } else {
                self.active.insert(open.name.clone(), open);
            }
        }
        tenants.extend(self.active.values().cloned());
        self.active.retain(|_, open| !open.tenant.get_log().is_deposed());
        tenants
    }

    /// Omits `open` from the active tenants until it has work, and for at most `timeout`.
    pub fn park_tenant(&mut self, open: Arc<OpenTenant>, timeout: Duration) {
        if self.active.get(&open.name).is_some_and(|active| Arc::ptr_eq(active, &open)) {
            self.active.remove(&open.name);
            let timer = tokio::time::sleep(timeout);
            self.parked.push(Box::pin(async move {
                tokio::select! {
                    biased;
                    () = open.use_tracker.wait_for_request() => {}
                    () = open.tenant.wait_stopped() => {}
                    () = timer => {}
                }
                open
            }));
        }
    }
}
