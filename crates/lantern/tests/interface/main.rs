//! Tests of the command line and the HTTP interface, on real processes.

#![allow(clippy::disallowed_methods)]

mod access;
mod commands;
mod commit_batches;
#[cfg(target_os = "linux")]
mod descriptor_limit;
mod documentation;
#[cfg(target_os = "linux")]
mod file_size_limit;
mod harness;
#[cfg(target_os = "linux")]
mod huge_pages;
mod limits;
mod log_output;
mod peer_secret;
mod pins;
mod recovery;
mod shutdown;
mod slow_queries;
mod stored_filters;
#[path = "../support/mod.rs"]
mod support;
mod transfer;
