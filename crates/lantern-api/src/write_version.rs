//! The write versions at which a cluster starts to use new formats and messages.

use crate::ApiError;

/// The write version of release 0.4.
pub const RELEASE_0_4_WRITE_VERSION: u8 = 5;

/// The write version of release 0.5. A node stores or sends something that release 0.4 would misread
/// only while the cluster's write version is at least this value.
pub const RELEASE_0_5_WRITE_VERSION: u8 = 6;

/// Refuses a request for `feature`, which needs `min_write_version`, in a cluster at `write_version`.
pub fn require_write_version(
    feature: &str,
    min_write_version: u8,
    write_version: u8,
) -> Result<(), ApiError> {
    if write_version >= min_write_version {
        return Ok(());
    }
    Err(ApiError::invalid_request(format!(
        "{feature} needs write version {min_write_version}, but the cluster has {write_version}; the \
         write version rises ten minutes after the last node is upgraded"
    )))
}
