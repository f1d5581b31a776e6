//! Caches the addresses of the store.
//!
//! S3 closes a connection after 100 requests, and a takeover opens hundreds at once. Without a cache,
//! each needs a DNS lookup, which a resolver may drop, and a DNS outage soon cuts off every node.
//!
//! All connections to a host share one lookup. Once its result is outdated, the next connection starts
//! another and waits briefly for it. If that lookup is slow or fails, the last addresses stay in use.

use std::{
    collections::BTreeMap,
    io,
    net::SocketAddr,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use hyper_util::client::legacy::connect::dns::Name;
use lantern_runtime::Runtime;
use parking_lot::Mutex;
use tokio::time::timeout;
use tower::Service;

/// The TTL of S3's records.
const REFRESH_INTERVAL: Duration = Duration::from_secs(5);

/// The time from the start of a lookup after which connections use the last addresses instead.
const MAX_REFRESH_WAIT: Duration = Duration::from_millis(50);

type LookupFunction = fn(String) -> BoxFuture<'static, io::Result<Vec<SocketAddr>>>;
type LookupResult = Result<Vec<SocketAddr>, Arc<io::Error>>;

#[derive(Clone)]
struct HostEntry {
    lookup: Shared<BoxFuture<'static, LookupResult>>,
    lookup_start_time: Duration,
    /// The result of the last successful lookup before `lookup`.
    previous_addresses: Option<Vec<SocketAddr>>,
}

#[derive(Clone)]
pub(super) struct CachingResolver {
    runtime: Runtime,
    look_up_host: LookupFunction,
    entries: Arc<Mutex<BTreeMap<String, HostEntry>>>,
}

impl CachingResolver {
    pub(super) fn new(runtime: Runtime) -> Self {
        let look_up_host: LookupFunction =
            |host| Box::pin(async move { Ok(tokio::net::lookup_host((host, 0)).await?.collect()) });
        Self { runtime, look_up_host, entries: Arc::default() }
    }

    /// Returns the entry of `host`, after starting a lookup if one is due and none is running.
    fn refresh_entry(&self, host: &str) -> HostEntry {
        let (mut entries, now) = (self.entries.lock(), self.runtime.now());
        let mut previous_addresses = None;
        if let Some(entry) = entries.get(host) {
            let Some(result) = entry.lookup.clone().now_or_never() else { return entry.clone() };
            previous_addresses = result.ok().or_else(|| entry.previous_addresses.clone());
            if previous_addresses.is_some() && now < entry.lookup_start_time + REFRESH_INTERVAL {
                return entry.clone();
            }
        }
        let lookup = (self.look_up_host)(host.to_owned()).map(|result| result.map_err(Arc::new));
        let lookup = self.runtime.spawn(lookup).boxed().shared();
        let entry = HostEntry { lookup, lookup_start_time: now, previous_addresses };
        entries.insert(host.to_owned(), entry.clone());
        entry
    }
}

impl Service<Name> for CachingResolver {
    type Response = std::vec::IntoIter<SocketAddr>;
    type Error = Arc<io::Error>;
    type Future = BoxFuture<'static, Result<Self::Response, Self::Error>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        let (entry, runtime) = (self.refresh_entry(name.as_str()), self.runtime.clone());
        Box::pin(async move {
            let wait = (entry.lookup_start_time + MAX_REFRESH_WAIT).saturating_sub(runtime.now());
            let mut addresses = match entry.previous_addresses {
                Some(previous_addresses) => {
                    let result = timeout(wait, entry.lookup).await;
                    result.ok().and_then(Result::ok).unwrap_or(previous_addresses)
                }
                None => entry.lookup.await?,
            };
            // This spreads the connections over all addresses of the store.
            addresses.sort_by_cached_key(|_| runtime.random_u64());
            Ok(addresses.into_iter())
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    static LOOKUP_COUNT: AtomicU16 = AtomicU16::new(0);

    /// Returns the number of the lookup as the port. The first and third fail, and the fourth is slow.
    async fn look_up_scripted_host() -> io::Result<Vec<SocketAddr>> {
        let number = LOOKUP_COUNT.fetch_add(1, Relaxed) + 1;
        sleep(Duration::from_millis(if number == 4 { 8000 } else { 10 })).await;
        match number {
            1 | 3 => Err(io::Error::other("the lookup failed")),
            _ => Ok(vec![SocketAddr::from(([127, 0, 0, 1], number))]),
        }
    }

    #[lantern_virtual_time::test]
    async fn connections_share_lookups_and_outlast_failed_or_slow_ones() {
        let resolver = CachingResolver {
            look_up_host: |_| look_up_scripted_host().boxed(),
            ..CachingResolver::new(Runtime::new_simulated(1))
        };
        let resolve_port = async || {
            Some(resolver.clone().call("store".parse().unwrap()).await.ok()?.next()?.port())
        };
        for (delay_seconds, expected_port, expected_lookup_count) in [
            (0, None, 1),
            (0, Some(2), 2),
            (1, Some(2), 2),
            (5, Some(2), 3),
            (1, Some(2), 3),
            (5, Some(2), 4),
            (6, Some(2), 4),
            (6, Some(5), 5),
        ] {
            sleep(Duration::from_secs(delay_seconds)).await;
            let start_time = Instant::now();
            assert_eq!(join_all((0..100).map(|_| resolve_port())).await, [expected_port; 100]);
            assert_eq!(LOOKUP_COUNT.load(Relaxed), expected_lookup_count);
            assert!(start_time.elapsed() < 2 * MAX_REFRESH_WAIT);
        }
    }
}
