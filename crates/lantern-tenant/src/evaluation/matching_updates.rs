//! Evaluates a `patch_where` that has `increment`, `add` or `remove`.
//!
//! Its rows are grouped by their new values. A large group, such as the chunks that share a list of
//! readers, becomes a bulk patch, so its rows are read but not rewritten.

use std::{borrow::Cow, collections::BTreeMap, sync::Arc};

use lantern_api::{
    ApiError, Fields, PatchWhere, check_limit, limits::MAX_EFFECT_BYTES, parse_json,
};
use lantern_run::Row;
use lantern_scheduler::{MemoryAccount, yield_if_due};
use serde_json::Value;

use super::{CachedReader, Evaluation, field_updates::UpdateList};

/// The map entry and the list of a group.
const GROUP_BYTES: usize = 160;

impl Evaluation<'_, '_> {
    pub(super) async fn update_matching_rows(
        &mut self,
        patch: &PatchWhere,
    ) -> Result<(), ApiError> {
        let updates = UpdateList::new(patch.get_updates(), &self.reads.schema)?;
        let (snapshot, ids) = self.select_rows(&patch.filter, patch.max_rows).await?;
        let ids: Vec<&str> = ids.iter().map(String::as_str).collect();

        // By the JSON of the new values, which is far smaller than their parsed form.
        let mut groups: BTreeMap<Arc<str>, Vec<&str>> = BTreeMap::new();
        let (mut value_bytes, mut distinct_bytes) = (0, 0);
        let mut memory = MemoryAccount::get_current().record_bytes(0);
        let (cache, index) = (self.cache.as_deref_mut(), self.operation_index);
        let mut reader = CachedReader::new(cache, index, &snapshot, &ids, &[]).await?;
        let encode_values = |row: Arc<Row>| {
            Ok(Arc::<str>::from(Value::Object(updates.compute_values(Some(&row))?).to_string()))
        };
        for id in &ids {
            let json = reader.read_next(self.cache.as_deref_mut(), encode_values).await?;
            let json = json.expect("the reader has a value for each id");
            // Even in a bulk patch, the values of each row count as effects.
            value_bytes += json.len();
            distinct_bytes += if groups.contains_key(&json) { 0 } else { json.len() };
            groups.entry(json).or_default().push(id);
            check_limit("the size in bytes of the new values", value_bytes, MAX_EFFECT_BYTES)?;
            memory.grow_to(distinct_bytes + groups.len() * GROUP_BYTES)?;
            yield_if_due().await;
        }
        drop(reader);

        let add_set =
            |values: Fields| -> Fields { values.into_iter().chain(patch.set.clone()).collect() };
        let mut rewritten_ids = Vec::new();
        for (json, ids) in groups {
            if self.planner.has_enough_rows(ids.len()) {
                let set = add_set(parse_json(json.as_bytes()).expect("this function wrote it"));
                if let Some(plan) =
                    self.planner.plan_patch(&set, &patch.unset, &snapshot, &ids).await?
                {
                    self.write_bulk_patch(&ids, &plan).await?;
                    continue;
                }
            }
            rewritten_ids.extend(ids);
        }

        rewritten_ids.sort_unstable();
        let compute_set = |row: &Row| Ok(Cow::Owned(add_set(updates.compute_values(Some(row))?)));
        self.rewrite_rows(&snapshot, &rewritten_ids, &patch.unset, compute_set).await
    }
}
