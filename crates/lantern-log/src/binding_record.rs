//! Names a tenant's dedicated stream outside its manifest, so that an erasure can seal that stream
//! after the manifest is damaged or lost. The member list does the same for shared streams.

use lantern_api::{Epoch, TenantName};
use lantern_bucket::{CasOutcome, Object, Priority};

use crate::{
    Binding, LogError, StreamId,
    format::{decode_binding_record, encode_binding_record},
    store::Store,
};

/// Several nodes may try to open one epoch, so a record has an entry for each of them.
pub(crate) type BindingRecord = Vec<(Epoch, StreamId)>;

fn get_binding_record_key(tenant: &TenantName) -> String {
    format!("bindings/{tenant}/streams")
}

/// A missing or damaged record has no entries.
fn decode_entries(tenant: &TenantName, object: Option<&Object>) -> Result<BindingRecord, LogError> {
    let Some(object) = object else { return Ok(Vec::new()) };
    let result = decode_binding_record(tenant, &object.bytes)
        .map_err(|error| LogError::from_decode_error(get_binding_record_key(tenant), error));
    match result {
        Err(LogError::Corruption { .. }) => Ok(Vec::new()),
        result => result,
    }
}

impl Store {
    /// Call before the manifest write that opens `binding`. The streams of all earlier epochs are
    /// sealed or released by then, so their entries are removed.
    pub(crate) async fn record_binding(
        &self,
        tenant: &TenantName,
        binding: Binding,
    ) -> Result<(), LogError> {
        if !binding.stream.is_dedicated() {
            return Ok(());
        }
        let (key, entry) = (get_binding_record_key(tenant), (binding.epoch, binding.stream));
        let mut object = Box::pin(self.bucket.get(&key, Priority::Log)).await?;
        loop {
            let mut entries = decode_entries(tenant, object.as_ref())?;
            if entries.contains(&entry) {
                return Ok(());
            }
            entries.retain(|(epoch, _)| *epoch >= binding.epoch);
            entries.push(entry);
            let expected = object.as_ref().map(|object| &object.etag);
            let bytes = encode_binding_record(tenant, &entries);
            let write = self.bucket.compare_and_swap(&key, expected, bytes, Priority::Log);
            object = match Box::pin(write).await? {
                CasOutcome::Won(_) => return Ok(()),
                CasOutcome::Lost { current } | CasOutcome::Unknown { current } => current,
            };
        }
    }

    /// Returns the dedicated streams on which `tenant` may have a writer.
    pub(crate) async fn read_bound_streams(
        &self,
        tenant: &TenantName,
    ) -> Result<Vec<StreamId>, LogError> {
        let object = self.bucket.get(&get_binding_record_key(tenant), Priority::Log).await?;
        Ok(decode_entries(tenant, object.as_ref())?.into_iter().map(|(_, id)| id).collect())
    }
}
