//! A builder for commit requests.

use lantern_api::{
    CommitRequest, Delete, DeleteEdges, Fields, Operation, Patch, Position, Precondition, Upsert,
    UpsertEdge,
};

/// Returns a new UUIDv7, the kind of request id that a tenant can drop after 24 hours.
pub fn generate_request_id() -> String {
    uuid::Uuid::now_v7().to_string()
}

/// Builds a [`CommitRequest`] with a UUIDv7 request id.
#[derive(Clone, Debug)]
#[must_use]
pub struct Transaction(CommitRequest);

impl Transaction {
    /// Starts an empty transaction.
    pub fn new() -> Self {
        Self(CommitRequest { request_id: generate_request_id(), ..Default::default() })
    }

    /// Replaces the generated request id.
    pub fn with_request_id(mut self, request_id: impl Into<String>) -> Self {
        self.0.request_id = request_id.into();
        self
    }

    /// Requires that the row `id` has `version`, or is absent for `None`.
    pub fn require_version(mut self, id: impl Into<String>, version: Option<Position>) -> Self {
        self.0.preconditions.push(Precondition::Row { id: id.into(), version });
        self
    }

    /// Requires that the tenant's data has not changed after `position`.
    pub fn require_position(mut self, position: Position) -> Self {
        self.0.preconditions.push(Precondition::Position { position });
        self
    }

    /// Adds any operation, such as [`lantern_api::DeleteWhere`].
    pub fn add_operation(mut self, operation: impl Into<Operation>) -> Self {
        self.0.operations.push(operation.into());
        self
    }

    /// Replaces the row `id`.
    pub fn upsert(self, id: impl Into<String>, fields: Fields) -> Self {
        self.add_operation(Upsert { id: id.into(), fields })
    }

    /// Sets top-level fields of the existing row `id`.
    pub fn patch(self, id: impl Into<String>, set: Fields) -> Self {
        self.add_operation(Patch { id: id.into(), set, ..Default::default() })
    }

    /// Deletes the row `id` and its edges in both directions.
    pub fn delete(self, id: impl Into<String>) -> Self {
        self.add_operation(Delete { id: id.into(), ..Default::default() })
    }

    /// Creates or replaces an edge that has no fields.
    pub fn upsert_edge(self, source: &str, label: &str, target: &str) -> Self {
        let (source, label, target) = (source.into(), label.into(), target.into());
        self.add_operation(UpsertEdge { source, label, target, fields: Fields::new() })
    }

    /// Deletes every edge that leaves `source`.
    pub fn delete_outgoing_edges(self, source: impl Into<String>) -> Self {
        self.add_operation(DeleteEdges { source: Some(source.into()), ..Default::default() })
    }
}

impl Default for Transaction {
    fn default() -> Self {
        Self::new()
    }
}

impl From<Transaction> for CommitRequest {
    fn from(transaction: Transaction) -> Self {
        transaction.0
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn builder_keeps_the_order_of_preconditions_and_operations() {
        let transaction = (Transaction::new().with_request_id("r"))
            .require_version("a", None)
            .require_position(Position(4))
            .delete_outgoing_edges("a")
            .patch("a", Fields::new());
        let expected = json!({
            "request_id": "r",
            "preconditions": [{"id": "a", "version": null}, {"position": 4}],
            "operations": [{"op": "delete_edges", "source": "a"}, {"op": "patch", "id": "a"}],
        });
        assert_eq!(json!(CommitRequest::from(transaction)), expected);
    }
}
