//! Query execution on a snapshot.
