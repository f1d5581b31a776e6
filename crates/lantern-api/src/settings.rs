//! A tenant's settings, quotas and usage.

use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use crate::{ApiError, Validate};

/// Ten years.
pub const MAX_RETENTION_SECONDS: usize = 10 * 366 * 86_400;

/// The limits on a tenant. `null` is no limit, which is the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Quotas {
    pub commits_per_second: Option<u64>,
    pub queries_per_second: Option<u64>,
    pub logical_bytes: Option<u64>,
}

/// The settings of a tenant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TenantSettings {
    /// How long a replaced state can be read and restored.
    #[serde(default)]
    pub retention_seconds: u64,
    pub quotas: Quotas,
}

/// Identifies one setting. Stored data holds the name of the variant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SettingKey {
    CommitsPerSecond,
    QueriesPerSecond,
    LogicalBytes,
    RetentionSeconds,
    /// The position of the last purge, which only a purge sets.
    PurgePosition,
}

/// Changes the quotas that it names. `null` removes one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct QuotasUpdate {
    #[serde(default, deserialize_with = "parse_present", skip_serializing_if = "Option::is_none")]
    pub commits_per_second: Option<Option<u64>>,
    #[serde(default, deserialize_with = "parse_present", skip_serializing_if = "Option::is_none")]
    pub queries_per_second: Option<Option<u64>>,
    #[serde(default, deserialize_with = "parse_present", skip_serializing_if = "Option::is_none")]
    pub logical_bytes: Option<Option<u64>>,
}

/// Changes the settings that it names. `null` returns one to its default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SettingsUpdate {
    #[serde(default, deserialize_with = "parse_present", skip_serializing_if = "Option::is_none")]
    pub retention_seconds: Option<Option<u64>>,
    #[serde(default, deserialize_with = "parse_present", skip_serializing_if = "Option::is_none")]
    pub quotas: Option<Option<QuotasUpdate>>,
}

/// Keeps a `null` value apart from an absent key.
fn parse_present<'a, T: Deserialize<'a>, D: Deserializer<'a>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}

impl SettingsUpdate {
    /// Returns the new value of each setting that is named; `None` is the default.
    pub fn list_changes(&self) -> Vec<(SettingKey, Option<u64>)> {
        let quotas = self.quotas.unwrap_or(Some(QuotasUpdate::default()));
        let changes = [
            (SettingKey::RetentionSeconds, Some(self.retention_seconds)),
            (SettingKey::CommitsPerSecond, quotas.map(|quotas| quotas.commits_per_second)),
            (SettingKey::QueriesPerSecond, quotas.map(|quotas| quotas.queries_per_second)),
            (SettingKey::LogicalBytes, quotas.map(|quotas| quotas.logical_bytes)),
        ];
        changes
            .into_iter()
            .filter_map(|(key, value)| Some((key, value.unwrap_or(Some(None))?)))
            .collect()
    }
}

impl From<QuotasUpdate> for SettingsUpdate {
    fn from(quotas: QuotasUpdate) -> Self {
        Self { quotas: Some(Some(quotas)), ..Self::default() }
    }
}

impl Validate for SettingsUpdate {
    fn validate(&self) -> Result<(), ApiError> {
        let seconds = self.retention_seconds.flatten().unwrap_or(0);
        crate::check_limit("retention_seconds", seconds as usize, MAX_RETENTION_SECONDS)
    }
}

/// What a tenant stores, and what it has done since its creation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TenantUsage {
    /// The ids, JSON fields and vectors of the live rows and edges. Exact after a compaction.
    pub logical_bytes: u64,
    /// The size of the tenant's present runs in the bucket.
    pub stored_bytes: u64,
    /// What the retention keeps in the bucket besides those: records and replaced runs.
    #[serde(default)]
    #[schema(required)]
    pub history_bytes: u64,
    pub row_count: u64,
    pub edge_count: u64,
    /// Committed transactions. Exact, also after a crash.
    pub commit_count: u64,
    /// Answered query requests. A crash loses those since the last checkpoint.
    pub query_count: u64,
}
