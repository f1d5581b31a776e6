//! Deliberate protocol violations, which show that the tests detect each of them.
//!
//! `scripts/check-mutations.sh` builds with the `mutations` feature and names one in the
//! `LANTERN_MUTATION` variable. Without that feature, or without debug assertions, `is_active` is
//! the constant `false` and the compiler removes the mutated branches.
//!
//! The model in `tests/model` includes this file, so a mutation that it lacks is dead code there.

/// One broken rule. `docs/protocol.md` explains what goes wrong with each.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Mutation {
    DeleteSeal,
    SkipVerify,
    AcknowledgeOutOfOrder,
    DeleteBeforeTrim,
    TrimUncoveredBatch,
    TrimOnceDeletedTenant,
    DeleteAfterUnverifiedSeal,
    OpenWithoutCas,
    MatchClaimEpoch,
    BindBeyondUnconfirmed,
    CheckpointUnconfirmed,
    ResumeAfterUnknownRelease,
    BarrierFromMissingSlot,
    LeaseOutsidePrefix,
    EraseAtCheckpoint,
    EraseWithoutFence,
    EraseAheadOfClock,
    SkipPositionRecord,
    TrimReferencedDamage,
    EndAtPack,
    SkipUnreadableFragment,
    OmitClosingTenant,
    ReplaceTrimWithoutProof,
    IgnoreLaterObjects,
    DeleteAfterContradictedEnd,
    IgnoreRecordedMinEnd,
    IgnoreReportedSlot,
    ConfirmWithoutAppendLease,
    SkipSealCheck,
    OmitLastSeal,
    EndAtRepeatedSlot,
    DeleteLaterSeals,
    ConfirmUnrepeatedSlot,
    IgnoreRepeatedSections,
    RepeatWithoutEndRecord,
    RepeatWithoutAppendLease,
    CheckOnlyFirstSeal,
    // Only the model has the mutations below.
    #[cfg(test)]
    #[allow(dead_code)]
    SkipLeaseWait,
    #[cfg(test)]
    #[allow(dead_code)]
    DeleteRunAfterUnknownCas,
    #[cfg(test)]
    #[allow(dead_code)]
    DeleteBlobsOfLowerEpochs,
    #[cfg(test)]
    #[allow(dead_code)]
    RestoreBeforeConfirmation,
    #[cfg(test)]
    #[allow(dead_code)]
    CollectRetainingTombstone,
    #[cfg(test)]
    #[allow(dead_code)]
    ExpireWithoutCas,
    #[cfg(test)]
    #[allow(dead_code)]
    ExpireWithoutNextIncarnation,
    #[cfg(test)]
    #[allow(dead_code)]
    RestoreAtLastPosition,
    #[cfg(test)]
    #[allow(dead_code)]
    RestoreWithoutOutcome,
    #[cfg(test)]
    #[allow(dead_code)]
    UndeleteAtRootPosition,
    #[cfg(test)]
    #[allow(dead_code)]
    UndeleteWithoutOutcomes,
}

#[cfg_attr(test, allow(dead_code))]
impl Mutation {
    pub(crate) fn is_active(self) -> bool {
        is_mutation_active(self)
    }
}

/// Returns whether `LANTERN_MUTATION` names `mutation`, which may be another crate's.
#[doc(hidden)]
#[cfg_attr(test, allow(dead_code))]
pub fn is_mutation_active(mutation: impl std::fmt::Debug) -> bool {
    static SELECTED: std::sync::LazyLock<Option<String>> =
        std::sync::LazyLock::new(|| std::env::var("LANTERN_MUTATION").ok());
    cfg!(all(feature = "mutations", debug_assertions))
        && SELECTED.as_ref().is_some_and(|name| *name == format!("{mutation:?}"))
}
