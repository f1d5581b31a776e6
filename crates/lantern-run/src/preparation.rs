//! Derives from new rows what searches need, before a search has to wait for it.

use std::sync::atomic::Ordering::Relaxed;

use lantern_scheduler::yield_if_due;

use crate::{MemoryPart, RunError, TenantSchema};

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
