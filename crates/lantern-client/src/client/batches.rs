//! Combines concurrent commits into one `POST /v1/commits`, which saves each an HTTP request.
//!
//! A batch replaces only the transport of one attempt. Each commit gets the reply that it would have
//! had alone, and keeps its own retries and outcome. No commit waits for others to arrive: a batch is
//! sent as soon as its task has yielded once and has a connection. A node answers a batch when its
//! slowest commit has ended, so a batch has only small commits without filters, for tenants that last
//! had the same owner.
//!
//! A commit that finds no other is sent alone. So are those of a batch that a node of an earlier
//! release or a proxy rejects.

use std::{collections::HashMap, time::Duration};

use lantern_api::{CommitTarget, Outcome, TenantName, limits::MAX_BATCH_COMMIT_COUNT};
use reqwest::{Method, StatusCode, Url};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::value::RawValue;
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, timeout_at},
};

use super::{
    Call, Client,
    attempt::{AttemptEvents, AttemptFailure, decode_reply},
};
use crate::Error;

/// nginx accepts bodies of 1 MiB by default.
const MAX_BATCH_BYTES: usize = 512 << 10;
/// The request of a larger commit costs little next to its body.
const MAX_BATCHED_COMMIT_BYTES: usize = 64 << 10;
/// After a URL has rejected a batch, commits to it are sent alone for this long.
const REJECTION_TIME: Duration = Duration::from_secs(60);
/// A batch has the deadline of its first commit. That of a later one differs by at most this much.
const MAX_DEADLINE_DIFFERENCE: Duration = Duration::from_secs(1);

/// What the commits of one batch have in common.
#[derive(Clone, PartialEq, Eq, Hash)]
struct BatchKey {
    url: Url,
    database_id: Option<String>,
    owner_url: String,
}

#[derive(Default)]
pub(super) struct Batches {
    open_batches: HashMap<BatchKey, OpenBatch>,
    rejection_end_times: HashMap<Url, Instant>,
}

struct OpenBatch {
    /// The batch's task closes the channel when it sends its request.
    sender: mpsc::UnboundedSender<BatchedAttempt>,
    deadline: Instant,
    commit_count: usize,
    byte_count: usize,
}

struct BatchedAttempt {
    /// An element of `commits`.
    json: Vec<u8>,
    /// The flag says whether a probe has reached a node.
    sender: oneshot::Sender<(BatchResult<BatchedReply>, AttemptEvents)>,
}

struct BatchedReply {
    status: StatusCode,
    body: Box<RawValue>,
    owner_url: Option<String>,
}

pub(super) enum BatchResult<T> {
    Attempted(Result<T, AttemptFailure>),
    /// The commit has to be sent alone. A proxy may have sent a rejected batch to another node first.
    Unbatched {
        is_rejected: bool,
    },
}

/// A [`lantern_api::CommitBatchResponse`] whose results are not parsed yet.
#[derive(Deserialize)]
struct BatchResponse {
    results: Vec<Box<RawValue>>,
    statuses: Vec<u16>,
    owners: Vec<Option<String>>,
}

/// Returns `body` with the keys of a [`CommitTarget`].
fn encode_commit(tenant: &TenantName, call: &Call) -> Vec<u8> {
    let (incarnation, drop_generation) =
        (call.conditions.incarnation, call.conditions.drop_generation);
    let target = CommitTarget { tenant: tenant.clone(), incarnation, drop_generation };
    let target = serde_json::to_vec(&target).expect("a target has only string keys");
    [&target[..target.len() - 1], b",", &call.body[1..]].concat()
}

impl Client {
    /// Returns whether the next attempt of `call` should start with [`Self::send_batched_attempt`].
    pub(super) fn can_batch(&self, call: &Call) -> bool {
        call.batch_tenant.is_some() && call.body.len() <= MAX_BATCHED_COMMIT_BYTES
    }

    pub(super) async fn send_batched_attempt<T: DeserializeOwned>(
        &self,
        call: &Call<'_>,
        base_url: &Url,
        database_id: Option<&str>,
        deadline: Instant,
        events: &mut AttemptEvents,
    ) -> BatchResult<T> {
        let (tenant, session) = call.batch_tenant.zip(call.session).expect("`can_batch` is true");
        let owner_url = session.lock().owner_url.clone();
        let (sender, receiver) = oneshot::channel();
        let is_added = owner_url.is_some_and(|owner_url| {
            let database_id = database_id.map(str::to_owned);
            let key = BatchKey { url: base_url.clone(), database_id, owner_url };
            self.add_attempt(
                key,
                deadline,
                BatchedAttempt { json: encode_commit(tenant, call), sender },
            )
        });
        if !is_added {
            return BatchResult::Unbatched { is_rejected: false };
        }
        let Ok(Ok((result, batch_events))) = timeout_at(deadline, receiver).await else {
            let cause = "the request of the commit's batch got no reply".into();
            let failure = AttemptFailure::from_transport(base_url, Outcome::Unknown, cause);
            return BatchResult::Attempted(Err(failure));
        };
        *events = batch_events;
        match result {
            BatchResult::Unbatched { is_rejected } => BatchResult::Unbatched { is_rejected },
            BatchResult::Attempted(result) => BatchResult::Attempted(result.and_then(|reply| {
                // The next commit is then sent alone, and learns the new owner from its headers.
                let mut session = session.lock();
                let names_owner = reply.owner_url.is_some();
                if session.owner_url != reply.owner_url
                    && (names_owner || reply.status.as_u16() != 429)
                {
                    (session.owner_url, session.followed_owner) = (None, None);
                }
                let retry_after = matches!(reply.status.as_u16(), 429 | 503).then_some(1);
                decode_reply(call, base_url, reply.status, retry_after, reply.body.get().as_bytes())
                    .map_err(|failure| AttemptFailure { names_owner, ..failure })
            })),
        }
    }

    /// Adds `attempt` to an open or a new batch. Returns false if the URL has rejected a recent batch.
    fn add_attempt(&self, key: BatchKey, deadline: Instant, mut attempt: BatchedAttempt) -> bool {
        let (mut batches, byte_count) = (self.0.batches.lock(), attempt.json.len());
        if batches.rejection_end_times.get(&key.url).is_some_and(|time| *time > Instant::now()) {
            return false;
        }
        if let Some(batch) = batches.open_batches.get_mut(&key)
            && batch.commit_count < MAX_BATCH_COMMIT_COUNT
            && batch.byte_count + byte_count <= MAX_BATCH_BYTES
            && deadline.max(batch.deadline) - deadline.min(batch.deadline)
                <= MAX_DEADLINE_DIFFERENCE
        {
            (batch.commit_count, batch.byte_count) =
                (batch.commit_count + 1, batch.byte_count + byte_count);
            match batch.sender.send(attempt) {
                Ok(()) => return true,
                Err(mpsc::error::SendError(unsent_attempt)) => attempt = unsent_attempt,
            }
        }
        let (sender, receiver) = mpsc::unbounded_channel();
        let _ = sender.send(attempt);
        batches.open_batches.retain(|_, batch| !batch.sender.is_closed());
        let batch = OpenBatch { sender, deadline, commit_count: 1, byte_count };
        batches.open_batches.insert(key.clone(), batch);
        tokio::spawn(self.clone().send_batch(key, deadline, receiver));
        true
    }

    async fn send_batch(
        self,
        key: BatchKey,
        deadline: Instant,
        mut receiver: mpsc::UnboundedReceiver<BatchedAttempt>,
    ) {
        tokio::task::yield_now().await;
        let permit = timeout_at(deadline, self.0.request_permits.acquire()).await;
        receiver.close();
        let mut attempts = Vec::new();
        while let Some(attempt) = receiver.recv().await {
            attempts.extend(Some(attempt).filter(|attempt| !attempt.sender.is_closed()));
        }
        let mut events = AttemptEvents::default();
        let results = match attempts.len() > 1 && permit.is_ok() {
            true => self.exchange_batch(key, deadline, &attempts, &mut events).await,
            false => Vec::new(),
        };
        let unbatched_results =
            std::iter::repeat_with(|| BatchResult::Unbatched { is_rejected: false });
        for (attempt, result) in
            attempts.into_iter().zip(results.into_iter().chain(unbatched_results))
        {
            let _ = attempt.sender.send((result, events));
        }
    }

    /// Returns one result for each of `attempts`.
    async fn exchange_batch(
        &self,
        BatchKey { url, database_id, .. }: BatchKey,
        deadline: Instant,
        attempts: &[BatchedAttempt],
        events: &mut AttemptEvents,
    ) -> Vec<BatchResult<BatchedReply>> {
        let commits = Vec::from_iter(attempts.iter().map(|attempt| &attempt.json[..])).join(&b',');
        let body = [br#"{"commits":["#, &commits[..], b"]}"].concat().into();
        let call = Call { body, ..self.create_call(Method::POST, vec!["v1", "commits"]) };
        let result = self.send_attempt(&call, &url, database_id.as_deref(), deadline, events);
        let failure = match result.await {
            Ok(BatchResponse { results, statuses, owners })
                if [results.len(), statuses.len(), owners.len()] == [attempts.len(); 3] =>
            {
                let create_result = |((body, status), owner_url)| {
                    let status = StatusCode::from_u16(status).unwrap_or(StatusCode::BAD_GATEWAY);
                    BatchResult::Attempted(Ok(BatchedReply { status, body, owner_url }))
                };
                return results.into_iter().zip(statuses).zip(owners).map(create_result).collect();
            }
            Ok(_) => {
                let cause = "the reply does not have one result for each commit".into();
                AttemptFailure::from_transport(&url, Outcome::Unknown, cause)
            }
            Err(failure) => failure,
        };
        if failure.status.is_some_and(|status| {
            (300..500).contains(&status.as_u16()) && ![401, 408, 429].contains(&status.as_u16())
        }) {
            self.0.batches.lock().rejection_end_times.insert(url, Instant::now() + REJECTION_TIME);
            return attempts.iter().map(|_| BatchResult::Unbatched { is_rejected: true }).collect();
        }
        attempts.iter().map(|_| BatchResult::Attempted(Err(copy_failure(&failure)))).collect()
    }
}

/// The source of a transport error cannot be cloned, so the copy has its messages.
fn copy_failure(failure: &AttemptFailure) -> AttemptFailure {
    let error = match &failure.error {
        Error::Configuration(message) => Error::Configuration(message.clone()),
        Error::Api(error) => Error::Api(error.clone()),
        Error::Transport { url, outcome, source } => {
            let causes =
                std::iter::successors(Some(&**source as &dyn std::error::Error), |cause| {
                    cause.source()
                });
            let message = Vec::from_iter(causes.map(ToString::to_string)).join(": ");
            Error::Transport { url: url.clone(), outcome: *outcome, source: message.into() }
        }
    };
    AttemptFailure { error, ..*failure }
}
