//! Rust client: routing, retries and positions.
