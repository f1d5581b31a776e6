//! Ties all attempts of a change to one incarnation of its tenant, so that it takes effect at most
//! once.

use lantern_api::{ErrorCode, MIN_PROXY_TIMEOUT, Outcome, TenantGeneration, TenantIncarnation};
use reqwest::Method;
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use crate::{Client, Error, client::Call};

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
}

impl Client {
    /// Looks up the conditions that `call` needs, and sends it until it has a final reply.
    pub(crate) async fn send<T: DeserializeOwned>(&self, mut call: Call<'_>) -> Result<T, Error> {
        let deadline = Instant::now() + call.timeout;
        match (call.kind, call.session) {
            (CallKind::Request(request_id), Some(session)) => {
                let pending = session.lock().pending_requests.get(request_id).copied();
                let known_incarnation = pending.or(session.lock().incarnation);
                let incarnation = match known_incarnation {
                    Some(incarnation) => incarnation,
                    None => {
                        let TenantIncarnation { incarnation } =
                            self.send_lookup(&call, "incarnation", deadline).await?;
                        *session.lock().incarnation.insert(incarnation)
                    }
                };
                call.has_unknown_attempt = pending.is_some();
                call.conditions.incarnation = Some(incarnation);
                let result = self.send_attempts(&mut call, deadline).await;
                if result.as_ref().is_err_and(|error| error.get_outcome() == Outcome::Unknown) {
                    call.record_pending_request();
                } else {
                    session.lock().pending_requests.remove(request_id);
                }
                result
            }
            (CallKind::Change, Some(session)) => {
                let creates_tenant = match call.path_segments[3..] {
                    [] => call.method == Method::PUT,
                    [route] => ["restore", "copy"].contains(&route),
                    _ => false,
                };
                let is_purge = call.parameters.iter().any(|(name, _)| *name == "purge");
                let generation: TenantGeneration =
                    match self.send_lookup(&call, "generation", deadline).await {
                        Err(Error::Api(error)) if creates_tenant => {
                            error.find_next_generation().ok_or(error)?
                        }
                        Err(Error::Api(error)) if is_purge => {
                            error.find_retained_generation().ok_or(error)?
                        }
                        result => result?,
                    };
                session.lock().incarnation = Some(generation.incarnation);
                call.conditions = generation.into();
                self.send_attempts(&mut call, deadline).await
            }
            _ => self.send_attempts(&mut call, deadline).await,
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
        self.send_attempts(&mut lookup, deadline).await
    }
}

impl Call<'_> {
    /// Precedes each attempt, because the caller may drop the future during it.
    pub(crate) fn record_pending_request(&self) {
        if let (CallKind::Request(request_id), Some(session), Some(incarnation)) =
            (self.kind, self.session, self.conditions.incarnation)
        {
            session.lock().add_pending_request(request_id, incarnation);
        }
    }

    /// Handles the reply that the incarnation has ended. The call moves on to the new one only if
    /// no copy of it, not even a proxy's, can have reached the old one.
    pub(crate) fn revise_error(&mut self, error: &mut Error, send_time: Instant) {
        let (Error::Api(error), Some(session)) = (error, self.session) else { return };
        match self.kind {
            CallKind::Change if error.code == ErrorCode::TenantNotFound => {
                error.outcome = Outcome::Unknown;
            }
            CallKind::Request(_) if error.details.contains_key("incarnation") => {
                let replacement = error.find_replacement_incarnation(send_time.elapsed());
                session.lock().incarnation = replacement;
                if replacement.is_some() && !self.has_unknown_attempt {
                    (self.conditions.incarnation, error.retryable) = (replacement, true);
                } else {
                    error.outcome = Outcome::Unknown;
                }
            }
            CallKind::Request(_) if error.code == ErrorCode::TenantNotFound => {
                session.lock().incarnation = None;
                if send_time.elapsed() > MIN_PROXY_TIMEOUT {
                    error.outcome = Outcome::Unknown;
                }
            }
            _ => {}
        }
    }
}
