//! Runs one query of a tenant that has readers, on one node after another until one answers.

use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use lantern_api::{ApiError, ErrorCode, QueryRequest};
use lantern_scheduler::{MemoryAccount, WorkContext};
use lantern_tenant::{ReaderRefusal, Tenant, TenantError};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::{
    link::{MAX_PENDING_QUERIES_PER_CORE, ReaderLink},
    set::{ReaderSet, Target},
};
use crate::{context::NodeContext, encoding::encode_query_response};

/// A hedge that every node has refused is repeated this often, since it competes with new queries.
const HEDGE_RETRY_INTERVAL: Duration = Duration::from_millis(20);

enum Outcome {
    /// A reader's response, and the owner's proof that it is fresh.
    Delegated(Bytes, BoxFuture<'static, Result<(), TenantError>>),
    Refused(ReaderRefusal),
    Local(Result<Bytes, TenantError>),
}

struct Attempts<'a> {
    context: &'a NodeContext,
    set: &'a Mutex<ReaderSet>,
    tenant: &'a Tenant,
    query: &'a QueryRequest,
    body: &'a [u8],
    deadline: Duration,
}

pub(super) async fn run_attempts(
    context: &NodeContext,
    set: &Mutex<ReaderSet>,
    tenant: &Tenant,
    query: &QueryRequest,
    body: &[u8],
) -> Result<Bytes, TenantError> {
    // An attempt holds a copy of the query.
    let _reservation = MemoryAccount::get_current().reserve_bytes(body.len())?;
    let (query_timeout, now) = (query.get_timeout(), context.runtime.now());
    let deadline = WorkContext::get_current().deadline.unwrap_or(now.saturating_add(query_timeout));
    let attempts = Attempts { context, set, tenant, query, body, deadline };
    let result = timeout(deadline.saturating_sub(now), attempts.find_response()).await;
    result.map_err(|_elapsed| ApiError::query_timeout(query_timeout))?
}

impl Attempts<'_> {
    /// At most two attempts run at once: a slow one, and its hedge.
    async fn find_response(&self) -> Result<Bytes, TenantError> {
        let (mut attempts, mut running_targets) = (FuturesUnordered::new(), Vec::new());
        let (mut tried_targets, mut owner_refusal, mut needs_owner) = (Vec::new(), None, false);
        let (mut start_time, mut is_overdue) = (Duration::ZERO, false);
        loop {
            if running_targets.is_empty() {
                (start_time, is_overdue) = (self.context.runtime.now(), false);
            }
            let target = match needs_owner {
                true => Some(Target::Owner).filter(|owner| !tried_targets.contains(owner)),
                false => self.choose_target(&tried_targets, is_overdue),
            };
            if let Some(target) = target {
                tried_targets.push(target.clone());
                running_targets.push(target.clone());
                attempts.push(async move { (self.run_attempt(&target).await, target) });
            } else if attempts.is_empty() {
                return Err(owner_refusal.expect("the owner is always a target"));
            }
            let (outcome, target) = tokio::select! {
                biased;
                result = attempts.select_next_some() => result,
                () = self.wait_until_overdue(&running_targets, start_time), if !needs_owner => {
                    if !std::mem::replace(&mut is_overdue, true) {
                        self.context.counters.reader_fallbacks.increment();
                    }
                    tried_targets.clone_from(&running_targets);
                    continue;
                }
            };
            let result = match outcome {
                Outcome::Delegated(response, proof) => {
                    attempts.clear();
                    Some(proof.await.map(|()| response))
                }
                Outcome::Local(Err(TenantError::Api(error)))
                    if error.code == ErrorCode::Overloaded =>
                {
                    owner_refusal = Some(error.into());
                    None
                }
                Outcome::Local(result) => Some(result),
                Outcome::Refused(ReaderRefusal::NeedsOwner) => {
                    needs_owner = true;
                    None
                }
                Outcome::Refused(_) => {
                    self.context.counters.reader_fallbacks.increment();
                    None
                }
            };
            if let Some(result) = result {
                if let first @ Target::Reader(link) = &running_targets[0]
                    && *first != target
                {
                    link.suspend_queries();
                }
                return result;
            }
            running_targets.retain(|running| *running != target);
        }
    }

    fn choose_target(&self, excluded: &[Target], is_hedge: bool) -> Option<Target> {
        self.set.lock().choose_target(
            self.tenant.count_running_tasks(),
            excluded,
            is_hedge,
            self.context.runtime.now(),
        )
    }

    /// Returns only if one attempt is running. Leaves the hedge half of a short timeout.
    async fn wait_until_overdue(&self, running_targets: &[Target], start_time: Duration) {
        let hedge_delay = self.set.lock().get_hedge_delay().min(self.query.get_timeout() / 2);
        let link = match running_targets {
            [Target::Reader(link)] => link,
            // While no reader serves, the owner admits a burst that it may need seconds for.
            [Target::Owner] => loop {
                sleep(hedge_delay.max(HEDGE_RETRY_INTERVAL)).await;
                let max_count =
                    MAX_PENDING_QUERIES_PER_CORE * self.context.runtime.get_core_count();
                if self.tenant.count_running_tasks() > max_count {
                    return;
                }
            },
            _ => return std::future::pending().await,
        };
        let get_remaining_time = || {
            link.get_hedge_time(start_time, hedge_delay).saturating_sub(self.context.runtime.now())
        };
        loop {
            sleep(get_remaining_time().max(HEDGE_RETRY_INTERVAL)).await;
            if get_remaining_time().is_zero() {
                return;
            }
        }
    }

    async fn run_attempt(&self, target: &Target) -> Outcome {
        match target {
            Target::Owner => Outcome::Local(
                self.tenant.query_and_encode(self.query.clone(), encode_query_response).await,
            ),
            Target::Reader(link) => self.query_reader(link).await.unwrap_or_else(Outcome::Refused),
        }
    }

    async fn query_reader(&self, link: &ReaderLink) -> Result<Outcome, ReaderRefusal> {
        let (position, proof) =
            self.tenant.delegate_query(self.query).ok_or(ReaderRefusal::NeedsOwner)?;
        let start_time = self.context.runtime.now();
        let response = link.send_query(position, self.body, self.deadline).await?;
        self.set.lock().record_latency(self.context.runtime.now().saturating_sub(start_time));
        Ok(Outcome::Delegated(response, proof.boxed()))
    }
}
