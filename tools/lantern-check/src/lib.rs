//! Oracles that see only Lantern's public API.
//!
//! - [`ReferenceTenant`] answers every request by brute force.
//! - [`history`] checks what clients sent and received against the five promises.
//! - [`Workload`] generates calls whose replies that checker can judge, on any transport.
//! - [`chunk`] defines rows that one query verifies in all four models.

pub mod chunk;
pub mod history;
mod reference;
pub mod reply;
mod workload;

pub use reference::{ReferenceTenant, compare_responses, search_tenants};
pub use workload::{Call, Delivery, Workload};
