//! Records which tenants a node is responsible for, so that its eviction need not read every manifest.
//!
//! A node's *roster* names its open tenants, those that it is opening or has failed to open, and the
//! deleted ones whose objects it is collecting. The node rewrites it within [`UPLOAD_INTERVAL`] after
//! it has gained a name. No request waits for that, so the roster lacks the newest names. But a node
//! becomes responsible for a tenant by writing its manifest, and a listing has the time of each
//! manifest's last write. So every tenant that a failed node has left is in its roster, or has a
//! manifest that is at most [`MAX_UPLOAD_SECONDS`] older than the roster. Both times are the store's.
//!
//! A missing or damaged roster has all manifests read. A store whose clock has jumped back can hide a
//! tenant from this search until the next daily sweep.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use lantern_api::TenantName;
use lantern_bucket::{BucketError, CasOutcome, Priority};
use lantern_cache::{append_block, verify_block};
use lantern_cluster::NodeId;
use lantern_log::list_changed_tenants;

use super::{COLLECTION_INTERVAL, Collector};

const ROSTER_PREFIX: &str = "cluster/rosters/";
const UPLOAD_INTERVAL: Duration = Duration::from_secs(20);

/// An upload is cancelled after this time, and its last attempt may land 60 s later.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_UPLOAD_SECONDS: u64 = 120;

fn format_roster_key(node: NodeId) -> String {
    format!("{ROSTER_PREFIX}{node}")
}

/// A roster is one checksummed block with a name on each line.
fn encode_roster(names: &BTreeSet<TenantName>) -> Bytes {
    let (text, mut bytes) =
        (String::from_iter(names.iter().map(|name| format!("{name}\n"))), Vec::new());
    append_block(&mut bytes, text.as_bytes());
    bytes.into()
}

fn decode_roster(bytes: Bytes) -> Option<Vec<TenantName>> {
    str::from_utf8(&verify_block(bytes)?).ok()?.lines().map(|line| line.parse().ok()).collect()
}

impl Collector {
    pub(super) async fn run_roster_uploads(self: Arc<Self>) {
        let (bucket, key) =
            (self.context.cache.get_bucket(), format_roster_key(self.context.get_local().id));
        let (mut etag, mut stored_version) = (None, None);
        loop {
            // After a pause, the prefix may hold another database.
            while !self.context.cluster.holds_lease() {
                tokio::time::sleep(COLLECTION_INTERVAL).await;
            }
            let version = self.ownership.get_roster_version();
            // A drain releases tenants whose pins the sweep must find, so it leaves the roster as it is.
            if stored_version != Some(version) && self.context.is_ready() {
                let roster = encode_roster(&self.ownership.list_roster_names());
                let write =
                    bucket.compare_and_swap(&key, etag.as_ref(), roster, Priority::Checkpoint);
                match tokio::time::timeout(UPLOAD_TIMEOUT, write).await {
                    Ok(Ok(CasOutcome::Won(new_etag))) => {
                        (etag, stored_version) = (Some(new_etag), Some(version))
                    }
                    Ok(Ok(CasOutcome::Lost { current } | CasOutcome::Unknown { current })) => {
                        etag = current.map(|object| object.etag);
                    }
                    Ok(Err(_)) | Err(_) => {}
                }
            }
            tokio::time::sleep(UPLOAD_INTERVAL).await;
        }
    }

    /// Returns names that include every tenant of the former members `nodes`, or `None` if one of
    /// them has no usable roster.
    pub(super) async fn list_former_tenants(
        &self,
        nodes: &[NodeId],
    ) -> Result<Option<BTreeSet<TenantName>>, BucketError> {
        let bucket = self.context.cache.get_bucket();
        let (mut names, mut min_time_seconds) = (BTreeSet::new(), u64::MAX);
        for key in nodes.iter().copied().map(format_roster_key) {
            // If a late write lands between the two reads, the earlier time only adds names.
            let Some(metadata) = bucket.get_metadata(&key, Priority::Background).await? else {
                return Ok(None);
            };
            let object = bucket.get(&key, Priority::Background).await?;
            let Some(roster) = object.and_then(|object| decode_roster(object.bytes)) else {
                return Ok(None);
            };
            names.extend(roster);
            min_time_seconds = min_time_seconds.min(metadata.modification_time_seconds);
        }
        names.extend(
            list_changed_tenants(bucket, min_time_seconds.saturating_sub(MAX_UPLOAD_SECONDS))
                .await?,
        );
        Ok(Some(names))
    }

    /// Deletes the rosters of the nodes that are neither members nor awaiting their sweep.
    pub(super) async fn delete_unused_rosters(&self) -> Result<(), BucketError> {
        let bucket = self.context.cache.get_bucket();
        let objects = bucket.list(ROSTER_PREFIX, Priority::Background).await?;
        let view = self.context.cluster.get_view();
        let members = view.members.iter().map(|member| member.peer.id);
        let used_keys = BTreeSet::from_iter(
            members.chain(view.evicted_nodes.iter().copied()).map(format_roster_key),
        );
        let keys =
            objects.into_iter().map(|object| object.key).filter(|key| !used_keys.contains(key));
        bucket.delete_many(&Vec::from_iter(keys), Priority::Background).await
    }
}
