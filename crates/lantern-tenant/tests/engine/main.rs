//! Tests of one tenant on a real log and a simulated bucket, with a paused clock.

mod corruption;
mod maintenance;
mod reads;
mod request_ids;
mod schema;
mod support;
mod transactions;
