//! Deletes the tenants that cannot be opened, and notices lost manifests.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::Ordering::{Relaxed, SeqCst},
    },
    time::Duration,
};

use futures::future::join_all;
use lantern_api::{ApiError, Epoch, Position, TenantName};
use lantern_bucket::Priority;
use lantern_cluster::MEMBERSHIP_LEASE_WAIT;
use lantern_log::{
    Log, LogError, ManifestState, StreamId, get_manifest_key, has_tenant_objects,
    has_version_record,
};
use lantern_tenant::{ErasureScope, TenantError, is_retaining_tombstone, report_required_purge};
use tokio::time::{sleep, timeout};

use super::{
    Ownership,
    acquisition::handle_log_error,
    table::{Acquisition, OpenTenant},
};
use crate::{
    errors::{
        convert_log_error, create_incarnation_error, create_retryable_error,
        create_unavailable_error,
    },
    message::Message,
};

const STOP_RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// The listings that have found no object of a name are not repeated within this time, as for the
/// second lookup of a creation. A tenant that was created meanwhile has a version record.
const EMPTY_LISTING_VALIDITY: Duration = Duration::from_secs(5);

impl Ownership {
    /// Writes the tombstone of `incarnation` without opening the tenant. A damaged manifest has
    /// incarnation 0, so a late copy of an earlier deletion leaves it for a repair.
    pub(super) async fn erase_tenant(
        &self,
        tenant: &TenantName,
        incarnation: Epoch,
        scope: ErasureScope,
    ) -> Result<Acquisition, ApiError> {
        let tenant_context = &self.context.tenant_context;
        let result = match self.context.log.read_manifest(tenant).await {
            Ok(Some(manifest)) if manifest.state != ManifestState::Deleted => {
                if manifest.incarnation != incarnation {
                    return Err(create_incarnation_error(tenant, incarnation));
                }
                if scope == ErasureScope::Expired && is_retaining_tombstone(&manifest) {
                    return Err(report_required_purge("it cannot be opened"));
                }
                if let Some(binding) = manifest.binding
                    && self
                        .context
                        .log
                        .seal_stream(binding.stream, binding.first_slot)
                        .await
                        .is_err()
                {
                    self.stop_unknown_owner(tenant).await?;
                }
                let state = tenant_context
                    .encode_damaged_tenant_state(tenant, Some(&manifest), scope)
                    .await?;
                self.context.log.erase_tenant(manifest, state).await
            }
            Ok(None) if self.has_objects(tenant).await? => {
                self.context.log.mark_lost_manifest(tenant).await.map_err(convert_log_error)?;
                return Ok(Acquisition::Changed);
            }
            Ok(_) => return Ok(Acquisition::Changed),
            // Only the manifest could show that the tenant has no history.
            Err(error @ LogError::Corruption { .. }) if scope == ErasureScope::Expired => {
                return Err(report_required_purge(&error.to_string()));
            }
            Err(LogError::Corruption { .. }) if incarnation == Epoch(0) => {
                match self.context.log.claim_damaged_manifest(tenant).await {
                    Ok(claim) => {
                        let streams = self.stop_unknown_owner(tenant).await?;
                        let state =
                            tenant_context.encode_damaged_tenant_state(tenant, None, scope).await?;
                        claim.erase_tenant(incarnation, streams, state).await
                    }
                    Err(error) => Err(error),
                }
            }
            Err(error) => Err(error),
        };
        result.map_or_else(handle_log_error, |tombstone| {
            tracing::warn!(%tenant, epoch = %tombstone.epoch, "deleted a damaged tenant");
            self.unavailable.remove_tenant(tenant);
            self.collect_tombstone(&tombstone);
            Ok(Acquisition::Absent(Some(Arc::new(tombstone))))
        })
    }

    /// Waits until every other member has stopped `tenant` or has been evicted, and then until no
    /// former member holds a lease. Returns the shared streams of the former members.
    async fn stop_unknown_owner(
        &self,
        tenant: &TenantName,
    ) -> Result<BTreeSet<StreamId>, ApiError> {
        let cluster = &self.context.cluster;
        let message = Message::StopDamagedTenant { tenant: tenant.clone() };
        cluster.refresh_members().await.map_err(create_retryable_error)?;
        let (view, mut calls) = (cluster.get_view(), Vec::new());
        for member in view.members.iter().filter(|member| member.peer != *cluster.get_local()) {
            calls.push(async {
                while cluster.get_view().find_member(member.peer.id).is_some()
                    && !matches!(
                        self.context.call_peer(&member.peer, &message, &[]).await,
                        Ok((true, _))
                    )
                {
                    sleep(STOP_RETRY_INTERVAL).await;
                }
            });
        }
        timeout(self.context.options.hold_timeout, join_all(calls)).await.map_err(|_elapsed| {
            create_unavailable_error(tenant, "a member that may still serve it does not answer")
        })?;
        sleep(MEMBERSHIP_LEASE_WAIT).await;
        Ok(cluster.get_view().orphaned_streams.iter().filter_map(|id| id.parse().ok()).collect())
    }

    /// Stops serving `tenant` unless its manifest still has this node's epoch. Returns whether it is
    /// not served here.
    pub async fn stop_damaged_tenant(&self, tenant: &TenantName) -> bool {
        // An open that is in progress may have won before the damage.
        drop(self.table.wait_for_transition(tenant).await);
        let Some(open) = self.table.find_open(tenant) else { return true };
        matches!(self.verify_manifest(&open).await, Err(TenantError::NotOwner))
    }

    /// Stops serving `open` if its manifest is damaged, missing or claimed. A generation lookup then
    /// returns the incarnation that a deletion needs.
    ///
    /// Concurrent calls share the first read that starts after them, so a tenant has one in flight.
    pub async fn verify_manifest(&self, open: &Arc<OpenTenant>) -> Result<(), TenantError> {
        let first_index = open.manifest_read_count.load(SeqCst);
        let mut last_check = open.last_manifest_check.lock().await;
        if let Some((_, result)) = last_check.as_ref().filter(|(index, _)| *index >= first_index) {
            return result.clone();
        }
        let index = open.manifest_read_count.fetch_add(1, SeqCst);
        let result = self.compare_manifest(open).await;
        last_check.insert((index, result)).1.clone()
    }

    async fn compare_manifest(&self, open: &Arc<OpenTenant>) -> Result<(), TenantError> {
        match self.context.log.read_manifest(&open.name).await {
            Ok(Some(manifest))
                if manifest.epoch == open.tenant.get_log().get_epoch()
                    && manifest.truncated_stream.is_none() =>
            {
                Ok(())
            }
            Ok(_) | Err(LogError::Corruption { .. }) => {
                let _transition = self.table.begin_closing(open);
                self.abandon_tenant(open, "its manifest is damaged or claimed");
                Err(TenantError::NotOwner)
            }
            Err(error) => Err(convert_log_error(error).into()),
        }
    }

    async fn has_objects(&self, tenant: &TenantName) -> Result<bool, ApiError> {
        let lookup = has_tenant_objects(self.context.cache.get_bucket(), tenant, Priority::Blob);
        lookup.await.map_err(|error| convert_log_error(error.into()))
    }

    /// Decides about `tenant`, which had no manifest. Fails with `corruption` if that is lost. It
    /// writes nothing, since on some stores the owner's next write recreates the manifest.
    pub(super) async fn check_missing_manifest(
        &self,
        tenant: &TenantName,
    ) -> Result<Acquisition, ApiError> {
        let now = self.context.runtime.now();
        let listing_time = self.unused_names.find_value(tenant);
        if listing_time.is_some_and(|time| now < time + EMPTY_LISTING_VALIDITY) {
            let lookup =
                has_version_record(self.context.cache.get_bucket(), tenant, Priority::Blob);
            if !lookup.await.map_err(|error| convert_log_error(error.into()))? {
                return Ok(Acquisition::Absent(None));
            }
        } else if !self.has_objects(tenant).await? {
            self.unused_names.insert_value(tenant, now);
            return Ok(Acquisition::Absent(None));
        }
        match self.context.log.read_manifest(tenant).await.map_err(convert_log_error)? {
            Some(_) => Ok(Acquisition::Changed),
            None => Err(convert_log_error(LogError::new_corruption(
                get_manifest_key(tenant),
                "the manifest was lost",
            ))),
        }
    }

    /// Returns whether `tenant`, which had no manifest, has one now, because it may have existed
    /// before the database was restored.
    pub async fn reserve_restored_name(&self, tenant: &TenantName) -> Result<bool, LogError> {
        let bucket = self.context.cache.get_bucket();
        // A restore stores the marker before any node can start.
        if self.is_unrestored_database.load(Relaxed) {
            return Ok(false);
        }
        let Some(marker) = bucket.get(Log::RESTORED_KEY, Priority::Blob).await? else {
            self.is_unrestored_database.store(true, Relaxed);
            return Ok(false);
        };
        // The marker has no checksum. It is a past Unix time, so a value this far ahead is damage.
        let latest_position = bucket.get_unix_time().as_micros() as u64;
        let max_position = latest_position + Log::POSITIONS_PER_ERA;
        let restore_position = String::from_utf8_lossy(&marker.bytes).parse().ok();
        let restore_position =
            restore_position.filter(|value| *value <= max_position).unwrap_or(latest_position);
        let position = self.context.log.get_recovery_origin().0.max(Position(restore_position));
        let epoch = Epoch(position.0 / Log::POSITIONS_PER_EPOCH);
        self.context.log.reserve_name(tenant, None, position, epoch).await?;
        Ok(true)
    }
}
