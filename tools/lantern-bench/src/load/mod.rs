//! The open-loop load generator. It records every request in its tenant's history.

mod audit;
mod commit;
mod dataset;
mod documents;
mod query;
mod recall;
mod setup;
mod tenant;
mod traffic;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt};
use lantern_check::Delivery;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::arguments::Settings;
use crate::http::{RetryPolicy, Router, Workers, raise_thread_priority};
use crate::report::{Lag, Recorder, RequestKind};
use crate::workload::WorkloadName;
use dataset::Dataset;
pub use dataset::VectorDistribution;
use documents::{BULK_BATCH_ROW_COUNT, ROWS_PER_ENTITY};
pub use tenant::{CommitMix, Tenant, format_tenant_name};
pub use traffic::{Traffic, TrafficPattern};

/// Bounds the generator's memory at about 1 GB. Arrivals beyond it count as failed.
const MAX_IN_FLIGHT_COUNT: usize = 120_000;
/// Commits take tens of milliseconds, so batching their dispatch costs them little.
const COMMIT_DISPATCH_INTERVAL: Duration = Duration::from_micros(500);
const RESEND_INTERVAL: Duration = Duration::from_secs(1);
const MAX_BACKOFF: Duration = Duration::from_secs(8);
/// Four-model reads of rows that are being written, for each thousand commits. They are untimed.
const RACING_READS_PER_THOUSAND_COMMITS: f64 = 1.0;
const MIN_RACING_READ_RATE: f64 = 5.0;
/// The queries of the bulk-loaded tenant, relative to `--query-rate`.
const BULK_QUERY_SHARE: f64 = 0.05;
/// The queries that `--fault query-surge` adds, relative to `--query-rate`.
const SURGE_QUERY_SHARE: f64 = 2.0;

/// The state that all requests share.
pub struct Driver {
    pub settings: Settings,
    pub router: Arc<Router>,
    /// This generator's tenants, in index order.
    pub tenants: Vec<Arc<Tenant>>,
    pub recorder: Mutex<Recorder>,
    /// How many concurrent copies of each commit are sent, besides the first.
    pub duplicate_count: AtomicU32,
    /// Whether `SurgeQuery` arrivals are sent. Otherwise they are dropped.
    pub is_query_surge_active: AtomicBool,
    /// Ends the arrivals before their scheduled end.
    pub is_stopped: AtomicBool,
    pub in_flight_count: AtomicUsize,
    /// The count and total data size of the chunks generated.
    pub chunk_count: AtomicU64,
    pub chunk_bytes: AtomicU64,
    dataset: Dataset,
    traffic: Traffic,
    history_origin: Instant,
}

#[derive(Clone, Copy)]
enum Arrival {
    Commit,
    HotTenantCommit,
    Query,
    RacingRead,
    BulkCommit,
    BulkQuery,
    SurgeQuery,
}

impl Driver {
    pub fn new(settings: Settings, router: Arc<Router>) -> Result<Self> {
        let traffic = Traffic::new(settings.traffic, settings.tenant_count, settings.skew)?;
        let mut row_counts = traffic.divide_rows(settings.preload_row_count);
        row_counts.extend(Some(settings.bulk_row_count).filter(|row_count| *row_count > 0));
        let create_tenant = |(index, row_count): (usize, u32)| {
            let is_bulk = index == settings.tenant_count;
            let has_entities = settings.workload == WorkloadName::Documents;
            let entity_count = if has_entities { row_count.div_ceil(ROWS_PER_ENTITY) } else { 0 };
            let preloaded_row_count = if is_bulk { entity_count } else { row_count };
            let mut tenant = Tenant::new(index, &settings.tenant_prefix, preloaded_row_count)?;
            tenant.entity_count = entity_count;
            tenant.is_largest = if settings.bulk_row_count > 0 { is_bulk } else { index == 0 };
            Ok(Arc::new(tenant))
        };
        let tenants = (row_counts.into_iter().enumerate())
            .skip(settings.generator_index)
            .step_by(settings.generator_count)
            .map(create_tenant)
            .collect::<Result<_>>()?;
        Ok(Self {
            dataset: Dataset::new(settings.seed, rand::random(), settings.vectors),
            settings,
            router,
            tenants,
            traffic,
            recorder: Mutex::default(),
            duplicate_count: AtomicU32::new(0),
            is_query_surge_active: AtomicBool::new(false),
            is_stopped: AtomicBool::new(false),
            in_flight_count: AtomicUsize::new(0),
            chunk_count: AtomicU64::new(0),
            chunk_bytes: AtomicU64::new(0),
            history_origin: Instant::now(),
        })
    }

    fn has_documents(&self) -> bool {
        self.settings.workload == WorkloadName::Documents
    }

    fn to_history_time(&self, instant: impl Into<Instant>) -> Duration {
        instant.into().saturating_duration_since(self.history_origin)
    }

    fn get_history_time(&self) -> Duration {
        self.history_origin.elapsed()
    }

    fn create_random(&self, stream: u64) -> SmallRng {
        SmallRng::seed_from_u64(
            SmallRng::seed_from_u64(self.settings.seed).random::<u64>() ^ stream,
        )
    }

    fn get_retry_policy(&self) -> RetryPolicy {
        RetryPolicy {
            timeout: Duration::from_secs_f64(self.settings.request_timeout_seconds),
            max_attempts: self.settings.max_attempts.unwrap_or(u32::MAX),
            resend_interval: RESEND_INTERVAL,
            always_resends: false,
            max_backoff: MAX_BACKOFF,
        }
    }

    /// Counts an attempt that did not succeed, by its cause.
    fn count_error(&self, sent_at: tokio::time::Instant, delivery: Delivery) {
        let cause = match delivery {
            Delivery::Response { status: 200, .. } => return,
            Delivery::Response { status, .. } => format!("status {status}"),
            Delivery::NotSent => "not sent".to_owned(),
            Delivery::Unanswered => "connection lost".to_owned(),
        };
        let is_overload = matches!(delivery, Delivery::Response { status: 429, .. });
        let example = match delivery {
            Delivery::Response { body, .. } => body,
            _ => &[],
        };
        self.recorder.lock().record_error(cause, example, is_overload.then(|| sent_at.elapsed()));
    }

    /// Sends the load from `start` to `end`, and waits for the last request.
    pub async fn run_load(
        self: &Arc<Self>,
        workers: &Arc<Workers>,
        start: Instant,
        end: Instant,
        has_query_surge: bool,
    ) -> Result<()> {
        let Settings { commit_rate, query_rate, hot_tenant_rate, .. } = self.settings;
        let racing_read_rate =
            (commit_rate * RACING_READS_PER_THOUSAND_COMMITS / 1e3).max(MIN_RACING_READ_RATE);
        if hot_tenant_rate > 0.0 && self.settings.generator_index == 0 {
            self.tenants[0].is_affected.store(true, Ordering::Relaxed);
        }
        let bulk_commit_count =
            f64::from(self.settings.bulk_row_count) / f64::from(BULK_BATCH_ROW_COUNT);
        let bulk_query_rate =
            if bulk_commit_count > 0.0 { query_rate * BULK_QUERY_SHARE } else { 0.0 };
        let surge_query_rate = if has_query_surge { query_rate * SURGE_QUERY_SHARE } else { 0.0 };
        let streams = [
            (Arrival::BulkCommit, bulk_commit_count / (end - start).as_secs_f64(), Duration::ZERO),
            (Arrival::BulkQuery, bulk_query_rate, Duration::ZERO),
            (Arrival::Commit, commit_rate, COMMIT_DISPATCH_INTERVAL),
            (Arrival::HotTenantCommit, hot_tenant_rate, COMMIT_DISPATCH_INTERVAL),
            (Arrival::Query, query_rate, Duration::ZERO),
            (Arrival::SurgeQuery, surge_query_rate, Duration::ZERO),
            (
                Arrival::RacingRead,
                if query_rate > 0.0 { racing_read_rate } else { 0.0 },
                Duration::ZERO,
            ),
        ];
        let schedulers = streams.into_iter().filter(|stream| stream.1 > 0.0).map(
            |(arrival, rate, min_sleep)| {
                let (driver, workers) = (self.clone(), workers.clone());
                tokio::task::spawn_blocking(move || {
                    raise_thread_priority();
                    let random = driver.create_random(arrival as u64);
                    traffic::run_arrivals(
                        rate,
                        (start, end),
                        min_sleep,
                        random,
                        |scheduled_at, random| {
                            driver.dispatch_arrival(&workers, arrival, start, scheduled_at, random);
                            !driver.is_stopped.load(Ordering::Relaxed)
                        },
                    );
                })
            },
        );
        futures::future::try_join_all(schedulers).await?;
        while self.in_flight_count.load(Ordering::Relaxed) > 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        Ok(())
    }

    /// Every generator draws the whole schedule and sends only its own tenants' requests, so
    /// their sum is the same load on any number of machines.
    fn dispatch_arrival(
        self: &Arc<Self>,
        workers: &Workers,
        arrival: Arrival,
        start: Instant,
        scheduled_at: Instant,
        random: &mut SmallRng,
    ) {
        let index = match arrival {
            Arrival::HotTenantCommit => 0,
            Arrival::BulkCommit | Arrival::BulkQuery => self.settings.tenant_count,
            _ => self.traffic.select_tenant(scheduled_at - start, random),
        };
        let mut random = SmallRng::seed_from_u64(random.random());
        let is_dropped = matches!(arrival, Arrival::SurgeQuery)
            && !self.is_query_surge_active.load(Ordering::Relaxed);
        if is_dropped || index % self.settings.generator_count != self.settings.generator_index {
            return;
        }
        let tenant = self.tenants[index / self.settings.generator_count].clone();
        let owner =
            tenant.route.get_owner().filter(|_| !matches!(arrival, Arrival::HotTenantCommit));
        let is_admitted =
            self.in_flight_count.fetch_add(1, Ordering::Relaxed) < MAX_IN_FLIGHT_COUNT;
        let driver = self.clone();
        let timer_lag = scheduled_at.elapsed();
        let request = async move {
            let lag = Lag { timer: timer_lag, total: scheduled_at.elapsed() };
            let policy = driver.get_retry_policy();
            let outcome = match arrival {
                Arrival::Commit | Arrival::HotTenantCommit => {
                    let is_done = is_admitted
                        && driver.send_random_commit(&tenant, policy, &mut random).await;
                    Some((RequestKind::Commit, is_done))
                }
                Arrival::BulkCommit => {
                    let is_done =
                        is_admitted && driver.send_bulk_commit(&tenant, policy, &mut random).await;
                    Some((RequestKind::Commit, is_done))
                }
                Arrival::Query | Arrival::BulkQuery | Arrival::SurgeQuery => {
                    let is_done =
                        is_admitted && driver.send_hybrid_query(&tenant, policy, &mut random).await;
                    Some((RequestKind::Query, is_done))
                }
                Arrival::RacingRead => {
                    let keys = tenant.state.lock().recent_keys.iter().copied().collect();
                    driver.read_chunks(&tenant, keys, policy).await;
                    if driver.has_documents() {
                        driver.read_mention_count(&tenant, policy, &mut random).await;
                    }
                    None
                }
            };
            if let Some((kind, is_done)) = outcome {
                driver.recorder.lock().record_request(kind, &tenant, scheduled_at, lag, is_done);
            }
            driver.in_flight_count.fetch_sub(1, Ordering::Relaxed);
        };
        // One worker for each node lets requests share socket writes, but it balances the
        // workers only if each has several nodes.
        match owner.filter(|_| self.settings.node_count >= 3 * workers.get_count()) {
            Some(owner) => workers.spawn_on(owner, request),
            None => workers.spawn(request),
        };
    }

    /// Runs `action` on the workers for each item, a few for each node at a time.
    async fn run_for_each<I: Send + 'static, T: Send + 'static, F>(
        self: &Arc<Self>,
        workers: &Workers,
        items: impl IntoIterator<Item = I>,
        concurrency_per_node: usize,
        action: impl Fn(Arc<Self>, I) -> F,
    ) -> Result<Vec<T>>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let Settings { node_count, generator_count, .. } = self.settings;
        let tasks = items.into_iter().map(|item| workers.spawn(action(self.clone(), item)));
        futures::stream::iter(tasks)
            .buffer_unordered((concurrency_per_node * node_count).div_ceil(generator_count))
            .map(|joined| joined?)
            .try_collect()
            .await
    }
}
