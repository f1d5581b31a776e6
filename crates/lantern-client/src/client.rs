//! The client of a cluster: its options, its shared state, and the calls that belong to no single tenant.

mod attempt;
mod batches;
mod retries;

use std::{
    collections::HashMap,
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};

use bytes::Bytes;
use lantern_api::{
    EvictionSuspension, EvictionSuspensionRequest, MultiTenantRequest, MultiTenantResponse,
    RequestConditions, TenantList, TenantName,
};
use parking_lot::Mutex;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::{Certificate, Method, Url, header};
use serde::de::DeserializeOwned;
use tokio::{sync::Semaphore, time::Instant};

use self::batches::Batches;
use crate::{
    Error, TenantClient,
    changes::CallKind,
    connections::{ConnectionPools, MAX_CONCURRENT_REQUEST_COUNT},
    hedging::MAX_HEDGE_COUNT,
    probes::Probes,
    retry_budget::RetryBudgets,
    session::{ClockSamples, TenantSession},
    tenant::{QUERY_TIMEOUT_MARGIN, encode_query},
};

/// Everything but the unreserved characters of RFC 3986. `Url` itself would remove a tab or a line break.
const RESERVED_CHARACTERS: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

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
    /// Those of the calls that belong to no single tenant.
    retry_budgets: Mutex<RetryBudgets>,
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
            retry_budgets: Mutex::default(),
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

    /// Makes the nodes of other databases refuse every request. For `lantern restore --replace`.
    #[doc(hidden)]
    pub fn require_database(&self, database_id: header::HeaderValue) {
        self.0.headers.lock().insert(lantern_api::DATABASE_HEADER, database_id);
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
        (call.kind, call.body) = (CallKind::Query, encode_query(request)?);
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

    /// Suspends the evictions of nodes with a partial failure for `duration_seconds`. 0 resumes them.
    pub async fn suspend_evictions(
        &self,
        duration_seconds: u64,
    ) -> Result<EvictionSuspension, Error> {
        let call = self.create_call(Method::POST, vec!["v1", "cluster", "eviction-suspension"]);
        let body = crate::tenant::encode_body(&EvictionSuspensionRequest { duration_seconds });
        self.send(Call { body, ..call }).await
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
}

fn join_url(base_url: &Url, path_segments: &[&str]) -> Url {
    let mut url = base_url.clone();
    let mut path = url.path().strip_suffix('/').unwrap_or(url.path()).to_owned();
    for segment in path_segments {
        path.push('/');
        path.extend(utf8_percent_encode(segment, RESERVED_CHARACTERS));
    }
    url.set_path(&path);
    url
}

fn parse_url(text: &str) -> Result<Url, Error> {
    Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https")).ok_or_else(|| {
        Error::Configuration(format!("{text:?} is not a URL that starts with http:// or https://"))
    })
}
