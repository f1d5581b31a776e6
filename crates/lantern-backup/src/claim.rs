//! Keeps nodes and other restores out of a prefix until its restore is complete.
//!
//! A restore and the first node both begin by creating the database's id, so only one of them gets
//! the prefix. The restore stores a placeholder, which nodes refuse, and replaces it at the end.
//!
//! Nodes of earlier releases ignore the placeholder, and might not read the restored tenants. So the
//! restore also stores a member list without members at this release's write version, on which they exit.

use anyhow::{Result, bail, ensure};
use lantern_bucket::{CasOutcome, Etag};
use lantern_cluster::{
    ClusterError, DATABASE_ID_KEY, INCOMPLETE_RESTORE_PREFIX, MEMBER_LIST_KEY, create_database_id,
    encode_initial_member_list, is_initial_member_list, read_database_id, refuse_leftover_objects,
};
use lantern_log::Log;
use serde::Serialize;

use crate::{Database, database::PRIORITY};

const SUPERSEDED_MESSAGE: &str = "a node or another restore has started on the target";

/// The right to write any tenant of a prefix that no node has served.
pub(crate) struct RestoreClaim<'a> {
    target: &'a Database,
    id: String,
    etag: Etag,
}

/// Returns a hash of `value` that fits into a database id.
pub(crate) fn format_hash(value: &impl Serialize) -> Result<String> {
    let bytes = postcard::to_extend(value, Vec::new())?;
    Ok(format!("{:012x}", twox_hash::XxHash3_64::oneshot(&bytes) >> 16))
}

impl Database {
    /// Returns whether a node has ever written the member list of this prefix.
    pub(crate) async fn has_had_node(&self) -> Result<bool> {
        let object = self.bucket.get(MEMBER_LIST_KEY, PRIORITY).await?;
        Ok(object.is_some_and(|object| !is_initial_member_list(&object.bytes)))
    }
}

impl<'a> RestoreClaim<'a> {
    /// Claims an empty `target`, or takes over from an earlier restore with the same `command_hash`.
    /// Returns `None` if `target` holds a database.
    pub async fn claim_prefix(target: &'a Database, command_hash: &str) -> Result<Option<Self>> {
        let id_prefix = format!("{INCOMPLETE_RESTORE_PREFIX}{command_hash}");
        let stored_id = target.bucket.get(DATABASE_ID_KEY, PRIORITY).await?;
        match stored_id.as_ref().map(|object| String::from_utf8_lossy(&object.bytes)) {
            _ if target.has_had_node().await? => return Ok(None),
            Some(id) if id.starts_with(INCOMPLETE_RESTORE_PREFIX) => ensure!(
                id.starts_with(&id_prefix),
                "the target holds an incomplete restore of another backup, generation or set of tenants; repeat that command, or restore into an empty prefix"
            ),
            Some(_) => return Ok(None),
            None if target.contains_key(Log::RESTORED_KEY).await? => return Ok(None),
            None => match refuse_leftover_objects(&target.bucket).await {
                Err(ClusterError::LeftoverObject { key }) => {
                    bail!("the target has the object {key}; restore into an empty prefix")
                }
                result => result?,
            },
        }
        let expected = stored_id.map(|object| object.etag);
        let claim = Self::write_id(target, expected.as_ref(), &id_prefix).await?;
        let position = target.log.get_recovery_origin().0.to_string();
        target.bucket.create(Log::RESTORED_KEY, position.into_bytes(), PRIORITY).await?;
        target.bucket.create(MEMBER_LIST_KEY, encode_initial_member_list(), PRIORITY).await?;
        Ok(Some(claim))
    }

    /// Fails if a later restore has taken over, after which a node may have started.
    pub async fn verify_ownership(&self) -> Result<()> {
        let stored_id = read_database_id(&self.target.bucket).await?;
        ensure!(stored_id.as_ref() == Some(&self.id), SUPERSEDED_MESSAGE);
        Ok(())
    }

    /// Lets nodes start. The id begins with `content_hash`, by which a rerun recognizes its result.
    pub async fn publish_database(self, content_hash: &str) -> Result<()> {
        // A node of an earlier release may have started before the member list was stored.
        ensure!(!self.target.has_had_node().await?, SUPERSEDED_MESSAGE);
        Self::write_id(self.target, Some(&self.etag), content_hash).await.map(drop)
    }

    async fn write_id(target: &'a Database, expected: Option<&Etag>, prefix: &str) -> Result<Self> {
        let id = create_database_id(prefix, &target.runtime);
        let write =
            target.bucket.compare_and_swap(DATABASE_ID_KEY, expected, id.clone().into(), PRIORITY);
        let CasOutcome::Won(etag) = write.await? else { bail!(SUPERSEDED_MESSAGE) };
        Ok(Self { target, id, etag })
    }
}
