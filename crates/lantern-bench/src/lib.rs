//! Workloads, fault schedules and reports. Uses only Lantern's public API and command line.

#![allow(clippy::disallowed_methods)]

mod cluster;

pub use cluster::{
    BucketDescription, ClusterDescription, ClusterOptions, LocalCluster, NodeDescription,
    PartitionDirection,
};
