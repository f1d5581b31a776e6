//! Stops the tenants that this node has recovered or opened before a peer reported the loss of their segments, and their copies.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, stream};
use lantern_log::LateLoss;
use tokio::time::{sleep, timeout};

use super::Ownership;
use crate::{context::convert_identity, message::Message};

/// A check makes no request unless it finds a loss.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const MAX_CONCURRENT_TENANT_COUNT: usize = 32;

impl Ownership {
    pub(super) async fn run_late_loss_checks(self: Arc<Self>) {
        loop {
            sleep(CHECK_INTERVAL).await;
            stream::iter(self.context.log.list_late_losses())
                .for_each_concurrent(MAX_CONCURRENT_TENANT_COUNT, |loss| self.report_loss(loss))
                .boxed()
                .await;
        }
    }

    /// A scan can take minutes, so it does not run in the loop that marks the tenants.
    pub(super) async fn run_late_loss_scans(self: Arc<Self>) {
        loop {
            sleep(CHECK_INTERVAL).await;
            self.context.log.scan_for_late_losses().await;
        }
    }

    /// Stores `loss` in its tenant's manifest, and makes the present owner read that. An owner that
    /// misses the message stops at its next checkpoint.
    async fn report_loss(&self, loss: LateLoss) {
        let tenant = &loss.tenant;
        tracing::error!(%tenant, "a tenant was opened after the bucket had lost its stream's newest segments");
        match self.context.log.store_late_loss(&loss).await {
            Ok(Some(owner)) if owner.instance_id == self.context.get_local().id.0 => {
                self.stop_damaged_tenant(tenant).await;
            }
            Ok(Some(owner)) => {
                let (owner, message) = (
                    convert_identity(&owner),
                    Message::StopDamagedTenant { tenant: tenant.clone() },
                );
                let call = self.context.call_peer::<bool>(&owner, &message, &[]);
                let _ = timeout(self.context.options.hold_timeout, call).await;
            }
            Ok(None) => {}
            Err(error) => {
                return tracing::warn!(%tenant, %error, "cannot record a loss in the manifest");
            }
        }
        // Until it has stopped, the tenant can still be copied.
        self.context.log.remove_late_loss(&loss);
    }
}
