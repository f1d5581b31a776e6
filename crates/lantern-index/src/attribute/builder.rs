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
    occurrences_by_path: HashMap<&'a [u8], Vec<Occurrence<'a>>>,
}

impl<'a> DictionaryBuilder<'a> {
    /// Adds the `keys` of the row `ordinal`.
    pub fn add_row(&mut self, ordinal: u32, keys: &'a RowKeys) {
        for (path, value) in keys.iter() {
            self.occurrences_by_path.entry(path).or_default().push(Occurrence::new(ordinal, value));
        }
    }

    /// Adds each of `values` (ordinal, encoded value) as a key with an empty path.
    pub fn add_values(&mut self, values: impl Iterator<Item = (u32, &'a [u8])>) {
        let occurrences = self.occurrences_by_path.entry(&[]).or_default();
        values.for_each(|(ordinal, value)| occurrences.push(Occurrence::new(ordinal, value)));
    }

    /// Sorts the keys and encodes them for a run of `row_count` rows.
    pub fn finish(self, row_count: usize) -> Vec<Block> {
        let mut paths: Vec<_> = self.occurrences_by_path.into_iter().collect();
        paths.sort_unstable_by_key(|(path, _)| *path);
        let mut writer = BlockWriter::new(row_count);
        let (mut key, mut ordinals) = (Vec::new(), Vec::new());
        for (path, mut occurrences) in paths {
            occurrences.sort_unstable_by(|a, b| {
                let compare_tails = || a.get_tail().cmp(&b.get_tail());
                a.leading_bytes.cmp(&b.leading_bytes).then_with(compare_tails)
            });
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
