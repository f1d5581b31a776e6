//! The OpenAPI document, generated from the route table and the API types.

use std::{borrow::Cow, collections::BTreeMap};

use lantern_api::{
    COMMIT_BATCH_PATH, ChangesRequest, ClusterStatus, CommitBatchRequest, CommitBatchResponse,
    EVICTION_SUSPENSION_PATH, ErrorResponse, EvictionSuspension, EvictionSuspensionRequest,
    MULTI_TENANT_QUERY_PATH, MultiTenantRequest, MultiTenantResponse, PurgeOptions, TenantList,
    TenantName,
};
use serde_json::{Value, json};
use utoipa::{
    PartialSchema, ToSchema,
    openapi::{RefOr, Schema},
};

use crate::{
    metrics, reply::JSON_CONTENT_TYPE, routes::MAX_TENANT_PAGE_SIZE, tenant_routes::TENANT_ROUTES,
};

const CLOCK_HEADER_DESCRIPTION: (&str, &str, &str) =
    ("Lantern-Clock", "string", "The client's estimates of the nodes' clocks");

type NamedSchemas = Vec<(String, RefOr<Schema>)>;

/// The schema of an API type, in a form that a static table can hold.
#[derive(Clone, Copy)]
pub(crate) struct SchemaReference {
    get_name: fn() -> Cow<'static, str>,
    get_schema: fn() -> RefOr<Schema>,
    collect_dependencies: fn(&mut NamedSchemas),
}

impl SchemaReference {
    pub(crate) const fn of<T: ToSchema>() -> Self {
        Self { get_name: T::name, get_schema: T::schema, collect_dependencies: T::schemas }
    }

    /// Adds the type and its dependencies to `schemas`, and returns a reference to it.
    fn register(self, schemas: &mut NamedSchemas) -> Value {
        let name = (self.get_name)();
        (self.collect_dependencies)(schemas);
        schemas.push((name.to_string(), (self.get_schema)()));
        json!({"$ref": format!("#/components/schemas/{name}")})
    }
}

fn describe_body(description: &str, content_type: &str, schema: Value) -> Value {
    json!({"description": description, "content": {content_type: {"schema": schema}}})
}

/// Returns the conditional headers that the tenant route `route_name` evaluates.
fn describe_headers(route_name: &str) -> impl Iterator<Item = Value> {
    let incarnation = ("Lantern-Incarnation", "integer", "Apply only to this incarnation");
    let other_header = match route_name {
        "compact" | "put_tenant" | "drop_field" | "put_settings" => Some((
            "Lantern-Drop-Generation",
            "integer",
            "Skip fields dropped, and settings changed, after this generation",
        )),
        "commit" => Some((
            "Lantern-Drop-Generation",
            "integer",
            "Refuse if a field was dropped after this generation",
        )),
        "create_pin" | "renew_pin" | "delete_pin" | "pin_snapshot" | "unpin_snapshot" => {
            Some(("Idempotency-Key", "string", "Requests with the same key take effect once"))
        }
        "copy" => Some((
            "Lantern-Source-Incarnation",
            "integer",
            "Read only this incarnation of the source",
        )),
        "query" => Some(CLOCK_HEADER_DESCRIPTION),
        _ => None,
    };
    [incarnation].into_iter().chain(other_header).map(describe_header)
}

fn describe_header((name, value_type, description): (&str, &str, &str)) -> Value {
    json!({"name": name, "in": "header", "description": description, "schema": {"type": value_type}})
}

fn describe_query_parameters(route_name: &str) -> impl Iterator<Item = Value> {
    let schema = match route_name {
        "get_changes" => json!(ChangesRequest::schema()),
        "delete_tenant" => json!(PurgeOptions::schema()),
        _ => Value::Null,
    };
    let properties = schema["properties"].as_object().cloned().into_iter().flatten();
    properties.map(|(name, schema)| json!({"name": name, "in": "query", "schema": schema}))
}

/// Returns the OpenAPI 3.1 document of the HTTP API.
pub fn create_openapi_document() -> Value {
    let mut schemas = NamedSchemas::new();
    let error_schema = SchemaReference::of::<ErrorResponse>().register(&mut schemas);
    let error = describe_body("An error", JSON_CONTENT_TYPE, error_schema);
    let describe_operation = |name: &str, summary: &str, content_type: &str, schema: Value| {
        let success = describe_body("Success", content_type, schema);
        json!({"operationId": name, "summary": summary, "responses": {"200": success, "default": error}})
    };

    let mut paths = json!({});
    let tenant_schema = SchemaReference::of::<TenantName>().register(&mut schemas);
    for route in TENANT_ROUTES {
        let response = route.response.register(&mut schemas);
        let mut operation =
            describe_operation(route.name, route.summary, JSON_CONTENT_TYPE, response);
        let alternative = route.find_alternative_scope().map(|scope| format!(" or `{scope}`"));
        operation["description"] =
            format!("Needs the scope `{}`{}.", route.scope, alternative.unwrap_or_default()).into();
        let path = route.get_path();
        let names =
            path.split('/').filter_map(|segment| segment.strip_prefix('{')?.strip_suffix('}'));
        let describe_parameter = |name| {
            let schema = match name {
                "tenant" => tenant_schema.clone(),
                "position" => json!({"type": "integer", "minimum": 0}),
                _ => json!({"type": "string", "minLength": 1}),
            };
            json!({"name": name, "in": "path", "required": true, "schema": schema})
        };
        operation["parameters"] = names
            .map(describe_parameter)
            .chain(describe_headers(route.name))
            .chain(describe_query_parameters(route.name))
            .collect();
        let creates_resource = route.method == "PUT" && route.name != "put_settings";
        if let Some(request) = route.request {
            let schema = request.register(&mut schemas);
            operation["requestBody"] = describe_body("The request", JSON_CONTENT_TYPE, schema);
            operation["requestBody"]["required"] =
                (!creates_resource && route.name != "compact").into();
        }
        if creates_resource {
            operation["responses"]["201"] = operation["responses"]["200"].clone();
        }
        paths[path][route.method.as_str().to_lowercase()] = operation;
    }

    for (path, name, summary, description, request, response) in [
        (
            COMMIT_BATCH_PATH,
            "commit_batch",
            "Commit independent transactions of any tenants",
            "Each commit needs the scope `write` for its tenant.",
            SchemaReference::of::<CommitBatchRequest>(),
            SchemaReference::of::<CommitBatchResponse>(),
        ),
        (
            MULTI_TENANT_QUERY_PATH,
            "query_tenants",
            "Rank the rows of several tenants together",
            "Needs the scope `read` or `query` for each tenant.",
            SchemaReference::of::<MultiTenantRequest>(),
            SchemaReference::of::<MultiTenantResponse>(),
        ),
        (
            EVICTION_SUSPENSION_PATH,
            "suspend_evictions",
            "Suspend or resume the evictions of nodes with a partial failure",
            "Needs the scope `admin` for all tenants.",
            SchemaReference::of::<EvictionSuspensionRequest>(),
            SchemaReference::of::<EvictionSuspension>(),
        ),
    ] {
        let (request, response) = (request.register(&mut schemas), response.register(&mut schemas));
        let mut operation = describe_operation(name, summary, JSON_CONTENT_TYPE, response);
        operation["description"] = description.into();
        operation["requestBody"] = describe_body("The request", JSON_CONTENT_TYPE, request);
        operation["requestBody"]["required"] = true.into();
        if path == MULTI_TENANT_QUERY_PATH {
            operation["parameters"] = json!([describe_header(CLOCK_HEADER_DESCRIPTION)]);
        }
        paths[path]["post"] = operation;
    }

    let tenant_list = SchemaReference::of::<TenantList>().register(&mut schemas);
    let cluster_status = SchemaReference::of::<ClusterStatus>().register(&mut schemas);
    let object = json!({"type": "object"});
    for (path, name, summary, schema) in [
        ("/v1/tenants", "list_tenants", "List the tenants that the token covers", tenant_list),
        ("/v1/cluster", "get_cluster", "Report nodes, load and takeovers", cluster_status),
        ("/healthz", "get_health", "Report that the process runs", object.clone()),
        ("/readyz", "get_readiness", "Report whether the node should get requests", object.clone()),
        ("/openapi.json", "get_openapi", "Return this document", object),
    ] {
        paths[path]["get"] = describe_operation(name, summary, JSON_CONTENT_TYPE, schema);
    }
    let text = json!({"type": "string"});
    paths["/metrics"]["get"] =
        describe_operation("get_metrics", "Report metrics", metrics::CONTENT_TYPE, text.clone());
    let limit = json!({"type": "integer", "minimum": 1, "maximum": MAX_TENANT_PAGE_SIZE});
    paths["/v1/tenants"]["get"]["parameters"] = json!([
        {"name": "cursor", "in": "query", "schema": text},
        {"name": "limit", "in": "query", "schema": limit},
    ]);
    for path in ["/healthz", "/readyz"] {
        paths[path]["get"]["security"] = json!([]);
    }

    json!({
        "openapi": "3.1.0",
        "info": {"title": "Lantern", "version": env!("CARGO_PKG_VERSION")},
        "security": [{"token": []}],
        "paths": paths,
        "components": {
            "schemas": BTreeMap::from_iter(schemas),
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer", "bearerFormat": "JWT"}},
        },
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn variants_hold_their_tag_as_a_property() {
        let upsert =
            &super::create_openapi_document()["components"]["schemas"]["Operation"]["oneOf"][0];
        assert_eq!(upsert["properties"]["op"]["enum"][0], "upsert");
        assert_eq!(upsert["required"], serde_json::json!(["id", "op"]));
    }

    #[test]
    fn every_reference_resolves() {
        let document = super::create_openapi_document();
        let text = document.to_string();
        let references: Vec<_> = text.split("\"$ref\":\"#").skip(1).collect();
        assert!(references.len() > 50);
        for reference in references {
            let pointer = reference.split('"').next().unwrap();
            assert!(document.pointer(pointer).is_some(), "{pointer}");
        }
    }
}
