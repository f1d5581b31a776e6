//! Checks the conditions of a request against the open tenant.

use std::sync::Arc;

use bytes::Bytes;
use futures::{FutureExt, future::try_join};
use lantern_api::{ClockSample, Epoch, RequestConditions, TenantOperation};
use lantern_tenant::TenantError;

use super::{Executor, Staleness, clock_echo::check_clock, has_answer};
use crate::{NodeRequest, errors::create_incarnation_error, ownership::OpenTenant};

impl Executor {
    /// Runs `execution` if the conditions of `request` hold. `clock` gets the reply's header.
    pub(super) async fn run_conditionally<F: Future<Output = Result<Bytes, TenantError>> + Send>(
        &self,
        open: &Arc<OpenTenant>,
        request: &NodeRequest,
        clock: &mut Option<ClockSample>,
        staleness: &Staleness<'_>,
        execute: impl FnOnce() -> F,
    ) -> Result<Bytes, TenantError> {
        let RequestConditions { incarnation, clock_echoes, .. } = &request.conditions;
        let log = open.tenant.get_log();
        if let Some(expected) = incarnation.filter(|expected| *expected != log.get_incarnation()) {
            // Incarnation 0 comes from a lookup on another node, which found the manifest damaged.
            if expected == Epoch(0)
                && Box::pin(self.ownership.stop_damaged_tenant(&request.tenant)).await
            {
                return Err(TenantError::NotOwner);
            }
            // A deposed owner may be the one with the old incarnation.
            Box::pin(log.take_barrier()).await?;
            let error = create_incarnation_error(&request.tenant, expected)
                .with_detail("incarnation", log.get_incarnation().0)
                .with_detail("age_ms", open.tenant.get_age().as_millis() as u64);
            return Err(error.into());
        }
        if request.operation == TenantOperation::GetGeneration {
            let lookup = try_join(self.ownership.verify_manifest(open), execute()).boxed();
            return Ok(lookup.await?.1);
        }
        let is_read =
            matches!(request.operation, TenantOperation::Query | TenantOperation::HoldSnapshot);
        let echoes = clock_echoes.as_ref().filter(|_| is_read);
        let barrier = echoes.and_then(|echoes| {
            let check =
                check_clock(echoes, self.context.get_local().id.0, self.context.runtime.now());
            *clock = Some(check.reply);
            (!log.require_proof_after(check.min_proof_time)).then(|| Box::pin(log.take_barrier()))
        });
        let result = execute().await;
        if let Some(barrier) = barrier.filter(|_| has_answer(&result)) {
            Box::pin(staleness.wait_for_proof(&result, barrier)).await.transpose()?;
        }
        result
    }
}
