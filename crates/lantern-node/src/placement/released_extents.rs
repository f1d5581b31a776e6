//! Keeps the extents that no role needs any more for a short time, because queries still read them.
//!
//! A reader serves its old checkpoint until it has the new index, a replaced reader serves until the next
//! one does, and a former home is asked until the new one has its share. The downloads of those same changes
//! would evict these extents. They get only the space that the needed extents have not filled yet, so they
//! delay no download and cause none.

use std::{collections::BTreeSet, time::Duration};

use super::cache_contents::{Extent, TenantPart};

/// A reader downloads the index of a large merge in less time.
const RETENTION_TIME: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct ReleasedExtents {
    /// The cached extents that queries needed at the last call.
    queried_extents: Vec<Extent>,
    /// Each with the time at which it expires.
    released_extents: Vec<(Extent, Duration)>,
}

impl ReleasedExtents {
    /// Returns the released extents that fit into `max_bytes` beside the cached part of `needed_extents`.
    /// Payload precedes indexes, whose blocks a reader also gets from the owner.
    pub fn select_extents(
        &mut self,
        needed_extents: &[Extent],
        max_bytes: u64,
        now: Duration,
        is_cached: impl Fn(&Extent) -> bool,
    ) -> impl Iterator<Item = &Extent> {
        let get_key = |extent: &Extent| (extent.object.get_id(), extent.range.start);
        let needed_keys = BTreeSet::from_iter(needed_extents.iter().map(get_key));
        let is_released = |extent: &Extent| !needed_keys.contains(&get_key(extent));
        let new_extents = self.queried_extents.drain(..).filter(is_released);
        self.released_extents.extend(new_extents.map(|extent| (extent, now + RETENTION_TIME)));
        let is_queried = |extent: &&Extent| extent.is_queried && extent.missing_bytes == 0;
        self.queried_extents.extend(needed_extents.iter().filter(is_queried).cloned());

        let cached_bytes: u64 = (needed_extents.iter())
            .map(|extent| extent.get_length().saturating_sub(extent.missing_bytes))
            .sum();
        let mut free_bytes = max_bytes.saturating_sub(cached_bytes);
        self.released_extents.sort_by_key(|(extent, expiry)| {
            (extent.part < TenantPart::Payload, std::cmp::Reverse(*expiry))
        });
        self.released_extents.retain(|(extent, expiry)| {
            let is_kept = now < *expiry
                && extent.get_length() <= free_bytes
                && is_released(extent)
                && is_cached(extent);
            free_bytes -= if is_kept { extent.get_length() } else { 0 };
            is_kept
        });
        self.released_extents.iter().map(|(extent, _)| extent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::placement::{
        cache_contents::{CachePriority::*, TenantPart::*},
        cache_selection::tests::create_extent,
    };

    #[test]
    fn released_index_yields_its_space_before_released_payload_and_both_expire() {
        let mut released_extents = ReleasedExtents::default();
        let mut list_keys = |needed_extents: &[Extent], seconds| {
            let now = Duration::from_secs(seconds);
            let extents = released_extents.select_extents(needed_extents, 25, now, |_| true);
            Vec::from_iter(extents.map(|extent| extent.object.get_key().to_owned()))
        };
        let old_extents = [
            Extent { missing_bytes: 0, ..create_extent("index", Queried, Index, 10) },
            Extent { missing_bytes: 0, ..create_extent("payload", Queried, Payload, 10) },
            Extent { missing_bytes: 0, ..create_extent("standby", Standby, Index, 10) },
        ];
        let mut new_extents = [create_extent("new", Queried, Index, 10)];
        assert!(list_keys(&old_extents, 0).is_empty());
        assert_eq!(list_keys(&new_extents, 1), ["payload", "index"]);
        new_extents[0].missing_bytes = 0;
        assert_eq!(list_keys(&new_extents, 2), ["payload"]);
        assert!(list_keys(&new_extents, 31).is_empty());
    }
}
