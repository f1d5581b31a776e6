//! Tests on real node and simulator processes, through the public API only.
//!
//! None asserts a duration, so they hold on a busy machine: every wait is for a condition, and
//! its timeout only ends a test that would otherwise hang.

#![allow(clippy::disallowed_methods)]

#[cfg(feature = "external-s3")]
mod contended;
mod external_s3;
mod faults;
mod harness;
#[path = "../support/mod.rs"]
mod support;
mod takeover;
