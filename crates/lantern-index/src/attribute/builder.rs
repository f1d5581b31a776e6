//! Inverts the keys of rows into dictionary blocks.

use foldhash::HashMap;

use super::{Block, BlockWriter, RowKeys};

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
    /// The number of leading `paths` whose occurrences are sorted.
    sorted_count: usize,
}

struct PathOccurrences<'a> {
    path: &'a [u8],
    occurrences: Vec<Occurrence<'a>>,
    /// The index of the path that last followed this one in a row. Rows mostly have the same paths in
    /// the same order, so this saves hashing them.
    next_index: usize,
}

impl<'a> DictionaryBuilder<'a> {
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

    /// Sorts the values of one path, which is most of the work of [`Self::finish`]. Returns false if none
    /// was left. No key may be added afterwards.
    pub fn sort_next_path(&mut self) -> bool {
        let Some(entry) = self.paths.get_mut(self.sorted_count) else { return false };
        entry.occurrences.sort_unstable_by(|a, b| {
            let compare_tails = || a.get_tail().cmp(&b.get_tail());
            a.leading_bytes.cmp(&b.leading_bytes).then_with(compare_tails)
        });
        self.sorted_count += 1;
        true
    }

    /// Sorts the keys and encodes them for a run of `row_count` rows.
    pub fn finish(mut self, row_count: usize) -> Vec<Block> {
        while self.sort_next_path() {}
        self.paths.sort_unstable_by_key(|entry| entry.path);
        let mut writer = BlockWriter::new(row_count);
        let (mut key, mut ordinals) = (Vec::new(), Vec::new());
        for PathOccurrences { path, occurrences, .. } in self.paths {
            for group in occurrences.chunk_by(|a, b| a.has_same_value(b)) {
                key.clear();
                key.extend_from_slice(path);
                key.extend_from_slice(group[0].value);
                ordinals.clear();
                ordinals.extend(group.iter().map(|occurrence| occurrence.ordinal));
                writer.push(&key, &mut ordinals);
            }
        }
        writer.finish()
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
