//! A loopback TCP proxy in front of each node, so that a partition needs no privileges.
//!
//! A node advertises its proxy's address, and peers therefore reach it only through the proxy.
//! A blocked connection stalls instead of closing, as it would if its packets were dropped.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, watch};
use tokio::task::JoinSet;

const COPY_BUFFER_BYTES: usize = 256 << 10;

/// Which connections a proxy stalls.
#[derive(Clone, Debug, Default)]
pub(super) struct BlockRules {
    pub blocks_all: bool,
    pub blocked_source_pids: BTreeSet<u32>,
}

/// The local ports of each process, with the time at which they were read. Reading takes up to
/// tens of milliseconds, so doing it for each connection would stall all traffic between the nodes.
static PROCESS_PORTS: Mutex<BTreeMap<u32, (Instant, BTreeSet<u16>)>> =
    Mutex::const_new(BTreeMap::new());

impl BlockRules {
    async fn is_blocked(&self, source: SocketAddr, accept_time: Instant) -> Result<bool> {
        for &pid in self.blocked_source_pids.iter().filter(|_| !self.blocks_all) {
            let mut process_ports = PROCESS_PORTS.lock().await;
            if process_ports.get(&pid).is_none_or(|(read_time, _)| *read_time < accept_time) {
                let read_time = Instant::now();
                let ports = tokio::task::spawn_blocking(move || read_local_ports(pid)).await?;
                process_ports.insert(pid, (read_time, ports));
            }
            if process_ports[&pid].1.contains(&source.port()) {
                return Ok(true);
            }
        }
        Ok(self.blocks_all)
    }
}

/// Returns the local ports of the TCP sockets that process `pid` holds. Needs Linux's `/proc`.
fn read_local_ports(pid: u32) -> BTreeSet<u16> {
    let descriptors = std::fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    let targets: BTreeSet<PathBuf> =
        descriptors.filter_map(|entry| std::fs::read_link(entry.path()).ok()).collect();
    let table = std::fs::read_to_string("/proc/net/tcp").unwrap_or_default();
    let find_port = |line: &str| {
        let columns: Vec<_> = line.split_whitespace().collect();
        let port = u16::from_str_radix(columns.get(1)?.rsplit_once(':')?.1, 16).ok()?;
        targets.contains(&PathBuf::from(format!("socket:[{}]", columns.get(9)?))).then_some(port)
    };
    table.lines().filter_map(find_port).collect()
}

/// Dropping it closes the listener and every connection, so that peers of a killed node get
/// "connection refused" as they would without a proxy.
pub(super) struct Proxy {
    pub rules: watch::Sender<BlockRules>,
    accept_task: JoinSet<()>,
}

impl Proxy {
    pub fn start(listener: TcpListener, target: SocketAddr) -> Self {
        let (rules, receiver) = watch::channel(BlockRules::default());
        let mut accept_task = JoinSet::new();
        accept_task.spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((inbound, source)) = listener.accept().await {
                while connections.try_join_next().is_some() {}
                connections.spawn(forward_connection(inbound, source, target, receiver.clone()));
            }
        });
        Self { rules, accept_task }
    }

    /// Returns once the listener's port is free again.
    pub async fn stop(mut self) {
        self.accept_task.shutdown().await;
    }
}

async fn forward_connection(
    mut inbound: TcpStream,
    source: SocketAddr,
    target: SocketAddr,
    mut rules: watch::Receiver<BlockRules>,
) -> Result<()> {
    let accept_time = Instant::now();
    let mut outbound = TcpStream::connect(target).await?;
    inbound.set_nodelay(true)?;
    outbound.set_nodelay(true)?;
    let mut copy = std::pin::pin!(tokio::io::copy_bidirectional_with_sizes(
        &mut inbound,
        &mut outbound,
        COPY_BUFFER_BYTES,
        COPY_BUFFER_BYTES
    ));
    loop {
        let current_rules = rules.borrow_and_update().clone();
        let is_blocked = current_rules.is_blocked(source, accept_time).await?;
        tokio::select! {
            biased;
            changed = rules.changed() => changed?,
            copied = &mut copy, if !is_blocked => return Ok(copied.map(drop)?),
        }
    }
}
