//! Packs: copies of a shared stream's uncovered records, ordered so that a successor reads few ranges.
//!
//! After every [`LogOptions::pack_slot_count`](crate::LogOptions) confirmed slots, the writer stores
//! a pack. It has one *fragment* for each tenant with records in those slots, and an index of all
//! uncovered fragments, those of earlier packs included. Tenants are ordered by their expected
//! successor, and each pack also merges the small fragments of one successor's tenants.
//!
//! ```text
//! pack 1   │ index │ A1 │ B1 │ C1 │
//! pack 2   │ index │ A1 A2 │ B2 │ C2 │
//! pack 3   │ index │ A3 │ B1 B2 B3 │ C3 │     B reads this index, one range, and the later segments
//! ```
//!
//! While a congested link delays the packs, the writer stores *interim indexes*: packs without
//! payloads, which end one slot before a delayed pack. Tenants then open without reading every segment.
//!
//! A pack is a cache. Segments stay until they are covered, the seal alone ends a stream, and
//! whatever cannot be read from a pack is read from them. `journal/packs.md` compares the variants.

mod plan;
mod read;
mod write;

pub(crate) use plan::PackQueue;
pub(crate) use read::{DecodedRange, PackedTail};
