//! Deletes the tenants that cannot be opened, and notices lost manifests.

use std::{collections::BTreeSet, sync::Arc};

use futures::future::{join_all, try_join_all};
use lantern_api::{ApiError, Epoch, Position, TenantName};
use lantern_bucket::{ListRequest, Priority};
use lantern_log::{Log, LogError, ManifestState, StoredManifest, StreamId, get_blob_prefix};
use lantern_tenant::{TenantError, format_object_prefix};

use super::{
    Ownership,
    acquisition::handle_log_error,
    table::{Acquisition, OpenTenant},
};
use crate::{
    errors::{convert_log_error, create_incarnation_error},
    message::Message,
};

impl Ownership {
    /// Writes the tombstone of `incarnation` without opening the tenant. A damaged manifest has
    /// incarnation 0, so a late copy of an earlier deletion leaves it for a repair.
    pub(super) async fn erase_tenant(
        &self,
        tenant: &TenantName,
        incarnation: Epoch,
    ) -> Result<Acquisition, ApiError> {
        let result = match self.context.log.read_manifest(tenant).await {
            Ok(Some(manifest)) if manifest.state != ManifestState::Deleted => {
                if manifest.incarnation != incarnation {
                    return Err(create_incarnation_error(tenant, incarnation));
                }
                self.context.log.erase_tenant(manifest).await
            }
            Ok(_) => return Ok(Acquisition::Changed),
            Err(LogError::Corruption { .. }) if incarnation == Epoch(0) => {
                self.erase_without_manifest(tenant, incarnation).await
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

    async fn erase_without_manifest(
        &self,
        tenant: &TenantName,
        incarnation: Epoch,
    ) -> Result<StoredManifest, LogError> {
        let claim = self.context.log.claim_damaged_manifest(tenant).await?;
        claim.erase_tenant(incarnation, self.stop_unknown_owner(tenant).await).await
    }

    /// Asks every other member to stop `tenant`. Returns the shared streams of those that did not
    /// confirm it, and of former members.
    async fn stop_unknown_owner(&self, tenant: &TenantName) -> BTreeSet<StreamId> {
        let (view, message) = (
            self.context.cluster.get_view(),
            Message::StopDamagedTenant { tenant: tenant.clone() },
        );
        let mut calls = Vec::new();
        for member in view.members.iter().filter(|member| member.peer != *self.context.get_local())
        {
            calls.push(async {
                let reply = self.context.call_peer(&member.peer, &message, &[]).await;
                member.stream.as_ref().filter(|_| !matches!(reply, Ok((true, _))))
            });
        }
        let streams = join_all(calls).await.into_iter().flatten().chain(&view.orphaned_streams);
        streams.filter_map(|stream| stream.parse().ok()).collect()
    }

    /// Stops serving `tenant` if its manifest is damaged. Returns whether it is not served here.
    pub async fn stop_damaged_tenant(&self, tenant: &TenantName) -> bool {
        let Some(open) = self.table.find_open(tenant) else { return true };
        matches!(self.verify_manifest(&open).await, Err(TenantError::NotOwner))
    }

    /// Stops serving `open` if its manifest is damaged or missing. A generation lookup then returns
    /// the incarnation that a deletion needs.
    pub async fn verify_manifest(&self, open: &Arc<OpenTenant>) -> Result<(), TenantError> {
        match self.context.log.read_manifest(&open.name).await {
            Ok(Some(_)) => Ok(()),
            Ok(None) | Err(LogError::Corruption { .. }) => {
                let _transition = self.table.begin_closing(open);
                self.abandon_tenant(open, "its manifest is damaged");
                Err(TenantError::NotOwner)
            }
            Err(error) => Err(convert_log_error(error).into()),
        }
    }

    /// Returns whether `tenant`, which had no manifest, has one now: because it has runs or blobs, or
    /// because it may have existed before the database was restored.
    pub async fn detect_lost_manifest(&self, tenant: &TenantName) -> Result<bool, LogError> {
        let requests = [format_object_prefix(tenant), get_blob_prefix(tenant)]
            .map(|prefix| ListRequest { max_keys: 1, ..ListRequest::new(prefix) });
        let bucket = self.context.cache.get_bucket();
        let listings = try_join_all(
            requests.each_ref().map(|request| bucket.list_page(request, Priority::Query)),
        );
        let (pages, restore_marker) =
            futures::try_join!(listings, bucket.get(Log::RESTORED_KEY, Priority::Query))?;
        let has_objects = pages.iter().any(|page| !page.objects.is_empty());
        if has_objects {
            self.context.log.mark_lost_manifest(tenant).await?;
        } else if let Some(marker) = &restore_marker {
            let (position, epoch) = self.context.log.get_recovery_origin();
            let restore_position = String::from_utf8_lossy(&marker.bytes).parse().unwrap_or(0);
            let position = position.max(Position(restore_position));
            self.context.log.reserve_name(tenant, None, position, epoch).await?;
        }
        Ok(has_objects || restore_marker.is_some())
    }
}
