//! The side of a search of several tenants that runs on each tenant's owner.

use std::collections::BTreeMap;

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use futures::FutureExt;
use futures::future::BoxFuture;
use lantern_api::{ApiError, Position, QueryRequest};
use lantern_run::{TextField, VectorField};
use lantern_scheduler::MemoryAccount;
use lantern_snapshot::Snapshot;
use serde::{Deserialize, Serialize};

use super::schema::{FieldIdPairs, list_searched_fields};
use crate::DEFAULT_MEMORY_LIMIT;
use crate::budget::MemoryBudget;
use crate::execution::{Execution, prepare_snapshot};
use crate::part_searcher::get_text_field;
use crate::shards::{PhaseSession, decode_message, encode_message};
use crate::vector_search::get_vector_field;

/// An estimate for a held snapshot's own state, with its description and its timer.
const HELD_SNAPSHOT_BYTES: usize = 4 << 10;

/// The reply to `HoldSnapshot`.
#[derive(Serialize, Deserialize)]
pub(super) struct SnapshotDescription {
    /// Names the snapshot in the later operations.
    pub id: u128,
    pub position: Position,
    pub part_count: usize,
    /// The visible rows.
    pub row_count: u64,
    pub row_batch_size: usize,
    /// All vector fields, since `select` may name any.
    pub vectors: BTreeMap<String, VectorField>,
    /// The text fields that the request uses.
    pub text: BTreeMap<String, TextField>,
    /// Whether the owner keeps the filters of earlier phases, which release 0.4.0 does not.
    #[serde(default)]
    pub has_session: bool,
}

/// The body of `SearchSnapshot`.
#[derive(Serialize, Deserialize)]
pub(super) struct TenantPhase {
    pub vector_field_ids: FieldIdPairs,
    /// The message of a [`Shard`](crate::Shard).
    pub request: Bytes,
}

/// A snapshot with the result of a permission filter, which applies to every phase on it.
pub struct HeldSnapshot {
    session: PhaseSession,
    description: Bytes,
}

impl HeldSnapshot {
    /// Evaluates the top-level filter of `request`, and checks that its fields are declared. The caller
    /// must run the returned future, which answers the phases, in a task of its own.
    #[lantern_runtime::boxed_future]
    pub async fn new(
        id: u128,
        snapshot: &Snapshot,
        request: &QueryRequest,
    ) -> Result<(Self, BoxFuture<'static, Result<(), ApiError>>), ApiError> {
        let snapshot = prepare_snapshot(snapshot).await?;
        let (schema, (vector_names, text_names)) =
            (snapshot.get_schema(), list_searched_fields(request));
        vector_names.into_iter().try_for_each(|name| get_vector_field(schema, name).map(drop))?;
        let text = text_names
            .into_iter()
            .map(|name| Ok((name.to_owned(), *get_text_field(schema, name)?)));
        let text = text.collect::<Result<_, ApiError>>()?;

        let budget = MemoryBudget::new(DEFAULT_MEMORY_LIMIT);
        let execution = Execution::for_request(&snapshot, request, &budget).await?;
        let visible_rows = execution.get_visible_rows().await?;
        let bitmap_bytes: usize =
            visible_rows.into_iter().flatten().map(|rows| rows.len() / 8).sum();
        let reservation =
            MemoryAccount::get_current().reserve_bytes(HELD_SNAPSHOT_BYTES + bitmap_bytes)?;
        let count_rows =
            |parts: &[FixedBitSet]| parts.iter().map(|rows| rows.count_ones(..) as u64).sum();
        let description = encode_message(&SnapshotDescription {
            id,
            position: snapshot.get_position(),
            part_count: execution.parts.len(),
            row_count: visible_rows.map_or(snapshot.get_row_count(), count_rows),
            row_batch_size: execution.get_row_batch_size(),
            vectors: schema.vectors.clone(),
            text,
            has_session: true,
        });
        let visible_rows = visible_rows.map(<[_]>::to_vec);
        let (snapshot, (session, queue)) = (snapshot.clone(), PhaseSession::open());
        let serve_phases = async move {
            let _reservation = reservation;
            queue.serve_visible_rows(&snapshot, visible_rows.as_deref()).await
        };
        Ok((Self { session, description }, serve_phases.boxed()))
    }

    /// Returns the reply to `HoldSnapshot`.
    pub fn get_description(&self) -> Bytes {
        self.description.clone()
    }

    /// Returns the reply to a `SearchSnapshot` with `body`.
    #[lantern_runtime::boxed_future]
    pub async fn answer_phase(&self, body: &[u8]) -> Result<Bytes, ApiError> {
        let TenantPhase { vector_field_ids, request } = decode_message(body)?;
        self.session.answer_mapped_phase(request, Some(vector_field_ids)).await
    }
}
