//! Creates and preloads the tenants.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result, ensure};
use http::Method;
use indicatif::ProgressBar;
use lantern_api::{ErrorResponse, TenantDescription};
use lantern_check::Delivery;
use tokio::time::Instant;

use super::commit::ChunkWrite;
use super::dataset::generate_targets;
use super::tenant::CommitKind;
use super::{Driver, Tenant};
use crate::http::{AttemptObserver, RetryPolicy, Workers};

/// About 300 KB, which keeps a segment's upload time far below its latency.
const PRELOAD_BATCH_ROW_COUNT: u32 = 50;

/// Accepts any reply but a retryable error.
struct SetupObserver;

impl AttemptObserver for SetupObserver {
    type Output = Result<TenantDescription>;

    fn observe_delivery(&self, _: Instant, delivery: Delivery) -> Option<Self::Output> {
        let Delivery::Response { status, body } = delivery else { return None };
        match serde_json::from_slice::<ErrorResponse>(body) {
            Ok(ErrorResponse { error }) => (!error.retryable).then(|| Err(error.into())),
            Err(_) => Some(
                serde_json::from_slice(body)
                    .with_context(|| format!("invalid reply with status {status}")),
            ),
        }
    }
}

impl Driver {
    /// Creates every tenant and learns its owner.
    pub async fn create_tenants(
        self: &Arc<Self>,
        workers: &Workers,
        progress: &ProgressBar,
    ) -> Result<()> {
        progress.set_length(self.tenants.len() as u64);
        let create = |driver: Arc<Self>, tenant: Arc<Tenant>| {
            let progress = progress.clone();
            async move {
                let created = driver.create_tenant(&tenant).await;
                progress.inc(1);
                created.with_context(|| format!("cannot create tenant {}", tenant.name))
            }
        };
        self.run_for_each(workers, self.tenants.clone(), 8, create).await.map(drop)
    }

    async fn create_tenant(&self, tenant: &Tenant) -> Result<()> {
        let schema = serde_json::to_vec(&self.dataset.format.get_schema())?;
        let request = tenant.create_request(Method::PUT, "", schema)?;
        let reply = self.router.send_with_retries(
            &tenant.route,
            request,
            RetryPolicy::PERSISTENT,
            SetupObserver,
        );
        let description = reply.await.context("every attempt failed")??;
        tenant.highest_position.store(description.position.0, Ordering::Relaxed);
        if self.settings.reuses_data {
            ensure!(description.row_count > 0, "it is empty; run without --reuse-data first");
            // Positions outnumber the inserts of earlier runs, so these keys are unused.
            let first_unused_key = u64::from(tenant.preloaded_row_count) + description.position.0;
            tenant.state.lock().key_limit = first_unused_key.try_into()?;
        } else {
            ensure!(
                description.row_count == 0,
                "it already has {} rows; pass --reuse-data, or another --seed or --tenant-prefix",
                description.row_count
            );
        }
        Ok(())
    }

    pub async fn preload_rows(
        self: &Arc<Self>,
        workers: &Workers,
        progress: &ProgressBar,
    ) -> Result<()> {
        progress.set_length(
            self.tenants.iter().map(|tenant| u64::from(tenant.preloaded_row_count)).sum(),
        );
        if self.has_documents() {
            return self.preload_documents(workers, progress).await;
        }
        let mut batches: Vec<_> = (self.tenants.iter())
            .flat_map(|tenant| {
                let first_keys =
                    (0..tenant.preloaded_row_count).step_by(PRELOAD_BATCH_ROW_COUNT as usize);
                first_keys.map(move |first_key| (tenant.clone(), first_key))
            })
            .collect();
        // Each tenant's batches are spread over the whole preload, so that all nodes stay busy.
        batches.sort_by_cached_key(|(tenant, first_key)| {
            let offset =
                u64::from(*first_key) + tenant.index as u64 % u64::from(PRELOAD_BATCH_ROW_COUNT);
            (offset << 24) / u64::from(tenant.preloaded_row_count.max(PRELOAD_BATCH_ROW_COUNT))
        });
        let load = |driver: Arc<Self>, (tenant, first_key): (Arc<Tenant>, u32)| {
            let progress = progress.clone();
            async move {
                let row_count = tenant.preloaded_row_count;
                let mut random =
                    driver.create_random((tenant.index as u64 + 1) << 32 | u64::from(first_key));
                let chunks: Vec<_> = (first_key
                    ..row_count.min(first_key + PRELOAD_BATCH_ROW_COUNT))
                    .map(|key| ChunkWrite {
                        kind: CommitKind::Insert,
                        key,
                        targets: generate_targets(row_count, &mut random),
                    })
                    .collect();
                let is_acknowledged =
                    driver.send_chunks(&tenant, &chunks, RetryPolicy::PERSISTENT).await;
                ensure!(is_acknowledged, "tenant {}: a preload commit failed", tenant.name);
                // Thousands of retained preload bodies would dominate the generator's memory.
                tenant.state.lock().last_commit = None;
                progress.inc(chunks.len() as u64);
                Ok(())
            }
        };
        self.run_for_each(workers, batches, 12, load).await.map(drop)
    }
}
