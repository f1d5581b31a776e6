//! The life cycle of a request in a simulated store: admission, delay, effect, delay, response.

use std::{collections::BTreeMap, io, ops::Range, sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until},
};

use super::{
    CatalogPage, Connectivity, FaultProfile, ShardSet, StoreError, StoredObject,
    catalog::Catalog,
    contention::{KeyRateLimiter, OverlapTracker},
    injector::{FaultInjector, RequestPlan, convert_milliseconds},
    link::{CHUNK_BYTES, Direction, HEADER_BYTES, Links},
};
use crate::{Condition, ListRequest, RequestCounts, RequestKind, TransferProgress};

/// How long a connection that did not survive a partition stays silent before it closes.
const DEAD_CONNECTION_TIMEOUT: Duration = Duration::from_secs(60);

/// How long after a 412 its client has not yet noticed that the connection is closing.
const CONNECTION_CLOSE_DELAY: Duration = Duration::from_millis(1);

/// A download that takes at most this long reports its progress only at its end, which saves a timer.
const MAX_UNREPORTED_TIME: Duration = Duration::from_millis(100);

const STATES_WITHOUT_RESPONSES: [Connectivity; 2] =
    [Connectivity::Unreachable, Connectivity::ResponsesLost];

/// The client name whose connectivity applies to every client that has no partition of its own.
pub const ALL_CLIENTS: &str = "*";

/// Where a [`SimulatedStore`] records its changes. Both methods do nothing by default.
pub trait Persistence: Send + Sync + 'static {
    /// The content of an object, or a reference to it.
    type Body: Clone + Send + Sync + 'static;

    /// Whether the caller sends each body over the links itself, with [`SimulatedStore::transfer_bytes`].
    const STREAMS_BODIES: bool = false;

    /// Records that a key was written or deleted, in the order in which changes take effect.
    fn record_change(
        &self,
        _key: &str,
        _object: Option<&StoredObject<Self::Body>>,
    ) -> io::Result<()> {
        Ok(())
    }

    /// Makes the recorded changes durable, and then releases the bodies that they replaced.
    fn flush(&self, _replaced: Vec<Self::Body>) -> impl Future<Output = io::Result<()>> + Send {
        async { Ok(()) }
    }
}

/// Counters since the store was started, and its present size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreStatistics {
    /// Requests that reached the store, failed ones included.
    pub requests: RequestCounts,
    pub throttled: u64,
    pub bytes_in: u64,
    pub bytes_out: u64,
    pub stored_bytes: u64,
    pub object_count: u64,
}

/// A request that has reached the store. Its deadlines are absolute, so the time that the caller
/// spends on receiving or storing the body is part of the simulated latency.
pub struct Request {
    client: String,
    plan: RequestPlan,
    profile: FaultProfile,
    effect_time: Instant,
    /// The shards that execute the request. A listing and a delete go to all of them.
    shards: ShardSet,
}

impl Request {
    /// Creates a request between the parts of a sharded store: uncounted, and without faults.
    pub fn new_internal() -> Self {
        let (plan, profile) = (RequestPlan::default(), FaultProfile::NONE);
        Self {
            client: String::new(),
            plan,
            profile,
            effect_time: Instant::now(),
            shards: ShardSet::ALL,
        }
    }

    /// Returns the error with which the request will fail before it has any effect.
    pub fn get_rejection(&self) -> Option<StoreError> {
        self.plan.rejection
    }

    fn get_transfer_time(&self, size: u64) -> Duration {
        match self.profile.bytes_per_second {
            0.0 => Duration::ZERO,
            rate => Duration::from_secs_f64(size as f64 / rate.max(1.0)),
        }
    }

    /// Reports that a body of `size` bytes moves during `period`, at the rate of one request.
    fn report_transfer(&self, size: u64, period: Range<Instant>) {
        let byte_count = if self.profile.has_limited_link() { 0 } else { size };
        TransferProgress::get_current().record_steady_bytes(byte_count, period);
    }
}

/// An object store with injected faults. It runs on Tokio's clock, real or paused.
pub struct SimulatedStore<P: Persistence> {
    persistence: P,
    state: Mutex<StoreState<P::Body>>,
    /// The clients that are not [`Connectivity::Connected`].
    partitions: watch::Sender<BTreeMap<String, Connectivity>>,
    stalled_shards: watch::Sender<ShardSet>,
}

struct StoreState<B> {
    catalog: Catalog<B>,
    injector: FaultInjector,
    profile: FaultProfile,
    client_profiles: BTreeMap<String, FaultProfile>,
    pending_puts: OverlapTracker,
    /// The pending PUTs that are neither held nor rejected.
    active_puts: OverlapTracker,
    key_rate_limiter: KeyRateLimiter,
    links: Links,
    /// The client of each closing connection, and when it notices the close.
    closing_connections: Vec<(String, Instant)>,
    statistics: StoreStatistics,
}

impl<P: Persistence> SimulatedStore<P> {
    /// Creates a store that initially holds `objects`.
    pub fn new(
        persistence: P,
        objects: BTreeMap<String, StoredObject<P::Body>>,
        profile: FaultProfile,
        seed: u64,
    ) -> Arc<Self> {
        let state = Mutex::new(StoreState {
            catalog: Catalog::new(objects),
            injector: FaultInjector::new(seed),
            profile,
            client_profiles: BTreeMap::new(),
            pending_puts: OverlapTracker::default(),
            active_puts: OverlapTracker::default(),
            key_rate_limiter: KeyRateLimiter::default(),
            links: Links::default(),
            closing_connections: Vec::new(),
            statistics: StoreStatistics::default(),
        });
        Arc::new(Self {
            persistence,
            state,
            partitions: watch::Sender::default(),
            stalled_shards: watch::Sender::default(),
        })
    }

    /// Returns the persistence that the store was created with.
    pub fn get_persistence(&self) -> &P {
        &self.persistence
    }

    /// Sets the faults of the clients that have no profile of their own.
    pub fn set_profile(&self, profile: FaultProfile) {
        self.state.lock().profile = profile;
    }

    /// Gives one client its own profile, or removes it. The listing lag stays that of the store.
    pub fn set_client_profile(&self, client: &str, profile: Option<FaultProfile>) {
        let profiles = &mut self.state.lock().client_profiles;
        match profile {
            Some(profile) => profiles.insert(client.to_owned(), profile),
            None => profiles.remove(client),
        };
    }

    /// Partitions one client from the store, or heals its partition.
    pub fn set_connectivity(&self, client: &str, connectivity: Connectivity) {
        self.partitions.send_modify(|partitions| {
            match connectivity {
                Connectivity::Connected => partitions.remove(client),
                _ => partitions.insert(client.to_owned(), connectivity),
            };
        });
    }

    /// Stalls exactly `shards`, as if their processes were paused. Their requests, those in flight
    /// included, neither take effect nor are answered until the shards resume, and then complete.
    pub fn set_stalled_shards(&self, shards: ShardSet) {
        self.stalled_shards.send_replace(shards);
    }

    /// Returns the counters and the present size.
    pub fn get_statistics(&self) -> StoreStatistics {
        let state = self.state.lock();
        let object_count = state.catalog.objects.len() as u64;
        StoreStatistics {
            stored_bytes: state.catalog.stored_bytes,
            object_count,
            ..state.statistics
        }
    }

    /// Receives the headers of a request whose body has `upload_size` bytes, and draws its faults.
    pub async fn admit_request(
        self: &Arc<Self>,
        client: &str,
        kind: RequestKind,
        upload_size: u64,
    ) -> Result<Request, StoreError> {
        let blocking = [Connectivity::Unreachable, Connectivity::RequestsLost];
        self.wait_for_connectivity(client, &blocking).await?;
        let (profile, plan) = {
            let state = &mut *self.state.lock();
            let profile = state.get_profile(client);
            let mut plan = state.injector.plan_request(kind, &profile);
            state.closing_connections.retain(|(_, close_time)| Instant::now() < *close_time);
            if state.closing_connections.extract_if(.., |(name, _)| name == client).next().is_some()
            {
                plan.rejection = Some(StoreError::ConnectionClosed);
            }
            state.statistics.requests.increment(kind);
            state.statistics.throttled += u64::from(plan.rejection == Some(StoreError::Throttled));
            state.statistics.bytes_in += upload_size;
            (profile, plan)
        };
        self.cross_links(client, &profile, Direction::Upload, upload_size).await;
        let effect_time = Instant::now() + plan.effect_delay;
        let mut request = Request {
            client: client.to_owned(),
            plan,
            profile,
            effect_time,
            shards: ShardSet::ALL,
        };
        let transfer_time = request.get_transfer_time(upload_size);
        request.effect_time += transfer_time;
        request.report_transfer(upload_size, Instant::now()..Instant::now() + transfer_time);
        TransferProgress::get_current().set_awaiting_response(true);
        Ok(request)
    }

    /// Completes a request that has no effect on the store with `error`, after its latency.
    pub async fn fail_request(
        self: &Arc<Self>,
        mut request: Request,
        error: StoreError,
    ) -> StoreError {
        request.shards = ShardSet::EMPTY;
        self.respond(&request, 0).await.err().unwrap_or(error)
    }

    /// Returns whether the copy that begins with `request` is to succeed without an effect.
    pub fn draw_empty_copy(&self, request: &Request) -> bool {
        self.state.lock().injector.draw(request.profile.empty_copy_probability)
    }

    /// Completes a PUT. It takes effect even if the returned future is dropped.
    pub async fn put(
        self: &Arc<Self>,
        mut request: Request,
        key: String,
        object: StoredObject<P::Body>,
        condition: Condition,
    ) -> Result<(), StoreError> {
        request.shards = ShardSet::from_key(&key);
        let is_conditional = condition != Condition::None;
        let is_active = is_conditional && !request.plan.is_held && request.plan.rejection.is_none();
        if is_conditional {
            self.state.lock().pending_puts.start_put(&key);
        }
        if is_active {
            self.state.lock().active_puts.start_put(&key);
        }
        self.run_write(request, move |store, state, request, admission| {
            let is_racing = is_conditional && state.pending_puts.finish_put(&key).is_ongoing;
            let has_overlapped = is_active && state.active_puts.finish_put(&key).has_occurred;
            admission?;
            if (is_racing && request.plan.conflicts_if_racing)
                || (has_overlapped && request.plan.conflicts_if_overlapped)
            {
                return Err(StoreError::Conflict);
            }
            if state.key_rate_limiter.is_limited(&key) {
                state.statistics.throttled += 1;
                return Err(StoreError::Throttled);
            }
            match (&condition, state.catalog.objects.get(&key)) {
                (Condition::Absent, Some(_)) => Err(StoreError::PreconditionFailed),
                (Condition::Matches(_), None)
                    if !state.injector.draw(request.profile.ignored_if_match_probability) =>
                {
                    Err(StoreError::NoSuchKey)
                }
                (Condition::Matches(etag), Some(current)) if *etag != current.etag => {
                    Err(StoreError::PreconditionFailed)
                }
                _ => {
                    let interval = convert_milliseconds(request.profile.key_write_interval_ms);
                    state.key_rate_limiter.record_write(&key, interval);
                    Ok(((), Vec::from_iter(store.apply_change(state, &key, Some(object))?)))
                }
            }
        })
        .await
    }

    /// Completes a delete and returns the keys for which it failed. It takes effect even if the
    /// returned future is dropped.
    pub async fn delete(
        self: &Arc<Self>,
        request: Request,
        keys: Vec<String>,
    ) -> Result<Vec<String>, StoreError> {
        self.run_write(request, move |store, state, request, admission| {
            admission?;
            let (mut failed_keys, mut replaced) = (Vec::new(), Vec::new());
            for (index, key) in keys.into_iter().enumerate() {
                if (index > 0 && !state.injector.admit_deleted_key(&request.profile))
                    || (request.plan.deletes_partially && state.injector.draw(0.5))
                {
                    failed_keys.push(key);
                } else if state.catalog.objects.contains_key(&key) {
                    replaced.extend(store.apply_change(state, &key, None)?);
                }
            }
            Ok((failed_keys, replaced))
        })
        .await
    }

    /// Completes a GET or HEAD. `get_download_size` maps the object's size to the bytes sent.
    pub async fn read(
        self: &Arc<Self>,
        mut request: Request,
        key: &str,
        get_download_size: impl FnOnce(u64) -> u64,
    ) -> Result<Option<StoredObject<P::Body>>, StoreError> {
        request.shards = ShardSet::from_key(key);
        let result = self.wait_for_effect(&mut request).await.map(|()| self.inspect_object(key));
        let object = result.as_ref().ok().and_then(Option::as_ref);
        self.respond(&request, object.map_or(0, |object| get_download_size(object.size))).await?;
        result
    }

    /// Completes a LIST.
    pub async fn list(
        self: &Arc<Self>,
        mut request: Request,
        selection: &ListRequest,
    ) -> Result<CatalogPage, StoreError> {
        let result = self.wait_for_effect(&mut request).await.map(|()| {
            let state = &mut *self.state.lock();
            state.catalog.list_page(selection, convert_milliseconds(state.profile.listing_lag_ms))
        });
        self.respond(&request, 0).await?;
        result
    }

    /// Returns an object immediately, without counting a request.
    pub fn inspect_object(&self, key: &str) -> Option<StoredObject<P::Body>> {
        self.state.lock().catalog.objects.get(key).cloned()
    }

    pub(super) fn inspect_keys(&self, prefix: &str) -> Vec<String> {
        let state = self.state.lock();
        let keys = state.catalog.objects.range(prefix.to_owned()..).map(|(key, _)| key);
        keys.take_while(|key| key.starts_with(prefix)).cloned().collect()
    }

    pub(super) fn overwrite_object(&self, key: &str, object: Option<StoredObject<P::Body>>) {
        self.state.lock().catalog.replace(key, object, Duration::ZERO);
    }

    /// Runs `apply` at the effect time in a task of the store, which outlives the client.
    async fn run_write<T: Send + 'static>(
        self: &Arc<Self>,
        mut request: Request,
        apply: impl FnOnce(
            &Self,
            &mut StoreState<P::Body>,
            &Request,
            Result<(), StoreError>,
        ) -> Result<(T, Vec<P::Body>), StoreError>
        + Send
        + 'static,
    ) -> Result<T, StoreError> {
        let store = self.clone();
        // The task must not belong to a simulated process, which could be paused or killed.
        #[allow(clippy::disallowed_methods)]
        let task = tokio::spawn(async move {
            let admission = store.wait_for_effect(&mut request).await;
            let effect = apply(&store, &mut store.state.lock(), &request, admission);
            let result = match effect {
                Ok((output, replaced)) => (store.persistence.flush(replaced).await)
                    .map_err(report_persistence_error)
                    .and(request.plan.response_error.map_or(Ok(output), Err)),
                Err(error) => Err(error),
            };
            (request, result)
        });
        let (request, result) = task.await.map_err(|_| StoreError::Internal)?;
        self.respond(&request, 0).await?;
        if matches!(result, Err(StoreError::PreconditionFailed)) {
            let mut state = self.state.lock();
            if state.injector.draw(request.profile.close_after_412_probability) {
                let close_time = Instant::now() + CONNECTION_CLOSE_DELAY;
                state.closing_connections.push((request.client, close_time));
            }
        }
        result
    }

    async fn wait_for_effect(&self, request: &mut Request) -> Result<(), StoreError> {
        wait_until(request.effect_time).await;
        if self.wait_for_shards(request.shards).await {
            request.effect_time = Instant::now();
        }
        request.plan.rejection.map_or(Ok(()), Err)
    }

    /// Waits until none of `shards` is stalled, and returns whether one was.
    async fn wait_for_shards(&self, shards: ShardSet) -> bool {
        let is_stalled = self.stalled_shards.borrow().intersects(shards);
        if is_stalled {
            let mut receiver = self.stalled_shards.subscribe();
            // The sender is a field of `self`, so the channel cannot close.
            let _ = receiver.wait_for(|stalled| !stalled.intersects(shards)).await;
        }
        is_stalled
    }

    fn apply_change(
        &self,
        state: &mut StoreState<P::Body>,
        key: &str,
        object: Option<StoredObject<P::Body>>,
    ) -> Result<Option<P::Body>, StoreError> {
        self.persistence.record_change(key, object.as_ref()).map_err(report_persistence_error)?;
        let listing_lag = convert_milliseconds(state.profile.listing_lag_ms);
        Ok(state.catalog.replace(key, object, listing_lag).map(|previous| previous.body))
    }

    async fn respond(
        self: &Arc<Self>,
        request: &Request,
        download_size: u64,
    ) -> Result<(), StoreError> {
        if download_size > 0 {
            self.state.lock().statistics.bytes_out += download_size;
        }
        let start_time = request.effect_time + request.plan.response_delay;
        let end_time = start_time + request.get_transfer_time(download_size);
        wait_until(if end_time - start_time > MAX_UNREPORTED_TIME { start_time } else { end_time })
            .await;
        self.wait_for_shards(request.shards).await;
        if download_size > 0 && self.is_receiving(&request.client) {
            TransferProgress::get_current().set_awaiting_response(false);
            request.report_transfer(download_size, start_time..end_time);
        }
        wait_until(end_time).await;
        self.cross_links(&request.client, &request.profile, Direction::Download, download_size)
            .await;
        self.wait_for_connectivity(&request.client, &STATES_WITHOUT_RESPONSES).await
    }

    /// Returns whether the bytes of responses reach `client`.
    fn is_receiving(&self, client: &str) -> bool {
        is_connected(&self.partitions.borrow(), client, &STATES_WITHOUT_RESPONSES)
    }

    /// Waits until a message with a body of `size` bytes has crossed the links of `client`.
    async fn cross_links(
        self: &Arc<Self>,
        client: &str,
        profile: &FaultProfile,
        direction: Direction,
        size: u64,
    ) {
        if profile.has_limited_link() {
            let size = HEADER_BYTES + if P::STREAMS_BODIES { 0 } else { size };
            self.transfer_bytes(client, direction, size).await;
        }
    }

    /// Returns whether a link of `client` has a limited bandwidth.
    pub fn has_limited_link(&self, client: &str) -> bool {
        self.state.lock().get_profile(client).has_limited_link()
    }

    /// Waits until `size` bytes have crossed the links of `client`.
    pub async fn transfer_bytes(self: &Arc<Self>, client: &str, direction: Direction, size: u64) {
        let (store, client) = (self.clone(), client.to_owned());
        let progress = TransferProgress::get_current();
        // The task outlives the client, as the bytes in socket buffers and proxies do.
        #[allow(clippy::disallowed_methods)]
        let task = tokio::spawn(async move {
            let (mut remaining_bytes, mut time) = (size, Instant::now());
            while remaining_bytes > 0 {
                let chunk_bytes = remaining_bytes.min(CHUNK_BYTES);
                remaining_bytes -= chunk_bytes;
                time = {
                    let mut state = store.state.lock();
                    let profile = state.get_profile(&client);
                    state.links.send_chunk(&client, &profile, direction, chunk_bytes, time)
                };
                wait_until(time).await;
                if direction == Direction::Upload || store.is_receiving(&client) {
                    progress.record_bytes(chunk_bytes, Instant::now());
                }
            }
        });
        // The task fails only when the runtime shuts down.
        let _ = task.await;
    }

    /// Waits while `client` is in one of the states `blocking`.
    async fn wait_for_connectivity(
        &self,
        client: &str,
        blocking: &[Connectivity],
    ) -> Result<(), StoreError> {
        let is_open = |partitions: &BTreeMap<_, _>| is_connected(partitions, client, blocking);
        if is_open(&self.partitions.borrow()) {
            return Ok(());
        }
        // The sender is a field of `self`, so the channel cannot close.
        let _ = self.partitions.subscribe().wait_for(is_open).await;
        if self.state.lock().injector.draw(0.5) {
            return Ok(());
        }
        sleep(DEAD_CONNECTION_TIMEOUT).await;
        Err(StoreError::ConnectionClosed)
    }
}

impl<B> StoreState<B> {
    fn get_profile(&self, client: &str) -> FaultProfile {
        *self.client_profiles.get(client).unwrap_or(&self.profile)
    }
}

/// Returns whether `client` is in none of the states `blocking`.
fn is_connected(
    partitions: &BTreeMap<String, Connectivity>,
    client: &str,
    blocking: &[Connectivity],
) -> bool {
    let state = partitions.get(client).or(partitions.get(ALL_CLIENTS));
    state.is_none_or(|state| !blocking.contains(state))
}

/// Avoids the timer, whose resolution is 1 ms, when there is no delay.
async fn wait_until(deadline: Instant) {
    if deadline > Instant::now() {
        sleep_until(deadline).await;
    }
}

fn report_persistence_error(error: io::Error) -> StoreError {
    tracing::error!(%error, "cannot persist a change");
    StoreError::Internal
}
