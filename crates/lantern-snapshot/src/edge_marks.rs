//! The dead edges of a part, resolved lazily.
//!
//! Finding the edges that a deletion covers reads the part's edge tables, so `apply` only links
//! the deletions to the previous marks. A short scan checks the edges that it finds against the
//! chain, whose newest links it merges so that their number stays logarithmic. A checkpoint, a
//! merge or a long scan resolves the chain in one batch and stores the result for every later
//! snapshot.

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
/// The length of a chain whose links cannot be merged, because cursors hold their snapshots.
const MAX_CHECKED_BATCH_COUNT: usize = 32;

/// The edge deletions of one `apply`, or of several consecutive batches.
#[derive(Default)]
pub(crate) struct DeletionBatch {
    /// Each with the position of its change.
    pub deletions: Vec<(Position, EdgePattern)>,
    /// From newest to oldest. A batch that has these has no `deletions`.
    merged_batches: Vec<Arc<Self>>,
    deletion_count: usize,
    pattern_set: OnceLock<Arc<EdgePatternSet>>,
}

impl DeletionBatch {
    pub fn new(deletions: Vec<(Position, EdgePattern)>) -> Self {
        Self { deletion_count: deletions.len(), deletions, ..Self::default() }
    }

    /// Yields the batch of each `apply`, from oldest to newest.
    pub fn iterate_original_batches(self: &Arc<Self>) -> impl Iterator<Item = &Arc<Self>> {
        let mut stack = vec![self];
        let visit_next = move || stack.pop().inspect(|batch| stack.extend(&batch.merged_batches));
        std::iter::from_fn(visit_next).filter(|batch| batch.merged_batches.is_empty())
    }

    pub fn list_patterns(self: &Arc<Self>) -> impl Iterator<Item = &EdgePattern> {
        let deletions = self.iterate_original_batches().flat_map(|batch| &batch.deletions);
        deletions.map(|(_, pattern)| pattern)
    }

    fn get_pattern_set(self: &Arc<Self>) -> &Arc<EdgePatternSet> {
        self.pattern_set.get_or_init(|| {
            let subsets = self.merged_batches.iter().map(Self::get_pattern_set);
            Arc::new(match self.merged_batches.is_empty() {
                true => self.list_patterns().cloned().collect(),
                false => EdgePatternSet::from_subsets(subsets.cloned().collect()),
            })
        })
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
        self.batches.iter().map(|batch| batch.deletion_count).sum()
    }

    /// Returns whether a scan should check its `entry_count` entries against the batches instead of
    /// resolving them.
    ///
    /// A check costs each scan a lookup for each batch; resolving costs up to a block read for each
    /// deletion, once. The replay after a takeover is one large batch, so it is left to the
    /// checkpoint, and no query waits for the edge tables to be downloaded.
    pub fn is_cheaper_to_check(&self, entry_count: usize) -> bool {
        let deletion_count = self.count_deletions();
        self.batches.len() <= MAX_CHECKED_BATCH_COUNT + deletion_count / 512
            && !MIN_RESOLVING_ENTRY_COUNT.is_reached_by(
                entry_count.saturating_sub(deletion_count / DELETIONS_PER_CHECKED_ENTRY),
            )
    }

    pub fn create_scanner<'a>(&'a self, part: &'a PartData) -> EdgeScanner<'a> {
        EdgeScanner {
            part,
            dead_edges: &self.resolved,
            pending_deletions: self
                .batches
                .iter()
                .map(|batch| &**batch.get_pattern_set())
                .collect(),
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
        let (mut batches, mut state) = (Vec::new(), self.get_state());
        // The number of links to merge, their deletion count, and the link before them.
        let mut merge = None;
        let (mut newer_count, mut can_merge) = (0, true);
        let resolved = loop {
            let (previous, batch) = match state {
                State::Resolved(resolved) => break resolved,
                State::Pending { previous, batch } => (previous, batch),
            };
            newer_count += batch.deletion_count;
            // A link that a snapshot holds may yet be resolved, so the chain has to keep it.
            // The two other references are its successor's and `previous`.
            let is_previous_private = Arc::strong_count(&previous) == 2;
            state = previous.get_state();
            // Each merge triples the oldest of its batches.
            if can_merge && newer_count >= 3 * batch.deletion_count {
                merge = Some((batches.len() + 1, newer_count, previous));
            }
            can_merge &= is_previous_private;
            batches.push(batch);
        };
        if let Some((link_count, deletion_count, previous)) = merge {
            let merged_batches = batches.drain(..link_count).collect();
            let batch =
                Arc::new(DeletionBatch { merged_batches, deletion_count, ..Default::default() });
            batches.insert(0, batch.clone());
            if let Some(state @ State::Pending { .. }) = &mut *self.0.lock() {
                *state = State::Pending { previous, batch };
            }
        }
        MarkChain { resolved, batches }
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
