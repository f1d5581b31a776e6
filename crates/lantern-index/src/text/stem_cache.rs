//! A process-wide, lock-free memo of word to term. Stemming costs about ten times as much as the
//! rest of analysis, and few words are new.
//!
//! The key is the word itself and not a hash, so no text can change the term of another word, and
//! the contents of the cache never affect a result.

use std::sync::LazyLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, fence};

use super::Term;

/// The sixteenth byte of a key holds the language and the analyzer version.
pub(super) const MAX_CACHED_WORD_BYTES: usize = 15;

/// 131,072 entries in 4 MiB.
const SET_BITS: u32 = 16;

/// A sequence lock: `version` is odd while a writer changes the other fields.
struct Entry {
    version: AtomicU64,
    key: [AtomicU64; 2],
    term: AtomicU64,
}

/// The entries that a key may occupy, in one cache line.
#[repr(align(64))]
struct Set([Entry; 2]);

/// On the heap, where it gets huge pages. In a static array, nearly every lookup misses the TLB.
static SETS: LazyLock<Box<[Set]>> =
    LazyLock::new(|| (0..1 << SET_BITS).map(|_| Set([Entry::new(), Entry::new()])).collect());

impl Entry {
    const fn new() -> Self {
        let key = [AtomicU64::new(0), AtomicU64::new(0)];
        Self { version: AtomicU64::new(0), key, term: AtomicU64::new(0) }
    }

    #[inline]
    fn load(&self, key: [u64; 2]) -> Option<Term> {
        let version = self.version.load(Acquire);
        let stored_key = [self.key[0].load(Relaxed), self.key[1].load(Relaxed)];
        let term = self.term.load(Relaxed);
        fence(Acquire);
        (stored_key == key && self.version.load(Relaxed) == version & !1).then_some(term)
    }

    /// Does nothing if another thread is writing this entry.
    fn store(&self, key: [u64; 2], term: Term) {
        let version = self.version.load(Relaxed) & !1;
        if self.version.compare_exchange(version, version + 1, Acquire, Relaxed).is_ok() {
            fence(Release);
            self.key[0].store(key[0], Relaxed);
            self.key[1].store(key[1], Relaxed);
            self.term.store(term, Relaxed);
            self.version.store(version + 2, Release);
        }
    }
}

#[inline]
fn get_set(key: u128) -> &'static Set {
    let hash =
        (key as u64 ^ ((key >> 64) as u64).rotate_left(29)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    &SETS[(hash >> (64 - SET_BITS)) as usize]
}

/// Starts loading the entries of `key`, which is about to be looked up.
#[inline]
pub(super) fn prefetch_key(key: u128) {
    crate::prefetch::prefetch_line(get_set(key));
}

/// Returns the term of the non-zero `key`, calling `compute` if it is not cached.
#[inline]
pub(super) fn get_or_insert(key: u128, compute: impl FnOnce() -> Term) -> Term {
    let Set([first, second]) = get_set(key);
    let key = [key as u64, (key >> 64) as u64];
    first.load(key).or_else(|| second.load(key)).unwrap_or_else(|| {
        let term = compute();
        // Replace the entries alternately, which is first in, first out.
        let is_first_older = first.version.load(Relaxed) <= second.version.load(Relaxed);
        if is_first_older { first } else { second }.store(key, term);
        term
    })
}
