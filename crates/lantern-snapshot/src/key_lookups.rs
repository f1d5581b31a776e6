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
    pub(crate) all_ids: LookupTotals,
    /// Covers the ids of bulk patches, which a provisional apply looks up too.
    pub(crate) patched_ids: LookupTotals,
}

/// Selects the apply whose downloads [`Snapshot::estimate_key_download_bytes`] estimates.
#[derive(Clone, Copy, Debug)]
pub enum ReplayKind {
    Exact,
    Provisional,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LookupTotals {
    id_count: u64,
    id_bytes: u64,
    /// The download of the key blocks in which live rows were found.
    block_bytes: u64,
}

impl LookupTotals {
    /// `matches` has (id index, ordinal) pairs for each of `parts`, in which `ids` start at `first_index`.
    /// Call before those rows are marked dead, so that a row is counted once.
    pub fn add_lookups<'a>(
        &mut self,
        ids: impl Iterator<Item = &'a str>,
        parts: &[Part],
        matches: &[Vec<(usize, u32)>],
        first_index: usize,
    ) {
        for id in ids {
            self.id_count += 1;
            self.id_bytes += id.len() as u64;
        }
        let stored_parts =
            parts.iter().zip(matches).filter(|(part, _)| part.get_kind() == PartKind::Stored);
        for (part, matches) in stored_parts {
            let live_matches = matches.iter().filter(|(index, ordinal)| {
                *index >= first_index && !part.dead_rows.contains(*ordinal as usize)
            });
            let mut ordinals = Vec::from_iter(live_matches.map(|(_, ordinal)| *ordinal));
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

    /// Returns the bytes of key blocks and filters that a replay of `kind` reads for the lookups since
    /// `start`, and at most for `unapplied_id_count` more.
    pub fn estimate_key_download_bytes(
        &self,
        kind: ReplayKind,
        start: KeyLookups,
        unapplied_id_count: u64,
    ) -> u64 {
        let (mut row_count, mut run_bytes) = (0, 0);
        for part in self.0.parts.iterate_metadata() {
            if part.get_kind() == PartKind::Stored {
                row_count += u64::from(part.get_summary().row_count);
                run_bytes += part.get_summary().byte_count;
            }
        }
        let [start, end] = [start, self.0.key_lookups].map(|lookups| match kind {
            ReplayKind::Exact => lookups.all_ids,
            ReplayKind::Provisional => lookups.patched_ids,
        });
        let id_count = end.id_count.saturating_sub(start.id_count);
        let block_count = unapplied_id_count + id_count / IDS_PER_FALSE_POSITIVE;
        let block_bytes =
            end.block_bytes.saturating_sub(start.block_bytes) + block_count * BLOCK_DOWNLOAD_BYTES;
        let table_bytes = match self.0.key_lookups.all_ids {
            LookupTotals { id_count: 0, .. } => run_bytes,
            totals => row_count * totals.get_mean_key_bytes(),
        };
        let filter_bytes = (id_count + unapplied_id_count) * BLOCK_DOWNLOAD_BYTES;
        let filter_bytes = filter_bytes.min(row_count * FILTER_BITS_PER_ROW / 8);
        (block_bytes.min(table_bytes) + filter_bytes).min(run_bytes)
    }
}
