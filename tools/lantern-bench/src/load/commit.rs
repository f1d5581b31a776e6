//! Builds commits, sends them, and records every attempt.

use std::io::Write as _;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Result;
use http::Method;
use lantern_check::Delivery;
use lantern_check::chunk::format_id;
use lantern_check::history::{Precondition, Promise, Reply, TransactionId, Write};
use lantern_check::reply::{parse_commit_reply, parse_status_reply};
use rand::rngs::SmallRng;
use serde_json::{Value, json};
use tokio::time::Instant;

use super::dataset::{ChunkVersion, generate_targets};
use super::tenant::CommitKind;
use super::{Driver, Tenant};
use crate::http::{AttemptObserver, Request, RetryPolicy};

const CHUNK_BODY_CAPACITY: usize = 6400;
const REQUEST_ID_PREFIX: &[u8] = br#"{"request_id":""#;

/// One row of a commit. A delete has no targets.
pub(super) struct ChunkWrite {
    pub kind: CommitKind,
    pub key: u32,
    pub targets: Vec<u32>,
}

/// What the history needs to know about a commit.
#[derive(Default)]
pub(super) struct Transaction {
    pub writes: Vec<Write>,
    pub preconditions: Vec<Precondition>,
    /// Whether one of `preconditions` is known to be false.
    pub must_abort: bool,
}

struct CommitObserver {
    driver: Arc<Driver>,
    tenant: Arc<Tenant>,
    id: TransactionId,
    is_resolve: bool,
}

impl AttemptObserver for CommitObserver {
    /// Whether the transaction committed.
    type Output = bool;

    fn begin_retry(&self) {
        if !self.is_resolve {
            self.tenant.state.lock().history.begin_retry(self.id);
        }
    }

    fn observe_delivery(&self, sent_at: Instant, delivery: Delivery) -> Option<bool> {
        let Self { driver, tenant, id, is_resolve } = self;
        let (sent, received) = (driver.to_history_time(sent_at), driver.get_history_time());
        driver.count_error(sent_at, delivery);
        let reply = match (delivery, is_resolve) {
            (Delivery::Response { status, body }, false) => parse_commit_reply(status, body),
            (Delivery::Response { status, body }, true) => parse_status_reply(status, body),
            (Delivery::NotSent, false) => Ok(Reply::Refused),
            _ => Ok(Reply::Unknown),
        };
        let history = &mut tenant.state.lock().history;
        let reply = reply.unwrap_or_else(|message| {
            history.record_violation(Promise::ValidAnswer, format!("{id:?}: {message}"));
            Reply::Unknown
        });
        history.record_reply(*id, sent, received, reply);
        match reply {
            Reply::Committed { position, .. } | Reply::Replayed { position } => {
                tenant.highest_position.fetch_max(position, Ordering::Relaxed);
                Some(true)
            }
            Reply::Refused | Reply::Unknown => None,
            _ => Some(false),
        }
    }
}

impl Driver {
    /// Sends one of the workload's commits, and returns whether it had its expected outcome.
    pub async fn send_random_commit(
        self: &Arc<Self>,
        tenant: &Arc<Tenant>,
        policy: RetryPolicy,
        random: &mut SmallRng,
    ) -> bool {
        if self.has_documents() {
            return self.send_document_commit(tenant, policy, random).await;
        }
        let (kind, key, key_limit) = {
            let mut state = tenant.state.lock();
            let (kind, key) = state.select_key(self.settings.workload.get_commit_mix(), random);
            (kind, key, state.key_limit)
        };
        let targets = if kind == CommitKind::Delete {
            Vec::new()
        } else {
            generate_targets(key_limit, random)
        };
        let is_acknowledged =
            self.send_chunks(tenant, &[ChunkWrite { kind, key, targets }], policy).await;
        if is_acknowledged && kind == CommitKind::Insert {
            tenant.state.lock().add_live_key(key);
        }
        is_acknowledged
    }

    /// Commits `chunks` in one transaction, and returns whether it was acknowledged.
    pub(super) async fn send_chunks(
        self: &Arc<Self>,
        tenant: &Arc<Tenant>,
        chunks: &[ChunkWrite],
        policy: RetryPolicy,
    ) -> bool {
        let create_write = |chunk: &ChunkWrite| {
            let value = (chunk.kind != CommitKind::Delete).then_some(chunk.targets.len() as i32);
            Write { key: chunk.key, value }
        };
        let transaction = Transaction {
            writes: chunks.iter().map(create_write).collect(),
            ..Transaction::default()
        };
        let append_operations = |writer, body: &mut Vec<u8>| {
            for &ChunkWrite { kind, key, ref targets } in chunks {
                if kind == CommitKind::Delete {
                    let _ = write!(body, r#"{{"op":"delete","id":"{}"}},"#, format_id(key));
                } else {
                    let version = ChunkVersion { tenant_index: tenant.index, key, writer };
                    self.append_chunk(version, None, targets, kind == CommitKind::Overwrite, body);
                }
            }
        };
        self.send_transaction(tenant, transaction, append_operations, policy).await.is_some()
    }

    /// Appends the operations that write a chunk, and counts its data.
    pub(super) fn append_chunk(
        &self,
        version: ChunkVersion,
        attributes: Option<String>,
        targets: &[u32],
        replaces_edges: bool,
        body: &mut Vec<u8>,
    ) {
        let byte_count =
            self.dataset.append_chunk(version, attributes, targets, replaces_edges, body);
        self.chunk_count.fetch_add(1, Ordering::Relaxed);
        self.chunk_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
    }

    /// Returns the id of the transaction if it had its expected outcome. `append_operations` ends
    /// each operation with a comma.
    pub(super) async fn send_transaction(
        self: &Arc<Self>,
        tenant: &Arc<Tenant>,
        transaction: Transaction,
        append_operations: impl FnOnce(TransactionId, &mut Vec<u8>),
        policy: RetryPolicy,
    ) -> Option<TransactionId> {
        let (id, request) = self.begin_commit(tenant, &transaction, append_operations);
        for _ in 0..self.duplicate_count.load(Ordering::Relaxed) {
            self.spawn_duplicate(tenant, id, &request, policy);
        }
        let observer = self.create_observer(tenant, id, false);
        let output =
            self.router.send_with_retries(&tenant.route, request.clone(), policy, observer).await;
        let mut state = tenant.state.lock();
        match output {
            Some(true) => state.last_commit = Some((id, request)),
            Some(false) if transaction.must_abort => {}
            Some(false) => state.history.record_violation(
                Promise::ValidAnswer,
                format!("{id:?} was aborted without cause"),
            ),
            None => state.unsettled_commits.push((id, get_request_id(&request))),
        }
        (output == Some(!transaction.must_abort)).then_some(id)
    }

    fn create_observer(
        self: &Arc<Self>,
        tenant: &Arc<Tenant>,
        id: TransactionId,
        is_resolve: bool,
    ) -> CommitObserver {
        CommitObserver { driver: self.clone(), tenant: tenant.clone(), id, is_resolve }
    }

    fn begin_commit(
        &self,
        tenant: &Tenant,
        Transaction { writes, preconditions, .. }: &Transaction,
        append_operations: impl FnOnce(TransactionId, &mut Vec<u8>),
    ) -> (TransactionId, Request) {
        let writer = tenant.state.lock().history.begin_transaction(
            self.get_history_time(),
            writes,
            preconditions,
        );

        let millis = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis();
        let request_id =
            uuid::Builder::from_unix_timestamp_millis(millis as u64, &rand::random()).into_uuid();
        let mut body = Vec::with_capacity(CHUNK_BODY_CAPACITY * writes.len());
        body.extend_from_slice(REQUEST_ID_PREFIX);
        let _ = write!(body, r#"{request_id}","#);
        if !preconditions.is_empty() {
            let encode = |Precondition { key, version }: &_| json!({"id": format_id(*key), "version": version});
            let _ = write!(
                body,
                r#""preconditions":{},"#,
                Value::from_iter(preconditions.iter().map(encode))
            );
        }
        body.extend_from_slice(br#""operations":["#);
        append_operations(writer, &mut body);
        body.pop();
        body.extend_from_slice(b"]}");
        (writer, tenant.create_commit_request(body))
    }

    /// Sends a concurrent copy through any node, as a retry storm would.
    fn spawn_duplicate(
        self: &Arc<Self>,
        tenant: &Arc<Tenant>,
        id: TransactionId,
        request: &Request,
        policy: RetryPolicy,
    ) {
        let observer = self.create_observer(tenant, id, false);
        observer.begin_retry();
        let (router, request) = (self.router.clone(), request.clone());
        let policy = RetryPolicy { max_attempts: 2, ..policy };
        tokio::spawn(async move {
            router.send_with_retries(&Arc::default(), request, policy, observer).await
        });
    }

    /// Sends the tenant's last acknowledged commit again. The history checks the replayed position.
    pub(super) async fn replay_last_commit(self: &Arc<Self>, tenant: &Arc<Tenant>) -> bool {
        let Some((id, request)) = tenant.state.lock().last_commit.take() else { return true };
        let observer = self.create_observer(tenant, id, false);
        observer.begin_retry();
        self.router
            .send_with_retries(&tenant.route, request, RetryPolicy::PERSISTENT, observer)
            .await
            .is_some()
    }

    /// Learns the outcome of a commit that the load gave up on.
    pub(super) async fn resolve_commit(
        self: &Arc<Self>,
        tenant: &Arc<Tenant>,
        id: TransactionId,
        request_id: &str,
    ) -> Result<()> {
        let body = serde_json::to_vec(&json!({"request_id": request_id}))?;
        let request = tenant.create_request(Method::POST, "/resolve", body)?;
        let observer = self.create_observer(tenant, id, true);
        let output = self
            .router
            .send_with_retries(&tenant.route, request, RetryPolicy::PERSISTENT, observer)
            .await;
        anyhow::ensure!(
            output.is_some(),
            "tenant {}: cannot resolve request {request_id}",
            tenant.name
        );
        Ok(())
    }
}

fn get_request_id(request: &Request) -> String {
    let request_id = &request.body[REQUEST_ID_PREFIX.len()..][..uuid::fmt::Hyphenated::LENGTH];
    String::from_utf8_lossy(request_id).into_owned()
}
