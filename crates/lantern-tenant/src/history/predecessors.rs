//! The histories of the deleted tenants that had this name before.
//!
//! Creating a tenant by mistake must make no deletion final, but the new tenant may belong to someone
//! else. So the manifest keeps the old history until its own deadline, apart from the new one, and
//! only an operator's copy reads it.

use std::ops::Range;

use lantern_api::Position;
use lantern_run::RunError;
use serde::{Deserialize, Serialize};

use super::{
    History, ValueReader,
    predecessor_copy::extend_predecessor_copy,
    store::{ValueLocation, write_value_object},
};
use crate::scope::TenantScope;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Predecessor {
    positions: Range<Position>,
    times_ms: Range<u64>,
    /// The bucket has a reminder for this time.
    pub erasure_time_ms: u64,
    history: ValueLocation,
}

impl Predecessor {
    /// Stores `history`, whose successor was created at `end_time_ms`.
    pub(super) async fn store(
        scope: &TenantScope,
        history: &History,
        end_position: Position,
        end_time_ms: u64,
    ) -> Result<Self, RunError> {
        let (start_position, start_time_ms) = history.get_start();
        let predecessor = Self {
            positions: start_position..end_position,
            times_ms: start_time_ms..end_time_ms,
            erasure_time_ms: history.get_erasure_time_ms(),
            history: write_value_object(scope, history).await?,
        };
        Box::pin(extend_predecessor_copy(scope, vec![predecessor.clone()])).await?;
        Ok(predecessor)
    }

    /// Earlier releases store a small history in the manifest.
    pub(super) fn is_inline(&self) -> bool {
        matches!(self.history, ValueLocation::Inline(_))
    }

    pub(super) fn contains_point(&self, position: Option<Position>, time_ms: Option<u64>) -> bool {
        position.is_some_and(|position| self.positions.contains(&position))
            || time_ms.is_some_and(|time_ms| self.times_ms.contains(&time_ms))
    }

    pub async fn read_history(&self, reader: &ValueReader) -> Result<History, RunError> {
        reader.read_value(&self.history).await
    }

    /// Returns the name of every object that this predecessor needs.
    pub async fn list_object_names(&self, reader: &ValueReader) -> Result<Vec<String>, RunError> {
        let mut names = self.read_history(reader).await?.list_object_names(reader).await?;
        if let ValueLocation::Object { name, .. } = &self.history {
            names.insert(name.clone());
        }
        Ok(Vec::from_iter(names))
    }
}
