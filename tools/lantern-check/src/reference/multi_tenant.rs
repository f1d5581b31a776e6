//! A search of several tenants, by copying their visible rows into one.

use std::collections::BTreeMap;

use lantern_api::*;

use super::ReferenceTenant;
use super::query::View;
use super::state::State;

/// The field in which a combined row has its own id, for `limit_per`.
const OWN_ID_FIELD: &str = "$own_id";

/// Returns an id that sorts by `id`, and then by the tenant's index in the request.
fn combine_id(id: &str, tenant_index: usize) -> String {
    let digits = String::from_iter(id.bytes().map(|byte| format!("{byte:02x}")));
    format!("{digits} {tenant_index:02}")
}

/// Runs `request` on `tenants`, which are in the order of `request.tenants`.
pub fn search_tenants(
    tenants: &[&ReferenceTenant],
    request: &MultiTenantRequest,
) -> Result<MultiTenantResponse, ApiError> {
    request.validate()?;
    let (mut combined, mut origins) = (State::default(), BTreeMap::new());
    let mut combined_request = request.to_query_request();
    let mut allowed_ids = vec![Vec::new(); request.queries.len()];
    let mut response = MultiTenantResponse::default();
    for (tenant_index, (tenant, entry)) in tenants.iter().zip(&request.tenants).enumerate() {
        let (filter, min_position) = (entry.filter.clone(), entry.min_position);
        // This reports the errors of one tenant, such as a field that it does not declare.
        let own_request = QueryRequest { filter, min_position, ..request.to_query_request() };
        response.positions.insert(entry.name.clone(), tenant.query(&own_request)?.position);
        let state = tenant.get_state(tenant.position).1;
        let mut view = View::new(state);
        view.hidden_ids = &view.select_ids(None) - &view.select_ids(entry.filter.as_ref());
        for id in view.select_ids(None) {
            let mut row = state.rows[id].clone();
            row.fields.insert(OWN_ID_FIELD.into(), id.into());
            combined.rows.insert(combine_id(id, tenant_index), row);
            origins.insert(combine_id(id, tenant_index), (id, &entry.name));
        }
        for (query, ids) in request.queries.iter().zip(&mut allowed_ids) {
            let Query::Search(search) = query else { unreachable!("validation refuses it") };
            check_declarations(search, tenants[0].get_schema(), &state.schema)?;
            let own_ids = view.select_ids(search.filter.as_ref()).into_iter();
            ids.extend(own_ids.map(|id| combine_id(id, tenant_index).into()));
        }
        combined.schema = state.schema.clone();
    }
    for (query, ids) in combined_request.queries.iter_mut().zip(allowed_ids) {
        if let Query::Search(search) = query {
            if let Some(rule) = search.limit_per.as_mut().filter(|rule| rule.field == ID_FIELD) {
                rule.field = OWN_ID_FIELD.into();
            }
            search.filter =
                Some(Filter::Field { path: ID_FIELD.into(), condition: Condition::In(ids) });
        }
    }
    response.results = View::execute_request(&combined, &combined_request, Position(0))?;
    for row in response.results.iter_mut().flat_map(|result| result.rows.iter_mut().flatten()) {
        row.fields.remove(OWN_ID_FIELD);
        let (id, tenant) = origins[&row.id];
        (row.id, row.tenant) = (id.to_owned(), Some(tenant.clone()));
    }
    Ok(response)
}

fn check_declarations(search: &SearchQuery, left: &Schema, right: &Schema) -> Result<(), ApiError> {
    let vector_names = search.vector.iter().map(|side| &side.field);
    let mut vector_names = vector_names.chain(search.diversify.iter().map(|rule| &rule.field));
    let get_shape = |field: &VectorField| (field.dimensions, field.metric);
    let text_names = search.text.iter().flat_map(|side| side.get_weighted_fields());
    let snippet_names = search.snippets.iter().flat_map(|options| &options.fields);
    let mut text_names = text_names
        .map(|field| field.0)
        .chain(snippet_names.chain(&search.highlight).map(String::as_str));
    match vector_names.all(|name| get_shape(&left.vectors[name]) == get_shape(&right.vectors[name]))
        && text_names.all(|name| left.text[name] == right.text[name])
    {
        true => Ok(()),
        false => Err(ApiError::invalid_request("the tenants declare a field differently")),
    }
}
