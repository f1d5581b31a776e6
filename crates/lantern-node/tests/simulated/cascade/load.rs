//! An open-loop load of commits and queries on tenants whose sizes and rates follow a Zipf distribution.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use lantern_api::TenantOperation::{self, Checkpoint, Commit, Query};
use lantern_bucket::FaultProfile;
use lantern_node::{Layout, NodeOptions};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    captured_log::capture_warnings,
    harness::{TestCluster, create_options},
};

pub const NODE_COUNT: usize = 6;
pub const LARGEST_TENANT: &str = "tenant1";
const TENANT_COUNT: u32 = 60;
const LARGEST_ROW_COUNT: u32 = 600;
const COMMITS_PER_SECOND: f64 = 60.0;
const QUERIES_PER_SECOND: f64 = 12.0;
/// The load before the trigger, during which the caches fill and the plan settles.
const WARM_UP_DURATION: Duration = Duration::from_secs(30);
/// A request fails after this time, as in `lantern bench` and the SDKs.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// The time after the trigger's end by which the cluster must be normal again.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);
/// The load continues for this long after that.
const OBSERVATION_DURATION: Duration = Duration::from_secs(15);

/// One commit or query, through all of its attempts.
struct Call {
    /// Counted from the start of the trigger.
    scheduled_time: Duration,
    /// `None` if the call failed.
    latency: Option<Duration>,
}

#[derive(Debug)]
pub struct CallSummary {
    pub count: usize,
    pub failed_count: usize,
    /// A failed call counts as [`REQUEST_TIMEOUT`].
    pub max_latency: Duration,
    /// When the call with that latency was scheduled, counted from the start of the trigger.
    pub max_latency_time: Duration,
}

impl<'a> FromIterator<&'a Call> for CallSummary {
    fn from_iter<I: IntoIterator<Item = &'a Call>>(calls: I) -> Self {
        let calls = Vec::from_iter(calls);
        let get_latency = |call: &Call| call.latency.unwrap_or(REQUEST_TIMEOUT);
        let slowest_call =
            calls.iter().max_by_key(|call| get_latency(call)).expect("calls is empty");
        Self {
            count: calls.len(),
            failed_count: calls.iter().filter(|call| call.latency.is_none()).count(),
            max_latency: get_latency(slowest_call),
            max_latency_time: slowest_call.scheduled_time,
        }
    }
}

/// What happened from the start of the trigger on.
#[derive(Debug)]
pub struct Outcome {
    pub commits: CallSummary,
    pub queries: CallSummary,
    /// Of all calls that were scheduled [`RECOVERY_TIMEOUT`] or more after the trigger's end.
    pub max_latency_after_recovery: Duration,
    /// The number of members that any node has declared failed.
    pub failed_process_count: usize,
    /// The handovers between live nodes, and the takeovers.
    #[allow(dead_code, reason = "the tests print it")]
    pub moved_tenant_count: usize,
}

struct Tenant {
    name: String,
    row_count: u32,
}

pub struct LoadedCluster {
    pub cluster: TestCluster,
    tenants: Vec<Tenant>,
    /// Multiplies both request rates.
    load_factor: f64,
    _cache_directory: TempDir,
}

impl LoadedCluster {
    /// The thresholds and the read limit are scaled down with the rates.
    pub async fn start(load_factor: f64, seed: u64) -> Self {
        let cache_directory = tempfile::tempdir().unwrap();
        let mut options = NodeOptions {
            is_rebalancing_enabled: true,
            cache_directory: Some(cache_directory.path().into()),
            ..create_options(Layout::Shared)
        };
        options.tenant.checkpoint_bytes = 256 << 10;
        options.tenant.max_memtable_bytes = 1408 << 10;
        let cluster = TestCluster::start_with_seed(NODE_COUNT, options, seed).await;
        let tenants = Vec::from_iter((1..=TENANT_COUNT).map(|rank| Tenant {
            name: format!("tenant{rank}"),
            row_count: LARGEST_ROW_COUNT / rank,
        }));
        let mut loaded = Self { cluster, tenants, load_factor, _cache_directory: cache_directory };
        join_all(loaded.tenants.iter().map(|tenant| loaded.preload_tenant(tenant))).await;
        loaded.cluster.poll_time = Duration::from_millis(2);
        for index in 0..NODE_COUNT {
            loaded.cluster.get_node(index).process.set_poll_time(loaded.cluster.poll_time);
        }
        let profile = FaultProfile { max_reads_per_second: 120.0, ..FaultProfile::STANDARD };
        loaded.cluster.store.set_profile(profile);
        loaded
    }

    async fn preload_tenant(&self, tenant: &Tenant) {
        self.cluster.create_tenant(0, &tenant.name).await;
        for ids in Vec::from_iter(0..tenant.row_count).chunks(50) {
            self.send_with_retries(tenant, Commit, &self.create_commit(ids)).await.unwrap();
            self.send_with_retries(tenant, Checkpoint, &json!({})).await.unwrap();
        }
    }

    fn create_commit(&self, ids: &[u32]) -> Value {
        let draw_digits = |_| format!("{:032x}", self.cluster.runtime.random_u128());
        let operations = Vec::from_iter(ids.iter().map(|id| {
            let padding = String::from_iter((0..125).map(draw_digits));
            json!({"op": "upsert", "id": id.to_string(), "fields": {"padding": padding}})
        }));
        json!({"request_id": format!("commit{}", draw_digits(0)), "operations": operations})
    }

    fn draw_below(&self, limit: usize) -> usize {
        self.cluster.runtime.random_u64() as usize % limit
    }

    /// Each row is equally likely, so a tenant's rate is proportional to its size.
    fn draw_tenant(&self) -> &Tenant {
        loop {
            let tenant = &self.tenants[self.draw_below(self.tenants.len())];
            if self.draw_below(LARGEST_ROW_COUNT as usize) < tenant.row_count as usize {
                return tenant;
            }
        }
    }

    /// Sends the first attempt to the owner and the others to any node, and returns the latency.
    async fn send_with_retries(
        &self,
        tenant: &Tenant,
        operation: TenantOperation,
        body: &Value,
    ) -> Option<Duration> {
        let start_time = Instant::now();
        let send_attempts = async {
            let mut backoff = Duration::from_millis(25);
            let mut index = self.cluster.find_owner(&tenant.name).unwrap_or_default();
            loop {
                match self.cluster.send_request(index, &tenant.name, operation.clone(), body).await
                {
                    Some(reply) if reply.status == 200 => return start_time.elapsed(),
                    Some(reply) => {
                        assert_eq!(reply.body["error"]["retryable"], true, "{reply:?}");
                        if reply.status == 429 {
                            backoff = backoff.max(Duration::from_secs(1));
                        }
                    }
                    None => {}
                }
                sleep(backoff.mul_f64(1.0 + self.cluster.runtime.random_fraction() / 2.0)).await;
                backoff = Duration::from_secs(8).min(2 * backoff);
                index = self.draw_below(NODE_COUNT);
            }
        };
        timeout(REQUEST_TIMEOUT, send_attempts).await.ok()
    }

    /// Offers calls at a constant rate, and returns those that were scheduled after the warm-up.
    async fn offer_calls(&self, operation: TenantOperation, duration: Duration) -> Vec<Call> {
        let rate = if operation == Commit { COMMITS_PER_SECOND } else { QUERIES_PER_SECOND };
        let interval = Duration::from_secs(1).div_f64(rate * self.load_factor);
        let send_call = async |index: u32| {
            sleep(interval * index).await;
            let tenant = self.draw_tenant();
            let ids = [(); 10].map(|()| self.draw_below(tenant.row_count as usize) as u32);
            let body = match operation {
                Commit => self.create_commit(&ids[..1]),
                _ => json!({"queries": [{"type": "get", "ids": ids.map(|id| id.to_string())}]}),
            };
            let latency = self.send_with_retries(tenant, operation.clone(), &body).await;
            let scheduled_time = (interval * index).checked_sub(WARM_UP_DURATION)?;
            Some(Call { scheduled_time, latency })
        };
        let call_count = (WARM_UP_DURATION + duration).div_duration_f64(interval) as u32;
        join_all((0..call_count).map(send_call)).await.into_iter().flatten().collect()
    }

    /// Counts the changes of owners that samples of the manifests show within `duration`.
    async fn count_moves(&self, duration: Duration) -> usize {
        let find_owner = |tenant: &Tenant| self.cluster.find_owner(&tenant.name);
        let mut owners = Vec::from_iter(self.tenants.iter().map(find_owner));
        let mut move_count = 0;
        for _ in 0..duration.as_secs() {
            sleep(Duration::from_secs(1)).await;
            for (tenant, known_owner) in self.tenants.iter().zip(&mut owners) {
                if let Some(owner) = find_owner(tenant) {
                    move_count += usize::from(known_owner.replace(owner) != Some(owner));
                }
            }
        }
        move_count
    }

    /// Warms up, starts `trigger`, which lasts for `trigger_duration`, and observes the recovery.
    pub async fn run_trigger(&self, trigger_duration: Duration, trigger: impl Future) -> Outcome {
        let recovery_time = trigger_duration + RECOVERY_TIMEOUT;
        let duration = recovery_time + OBSERVATION_DURATION;
        let (mut commits, mut queries) = (Vec::new(), Vec::new());
        let mut moved_tenant_count = 0;
        let run_load = async {
            let apply_trigger = async {
                sleep(WARM_UP_DURATION).await;
                tokio::join!(biased; trigger, self.count_moves(duration)).1
            };
            (commits, queries, moved_tenant_count) = tokio::join!(
                biased;
                self.offer_calls(Commit, duration),
                self.offer_calls(Query, duration),
                apply_trigger,
            );
        };
        let warnings = capture_warnings("a member has failed", run_load).await;
        let node_ids = BTreeSet::from_iter(warnings.iter().map(|line| {
            let mut fields = line.split_whitespace();
            fields.find(|field| field.starts_with("node_id=")).expect("the warning has no node_id")
        }));
        (0..NODE_COUNT).for_each(|index| self.cluster.kill_node(index));
        let late_calls =
            commits.iter().chain(&queries).filter(|call| call.scheduled_time >= recovery_time);
        Outcome {
            commits: commits.iter().collect(),
            queries: queries.iter().collect(),
            max_latency_after_recovery: CallSummary::from_iter(late_calls).max_latency,
            failed_process_count: node_ids.len(),
            moved_tenant_count,
        }
    }
}
