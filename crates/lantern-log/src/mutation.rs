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
    TrimReferencedDamage,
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
}

#[cfg_attr(test, allow(dead_code))]
impl Mutation {
    #[cfg(all(feature = "mutations", debug_assertions))]
    pub(crate) fn is_active(self) -> bool {
        static SELECTED: std::sync::LazyLock<Option<String>> =
            std::sync::LazyLock::new(|| std::env::var("LANTERN_MUTATION").ok());
        SELECTED.as_ref().is_some_and(|name| *name == format!("{self:?}"))
    }

    #[cfg(not(all(feature = "mutations", debug_assertions)))]
    pub(crate) const fn is_active(self) -> bool {
        false
    }
}
