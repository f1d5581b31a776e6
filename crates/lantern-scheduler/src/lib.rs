//! Weighted fair queueing of CPU time and bucket traffic, by class and tenant.
//!
//! Every piece of work has a [`WorkContext`]. Where it needs a resource that is exhausted, it waits
//! in that resource's [`FairQueue`], and afterwards it is charged what it measurably used.
//! [`CpuScheduler`] does that for CPU time, and `lantern-bucket` for requests and bytes.
//! Memory is held and not consumed, so it is reserved in the [`MemoryLedger`] instead.
//! Work that others wait for is [`SharedWork`], and also runs in their classes.

mod backlog;
mod context;
mod cpu;
mod cpu_times;
mod joined_futures;
mod memory;
mod profile;
mod queue;
mod shared_work;
mod threads;
mod time_slice;

pub use backlog::Backlog;
pub use context::{Class, TenantKey, WorkContext};
pub use cpu::{CheckpointPriority, CpuScheduler, CpuUsage, TaskSize};
pub use cpu_times::CpuTimes;
pub use joined_futures::ExclusiveSection;
pub use memory::{
    BuildReservation, MEMTABLE_MEMORY_FACTOR, MemoryAccount, MemoryLedger, MemoryUse,
    MemtableBudget, Reservation, ReservedBuffer, attach_guard,
};
pub use profile::{Counter, Profile, StageTimer};
pub use queue::{ClassWeights, DEFAULT_WEIGHTS, Eligibility, FairQueue, QueueKey};
pub use shared_work::{
    InheritedClasses, PriorityCell, PriorityGuard, PriorityMutex, SharedWork, WorkerGuard,
    get_waiting_class, run_in_class,
};
pub use time_slice::{CriticalSection, yield_after_steps, yield_if_due};
