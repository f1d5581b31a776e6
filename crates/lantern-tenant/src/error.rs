//! The error of a tenant operation, divided by what the node does next.

use lantern_api::{ApiError, ErrorCode, Gate, Outcome};
use lantern_log::{LogError, TenantLog};
use lantern_run::RunError;

pub(crate) type Result<T, E = TenantError> = std::result::Result<T, E>;

/// The failure of an operation on a tenant.
#[derive(Clone, Debug, thiserror::Error)]
pub enum TenantError {
    /// This process does not serve the tenant any more, and a commit got no position: route again.
    #[error("this node no longer owns the tenant")]
    NotOwner,
    /// The reply to the client.
    #[error(transparent)]
    Api(#[from] ApiError),
}

impl TenantError {
    /// Converts the failure of an operation that may already have taken effect.
    pub fn mark_outcome_unknown(self) -> ApiError {
        let error = match self {
            Self::Api(error) => error,
            error => ApiError::new(ErrorCode::Unavailable, error.to_string()),
        };
        error.with_outcome(Outcome::Unknown)
    }

    pub(crate) fn get_unreadable_data_error(&self) -> Option<&ApiError> {
        match self {
            Self::Api(error) if error.code.is_unreadable_data() => Some(error),
            _ => None,
        }
    }
}

impl From<RunError> for TenantError {
    fn from(error: RunError) -> Self {
        Self::Api(error.into())
    }
}

/// For a request that has no position; see [`report_unknown_outcome`] for one that has.
impl From<LogError> for TenantError {
    fn from(error: LogError) -> Self {
        let code = match error {
            LogError::Deposed { .. }
            | LogError::Closing { .. }
            | LogError::Superseded { .. }
            | LogError::StreamStopped { .. } => return Self::NotOwner,
            LogError::Overloaded { .. } => {
                return ApiError::overloaded(Gate::Log, error.to_string()).into();
            }
            LogError::Bucket(_) => ErrorCode::Unavailable,
            LogError::Corruption { .. } => ErrorCode::Corruption,
            LogError::NewerFormat { .. } => ErrorCode::NewerFormat,
            LogError::InvalidArgument { .. } => ErrorCode::Internal,
        };
        ApiError::new(code, error.to_string()).into()
    }
}

/// Reports a record that has a position but was not confirmed. The successor may have it.
pub(crate) fn report_unknown_outcome(cause: LogError) -> TenantError {
    let message = format!("the write was not confirmed and may still be saved: {cause}");
    ApiError::new(ErrorCode::Unavailable, message).with_outcome(Outcome::Unknown).into()
}

/// A missing object is corruption only if no successor can have collected it.
pub(crate) async fn verify_corruption<T>(log: &TenantLog, result: Result<T>) -> Result<T> {
    if result.as_ref().is_err_and(|error| error.get_unreadable_data_error().is_some()) {
        Box::pin(log.take_barrier()).await?;
    }
    result
}
