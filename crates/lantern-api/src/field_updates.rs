//! The keys of a patch whose result depends on the stored value.

use std::collections::BTreeMap;

use serde_json::{Number, Value};

use crate::limits::{MAX_UPDATE_VALUE_COUNT, MAX_UPDATED_FIELD_COUNT};
use crate::{ApiError, Fields, Operation, Patch, PatchWhere, abbreviate_text, check_limit};

/// The `increment`, `add` and `remove` of a `patch` or a `patch_where`.
#[derive(Clone, Copy)]
pub struct FieldUpdates<'a> {
    pub increment: &'a BTreeMap<String, Number>,
    pub add: &'a BTreeMap<String, Vec<Value>>,
    pub remove: &'a BTreeMap<String, Vec<Value>>,
}

impl Operation {
    /// Returns `None` unless this is a patch with at least one update.
    pub fn get_updates(&self) -> Option<FieldUpdates<'_>> {
        let updates = match self {
            Self::Patch(patch) => patch.get_updates(),
            Self::PatchWhere(patch) => patch.get_updates(),
            _ => return None,
        };
        (!updates.is_empty()).then_some(updates)
    }
}

impl Patch {
    pub fn get_updates(&self) -> FieldUpdates<'_> {
        FieldUpdates { increment: &self.increment, add: &self.add, remove: &self.remove }
    }
}

impl PatchWhere {
    pub fn get_updates(&self) -> FieldUpdates<'_> {
        FieldUpdates { increment: &self.increment, add: &self.add, remove: &self.remove }
    }
}

impl<'a> FieldUpdates<'a> {
    pub fn is_empty(self) -> bool {
        self.iterate_names().next().is_none()
    }

    /// Yields the field names of `increment`, `remove` and `add`, in the order in which they apply.
    pub fn iterate_names(self) -> impl Iterator<Item = &'a String> {
        self.increment.keys().chain(self.remove.keys()).chain(self.add.keys())
    }

    /// Checks the limits, and that only `add` and `remove` share a field.
    pub(crate) fn check_names(self, set: &Fields, unset: &[String]) -> Result<(), ApiError> {
        let field_count = self.iterate_names().count();
        check_limit(
            "the field count of increment, add and remove",
            field_count,
            MAX_UPDATED_FIELD_COUNT,
        )?;
        let value_count = self.add.values().chain(self.remove.values()).map(Vec::len).sum();
        check_limit("the value count of add and remove", value_count, MAX_UPDATE_VALUE_COUNT)?;
        let is_array =
            |name: &&String| self.add.contains_key(*name) || self.remove.contains_key(*name);
        let is_updated = |name: &&String| is_array(name) || self.increment.contains_key(*name);
        let repeated_name =
            set.keys().chain(unset).find(is_updated).or(self.increment.keys().find(is_array));
        let (name, cause) =
            match (repeated_name, self.iterate_names().find(|name| name.starts_with('$'))) {
                (Some(name), _) => {
                    (name, "is in two keys of the patch; only `add` and `remove` can share a field")
                }
                (None, Some(name)) => (name, "starts with `$`, but a patch takes only field names"),
                (None, None) => return Ok(()),
            };
        Err(ApiError::invalid_request(format!("field {:?} {cause}", abbreviate_text(name))))
    }
}
