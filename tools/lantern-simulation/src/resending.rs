//! One client behind a load balancer that abandons and resends requests.
//!
//! It deletes, recreates, restores and changes one tenant, and starts a call only when the one
//! before has a final reply. So it knows the tenant's exact state, and any effect of a late copy is
//! a failure.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use lantern_api::{
    ClockEcho, ErrorResponse, Position, RequestConditions, TenantGeneration, TenantOperation,
};
use lantern_node::{NodeReply, NodeRequest};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::{
    SimulatedCluster,
    clients::{LONG_TIMEOUT, RETRY_DELAY},
    lifecycle::{LifecycleClient, RETENTION_SECONDS},
};

/// What the client and its load balancer do.
#[derive(Clone, Copy, Debug)]
pub struct ResendingOptions {
    /// Whether changes name their generation, as those of the SDKs do.
    pub sends_generations: bool,
    /// Whether queries echo the nodes' clocks, as those of the SDKs do.
    pub echoes_clocks: bool,
    /// The probability that a further copy of a change arrives up to a minute later.
    pub copy_probability: f64,
}

impl ResendingOptions {
    /// An SDK, whose calls take effect once whatever happens to their requests.
    pub const SDK: Self =
        Self { sends_generations: true, echoes_clocks: true, copy_probability: 0.5 };
}

#[derive(Clone)]
pub(crate) struct ResendingClient {
    cluster: SimulatedCluster,
    /// Audits the tenant after the load, when a delete of this client may be unanswered.
    auditor: LifecycleClient,
    options: ResendingOptions,
    stop: CancellationToken,
    /// By node id: its sample, and when the request for it was sent.
    clock_samples: Arc<Mutex<BTreeMap<u64, (u64, Duration)>>>,
}

impl ResendingClient {
    pub(crate) fn start(
        cluster: &SimulatedCluster,
        auditor: LifecycleClient,
        options: ResendingOptions,
        stop: CancellationToken,
    ) {
        let clock_samples = Arc::default();
        let client = Self { cluster: cluster.clone(), auditor, options, stop, clock_samples };
        client.spawn_task(client.clone().run_calls());
    }

    fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.cluster.runtime.spawn(self.stop.clone().run_until_cancelled_owned(task));
    }

    async fn run_calls(self) {
        use TenantOperation::*;
        let random = &self.cluster.recorder;
        // The fields of each row, or `None` while the tenant is deleted.
        let mut expected_rows: Option<BTreeMap<String, Value>> = None;
        // A state in the history of this incarnation, and the last position of the one before.
        let mut restore_point: Option<(u64, BTreeMap<String, Value>)> = None;
        let (mut incarnation, mut deleted_position) = (None, None);
        for call_index in 0.. {
            let (operation, body) = match (&mut expected_rows, random.draw(0..9)) {
                (None, _) => {
                    expected_rows = Some(BTreeMap::new());
                    (PutSchema, json!({}))
                }
                (Some(_), 0) => {
                    expected_rows = None;
                    (Delete, json!({}))
                }
                (Some(rows), 1) => {
                    rows.values_mut().for_each(|fields| *fields = json!({}));
                    (DropField { name: "value".into() }, json!({}))
                }
                (Some(rows), 8) if let Some((position, old_rows)) = &restore_point => {
                    *rows = old_rows.clone();
                    (Restore, json!({"request_id": call_index.to_string(), "position": position}))
                }
                (Some(rows), _) => {
                    let (id, fields) = (format!("row{call_index}"), json!({"value": call_index}));
                    let upsert = json!({"op": "upsert", "id": id, "fields": fields});
                    rows.insert(id.clone(), fields);
                    (Commit, json!({"request_id": id, "operations": [upsert]}))
                }
            };
            let mut change = self.create_request(operation, &body);
            if change.operation == Commit {
                change.conditions.incarnation = incarnation;
            } else if self.options.sends_generations {
                change.conditions = self.look_up_generation().await;
                incarnation = change.conditions.incarnation;
            }
            self.schedule_copy(change.clone());
            if change.operation == Delete {
                self.auditor.record_pending_delete();
            } else if let (Restore, Some((position, _))) = (&change.operation, &restore_point) {
                self.auditor.record_pending_restore(*position);
            }
            let (reply, has_unknown_attempt) = self.send_attempts(&change).await;
            self.auditor.finish_pending_changes();
            // Without its incarnation, the retry of a delete that took effect finds no tenant.
            let is_plain_delete = change.operation == Delete && !self.options.sends_generations;
            if is_plain_delete && has_unknown_attempt && reply.status == 404 {
                restore_point = None;
                sleep(random.draw_duration(20..500)).await;
                if let Some(rows) = self.read_rows().await {
                    return self
                        .record_failure(format!("a copy took effect: {rows:?} after a 404"));
                }
                continue;
            }
            let Some(position) = parse_body(&reply)["position"].as_u64() else {
                let cause = if reply.status == 404 { "a copy took effect" } else { "it failed" };
                return self.record_failure(format!("{:?}: {cause}: {reply:?}", change.operation));
            };
            for node in self.cluster.list_nodes() {
                self.spawn_task(self.clone().check_leased_read(node, position));
            }
            match change.operation {
                Delete => (restore_point, deleted_position) = (None, Some(Position(position))),
                PutSchema if random.draw_flag(0.5) => {
                    let settings = json!({"retention_seconds": RETENTION_SECONDS});
                    self.complete_request(&self.create_request(PutSettings, &settings)).await;
                    let range =
                        self.complete_request(&self.create_request(GetHistory, &body)).await;
                    restore_point =
                        parse_body(&range)["position"].as_u64().zip(expected_rows.clone());
                }
                PutSchema if let Some(position) = deleted_position => {
                    self.auditor.repeat_operation(DescribeAt { position }).await;
                }
                Commit if restore_point.is_some() && random.draw_flag(0.3) => {
                    restore_point = Some(position).zip(expected_rows.clone());
                }
                _ => {}
            }
            sleep(random.draw_duration(20..500)).await;
            let rows = self.read_rows().await;
            if rows != expected_rows {
                let message = format!("a copy took effect: {rows:?}, expected {expected_rows:?}");
                return self.record_failure(message);
            }
        }
    }

    fn create_request(&self, operation: TenantOperation, body: &Value) -> NodeRequest {
        NodeRequest::new(self.auditor.name.clone(), operation, body.to_string().into())
    }

    async fn complete_request(&self, request: &NodeRequest) -> NodeReply {
        self.send_attempts(request).await.0
    }

    /// Sends `request` to one node after another. An abandoned copy may still run. Returns the final
    /// reply, and whether an earlier attempt has an unknown outcome.
    async fn send_attempts(&self, request: &NodeRequest) -> (NodeReply, bool) {
        let (cluster, mut has_unknown_attempt) = (&self.cluster, false);
        loop {
            let timeout = cluster.recorder.draw_duration(1500..4000);
            match cluster.send_node_request(cluster.choose_node(), request.clone(), timeout).await {
                Ok(reply) if reply.status < 429 => return (reply, has_unknown_attempt),
                Ok(reply) if parse_body(&reply)["error"]["outcome"] == "refused" => {}
                _ => has_unknown_attempt = true,
            }
            cluster.recorder.add_count("resent requests", 1);
            sleep(RETRY_DELAY).await;
        }
    }

    fn schedule_copy(&self, request: NodeRequest) {
        let (cluster, random) = (self.cluster.clone(), &self.cluster.recorder);
        if random.draw_flag(self.options.copy_probability) {
            let delay = random.draw_duration(1..60_000);
            self.spawn_task(async move {
                sleep(delay).await;
                cluster.recorder.add_count("late copies", 1);
                let _ =
                    cluster.send_node_request(cluster.choose_node(), request, LONG_TIMEOUT).await;
            });
        }
    }

    async fn look_up_generation(&self) -> RequestConditions {
        let request = self.create_request(TenantOperation::GetGeneration, &json!({}));
        let body = self.complete_request(&request).await.body;
        let generation: Option<TenantGeneration> = match serde_json::from_slice(&body) {
            Ok(ErrorResponse { error }) => error.find_next_generation(),
            Err(_) => serde_json::from_slice(&body).ok(),
        };
        generation.unwrap_or_else(|| panic!("a generation lookup returned {body:?}")).into()
    }

    async fn read_rows(&self) -> Option<BTreeMap<String, Value>> {
        let body = json!({"queries": [{"type": "scan"}]});
        let reply =
            self.complete_request(&self.create_request(TenantOperation::Query, &body)).await;
        let reply = parse_body(&reply);
        let rows = reply["results"][0]["rows"].as_array()?.iter();
        rows.map(|row| Some((row["id"].as_str()?.to_owned(), row["fields"].clone()))).collect()
    }

    /// Reads as another client would, which has not seen `acknowledged_position`.
    async fn check_leased_read(self, node: usize, acknowledged_position: u64) {
        let body = json!({"min_position": 0, "queries": [{"type": "count"}]});
        let mut request = self.create_request(TenantOperation::Query, &body);
        let send_time = self.cluster.recorder.now();
        let create_echo = |(&node_id, &(sample_ms, sample_time)): (&u64, &(u64, Duration))| {
            let elapsed_ms = (send_time - sample_time).as_millis() as u64;
            ClockEcho { node_id, sample_ms, elapsed_ms }
        };
        request.conditions.clock_echoes = (self.options.echoes_clocks)
            .then(|| self.clock_samples.lock().iter().map(create_echo).collect());
        let Ok(reply) = self.cluster.send_node_request(node, request, LONG_TIMEOUT).await else {
            return;
        };
        if let Some(clock) = reply.clock
            && let Some(sample_ms) = clock.sample_ms
        {
            self.clock_samples.lock().insert(clock.node_id, (sample_ms, send_time));
        }
        if let Some(position) = parse_body(&reply)["position"].as_u64()
            && position < acknowledged_position
        {
            self.record_failure(format!("a stale read at {position} < {acknowledged_position}"));
        }
    }

    fn record_failure(&self, message: String) {
        self.cluster
            .recorder
            .record_failure(format!("history of {}: {message}", self.auditor.name));
    }
}

fn parse_body(reply: &NodeReply) -> Value {
    serde_json::from_slice(&reply.body).unwrap_or_default()
}
