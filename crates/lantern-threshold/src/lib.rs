//! Sizes at which code takes another path, which tests shrink so that small data takes it too.
//!
//! A [`Threshold`] has its production value unless a [`ShrunkThresholds`] exists on the calling
//! thread, which costs one thread-local load to find out. Its value must affect only speed, memory
//! and layout: no answer, and nothing that a decoder has to know.
//!
//! [`record_steps`] measures work without a clock, for the scheduler and for tests.

mod steps;

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    fs, io,
    ops::RangeInclusive,
    panic::Location,
    path::Path,
};

pub use steps::{get_step_count, record_steps};

thread_local! {
    static SHRINKING: Cell<Option<Shrinking>> = const { Cell::new(None) };
    static COUNTS: RefCell<ThresholdCounts> = RefCell::default();
}

/// Which test values the thresholds take.
#[derive(Clone, Copy, Debug)]
pub enum Shrinking {
    /// The seed selects a half, three quarters or all of them, and a log-uniform value for each.
    Random { seed: u64 },
    /// Each takes its largest test value.
    All,
}

pub struct Threshold {
    production_value: usize,
    test_values: RangeInclusive<usize>,
    declaration: &'static Location<'static>,
}

impl Threshold {
    #[track_caller]
    pub const fn new(production_value: usize, test_values: RangeInclusive<usize>) -> Self {
        assert!(*test_values.start() > 0 && *test_values.end() <= production_value);
        Self { production_value, test_values, declaration: Location::caller() }
    }

    /// Returns the value without counting a comparison.
    #[inline]
    pub fn get_value(&self) -> usize {
        SHRINKING.get().map_or(self.production_value, |shrinking| self.shrink_value(shrinking))
    }

    /// Returns the value as a limit on one step of `total_size`, and counts whether that exceeds it.
    #[inline]
    pub fn get_limit_for(&self, total_size: usize) -> usize {
        self.is_exceeded_by(total_size);
        self.get_value()
    }

    #[inline]
    pub fn is_exceeded_by(&self, size: usize) -> bool {
        match SHRINKING.get() {
            None => size > self.production_value,
            Some(shrinking) => self.count_comparison(size > self.shrink_value(shrinking)),
        }
    }

    #[inline]
    pub fn is_reached_by(&self, size: usize) -> bool {
        self.is_exceeded_by(size.saturating_add(1))
    }

    #[cold]
    fn count_comparison(&self, is_above: bool) -> bool {
        let key = (self.declaration.file(), self.declaration.line());
        COUNTS
            .with_borrow_mut(|counts| counts.0.entry(key).or_default()[usize::from(is_above)] += 1);
        is_above
    }

    #[cold]
    fn shrink_value(&self, shrinking: Shrinking) -> usize {
        let (min, max) = self.test_values.clone().into_inner();
        let Shrinking::Random { seed } = shrinking else { return max };
        // The line is left out, so that an edit of the file keeps the values of a seed.
        let identity = [self.production_value, max, self.declaration.file().len()];
        let hash = identity.iter().fold(mix_bits(seed), |hash, &part| mix_bits(hash ^ part as u64));
        if hash % 4 < mix_bits(seed) % 3 {
            return self.production_value;
        }
        let fraction = (hash >> 32) as f64 / (1u64 << 32) as f64;
        (min as f64 * ((max + 1) as f64 / min as f64).powf(fraction)) as usize
    }
}

/// One step of SplitMix64.
fn mix_bits(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// Shrinks the thresholds of this thread and counts their comparisons, until it is dropped.
#[must_use]
pub struct ShrunkThresholds(());

impl ShrunkThresholds {
    pub fn new(shrinking: Shrinking) -> Self {
        SHRINKING.set(Some(shrinking));
        Self(())
    }

    pub fn into_counts(self) -> ThresholdCounts {
        COUNTS.take()
    }
}

impl Drop for ShrunkThresholds {
    fn drop(&mut self) {
        SHRINKING.set(None);
        COUNTS.take();
    }
}

/// By the file and line of its declaration, how often a size was below and above a threshold.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ThresholdCounts(BTreeMap<(&'static str, u32), [u64; 2]>);

impl ThresholdCounts {
    pub fn add_counts(&mut self, other: Self) {
        for (key, [below, above]) in other.0 {
            let counts = self.0.entry(key).or_default();
            *counts = [counts[0] + below, counts[1] + above];
        }
    }

    /// Describes each threshold under `path`, relative to the workspace, of which one side never ran.
    /// It finds them in the source, so it includes those that were never compared.
    pub fn list_uncovered(&self, path: &str) -> io::Result<Vec<String>> {
        let full_path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path);
        let mut descriptions = Vec::new();
        if full_path.is_dir() {
            for entry in fs::read_dir(full_path)? {
                let entry_path = format!("{path}/{}", entry?.file_name().display());
                descriptions.extend(self.list_uncovered(&entry_path)?);
            }
            descriptions.sort();
            return Ok(descriptions);
        }
        for (line_number, line) in (1..).zip(fs::read_to_string(full_path)?.lines()) {
            let [below, above] = self.0.get(&(path, line_number)).copied().unwrap_or_default();
            if line.contains(" Threshold::new(") && below.min(above) == 0 {
                descriptions.push(format!("{path}: {line} had {below} sizes below, {above} above"));
            }
        }
        Ok(descriptions)
    }
}
