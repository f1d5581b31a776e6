//! Deterministic simulation of a cluster under faults.
//!
//! The real node code runs on one thread in virtual time, with an in-memory bucket and network. A
//! seed selects the [`Configuration`], the requests, the latencies and the [`Fault`]s, so a run
//! repeats exactly. After the faults, a run checks that every tenant commits again
//! within 10 s, that the clients' histories keep every promise, and that the bucket is collected.
//!
//! `docs/testing.md` explains how to run and replay seeds.

mod clients;
mod cluster;
mod configuration;
mod erasure;
mod faults;
mod interceptor;
mod invariants;
mod lifecycle;
mod maintenance;
mod mirrored;
mod mirrored_history;
mod packs;
mod recorder;
mod resending;
mod schedule;
mod simulation;
mod trap;
mod verdict;

pub use cluster::{DiskState, SimulatedCluster};
pub use configuration::Configuration;
pub use faults::Fault;
pub use recorder::Report;
pub use resending::ResendingOptions;
pub use simulation::{
    MAX_OUTAGE, Simulation, run_history_seed, run_indexing_seed, run_resending_scenario,
    run_scenario, run_seed,
};
pub use trap::{Step, Trap, TrapAction};
