//! The id of a database, which tells it from another one that later takes its prefix.

use futures::future::try_join_all;
use lantern_bucket::{Bucket, BucketError, CreateOutcome, Priority};
use lantern_runtime::Runtime;

use crate::{Cluster, ClusterError, MEMBER_LIST_KEY, member_list::MemberList};

/// Holds 32 random hex digits and 8 of their checksum. It sorts before the member list, so a
/// recursive delete takes it first.
pub const DATABASE_ID_KEY: &str = "cluster/id";

/// The id starts with this until `lantern restore` has written every tenant.
pub const INCOMPLETE_RESTORE_PREFIX: &str = "restore-";

/// Holds the names of a backup's tenants, one on each line, so a restore depends on no listing. It
/// also tells a backup from a database.
pub const BACKUP_CATALOG_KEY: &str = "backup";

/// Holds the Unix time in milliseconds, in decimal, at which the last complete backup started.
pub const BACKUP_TIME_KEY: &str = "cluster/backup-time";

/// The first write version in which every node stores an id at its start.
const DATABASE_ID_WRITE_VERSION: u8 = 3;

/// The marker of a database that has been restored from a backup.
const RESTORED_KEY: &str = "restored";

/// Returns `None` until the first node of Lantern 0.2 or later has started on the database.
pub async fn read_database_id(bucket: &Bucket) -> Result<Option<String>, BucketError> {
    let object = bucket.get(DATABASE_ID_KEY, Priority::Log).await?;
    Ok(object.map(|object| String::from_utf8_lossy(&object.bytes).into_owned()))
}

/// Fails if `bucket` holds a backup, to which a node must not write.
pub async fn refuse_backup(bucket: &Bucket) -> Result<(), ClusterError> {
    match bucket.get(BACKUP_CATALOG_KEY, Priority::Log).await? {
        Some(_) => Err(ClusterError::Backup),
        None => Ok(()),
    }
}

/// Fails if `database_id` is the placeholder of a restore.
pub fn refuse_incomplete_restore(database_id: &str) -> Result<(), ClusterError> {
    match database_id.starts_with(INCOMPLETE_RESTORE_PREFIX) {
        true => Err(ClusterError::IncompleteRestore),
        false => Ok(()),
    }
}

/// Fails if `bucket` has objects of tenants, but no database. A node writes such objects between the
/// deletion of its database and its next poll, and a new database must not take them for its own.
pub async fn refuse_leftover_objects(bucket: &Bucket) -> Result<(), ClusterError> {
    let searches = ["tenants/", "runs/", "blobs/", "versions/", "streams/"]
        .map(|prefix| bucket.find_first_object(prefix, Priority::Log));
    let Some(key) = try_join_all(searches).await?.into_iter().flatten().next() else {
        return Ok(());
    };
    // A node and a restore write one of these before any object of a tenant.
    for key in [DATABASE_ID_KEY, MEMBER_LIST_KEY, RESTORED_KEY] {
        if bucket.get(key, Priority::Log).await?.is_some() {
            return Ok(());
        }
    }
    Err(ClusterError::LeftoverObject { key })
}

fn append_checksum(digits: &str) -> String {
    format!("{digits}{:08x}", twox_hash::XxHash3_64::oneshot(digits.as_bytes()) as u32)
}

/// Returns an id that is random after `prefix`.
pub fn create_database_id(prefix: &str, runtime: &Runtime) -> String {
    append_checksum(&format!("{prefix}{:032x}", runtime.random_u128())[..32])
}

fn is_intact(id: &str) -> bool {
    id.get(..32).is_some_and(|digits| append_checksum(digits) == id)
}

/// Also returns whether the database had no id when this call started.
pub(crate) async fn load_or_create_database_id(
    bucket: &Bucket,
    runtime: &Runtime,
) -> Result<(String, bool), ClusterError> {
    let mut is_new = false;
    loop {
        let (refusal, stored_id) = futures::join!(refuse_backup(bucket), read_database_id(bucket));
        refusal?;
        if let Some(id) = stored_id? {
            refuse_incomplete_restore(&id)?;
            return Ok((id, is_new));
        }
        is_new = true;
        refuse_leftover_objects(bucket).await?;
        let id = create_database_id("", runtime);
        let outcome =
            bucket.create(DATABASE_ID_KEY, id.clone().into_bytes(), Priority::Log).await?;
        if outcome != CreateOutcome::Exists {
            return Ok((id, is_new));
        }
    }
}

impl Cluster {
    /// Returns whether the id in `bucket` has a wrong checksum, or is missing although a member must
    /// have stored it. A copy of a stopped database has no members, and needs no id.
    pub async fn is_database_id_damaged(bucket: &Bucket) -> Result<bool, BucketError> {
        let object = bucket.get(MEMBER_LIST_KEY, Priority::Background).await?;
        let list = object.and_then(|object| MemberList::decode(&object.bytes).ok());
        let requires_id = list.is_some_and(|list| {
            list.write_version >= DATABASE_ID_WRITE_VERSION && !list.members.is_empty()
        });
        Ok(read_database_id(bucket).await?.map_or(requires_id, |id| !is_intact(&id)))
    }

    /// Makes this node fail for good unless the prefix still holds its database. Its bucket handle
    /// is closed too, so it confirms no segment and deletes no object of another database.
    pub(crate) async fn verify_database_id(
        &self,
        has_member_list: bool,
    ) -> Result<(), ClusterError> {
        let (expected, found) = (&self.0.database_id, read_database_id(&self.0.bucket).await?);
        // Damage to this one object, or its loss, stops no node.
        let is_lost = found
            .as_ref()
            .map_or(!has_member_list, |id| id != expected && is_intact(id) && is_intact(expected));
        if !is_lost {
            return Ok(());
        }
        let error = ClusterError::DatabaseLost { expected: expected.clone(), found };
        tracing::error!(%error, "this node has stopped serving");
        self.0.bucket.close(error.to_string());
        self.discard_list();
        Err(error)
    }
}
