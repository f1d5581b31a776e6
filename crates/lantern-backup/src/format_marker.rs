//! Makes build `4e462dd`, which ignores holds, refuse a backup without calling it damaged.
//!
//! Its `backup` refuses a target with a member list, even with `--adopt`, and its `verify` reports
//! a list of an unknown version as newer. So a backup has such a list from write version 4.

use anyhow::Result;
use lantern_cluster::MEMBER_LIST_KEY;

use crate::{Database, database::PRIORITY};

/// A backup's object [`MEMBER_LIST_KEY`]: the magic, version 255 and their CRC-32C.
pub const FORMAT_MARKER: &[u8] = b"LNML\xff\x80\x38\xf9\x8b";

impl Database {
    pub(crate) async fn has_format_marker(&self) -> Result<bool> {
        let object = self.bucket.get(MEMBER_LIST_KEY, PRIORITY).await?;
        Ok(object.is_some_and(|object| object.bytes == FORMAT_MARKER))
    }
}
