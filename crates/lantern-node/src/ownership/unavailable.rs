//! The tenants that may be left without an owner unless this node tries them again.

use std::{collections::BTreeMap, time::Duration};

use lantern_api::{ApiError, TenantName};
use parking_lot::Mutex;

use crate::backoff::Backoff;

/// A tenant that failed to open with `corruption` is not claimed again for this long.
const CORRUPTION_RETRY_DELAY: Duration = Duration::from_secs(10);

struct UnavailableEntry {
    /// `None` until an attempt has failed, since another node may serve the tenant by now.
    error: Option<ApiError>,
    error_time: Duration,
    backoff: Backoff,
}

impl UnavailableEntry {
    fn is_corrupt(&self) -> bool {
        self.error.as_ref().is_some_and(|error| error.code.is_unreadable_data())
    }
}

/// The tenants that this node failed to open or stopped serving, and that may have no owner.
#[derive(Default)]
pub(super) struct UnavailableTenants(Mutex<BTreeMap<TenantName, UnavailableEntry>>);

impl UnavailableTenants {
    /// Records the latest error. An error about unreadable data is replaced only by another one.
    pub fn insert_tenant(&self, tenant: &TenantName, error: ApiError, now: Duration) {
        let mut tenants = self.0.lock();
        let previous = tenants.get(tenant);
        if !previous.is_some_and(UnavailableEntry::is_corrupt) || error.code.is_unreadable_data() {
            let backoff = previous.map_or(Backoff::new(now), |entry| entry.backoff);
            let entry = UnavailableEntry { error: Some(error), error_time: now, backoff };
            tenants.insert(tenant.clone(), entry);
        }
    }

    /// Has `tenant` tried again. It is listed only if that fails.
    pub fn schedule_attempt(&self, tenant: &TenantName, now: Duration) {
        let entry = UnavailableEntry { error: None, error_time: now, backoff: Backoff::new(now) };
        self.0.lock().entry(tenant.clone()).or_insert(entry);
    }

    pub fn remove_tenant(&self, tenant: &TenantName) {
        self.0.lock().remove(tenant);
    }

    pub fn is_corrupt(&self, tenant: &TenantName) -> bool {
        self.0.lock().get(tenant).is_some_and(UnavailableEntry::is_corrupt)
    }

    /// Repeats a recent `corruption` or `newer_format`, so that requests do not cause a claim each.
    pub fn check_corruption(&self, tenant: &TenantName, now: Duration) -> Result<(), ApiError> {
        match self.0.lock().get(tenant) {
            Some(UnavailableEntry { error: Some(error), error_time, .. })
                if error.code.is_unreadable_data()
                    && now.saturating_sub(*error_time) < CORRUPTION_RETRY_DELAY =>
            {
                Err(error.clone())
            }
            _ => Ok(()),
        }
    }

    pub fn list_tenants(&self) -> Vec<(TenantName, ApiError)> {
        let tenants = self.0.lock();
        tenants
            .iter()
            .filter_map(|(name, entry)| Some((name.clone(), entry.error.clone()?)))
            .collect()
    }

    pub fn list_names(&self) -> Vec<TenantName> {
        self.0.lock().keys().cloned().collect()
    }

    pub fn start_due_attempts(&self, now: Duration) -> Vec<TenantName> {
        (self.0.lock().iter_mut())
            .filter_map(|(name, entry)| entry.backoff.start_attempt(now).then(|| name.clone()))
            .collect()
    }
}
