//! Bounds the positions and epochs that a name has used, when damage hides the last ones.
//!
//! Two operations must start above positions that they cannot read. The erasure of a damaged tenant
//! cannot read its tail, and perhaps not its manifest. A restore into a new bucket can read nothing
//! that followed the backup. Each relies on one rule:
//!
//! 1. **The position record.** Before a manifest's checkpoint passes a multiple of
//!    [`POSITION_RECORD_INTERVAL`], its writer stores that position in an object of its own. No record
//!    gets a position more than that interval after the checkpoint. So every used position is less
//!    than [`POSITION_MARGIN`] above the record, whatever the clocks do.
//! 2. **The clock.** No position becomes visible before the Unix time in microseconds has passed it,
//!    and no epoch before the time in hundredths of a second has. A restore starts at those values,
//!    by the earlier of its two clocks, after that has reached the later one's time.
//!    Commits and takeovers are much slower than this clock. An erasure skips a margin of positions,
//!    so it waits for the clock if necessary, for at most 10 s.
//!
//! Earlier releases store no position record, so an erasure also skips to the next *era*, a multiple
//! of [`POSITIONS_PER_ERA`], or to the clock if that is lower or the manifest is unreadable. Their own
//! erasures always took the next era, even ahead of the clock, and created an *era object* for it.
//! Such a name keeps its lead, which a restore learns from the backup, and which never grows.

use std::time::Duration;

use bytes::Bytes;
use lantern_api::{Epoch, Position, TenantName};
use lantern_bucket::{CasOutcome, Object, Priority};
use tokio::time::sleep;

use crate::{
    Log, LogError, Manifest,
    format::{decode_position_record, encode_position_record},
    mutation::Mutation,
    store::Store,
};

/// One tenant with 25,000 commits a second writes its position record every 200 s. Its memtable
/// needs a checkpoint long before it has this many records.
pub(crate) const POSITION_RECORD_INTERVAL: u64 = 5_000_000;

const POSITION_MARGIN: u64 = 2 * POSITION_RECORD_INTERVAL;

/// A tenant needs 12 years at 25,000 commits a second to use up an era. The first 900 eras end
/// below 2^53, which every JSON parser keeps exact.
pub(crate) const POSITIONS_PER_ERA: u64 = 10_000_000_000_000;

/// A name that waited at the start of an era has used fewer positions when the clock gets there.
const MAX_ERA_USAGE: u64 = POSITIONS_PER_ERA / 10;

fn get_position_record_key(tenant: &TenantName) -> String {
    format!("eras/{tenant}/position")
}

fn get_era_key(tenant: &TenantName, era: u64) -> String {
    format!("eras/{tenant}/{era}")
}

/// A missing or damaged record has position 0.
fn decode_position(tenant: &TenantName, object: Option<&Object>) -> Result<Position, LogError> {
    let Some(object) = object else { return Ok(Position(0)) };
    let result = decode_position_record(tenant, &object.bytes)
        .map_err(|error| LogError::from_decode_error(get_position_record_key(tenant), error));
    match result {
        Err(LogError::Corruption { .. }) => Ok(Position(0)),
        result => result,
    }
}

impl Store {
    /// Returns the position that the store's clock has reached. All nodes share that clock.
    fn get_clock_position(&self) -> u64 {
        self.bucket.get_store_time().as_micros() as u64
    }

    /// Call this before a manifest write moves the checkpoint of `tenant` from `previous` to `position`.
    pub(crate) async fn record_position(
        &self,
        tenant: &TenantName,
        previous: Position,
        position: Position,
    ) -> Result<(), LogError> {
        if position.0 / POSITION_RECORD_INTERVAL <= previous.0 / POSITION_RECORD_INTERVAL
            || Mutation::SkipPositionRecord.is_active()
        {
            return Ok(());
        }
        // The previous release looks only for these objects.
        let reached_era = previous.0.max(self.get_clock_position()) / POSITIONS_PER_ERA;
        for era in reached_era + 1..=position.0 / POSITIONS_PER_ERA {
            self.bucket.create(&get_era_key(tenant, era), Bytes::new(), Priority::Log).await?;
        }
        let (key, mut object) = (get_position_record_key(tenant), None);
        while decode_position(tenant, object.as_ref())? < position {
            let expected = object.as_ref().map(|object| &object.etag);
            let bytes = encode_position_record(tenant, position);
            object =
                match self.bucket.compare_and_swap(&key, expected, bytes, Priority::Log).await? {
                    CasOutcome::Won(_) => break,
                    CasOutcome::Lost { current } | CasOutcome::Unknown { current } => current,
                };
        }
        Ok(())
    }

    /// Returns a position above all that `tenant` has used, according to its position record, its era
    /// objects and `checkpoint`. Only the clock bounds what an earlier release has used besides.
    async fn read_position_bound(
        &self,
        tenant: &TenantName,
        checkpoint: Option<Position>,
    ) -> Result<u64, LogError> {
        let object = self.bucket.get(&get_position_record_key(tenant), Priority::Log).await?;
        let known = decode_position(tenant, object.as_ref())?.max(checkpoint.unwrap_or_default());
        let (mut bound, known_era) = (known.0 + POSITION_MARGIN, known.0 / POSITIONS_PER_ERA);
        let passed_era =
            self.get_clock_position().saturating_sub(MAX_ERA_USAGE) / POSITIONS_PER_ERA;
        let mut era = if checkpoint.is_some() { known_era } else { known_era.max(passed_era) };
        // Near the end of an era, an earlier release skipped the next one.
        let mut last_era = era + 2;
        while era < last_era {
            era += 1;
            if self.bucket.get(&get_era_key(tenant, era), Priority::Log).await?.is_some() {
                (bound, last_era) = ((era + 1) * POSITIONS_PER_ERA, era + 2);
            }
        }
        Ok(bound)
    }

    /// Returns the position and the epoch of the tombstone of `tenant`, once they may become visible.
    /// `manifest` is `None` if it is unreadable. No owner has written it since `claim_time`.
    pub(crate) async fn reserve_tombstone_position(
        &self,
        tenant: &TenantName,
        manifest: Option<&Manifest>,
        claim_time: Duration,
    ) -> Result<(Position, Epoch), LogError> {
        let checkpoint = manifest.map(|manifest| manifest.checkpoint_position);
        let bound = self.read_position_bound(tenant, checkpoint).await?;
        let clock_position = self.get_clock_position();
        let next_era = manifest.map_or(u64::MAX, |_| bound.next_multiple_of(POSITIONS_PER_ERA));
        let position = Position(bound.max(next_era.min(clock_position)));
        if !Mutation::EraseAheadOfClock.is_active() {
            let lead = Duration::from_micros(position.0.saturating_sub(self.get_clock_position()));
            let margin_end_time = claim_time + Duration::from_micros(POSITION_MARGIN);
            sleep(lead.min(margin_end_time.saturating_sub(self.runtime.now()))).await;
        }
        // An attempt that is interrupted during its wait must not raise the bound of the next one.
        self.record_position(tenant, Position(0), position).await?;
        let min_epoch = manifest.map_or(Epoch(0), |manifest| manifest.epoch.next());
        Ok((position, min_epoch.max(Epoch(position.0 / Log::POSITIONS_PER_EPOCH))))
    }
}
