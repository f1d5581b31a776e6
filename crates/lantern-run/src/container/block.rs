//! Addresses of blocks.

use lantern_index::codec::{DecodeError, Reader, write_varint};
use serde::{Deserialize, Serialize};

/// The size of the checksum that follows each block's payload.
pub const BLOCK_OVERHEAD_BYTES: u32 = lantern_cache::BLOCK_TRAILER_SIZE as u32;

/// Where a block is in its run. Blocks written one after another have no gap between them, so the
/// addresses of equally sized blocks can be computed instead of stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlockAddress {
    pub offset: u64,
    /// The size of the payload plus [`BLOCK_OVERHEAD_BYTES`].
    pub length: u32,
}

impl BlockAddress {
    /// Returns the offset of the block that was written next.
    pub fn get_end(&self) -> u64 {
        self.offset.saturating_add(self.length.into())
    }

    /// Returns the range that `blocks` cover, if there are any and each follows the one before it.
    pub fn join_adjacent(mut blocks: impl Iterator<Item = Self>) -> Option<Self> {
        let first = blocks.next()?;
        blocks.try_fold(first, |span, block| {
            let length = span.length.checked_add(block.length)?;
            (span.get_end() == block.offset).then_some(Self { length, ..span })
        })
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        write_varint(output, self.offset);
        write_varint(output, self.length.into());
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { offset: reader.read_varint()?, length: reader.read_varint_u32()? })
    }
}

/// Block addresses in the order of writing, with a delta encoding of about 3 bytes each.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BlockList(pub Vec<BlockAddress>);

impl BlockList {
    pub fn encode(&self, output: &mut Vec<u8>) {
        write_varint(output, self.0.len() as u64);
        let mut previous_end = 0;
        for address in &self.0 {
            let offset = address.offset.wrapping_sub(previous_end);
            BlockAddress { offset, ..*address }.encode(output);
            previous_end = address.get_end();
        }
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let count = reader.read_count()?;
        let mut addresses = Vec::with_capacity(count);
        let mut previous_end = 0;
        for _ in 0..count {
            let mut address = BlockAddress::decode(reader)?;
            address.offset = address.offset.wrapping_add(previous_end);
            previous_end = address.get_end();
            addresses.push(address);
        }
        Ok(Self(addresses))
    }
}

impl std::ops::Deref for BlockList {
    type Target = [BlockAddress];

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}
