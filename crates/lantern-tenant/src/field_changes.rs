//! The recent changes of a tenant's fields.
//!
//! A schema call names the generation at which it began. If its field has changed since, or the tenant
//! has been restored, the call must not be applied: it may be the copy of one that was. The schema
//! alone cannot show whether its effect has existed meanwhile. This list does.

use std::collections::BTreeMap;

use lantern_api::{ApiError, ErrorCode, Outcome, Position, Schema, TextField, VectorField};
use lantern_run::{DeclaredField, TenantSchema};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

/// The key of a conflict which proves that no copy of the call had an effect, or can have one.
pub const STALE_GENERATION_KEY: &str = "stale_generation";

/// These take up to 6 KB of the manifest.
const MAX_ENTRY_COUNT: usize = 256;

/// What a call does to one field. Manifests store hashes of this, so a new variant comes last.
#[derive(Clone, Copy, Serialize)]
enum FieldEffect {
    Drop,
    Cancellation,
    Vector(VectorField),
    Text(TextField),
}

impl FieldEffect {
    fn compute_hash(self, name: &str) -> u64 {
        let bytes = postcard::to_extend(&(self, name), Vec::new());
        XxHash3_64::oneshot(&bytes.expect("postcard can encode a declaration"))
    }
}

/// A drop or a cancellation, or the end of a declaration, with the generation that it started.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Entry {
    effect_hash: u64,
    generation: u64,
    position: Position,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct FieldChanges {
    /// The first generation of the incarnation. A call that expected to create it names 0 instead.
    first_generation: u64,
    /// `entries` has every change after this generation.
    horizon_generation: u64,
    entries: Vec<Entry>,
}

/// Returns each name's pending declaration, or else its active one.
fn list_latest_fields(schema: &TenantSchema) -> BTreeMap<&String, DeclaredField> {
    let vectors =
        schema.iterate_vector_fields().map(|(name, field)| (name, DeclaredField::Vector(*field)));
    let text =
        schema.iterate_text_fields().map(|(name, field)| (name, DeclaredField::Text(*field)));
    vectors.chain(text).collect()
}

impl FieldChanges {
    /// Returns the list of an incarnation that starts with `schema`.
    pub fn start_incarnation(schema: &TenantSchema) -> Self {
        Self { first_generation: schema.get_drop_generation(), ..Self::default() }
    }

    /// Returns the list of a tenant whose changes up to `schema` are unknown.
    pub fn start_after(schema: &TenantSchema) -> Self {
        Self { horizon_generation: schema.get_drop_generation(), ..Self::default() }
    }

    /// Call when `new` replaces `old` at `position`.
    pub fn record_schema(&mut self, position: Position, old: &TenantSchema, new: &TenantSchema) {
        let generation = new.get_drop_generation();
        let mut add_entry = |effect: FieldEffect, name: &str| {
            self.entries.push(Entry {
                effect_hash: effect.compute_hash(name),
                generation,
                position,
            })
        };
        for name in new.get_fields_dropped_after(old.get_drop_generation()) {
            add_entry(FieldEffect::Drop, name);
        }
        let new_fields = list_latest_fields(new);
        for (name, field) in list_latest_fields(old) {
            if new_fields.get(name) == Some(&field) {
                continue;
            }
            match field {
                DeclaredField::Vector(field) => {
                    add_entry(FieldEffect::Vector(field.get_declaration()), name)
                }
                DeclaredField::Text(field) => {
                    add_entry(FieldEffect::Text(field.get_declaration()), name)
                }
            }
            if old.get_pending_fields().contains_key(name) {
                add_entry(FieldEffect::Cancellation, name);
            }
        }
        for entry in self.entries.drain(..self.entries.len().saturating_sub(MAX_ENTRY_COUNT)) {
            self.horizon_generation = entry.generation;
        }
    }

    /// Returns this list without the changes after `position`.
    pub fn truncate_after(&self, position: Position) -> Self {
        let mut changes = self.clone();
        changes.entries.retain(|entry| entry.position <= position);
        changes
    }

    /// Returns the position of the entry which shows that `effect` has existed since `generation`.
    fn find_effect(
        &self,
        effect: FieldEffect,
        name: &str,
        generation: u64,
    ) -> Result<Position, ApiError> {
        let effect_hash = effect.compute_hash(name);
        let entry = self
            .entries
            .iter()
            .find(|entry| entry.effect_hash == effect_hash && entry.generation > generation);
        entry.map(|entry| entry.position).ok_or_else(|| {
            let message = format!(
                "field {name:?} was changed, or the tenant restored, after the request's drop \
                 generation {generation}; check the schema and make a new call"
            );
            let error = ApiError::new(ErrorCode::SchemaConflict, message);
            match generation < self.horizon_generation {
                true => error.with_outcome(Outcome::Unknown),
                false => error.with_detail(STALE_GENERATION_KEY, generation),
            }
        })
    }

    /// Returns a position at which `name` has been dropped since `generation`, or `None` if the drop
    /// must be applied to `schema`, which is that of `position`.
    pub fn find_drop(
        &self,
        name: &str,
        generation: u64,
        schema: &TenantSchema,
        position: Position,
    ) -> Result<Option<Position>, ApiError> {
        let generation = generation.max(self.first_generation);
        let find_position = || self.find_effect(FieldEffect::Drop, name, generation);
        if schema.get_fields_dropped_after(generation).contains(&name) {
            return Ok(Some(find_position().unwrap_or(position)));
        }
        schema.is_restored_after(generation).then(find_position).transpose()
    }

    /// Returns the part of `additions` that must be applied to `schema`. It fails unless the effect
    /// of every other part exists, or has existed since `generation`.
    pub fn select_additions(
        &self,
        additions: &Schema,
        generation: u64,
        schema: &TenantSchema,
    ) -> Result<Schema, ApiError> {
        let generation = generation.max(self.first_generation);
        let is_restored = schema.is_restored_after(generation);
        let vectors = additions.vectors.iter().map(|(name, field)| {
            let vectors = [(name.clone(), *field)].into();
            (name, FieldEffect::Vector(*field), Schema { vectors, ..Schema::default() })
        });
        let text = additions.text.iter().map(|(name, field)| {
            let text = [(name.clone(), *field)].into();
            (name, FieldEffect::Text(*field), Schema { text, ..Schema::default() })
        });
        let mut selected = Schema::default();
        for (name, effect, addition) in vectors.chain(text) {
            if !is_restored && !schema.is_field_changed_after(name, generation) {
                selected.vectors.extend(addition.vectors);
                selected.text.extend(addition.text);
            } else if !schema.add_fields(&addition, &[]).is_ok_and(|new| new == *schema) {
                self.find_effect(effect, name, generation)?;
            }
        }
        for name in &additions.cancel_indexing {
            let Some(field) = schema.get_pending_fields().get(name) else { continue };
            if is_restored {
                self.find_effect(FieldEffect::Cancellation, name, generation)?;
            } else if schema.get_index_generation(field.get_id()) <= generation {
                selected.cancel_indexing.extend([name.clone()]);
            }
        }
        Ok(selected)
    }
}
