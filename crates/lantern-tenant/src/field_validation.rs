//! Checks values against the declarations of their fields, and names the field in an error.

use lantern_api::{ApiError, Fields, abbreviate_text};
use lantern_run::TenantSchema;

/// The key of an error that has the field's index in [`lantern_api::FieldUpdates::iterate_names`]. Its message
/// ends with [`FIELD_SEPARATOR`] and the name, which the stored outcome omits.
pub(crate) const FIELD_INDEX_KEY: &str = "field_index";
pub(crate) const FIELD_SEPARATOR: &str = ", in field ";

pub(crate) fn append_field_name(message: &str, name: &str) -> String {
    format!("{message}{FIELD_SEPARATOR}{:?}", abbreviate_text(name))
}

pub(crate) fn check_text_values(schema: &TenantSchema, fields: &Fields) -> Result<(), ApiError> {
    schema.text.iter().try_for_each(|(path, field)| field.check_value(path, fields))
}

pub(crate) fn check_declared_values(
    schema: &TenantSchema,
    fields: &Fields,
) -> Result<(), ApiError> {
    check_text_values(schema, fields)?;
    for (name, field) in &schema.vectors {
        if let Some(value) = fields.get(name) {
            field.get_declaration().decode_vector(name, value)?;
        }
    }
    Ok(())
}
