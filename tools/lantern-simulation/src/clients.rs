//! The clients of one tenant, which send the checkable workload and record its history.

use std::{sync::Arc, time::Duration};

use lantern_api::{ErrorCode, ErrorResponse, TenantName, TenantOperation};
use lantern_check::{Call, Delivery, Workload, history::CheckOptions};
use lantern_node::NodeReply;
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::{SimulatedCluster, cluster::SendError};

/// The timeout of a client that does not give up early. It exceeds every pause.
pub(crate) const LONG_TIMEOUT: Duration = Duration::from_secs(90);

/// The delay before a client repeats a request.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) fn format_tenant_name(index: usize) -> TenantName {
    TenantName::new(&format!("tenant{index}")).expect("the name is valid")
}

pub(crate) fn parse_error_code(reply: &NodeReply) -> Option<ErrorCode> {
    let body = (reply.status >= 400).then_some(&reply.body)?;
    serde_json::from_slice::<ErrorResponse>(body).ok().map(|response| response.error.code)
}

/// Draws how long a client waits. Some disconnect while their request is being processed.
pub(crate) fn draw_client_timeout(cluster: &SimulatedCluster) -> Duration {
    match cluster.recorder.draw(0..10) {
        0 => cluster.recorder.draw_duration(1..500),
        1..4 => LONG_TIMEOUT,
        _ => cluster.recorder.draw_duration(500..10_000),
    }
}

impl SimulatedCluster {
    /// Repeats a request on random nodes until it has a final reply.
    pub(crate) async fn repeat_request(
        &self,
        tenant: &TenantName,
        operation: &TenantOperation,
        body: &[u8],
    ) -> NodeReply {
        loop {
            match self
                .send_request(
                    self.choose_node(),
                    tenant,
                    operation,
                    body,
                    draw_client_timeout(self),
                )
                .await
            {
                Ok(reply) if reply.status < 429 => return reply,
                _ => sleep(RETRY_DELAY).await,
            }
        }
    }
}

#[derive(Clone)]
pub(crate) struct TenantClient {
    pub(crate) cluster: SimulatedCluster,
    pub(crate) name: TenantName,
    pub(crate) workload: Arc<Mutex<Workload>>,
    /// The Unix time at which the recorder's clock reads zero.
    unix_time_origin: Duration,
}

impl TenantClient {
    pub(crate) fn new(cluster: &SimulatedCluster, index: usize) -> Self {
        let elapsed = Duration::from_millis(cluster.recorder.now().as_millis() as u64);
        let unix_time_origin = cluster.runtime.get_unix_time() - elapsed;
        let workload = Workload::new(cluster.recorder.draw_seed(), Some(unix_time_origin));
        let (cluster, name) = (cluster.clone(), format_tenant_name(index));
        Self { cluster, name, workload: Arc::new(Mutex::new(workload)), unix_time_origin }
    }

    pub(crate) async fn create_tenant(&self) {
        let schema = self.workload.lock().get_schema();
        let reply =
            self.cluster.repeat_request(&self.name, &TenantOperation::PutSchema, &schema).await;
        if reply.status >= 300 {
            self.cluster.recorder.record_failure(format!("cannot create {}: {reply:?}", self.name));
        }
    }

    /// Sends random calls until `stop` is cancelled. A call to a node that does not answer stays
    /// open in the background, so that its late reply is checked too.
    pub(crate) async fn run_calls(self, stop: CancellationToken) {
        let (cluster, random) = (&self.cluster, &self.cluster.recorder);
        while !stop.is_cancelled() {
            let call = self.workload.lock().generate_call(random.now());
            let task = cluster.runtime.spawn(self.clone().deliver_with_retries(call));
            let _ = tokio::time::timeout(Duration::from_millis(1500), task).await;
            sleep(random.draw(Duration::ZERO..=cluster.configuration.max_call_interval)).await;
        }
    }

    async fn deliver_with_retries(self, mut call: Call) {
        let (cluster, random) = (&self.cluster, &self.cluster.recorder);
        while !self.deliver_call(&call, cluster.choose_node(), draw_client_timeout(cluster)).await
            && random.draw_flag(0.6)
        {
            sleep(random.draw_duration(10..2000)).await;
            call = self.workload.lock().repeat_call(&call, random.now());
        }
    }

    /// Repeats `call` on the nodes that `choose_node` picks until it has a final answer.
    pub(crate) async fn complete_call(&self, mut call: Call, choose_node: impl Fn() -> usize) {
        while !self.deliver_call(&call, choose_node(), LONG_TIMEOUT).await {
            sleep(RETRY_DELAY).await;
            call = self.workload.lock().repeat_call(&call, self.cluster.recorder.now());
        }
    }

    /// Makes one attempt, records it, and returns whether the answer is final.
    async fn deliver_call(&self, call: &Call, node: usize, client_timeout: Duration) -> bool {
        let cluster = &self.cluster;
        let result = cluster
            .send_request(node, &self.name, &call.operation, &call.body, client_timeout)
            .await;
        let is_expired = result.as_ref().is_ok_and(|reply| {
            parse_error_code(reply) == Some(ErrorCode::RequestExpired) && self.may_be_expired(call)
        });
        cluster.recorder.add_count("expired requests", is_expired.into());
        let names_cpu = |reply: &NodeReply| {
            reply.status == 429 && String::from_utf8_lossy(&reply.body).contains("CPU")
        };
        cluster
            .recorder
            .add_count("refusals for CPU time", result.as_ref().is_ok_and(names_cpu).into());
        let delivery = match &result {
            Ok(reply) if !is_expired => {
                Delivery::Response { status: reply.status, body: &reply.body }
            }
            Err(SendError::ConnectionRefused) => Delivery::NotSent,
            _ => Delivery::Unanswered,
        };
        self.workload.lock().record_delivery(call, cluster.recorder.now(), delivery) || is_expired
    }

    /// Returns whether the call's request id is a UUIDv7 that some clock has seen pass retention.
    fn may_be_expired(&self, call: &Call) -> bool {
        let request_id = match &call.operation {
            TenantOperation::GetRequest { request_id } => request_id.clone(),
            _ => {
                let body: serde_json::Value =
                    serde_json::from_slice(&call.body).unwrap_or_default();
                body["request_id"].as_str().unwrap_or_default().to_owned()
            }
        };
        let timestamp_digits: String =
            request_id.chars().filter(|digit| *digit != '-').take(12).collect();
        let retention = self.cluster.configuration.node_options.tenant.request_retention;
        let max_lead = self.cluster.faults.clock_history.lock().max_lead;
        let latest_time = self.unix_time_origin + self.cluster.recorder.now() + max_lead;
        u64::from_str_radix(&timestamp_digits, 16).is_ok_and(|milliseconds| {
            Duration::from_millis(milliseconds) + retention <= latest_time
        })
    }

    /// Checks the history against the five promises and strict serializability.
    pub(crate) fn check_history(&self) {
        let (recorder, clocks) =
            (&self.cluster.recorder, *self.cluster.faults.clock_history.lock());
        let options =
            CheckOptions { clocks_can_stop: clocks.has_stopped, ..CheckOptions::default() };
        let report = self.workload.lock().get_history().check(options);
        recorder.add_count("committed transactions", report.committed_count);
        recorder.add_count("aborted transactions", report.aborted_count);
        recorder.add_count("checked reads", report.read_count);
        if !report.is_clean() {
            recorder.record_failure(format!("history of {}: {report}", self.name));
        }
    }
}
