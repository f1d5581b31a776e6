//! A byte buffer that reserves its capacity before it allocates it.

use std::io;

use lantern_api::ApiError;

use super::{MemoryAccount, Reservation};

const MIN_CAPACITY: usize = 4 << 10;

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

    pub fn into_parts(self) -> (Vec<u8>, Reservation) {
        (self.bytes, self.reservation)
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
