//! The errors of the log, divided by what the caller does next.

use std::sync::Arc;

use lantern_api::{Epoch, NewerFormat, TenantName};
use lantern_bucket::BucketError;

use crate::{StreamId, format::DecodeError};

/// A failure of a log operation.
#[derive(Clone, Debug, thiserror::Error)]
pub enum LogError {
    /// This process no longer serves the epoch. From `append`, the record got no position; from
    /// `wait_confirmed`, the outcome is unknown.
    #[error("this node no longer serves epoch {epoch} of tenant {tenant}")]
    Deposed { tenant: TenantName, epoch: Epoch },
    /// Admission is closed for a release or a delete. The record got no position.
    #[error("epoch {epoch} of tenant {tenant} is closing")]
    Closing { tenant: TenantName, epoch: Epoch },
    /// The bucket is not keeping up. The record got no position.
    #[error("tenant {tenant} waits behind {unconfirmed_bytes} unconfirmed log bytes")]
    Overloaded { tenant: TenantName, unconfirmed_bytes: u64 },
    /// Another process changed the manifest first: read it again and route again.
    #[error("another node changed the manifest of tenant {tenant}")]
    Superseded { tenant: TenantName },
    /// The stream given to `open` or `create_tenant` is sealed or abandoned: create a new one.
    #[error("stream {stream} is sealed or abandoned")]
    StreamStopped { stream: StreamId },
    /// The caller broke a precondition of the method.
    #[error("invalid log operation on tenant {tenant}: {reason}")]
    InvalidArgument { tenant: TenantName, reason: String },
    /// A stored object is damaged or missing.
    #[error("object {key} is damaged: {reason}")]
    Corruption { key: String, reason: String },
    /// A stored object is intact, but a later release has written it. Nothing may pass over it.
    #[error("object {key}: {cause}")]
    NewerFormat { key: String, cause: NewerFormat },
    /// The bucket failed after all retries.
    #[error(transparent)]
    Bucket(Arc<BucketError>),
}

impl LogError {
    pub(crate) fn from_decode_error(key: impl Into<String>, error: DecodeError) -> Self {
        match error {
            DecodeError::NewerFormat(cause) => Self::NewerFormat { key: key.into(), cause },
            error => Self::new_corruption(key, error),
        }
    }

    pub fn new_corruption(key: impl Into<String>, reason: impl ToString) -> Self {
        Self::Corruption { key: key.into(), reason: reason.to_string() }
    }
}

impl From<BucketError> for LogError {
    fn from(error: BucketError) -> Self {
        Self::Bucket(Arc::new(error))
    }
}
