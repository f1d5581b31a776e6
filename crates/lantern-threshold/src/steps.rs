//! A deterministic measure of computation.
//!
//! A step stands for about 10 ns. The primitives whose cost depends on stored data record their
//! steps, so that a loop around them can yield without knowing that cost, and so that a test can
//! measure one poll without a clock.

use std::cell::Cell;

thread_local! {
    static STEP_COUNT: Cell<u64> = const { Cell::new(0) };
}

#[inline]
pub fn record_steps(step_count: usize) {
    STEP_COUNT.set(STEP_COUNT.get() + step_count as u64);
}

/// Returns the total of [`record_steps`] on the calling thread.
#[inline]
pub fn get_step_count() -> u64 {
    STEP_COUNT.get()
}
