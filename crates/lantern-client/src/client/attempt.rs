//! Sends one attempt of a call to one URL, hedges it while it is slow, and decodes its reply.

use std::time::Duration;

use lantern_api::{ApiError, CLOCK_HEADER, ClockSample, DATABASE_HEADER, ErrorResponse, Outcome};
use parking_lot::Mutex;
use reqwest::{StatusCode, Url, header};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

use super::{Call, Client, join_url, parse_url};
use crate::{
    Error,
    changes::CallKind,
    hedging::{HEDGE_CHECK_INTERVAL, HedgeSchedule, is_usable_hedge_status},
    probes::{PROBE_INTERVAL, send_padded_probe},
    session::FollowedOwner,
};

/// What has happened while an attempt was slow.
#[derive(Clone, Copy, Default)]
pub(super) struct AttemptEvents {
    pub(super) has_reached_node: bool,
    /// One of the two copies then has no reply, and may take effect.
    pub(super) has_hedge: bool,
}

pub(super) struct AttemptFailure {
    pub(super) error: Error,
    /// The HTTP status, if there was a reply.
    pub(super) status: Option<StatusCode>,
    pub(super) retry_after: Option<Duration>,
    /// Whether the reply names the tenant's owner.
    pub(super) names_owner: bool,
    /// Whether a proxy has rejected the request, and would reject every retry.
    pub(super) is_final: bool,
}

impl AttemptFailure {
    pub(super) fn from_transport(
        url: &Url,
        outcome: Outcome,
        source: Box<dyn std::error::Error + Send + Sync>,
    ) -> Self {
        let error = Error::Transport { url: url.to_string(), outcome, source };
        Self { error, status: None, retry_after: None, names_owner: false, is_final: false }
    }
}

impl Client {
    pub(super) async fn send_attempt<T: DeserializeOwned>(
        &self,
        call: &Call<'_>,
        base_url: &Url,
        database_id: Option<&str>,
        deadline: Instant,
        events: &mut AttemptEvents,
    ) -> Result<T, AttemptFailure> {
        let (pool, _stream) = (self.0.pools.reserve_stream().await).map_err(|error| {
            AttemptFailure::from_transport(base_url, Outcome::Refused, error.into())
        })?;
        let exchange_messages =
            |pool| self.exchange_messages(pool, call, base_url, database_id, deadline);
        // It never completes without a usable reply.
        let send_hedge = |permit| async move {
            if let Ok(pool) = self.0.pools.get_hedge_pool() {
                let result = exchange_messages(pool).await;
                if result.as_ref().err().is_none_or(|failure| {
                    let code = failure.error.get_code();
                    code.is_some_and(|code| is_usable_hedge_status(code.get_http_status()))
                }) {
                    return result;
                }
            }
            drop(permit);
            std::future::pending().await
        };
        let monitor_attempt = async {
            let health_url = &join_url(base_url, &["healthz"]);
            let (probes, probe_pool) = (&self.0.probes, self.0.pools.get_probe_pool());
            let schedule = Mutex::new(HedgeSchedule::new(
                call.body.len(),
                call.wait_time,
                matches!(call.kind, CallKind::Query),
                probes.is_suspect(health_url),
            ));
            let AttemptEvents { has_reached_node, has_hedge } = events;
            let run_probes = async {
                loop {
                    let probe = probes.wait_for_probe(probe_pool, health_url).await;
                    let Some(status) = probe.status else { return };
                    // A proxy without a reachable node answers a probe with a 5xx `status`.
                    *has_reached_node |= !status.is_server_error();
                    schedule.lock().record_probe(probe.duration);
                }
            };
            let wait_until_due = || async {
                loop {
                    sleep(HEDGE_CHECK_INTERVAL).await;
                    if schedule.lock().needs_padded_probe() {
                        let duration = send_padded_probe(probe_pool, health_url).await;
                        schedule.lock().record_padded_probe(duration);
                    }
                    if schedule.lock().is_due() {
                        return;
                    }
                }
            };
            let run_hedges = async {
                sleep(PROBE_INTERVAL).await;
                loop {
                    wait_until_due().await;
                    while let Ok(permit) = self.0.hedge_permits.try_acquire() {
                        schedule.lock().record_hedge();
                        *has_hedge = true;
                        tokio::select! {
                            biased;
                            result = Box::pin(send_hedge(permit)) => return result,
                            () = wait_until_due() => {}
                        }
                    }
                }
            };
            tokio::select! {
                biased;
                result = run_hedges => result,
                () = run_probes => {
                    let cause = "the node does not answer /healthz".into();
                    Err(AttemptFailure::from_transport(base_url, Outcome::Unknown, cause))
                }
            }
        };
        tokio::select! {
            biased;
            result = exchange_messages(pool) => result,
            result = monitor_attempt => result,
        }
    }

    /// With a `database_id`, only a node of that database may execute or answer the request.
    async fn exchange_messages<T: DeserializeOwned>(
        &self,
        pool: &reqwest::Client,
        call: &Call<'_>,
        base_url: &Url,
        database_id: Option<&str>,
        deadline: Instant,
    ) -> Result<T, AttemptFailure> {
        let create_failure =
            |outcome, source| AttemptFailure::from_transport(base_url, outcome, source);
        let convert_error = |error: reqwest::Error| {
            let outcome = if error.is_connect() { Outcome::Refused } else { Outcome::Unknown };
            create_failure(outcome, error.without_url().into())
        };
        let mut url = join_url(base_url, &call.path_segments);
        if let Some(pin_id) = call.format_new_pin_id() {
            url = join_url(&url, &[&pin_id]);
        }
        for (name, value) in &call.parameters {
            url.query_pairs_mut().append_pair(name, value);
        }
        let (headers, send_time) = (self.0.headers.lock().clone(), Instant::now());
        let request = pool.request(call.method.clone(), url).headers(headers);
        let response = (call.conditions.format_headers())
            .chain(database_id.map(|id| (DATABASE_HEADER, id.to_owned())))
            .fold(request, |request, (name, value)| request.header(name, value))
            .header(header::CONTENT_TYPE, "application/json")
            .body(call.body.clone())
            .timeout(deadline.saturating_duration_since(Instant::now()))
            .send()
            .await
            .map_err(convert_error)?;
        let get_header = |name| response.headers().get(name).and_then(|value| value.to_str().ok());
        if let Some(id) = database_id.filter(|id| get_header(DATABASE_HEADER) != Some(id)) {
            let message = format!("the server is not a node of database {id}");
            return Err(create_failure(Outcome::Unknown, message.into()));
        }
        let (status, owner_url) = (response.status(), get_header("lantern-owner"));
        let names_owner = owner_url.is_some_and(|url| !url.is_empty());
        // A node may refuse a request before it has looked up the owner.
        let session =
            call.session.filter(|_| names_owner || status != StatusCode::TOO_MANY_REQUESTS);
        if let Some(session) = session {
            session.lock().owner_url = owner_url.map(str::to_owned);
        }
        if let (true, Some(session)) = (self.0.options.follow_owner, session) {
            // The token is never sent over a weaker scheme than the configured one.
            session.lock().followed_owner = owner_url
                .and_then(|url| parse_url(url).ok())
                .filter(|url| url.scheme() == base_url.scheme())
                .zip(get_header(DATABASE_HEADER).filter(|id| !id.is_empty()))
                .map(|(url, id)| FollowedOwner { url, database_id: id.to_owned() });
        }
        // The reply to a search of several tenants has an entry for each owner.
        let entries = get_header(CLOCK_HEADER).into_iter().flat_map(|text| text.split(','));
        for clock in entries.filter_map(|entry| entry.parse::<ClockSample>().ok()) {
            self.0.clock_samples.lock().record_sample(clock, send_time);
            call.session.inspect(|session| session.lock().owner_id = Some(clock.node_id));
        }
        let retry_after = get_header("retry-after").and_then(|seconds| seconds.parse::<u16>().ok());
        let body = response.bytes().await.map_err(convert_error)?;
        decode_reply(call, base_url, status, retry_after, &body)
            .map_err(|failure| AttemptFailure { names_owner, ..failure })
    }
}

/// `retry_after` is the value of the header `Retry-After`, in seconds.
pub(super) fn decode_reply<T: DeserializeOwned>(
    call: &Call,
    base_url: &Url,
    status: StatusCode,
    retry_after: Option<u16>,
    body: &[u8],
) -> Result<T, AttemptFailure> {
    let reject_body = |error| {
        let message = format!("status {status} with a body that is not Lantern's: {error}");
        // A redirect, a malformed request or missing credentials.
        let is_final = (300..=403).contains(&status.as_u16());
        let failure = AttemptFailure::from_transport(base_url, Outcome::Unknown, message.into());
        AttemptFailure { is_final, status: Some(status), ..failure }
    };
    if status.is_success() {
        return lantern_api::parse_response(body).map_err(reject_body);
    }
    let error = match serde_json::from_slice::<ErrorResponse>(body) {
        Err(_) if status == StatusCode::PAYLOAD_TOO_LARGE => ApiError::limit_exceeded(format!(
            "the proxy at {base_url} refused a request body of {} bytes with status 413; raise \
                 its limit, which is client_max_body_size in nginx",
            call.body.len()
        )),
        reply => reply.map_err(reject_body)?.error,
    };
    // The commits of a batch have no header of their own.
    let own_retry_after = error.details.get("retry_after").and_then(|value| value.as_u64());
    let retry_after = own_retry_after.and_then(|seconds| seconds.try_into().ok()).or(retry_after);
    Err(AttemptFailure {
        error: error.into(),
        names_owner: false,
        status: Some(status),
        is_final: false,
        retry_after: retry_after.map(|seconds| Duration::from_secs(seconds.into())),
    })
}
