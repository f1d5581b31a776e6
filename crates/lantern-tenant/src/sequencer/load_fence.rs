//! Keeps a late commit of a failed bulk load from overwriting the rows of a later load.
//!
//! Each lookup gets a ticket, `EPOCH.NUMBER`, which a load sends with its commits. A commit is refused
//! once a later ticket has been used. The refusal has a valid ticket, so only a load that still runs
//! continues. Nothing is stored: a new epoch refuses all earlier tickets.
//!
//! A stream of short loads would refuse a slow commit forever. So once a commit is *starved*, the
//! fence records what later tickets write, and admits the commits that do not overlap that. A starved
//! commit that overlaps is admitted without those writes, as if it had preceded the later loads.
//!
//! A deletion by filter cannot name the rows that are absent, so it first commits a barrier with its
//! filter. That refuses even a starved commit, unless the filter matches none of its rows.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use lantern_api::{
    ApiError, CommitRequest, Epoch, ErrorCode, Operation, Outcome, Position, abbreviate_text,
};
use lantern_query::RowPrefilter;
use lantern_run::TenantSchema;
use parking_lot::Mutex;

use super::{
    load_writes::{
        Barrier, LoadWrites, SupersededKeys, can_omit_keys, find_barrier_filter, has_superseded_key,
    },
    renewed_tickets::{RenewedTickets, Ticket},
};

/// Nodes of earlier versions reject a commit that has a ticket.
pub(super) const LOAD_TICKET_WRITE_VERSION: u8 = 4;
/// A commit is starved after this many refusals.
const MAX_REFUSAL_COUNT: u32 = 4;
const MAX_REFUSED_COMMIT_COUNT: usize = 1024;
const MAX_BARRIER_PASS_COUNT: usize = 4;
/// Writes are recorded until no commit has been overtaken for this long.
const RECORDING_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct LoadFence {
    last_issued_number: u64,
    last_used_number: u64,
    /// The highest ticket of a barrier.
    barrier_number: u64,
    barrier_count: usize,
    /// By request id.
    refused_commits: BTreeMap<String, RefusedCommit>,
    writes: Option<LoadWrites>,
    renewed_tickets: RenewedTickets,
    last_overtaken_time: Duration,
}

struct RefusedCommit {
    refusal_count: u32,
    /// All writes of higher ticket numbers have followed the commit's first attempt.
    concurrent_number: u64,
    /// The same for the sequence of [`RenewedTickets`].
    concurrent_sequence: u64,
}

#[derive(Debug)]
pub(super) struct Admission {
    pub ticket: Ticket,
    /// The keys whose writes the commit must omit.
    pub superseded_keys: SupersededKeys,
}

/// The result of comparing a commit with the first `barrier_count` barriers.
#[derive(Default)]
pub(super) struct BarrierCheck {
    barrier_count: usize,
    /// Whether the filter of a barrier that follows the ticket may match a row of the commit.
    has_match: bool,
}

impl BarrierCheck {
    /// Evaluates the barriers that are new since the last call, without holding a lock.
    pub async fn evaluate_barriers(
        &mut self,
        fence: &Mutex<LoadFence>,
        request: &CommitRequest,
        schema: &TenantSchema,
    ) {
        let ticket = request.load_ticket.as_deref().and_then(Ticket::parse_text);
        let ticket = ticket.unwrap_or_default();
        // Barriers can commit during a pass. Those after the last pass refuse the commit.
        for _ in 0..MAX_BARRIER_PASS_COUNT {
            let mut barriers = {
                let fence = fence.lock();
                if fence.find_starved_commit(request).is_none() {
                    return;
                }
                let start = std::mem::replace(&mut self.barrier_count, fence.barrier_count);
                fence.get_barriers_from(start).to_vec()
            };
            barriers.retain(|barrier| barrier.follows_ticket(ticket));
            if self.has_match || barriers.is_empty() {
                return;
            }
            self.has_match = may_write_matching_row(request, &barriers, schema).await;
        }
    }
}

async fn may_write_matching_row(
    request: &CommitRequest,
    barriers: &[Barrier],
    schema: &TenantSchema,
) -> bool {
    let mut filters = Vec::new();
    for barrier in barriers {
        // The deletion's scan may have used either declaration of a field.
        if barrier.schema.vectors != schema.vectors || barrier.schema.text != schema.text {
            return true;
        }
        filters.push((&*barrier.filter, barrier.position));
    }
    let prefilter = RowPrefilter::new(&filters, schema);
    for operation in &request.operations {
        match operation {
            Operation::Upsert(row) if prefilter.may_match_row(&row.id, &row.fields).await => {
                return true;
            }
            Operation::Patch(_) | Operation::PatchWhere(_) => return true,
            _ => {}
        }
    }
    false
}

impl LoadFence {
    pub fn issue_ticket(&mut self, epoch: Epoch) -> String {
        self.last_issued_number += 1;
        format!("{epoch}.{}", self.last_issued_number)
    }

    /// Must be atomic with the append of `request`, and with its `record_commit`.
    pub fn check_ticket(
        &mut self,
        ticket: &str,
        request: &CommitRequest,
        barrier_check: &BarrierCheck,
        epoch: Epoch,
        now: Duration,
    ) -> Result<Admission, ApiError> {
        if now > self.last_overtaken_time + RECORDING_TIMEOUT {
            self.writes = None;
            self.renewed_tickets.expire_tickets();
            self.refused_commits.clear();
        }
        let parsed_ticket = Ticket::parse_text(ticket).unwrap_or_default();
        match self.admit_commit(parsed_ticket, request, barrier_check, epoch) {
            Ok(superseded_keys) => {
                if parsed_ticket.sequence.is_some() || parsed_ticket.number < self.last_used_number
                {
                    self.last_overtaken_time = now;
                }
                Ok(Admission { ticket: parsed_ticket, superseded_keys })
            }
            Err(valid_number) => Err(self.refuse_commit(ticket, request, epoch, valid_number, now)),
        }
    }

    /// Returns the keys of the `edges` that later loads have written since the admitted `ticket`.
    /// Refuses `request` if those are unknown, or if `edges` is `None`. It also does if another edge ends at one
    /// of `excluded_ids`: whether the replaced row matched the deletion's filter is unknown.
    pub fn check_edges(
        &mut self,
        ticket: &str,
        request: &CommitRequest,
        edges: Option<&[Operation]>,
        excluded_ids: &BTreeSet<&str>,
        now: Duration,
    ) -> Result<SupersededKeys, ApiError> {
        let parsed_ticket = Ticket::parse_text(ticket).unwrap_or_default();
        let valid_number = self.last_used_number.max(parsed_ticket.number);
        let has_excluded_end = |operation: &&Operation| {
            matches!(operation, Operation::UpsertEdge(edge)
                if excluded_ids.contains(&*edge.source) || excluded_ids.contains(&*edge.target))
        };
        (edges.ok_or(valid_number))
            .and_then(|edges| {
                let keys = self.find_superseded_keys(parsed_ticket, edges)?;
                let is_decided = edges
                    .iter()
                    .filter(has_excluded_end)
                    .all(|edge| has_superseded_key(edge, &keys));
                is_decided.then_some(keys).ok_or(valid_number)
            })
            .map_err(|number| {
                self.refuse_commit(ticket, request, Epoch(parsed_ticket.epoch), number, now)
            })
    }

    fn refuse_commit(
        &mut self,
        ticket: &str,
        request: &CommitRequest,
        epoch: Epoch,
        valid_number: u64,
        now: Duration,
    ) -> ApiError {
        let parsed_ticket = Ticket::parse_text(ticket).unwrap_or_default();
        self.last_overtaken_time = now;
        self.renewed_tickets.record_refusal(&request.operations);
        let valid_ticket = self.renewed_tickets.renew_ticket(parsed_ticket, epoch.0, valid_number);
        let message = format!(
            "load_ticket {:?} precedes another load or a change of the owner; send the commit again \
             with this error's load_ticket",
            abbreviate_text(ticket)
        );
        ApiError::new(ErrorCode::PreconditionFailed, message)
            .with_outcome(Outcome::Refused)
            .with_detail("load_ticket", valid_ticket)
    }

    /// Follows the append of `request`, which has taken effect with `ticket` at `position`.
    pub fn record_commit(
        &mut self,
        ticket @ Ticket { number, .. }: Ticket,
        request: &CommitRequest,
        position: Position,
        schema: &Arc<TenantSchema>,
    ) {
        self.renewed_tickets.record_commit(ticket, &request.operations);
        self.last_used_number = self.last_used_number.max(number);
        self.refused_commits.remove(&request.request_id);
        if let Some(filter) = find_barrier_filter(request) {
            self.barrier_number = self.barrier_number.max(number);
            self.barrier_count += 1;
            self.renewed_tickets.record_barrier(ticket);
            let sequence = self.renewed_tickets.get_sequence();
            if let Some(writes) = &mut self.writes
                && !writes.record_barrier(ticket, sequence, filter, position, schema)
            {
                *writes = LoadWrites::new(self.last_used_number, sequence);
            }
        }
        if let Some(writes) = &mut self.writes {
            writes.record_operations(number, &request.operations);
        }
    }

    /// Returns the recorded barriers after the first `skipped_count` of this epoch.
    fn get_barriers_from(&self, skipped_count: usize) -> &[Barrier] {
        let barriers = self.writes.as_ref().map_or(&[][..], LoadWrites::get_barriers);
        &barriers[barriers.len().saturating_sub(self.barrier_count - skipped_count)..]
    }

    fn find_starved_commit(&self, request: &CommitRequest) -> Option<&RefusedCommit> {
        (self.refused_commits.get(&request.request_id))
            .filter(|commit| commit.refusal_count >= MAX_REFUSAL_COUNT)
    }

    /// Returns the superseded keys, or else the ticket number for the refusal. Within an epoch that is
    /// never a new one, with which two running loads would keep refusing each other.
    fn admit_commit(
        &mut self,
        ticket: Ticket,
        request: &CommitRequest,
        barrier_check: &BarrierCheck,
        epoch: Epoch,
    ) -> Result<SupersededKeys, u64> {
        if ticket.epoch != epoch.0 || ticket.number > self.last_issued_number {
            // A deposed owner may have issued `ticket` after those of this epoch.
            self.last_issued_number += 1;
            return Err(self.last_issued_number);
        }
        (self.check_overtaken_commit(ticket, request, barrier_check))
            .inspect_err(|_| self.record_refusal(&request.request_id))
    }

    fn check_overtaken_commit(
        &self,
        ticket @ Ticket { number, .. }: Ticket,
        request: &CommitRequest,
        barrier_check: &BarrierCheck,
    ) -> Result<SupersededKeys, u64> {
        // With an older ticket, the commit may have been built after the writes that overlap it.
        let is_starved = self.find_starved_commit(request).is_some_and(|commit| {
            number >= commit.concurrent_number
                && ticket.sequence >= Some(commit.concurrent_sequence)
        });
        if number < self.barrier_number || self.renewed_tickets.may_precede_barrier(ticket) {
            let may_match_barrier = barrier_check.has_match
                || (self.writes.as_ref())
                    .is_none_or(|writes| ticket.sequence < Some(writes.get_base_sequence()))
                || (self.get_barriers_from(barrier_check.barrier_count).iter())
                    .any(|barrier| barrier.follows_ticket(ticket));
            if !is_starved || may_match_barrier {
                return Err(self.last_used_number.max(number));
            }
        }
        let keys = self.find_superseded_keys(ticket, &request.operations)?;
        let is_admitted = keys.is_empty() || (is_starved && can_omit_keys(request));
        is_admitted.then_some(keys).ok_or(self.last_used_number.max(number))
    }

    /// The error is the ticket number for a refusal.
    fn find_superseded_keys(
        &self,
        ticket @ Ticket { number, .. }: Ticket,
        operations: &[Operation],
    ) -> Result<SupersededKeys, u64> {
        let mut keys = (self.renewed_tickets.find_superseded_keys(ticket, operations))
            .ok_or(self.last_used_number.max(number))?;
        if number < self.last_used_number {
            let writes = self.writes.as_ref().ok_or(self.last_used_number)?;
            if number < writes.get_base_number() {
                return Err(writes.get_base_number());
            }
            keys.extend(
                writes.find_superseded_keys(number, operations).ok_or(self.last_used_number)?,
            );
        }
        Ok(keys)
    }

    fn record_refusal(&mut self, request_id: &str) {
        let commit = (self.refused_commits.entry(request_id.to_owned())).or_insert(RefusedCommit {
            refusal_count: 0,
            concurrent_number: self.last_used_number,
            concurrent_sequence: self.renewed_tickets.get_sequence(),
        });
        commit.refusal_count = commit.refusal_count.saturating_add(1);
        if commit.refusal_count >= MAX_REFUSAL_COUNT {
            let sequence = self.renewed_tickets.get_sequence();
            self.writes.get_or_insert_with(|| LoadWrites::new(self.last_used_number, sequence));
        }
        if self.refused_commits.len() > MAX_REFUSED_COMMIT_COUNT {
            self.refused_commits.pop_first();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use serde_json::{Value, json};

    use super::{super::load_writes::omit_keys, *};

    const EPOCH: Epoch = Epoch(2);

    fn create_request(request_id: &str, operations: Value) -> CommitRequest {
        serde_json::from_value(json!({"request_id": request_id, "operations": operations})).unwrap()
    }

    fn create_upserts(request_id: &str, ids: &[&str]) -> CommitRequest {
        create_request(request_id, ids.iter().map(|id| json!({"op": "upsert", "id": id})).collect())
    }

    /// Returns the indexes of the omitted or changed operations, or else the ticket of the refusal.
    fn send_commit(
        fence: &mut LoadFence,
        ticket: &str,
        request: &CommitRequest,
    ) -> Result<Vec<usize>, String> {
        let admission =
            (fence.check_ticket(ticket, request, &BarrierCheck::default(), EPOCH, Duration::ZERO))
                .map_err(|error| error.details["load_ticket"].as_str().unwrap().to_owned())?;
        let reduced_request = omit_keys(request, &admission.superseded_keys);
        fence.record_commit(
            admission.ticket,
            reduced_request.as_ref().unwrap_or(request),
            Position(1),
            &Arc::default(),
        );
        let applied_operations = &reduced_request.as_ref().unwrap_or(request).operations;
        let is_changed = |index: &usize| {
            reduced_request.is_some() && !applied_operations.contains(&request.operations[*index])
        };
        Ok((0..request.operations.len()).filter(is_changed).collect())
    }

    fn use_ticket(fence: &mut LoadFence, ticket: &str) -> Result<Vec<usize>, String> {
        send_commit(fence, ticket, &create_upserts(ticket, &["other"]))
    }

    fn run_load(fence: &mut LoadFence, request: &CommitRequest) {
        let ticket = fence.issue_ticket(EPOCH);
        assert_eq!(send_commit(fence, &ticket, request), Ok(Vec::new()));
    }

    /// Returns the tickets that `request` has had, of which all but the last were refused.
    fn starve_commit(fence: &mut LoadFence, request: &CommitRequest) -> Vec<String> {
        let mut tickets = vec![fence.issue_ticket(EPOCH)];
        for index in 0..MAX_REFUSAL_COUNT as usize {
            run_load(fence, &create_upserts("short", &["a"]));
            tickets.push(send_commit(fence, &tickets[index], request).unwrap_err());
        }
        tickets
    }

    #[test]
    fn two_running_loads_need_one_renewal() {
        let mut fence = LoadFence::default();
        let [first_ticket, second_ticket] = [(); 2].map(|()| fence.issue_ticket(EPOCH));
        use_ticket(&mut fence, &first_ticket).unwrap();
        use_ticket(&mut fence, &second_ticket).unwrap();
        let renewed_ticket = use_ticket(&mut fence, &first_ticket).unwrap_err();
        for ticket in [&renewed_ticket, &second_ticket, &renewed_ticket] {
            send_commit(&mut fence, ticket, &create_upserts(ticket, &[ticket])).unwrap();
        }
    }

    #[test]
    fn renewed_ticket_does_not_overwrite_the_later_load_that_shares_its_number() {
        let (mut fence, request) = (LoadFence::default(), create_upserts("first", &["a", "other"]));
        let [mut first_ticket, second_ticket] = [(); 2].map(|()| fence.issue_ticket(EPOCH));
        for _ in 0..MAX_REFUSAL_COUNT {
            use_ticket(&mut fence, &second_ticket).unwrap();
            first_ticket = send_commit(&mut fence, &first_ticket, &request).unwrap_err();
        }
        use_ticket(&mut fence, &second_ticket).unwrap();
        assert_eq!(send_commit(&mut fence, &first_ticket, &request), Ok(vec![1]));
    }

    #[test]
    fn renewed_ticket_keeps_the_order_of_loads_after_a_takeover() {
        let (mut old_fence, mut fence) = (LoadFence::default(), LoadFence::default());
        let [first_ticket, second_ticket] = [(); 2].map(|()| old_fence.issue_ticket(Epoch(1)));
        let second_ticket = use_ticket(&mut fence, &second_ticket).unwrap_err();
        let first_ticket = use_ticket(&mut fence, &first_ticket).unwrap_err();
        use_ticket(&mut fence, &second_ticket).unwrap();
        use_ticket(&mut fence, &first_ticket).unwrap_err();
    }

    #[test]
    fn renewed_ticket_expires_when_later_writes_are_forgotten() {
        let mut fence = LoadFence::default();
        let [first_ticket, second_ticket] = [(); 2].map(|()| fence.issue_ticket(EPOCH));
        use_ticket(&mut fence, &second_ticket).unwrap();
        let renewed_ticket = use_ticket(&mut fence, &first_ticket).unwrap_err();
        use_ticket(&mut fence, &second_ticket).unwrap();
        let request = create_upserts("large", &["a"; 10_000]);
        for _ in 0..110 {
            send_commit(&mut fence, &second_ticket, &request).unwrap();
        }
        let renewed_ticket = use_ticket(&mut fence, &renewed_ticket).unwrap_err();
        use_ticket(&mut fence, &renewed_ticket).unwrap();
    }

    /// Returns the renewed ticket of `request`, and the ticket of the later load that has the same number.
    fn refuse_commit(fence: &mut LoadFence, request: &CommitRequest) -> (String, String) {
        let [first_ticket, second_ticket] = [(); 2].map(|()| fence.issue_ticket(EPOCH));
        use_ticket(fence, &second_ticket).unwrap();
        (send_commit(fence, &first_ticket, request).unwrap_err(), second_ticket)
    }

    #[test]
    fn refused_commit_is_admitted_after_a_million_writes_of_other_rows() {
        let (mut fence, request) = (LoadFence::default(), create_upserts("slow", &["b"]));
        let (renewed_ticket, later_ticket) = refuse_commit(&mut fence, &request);
        let later_request = create_upserts("large", &["a"; 10_000]);
        for _ in 0..110 {
            send_commit(&mut fence, &later_ticket, &later_request).unwrap();
        }
        for _ in 0..2 {
            send_commit(&mut fence, &renewed_ticket, &create_upserts("next", &["a"])).unwrap_err();
        }
        assert_eq!(send_commit(&mut fence, &renewed_ticket, &request), Ok(vec![]));
    }

    #[test]
    fn renewed_ticket_does_not_delete_the_edges_of_a_later_load() {
        for (id, is_admitted) in [("a", false), ("b", false), ("c", true)] {
            let mut fence = LoadFence::default();
            let request = create_request("deletion", json!([{"op": "delete", "id": id}]));
            let (renewed_ticket, later_ticket) = refuse_commit(&mut fence, &request);
            let edge = json!({"op": "upsert_edge", "source": "a", "label": "cites", "target": "b"});
            send_commit(&mut fence, &later_ticket, &create_request("edge", json!([edge]))).unwrap();
            assert_eq!(send_commit(&mut fence, &renewed_ticket, &request).is_ok(), is_admitted);
        }
    }

    #[test]
    fn deletion_completes_while_a_later_load_writes_edges_of_its_row() {
        let mut fence = LoadFence::default();
        let request = create_request("deletion", json!([{"op": "delete", "id": "b"}]));
        let (mut ticket, later_ticket) = refuse_commit(&mut fence, &request);
        let edge = json!({"op": "upsert_edge", "source": "c", "label": "cites", "target": "b"});
        let is_admitted = (0..32).any(|_| {
            send_commit(&mut fence, &later_ticket, &create_request("edge", json!([edge]))).unwrap();
            send_commit(&mut fence, &ticket, &request).map_err(|renewed| ticket = renewed).is_ok()
        });
        assert!(is_admitted, "each attempt is refused");
    }

    #[test]
    fn barrier_refuses_a_renewed_ticket_with_the_same_number() {
        for (id, refusal_count, is_admitted) in
            [("a", 1, false), ("a", MAX_REFUSAL_COUNT, false), ("b", MAX_REFUSAL_COUNT, true)]
        {
            let (mut fence, mut request) = (LoadFence::default(), create_upserts("slow", &["a"]));
            let (mut ticket, later_ticket) = refuse_commit(&mut fence, &request);
            let filter = json!({"$and": [{"$id": {"$in": []}}, {"$id": id}]});
            let barrier =
                create_request("barrier", json!([{"op": "delete_where", "filter": filter}]));
            for _ in 1..refusal_count {
                send_commit(&mut fence, &later_ticket, &barrier).unwrap();
                ticket = send_commit(&mut fence, &ticket, &request).unwrap_err();
            }
            send_commit(&mut fence, &later_ticket, &barrier).unwrap();
            request.load_ticket = Some(ticket.clone());
            let (fence, mut check) = (Mutex::new(fence), BarrierCheck::default());
            check
                .evaluate_barriers(&fence, &request, &TenantSchema::default())
                .now_or_never()
                .unwrap();
            let result =
                fence.lock().check_ticket(&ticket, &request, &check, EPOCH, Duration::ZERO);
            assert_eq!(result.is_ok(), is_admitted);
        }
    }

    #[test]
    fn load_with_the_ticket_of_a_deposed_owner_fences_earlier_loads() {
        let mut fence = LoadFence::default();
        let first_ticket = fence.issue_ticket(EPOCH);
        use_ticket(&mut fence, &first_ticket).unwrap();
        let deposed_ticket = LoadFence::default().issue_ticket(Epoch(1));
        let renewed_ticket = use_ticket(&mut fence, &deposed_ticket).unwrap_err();
        use_ticket(&mut fence, &renewed_ticket).unwrap();
        use_ticket(&mut fence, &first_ticket).unwrap_err();
    }

    #[test]
    fn starved_commit_omits_only_what_has_been_replaced_since_its_ticket() {
        let (mut fence, request) =
            (LoadFence::default(), create_upserts("slow", &["a", "b", "c", "d"]));
        let tickets = starve_commit(&mut fence, &request);
        let operations = json!([{"op": "upsert", "id": "b"}, {"op": "delete", "id": "d"}]);
        run_load(&mut fence, &create_request("short", operations));
        for earlier_ticket in &tickets[..4] {
            send_commit(&mut fence, earlier_ticket, &request).unwrap_err();
        }
        assert_eq!(send_commit(&mut fence, &tickets[4], &request), Ok(vec![1, 3]));
    }

    #[test]
    fn next_commit_of_a_starved_load_is_refused_only_for_an_overlap() {
        let mut fence = LoadFence::default();
        let ticket = starve_commit(&mut fence, &create_upserts("slow", &["a"])).pop().unwrap();
        run_load(&mut fence, &create_upserts("short", &["b"]));
        assert_eq!(send_commit(&mut fence, &ticket, &create_upserts("second", &["c"])), Ok(vec![]));
        let request = create_upserts("third", &["b"]);
        let mut renewed_ticket = String::new();
        for _ in 0..=MAX_REFUSAL_COUNT {
            renewed_ticket = send_commit(&mut fence, &ticket, &request).unwrap_err();
        }
        run_load(&mut fence, &create_upserts("short", &["c"]));
        assert_eq!(send_commit(&mut fence, &renewed_ticket, &request), Ok(vec![]));
    }

    #[test]
    fn overlap_with_a_deletion_is_refused() {
        let deletion = |id| {
            let filter = json!({"$and": [{"$id": {"$in": [id]}}, {"year": 1}]});
            create_request("deletion", json!([{"op": "delete_where", "filter": filter}]))
        };
        let any_deletion =
            create_request("any", json!([{"op": "delete_where", "filter": {"year": 1}}]));
        let upsert = create_upserts("upsert", &["b"]);
        for (request, later_request, is_admitted) in [
            (&upsert, &deletion("b"), false),
            (&upsert, &deletion("c"), true),
            (&upsert, &any_deletion, false),
            (&deletion("b"), &deletion("b"), false),
            (&deletion("c"), &upsert, true),
            (&any_deletion, &upsert, false),
        ] {
            let mut fence = LoadFence::default();
            let ticket = starve_commit(&mut fence, request).pop().unwrap();
            run_load(&mut fence, later_request);
            assert_eq!(send_commit(&mut fence, &ticket, request).ok(), is_admitted.then(Vec::new));
        }
    }

    #[test]
    fn barrier_refuses_a_starved_commit_unless_it_is_known_not_to_match() {
        let upsert = json!({"op": "upsert", "id": "b", "fields": {"metadata": {"year": 1}}});
        let request = create_request("slow", json!([upsert]));
        for (condition, is_evaluated, is_admitted) in [
            (json!({"metadata.year": 2}), true, true),
            (json!({"metadata.year": 2}), false, false),
            (json!({"metadata.year": 1}), true, false),
            (json!({"metadata.year": {"$ne": 2}}), true, false),
            (json!({"$id": "b"}), true, false),
            (json!({"$id": "c"}), true, true),
            (json!({"$id": {"$gt": "b"}}), true, true),
            (json!({"$id": {"$nin": ["c"]}}), true, false),
            (json!({"metadata.year": {"$ne": 1}}), true, true),
            (json!({"metadata.year": {"$exists": false}}), true, true),
            (json!({"metadata.tags": {"$elemMatch": {"name": "x"}}}), true, true),
            (json!({"$or": [{"metadata.year": 2}, {"metadata.year": 3}]}), true, true),
            (json!({"$or": [{"metadata.year": 2}, {"metadata.year": 1}]}), true, false),
            (json!({"$or": [{"metadata.year": 2}, {"$version": 1}]}), true, false),
            (json!({"$not": {"text": {"$match": "word"}}}), true, false),
            (json!({"metadata.year": "x".repeat(256 << 10)}), true, false),
        ] {
            let fence = Mutex::new(LoadFence::default());
            let ticket = starve_commit(&mut fence.lock(), &request).pop().unwrap();
            let filter = json!({"$and": [{"$id": {"$in": []}}, condition]});
            let barrier = json!([{"op": "delete_where", "filter": filter}]);
            run_load(&mut fence.lock(), &create_request("barrier", barrier));
            let mut check = BarrierCheck::default();
            if is_evaluated {
                check
                    .evaluate_barriers(&fence, &request, &TenantSchema::default())
                    .now_or_never()
                    .unwrap();
            }
            let result =
                fence.lock().check_ticket(&ticket, &request, &check, EPOCH, Duration::ZERO);
            assert_eq!(result.is_ok(), is_admitted, "{condition}");
        }
    }

    #[test]
    fn forgotten_writes_refuse_earlier_tickets() {
        let (mut fence, request) = (LoadFence::default(), create_upserts("slow", &["0"]));
        let ticket = starve_commit(&mut fence, &request).pop().unwrap();
        let operations = (0..=100_000).map(|id| json!({"op": "upsert", "id": id.to_string()}));
        run_load(&mut fence, &create_request("large", operations.collect()));
        let renewed_ticket = send_commit(&mut fence, &ticket, &request).unwrap_err();
        run_load(&mut fence, &create_upserts("short", &["a"]));
        assert_eq!(send_commit(&mut fence, &renewed_ticket, &request), Ok(vec![]));
    }
}
