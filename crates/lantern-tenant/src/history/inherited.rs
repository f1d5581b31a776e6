//! Migrates the histories that start with those of the name's earlier tenants.
//!
//! At write version 2, a tenant that reused a name continued the history of the deleted tenant. The
//! part before the last *recreation* of the name is *inherited*. The present tenant must neither read
//! nor erase that part, and each earlier tenant must expire after its own retention.
//!
//! A *separation* therefore turns each earlier tenant into a [`Predecessor`]. It works in steps, the
//! oldest tenants first, so that every step leaves a valid state with a shorter inherited part, from
//! which any later owner continues. A read that precedes the last step removes the inherited part
//! from its own copy of the history.

use lantern_api::Position;
use lantern_bucket::Priority;
use lantern_run::RunError;

use super::{
    History, Predecessor, ValueReader,
    archive::{Archive, Restoration},
    index::Entry,
    reminders::find_last_reminder_ms,
    store_reminder,
};
use crate::scope::TenantScope;

/// Each predecessor takes four sequential requests, and checkpoints wait during a step.
const PREDECESSORS_PER_STEP: usize = 8;

/// Each release of the name's next tenant may have moved the deletion's reminder 1 ms earlier.
const REMINDER_MARGIN_MS: u64 = 60_000;

impl History {
    /// Returns the positions of the roots that may be recreations, since they have no objects.
    async fn list_empty_roots(&self, reader: &ValueReader) -> Result<Vec<Position>, RunError> {
        let (mut roots, _) = self.roots.list_range(reader, None, Position(u64::MAX)).await?;
        roots.retain(|root| root.object_names.is_empty() && root.position > self.get_start().0);
        Ok(roots.iter().map(|root| root.position).collect())
    }

    /// If the name was recreated at `position`, removes and returns the part before it, which gets
    /// the retention of the tenant that was deleted last.
    async fn split_at_recreation(
        &mut self,
        reader: &ValueReader,
        position: Position,
    ) -> Result<Option<Self>, RunError> {
        let is_old_root = |root: &Entry| root.position < position;
        let is_old_archive = |archive: &Entry| archive.position <= position;
        let Some(leaf) = self.archives.find_last_leaf(reader, is_old_archive).await? else {
            return Ok(None);
        };
        let mut archive: Archive = reader.read_value(&leaf.value).await?;
        let record = archive.iterate_records().find(|(other, _)| *other == position);
        let restoration = record.and_then(|(_, record)| Restoration::decode_record(record));
        let Some(Restoration { source_position: None }) = restoration else { return Ok(None) };
        archive.split_until(position);

        let (mut inherited, mut remainder) = (self.clone(), self.clone());
        inherited.roots.retain_prefix(reader, is_old_root).await?;
        inherited.archives.retain_prefix(reader, is_old_archive).await?;
        inherited.tail = Archive::new(position, Default::default());
        inherited.retention_ms = archive.schema.get_retention_ms();
        remainder.roots.remove_prefix(reader, is_old_root).await?;
        remainder.archives.remove_prefix(reader, is_old_archive).await?;
        *self = remainder;
        Ok(Some(inherited))
    }

    /// Returns an upper bound, at most `max_time_ms`, of the end of this deleted tenant's retention.
    ///
    /// The reuse of its name has overwritten that time, but the deletion has stored a reminder for
    /// it, which stays until it is due. So it is no later than the name's last reminder up to `max_time_ms`.
    async fn find_erasure_time_ms(
        &self,
        scope: &TenantScope,
        max_time_ms: u64,
    ) -> Result<u64, RunError> {
        let last_root_time_ms = self.roots.get_entries().last().map_or(0, |root| root.time_ms);
        let min_time_ms =
            (last_root_time_ms + self.retention_ms).saturating_sub(REMINDER_MARGIN_MS);
        if max_time_ms <= min_time_ms + 2 * REMINDER_MARGIN_MS {
            return Ok(max_time_ms);
        }
        let time_ms = find_last_reminder_ms(scope, min_time_ms..=max_time_ms).await?;
        Ok(time_ms.map_or(max_time_ms, |time_ms| max_time_ms.min(time_ms + REMINDER_MARGIN_MS)))
    }

    /// Removes the part before the last recreation. It writes nothing.
    #[lantern_runtime::boxed_future]
    pub async fn remove_inherited_part(&mut self, scope: &TenantScope) -> Result<(), RunError> {
        let reader = ValueReader::with_cache(scope);
        for position in self.list_empty_roots(&reader).await?.into_iter().rev() {
            if self.split_at_recreation(&reader, position).await?.is_some() {
                break;
            }
        }
        Ok(())
    }

    /// Moves the oldest tenants of the inherited part to `predecessors`. Returns `deadline_ms`, the bound
    /// of that part's deadline, if another step must follow. Discard this history after an error.
    pub async fn separate_oldest_tenants(
        &mut self,
        scope: &TenantScope,
        deadline_ms: u64,
        predecessors: &mut Vec<Predecessor>,
    ) -> Result<Option<u64>, RunError> {
        let reader = ValueReader::from_scope(scope, Priority::Checkpoint);
        let (mut tenants, mut damage) = (Vec::new(), None);
        let mut remaining_deadline_ms = None;
        for position in self.list_empty_roots(&reader).await? {
            if tenants.len() == PREDECESSORS_PER_STEP {
                remaining_deadline_ms = Some(deadline_ms);
                break;
            }
            let mut inherited = match self.split_at_recreation(&reader, position).await {
                Ok(Some(inherited)) => inherited,
                Ok(None) => continue,
                Err(error @ (RunError::NotFound { .. } | RunError::Corrupt { .. })) => {
                    damage = Some(error);
                    continue;
                }
                Err(error) => return Err(error),
            };
            // Damage may hide the recreation after a tenant that had the shared retention.
            if damage.take().is_some() {
                inherited.retention_ms = inherited.retention_ms.max(self.retention_ms);
            }
            let (_, time_ms) = self.get_start();
            let max_time_ms = deadline_ms.min(time_ms + inherited.retention_ms);
            inherited.reminder_time_ms = inherited.find_erasure_time_ms(scope, max_time_ms).await?;
            tenants.push((inherited, position, time_ms));
        }
        damage.map_or(Ok(()), Err)?;
        for (inherited, position, time_ms) in tenants {
            store_reminder(scope, inherited.get_erasure_time_ms()).await?;
            if scope.get_context().is_in_future(inherited.get_erasure_time_ms()) {
                let predecessor = Predecessor::store(scope, &inherited, position, time_ms).await?;
                predecessors.push(predecessor);
            }
        }
        Ok(remaining_deadline_ms)
    }
}
