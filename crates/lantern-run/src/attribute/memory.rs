//! Dictionaries of single paths, built in memory for parts that have no stored one.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use lantern_index::attribute::{Block, BlockCursor, BlockWriter, DictionaryBuilder};
use lantern_index::codec::DecodeError;
use lantern_index::prefetch::{ROW_PREFETCH_DISTANCE, prefetch};
use lantern_scheduler::{ExclusiveSection, MemoryAccount, Reservation, yield_after_steps};
use lantern_threshold::{Threshold, record_steps};
use parking_lot::Mutex;

use super::Directory;
use crate::{DEAD_ORDINAL, MemoryPart, RunError};

/// Bounds the memory that queries on ever new paths can add to a part.
pub(super) const MAX_CACHED_PATHS: Threshold = Threshold::new(16, 1..=3);

/// An estimate for one value in the blocks of a dictionary, and in their copy.
const ENCODED_VALUE_BYTES: usize = 16;

fn grow_reservation(reservation: &mut Reservation, byte_count: usize) -> Result<(), RunError> {
    reservation.grow_to(byte_count).map_err(|error| RunError::MemoryRefused(error.into()))
}

/// The dictionary of one path. Its keys are bare values.
#[derive(Clone)]
pub(super) struct PathDictionary {
    pub directory: Arc<Directory>,
    pub blocks: Arc<[Bytes]>,
}

impl PathDictionary {
    pub async fn new(mut builder: DictionaryBuilder<'_>, row_count: usize) -> Self {
        while builder.sort_next_range() {
            yield_after_steps().await;
        }
        let mut encoder = builder.into_encoder(row_count);
        while encoder.encode_next_keys() {
            yield_after_steps().await;
        }
        Self::from_blocks(encoder.finish())
    }

    pub fn from_blocks(blocks: Vec<Block>) -> Self {
        // Copying drops the spare capacity of a block.
        let (separators, blocks): (_, Vec<_>) = blocks
            .into_iter()
            .map(|block| (block.separator, Bytes::copy_from_slice(&block.bytes)))
            .unzip();
        let directory = Arc::new(Directory { separators, ..Directory::default() });
        Self { directory, blocks: blocks.into() }
    }
}

/// The dictionary of a path in one input of the merge that has made a memory part.
#[derive(Clone)]
struct InheritedDictionary {
    blocks: Arc<[Bytes]>,
    /// By the input's ordinal, the ordinal in the merged part or [`DEAD_ORDINAL`].
    row_map: Arc<[u32]>,
}

#[derive(Clone)]
enum CachedPath {
    Built(PathDictionary),
    /// No query has used the path since the merge. Inputs without its dictionary have no entry.
    Inherited(Vec<InheritedDictionary>),
}

/// The dictionaries of the encoded paths that queries have used in one memory part. Building one
/// follows a pointer to every row, which is most of the cost of a scan. So a merged part gets the
/// dictionaries of its inputs, and reads only the rows that those do not cover.
#[derive(Clone, Default)]
pub(crate) struct PartCache(Arc<Mutex<BTreeMap<Vec<u8>, CachedPath>>>);

impl PartCache {
    /// Keeps the built dictionaries of `inputs`, each of which has its map to the new ordinals.
    pub fn inherit_dictionaries<'a>(&self, inputs: impl Iterator<Item = (&'a Self, Vec<u32>)>) {
        let mut paths = BTreeMap::<_, Vec<_>>::new();
        for (input, row_map) in inputs {
            let mut shared_map = None::<Arc<[u32]>>;
            for (path, entry) in input.0.lock().iter() {
                if let CachedPath::Built(PathDictionary { blocks, .. }) = entry
                    && (paths.contains_key(path) || !MAX_CACHED_PATHS.is_reached_by(paths.len()))
                {
                    let row_map = shared_map.get_or_insert_with(|| Arc::from(&row_map[..])).clone();
                    let dictionary = InheritedDictionary { blocks: blocks.clone(), row_map };
                    paths.entry(path.clone()).or_default().push(dictionary);
                }
            }
        }
        let create_entry = |(path, dictionaries)| (path, CachedPath::Inherited(dictionaries));
        *self.0.lock() = paths.into_iter().map(create_entry).collect();
    }

    /// An inherited entry of another path makes room if the cache is full.
    fn insert_dictionary(&self, path: &[u8], dictionary: PathDictionary) {
        let mut paths = self.0.lock();
        paths.remove(path);
        if MAX_CACHED_PATHS.is_reached_by(paths.len()) {
            paths.extract_if(.., |_, entry| matches!(entry, CachedPath::Inherited(_))).next();
        }
        if !MAX_CACHED_PATHS.is_reached_by(paths.len()) {
            paths.insert(path.to_vec(), CachedPath::Built(dictionary));
        }
    }
}

/// One sorted input of [`merge_dictionaries`].
struct DictionaryScan<'a> {
    unread_blocks: &'a [Bytes],
    cursor: BlockCursor,
    row_map: &'a [u32],
}

impl DictionaryScan<'_> {
    /// Moves to the next key, and returns `false` after the last.
    fn advance_key(&mut self) -> Result<bool, DecodeError> {
        while !self.cursor.advance()? {
            let Some(block) = self.unread_blocks.split_off_first() else { return Ok(false) };
            self.cursor = BlockCursor::new(block.clone());
        }
        Ok(true)
    }
}

/// Returns the dictionary of the merged part, which has `row_count` rows.
async fn merge_dictionaries(
    inputs: &[InheritedDictionary],
    row_count: usize,
) -> Result<PathDictionary, DecodeError> {
    let mut scans = Vec::with_capacity(inputs.len());
    for InheritedDictionary { blocks, row_map } in inputs {
        let cursor = BlockCursor::new(Bytes::new());
        let mut scan = DictionaryScan { unread_blocks: blocks, cursor, row_map };
        if scan.advance_key()? {
            scans.push(scan);
        }
    }
    let (mut writer, mut key) = (BlockWriter::new(row_count), Vec::new());
    let mut ordinals = Vec::with_capacity(row_count);
    while let Some(min_key) = scans.iter().map(|scan| scan.cursor.get_key()).min() {
        min_key.clone_into(&mut key);
        for index in (0..scans.len()).rev() {
            let scan = &mut scans[index];
            if scan.cursor.get_key() == key {
                let add_ordinal = |ordinal: u32| ordinals.push(scan.row_map[ordinal as usize]);
                scan.cursor.get_postings().for_each(scan.row_map.len(), add_ordinal)?;
                if !scan.advance_key()? {
                    scans.swap_remove(index);
                }
            }
        }
        record_steps(4 + scans.len() + ordinals.len());
        ordinals.retain(|&ordinal| ordinal != DEAD_ORDINAL);
        if !ordinals.is_empty() {
            writer.push(&key, &mut ordinals);
            ordinals.clear();
        }
        yield_after_steps().await;
    }
    Ok(PathDictionary::from_blocks(writer.finish()))
}

impl MemoryPart {
    pub(super) async fn load_path_dictionary(
        &self,
        path: &[u8],
    ) -> Result<PathDictionary, RunError> {
        match self.find_path_dictionary(path) {
            Some(dictionary) => Ok(dictionary),
            None => self.build_path_dictionary(path).await,
        }
    }

    fn find_path_dictionary(&self, path: &[u8]) -> Option<PathDictionary> {
        match self.attribute_cache.0.lock().get(path)? {
            CachedPath::Built(dictionary) => Some(dictionary.clone()),
            CachedPath::Inherited(_) => None,
        }
    }

    #[lantern_runtime::boxed_future]
    async fn build_path_dictionary(&self, path: &[u8]) -> Result<PathDictionary, RunError> {
        let _section = ExclusiveSection::enter().await;
        let entry = self.attribute_cache.0.lock().get(path).cloned();
        let mut inputs = match entry {
            // Another future of the request may have built it meanwhile.
            Some(CachedPath::Built(dictionary)) => return Ok(dictionary),
            Some(CachedPath::Inherited(inputs)) => inputs,
            None => Vec::new(),
        };
        let row_count = self.get_rows().len();
        let mut uncovered_rows = FixedBitSet::with_capacity(row_count);
        uncovered_rows.insert_range(..);
        for &ordinal in inputs.iter().flat_map(|input| &*input.row_map) {
            if ordinal != DEAD_ORDINAL {
                uncovered_rows.remove(ordinal as usize);
            }
        }
        let ordinals = Vec::from_iter(uncovered_rows.ones().map(|ordinal| ordinal as u32));
        let mut dictionary = self.invert_path(path, &ordinals).await?;
        if !inputs.is_empty() {
            inputs
                .push(InheritedDictionary { blocks: dictionary.blocks, row_map: ordinals.into() });
            let input_bytes: usize =
                inputs.iter().flat_map(|input| &*input.blocks).map(Bytes::len).sum();
            let mut reservation = MemoryAccount::get_current().record_bytes(0);
            // The new blocks, and their copy.
            grow_reservation(&mut reservation, 2 * input_bytes)?;
            dictionary = (merge_dictionaries(&inputs, row_count).await)
                .map_err(RunError::from_memory_corruption)?;
        }
        self.attribute_cache.insert_dictionary(path, dictionary.clone());
        Ok(dictionary)
    }

    /// Returns the dictionary of the rows `ordinals`, whose postings are indexes in `ordinals`.
    async fn invert_path(&self, path: &[u8], ordinals: &[u32]) -> Result<PathDictionary, RunError> {
        let mut row_keys = Vec::with_capacity(ordinals.len());
        let (mut value_count, mut byte_count) = (0, 0usize);
        let mut reservation = MemoryAccount::get_current().record_bytes(0);
        for batch in ordinals.chunks(ROW_PREFETCH_DISTANCE) {
            let rows = batch.iter().map(|&ordinal| &self.get_rows()[ordinal as usize]);
            rows.clone().for_each(|row| prefetch(&row.attribute_cache));
            let start = row_keys.len();
            for row in rows {
                yield_after_steps().await;
                let keys = match row.get_attribute_keys()? {
                    Cow::Owned(keys) => {
                        let keys = keys.select_distinct_keys(|other| other == path);
                        byte_count += keys.get_memory_bytes();
                        grow_reservation(&mut reservation, byte_count)?;
                        Cow::Owned(keys)
                    }
                    cached_keys => cached_keys,
                };
                keys.prefetch_keys();
                row_keys.push(keys);
            }
            for keys in &row_keys[start..] {
                value_count += keys.get_values(path).count();
            }
        }
        let value_bytes = DictionaryBuilder::KEY_BYTES + ENCODED_VALUE_BYTES;
        grow_reservation(&mut reservation, byte_count + value_count * value_bytes)?;
        let mut builder = DictionaryBuilder::default();
        builder.reserve_values(value_count);
        for (ordinal, keys) in (0..).zip(&row_keys) {
            builder.add_values(keys.get_values(path).map(|value| (ordinal, value)));
            yield_after_steps().await;
        }
        Ok(PathDictionary::new(builder, ordinals.len()).await)
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use lantern_api::Position;
    use lantern_index::attribute::encode_path;

    use super::*;
    use crate::{BuildInput, PartData, Row};

    /// Returns a part with every third id from `first_id`, of which every fifth is dead.
    fn create_input(first_id: usize, row_count: usize) -> (Arc<MemoryPart>, BuildInput) {
        let create_row = |index: usize| {
            let id = first_id + 3 * index;
            let fields = match id % 7 {
                0 => "{}".to_owned(),
                _ => format!(r#"{{"tags":[{},{},"text-{id}"]}}"#, id % 2, id % 40),
            };
            Arc::new(Row::new(id.to_string(), Position(1), fields.into(), Default::default()))
        };
        let part = Arc::new(MemoryPart::new((0..row_count).map(create_row).collect(), &[], &[]));
        let mut dead_rows = FixedBitSet::with_capacity(row_count);
        dead_rows.extend((0..row_count).step_by(5));
        let (data, dead_rows) = (PartData::Memory(part.clone()), Arc::new(dead_rows));
        (part, BuildInput { data, dead_rows, dead_edges: Arc::default() })
    }

    #[test]
    fn dictionary_from_any_subset_of_the_inputs_equals_that_from_the_rows() {
        let path = encode_path("tags");
        let build_blocks = |queried_mask: usize| {
            let inputs = [(0, 600), (1, 250), (2, 3)].map(|(first_id, row_count)| {
                let (part, input) = create_input(first_id, row_count);
                if queried_mask >> first_id & 1 == 1 {
                    block_on(part.load_path_dictionary(&path)).unwrap();
                }
                input
            });
            let part = block_on(MemoryPart::merge(&inputs)).unwrap();
            assert_eq!(part.attribute_cache.0.lock().contains_key(&path), queried_mask != 0);
            block_on(part.load_path_dictionary(&path)).unwrap().blocks
        };
        let expected = build_blocks(0);
        assert!(expected.len() > 1);
        (1..8).for_each(|queried_mask| assert_eq!(build_blocks(queried_mask), expected));
    }
}
