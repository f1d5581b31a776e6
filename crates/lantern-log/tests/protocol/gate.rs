//! A backend that stops chosen requests just before or just after they take effect.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use async_trait::async_trait;
use lantern_bucket::{
    Backend, BackendError, Condition, ErrorKind, Etag, ListPage, ListRequest, Object,
    ObjectMetadata, Payload, RequestKind, TransferProgress, simulated::MemoryBucket,
};
use lantern_runtime::Runtime;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

#[derive(Clone, Copy, PartialEq)]
pub enum Stage {
    BeforeEffect,
    AfterEffect,
}

/// Holds every matching request, hedges included, until it is opened.
#[derive(Clone)]
pub struct Gate {
    kind: RequestKind,
    key_part: String,
    stage: Stage,
    reached: CancellationToken,
    opened: CancellationToken,
}

impl Gate {
    pub async fn wait_reached(&self) {
        self.reached.cancelled().await;
    }

    pub fn open(&self) {
        self.opened.cancel();
    }
}

#[derive(Clone)]
pub struct GatedBackend {
    pub bucket: MemoryBucket,
    /// Not the client's own process: a held write lands even after the client has died.
    network: Runtime,
    gates: Arc<Mutex<Vec<Gate>>>,
    /// While set, every download of a whole slot fails at once and is not retried.
    pub rejects_slot_reads: Arc<AtomicBool>,
    /// While set, every listing fails at once and is not retried.
    pub rejects_listings: Arc<AtomicBool>,
    /// While set, every PUT takes effect, and then fails and is not retried.
    pub fails_applied_writes: Arc<AtomicBool>,
}

impl GatedBackend {
    pub fn new(bucket: MemoryBucket) -> Self {
        Self {
            bucket,
            network: Runtime::new_simulated(0),
            gates: Arc::default(),
            rejects_slot_reads: Arc::default(),
            rejects_listings: Arc::default(),
            fails_applied_writes: Arc::default(),
        }
    }

    pub fn add_gate(&self, kind: RequestKind, key_part: &str, stage: Stage) -> Gate {
        let (reached, opened) = Default::default();
        let gate = Gate { kind, key_part: key_part.to_owned(), stage, reached, opened };
        self.gates.lock().push(gate.clone());
        gate
    }

    async fn pass_gates(&self, kind: RequestKind, key: &str, stage: Stage) {
        let gates = self.gates.lock().clone();
        for gate in gates {
            if gate.kind == kind && gate.stage == stage && key.contains(&gate.key_part) {
                gate.reached.cancel();
                gate.opened.cancelled().await;
            }
        }
    }

    async fn send<T: Send + 'static>(
        &self,
        kind: RequestKind,
        key: &str,
        request: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let (backend, key) = (self.clone(), key.to_owned());
        let gated_request = async move {
            backend.pass_gates(kind, &key, Stage::BeforeEffect).await;
            let response = request.await;
            backend.pass_gates(kind, &key, Stage::AfterEffect).await;
            response
        };
        self.network.spawn(TransferProgress::get_current().attach_to(gated_request)).await
    }
}

#[async_trait]
impl Backend for GatedBackend {
    async fn put(
        &self,
        key: &str,
        payload: Payload,
        condition: Condition,
    ) -> Result<Etag, BackendError> {
        let (bucket, owned_key) = (self.bucket.clone(), key.to_owned());
        let request = async move { bucket.put(&owned_key, payload, condition).await };
        let result = self.send(RequestKind::Put, key, request).await;
        if self.fails_applied_writes.load(Relaxed) {
            Err(ErrorKind::Rejected.into())
        } else {
            result
        }
    }

    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, BackendError> {
        let is_slot = key.starts_with("streams/") && !key.ends_with("trim");
        if is_slot && range.is_none() && self.rejects_slot_reads.load(Relaxed) {
            return Err(ErrorKind::Rejected.into());
        }
        let (bucket, owned_key) = (self.bucket.clone(), key.to_owned());
        self.send(RequestKind::Get, key, async move { bucket.get(&owned_key, range).await }).await
    }

    async fn head(&self, key: &str) -> Result<Option<ObjectMetadata>, BackendError> {
        self.bucket.head(key).await
    }

    async fn list_page(&self, request: &ListRequest) -> Result<ListPage, BackendError> {
        if self.rejects_listings.load(Relaxed) {
            return Err(ErrorKind::Rejected.into());
        }
        self.pass_gates(RequestKind::List, &request.prefix, Stage::BeforeEffect).await;
        self.bucket.list_page(request).await
    }

    async fn delete_many(&self, keys: &[String]) -> Result<Vec<String>, BackendError> {
        let (bucket, owned_keys) = (self.bucket.clone(), keys.to_vec());
        let request = async move { bucket.delete_many(&owned_keys).await };
        self.send(RequestKind::Delete, &keys[0], request).await
    }
}
