//! Finds the newest pack of a sealed stream, and reads fragments in as few ranges as pays off.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, atomic::Ordering},
};

use bytes::Bytes;
use lantern_api::{Epoch, Position, TenantName};
use lantern_bucket::Priority;
use lantern_threshold::Threshold;

use crate::{
    LogError, Slot,
    format::{Fragment, PackIndex, StoredRecord},
    ids::parse_pack_key,
    tail::SealedStream,
};

/// The first read of a pack has this length. The index of a full tail needs a second one.
const INDEX_READ_BYTES: Threshold = Threshold::new(64 << 10, 64..=256);

/// How many packs are tried by their expected keys, and then from a listing.
const MAX_PACK_ATTEMPT_COUNT: usize = 3;

/// One read spans unneeded bytes between two payloads up to this length times the number of groups.
/// More successors have more bandwidth between them, but share the bucket's limit on reads.
const MAX_GAP_BYTES_PER_GROUP: Threshold = Threshold::new(64 << 10, 1..=256);
const MAX_SCALED_GROUP_COUNT: u64 = 16;

/// Gaps are read only as far as all successors together would otherwise need more ranges than this.
const TARGET_RANGE_COUNT: usize = 300;

/// When all nodes restart, they share the bucket's limit on reads. While that throttles them, a sole
/// successor also reads the shortest further gaps, up to this sum and up to the sum of the payloads. It
/// then reads most packs once. Otherwise its link is the limit, and the gaps would double its download.
const MAX_SOLE_SUCCESSOR_GAP_BYTES: u64 = 4 << 20;

/// The share of 503 responses above which the bucket counts as throttling.
const MAX_UNTHROTTLED_RATIO: f64 = 0.1;

/// A range is at most this multiple of the longest gap. On a slow link, small requests queue behind it.
const MAX_RANGE_FACTOR: u64 = 8;

/// The records of the intact fragments in one range, by their offsets in the pack. The recovered
/// tenants share these buffers, so a retained range takes little memory of its own.
pub(crate) type DecodedRange = BTreeMap<u64, Vec<(Position, StoredRecord)>>;

/// The part of a stream's tail that an index describes.
pub(crate) struct PackedTail {
    pub(crate) index: PackIndex,
    /// The end offset of each range to read, by its pack and start offset.
    range_ends: BTreeMap<(Slot, u64), u64>,
}

/// Returns the longest gap that the reads of the sorted `payloads` span, each of which has a pack, a
/// group and a byte range. They span the shortest gaps until at most [`TARGET_RANGE_COUNT`] ranges are
/// left, or until the sum of those gaps would exceed `spare_bytes`, whichever is later.
fn find_longest_read_gap(payloads: &[(Slot, u32, Range<u64>)], spare_bytes: u64) -> u64 {
    let measure_gap = |[previous, next]: &[(Slot, u32, Range<u64>); 2]| {
        let is_joinable = (previous.0, previous.1) == (next.0, next.1);
        if is_joinable { next.2.start.saturating_sub(previous.2.end) } else { u64::MAX }
    };
    let mut gaps = Vec::from_iter(payloads.array_windows().map(measure_gap));
    gaps.sort_unstable();
    let affordable_gaps = gaps.iter().scan(spare_bytes, |remaining_bytes, gap| {
        *remaining_bytes = remaining_bytes.checked_sub(*gap)?;
        Some(gap)
    });
    let required_gap = gaps.iter().nth_back(TARGET_RANGE_COUNT - 1);
    affordable_gaps.last().max(required_gap).copied().unwrap_or(0)
}

impl PackedTail {
    /// `joins_groups` says that this process needs every group, and that reads are scarcer than bytes.
    fn new(index: PackIndex, joins_groups: bool) -> Self {
        let mut payloads = Vec::new();
        for tenant in &index.tenants {
            let group = if joins_groups { 0 } else { tenant.group };
            let ranges = tenant.fragments.iter().filter_map(Fragment::get_payload_range);
            payloads.extend(ranges.map(|(pack, range)| (pack, group, range)));
        }
        let group_count = index.tenants.iter().map(|tenant| u64::from(tenant.group) + 1).max();
        let max_offset = payloads.iter().map(|(_, _, range)| range.start as usize).max();
        let max_gap_bytes = MAX_GAP_BYTES_PER_GROUP.get_limit_for(max_offset.unwrap_or(0)) as u64
            * group_count.unwrap_or(0).min(MAX_SCALED_GROUP_COUNT);
        payloads.sort_by_key(|(pack, _, range)| (*pack, range.start));
        let payload_bytes: u64 = payloads.iter().map(|(_, _, range)| range.end - range.start).sum();
        let spare_bytes =
            if joins_groups { payload_bytes.min(MAX_SOLE_SUCCESSOR_GAP_BYTES) } else { 0 };
        let max_read_gap_bytes = max_gap_bytes.min(find_longest_read_gap(&payloads, spare_bytes));
        payloads.dedup_by(|(pack, group, range), (previous_pack, previous_group, previous)| {
            let is_joined = (pack, group) == (previous_pack, previous_group)
                && range.start.saturating_sub(previous.end) <= max_read_gap_bytes
                && range.end - previous.start <= MAX_RANGE_FACTOR * max_gap_bytes;
            if is_joined {
                previous.end = range.end;
            }
            is_joined
        });
        let range_ends =
            payloads.into_iter().map(|(pack, _, range)| ((pack, range.start), range.end));
        Self { index, range_ends: range_ends.collect() }
    }

    pub(crate) fn find_fragments(&self, tenant: &TenantName, epoch: Epoch) -> &[Fragment] {
        (self.index.tenants.iter())
            .find(|entry| entry.epoch == epoch && entry.tenant == *tenant)
            .map_or(&[], |entry| &entry.fragments)
    }
}

impl SealedStream {
    /// Returns the newest readable index that ends at or before `end_slot`, which is not after the
    /// end of the stream.
    pub(crate) async fn read_packed_tail(
        self: &Arc<Self>,
        end_slot: Slot,
    ) -> Result<Arc<PackedTail>, LogError> {
        let pack = self.store.round_to_pack(end_slot);
        if self.id.is_dedicated() || pack <= self.get_known_trim() {
            return Ok(Arc::new(PackedTail::new(PackIndex::default(), false)));
        }
        let stream = self.clone();
        let download = async move {
            let index = stream.find_index(pack).await?.unwrap_or_default();
            let joins_groups = stream.is_sole_successor.load(Ordering::Relaxed)
                && stream.store.bucket.get_health().read_throttle_ratio > MAX_UNTHROTTLED_RATIO;
            Ok(Arc::new(PackedTail::new(index, joins_groups)))
        };
        self.share_read(|reads| &mut reads.indexes, pack, download).await
    }

    async fn find_index(&self, newest_pack: Slot) -> Result<Option<PackIndex>, LogError> {
        let mut pack = newest_pack;
        for _ in 0..MAX_PACK_ATTEMPT_COUNT {
            let index = match (self.download_index(pack).await?, self.store.find_interim_slot(pack))
            {
                (None, Some(end_slot)) => self.download_index(end_slot).await?,
                (index, _) => index,
            };
            pack = Slot(pack.0 - self.store.pack_slot_count);
            if index.is_some() || pack <= self.get_known_trim() {
                return Ok(index);
            }
        }
        // The writer's packs were lagging. Any earlier one saves reading the segments before it.
        let listing =
            async { Ok(self.store.bucket.list(&self.id.get_pack_prefix(), Priority::Log).await?) };
        let objects = self.await_optional_listing(listing).await?.unwrap_or_default();
        let mut packs: Vec<_> =
            objects.iter().filter_map(|object| parse_pack_key(&object.key)).collect();
        packs.retain(|listed| *listed <= pack);
        for pack in packs.into_iter().rev().take(MAX_PACK_ATTEMPT_COUNT) {
            if let Some(index) = self.download_index(pack).await? {
                return Ok(Some(index));
            }
        }
        Ok(None)
    }

    /// Returns `None` if the pack is missing, damaged or in a newer format.
    async fn download_index(&self, pack: Slot) -> Result<Option<PackIndex>, LogError> {
        let mut prefix = self
            .download_range(pack, 0..INDEX_READ_BYTES.get_value() as u64, Priority::Segment)
            .await?;
        if prefix.is_empty() {
            return Ok(None);
        }
        if let Ok(length) = PackIndex::decode_length(self.id, pack, &prefix)
            && INDEX_READ_BYTES.is_exceeded_by(length)
        {
            let remainder = self
                .download_range(pack, prefix.len() as u64..length as u64, Priority::Segment)
                .await?;
            prefix = [prefix, remainder].concat().into();
        }
        let index = PackIndex::decode(self.id, pack, &prefix);
        Ok(index.inspect_err(|error| self.report_unreadable_pack(pack, error)).ok())
    }

    /// Returns the part of `range` that exists, which is empty for a missing pack.
    async fn download_range(
        &self,
        pack: Slot,
        range: Range<u64>,
        priority: Priority,
    ) -> Result<Bytes, LogError> {
        match self.store.read_pack_range(self.id, pack, range, priority).await {
            // After any other failure, reading the segments would only add to an overload.
            Err(LogError::Bucket(error)) if !error.is_retryable() => {
                self.report_unreadable_pack(pack, error);
                Ok(Bytes::new())
            }
            result => Ok(result?.unwrap_or_default()),
        }
    }

    fn report_unreadable_pack(&self, pack: Slot, error: impl std::fmt::Display) {
        let key = self.id.get_pack_key(pack);
        tracing::warn!(key, %error, "a pack is unreadable; reading its segments instead");
    }

    fn decode_range(
        &self,
        tail: &PackedTail,
        pack: Slot,
        range: Range<u64>,
        bytes: &[u8],
    ) -> DecodedRange {
        // An index may name a pack whose upload never finished, which is no damage.
        if bytes.is_empty() {
            return DecodedRange::default();
        }
        let decode_fragment = |fragment: &Fragment| {
            let (_, payload) = (fragment.get_payload_range())
                .filter(|(other, payload)| *other == pack && range.contains(&payload.start))?;
            let offsets =
                (payload.start - range.start) as usize..(payload.end - range.start) as usize;
            let records = fragment.decode_records(bytes.get(offsets).unwrap_or_default());
            let records = records.inspect_err(|error| self.report_unreadable_pack(pack, error));
            Some((payload.start, records.ok()?))
        };
        let fragments = tail.index.tenants.iter().flat_map(|tenant| &tenant.fragments);
        fragments.filter_map(decode_fragment).collect()
    }

    /// Reads only `fragment`, ahead of the ranges. Returns `None` unless a pack has it intact.
    pub(crate) async fn read_urgent_fragment(
        &self,
        fragment: &Fragment,
    ) -> Result<Option<Vec<(Position, StoredRecord)>>, LogError> {
        let Some((pack, range)) = fragment.get_payload_range() else { return Ok(None) };
        let payload = self.download_range(pack, range, Priority::Segment).await?;
        Ok(fragment.decode_records(&payload).ok())
    }

    /// Starts reading `fragment` of `tail`. The future yields `None` unless a pack has it intact.
    pub(crate) fn start_fragment_read(
        self: &Arc<Self>,
        tail: &Arc<PackedTail>,
        fragment: &Fragment,
    ) -> impl Future<Output = Result<Option<Vec<(Position, StoredRecord)>>, LogError>> + use<> {
        let read = fragment.get_payload_range().and_then(|(pack, payload)| {
            let (&(_, start), &end) =
                tail.range_ends.range(..=(pack, payload.start)).next_back()?;
            let (stream, tail) = (self.clone(), tail.clone());
            let download = async move {
                let read = stream.download_range(pack, start..end, Priority::Blob);
                let result = stream.pace_payload_read(read).await;
                Ok(Arc::new(stream.decode_range(&tail, pack, start..end, &result?)))
            };
            let read = self.share_read(|reads| &mut reads.ranges, (pack, start, end), download);
            Some((read, payload.start))
        });
        async move {
            let Some((read, offset)) = read else { return Ok(None) };
            Ok(read.await?.get(&offset).cloned())
        }
    }
}
