//! Runs the phases of a search on parts that another node reads.
//!
//! A [`Shard`] is a set of parts with a [`RemoteSearcher`] that reaches them. Each phase is one
//! encoded request, which the other node passes to [`answer_phase`] with a snapshot of exactly those
//! parts. That node keeps nothing between the phases. So a request may be repeated, or sent to
//! another node, at any point of a search.
//!
//! In a message, a part has its index within the shard. This module translates those indexes.

mod wire;

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use lantern_api::{ApiError, ErrorCode};
use lantern_run::VectorField;
use lantern_scheduler::{MemoryAccount, Reservation, attach_guard, yield_after_steps};
use lantern_snapshot::{Encoding, RowLocation, Snapshot};
use lantern_threshold::record_steps;
use serde::de::DeserializeOwned;

use self::wire::{
    Phase, PhaseRequest, WireFetchReply, WireFilter, WirePrepareReply, WireScoreReply,
    WireSelection, WireTextScoring, decode_locations,
};
use crate::budget::MemoryBudget;
use crate::part_searcher::{
    FetchReply, FetchedColumns, PartSearcher, PrepareReply, PrepareRequest, RowSelection,
    ScoreReply, ScoreRequest, SearchCache, SearchDefinition, TextScoring,
};

/// The memory of a fetched row beyond its bytes in the reply.
const FETCHED_ROW_BYTES: usize = size_of::<lantern_run::Row>() + 128;

/// Carries the phases of a search to the parts of one [`Shard`].
pub trait RemoteSearcher: Send + Sync {
    /// Returns the result of [`answer_phase`] for `request`, on a snapshot that has the shard's parts
    /// with the dead marks, the overlays and the schema of the coordinator's snapshot.
    fn send_phase(&self, request: Bytes) -> BoxFuture<'_, Result<Bytes, ApiError>>;
}

/// Parts of a snapshot that the coordinator does not search itself.
pub struct Shard {
    /// Ascending indexes into [`Snapshot::load_parts`]. No other shard has one of them.
    pub part_indexes: Vec<usize>,
    pub searcher: Box<dyn RemoteSearcher>,
}

impl Shard {
    /// See [`PartSearcher::prepare`].
    pub(crate) async fn prepare(
        &self,
        definition: SearchDefinition<'_>,
        selection: &RowSelection<'_>,
        request: PrepareRequest<'_>,
    ) -> Result<PrepareReply, ApiError> {
        let PrepareRequest { counts_rows, computes_text_statistics, vector_limit, .. } = request;
        let tested_rows = self.encode_locations(request.tested_rows);
        if !(counts_rows || computes_text_statistics || vector_limit.is_some())
            && tested_rows.is_empty()
        {
            return Ok(PrepareReply::default());
        }
        let encode_match = |&(path, filter): &(&str, _)| (path.into(), WireFilter::new(filter));
        let phase = Phase::Prepare {
            selection: WireSelection::new(self, selection),
            counts_rows,
            tested_rows,
            element_matches: request.element_matches.iter().map(encode_match).collect(),
            computes_text_statistics,
            vector_limit,
        };
        let definition = SearchDefinition {
            vector: definition.vector.filter(|_| vector_limit.is_some()),
            text: definition.text.filter(|_| computes_text_statistics),
        };
        self.send_phase::<WirePrepareReply>(definition, phase).await?.0.decode(self)
    }

    /// See [`PartSearcher::score`].
    pub(crate) async fn score(
        &self,
        definition: SearchDefinition<'_>,
        request: ScoreRequest<'_>,
    ) -> Result<ScoreReply, ApiError> {
        let definition = SearchDefinition {
            vector: definition.vector.filter(|_| !request.vector_rows.is_empty()),
            text: definition.text.filter(|_| request.text.is_some()),
        };
        if definition.vector.is_none() && definition.text.is_none() {
            return Ok(ScoreReply::default());
        }
        let phase = Phase::Score {
            text: request.text.map(|scoring| WireTextScoring::new(self, scoring)),
            vector_rows: self.encode_locations(request.vector_rows),
            caches_fields: request.caches_fields,
        };
        self.send_phase::<WireScoreReply>(definition, phase).await?.0.decode(self)
    }

    /// See [`PartSearcher::fetch`].
    pub(crate) async fn fetch(
        &self,
        locations: &[RowLocation],
        columns: FetchedColumns<'_>,
    ) -> Result<FetchReply, ApiError> {
        if locations.is_empty() {
            return Ok(FetchReply::default());
        }
        let vector_fields = match columns {
            FetchedColumns::Ids => None,
            FetchedColumns::Rows(vector_fields) => Some(vector_fields.to_vec()),
        };
        let phase = Phase::Fetch { rows: self.encode_locations(locations), vector_fields };
        let (reply, mut reservation) =
            self.send_phase::<WireFetchReply>(SearchDefinition::default(), phase).await?;
        reservation.grow(locations.len() * FETCHED_ROW_BYTES)?;
        Ok(reply.decode(&Arc::new(reservation)))
    }

    /// Returns the reply, and the reservation of the bytes that its decoding has copied.
    async fn send_phase<T: DeserializeOwned>(
        &self,
        definition: SearchDefinition<'_>,
        phase: Phase,
    ) -> Result<(T, Reservation), ApiError> {
        let request = PhaseRequest {
            vector: definition.vector.map(|(query, mode)| (Cow::Borrowed(query), mode)),
            text: definition.text.map(Cow::Borrowed),
            phase,
        };
        let message = encode_reserved_message(&request, 0)?;
        drop(request);
        record_steps(message.len() / 4);
        yield_after_steps().await;
        let reply = self.searcher.send_phase(message).await?;
        record_steps(reply.len() / 32);
        yield_after_steps().await;
        let reservation = MemoryAccount::get_current().reserve_bytes(reply.len())?;
        Ok((decode_message(&reply)?, reservation))
    }

    /// Returns the index of the snapshot's part `part_index` within this shard, if it has that part.
    pub(crate) fn find_part(&self, part_index: usize) -> Option<usize> {
        self.part_indexes.binary_search(&part_index).ok()
    }

    /// Omits the `locations` in other parts.
    fn encode_locations(&self, locations: &[RowLocation]) -> Vec<(usize, u32)> {
        let encode = |row: &RowLocation| Some((self.find_part(row.part_index)?, row.ordinal));
        locations.iter().filter_map(encode).collect()
    }

    /// The inverse of [`Self::find_part`].
    fn decode_part_index(&self, index: usize) -> Result<usize, ApiError> {
        let part_index = self.part_indexes.get(index).copied();
        part_index.ok_or_else(|| report_malformed_message("a part index exceeds the part count"))
    }
}

/// Runs one phase on all parts of `snapshot`, and returns the reply for [`RemoteSearcher::send_phase`].
///
/// A phase that needs more than `memory_limit` bytes fails with `limit_exceeded`.
#[lantern_runtime::boxed_future]
pub async fn answer_phase(
    snapshot: &Snapshot,
    request: &[u8],
    memory_limit: usize,
) -> Result<Bytes, ApiError> {
    snapshot.prefetch_headers().await?;
    let budget = MemoryBudget::new(memory_limit);
    run_phase(&PartSearcher::open(snapshot, &budget).await?, request, &|field| Some(*field)).await
}

/// `find_own_field` maps a vector field of the coordinator's schema to that of `searcher`, if it has one.
pub(crate) async fn run_phase(
    searcher: &PartSearcher<'_>,
    request: &[u8],
    find_own_field: &(dyn Fn(&VectorField) -> Option<VectorField> + Sync),
) -> Result<Bytes, ApiError> {
    let PhaseRequest { vector, text, phase } = decode_message(request)?;
    let _reservation = MemoryAccount::get_current()
        .reserve_bytes(request.len() + phase.estimate_filter_bytes())?;
    record_steps(request.len() / 4);
    yield_after_steps().await;
    let vector = vector.as_ref().map(|(query, mode)| (&**query, *mode));
    let cache = SearchCache::new(SearchDefinition { vector, text: text.as_deref() });
    match phase {
        Phase::Prepare {
            selection,
            counts_rows,
            tested_rows,
            element_matches,
            computes_text_statistics,
            vector_limit,
        } => {
            let decode_match = |(path, filter): (String, WireFilter)| Ok((path, filter.decode()?));
            let matches: Result<Vec<_>, ApiError> =
                element_matches.into_iter().map(decode_match).collect();
            let (matches, selection) = (matches?, selection.decode()?);
            let request = PrepareRequest {
                counts_rows,
                tested_rows: &decode_locations(tested_rows),
                element_matches: &Vec::from_iter(
                    matches.iter().map(|(path, filter)| (path.as_str(), filter)),
                ),
                computes_text_statistics,
                vector_limit,
            };
            let reply = searcher.prepare(&cache, &selection.as_selection(), request).await?;
            encode_reserved_message(&WirePrepareReply::new(reply), 0)
        }
        Phase::Score { text, vector_rows, caches_fields } => {
            let mut request = ScoreRequest {
                text: None,
                vector_rows: &decode_locations(vector_rows),
                caches_fields,
            };
            let (statistics, owned_selection, selection);
            if let Some(scoring) = text {
                let WireTextScoring { limit, exact_bonus, .. } = scoring;
                statistics = scoring.statistics.decode();
                owned_selection = scoring.selection.decode()?;
                selection = owned_selection.as_selection();
                let (statistics, selection) = (&statistics, &selection);
                request.text = Some(TextScoring { statistics, selection, limit, exact_bonus });
            }
            encode_reserved_message(&WireScoreReply::new(searcher.score(&cache, request).await?), 0)
        }
        Phase::Fetch { rows, vector_fields } => {
            let pair_field = |field: &VectorField| Some((field.id, find_own_field(field)?));
            let (ids, own_fields): (Vec<_>, Vec<_>) =
                vector_fields.iter().flatten().filter_map(pair_field).unzip();
            let columns =
                vector_fields.map_or(FetchedColumns::Ids, |_| FetchedColumns::Rows(&own_fields));
            let reply = searcher.fetch(&decode_locations(rows), columns).await?;
            yield_after_steps().await;
            let byte_count = reply.rows.iter().map(|row| row.get_byte_count()).sum();
            encode_reserved_message(&WireFetchReply::new(reply, &own_fields, &ids), byte_count)
        }
    }
}

pub(crate) fn encode_message(message: &impl serde::Serialize) -> Bytes {
    Encoding::Tagged.encode_value(&[], message, &[]).into()
}

/// Encodes a message that stays reserved in the current account until its receiver drops it, which
/// can be long after the sender has finished. `expected_bytes` is reserved before the encoding.
pub(crate) fn encode_reserved_message(
    message: &impl serde::Serialize,
    expected_bytes: usize,
) -> Result<Bytes, ApiError> {
    // The buffer grows by doubling.
    let mut reservation = MemoryAccount::get_current().reserve_bytes(2 * expected_bytes)?;
    let mut bytes = Encoding::Tagged.encode_value(&[], message, &[]);
    record_steps(bytes.len() / 32);
    bytes.shrink_to_fit();
    reservation.grow_to(bytes.len())?;
    reservation.set_bytes(bytes.len() as u64);
    Ok(attach_guard(bytes.into(), reservation))
}

pub(crate) fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, ApiError> {
    Encoding::Tagged.decode_value(bytes).map_err(report_malformed_message)
}

fn report_malformed_message(cause: impl std::fmt::Display) -> ApiError {
    ApiError::new(ErrorCode::Internal, format!("a search phase has a malformed message: {cause}"))
}
