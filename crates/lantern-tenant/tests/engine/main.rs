//! Tests of one tenant on a real log and a simulated bucket, with a paused clock.

mod append_gate;
mod bulk_patches;
mod cases;
mod corruption;
mod explain;
mod field_updates;
mod graph;
mod heap;
mod indexing;
mod maintenance;
mod merge_schedule;
mod model;
mod patterns;
mod query_limits;
mod ranking;
mod readers;
mod reads;
mod recall;
mod relevance;
mod request_ids;
mod resources;
mod schema;
mod storage_quota;
mod support;
mod transactions;
mod values;
