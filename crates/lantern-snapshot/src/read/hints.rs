//! Caches, for the entries of long adjacency lists, where each neighbor's row was last found.
//!
//! A hint says that a part holds an id at an ordinal, which never changes. If that part is in a
//! snapshot and the row is not dead there, it is the id's only live row. So a hint needs no
//! invalidation, and snapshots of any position share it.

use std::sync::OnceLock;

use bytes::Bytes;
use lantern_cache::Cache;
use lantern_run::Direction;
use lantern_threshold::Threshold;

use crate::{Part, PartId};

const HINTS_PER_PAGE: Threshold = Threshold::new(512, 2..=16);
/// The edge number as a `u32`, then the part id and the row ordinal in one `u64`.
const HINT_BYTES: usize = 12;
const ORDINAL_BITS: u32 = 26;
const UNKNOWN_EDGE_NUMBER: u32 = u32::MAX;
const NO_ROW: u64 = u64::MAX;
/// Fewer hints are not worth a new page, so the short lists of ordinary nodes take no memory.
const MIN_NEW_PAGE_HINTS: Threshold = Threshold::new(32, 1..=2);

#[derive(Clone, Copy)]
pub(super) struct Hint {
    pub edge_number: u32,
    pub row: Option<(PartId, u32)>,
}

impl Hint {
    fn encode(self) -> [u8; HINT_BYTES] {
        let fits = |(part_id, ordinal): &(PartId, u32)| {
            ordinal >> ORDINAL_BITS == 0 && part_id.0.leading_zeros() >= ORDINAL_BITS
        };
        let row = (self.row.filter(fits))
            .map_or(NO_ROW, |(part_id, ordinal)| part_id.0 << ORDINAL_BITS | u64::from(ordinal));
        let mut bytes = [0; HINT_BYTES];
        bytes[..4].copy_from_slice(&self.edge_number.to_le_bytes());
        bytes[4..].copy_from_slice(&row.to_le_bytes());
        bytes
    }

    #[inline]
    fn decode(bytes: &[u8; HINT_BYTES]) -> Option<Self> {
        let edge_number = u32::from_le_bytes(*bytes.first_chunk()?);
        let row = u64::from_le_bytes(*bytes.last_chunk()?);
        let location = (PartId(row >> ORDINAL_BITS), row as u32 & ((1 << ORDINAL_BITS) - 1));
        let hint = Self { edge_number, row: (row != NO_ROW).then_some(location) };
        (edge_number != UNKNOWN_EDGE_NUMBER).then_some(hint)
    }
}

/// The hints of one edge table, by entry ordinal. Their pages are in the memory cache.
pub(super) struct HintTable<'a> {
    cache: &'a Cache,
    /// It is created with the first page.
    namespace: &'a OnceLock<u64>,
    /// The index and content of the page that was read last; empty if it is not cached.
    current_page: (u32, Bytes),
    page_length: u32,
}

impl<'a> HintTable<'a> {
    pub fn open(cache: &'a Cache, part: &'a Part, direction: Direction) -> Self {
        let namespace = &part.shared.hint_namespaces[direction as usize];
        let edge_count = part.data.get_summary().edge_count as usize;
        let page_length = HINTS_PER_PAGE.get_limit_for(edge_count) as u32;
        Self { cache, namespace, page_length, current_page: (u32::MAX, Bytes::new()) }
    }

    fn find_page(&self, page_index: u32) -> Option<Bytes> {
        self.cache.get_derived_block(*self.namespace.get()?, page_index)
    }

    #[inline]
    pub fn get_hint(&mut self, ordinal: u32) -> Option<Hint> {
        let page_index = ordinal / self.page_length;
        if self.current_page.0 != page_index {
            self.current_page = (page_index, self.find_page(page_index).unwrap_or_default());
        }
        let (hints, _) = self.current_page.1.as_chunks();
        Hint::decode(hints.get((ordinal % self.page_length) as usize)?)
    }

    /// Stores (entry ordinal, hint) pairs. Of concurrent updates of one page, one is kept.
    pub fn store_hints(&mut self, hints: &[(u32, Hint)]) {
        for hints in
            hints.chunk_by(|left, right| left.0 / self.page_length == right.0 / self.page_length)
        {
            let page_index = hints[0].0 / self.page_length;
            let mut page = match self.find_page(page_index) {
                Some(page) => page.to_vec(),
                None if !MIN_NEW_PAGE_HINTS.is_reached_by(hints.len()) => continue,
                None => vec![u8::MAX; self.page_length as usize * HINT_BYTES],
            };
            for (ordinal, hint) in hints {
                page.as_chunks_mut().0[(ordinal % self.page_length) as usize] = hint.encode();
            }
            let namespace = *self.namespace.get_or_init(|| self.cache.create_derived_namespace());
            self.cache.insert_derived_block(namespace, page_index, page.into());
        }
    }
}
