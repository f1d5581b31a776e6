//! What stored objects prove about the length of a stream.
//!
//! An empty slot was never written, has been collected, or has been lost. It is not the end if a later
//! segment repeats its section, or if the trim, a manifest, a later header, a pack or a listed
//! key shows that its section was once stored. A listing only adds evidence: even a stale one names no
//! object that never existed, so it cannot make an intact stream look damaged.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use lantern_bucket::{ListRequest, Priority};
use lantern_threshold::Threshold;

use crate::{
    LogError, Slot, StreamId,
    format::{HEADER_BYTES, PACK_HEADER_BYTES, PackIndex, SlotHeader},
    mutation::Mutation,
    parse_pack_key, parse_slot_key,
    policy::MAX_PIPELINE_DEPTH,
    store::Store,
};

/// The slots probed first, relative to the start. They are dense near it, because most dedicated
/// streams have short tails. If the last one is occupied, the next round probes further slots.
const FIRST_PROBE_OFFSETS: [u64; 12] = [0, 1, 3, 8, 32, 128, 384, 1024, 2048, 3072, 4096, 5120];

/// The same relative to the slot before an estimated end. One from a probe is a fraction of a second
/// old, and one from the end record up to 2 s.
const ESTIMATE_PROBE_OFFSETS: [u64; 5] = [0, 8, 16, 48, 176];

/// The most probes in a later round while the bucket's reads are scarcer than its round trips.
const MAX_THROTTLED_PROBE_COUNT: usize = 4;

/// The most probes in a later round. Two such rounds search 1,024 slots.
const MAX_PROBE_COUNT: Threshold = Threshold::new(32, 4..=8);

/// This many slots after a possible end of a shared stream are all probed. A longer gap contains the
/// end of a pack, which is probed too.
const DENSE_END_PROBE_COUNT: u64 = 24;

/// Further slots that are probed. A dedicated stream gets only these: a failed node leaves one for
/// each tenant, so dense probes would exhaust the bucket's limit on reads.
const SPARSE_END_PROBE_OFFSETS: [u64; 7] = [1, 2, 4, 8, 16, 32, 64];

/// The listed objects of one stream, each kind in ascending order.
#[derive(Default)]
pub(crate) struct StreamListing {
    pub(crate) segments: Vec<Slot>,
    /// The slots whose objects are too short for a segment.
    pub(crate) seals: Vec<Slot>,
    /// The end slots of the packs.
    pub(crate) packs: Vec<Slot>,
    pub(crate) has_trim: bool,
}

impl StreamListing {
    /// Lists the slots of `id` from `first_slot` on, all its packs and its trim.
    pub(crate) async fn list_objects(
        store: &Store,
        id: StreamId,
        first_slot: Slot,
        priority: Priority,
    ) -> Result<Self, LogError> {
        let start_after = first_slot.0.checked_sub(1).map(|slot| id.get_slot_key(Slot(slot)));
        let mut request = ListRequest { start_after, ..ListRequest::new(id.get_prefix()) };
        let mut listing = Self::default();
        loop {
            let page = store.bucket.list_page(&request, priority).await?;
            for object in page.objects {
                let is_segment = object.size > HEADER_BYTES as u64;
                let slots = if is_segment { &mut listing.segments } else { &mut listing.seals };
                slots.extend(parse_slot_key(&object.key));
                listing.packs.extend(parse_pack_key(&object.key));
                listing.has_trim |= object.key == id.get_trim_key();
            }
            request.page_token = page.next_page_token;
            if request.page_token.is_none() {
                return Ok(listing);
            }
        }
    }
}

/// What a search assumes about a slot whose key the store never answers for. It may be either.
#[derive(Clone, Copy, PartialEq)]
enum UnreadableSlot {
    Occupied,
    Empty,
}

/// What has been learned about the slots of a stream.
pub(crate) struct Frontier<'a> {
    store: &'a Store,
    id: StreamId,
    /// The section of every earlier slot has been stored, so the stream does not end before this one.
    pub(crate) min_end: Slot,
    /// The slot after the last segment that was seen, and at least `min_end`.
    pub(crate) next_slot: Slot,
    /// The slots with an intact segment header, each with the first section of that segment.
    pub(crate) occupied_slots: BTreeMap<Slot, Slot>,
}

impl<'a> Frontier<'a> {
    pub(crate) fn new(store: &'a Store, id: StreamId, start: Slot) -> Self {
        Self { store, id, min_end: start, next_slot: start, occupied_slots: BTreeMap::new() }
    }

    pub(crate) fn raise_min_end(&mut self, slot: Slot) {
        self.min_end = self.min_end.max(slot);
        self.next_slot = self.next_slot.max(slot);
    }

    /// Returns whether one of the segments that were seen contains the section of `slot`.
    pub(crate) fn has_section(&self, slot: Slot) -> bool {
        let mut segments = self.occupied_slots.range(slot..=slot + self.id.get_max_repeat_count());
        segments.any(|(_, first_section)| *first_section <= slot)
    }

    /// Reads the headers of `slots`. A damaged or unreadable one counts as a segment with no hint, so that the
    /// search goes on beyond it; whoever needs its content reports it.
    pub(crate) async fn probe_slots(&mut self, slots: &[Slot]) -> Result<(), LogError> {
        self.read_headers(slots, UnreadableSlot::Occupied).await
    }

    async fn read_headers(
        &mut self,
        slots: &[Slot],
        unreadable_slot: UnreadableSlot,
    ) -> Result<(), LogError> {
        let (store, id) = (self.store, self.id);
        let reads = slots.iter().map(|slot| async move {
            match store.read_header(id, *slot).await {
                Err(error @ LogError::Corruption { .. }) => Ok(Some(Err(error))),
                Err(error) if store.is_unreadable(&id.get_slot_key(*slot)) => {
                    Ok((unreadable_slot == UnreadableSlot::Occupied).then_some(Err(error)))
                }
                result => result.map(|header| header.map(Ok)),
            }
        });
        for (&slot, header) in slots.iter().zip(try_join_all(reads).await?) {
            match header {
                None => {}
                Some(Ok(SlotHeader::Seal { min_end })) => self.raise_min_end(min_end),
                Some(Ok(SlotHeader::Segment { first_unconfirmed_slot, first_section, .. })) => {
                    self.raise_min_end(first_unconfirmed_slot);
                    self.occupied_slots.insert(slot, first_section);
                    self.next_slot = self.next_slot.max(slot + 1);
                }
                Some(Err(_)) => self.next_slot = self.next_slot.max(slot + 1),
            }
        }
        Ok(())
    }

    /// Reads the header of the pack that ends at `end_slot`. A pack spans only confirmed slots.
    async fn probe_pack(store: &Store, id: StreamId, end_slot: Slot) -> Result<bool, LogError> {
        let range = 0..PACK_HEADER_BYTES as u64;
        let header = store.read_pack_range(id, end_slot, range, Priority::Log).await?;
        Ok(PackIndex::decode_length(id, end_slot, &header.unwrap_or_default()).is_ok())
    }

    /// Adds what the objects in `listing` prove. It makes no request if none lies after `min_end`.
    pub(crate) async fn add_listing(&mut self, listing: &StreamListing) -> Result<(), LogError> {
        if let Some(last_slot) = listing.segments.last() {
            self.raise_min_end(Slot(last_slot.0.saturating_sub(MAX_PIPELINE_DEPTH - 1)));
        }
        let mut slots = [&listing.segments[..], &listing.seals].concat();
        slots.retain(|slot| *slot > self.min_end && !self.occupied_slots.contains_key(slot));
        self.probe_slots(&slots).await?;
        for &pack in listing.packs.iter().rev() {
            if pack > self.min_end && Self::probe_pack(self.store, self.id, pack).await? {
                self.raise_min_end(pack);
            }
        }
        Ok(())
    }

    /// Looks for the objects after `min_end` that are too recent for a listing.
    pub(crate) async fn probe_later_objects(&mut self) -> Result<(), LogError> {
        let (store, id, slot) = (self.store, self.id, self.min_end);
        let mut slots = SPARSE_END_PROBE_OFFSETS.map(|offset| slot + offset).to_vec();
        if id.is_dedicated() {
            return self.probe_slots(&slots).await;
        }
        slots.retain(|later_slot| *later_slot > slot + DENSE_END_PROBE_COUNT);
        slots.extend((1..=DENSE_END_PROBE_COUNT).map(|offset| slot + offset));
        let pack = store.round_to_pack(slot) + store.pack_slot_count;
        let (has_pack, ()) =
            futures::try_join!(Self::probe_pack(store, id, pack), self.probe_slots(&slots))?;
        if has_pack {
            self.raise_min_end(pack);
        }
        Ok(())
    }

    /// Stands in for a listing that is unavailable: reads each header within one pipeline of `min_end`.
    pub(crate) async fn probe_pipeline(&mut self) -> Result<(), LogError> {
        let slots = Vec::from_iter((1..=MAX_PIPELINE_DEPTH).map(|offset| self.min_end + offset));
        self.probe_slots(&slots).await
    }

    /// Searches for the newest segments, beginning near `estimated_end`. Holes can make it stop
    /// early, so the result needs a verification. An unreadable slot is such a hole: most probes are far
    /// beyond the end, and a search that followed them would never stop.
    pub(crate) async fn locate(&mut self, estimated_end: Slot) -> Result<(), LogError> {
        let mut slots = match estimated_end > Slot(0) {
            true => {
                let last_slot = Slot(estimated_end.max(self.min_end).0 - 1);
                ESTIMATE_PROBE_OFFSETS.map(|offset| last_slot + offset).to_vec()
            }
            false => FIRST_PROBE_OFFSETS.map(|offset| self.min_end + offset).to_vec(),
        };
        let mut limit = None;
        while !slots.is_empty() {
            self.read_headers(&slots, UnreadableSlot::Empty).await?;
            let next_slot = self.next_slot;
            limit = slots.iter().copied().chain(limit).find(|slot| *slot >= next_slot);
            slots = match limit {
                Some(limit) => {
                    let slot_count = (limit.0 - next_slot.0) as usize;
                    let max_probe_count = match self.store.bucket.is_deferring_reads() {
                        true => MAX_THROTTLED_PROBE_COUNT,
                        false => MAX_PROBE_COUNT.get_limit_for(slot_count),
                    };
                    let stride = slot_count.div_ceil(max_probe_count).max(1);
                    let slots = next_slot.iterate_until(limit).step_by(stride);
                    // The slot `limit` stays empty if the next segment has repeated its section.
                    let repeating_slot = self.id.iterate_repeating_slots(limit).next();
                    slots.chain(repeating_slot.filter(|_| stride > 1)).collect()
                }
                None => (0..MAX_PROBE_COUNT.get_value() as u64)
                    .map(|index| next_slot + (index << 10))
                    .collect(),
            };
        }
        Ok(())
    }
}

impl Store {
    /// Returns whether `slot` holds a seal, and no later segment repeats its section.
    pub(crate) async fn is_slot_sealed(&self, id: StreamId, slot: Slot) -> Result<bool, LogError> {
        let mut frontier = Frontier::new(self, id, slot);
        let later_slots = Vec::from_iter(id.iterate_repeating_slots(slot));
        let (header, ()) =
            futures::try_join!(self.read_header(id, slot), frontier.probe_slots(&later_slots))?;
        let is_repeated = frontier.has_section(slot) && !Mutation::CheckOnlyFirstSeal.is_active();
        Ok(matches!(header, Some(SlotHeader::Seal { .. })) && !is_repeated)
    }
}
