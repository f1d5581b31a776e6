//! The names and the layout of cache files, and the system calls that read them.

use std::{fs::File, io, ops::Range, os::unix::fs::FileExt, path::Path, sync::Arc};

use super::PAGE_SIZE;
use crate::ObjectHandle;

pub(super) const COMPLETE_EXTENSION: &str = "object";
pub(super) const PARTIAL_EXTENSION: &str = "partial";

/// Returns the object key, the file number and the extension of a file that this tier created.
pub(super) fn parse_file_name(name: &str) -> Option<(String, u64, &str)> {
    let mut fields = name.rsplitn(3, '.');
    let extension =
        fields.next().filter(|name| [COMPLETE_EXTENSION, PARTIAL_EXTENSION].contains(name))?;
    let number = fields.next()?.parse().ok().filter(|number| *number < 1 << 62)?;
    Some((fields.next()?.replace("%2F", "/").replace("%25", "%"), number, extension))
}

/// Replaces the bytes of `object` from `offset` on with a hole, which the object's id follows.
pub(super) fn erase_suffix(file: &File, object: &ObjectHandle, offset: u64) -> io::Result<()> {
    file.set_len(offset)?;
    file.write_all_at(&object.id.to_le_bytes(), object.size)
}

/// Replaces `range` of `file` with a hole.
#[cfg(target_os = "linux")]
pub(super) fn erase_range(file: &File, range: Range<u64>) -> io::Result<()> {
    let flags = rustix::fs::FallocateFlags::KEEP_SIZE | rustix::fs::FallocateFlags::PUNCH_HOLE;
    Ok(rustix::fs::fallocate(file, flags, range.start, range.end - range.start)?)
}

#[cfg(not(target_os = "linux"))]
pub(super) fn erase_range(_: &File, _: Range<u64>) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

/// Returns the length of the prefix of `object` that an earlier process has written to `path`.
pub(super) fn recover_prefix(
    path: &Path,
    object: &ObjectHandle,
    is_complete: bool,
) -> io::Result<u64> {
    let (file, mut id) = (File::options().read(true).write(true).open(path)?, [0; 16]);
    file.read_exact_at(&mut id, object.size)?;
    if u128::from_le_bytes(id) != object.id {
        return Ok(0);
    }
    if is_complete {
        return Ok(object.size);
    }
    let hole_offset = rustix::fs::seek(&file, rustix::fs::SeekFrom::Hole(0))?;
    let end = hole_offset.min(object.size) / PAGE_SIZE * PAGE_SIZE;
    erase_suffix(&file, object, end).map(|()| end)
}

/// Turns off readahead, since queries read scattered blocks and merges ask for large ranges themselves. It also
/// turns off access times, whose update can wait for the file system's journal even in a read that must not block.
pub(super) fn configure_reads(file: File) -> Arc<File> {
    #[cfg(target_os = "linux")]
    {
        let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random);
        let _ = rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::NOATIME);
    }
    Arc::new(file)
}

/// Allocates the blocks of `range` with one call. Otherwise ext4 reserves each block on its own, which is
/// 30% of the CPU time of a write. A failure is left to that write.
#[cfg(target_os = "linux")]
pub(super) fn preallocate_range(file: &File, range: &Range<u64>) {
    let flags = rustix::fs::FallocateFlags::KEEP_SIZE;
    let _ = rustix::fs::fallocate(file, flags, range.start, range.end - range.start);
}

#[cfg(not(target_os = "linux"))]
pub(super) fn preallocate_range(_: &File, _: &Range<u64>) {}

/// Returns whether `directory` is on tmpfs, whose reads never wait for a device.
#[cfg(target_os = "linux")]
pub(super) fn is_in_memory(directory: &Path) -> bool {
    rustix::fs::statfs(directory).is_ok_and(|statistics| statistics.f_type == libc::TMPFS_MAGIC)
}

#[cfg(not(target_os = "linux"))]
pub(super) fn is_in_memory(_: &Path) -> bool {
    false
}

/// Returns `range` of `file`. Unless `may_block` is set, it fails with `WouldBlock` unless the kernel can return
/// all bytes without waiting.
pub(super) fn read_range(file: &File, range: Range<u64>, may_block: bool) -> io::Result<Vec<u8>> {
    let length = (range.end - range.start) as usize;
    let mut buffer = Vec::with_capacity(length);
    if !may_block {
        read_from_page_cache(file, &mut buffer, length, range.start)?;
    }
    while buffer.len() < length {
        let offset = range.start + buffer.len() as u64;
        let read = || rustix::io::pread(file, rustix::buffer::spare_capacity(&mut buffer), offset);
        if rustix::io::retry_on_intr(read)? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    buffer.truncate(length);
    Ok(buffer)
}

/// Reads `length` bytes into the capacity of the empty `buffer`. The safe `preadv2` takes only initialized
/// memory, and zeroing that took a tenth of the CPU time of a read.
#[cfg(target_os = "linux")]
fn read_from_page_cache(
    file: &File,
    buffer: &mut Vec<u8>,
    length: usize,
    offset: u64,
) -> io::Result<()> {
    use std::os::fd::AsRawFd;
    assert!(buffer.is_empty(), "buffer has {} bytes", buffer.len());
    let target = &mut buffer.spare_capacity_mut()[..length];
    let vector = libc::iovec { iov_base: target.as_mut_ptr().cast(), iov_len: length };
    // The kernel takes the offset as two words, and ignores the second if the first has 64 bits.
    let [descriptor, count, low_offset, high_offset, flags]: [libc::c_long; 5] =
        [file.as_raw_fd() as _, 1, offset as _, (offset >> 32) as _, libc::RWF_NOWAIT as _];
    // SAFETY: `vector` describes `length` writable bytes, and `file` keeps the descriptor open.
    let result = unsafe {
        libc::syscall(
            libc::SYS_preadv2,
            descriptor,
            &raw const vector,
            count,
            low_offset,
            high_offset,
            flags,
        )
    };
    match usize::try_from(result).map_err(|_| io::Error::last_os_error()) {
        Ok(read_length) if read_length == length => {
            // SAFETY: the kernel has initialized the first `length` bytes.
            unsafe { buffer.set_len(length) };
            Ok(())
        }
        // Overlayfs and FUSE do not implement the flag, and any of their reads can wait for the device.
        Err(error) if !matches!(error.raw_os_error(), Some(libc::EOPNOTSUPP | libc::ENOSYS)) => {
            Err(error)
        }
        _ => Err(io::ErrorKind::WouldBlock.into()),
    }
}

#[cfg(not(target_os = "linux"))]
fn read_from_page_cache(_: &File, _: &mut Vec<u8>, _: usize, _: u64) -> io::Result<()> {
    Err(io::ErrorKind::WouldBlock.into())
}
