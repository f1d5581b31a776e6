//! Runs the phases of a search on parts that another node reads.
//!
//! A [`Shard`] is a set of parts with a [`RemoteSearcher`] that reaches them. Each phase is one
//! encoded request, which the other node passes to a [`PhaseSession`] on a snapshot of exactly those
//! parts. The complete form of a request depends on no earlier one. So it may be repeated, or sent to
//! another node, at any point of a search.
//!
//! In a message, a part has its index within the shard. This module translates those indexes.

mod session;
mod wire;

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures::future::BoxFuture;
use lantern_api::{ApiError, ErrorCode};
use lantern_scheduler::{MemoryAccount, Reservation, attach_guard, yield_after_steps};
use lantern_snapshot::{Encoding, RowLocation};
use lantern_threshold::record_steps;
use serde::de::DeserializeOwned;

pub use self::session::{PhaseQueue, PhaseSession};
use self::wire::{
    PERMISSION_FILTER_ID, Phase, PhaseRequest, WireFetchReply, WireFilter, WirePrepareReply,
    WireScoreReply, WireSelection, WireTextScoring,
};
use crate::part_searcher::{
    FetchReply, FetchedColumns, PrepareReply, PrepareRequest, RowSelection, ScoreReply,
    ScoreRequest, SearchDefinition,
};

/// The memory of a fetched row beyond its bytes in the reply.
const FETCHED_ROW_BYTES: usize = size_of::<lantern_run::Row>() + 128;

/// Carries the phases of one client request to the parts of one [`Shard`].
pub trait RemoteSearcher: Send + Sync {
    /// Returns the result of [`PhaseSession::answer_phase`] for `message`, on a snapshot that has the
    /// shard's parts with the dead marks, the overlays and the schema of the coordinator's snapshot.
    fn send_phase<'a>(
        &'a self,
        message: PhaseMessage<'a>,
    ) -> BoxFuture<'a, Result<Bytes, ApiError>>;
}

/// What the encoding of a phase contains.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PhaseForm {
    Complete,
    /// It omits the filters of the phases that the shard has answered. Release 0.4.0 cannot decode it.
    Abbreviated,
}

/// One phase, which is encoded in the form that its receiver needs.
#[derive(Clone, Copy)]
pub struct PhaseMessage<'a> {
    search: Option<RemoteSearch<'a>>,
    create_phase: &'a (dyn Fn(PhaseForm) -> Phase + Sync),
}

impl PhaseMessage<'_> {
    pub async fn encode_request(self, form: PhaseForm) -> Result<Bytes, ApiError> {
        let definition = self.search.map(|search| search.definition).unwrap_or_default();
        let request = PhaseRequest {
            vector: definition.vector.map(|(query, mode)| (Cow::Borrowed(query), mode)),
            text: definition.text.map(Cow::Borrowed),
            phase: (self.create_phase)(form),
            search_index: self.search.map(|search| search.index),
        };
        let message = encode_reserved_message(&request, 0)?;
        drop(request);
        record_steps(message.len() / 4);
        yield_after_steps().await;
        Ok(message)
    }
}

/// One search of a client request, as its shards know it.
#[derive(Clone, Copy)]
pub(crate) struct RemoteSearch<'a> {
    /// It is unique within the request.
    pub index: usize,
    pub definition: SearchDefinition<'a>,
}

/// Parts of a snapshot that the coordinator of one client request does not search itself.
pub struct Shard {
    /// Ascending indexes into the parts of the snapshot. No other shard has one of them.
    part_indexes: Vec<usize>,
    searcher: Box<dyn RemoteSearcher>,
    /// The ids of the filters that [`PhaseForm::Abbreviated`] omits.
    sent_filter_ids: Mutex<BTreeSet<u32>>,
}

impl Shard {
    /// `part_indexes` are ascending indexes into [`Snapshot::load_parts`](lantern_snapshot::Snapshot::load_parts).
    pub fn new(part_indexes: Vec<usize>, searcher: impl RemoteSearcher + 'static) -> Self {
        Self { part_indexes, searcher: Box::new(searcher), sent_filter_ids: Mutex::default() }
    }

    /// See [`PartSearcher::prepare`](crate::part_searcher::PartSearcher::prepare).
    pub(crate) async fn prepare(
        &self,
        search: RemoteSearch<'_>,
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
        let create_phase = |form| Phase::Prepare {
            selection: WireSelection::new(self, selection, form),
            counts_rows,
            tested_rows: tested_rows.clone(),
            element_matches: request.element_matches.iter().map(encode_match).collect(),
            computes_text_statistics,
            vector_limit,
        };
        let (reply, _) = self.send_phase::<WirePrepareReply>(Some(search), &create_phase).await?;
        self.record_sent_filters(selection);
        reply.decode(self)
    }

    /// See [`PartSearcher::score`](crate::part_searcher::PartSearcher::score).
    pub(crate) async fn score(
        &self,
        search: RemoteSearch<'_>,
        request: ScoreRequest<'_>,
    ) -> Result<ScoreReply, ApiError> {
        if request.vector_rows.is_empty() && request.text.is_none() {
            return Ok(ScoreReply::default());
        }
        let create_phase = |form| Phase::Score {
            text: request.text.map(|scoring| WireTextScoring::new(self, scoring, form)),
            vector_rows: self.encode_locations(request.vector_rows),
            caches_fields: request.caches_fields,
        };
        let (reply, _) = self.send_phase::<WireScoreReply>(Some(search), &create_phase).await?;
        request.text.inspect(|scoring| self.record_sent_filters(scoring.selection));
        reply.decode(self)
    }

    /// See [`PartSearcher::fetch`](crate::part_searcher::PartSearcher::fetch).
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
        let create_phase = |_| Phase::Fetch {
            rows: self.encode_locations(locations),
            vector_fields: vector_fields.clone(),
        };
        let (reply, mut reservation) =
            self.send_phase::<WireFetchReply>(None, &create_phase).await?;
        reservation.grow(locations.len() * FETCHED_ROW_BYTES)?;
        Ok(reply.decode(&Arc::new(reservation)))
    }

    /// Returns the reply, and the reservation of the bytes that its decoding has copied.
    async fn send_phase<T: DeserializeOwned>(
        &self,
        search: Option<RemoteSearch<'_>>,
        create_phase: &(dyn Fn(PhaseForm) -> Phase + Sync),
    ) -> Result<(T, Reservation), ApiError> {
        let reply = self.searcher.send_phase(PhaseMessage { search, create_phase }).await?;
        record_steps(reply.len() / 32);
        yield_after_steps().await;
        let reservation = MemoryAccount::get_current().reserve_bytes(reply.len())?;
        Ok((decode_message(&reply)?, reservation))
    }

    fn record_sent_filters(&self, selection: &RowSelection) {
        let mut ids = self.sent_filter_ids.lock().expect("no holder of the lock panics");
        ids.extend(selection.permission_filter.map(|_| PERMISSION_FILTER_ID));
        ids.extend(selection.conditions.iter().map(|(id, _)| *id));
    }

    fn is_filter_omitted(&self, id: u32, form: PhaseForm) -> bool {
        form == PhaseForm::Abbreviated
            && self.sent_filter_ids.lock().expect("no holder of the lock panics").contains(&id)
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
