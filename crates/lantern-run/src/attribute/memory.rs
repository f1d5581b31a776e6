//! Dictionaries of single paths, built in memory for parts that have no stored one.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use lantern_index::attribute::{Block, DictionaryBuilder};
use lantern_index::prefetch::{ROW_PREFETCH_DISTANCE, prefetch};
use lantern_threshold::Threshold;
use parking_lot::Mutex;

use super::Directory;
use crate::{MemoryPart, RunError};

/// Bounds the memory that queries on ever new paths can add to a part.
pub(super) const MAX_CACHED_PATHS: Threshold = Threshold::new(16, 1..=3);

/// The dictionary of one path. Its keys are bare values.
#[derive(Clone)]
pub(super) struct PathDictionary {
    pub directory: Arc<Directory>,
    pub blocks: Arc<[Bytes]>,
}

impl PathDictionary {
    pub fn new(builder: DictionaryBuilder, row_count: usize) -> Self {
        Self::from_blocks(builder.finish(row_count))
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

/// The dictionaries of the encoded paths that queries have used in one memory part. Building one
/// follows a pointer to every row, which is most of the cost of a scan, and happens once.
#[derive(Clone, Default)]
pub(crate) struct PartCache(Arc<Mutex<BTreeMap<Vec<u8>, PathDictionary>>>);

impl MemoryPart {
    pub(super) fn get_path_dictionary(&self, path: &[u8]) -> Result<PathDictionary, RunError> {
        let cache = &self.attribute_cache.0;
        if let Some(dictionary) = cache.lock().get(path) {
            return Ok(dictionary.clone());
        }
        let mut row_keys = Vec::with_capacity(self.get_rows().len());
        for rows in self.get_rows().chunks(ROW_PREFETCH_DISTANCE) {
            rows.iter().for_each(|row| prefetch(&row.attribute_cache));
            for row in rows {
                let keys = match row.get_attribute_keys()? {
                    Cow::Owned(keys) => {
                        Cow::Owned(keys.select_distinct_keys(|other| other == path))
                    }
                    cached_keys => cached_keys,
                };
                keys.prefetch_keys();
                row_keys.push(keys);
            }
        }
        let mut builder = DictionaryBuilder::default();
        builder.add_values(
            (0..).zip(&row_keys).flat_map(|(ordinal, keys)| {
                keys.get_values(path).map(move |value| (ordinal, value))
            }),
        );
        let dictionary = PathDictionary::new(builder, self.get_rows().len());
        let mut cache = cache.lock();
        if !MAX_CACHED_PATHS.is_reached_by(cache.len()) {
            cache.insert(path.to_vec(), dictionary.clone());
        }
        Ok(dictionary)
    }
}
