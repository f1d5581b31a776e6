//! Ends a stream: finds its first empty slot, creates a seal there, and verifies the seal.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::try_join_all, stream::FuturesOrdered};
use lantern_threshold::Threshold;

use crate::{
    LogError, Slot, StreamId,
    format::SlotHeader,
    mutation::Mutation,
    parse_slot_key,
    store::Store,
    tail::{SealedStream, SharedResult},
};

/// The slots probed first, relative to the start. They are dense near it, because most dedicated
/// streams have short tails, and reach past the bound on a shared stream's tail.
const FIRST_PROBE_OFFSETS: [u64; 12] = [0, 1, 3, 8, 32, 128, 384, 1024, 2048, 3072, 4096, 5120];

/// The same relative to the slot before an estimated end, which is a fraction of a second old.
const ESTIMATE_PROBE_OFFSETS: [u64; 4] = [0, 4, 8, 24];

/// The most probes in a later round. Two such rounds search 1,024 slots.
const MAX_PROBE_COUNT: Threshold = Threshold::new(32, 4..=8);

/// How many slots to seal at once after a live writer has won one. A writer fills about 7 slots
/// in a round trip, or 15 at the size limit; the window doubles until it outruns the writer.
const FIRST_SEAL_WINDOW: u64 = 16;
const MAX_SEAL_WINDOW: u64 = 256;

/// Slots after a seal whose headers reveal a segment that was confirmed and later lost.
const LOSS_PROBE_OFFSETS: [u64; 2] = [1, 8];

/// The verified end of a stream.
#[derive(Clone, Copy, Debug)]
pub(crate) struct StreamEnd {
    /// The first seal with no empty slot before it.
    pub(crate) slot: Slot,
    /// When every earlier slot was known to be occupied. The writer issued no proof after it.
    pub(crate) known_time: Duration,
}

/// What header probes have shown about a stream.
struct Frontier {
    /// The writer has confirmed every earlier slot.
    first_unconfirmed_slot: Slot,
    /// The slot after the last segment that was seen.
    next_slot: Slot,
    /// The slots with an intact segment header.
    occupied_slots: BTreeSet<Slot>,
}

impl Frontier {
    fn new(start: Slot) -> Self {
        Self { first_unconfirmed_slot: start, next_slot: start, occupied_slots: BTreeSet::new() }
    }

    /// Reads the headers of `slots`. A damaged one counts as a segment with no hint, so that the
    /// search goes on beyond it; whoever needs its content reports it.
    async fn probe_slots(
        &mut self,
        store: &Store,
        id: StreamId,
        slots: &[Slot],
    ) -> Result<(), LogError> {
        let reads = slots.iter().map(|slot| async move {
            match store.read_header(id, *slot).await {
                Ok(Some(SlotHeader::Segment { first_unconfirmed_slot, .. })) => {
                    Ok(Some(Some(first_unconfirmed_slot)))
                }
                Err(LogError::Corruption { .. }) => Ok(Some(None)),
                result => result.map(|_| None),
            }
        });
        for (slot, hint) in slots.iter().zip(try_join_all(reads).await?) {
            if let Some(hint) = hint {
                self.first_unconfirmed_slot =
                    self.first_unconfirmed_slot.max(hint.unwrap_or_default());
                self.occupied_slots.extend(hint.map(|_| *slot));
                self.next_slot = self.next_slot.max(*slot + 1);
            }
        }
        Ok(())
    }

    /// Searches for the newest segments from `start` on, beginning near `estimated_end`.
    /// Holes can make it stop early, which costs the sealer time but not safety.
    async fn locate(
        store: &Store,
        id: StreamId,
        start: Slot,
        estimated_end: Slot,
    ) -> Result<Self, LogError> {
        let mut frontier = Self::new(start);
        let mut slots = match estimated_end > start {
            true => {
                ESTIMATE_PROBE_OFFSETS.map(|offset| Slot(estimated_end.0 - 1) + offset).to_vec()
            }
            false => FIRST_PROBE_OFFSETS.map(|offset| start + offset).to_vec(),
        };
        let mut limit = None;
        while !slots.is_empty() {
            frontier.probe_slots(store, id, &slots).await?;
            let next_slot = frontier.next_slot;
            limit = slots.iter().copied().find(|slot| *slot >= next_slot).or(limit);
            slots = match limit {
                Some(limit) => {
                    let slot_count = (limit.0 - next_slot.0) as usize;
                    let stride =
                        slot_count.div_ceil(MAX_PROBE_COUNT.get_limit_for(slot_count)).max(1);
                    next_slot.iterate_until(limit).step_by(stride).collect()
                }
                None => (0..MAX_PROBE_COUNT.get_value() as u64)
                    .map(|index| next_slot + (index << 10))
                    .collect(),
            };
        }
        Ok(frontier)
    }
}

impl SealedStream {
    /// Starts [`Self::seal`] in the background, unless it has started or succeeded before.
    pub(crate) fn start_sealing(self: &Arc<Self>, first_slot: Slot) {
        drop(self.get_sealing(first_slot));
    }

    /// Returns the end of the stream, sealing it if necessary. `first_slot` is not after the
    /// writer's first unconfirmed slot; every such start leads to the same end.
    pub(crate) async fn seal(self: &Arc<Self>, first_slot: Slot) -> Result<StreamEnd, LogError> {
        self.get_sealing(first_slot).await
    }

    /// Like [`Self::seal`], but passes a damaged header or trim. The result fences the writer, but
    /// need not be the end that a recovery would find after a repair, so nothing is replayed to it.
    pub(crate) async fn seal_despite_damage(
        self: &Arc<Self>,
        first_slot: Slot,
    ) -> Result<StreamEnd, LogError> {
        match self.seal(first_slot).await {
            Err(LogError::Corruption { .. }) => self.find_verified_end(first_slot, true).await,
            result => result,
        }
    }

    /// Returns the trim. If that is damaged and `passes_damage` is set, a listing stands in for it.
    async fn find_search_start(&self, passes_damage: bool) -> Result<Slot, LogError> {
        match self.read_trim().await {
            Err(LogError::Corruption { .. }) if passes_damage => {
                let keys = self.store.list_keys(&self.id.get_prefix()).await?;
                let slots: Vec<Slot> = keys.iter().filter_map(|key| parse_slot_key(key)).collect();
                let mut frontier = Frontier::new(slots.first().copied().unwrap_or_default());
                frontier.probe_slots(&self.store, self.id, &slots).await?;
                Ok(frontier.first_unconfirmed_slot)
            }
            result => result,
        }
    }

    fn get_sealing(self: &Arc<Self>, first_slot: Slot) -> SharedResult<StreamEnd> {
        let start_task = || {
            let stream = self.clone();
            let task = self.runtime.spawn(async move {
                let result = stream.find_verified_end(first_slot, false).await;
                if result.is_err() {
                    stream.end.lock().take();
                }
                result
            });
            task.boxed().shared()
        };
        self.end.lock().get_or_insert_with(start_task).clone()
    }

    async fn find_verified_end(
        self: &Arc<Self>,
        first_slot: Slot,
        passes_damage: bool,
    ) -> Result<StreamEnd, LogError> {
        let mut start = first_slot.max(self.find_search_start(passes_damage).await?);
        loop {
            let estimated_end = *self.estimated_end.lock();
            let frontier = Frontier::locate(&self.store, self.id, start, estimated_end).await?;
            let slot = self.find_first_seal(frontier, passes_damage).await?;
            let end = StreamEnd { slot, known_time: self.runtime.now() };
            if Mutation::DeleteAfterUnverifiedSeal.is_active() {
                self.store.delete_slots(self.id, slot + 1..slot + MAX_SEAL_WINDOW).await?;
            }
            if Mutation::SkipVerify.is_active() {
                return Ok(end);
            }
            let mut beyond = Frontier::new(slot);
            let later_slots = LOSS_PROBE_OFFSETS.map(|offset| slot + offset);
            let (trim, ()) = futures::try_join!(
                self.find_search_start(passes_damage),
                beyond.probe_slots(&self.store, self.id, &later_slots)
            )?;
            // Either shows that this slot once held a segment, so the seal there fences nobody.
            start = trim.max(beyond.first_unconfirmed_slot);
            if start == slot {
                return Ok(end);
            }
        }
    }

    /// Occupies every slot from the frontier on, until one of them holds a seal.
    async fn find_first_seal(
        &self,
        frontier: Frontier,
        passes_damage: bool,
    ) -> Result<Slot, LogError> {
        let Frontier { first_unconfirmed_slot, next_slot, occupied_slots } = frontier;
        let mut slots = first_unconfirmed_slot..next_slot + 1;
        let mut window = FIRST_SEAL_WINDOW;
        loop {
            let mut headers: FuturesOrdered<_> = (slots.start.iterate_until(slots.end))
                .filter(|slot| !occupied_slots.contains(slot))
                .map(|slot| async move {
                    let is_likely_occupied = slot < next_slot;
                    (slot, self.store.occupy_slot(self.id, slot, is_likely_occupied).await)
                })
                .collect();
            while let Some((slot, header)) = headers.next().await {
                match header {
                    Ok(SlotHeader::Seal) => return Ok(slot),
                    Ok(SlotHeader::Segment { .. }) => {}
                    Err(LogError::Corruption { .. }) if passes_damage => {}
                    Err(error) => return Err(error),
                }
            }
            slots = slots.end..slots.end + window;
            window = (window * 2).min(MAX_SEAL_WINDOW);
        }
    }
}
