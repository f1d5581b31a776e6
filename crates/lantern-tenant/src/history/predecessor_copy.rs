//! A second list of a name's predecessors, for the deletion of a tenant whose manifest is damaged.
//!
//! It only names objects, so no erasure has to change it. An entry that a purge has removed from the
//! manifest, or that never reached one, becomes void when the collection deletes its object.
//!
//! ```text
//! object = one block with the payload: magic:"LPRE" version:u32 predecessors:postcard
//! ```

use lantern_api::TenantName;
use lantern_bucket::{CasOutcome, Etag, Priority};
use lantern_cache::{finish_block, verify_block};
use lantern_run::{RunError, strip_object_prefix};

use super::{Predecessor, ValueReader};
use crate::{TenantContext, scope::TenantScope};

const OBJECT_PREFIX: &[u8; 8] = b"LPRE\x01\0\0\0";

fn format_key(tenant: &TenantName) -> String {
    format!("predecessors/{tenant}")
}

/// Adds `predecessors` to the list of the scope's tenant.
pub(crate) async fn extend_predecessor_copy(
    scope: &TenantScope,
    mut predecessors: Vec<Predecessor>,
) -> Result<(), RunError> {
    predecessors.retain(|predecessor| !predecessor.is_inline());
    // The list does not store this field, so a comparison with its entries must ignore it.
    predecessors.iter_mut().for_each(|predecessor| predecessor.later_incarnation = None);
    let (context, key) = (scope.get_context(), format_key(scope.get_tenant()));
    while !predecessors.is_empty() {
        let (mut entries, etag) = context.read_predecessor_copy(scope.get_tenant()).await?;
        predecessors.retain(|predecessor| !entries.contains(predecessor));
        if predecessors.is_empty() {
            break;
        }
        entries.extend_from_slice(&predecessors);
        let mut object = postcard::to_extend(&entries, OBJECT_PREFIX.to_vec())
            .expect("postcard can encode predecessors");
        finish_block(&mut object, 0);
        let bucket = context.store.cache.get_bucket();
        let write =
            bucket.compare_and_swap(&key, etag.as_ref(), object.into(), Priority::Checkpoint);
        if let CasOutcome::Won(_) = write.await? {
            break;
        }
    }
    Ok(())
}

impl TenantContext {
    /// Returns the unexpired entries, of which a missing or damaged list has none.
    async fn read_predecessor_copy(
        &self,
        tenant: &TenantName,
    ) -> Result<(Vec<Predecessor>, Option<Etag>), RunError> {
        let (key, bucket) = (format_key(tenant), self.store.cache.get_bucket());
        let Some(object) = bucket.get(&key, Priority::Checkpoint).await? else {
            return Ok((Vec::new(), None));
        };
        let mut entries = Vec::<Predecessor>::new();
        if let Some(payload) = verify_block(object.bytes) {
            let encoded = strip_object_prefix("predecessors", OBJECT_PREFIX, &key, &payload)?;
            entries = postcard::from_bytes(encoded).unwrap_or_default();
        }
        entries.retain(|entry| self.is_in_future(entry.erasure_time_ms));
        Ok((entries, Some(object.etag)))
    }

    /// Returns the predecessors of `tenant` without reading its manifest.
    pub(crate) async fn recover_predecessors(
        &self,
        tenant: &TenantName,
    ) -> Result<Vec<Predecessor>, RunError> {
        let reader = ValueReader::new(self.store.cache.get_bucket(), tenant, Priority::Checkpoint);
        let mut predecessors = Vec::new();
        for entry in self.read_predecessor_copy(tenant).await?.0 {
            match entry.list_objects(&reader, &Default::default()).await {
                Ok(_) => predecessors.push(entry),
                Err(RunError::NotFound { .. } | RunError::Corrupt { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(predecessors)
    }
}
