//! The write versions at which a cluster starts to use new formats and messages.

/// The write version of release 0.4. A node stores or sends something that release 0.3 cannot read
/// only while the cluster's write version is at least this value.
pub const RELEASE_0_4_WRITE_VERSION: u8 = 5;
