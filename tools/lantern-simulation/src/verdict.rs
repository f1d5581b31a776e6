//! The checks at the end of a run: outcomes, audits from empty caches, trimming and deletion.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use indicatif::ProgressBar;
use lantern_api::{TenantName, TenantOperation};
use lantern_log::{STREAM_PREFIX, Slot, StreamId, parse_pack_key};
use tokio::time::{sleep, timeout};

use crate::{
    Fault, SimulatedCluster, Simulation, clients::TenantClient, invariants::parse_slot_key,
    maintenance::MaintenanceClient, mirrored::MirroredClient, trap::is_data_key,
};

/// The time in which a healthy cluster must answer the calls of an audit.
const AUDIT_TIMEOUT: Duration = Duration::from_secs(60);

/// The time in which an idle cluster must collect its tails, or a deleted tenant's objects.
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(15 * 60);

/// A PUT that the bucket holds for longer may remain until the daily sweep.
pub(crate) const MAX_SWEPT_HOLD: Duration = Duration::from_secs(60);

/// The number of committed transactions of each tenant whose retry an audit checks.
const REPLAY_COUNT: usize = 12;

impl Simulation {
    /// Stops the load and runs the remaining checks, until one of them fails.
    pub(crate) async fn finish(mut self) {
        let (cluster, random) = (self.cluster.clone(), self.cluster.recorder.clone());
        self.stop.cancel();
        let mut maintenance_clients = join_all(std::mem::take(&mut self.maintenance_tasks)).await;
        let is_intact = !cluster.is_bucket_damaged();
        if is_intact {
            // Whether the tails are replayed by a new node or collected by the old ones varies.
            if random.draw_flag(0.5) {
                self.replace_all_nodes();
            }
            self.audit_tenants(&mut maintenance_clients).await;
            cluster.verify_tenants(self.list_lasting_tenants()).await;
        }
        if is_intact && !random.has_failures() {
            let skips_late_objects = self.get_max_hold() > MAX_SWEPT_HOLD;
            self.wait_for_collection("trimmed", || self.find_untrimmed_segment(skips_late_objects))
                .await;
            self.replace_all_nodes();
            self.audit_tenants(&mut maintenance_clients).await;
        }
        self.clients.iter().for_each(TenantClient::check_history);
        self.mirrored_client.iter().for_each(MirroredClient::check_history);
        self.lifecycle_client.iter().for_each(|client| client.check_history());
        if is_intact && !random.has_failures() && random.draw_flag(0.25) {
            self.check_deletion().await;
        }
        if !is_intact && !random.has_failures() {
            self.check_erasure().await;
        }
        if is_intact {
            self.wait_for_daily_sweep(|| self.find_untrimmed_segment(false)).await;
        }
        let stored_keys = cluster.store.inspect_keys("");
        tracing::info!(target: "simulation", "the bucket holds {stored_keys:#?}");
    }

    /// Returns the tenants that exist throughout the run.
    fn list_lasting_tenants(&self) -> Vec<TenantName> {
        let mirrored_tenant = self.mirrored_client.iter().map(|client| client.name.clone());
        self.list_tenants().into_iter().chain(mirrored_tenant).collect()
    }

    /// Kills every node and starts one on a fresh host, which has only the bucket to go by.
    fn replace_all_nodes(&self) {
        self.cluster.retire_hosts();
        self.cluster.add_node();
    }

    /// Settles the unknown transactions, retries committed ones and reads every row.
    async fn audit_tenants(&self, maintenance_clients: &mut [MaintenanceClient]) {
        let (cluster, recorder) = (&self.cluster, &self.cluster.recorder);
        let audit_tenant = async |client: &TenantClient| {
            let complete_call = |call| client.complete_call(call, || cluster.choose_node());
            let calls = client.workload.lock().generate_settlement_calls(recorder.now());
            join_all(calls.into_iter().map(complete_call)).await;
            let calls = client.workload.lock().generate_replay_calls(recorder.now());
            let probability = (REPLAY_COUNT as f64 / calls.len().max(1) as f64).min(1.0);
            join_all(
                calls.into_iter().filter(|_| recorder.draw_flag(probability)).map(complete_call),
            )
            .await;
            let call = client.workload.lock().generate_audit_call(recorder.now());
            complete_call(call).await;
        };
        let audit = async {
            join_all(self.clients.iter().map(audit_tenant)).await;
            join_all(self.mirrored_client.iter().map(MirroredClient::audit_tenant)).await;
            join_all(maintenance_clients.iter_mut().map(MaintenanceClient::audit_snapshot)).await;
            if let Some(client) = &self.lifecycle_client {
                client.repeat_operation(TenantOperation::Query).await;
            }
        };
        if timeout(AUDIT_TIMEOUT, audit).await.is_err() {
            recorder.record_failure(format!(
                "liveness: the audit did not end within {AUDIT_TIMEOUT:?}"
            ));
        }
    }

    pub(crate) async fn wait_for_collection(
        &self,
        participle: &str,
        find_remaining_key: impl Fn() -> Option<String>,
    ) {
        let deadline = self.cluster.recorder.now() + COLLECTION_TIMEOUT;
        while let Some(key) = find_remaining_key() {
            if self.cluster.recorder.now() > deadline {
                let message =
                    format!("collection: {key} was not {participle} within {COLLECTION_TIMEOUT:?}");
                return self.cluster.recorder.record_failure(message);
            }
            sleep(Duration::from_secs(2)).await;
        }
    }

    /// Checks the objects that a PUT held beyond [`MAX_SWEPT_HOLD`] may leave until the next day.
    pub(crate) async fn wait_for_daily_sweep(
        &self,
        find_remaining_key: impl Fn() -> Option<String>,
    ) {
        let cluster = &self.cluster;
        if self.get_max_hold() <= MAX_SWEPT_HOLD || cluster.recorder.has_failures() {
            return;
        }
        let deadline = cluster.recorder.now() + 2 * self.get_max_hold();
        while cluster.recorder.now() < deadline {
            if find_remaining_key().is_none() {
                return;
            }
            sleep(Duration::from_secs(2)).await;
        }
        for instance in
            cluster.list_nodes().into_iter().filter_map(|node| cluster.get_instance(node))
        {
            let unix_time = instance.process.get_runtime().get_unix_time();
            instance.process.set_unix_time(unix_time + Duration::from_secs(86_400));
        }
        self.wait_for_collection("removed by the daily sweep", find_remaining_key).await;
    }

    /// Returns the key of a segment at the trim of its stream, which a successor would still read.
    fn find_untrimmed_segment(&self, skips_late_objects: bool) -> Option<String> {
        let store = &self.cluster.store;
        let keys = store.inspect_keys(STREAM_PREFIX);
        let streams: BTreeSet<StreamId> =
            keys.iter().filter_map(|key| key.split('/').nth(1)?.parse().ok()).collect();
        streams.into_iter().find_map(|stream| {
            let trim = self.cluster.read_trim(stream);
            self.cluster.read_section(stream, trim)?;
            let mut tail = (trim.iterate_until(Slot(u64::MAX)))
                .map_while(|slot| self.cluster.read_section(stream, slot));
            // An empty lease segment can land in a released stream after the last sweep.
            let is_late_garbage = skips_late_objects
                && stream.is_dedicated()
                && tail.all(|section| section.batches.is_empty());
            (!is_late_garbage).then(|| stream.get_slot_key(trim))
        })
    }

    pub(crate) fn get_max_hold(&self) -> Duration {
        Duration::from_secs_f64(self.cluster.configuration.bucket_profile.max_hold_ms / 1000.0)
    }

    /// Deletes every tenant, after which no run, no blob and no segment with records may remain.
    async fn check_deletion(&self) {
        // An object that lands after the last listing of its tenant is outside the promise.
        sleep(self.get_max_hold().max(MAX_SWEPT_HOLD)).await;
        let tenants = self.list_lasting_tenants();
        join_all(
            tenants
                .iter()
                .map(|tenant| self.cluster.repeat_request(tenant, &TenantOperation::Delete, b"")),
        )
        .await;
        if let Some(client) = &self.lifecycle_client {
            client.repeat_operation(TenantOperation::Delete).await;
            self.cluster.purge_name(&client.name).await;
        }
        // What the owner still has to delete must not depend on its memory.
        let (cluster, random) = (&self.cluster, &self.cluster.recorder);
        sleep(random.draw_duration(1..20_000)).await;
        match random.draw(0..3) {
            0 => self.replace_all_nodes(),
            1 => cluster.inject_fault(
                Fault::Drain { node: random.choose(&cluster.list_nodes()) },
                Duration::ZERO,
            ),
            _ => {}
        }
        let holds_records = |key: &str| {
            let segment = parse_slot_key(key)
                .and_then(|(stream, slot)| self.cluster.read_segment(stream, slot));
            segment.is_some_and(|segment| segment.iterate_batches().next().is_some())
                || parse_pack_key(key).is_some()
        };
        self.wait_for_erasure("deleted", holds_records).await;
    }

    /// Waits until no run, no blob and no key for which `holds_records` is true remains.
    pub(crate) async fn wait_for_erasure(
        &self,
        participle: &str,
        holds_records: impl Fn(&str) -> bool,
    ) {
        let find_data_key = |includes_log: bool| {
            let mut keys = self.cluster.store.inspect_keys("").into_iter();
            keys.find(|key| is_data_key(key) || (includes_log && holds_records(key)))
        };
        let includes_log = self.get_max_hold() <= MAX_SWEPT_HOLD;
        self.wait_for_collection(participle, || find_data_key(includes_log)).await;
        self.wait_for_daily_sweep(|| find_data_key(true)).await;
    }
}

impl SimulatedCluster {
    /// Runs `lantern verify` beside the live cluster. It reads every object that a manifest needs.
    pub(crate) async fn verify_tenants(&self, tenants: Vec<TenantName>) {
        let bucket = self.store.create_client("verify").open_bucket(&self.runtime);
        let result = lantern_verify::verify_bucket(&bucket, tenants, &ProgressBar::hidden()).await;
        if !result.as_ref().is_ok_and(|report| report.damaged_objects.is_empty()) {
            self.recorder.record_failure(format!("verify: {result:?}"));
        }
    }
}
