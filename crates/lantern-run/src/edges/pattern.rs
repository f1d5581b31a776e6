//! The sets of edges that deletions name.

use std::sync::Arc;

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

    /// Returns one bit of [`EdgePatternSet::kinds`].
    fn get_kind(&self) -> u8 {
        let component_count = self.prefix.iter().filter(|&&byte| byte == 0).count();
        let has_both_ends = component_count == 3 || self.required_target.is_some();
        let ends =
            if has_both_ends { 2 } else { usize::from(self.direction == Direction::Incoming) };
        1 << (2 * ends + usize::from(component_count > 1))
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
    /// With their filter hashes, in ascending order.
    patterns: Vec<(u64, EdgePattern)>,
    /// Which kinds of pattern occur, also in `subsets`. The bits stand for those with only a source, only
    /// a target and both, each without and then with a label.
    kinds: u8,
    /// The sets that hold the other patterns, and a Bloom filter of those patterns.
    subsets: Vec<Arc<Self>>,
    subset_filter: Vec<u8>,
}

impl FromIterator<EdgePattern> for EdgePatternSet {
    fn from_iter<T: IntoIterator<Item = EdgePattern>>(patterns: T) -> Self {
        let add_hash = |pattern: EdgePattern| (pattern.compute_filter_hash(), pattern);
        let mut patterns = Vec::from_iter(patterns.into_iter().map(add_hash));
        patterns.sort_unstable();
        patterns.dedup();
        let kinds = patterns.iter().fold(0, |kinds, (_, pattern)| kinds | pattern.get_kind());
        Self { patterns, kinds, ..Self::default() }
    }
}

impl EdgePatternSet {
    /// Returns the union of `subsets`, without copying their patterns.
    pub fn from_subsets(subsets: Vec<Arc<Self>>) -> Self {
        let mut hashes = Vec::new();
        subsets.iter().for_each(|set| set.append_hashes(&mut hashes));
        let subset_filter = build_filter(&hashes, FILTER_BITS_PER_PATTERN);
        let kinds = collect_kinds(subsets.iter().map(|set| &**set));
        Self { subsets, subset_filter, kinds, ..Self::default() }
    }

    fn append_hashes(&self, hashes: &mut Vec<u64>) {
        hashes.extend(self.patterns.iter().map(|(hash, _)| hash));
        self.subsets.iter().for_each(|set| set.append_hashes(hashes));
    }

    fn contains_pattern(&self, pattern: &EdgePattern, filter_hash: u64) -> bool {
        let compare =
            |(hash, other): &(u64, EdgePattern)| (*hash, other).cmp(&(filter_hash, pattern));
        self.patterns.binary_search_by(compare).is_ok()
            || may_contain(&self.subset_filter, filter_hash)
                && self.subsets.iter().any(|set| set.contains_pattern(pattern, filter_hash))
    }
}

fn collect_kinds<'a>(sets: impl Iterator<Item = &'a EdgePatternSet>) -> u8 {
    sets.fold(0, |kinds, set| kinds | set.kinds)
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
    let kinds = collect_kinds(sets.iter().copied());
    let patterns = (selectors.enumerate())
        .filter(|(bit_index, _)| kinds >> bit_index & 1 == 1)
        .filter_map(|(_, ((source, target), label))| EdgePattern::new(source, label, target));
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_of_pattern_deletes_exactly_the_edges_that_it_matches() {
        let options = [None, Some("a"), Some("\0"), Some("")];
        for index in 0..options.len().pow(3) {
            let selector = [index % 4, index / 4 % 4, index / 16].map(|index| options[index]);
            let Some(pattern) = EdgePattern::new(selector[0], selector[1], selector[2]) else {
                continue;
            };
            let subset = Arc::new(EdgePatternSet::from_iter([pattern]));
            let set = EdgePatternSet::from_subsets(vec![Arc::default(), subset]);
            for index in 0..27 {
                let triple = [index % 3, index / 3 % 3, index / 9].map(|i| ["a", "\0", ""][i]);
                let expected = (0..3).all(|i| selector[i].is_none_or(|text| text == triple[i]));
                for direction in [Direction::Outgoing, Direction::Incoming] {
                    let actual = is_edge_deleted(&[&set], direction, direction.to_triple(triple));
                    assert_eq!(actual, expected, "{selector:?} on {triple:?}");
                }
            }
        }
    }
}
