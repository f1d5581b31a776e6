//! The text fields that queries have searched with `prefix` or `fuzzy` on this node.
//!
//! Only these get a word section in new runs, so tenants without such queries do not pay for one.

use std::collections::BTreeSet;

use lantern_api::{Query, QueryRequest};
use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct WordPaths(Mutex<BTreeSet<String>>);

impl WordPaths {
    /// Adds the declared fields that `request` searches with patterns. Returns whether one is new.
    pub fn record_request(
        &self,
        request: &QueryRequest,
        is_declared: impl Fn(&str) -> bool,
    ) -> bool {
        let mut has_new_path = false;
        for query in &request.queries {
            let Query::Search(search) = query else { continue };
            let Some(text) = search.text.as_ref().filter(|text| text.has_patterns()) else {
                continue;
            };
            for (path, _) in text.get_weighted_fields() {
                if !self.0.lock().contains(path) && is_declared(path) {
                    has_new_path |= self.0.lock().insert(path.to_owned());
                }
            }
        }
        has_new_path
    }

    pub fn list_paths(&self) -> Vec<String> {
        self.0.lock().iter().cloned().collect()
    }
}
