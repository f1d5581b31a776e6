//! Sits between a node and the bucket: records each request and triggers the traps.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use async_trait::async_trait;
use lantern_bucket::{
    Backend, BackendError, Condition, ErrorKind, Etag, ListPage, ListRequest, MemoryBucket, Object,
    ObjectMetadata, Payload, TransferProgress,
};
use lantern_log::ManifestState;
use lantern_runtime::SimulatedProcess;
use parking_lot::Mutex;
use tokio::{task::yield_now, time::sleep};

use crate::{
    DiskState, Fault, SimulatedCluster, Step, TrapAction,
    trap::{MEMBER_LIST_KEY, parse_manifest},
};

pub(crate) struct Interceptor {
    pub(crate) cluster: SimulatedCluster,
    pub(crate) node_index: usize,
    pub(crate) process: SimulatedProcess,
    pub(crate) store: MemoryBucket,
    /// The traps that still affect a key, with their end times.
    pub(crate) trapped_keys: Mutex<BTreeMap<String, (TrapAction, Duration)>>,
    /// The member list that the node read last.
    pub(crate) member_list: Mutex<Option<Object>>,
}

impl Interceptor {
    /// `describe_result` summarizes a successful response for the trace.
    async fn send<T: Send + 'static, F>(
        &self,
        step: Step,
        key: &str,
        start_request: impl FnOnce(MemoryBucket, String) -> F,
        describe_result: fn(&T) -> &'static str,
    ) -> Result<T, BackendError>
    where
        F: Future<Output = Result<T, BackendError>> + Send + 'static,
    {
        let (cluster, node) = (&self.cluster, self.node_index);
        let is_rejected = |fault: &Fault| matches!(fault, Fault::Rejection { node: other, probability } if *other == node && cluster.recorder.draw_flag(*probability));
        if cluster.find_fault(is_rejected).is_some() {
            sleep(cluster.recorder.draw_duration(5..100)).await;
            cluster.recorder.record_event(format_args!("node{node} {step:?} {key} is rejected"));
            return Err(ErrorKind::Rejected.into());
        }
        let (recorder, action) = (cluster.recorder.clone(), cluster.trigger_trap(step));
        if let Some(action) = action {
            recorder.record_event(format_args!("trap node{node} {step:?} {key}: {action:?}"));
            recorder.add_count("triggered traps", 1);
        }
        match action {
            Some(TrapAction::CrashBefore(duration)) => return self.crash(duration).await,
            Some(TrapAction::PauseBefore(duration)) => self.pause(duration).await,
            Some(
                action
                @ (TrapAction::DelayRequests(duration) | TrapAction::LoseResponses(duration)),
            ) => {
                self.trapped_keys
                    .lock()
                    .insert(key.to_owned(), (action, recorder.now() + duration));
            }
            _ => {}
        }
        let key_trap = self.trapped_keys.lock().get(key).copied();
        let key_trap =
            key_trap.filter(|(_, end_time)| recorder.now() < *end_time && !cluster.is_healed());
        let (request, key) = (start_request(self.store.clone(), key.to_owned()), key.to_owned());
        let [request_stall, response_stall] = [false, true].map(|is_response| {
            cluster.find_fault(|fault| {
                matches!(fault, Fault::Stall { node: other, steps, holds_responses }
                if *other == node && steps.contains(&step) && *holds_responses == is_response)
            })
        });
        let cluster_handle = cluster.clone();
        let request = async move {
            cluster_handle.wait_for_fault_end(request_stall).await;
            if let Some((TrapAction::DelayRequests(_), end_time)) = key_trap {
                sleep(end_time.saturating_sub(recorder.now())).await;
            }
            let can_lose_records = matches!(
                step,
                Step::Claim
                    | Step::Open
                    | Step::Checkpoint
                    | Step::Release
                    | Step::Tombstone
                    | Step::WriteTrim
                    | Step::Delete
            );
            let check_invariants =
                || can_lose_records.then(|| cluster_handle.check_durable_positions());
            check_invariants();
            let (send_time, result) = (recorder.now(), request.await);
            check_invariants();
            let (outcome, send_ms) = (result.as_ref().map(describe_result), send_time.as_millis());
            let outcome = outcome.map_err(|error| error.kind);
            recorder.record_event(format_args!(
                "node{node} {step:?} {key} sent at {send_ms}: {outcome:?}"
            ));
            cluster_handle.wait_for_fault_end(response_stall).await;
            match key_trap {
                Some((TrapAction::LoseResponses(_), _)) => Err(ErrorKind::Unavailable.into()),
                _ => result,
            }
        };
        if action.is_none() && key_trap.is_none() && request_stall.is_none() {
            return request.await;
        }
        // The request is on the network, where it no longer depends on its node.
        let task = cluster.runtime.spawn(TransferProgress::get_current().attach_to(request));
        match action {
            Some(TrapAction::CrashDuring(duration)) => return self.crash(duration).await,
            Some(TrapAction::PauseDuring(duration)) => self.pause(duration).await,
            _ => {}
        }
        task.await
    }

    /// Never completes if a [`Fault::TransferLimit`] applies to the transfer.
    async fn apply_transfer_limit(&self, size: usize, is_upload: bool) {
        let is_exceeded = |fault: &Fault| {
            matches!(*fault, Fault::TransferLimit { node, max_bytes, affects_uploads }
                if node == self.node_index && size > max_bytes && affects_uploads == is_upload)
        };
        if self.cluster.find_fault(is_exceeded).is_some() {
            std::future::pending::<()>().await;
        }
    }

    async fn crash<T>(&self, duration: Duration) -> T {
        let fault =
            Fault::Crash { node: self.node_index, disk: DiskState::Old, loses_power: false };
        self.process.pause();
        self.cluster.inject_fault(fault, duration);
        std::future::pending().await
    }

    async fn pause(&self, duration: Duration) {
        let fault = Fault::Pause { node: self.node_index, poll_count: 0, stops_clock: false };
        self.process.pause();
        self.cluster.inject_fault(fault, duration);
        yield_now().await;
    }
}

fn describe_presence<T>(object: &Option<T>) -> &'static str {
    if object.is_some() { "found" } else { "missing" }
}

#[async_trait]
impl Backend for Interceptor {
    async fn put(
        &self,
        key: &str,
        payload: Payload,
        condition: Condition,
    ) -> Result<Etag, BackendError> {
        let (content, recorder) = (payload.to_bytes(), &self.cluster.recorder);
        if condition == Condition::None {
            recorder.record_failure(format!("unconditional PUT of {key}"));
        }
        if let Some(mut manifest) = parse_manifest(key, &content) {
            self.cluster.check_manifest_write(&manifest);
            if manifest.state == ManifestState::Recovering {
                self.cluster
                    .claimed_epochs
                    .lock()
                    .insert((manifest.tenant.clone(), manifest.epoch));
            }
            manifest.checkpoint_state.clear();
            tracing::info!(target: "simulation", "node{} sends {manifest:?}", self.node_index);
        }
        if let Some((stream, end_slot)) = crate::packs::parse_pack_key(key) {
            self.cluster.check_pack_write(stream, end_slot, &content);
        }
        if key == MEMBER_LIST_KEY {
            tracing::debug!(target: "simulation", "node{} sends {content:?}", self.node_index);
        }
        let step = Step::classify_write(key, &content, self.store.inspect_object(key));
        let counter_name = match step {
            Step::Claim => "claim PUTs",
            Step::Checkpoint => "checkpoint PUTs",
            Step::Release => "release PUTs",
            Step::WriteSeal => "seal PUTs",
            Step::WriteTrim => "trim PUTs",
            _ => "other PUTs",
        };
        recorder.add_count(counter_name, 1);
        self.apply_transfer_limit(content.len(), true).await;
        let start = |store: MemoryBucket, key: String| async move {
            store.put(&key, content.into(), condition).await
        };
        self.send(step, key, start, |_| "stored").await
    }

    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, BackendError> {
        let start = |store: MemoryBucket, key: String| async move { store.get(&key, range).await };
        let object = self.send(Step::classify_read(key), key, start, describe_presence).await?;
        let size = object.as_ref().map_or(0, |object| object.bytes.len());
        self.apply_transfer_limit(size, false).await;
        if key != MEMBER_LIST_KEY {
            return Ok(object);
        }
        let is_frozen = |fault: &Fault| matches!(fault, Fault::FrozenMemberList { node } if *node == self.node_index);
        let mut member_list = self.member_list.lock();
        if self.cluster.find_fault(is_frozen).is_none() || member_list.is_none() {
            *member_list = object;
        }
        Ok(member_list.clone())
    }

    async fn copy(&self, source_key: &str, key: &str) -> Result<Option<bool>, BackendError> {
        let source_key = source_key.to_owned();
        let start =
            |store: MemoryBucket, key: String| async move { store.copy(&source_key, &key).await };
        self.send(Step::WriteData, key, start, |_| "copied").await
    }

    async fn head(&self, key: &str) -> Result<Option<ObjectMetadata>, BackendError> {
        let start = |store: MemoryBucket, key: String| async move { store.head(&key).await };
        self.send(Step::classify_read(key), key, start, describe_presence).await
    }

    async fn list_page(&self, request: &ListRequest) -> Result<ListPage, BackendError> {
        let selection = request.clone();
        let start = |store: MemoryBucket, _| async move { store.list_page(&selection).await };
        self.send(Step::Other, &request.prefix, start, |_| "listed").await
    }

    async fn delete_many(&self, keys: &[String]) -> Result<Vec<String>, BackendError> {
        keys.iter().for_each(|key| self.cluster.check_delete(key));
        let owned_keys = keys.to_vec();
        let start = |store: MemoryBucket, _| async move { store.delete_many(&owned_keys).await };
        let describe =
            |failed_keys: &Vec<_>| if failed_keys.is_empty() { "deleted" } else { "partial" };
        self.send(Step::Delete, &keys.join(" "), start, describe).await
    }
}
