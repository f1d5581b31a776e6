//! Workloads, fault schedules and reports. Uses only Lantern's public API and command line.
//!
//! A run starts a [`LocalCluster`] or connects to running nodes, preloads tenants, and sends
//! open-loop load while a fault schedule runs. Every request and reply goes into a history, which
//! `lantern-check` judges after a final audit. The result is a [`Report`].

#![allow(clippy::disallowed_methods)]

mod arguments;
mod cluster;
mod demo;
mod faults;
mod http;
mod load;
mod report;
mod run;
mod session;
mod workload;

pub use arguments::BenchArguments;
pub use cluster::{
    BucketDescription, ClusterDescription, ClusterOptions, LocalCluster, NodeDescription,
    PartitionDirection, StoreArguments,
};
pub use demo::{DemoArguments, run_demo};
pub use http::{Endpoint, Request, TransportError, create_delivery};
pub use report::Report;
pub use run::{measure_workload, run_bench};
