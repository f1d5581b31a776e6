//! Connections, routing and retries.

mod batches;

use std::{
    collections::HashMap,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use lantern_api::{
    ApiError, CLOCK_HEADER, ClockSample, DATABASE_HEADER, ErrorResponse, MultiTenantRequest,
    MultiTenantResponse, Outcome, RequestConditions, TenantList, TenantName,
};
use parking_lot::Mutex;
use reqwest::{Certificate, Method, StatusCode, Url, header};
use serde::de::DeserializeOwned;
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout_at},
};

use self::batches::{BatchResult, Batches};
use crate::{
    Error, TenantClient,
    changes::CallKind,
    connections::{ConnectionPools, MAX_CONCURRENT_REQUEST_COUNT},
    hedging::{HedgeSchedule, MAX_HEDGE_COUNT, is_usable_hedge_status},
    probes::Probes,
    session::{ClockSamples, FollowedOwner, TenantSession},
    tenant::{QUERY_TIMEOUT_MARGIN, encode_body},
};

const INITIAL_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// Failover skips a URL for this long after it gave no reply, unless all the others gave none either.
const URL_EXCLUSION_TIME: Duration = Duration::from_secs(10);
/// An attempt that has lasted this long has had a probe answered, even by a proxy that does not
/// route `/healthz`.
const REACHABLE_ATTEMPT_TIME: Duration = Duration::from_secs(10);

/// The settings of a [`Client`].
#[derive(Clone)]
pub struct ClientOptions {
    /// Base URLs of nodes or load balancers. A failed attempt moves on to the next one.
    pub urls: Vec<String>,
    /// The bearer token.
    pub token: Option<String>,
    /// PEM certificates to trust in addition to the system's.
    pub ca_certificates: Option<Vec<u8>>,
    /// The time for a call and its retries. Maintenance calls get `maintenance_timeout`, but only
    /// this long for a lookup, and without a reachable node.
    pub timeout: Duration,
    /// The time for `checkpoint`, `compact` and `warm`, which grows with the tenant's size.
    pub maintenance_timeout: Duration,
    /// Sends a tenant's requests straight to the node named by `Lantern-Owner`, which saves a hop.
    /// It is off by default because owners' URLs can be unreachable behind a load balancer;
    /// turn it on if the client reaches every node directly (journal/client-libraries.md).
    pub follow_owner: bool,
}

impl ClientOptions {
    /// Returns the default settings for `urls`.
    pub fn new(urls: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self {
            urls: urls.into_iter().map(Into::into).collect(),
            token: None,
            ca_certificates: None,
            timeout: Duration::from_secs(30),
            maintenance_timeout: Duration::from_secs(3600),
            follow_owner: false,
        }
    }
}

/// A client for one cluster. Clones share connections and positions.
#[derive(Clone)]
pub struct Client(Arc<ClientState>);

struct ClientState {
    pools: ConnectionPools,
    headers: Mutex<header::HeaderMap>,
    request_permits: Semaphore,
    batches: Mutex<Batches>,
    hedge_permits: Semaphore,
    probes: Probes,
    options: ClientOptions,
    urls: Vec<Url>,
    url_index: AtomicUsize,
    /// For each configured or followed URL that has failed, when it may be chosen again.
    exclusion_ends: Mutex<HashMap<Url, Instant>>,
    clock_samples: Mutex<ClockSamples>,
    sessions: Mutex<HashMap<TenantName, Arc<Mutex<TenantSession>>>>,
}

/// One API call, which may take several attempts.
pub(crate) struct Call<'a> {
    pub(crate) method: Method,
    pub(crate) path_segments: Vec<&'a str>,
    /// With this prefix, the path has one more segment; see [`Self::format_new_pin_id`].
    pub(crate) new_pin_prefix: Option<&'a str>,
    pub(crate) parameters: Vec<(&'static str, String)>,
    /// The tenant that the call changes, if that is not the one in its path.
    pub(crate) target: Option<&'a str>,
    pub(crate) body: Bytes,
    /// The tenant of a commit that may share a batch. `body` then starts with the `{` of an object with keys.
    pub(crate) batch_tenant: Option<&'a TenantName>,
    pub(crate) timeout: Duration,
    /// The time for which the call asks the node to hold its reply.
    pub(crate) wait_time: Duration,
    pub(crate) session: Option<&'a Mutex<TenantSession>>,
    pub(crate) kind: CallKind<'a>,
    pub(crate) conditions: RequestConditions,
    /// Whether an attempt of this call, or an earlier call with its request id, may have taken effect.
    pub(crate) has_unknown_attempt: bool,
}

/// What has happened while an attempt was slow.
#[derive(Clone, Copy, Default)]
struct AttemptEvents {
    has_reached_node: bool,
    /// One of the two copies then has no reply, and may take effect.
    has_hedge: bool,
}

struct AttemptFailure {
    error: Error,
    /// The HTTP status, if there was a reply.
    status: Option<StatusCode>,
    retry_after: Option<Duration>,
    /// Whether a proxy has rejected the request, and would reject every retry.
    is_final: bool,
}

impl AttemptFailure {
    fn from_transport(
        url: &Url,
        outcome: Outcome,
        source: Box<dyn std::error::Error + Send + Sync>,
    ) -> Self {
        let error = Error::Transport { url: url.to_string(), outcome, source };
        Self { error, status: None, retry_after: None, is_final: false }
    }
}

impl Client {
    /// Creates a client. It connects on first use.
    pub fn new(options: ClientOptions) -> Result<Self, Error> {
        let urls = options.urls.iter().map(|url| parse_url(url)).collect::<Result<Vec<_>, _>>()?;
        if urls.is_empty() {
            return Err(Error::Configuration("urls is empty".into()));
        }
        let pem = options.ca_certificates.as_deref().unwrap_or_default();
        let certificates = Certificate::from_pem_bundle(pem)
            .map_err(|error| Error::Configuration(format!("ca_certificates: {error}")))?;
        let client = Self(Arc::new(ClientState {
            pools: ConnectionPools::new(certificates)
                .map_err(|error| Error::Configuration(error.to_string()))?,
            headers: Mutex::default(),
            request_permits: Semaphore::new(MAX_CONCURRENT_REQUEST_COUNT),
            hedge_permits: Semaphore::new(MAX_HEDGE_COUNT),
            batches: Mutex::default(),
            probes: Probes::default(),
            url_index: AtomicUsize::new(rand::random_range(0..urls.len())),
            exclusion_ends: Mutex::default(),
            clock_samples: Mutex::default(),
            urls,
            options,
            sessions: Mutex::default(),
        }));
        if let Some(token) = &client.0.options.token {
            client.set_token(token)?;
        }
        Ok(client)
    }

    /// Replaces the bearer token, for example before it expires. Unlike a new client, this one still
    /// knows which request ids have an unknown outcome.
    pub fn set_token(&self, token: &str) -> Result<(), Error> {
        let mut value = header::HeaderValue::try_from(format!("Bearer {}", token.trim()))
            .map_err(|_| Error::Configuration("token has a control character".into()))?;
        value.set_sensitive(true);
        self.0.headers.lock().insert(header::AUTHORIZATION, value);
        Ok(())
    }

    /// Returns the handle of a tenant, without a request.
    pub fn get_tenant(&self, name: TenantName) -> TenantClient {
        let session = self.0.sessions.lock().entry(name.clone()).or_default().clone();
        TenantClient::new(self.clone(), name, session)
    }

    /// Returns one page of the tenant names that the token may see.
    pub async fn list_tenants(&self, cursor: Option<&str>) -> Result<TenantList, Error> {
        let parameters = Vec::from_iter(cursor.map(|cursor| ("cursor", cursor.to_owned())));
        self.send(Call { parameters, ..self.create_call(Method::GET, vec!["v1", "tenants"]) }).await
    }

    /// Ranks the rows of several tenants together. Each is read at its tracked position or later.
    pub async fn query_tenants(
        &self,
        mut request: MultiTenantRequest,
    ) -> Result<MultiTenantResponse, Error> {
        for tenant in &mut request.tenants {
            let position = self.get_tenant(tenant.name.clone()).get_position();
            tenant.min_position = tenant.min_position.max(Some(position));
        }
        self.query_tenants_unchanged(&request).await
    }

    /// Runs `request` as it is. A tenant without `min_position` costs a bucket round trip.
    pub async fn query_tenants_unchanged(
        &self,
        request: &MultiTenantRequest,
    ) -> Result<MultiTenantResponse, Error> {
        let mut call = self.create_call(Method::POST, vec!["v1", "query"]);
        (call.kind, call.body) = (CallKind::Query, encode_body(request));
        call.timeout = call.timeout.max(request.get_timeout() + QUERY_TIMEOUT_MARGIN);
        let response: MultiTenantResponse = self.send(call).await?;
        for (name, position) in &response.positions {
            self.get_tenant(name.clone()).observe_position(*position);
        }
        Ok(response)
    }

    /// Returns the reply of `GET /v1/cluster`.
    pub async fn get_cluster_status<T: DeserializeOwned>(&self) -> Result<T, Error> {
        self.send(self.create_call(Method::GET, vec!["v1", "cluster"])).await
    }

    pub(crate) fn list_urls(&self) -> Vec<String> {
        self.0.urls.iter().map(|url| url.origin().ascii_serialization() + url.path()).collect()
    }

    pub(crate) fn get_options(&self) -> &ClientOptions {
        &self.0.options
    }

    pub(crate) fn create_call<'a>(&self, method: Method, path_segments: Vec<&'a str>) -> Call<'a> {
        let timeout = self.0.options.timeout;
        let kind = if method == Method::GET { CallKind::Read } else { CallKind::Change };
        Call {
            method,
            path_segments,
            new_pin_prefix: None,
            parameters: Vec::new(),
            target: None,
            body: Bytes::new(),
            batch_tenant: None,
            timeout,
            wait_time: Duration::ZERO,
            session: None,
            kind,
            conditions: RequestConditions::default(),
            has_unknown_attempt: false,
        }
    }

    /// Sends the same bytes until a final reply arrives or `deadline` has passed.
    pub(crate) async fn send_attempts<T: DeserializeOwned>(
        &self,
        call: &mut Call<'_>,
        deadline: Instant,
    ) -> Result<T, Error> {
        let mut backoff = INITIAL_BACKOFF;
        let mut previous_error = None;
        let mut unreachable_deadline = Instant::now() + self.0.options.timeout;
        let (mut is_batched, mut has_rejected_batch) = (self.can_batch(call), false);
        loop {
            // The URL is chosen afterwards, because the one in use can fail during this wait.
            let permit = match is_batched {
                true => None,
                false => Some(timeout_at(deadline, self.0.request_permits.acquire()).await),
            };
            let url_index = self.0.url_index.load(Relaxed);
            let owner = call.session.and_then(|session| session.lock().followed_owner.clone());
            let owner = owner.filter(|owner| !self.is_excluded(&owner.url));
            let base_url = owner.as_ref().map_or(&self.0.urls[url_index], |owner| &owner.url);
            let database_id = owner.as_ref().map(|owner| owner.database_id.as_str());
            call.record_pending_request();
            if let (CallKind::Query, Some(session)) = (call.kind, call.session) {
                let owner_id = session.lock().owner_id;
                call.conditions.clock_echoes =
                    Some(self.0.clock_samples.lock().create_echoes(owner_id));
            }
            let send_time = Instant::now();
            let mut events = AttemptEvents::default();
            let result = match permit {
                None => match Box::pin(self.send_batched_attempt(
                    call,
                    base_url,
                    database_id,
                    deadline,
                    &mut events,
                ))
                .await
                {
                    BatchResult::Attempted(result) => result,
                    BatchResult::Unbatched { is_rejected } => {
                        (is_batched, has_rejected_batch) = (false, is_rejected);
                        continue;
                    }
                },
                Some(Ok(_)) => {
                    self.send_attempt(call, base_url, database_id, deadline, &mut events).await
                }
                Some(Err(_)) => {
                    let cause = "all connections were busy until the timeout".into();
                    Err(AttemptFailure::from_transport(base_url, Outcome::Refused, cause))
                }
            };
            drop(permit);
            let mut failure = match result {
                Ok(reply) => return Ok(reply),
                Err(failure) => failure,
            };
            if has_rejected_batch && matches!(failure.error, Error::Transport { .. }) {
                failure.error.merge_unknown_attempt();
            }
            let is_read = matches!(call.kind, CallKind::Read | CallKind::Query);
            call.has_unknown_attempt |= events.has_hedge && !is_read;
            call.revise_error(&mut failure.error, send_time);
            if is_read {
                failure.error.mark_as_read();
            }
            call.has_unknown_attempt |= failure.error.get_outcome() == Outcome::Unknown;
            // A retry that the deadline interrupted says less about the cause than the attempt before it.
            if Instant::now() >= deadline
                && matches!(failure.error, Error::Transport { .. })
                && let Some(error) = previous_error.take()
            {
                failure.error = error;
            }
            if call.has_unknown_attempt {
                failure.error.merge_unknown_attempt();
            }
            if failure.is_final || !failure.error.is_retryable() {
                return Err(failure.error);
            }
            if let Some(session) = call.session {
                let mut session = session.lock();
                (session.owner_url, session.followed_owner) = (None, None);
            }
            self.leave_url(base_url, failure.error.get_code().is_some());
            let delay = failure.retry_after.unwrap_or_default() + backoff.mul_f64(rand::random());
            let retry_time = Instant::now() + delay;
            let has_reached_node = events.has_reached_node || failure.error.get_code().is_some();
            if has_reached_node || send_time.elapsed() >= REACHABLE_ATTEMPT_TIME {
                unreachable_deadline = retry_time + self.0.options.timeout;
            }
            if retry_time >= deadline.min(unreachable_deadline) {
                return Err(failure.error);
            }
            previous_error = Some(failure.error);
            tokio::time::sleep(delay).await;
            backoff = MAX_BACKOFF.min(2 * backoff);
        }
    }

    fn is_excluded(&self, url: &Url) -> bool {
        self.0.exclusion_ends.lock().get(url).is_some_and(|end| *end > Instant::now())
    }

    /// Moves on to the next URL that is not excluded, after an attempt on `url` has failed.
    fn leave_url(&self, url: &Url, has_replied: bool) {
        let (mut ends, now) = (self.0.exclusion_ends.lock(), Instant::now());
        ends.insert(url.clone(), if has_replied { now } else { now + URL_EXCLUSION_TIME });
        ends.retain(|_, end| *end > now);
        let current_index = self.0.url_index.load(Relaxed);
        // Concurrent failures on one URL advance the index once.
        if self.0.urls[current_index] == *url {
            let urls = &self.0.urls;
            let indexes = (1..=urls.len()).map(|offset| (current_index + offset) % urls.len());
            let next_index = indexes.min_by_key(|&index| ends.get(&urls[index]));
            self.0.url_index.store(next_index.expect("urls is not empty"), Relaxed);
        }
    }

    async fn send_attempt<T: DeserializeOwned>(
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
            let health_url = join_url(base_url, &["healthz"]);
            let mut schedule = HedgeSchedule::new(call.body.len(), call.wait_time);
            let mut hedge: Option<Pin<Box<_>>> = None;
            loop {
                let has_hedge = hedge.is_some();
                let probe = tokio::select! {
                    biased;
                    result = async { hedge.as_mut().expect("has_hedge is true").await }, if has_hedge => {
                        return result;
                    }
                    probe = self.0.probes.wait_for_probe(self.0.pools.get_probe_pool(), &health_url) => probe,
                };
                let Some(status) = probe.status else {
                    let cause = "the node does not answer /healthz".into();
                    return Err(AttemptFailure::from_transport(base_url, Outcome::Unknown, cause));
                };
                // A proxy without a reachable node answers a probe with a 5xx `status`.
                events.has_reached_node |= !status.is_server_error();
                if schedule.is_due(probe.duration) {
                    drop(hedge.take());
                    if let Ok(permit) = self.0.hedge_permits.try_acquire() {
                        schedule.record_hedge();
                        events.has_hedge = true;
                        hedge = Some(Box::pin(send_hedge(permit)));
                    }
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
        if let Some(session) = call.session {
            session.lock().owner_url = get_header("lantern-owner").map(str::to_owned);
        }
        if let (true, Some(session)) = (self.0.options.follow_owner, call.session) {
            // The token is never sent over a weaker scheme than the configured one.
            session.lock().followed_owner = (get_header("lantern-owner"))
                .and_then(|url| parse_url(url).ok())
                .filter(|url| url.scheme() == base_url.scheme())
                .zip(get_header(DATABASE_HEADER).filter(|id| !id.is_empty()))
                .map(|(url, id)| FollowedOwner { url, database_id: id.to_owned() });
        }
        let clock = get_header(CLOCK_HEADER).and_then(|text| text.parse::<ClockSample>().ok());
        if let (Some(clock), Some(session)) = (clock, call.session) {
            self.0.clock_samples.lock().record_sample(clock, send_time);
            session.lock().owner_id = Some(clock.node_id);
        }
        let retry_after = get_header("retry-after").and_then(|seconds| seconds.parse::<u16>().ok());
        let status = response.status();
        let body = response.bytes().await.map_err(convert_error)?;
        decode_reply(call, base_url, status, retry_after, &body)
    }
}

/// `retry_after` is the value of the header `Retry-After`, in seconds.
fn decode_reply<T: DeserializeOwned>(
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
    Err(AttemptFailure {
        error: error.into(),
        status: Some(status),
        is_final: false,
        retry_after: retry_after.map(|seconds| Duration::from_secs(seconds.into())),
    })
}

fn join_url(base_url: &Url, path_segments: &[&str]) -> Url {
    let mut url = base_url.clone();
    url.path_segments_mut().expect("an HTTP URL has a path").pop_if_empty().extend(path_segments);
    url
}

fn parse_url(text: &str) -> Result<Url, Error> {
    Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https")).ok_or_else(|| {
        Error::Configuration(format!("{text:?} is not a URL that starts with http:// or https://"))
    })
}
