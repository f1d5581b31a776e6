//! Ties all attempts of a change to one incarnation of its tenant, so that it takes effect at most
//! once.

use lantern_api::{
    Epoch, ErrorCode, GenerationLookup, Outcome, TenantGeneration, TenantIncarnation,
};
use parking_lot::Mutex;
use reqwest::Method;
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use crate::{Client, Error, client::Call, generate_request_id, session::TenantSession};

/// What keeps a second copy of a call from taking effect.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum CallKind<'a> {
    /// It writes nothing, so its outcome is never unknown.
    Read,
    /// A read that may use the owner's lease.
    Query,
    /// Repeating it changes no data.
    Maintenance,
    /// A commit or a resolve of this request id.
    Request(&'a str),
    /// Any other change. It names the generation that the tenant has when the call begins.
    Change,
    /// A restore or a copy: a change with a request id.
    Restore(&'a str),
}

impl Client {
    /// Looks up the conditions that `call` needs, and sends it until it has a final reply.
    pub(crate) async fn send<T: DeserializeOwned>(&self, mut call: Call<'_>) -> Result<T, Error> {
        self.send_borrowed_call(&mut call).await
    }

    /// Like [`Self::send`], but the caller can read the conditions of `call` afterwards.
    pub(crate) async fn send_borrowed_call<T: DeserializeOwned>(
        &self,
        call: &mut Call<'_>,
    ) -> Result<T, Error> {
        let deadline = Instant::now() + call.timeout;
        let Some(session) = call.session else {
            return self.send_attempts(call, deadline).await;
        };
        let request_id = call.find_request_id();
        match request_id.and_then(|id| session.lock().pending_requests.get(id).copied()) {
            None => self.look_up_conditions(call, session, deadline).await?,
            pending => (call.conditions.incarnation, call.has_unknown_attempt) = (pending, true),
        }
        if call.target.is_some() {
            call.conditions.source_incarnation = self.look_up_source(call, deadline).await?;
        }
        let result = self.send_attempts(call, deadline).await;
        if result.as_ref().is_err_and(|error| error.get_outcome() == Outcome::Unknown) {
            call.record_pending_request();
        } else if let Some(request_id) = request_id {
            session.lock().pending_requests.remove(request_id);
        } else if call.method == Method::DELETE && call.path_segments[3..].is_empty() {
            session.lock().incarnation = None;
        }
        result
    }

    async fn look_up_conditions(
        &self,
        call: &mut Call<'_>,
        session: &Mutex<TenantSession>,
        deadline: Instant,
    ) -> Result<(), Error> {
        match call.kind {
            CallKind::Read | CallKind::Query | CallKind::Maintenance => {}
            CallKind::Request(_) if call.has_fixed_generation() => {}
            CallKind::Request(_) => {
                call.conditions.incarnation = session.lock().incarnation;
                if call.conditions.incarnation.is_none() {
                    let TenantIncarnation { incarnation, .. } =
                        self.send_lookup(call, "incarnation", deadline).await?;
                    call.conditions.incarnation = Some(incarnation);
                    session.lock().incarnation = Some(incarnation);
                }
            }
            CallKind::Change | CallKind::Restore(_) => {
                let creates_tenant = match call.path_segments[3..] {
                    [] => call.method == Method::PUT,
                    [route] => ["restore", "copy"].contains(&route),
                    _ => false,
                };
                let is_purge = call.parameters.iter().any(|(name, _)| *name == "purge");
                let (generation, time_ms) =
                    match self.send_lookup(call, "generation", deadline).await {
                        Err(Error::Api(error)) if creates_tenant => {
                            (error.find_next_generation().ok_or(error)?, None)
                        }
                        Err(Error::Api(error)) if is_purge => {
                            (error.find_retained_generation().ok_or(error)?, None)
                        }
                        result => {
                            let GenerationLookup { incarnation, drop_generation, time_ms } =
                                result?;
                            (TenantGeneration { incarnation, drop_generation }, time_ms)
                        }
                    };
                session.lock().incarnation = Some(generation.incarnation);
                call.conditions = generation.into();
                call.conditions.idempotency_key =
                    Some(time_ms.map_or_else(generate_request_id, generate_uuid));
            }
        }
        Ok(())
    }

    /// Returns the incarnation that the copy `call` may read.
    async fn look_up_source(
        &self,
        call: &Call<'_>,
        deadline: Instant,
    ) -> Result<Option<Epoch>, Error> {
        let mut lookup = self
            .create_call(Method::GET, vec!["v1", "tenants", call.path_segments[2], "incarnation"]);
        let deadline = deadline.min(Instant::now() + lookup.timeout);
        match self.send_attempts::<TenantIncarnation>(&mut lookup, deadline).await {
            Ok(source) => Ok(Some(source.incarnation)),
            Err(mut error) => match error.get_code() {
                // The target can still answer a repeated copy, and an operator can copy a deleted tenant.
                Some(ErrorCode::TenantNotFound | ErrorCode::Corruption) => Ok(Some(Epoch(0))),
                // A node that requires `write` for the lookup also ignores the condition.
                Some(ErrorCode::Forbidden) => Ok(None),
                _ => {
                    if call.has_unknown_attempt {
                        error.merge_unknown_attempt();
                    }
                    Err(error)
                }
            },
        }
    }

    async fn send_lookup<T: DeserializeOwned>(
        &self,
        call: &Call<'_>,
        route: &str,
        deadline: Instant,
    ) -> Result<T, Error> {
        let path_segments =
            vec!["v1", "tenants", call.target.unwrap_or(call.path_segments[2]), route];
        let mut lookup =
            Call { session: call.session, ..self.create_call(Method::GET, path_segments) };
        let deadline = deadline.min(Instant::now() + lookup.timeout);
        self.send_attempts(&mut lookup, deadline).await
    }
}

/// Returns a new UUIDv7 with the Unix time `time_ms`.
fn generate_uuid(time_ms: u64) -> String {
    let time = std::time::Duration::from_millis(time_ms);
    let timestamp =
        uuid::Timestamp::from_unix(uuid::NoContext, time.as_secs(), time.subsec_nanos());
    uuid::Uuid::new_v7(timestamp).to_string()
}

impl<'a> Call<'a> {
    /// Returns the single-use id of the pin that this call creates. It ends with the idempotency
    /// key, which has the time of the lookup.
    pub(crate) fn format_new_pin_id(&self) -> Option<String> {
        Some(format!("{}{}", self.new_pin_prefix?, self.conditions.idempotency_key.as_ref()?))
    }

    fn find_request_id(&self) -> Option<&'a str> {
        match self.kind {
            CallKind::Request(request_id) | CallKind::Restore(request_id) => Some(request_id),
            _ => None,
        }
    }

    /// Returns whether a commit or a resolve belongs to the generation of its handle.
    fn has_fixed_generation(&self) -> bool {
        self.conditions.drop_generation.is_some()
    }

    /// Precedes each attempt, because the caller may drop the future during it.
    pub(crate) fn record_pending_request(&self) {
        if let (Some(request_id), Some(session), Some(incarnation)) =
            (self.find_request_id(), self.session, self.conditions.incarnation)
        {
            session.lock().add_pending_request(request_id, incarnation);
        }
    }

    /// Allows for a proxy that has sent the attempt to another node first. The call moves on to a
    /// new incarnation only if no such copy can have reached the old one.
    pub(crate) fn revise_error(&mut self, error: &mut Error, send_time: Instant) {
        let (Error::Api(error), Some(session)) = (error, self.session) else { return };
        // A node can give these refusals without checking for another copy. Another node may have
        // accepted the token: earlier, by another clock, or with another key file. A quota may admit
        // such a copy later.
        let may_follow_effect = error.outcome == Outcome::Refused
            && (error.retryable
                || error.details.contains_key("quota")
                || matches!(
                    error.code,
                    ErrorCode::Corruption | ErrorCode::NewerFormat | ErrorCode::Unauthenticated
                ));
        match self.kind {
            CallKind::Change | CallKind::Restore(_) | CallKind::Request(_) if may_follow_effect => {
                error.outcome = Outcome::Unknown;
            }
            // The lookup has passed, so a proxy's earlier copy of the attempt may have passed too.
            CallKind::Change | CallKind::Restore(_) if error.code == ErrorCode::TenantNotFound => {
                error.outcome = Outcome::Unknown;
            }
            CallKind::Request(_) if error.code == ErrorCode::TenantNotFound => {
                let replacement = error.find_replacement_incarnation();
                session.lock().incarnation = replacement;
                if self.has_unknown_attempt || !error.is_deleted_before(send_time.elapsed()) {
                    error.outcome = Outcome::Unknown;
                } else if replacement.is_some() && !self.has_fixed_generation() {
                    (self.conditions.incarnation, error.retryable) = (replacement, true);
                }
            }
            _ => {}
        }
    }
}
