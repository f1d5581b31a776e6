//! The dead edges of a part, resolved lazily.
//!
//! Finding the edges that a deletion covers reads the part's edge tables. Most queries never look
//! at edges, so `apply` only links the deletions to the previous marks. Whoever needs the marks
//! resolves the whole chain in one batch and stores the result for every later snapshot.

use std::sync::Arc;

use lantern_api::Position;
use lantern_run::{DeadEdges, EdgePattern};
use parking_lot::Mutex;

/// The edge deletions of one `apply`, each with the position of its change.
pub(crate) type DeletionBatch = Vec<(Position, EdgePattern)>;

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
