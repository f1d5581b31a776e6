//! Evaluates a `patch_where` that has `increment`, `add` or `remove`.
//!
//! Its rows are grouped by their new values. A large group, such as the chunks that share a list of
//! readers, becomes a bulk patch, so its rows are read but not rewritten.

use std::collections::BTreeMap;

use lantern_api::{
    ApiError, Fields, PatchWhere, check_limit, limits::MAX_EFFECT_BYTES, parse_json,
};
use lantern_scheduler::{MemoryAccount, yield_if_due};
use serde_json::Value;

use super::{Evaluation, collect_vector_fields, field_updates::UpdateList, locate_matching_rows};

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
        let mut groups: BTreeMap<String, Vec<&str>> = BTreeMap::new();
        let (mut value_bytes, mut distinct_bytes) = (0, 0);
        let mut memory = MemoryAccount::get_current().record_bytes(0);
        let locations = locate_matching_rows(&snapshot, &ids).await?;
        let (mut reader, mut unread_ids) = (snapshot.create_row_reader(locations, &[]), ids.iter());
        while let Some(rows) = reader.read_batch().await? {
            for ((_, row), id) in rows.into_iter().zip(unread_ids.by_ref()) {
                let json = Value::Object(updates.compute_values(Some(&row))?).to_string();
                // Even in a bulk patch, the values of each row count as effects.
                value_bytes += json.len();
                distinct_bytes += if groups.contains_key(&json) { 0 } else { json.len() };
                groups.entry(json).or_default().push(id);
                check_limit("the size in bytes of the new values", value_bytes, MAX_EFFECT_BYTES)?;
                memory.grow_to(distinct_bytes + groups.len() * GROUP_BYTES)?;
                yield_if_due().await;
            }
        }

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
        let vector_fields = collect_vector_fields(&self.reads.schema);
        let locations = locate_matching_rows(&snapshot, &rewritten_ids).await?;
        let mut reader = snapshot.create_row_reader(locations, &vector_fields);
        while let Some(rows) = reader.read_batch().await? {
            for (_, row) in &rows {
                let set = add_set(updates.compute_values(Some(row))?);
                self.put_row(&row.id, Some(row), &set, &patch.unset)?;
                self.check_effect_size()?;
                yield_if_due().await;
            }
        }
        Ok(())
    }
}
