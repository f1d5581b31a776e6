//! Pinned snapshots. The manifest holds each one's encoded state, so it survives a takeover and
//! its objects stay referenced. A snapshot has one pin for each holder, and ends with the last.
//!
//! The manifest has one snapshot for each position, and a running copy or restore relies on its runs.
//! So a new pin neither shares nor replaces a snapshot from before a `compact`. It takes a new position.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
    time::Duration,
};

use futures::future::try_join_all;
use lantern_api::{
    ApiError, COPY_PIN_PREFIX, ErrorCode, Gate, PinnedSnapshot, Position, SnapshotList,
    check_limit, get_request_id_timestamp,
};
use lantern_log::TenantLog;
use tokio::sync::{RwLock, RwLockWriteGuard};

use crate::{
    checkpoint::{Checkpoint, Pin, find_position},
    checkpoint_state::PinHolders,
    checkpointer::Checkpointer,
    error::Result,
    job::Job,
    pin_records::{
        MAX_RECORD_COUNT, PinCalls, PinRecords, UNKNOWN_TIME_MS, format_request_id,
        parse_single_use_id,
    },
    scope::TenantScope,
    sequencer::Sequencer,
    view::View,
};

/// How often pins are checked for expiry while there are any. It costs no request.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(15);

/// A pin takes up to 75 bytes of the manifest, so all of them take less than 20 KB.
const MAX_HOLDER_COUNT: usize = 256;

const REPEATABLE_CALL_COUNT: usize = MAX_HOLDER_COUNT;

/// Identifies a call that changes pins, so that its later copies change nothing.
#[derive(Clone, Copy)]
pub(crate) struct PinCall {
    hash: u64,
    /// The time in a key that is a UUIDv7, or else [`UNKNOWN_TIME_MS`].
    time_ms: u64,
    /// Whether a second execution can only extend a pin, and neither creates nor removes one.
    is_repeatable: bool,
}

impl PinCall {
    /// Returns `None` without an idempotency `key`.
    pub fn new(key: Option<&str>, route: &str, id: &str) -> Option<Self> {
        let key = key?;
        let hash = twox_hash::XxHash3_64::oneshot(format!("{route}/{id}/{key}").as_bytes());
        let is_repeatable = parse_single_use_id(id).is_some();
        let time_ms = get_request_id_timestamp(key).unwrap_or(UNKNOWN_TIME_MS);
        Some(Self { hash, time_ms, is_repeatable })
    }
}

fn count_holders(pins: &BTreeMap<Position, Pin>) -> usize {
    pins.values().map(|pin| pin.holders.len()).sum()
}

pub(crate) struct Pins {
    scope: Arc<TenantScope>,
    log: TenantLog,
    checkpointer: Arc<Checkpointer>,
    sequencer: Arc<Sequencer>,
    expiry_job: Job,
    /// Shared by each creation, and exclusive for a purge. It precedes the checkpoint's lock.
    creation_gate: RwLock<()>,
}

impl Pins {
    pub fn new(
        scope: Arc<TenantScope>,
        log: TenantLog,
        checkpointer: Arc<Checkpointer>,
        sequencer: Arc<Sequencer>,
    ) -> Arc<Self> {
        Arc::new(Self {
            expiry_job: Job::new("PinExpiry", &scope),
            creation_gate: RwLock::default(),
            scope,
            log,
            checkpointer,
            sequencer,
        })
    }

    /// Makes new pins wait for the guard, since they would keep the runs that a purge is replacing.
    pub async fn block_creations(&self) -> RwLockWriteGuard<'_, ()> {
        self.creation_gate.write().await
    }

    /// Returns a time for a new UUIDv7, which no forgotten pin or call has.
    pub fn get_new_id_time_ms(&self) -> u64 {
        let pin_horizon_ms = self.checkpointer.get_ended_pin_hashes().times.horizon_ms;
        let call_horizon_ms = self.checkpointer.get_pin_calls().unrepeatable.times.horizon_ms;
        self.scope.get_store_time_ms().max(pin_horizon_ms).max(call_horizon_ms)
    }

    /// Pins the present state. A pin that has `id` already keeps its position, and is renewed.
    pub async fn create_pin(
        self: &Arc<Self>,
        id: Option<String>,
        ttl_seconds: u64,
        call: Option<PinCall>,
    ) -> Result<PinnedSnapshot> {
        let _gate_guard = self.creation_gate.read().await;
        self.store_excess_records().await?;
        loop {
            if let Some(pin) = Box::pin(self.try_create_pin(id.clone(), ttl_seconds, call)).await? {
                return Ok(pin);
            }
            // This record has no effect besides its position.
            let request_id = format_request_id(self.scope.get_runtime().random_u64());
            self.sequencer.reserve_id(&request_id).await?;
        }
    }

    /// Returns `None` if the present position has a snapshot from before a compaction.
    async fn try_create_pin(
        self: &Arc<Self>,
        id: Option<String>,
        ttl_seconds: u64,
        call: Option<PinCall>,
    ) -> Result<Option<PinnedSnapshot>> {
        let mut checkpoint = self.checkpointer.lock_checkpoint().await;
        if let Some(position) = self.find_call_position(call).await? {
            return self.replay_call(position, id).await.map(Some);
        }
        let mut pins = self.checkpointer.get_unexpired_pins();
        if let Some(position) = id.as_ref().and_then(|id| find_position(&pins, id)) {
            return self
                .publish_holder(&mut checkpoint, pins, position, id, ttl_seconds, call)
                .await
                .map(Some);
        }
        if let Some(id) = &id
            && self.is_ended_single_use_id(id).await?
        {
            let message = format!(
                "pin {id:?} has ended, or is older than a forgotten pin; an id with a UUIDv7 cannot be reused"
            );
            return Err(ApiError::new(ErrorCode::SnapshotExpired, message).into());
        }
        let sealed_time_ms = match id.as_ref().is_some_and(|id| id.starts_with(COPY_PIN_PREFIX)) {
            true => Some(self.checkpointer.seal_present_time().await?),
            false => None,
        };
        self.checkpointer.flush_memtable(&mut checkpoint).await?;
        if let Some(time_ms) = sealed_time_ms {
            self.checkpointer.set_sealed_time(time_ms);
        }
        let encoded_snapshot = checkpoint.encode_snapshot(&self.scope).await?;
        let mut position = checkpoint.get_position();
        if let Some((&last_position, last_pin)) = pins.last_key_value() {
            let is_outdated = self.checkpointer.precedes_compaction(last_pin, &checkpoint);
            if is_outdated && last_position == position {
                return Ok(None);
            }
            // Records without effects, such as those of earlier pins, must not use up the positions.
            if !is_outdated
                && pins.len() >= self.scope.get_options().max_pin_count
                && sealed_time_ms.is_none()
                && checkpoint.get_view().last_write_position <= last_position
            {
                position = last_position;
            }
        }
        if let Entry::Vacant(entry) = pins.entry(position) {
            // Opening it again gives a view that holds exactly the objects that the encoding names.
            let (store, objects) = (&self.scope.get_context().store, self.scope.get_objects());
            let view = View::open(store, objects, position, &encoded_snapshot)?;
            entry.insert(Pin { holders: PinHolders::new(), encoded_snapshot, view });
        }
        self.publish_holder(&mut checkpoint, pins, position, id, ttl_seconds, call).await.map(Some)
    }

    pub async fn renew_pin(
        self: &Arc<Self>,
        id: String,
        ttl_seconds: u64,
        call: Option<PinCall>,
    ) -> Result<PinnedSnapshot> {
        let call = call.map(|call| PinCall { is_repeatable: true, ..call });
        let mut checkpoint = self.checkpointer.lock_checkpoint().await;
        if let Some(position) = self.find_call_position(call).await? {
            return self.replay_call(position, Some(id)).await;
        }
        let pins = self.checkpointer.get_unexpired_pins();
        let Some(position) = find_position(&pins, &id) else {
            self.log.take_barrier().await?;
            let message = format!("pin {id:?} does not exist; it may have expired or been deleted");
            return Err(ApiError::new(ErrorCode::SnapshotExpired, message).into());
        };
        self.publish_holder(&mut checkpoint, pins, position, Some(id), ttl_seconds, call).await
    }

    /// No unexpired pin may have `id`. An expired one stays published until the next manifest write.
    async fn is_ended_single_use_id(&self, id: &str) -> Result<bool> {
        let Some((hash, time_ms)) = parse_single_use_id(id) else { return Ok(false) };
        let hashes = self.checkpointer.get_ended_pin_hashes();
        Ok(hashes.records.contains(&hash)
            || find_position(&self.checkpointer.get_published_pins(), id).is_some()
            || self.may_have_removed(&hashes, hash, time_ms).await?)
    }

    /// Returns `None` if `call` is new, and fails if that matters and its position is forgotten.
    async fn find_call_position(&self, call: Option<PinCall>) -> Result<Option<Position>> {
        let Some(call) = call else { return Ok(None) };
        let PinCalls { unrepeatable, repeatable } = self.checkpointer.get_pin_calls();
        let record =
            unrepeatable.records.iter().chain(&repeatable).find(|(hash, _)| *hash == call.hash);
        if record.is_none()
            && !call.is_repeatable
            && self.may_have_removed(&unrepeatable, call.hash, call.time_ms).await?
        {
            let message = "Idempotency-Key is older than the pin calls that the tenant remembers";
            return Err(ApiError::new(ErrorCode::RequestExpired, message).into());
        }
        Ok(record.map(|(_, position)| *position))
    }

    /// Returns whether `list` may have had this record.
    async fn may_have_removed<T>(
        &self,
        list: &PinRecords<T>,
        hash: u64,
        time_ms: u64,
    ) -> Result<bool> {
        Ok(list.may_have_forgotten(time_ms)
            || self.sequencer.is_id_reserved(&format_request_id(hash)).await?)
    }

    /// Turns the records that exceed the manifest's lists into request ids. Call before a call that
    /// leads to a new record, without the checkpoint's lock.
    async fn store_excess_records(&self) -> Result<()> {
        let (ended_pins, calls) =
            (self.checkpointer.get_ended_pin_hashes(), self.checkpointer.get_pin_calls());
        let call_hashes = calls.unrepeatable.iterate_excess().map(|(hash, _)| hash);
        let hashes = Vec::from_iter(ended_pins.iterate_excess().chain(call_hashes).copied());
        let ids = Vec::from_iter(hashes.iter().copied().map(format_request_id));
        if !ids.is_empty() {
            try_join_all(Vec::from_iter(ids.iter().map(|id| self.sequencer.reserve_id(id))))
                .await?;
            let _checkpoint = self.checkpointer.lock_checkpoint().await;
            self.checkpointer.remove_pin_records(&hashes);
        }
        Ok(())
    }

    /// Returns the pin `id` that an earlier copy of a call has created or renewed at `position`.
    async fn replay_call(&self, position: Position, id: Option<String>) -> Result<PinnedSnapshot> {
        let mut pins = self.list_snapshots().await?.snapshots.into_iter();
        pins.find(|pin| pin.position == position && pin.id == id).ok_or_else(|| {
            let message = format!("the pin of this Idempotency-Key, at {position}, has ended");
            ApiError::new(ErrorCode::SnapshotExpired, message).into()
        })
    }

    /// Writes `pins`, and the `call` that changed those at `position`, to one manifest.
    async fn publish_pins(
        &self,
        checkpoint: &mut Checkpoint,
        pins: BTreeMap<Position, Pin>,
        call: Option<PinCall>,
        position: Position,
    ) -> Result<()> {
        let old_calls = self.checkpointer.get_pin_calls();
        let mut calls = old_calls.clone();
        match call {
            Some(PinCall { hash, is_repeatable: true, .. }) => {
                calls.repeatable.push((hash, position));
                calls
                    .repeatable
                    .drain(..calls.repeatable.len().saturating_sub(REPEATABLE_CALL_COUNT));
            }
            Some(PinCall { hash, time_ms, .. }) => {
                let now_ms = self.scope.get_store_time_ms();
                calls.unrepeatable.add_record((hash, position), time_ms, now_ms, MAX_RECORD_COUNT);
            }
            None => {}
        }
        self.checkpointer.set_pin_calls(calls);
        let result = self.checkpointer.publish_checkpoint(checkpoint, pins).await;
        result.inspect_err(|_| self.checkpointer.set_pin_calls(old_calls))
    }

    /// Makes the pin `id` at `position` last at least `ttl_seconds`, so a late copy shortens nothing.
    async fn publish_holder(
        self: &Arc<Self>,
        checkpoint: &mut Checkpoint,
        mut pins: BTreeMap<Position, Pin>,
        position: Position,
        id: Option<String>,
        ttl_seconds: u64,
        call: Option<PinCall>,
    ) -> Result<PinnedSnapshot> {
        let holders = &mut pins.get_mut(&position).expect("pins has this position").holders;
        let now_seconds = self.scope.get_unix_time_ms() / 1000;
        let old_expires_at = holders.get(&id).copied().unwrap_or(0);
        let expires_at = old_expires_at.max(now_seconds.saturating_add(ttl_seconds) + 1);
        holders.insert(id.clone(), expires_at);
        if old_expires_at == 0 {
            self.check_pin_count(&pins, &id)?;
        }
        self.publish_pins(checkpoint, pins, call, position).await?;
        self.start_expiry();
        Ok(PinnedSnapshot { id, position, expires_at })
    }

    /// The pins of copies end by themselves, so a limit that they have a part in is `overloaded`.
    /// One copy may exceed the limits, so that the clients' pins cannot prevent all copies.
    fn check_pin_count(
        &self,
        pins: &BTreeMap<Position, Pin>,
        new_id: &Option<String>,
    ) -> Result<(), ApiError> {
        let mut other_ids =
            pins.values().flat_map(|pin| pin.holders.keys()).filter(|id| *id != new_id).flatten();
        let has_other_copy = other_ids.any(|id| id.starts_with(COPY_PIN_PREFIX));
        if !has_other_copy && new_id.as_ref().is_some_and(|id| id.starts_with(COPY_PIN_PREFIX)) {
            return Ok(());
        }
        check_limit(
            "the count of pinned snapshots",
            pins.len(),
            self.scope.get_options().max_pin_count,
        )
        .and(check_limit("the count of pins", count_holders(pins), MAX_HOLDER_COUNT))
        .map_err(|error| match has_other_copy {
            true => ApiError::overloaded(Gate::Operations, error.message + ", with running copies"),
            false => error,
        })
    }

    /// Removes the pins for whose position and id `is_removed` holds.
    pub async fn remove_pins(
        &self,
        is_removed: impl Fn(Position, Option<&str>) -> bool,
        call: Option<PinCall>,
    ) -> Result<()> {
        if call.is_some_and(|call| !call.is_repeatable) {
            self.store_excess_records().await?;
        }
        let mut checkpoint = self.checkpointer.lock_checkpoint().await;
        if self.find_call_position(call).await?.is_some() {
            return Ok(self.log.take_barrier().await?);
        }
        let mut pins = self.checkpointer.get_unexpired_pins();
        pins.retain(|position, pin| {
            pin.holders.retain(|id, _| !is_removed(*position, id.as_deref()));
            !pin.holders.is_empty()
        });
        // A call that removes nothing is recorded too, since its late copy could find a new pin.
        if call.is_none()
            && count_holders(&pins) == count_holders(&self.checkpointer.get_published_pins())
        {
            return Ok(self.log.take_barrier().await?);
        }
        self.publish_pins(&mut checkpoint, pins, call, Position(0)).await
    }

    pub async fn list_snapshots(&self) -> Result<SnapshotList> {
        self.log.take_barrier().await?;
        let snapshots =
            self.checkpointer.get_unexpired_pins().values().flat_map(Pin::list_holders).collect();
        Ok(SnapshotList { snapshots })
    }

    pub fn get_pinned_view(&self, position: Position) -> Result<View, ApiError> {
        self.checkpointer.get_unexpired_pins().remove(&position).map(|pin| pin.view).ok_or_else(
            || {
                let message = format!("at_position is {position}, but no snapshot is pinned there");
                ApiError::new(ErrorCode::SnapshotExpired, message)
            },
        )
    }

    /// Starts the task that removes expired pins, if there are any pins.
    pub fn start_expiry(self: &Arc<Self>) {
        if self.checkpointer.has_pins() {
            self.expiry_job.start_or_repeat(self, Self::run_expiry);
        }
    }

    async fn run_expiry(self: Arc<Self>) -> Result<()> {
        while self.checkpointer.has_pins() {
            tokio::time::sleep(EXPIRY_INTERVAL).await;
            let holder_count = count_holders(&self.checkpointer.get_published_pins());
            if count_holders(&self.checkpointer.get_unexpired_pins()) < holder_count
                && let Err(error) = self.remove_pins(|_, _| false, None).await
            {
                self.scope.report_failure("PinExpiry", &error);
            }
        }
        Ok(())
    }
}
