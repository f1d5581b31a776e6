//! `POST /v1/query`: searches over several tenants.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::limits::MAX_SEARCHED_TENANT_COUNT;
use crate::query_validation::{check_count, check_filter};
use crate::{
    ApiError, DEFAULT_TIMEOUT_MS, Filter, ObjectText, Position, Query, QueryRequest, QueryResult,
    TenantName, Validate, VectorEncoding, check_each, is_default, parse_request, reject_null,
};

/// The path of the route.
pub const MULTI_TENANT_QUERY_PATH: &str = "/v1/query";

/// Searches that rank the visible rows of `tenants` as if they were in one tenant.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MultiTenantRequest {
    pub tenants: Vec<SearchedTenant>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub vector_encoding: VectorEncoding,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timeout_ms: Option<u64>,
    /// Each has the type `search`.
    pub queries: Vec<Query>,
}

/// One tenant of a [`MultiTenantRequest`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SearchedTenant {
    pub name: TenantName,
    /// Hides the rows of this tenant that fail it.
    #[serde(default, deserialize_with = "reject_null", skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub filter: Option<Filter>,
    /// Reads this tenant at this position or later, without a bucket round trip.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_position: Option<Position>,
}

/// One result for each search. Each of its rows has a `tenant`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MultiTenantResponse {
    /// The position at which all searches read each tenant, by its name.
    #[schema(value_type = BTreeMap<String, Position>)]
    pub positions: BTreeMap<TenantName, Position>,
    pub results: Vec<QueryResult>,
}

impl MultiTenantRequest {
    /// Returns `timeout_ms` or its default.
    pub fn get_timeout(&self) -> Duration {
        Duration::from_millis(self.timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS))
    }

    /// Returns the same queries and options as a request to one tenant.
    pub fn to_query_request(&self) -> QueryRequest {
        let Self { vector_encoding, timeout_ms, .. } = *self;
        let queries = self.queries.clone();
        QueryRequest { vector_encoding, timeout_ms, queries, ..QueryRequest::default() }
    }
}

/// A validated [`MultiTenantRequest`] with its text, from which the owners' requests are copied.
pub struct MultiTenantSearch {
    pub request: MultiTenantRequest,
    /// The request's keys other than `tenants`, as a JSON object.
    common_text: String,
    /// For each tenant, its keys other than `name`, as a JSON object.
    tenant_texts: Vec<String>,
}

impl MultiTenantSearch {
    /// Parses `body`. The owners also apply the JSON `token_filter` to each tenant.
    pub fn parse(body: &[u8], token_filter: Option<&str>) -> Result<Self, ApiError> {
        let request = parse_request(body)?;
        let (mut text, mut tenant_texts) = (ObjectText::parse(body)?, Vec::new());
        text.edit_objects("tenants", |_, tenant| {
            tenant.remove_value("name");
            token_filter.map_or(Ok(()), |filter| tenant.add_filter(filter))?;
            tenant_texts.push(tenant.encode());
            Ok(())
        })?;
        text.remove_value("tenants");
        // An `offset` would make the owner keep the snapshot for pages that cannot name it.
        text.edit_objects("queries", |_, search| {
            search.remove_value("offset");
            Ok(())
        })?;
        Ok(Self { request, common_text: text.encode(), tenant_texts })
    }

    /// Returns the [`QueryRequest`] for the owner of the tenant at `index`, as JSON.
    pub fn encode_tenant_request(&self, index: usize) -> String {
        // Both are objects without whitespace at their ends, and the common one has `queries`.
        match self.tenant_texts[index].strip_suffix('}').filter(|start| *start != "{") {
            Some(start) => format!("{start},{}", &self.common_text[1..]),
            None => self.common_text.clone(),
        }
    }
}

impl Validate for MultiTenantRequest {
    fn validate(&self) -> Result<(), ApiError> {
        check_count("the count of tenants", self.tenants.len(), MAX_SEARCHED_TENANT_COUNT)?;
        check_each("tenants", &self.tenants, |index, tenant| {
            if self.tenants[..index].iter().any(|other| other.name == tenant.name) {
                let message = format!("tenant {} is listed twice", tenant.name);
                return Err(ApiError::invalid_request(message));
            }
            tenant.filter.iter().try_for_each(|filter| check_filter(filter, &[]))
        })?;
        check_each("queries", &self.queries, |_, query| check_search(query))?;
        self.to_query_request().validate()
    }
}

/// Rejects what refers to a row by its id alone, which does not say in which tenant it is.
fn check_search(query: &Query) -> Result<(), ApiError> {
    let message = match query {
        Query::Search(search) if search.vector.as_ref().is_some_and(|side| side.id.is_some()) => {
            "a search of several tenants cannot use vector.id; read the vector with `get`, and \
             pass it as vector.value"
                .to_owned()
        }
        Query::Search(search) if search.filter.as_ref().is_some_and(Filter::reads_edges) => {
            "a search of several tenants can use $reachable only in the filter of a tenant"
                .to_owned()
        }
        Query::Search(_) => return Ok(()),
        _ => format!(
            "type is {:?}, but {MULTI_TENANT_QUERY_PATH} takes only searches",
            query.get_type_name()
        ),
    };
    Err(ApiError::invalid_request(message))
}
