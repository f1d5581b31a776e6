//! Several nodes on an in-memory bucket and network, in virtual time.

mod admission;
mod caches;
mod erasure;
mod failures;
mod handovers;
mod harness;
mod held_requests;
mod history;
mod known_issues_takeover;
mod late_requests;
mod orphaned_blobs;
mod overload;
mod pins;
mod placement;
mod quotas;
mod readers;
mod request_budget;
mod rolling_updates;
mod slow_link;
mod slow_takeover;
mod status;
mod tail_bound;
mod tenants;
mod traffic;
mod upgrades;
