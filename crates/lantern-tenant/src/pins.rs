//! Pinned snapshots. The manifest holds each one's encoded state, so it survives a takeover and
//! its objects stay referenced.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use lantern_api::{ApiError, ErrorCode, PinnedSnapshot, Position, SnapshotList, check_limit};

use crate::{
    engine::{Engine, Job, State, View},
    error::Result,
};

/// How often pins and cursors are checked for expiry while there are any. It costs no request.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(15);

#[derive(Clone)]
pub(crate) struct Pin {
    /// A Unix time in seconds.
    pub expires_at: u64,
    pub encoded_snapshot: Bytes,
    pub view: View,
}

impl Engine {
    pub async fn pin_snapshot(self: &Arc<Self>, ttl_seconds: u64) -> Result<PinnedSnapshot> {
        let mut checkpoint = self.checkpoint.lock().await;
        self.flush_memtable(&mut checkpoint).await?;
        let encoded_snapshot = self.encode_checkpoint(&mut checkpoint).await?;
        let position = checkpoint.view.get_position();
        // Opening it again gives a view that holds exactly the objects that the encoding names.
        let view = View::open(&self.context, &self.objects, position, &encoded_snapshot)?;

        let mut pins = self.get_unexpired_pins();
        let pin = pins.entry(position).or_insert(Pin { expires_at: 0, encoded_snapshot, view });
        let now_seconds = self.get_runtime().get_unix_time().as_secs();
        pin.expires_at = pin.expires_at.max(now_seconds.saturating_add(ttl_seconds) + 1);
        let reply = PinnedSnapshot { position, expires_at: pin.expires_at };
        let max_pin_count = self.context.options.max_pin_count;
        check_limit("the count of pinned snapshots", pins.len(), max_pin_count)?;
        self.publish_checkpoint(&mut checkpoint, pins).await?;
        self.start_expiry(&mut self.state.lock());
        Ok(reply)
    }

    pub async fn unpin_snapshot(self: &Arc<Self>, position: Position) -> Result<Position> {
        let mut checkpoint = self.checkpoint.lock().await;
        let mut pins = self.get_unexpired_pins();
        match pins.remove(&position) {
            Some(_) => self.publish_checkpoint(&mut checkpoint, pins).await?,
            None => self.log.take_barrier().await?,
        }
        Ok(position)
    }

    pub async fn list_snapshots(&self) -> Result<SnapshotList> {
        self.log.take_barrier().await?;
        let pins = self.get_unexpired_pins().into_iter();
        let snapshots =
            pins.map(|(position, pin)| PinnedSnapshot { position, expires_at: pin.expires_at });
        Ok(SnapshotList { snapshots: snapshots.collect() })
    }

    pub fn get_pinned_view(&self, position: Position) -> Result<View, ApiError> {
        self.get_unexpired_pins().remove(&position).map(|pin| pin.view).ok_or_else(|| {
            let message = format!("at_position is {position}, but no snapshot is pinned there");
            ApiError::new(ErrorCode::SnapshotExpired, message)
        })
    }

    pub fn get_unexpired_pins(&self) -> BTreeMap<Position, Pin> {
        let now_seconds = self.get_runtime().get_unix_time().as_secs();
        let mut pins = self.state.lock().pins.clone();
        pins.retain(|_, pin| pin.expires_at > now_seconds);
        pins
    }

    /// Starts the task that removes expired pins and cursors, if there are any.
    pub fn start_expiry(self: &Arc<Self>, state: &mut State) {
        if state.pins.is_empty() && state.cursors.is_empty() {
            return;
        }
        self.start_job(state, Job::Expiry, |engine| async move {
            tokio::time::sleep(EXPIRY_INTERVAL).await;
            let now = engine.get_runtime().now();
            let views = engine.state.lock().cursors.remove_expired(now, &engine.context.options);
            drop(views);
            let pin_count = engine.state.lock().pins.len();
            if engine.get_unexpired_pins().len() < pin_count {
                let mut checkpoint = engine.checkpoint.lock().await;
                engine.publish_checkpoint(&mut checkpoint, engine.get_unexpired_pins()).await?;
            }
            Ok(())
        });
    }
}
