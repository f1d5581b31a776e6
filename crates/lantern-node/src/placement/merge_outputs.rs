//! The objects that running merges have uploaded, and that no checkpoint names yet.
//!
//! A large merge takes minutes, and its run serves queries from the moment it is installed. Warming
//! that began with the next checkpoint would leave those queries to the bucket for seconds. So the
//! owner lists each object as soon as it is uploaded. It keeps those objects in its own cache, and the
//! tenant's readers and cache homes ask it for the list and download their parts while the merge runs.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use lantern_api::TenantName;
use lantern_cache::{ObjectHandle, StoredObject};
use lantern_cluster::Assignment;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::Placement;
use crate::{homes::parse_run_tenant, message::Message};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// An object that no checkpoint has named after this time probably belongs to a merge that has failed.
const MAX_OUTPUT_AGE: Duration = Duration::from_secs(300);

/// By tenant, each object with the time at which it leaves the list.
pub(super) type MergeOutputs = BTreeMap<TenantName, Vec<(StoredObject, Duration)>>;

/// One object in the reply to [`Message::GetMergeOutputs`].
#[derive(Serialize, Deserialize)]
pub(crate) struct MergeOutput {
    key: String,
    size: u64,
    checksum_seed: Option<u64>,
    index_end: u64,
}

impl From<&StoredObject> for MergeOutput {
    fn from(StoredObject { handle, index_range }: &StoredObject) -> Self {
        let (key, size) = (handle.get_key().to_owned(), handle.get_size());
        Self { key, size, checksum_seed: handle.get_checksum_seed(), index_end: index_range.end }
    }
}

impl From<MergeOutput> for StoredObject {
    fn from(MergeOutput { key, size, checksum_seed, index_end }: MergeOutput) -> Self {
        let handle = ObjectHandle::new(key, size).with_checksum_seed(checksum_seed);
        Self { handle: handle.with_payload_offset(index_end), index_range: 0..index_end }
    }
}

impl Placement {
    pub(super) fn list_merge_outputs(&self, tenant: &TenantName) -> Vec<StoredObject> {
        let outputs = self.merge_outputs.lock();
        outputs.get(tenant).into_iter().flatten().map(|(object, _)| object.clone()).collect()
    }

    /// Answers [`Message::GetMergeOutputs`].
    pub fn describe_merge_outputs(&self, tenant: &TenantName) -> Vec<MergeOutput> {
        self.collect_merge_outputs();
        self.list_merge_outputs(tenant).iter().map(MergeOutput::from).collect()
    }

    /// Adds this node's new outputs to the lists, and removes the objects that have expired or that
    /// the checkpoint of an open tenant names.
    pub(super) fn collect_merge_outputs(&self) {
        let (now, mut outputs) = (self.context.runtime.now(), self.merge_outputs.lock());
        for object in self.context.cache.take_merge_outputs() {
            if let Some(tenant) = parse_run_tenant(object.handle.get_key()) {
                outputs.entry(tenant).or_default().push((object, now + MAX_OUTPUT_AGE));
            }
        }
        outputs.retain(|tenant, objects| {
            let open = self.ownership.find_open(tenant);
            let checkpoint = open.map(|open| self.checkpoints.read_local_checkpoint(&open));
            let named_ids = checkpoint.map(|checkpoint| checkpoint.list_object_ids());
            objects.retain(|(object, expiry)| {
                now < *expiry
                    && named_ids.as_ref().is_none_or(|ids| !ids.contains(&object.handle.get_id()))
            });
            !objects.is_empty()
        });
    }

    /// Polls the owners of the tenants for which this node is a reader or a cache home.
    pub(super) async fn run_merge_output_polling(self: Arc<Self>) {
        loop {
            let (view, host) = (self.context.cluster.get_view(), self.context.get_host());
            let poll_owner = async |(tenant, assignment): (&TenantName, &Assignment)| {
                let owner = &view.find_host(assignment.owner)?.peer;
                let message = Message::GetMergeOutputs { tenant: tenant.clone() };
                let call = self.context.call_peer::<Vec<MergeOutput>>(owner, &message, &[]);
                let (outputs, _) = timeout(POLL_INTERVAL, call).await.ok()?.ok()?;
                let expiry = self.context.runtime.now() + 3 * POLL_INTERVAL;
                let objects = outputs.into_iter().map(|output| (output.into(), expiry));
                self.merge_outputs.lock().insert(tenant.clone(), objects.collect())
            };
            let assignments = view.plan.iterate_host_assignments(host).filter(|(_, assignment)| {
                assignment.owner != host
                    && (assignment.readers.contains(&host)
                        || assignment.cache_homes.contains(&host))
            });
            let polls = Vec::from_iter(assignments.map(poll_owner));
            tokio::join!(join_all(polls), sleep(POLL_INTERVAL));
        }
    }
}
