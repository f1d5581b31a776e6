//! The rows that may be among the nearest, across all parts of a snapshot.

/// The standard deviations by which a key may differ from its estimate, in either direction.
const MAX_DEVIATION_COUNT: f64 = 4.0;

/// A row with its exact or estimated sort key.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Candidate {
    pub part_index: u32,
    pub ordinal: u32,
    /// Whether `key` comes from the stored vector and not from a code.
    pub is_exact: bool,
    pub key: f64,
    /// The standard deviation of `key`.
    pub deviation: f64,
}

impl Candidate {
    /// Returns the least and the greatest key within `deviation_count` standard deviations.
    pub fn get_key_range(&self, deviation_count: f64) -> [f64; 2] {
        match deviation_count * self.deviation {
            f64::INFINITY => [f64::NEG_INFINITY, f64::INFINITY],
            error => [self.key - error, self.key + error],
        }
    }

    /// Whether the exact key is plausibly at most `threshold`.
    pub fn may_reach(&self, threshold: f64) -> bool {
        self.deviation == f64::INFINITY
            || self.key - MAX_DEVIATION_COUNT * self.deviation <= threshold
    }
}

/// Keeps every candidate that may be among the `capacity` nearest. So the number of rows to rerank
/// follows from the error of the codes on this data, and needs no tuning.
pub struct Shortlist {
    capacity: usize,
    candidates: Vec<Candidate>,
    /// The least upper bounds of keys, unordered. Selecting in batches beats a heap.
    upper_bounds: Vec<f64>,
    /// A key that `capacity` rows are known to reach.
    capacity_threshold: f64,
    /// The same, or less after [`Self::restrict_to_targets`].
    threshold: f64,
    /// These two are the arguments of that call. `targets` loses the rows beyond `capacity_threshold`.
    leading_count: usize,
    targets: Vec<Candidate>,
}

impl Shortlist {
    /// `capacity` must be positive.
    pub fn new(capacity: usize) -> Self {
        Self {
            capacity,
            candidates: Vec::new(),
            upper_bounds: Vec::new(),
            capacity_threshold: f64::INFINITY,
            threshold: f64::INFINITY,
            leading_count: capacity,
            targets: Vec::new(),
        }
    }

    /// From now on, keeps only the candidates that may be among the nearest `leading_count`, or that may be
    /// among the nearest `capacity` and no farther than one of `targets`. That suffices for the ranks of the
    /// targets. It does not offer them. `leading_count` must be from 1 to the capacity.
    pub fn restrict_to_targets(&mut self, leading_count: usize, targets: Vec<Candidate>) {
        (self.leading_count, self.targets) = (leading_count, targets);
        self.lower_threshold();
    }

    pub(super) fn get_capacity(&self) -> usize {
        self.capacity
    }

    /// Returns the candidates in no particular order, including some that are too far by now.
    pub fn get_candidates(&self) -> &[Candidate] {
        &self.candidates
    }

    /// Returns a key above which no row is needed, or infinity.
    #[inline]
    pub fn get_threshold(&self) -> f64 {
        self.threshold
    }

    /// Returns a key that `capacity` rows are known to reach, or infinity.
    pub(super) fn get_capacity_threshold(&self) -> f64 {
        self.capacity_threshold
    }

    /// Adds `candidate` unless it is too far. Returns whether the threshold may have fallen.
    #[inline]
    pub fn offer_candidate(&mut self, mut candidate: Candidate) -> bool {
        let upper_bound = candidate.key + MAX_DEVIATION_COUNT * candidate.deviation;
        if !upper_bound.is_finite() {
            // The estimate overflowed, so only the exact key can tell.
            (candidate.key, candidate.deviation) = (f64::INFINITY, f64::INFINITY);
        } else if upper_bound < self.capacity_threshold {
            self.upper_bounds.push(upper_bound);
        }
        if candidate.may_reach(self.threshold) {
            self.candidates.push(candidate);
        }
        let is_full = self.upper_bounds.len() > self.capacity + self.capacity / 4;
        if is_full {
            self.lower_threshold();
        }
        is_full
    }

    /// Brings the threshold up to date with all candidates.
    pub fn lower_threshold(&mut self) {
        if self.upper_bounds.len() >= self.capacity {
            let (_, last, _) =
                self.upper_bounds.select_nth_unstable_by(self.capacity - 1, f64::total_cmp);
            self.capacity_threshold = self.capacity_threshold.min(*last);
            self.threshold = self.threshold.min(*last);
            self.upper_bounds.truncate(self.capacity);
        }
        if self.leading_count < self.capacity && self.leading_count <= self.upper_bounds.len() {
            let (_, &mut leading_key, _) =
                self.upper_bounds.select_nth_unstable_by(self.leading_count - 1, f64::total_cmp);
            self.targets.retain(|target| target.may_reach(self.capacity_threshold));
            let target_keys =
                self.targets.iter().map(|target| target.get_key_range(MAX_DEVIATION_COUNT)[1]);
            self.threshold = self.threshold.min(target_keys.fold(leading_key, f64::max));
        }
    }

    /// Returns the candidates that may be among the nearest, by ascending key, part and ordinal.
    pub fn sort_candidates(&mut self) -> &mut Vec<Candidate> {
        self.lower_threshold();
        self.candidates.retain(|candidate| candidate.may_reach(self.threshold));
        sort_candidates(&mut self.candidates);
        &mut self.candidates
    }
}

/// Sorts by ascending key, part and ordinal.
pub fn sort_candidates(candidates: &mut [Candidate]) {
    // Most candidates are in order already, which the stable sort exploits.
    candidates.sort_by(|left, right| {
        let get_location = |candidate: &Candidate| (candidate.part_index, candidate.ordinal);
        left.key.total_cmp(&right.key).then_with(|| get_location(left).cmp(&get_location(right)))
    });
}
