//! Declares, activates and drops fields.

use lantern_api::*;
use serde_json::Value;

use super::state::State;
use super::values::collect_values;

pub(super) fn check_text_values(fields: &Fields, path: &str) -> Result<(), ApiError> {
    let is_valid = |value: &&Value| value.is_string() || value.is_null() || value.is_array();
    match collect_values(fields, path).iter().all(is_valid) {
        true => Ok(()),
        false => Err(ApiError::invalid_request(format!("{path:?} is not text"))),
    }
}

/// `is_pending` tells whether `name` has a pending declaration of the kind that the query needs.
pub(super) fn report_missing_index(name: &str, is_pending: bool) -> ApiError {
    let code = if is_pending { ErrorCode::Unavailable } else { ErrorCode::InvalidRequest };
    ApiError::new(code, format!("{name:?} has no such index"))
}

impl State {
    pub fn declare_fields(&mut self, additions: &Schema) -> Result<(), ApiError> {
        self.pending_schema.vectors.retain(|name, _| !additions.cancel_indexing.contains(name));
        self.pending_schema.text.retain(|name, _| !additions.cancel_indexing.contains(name));
        for name in additions.vectors.keys().chain(additions.text.keys()) {
            let (vector, text) = (additions.vectors.get(name), additions.text.get(name));
            if (self.pending_schema.vectors.get(name), self.pending_schema.text.get(name))
                == (vector, text)
            {
                continue;
            }
            self.pending_schema.vectors.remove(name);
            self.pending_schema.text.remove(name);
            match (self.schema.vectors.get(name), self.schema.text.get(name)) {
                declared if declared == (vector, text) => continue,
                (None, None) => {}
                (None, Some(_)) if text.is_some() => {}
                _ => return Err(ApiError::new(ErrorCode::SchemaConflict, name)),
            }
            let is_used =
                self.rows.values().any(|row| !collect_values(&row.fields, name).is_empty());
            let schema = if is_used { &mut self.pending_schema } else { &mut self.schema };
            schema.vectors.extend(vector.map(|field| (name.clone(), *field)));
            schema.text.extend(text.map(|field| (name.clone(), *field)));
        }
        Ok(())
    }

    pub fn activate_valid_fields(&mut self) {
        let rows = &mut self.rows;
        let has_valid_texts = |path: &String, _: &mut TextField| {
            rows.values().all(|row| check_text_values(&row.fields, path).is_ok())
        };
        self.schema.text.extend(self.pending_schema.text.extract_if(.., has_valid_texts));
        let has_valid_vectors = |name: &String, field: &mut VectorField| {
            let mut values = rows.values().filter_map(|row| row.fields.get(name));
            values.all(|value| field.decode_vector(name, value).is_ok())
        };
        for (name, field) in
            Vec::from_iter(self.pending_schema.vectors.extract_if(.., has_valid_vectors))
        {
            for row in rows.values_mut() {
                let vector = row
                    .fields
                    .remove(&name)
                    .and_then(|value| field.decode_vector(&name, &value).ok());
                row.vectors.extend(vector.map(|vector| (name.clone(), vector)));
            }
            self.schema.vectors.insert(name, field);
        }
    }

    pub fn drop_field(&mut self, name: &str) {
        for schema in [&mut self.schema, &mut self.pending_schema] {
            schema.vectors.remove(name);
            schema.text.retain(|path, _| path != name && !path.starts_with(&format!("{name}.")));
        }
        self.rows.values_mut().for_each(|row| row.remove_field(name));
    }
}
