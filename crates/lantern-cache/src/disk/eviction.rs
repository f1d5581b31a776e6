//! Frees space for a write: by truncating files to their retained ranges, and by removing the others.

use std::{fs, io, ops::Range, sync::atomic::Ordering, time::Duration};

use super::{
    ALLOCATION_UNIT, CachedFile, DiskTier, PAGE_SIZE, SpaceReservation, compute_file_charge,
    files::{PARTIAL_EXTENSION, erase_range, erase_suffix},
};
use crate::{ObjectHandle, RetainedRanges};

/// The index of an object that this process has built is retained for this long. The retained
/// ranges can name it only after its checkpoint has been installed.
const BUILT_INDEX_RETENTION: Duration = Duration::from_secs(5);

impl CachedFile {
    /// Returns the end of the index, if there is one and [`BUILT_INDEX_RETENTION`] applies to it.
    fn find_built_index_end(&self, now: Duration) -> Option<u64> {
        self.build_time.get().filter(|time| now < **time + BUILT_INDEX_RETENTION)?;
        self.object.payload_offset.filter(|end| *end > 0)
    }

    /// Marks the pages outside `ranges` as absent.
    fn clear_other_pages(&self, ranges: &RetainedRanges) {
        let is_complete = self.is_complete.load(Ordering::Acquire);
        for (first_page, word) in (0..).step_by(64).zip(&self.pages) {
            let select_pages_below = |offset: u64| {
                let page_count = offset.div_ceil(PAGE_SIZE).saturating_sub(first_page).min(64);
                !u64::MAX.unbounded_shl(page_count as u32)
            };
            let suffix_pages =
                select_pages_below(ranges.suffix.end) & !select_pages_below(ranges.suffix.start);
            let pages = if is_complete { u64::MAX } else { word.load(Ordering::Acquire) };
            let retained_pages = select_pages_below(ranges.prefix_end) | suffix_pages;
            word.store(pages & retained_pages, Ordering::Release);
        }
    }
}

impl DiskTier {
    /// Evicts the bytes of the object with `key` from the offset `end` on.
    pub(crate) fn truncate_object(&self, key: &str, end: u64) {
        let ranges = RetainedRanges::from_prefix(end);
        let truncate = |file: &std::sync::Arc<_>| self.truncate_file(file, &ranges);
        if end == 0 || matches!(self.usage.lock().files_by_key.get(key).map(truncate), Some(Err(_)))
        {
            self.remove_object(key);
        }
    }

    /// Evicts files until `range` fits and returns the file to write, unless that is unnecessary
    /// or impossible. Only a retained range evicts a retained one.
    pub(super) fn reserve_space(
        &self,
        object: &ObjectHandle,
        range: &Range<u64>,
        now: Duration,
    ) -> io::Result<Option<SpaceReservation>> {
        let cached_bytes =
            self.files.read().get(&object.id).map(|entry| entry.file.count_cached_bytes(range));
        let charge = match cached_bytes {
            Some(bytes) => (range.end - range.start - bytes).next_multiple_of(ALLOCATION_UNIT),
            None => compute_file_charge(object, range.end - range.start),
        };
        if charge > self.max_limit || charge == 0 {
            return Ok(None);
        }
        let limit = self.update_limit();
        if charge > limit {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let mut usage = self.usage.lock();
        let mut evicted_files = Vec::new();
        let retained_ranges = self.retained_ranges.lock().clone();
        let preferred_ends = self.preferred_ends.lock().clone();
        // Two passes over the queue evict every file that is not retained, preferred or newly built,
        // and a third one the preferred and the newly built ones.
        let pass_length = usage.eviction_queue.len();
        let mut remaining_skip_count = 3 * pass_length;
        let is_retained =
            retained_ranges.get(&object.id).is_some_and(|ranges| ranges.count_overlap(range) > 0);
        let mut has_space = true;
        while self.get_size() + charge + usage.get_directory_bytes() > limit
            && let Some((key, number)) = usage.eviction_queue.pop_front()
        {
            let Some(file) = usage.files_by_key.get(&key).filter(|file| file.number == number)
            else {
                continue;
            };
            let mut ranges = retained_ranges.get(&file.object.id).cloned().unwrap_or_default();
            if remaining_skip_count > pass_length {
                let preferred_end = preferred_ends.get(&file.object.id).copied();
                ranges
                    .extend_prefix(file.find_built_index_end(now).max(preferred_end).unwrap_or(0));
            }
            // Reads of a retained index must not protect the payload behind it.
            let is_kept = remaining_skip_count > 0
                && match ranges.count_bytes() {
                    0 => file.is_referenced.swap(false, Ordering::Relaxed),
                    _ => self.truncate_file(file, &ranges).is_ok(),
                };
            if is_kept {
                remaining_skip_count -= 1;
                usage.eviction_queue.push_back((key, number));
            } else if remaining_skip_count == 0
                && !is_retained
                && retained_ranges.contains_key(&file.object.id)
            {
                usage.eviction_queue.push_back((key, number));
                has_space = false;
                break;
            } else {
                evicted_files.extend(self.unregister_file(&mut usage, &key));
            }
        }
        let reservation = has_space.then(|| self.charge_file(&mut usage, object, charge));
        drop(usage);
        self.delete_files(evicted_files);
        reservation.transpose()
    }

    /// Evicts the pages outside `ranges`. The caller holds `usage`, and removes the file after an error.
    fn truncate_file(&self, file: &CachedFile, ranges: &RetainedRanges) -> io::Result<()> {
        let charge = file.charge.load(Ordering::Relaxed);
        let new_charge = compute_file_charge(&file.object, ranges.count_bytes());
        if charge <= new_charge {
            return Ok(());
        }
        let descriptor = self.open_descriptor(file)?;
        let mut version = file.version.write();
        *version += 1;
        file.clear_other_pages(ranges);
        if file.is_complete.load(Ordering::Acquire) {
            fs::rename(self.get_path(file), self.format_path(file, PARTIAL_EXTENSION))?;
            file.is_complete.store(false, Ordering::Release);
        }
        self.truncation_count.fetch_add(1, Ordering::SeqCst);
        file.charge.store(new_charge, Ordering::Relaxed);
        self.size.fetch_sub(charge - new_charge, Ordering::Relaxed);
        if !ranges.suffix.is_empty() {
            erase_range(&descriptor, ranges.prefix_end..ranges.suffix.start)?;
        }
        let end = ranges.prefix_end.max(ranges.suffix.end).min(file.object.size);
        erase_suffix(&descriptor, &file.object, end)
    }
}
