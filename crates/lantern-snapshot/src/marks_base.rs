//! Lets a checkpoint store only the dead marks that have changed.
//!
//! The marks of a tenant take about a byte for each row, and a checkpoint changes those of a few thousand
//! rows. So large marks are stored as a *base*, an object with the bitmaps of each run and no overlays, which
//! successive checkpoints share. Each checkpoint adds one *delta*: the bitmaps that turn the base into its own
//! marks by exclusive or, which also covers a restore. Opening a checkpoint thus reads at most two objects.
//!
//! A delta grows with each checkpoint. A new base is written once the deltas since the last one have cost as
//! much as it does. With a base of `b` bytes and `d` bytes of changes in each checkpoint, that minimizes the
//! mean upload, which is then about `sqrt(2 * b * d)`.

use std::sync::Arc;

use lantern_index::codec::{DecodeError, Reader};
use lantern_scheduler::yield_if_due;
use serde::{Deserialize, Serialize};

use crate::Part;
use crate::stored_marks::{RunMarks, decode_run_marks};

/// A base as a checkpoint state references it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StoredBase {
    pub key: String,
    pub size: u32,
    /// For each run of the base, its index among the runs of the state, unless it has been merged.
    pub run_indexes: Vec<Option<u32>>,
}

impl StoredBase {
    /// Applies the marks in `payload`, which is that of the base, to `parts`.
    pub fn decode_marks(&self, payload: &[u8], parts: &mut [Part]) -> Result<(), DecodeError> {
        let reader = &mut Reader::new(payload);
        for run_index in &self.run_indexes {
            let part = run_index.map(|index| parts.get_mut(index as usize));
            let part = part.map(|part| part.ok_or(DecodeError("base of the marks names no run")));
            decode_run_marks(reader, part.transpose()?)?;
        }
        reader.is_empty().then_some(()).ok_or(DecodeError("base of the marks has too many runs"))
    }
}

/// What the writer of checkpoints remembers of a base. Clones are cheap.
#[derive(Clone)]
pub struct MarksBase {
    key: String,
    size: u32,
    runs: Arc<[BaseRun]>,
    /// The total size of the deltas that have been encoded on it.
    delta_bytes: usize,
}

struct BaseRun {
    key: String,
    marks: RunMarks,
    byte_count: usize,
}

/// The marks of the runs of one checkpoint, each with the key of its run.
pub(crate) type KeyedMarks<'a> = [(&'a str, RunMarks)];

impl MarksBase {
    /// Returns a base with the marks `runs`, whose encodings end at the offsets `ends`.
    pub(crate) fn new(key: &str, size: u32, runs: &KeyedMarks, ends: &[usize]) -> Self {
        let starts = [0].into_iter().chain(ends.iter().copied());
        let runs = runs.iter().zip(starts.zip(ends)).map(|((key, marks), (start, end))| BaseRun {
            key: (*key).to_owned(),
            marks: marks.clone(),
            byte_count: end - start,
        });
        Self { key: key.to_owned(), size, runs: runs.collect(), delta_bytes: 0 }
    }

    pub fn get_key(&self) -> &str {
        &self.key
    }

    /// Returns the bitmaps of the delta from this base to `runs`, and adds their size to its total.
    pub(crate) async fn encode_delta(&mut self, runs: &KeyedMarks<'_>) -> Vec<u8> {
        let mut delta = Vec::new();
        for (key, marks) in runs {
            let base_run = self.runs.iter().find(|run| run.key == *key);
            marks.encode(base_run.map(|run| &run.marks), &mut delta);
            yield_if_due().await;
        }
        self.delta_bytes += delta.len();
        delta
    }

    /// Returns whether a new base for `runs` is due. The marks of merged runs count as a cost, since each
    /// reader of the base downloads them.
    pub(crate) fn is_outdated(&self, runs: &KeyedMarks) -> bool {
        let is_used = |run: &&BaseRun| runs.iter().any(|(key, _)| *key == run.key);
        let used_bytes: usize = self.runs.iter().filter(is_used).map(|run| run.byte_count).sum();
        self.delta_bytes >= used_bytes || 2 * used_bytes < self.size as usize
    }

    pub(crate) fn to_stored(&self, runs: &KeyedMarks) -> StoredBase {
        let find_index =
            |run: &BaseRun| Some(runs.iter().position(|(key, _)| *key == run.key)? as u32);
        let run_indexes = self.runs.iter().map(find_index).collect();
        StoredBase { key: self.key.clone(), size: self.size, run_indexes }
    }
}
