//! The names and the layout of cache files, and the system calls that read them.

use std::{fs::File, io, os::unix::fs::FileExt, path::Path, sync::Arc};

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

/// Returns whether `directory` is on tmpfs, whose reads never wait for a device.
#[cfg(target_os = "linux")]
pub(super) fn is_in_memory(directory: &Path) -> bool {
    rustix::fs::statfs(directory).is_ok_and(|statistics| statistics.f_type == libc::TMPFS_MAGIC)
}

#[cfg(not(target_os = "linux"))]
pub(super) fn is_in_memory(_: &Path) -> bool {
    false
}

/// Fails with `WouldBlock` unless the kernel can return all bytes without waiting.
#[cfg(target_os = "linux")]
pub(super) fn read_from_page_cache(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    use rustix::io::{Errno, ReadWriteFlags, preadv2};
    match preadv2(file, &mut [io::IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT) {
        Ok(length) if length == buffer.len() => Ok(()),
        // Overlayfs and FUSE do not implement the flag, and any of their reads can wait for the device.
        Ok(_) | Err(Errno::OPNOTSUPP | Errno::NOSYS) => Err(io::ErrorKind::WouldBlock.into()),
        Err(errno) => Err(errno.into()),
    }
}

#[cfg(not(target_os = "linux"))]
pub(super) fn read_from_page_cache(_: &File, _: &mut [u8], _: u64) -> io::Result<()> {
    Err(io::ErrorKind::WouldBlock.into())
}
