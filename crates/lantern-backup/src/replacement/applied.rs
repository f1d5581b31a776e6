//! Answers a command that has already replaced its tenant, without changing that tenant.

use anyhow::{Context, Result, anyhow, ensure};
use lantern_api::{TenantName, format_time_ms};
use lantern_log::ManifestState;
use serde::{Deserialize, Serialize};

use super::PendingReplacement;
use crate::{Database, RestoreOptions, selection::Selection, tail::read_tails};

/// A replacement whose third step is complete.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct AppliedReplacement {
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
    ) -> Result<()> {
        self.compare_tenant(backup, target, options).await.map_err(|error| {
            anyhow!(
                "{error:#}\nthe same command has already replaced tenant {} at {}, so this one has left it unchanged; to replace it again and discard its later commits, add --supersede {}",
                self.name,
                format_time_ms(self.entry.start_time_ms),
                self.entry.get_id()
            )
        })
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
        let position =
            selection.manifests.decode_manifest(&options.tenants[0])?.checkpoint_position;
        // A backup run may have copied the replaced tenant itself.
        ensure!(
            [self.entry.source_position, first_position].contains(&position),
            "the backup's copy is now at position {position} instead of {}",
            self.entry.source_position
        );
        target.verify_objects(&manifest).await
    }
}
