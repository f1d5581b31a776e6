//! A naive in-memory tenant that answers the whole API by brute force: the oracle of the
//! property tests. It copies its state on every commit and indexes nothing. The only code that it
//! shares with the engine is the request types and the text analyzer.

mod aggregate;
mod compare;
mod declarations;
mod field_updates;
mod graph;
mod multi_tenant;
mod nested_filters;
mod patterns;
mod query;
mod search;
mod search_options;
mod state;
mod timestamp;
mod values;

use std::collections::BTreeMap;

use lantern_api::*;

pub use compare::compare_responses;
pub use multi_tenant::search_tenants;
use query::View;
use state::State;

/// The model has a single writer for ever.
const EPOCH: Epoch = Epoch(1);

#[derive(Clone, Debug)]
struct LoggedRequest {
    /// `None` if `resolve` aborted the id.
    request: Option<CommitRequest>,
    outcome: Result<CommitResponse, ApiError>,
}

#[derive(Clone, Debug)]
pub struct ReferenceTenant {
    position: Position,
    /// The state after each position that changed it. Never empty.
    states: BTreeMap<Position, State>,
    requests: BTreeMap<String, LoggedRequest>,
}

impl ReferenceTenant {
    /// Creates an empty tenant whose next record gets the position after `position`.
    pub fn new(schema: Schema, position: Position) -> Self {
        let state = State { schema, ..State::default() };
        Self { position, states: [(Position(0), state)].into(), requests: BTreeMap::new() }
    }

    pub fn get_position(&self) -> Position {
        self.position
    }

    /// Makes the next record follow `position`, for an engine that logged other records.
    pub fn set_position(&mut self, position: Position) {
        self.position = position;
    }

    pub fn get_schema(&self) -> &Schema {
        &self.get_state(self.position).1.schema
    }

    /// The declarations that await [`Self::activate_fields`].
    pub fn get_pending_schema(&self) -> &Schema {
        &self.get_state(self.position).1.pending_schema
    }

    pub fn get_row_count(&self) -> u64 {
        self.get_state(self.position).1.rows.len() as u64
    }

    /// The state at `position`, and the position of the last change up to it.
    fn get_state(&self, position: Position) -> (&Position, &State) {
        self.states.range(..=position).next_back().expect("position 0 has a state")
    }

    fn append_state(&mut self, state: State) {
        self.position = self.position.next();
        self.states.insert(self.position, state);
    }

    /// Runs a transaction. A failure takes a position too, and is replayed like a success.
    pub fn commit(&mut self, request: &CommitRequest) -> Result<CommitResponse, ApiError> {
        request.validate()?;
        if let Some(first) = self.requests.get(&request.request_id) {
            if first.request.as_ref().is_some_and(|first| first != request) {
                return Err(ApiError::new(ErrorCode::RequestIdReused, "the content differs"));
            }
            return first.outcome.clone().map(|first| CommitResponse { replayed: true, ..first });
        }
        let position = self.position.next();
        let (&changed_at, state) = self.get_state(self.position);
        let mut state = state.clone();
        let outcome = match state.execute_transaction(request, changed_at, position) {
            Ok(affected) => {
                // Only `_where` operations that matched nothing leave the data unchanged.
                let unmatched_count = affected.iter().filter(|count| **count == 0).count();
                if unmatched_count < request.operations.len() {
                    self.append_state(state);
                }
                self.position = position;
                Ok(CommitResponse { position, epoch: EPOCH, replayed: false, affected })
            }
            Err(error) => {
                self.position = position;
                Err(error.with_outcome(Outcome::Aborted))
            }
        };
        let logged = LoggedRequest { request: Some(request.clone()), outcome: outcome.clone() };
        self.requests.insert(request.request_id.clone(), logged);
        outcome
    }

    pub fn get_request(&self, request_id: &str) -> RequestStatus {
        match self.requests.get(request_id).map(|logged| &logged.outcome) {
            Some(Ok(response)) => RequestStatus::Committed { position: response.position },
            Some(Err(_)) => RequestStatus::Aborted,
            None => RequestStatus::NotSeen,
        }
    }

    pub fn resolve(&mut self, request_id: &str) -> RequestStatus {
        if !self.requests.contains_key(request_id) {
            let outcome = Err(ApiError::new(ErrorCode::RequestAborted, "resolve aborted the id"));
            self.requests.insert(request_id.to_owned(), LoggedRequest { request: None, outcome });
            self.position = self.position.next();
        }
        self.get_request(request_id)
    }

    /// Declares fields. Those that rows use stay pending.
    pub fn update_schema(&mut self, additions: &Schema) -> Result<(), ApiError> {
        additions.validate()?;
        let mut state = self.get_state(self.position).1.clone();
        state.declare_fields(additions)?;
        self.append_changed_state(state);
        Ok(())
    }

    /// Finishes indexing in place: activates each pending field whose values are all valid.
    pub fn activate_fields(&mut self) {
        let mut state = self.get_state(self.position).1.clone();
        state.activate_valid_fields();
        self.append_changed_state(state);
    }

    fn append_changed_state(&mut self, state: State) {
        if state != *self.get_state(self.position).1 {
            self.append_state(state);
        }
    }

    /// Removes a field's declaration and values. Row versions stay.
    pub fn drop_field(&mut self, name: &str) -> Position {
        let mut state = self.get_state(self.position).1.clone();
        state.drop_field(name);
        self.append_state(state);
        self.position
    }

    /// Makes the state at `position` the present one. Request ids keep their outcomes.
    pub fn restore_position(&mut self, position: Position) -> Position {
        self.append_state(self.get_state(position).1.clone());
        self.position
    }

    /// Runs the queries. Every past position counts as pinned, and cursors are the model's own.
    pub fn query(&self, request: &QueryRequest) -> Result<QueryResponse, ApiError> {
        request.validate()?;
        let cursor = request.queries.iter().find_map(Query::get_cursor);
        let cursor_position = cursor.map(query::parse_cursor).transpose()?.map(|cursor| cursor.0);
        let position = cursor_position.or(request.at_position).unwrap_or(self.position);
        if position.max(request.min_position.unwrap_or_default()) > self.position {
            return Err(ApiError::new(ErrorCode::PositionNotReached, "the position is ahead"));
        }
        let results = View::execute_request(self.get_state(position).1, request, position)?;
        Ok(QueryResponse { position, results, stale: false, explain: None })
    }
}
