//! Membership, failure detection and placement.
