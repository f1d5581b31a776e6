//! The key table: row ids by ordinal, without values.
//!
//! It repeats the ids of the row table so that resolving overwritten rows reads about 10 bytes
//! for each row instead of the whole row.

use compact_str::CompactString;
use lantern_cache::ReadOptions;
use lantern_index::bloom::hash_key;
use lantern_index::codec::decode_utf8;

use crate::table::{Probe, TableMerger, TableScan, TableWriter};
use crate::{BuildInput, DEAD_ORDINAL, FilterUse, PartData, RowSource, RunError, SectionId};

/// Row ids prepared for lookups in several parts.
pub struct IdBatch<'a>(Vec<Probe<'a>>);

impl<'a> IdBatch<'a> {
    pub fn new(ids: impl IntoIterator<Item = &'a str>) -> Self {
        let create_probe = |id: &'a str| Probe {
            key: id.as_bytes(),
            is_prefix: false,
            hash: hash_key(id.as_bytes()),
        };
        Self(ids.into_iter().map(create_probe).collect())
    }

    pub fn get_id(&self, index: usize) -> &'a str {
        std::str::from_utf8(self.0[index].key).expect("the key is the bytes of a string")
    }
}

impl PartData {
    /// Returns false only if [`Self::find_ordinals`] would find nothing. It reads nothing.
    #[inline]
    pub fn may_contain_ids(&self, ids: &IdBatch<'_>) -> bool {
        self.may_contain_hashes(SectionId::Keys, ids.0.iter().map(|probe| probe.hash))
    }

    /// Returns (index in `ids`, ordinal) for each id that this part holds, dead or live.
    pub async fn find_ordinals(
        &self,
        ids: &IdBatch<'_>,
        filter_use: FilterUse,
        options: ReadOptions,
    ) -> Result<Vec<(usize, u32)>, RunError> {
        match self {
            Self::Memory(part) => (part.get_table(SectionId::Keys).find_keys(&ids.0))
                .map_err(RunError::from_memory_corruption),
            Self::Run(_) => self.find_run_ordinals(ids, filter_use, options).await,
        }
    }

    #[lantern_runtime::boxed_future]
    async fn find_run_ordinals(
        &self,
        ids: &IdBatch<'_>,
        filter_use: FilterUse,
        options: ReadOptions,
    ) -> Result<Vec<(usize, u32)>, RunError> {
        let mut matches = Vec::new();
        if !ids.0.is_empty() {
            let table = self.open_table(SectionId::Keys, options).await?;
            table
                .visit_matches(&ids.0, filter_use, |index, entry| {
                    matches.push((index, entry.ordinal));
                    Ok(())
                })
                .await?;
        }
        Ok(matches)
    }

    /// Returns the first ordinal whose id is at least `id`, or the row count.
    pub async fn find_lower_bound(&self, id: &[u8], options: ReadOptions) -> Result<u32, RunError> {
        let table = self.open_table(SectionId::Keys, options).await?;
        let scan = TableScan::start_at(table, id, &[]).await?;
        Ok(scan.get_entry().map_or(self.get_summary().row_count, |entry| entry.ordinal))
    }

    /// Returns the id of each row in `ordinals`, which may be in any order.
    #[lantern_runtime::boxed_future]
    pub async fn get_ids(
        &self,
        ordinals: &[u32],
        options: ReadOptions,
    ) -> Result<Vec<CompactString>, RunError> {
        let mut ids = vec![CompactString::default(); ordinals.len()];
        if !ordinals.is_empty() {
            let table = self.open_table(SectionId::Keys, options).await?;
            table
                .visit_ordinals(ordinals, |index, entry| {
                    ids[index] = decode_utf8(entry.key)?.into();
                    Ok(())
                })
                .await?;
        }
        Ok(ids)
    }
}

/// Writes the ids of the live rows of `inputs`, which fixes the new ordinals. Returns the ordinal
/// map of each input and the source of each new row.
pub(crate) async fn merge_keys(
    inputs: &[BuildInput],
    table: &mut TableWriter<'_>,
    options: ReadOptions,
) -> Result<(Vec<Vec<u32>>, Vec<RowSource>), RunError> {
    let mut merger = TableMerger::open(inputs, SectionId::Keys, options).await?;
    let mut maps = vec![Vec::new(); inputs.len()];
    let mut sources = Vec::new();
    while let Some((input_index, entry)) = merger.get_entry() {
        maps[input_index].push(if inputs[input_index].dead_rows.contains(entry.ordinal as usize) {
            DEAD_ORDINAL
        } else {
            sources.push(RowSource { input_index: input_index as u32, ordinal: entry.ordinal });
            table.add_entry(entry.key, &[]).await?
        });
        merger.advance().await?;
    }
    Ok((maps, sources))
}
