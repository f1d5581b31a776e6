//! An adapter that serves Lantern's commit route from another database, so that `lantern bench`
//! sends the same commits to both and measures them in the same way. `run.py` drives it.

// It runs on real time, outside the simulation.
#![allow(clippy::disallowed_methods)]

mod chunk;
mod postgres;
mod server;
mod slate;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use tokio::net::TcpListener;
use tokio::process::Command;

use crate::chunk::Change;
use crate::postgres::{Postgres, PostgresArguments};
use crate::server::{Peer, create_router, serve_connections};
use crate::slate::{Slate, SlateArguments};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Serves a peer on a loopback port while the load generator runs
#[derive(Parser)]
#[command(args_override_self = true)]
struct Arguments {
    #[command(subcommand)]
    peer: PeerArguments,
    /// The load generator's command, to which `--url URL` is appended
    #[arg(last = true, global = true)]
    generator: Vec<String>,
}

#[derive(clap::Subcommand)]
enum PeerArguments {
    Postgres(PostgresArguments),
    Slatedb(SlateArguments),
    /// Parses commits and stores nothing, which measures the adapter's own cost
    Discard,
}

struct Discard;

impl Peer for Discard {
    type Tenant = ();

    async fn create_tenant(&self, _: u64) -> Result<()> {
        Ok(())
    }

    async fn commit_changes(&self, (): &(), _: Vec<Change>) -> Result<()> {
        Ok(())
    }
}

/// The thread count follows `TOKIO_WORKER_THREADS`.
#[tokio::main]
async fn main() -> Result<()> {
    let Arguments { peer, generator } = Arguments::parse();
    let (program, flags) = generator.split_first().context("expected a command after `--`")?;
    let router = match peer {
        PeerArguments::Postgres(arguments) => create_router(Postgres::connect(arguments).await?),
        PeerArguments::Slatedb(arguments) => create_router(Slate::open_databases(arguments).await?),
        PeerArguments::Discard => create_router(Discard),
    };
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}", listener.local_addr()?);
    let mut generator = Command::new(program);
    generator.args(flags).args(["--url", &url]).kill_on_drop(true);
    let status = tokio::select! {
        status = generator.status() => status?,
        Err(error) = serve_connections(listener, router) => return Err(error),
    };
    ensure!(status.success(), "{program} failed with {status}");
    Ok(())
}
