//! Bounds-checked primitives that every index decoder is built from.

/// Stored bytes that do not follow their format. The caller adds the object key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct DecodeError(pub &'static str);

/// Appends `value` as an unsigned LEB128 integer.
#[inline]
pub fn write_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Returns the varint of `value` as little-endian bytes with their count, if it has at most three. Unlike
/// [`write_varint`], it has no branch on the length, which would be mispredicted for random values.
#[inline(always)]
pub(crate) fn encode_short_varint(value: u64) -> Option<(u32, usize)> {
    let value = (value < 1 << 21).then_some(value as u32)?;
    let (has_second, has_third) = (u32::from(value >= 1 << 7), u32::from(value >= 1 << 14));
    let digits = value & 0x7f | value << 1 & 0x7f00 | value << 2 & 0x7f_0000;
    Some((digits | has_second << 7 | has_third << 15, (1 + has_second + has_third) as usize))
}

/// Appends the low `length` bytes of `word`, without a call to `memcpy`.
#[inline(always)]
pub(crate) fn append_prefix(output: &mut Vec<u8>, word: u32, length: usize) {
    let end = output.len() + length;
    output.extend_from_slice(&word.to_le_bytes());
    output.truncate(end);
}

/// Appends `bytes` after their length.
#[inline]
pub fn write_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    write_varint(output, bytes.len() as u64);
    output.extend_from_slice(bytes);
}

/// A cursor over untrusted bytes. No method panics or allocates.
#[derive(Clone, Debug)]
pub struct Reader<'a> {
    remaining: &'a [u8],
}

impl<'a> Reader<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { remaining: bytes }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.remaining.is_empty()
    }

    /// Returns the bytes that have not been read.
    #[inline]
    pub fn get_remaining(&self) -> &'a [u8] {
        self.remaining
    }

    #[inline]
    pub fn read_slice(&mut self, length: usize) -> Result<&'a [u8], DecodeError> {
        self.remaining.split_off(..length).ok_or(DecodeError("unexpected end of input"))
    }

    #[inline]
    pub fn read_array<const N: usize>(&mut self) -> Result<[u8; N], DecodeError> {
        let (array, remaining) =
            self.remaining.split_first_chunk().ok_or(DecodeError("unexpected end of input"))?;
        self.remaining = remaining;
        Ok(*array)
    }

    #[inline]
    pub fn read_u8(&mut self) -> Result<u8, DecodeError> {
        Ok(self.read_array::<1>()?[0])
    }

    #[inline(always)]
    pub fn read_varint(&mut self) -> Result<u64, DecodeError> {
        match self.remaining {
            [byte @ ..0x80, remaining @ ..] => {
                self.remaining = remaining;
                Ok(u64::from(*byte))
            }
            _ => self.read_long_varint(),
        }
    }

    /// Like [`Self::read_varint`], but faster where values of one and of two bytes alternate at random.
    #[inline(always)]
    pub(crate) fn read_mixed_varint(&mut self) -> Result<u64, DecodeError> {
        match *self.remaining {
            [first, second, ..] if first & second < 0x80 => {
                let has_second = first >> 7;
                self.remaining = &self.remaining[1 + usize::from(has_second)..];
                Ok(u64::from(first & 0x7f) | u64::from(second * has_second) << 7)
            }
            _ => {
                // A copy lets the caller keep `self` in registers.
                let mut reader = self.clone();
                let value = reader.read_varint();
                self.remaining = reader.remaining;
                value
            }
        }
    }

    fn read_long_varint(&mut self) -> Result<u64, DecodeError> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.read_u8()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(DecodeError("varint is longer than 10 bytes"))
    }

    #[inline]
    pub fn read_varint_u32(&mut self) -> Result<u32, DecodeError> {
        u32::try_from(self.read_varint()?).map_err(|_| DecodeError("varint exceeds 32 bits"))
    }

    /// Reads the length of a list whose elements take at least one byte each. The result is
    /// bounded by the input size, so it is safe to allocate for.
    #[inline]
    pub fn read_count(&mut self) -> Result<usize, DecodeError> {
        let count = self.read_varint()?;
        if count > self.remaining.len() as u64 {
            return Err(DecodeError("length exceeds the remaining input"));
        }
        Ok(count as usize)
    }

    /// Reads what [`write_bytes`] wrote.
    #[inline]
    pub fn read_bytes(&mut self) -> Result<&'a [u8], DecodeError> {
        let length = self.read_count()?;
        self.read_slice(length)
    }

    #[inline]
    pub fn read_str(&mut self) -> Result<&'a str, DecodeError> {
        decode_utf8(self.read_bytes()?)
    }
}

#[inline]
pub fn decode_utf8(bytes: &[u8]) -> Result<&str, DecodeError> {
    std::str::from_utf8(bytes).map_err(|_| DecodeError("string is not valid UTF-8"))
}
