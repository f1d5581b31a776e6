//! Groups the operations of a `lantern bench` commit by the chunk that they change.

use anyhow::{Context, Result, bail, ensure};
use lantern_api::{
    CommitRequest, Delete, DeleteEdges, EdgeDeletion, Operation, Upsert, UpsertEdge, decode_vector,
};
use serde_json::Value;

pub const DIMENSION_COUNT: usize = 768;
const VECTOR_FIELD: &str = "embedding";
const TEXT_FIELD: &str = "body";

pub enum Change {
    Put(Chunk),
    /// Removes the row with this id, and its edges in both directions.
    Delete(String),
}

pub struct Chunk {
    pub id: String,
    pub attributes: Value,
    pub text: String,
    pub vector: Vec<f32>,
    /// Whether the existing outgoing edges are deleted before `edges` are written.
    pub replaces_edges: bool,
    pub edges: Vec<UpsertEdge>,
}

/// Fails for any operation that the load generator does not send, so that none is skipped.
pub fn group_operations(request: CommitRequest) -> Result<Vec<Change>> {
    ensure!(request.preconditions.is_empty(), "preconditions are not supported");
    let mut changes = Vec::new();
    for operation in request.operations {
        match (operation, changes.last_mut()) {
            (Operation::Upsert(upsert), _) => changes.push(Change::Put(parse_chunk(upsert)?)),
            (Operation::Delete(Delete { id, edges: EdgeDeletion::All }), _) => {
                changes.push(Change::Delete(id));
            }
            (
                Operation::DeleteEdges(DeleteEdges { source: Some(id), label: None, target: None }),
                Some(Change::Put(chunk)),
            ) if id == chunk.id && chunk.edges.is_empty() => chunk.replaces_edges = true,
            (Operation::UpsertEdge(edge), Some(Change::Put(chunk))) if edge.source == chunk.id => {
                chunk.edges.push(edge);
            }
            (operation, _) => bail!("unsupported operation {operation:?}"),
        }
    }
    Ok(changes)
}

fn parse_chunk(Upsert { id, mut fields }: Upsert) -> Result<Chunk> {
    let Some(Value::String(text)) = fields.remove(TEXT_FIELD) else {
        bail!("row {id:?} has no string field {TEXT_FIELD:?}");
    };
    let vector = (fields.remove(VECTOR_FIELD))
        .with_context(|| format!("row {id:?} has no field {VECTOR_FIELD:?}"))?;
    let vector = decode_vector(VECTOR_FIELD, &vector)?;
    Ok(Chunk { id, attributes: fields.into(), text, vector, replaces_edges: false, edges: vec![] })
}
