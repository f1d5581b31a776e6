//! The operations of a [`Tenant`] that describe it, or change its schema and its settings.

use lantern_api::{
    GenerationLookup, Position, Schema, SettingsUpdate, TenantDescription, TenantGeneration,
    TenantIncarnation, TenantSettings, TenantUsage, check_limit, limits::MAX_ID_BYTES,
};
use lantern_scheduler::{Class, run_in_class};

use super::Tenant;
use crate::error::Result;

impl Tenant {
    /// Returns the tenant's present state. `owner` is the URL of this node.
    pub async fn describe(&self, owner: &str) -> Result<TenantDescription> {
        let view = self
            .run_task(|engine| async move { engine.reads.read_linearizable_view().await })
            .await?;
        Ok(self.describe_view(&view, owner))
    }

    /// Like [`Self::describe`], for the request that has created the tenant. Every state of this epoch
    /// has been the present one during that request, so it needs no barrier.
    pub fn describe_created(&self, owner: &str) -> TenantDescription {
        self.describe_view(&self.engine.replica.get_view(), owner)
    }

    pub(super) fn describe_view(&self, view: &crate::view::View, owner: &str) -> TenantDescription {
        TenantDescription {
            name: self.engine.log.get_tenant().clone(),
            schema: view.snapshot.get_schema().get_declarations(),
            position: view.get_position(),
            epoch: self.engine.log.get_epoch(),
            owner: owner.to_owned(),
            row_count: view.snapshot.get_row_count(),
            indexing: self.engine.sequencer.describe_indexing(&view.snapshot),
        }
    }

    /// Declares the fields of `additions`, and returns a position at which each is active or pending.
    pub async fn update_schema(&self, additions: Schema) -> Result<Position> {
        self.update_schema_once(additions, u64::MAX).await
    }

    /// Like [`Self::update_schema`], but skips the fields dropped after `drop_generation`.
    #[lantern_runtime::boxed_future]
    pub async fn update_schema_once(
        &self,
        additions: Schema,
        drop_generation: u64,
    ) -> Result<Position> {
        self.engine
            .run_change(|engine| async move {
                let update = Box::pin(engine.sequencer.update_schema(&additions, drop_generation));
                run_in_class(Class::Commit, update).await
            })
            .await
    }

    /// Removes the top-level field `name` from the schema and from every row.
    pub async fn drop_field(&self, name: &str) -> Result<Position> {
        self.drop_field_once(name, u64::MAX).await
    }

    /// Like [`Self::drop_field`], but changes nothing if `name` was dropped after `drop_generation`.
    #[lantern_runtime::boxed_future]
    pub async fn drop_field_once(&self, name: &str, drop_generation: u64) -> Result<Position> {
        check_limit("the length in bytes of the field name", name.len(), MAX_ID_BYTES)?;
        self.engine.sequencer.drop_field(name, drop_generation).await
    }

    /// Returns the present settings, linearizably. The history of their retention has started.
    pub async fn read_settings(&self) -> Result<TenantSettings> {
        let settings = self.engine.sequencer.update_settings(SettingsUpdate::default(), 0).await?;
        if settings.retention_seconds > 0 && self.engine.checkpointer.get_history().is_none() {
            self.checkpoint().await?;
        }
        Ok(settings)
    }

    /// Applies `update`, except to the settings that were changed after `drop_generation`.
    #[lantern_runtime::boxed_future]
    pub async fn update_settings(
        &self,
        update: SettingsUpdate,
        drop_generation: u64,
    ) -> Result<TenantSettings> {
        self.engine
            .run_change(|engine| async move {
                if let Some(seconds) = update.retention_seconds {
                    let seconds =
                        seconds.unwrap_or(engine.scope.get_options().default_retention.as_secs());
                    if seconds < engine.head.lock_state().get_schema().get_retention_ms() / 1000 {
                        engine.checkpointer.separate_inherited_history().await?;
                    }
                }
                let _expiry_guard = scopeguard::guard((), |()| engine.retention.start_expiry());
                let settings = engine.sequencer.update_settings(update, drop_generation).await?;
                if update.retention_seconds.is_some()
                    && !engine.retention.has_retention(settings.retention_seconds)
                {
                    // A history starts, ends and changes its retention with a checkpoint. If that
                    // fails, the expiry task repeats it.
                    engine.maintenance.write_checkpoint().await?;
                }
                Ok(settings)
            })
            .await
    }

    #[lantern_runtime::boxed_future]
    pub async fn read_usage(&self) -> Result<TenantUsage> {
        self.engine.read_usage().await
    }

    /// Returns the incarnation, and the vector fields under which the next commit is evaluated.
    pub async fn describe_incarnation(&self) -> Result<TenantIncarnation> {
        let (position, schema) = {
            let state = self.engine.head.lock_state();
            (state.get_schema_position(), state.get_schema().clone())
        };
        // A successor could give the generation of an unconfirmed schema to another one.
        self.engine.log.wait_confirmed(position).await?;
        Ok(TenantIncarnation {
            incarnation: self.engine.log.get_incarnation(),
            vector_fields: schema.vectors.keys().cloned().collect(),
            vector_fields_generation: schema.get_drop_generation(),
            load_ticket: Some(self.engine.sequencer.issue_load_ticket()),
        })
    }

    /// Returns the present generation, linearizably. This reads no run.
    pub async fn read_generation(&self) -> Result<GenerationLookup> {
        let TenantGeneration { incarnation, drop_generation } =
            self.engine.sequencer.read_generation().await?;
        let time_ms = Some(self.engine.pins.get_new_id_time_ms());
        Ok(GenerationLookup { incarnation, drop_generation, time_ms })
    }
}
