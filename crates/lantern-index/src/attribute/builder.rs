//! Inverts the keys of rows into dictionary blocks.

use std::ops::Range;

use foldhash::HashMap;
use lantern_threshold::{Threshold, record_steps};

use super::{Block, BlockWriter, RowKeys};

/// The occurrences that one step sorts or encodes, in a few milliseconds.
const MAX_STEP_OCCURRENCE_COUNT: Threshold = Threshold::new(32_768, 2..=16);

/// One occurrence of a value. Most comparisons are decided by the first eight bytes, without
/// following the pointer.
struct Occurrence<'a> {
    leading_bytes: u64,
    value: &'a [u8],
    ordinal: u32,
}

/// Collects the keys of rows, in any order of ordinals.
#[derive(Default)]
pub struct DictionaryBuilder<'a> {
    paths: Vec<PathOccurrences<'a>>,
    path_indexes: HashMap<&'a [u8], usize>,
    /// The number of leading `paths` whose occurrences are sorted, apart from `unsorted_ranges`.
    sorted_count: usize,
    /// Ranges of the last of those paths. Each has the right occurrences, in any order.
    unsorted_ranges: Vec<Range<usize>>,
}

struct PathOccurrences<'a> {
    path: &'a [u8],
    occurrences: Vec<Occurrence<'a>>,
    /// The index of the path that last followed this one in a row. Rows mostly have the same paths in
    /// the same order, so this saves hashing them.
    next_index: usize,
}

impl<'a> DictionaryBuilder<'a> {
    /// The memory of one added key.
    pub const KEY_BYTES: usize = size_of::<Occurrence>();

    /// Adds the `keys` of the row `ordinal`.
    pub fn add_row(&mut self, ordinal: u32, keys: &'a RowKeys) {
        let mut index = 0;
        for (path, value) in keys.iter() {
            index = self.find_path(index, path);
            self.paths[index].occurrences.push(Occurrence::new(ordinal, value));
        }
    }

    /// Adds each of `values` (ordinal, encoded value) as a key with an empty path.
    pub fn add_values(&mut self, values: impl Iterator<Item = (u32, &'a [u8])>) {
        let index = self.find_path(0, &[]);
        let occurrences = values.map(|(ordinal, value)| Occurrence::new(ordinal, value));
        self.paths[index].occurrences.extend(occurrences);
    }

    /// Allocates exactly the room for `value_count` values of [`Self::add_values`].
    pub fn reserve_values(&mut self, value_count: usize) {
        let index = self.find_path(0, &[]);
        self.paths[index].occurrences.reserve_exact(value_count);
    }

    /// Returns the index of `path`, which is added if it is new. `previous_index` is only a hint.
    #[inline]
    fn find_path(&mut self, previous_index: usize, path: &'a [u8]) -> usize {
        if let Some(previous) = self.paths.get(previous_index) {
            for index in [previous.next_index, previous_index] {
                if self.paths[index].path == path {
                    return index;
                }
            }
        }
        let index = *self.path_indexes.entry(path).or_insert(self.paths.len());
        if index == self.paths.len() {
            self.paths.push(PathOccurrences { path, occurrences: Vec::new(), next_index: index });
        }
        self.paths[previous_index].next_index = index;
        index
    }

    /// Sorts some values of one path, or splits a long range of them at its median. Returns false if all
    /// were sorted. No key may be added afterwards.
    pub fn sort_next_range(&mut self) -> bool {
        if self.unsorted_ranges.is_empty() {
            let Some(entry) = self.paths.get(self.sorted_count) else { return false };
            self.unsorted_ranges.push(0..entry.occurrences.len());
            self.sorted_count += 1;
        }
        let range = self.unsorted_ranges.pop().expect("a range was pushed");
        let occurrences = &mut self.paths[self.sorted_count - 1].occurrences[range.clone()];
        let compare = |a: &Occurrence, b: &Occurrence| {
            let compare_tails = || a.get_tail().cmp(&b.get_tail());
            a.leading_bytes.cmp(&b.leading_bytes).then_with(compare_tails)
        };
        if !MAX_STEP_OCCURRENCE_COUNT.is_exceeded_by(range.len()) {
            record_steps(8 * range.len());
            occurrences.sort_unstable_by(compare);
        } else if !occurrences.is_sorted_by(|a, b| compare(a, b).is_le()) {
            record_steps(range.len());
            let middle = range.start + range.len() / 2;
            occurrences.select_nth_unstable_by(range.len() / 2, compare);
            self.unsorted_ranges.extend([range.start..middle, middle..range.end]);
        }
        true
    }

    /// Sorts the keys and encodes them for a run of `row_count` rows.
    pub fn finish(self, row_count: usize) -> Vec<Block> {
        let mut encoder = self.into_encoder(row_count);
        while encoder.encode_next_keys() {}
        encoder.finish()
    }

    /// Like [`Self::finish`], for a caller that yields between the steps of the encoding.
    pub fn into_encoder(mut self, row_count: usize) -> DictionaryEncoder<'a> {
        while self.sort_next_range() {}
        self.paths.sort_unstable_by_key(|entry| std::cmp::Reverse(entry.path));
        let (writer, (key, ordinals)) = (BlockWriter::new(row_count), Default::default());
        DictionaryEncoder { paths: self.paths, encoded_count: 0, writer, key, ordinals }
    }
}

/// Encodes the sorted keys of a [`DictionaryBuilder`].
pub struct DictionaryEncoder<'a> {
    /// In descending order.
    paths: Vec<PathOccurrences<'a>>,
    /// The number of leading occurrences of the last of `paths` that are encoded.
    encoded_count: usize,
    writer: BlockWriter,
    key: Vec<u8>,
    ordinals: Vec<u32>,
}

impl DictionaryEncoder<'_> {
    /// Encodes some keys of one path. Returns false if none was left.
    pub fn encode_next_keys(&mut self) -> bool {
        let Some(PathOccurrences { path, occurrences, .. }) = self.paths.last() else {
            return false;
        };
        let start = self.encoded_count;
        for group in occurrences[start..].chunk_by(|a, b| a.has_same_value(b)) {
            if MAX_STEP_OCCURRENCE_COUNT.is_reached_by(self.encoded_count - start) {
                return true;
            }
            self.key.clear();
            self.key.extend_from_slice(path);
            self.key.extend_from_slice(group[0].value);
            self.ordinals.clear();
            self.ordinals.extend(group.iter().map(|occurrence| occurrence.ordinal));
            self.writer.push(&self.key, &mut self.ordinals);
            self.encoded_count += group.len();
            record_steps(4 + group.len());
        }
        self.paths.pop();
        self.encoded_count = 0;
        true
    }

    /// [`Self::encode_next_keys`] must have returned false.
    pub fn finish(self) -> Vec<Block> {
        self.writer.finish()
    }
}

impl<'a> Occurrence<'a> {
    fn new(ordinal: u32, value: &'a [u8]) -> Self {
        let leading_bytes =
            (0..8).fold(0, |bytes, i| bytes << 8 | u64::from(*value.get(i).unwrap_or(&0)));
        Self { leading_bytes, value, ordinal }
    }

    /// Orders values with equal `leading_bytes`. The length separates `"a"` from `"a\0"`.
    fn get_tail(&self) -> (Option<&[u8]>, usize) {
        (self.value.get(8..).filter(|tail| !tail.is_empty()), self.value.len())
    }

    fn has_same_value(&self, other: &Self) -> bool {
        self.leading_bytes == other.leading_bytes && self.get_tail() == other.get_tail()
    }
}
