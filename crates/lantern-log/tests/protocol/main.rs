//! The real log on a simulated bucket and virtual time.

mod append;
mod collection;
mod congestion;
mod corruption;
mod delegated_seals;
mod end_records;
mod erasure;
mod format;
mod gate;
mod harness;
mod locked_slots;
mod lost_objects;
mod newer_formats;
mod outdated_latencies;
mod packs;
mod random_faults;
mod reads;
mod repeats;
mod takeover;
mod unavailable_listings;
mod undetectable_losses;
