//! Weighted fair queueing of CPU time and bucket traffic, by class and tenant.
//!
//! Every piece of work has a [`WorkContext`]. Where it needs a resource that is exhausted, it waits
//! in that resource's [`FairQueue`], and afterwards it is charged what it measurably used.

mod context;
mod queue;

pub use context::{Class, TenantKey, WorkContext};
pub use queue::{ClassWeights, DEFAULT_WEIGHTS, Eligibility, FairQueue, QueueKey};
