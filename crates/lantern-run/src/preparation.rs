//! Derives from new rows and new runs what searches need, before a search has to wait for it.

use std::sync::atomic::Ordering::Relaxed;

use lantern_scheduler::yield_if_due;

use crate::text::TextBlocks;
use crate::vector::VectorIndex;
use crate::{MemoryPart, QUERY_READ_OPTIONS, Run, RunError, TenantSchema};

impl MemoryPart {
    /// Fills the caches of terms, vector codes and attribute keys. The next checkpoint reuses the
    /// terms and the keys.
    pub async fn prepare_for_search(&self, schema: &TenantSchema) -> Result<(), RunError> {
        if self.field_caches.is_prepared.swap(true, Relaxed) {
            return Ok(());
        }
        for field in schema.text.values() {
            self.load_text_columns(schema, field.id).await?;
        }
        for field in schema.vectors.values() {
            self.load_coarse_codes(schema, field).await;
        }
        for row in self.get_rows() {
            row.get_attribute_keys()?;
            yield_if_due().await;
        }
        Ok(())
    }
}

impl Run {
    /// Decodes the headers, the text lengths and the coarse vector codes, which would otherwise take each of
    /// the run's first searches several milliseconds. It does nothing unless the whole index is cached, so it
    /// makes no bucket request.
    #[lantern_runtime::boxed_future]
    pub async fn prepare_for_search(&self, schema: &TenantSchema) -> Result<(), RunError> {
        if self.get_row_count() == 0 || !self.is_index_cached() {
            return Ok(());
        }
        if self.get_reference().get_version() > 1 {
            crate::rows::load_directory(self, QUERY_READ_OPTIONS).await?;
        }
        for field in schema.text.values() {
            TextBlocks::read(self, field.id, Vec::new(), false, QUERY_READ_OPTIONS).await?;
        }
        for field in schema.vectors.values() {
            if let Some(index) = VectorIndex::load(self, field, QUERY_READ_OPTIONS).await? {
                index.load_all_lists(self).await?;
            }
        }
        Ok(())
    }
}
