//! The class, tenant and deadline of the running work.

use std::time::Duration;

use tokio::task::futures::TaskLocalFuture;
use twox_hash::XxHash3_64;

/// The kinds of work, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Class {
    /// Fencing, recovery and the log.
    Log,
    Commit,
    Query,
    Checkpoint,
    Warming,
    Merge,
}

impl Class {
    pub const COUNT: usize = 6;
    pub const ALL: [Self; Self::COUNT] =
        [Self::Log, Self::Commit, Self::Query, Self::Checkpoint, Self::Warming, Self::Merge];

    /// Returns whether commits can go on without the work of this class.
    pub fn is_optional(self) -> bool {
        matches!(self, Self::Query | Self::Warming | Self::Merge)
    }

    /// Returns the value of the `class` label in metrics.
    pub fn get_name(self) -> &'static str {
        ["log", "commit", "query", "checkpoint", "warming", "merge"][self as usize]
    }
}

/// The hash of a tenant's name. Two tenants with equal keys would only share one fair share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TenantKey(u64);

impl TenantKey {
    /// The key of work that serves no single tenant.
    pub const NODE: Self = Self(0);

    pub fn from_name(name: &str) -> Self {
        Self(XxHash3_64::oneshot(name.as_bytes()))
    }
}

impl From<TenantKey> for u64 {
    fn from(key: TenantKey) -> Self {
        key.0
    }
}

impl From<u64> for TenantKey {
    fn from(hash: u64) -> Self {
        Self(hash)
    }
}

/// Identifies the account that work is charged to, and when its result stops being useful.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WorkContext {
    pub class: Class,
    pub tenant: TenantKey,
    /// A value of `Runtime::now`. That of a merge only orders its bucket requests.
    pub deadline: Option<Duration>,
    /// A write's `deadline` on the wall clock, which also counts a pause that stops the monotonic clock.
    pub unix_deadline: Option<Duration>,
}

tokio::task_local! {
    static CURRENT_CONTEXT: WorkContext;
}

impl WorkContext {
    /// The context of a task to which none is attached.
    pub const NODE: Self = Self::new(Class::Log, TenantKey::NODE);

    /// Creates a context without a deadline.
    pub const fn new(class: Class, tenant: TenantKey) -> Self {
        Self { class, tenant, deadline: None, unix_deadline: None }
    }

    /// Returns the innermost attached context, or [`Self::NODE`].
    pub fn get_current() -> Self {
        CURRENT_CONTEXT.try_with(|context| *context).unwrap_or(Self::NODE)
    }

    /// Makes this the current context during the call of `function`.
    pub fn enter<T>(self, function: impl FnOnce() -> T) -> T {
        CURRENT_CONTEXT.sync_scope(self, function)
    }

    /// Makes this the current context whenever `future` is polled. `Runtime::spawn` does not pass
    /// a context on, because a task that outlives a request must not inherit its deadline.
    pub fn attach_to<F: Future>(self, future: F) -> TaskLocalFuture<Self, F> {
        CURRENT_CONTEXT.scope(self, future)
    }
}
