//! The `lantern` command: parses flags and wires the parts together.

#![allow(clippy::disallowed_methods)]

mod allocator;
mod backup;
mod changes;
mod check_store;
mod connection;
mod deleted_rows;
#[cfg(feature = "tools")]
mod dev;
mod evictions;
mod output;
mod process;
mod query;
mod rollback;
mod serve;
mod settings;
mod status;
mod tenants;
mod token;

use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};

use crate::connection::TenantCommand;

#[global_allocator]
static ALLOCATOR: allocator::CachingAllocator = allocator::CachingAllocator;

/// A multi-tenant database for rows, vectors, full text and graph edges on an S3 bucket.
#[derive(Parser)]
#[command(name = "lantern", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
#[allow(clippy::large_enum_variant)]
enum Command {
    /// Start a cluster, kill a writer under load, and print the takeover time and an audit
    #[cfg(feature = "tools")]
    Demo(lantern_bench::DemoArguments),
    /// Run the S3 simulator and several nodes on this machine
    #[cfg(feature = "tools")]
    Dev(dev::DevArguments),
    /// Run one node
    Serve(serve::ServeArguments),
    /// Run an S3 server that injects latency and faults
    #[cfg(feature = "tools")]
    S3sim(lantern_s3sim::Arguments),
    /// Load rows and edges from a JSONL, CSV or Parquet file
    Import(TenantCommand<lantern_transfer::ImportArguments>),
    /// Write a tenant's schema, rows, vectors and edges at one position
    Export(TenantCommand<lantern_transfer::ExportArguments>),
    /// Query a tenant and print a table or JSON
    Query(TenantCommand<query::QueryArguments>),
    /// Serve a tenant to an agent, as an MCP server on standard input and output
    Mcp(TenantCommand<lantern_mcp::McpArguments>),
    /// Print a tenant's settings, or change its retention and quotas
    Settings(TenantCommand<settings::SettingsArguments>),
    /// List the tenants, or the deleted ones that can be restored
    Tenants(tenants::TenantsArguments),
    /// Print the size of one tenant or of all, and their commits and queries so far
    Usage(tenants::UsageArguments),
    /// List a tenant's recent changes with their times and row counts, to find a mistake
    Changes(TenantCommand<changes::ChangesArguments>),
    /// Return a tenant to an earlier state, which undoes every change since
    Rollback(TenantCommand<rollback::RollbackArguments>),
    /// Bring a deleted tenant back with its last state
    Undelete(TenantCommand<rollback::UndeleteArguments>),
    /// Create an independent tenant with the present or an earlier state of another
    Copy(TenantCommand<rollback::CopyArguments>),
    /// Show the verdict, the nodes and recent failures; the exit status is 1 if the cluster is down
    Status(status::StatusArguments),
    /// Keep nodes that still work in part from being evicted, as during a known fault of the bucket
    SuspendEvictions(evictions::SuspensionArguments),
    /// Run a workload, check every answer, and report latency, cost and CPU
    #[cfg(feature = "tools")]
    Bench(lantern_bench::BenchArguments),
    /// Copy a running database to another prefix, bucket or store, incrementally
    Backup(backup::BackupArguments),
    /// Bring a database or single tenants back from a backup
    Restore(backup::RestoreArguments),
    /// Check the objects in a bucket, without changing it, and name the damaged ones
    Verify {
        #[command(flatten)]
        location: serve::BucketArguments,
        #[command(flatten)]
        options: lantern_verify::Arguments,
    },
    /// Test whether a store can hold a database, measure it, and print the flags to use
    CheckStore(check_store::CheckStoreArguments),
    /// Create signing keys and access tokens
    #[command(subcommand)]
    Token(token::TokenCommand),
}

fn main() -> ExitCode {
    allocator::set_purge_delay();
    let command = Arguments::parse().command;
    process::raise_open_file_limit();
    match run_command(command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if output::is_closed_output(&error) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            if connection::has_unknown_outcome(&error) {
                eprintln!("outcome unknown: the request may have taken effect, or may still do so");
            }
            ExitCode::FAILURE
        }
    }
}

fn run_command(command: Command) -> Result<()> {
    match command {
        #[cfg(feature = "tools")]
        Command::Demo(arguments) => run_async(lantern_bench::run_demo(arguments)),
        #[cfg(feature = "tools")]
        Command::Dev(arguments) => run_async(dev::run_cluster(arguments)),
        Command::Serve(arguments) => serve::run_node(arguments),
        #[cfg(feature = "tools")]
        Command::S3sim(arguments) => run_async(lantern_s3sim::run_command(arguments)),
        Command::Import(command) => run_async(command.run(lantern_transfer::import_file)),
        Command::Export(command) => run_async(command.run(lantern_transfer::export_tenant)),
        Command::Query(command) => run_async(command.run(query::run_query)),
        Command::Mcp(command) => run_async(command.run(lantern_mcp::serve_tenant)),
        Command::Settings(command) => run_async(command.run(settings::run_settings_command)),
        Command::Tenants(arguments) => run_async(tenants::print_tenants(arguments)),
        Command::Usage(arguments) => run_async(tenants::print_usage(arguments)),
        Command::Changes(command) => run_async(command.run_with_flags(changes::print_changes)),
        Command::Rollback(command) => run_async(command.run_with_flags(rollback::roll_back_tenant)),
        Command::Undelete(command) => run_async(command.run(rollback::undelete_tenant)),
        Command::Copy(command) => run_async(command.run(rollback::copy_tenant)),
        Command::Status(arguments) => run_async(status::print_status(arguments)),
        Command::SuspendEvictions(arguments) => run_async(evictions::suspend_evictions(arguments)),
        #[cfg(feature = "tools")]
        Command::Bench(arguments) => run_async(lantern_bench::run_bench(arguments)),
        Command::Verify { location, options } => run_async(async {
            let description = location.format_location();
            let bucket = location.create_bucket(&lantern_runtime::Runtime::from_current())?;
            anyhow::Ok(lantern_verify::run_command(&bucket, &description, options).await?)
        }),
        Command::Backup(arguments) => run_async(backup::run_backup(arguments)),
        Command::Restore(arguments) => run_async(backup::run_restore(arguments)),
        Command::CheckStore(arguments) => run_async(check_store::run_command(arguments)),
        Command::Token(command) => token::run_command(command),
    }
}

fn run_async<E: Into<anyhow::Error>>(future: impl Future<Output = Result<(), E>>) -> Result<()> {
    tokio::runtime::Runtime::new()?.block_on(future).map_err(Into::into)
}
