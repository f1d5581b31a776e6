//! The connection pools of a client. Over HTTP/2, a pool has one connection for each URL, and requests
//! beyond the server's stream limit wait. So further calls use further pools, and probes have their own.

use std::{sync::OnceLock, time::Duration};

use reqwest::Certificate;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::probes::{PROBE_INTERVAL, PROBE_TIMEOUT};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A NAT or a firewall can forget an idle connection, and then drop its packets.
const MAX_IDLE_TIME: Duration = Duration::from_secs(10);
/// Further requests wait. Over HTTP/1.1 each has a connection, and the usual limit is 1,024 files.
pub(crate) const MAX_CONCURRENT_REQUEST_COUNT: usize = 256;
/// The lowest stream limit that RFC 9113 recommends.
const MAX_STREAM_COUNT: usize = 100;
const CALL_POOL_COUNT: usize = MAX_CONCURRENT_REQUEST_COUNT.div_ceil(MAX_STREAM_COUNT);

/// A pool for calls is created on first use, because that loads the system's certificates.
pub(crate) struct ConnectionPools {
    certificates: Vec<Certificate>,
    call_pools: [(OnceLock<reqwest::Client>, Semaphore); CALL_POOL_COUNT],
    probe_pool: reqwest::Client,
    hedge_pool: OnceLock<reqwest::Client>,
}

impl ConnectionPools {
    pub(crate) fn new(certificates: Vec<Certificate>) -> reqwest::Result<Self> {
        let call_pools =
            std::array::from_fn(|_| (OnceLock::new(), Semaphore::new(MAX_STREAM_COUNT)));
        let probe_pool = configure_pool(&certificates).build()?;
        Ok(Self { probe_pool, hedge_pool: OnceLock::new(), certificates, call_pools })
    }

    pub(crate) fn get_probe_pool(&self) -> &reqwest::Client {
        &self.probe_pool
    }

    /// Returns a pool that opens a new connection for each request.
    pub(crate) fn get_hedge_pool(&self) -> reqwest::Result<&reqwest::Client> {
        if let Some(pool) = self.hedge_pool.get() {
            return Ok(pool);
        }
        let pool = configure_pool(&self.certificates).pool_max_idle_per_host(0).build()?;
        Ok(self.hedge_pool.get_or_init(|| pool))
    }

    /// Returns the first pool with a free stream.
    pub(crate) async fn reserve_stream(
        &self,
    ) -> reqwest::Result<(&reqwest::Client, SemaphorePermit<'_>)> {
        let mut pools = self.call_pools.iter();
        let (pool, permit) =
            match pools.find_map(|(pool, streams)| Some((pool, streams.try_acquire().ok()?))) {
                Some(reservation) => reservation,
                // Other calls have moved between the pools during the search.
                None => {
                    let (pool, streams) = &self.call_pools[0];
                    (pool, streams.acquire().await.expect("the semaphore is never closed"))
                }
            };
        if let Some(pool) = pool.get() {
            return Ok((pool, permit));
        }
        let new_pool = configure_pool(&self.certificates).build()?;
        Ok((pool.get_or_init(|| new_pool), permit))
    }
}

fn configure_pool(certificates: &[Certificate]) -> reqwest::ClientBuilder {
    reqwest::Client::builder()
        .tls_certs_merge(certificates.iter().cloned())
        .redirect(reqwest::redirect::Policy::none())
        .connect_timeout(CONNECT_TIMEOUT)
        .pool_idle_timeout(MAX_IDLE_TIME)
        // HTTP/2 is used if TLS negotiates it. Its pings remove a dead connection from the pool.
        .http2_initial_stream_window_size(4 << 20)
        .http2_initial_connection_window_size(16 << 20)
        .http2_keep_alive_interval(PROBE_INTERVAL)
        .http2_keep_alive_timeout(PROBE_TIMEOUT)
}
