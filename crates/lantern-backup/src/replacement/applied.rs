//! Remembers each command that has replaced its tenant, and answers its rerun without changing that tenant.

use anyhow::{Context, Result, anyhow, ensure};
use lantern_api::{TenantName, format_time_ms};
use lantern_log::{Manifest, ManifestState};
use serde::{Deserialize, Serialize};

use super::{PendingReplacement, ReplacementOutcome};
use crate::{
    Database, RestoreOptions, checked_json::decode_object, selection::Selection, tail::read_tails,
};

/// The key of a database's object with the applied replacements. They are not in the object with the
/// pending ones, because release 0.4.0 rewrites that without the fields that it does not know.
pub const APPLIED_REPLACEMENTS_KEY: &str = "cluster/applied-replacements";

const REPAIR_ADVICE: &str =
    "put it back, or delete it, after which a repeated --replace replaces its tenant again";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct AppliedReplacements {
    /// The last replacement that each command has applied to each name. They are never removed.
    replacements: Vec<AppliedReplacement>,
}

/// Fails unless `bytes` are a valid object [`APPLIED_REPLACEMENTS_KEY`].
pub fn check_applied_replacements(bytes: &[u8]) -> Result<()> {
    decode_object::<AppliedReplacements>(bytes).map(drop)
}

/// Identifies the content of a backup's `copy`. A position does not, since another database or a later
/// epoch can reuse it.
pub(super) fn hash_copy(copy: &Manifest) -> u64 {
    twox_hash::XxHash3_64::oneshot_with_seed(copy.checkpoint_position.0, &copy.checkpoint_state)
}

impl Database {
    pub(super) async fn read_applied_replacements(&self) -> Result<Vec<AppliedReplacement>> {
        let (object, _): (AppliedReplacements, _) =
            self.read_json_object(APPLIED_REPLACEMENTS_KEY, REPAIR_ADVICE).await?;
        Ok(object.replacements)
    }

    pub(super) async fn insert_applied_replacement(&self, new: AppliedReplacement) -> Result<()> {
        let update = |object: &mut AppliedReplacements| {
            object.replacements.retain(|old| {
                (&old.name, &old.entry.command_hash) != (&new.name, &new.entry.command_hash)
            });
            object.replacements.push(new.clone());
            Ok(())
        };
        self.update_json_object(APPLIED_REPLACEMENTS_KEY, REPAIR_ADVICE, update).await
    }
}

/// A replacement whose third step is complete.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct AppliedReplacement {
    pub(super) name: TenantName,
    /// The entry at the end of that step.
    #[serde(flatten)]
    pub(super) entry: PendingReplacement,
}

impl AppliedReplacement {
    /// Succeeds only if the tenant equals the copy that `options` select now, so that a new
    /// replacement would change nothing. Otherwise the error names the flag that requests one.
    pub(super) async fn confirm_result(
        &self,
        backup: &Database,
        target: &Database,
        options: &RestoreOptions,
    ) -> Result<ReplacementOutcome> {
        self.compare_tenant(backup, target, options).await.map_err(|error| {
            anyhow!(
                "{error:#}\nthe same command has already replaced tenant {} at {}, so this one has left it unchanged; to replace it again and discard its later commits, add --supersede {}",
                self.name,
                format_time_ms(self.entry.start_time_ms),
                self.entry.get_id()
            )
        })?;
        Ok(self.entry.create_outcome(true))
    }

    async fn compare_tenant(
        &self,
        backup: &Database,
        target: &Database,
        options: &RestoreOptions,
    ) -> Result<()> {
        let state = target.read_name_state(&self.name).await?;
        let manifest = (self.entry.find_new_manifest(target, &state))
            .filter(|manifest| manifest.state != ManifestState::Deleted)
            .context("the replaced tenant has been deleted or damaged")?;
        let first_position = self.entry.position.unwrap_or_default().next();
        let tail = read_tails(&target.bucket, [manifest].into_iter()).await?[&self.name].clone()?;
        // A tail is complete only together with a manifest that is read after it.
        let manifest =
            target.log.read_manifest(&self.name).await?.context("the manifest is missing")?;
        ensure!(
            manifest.checkpoint_position == first_position
                && tail.resolve_records(&target.bucket, &manifest).await?.is_empty(),
            "the tenant has changed after position {first_position}"
        );
        let selection = Selection::read_backup(backup, target, options).await?;
        let copy = selection.manifests.decode_manifest(&options.tenants[0])?;
        // A backup run may have copied the replaced tenant itself.
        let is_replaced_tenant =
            (copy.incarnation, copy.checkpoint_position) == (manifest.incarnation, first_position);
        ensure!(
            is_replaced_tenant || self.entry.source_hash == Some(hash_copy(&copy)),
            "the backup's copy is now at position {}, and is not the one at position {} that was used",
            copy.checkpoint_position,
            self.entry.source_position
        );
        target.verify_objects(&manifest).await
    }
}
