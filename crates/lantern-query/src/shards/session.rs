//! Answers the phases that one client request sends to one shard.
//!
//! A search can send over a hundred phases in sequence. So they all run in one task, on one
//! [`PartSearcher`] and with one [`SearchCache`] for each search, exactly as on a tenant without shards.
//! That task also keeps the decoded filters, which lets later phases omit them.
//!
//! A session is only a cache. A new one gives the same reply to a phase that omits nothing.

use std::collections::BTreeMap;
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use lantern_api::limits::MAX_QUERY_COUNT;
use lantern_api::{ApiError, ErrorCode, TextQuery, VectorQuery};
use lantern_run::VectorField;
use lantern_scheduler::{MemoryAccount, Profile, yield_after_steps};
use lantern_snapshot::Snapshot;
use lantern_threshold::record_steps;
use tokio::sync::{Semaphore, mpsc, oneshot};

use super::wire::{
    DecodedFilters, Phase, PhaseRequest, WireFetchReply, WireFilter, WirePrepareReply,
    WireScoreReply, WireTextScoring, decode_locations,
};
use super::{decode_message, encode_reserved_message};
use crate::DEFAULT_MEMORY_LIMIT;
use crate::budget::MemoryBudget;
use crate::multi_tenant::FieldIdPairs;
use crate::part_searcher::{
    FetchedColumns, PartSearcher, PrepareRequest, ScoreRequest, SearchCache, SearchDefinition,
    TextScoring,
};
use crate::vector_search::ScanMode;

/// The node's free memory is divided by this to limit both the idle caches and the running pattern
/// searches of a session. The limit falls as memory fills, so it also bounds the total of many sessions.
const FREE_MEMORY_DIVISOR: u64 = 8;

/// Passes phases to its [`PhaseQueue`]. Dropping it ends the task that serves that queue.
pub struct PhaseSession(mpsc::UnboundedSender<PhaseCall>);

/// The phases of a [`PhaseSession`] that have not started.
pub struct PhaseQueue(mpsc::UnboundedReceiver<PhaseCall>);

struct PhaseCall {
    request: Bytes,
    /// It is `None` if the coordinator has the schema of the session's snapshot.
    vector_field_ids: Option<FieldIdPairs>,
    reply: oneshot::Sender<Result<Bytes, ApiError>>,
}

/// The owned form of a [`SearchDefinition`].
type OwnedDefinition = (Option<(VectorQuery, ScanMode)>, Option<TextQuery>);

impl PhaseSession {
    /// The caller must run [`PhaseQueue::serve_phases`] in a task of its own.
    pub fn open() -> (Self, PhaseQueue) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self(sender), PhaseQueue(receiver))
    }

    /// Returns the reply for [`RemoteSearcher::send_phase`](super::RemoteSearcher::send_phase). Dropping
    /// the future cancels the phase.
    ///
    /// It fails with `snapshot_expired` if `request` omits a filter that this session has not received,
    /// or if the task of the session has ended.
    pub async fn answer_phase(&self, request: Bytes) -> Result<Bytes, ApiError> {
        self.answer_mapped_phase(request, None).await
    }

    /// Like [`Self::answer_phase`], for a coordinator whose schema has other ids for the vector fields.
    pub(crate) async fn answer_mapped_phase(
        &self,
        request: Bytes,
        vector_field_ids: Option<FieldIdPairs>,
    ) -> Result<Bytes, ApiError> {
        let (reply, receiver) = oneshot::channel();
        // A failed send drops `reply`, which `receiver` reports.
        drop(self.0.send(PhaseCall { request, vector_field_ids, reply }));
        let message = "the session of the search has ended";
        receiver.await.map_err(|_| ApiError::new(ErrorCode::SnapshotExpired, message))?
    }
}

impl PhaseQueue {
    /// Runs the phases on all parts of `snapshot`, in the current memory account, until the
    /// [`PhaseSession`] is dropped.
    pub async fn serve_phases(self, snapshot: &Snapshot) -> Result<(), ApiError> {
        self.serve_visible_rows(snapshot, None).await
    }

    /// Like [`Self::serve_phases`], with [`PartSearcher::fixed_visible_rows`].
    #[lantern_runtime::boxed_future]
    pub(crate) async fn serve_visible_rows(
        mut self,
        snapshot: &Snapshot,
        visible_rows: Option<&[FixedBitSet]>,
    ) -> Result<(), ApiError> {
        let budget = MemoryBudget::new(DEFAULT_MEMORY_LIMIT);
        let mut searcher = PartSearcher::open(snapshot, &budget).await?;
        searcher.fixed_visible_rows = visible_rows;
        let definitions = Vec::from_iter((0..MAX_QUERY_COUNT).map(|_| OnceLock::new()));
        let max_bytes = MemoryAccount::get_current().get_free_bytes() / FREE_MEMORY_DIVISOR;
        let permit_count = max_bytes / searcher.estimate_pattern_bytes().max(1) as u64;
        let state = SessionState {
            snapshot,
            searcher: &searcher,
            definitions: &definitions,
            caches: Mutex::default(),
            pattern_permits: Semaphore::new(permit_count.clamp(1, MAX_QUERY_COUNT as u64) as usize),
            filters: DecodedFilters::default(),
        };
        let mut phases = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                call = self.0.recv() => match call {
                    Some(call) => phases.push(state.answer_call(call)),
                    None => return Ok(()),
                },
                Some(()) = phases.next() => {}
            }
        }
    }
}

struct SessionState<'a> {
    snapshot: &'a Snapshot,
    searcher: &'a PartSearcher<'a>,
    /// These two are indexed by [`PhaseRequest::search_index`].
    definitions: &'a [OnceLock<Box<OwnedDefinition>>],
    caches: Mutex<BTreeMap<usize, Arc<SearchCache<'a>>>>,
    /// A phase holds a permit while it scores patterns, which takes memory for each row.
    pattern_permits: Semaphore,
    filters: DecodedFilters,
}

fn create_cache((vector, text): &OwnedDefinition) -> Arc<SearchCache<'_>> {
    let vector = vector.as_ref().map(|(query, mode)| (query, *mode));
    SearchCache::new(SearchDefinition { vector, text: text.as_ref() }).into()
}

impl<'a> SessionState<'a> {
    fn lock_caches(&self) -> MutexGuard<'_, BTreeMap<usize, Arc<SearchCache<'a>>>> {
        self.caches.lock().expect("no holder of the lock panics")
    }

    /// Drops the caches that no running phase uses, if the session exceeds its memory limit.
    fn evict_idle_caches(&self) {
        let account = MemoryAccount::get_current();
        if account.get_bytes() > account.get_free_bytes() / FREE_MEMORY_DIVISOR {
            self.lock_caches().retain(|_, cache| Arc::strong_count(cache) > 1);
        }
    }

    async fn answer_call(&self, PhaseCall { request, vector_field_ids, mut reply }: PhaseCall) {
        // The reply has the counts of this profile.
        let profile = Profile::new(self.snapshot.get_store().runtime.clone());
        let phase = profile.attach_to(self.run_request(&request, vector_field_ids.as_ref()));
        let result = tokio::select! {
            biased;
            () = reply.closed() => return,
            result = AssertUnwindSafe(phase).catch_unwind() => result,
        };
        let report_panic = |_| Err(ApiError::new(ErrorCode::Internal, "a search phase panicked"));
        drop(reply.send(result.unwrap_or_else(report_panic)));
    }

    #[lantern_runtime::boxed_future]
    async fn run_request(
        &self,
        request: &[u8],
        vector_field_ids: Option<&FieldIdPairs>,
    ) -> Result<Bytes, ApiError> {
        self.snapshot.prefetch_headers().await?;
        let PhaseRequest { vector, text, phase, search_index } = decode_message(request)?;
        let _reservation = MemoryAccount::get_current()
            .reserve_bytes(request.len() + phase.estimate_filter_bytes())?;
        record_steps(request.len() / 4);
        yield_after_steps().await;
        let reads_text = matches!(
            phase,
            Phase::Prepare { computes_text_statistics: true, .. }
                | Phase::Score { text: Some(_), .. }
        );
        let _permit = match reads_text && text.as_ref().is_some_and(|text| text.has_patterns()) {
            true => {
                Some(self.pattern_permits.acquire().await.expect("the semaphore is never closed"))
            }
            false => None,
        };
        let vector = vector.map(|(query, mode)| (query.into_owned(), mode));
        let definition = Box::new((vector, text.map(|text| text.into_owned())));
        let find_own_field = |field: &VectorField| {
            let Some(pairs) = vector_field_ids else { return Some(*field) };
            let own_id = pairs.iter().find(|ids| ids.0 == field.id)?.1;
            self.snapshot.get_schema().vectors.values().find(|own| own.id == own_id).copied()
        };
        match search_index.filter(|index| *index < self.definitions.len()) {
            Some(index) => {
                let definition = self.definitions[index].get_or_init(|| definition);
                let cache = self
                    .lock_caches()
                    .entry(index)
                    .or_insert_with(|| create_cache(definition))
                    .clone();
                // `cache` is in use during both evictions, so a request with one search always keeps it.
                self.evict_idle_caches();
                let reply =
                    run_phase(self.searcher, &cache, &self.filters, phase, &find_own_field).await;
                self.evict_idle_caches();
                reply
            }
            None => {
                let (cache, filters) = (create_cache(&definition), DecodedFilters::default());
                run_phase(self.searcher, &cache, &filters, phase, &find_own_field).await
            }
        }
    }
}

/// `find_own_field` maps a vector field of the coordinator's schema to that of `searcher`, if it has one.
#[lantern_runtime::boxed_future]
async fn run_phase<'a>(
    searcher: &'a PartSearcher<'a>,
    cache: &SearchCache<'a>,
    filters: &DecodedFilters,
    phase: Phase,
    find_own_field: &(dyn Fn(&VectorField) -> Option<VectorField> + Sync),
) -> Result<Bytes, ApiError> {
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
            let (matches, selection) = (matches?, selection.decode(filters)?);
            let request = PrepareRequest {
                rerank_selector: None,
                counts_rows,
                tested_rows: &decode_locations(tested_rows),
                element_matches: &Vec::from_iter(
                    matches.iter().map(|(path, filter)| (path.as_str(), filter)),
                ),
                computes_text_statistics,
                vector_limit,
            };
            let reply = searcher.prepare(cache, &selection.as_selection(), request).await?;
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
                owned_selection = scoring.selection.decode(filters)?;
                selection = owned_selection.as_selection();
                let (statistics, selection) = (&statistics, &selection);
                request.text = Some(TextScoring { statistics, selection, limit, exact_bonus });
            }
            encode_reserved_message(&WireScoreReply::new(searcher.score(cache, request).await?), 0)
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
