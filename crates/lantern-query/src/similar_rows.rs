//! Resolves `vector.id`: a search by the vector of a row.

use futures::future::try_join;
use lantern_api::{
    ApiError, SearchQuery, VectorEncoding, VectorQuery, abbreviate_text, encode_vector_bytes,
};
use lantern_snapshot::RowLocation;

use crate::execution::{Execution, is_visible};
use crate::vector_search::get_vector_field;

/// Returns `query` with the vector of the row `vector.id` as its `value`, and that row. A hidden
/// row gives the same error as a missing one.
pub(crate) async fn resolve_vector_id(
    execution: &Execution<'_>,
    query: &SearchQuery,
    vector: &VectorQuery,
    id: &str,
) -> Result<(SearchQuery, RowLocation), ApiError> {
    let field = *get_vector_field(execution.snapshot.get_schema(), &vector.field)?;
    let (locations, visible_rows) =
        try_join(execution.locate_rows(&[id]), execution.get_visible_rows()).await?;
    let location = locations[0].filter(|&location| is_visible(visible_rows, location));
    let rows = execution.read_rows(location.as_slice(), &[field]).await?;
    let Some((bytes, location)) =
        rows.first().and_then(|row| row.get_vector(field.id)).zip(location)
    else {
        let (id, name) = (abbreviate_text(id), &vector.field);
        return Err(ApiError::invalid_request(format!(
            "vector.id: no row {id:?} has a vector in field {name:?}"
        )));
    };
    let vector = VectorQuery {
        value: encode_vector_bytes(bytes, VectorEncoding::Base64),
        id: None,
        ..vector.clone()
    };
    Ok((SearchQuery { vector: Some(vector), ..query.clone() }, location))
}
