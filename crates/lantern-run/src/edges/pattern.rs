//! The sets of edges that deletions name.

use std::sync::Arc;

use foldhash::HashSet;
use lantern_index::bloom::{build_filter, hash_key, may_contain};
use lantern_index::edge::{append_components, encode_components, get_prefix};
use smallvec::SmallVec;

use super::{Direction, Edge, EdgeScan};

const FILTER_BITS_PER_PATTERN: usize = 16;

/// A set of edges that lies in one key range of one of the tables.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct EdgePattern {
    pub(super) direction: Direction,
    pub(super) prefix: SmallVec<[u8; 48]>,
    /// The encoded target, if source and target are given without a label.
    required_target: Option<Box<[u8]>>,
    pub(super) node_hash: u64,
}

impl EdgePattern {
    /// Returns `None` if both `source` and `target` are `None`.
    pub fn new(source: Option<&str>, label: Option<&str>, target: Option<&str>) -> Option<Self> {
        let (direction, node) = match source {
            Some(source) => (Direction::Outgoing, source),
            None => (Direction::Incoming, target?),
        };
        Some(match (label, source.and(target)) {
            (Some(label), Some(neighbor)) => Self::from_prefix(direction, &[node, label, neighbor]),
            (Some(label), None) => Self::from_prefix(direction, &[node, label]),
            (None, neighbor) => Self {
                required_target: neighbor.map(|target| encode_components(&[target]).into()),
                ..Self::from_prefix(direction, &[node])
            },
        })
    }

    /// Returns the pattern that matches only the triple of `edge`.
    pub fn from_edge(edge: &Edge) -> Self {
        Self::from_prefix(Direction::Outgoing, &edge.get_sort_key(Direction::Outgoing))
    }

    fn from_prefix(direction: Direction, components: &[&str]) -> Self {
        let mut prefix = SmallVec::new();
        append_components(&mut prefix, components);
        let node_hash = hash_key(&prefix[..=components[0].len()]);
        Self { direction, prefix, required_target: None, node_hash }
    }

    fn compute_filter_hash(&self) -> u64 {
        hash_key(&self.prefix) ^ self.required_target.as_deref().map_or(0, hash_key).rotate_left(1)
    }
}

/// Returns whether any of `patterns` matches the edge with this `key`. They are sorted, and all have
/// the same prefix, with which `key` starts.
pub(super) fn matches_any_pattern(patterns: &[&EdgePattern], key: &[u8]) -> bool {
    let contains_target = |target: Option<&[u8]>| {
        patterns.binary_search_by(|pattern| pattern.required_target.as_deref().cmp(&target)).is_ok()
    };
    contains_target(None) || contains_target(Some(&key[get_prefix(key, 2).len()..]))
}

/// Deletions that have not been turned into dead marks, indexed so that a scan can check the edges
/// that it finds against them.
#[derive(Debug, Default)]
pub struct EdgePatternSet {
    patterns: HashSet<EdgePattern>,
    /// The filter hash of each of `patterns`.
    hashes: Vec<u64>,
    /// The sets that hold the other patterns, and a Bloom filter of those patterns.
    subsets: Vec<Arc<Self>>,
    subset_filter: Vec<u8>,
}

impl FromIterator<EdgePattern> for EdgePatternSet {
    fn from_iter<T: IntoIterator<Item = EdgePattern>>(patterns: T) -> Self {
        let patterns: HashSet<_> = patterns.into_iter().collect();
        let hashes = patterns.iter().map(EdgePattern::compute_filter_hash).collect();
        Self { patterns, hashes, ..Self::default() }
    }
}

impl EdgePatternSet {
    /// Returns the union of `subsets`, without copying their patterns.
    pub fn from_subsets(subsets: Vec<Arc<Self>>) -> Self {
        let mut hashes = Vec::new();
        subsets.iter().for_each(|set| set.append_hashes(&mut hashes));
        let subset_filter = build_filter(&hashes, FILTER_BITS_PER_PATTERN);
        Self { subsets, subset_filter, ..Self::default() }
    }

    fn append_hashes(&self, hashes: &mut Vec<u64>) {
        hashes.extend(&self.hashes);
        self.subsets.iter().for_each(|set| set.append_hashes(hashes));
    }

    fn contains_pattern(&self, pattern: &EdgePattern, filter_hash: u64) -> bool {
        self.patterns.contains(pattern)
            || may_contain(&self.subset_filter, filter_hash)
                && self.subsets.iter().any(|set| set.contains_pattern(pattern, filter_hash))
    }
}

/// Returns whether any pattern in `sets` matches the edge with this `sort_key`.
#[inline]
pub(super) fn is_edge_deleted(
    sets: &[&EdgePatternSet],
    direction: Direction,
    sort_key: [&str; 3],
) -> bool {
    let [source, label, target] = direction.to_triple(sort_key).map(Some);
    let ends = [(source, None), (None, target), (source, target)];
    let selectors = ends.into_iter().flat_map(|ends| [(ends, None), (ends, label)]);
    let patterns =
        selectors.filter_map(|((source, target), label)| EdgePattern::new(source, label, target));
    contains_any(sets, patterns)
}

/// Returns whether a single pattern in `sets` matches every edge that `scan` can find.
pub(super) fn is_scan_deleted(sets: &[&EdgePatternSet], scan: &EdgeScan) -> bool {
    let (source, target) = match scan.direction {
        Direction::Outgoing => (scan.node, None),
        Direction::Incoming => (None, scan.node),
    };
    contains_any(
        sets,
        [None, scan.label].into_iter().filter_map(|label| EdgePattern::new(source, label, target)),
    )
}

fn contains_any(sets: &[&EdgePatternSet], mut patterns: impl Iterator<Item = EdgePattern>) -> bool {
    !sets.is_empty()
        && patterns.any(|pattern| {
            let filter_hash = pattern.compute_filter_hash();
            sets.iter().any(|set| set.contains_pattern(&pattern, filter_hash))
        })
}
