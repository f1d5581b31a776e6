//! Sends a request to its tenant's owner, and retries it on other nodes as an SDK would.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use http::{Method, StatusCode};
use lantern_check::Delivery;
use parking_lot::RwLock;
use tokio::time::{Instant, sleep_until, timeout};

use super::connection::create_delivery;
use super::endpoint::{Credentials, Endpoint, Request};

const FIRST_BACKOFF: Duration = Duration::from_millis(25);
/// The least pause after a 429, as in `Retry-After`.
const OVERLOAD_BACKOFF: Duration = Duration::from_secs(1);
/// Attempts that another one overtook stay open for this long, so that the history includes a
/// paused node's late reply.
const LATE_REPLY_TIMEOUT: Duration = Duration::from_secs(60);
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(200);
const NO_OWNER: usize = usize::MAX;

/// The index of the node that last claimed to own a tenant.
pub struct Route(AtomicUsize);

impl Default for Route {
    fn default() -> Self {
        Self(AtomicUsize::new(NO_OWNER))
    }
}

impl Route {
    pub fn get_owner(&self) -> Option<usize> {
        Some(self.0.load(Ordering::Relaxed)).filter(|index| *index != NO_OWNER)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct RetryPolicy {
    pub timeout: Duration,
    pub max_attempts: u32,
    /// An unanswered attempt is repeated after this time if its node has answered nothing else.
    pub resend_interval: Duration,
    /// Repeats it even if the node answers other requests.
    pub always_resends: bool,
    /// The pause after a failed attempt doubles up to this, so that retries do not multiply the
    /// traffic of an overloaded node.
    pub max_backoff: Duration,
}

impl RetryPolicy {
    /// For setup and audits, which must finish but are not timed.
    pub const PERSISTENT: Self = Self {
        timeout: Duration::from_secs(300),
        max_attempts: u32::MAX,
        resend_interval: Duration::from_secs(20),
        always_resends: false,
        max_backoff: Duration::from_secs(1),
    };
}

/// What the caller of [`Router::send_with_retries`] does with each attempt.
pub trait AttemptObserver: Send + Sync + 'static {
    type Output: Send;

    /// Called before every attempt but the first.
    fn begin_retry(&self) {}

    /// Returns `None` if the request should be sent again.
    fn observe_delivery(&self, sent_at: Instant, delivery: Delivery) -> Option<Self::Output>;
}

pub struct Router {
    endpoints: RwLock<Vec<Arc<Endpoint>>>,
    credentials: Credentials,
    worker_count: usize,
    follows_owner: bool,
    /// Whether an unknown `Lantern-Owner` adds a node.
    discovers_nodes: bool,
    rotation: AtomicUsize,
}

impl Router {
    pub fn new(
        credentials: Credentials,
        worker_count: usize,
        follows_owner: bool,
        discovers_nodes: bool,
    ) -> Self {
        let (endpoints, rotation) = Default::default();
        Self { endpoints, credentials, worker_count, follows_owner, discovers_nodes, rotation }
    }

    /// Returns the node's index. Nodes are numbered in the order in which they are first added.
    pub fn add_node(&self, url: &str, advertised_url: &str) -> Result<usize> {
        let endpoint =
            Endpoint::new(url, advertised_url, self.credentials.clone(), self.worker_count)?;
        let mut endpoints = self.endpoints.write();
        let existing =
            endpoints.iter().position(|known| known.advertised_url == endpoint.advertised_url);
        Ok(existing.unwrap_or_else(|| {
            endpoints.push(Arc::new(endpoint));
            endpoints.len() - 1
        }))
    }

    pub fn get_endpoints(&self) -> Vec<Arc<Endpoint>> {
        self.endpoints.read().clone()
    }

    /// `preferred` unless it is suspected, and otherwise the next unsuspected node in turn.
    pub fn select_endpoint(&self, preferred: Option<usize>) -> Arc<Endpoint> {
        let endpoints = self.endpoints.read();
        let is_usable = |index: &usize| !endpoints[*index].is_suspected.load(Ordering::Relaxed);
        let index = preferred.filter(is_usable).unwrap_or_else(|| {
            let first = self.rotation.fetch_add(1, Ordering::Relaxed) % endpoints.len();
            (first..endpoints.len()).chain(0..first).find(is_usable).unwrap_or(first)
        });
        endpoints[index].clone()
    }

    fn update_route(&self, route: &Route, owner_url: &str) {
        let endpoints = self.endpoints.read();
        let known = (route.get_owner().into_iter().chain(0..endpoints.len()))
            .find(|index| endpoints[*index].advertised_url == owner_url);
        drop(endpoints);
        let discover_node =
            || self.discovers_nodes.then(|| self.add_node(owner_url, owner_url).ok())?;
        if let Some(index) = known.or_else(discover_node) {
            route.0.store(index, Ordering::Relaxed);
        }
    }

    /// Clears the suspicion of each node once it is ready again. Runs until it is dropped.
    pub async fn monitor_suspected_nodes(&self) {
        loop {
            let checks = self.get_endpoints().into_iter().map(|endpoint| async move {
                if endpoint.is_suspected.load(Ordering::Relaxed) {
                    let check = endpoint.fetch_body(Method::GET, "/readyz", "");
                    let is_ready =
                        matches!(timeout(Duration::from_secs(1), check).await, Ok(Ok(_)));
                    endpoint.is_suspected.store(!is_ready, Ordering::Relaxed);
                }
            });
            futures::future::join_all(checks).await;
            tokio::time::sleep(READINESS_POLL_INTERVAL).await;
        }
    }

    /// Returns the observer's output, or the least pause before the next attempt.
    async fn make_attempt<O: AttemptObserver>(
        self: Arc<Self>,
        endpoint: Arc<Endpoint>,
        route: Arc<Route>,
        request: Request,
        observer: Arc<O>,
    ) -> Result<O::Output, Option<Duration>> {
        let sent_at = Instant::now();
        let is_direct_commit = request.path.path().ends_with("/commit")
            && (route.get_owner())
                .is_some_and(|index| Arc::ptr_eq(&self.endpoints.read()[index], &endpoint));
        if is_direct_commit {
            endpoint.commit_progress.lock().record_attempt();
        }
        let result = endpoint.send_request(&request).await;
        let mut pause = None;
        if let Ok(response) = &result {
            let owner = response.headers().get("lantern-owner").and_then(|url| url.to_str().ok());
            if let Some(owner) = owner.filter(|_| response.status().is_success()) {
                self.update_route(&route, owner);
                if is_direct_commit {
                    endpoint.commit_progress.lock().record_acknowledgement();
                }
            }
            if response.status() == StatusCode::TOO_MANY_REQUESTS {
                pause = Some(OVERLOAD_BACKOFF);
            }
        }
        observer.observe_delivery(sent_at, create_delivery(&result)).ok_or(pause)
    }

    /// Returns `None` if no attempt gave an output within the policy's limits.
    pub async fn send_with_retries<O: AttemptObserver>(
        self: &Arc<Self>,
        route: &Arc<Route>,
        request: Request,
        policy: RetryPolicy,
        observer: O,
    ) -> Option<O::Output> {
        let observer = Arc::new(observer);
        let start_attempt = |preferred| {
            let endpoint = self.select_endpoint(preferred);
            let attempt = self.clone().make_attempt(
                endpoint.clone(),
                route.clone(),
                request.clone(),
                observer.clone(),
            );
            (endpoint.reply_count.load(Ordering::Relaxed), endpoint, attempt)
        };
        let now = Instant::now();
        let deadline = now + policy.timeout;
        let mut wake_at = now + policy.resend_interval;
        let (mut reply_count, mut endpoint, first) =
            start_attempt(route.get_owner().filter(|_| self.follows_owner));
        let mut attempts = FuturesUnordered::from_iter([first]);
        let (mut attempt_count, mut backoff, mut has_failed) = (1, FIRST_BACKOFF, false);
        let output = loop {
            tokio::select! {
                biased;
                Some(result) = attempts.next() => match result {
                    Ok(output) => break Some(output),
                    Err(_) if attempt_count >= policy.max_attempts && attempts.is_empty() => break None,
                    Err(pause) => {
                        let jitter = rand::random_range(1.0..1.5);
                        backoff = backoff.max(pause.unwrap_or_default());
                        wake_at = Instant::now() + backoff.mul_f64(jitter);
                        (backoff, has_failed) = (policy.max_backoff.min(backoff * 2), true);
                    }
                },
                () = sleep_until(wake_at.min(deadline)) => {
                    if wake_at >= deadline {
                        break None;
                    }
                    wake_at = Instant::now() + policy.resend_interval;
                    let previous_count = reply_count;
                    reply_count = endpoint.reply_count.load(Ordering::Relaxed);
                    let is_silent = !has_failed && reply_count == previous_count;
                    if is_silent {
                        endpoint.is_suspected.store(true, Ordering::Relaxed);
                    }
                    if (has_failed || is_silent || policy.always_resends) && attempt_count < policy.max_attempts {
                        observer.begin_retry();
                        // Alternating reaches a new owner even if the old one keeps refusing.
                        let owner = route.get_owner().filter(|_| self.follows_owner && attempt_count % 2 == 0);
                        let attempt;
                        (reply_count, endpoint, attempt) = start_attempt(owner);
                        attempts.push(attempt);
                        (attempt_count, has_failed) = (attempt_count + 1, false);
                    }
                }
            }
        };
        if output.is_some() && !attempts.is_empty() {
            tokio::spawn(timeout(LATE_REPLY_TIMEOUT, attempts.count()));
        }
        output
    }
}
