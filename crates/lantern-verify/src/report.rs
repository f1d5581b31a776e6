//! The result of a check, as text and as JSON.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use indicatif::HumanBytes;
use lantern_api::{ApiError, ErrorCode, NewerFormat, TenantName};
use lantern_bucket::{Bucket, BucketError, Object, RequestKind};
use lantern_log::format::DecodeError;
use serde::Serialize;

use crate::PRIORITY;

/// A problem with one object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Finding {
    pub key: String,
    pub problem: String,
    pub kind: FindingKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FindingKind {
    Invalid,
    /// Collection under a newer manifest would explain it too.
    Missing,
    NewerFormat,
}

/// Reads the object `key`. The inner error is the finding for an object that the store never returns.
pub(crate) async fn read_object(
    bucket: &Bucket,
    key: &str,
) -> Result<Result<Option<Object>, Finding>, BucketError> {
    match bucket.get(key, PRIORITY).await {
        Ok(object) => Ok(Ok(object)),
        Err(error) => Finding::from_read_error(bucket, error).await.map(Err),
    }
}

impl Finding {
    pub fn new_invalid(key: impl Into<String>, problem: impl ToString) -> Self {
        Self { key: key.into(), problem: problem.to_string(), kind: FindingKind::Invalid }
    }

    pub fn new_missing(key: String) -> Self {
        Self { key, problem: "the object is missing".to_owned(), kind: FindingKind::Missing }
    }

    /// Returns the finding for an object that the store never returns, and otherwise `error`.
    pub async fn from_read_error(bucket: &Bucket, error: BucketError) -> Result<Self, BucketError> {
        Self::check_read_error(bucket, &error).await.ok_or(error)
    }

    /// Like [`Self::from_read_error`], but returns `None` for any other error.
    pub async fn check_read_error(bucket: &Bucket, error: &BucketError) -> Option<Self> {
        let is_failed_read = error.request == RequestKind::Get && error.is_retryable();
        if !is_failed_read || !bucket.is_unreadable(&error.key, PRIORITY).await {
            return None;
        }
        let problem = format!("the store fails every read of this object only: {}", error.cause);
        Some(Self::new_invalid(&error.key, problem))
    }

    pub fn from_newer_format(key: impl Into<String>, problem: impl ToString) -> Self {
        Self { kind: FindingKind::NewerFormat, ..Self::new_invalid(key, problem) }
    }

    pub fn from_decode_error(key: impl Into<String>, error: DecodeError) -> Self {
        match error {
            DecodeError::NewerFormat(cause) => Self::from_newer_format(key, cause),
            error => Self::new_invalid(key, error),
        }
    }

    pub fn from_record_error(key: impl Into<String>, error: ApiError) -> Self {
        match error.code {
            ErrorCode::NewerFormat => Self::from_newer_format(key, error.message),
            _ => Self::new_invalid(key, error.message),
        }
    }

    pub fn from_json_error(key: &str, error: &(dyn std::error::Error + 'static)) -> Self {
        match error.is::<NewerFormat>() {
            true => Self::from_newer_format(key, error),
            false => Self::new_invalid(key, error),
        }
    }

    pub fn is_missing(&self) -> bool {
        self.kind == FindingKind::Missing
    }
}

/// What is wrong with an object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Damage {
    pub problem: String,
    /// The tenants whose data depends on the damaged part. Empty if no checked tenant needs it.
    pub tenants: BTreeSet<TenantName>,
}

/// The result of a check.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// The checked tenants, damaged ones included and deleted ones left out.
    pub tenant_count: u64,
    /// The records after the tenants' checkpoints.
    pub log_record_count: u64,
    /// The checked generations of a backup.
    pub generation_count: u64,
    pub read_bytes: u64,
    /// By key, relative to the prefix of the database.
    pub damaged_objects: BTreeMap<String, Damage>,
    /// Intact objects that only a later release can read and check, by key.
    pub newer_objects: BTreeMap<String, Damage>,
    /// Tenants whose objects were replaced faster than they could be read.
    pub unchecked_tenants: Vec<TenantName>,
    /// Tenants of a backup whose first copy is running or was interrupted.
    pub unfinished_tenants: Vec<TenantName>,
    /// By tenant, the times of the generations that name it but have no copy of it.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub unfinished_generations: BTreeMap<TenantName, Vec<String>>,
}

impl Report {
    pub(crate) fn add_finding(&mut self, finding: Finding, tenant: Option<&TenantName>) {
        let damage = Damage { problem: finding.problem, tenants: BTreeSet::new() };
        let objects = match finding.kind {
            FindingKind::NewerFormat => &mut self.newer_objects,
            FindingKind::Invalid | FindingKind::Missing => &mut self.damaged_objects,
        };
        objects.entry(finding.key).or_insert(damage).tenants.extend(tenant.cloned());
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let damaged = self.damaged_objects.iter().map(|entry| ("DAMAGED", entry));
        let newer = self.newer_objects.iter().map(|entry| ("NEWER", entry));
        for (label, (key, Damage { problem, tenants })) in damaged.chain(newer) {
            let names: Vec<&str> = tenants.iter().map(TenantName::as_str).collect();
            let names = if names.is_empty() { "(none)".to_owned() } else { names.join(", ") };
            writeln!(formatter, "{label} {key}: {problem}\n  affected tenants: {names}")?;
        }
        for tenant in &self.unchecked_tenants {
            writeln!(formatter, "UNCHECKED {tenant}: it changed during every attempt")?;
        }
        for tenant in &self.unfinished_tenants {
            writeln!(formatter, "UNFINISHED {tenant}: no backup run has finished it yet")?;
        }
        for (tenant, times) in &self.unfinished_generations {
            let times = times.join(", ");
            writeln!(
                formatter,
                "UNFINISHED {tenant}: it has no copy in the generations of {times}"
            )?;
        }
        if self.generation_count > 0 {
            write!(formatter, "Generations: {}. ", self.generation_count)?;
        }
        let (size, damaged_count) = (HumanBytes(self.read_bytes), self.damaged_objects.len());
        write!(
            formatter,
            "Tenants: {}. Log records: {}. Read: {size}. Damaged objects: {damaged_count}.",
            self.tenant_count, self.log_record_count,
        )
    }
}
