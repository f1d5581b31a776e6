//! Client errors, which keep refused, aborted and unknown apart.

use lantern_api::{ApiError, ErrorCode, Outcome};
use serde_json::Value;

/// The failure of a call, after all of its retries.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The options or the arguments are invalid; nothing was sent.
    #[error("invalid client configuration: {0}")]
    Configuration(String),
    /// A node answered an attempt with an error. Its `outcome` covers every attempt of this call.
    #[error(transparent)]
    Api(#[from] ApiError),
    /// An attempt got no valid reply from `url`, and no later one did.
    #[error("no valid reply from {url}")]
    Transport {
        url: String,
        /// `refused` only if no attempt of this call can have written anything.
        outcome: Outcome,
        source: Box<dyn std::error::Error + Send + Sync>,
    },
}

impl Error {
    /// Returns what this error says about the commit that caused it.
    pub fn get_outcome(&self) -> Outcome {
        match self {
            Self::Configuration(_) => Outcome::Refused,
            Self::Api(error) => error.outcome,
            Self::Transport { outcome, .. } => *outcome,
        }
    }

    /// Returns the error code, if a node replied.
    pub fn get_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Api(error) => Some(error.code),
            _ => None,
        }
    }

    pub(crate) fn is_retryable(&self) -> bool {
        match self {
            Self::Configuration(_) => false,
            Self::Api(error) => error.retryable,
            Self::Transport { .. } => true,
        }
    }

    /// Adds the row or the edge to a message about `operations[index]` of the commit `body`.
    pub(crate) fn name_failed_operation(mut self, body: &[u8]) -> Self {
        if let Self::Api(error) = &mut self
            && let Some(description) = describe_operation(&error.message, body)
        {
            error.message += &format!(" ({description})");
        }
        self
    }

    /// A read writes nothing. Its `request_expired` reports on the commit that was looked up.
    pub(crate) fn mark_as_read(&mut self) {
        if self.get_code() != Some(ErrorCode::RequestExpired)
            && let Self::Api(ApiError { outcome, .. }) | Self::Transport { outcome, .. } = self
        {
            *outcome = Outcome::Refused;
        }
    }

    /// Accounts for an earlier attempt whose outcome is unknown: a refusal says nothing about it.
    pub fn merge_unknown_attempt(&mut self) {
        if let Self::Api(ApiError { outcome, .. }) | Self::Transport { outcome, .. } = self
            && *outcome == Outcome::Refused
        {
            *outcome = Outcome::Unknown;
        }
    }
}

fn describe_operation(message: &str, body: &[u8]) -> Option<String> {
    let index: usize = message.strip_prefix("operations[")?.split_once(']')?.0.parse().ok()?;
    let request: Value = lantern_api::parse_json(body).ok()?;
    match ["id", "source", "target"].map(|key| request["operations"][index].get(key)) {
        [Some(id), ..] => Some(format!("row {id}")),
        [_, Some(source), Some(target)] => Some(format!("edge from {source} to {target}")),
        _ => None,
    }
}
