//! Dictionaries of single paths, built in memory for parts that have no stored one.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use lantern_index::attribute::{Block, DictionaryBuilder};
use lantern_index::prefetch::{ROW_PREFETCH_DISTANCE, prefetch};
use lantern_scheduler::{ExclusiveSection, MemoryAccount, Reservation, yield_after_steps};
use lantern_threshold::Threshold;
use parking_lot::Mutex;

use super::Directory;
use crate::{MemoryPart, RunError};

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

/// The dictionaries of the encoded paths that queries have used in one memory part. Building one
/// follows a pointer to every row, which is most of the cost of a scan, and happens once.
#[derive(Clone, Default)]
pub(crate) struct PartCache(Arc<Mutex<BTreeMap<Vec<u8>, PathDictionary>>>);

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
        self.attribute_cache.0.lock().get(path).cloned()
    }

    #[lantern_runtime::boxed_future]
    async fn build_path_dictionary(&self, path: &[u8]) -> Result<PathDictionary, RunError> {
        let _section = ExclusiveSection::enter().await;
        // Another future of the request may have built it meanwhile.
        if let Some(dictionary) = self.find_path_dictionary(path) {
            return Ok(dictionary);
        }
        let mut row_keys = Vec::with_capacity(self.get_rows().len());
        let (mut value_count, mut byte_count) = (0, 0usize);
        let mut reservation = MemoryAccount::get_current().record_bytes(0);
        for rows in self.get_rows().chunks(ROW_PREFETCH_DISTANCE) {
            rows.iter().for_each(|row| prefetch(&row.attribute_cache));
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
        let dictionary = PathDictionary::new(builder, self.get_rows().len()).await;
        let mut cache = self.attribute_cache.0.lock();
        if !MAX_CACHED_PATHS.is_reached_by(cache.len()) {
            cache.insert(path.to_vec(), dictionary.clone());
        }
        Ok(dictionary)
    }
}
