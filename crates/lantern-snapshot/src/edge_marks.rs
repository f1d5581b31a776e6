//! The dead edges of a part, resolved lazily.
//!
//! Finding the edges that a deletion covers reads the part's edge tables, so `apply` only links
//! the deletions to the previous marks. A scan checks the edges that it finds against a short
//! chain. A checkpoint, a merge, or a scan that finds a long chain resolves the chain in one batch
//! and stores the result for every later snapshot.

use std::sync::{Arc, OnceLock};

use lantern_api::Position;
use lantern_run::{
    DeadEdges, EdgePattern, EdgePatternSet, EdgeScanner, PartData, QUERY_READ_OPTIONS,
};
use lantern_threshold::Threshold;
use parking_lot::Mutex;

/// A scan of fewer entries of a part never resolves a short chain.
const MIN_RESOLVING_ENTRY_COUNT: Threshold = Threshold::new(64, 1..=8);
/// Resolving this many deletions in a part costs about as much as one entry without a hint.
const DELETIONS_PER_CHECKED_ENTRY: usize = 16;

/// The edge deletions of one `apply`.
pub(crate) struct DeletionBatch {
    /// Each with the position of its change.
    pub deletions: Vec<(Position, EdgePattern)>,
    pattern_set: OnceLock<EdgePatternSet>,
}

impl DeletionBatch {
    pub fn new(deletions: Vec<(Position, EdgePattern)>) -> Self {
        Self { deletions, pattern_set: OnceLock::new() }
    }

    pub fn list_patterns(&self) -> impl Iterator<Item = &EdgePattern> {
        self.deletions.iter().map(|(_, pattern)| pattern)
    }

    pub fn get_pattern_set(&self) -> &EdgePatternSet {
        self.pattern_set.get_or_init(|| self.list_patterns().cloned().collect())
    }
}

pub(crate) struct EdgeMarks(Mutex<Option<State>>);

#[derive(Clone)]
enum State {
    Resolved(Arc<DeadEdges>),
    Pending { previous: Arc<EdgeMarks>, batch: Arc<DeletionBatch> },
}

/// The newest resolved marks, and the batches since then from newest to oldest.
pub(crate) struct MarkChain {
    pub resolved: Arc<DeadEdges>,
    pub batches: Vec<Arc<DeletionBatch>>,
}

impl MarkChain {
    pub fn count_deletions(&self) -> usize {
        self.batches.iter().map(|batch| batch.deletions.len()).sum()
    }

    /// Returns whether a scan should check its `entry_count` entries against the batches instead of
    /// resolving them.
    ///
    /// A check costs each scan a lookup for each batch; resolving costs up to a block read for each
    /// deletion, once. The replay after a takeover is one large batch, so it is left to the
    /// checkpoint, and no query waits for the edge tables to be downloaded.
    pub fn is_cheaper_to_check(&self, entry_count: usize) -> bool {
        let deletion_count = self.count_deletions();
        self.batches.len() <= 4 + deletion_count / 512
            && !MIN_RESOLVING_ENTRY_COUNT.is_reached_by(
                entry_count.saturating_sub(deletion_count / DELETIONS_PER_CHECKED_ENTRY),
            )
    }

    pub fn create_scanner<'a>(&'a self, part: &'a PartData) -> EdgeScanner<'a> {
        EdgeScanner {
            part,
            dead_edges: &self.resolved,
            pending_deletions: self.batches.iter().map(|batch| batch.get_pattern_set()).collect(),
            options: QUERY_READ_OPTIONS,
        }
    }
}

impl EdgeMarks {
    pub fn new(dead_edges: DeadEdges) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Some(State::Resolved(Arc::new(dead_edges))))))
    }

    pub fn add_batch(self: &Arc<Self>, batch: Arc<DeletionBatch>) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Some(State::Pending { previous: self.clone(), batch }))))
    }

    pub fn get_resolved(&self) -> Option<Arc<DeadEdges>> {
        match self.get_state() {
            State::Resolved(dead_edges) => Some(dead_edges),
            State::Pending { .. } => None,
        }
    }

    pub fn set_resolved(&self, dead_edges: Arc<DeadEdges>) {
        let previous_state = self.0.lock().replace(State::Resolved(dead_edges));
        // Frees the chain after the lock is released.
        drop(previous_state);
    }

    pub fn get_chain(&self) -> MarkChain {
        let mut batches = Vec::new();
        let mut state = self.get_state();
        loop {
            match state {
                State::Resolved(resolved) => return MarkChain { resolved, batches },
                State::Pending { previous, batch } => {
                    batches.push(batch);
                    state = previous.get_state();
                }
            }
        }
    }

    fn get_state(&self) -> State {
        self.0.lock().clone().expect("only drop takes the state")
    }
}

/// The derived drop would recurse once for each link and could overflow the stack.
impl Drop for EdgeMarks {
    fn drop(&mut self) {
        let mut state = self.0.get_mut().take();
        while let Some(State::Pending { previous, .. }) = state {
            state = Arc::into_inner(previous).and_then(|mut marks| marks.0.get_mut().take());
        }
    }
}
