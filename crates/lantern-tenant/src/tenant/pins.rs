//! The operations of a [`Tenant`] that create, renew, list and remove its pins.

use lantern_api::{
    COPY_PIN_PREFIX, DeletedPin, PinRequest, PinnedSnapshot, Position, SnapshotList,
};

use super::Tenant;
use crate::{checkpoint::find_position, error::Result, pins::PinCall};

impl Tenant {
    /// Checkpoints and pins the present state, with the pin that has no id.
    pub async fn pin_snapshot(&self, request: PinRequest) -> Result<PinnedSnapshot> {
        self.pin_snapshot_once(request, None).await
    }

    /// Like [`Self::pin_snapshot`]. Here and below, calls with one idempotency `key` take effect once.
    pub async fn pin_snapshot_once(
        &self,
        request: PinRequest,
        key: Option<&str>,
    ) -> Result<PinnedSnapshot> {
        self.finish_pending_compaction().await?;
        let call = PinCall::new(key, "pin_snapshot", "");
        self.engine
            .run_change(|engine| async move {
                engine.pins.create_pin(None, request.ttl_seconds, call).await
            })
            .await
    }

    /// Checkpoints and pins the present state. If the pin `id` exists, it is renewed instead.
    pub async fn create_pin(
        &self,
        id: String,
        request: PinRequest,
        key: Option<&str>,
    ) -> Result<PinnedSnapshot> {
        // A copy removes its pin when it ends, and an existing pin keeps its runs.
        if !id.starts_with(COPY_PIN_PREFIX)
            && find_position(&self.engine.checkpointer.get_unexpired_pins(), &id).is_none()
        {
            self.finish_pending_compaction().await?;
        }
        let call = PinCall::new(key, "create_pin", &id);
        self.engine
            .run_change(|engine| async move {
                engine.pins.create_pin(Some(id), request.ttl_seconds, call).await
            })
            .await
    }

    /// Repeats a compaction that a restore has undone, since a new pin would keep its inputs.
    /// Damaged runs cannot be compacted, and do not prevent a pin.
    #[lantern_runtime::boxed_future]
    async fn finish_pending_compaction(&self) -> Result<()> {
        if self.engine.checkpointer.needs_compaction()
            && let Err(error) = self.compact().await
            && error.get_unreadable_data_error().is_none()
        {
            return Err(error);
        }
        Ok(())
    }

    /// Extends the lifetime of the pin `id`, which must exist.
    pub async fn renew_pin(
        &self,
        id: String,
        request: PinRequest,
        key: Option<&str>,
    ) -> Result<PinnedSnapshot> {
        let call = PinCall::new(key, "renew_pin", &id);
        self.engine
            .run_change(|engine| async move {
                engine.pins.renew_pin(id, request.ttl_seconds, call).await
            })
            .await
    }

    /// Removes the pin `id`, if it exists.
    pub async fn delete_pin(&self, id: String, key: Option<&str>) -> Result<DeletedPin> {
        let call = PinCall::new(key, "delete_pin", &id);
        self.engine
            .run_change(|engine| async move {
                engine.pins.remove_pins(|_, pin_id| pin_id == Some(&id), call).await?;
                Ok(DeletedPin { id })
            })
            .await
    }

    pub async fn list_snapshots(&self) -> Result<SnapshotList> {
        self.engine.pins.list_snapshots().await
    }

    /// Removes the pin at `position` that has no id.
    pub async fn unpin_snapshot(&self, position: Position) -> Result<Position> {
        self.unpin_snapshot_once(position, None).await
    }

    pub async fn unpin_snapshot_once(
        &self,
        position: Position,
        key: Option<&str>,
    ) -> Result<Position> {
        let call = PinCall::new(key, "unpin_snapshot", &position.to_string());
        let is_removed =
            move |pin_position, id: Option<&str>| pin_position == position && id.is_none();
        self.engine
            .run_change(|engine| async move {
                engine.pins.remove_pins(is_removed, call).await?;
                Ok(position)
            })
            .await
    }
}
