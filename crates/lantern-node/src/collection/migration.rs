//! Finds the names whose history starts with those of earlier tenants, as Lantern 0.1.1 stored them.
//!
//! An owner separates such a history when it opens the tenant. An idle or deleted tenant has no
//! owner, so one node reads every manifest once in the life of the database, and stores a due reminder
//! for each name that may need a separation. The reminder stays until the separation has succeeded.
//!
//! After each page of names, [`PROGRESS_KEY`] records the last name, so any node can continue the
//! pass. Repeating a page is harmless, and a missing or damaged record restarts the pass.

use std::sync::Arc;

use lantern_api::{ApiError, TenantName};
use lantern_bucket::{MAX_KEYS_PER_REQUEST, Priority};
use lantern_log::{list_tenant_page, visit_tenants};
use lantern_tenant::may_have_inherited_history;
use serde::{Deserialize, Serialize};

use super::{Collector, SWEEP_DELAY};
use crate::errors::create_retryable_error;

/// Holds a [`Progress`] as JSON.
const PROGRESS_KEY: &str = "cluster/migration";

#[derive(Default, Serialize, Deserialize)]
struct Progress {
    last_name: Option<TenantName>,
    is_complete: bool,
}

impl Collector {
    pub(super) async fn run_migration(self: Arc<Self>) {
        loop {
            tokio::time::sleep(SWEEP_DELAY).await;
            if !self.is_sweeper() {
                continue;
            }
            match self.schedule_separations().await {
                Ok(()) => return,
                Err(error) => tracing::warn!(%error, "cannot search for inherited histories"),
            }
        }
    }

    /// Continues the pass from its stored progress, until that is complete.
    async fn schedule_separations(&self) -> Result<(), ApiError> {
        let (context, priority) = (&self.context, Priority::Background);
        let bucket = context.cache.get_bucket();
        loop {
            let object =
                bucket.get(PROGRESS_KEY, priority).await.map_err(create_retryable_error)?;
            let (bytes, etag) = object.map(|object| (object.bytes, object.etag)).unzip();
            let progress: Progress =
                serde_json::from_slice(&bytes.unwrap_or_default()).unwrap_or_default();
            if progress.is_complete {
                return Ok(());
            }
            let cursor = progress.last_name.as_ref();
            let page = list_tenant_page(bucket, "", cursor, MAX_KEYS_PER_REQUEST, priority).await;
            let page = page.map_err(create_retryable_error)?;
            let read_manifest = |name| async move { context.log.scan_manifest(&name).await };
            let manifests = visit_tenants(page.tenants.clone(), read_manifest).await;
            for (tenant, manifest) in page.tenants.iter().zip(manifests) {
                let needs_reminder = match manifest {
                    Ok(manifest) => manifest.is_some_and(|manifest| {
                        may_have_inherited_history(manifest.incarnation, &manifest.checkpoint_state)
                    }),
                    // The reminder has this manifest read again, so it does not block the pass.
                    Err(_) => true,
                };
                if needs_reminder {
                    context.tenant_context.schedule_separation(tenant).await?;
                }
            }
            let last_name = page.next_cursor.as_deref().map(TenantName::new).transpose()?;
            let progress = Progress { is_complete: last_name.is_none(), last_name };
            let json = serde_json::to_vec(&progress).expect("a Vec accepts every write");
            let write = bucket.compare_and_swap(PROGRESS_KEY, etag.as_ref(), json.into(), priority);
            write.await.map_err(create_retryable_error)?;
        }
    }
}
