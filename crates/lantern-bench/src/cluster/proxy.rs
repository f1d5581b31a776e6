//! A loopback TCP proxy in front of each node, so that a partition needs no privileges.
//!
//! A node advertises its proxy's address, and peers therefore reach it only through the proxy.
//! A blocked connection stalls instead of closing, as it would if its packets were dropped.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use anyhow::Result;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

const COPY_BUFFER_BYTES: usize = 256 << 10;

/// Which connections a proxy stalls.
#[derive(Clone, Debug, Default)]
pub(super) struct BlockRules {
    pub blocks_all: bool,
    pub blocked_source_pids: BTreeSet<u32>,
}

impl BlockRules {
    fn is_blocked(&self, source: SocketAddr) -> bool {
        self.blocks_all || self.blocked_source_pids.iter().any(|pid| owns_socket(*pid, source))
    }
}

/// Whether process `pid` holds the TCP socket bound to `address`. Needs Linux's `/proc`.
fn owns_socket(pid: u32, address: SocketAddr) -> bool {
    let table = std::fs::read_to_string("/proc/net/tcp").unwrap_or_default();
    let port_suffix = format!(":{:04X}", address.port());
    let socket_names: Vec<String> = table
        .lines()
        .map(|line| line.split_whitespace().collect::<Vec<_>>())
        .filter(|columns| columns.len() > 9 && columns[1].ends_with(&port_suffix))
        .map(|columns| format!("socket:[{}]", columns[9]))
        .collect();
    let descriptors = std::fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    descriptors
        .filter_map(|entry| std::fs::read_link(entry.path()).ok())
        .any(|target| socket_names.iter().any(|name| target.as_os_str() == name.as_str()))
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
        let is_blocked = rules.borrow_and_update().is_blocked(source);
        tokio::select! {
            biased;
            changed = rules.changed() => changed?,
            copied = &mut copy, if !is_blocked => return Ok(copied.map(drop)?),
        }
    }
}
