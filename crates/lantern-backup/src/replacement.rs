//! Replaces a tenant of a running cluster by its copy in a backup.
//!
//! The steps are ordered so that the database has the old tenant or a verified copy at every moment:
//!
//! 1. Restore the copy as a *staging tenant* with a new random name. This checks every checksum.
//! 2. Purge the old tenant through a node. Only the cluster can fence the owner of a damaged tenant.
//! 3. Restore the staging tenant under the tenant's name. The store copies the objects.
//! 4. Purge the staging tenant.
//!
//! A [`PendingReplacement`] in the database precedes step 1 and is removed after step 4. A rerun of
//! the same command reads it, and continues with the first unfinished step. After step 1 it no longer
//! reads the backup, so a scheduled run may copy the purge or expire the generation.
//!
//! Step 3 takes effect with one manifest write. The entry names that manifest's incarnation
//! beforehand, and an [`AppliedReplacement`] is stored afterwards, for good. From then on the same
//! command never changes the tenant, whatever has happened to it, unless it names that replacement
//! with `--supersede`. Nothing else can tell a new request from the rerun of a command that was
//! killed just before its exit.
//!
//! Between steps 2 and 3 the name does not exist, and a client may create it. Such a tenant has
//! acknowledged commits that the operator has not asked to discard. So step 2 purges only the
//! incarnation that existed when the replacement began, and step 3 is a compare-and-swap on the
//! tombstone. If either finds another tenant, the command fails and leaves both tenants as they are.
//!
//! A process can stall anywhere, and continue after another has superseded it. So each of its changes
//! is conditional on a version, and it checks that the entry is its own *after* it has read that version.

mod applied;

use std::collections::BTreeSet;

use anyhow::{Context, Result, anyhow, bail, ensure};
use lantern_api::{Epoch, Position, TenantName, format_time_ms};
use lantern_history::backup::encode_backup_state;
use lantern_log::{Manifest, ManifestState};
use serde::{Deserialize, Serialize};

pub use self::applied::{APPLIED_REPLACEMENTS_KEY, check_applied_replacements};
use self::applied::{AppliedReplacement, hash_copy};
use crate::{
    Database, RestoreOptions,
    claim::format_hash,
    selection::Selection,
    tenant_restore::{NameState, copy_tenant, get_restored_epoch},
};

/// Step 3 starts again if the staging tenant's owner has merged runs, or a node has rewritten the tombstone.
const MAX_COPY_ATTEMPT_COUNT: usize = 10;

/// After this time, the same command may be a new request for the newest state instead of a rerun.
const MAX_SELECTION_AGE_MS: u64 = 24 * 60 * 60 * 1000;

/// How much of the tenant's name a staging name has, which leaves room for its suffix in 128 bytes.
const MAX_STAGING_PREFIX_LENGTH: usize = 100;

/// The calls that a replacement sends to a node of the target's cluster. They need `admin` on all
/// tenants: any other purge leaves the history of the name's earlier tenants, which fails step 3.
/// A node of another database must refuse them, since a restored database has the same names and
/// incarnations.
pub trait ClusterConnection {
    /// Returns the incarnation that a purge of `name` needs, or `None` if the name has neither a
    /// tenant nor a history. A tenant with an unreadable manifest has incarnation 0.
    fn find_incarnation(&self, name: &TenantName) -> impl Future<Output = Result<Option<Epoch>>>;

    /// Deletes `name` with its history if it still has `incarnation`, and fails otherwise.
    fn purge_tenant(
        &self,
        name: &TenantName,
        incarnation: Epoch,
    ) -> impl Future<Output = Result<()>>;
}

/// What [`replace_tenant`] has done.
#[derive(Debug)]
pub struct ReplacementOutcome {
    /// The position of the backup's copy. The replaced tenant's later commits are discarded.
    pub source_position: Position,
    /// If this call has continued or repeated an earlier one, the Unix time at which that selected the copy.
    pub resumed_start_time_ms: Option<u64>,
}

/// The progress of a replacement that has not succeeded.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct PendingReplacement {
    /// A hash of the command's arguments, which a rerun computes without reading the backup.
    command_hash: String,
    start_time_ms: u64,
    source_position: Position,
    /// The [`hash_copy`] of the selected copy. Release 0.4.0 does not store it.
    #[serde(default)]
    source_hash: Option<u64>,
    /// The incarnation to purge, or `None` if the name was not in use.
    incarnation: Option<Epoch>,
    staging_name: TenantName,
    /// The staging tenants of the superseded commands. They stay until step 4, since one of them may
    /// have the only copy.
    old_staging_names: Vec<TenantName>,
    /// The position at which step 3 reserves the name. It is set once step 2 is complete.
    position: Option<Position>,
    /// The `position` of a superseded command, whose step 3 may still take effect.
    old_position: Option<Position>,
    /// The `new_incarnation` that belongs to `old_position`.
    #[serde(default)]
    old_incarnation: Option<Epoch>,
    /// The incarnation that step 3 creates at `position`. Release 0.4.0 does not store it.
    #[serde(default)]
    new_incarnation: Option<Epoch>,
    /// Whether step 4 has begun. A staging tenant that is missing before then was purged by the operator.
    #[serde(default)]
    is_purging_staging_tenant: bool,
}

impl PendingReplacement {
    /// Returns the random suffix of the staging tenant's name.
    fn get_id(&self) -> &str {
        self.staging_name.as_str().rsplit('-').next().unwrap_or_default()
    }

    fn create_outcome(&self, is_resumed: bool) -> ReplacementOutcome {
        let resumed_start_time_ms = is_resumed.then_some(self.start_time_ms);
        ReplacementOutcome { source_position: self.source_position, resumed_start_time_ms }
    }

    /// Returns the manifest in `state` if it is that of the tenant which step 3 has created.
    fn find_new_manifest<'a>(
        &self,
        target: &Database,
        state: &'a NameState,
    ) -> Option<&'a Manifest> {
        (target.find_restored_manifest(state, self.position?))
            .filter(|manifest| self.new_incarnation.is_none_or(|new| new == manifest.incarnation))
    }
}

struct Replacement<'a, C> {
    target: &'a Database,
    cluster: &'a C,
    name: &'a TenantName,
    entry: PendingReplacement,
    /// Whether the database has the [`AppliedReplacement`] of `entry`, so that step 3 is complete.
    is_applied: bool,
}

/// Replaces a tenant of `target`, which `cluster` serves, by the one that `options` select in
/// `backup`. It continues an interrupted call with the same `backup_location` and `options`, and never
/// discards a commit that follows the result of such a call, unless `options.superseded_id` names it.
pub async fn replace_tenant(
    backup: &Database,
    backup_location: &str,
    target: &Database,
    cluster: &impl ClusterConnection,
    options: &RestoreOptions,
) -> Result<ReplacementOutcome> {
    let [source_name] = &options.tenants[..] else { bail!("--replace needs exactly one --tenant") };
    let name = options.new_name.as_ref().unwrap_or(source_name);
    ensure!(
        target.has_had_node().await?,
        "--replace needs a running cluster, but no node has started on --bucket"
    );
    let command_hash = format_hash(&(backup_location, source_name, options.time_ms))?;
    let old_entry = target.read_pending_restores().await?.replacements.remove(name);
    let mut interrupted = match old_entry {
        Some(entry) => Some(Replacement::load_progress(target, cluster, name, entry).await?),
        None => None,
    };
    let is_same_request = |entry: &PendingReplacement| {
        entry.command_hash == command_hash
            && options.superseded_id.as_deref() != Some(entry.get_id())
    };
    if let Some(old) = interrupted.as_mut().filter(|old| is_same_request(&old.entry)) {
        let has_staging_tenant = old.read_staging_manifest().await?.is_some();
        if old.is_applied || has_staging_tenant {
            let is_abandoned = !has_staging_tenant && !old.entry.is_purging_staging_tenant;
            let is_rerun = !old.is_applied || (old.is_recent() && !is_abandoned);
            old.finish_steps().await?;
            if is_rerun {
                return Ok(old.entry.create_outcome(true));
            }
        }
    }
    let find_applied = async || {
        let mut replacements = target.read_applied_replacements().await?.into_iter();
        anyhow::Ok(replacements.find(|old| old.name == *name && is_same_request(&old.entry)))
    };
    if let Some(applied) = find_applied().await? {
        return applied.confirm_result(backup, target, options).await;
    }

    let mut incarnation = match target.read_name_state(name).await? {
        NameState::Unused(_) => None,
        NameState::InUse(manifest) => Some(manifest.incarnation),
        NameState::Damaged => Some(Epoch(0)),
    };
    if let Some(old) = &interrupted
        && !old.is_applied
        && old.has_staging_tenant().await?
    {
        // That command may have purged the tenant, and a client may have created the present one.
        incarnation = old.entry.incarnation;
    }
    let selection = Selection::read_backup(backup, target, options).await?;
    let source = selection.manifests.decode_manifest(source_name)?;
    target.check_write_version(&source).await?;
    let superseded_entry = interrupted.as_ref().filter(|old| !old.is_applied).map(|old| &old.entry);
    let (old_position, old_incarnation) = match superseded_entry {
        Some(old) if old.position.is_some() => (old.position, old.new_incarnation),
        Some(old) => (old.old_position, old.old_incarnation),
        None => (None, None),
    };
    let entry = PendingReplacement {
        command_hash: command_hash.clone(),
        start_time_ms: target.get_unix_time_ms(),
        source_position: source.checkpoint_position,
        source_hash: Some(hash_copy(&source)),
        incarnation,
        staging_name: create_staging_name(target, name)?,
        old_staging_names: interrupted.iter().flat_map(Replacement::list_staging_names).collect(),
        position: None,
        old_position,
        old_incarnation,
        new_incarnation: None,
        is_purging_staging_tenant: false,
    };
    let mut replacement = Replacement { target, cluster, name, entry, is_applied: false };
    let old_entry = interrupted.map(|old| old.entry);
    replacement.write_entry(old_entry.as_ref(), Some(&replacement.entry)).await?;
    // Another run of this command may have begun and ended since the first check.
    if let Some(applied) = find_applied().await? {
        replacement.write_entry(Some(&replacement.entry), old_entry.as_ref()).await?;
        return applied.confirm_result(backup, target, options).await;
    }
    let origin = selection.compute_origin(target, &source);
    if let Err(error) = replacement.restore_staging_tenant(backup, source, origin).await {
        replacement.verify_entry().await?;
        return Err(
            error.context(format!("tenant {name} is unchanged, because its copy was not restored"))
        );
    }
    replacement.finish_steps().await?;
    Ok(replacement.entry.create_outcome(false))
}

fn create_staging_name(target: &Database, name: &TenantName) -> Result<TenantName> {
    let (prefix, suffix) = (name.as_str(), target.runtime.random_u64());
    Ok(TenantName::new(&format!("{prefix:.MAX_STAGING_PREFIX_LENGTH$}.staging-{suffix:016x}"))?)
}

impl<'a, C: ClusterConnection> Replacement<'a, C> {
    /// Returns the interrupted replacement of `entry`. If it has not yet stored the end of step 3, this does.
    async fn load_progress(
        target: &'a Database,
        cluster: &'a C,
        name: &'a TenantName,
        entry: PendingReplacement,
    ) -> Result<Self> {
        let applied_replacements = target.read_applied_replacements().await?;
        let is_applied =
            applied_replacements.iter().any(|old| old.entry.staging_name == entry.staging_name);
        let mut replacement = Self { target, cluster, name, entry, is_applied };
        if is_applied
            || replacement
                .entry
                .find_new_manifest(target, &target.read_name_state(name).await?)
                .is_some()
        {
            replacement.mark_applied().await?;
        }
        Ok(replacement)
    }

    /// Step 1.
    async fn restore_staging_tenant(
        &self,
        backup: &Database,
        source: Manifest,
        (position, epoch): (Position, Epoch),
    ) -> Result<()> {
        let tombstone =
            self.target.log.reserve_name(&self.entry.staging_name, None, position, epoch).await?;
        self.verify_entry().await?;
        copy_tenant(backup, self.target, source, &tombstone, BTreeSet::new()).await
    }

    /// Runs those of steps 2 to 4 that are unfinished.
    async fn finish_steps(&mut self) -> Result<()> {
        let (name, staging_name) = (self.name, self.entry.staging_name.clone());
        if !self.is_applied {
            let swap = async {
                self.purge_old_tenant().await?;
                self.copy_staging_tenant().await?;
                self.mark_applied().await
            };
            if let Err(error) = swap.await {
                self.verify_entry().await?;
                bail!(
                    "{error:#}\nthe backup's copy is in tenant {staging_name}; repeat this command to continue, or purge that tenant to abandon the replacement"
                );
            }
        }
        let cleanup = async {
            if self.read_staging_manifest().await?.is_some() {
                self.update_entry(|entry| entry.is_purging_staging_tenant = true).await?;
            }
            for staging_name in self.list_staging_names() {
                self.purge_staging_tenant(&staging_name).await?;
            }
            self.write_entry(Some(&self.entry), None).await
        };
        cleanup.await.map_err(|error| {
            anyhow!("{error:#}\ntenant {name} is replaced; repeat this command to purge tenant {staging_name}")
        })
    }

    /// Step 4. Step 1 of a superseded command may still be running, so its tombstone is rewritten.
    async fn purge_staging_tenant(&self, staging_name: &TenantName) -> Result<()> {
        let mut result = Ok(());
        for _ in 0..MAX_COPY_ATTEMPT_COUNT {
            let NameState::Unused(tombstone) = self.target.read_name_state(staging_name).await?
            else {
                let incarnation = self.get_staging_incarnation(staging_name).await?;
                return self.cluster.purge_tenant(staging_name, incarnation).await;
            };
            let Some(tombstone) = tombstone.filter(|_| *staging_name != self.entry.staging_name)
            else {
                return Ok(());
            };
            let reservation =
                self.target.log.reserve_name(staging_name, Some(&tombstone), Position(0), Epoch(0));
            result = reservation.await.map(drop);
            if result.is_ok() {
                break;
            }
        }
        Ok(result?)
    }

    /// Step 2.
    async fn purge_old_tenant(&self) -> Result<()> {
        self.get_staging_incarnation(&self.entry.staging_name).await?;
        let Some(incarnation) = self.cluster.find_incarnation(self.name).await? else {
            return Ok(());
        };
        // The old tenant's manifest may have become unreadable since the replacement began.
        let is_damaged = incarnation == Epoch(0) && self.entry.position.is_none();
        ensure!(
            Some(incarnation) == self.entry.incarnation
                || is_damaged
                || (Some(incarnation) == self.entry.old_incarnation
                    && self.has_superseded_copy().await?),
            self.format_recreation()
        );
        let PendingReplacement { start_time_ms, staging_name, .. } = &self.entry;
        ensure!(
            self.is_recent(),
            "this replacement selected its copy more than a day ago, at {}, so tenant {name} is unchanged; before you repeat it, purge tenant {staging_name} to select a copy again, or tenant {name} to use that one",
            format_time_ms(*start_time_ms),
            name = self.name
        );
        self.verify_entry().await?;
        self.cluster.purge_tenant(self.name, incarnation).await
    }

    /// Step 3.
    async fn copy_staging_tenant(&mut self) -> Result<()> {
        let (target, name, mut result) = (self.target, self.name, Ok(()));
        for _ in 0..MAX_COPY_ATTEMPT_COUNT {
            let state = target.read_name_state(name).await?;
            // The manifest write of a failed attempt or of a killed run may have taken effect.
            if self.entry.find_new_manifest(target, &state).is_some() {
                return Ok(());
            }
            let old_tombstone = match state {
                NameState::Unused(tombstone) => tombstone,
                NameState::InUse(old) if Some(old.incarnation) == self.entry.incarnation => bail!(
                    "the name {name} still has the history of an earlier tenant, which only a --token with admin on all tenants can purge"
                ),
                _ => bail!(self.format_recreation()),
            };
            let mut source =
                self.read_staging_manifest().await?.context("the staging tenant was deleted")?;
            source.checkpoint_state = encode_backup_state(&target.context, &source, &[]).await?;
            // The new tombstone fences the manifest writes of earlier attempts, so the entry may forget them.
            let reservation = target.log.reserve_name(
                name,
                old_tombstone.as_deref(),
                source.checkpoint_position,
                source.epoch,
            );
            let tombstone = match reservation.await {
                Ok(tombstone) => tombstone,
                Err(error) => {
                    result = Err(error.into());
                    continue;
                }
            };
            self.update_entry(|entry| {
                entry.position = Some(tombstone.checkpoint_position);
                entry.new_incarnation = Some(get_restored_epoch(&tombstone));
            })
            .await?;
            result = copy_tenant(target, target, source, &tombstone, BTreeSet::new()).await;
            if result.is_ok() {
                break;
            }
        }
        result
    }

    fn format_recreation(&self) -> String {
        format!(
            "tenant {} was created again or undeleted after its replacement began, and keeps its commits; stop its clients, save what you need with `lantern copy`, and delete it with purge=true",
            self.name
        )
    }

    /// Fails unless the cluster has the tenant `staging_name`.
    async fn get_staging_incarnation(&self, staging_name: &TenantName) -> Result<Epoch> {
        self.cluster.find_incarnation(staging_name).await?.with_context(|| {
            format!("the node at --url has no tenant {staging_name}, so that was purged, or the node does not serve --bucket")
        })
    }

    fn is_recent(&self) -> bool {
        self.target.get_unix_time_ms() < self.entry.start_time_ms + MAX_SELECTION_AGE_MS
    }

    /// Returns whether a restore has created the name's tenant, as step 3 of a superseded command does.
    async fn has_superseded_copy(&self) -> Result<bool> {
        let Some(position) = self.entry.old_position else { return Ok(false) };
        let state = self.target.read_name_state(self.name).await?;
        Ok(self.target.find_restored_manifest(&state, position).is_some())
    }

    fn list_staging_names(&self) -> Vec<TenantName> {
        self.entry.old_staging_names.iter().chain([&self.entry.staging_name]).cloned().collect()
    }

    async fn has_staging_tenant(&self) -> Result<bool> {
        for staging_name in self.list_staging_names() {
            if !matches!(self.target.read_name_state(&staging_name).await?, NameState::Unused(_)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns `None` unless step 1 is complete and the staging tenant still exists.
    async fn read_staging_manifest(&self) -> Result<Option<Manifest>> {
        Ok(match self.target.read_name_state(&self.entry.staging_name).await? {
            NameState::InUse(stored) if stored.state != ManifestState::Deleted => {
                Some(Manifest::clone(&stored))
            }
            _ => None,
        })
    }

    /// Stores that step 3 is complete. A repetition finishes an interrupted call.
    async fn mark_applied(&mut self) -> Result<()> {
        let applied = AppliedReplacement { name: self.name.clone(), entry: self.entry.clone() };
        self.target.insert_applied_replacement(applied).await?;
        let update = self.target.update_pending_restores(|pending| {
            self.check_entry(pending.replacements.get(self.name) == Some(&self.entry))?;
            // The replacement has superseded the unfinished restores into its name.
            pending.restores.retain(|old| old.name != *self.name);
            Ok(())
        });
        update.await?;
        self.is_applied = true;
        Ok(())
    }

    async fn update_entry(&mut self, update: impl FnOnce(&mut PendingReplacement)) -> Result<()> {
        let mut entry = self.entry.clone();
        update(&mut entry);
        self.write_entry(Some(&self.entry), Some(&entry)).await?;
        self.entry = entry;
        Ok(())
    }

    /// Replaces the stored entry of this name, which must be `expected`, by `new`.
    async fn write_entry(
        &self,
        expected: Option<&PendingReplacement>,
        new: Option<&PendingReplacement>,
    ) -> Result<()> {
        let update = self.target.update_pending_restores(|pending| {
            let stored = pending.replacements.remove(self.name);
            self.check_entry([expected, new].contains(&stored.as_ref()))?;
            pending.replacements.extend(new.map(|new| (self.name.clone(), new.clone())));
            Ok(())
        });
        update.await
    }

    /// Fails if another process has finished or superseded this replacement.
    async fn verify_entry(&self) -> Result<()> {
        let stored = self.target.read_pending_restores().await?.replacements.remove(self.name);
        self.check_entry(
            stored.is_some_and(|stored| stored.staging_name == self.entry.staging_name),
        )
    }

    fn check_entry(&self, is_expected: bool) -> Result<()> {
        ensure!(
            is_expected,
            "another `lantern restore --replace` of tenant {} is running, or has ended meanwhile",
            self.name
        );
        Ok(())
    }
}
