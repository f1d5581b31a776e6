//! What each operation may change and how long it may take, which decide how it is routed.

use lantern_api::TenantOperation;

/// What an operation may change, and so what keeps a second copy from taking effect.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Effect {
    /// Nothing that a client can read.
    None,
    /// Its request id covers every copy within an incarnation.
    Request,
    /// It names the generation at which it began. The receiving node looks up a missing one.
    Change { may_create_tenant: bool, ends_epoch: bool },
    /// It changes a pin. Without a pin id, a second execution is a second effect.
    Pin { has_id: bool },
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum TimeLimit {
    /// It ends with `timeout` after `commit_timeout`.
    CommitTimeout,
    /// It has its own timeout, or takes as long as the tenant's size requires.
    Unlimited,
    /// Like `Unlimited`, but a retry would repeat its work. So it goes on without its client.
    Detached,
}

#[derive(Clone, Copy)]
pub(crate) struct OperationClass {
    pub effect: Effect,
    pub time_limit: TimeLimit,
}

/// This match has no wildcard, so that a new operation cannot count as harmless by default.
pub(crate) fn classify_operation(operation: &TenantOperation) -> OperationClass {
    use TenantOperation::*;
    use TimeLimit::*;
    let (effect, time_limit) = match operation {
        Describe | DescribeAt { .. } | GetRequest { .. } | GetIncarnation | GetGeneration => {
            (Effect::None, CommitTimeout)
        }
        GetSettings | GetUsage | GetHistory | ListSnapshots => (Effect::None, CommitTimeout),
        Query | GetChanges | Checkpoint | Warm => (Effect::None, Unlimited),
        HoldSnapshot | SearchSnapshot { .. } | ReleaseSnapshot { .. } => (Effect::None, Unlimited),
        Compact => (Effect::None, Detached),
        Commit | Resolve | RecordCopy => (Effect::Request, CommitTimeout),
        DropField { .. } | PutSettings => {
            (Effect::Change { may_create_tenant: false, ends_epoch: false }, CommitTimeout)
        }
        PutSchema => (Effect::Change { may_create_tenant: true, ends_epoch: false }, CommitTimeout),
        Delete => (Effect::Change { may_create_tenant: false, ends_epoch: true }, CommitTimeout),
        Purge => (Effect::Change { may_create_tenant: false, ends_epoch: false }, Detached),
        Restore => (Effect::Change { may_create_tenant: true, ends_epoch: true }, Detached),
        CopyFrom { .. } => {
            (Effect::Change { may_create_tenant: true, ends_epoch: false }, Detached)
        }
        CreatePin { .. } => (Effect::Pin { has_id: true }, Unlimited),
        RenewPin { .. } | DeletePin { .. } => (Effect::Pin { has_id: true }, CommitTimeout),
        PinSnapshot => (Effect::Pin { has_id: false }, Unlimited),
        UnpinSnapshot { .. } => (Effect::Pin { has_id: false }, CommitTimeout),
    };
    OperationClass { effect, time_limit }
}

impl OperationClass {
    pub fn has_effect(self) -> bool {
        self.effect != Effect::None
    }

    /// Returns whether a second execution is harmless when the first may have taken effect.
    pub fn is_repeatable(self) -> bool {
        self.effect != Effect::Pin { has_id: false }
    }

    pub fn may_create_tenant(self) -> bool {
        matches!(self.effect, Effect::Change { may_create_tenant: true, .. })
    }

    /// Returns whether the operation stops the tenant itself, before it writes the manifest.
    pub fn ends_epoch(self) -> bool {
        matches!(self.effect, Effect::Change { ends_epoch: true, .. })
    }

    pub fn has_commit_timeout(self) -> bool {
        self.time_limit == TimeLimit::CommitTimeout
    }
}
