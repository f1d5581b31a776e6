//! Finds the streams that no manifest refers to, and collects the damaged ones among them.
//!
//! An unreadable segment does not say whose batches it holds. Trimming it too early would turn the
//! `corruption` of such a tenant into a silent loss, so every manifest is read first.

use std::{collections::BTreeSet, time::Duration};

use tokio::time::sleep;

use crate::{
    Log, LogError, MANIFEST_PREFIX, Manifest, Slot, StreamId, collect::SWEEP_DELAY,
    mutation::Mutation, parse_manifest_key,
};

impl Log {
    /// Lists the dedicated streams with segments that no readable manifest refers to.
    pub(crate) async fn list_unreferenced_streams(&self) -> Result<BTreeSet<StreamId>, LogError> {
        let mut streams = self.list_dedicated_streams().await?;
        for manifest in self.read_all_manifests().await?.iter().flatten() {
            manifest.list_streams().for_each(|stream| _ = streams.remove(&stream));
        }
        Ok(streams)
    }

    /// Seals the damaged stream `id`, and later deletes it if no manifest can refer to it.
    pub(crate) fn schedule_damaged_stream_collection(&self, id: StreamId) {
        self.run_in_background(Duration::ZERO, move |log| async move {
            let end = log.0.tails.get_stream(id).seal_despite_damage(Slot(0)).await?.slot;
            // Every tenant with a batch before the seal has a manifest, which is listed by then.
            sleep(SWEEP_DELAY).await;
            let is_referenced = log.read_all_manifests().await?.into_iter().any(|manifest| {
                manifest.is_none_or(|manifest| manifest.list_streams().any(|stream| stream == id))
            });
            if is_referenced && !Mutation::TrimReferencedDamage.is_active() {
                return Ok(());
            }
            let mut version = log.0.store.read_trim_despite_damage(id).await?;
            log.0.store.trim_stream(id, &mut version, end..end).await?;
            log.sweep_stream(id, (version.slot == end).then_some(end)).await
        });
    }

    /// Reads every listed manifest. An unreadable one is `None`.
    async fn read_all_manifests(&self) -> Result<Vec<Option<Manifest>>, LogError> {
        let keys = self.0.store.list_keys(MANIFEST_PREFIX).await?;
        let tenants = keys.iter().filter_map(|key| parse_manifest_key(key)).collect();
        Ok(self.read_manifests(tenants).await?.into_values().collect())
    }
}
