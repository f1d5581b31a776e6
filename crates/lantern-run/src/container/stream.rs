//! Sequential reads of many blocks with bounded memory.

use std::collections::VecDeque;

use bytes::Bytes;
use lantern_cache::ReadOptions;
use lantern_threshold::Threshold;

use super::{BlockAddress, Run};
use crate::RunError;

/// Large enough that the latency of a bucket read does not dominate a cold merge.
const WINDOW_BYTES: Threshold = Threshold::new(4 << 20, 64..=2048);

/// Yields the payloads of a list of blocks in order, reading a window of them at a time.
pub struct BlockStream {
    run: Run,
    options: ReadOptions,
    unread: std::vec::IntoIter<BlockAddress>,
    window: VecDeque<Bytes>,
}

impl BlockStream {
    pub fn new(run: &Run, addresses: Vec<BlockAddress>, options: ReadOptions) -> Self {
        Self { run: run.clone(), options, unread: addresses.into_iter(), window: VecDeque::new() }
    }

    /// Returns the next payload, or `None` after the last.
    pub async fn read_next(&mut self) -> Result<Option<Bytes>, RunError> {
        if self.window.is_empty() {
            let unread_bytes =
                self.unread.as_slice().iter().map(|address| address.length as usize).sum();
            let window_bytes = WINDOW_BYTES.get_limit_for(unread_bytes) as u64;
            let count = count_blocks_within(self.unread.as_slice(), window_bytes);
            let addresses = &self.unread.as_slice()[..count];
            self.window = self.run.read_blocks(addresses, self.options).await?.into();
            self.unread.by_ref().take(count).for_each(drop);
        }
        Ok(self.window.pop_front())
    }
}

/// Returns how many leading `addresses` start within `max_bytes`.
pub(crate) fn count_blocks_within(addresses: &[BlockAddress], max_bytes: u64) -> usize {
    let mut byte_count = 0;
    let is_within = |address: &&BlockAddress| {
        let has_room = byte_count < max_bytes;
        byte_count += u64::from(address.length);
        has_room
    };
    addresses.iter().take_while(is_within).count()
}
