//! The request and the reply of `POST /v1/commits`, which carries independent commits of any tenants.

use serde::{Deserialize, Serialize};
use utoipa::{
    PartialSchema, ToSchema,
    openapi::{RefOr, Schema},
};

use crate::{
    ApiError, CommitRequest, CommitResponse, Epoch, ErrorResponse, RequestConditions, TenantName,
};

pub const COMMIT_BATCH_PATH: &str = "/v1/commits";

/// Independent commits. Each has its own outcome, and they take effect in any order.
#[derive(ToSchema)]
pub struct CommitBatchRequest {
    #[schema(max_items = 1000)]
    pub commits: Vec<BatchedCommit>,
}

/// The schema of an object with the keys of both a [`CommitTarget`] and a [`CommitRequest`].
pub struct BatchedCommit;

impl PartialSchema for BatchedCommit {
    fn schema() -> RefOr<Schema> {
        // Neither allows additional properties, so they cannot be the members of an `allOf`.
        let (RefOr::T(Schema::Object(mut commit)), RefOr::T(Schema::Object(target))) =
            (CommitRequest::schema(), CommitTarget::schema())
        else {
            unreachable!("the schema of a struct is an object")
        };
        commit.properties.extend(target.properties);
        commit.required.extend(target.required);
        commit.into()
    }
}

impl ToSchema for BatchedCommit {
    fn schemas(schemas: &mut Vec<(String, RefOr<Schema>)>) {
        CommitRequest::schemas(schemas);
        CommitTarget::schemas(schemas);
    }
}

/// The keys of a commit in a batch that replace the path and the headers of a single commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CommitTarget {
    pub tenant: TenantName,
    /// Like the header `Lantern-Incarnation`: the commit applies only to this incarnation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub incarnation: Option<Epoch>,
    /// Like the header `Lantern-Drop-Generation`: the commit is refused if a field was dropped after
    /// this generation. It needs `incarnation`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub drop_generation: Option<u64>,
}

impl CommitTarget {
    pub const KEYS: [&str; 3] = ["tenant", "incarnation", "drop_generation"];

    pub fn create_conditions(&self) -> Result<RequestConditions, ApiError> {
        let Self { incarnation, drop_generation, .. } = *self;
        if drop_generation.is_some() && incarnation.is_none() {
            return Err(ApiError::invalid_request("`drop_generation` needs `incarnation`"));
        }
        Ok(RequestConditions { incarnation, drop_generation, ..RequestConditions::default() })
    }
}

/// Each array has one element for each commit, in the order of the request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CommitBatchResponse {
    /// The body of the reply that the commit would have had as a single request.
    pub results: Vec<CommitResult>,
    /// The HTTP status of that reply.
    pub statuses: Vec<u16>,
    /// Its header `Lantern-Owner`, or null if the commit has not reached its tenant's owner.
    pub owners: Vec<Option<String>>,
}

/// The acknowledgement or the error of one commit in a batch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum CommitResult {
    Committed(CommitResponse),
    Failed(ErrorResponse),
}
