//! Combines the schemas of several tenants. Each tenant has its own ids for its fields.

use std::collections::BTreeSet;

use lantern_api::{ApiError, Query, QueryRequest, TenantName};
use lantern_run::{FieldId, TenantSchema, TextField, VectorField};
use serde_json::json;

use super::held_snapshot::SnapshotDescription;

/// For each vector field of a tenant, its id in the combined schema and in the tenant's own.
pub(crate) type FieldIdPairs = Vec<(FieldId, FieldId)>;

/// Returns the names of the vector fields and of the text fields that rank or highlight rows.
pub(super) fn list_searched_fields(request: &QueryRequest) -> (BTreeSet<&str>, BTreeSet<&str>) {
    let (mut vector_names, mut text_names) = (BTreeSet::new(), BTreeSet::new());
    for query in &request.queries {
        let Query::Search(search) = query else { continue };
        vector_names.extend(search.vector.iter().map(|side| side.field.as_str()));
        vector_names.extend(search.diversify.iter().map(|diversify| diversify.field.as_str()));
        let weighted_fields = search.text.iter().flat_map(|side| side.get_weighted_fields());
        text_names.extend(weighted_fields.map(|(name, _)| name));
        let snippet_names = search.snippets.iter().flat_map(|snippets| &snippets.fields);
        text_names.extend(snippet_names.chain(&search.highlight).map(String::as_str));
    }
    (vector_names, text_names)
}

/// Returns a schema with the fields of all `descriptions`. It is an error if two tenants declare a
/// searched field differently, since their scores would not be comparable.
pub(super) fn combine_schemas(
    names: &[&TenantName],
    descriptions: &[SnapshotDescription],
    request: &QueryRequest,
) -> Result<TenantSchema, ApiError> {
    let check_field =
        |name: &str, describe: &dyn Fn(&SnapshotDescription) -> Option<serde_json::Value>| {
            let declarations =
                Vec::from_iter(descriptions.iter().map(|tenant| json!(describe(tenant))));
            match declarations.iter().position(|declaration| *declaration != declarations[0]) {
                None => Ok(()),
                Some(index) => Err(ApiError::invalid_request(format!(
                    "field {name:?} is {} in tenant {}, but {} in tenant {}; a searched field needs \
                 the same declaration in all tenants",
                    declarations[0], names[0], declarations[index], names[index]
                ))),
            }
        };
    let (vector_names, text_names) = list_searched_fields(request);
    for name in vector_names {
        check_field(name, &|tenant| {
            let VectorField { dimensions, metric, .. } = tenant.vectors.get(name)?;
            Some(json!({"dimensions": dimensions, "metric": metric}))
        })?;
    }
    for name in text_names {
        check_field(name, &|tenant| {
            let TextField { language, analyzer_version, .. } = tenant.text.get(name)?;
            Some(json!({"language": language, "analyzer": analyzer_version}))
        })?;
    }

    let mut schema = TenantSchema::default();
    schema.vectors = descriptions.iter().flat_map(|tenant| tenant.vectors.clone()).collect();
    schema.text = descriptions[0].text.clone();
    let vector_ids = schema.vectors.values_mut().map(|field| &mut field.id);
    let ids = vector_ids.chain(schema.text.values_mut().map(|field| &mut field.id));
    ids.zip(0..).for_each(|(id, index)| *id = FieldId(index));
    Ok(schema)
}

pub(super) fn pair_vector_fields(
    schema: &TenantSchema,
    tenant: &SnapshotDescription,
) -> FieldIdPairs {
    tenant.vectors.iter().map(|(name, field)| (schema.vectors[name].id, field.id)).collect()
}
