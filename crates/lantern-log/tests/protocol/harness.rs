//! Nodes that consist of a log only.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use lantern_api::{Position, TenantName};
use lantern_bucket::{Bucket, RequestKind, simulated::MemoryBucket};
use lantern_log::{
    Claim, Log, LogError, LogOptions, NodeIdentity, Slot, StoredManifest, Stream, TenantLog,
};
use lantern_runtime::{Runtime, SimulatedProcess};
use lantern_scheduler::MemoryAccount;
use tokio::time::{sleep, timeout};

use crate::gate::{Gate, GatedBackend, Stage};

/// Virtual time after which every unobstructed operation has finished.
pub const SETTLE_TIME: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct TestNode {
    pub process: SimulatedProcess,
    pub runtime: Runtime,
    pub backend: GatedBackend,
    pub bucket: Bucket,
    pub log: Log,
    pub stream: Stream,
}

pub fn parse_name(name: &str) -> TenantName {
    name.parse().unwrap()
}

/// Starts `N` nodes on `bucket`.
pub fn start_nodes<const N: usize>(bucket: &MemoryBucket) -> [TestNode; N] {
    std::array::from_fn(|index| TestNode::start(bucket, index as u64 + 1, LogOptions::default()))
}

impl TestNode {
    pub fn start(bucket: &MemoryBucket, instance_id: u64, options: LogOptions) -> Self {
        let process = SimulatedProcess::new(instance_id);
        let (runtime, address) = (process.get_runtime(), format!("node-{instance_id}"));
        let backend = GatedBackend::new(bucket.create_client(&address));
        let bucket = Bucket::new(Arc::new(backend.clone()), runtime.clone());
        let identity = NodeIdentity { address, instance_id };
        let log = Log::new(bucket.clone(), runtime.clone(), identity, options);
        Self { process, runtime, backend, bucket, stream: log.create_stream(), log }
    }

    /// Creates a tenant, or recreates a deleted one, on the node's stream.
    pub async fn create_tenant(&self, name: &str) -> TenantLog {
        let name = parse_name(name);
        let tombstone = self.log.read_manifest(&name).await.unwrap();
        self.log.create_tenant(&name, tombstone.as_ref(), Bytes::new(), &self.stream).await.unwrap()
    }

    pub async fn read_manifest(&self, name: &str) -> StoredManifest {
        self.log.read_manifest(&parse_name(name)).await.unwrap().unwrap()
    }

    pub async fn claim(&self, name: &str) -> Claim {
        self.log.claim(self.read_manifest(name).await).await.unwrap()
    }

    /// Runs a whole takeover, and returns the log and the replayed records.
    pub async fn take_over(&self, name: &str) -> (TenantLog, Vec<String>) {
        let recovered = self.claim(name).await.recover().await.unwrap();
        let texts = recovered.records.iter().map(|(_, record)| String::from_utf8_lossy(record));
        let texts = texts.map(String::from).collect();
        (recovered.open(&self.stream).await.unwrap(), texts)
    }

    pub fn get_slot_key(&self, slot: u64) -> String {
        self.stream.get_id().get_slot_key(Slot(slot))
    }

    /// Holds the uploads to `slot` before they land, and the probes that would reveal a seal there.
    pub fn hold_slot(&self, slot: u64) -> [Gate; 2] {
        [RequestKind::Put, RequestKind::Get]
            .map(|kind| self.backend.add_gate(kind, &self.get_slot_key(slot), Stage::BeforeEffect))
    }
}

/// Distributes tenants over `group_count` successors.
pub fn choose_group(tenant: &TenantName, group_count: u64) -> u64 {
    u64::from(crc_fast::crc32_iscsi(tenant.as_str().as_bytes())) % group_count
}

pub fn start_packing(stream: &Stream, group_count: u64) {
    stream
        .start_packing(MemoryAccount::default(), move |name| Some(choose_group(name, group_count)));
}

pub fn copy_bucket(bucket: &MemoryBucket) -> MemoryBucket {
    let copy = MemoryBucket::default();
    for key in bucket.inspect_keys("") {
        copy.overwrite_object(&key, bucket.inspect_object(&key));
    }
    copy
}

pub fn append_text(log: &TenantLog, text: &str) -> Position {
    log.append(Bytes::from(text.to_owned())).unwrap()
}

/// Appends a record and waits for its acknowledgement.
pub async fn commit_text(log: &TenantLog, text: &str) -> Result<Position, LogError> {
    let position = log.append(Bytes::from(text.to_owned()))?;
    log.wait_confirmed(position).await.map(|()| position)
}

/// Commits each text in a segment of its own.
pub async fn commit_texts(log: &TenantLog, texts: &[&str]) {
    for text in texts {
        commit_text(log, text).await.unwrap();
    }
}

pub async fn checkpoint_all(log: &TenantLog) {
    log.publish_checkpoint(log.get_last_position(), Bytes::new()).await.unwrap();
}

pub async fn wait_until_settled() {
    sleep(SETTLE_TIME).await;
}

pub async fn is_blocked(future: impl Future) -> bool {
    timeout(SETTLE_TIME, future).await.is_err()
}

#[track_caller]
pub fn assert_deposed<T: std::fmt::Debug>(result: Result<T, LogError>) {
    assert!(matches!(result, Err(LogError::Deposed { .. })), "expected Deposed, got {result:?}");
}
