//! Byte buffers that hold a reservation.

use std::io;

use bytes::Bytes;
use lantern_api::ApiError;

use super::{MemoryAccount, Reservation};

const MIN_CAPACITY: usize = 4 << 10;

/// Returns `bytes`, which keep `guard` alive until their last clone or slice is dropped.
pub fn attach_guard(bytes: Bytes, guard: impl Send + 'static) -> Bytes {
    struct GuardedBytes<G>(Bytes, G);
    impl<G> AsRef<[u8]> for GuardedBytes<G> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }
    Bytes::from_owner(GuardedBytes(bytes, guard))
}

/// A buffer whose capacity is the next power of two, so only bytes that exist cause a reservation.
pub struct ReservedBuffer {
    bytes: Vec<u8>,
    expected_length: usize,
    reservation: Reservation,
}

impl ReservedBuffer {
    /// `expected_length` only limits the spare capacity.
    pub fn new(account: &MemoryAccount, expected_length: Option<u64>) -> Self {
        let expected_length = expected_length.map_or(usize::MAX, |length| length as usize);
        Self { bytes: Vec::new(), expected_length, reservation: account.record_bytes(0) }
    }

    pub fn get_length(&self) -> usize {
        self.bytes.len()
    }

    /// Appends `chunk`, or fails like [`Reservation::grow`].
    #[inline]
    pub fn append_bytes(&mut self, chunk: &[u8]) -> Result<(), ApiError> {
        if chunk.len() > self.bytes.capacity() - self.bytes.len() {
            self.grow_capacity(self.bytes.len() + chunk.len())?;
        }
        self.bytes.extend_from_slice(chunk);
        Ok(())
    }

    #[cold]
    fn grow_capacity(&mut self, length: usize) -> Result<(), ApiError> {
        let capacity =
            length.next_power_of_two().max(MIN_CAPACITY).min(self.expected_length).max(length);
        self.reservation.grow_to(capacity)?;
        self.bytes.reserve_exact(capacity - self.bytes.len());
        Ok(())
    }

    /// Returns the contents, which stay reserved for as long as the account exists.
    pub fn transfer_to_account(mut self) -> Bytes {
        self.reservation.transfer_to_account(self.bytes.capacity());
        self.bytes.into()
    }

    /// Returns the contents, and releases their reservation.
    pub fn into_bytes(self) -> Bytes {
        self.bytes.into()
    }
}

/// An error wraps the [`ApiError`] of the refusal.
impl io::Write for ReservedBuffer {
    fn write(&mut self, chunk: &[u8]) -> io::Result<usize> {
        self.write_all(chunk).map(|()| chunk.len())
    }

    #[inline]
    fn write_all(&mut self, chunk: &[u8]) -> io::Result<()> {
        self.append_bytes(chunk).map_err(io::Error::other)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
