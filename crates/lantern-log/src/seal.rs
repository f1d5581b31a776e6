//! Finds the end of a stream: the first slot whose section has never been stored. Takeover,
//! collection, backup and verification all use this one search.
//!
//! Only the segment of that slot, and in a shared stream those of the next two, can contain the
//! section. A successor therefore makes the end final with a *fence*: each of these slots holds a
//! seal, or a segment without the section. The bytes of a slot never change, so the writer can no
//! longer store the section, and confirms nothing from there on.
//!
//! ```text
//! │ 4 5 6 │ seal │ 6 7 8 │ seal │ seal │ seal │     slot 8 repeats section 7, so the end is slot 9
//!     6       7      8       9      10     11
//! ```

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream::FuturesOrdered};
use lantern_bucket::Priority;
use tokio::time::sleep;

use crate::{
    LogError, Slot,
    end_record::EndRecord,
    format::SlotHeader,
    frontier::{Frontier, StreamListing},
    mutation::Mutation,
    parse_slot_key,
    policy::MAX_PIPELINE_DEPTH,
    tail::{SealedStream, SharedResult},
};

/// How many slots to seal at once after a live writer has won one. A writer fills about 7 slots
/// in a round trip, or 15 at the size limit; the window doubles until it outruns the writer.
const FIRST_SEAL_WINDOW: u64 = 16;
const MAX_SEAL_WINDOW: u64 = 256;

/// An older end is verified again before it is used, since lost objects may have been put back.
const MAX_VERIFICATION_AGE: Duration = Duration::from_secs(2);

/// What is wrong with a seal in the slot of a lost segment.
pub(crate) const FALSE_END_PROBLEM: &str =
    "its slot was taken for the end, but the stream continues after it";

/// How long a takeover waits for a listing while the bucket answers other reads.
const LISTING_TIMEOUT: Duration = Duration::from_secs(2);

/// The verified end of a stream.
#[derive(Clone, Copy, Debug)]
pub(crate) struct StreamEnd {
    /// The first slot whose section has never been stored. It holds a seal.
    pub(crate) slot: Slot,
    /// When every earlier section was known to be stored. The writer issued no proof after it.
    pub(crate) known_time: Duration,
    /// When the end record was known to be sealed as well.
    pub(crate) record_time: Duration,
    pub(crate) verification_time: Duration,
    /// Whether the verification had a listing. Nothing is deleted without one.
    pub(crate) has_listing: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum SearchMode {
    /// Writes nothing, so a live writer may pass the result.
    ReadOnly,
    /// Goes on without a listing that fails or is slow.
    Seal,
    /// Also passes a damaged header, and a damaged or missing trim.
    SealDespiteDamage,
}

impl SealedStream {
    /// Starts [`Self::seal`] in the background, unless it is running or has just succeeded.
    pub(crate) fn start_sealing(self: &Arc<Self>, min_end: Slot) {
        self.record_min_end(min_end);
        drop(self.get_sealing());
    }

    /// Returns the end of the stream, sealing it if necessary. Every slot before `min_end` is known
    /// to have held a segment. In an intact stream, every such start leads to the same end.
    pub(crate) async fn seal(self: &Arc<Self>, min_end: Slot) -> Result<StreamEnd, LogError> {
        self.record_min_end(min_end);
        loop {
            let end = self.get_sealing().await?;
            if end.slot >= min_end {
                return Ok(end);
            }
        }
    }

    /// Like [`Self::seal`], but requires a listing, and reports a loss that only it reveals.
    pub(crate) async fn seal_with_listing(
        self: &Arc<Self>,
        min_end: Slot,
    ) -> Result<StreamEnd, LogError> {
        let mut end = self.seal(min_end).await?;
        while self.is_end_contradicted(end.slot).await {
            end = self.seal(min_end).await?;
        }
        if !end.has_listing {
            let (mut frontier, listing) =
                (self.create_frontier(end.slot), self.list_objects(end.slot).await?);
            frontier.add_listing(&listing).await?;
            self.record_min_end(frontier.min_end);
            if frontier.min_end > end.slot {
                let key = self.id.get_slot_key(end.slot);
                return Err(LogError::new_corruption(key, FALSE_END_PROBLEM));
            }
        }
        Ok(end)
    }

    /// Like [`Self::seal`], but passes a damaged header or trim. The result fences the writer, but
    /// need not be the end that a recovery would find after a repair, so nothing is replayed to it.
    pub(crate) async fn seal_despite_damage(
        self: &Arc<Self>,
        min_end: Slot,
    ) -> Result<StreamEnd, LogError> {
        match self.seal_with_listing(min_end).await {
            Err(LogError::Corruption { .. }) => {
                self.find_verified_end(SearchMode::SealDespiteDamage).await
            }
            result => result,
        }
    }

    /// Returns the slot in which a seal would have ended the stream at some time during this call.
    pub(crate) async fn find_end_without_sealing(&self) -> Result<Slot, LogError> {
        Ok(self.find_verified_end(SearchMode::ReadOnly).await?.slot)
    }

    fn get_sealing(self: &Arc<Self>) -> SharedResult<StreamEnd> {
        let mut sealing = self.end.lock();
        let mut previous_end = None;
        if let Some(task) = &*sealing {
            previous_end = task.clone().now_or_never().and_then(Result::ok).filter(|end| {
                end.slot < self.get_known_min_end()
                    || self.runtime.now() > end.verification_time + MAX_VERIFICATION_AGE
            });
            if previous_end.is_none() {
                return task.clone();
            }
        }
        self.start_report_request();
        let stream = self.clone();
        let task = self.runtime.spawn(async move {
            let result = stream.refresh_end(previous_end).await;
            if result.is_err() {
                stream.end.lock().take();
            }
            result
        });
        sealing.insert(task.boxed().shared()).clone()
    }

    /// Returns `previous_end` if its seal exists and nothing contradicts it, or else searches again.
    async fn refresh_end(&self, previous_end: Option<StreamEnd>) -> Result<StreamEnd, LogError> {
        if let Some(end) = previous_end {
            let mut frontier = self.create_frontier(end.slot);
            let (is_sealed, listing, trim) = futures::try_join!(
                self.store.is_slot_sealed(self.id, end.slot),
                self.try_list_objects(end.slot, SearchMode::Seal),
                self.read_trim(),
            )?;
            let has_listing = listing.is_some();
            frontier.add_listing(&listing.unwrap_or_default()).await?;
            let min_end = frontier.min_end.max(trim).max(self.get_known_min_end());
            if is_sealed && min_end == end.slot {
                return Ok(StreamEnd { verification_time: self.runtime.now(), has_listing, ..end });
            }
        }
        self.delegate_search(self.find_verified_end(SearchMode::Seal)).await
    }

    fn create_frontier(&self, start: Slot) -> Frontier<'_> {
        Frontier::new(&self.store, self.id, start)
    }

    async fn list_objects(&self, first_slot: Slot) -> Result<StreamListing, LogError> {
        if Mutation::IgnoreLaterObjects.is_active() {
            return Ok(StreamListing::default());
        }
        StreamListing::list_objects(&self.store, self.id, first_slot, Priority::Log).await
    }

    /// Returns `None` if the listing is unavailable, and `mode` goes on without it.
    async fn try_list_objects(
        &self,
        first_slot: Slot,
        mode: SearchMode,
    ) -> Result<Option<StreamListing>, LogError> {
        if mode != SearchMode::Seal {
            return self.list_objects(first_slot).await.map(Some);
        }
        self.await_optional_listing(self.list_objects(first_slot)).await
    }

    /// Returns `None` if `listing` fails, or takes longer than a takeover can wait.
    pub(crate) async fn await_optional_listing<T>(
        &self,
        listing: impl Future<Output = Result<T, LogError>>,
    ) -> Result<Option<T>, LogError> {
        // The read extends the timeout by any delay that all requests have, such as a queue.
        let timeout = async {
            sleep(LISTING_TIMEOUT / 2).await;
            self.read_trim().await?;
            sleep(LISTING_TIMEOUT / 2).await;
            Ok(None)
        };
        tokio::select! {
            biased;
            result = listing => match result {
                Err(LogError::Bucket(_)) => Ok(None),
                result => result.map(Some),
            },
            result = timeout => result,
        }
    }

    /// Returns the trim. If that is damaged and `mode` passes damage, a listing stands in for it.
    async fn find_search_start(&self, mode: SearchMode) -> Result<Slot, LogError> {
        match self.read_trim().await {
            Err(LogError::Corruption { .. }) if mode == SearchMode::SealDespiteDamage => {
                let keys = self.store.list_keys(&self.id.get_prefix()).await?;
                let slots: Vec<Slot> = keys.iter().filter_map(|key| parse_slot_key(key)).collect();
                let mut frontier = self.create_frontier(slots.first().copied().unwrap_or_default());
                frontier.probe_slots(&slots).await?;
                Ok(frontier.min_end)
            }
            result => result,
        }
    }

    #[lantern_runtime::boxed_future]
    async fn find_verified_end(&self, mode: SearchMode) -> Result<StreamEnd, LogError> {
        let (trim, mut version) =
            futures::try_join!(self.find_search_start(mode), self.read_optional_end_record())?;
        let get_min_end = |record: EndRecord| match Mutation::IgnoreRecordedMinEnd.is_active() {
            true => Slot(0),
            false => record.min_end,
        };
        let mut start = trim.max(self.get_known_min_end()).max(get_min_end(version.record));
        let (mut is_first_attempt, mut has_listing, mut max_initial_end) = (true, true, None);
        loop {
            let (mut frontier, estimated_end) =
                (self.create_frontier(start), *self.estimated_end.lock());
            frontier.locate(estimated_end.max(get_min_end(version.record))).await?;
            // During a slow listing, a live writer can collect the slots that were just located.
            let listing = match std::mem::take(&mut is_first_attempt) {
                true => self.try_list_objects(frontier.next_slot, mode).await?,
                false => Some(StreamListing::default()),
            };
            has_listing &= listing.is_some();
            let listing = listing.unwrap_or_default();
            self.skip_lost_segments(&mut frontier, &listing).await?;
            if frontier.occupied_slots.is_empty() && mode != SearchMode::SealDespiteDamage {
                self.check_trim_exists(frontier.min_end, listing.has_trim).await?;
            }
            let has_repeats = frontier.occupied_slots.iter().any(|(slot, first)| first < slot);
            self.has_repeats.fetch_or(has_repeats, Ordering::Relaxed);
            let (slot, known_time) = self.find_first_fence(frontier, mode).await?;
            if Mutation::DeleteAfterUnverifiedSeal.is_active() && mode != SearchMode::ReadOnly {
                self.store.delete_slots(self.id, slot + 1..slot + MAX_SEAL_WINDOW).await?;
            }
            let seal_record = async {
                if mode != SearchMode::ReadOnly {
                    // A damaged object that was passed may have been a seal.
                    let min_end = if mode == SearchMode::Seal { slot } else { Slot(0) };
                    self.store.raise_end_record(self.id, &mut version, min_end, true).await?;
                }
                Ok(self.runtime.now())
            };
            let (min_end, record_time) =
                futures::try_join!(self.verify_end(slot, mode, &mut has_listing), seal_record)?;
            start = min_end.max(self.get_known_min_end()).max(get_min_end(version.record));
            let verification_time = self.runtime.now();
            let end = StreamEnd { slot, known_time, record_time, verification_time, has_listing };
            if start == slot || Mutation::SkipVerify.is_active() {
                return Ok(end);
            }
            // Nothing stops the writer, so it may pass and collect every slot that is found empty.
            if mode == SearchMode::ReadOnly {
                match max_initial_end {
                    None => max_initial_end = Some(self.find_unreached_slot(start).await?),
                    Some(max_end) if start >= max_end => {
                        return Ok(StreamEnd { slot: start, ..end });
                    }
                    Some(_) => {}
                }
            }
        }
    }

    /// Returns a slot after `start` that the writer had not reached when this call began.
    async fn find_unreached_slot(&self, mut start: Slot) -> Result<Slot, LogError> {
        let mut distance = MAX_PIPELINE_DEPTH;
        loop {
            let slot = start + distance;
            start = self.read_later_objects(slot, SearchMode::ReadOnly, &mut true).await?.next_slot;
            if start == slot {
                return Ok(slot + 1);
            }
            distance *= 2;
        }
    }

    /// Moves `frontier` past the lost segments that `listing` reveals, so that no seal takes the
    /// slot of an object that can be put back.
    async fn skip_lost_segments(
        &self,
        frontier: &mut Frontier<'_>,
        listing: &StreamListing,
    ) -> Result<(), LogError> {
        // A damaged object in a distant slot must not widen the range that is sealed.
        let mut listed_frontier = self.create_frontier(frontier.min_end);
        listed_frontier.add_listing(listing).await?;
        frontier.raise_min_end(listed_frontier.min_end);
        frontier.occupied_slots.append(&mut listed_frontier.occupied_slots);
        if let Some((last_slot, _)) = frontier.occupied_slots.last_key_value() {
            frontier.next_slot = frontier.next_slot.max(*last_slot + 1);
        }
        Ok(())
    }

    /// Fails if the stream has had a trim, and has none now. No segment was found from `slot` on, so
    /// only the trim could say whether the writer has passed `slot`.
    async fn check_trim_exists(&self, slot: Slot, is_trim_listed: bool) -> Result<(), LogError> {
        if self.get_known_trim() > Slot(0) {
            return Ok(());
        }
        let was_trimmed = match slot.0.checked_sub(1).map(Slot) {
            Some(previous_slot) => {
                !self.holds_segment(previous_slot).await? && !self.holds_segment(Slot(0)).await?
            }
            None => is_trim_listed,
        };
        if was_trimmed && self.read_trim().await? == Slot(0) {
            let reason = "it is missing, and so are the segments before the end of its stream";
            return Err(LogError::new_corruption(self.id.get_trim_key(), reason));
        }
        Ok(())
    }

    /// Returns whether `slot` holds a segment or a damaged object.
    async fn holds_segment(&self, slot: Slot) -> Result<bool, LogError> {
        let mut frontier = self.create_frontier(slot);
        frontier.probe_slots(&[slot]).await?;
        Ok(frontier.next_slot > slot)
    }

    /// Returns `slot`, which was found without a segment, if it is the end. Otherwise it once held
    /// a segment, a seal there fences nobody, and the result is where the search continues.
    async fn verify_end(
        &self,
        slot: Slot,
        mode: SearchMode,
        has_listing: &mut bool,
    ) -> Result<Slot, LogError> {
        if mode == SearchMode::ReadOnly && self.has_writer_filled(slot).await? {
            return Ok(slot);
        }
        Ok(self.read_later_objects(slot, mode, has_listing).await?.min_end)
    }

    /// Returns what the objects after `slot`, and the trim, prove. It lists them only if
    /// `has_listing`, which it clears if that fails, so a search waits for one timeout at most.
    async fn read_later_objects(
        &self,
        slot: Slot,
        mode: SearchMode,
        has_listing: &mut bool,
    ) -> Result<Frontier<'_>, LogError> {
        let mut frontier = self.create_frontier(slot);
        if !Mutation::IgnoreLaterObjects.is_active() {
            let listing = async {
                if *has_listing { self.try_list_objects(slot, mode).await } else { Ok(None) }
            };
            let (listing, ()) = futures::try_join!(listing, frontier.probe_later_objects())?;
            *has_listing = listing.is_some();
            match listing {
                Some(listing) => frontier.add_listing(&listing).await?,
                None => frontier.probe_pipeline().await?,
            }
        }
        // The trim is read last, so that it stands in for any evidence that was just collected.
        frontier.raise_min_end(self.find_search_start(mode).await?);
        Ok(frontier)
    }

    /// Returns whether `slot`, which was empty, has received its first segment since.
    async fn has_writer_filled(&self, slot: Slot) -> Result<bool, LogError> {
        let (holds_segment, trim) = futures::try_join!(self.holds_segment(slot), self.read_trim())?;
        Ok(holds_segment && trim <= slot)
    }

    /// Occupies every slot from the frontier on, until it has passed a whole fence. Returns the first
    /// slot of that fence, and when all earlier sections were known to be stored. A read-only search
    /// takes an empty slot for a seal.
    async fn find_first_fence(
        &self,
        frontier: Frontier<'_>,
        mode: SearchMode,
    ) -> Result<(Slot, Duration), LogError> {
        let (mut end, mut known_time) = (frontier.min_end, self.runtime.now());
        while frontier.has_section(end) {
            end = end + 1;
        }
        let Frontier { next_slot, occupied_slots, .. } = frontier;
        let fence_length = match Mutation::OmitLastSeal.is_active() {
            true => self.id.get_max_repeat_count().max(1),
            false => self.id.get_max_repeat_count() + 1,
        };
        // A damaged object can put `next_slot` far beyond the end.
        let mut slots = end..(next_slot + fence_length).min(end + MAX_SEAL_WINDOW);
        let mut window = FIRST_SEAL_WINDOW;
        // The error of a slot in the present fence. Its content is irrelevant if a later segment
        // contains the section `end`, because the search then continues after that segment.
        let mut fence_error = None;
        loop {
            // A damaged object that was passed may have been a seal.
            let min_end = if mode == SearchMode::Seal { end } else { Slot(0) };
            let find_first_section = async |slot: Slot| {
                let header = match mode {
                    _ if occupied_slots.contains_key(&slot) => {
                        return Ok(Some(occupied_slots[&slot]));
                    }
                    SearchMode::ReadOnly => self.store.read_header(self.id, slot).await?,
                    _ => Some(
                        self.store.occupy_slot(self.id, slot, min_end, slot < next_slot).await?,
                    ),
                };
                Ok(match header {
                    Some(SlotHeader::Segment { first_section, .. }) => Some(first_section),
                    Some(SlotHeader::Seal { .. }) | None => None,
                })
            };
            let mut results: FuturesOrdered<_> = (slots.start.iterate_until(slots.end))
                .map(|slot| find_first_section(slot).map(move |result| (slot, result)))
                .collect();
            while let Some((slot, result)) = results.next().await {
                let contains_end = match result {
                    Ok(_) if slot > end && Mutation::EndAtRepeatedSlot.is_active() => false,
                    Ok(first_section) => first_section.is_some_and(|first| first <= end),
                    Err(LogError::Corruption { .. }) if mode == SearchMode::SealDespiteDamage => {
                        true
                    }
                    Err(error) if self.store.is_unreadable(&self.id.get_slot_key(slot)) => {
                        fence_error = Some(error);
                        false
                    }
                    Err(error) => return Err(error),
                };
                if contains_end {
                    (end, known_time, fence_error) = (slot + 1, self.runtime.now(), None);
                } else if slot + 1 == end + fence_length {
                    return fence_error.map_or(Ok((end, known_time)), Err);
                }
            }
            slots = slots.end..slots.end + window;
            window = (window * 2).min(MAX_SEAL_WINDOW);
        }
    }
}
