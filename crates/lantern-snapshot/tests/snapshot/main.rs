//! Tests of snapshots and of the runs below them, on an in-memory bucket.

mod allocations;
mod damage;
mod fixture;
mod large_runs;
mod merges;
mod model;
mod mutation;
mod replay;
mod requests;
