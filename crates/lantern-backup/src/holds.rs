//! Keeps a backup from deleting the state that a restore has selected.
//!
//! A restore refuses a name that is in use, and asks for its purge. A backup cannot distinguish that
//! purge from an erasure, so the refusal stores a hold first. A restore of a generation stores one
//! too, since the generation may expire meanwhile. Holds expire, which bounds the delay of an erasure.

use std::{collections::BTreeSet, time::Duration};

use anyhow::Result;
use lantern_api::TenantName;
use lantern_bucket::BucketError;
use serde::{Deserialize, Serialize};

use crate::{Database, Generation, pending_restores::StoredRestores};

pub(crate) const HOLD_DURATION: Duration = Duration::from_hours(24);

/// The part of a backup that one restore command still needs.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Hold {
    pub command_hash: String,
    pub expiry_time_ms: u64,
    /// The names in the backup's newest state that the command needs, and that no tombstone guards.
    pub tenants: BTreeSet<TenantName>,
    pub generation: Option<Generation>,
    /// The names in the backup for which the command has failed. Empty until it has ended.
    #[serde(default)]
    pub failed_tenants: BTreeSet<TenantName>,
    /// Whether the command has `--as`, so that no purge of `tenants` depends on it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_new_name: bool,
}

impl StoredRestores {
    /// Adds `hold` in place of any earlier one with its `command_hash`.
    pub fn insert_hold(&mut self, hold: &Hold) {
        self.remove_hold(&hold.command_hash);
        self.holds.push(hold.clone());
    }

    /// Ends the run of `hold`, which has restored `restored_names` and failed for `failed_names`.
    /// Failed commands need `restored_names` no longer with `is_replacement`, or if they have a
    /// new name and the same generation.
    pub fn finish_hold(
        &mut self,
        hold: &Hold,
        restored_names: &BTreeSet<TenantName>,
        failed_names: &BTreeSet<TenantName>,
        is_replacement: bool,
    ) {
        self.holds.retain_mut(|old| {
            if old.command_hash == hold.command_hash {
                old.failed_tenants = failed_names.clone();
            } else if old.failed_tenants.is_empty()
                || !(is_replacement || (old.has_new_name && old.generation == hold.generation))
            {
                return true;
            }
            old.failed_tenants = &old.failed_tenants - restored_names;
            old.tenants = &old.tenants - restored_names;
            !old.failed_tenants.is_empty()
        });
    }

    fn remove_hold(&mut self, command_hash: &str) {
        self.holds.retain(|hold| hold.command_hash != command_hash);
    }

    /// Removes the holds that are empty or have expired by `time_ms`, and the entries of the
    /// commands that need no copy any more.
    pub fn remove_inactive_holds(&mut self, time_ms: u64) {
        self.holds.retain(|hold| {
            time_ms < hold.expiry_time_ms && (hold.generation.is_some() || !hold.tenants.is_empty())
        });
        let guards = self.restores.iter().filter(|old| !old.tombstone_positions.is_empty());
        let mut command_hashes = BTreeSet::from_iter(guards.map(|old| old.command_hash.clone()));
        command_hashes.extend(self.holds.iter().map(|hold| hold.command_hash.clone()));
        self.restores.retain(|old| command_hashes.contains(&old.command_hash));
        self.held_positions.retain(|name, _| {
            self.holds.iter().any(|hold| hold.tenants.contains(name))
                || self.restores.iter().any(|restore| restore.guards_copy(name))
        });
    }
}

impl Database {
    /// Returns `None` if the object is damaged, and so may hold anything.
    pub(crate) async fn read_undamaged_restores(&self) -> Result<Option<StoredRestores>> {
        match self.read_pending_restores().await {
            Err(error) if !error.is::<BucketError>() => Ok(None),
            result => result.map(Some),
        }
    }

    /// Returns those of `generations` that this prefix's holds may need.
    pub(crate) async fn filter_held_generations(
        &self,
        generations: &[Generation],
    ) -> Result<Vec<Generation>> {
        Ok(match self.read_undamaged_restores().await? {
            Some(stored) => stored.holds.into_iter().filter_map(|hold| hold.generation).collect(),
            None => generations.to_vec(),
        })
    }
}
