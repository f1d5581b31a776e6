//! Removes the files that are no longer in the tier, and repeats the removals that fail.
//!
//! A file may hold erased data, so it is not forgotten while its disk is read-only or broken.

use std::{
    collections::VecDeque,
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;

use super::files::parse_file_name;

/// The paths whose removal has failed. The lock is never held during a system call.
#[derive(Default)]
pub(super) struct PendingRemovals(Mutex<VecDeque<PathBuf>>);

impl PendingRemovals {
    /// Removes `path`, or keeps it for [`Self::retry_removals`]. Returns whether it is gone.
    pub(super) fn remove_file(&self, path: PathBuf) -> bool {
        let is_gone = fs::remove_file(&path).err().is_none_or(|error| {
            matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory)
        });
        if !is_gone {
            self.0.lock().push_back(path);
        }
        is_gone
    }

    /// Stops at the first failure, so a broken disk costs one system call. That path is tried last then.
    pub(super) fn retry_removals(&self) {
        let take_path = || self.0.lock().pop_front();
        while take_path().is_some_and(|path| self.remove_file(path)) {}
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    /// Returns the keys of the objects whose files still exist.
    pub(super) fn list_keys(&self) -> Vec<Arc<str>> {
        let parse_key = |path: &Path| Some(parse_file_name(path.file_name()?.to_str()?)?.0.into());
        self.0.lock().iter().filter_map(|path| parse_key(path)).collect()
    }
}
