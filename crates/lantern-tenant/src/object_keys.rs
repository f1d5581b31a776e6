//! Names the objects of a tenant: `runs/<tenant>/<epoch>-<random>`, with suffixes for the parts of a run.

use std::collections::BTreeSet;

use lantern_api::{Epoch, TenantName};
use lantern_run::{REQUEST_RUN_SUFFIX, ROW_FILE_SUFFIX};

use crate::scope::TenantScope;

/// Returns the prefix of every run and dead-marks object of `tenant`.
pub fn format_object_prefix(tenant: &TenantName) -> String {
    format!("runs/{tenant}/")
}

/// Returns a key that has never been used.
pub(crate) fn create_object_key(scope: &TenantScope) -> String {
    let prefix = format_object_prefix(scope.get_tenant());
    format!("{prefix}{}-{:016x}", scope.get_epoch(), scope.get_runtime().random_u64())
}

/// Returns the key from [`create_object_key`] that a build has derived `key` from.
pub(crate) fn strip_key_suffix(key: &str) -> &str {
    let name_offset = key.rfind('/').unwrap_or(0);
    key[name_offset..].find('.').map_or(key, |offset| &key[..name_offset + offset])
}

/// Returns the key of the run or of the row file that the object `key` belongs to.
pub(crate) fn get_file_key(key: &str) -> &str {
    let build_key = strip_key_suffix(key);
    match key[build_key.len()..].starts_with(ROW_FILE_SUFFIX) {
        true => &key[..build_key.len() + ROW_FILE_SUFFIX.len()],
        false => build_key,
    }
}

/// Returns the name that all objects of the run or the row file of `key` share, without the tenant's
/// prefix. A row file outlives the run that wrote it, so their names differ.
///
/// The two runs of one build have the same name, although either may outlive the other. The history
/// stores these names, and every release keeps what they match, so this function must not change.
pub(crate) fn get_object_name(key: &str) -> &str {
    get_file_key(key).rsplit('/').next().unwrap_or(key)
}

/// Returns the results of [`get_object_name`] that stand for two runs among `keys`.
pub(crate) fn list_ambiguous_names<'a>(
    keys: impl Iterator<Item = &'a String>,
) -> BTreeSet<&'a str> {
    let (request_keys, data_keys): (Vec<_>, Vec<_>) =
        keys.partition(|key| key[strip_key_suffix(key).len()..].starts_with(REQUEST_RUN_SUFFIX));
    let [request_names, data_names] = [request_keys, data_keys]
        .map(|keys| BTreeSet::from_iter(keys.into_iter().map(|key| get_object_name(key))));
    &request_names & &data_names
}

/// Returns the epoch that wrote the object `name`.
pub(crate) fn parse_object_epoch(name: &str) -> Option<Epoch> {
    name.split_once('-')?.0.parse().ok().map(Epoch)
}
