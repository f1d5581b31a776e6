//! The calls under `/v1/tenants/{tenant}`.

mod history;
mod load_commits;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use lantern_api::{
    COPY_TARGET_KEY, CommitRequest, CommitResponse, CompactRequest, CompactResponse, DeletedPin,
    Operation, PinRequest, PinnedSnapshot, Position, PositionResponse, QueryRequest, QueryResponse,
    RequestStatus, ResolveRequest, SNAPSHOT_PIN_PREFIX, Schema, SettingsUpdate, SnapshotList,
    TenantDescription, TenantGeneration, TenantIncarnation, TenantName, TenantSettings,
    TenantUsage,
};
use parking_lot::Mutex;
use reqwest::Method;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Client, Error, PinSelector, QueryPages, changes::CallKind, client::Call, generate_request_id,
    session::TenantSession,
};

/// A query's own `timeout_ms` must expire before the call does, so that the error names it.
pub(crate) const QUERY_TIMEOUT_MARGIN: Duration = Duration::from_secs(1);

/// The handle of one tenant. All handles of a [`Client`] for one name share a position.
#[derive(Clone)]
pub struct TenantClient {
    client: Client,
    name: TenantName,
    session: Arc<Mutex<TenantSession>>,
    commit_generation: Option<TenantGeneration>,
    /// The latest ticket of the load that this handle and its clones belong to.
    load_ticket: Arc<Mutex<Option<String>>>,
}

impl TenantClient {
    pub(crate) fn new(
        client: Client,
        name: TenantName,
        session: Arc<Mutex<TenantSession>>,
    ) -> Self {
        Self { client, name, session, commit_generation: None, load_ticket: Arc::default() }
    }

    /// Returns the tenant's vector fields, and passes its present generation to
    /// [`Self::set_commit_generation`], so that no commit stores a base64 vector as text.
    pub async fn require_vector_fields(&mut self) -> Result<Vec<String>, Error> {
        let TenantIncarnation {
            incarnation,
            vector_fields,
            vector_fields_generation: drop_generation,
            load_ticket,
        } = self.send(Method::GET, &["incarnation"]).await?;
        self.load_ticket = Arc::new(load_ticket.into());
        self.set_commit_generation(TenantGeneration { incarnation, drop_generation });
        Ok(vector_fields)
    }

    /// Makes commits through this handle fail if data was removed after `generation`: with
    /// `schema_conflict` after a field drop or a restore, and with `tenant_not_found` after a deletion.
    pub fn set_commit_generation(&mut self, generation: TenantGeneration) {
        self.commit_generation = Some(generation);
    }

    /// Returns the argument of [`Self::set_commit_generation`].
    pub fn get_commit_generation(&self) -> Option<TenantGeneration> {
        self.commit_generation
    }

    /// Returns the [`CommitRequest::load_ticket`] that [`Self::require_vector_fields`] has looked up,
    /// or its latest renewal.
    pub fn get_load_ticket(&self) -> Option<String> {
        self.load_ticket.lock().clone()
    }

    /// Returns the base URLs of this handle's client.
    pub fn list_urls(&self) -> Vec<String> {
        self.client.list_urls()
    }

    /// Returns the time for a call and its retries.
    pub fn get_timeout(&self) -> Duration {
        self.client.get_options().timeout
    }

    /// Returns the tenant's name.
    pub fn get_name(&self) -> &TenantName {
        &self.name
    }

    /// Returns the highest position that this client has seen.
    pub fn get_position(&self) -> Position {
        self.session.lock().position
    }

    /// Makes later queries read at `position` or later, for example another client's commit.
    pub fn observe_position(&self, position: Position) {
        let mut session = self.session.lock();
        session.position = session.position.max(position);
    }

    /// Creates the tenant, or adds the fields of `schema` to it.
    pub async fn put_schema(&self, schema: &Schema) -> Result<TenantDescription, Error> {
        let call = Call { body: encode_body(schema), ..self.create_call(Method::PUT, &[]) };
        let description: TenantDescription = self.client.send(call).await?;
        self.observe_position(description.position);
        Ok(description)
    }

    /// Returns the tenant's schema, position, epoch, owner and row count.
    pub async fn describe(&self) -> Result<TenantDescription, Error> {
        let description: TenantDescription = self.send(Method::GET, &[]).await?;
        self.observe_position(description.position);
        Ok(description)
    }

    /// Deletes the tenant, and after its retention all of its data.
    pub async fn delete(&self) -> Result<Position, Error> {
        self.send_for_position(self.create_call(Method::DELETE, &[])).await
    }

    /// Drops a field and its values.
    pub async fn drop_field(&self, field_name: &str) -> Result<Position, Error> {
        check_path_segment("field_name", field_name)?;
        self.send_for_position(self.create_call(Method::DELETE, &["fields", field_name])).await
    }

    /// Returns the tenant's settings.
    pub async fn get_settings(&self) -> Result<TenantSettings, Error> {
        self.send(Method::GET, &["settings"]).await
    }

    /// Changes the settings that `update` names. Quotas need `admin` on all tenants.
    pub async fn put_settings(&self, update: &SettingsUpdate) -> Result<TenantSettings, Error> {
        let call =
            Call { body: encode_body(update), ..self.create_call(Method::PUT, &["settings"]) };
        self.client.send(call).await
    }

    /// Returns the tenant's size, and its commits and queries so far.
    pub async fn get_usage(&self) -> Result<TenantUsage, Error> {
        self.send(Method::GET, &["usage"]).await
    }

    /// Commits `request`. After an `unknown` error, send it again or call [`Self::resolve`].
    pub async fn commit(&self, request: &CommitRequest) -> Result<CommitResponse, Error> {
        // A filter or a load ticket can make a commit take seconds, for which its whole batch would wait.
        let has_filter = request.operations.iter().any(|operation| {
            matches!(operation, Operation::PatchWhere(_) | Operation::DeleteWhere(_))
        });
        let may_share_batch = !has_filter && request.load_ticket.is_none();
        self.send_commit(&request.request_id, encode_body(request), may_share_batch).await
    }

    /// Commits a request that is already encoded as JSON. It never shares a batch with other commits.
    pub async fn commit_json(&self, body: Bytes) -> Result<CommitResponse, Error> {
        #[derive(Default, Deserialize)]
        struct CommitHeader {
            request_id: String,
        }
        // The server reports what is wrong with an invalid body.
        let header: CommitHeader = serde_json::from_slice(&body).unwrap_or_default();
        self.send_commit(&header.request_id, body, false).await
    }

    async fn send_commit(
        &self,
        request_id: &str,
        body: Bytes,
        may_share_batch: bool,
    ) -> Result<CommitResponse, Error> {
        let mut call = self.create_request_call("commit", request_id, body.clone());
        call.batch_tenant = may_share_batch.then_some(&self.name);
        let response: CommitResponse =
            (self.client.send(call).await).map_err(|error| error.name_failed_operation(&body))?;
        self.observe_position(response.position);
        Ok(response)
    }

    /// Settles `request_id`: unless it has committed, it is aborted and can never commit.
    pub async fn resolve(&self, request_id: &str) -> Result<RequestStatus, Error> {
        let body = encode_body(&ResolveRequest { request_id: request_id.to_owned() });
        let mut tenant = self.find_request_tenant(request_id);
        let mut result = tenant.send_request("resolve", request_id, body.clone()).await;
        if let Some(target) = self.find_copy_target(&result) {
            result = target.send_request("resolve", request_id, body).await;
            tenant = target;
        }
        Ok(tenant.observe_status(result?))
    }

    /// Looks up `request_id` without settling it.
    pub async fn get_request_status(&self, request_id: &str) -> Result<RequestStatus, Error> {
        check_path_segment("request_id", request_id)?;
        let result = self.find_request_tenant(request_id).look_up_request(request_id).await;
        match self.find_copy_target(&result) {
            Some(target) => target.look_up_request(request_id).await,
            None => result,
        }
    }

    async fn look_up_request(&self, request_id: &str) -> Result<RequestStatus, Error> {
        let mut call = self.create_call(Method::GET, &["requests", request_id]);
        call.conditions.incarnation =
            (self.session.lock().pending_requests.get(request_id).copied())
                .or(self.commit_generation.map(|generation| generation.incarnation));
        Ok(self.observe_status(self.client.send(call).await?))
    }

    /// Returns the target that `result` names, if this tenant was asked for the outcome of its copy.
    fn find_copy_target(&self, result: &Result<RequestStatus, Error>) -> Option<Self> {
        let Err(Error::Api(error)) = result else { return None };
        let name = TenantName::new(error.details.get(COPY_TARGET_KEY)?.as_str()?).ok()?;
        Some(self.client.get_tenant(name))
    }

    /// Returns the tenant that records `request_id`, which for a copy is its target.
    fn find_request_tenant(&self, request_id: &str) -> Self {
        let target = self.session.lock().copy_targets.get(request_id).cloned();
        let is_pending = self.session.lock().pending_requests.contains_key(request_id);
        match target {
            Some(target) if !is_pending => self.client.get_tenant(target),
            _ => self.clone(),
        }
    }

    /// Runs `request` at this client's position or later, unless it has `at_position` or `at_time`.
    pub async fn query(&self, mut request: QueryRequest) -> Result<QueryResponse, Error> {
        if !request.has_fixed_position() {
            request.min_position = request.min_position.max(Some(self.get_position()));
        }
        self.query_unchanged(&request).await
    }

    /// Runs `request` as it is. Without `min_position`, the read is linearizable whatever the
    /// nodes' clocks do, and costs a bucket round trip.
    pub async fn query_unchanged(&self, request: &QueryRequest) -> Result<QueryResponse, Error> {
        let mut call = self.create_call(Method::POST, &["query"]);
        call.body = encode_query(request)?;
        call.timeout = call.timeout.max(request.get_timeout() + QUERY_TIMEOUT_MARGIN);
        call.kind = CallKind::Query;
        let response: QueryResponse = self.client.send(call).await?;
        self.observe_position(response.position);
        Ok(response)
    }

    /// Returns the pages of `request`, which must hold one `scan` or `edges` query.
    pub fn query_pages(&self, request: QueryRequest) -> QueryPages {
        QueryPages::new(self.clone(), request)
    }

    /// Writes the memtable to the bucket as a run.
    pub async fn checkpoint(&self) -> Result<Position, Error> {
        self.send_for_position(self.create_maintenance_call("checkpoint")).await
    }

    /// Merges all runs, which removes deleted and overwritten data once all of `retained_by` have
    /// ended.
    pub async fn compact(&self) -> Result<CompactResponse, Error> {
        self.send_compaction(false, CallKind::Maintenance).await
    }

    async fn send_compaction(
        &self,
        purge: bool,
        kind: CallKind<'_>,
    ) -> Result<CompactResponse, Error> {
        let body = encode_body(&CompactRequest { purge, request_id: Some(generate_request_id()) });
        let call = Call { body, kind, ..self.create_maintenance_call("compact") };
        let response: CompactResponse = self.client.send(call).await?;
        self.observe_position(response.position);
        Ok(response)
    }

    /// Loads the tenant into its owner's cache.
    pub async fn warm(&self) -> Result<Position, Error> {
        self.send_for_position(self.create_maintenance_call("warm")).await
    }

    /// Pins the present state for `at_position` reads. No other holder may use `pin_id`;
    /// [`Self::create_single_use_pin`] chooses a new one.
    pub async fn create_pin(
        &self,
        pin_id: &str,
        ttl_seconds: u64,
    ) -> Result<PinnedSnapshot, Error> {
        check_path_segment("pin_id", pin_id)?;
        self.client.send(self.create_pin_call(&["pins", pin_id], ttl_seconds)).await
    }

    /// Like [`Self::create_pin`], with a new id that starts with `prefix`. Returns that id too.
    pub async fn create_single_use_pin(
        &self,
        prefix: &str,
        ttl_seconds: u64,
    ) -> Result<(String, PinnedSnapshot), Error> {
        let mut call =
            Call { new_pin_prefix: Some(prefix), ..self.create_pin_call(&["pins"], ttl_seconds) };
        let pin = self.client.send_borrowed_call(&mut call).await?;
        Ok((call.format_new_pin_id().expect("a change has an idempotency key"), pin))
    }

    fn create_pin_call<'a>(&'a self, path_segments: &[&'a str], ttl_seconds: u64) -> Call<'a> {
        let mut call = self.create_call(Method::PUT, path_segments);
        call.body = encode_body(&PinRequest { ttl_seconds });
        call.timeout = self.client.get_options().maintenance_timeout;
        call
    }

    /// Makes a pin last at least `ttl_seconds` from now. Fails with `snapshot_expired` if it is gone.
    pub async fn renew_pin(&self, pin_id: &str, ttl_seconds: u64) -> Result<PinnedSnapshot, Error> {
        check_path_segment("pin_id", pin_id)?;
        let call = self.create_call(Method::POST, &["pins", pin_id, "renew"]);
        let body = encode_body(&PinRequest { ttl_seconds });
        self.client.send(Call { body, ..call }).await
    }

    /// Removes a pin, if it exists.
    pub async fn delete_pin(&self, pin_id: &str) -> Result<(), Error> {
        check_path_segment("pin_id", pin_id)?;
        self.send::<DeletedPin>(Method::DELETE, &["pins", pin_id]).await?;
        self.session.lock().remove_snapshot_pin(pin_id);
        Ok(())
    }

    /// Like [`Self::create_pin`] with a new id. Pass the result to [`Self::unpin_snapshot`].
    pub async fn pin_snapshot(&self, ttl_seconds: u64) -> Result<PinnedSnapshot, Error> {
        let (pin_id, pin) = self.create_single_use_pin(SNAPSHOT_PIN_PREFIX, ttl_seconds).await?;
        self.session.lock().add_snapshot_pin(pin.position, pin_id);
        Ok(pin)
    }

    /// Lists the pinned snapshots.
    pub async fn list_snapshots(&self) -> Result<Vec<PinnedSnapshot>, Error> {
        Ok(self.send::<SnapshotList>(Method::GET, &["snapshots"]).await?.snapshots)
    }

    /// Removes the pin that `pin` selects. Only an id tells apart two pins at one position.
    pub async fn unpin_snapshot<'a>(&self, pin: impl Into<PinSelector<'a>>) -> Result<(), Error> {
        let pin_id = match pin.into() {
            PinSelector::Id(pin_id) => Some(pin_id.to_owned()),
            PinSelector::Position(position) => self.session.lock().find_snapshot_pin(position)?,
        };
        match pin_id {
            Some(pin_id) => self.delete_pin(&pin_id).await,
            None => Ok(()),
        }
    }

    fn create_maintenance_call<'a>(&'a self, route: &'a str) -> Call<'a> {
        let timeout = self.client.get_options().maintenance_timeout;
        let call = self.create_call(Method::POST, &[route]);
        Call { timeout, kind: CallKind::Maintenance, ..call }
    }

    fn observe_status(&self, status: RequestStatus) -> RequestStatus {
        if let RequestStatus::Committed { position } = status {
            self.observe_position(position);
        }
        status
    }

    fn create_call<'a>(&'a self, method: Method, path_segments: &[&'a str]) -> Call<'a> {
        let path_segments = [&["v1", "tenants", self.name.as_str()], path_segments].concat();
        let call = self.client.create_call(method, path_segments);
        Call { session: Some(&self.session), ..call }
    }

    async fn send<T: DeserializeOwned>(
        &self,
        method: Method,
        path_segments: &[&str],
    ) -> Result<T, Error> {
        self.client.send(self.create_call(method, path_segments)).await
    }

    async fn send_request<T: DeserializeOwned>(
        &self,
        route: &str,
        request_id: &str,
        body: Bytes,
    ) -> Result<T, Error> {
        self.client.send(self.create_request_call(route, request_id, body)).await
    }

    fn create_request_call<'a>(
        &'a self,
        route: &'a str,
        request_id: &'a str,
        body: Bytes,
    ) -> Call<'a> {
        let kind = CallKind::Request(request_id);
        let mut call = Call { body, kind, ..self.create_call(Method::POST, &[route]) };
        call.conditions = self.commit_generation.map(Into::into).unwrap_or_default();
        call
    }

    async fn send_for_position(&self, call: Call<'_>) -> Result<Position, Error> {
        let PositionResponse { position } = self.client.send(call).await?;
        self.observe_position(position);
        Ok(position)
    }
}

/// URL normalization removes these segments, which would address another route.
fn check_path_segment(parameter_name: &str, value: &str) -> Result<(), Error> {
    if matches!(value, "" | "." | "..") {
        return Err(Error::Configuration(format!("{parameter_name} {value:?} cannot be in a URL")));
    }
    Ok(())
}

pub(crate) fn encode_body(request: &impl Serialize) -> Bytes {
    serde_json::to_vec(request).expect("request types have only string keys").into()
}

/// Fails if an option of a query is NaN or infinite.
pub(crate) fn encode_query(request: &impl Serialize) -> Result<Bytes, Error> {
    let body = serde_json::to_vec(request);
    Ok(body.map_err(|error| Error::Configuration(error.to_string()))?.into())
}
