//! A second copy of a name's quotas, for the deletion of a tenant whose manifest or log is damaged.
//!
//! The object is a version byte, a postcard [`QuotaCopy`], and the XXH3-64 of both.

use bytes::Bytes;
use lantern_api::{ApiError, Position, Quotas, SettingKey, TenantName, check_format_version};
use lantern_bucket::{Bucket, CasOutcome, Etag, Priority};
use lantern_log::Manifest;
use lantern_run::{RunError, TenantSchema};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::{
    ErasureScope, TenantContext, checkpoint_state::CheckpointState, tombstone::encode_final_state,
};

const FORMAT_VERSION: u8 = 1;

/// The quotas at a confirmed `position`. A name's positions rise across its incarnations.
#[derive(Serialize, Deserialize)]
pub(super) struct QuotaCopy {
    pub position: Position,
    pub quotas: Quotas,
}

fn format_key(tenant: &TenantName) -> String {
    format!("quotas/{tenant}")
}

impl QuotaCopy {
    /// The copy is `None` if it is missing or damaged.
    async fn read_object(
        bucket: &Bucket,
        tenant: &TenantName,
    ) -> Result<(Option<Self>, Option<Etag>), RunError> {
        let key = format_key(tenant);
        let Some(object) = bucket.get(&key, Priority::Checkpoint).await? else {
            return Ok((None, None));
        };
        let copy = match object.bytes.split_last_chunk() {
            Some((content @ [version, encoded @ ..], checksum))
                if XxHash3_64::oneshot(content) == u64::from_le_bytes(*checksum) =>
            {
                check_format_version("quotas", *version, FORMAT_VERSION)
                    .map_err(|cause| RunError::NewerFormat { key: key.as_str().into(), cause })?;
                postcard::from_bytes(encoded).ok()
            }
            _ => None,
        };
        Ok((copy, Some(object.etag)))
    }

    /// Stores this copy, unless the stored one is of the same position or a later one.
    pub async fn write_object(&self, bucket: &Bucket, tenant: &TenantName) -> Result<(), RunError> {
        let mut bytes =
            postcard::to_extend(self, vec![FORMAT_VERSION]).expect("postcard can encode quotas");
        bytes.extend(XxHash3_64::oneshot(&bytes).to_le_bytes());
        let (key, bytes) = (format_key(tenant), Bytes::from(bytes));
        loop {
            let (stored, etag) = Self::read_object(bucket, tenant).await?;
            if stored.is_some_and(|stored| stored.position >= self.position) {
                return Ok(());
            }
            let write =
                bucket.compare_and_swap(&key, etag.as_ref(), bytes.clone(), Priority::Checkpoint);
            if let CasOutcome::Won(_) = write.await? {
                return Ok(());
            }
        }
    }
}

impl TenantContext {
    /// Returns the state of the tombstone of `tenant`, which cannot be opened. `manifest` is `None`
    /// if it is damaged.
    pub async fn encode_damaged_tenant_state(
        &self,
        tenant: &TenantName,
        manifest: Option<&Manifest>,
        scope: ErasureScope,
    ) -> Result<Bytes, ApiError> {
        let state = match manifest {
            Some(manifest) => self.encode_erased_state(manifest, scope).await?,
            None if scope == ErasureScope::Name => Bytes::new(),
            None => {
                let predecessors = Box::pin(self.recover_predecessors(tenant)).await?;
                encode_final_state(&TenantSchema::default(), predecessors, self.get_write_version())
            }
        };
        let min_position = manifest.map(|manifest| manifest.checkpoint_position);
        let (copy, _) = QuotaCopy::read_object(self.store.cache.get_bucket(), tenant).await?;
        let Some(QuotaCopy { quotas, .. }) =
            copy.filter(|copy| state.is_empty() || Some(copy.position) > min_position)
        else {
            return Ok(state);
        };
        let mut schema = TenantSchema::default();
        for (key, value) in [
            (SettingKey::CommitsPerSecond, quotas.commits_per_second),
            (SettingKey::QueriesPerSecond, quotas.queries_per_second),
            (SettingKey::LogicalBytes, quotas.logical_bytes),
        ] {
            if let Some(value) = value {
                schema.initialize_setting(key, value);
            }
        }
        Ok(encode_final_state(
            &schema,
            CheckpointState::decode(&state)?.get_predecessors().to_vec(),
            self.get_write_version(),
        ))
    }
}
