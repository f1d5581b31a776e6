//! Chooses the first position and epoch of a restored tenant.
//!
//! Both derive from the clock, which rises faster than any log. The deletion of a damaged tenant
//! puts its name ahead of the clock, so that name's clock gets an offset.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Result, ensure};
use lantern_api::{Epoch, Position, TenantName};
use lantern_bucket::ListRequest;
use lantern_log::{Log, MANIFEST_PREFIX};

use crate::{Database, ManifestObjects, database::PRIORITY};

/// S3 rejects the requests of a host whose clock is further off; other stores may not.
pub(crate) const MAX_CLOCK_SKEW_MS: u64 = 15 * 60_000;

impl Database {
    /// Returns how long a restore into this database waits, because the clocks of this host and of the
    /// store differ. After that time, the earlier clock has passed every position of a lost database
    /// and is not ahead of the true time, whichever of the two is right.
    pub async fn compute_restore_delay(&self) -> Result<Duration> {
        // Only a successful response gives the store's time, and an empty prefix answers no GET so.
        let request = ListRequest { max_keys: 1, ..ListRequest::new(MANIFEST_PREFIX) };
        self.bucket.list_page(&request, PRIORITY).await?;
        let difference = self.log.get_clock_difference();
        ensure!(
            difference <= Duration::from_millis(MAX_CLOCK_SKEW_MS),
            "the clocks of this host and the target's store, from which new positions derive, differ by {} s; correct the wrong one",
            difference.as_secs()
        );
        Ok(difference)
    }
}

/// The microseconds by which names were ahead of the clock.
#[derive(Default)]
pub(crate) struct ClockOffsets(BTreeMap<TenantName, u64>);

impl ClockOffsets {
    /// Adds the offsets of `manifests` at `time_ms`, the start of the backup's last run. They are
    /// rounded up to whole eras, so that a backup of the restored database gives the same ones.
    pub fn add_manifests(&mut self, manifests: &ManifestObjects, time_ms: u64) {
        for manifest in manifests.0.keys().flat_map(|name| manifests.decode_manifest(name)) {
            let position =
                manifest.checkpoint_position.0.max(manifest.epoch.0 * Log::POSITIONS_PER_EPOCH);
            if let exact @ 1.. = position.saturating_sub(time_ms * 1000) {
                let rounded = exact
                    .saturating_sub(MAX_CLOCK_SKEW_MS * 1000)
                    .next_multiple_of(Log::POSITIONS_PER_ERA);
                let offset = self.0.entry(manifest.tenant).or_default();
                *offset = exact.max(rounded).max(*offset);
            }
        }
    }

    pub fn list_names(&self) -> impl Iterator<Item = &TenantName> {
        self.0.keys()
    }

    /// Returns a position and an epoch above those that `name` can have reached by now.
    pub fn compute_origin(&self, log: &Log, name: &TenantName) -> (Position, Epoch) {
        let position = log.get_recovery_origin().0.0 + self.0.get(name).unwrap_or(&0);
        (Position(position), Epoch(position / Log::POSITIONS_PER_EPOCH))
    }
}
