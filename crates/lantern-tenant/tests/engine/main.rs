//! Tests of one tenant on a real log and a simulated bucket, with a paused clock.

#![recursion_limit = "256"]

mod append_gate;
mod blind_writes;
mod bulk_patches;
mod cases;
mod corruption;
mod explain;
mod f16_vectors;
mod field_updates;
mod fused_targets;
mod graph;
mod heap;
mod indexing;
mod inherited_quantizers;
mod isolation;
mod large_rows;
mod load_tickets;
mod long_strings;
mod maintenance;
mod memory_estimates;
mod merge_memory;
mod merge_schedule;
mod model;
mod offset_pages;
mod patterns;
mod query_limits;
mod ranking;
mod readers;
mod reads;
mod recall;
mod recall_sweep;
mod relevance;
mod request_ids;
mod resources;
mod row_files;
mod schema;
mod storage_quota;
mod support;
mod text_analysis;
mod tied_scores;
mod transactions;
mod values;
mod vector_cache;
mod vector_data;
mod write_versions;
