//! The disk tier: one sparse file for each object, evicted in CLOCK order. A file with retained
//! ranges loses only its other bytes.
//!
//! Nothing is synced and nothing read from here is trusted: the caller verifies every block.
//! After a restart, each file is reused up to its first hole, which keeps the indexes of standbys
//! and readers. Not every block's checksum covers its object, so a file ends with the object's id.

mod eviction;
mod files;
mod removals;

use std::{
    collections::{BTreeMap, VecDeque},
    fs::{self, File},
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, AtomicU8, AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};

use self::{
    files::{
        COMPLETE_EXTENSION, PARTIAL_EXTENSION, configure_reads, is_in_memory, parse_file_name,
        preallocate_range, read_range, recover_prefix,
    },
    removals::PendingRemovals,
};
use crate::{ObjectHandle, retention::RetainedRanges};

/// Large objects are downloaded and tracked in pages of this size; one adds 0.2 ms to a GET.
pub(crate) const PAGE_SIZE: u64 = 16 << 10;

/// The size of one write call. For larger ones Linux allocates 2 MiB folios of the page cache. A virtual
/// machine returns free blocks of that size to its host, and using one again triples the CPU time.
const MAX_WRITE_BYTES: usize = 256 << 10;

/// A smaller write is left to delayed allocation, which never allocates the blocks of a short-lived file.
const MIN_PREALLOCATED_BYTES: u64 = 1 << 20;

/// File sizes are rounded up to the usual file system block for the disk limit.
const ALLOCATION_UNIT: u64 = 4096;

/// What the name of one file takes of its directory, with the slack of the directory's blocks.
const DIRECTORY_ENTRY_BYTES: u64 = 128;

/// The tier takes this share of the space that the file system has for it. The rest covers the
/// writes in progress, which are charged before they are allocated.
const MAX_FILE_SYSTEM_PERCENT: u64 = 97;

/// Only one in this many reads of a file looks up its descriptor, which keeps that from being evicted.
const DESCRIPTOR_LOOKUP_INTERVAL: u8 = 32;

/// Returns the free space of the file system of a directory, if it is known.
pub(crate) type FreeBytesReader = fn(&Path) -> Option<u64>;

/// Where the bytes of a write come from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WriteSource {
    Build,
    Download,
}

pub(crate) struct DiskTier {
    directory: PathBuf,
    pub(crate) max_limit: u64,
    /// `max_limit`, or less if the file system had less space at the latest write.
    limit: AtomicU64,
    read_free_bytes: FreeBytesReader,
    files: RwLock<foldhash::HashMap<u128, FileEntry>>,
    /// Serializes every insertion and removal. Acquired before `files`. It is held while a file is
    /// created or renamed, which a busy device can stall, so no read and no metric takes it.
    usage: Mutex<Usage>,
    /// The sum of the files' charges. Both change only under `usage`.
    size: AtomicU64,
    /// By object id, the bytes that are evicted last, whether they are read or not. A standby's
    /// copies are not read until a takeover.
    pub(crate) retained_ranges: Mutex<Arc<foldhash::HashMap<u128, RetainedRanges>>>,
    /// By object id, the length of a prefix that is evicted just before the retained ranges.
    pub(crate) preferred_ends: Mutex<Arc<foldhash::HashMap<u128, u64>>>,
    /// Rises after pages of any file have been marked as absent, and before their bytes are erased.
    /// A read during which it has not changed has therefore seen no erased byte, without any lock.
    truncation_count: AtomicU64,
    descriptors: quick_cache::sync::Cache<u64, Arc<File>>,
    pending_removals: PendingRemovals,
    /// Is set once the files of earlier processes have been adopted. No file is created before that.
    has_adopted_files: AtomicBool,
    is_in_memory: AtomicBool,
}

#[derive(Default)]
struct Usage {
    files_by_key: BTreeMap<Arc<str>, Arc<CachedFile>>,
    /// Keys with their file numbers. Entries of removed files are skipped when they come up.
    eviction_queue: VecDeque<(Arc<str>, u64)>,
    next_file_number: u64,
}

impl Usage {
    fn get_directory_bytes(&self) -> u64 {
        self.files_by_key.len() as u64 * DIRECTORY_ENTRY_BYTES / ALLOCATION_UNIT * ALLOCATION_UNIT
    }
}

/// Returns the charge of a file with `byte_count` bytes of `object`. Until the file is complete, the
/// object's id at its end may take a block of its own.
pub(crate) fn compute_file_charge(object: &ObjectHandle, byte_count: u64) -> u64 {
    (byte_count + ALLOCATION_UNIT).min(object.size).next_multiple_of(ALLOCATION_UNIT)
}

/// A read needs both fields, so the CPU cache misses of their targets overlap.
struct FileEntry {
    file: Arc<CachedFile>,
    /// The result of the last lookup in [`DiskTier::descriptors`], which takes four dependent misses.
    descriptor: Weak<File>,
}

/// Space that has been charged to `file` for one write.
struct SpaceReservation {
    file: Arc<CachedFile>,
    descriptor: Arc<File>,
    /// The [`CachedFile::version`] at that time.
    version: u64,
}

struct CachedFile {
    object: ObjectHandle,
    /// Distinguishes successive files of one object, so a late write never lands in a newer one.
    number: u64,
    /// The bytes that count towards the limit.
    charge: AtomicU64,
    is_complete: AtomicBool,
    is_referenced: AtomicBool,
    /// Wraps around, and misses concurrent reads.
    read_count: AtomicU8,
    /// When this process built the object, if it did.
    build_time: OnceLock<Duration>,
    /// The number of its truncations. A truncation or a rename takes the exclusive lock, after `usage`.
    /// Writes take the shared one, and so do the reads that may have overlapped either.
    version: RwLock<u64>,
    /// One bit for each page that has been written.
    pages: Box<[AtomicU64]>,
}

impl CachedFile {
    fn mark_written(&self, range: &Range<u64>) {
        for index in get_page_indexes(range) {
            self.pages[index / 64].fetch_or(1 << (index % 64), Ordering::Release);
        }
    }

    /// `range` must start at a page.
    fn count_cached_bytes(&self, range: &Range<u64>) -> u64 {
        let starts = range.clone().step_by(PAGE_SIZE as usize);
        let pages = starts.map(|start| start..range.end.min(start + PAGE_SIZE));
        pages.filter(|page| self.contains(page)).map(|page| page.end - page.start).sum()
    }

    fn contains(&self, range: &Range<u64>) -> bool {
        self.is_complete.load(Ordering::Acquire)
            || get_page_indexes(range).all(|index| {
                let word = self.pages.get(index / 64);
                word.is_some_and(|word| word.load(Ordering::Acquire) >> (index % 64) & 1 == 1)
            })
    }
}

impl DiskTier {
    /// Creates an empty tier without a system call on `directory`; see [`Self::recover_directory`].
    pub(crate) fn new(directory: PathBuf, limit: u64, read_free_bytes: FreeBytesReader) -> Self {
        let open_file_limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
        let descriptor_count = (open_file_limit.unwrap_or(u64::MAX) / 4).clamp(16, 16_384);
        Self {
            directory,
            max_limit: limit,
            limit: limit.into(),
            read_free_bytes,
            files: RwLock::default(),
            usage: Mutex::default(),
            size: AtomicU64::new(0),
            retained_ranges: Mutex::default(),
            truncation_count: AtomicU64::new(0),
            preferred_ends: Mutex::default(),
            descriptors: quick_cache::sync::Cache::new(descriptor_count as usize),
            pending_removals: PendingRemovals::default(),
            has_adopted_files: AtomicBool::new(false),
            is_in_memory: AtomicBool::new(false),
        }
    }

    /// Adopts the files in the directory unless that is done, and repeats the removals that have failed.
    /// Every write and removal calls this, so a disk that was unusable at the start is used once it works.
    pub(crate) fn recover_directory(&self) -> io::Result<()> {
        if !self.has_adopted_files.load(Ordering::Acquire) {
            self.adopt_files()?;
        }
        self.pending_removals.retry_removals();
        Ok(())
    }

    pub(crate) fn has_pending_removals(&self) -> bool {
        !self.pending_removals.is_empty()
    }

    fn adopt_files(&self) -> io::Result<()> {
        let mut usage = self.usage.lock();
        if self.has_adopted_files.load(Ordering::Acquire) {
            return Ok(());
        }
        fs::create_dir_all(&self.directory)?;
        self.is_in_memory.store(is_in_memory(&self.directory), Ordering::Relaxed);
        let entries = fs::read_dir(&self.directory)?.collect::<io::Result<Vec<_>>>()?;
        let mut paths: Vec<_> = entries.iter().map(fs::DirEntry::path).collect();
        paths.sort();
        for path in paths {
            let name = path.file_name().and_then(|name| name.to_str()).unwrap_or_default();
            let Some((key, number, extension)) = parse_file_name(name) else { continue };
            let length = fs::metadata(&path).map_or(0, |metadata| metadata.len());
            let object = ObjectHandle::new(key, length.saturating_sub(size_of::<u128>() as u64));
            usage.next_file_number = usage.next_file_number.max(number + 1);
            let is_complete = extension == COMPLETE_EXTENSION;
            let end = recover_prefix(&path, &object, is_complete).unwrap_or(0);
            let charge = compute_file_charge(&object, end);
            if end > 0
                && self.get_size() + charge <= self.max_limit
                && !usage.files_by_key.contains_key(&object.key)
            {
                let file = self.register_file(&mut usage, &object, number, charge);
                file.mark_written(&(0..end));
                file.is_complete.store(is_complete, Ordering::Release);
            } else {
                self.pending_removals.remove_file(path);
            }
        }
        self.update_limit();
        self.has_adopted_files.store(true, Ordering::Release);
        Ok(())
    }

    pub(crate) fn get_limit(&self) -> u64 {
        self.limit.load(Ordering::Relaxed)
    }

    /// Adapts the limit to the file system, so that a full one causes evictions instead of failed
    /// writes. Returns the new limit.
    fn update_limit(&self) -> u64 {
        let limit = (self.read_free_bytes)(&self.directory).map_or(u64::MAX, |free_bytes| {
            free_bytes.saturating_add(self.get_size()) / 100 * MAX_FILE_SYSTEM_PERCENT
        });
        let limit = limit.min(self.max_limit);
        self.limit.store(limit, Ordering::Relaxed);
        limit
    }

    pub(crate) fn contains(&self, object: &ObjectHandle, range: &Range<u64>) -> bool {
        self.files.read().get(&object.id).is_some_and(|entry| entry.file.contains(range))
    }

    /// Returns the file of `object` if it is open.
    pub(crate) fn find_descriptor(&self, object: &ObjectHandle) -> Option<Arc<File>> {
        let file_number = self.files.read().get(&object.id)?.file.number;
        self.descriptors.get(&file_number)
    }

    /// Reads `range` if it is cached. Unless `may_block` is set, a read that would wait for the
    /// device fails with `WouldBlock`. A concurrent eviction causes a miss, and no other error.
    pub(crate) fn read(
        &self,
        object: &ObjectHandle,
        range: Range<u64>,
        may_block: bool,
    ) -> io::Result<Option<Bytes>> {
        let truncation_count = self.truncation_count.load(Ordering::SeqCst);
        match self.read_without_lock(object, range.clone(), may_block) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Err(error),
            Ok(bytes) if self.truncation_count.load(Ordering::SeqCst) == truncation_count => {
                Ok(bytes)
            }
            _ => self.read_with_lock(object, range, may_block),
        }
    }

    /// Repeats a read that may have overlapped the truncation, the rename or the removal of its file.
    #[cold]
    fn read_with_lock(
        &self,
        object: &ObjectHandle,
        range: Range<u64>,
        may_block: bool,
    ) -> io::Result<Option<Bytes>> {
        let find_file = || self.files.read().get(&object.id).map(|entry| entry.file.clone());
        let Some(file) = find_file() else { return Ok(None) };
        let _version = match may_block {
            true => file.version.read(),
            false => file.version.try_read().ok_or(io::ErrorKind::WouldBlock)?,
        };
        let result = self.read_without_lock(object, range, may_block);
        let is_removed = find_file().is_none_or(|current| current.number != file.number);
        if is_removed { Ok(None) } else { result }
    }

    fn read_without_lock(
        &self,
        object: &ObjectHandle,
        range: Range<u64>,
        may_block: bool,
    ) -> io::Result<Option<Bytes>> {
        let files = self.files.read();
        let Some(entry) = files.get(&object.id) else { return Ok(None) };
        let (file, descriptor) = (&entry.file, entry.descriptor.upgrade());
        if !file.contains(&range) {
            // Closing a removed file can block, which must not happen under the lock.
            drop(files);
            return Ok(None);
        }
        file.is_referenced.store(true, Ordering::Relaxed);
        let read_count = file.read_count.load(Ordering::Relaxed);
        file.read_count.store(read_count.wrapping_add(1), Ordering::Relaxed);
        let needs_lookup = read_count.is_multiple_of(DESCRIPTOR_LOOKUP_INTERVAL);
        let file = (needs_lookup || descriptor.is_none()).then(|| file.clone());
        drop(files);
        let descriptor = match file {
            Some(file) => self.refresh_descriptor(&file, descriptor, may_block)?,
            None => descriptor.expect("a file without a descriptor is looked up"),
        };
        let may_block = may_block || self.is_in_memory.load(Ordering::Relaxed);
        let buffer = read_range(&descriptor, range.clone(), may_block)?;
        Ok(Some(object.apply_disk_mask(range.start, buffer.into())))
    }

    /// Looks up the descriptor of `file`, and stores it in the file's entry unless it is `previous`.
    fn refresh_descriptor(
        &self,
        file: &CachedFile,
        previous: Option<Arc<File>>,
        may_block: bool,
    ) -> io::Result<Arc<File>> {
        let descriptor = match may_block {
            true => self.open_descriptor(file)?,
            false => self.descriptors.get(&file.number).ok_or(io::ErrorKind::WouldBlock)?,
        };
        if !previous.is_some_and(|previous| Arc::ptr_eq(&previous, &descriptor))
            && let Some(entry) = self.files.write().get_mut(&file.object.id)
            && entry.file.number == file.number
        {
            entry.descriptor = Arc::downgrade(&descriptor);
        }
        Ok(descriptor)
    }

    /// Stores `chunks` at `offset`. They must cover whole pages, or end where the object ends.
    pub(crate) fn write(
        &self,
        object: &ObjectHandle,
        offset: u64,
        chunks: &[Bytes],
        source: WriteSource,
        now: Duration,
    ) -> io::Result<()> {
        self.recover_directory()?;
        let size: u64 = chunks.iter().map(|chunk| chunk.len() as u64).sum();
        let range = offset..offset + size;
        let Some(SpaceReservation { file, descriptor, version }) =
            self.reserve_space(object, &range, now)?
        else {
            return Ok(());
        };
        let current_version = file.version.read();
        if *current_version != version {
            // A truncation has released the reserved space.
            drop(current_version);
            return self.write(object, offset, chunks, source, now);
        }
        if source == WriteSource::Build {
            file.build_time.get_or_init(|| now);
        }
        if size >= MIN_PREALLOCATED_BYTES && !self.is_in_memory.load(Ordering::Relaxed) {
            preallocate_range(&descriptor, &range);
        }
        let mut position = offset;
        for chunk in chunks {
            for piece in object.apply_disk_mask(position, chunk.clone()).chunks(MAX_WRITE_BYTES) {
                descriptor.write_all_at(piece, position)?;
                position += piece.len() as u64;
            }
        }
        file.mark_written(&range);
        drop(current_version);
        if file.contains(&(0..object.size)) {
            let usage = self.usage.lock();
            let is_registered =
                usage.files_by_key.get(&object.key).is_some_and(|other| Arc::ptr_eq(other, &file));
            let is_complete = file.is_complete.load(Ordering::Acquire);
            // A truncation may have preceded the lock.
            if is_registered && !is_complete && file.contains(&(0..object.size)) {
                let _version = file.version.write();
                let complete_path = self.format_path(&file, COMPLETE_EXTENSION);
                fs::rename(self.format_path(&file, PARTIAL_EXTENSION), complete_path)?;
                file.is_complete.store(true, Ordering::Release);
            }
        }
        Ok(())
    }

    pub(crate) fn remove_object(&self, key: &str) {
        let removed_file = self.unregister_file(&mut self.usage.lock(), key);
        self.delete_files(removed_file);
    }

    pub(crate) fn remove_prefix(&self, prefix: &str) {
        let mut usage = self.usage.lock();
        let keys = usage.files_by_key.range(Arc::from(prefix)..).map(|(key, _)| key);
        let keys: Vec<_> = keys.take_while(|key| key.starts_with(prefix)).cloned().collect();
        let removed_files: Vec<_> =
            keys.iter().filter_map(|key| self.unregister_file(&mut usage, key)).collect();
        drop(usage);
        self.delete_files(removed_files);
    }

    /// Includes the objects whose files could not be removed yet.
    pub(crate) fn list_keys(&self) -> Vec<Arc<str>> {
        let mut keys = self.pending_removals.list_keys();
        keys.extend(self.files.read().values().map(|entry| entry.file.object.key.clone()));
        keys
    }

    pub(crate) fn get_size(&self) -> u64 {
        self.size.load(Ordering::Relaxed)
    }

    fn charge_file(
        &self,
        usage: &mut Usage,
        object: &ObjectHandle,
        charge: u64,
    ) -> io::Result<SpaceReservation> {
        if let Some(file) = usage.files_by_key.get(&object.key) {
            // Overlapping writes must not be charged beyond the size of the object.
            let max_charge = file.object.size.next_multiple_of(ALLOCATION_UNIT);
            let charge = charge.min(max_charge - file.charge.load(Ordering::Relaxed));
            file.charge.fetch_add(charge, Ordering::Relaxed);
            self.size.fetch_add(charge, Ordering::Relaxed);
            let (descriptor, version) = (self.open_descriptor(file)?, *file.version.read());
            return Ok(SpaceReservation { file: file.clone(), descriptor, version });
        }
        // The cache directory may be emptied at any time.
        fs::create_dir_all(&self.directory)?;
        let number = usage.next_file_number;
        usage.next_file_number += 1;
        let file = self.register_file(usage, object, number, charge);
        let descriptor =
            configure_reads(File::create_new(self.format_path(&file, PARTIAL_EXTENSION))?);
        descriptor.write_all_at(&object.id.to_le_bytes(), object.size)?;
        self.descriptors.insert(number, descriptor.clone());
        Ok(SpaceReservation { file, descriptor, version: 0 })
    }

    fn register_file(
        &self,
        usage: &mut Usage,
        object: &ObjectHandle,
        number: u64,
        charge: u64,
    ) -> Arc<CachedFile> {
        let word_count = object.size.div_ceil(PAGE_SIZE * 64);
        let file = Arc::new(CachedFile {
            object: object.clone(),
            number,
            charge: AtomicU64::new(charge),
            is_complete: AtomicBool::new(false),
            is_referenced: AtomicBool::new(false),
            read_count: AtomicU8::new(0),
            build_time: OnceLock::new(),
            version: RwLock::new(0),
            pages: (0..word_count).map(|_| AtomicU64::new(0)).collect(),
        });
        let Usage { files_by_key, eviction_queue, .. } = usage;
        if eviction_queue.len() > 2 * files_by_key.len() + 64 {
            eviction_queue.retain(|(key, number)| {
                files_by_key.get(key).is_some_and(|file| file.number == *number)
            });
        }
        eviction_queue.push_back((object.key.clone(), number));
        files_by_key.insert(object.key.clone(), file.clone());
        self.size.fetch_add(charge, Ordering::Relaxed);
        let entry = FileEntry { file: file.clone(), descriptor: Weak::new() };
        self.files.write().insert(object.id, entry);
        file
    }

    fn unregister_file(&self, usage: &mut Usage, key: &str) -> Option<Arc<CachedFile>> {
        let file = usage.files_by_key.remove(key)?;
        self.size.fetch_sub(file.charge.load(Ordering::Relaxed), Ordering::Relaxed);
        self.files.write().remove(&file.object.id);
        Some(file)
    }

    /// Unlinking a large file takes milliseconds, so this runs without the locks.
    fn delete_files(&self, files: impl IntoIterator<Item = Arc<CachedFile>>) {
        for file in files {
            self.pending_removals.remove_file(self.get_path(&file));
            self.descriptors.remove(&file.number);
        }
    }

    fn open_descriptor(&self, file: &CachedFile) -> io::Result<Arc<File>> {
        self.descriptors.get_or_insert_with(&file.number, || {
            File::options().read(true).write(true).open(self.get_path(file)).map(configure_reads)
        })
    }

    fn get_path(&self, file: &CachedFile) -> PathBuf {
        let is_complete = file.is_complete.load(Ordering::Acquire);
        self.format_path(file, if is_complete { COMPLETE_EXTENSION } else { PARTIAL_EXTENSION })
    }

    fn format_path(&self, file: &CachedFile, extension: &str) -> PathBuf {
        let escaped_key = file.object.key.replace('%', "%25").replace('/', "%2F");
        self.directory.join(format!("{escaped_key}.{}.{extension}", file.number))
    }
}

/// Returns `None` also for a file system that reports no size.
pub(crate) fn read_free_bytes(directory: &Path) -> Option<u64> {
    let statistics = rustix::fs::statvfs(directory).ok()?;
    (statistics.f_blocks > 0).then(|| statistics.f_bavail.saturating_mul(statistics.f_frsize))
}

fn get_page_indexes(range: &Range<u64>) -> Range<usize> {
    (range.start / PAGE_SIZE) as usize..range.end.div_ceil(PAGE_SIZE) as usize
}

#[cfg(test)]
mod tests;
