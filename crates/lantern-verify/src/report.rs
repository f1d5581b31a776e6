//! The result of a check, as text and as JSON.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use indicatif::HumanBytes;
use lantern_api::TenantName;
use serde::Serialize;

/// A problem with one object.
#[derive(Clone, Debug)]
pub(crate) struct Finding {
    pub key: String,
    pub problem: String,
    /// Collection under a newer manifest would explain it too.
    pub is_missing: bool,
}

impl Finding {
    pub fn new_invalid(key: impl Into<String>, problem: impl ToString) -> Self {
        Self { key: key.into(), problem: problem.to_string(), is_missing: false }
    }

    pub fn new_missing(key: String) -> Self {
        Self { key, problem: "the object is missing".to_owned(), is_missing: true }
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
    pub read_bytes: u64,
    /// By key, relative to the prefix of the database.
    pub damaged_objects: BTreeMap<String, Damage>,
    /// Tenants whose objects were replaced faster than they could be read.
    pub unchecked_tenants: Vec<TenantName>,
}

impl Report {
    pub(crate) fn add_damage(&mut self, finding: Finding, tenant: Option<&TenantName>) {
        let damage = Damage { problem: finding.problem, tenants: BTreeSet::new() };
        self.damaged_objects.entry(finding.key).or_insert(damage).tenants.extend(tenant.cloned());
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (key, Damage { problem, tenants }) in &self.damaged_objects {
            let names: Vec<&str> = tenants.iter().map(TenantName::as_str).collect();
            let names = if names.is_empty() { "(none)".to_owned() } else { names.join(", ") };
            writeln!(formatter, "DAMAGED {key}: {problem}\n  affected tenants: {names}")?;
        }
        for tenant in &self.unchecked_tenants {
            writeln!(formatter, "UNCHECKED {tenant}: it changed during every attempt")?;
        }
        let (size, damaged_count) = (HumanBytes(self.read_bytes), self.damaged_objects.len());
        write!(
            formatter,
            "Tenants: {}. Log records: {}. Read: {size}. Damaged objects: {damaged_count}.",
            self.tenant_count, self.log_record_count,
        )
    }
}
