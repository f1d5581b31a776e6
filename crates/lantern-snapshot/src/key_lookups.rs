//! Estimates what the lookups of written ids would download on an empty cache.

use crate::{Part, PartKind, Snapshot};

/// A block's page, and the mean of the gaps that are read along with it at the worst density.
const BLOCK_DOWNLOAD_BYTES: u64 = 64 << 10;
/// A Bloom filter passes at most one in this many absent ids.
const IDS_PER_FALSE_POSITIVE: u64 = 128;
const FILTER_BITS_PER_ROW: u64 = 12;
/// The lengths that precede an id in a key table.
const KEY_OVERHEAD_BYTES: u64 = 3;

/// Totals of the lookups that have led to a snapshot since its lineage was opened.
#[derive(Clone, Copy, Debug, Default)]
pub struct KeyLookups {
    id_count: u64,
    id_bytes: u64,
    /// The download of the key blocks in which live rows were found.
    block_bytes: u64,
}

impl KeyLookups {
    pub(crate) fn add_id(&mut self, id: &str) {
        self.id_count += 1;
        self.id_bytes += id.len() as u64;
    }

    /// Call before the rows at `ordinals` are marked dead, so that a row is counted once.
    pub(crate) fn add_matches(&mut self, part: &Part, ordinals: impl Iterator<Item = u32>) {
        if part.get_kind() == PartKind::Stored {
            let is_live = |ordinal: &u32| !part.dead_rows.contains(*ordinal as usize);
            let mut ordinals = Vec::from_iter(ordinals.filter(is_live));
            ordinals.sort_unstable();
            let key_bytes = self.get_mean_key_bytes();
            let gaps = ordinals.array_windows().map(|[left, right]| u64::from(right - left));
            self.block_bytes += ordinals.first().map_or(0, |_| BLOCK_DOWNLOAD_BYTES)
                + gaps.map(|gap| BLOCK_DOWNLOAD_BYTES.min(gap * key_bytes)).sum::<u64>();
        }
    }

    fn get_mean_key_bytes(&self) -> u64 {
        self.id_bytes / self.id_count.max(1) + KEY_OVERHEAD_BYTES
    }
}

impl Snapshot {
    pub fn get_key_lookups(&self) -> KeyLookups {
        self.0.key_lookups
    }

    /// Returns the bytes of key blocks and filters that a replay reads for the lookups since `start`,
    /// and at most for `unapplied_id_count` more.
    pub fn estimate_key_download_bytes(&self, start: KeyLookups, unapplied_id_count: u64) -> u64 {
        let (mut row_count, mut run_bytes) = (0, 0);
        for part in self.0.parts.iterate_metadata() {
            if part.get_kind() == PartKind::Stored {
                row_count += u64::from(part.get_summary().row_count);
                run_bytes += part.get_summary().byte_count;
            }
        }
        let end = self.0.key_lookups;
        let id_count = end.id_count.saturating_sub(start.id_count);
        let block_count = unapplied_id_count + id_count / IDS_PER_FALSE_POSITIVE;
        let block_bytes =
            end.block_bytes.saturating_sub(start.block_bytes) + block_count * BLOCK_DOWNLOAD_BYTES;
        let table_bytes = match end.id_count {
            0 => run_bytes,
            _ => row_count * end.get_mean_key_bytes(),
        };
        let filter_bytes = (id_count + unapplied_id_count) * BLOCK_DOWNLOAD_BYTES;
        let filter_bytes = filter_bytes.min(row_count * FILTER_BITS_PER_ROW / 8);
        (block_bytes.min(table_bytes) + filter_bytes).min(run_bytes)
    }
}
