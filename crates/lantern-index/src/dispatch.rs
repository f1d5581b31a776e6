//! Run-time selection of the instruction set.
//!
//! Kernels are plain Rust over fixed-size arrays. [`dispatch`] compiles each of them for AVX-512,
//! for AVX2 and for the target's baseline, which is NEON on Arm. No kernel reorders floating-point
//! operations, so all of them give identical results.

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum InstructionSet {
    Baseline,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    /// With the population count and the integer dot product extensions.
    #[cfg(target_arch = "x86_64")]
    Avx512,
}

#[cfg(test)]
thread_local! {
    /// Lets a test run the code for older processors.
    pub(crate) static MAX_INSTRUCTION_SET: std::cell::Cell<Option<InstructionSet>> =
        const { std::cell::Cell::new(None) };
}

impl InstructionSet {
    /// Returns an instruction set that this processor supports.
    #[inline]
    pub fn select() -> Self {
        let best = Self::detect();
        #[cfg(test)]
        let best = best.min(MAX_INSTRUCTION_SET.get().unwrap_or(best));
        best
    }

    /// Whether it has mask registers.
    #[inline]
    pub fn has_masks(self) -> bool {
        #[cfg(target_arch = "x86_64")]
        if self == Self::Avx512 {
            return true;
        }
        false
    }

    #[inline]
    fn detect() -> Self {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("popcnt")
            && is_x86_feature_detected!("bmi1")
            && is_x86_feature_detected!("bmi2")
        {
            let has_avx512 = is_x86_feature_detected!("avx512f")
                && is_x86_feature_detected!("avx512bw")
                && is_x86_feature_detected!("avx512dq")
                && is_x86_feature_detected!("avx512vl")
                && is_x86_feature_detected!("avx512vnni")
                && is_x86_feature_detected!("avx512vpopcntdq");
            return if has_avx512 { Self::Avx512 } else { Self::Avx2 };
        }
        Self::Baseline
    }
}

/// Runs `kernel` with the best instruction set. Only code that is inlined into it benefits, so
/// the closure and the functions that it calls must be `#[inline(always)]`.
#[inline(always)]
pub(crate) fn dispatch<T>(kernel: impl FnOnce() -> T) -> T {
    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx2,popcnt,bmi1,bmi2")]
    fn run_avx2<T>(kernel: impl FnOnce() -> T) -> T {
        kernel()
    }
    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512vnni,avx512vpopcntdq")]
    #[target_feature(enable = "popcnt,bmi1,bmi2")]
    fn run_avx512<T>(kernel: impl FnOnce() -> T) -> T {
        kernel()
    }
    match InstructionSet::select() {
        InstructionSet::Baseline => kernel(),
        // SAFETY: `select` has detected the features that the function enables.
        #[cfg(target_arch = "x86_64")]
        InstructionSet::Avx2 => unsafe { run_avx2(kernel) },
        // SAFETY: `select` has detected the features that the function enables.
        #[cfg(target_arch = "x86_64")]
        InstructionSet::Avx512 => unsafe { run_avx512(kernel) },
    }
}
