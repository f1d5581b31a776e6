//! Reads the blocks that a section keeps in a [`ResidentTable`] instead of in the block cache.

use bytes::Bytes;
use lantern_cache::{ReadOptions, ResidentTable};

use super::{BlockAddress, Run};
use crate::RunError;

impl Run {
    /// Returns the verified payloads of `blocks`, each of which is a slot index of `table` and an
    /// address, after at most one round trip. With [`ReadOptions::retain_in_memory`], the blocks that
    /// were not in `table` enter it.
    pub async fn read_resident_blocks(
        &self,
        table: &ResidentTable<Bytes>,
        blocks: &[(usize, BlockAddress)],
        options: ReadOptions,
    ) -> Result<Vec<Bytes>, RunError> {
        let (mut payloads, mut missing_indexes) = (Vec::with_capacity(blocks.len()), Vec::new());
        {
            let slots = table.read();
            for (index, &(slot_index, _)) in blocks.iter().enumerate() {
                payloads.push(slots.get(slot_index).cloned().unwrap_or_else(|| {
                    missing_indexes.push(index);
                    Bytes::new()
                }));
            }
        }
        if missing_indexes.is_empty() {
            return Ok(payloads);
        }
        let addresses = Vec::from_iter(missing_indexes.iter().map(|&index| blocks[index].1));
        let loaded = Box::pin(self.load_blocks(&addresses, options)).await?;
        for (index, payload) in missing_indexes.into_iter().zip(loaded) {
            payloads[index] = match options.retain_in_memory {
                true => self.insert_resident_block(table, blocks[index].0, payload),
                false => payload,
            };
        }
        Ok(payloads)
    }

    /// Inserts the `payload` of one of this run's blocks into `table`, and returns the inserted copy. A block that
    /// is rarely read stays only on disk.
    pub(crate) fn insert_resident_block(
        &self,
        table: &ResidentTable<Bytes>,
        slot_index: usize,
        mut payload: Bytes,
    ) -> Bytes {
        if !self.is_in_memory()
            && self.get_cache().accepts_disk_writes()
            && !table.record_miss(slot_index)
        {
            return payload;
        }
        // A frozen run owns its bytes. Any other slice would keep an uncharged buffer alive.
        let byte_count = if self.is_in_memory() { 0 } else { payload.len() };
        if !self.is_in_memory() && !payload.is_unique() {
            payload = Bytes::copy_from_slice(&payload);
        }
        table.insert(self.get_cache(), slot_index, payload.clone(), byte_count);
        payload
    }
}
