//! Reads the edges of one node page by page, and skips ranges of neighbors without reading them.

use std::sync::LazyLock;

use lantern_api::limits::MAX_ID_BYTES;
use lantern_run::{CompactString, Direction, Edge, EdgeScan};

/// Sorts after every id, because it is longer than any id may be.
static BEYOND_ALL_IDS: LazyLock<String> =
    LazyLock::new(|| char::MAX.to_string().repeat(MAX_ID_BYTES / char::MAX.len_utf8() + 1));

/// A position in the edges of one node (or of all nodes), in (node, label, neighbor) order.
pub(crate) struct EdgePages<'a> {
    pub direction: Direction,
    node: Option<CompactString>,
    label: Option<&'a str>,
    after: Option<Box<[String; 3]>>,
    is_finished: bool,
}

impl<'a> EdgePages<'a> {
    pub fn new(direction: Direction, node: Option<&str>, label: Option<&'a str>) -> Self {
        Self { direction, node: node.map(Into::into), label, after: None, is_finished: false }
    }

    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    pub fn create_scan(&self, limit: usize) -> EdgeScan<'_> {
        EdgeScan {
            direction: self.direction,
            node: self.node.as_deref(),
            label: self.label,
            after: self.after.as_ref().map(|key| key.each_ref().map(String::as_str)),
            limit,
            includes_fields: false,
        }
    }

    pub fn move_after(&mut self, key: [&str; 3]) {
        self.after = Some(Box::new(key.map(str::to_owned)));
    }

    /// Moves past `page`, which is the result of `create_scan(limit)`.
    pub fn move_past_page(&mut self, page: &[Edge], limit: usize) {
        match page.last() {
            Some(edge) if page.len() == limit => self.move_after(edge.get_sort_key(self.direction)),
            _ => self.is_finished = true,
        }
    }

    /// Returns the neighbor of the last edge that was passed, while more edges may follow.
    pub fn get_last_neighbor(&self) -> Option<&str> {
        self.after.as_ref().filter(|_| !self.is_finished).map(|key| key[2].as_str())
    }

    /// Skips the remaining edges that have the current node and label.
    pub fn skip_label(&mut self) {
        self.is_finished |= self.node.is_some() && self.label.is_some();
        if let Some(key) = &mut self.after {
            key[2].clone_from(&BEYOND_ALL_IDS);
        }
    }

    /// Skips the edges of the current node and label whose neighbor is below `neighbor`, which must
    /// be above the last neighbor.
    pub fn skip_to_neighbor(&mut self, neighbor: &str) {
        let (Some(key), Some(last_character)) = (&mut self.after, neighbor.chars().next_back())
        else {
            return;
        };
        // The largest string below `neighbor`, as far as ids can tell.
        key[2] = neighbor[..neighbor.len() - last_character.len_utf8()].to_owned();
        if let Some(previous_character) = ('\0'..last_character).next_back() {
            key[2].push(previous_character);
            key[2].push_str(&BEYOND_ALL_IDS);
        }
    }
}

/// Returns the end of `edge` that is not the node whose edges are scanned in `direction`.
pub(crate) fn get_neighbor(edge: &Edge, direction: Direction) -> &str {
    edge.get_sort_key(direction)[2]
}
