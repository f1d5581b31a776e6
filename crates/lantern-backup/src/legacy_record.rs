//! `backup.json`, which was a backup's record in Lantern 0.2.0 and 0.3.0.
//!
//! Those releases call a record with an unknown field damaged, and a missing one lost. So today's
//! record has another key, and `backup.json` becomes a *stub*: a valid record without generations,
//! whose `database_id` matches no database and says that the backup needs a newer release.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::{Generation, record::BackupRecord};

/// The key of the record of Lantern 0.2.0 and 0.3.0, and of the stub that replaces it.
pub const LEGACY_RECORD_KEY: &str = "backup.json";

/// Precedes the source's id until an adoption is complete.
const ADOPTION_PREFIX: &str = "adopting:";
/// Lantern 0.3.0 appends this to `database_id`, then the checksum, and then any retained generations.
const CHECKSUM_SEPARATOR: &str = ", whose backup needs a newer Lantern, checksum ";
const STUB_SUFFIX: &str = " (this backup needs Lantern 0.4.0 or later)";

/// The checksum covers the JSON of this struct, so the fields and their order must stay as they are.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct LegacyRecord {
    database_id: Option<String>,
    nonce: u64,
    start_time_ms: u64,
    retention_ms: u64,
    generations: Vec<Generation>,
    /// Maps the `time_ms` of a generation to its [`Generation::max_selection_time_ms`].
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    retained_ranges: BTreeMap<u64, u64>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_holds: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    checksum: Option<u64>,
}

impl LegacyRecord {
    pub fn encode_stub(database_id: Option<&str>) -> Result<Vec<u8>> {
        let database_id = Some(format!("{}{STUB_SUFFIX}", database_id.unwrap_or_default()));
        Ok(serde_json::to_vec(&Self { database_id, ..Self::default() })?)
    }

    pub fn is_stub(&self) -> bool {
        self.database_id.as_ref().is_some_and(|id| id.ends_with(STUB_SUFFIX))
    }

    pub fn decode_object(bytes: &[u8]) -> Result<Self> {
        let mut record: Self = serde_json::from_slice(bytes)?;
        if let Some(text) = record.database_id.take_if(|id| id.contains(", ")) {
            let (id, mut suffix) =
                text.split_once(CHECKSUM_SEPARATOR).context("database_id has an invalid suffix")?;
            if let Some((checksum, retained)) = suffix.split_once(' ') {
                let generations: Vec<Generation>;
                (generations, record.retained_ranges) = serde_json::from_str(retained)?;
                record.generations.splice(..0, generations);
                suffix = checksum;
            }
            (record.checksum, record.database_id) = (Some(suffix.parse()?), Some(id.to_owned()));
        }
        if let Some(expected) = record.checksum.as_mut().map(std::mem::take) {
            let checksum = twox_hash::XxHash3_64::oneshot(&serde_json::to_vec(&record)?);
            ensure!(checksum == expected, "wrong checksum");
        }
        Ok(record)
    }
}

impl From<LegacyRecord> for BackupRecord {
    fn from(mut legacy: LegacyRecord) -> Self {
        for generation in &mut legacy.generations {
            generation.max_selection_time_ms =
                legacy.retained_ranges.get(&generation.time_ms).copied();
        }
        let text = legacy.database_id.unwrap_or_default();
        let id = text.trim_start_matches(ADOPTION_PREFIX).trim_end_matches(STUB_SUFFIX);
        Self {
            database_id: (!id.is_empty()).then(|| id.to_owned()),
            is_adopting: text.starts_with(ADOPTION_PREFIX),
            start_time_ms: legacy.start_time_ms,
            retention_ms: legacy.retention_ms,
            generations: legacy.generations,
            ..Self::default()
        }
    }
}

/// Returns the generations in the `bytes` of the object [`LEGACY_RECORD_KEY`], the oldest first.
pub fn decode_legacy_generations(bytes: &[u8]) -> Result<Vec<Generation>> {
    LegacyRecord::decode_object(bytes).map(|record| record.generations)
}
