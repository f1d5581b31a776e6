//! `POST /v1/commits`: many independent commits in one HTTP request.
//!
//! The body is split into the bodies of single commits, without parsing their operations. Each then
//! takes the path of a single commit in a task of its own, so it has the same authorization, admission,
//! memory account, routing, deadline and metrics. Those that are forwarded to one owner share the
//! writes of that peer's message stream. The reply is sent when the last commit has ended, and a
//! client that disconnects cancels all of them.

mod splitting;

use std::{panic::AssertUnwindSafe, sync::Arc, time::Instant};

use axum::{body::Body, http::request::Parts, response::Response};
use bytes::Bytes;
use futures::FutureExt;
use lantern_api::{
    ApiError, DROP_GENERATION_HEADER, INCARNATION_HEADER, TenantOperation,
    limits::MAX_REQUEST_BYTES,
};
use lantern_node::{NodeReply, NodeRequest, RequestTimer};
use lantern_runtime::{Timestamp, yield_to_woken_task};

use self::splitting::{SplitCommit, split_batch};
use crate::{
    ServerState,
    access::authenticate,
    arrival::TrackedBody,
    audit_log::AuditEntry,
    body::{attach_body, read_attributed_body},
    body_accounts::open_body_account,
    reply::{JSON_CONTENT_TYPE, create_response, report_handler_panic},
    route_table::Route,
    token::{Claims, Scope},
    traces::find_sampled_span_id,
};

/// A batch starts this many commits at a time, so that other requests run between them.
const COMMITS_PER_POLL: usize = 16;

pub(crate) async fn execute_batch(
    state: &Arc<ServerState>,
    request: &Parts,
    body: &mut TrackedBody,
    claims: &Claims,
    trace_id: u128,
) -> Result<Response, ApiError> {
    let start_time = Instant::now();
    let mut conditional_headers = [INCARNATION_HEADER, DROP_GENERATION_HEADER].into_iter();
    if let Some(name) = conditional_headers.find(|name| request.headers.contains_key(*name)) {
        return Err(ApiError::invalid_request(format!(
            "header {name} does not apply to a batch; give each commit the keys `incarnation` and \
             `drop_generation`"
        )));
    }
    let open_account =
        |chunk: &[u8]| open_body_account(state, claims, lantern_api::COMMIT_BATCH_PATH, chunk);
    let (bytes, account) = read_attributed_body(body, MAX_REQUEST_BYTES, open_account).await?;
    let (arrival_time, body) = (body.get_arrival_time(), bytes);
    // The commits are copies of parts of the body.
    let mut reservation = account.reserve_bytes(2 * body.len())?;
    let commits = split_batch(&body).await?;
    reservation.set_bytes(body.len() as u64);
    drop(body);
    // The token can expire or be revoked while the body arrives.
    let claims = authenticate(state, request)?;
    let authorize_commit = |commit: SplitCommit| {
        let tenant = &commit.target.tenant;
        claims.authorize(Scope::Write, Some(tenant)).inspect_err(|error| {
            if let Some(entry) = AuditEntry::start(state, Route::CommitBatch, request, trace_id) {
                entry.with_tenant(tenant).finish(error.code.get_http_status());
            }
        })?;
        Ok(commit)
    };

    let span_id = find_sampled_span_id(request);
    let batch =
        Arc::new(Batch { state: state.clone(), trace_id, span_id, start_time, arrival_time });
    let mut tasks = Vec::with_capacity(commits.len());
    for (index, commit) in commits.into_iter().enumerate() {
        if index > 0 && index.is_multiple_of(COMMITS_PER_POLL) {
            yield_to_woken_task().await;
        }
        let commit = commit.and_then(authorize_commit);
        tasks.push(state.runtime.spawn(batch.clone().answer_commit(commit)).abort_on_drop());
    }
    drop(reservation);
    let mut replies = Vec::with_capacity(tasks.len());
    for task in tasks {
        replies.push(task.await);
    }
    let response = create_response(JSON_CONTENT_TYPE, Body::empty());
    Ok(attach_body(response, encode_replies(&replies), account))
}

/// What the commits of one batch share.
struct Batch {
    state: Arc<ServerState>,
    trace_id: u128,
    span_id: Option<u64>,
    /// When the headers arrived, from which the metrics measure a duration.
    start_time: Instant,
    /// The time from which the commits' deadlines count.
    arrival_time: Timestamp,
}

impl Batch {
    async fn answer_commit(self: Arc<Self>, commit: Result<SplitCommit, ApiError>) -> NodeReply {
        let state = &self.state;
        let mut timer = state.node.start_request_timer(&TenantOperation::Commit);
        let execution = async { self.execute_commit(commit?, timer.as_mut()).await };
        let result = AssertUnwindSafe(execution).catch_unwind().await;
        let reply =
            result.unwrap_or_else(|_| Err(report_handler_panic())).unwrap_or_else(Into::into);
        timer.into_iter().for_each(|timer| timer.record_reply(reply.status));
        let duration = self.start_time.elapsed();
        let path = lantern_api::COMMIT_BATCH_PATH;
        state.metrics.record_request("commit", path, reply.status, duration, self.trace_id);
        reply
    }

    async fn execute_commit(
        &self,
        SplitCommit { target, body }: SplitCommit,
        timer: Option<&mut RequestTimer<'_>>,
    ) -> Result<NodeReply, ApiError> {
        let (node, operation) = (&self.state.node, TenantOperation::Commit);
        let (mut conditions, tenant) = (target.create_conditions()?, target.tenant);
        conditions.parent_span_id = self.span_id;
        let account = node.reserve_request(&tenant, &operation, body.len())?;
        node.admit_headers(&account, &tenant, &operation, body.len())?;
        let trace_id = self.trace_id;
        let request = NodeRequest { tenant: tenant.clone(), operation, body, conditions, trace_id };
        let reply = account.attach_to(node.handle_request_since(request, self.arrival_time)).await;
        timer.into_iter().for_each(|timer| timer.record_quota_refusal(tenant.clone(), &reply));
        Ok(reply)
    }
}

/// Returns the JSON of a [`lantern_api::CommitBatchResponse`]. The bodies of `replies` are not parsed.
fn encode_replies(replies: &[NodeReply]) -> Bytes {
    let results = Vec::from_iter(replies.iter().map(|reply| &reply.body[..])).join(&b',');
    let statuses = Vec::from_iter(replies.iter().map(|reply| reply.status));
    let owners = Vec::from_iter(replies.iter().map(|reply| reply.owner.as_deref()));
    let [statuses, owners] = [serde_json::to_vec(&statuses), serde_json::to_vec(&owners)]
        .map(|json| json.expect("an array of numbers or strings is valid JSON"));
    let parts: [&[u8]; 7] = [
        br#"{"results":["#,
        &results,
        br#"],"statuses":"#,
        &statuses,
        br#","owners":"#,
        &owners,
        b"}",
    ];
    parts.concat().into()
}
