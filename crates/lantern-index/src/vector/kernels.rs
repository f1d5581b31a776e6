//! The integer dot products of a query with codes.
//!
//! Each kernel has a portable form, which defines its result and which the compiler vectorizes for
//! NEON, and a form for AVX2. Processors with AVX-512 run the latter too, except for single sign codes.

use super::simd::InstructionSet;

/// One AVX2 register.
pub(super) type Register = [u8; REGISTER_BYTES];
pub(super) const REGISTER_BYTES: usize = 32;

/// The largest magnitude of a value in a [`SignQuery`]. The sum of eight such values fits into a byte.
pub(super) const MAX_SIGN_LEVEL: i8 = 15;
/// Added to each entry of a lookup table, so that it is not negative.
const TABLE_BIAS: i32 = 4 * MAX_SIGN_LEVEL as i32;

/// Returns the byte of a register that belongs to the row `lane` of a group of heads. Even and odd
/// bytes are summed separately, so this order gives the sums in the order of the rows.
pub(super) const fn get_head_byte_index(lane: usize) -> usize {
    lane % 16 * 2 + lane / 16
}

/// A vector of small integers, arranged for products with sign codes, in which a set bit stands for 1
/// and a clear bit for -1.
pub(super) struct SignQuery {
    instruction_set: InstructionSet,
    /// The values, padded with zeros to whole registers of a code. AVX-512 uses a code as a mask, and has
    /// them in their order. Otherwise each register has a *plane* for each bit of a byte, with the
    /// values that those 32 bits multiply.
    values: Vec<[[i8; REGISTER_BYTES]; 8]>,
    sum: i32,
    /// For each half of each byte of a head, and each of its 16 patterns, [`TABLE_BIAS`] plus the sum of
    /// the values at the set bits.
    head_tables: Vec<[[u8; 16]; 2]>,
    head_sum: i32,
}

impl SignQuery {
    /// `levels` are within [`MAX_SIGN_LEVEL`]. Their length and `head_length` are multiples of 64.
    #[inline(always)]
    pub fn new(levels: &[i8], head_length: usize) -> Self {
        const BIT_MASKS: [[i8; 16]; 4] = {
            let (mut masks, mut index) = ([[0; 16]; 4], 0);
            while index < 64 {
                masks[index / 16][index % 16] = -((index as i8 % 16) >> (index / 16) & 1);
                index += 1;
            }
            masks
        };
        let instruction_set = InstructionSet::select();
        let mut values = vec![[[0; REGISTER_BYTES]; 8]; levels.len().div_ceil(8 * REGISTER_BYTES)];
        values.as_flattened_mut().as_flattened_mut()[..levels.len()].copy_from_slice(levels);
        if !instruction_set.has_masks() {
            for planes in &mut values {
                let ordered = *planes;
                for (byte_index, levels) in
                    ordered.as_flattened().as_chunks::<8>().0.iter().enumerate()
                {
                    for bit in 0..8 {
                        planes[bit][byte_index] = levels[bit];
                    }
                }
            }
        }
        let head = &levels[..head_length];
        let mut head_tables = vec![[[TABLE_BIAS as u8; 16]; 2]; head_length / 8];
        for (table, levels) in
            head_tables.as_flattened_mut().iter_mut().zip(head.as_chunks::<4>().0)
        {
            for (masks, level) in BIT_MASKS.iter().zip(levels) {
                for pattern in 0..16 {
                    table[pattern] = table[pattern].wrapping_add_signed(masks[pattern] & level);
                }
            }
        }
        let [sum, head_sum] = [levels, head]
            .map(|levels| levels.iter().fold(0i32, |sum, &level| sum.wrapping_add(level.into())));
        Self { instruction_set, values, sum, head_tables, head_sum }
    }

    /// Returns the dot product with the sign code at the start of `code`, which must fill whole registers.
    #[inline(always)]
    pub fn multiply_code(&self, code: &[u8]) -> i32 {
        let registers = code[..self.values.len() * REGISTER_BYTES].as_chunks().0;
        let selected_sum = match self.instruction_set {
            // SAFETY: `select` has detected the features that the function enables.
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Avx512 => unsafe {
                avx512::sum_selected_values(registers, &self.values)
            },
            // SAFETY: `select` has detected AVX2.
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Avx2 => unsafe { avx2::sum_selected_values(registers, &self.values) },
            InstructionSet::Baseline => sum_selected_values(registers, &self.values),
        };
        (2 * selected_sum).wrapping_sub(self.sum)
    }

    /// Returns the dot products with a group of 32 `heads`, which has one register for each byte of
    /// a head. Meanwhile it prefetches as many bytes from `upcoming` on, since a burst would stall it.
    #[inline(always)]
    pub fn multiply_heads(&self, heads: &[Register], upcoming: *const i8) -> [i32; REGISTER_BYTES] {
        let sums = self.sum_table_entries(heads, upcoming);
        let constant = 4 * TABLE_BIAS * self.head_tables.len() as i32 + self.head_sum;
        let mut dots = [0; REGISTER_BYTES];
        for lane in 0..REGISTER_BYTES {
            dots[lane] = (2 * i32::from(sums[lane])).wrapping_sub(constant);
        }
        dots
    }

    #[inline(always)]
    fn sum_table_entries(&self, heads: &[Register], upcoming: *const i8) -> [u16; REGISTER_BYTES] {
        #[cfg(target_arch = "x86_64")]
        if self.instruction_set >= InstructionSet::Avx2 {
            // SAFETY: `select` has detected AVX2.
            return unsafe { avx2::sum_table_entries(heads, &self.head_tables, upcoming) };
        }
        let _ = upcoming;
        let mut sums = [0u16; REGISTER_BYTES];
        for (bytes, tables) in heads.iter().zip(&self.head_tables) {
            // Masks vectorize where table lookups do not. An entry with one set bit gives its value.
            let mut entries = [2 * TABLE_BIAS as u8; REGISTER_BYTES];
            for bit in 0..8 {
                let level = tables[bit / 4][1 << (bit % 4)].wrapping_sub(TABLE_BIAS as u8);
                for lane in 0..REGISTER_BYTES {
                    let term = if bytes[lane] >> bit & 1 == 1 { level } else { 0 };
                    entries[lane] = entries[lane].wrapping_add(term);
                }
            }
            for lane in 0..REGISTER_BYTES {
                sums[lane] = sums[lane].wrapping_add(entries[lane].into());
            }
        }
        std::array::from_fn(|lane| sums[get_head_byte_index(lane)])
    }
}

/// Sums the values of `planes` whose bits are set in `code`.
#[cfg_attr(target_arch = "x86_64", inline(never))]
fn sum_selected_values(code: &[Register], planes: &[[[i8; REGISTER_BYTES]; 8]]) -> i32 {
    let mut sums = [0i16; REGISTER_BYTES];
    for (bytes, planes) in code.iter().zip(planes) {
        let mut terms = [0i8; REGISTER_BYTES];
        for (bit, plane) in planes.iter().enumerate() {
            for lane in 0..REGISTER_BYTES {
                let term = if bytes[lane] >> bit & 1 == 1 { plane[lane] } else { 0 };
                terms[lane] = terms[lane].wrapping_add(term);
            }
        }
        for lane in 0..REGISTER_BYTES {
            sums[lane] = sums[lane].wrapping_add(terms[lane].into());
        }
    }
    sums.iter().fold(0i32, |total, &sum| total.wrapping_add(sum.into()))
}

/// Returns the dot product of `values` with the `levels` of a fine code, whose low nibbles belong to
/// the first half of `values`. `top_bits` is a sign code that adds a fifth bit to each level.
#[inline(always)]
pub(super) fn multiply_fine_code(
    instruction_set: InstructionSet,
    levels: &[u8],
    top_bits: Option<&[u8]>,
    values: &[i8],
) -> i32 {
    let (low_values, high_values) = values.split_at(values.len() / 2);
    let top_dot = match top_bits {
        Some(bits) => 16 * sum_values_at_bits(instruction_set, bits, values),
        None => 0,
    };
    #[cfg(target_arch = "x86_64")]
    if instruction_set >= InstructionSet::Avx2 {
        let (low_values, high_values) = (low_values.as_chunks().0, high_values.as_chunks().0);
        // SAFETY: callers get `instruction_set` from `select`, which has detected AVX2.
        return top_dot
            + unsafe { avx2::multiply_fine_code(levels.as_chunks().0, low_values, high_values) };
    }
    let (mut low_dot, mut high_dot) = (0i32, 0i32);
    for ((&level, &low), &high) in levels.iter().zip(low_values).zip(high_values) {
        low_dot = low_dot.wrapping_add(i32::from(level & 15).wrapping_mul(low.into()));
        high_dot = high_dot.wrapping_add(i32::from(level >> 4).wrapping_mul(high.into()));
    }
    top_dot + low_dot + high_dot
}

/// Sums the `values` whose bits are set in the sign code `bits`. Unlike a [`SignQuery`], it takes
/// values of any size and in their own order.
#[inline(always)]
fn sum_values_at_bits(instruction_set: InstructionSet, bits: &[u8], values: &[i8]) -> i32 {
    match instruction_set {
        // SAFETY: callers get `instruction_set` from `select`, which has detected these features.
        #[cfg(target_arch = "x86_64")]
        InstructionSet::Avx512 => unsafe { avx512::sum_values_at_bits(bits, values) },
        // SAFETY: callers get `instruction_set` from `select`, which has detected AVX2.
        #[cfg(target_arch = "x86_64")]
        InstructionSet::Avx2 => unsafe { avx2::sum_values_at_bits(bits, values) },
        InstructionSet::Baseline => {
            let mut sums = [0i32; 8];
            for (&byte, values) in bits.iter().zip(values.as_chunks::<8>().0) {
                for bit in 0..8 {
                    let term = if byte >> bit & 1 == 1 { values[bit] } else { 0 };
                    sums[bit] = sums[bit].wrapping_add(term.into());
                }
            }
            sums.iter().sum()
        }
    }
}

/// For each half of each byte of a slice of a head, and each of its 16 patterns, the sum of the magnitudes of
/// the levels whose signs differ from the pattern.
pub(super) type MismatchTables = [[[u8; 16]; 2]; 8];

/// The magnitudes of `levels` must be below 32.
#[inline(always)]
pub(super) fn create_mismatch_tables(
    instruction_set: InstructionSet,
    levels: &[i8; 64],
) -> MismatchTables {
    #[cfg(target_arch = "x86_64")]
    if instruction_set >= InstructionSet::Avx2 {
        // SAFETY: callers get `instruction_set` from `select`, which has detected AVX2.
        return unsafe { avx2::create_mismatch_tables(levels) };
    }
    let _ = instruction_set;
    let mut tables = MismatchTables::default();
    for (table, levels) in tables.as_flattened_mut().iter_mut().zip(levels.as_chunks::<4>().0) {
        for (bit, &level) in levels.iter().enumerate() {
            for (pattern, entry) in table.iter_mut().enumerate() {
                *entry += (if pattern >> bit & 1 == 1 { -level } else { level }).max(0) as u8;
            }
        }
    }
    tables
}

/// Returns a bit for each of 32 heads whose `slices` have entries in `tables` with a sum, saturated at 255, of
/// at most `max_weight`.
#[inline(always)]
pub(super) fn find_matching_lanes<const SLICE_COUNT: usize>(
    instruction_set: InstructionSet,
    slices: [&[Register; 8]; SLICE_COUNT],
    tables: &[MismatchTables; SLICE_COUNT],
    max_weight: u8,
) -> u32 {
    #[cfg(target_arch = "x86_64")]
    if instruction_set >= InstructionSet::Avx2 {
        // SAFETY: callers get `instruction_set` from `select`, which has detected AVX2.
        return unsafe { avx2::find_matching_lanes(slices, tables, max_weight) };
    }
    let _ = instruction_set;
    let mut sums = [0u8; REGISTER_BYTES];
    for (bytes, tables) in slices.into_iter().flatten().zip(tables.as_flattened()) {
        // Masks vectorize where table lookups do not. A set bit changes the entry of the pattern 0.
        let mut entries = [tables[0][0] + tables[1][0]; REGISTER_BYTES];
        for bit in 0..8 {
            let change = tables[bit / 4][1 << (bit % 4)].wrapping_sub(tables[bit / 4][0]);
            for lane in 0..REGISTER_BYTES {
                let term = if bytes[lane] >> bit & 1 == 1 { change } else { 0 };
                entries[lane] = entries[lane].wrapping_add(term);
            }
        }
        for lane in 0..REGISTER_BYTES {
            sums[lane] = sums[lane].saturating_add(entries[lane]);
        }
    }
    let is_match = |lane: usize| sums[get_head_byte_index(lane)] <= max_weight;
    (0..REGISTER_BYTES).fold(0, |mask, lane| mask | u32::from(is_match(lane)) << lane)
}

/// Returns a bit for each of `values` that is at most `threshold`.
#[inline(always)]
pub(super) fn find_lanes_within(
    instruction_set: InstructionSet,
    values: &[f32; 32],
    threshold: f32,
) -> u32 {
    #[cfg(target_arch = "x86_64")]
    if instruction_set >= InstructionSet::Avx2 {
        // SAFETY: callers get `instruction_set` from `select`, which has detected AVX2.
        return unsafe { avx2::find_lanes_within(values, threshold) };
    }
    let _ = instruction_set;
    (0..32).fold(0, |mask, lane| mask | u32::from(values[lane] <= threshold) << lane)
}

#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::*;
    use std::mem::transmute;

    use super::{REGISTER_BYTES, Register};

    /// Each word of the code is the mask of one addition of 64 values.
    #[target_feature(enable = "avx512f,avx512bw,avx512vnni")]
    #[inline]
    pub fn sum_selected_values(code: &[Register], values: &[[[i8; REGISTER_BYTES]; 8]]) -> i32 {
        let mut sums = _mm512_setzero_si512();
        for (bytes, values) in code.iter().zip(values) {
            // SAFETY: both types are 256 bytes without invalid values.
            let values = unsafe { transmute::<[[i8; REGISTER_BYTES]; 8], [__m512i; 4]>(*values) };
            let mut terms = _mm512_setzero_si512();
            for (&word, values) in bytes.as_chunks().0.iter().zip(values) {
                terms = _mm512_mask_add_epi8(terms, u64::from_le_bytes(word), terms, values);
            }
            sums = _mm512_dpbusd_epi32(sums, _mm512_set1_epi8(1), terms);
        }
        _mm512_reduce_add_epi32(sums)
    }

    #[target_feature(enable = "avx512f,avx512bw,avx512vnni")]
    #[inline]
    pub fn sum_values_at_bits(bits: &[u8], values: &[i8]) -> i32 {
        let mut sums = _mm512_setzero_si512();
        for (&word, &values) in bits.as_chunks().0.iter().zip(values.as_chunks().0) {
            // SAFETY: both types are 64 bytes without invalid values.
            let values = unsafe { transmute::<[i8; 64], __m512i>(values) };
            sums = _mm512_dpbusd_epi32(
                sums,
                _mm512_maskz_set1_epi8(u64::from_le_bytes(word), 1),
                values,
            );
        }
        _mm512_reduce_add_epi32(sums)
    }
}

#[cfg(target_arch = "x86_64")]
pub(super) mod avx2 {
    use std::arch::x86_64::*;
    use std::mem::transmute;

    use super::{MismatchTables, REGISTER_BYTES, Register};
    use crate::prefetch::prefetch_stream;

    #[inline(always)]
    fn load_unsigned(bytes: &Register) -> __m256i {
        // SAFETY: both types are 32 bytes without invalid values.
        unsafe { transmute::<Register, __m256i>(*bytes) }
    }

    #[inline(always)]
    fn load_signed(bytes: &[i8; REGISTER_BYTES]) -> __m256i {
        // SAFETY: both types are 32 bytes without invalid values.
        unsafe { transmute::<[i8; REGISTER_BYTES], __m256i>(*bytes) }
    }

    #[target_feature(enable = "avx2")]
    #[inline]
    fn sum_lanes(sums: __m256i) -> i32 {
        let sums = _mm_add_epi32(_mm256_castsi256_si128(sums), _mm256_extracti128_si256::<1>(sums));
        let sums = _mm_add_epi32(sums, _mm_unpackhi_epi64(sums, sums));
        _mm_cvtsi128_si32(_mm_add_epi32(sums, _mm_shuffle_epi32::<1>(sums)))
    }

    /// `psignb` keeps a value for a positive byte, clears it for zero, and negates it for the top bit.
    #[target_feature(enable = "avx2")]
    #[inline]
    pub fn sum_selected_values(code: &[Register], planes: &[[[i8; REGISTER_BYTES]; 8]]) -> i32 {
        let mut sums = _mm256_setzero_si256();
        for (bytes, planes) in code.iter().zip(planes) {
            let (bytes, mut terms) = (load_unsigned(bytes), _mm256_setzero_si256());
            for (bit, plane) in planes.iter().enumerate() {
                let bits = _mm256_and_si256(bytes, _mm256_set1_epi8((1u8 << bit) as i8));
                let term = _mm256_sign_epi8(load_signed(plane), bits);
                terms = if bit < 7 {
                    _mm256_add_epi8(terms, term)
                } else {
                    _mm256_sub_epi8(terms, term)
                };
            }
            sums = _mm256_add_epi16(sums, _mm256_maddubs_epi16(_mm256_set1_epi8(1), terms));
        }
        sum_lanes(_mm256_madd_epi16(sums, _mm256_set1_epi16(1)))
    }

    /// Looks up four bits of 32 rows with each `pshufb`, as the "fast scan" of FAISS does.
    #[target_feature(enable = "avx2")]
    #[inline]
    pub fn sum_table_entries(
        heads: &[Register],
        tables: &[[[u8; 16]; 2]],
        upcoming: *const i8,
    ) -> [u16; REGISTER_BYTES] {
        let mask = _mm256_set1_epi8(15);
        let (mut all_sums, mut odd_sums) = (_mm256_setzero_si256(), _mm256_setzero_si256());
        let pairs = heads.as_chunks::<2>().0.iter().zip(tables.as_chunks::<2>().0);
        for (line_index, (heads, tables)) in pairs.enumerate() {
            prefetch_stream(upcoming.wrapping_add(2 * REGISTER_BYTES * line_index));
            for (bytes, tables) in heads.iter().zip(tables) {
                // SAFETY: both types are 32 bytes without invalid values.
                let [low, high] = unsafe { transmute::<[[u8; 16]; 2], [__m128i; 2]>(*tables) };
                let (low, high) =
                    (_mm256_broadcastsi128_si256(low), _mm256_broadcastsi128_si256(high));
                let bytes = load_unsigned(bytes);
                let entries = _mm256_add_epi8(
                    _mm256_shuffle_epi8(low, _mm256_and_si256(bytes, mask)),
                    _mm256_shuffle_epi8(
                        high,
                        _mm256_and_si256(_mm256_srli_epi16::<4>(bytes), mask),
                    ),
                );
                all_sums = _mm256_add_epi16(all_sums, entries);
                odd_sums = _mm256_add_epi16(odd_sums, _mm256_srli_epi16::<8>(entries));
            }
        }
        let even_sums = _mm256_sub_epi16(all_sums, _mm256_slli_epi16::<8>(odd_sums));
        // SAFETY: both types are 64 bytes without invalid values.
        unsafe { transmute::<[__m256i; 2], [u16; REGISTER_BYTES]>([even_sums, odd_sums]) }
    }

    #[target_feature(enable = "avx2")]
    #[inline]
    pub fn create_mismatch_tables(levels: &[i8; 64]) -> MismatchTables {
        // For each bit of a pattern: the index of its level, and the sign of a level that it contradicts.
        const OPERANDS: [[[i8; REGISTER_BYTES]; 2]; 4] = {
            let (mut operands, mut index) = ([[[0; REGISTER_BYTES]; 2]; 4], 0);
            while index < 4 * REGISTER_BYTES {
                let (bit, lane) = (index / REGISTER_BYTES, index % REGISTER_BYTES);
                operands[bit][0][lane] = (lane / 16 * 4 + bit) as i8;
                operands[bit][1][lane] = if lane >> bit & 1 == 1 { -1 } else { 1 };
                index += 1;
            }
            operands
        };
        let mut tables = MismatchTables::default();
        for (tables, levels) in tables.iter_mut().zip(levels.as_chunks::<8>().0) {
            let levels = _mm256_set1_epi64x(i64::from_le_bytes(levels.map(i8::cast_unsigned)));
            let mut entries = _mm256_setzero_si256();
            for [indexes, signs] in &OPERANDS {
                let levels = _mm256_shuffle_epi8(levels, load_signed(indexes));
                let terms = _mm256_sign_epi8(levels, load_signed(signs));
                entries = _mm256_add_epi8(entries, _mm256_max_epi8(terms, _mm256_setzero_si256()));
            }
            // SAFETY: both types are 32 bytes without invalid values.
            *tables = unsafe { transmute::<__m256i, [[u8; 16]; 2]>(entries) };
        }
        tables
    }

    #[target_feature(enable = "avx2")]
    #[inline]
    pub fn find_matching_lanes<const SLICE_COUNT: usize>(
        slices: [&[Register; 8]; SLICE_COUNT],
        tables: &[MismatchTables; SLICE_COUNT],
        max_weight: u8,
    ) -> u32 {
        let (mask, mut sums) = (_mm256_set1_epi8(15), _mm256_setzero_si256());
        for (index, tables) in tables.as_flattened().iter().enumerate() {
            // SAFETY: both types are 32 bytes without invalid values.
            let [low, high] = unsafe { transmute::<[[u8; 16]; 2], [__m128i; 2]>(*tables) };
            let (low, high) = (_mm256_broadcastsi128_si256(low), _mm256_broadcastsi128_si256(high));
            let bytes = load_unsigned(&slices[index / 8][index % 8]);
            let entries = _mm256_add_epi8(
                _mm256_shuffle_epi8(low, _mm256_and_si256(bytes, mask)),
                _mm256_shuffle_epi8(high, _mm256_and_si256(_mm256_srli_epi16::<4>(bytes), mask)),
            );
            sums = _mm256_adds_epu8(sums, entries);
        }
        let excess = _mm256_subs_epu8(sums, _mm256_set1_epi8(max_weight.cast_signed()));
        let is_match = _mm256_cmpeq_epi8(excess, _mm256_setzero_si256());
        // The even bytes belong to the first 16 rows, and the odd ones to the others.
        let even_bytes = _mm256_srai_epi16::<8>(_mm256_slli_epi16::<8>(is_match));
        let packed = _mm256_packs_epi16(even_bytes, _mm256_srai_epi16::<8>(is_match));
        _mm256_movemask_epi8(_mm256_permute4x64_epi64::<0b11_01_10_00>(packed)) as u32
    }

    #[target_feature(enable = "avx2")]
    #[inline]
    pub fn multiply_fine_code(
        levels: &[Register],
        low_values: &[[i8; REGISTER_BYTES]],
        high_values: &[[i8; REGISTER_BYTES]],
    ) -> i32 {
        let (mask, mut sums) = (_mm256_set1_epi8(15), _mm256_setzero_si256());
        for ((levels, low_values), high_values) in levels.iter().zip(low_values).zip(high_values) {
            let levels = load_unsigned(levels);
            let high_levels = _mm256_and_si256(_mm256_srli_epi16::<4>(levels), mask);
            let products = _mm256_add_epi16(
                _mm256_maddubs_epi16(_mm256_and_si256(levels, mask), load_signed(low_values)),
                _mm256_maddubs_epi16(high_levels, load_signed(high_values)),
            );
            sums = _mm256_add_epi32(sums, _mm256_madd_epi16(products, _mm256_set1_epi16(1)));
        }
        sum_lanes(sums)
    }

    /// Copies each byte of a word to eight lanes, each of which keeps one of its bits.
    #[target_feature(enable = "avx2")]
    #[inline]
    pub fn sum_values_at_bits(bits: &[u8], values: &[i8]) -> i32 {
        const ONES: i64 = 0x0101_0101_0101_0101;
        let byte_indexes = _mm256_setr_epi64x(0, ONES, 2 * ONES, 3 * ONES);
        let bit_masks = _mm256_set1_epi64x(i64::from_le_bytes([1, 2, 4, 8, 16, 32, 64, 128]));
        let mut sums = _mm256_setzero_si256();
        for (&word, values) in bits.as_chunks().0.iter().zip(values.as_chunks().0) {
            let bytes =
                _mm256_shuffle_epi8(_mm256_set1_epi32(i32::from_le_bytes(word)), byte_indexes);
            let factors = _mm256_min_epu8(_mm256_and_si256(bytes, bit_masks), _mm256_set1_epi8(1));
            let products = _mm256_maddubs_epi16(factors, load_signed(values));
            sums = _mm256_add_epi32(sums, _mm256_madd_epi16(products, _mm256_set1_epi16(1)));
        }
        sum_lanes(sums)
    }

    #[target_feature(enable = "avx2")]
    #[inline]
    pub fn find_lanes_within(values: &[f32; 32], threshold: f32) -> u32 {
        // SAFETY: both types are 128 bytes without invalid values.
        let registers = unsafe { transmute::<[f32; 32], [__m256; 4]>(*values) };
        let mut mask = 0;
        for (index, values) in registers.into_iter().enumerate() {
            let is_within = _mm256_cmp_ps::<_CMP_LE_OQ>(values, _mm256_set1_ps(threshold));
            mask |= (_mm256_movemask_ps(is_within) as u32) << (8 * index);
        }
        mask
    }

    /// Returns the dot products of one or two biased `vectors` with four `centroids`, without the bias.
    /// `pmaddubsw` would saturate on the biased bytes, so it gets their magnitudes, and the centroids
    /// get their signs.
    #[target_feature(enable = "avx2")]
    #[inline]
    pub fn multiply_tile<const N: usize>(
        vectors: [&[u8]; N],
        centroids: [&[i8]; 4],
    ) -> [[i32; 4]; N] {
        let (bias, ones) = (_mm256_set1_epi8(i8::MIN), _mm256_set1_epi16(1));
        let count = centroids[0].len() / REGISTER_BYTES;
        let vectors = vectors.map(|vector| &vector.as_chunks().0[..count]);
        let centroids = centroids.map(|centroid| &centroid.as_chunks().0[..count]);
        let mut sums = [[_mm256_setzero_si256(); 4]; N];
        for index in 0..count {
            for (sums, vector) in sums.iter_mut().zip(vectors) {
                let values = _mm256_xor_si256(load_unsigned(&vector[index]), bias);
                let magnitudes = _mm256_abs_epi8(values);
                for (sum, centroid) in sums.iter_mut().zip(centroids) {
                    let factors = _mm256_sign_epi8(load_signed(&centroid[index]), values);
                    let products = _mm256_maddubs_epi16(magnitudes, factors);
                    *sum = _mm256_add_epi32(*sum, _mm256_madd_epi16(products, ones));
                }
            }
        }
        let mut dots = [[0; 4]; N];
        for (dots, [a, b, c, d]) in dots.iter_mut().zip(sums) {
            let all = _mm256_hadd_epi32(_mm256_hadd_epi32(a, b), _mm256_hadd_epi32(c, d));
            let total =
                _mm_add_epi32(_mm256_castsi256_si128(all), _mm256_extracti128_si256::<1>(all));
            // SAFETY: both types are 16 bytes without invalid values.
            *dots = unsafe { transmute::<__m128i, [i32; 4]>(total) };
        }
        dots
    }
}
