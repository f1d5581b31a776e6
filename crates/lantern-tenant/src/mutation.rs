//! Deliberate violations of the readers' protocol, which show that the tests detect each of them.
//!
//! They are selected like those of `lantern-log`. The model in `tests/reader_model.rs` includes
//! this file.

/// One broken rule. `docs/protocol.md` explains what goes wrong with each.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Mutation {
    AnswerAtStalePosition,
    FeedUnconfirmedRecords,
    IgnoreFeedOrigin,
    DelegateWithoutProof,
}

#[cfg_attr(test, allow(dead_code))]
impl Mutation {
    pub(crate) fn is_active(self) -> bool {
        lantern_log::is_mutation_active(self)
    }
}
