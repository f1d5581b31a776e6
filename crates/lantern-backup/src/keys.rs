//! The keys of copied objects. A delayed DELETE may remove a key at any time, so an object that is
//! copied again, as after the tenant's restore, must get a new one.

const COUNTER_PREFIX: &str = "copy";

/// Returns the key for a copy of `source_key`, while the backup's manifest has `counter`. A write
/// of that manifest precedes each deletion.
pub(crate) fn format_backup_key(source_key: &str, counter: Option<u64>) -> String {
    match source_key.rsplit_once('-').zip(counter) {
        Some(((prefix, suffix), counter)) => format!("{prefix}-{COUNTER_PREFIX}{counter}-{suffix}"),
        None => source_key.to_owned(),
    }
}

/// The inverse of [`format_backup_key`].
pub(crate) fn format_source_key(backup_key: &str) -> String {
    let (directory, name) = backup_key.split_at(backup_key.rfind('/').unwrap_or(0));
    let components = name.split('-').filter(|component| !component.starts_with(COUNTER_PREFIX));
    format!("{directory}{}", Vec::from_iter(components).join("-"))
}
