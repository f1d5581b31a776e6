//! Why a part could not be read or built.

use lantern_api::{ApiError, ErrorCode, NewerFormat};
use lantern_bucket::BucketError;
use lantern_cache::CacheError;
use lantern_index::codec::DecodeError;

/// No variant ever stands for an empty result.
#[derive(Clone, Debug, thiserror::Error)]
pub enum RunError {
    /// Either a newer owner has collected the object, or the bucket has lost it. The caller tells
    /// them apart by checking that it still owns the tenant.
    #[error("object {key:?} does not exist in the bucket")]
    NotFound { key: String },
    #[error("object {key:?} is corrupt: {cause}")]
    Corrupt { key: String, cause: DecodeError },
    #[error("object {key:?}: {cause}")]
    NewerFormat { key: String, cause: NewerFormat },
    #[error("the run exceeds a limit of the format: {0}")]
    TooLarge(DecodeError),
    #[error(transparent)]
    Bucket(#[from] BucketError),
    /// The node's ledger has refused the memory for a read of the current request.
    #[error(transparent)]
    MemoryRefused(Box<ApiError>),
    /// A caller broke the contract of a function.
    #[error("invalid argument: {0}")]
    InvalidArgument(&'static str),
}

impl RunError {
    /// Reports invalid data in a part that has no object.
    pub fn from_memory_corruption(cause: DecodeError) -> Self {
        Self::Corrupt { key: "(memory)".to_owned(), cause }
    }
}

impl From<CacheError> for RunError {
    fn from(error: CacheError) -> Self {
        match error {
            CacheError::NotFound { key } => Self::NotFound { key },
            CacheError::Corrupt { key, .. } => {
                Self::Corrupt { key, cause: DecodeError("a block has the wrong size or checksum") }
            }
            CacheError::Bucket(error) => Self::Bucket(error),
        }
    }
}

/// A missing object becomes `corruption`; an owner should check its epoch before it reports that.
impl From<RunError> for ApiError {
    fn from(error: RunError) -> Self {
        let code = match error {
            RunError::NotFound { .. } | RunError::Corrupt { .. } => ErrorCode::Corruption,
            RunError::NewerFormat { .. } => ErrorCode::NewerFormat,
            RunError::MemoryRefused(error) => return *error,
            RunError::Bucket(_) => ErrorCode::Unavailable,
            RunError::TooLarge(_) | RunError::InvalidArgument(_) => ErrorCode::Internal,
        };
        Self::new(code, error.to_string())
    }
}
