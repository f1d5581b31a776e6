//! An in-memory [`PeerTransport`] with latency, partitions and message loss, for simulations.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use lantern_runtime::Runtime;
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::sleep};

use crate::{PeerTransport, TransportError};

/// How often a message on a blocked link is retransmitted.
const RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(200);

/// A link that stays blocked for this many retransmissions (30 s) resets its connection.
const MAX_RETRANSMISSION_COUNT: u32 = 150;

/// The behaviour of every link that is not blocked.
#[derive(Clone, Debug)]
pub struct NetworkConditions {
    /// The lower bound of the uniformly distributed one-way delay.
    pub min_delay: Duration,
    /// The upper bound of the one-way delay.
    pub max_delay: Duration,
    /// The probability that the sender sees a connection reset although its message is delivered.
    pub reset_probability: f64,
}

impl Default for NetworkConditions {
    fn default() -> Self {
        Self {
            min_delay: Duration::from_micros(100),
            max_delay: Duration::from_millis(1),
            reset_probability: 0.0,
        }
    }
}

/// Connects simulated processes. Like TCP, a blocked link delays a message until it heals, so a
/// message can arrive long after its sender has stopped waiting.
#[derive(Clone)]
pub struct MemoryNetwork {
    /// Carries the messages in flight, which outlive their sender.
    runtime: Runtime,
    state: Arc<Mutex<NetworkState>>,
}

type Handler = Arc<dyn Fn(Bytes) -> BoxFuture<'static, Bytes> + Send + Sync>;

#[derive(Default)]
struct NetworkState {
    listeners: BTreeMap<String, (Runtime, Handler)>,
    blocked_links: BTreeSet<(String, String)>,
    isolated_addresses: BTreeSet<String>,
    outbound_blocked_addresses: BTreeSet<String>,
    conditions: NetworkConditions,
}

impl MemoryNetwork {
    /// Creates a network whose delays are drawn from `seed`.
    pub fn new(seed: u64) -> Self {
        Self { runtime: Runtime::new_simulated(seed), state: Arc::default() }
    }

    /// Returns the transport of the process at `address`.
    pub fn get_transport(&self, address: &str) -> Arc<dyn PeerTransport> {
        Arc::new(MemoryTransport { network: self.clone(), source: address.to_owned() })
    }

    /// Calls `handler` when a message arrives at `address`, even during a pause, and runs its future on
    /// `runtime`. It replaces any earlier listener.
    pub fn add_listener<F>(
        &self,
        address: &str,
        runtime: Runtime,
        handler: impl Fn(Bytes) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Bytes> + Send + 'static,
    {
        let handler: Handler = Arc::new(move |message| handler(message).boxed());
        self.state.lock().listeners.insert(address.to_owned(), (runtime, handler));
    }

    /// Makes `address` refuse connections, as after its process has exited.
    pub fn remove_listener(&self, address: &str) {
        self.state.lock().listeners.remove(address);
    }

    /// Blocks requests and replies that travel from `source` to `target`.
    pub fn block_link(&self, source: &str, target: &str) {
        self.state.lock().blocked_links.insert((source.to_owned(), target.to_owned()));
    }

    /// Blocks all traffic to and from `address`, as after its host has lost power.
    pub fn isolate_address(&self, address: &str) {
        self.state.lock().isolated_addresses.insert(address.to_owned());
    }

    /// Makes the connections that `address` opens time out. It still answers those of its peers.
    pub fn block_outbound_connections(&self, address: &str) {
        self.state.lock().outbound_blocked_addresses.insert(address.to_owned());
    }

    /// Removes every block and isolation.
    pub fn heal_partitions(&self) {
        let mut state = self.state.lock();
        state.blocked_links.clear();
        state.isolated_addresses.clear();
        state.outbound_blocked_addresses.clear();
    }

    /// Replaces the conditions of all links.
    pub fn set_conditions(&self, conditions: NetworkConditions) {
        self.state.lock().conditions = conditions;
    }

    fn is_blocked(&self, link: &(String, String)) -> bool {
        let state = self.state.lock();
        state.blocked_links.contains(link)
            || state.isolated_addresses.contains(&link.0)
            || state.isolated_addresses.contains(&link.1)
    }

    async fn traverse_link(&self, source: &str, target: &str) -> Result<(), TransportError> {
        let NetworkConditions { min_delay, max_delay, .. } = self.state.lock().conditions;
        let jitter = max_delay.saturating_sub(min_delay).mul_f64(self.runtime.random_fraction());
        sleep(min_delay + jitter).await;
        let link = (source.to_owned(), target.to_owned());
        for _ in 0..MAX_RETRANSMISSION_COUNT {
            if !self.is_blocked(&link) {
                return Ok(());
            }
            sleep(RETRANSMISSION_INTERVAL).await;
        }
        Err(TransportError::Unknown(format!("the link from {source} to {target} timed out")))
    }

    async fn exchange_message(
        self,
        source: String,
        target: String,
        message: Bytes,
    ) -> Result<Bytes, TransportError> {
        if self.state.lock().outbound_blocked_addresses.contains(&source) {
            sleep(RETRANSMISSION_INTERVAL * MAX_RETRANSMISSION_COUNT).await;
            return Err(TransportError::NotSent(format!("connecting to {target} timed out")));
        }
        self.traverse_link(&source, &target).await?;
        let listener = self.state.lock().listeners.get(&target).cloned();
        let result = match listener {
            None => Err(TransportError::NotSent(format!("{target} refused the connection"))),
            Some((runtime, handler)) => {
                let (sender, receiver) = oneshot::channel();
                let reply = handler(message);
                runtime.spawn(async move { sender.send(reply.await) });
                receiver.await.map_err(|_| create_reset_error(&target))
            }
        };
        self.traverse_link(&target, &source).await?;
        result
    }
}

fn create_reset_error(target: &str) -> TransportError {
    TransportError::Unknown(format!("the connection to {target} was reset"))
}

struct MemoryTransport {
    network: MemoryNetwork,
    source: String,
}

#[async_trait]
impl PeerTransport for MemoryTransport {
    async fn send(&self, address: &str, message: Bytes) -> Result<Bytes, TransportError> {
        let network = self.network.clone();
        let reset_probability = network.state.lock().conditions.reset_probability;
        let is_reset = network.runtime.random_fraction() < reset_probability;
        let exchange = network.exchange_message(self.source.clone(), address.to_owned(), message);
        let task = self.network.runtime.spawn(exchange);
        if is_reset { Err(create_reset_error(address)) } else { task.await }
    }
}

#[cfg(test)]
mod tests {
    use lantern_runtime::SimulatedProcess;
    use tokio::time::timeout;

    use super::*;

    const MESSAGE: Bytes = Bytes::from_static(b"message");

    #[lantern_virtual_time::test]
    async fn missing_listener_is_not_sent_and_killed_listener_is_unknown() {
        let network = MemoryNetwork::new(1);
        let transport = network.get_transport("a");
        assert!(matches!(transport.send("b", MESSAGE).await, Err(TransportError::NotSent(_))));
        let process = SimulatedProcess::new(2);
        network.add_listener("b", process.get_runtime(), async |message| message);
        assert_eq!(transport.send("b", MESSAGE).await, Ok(MESSAGE));
        process.kill();
        assert!(matches!(transport.send("b", MESSAGE).await, Err(TransportError::Unknown(_))));
    }

    #[lantern_virtual_time::test]
    async fn abandoned_message_is_delivered_when_the_link_heals() {
        let network = MemoryNetwork::new(1);
        let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        network.add_listener("b", Runtime::new_simulated(2), move |message| {
            sender.send(message).unwrap();
            async { Bytes::new() }
        });
        network.block_link("a", "b");
        let transport = network.get_transport("a");
        assert!(timeout(Duration::from_secs(5), transport.send("b", MESSAGE)).await.is_err());
        assert!(receiver.is_empty());
        network.heal_partitions();
        assert_eq!(receiver.recv().await, Some(MESSAGE));
    }
}
