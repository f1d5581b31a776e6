//! Conditional writes with three outcomes, retries, hedging and priorities.
//!
//! A [`Backend`] makes exactly one attempt of an object-storage request. A [`Bucket`] wraps it with
//! everything that needs a policy: timeouts, retries, hedges, priorities, and the resolution of a
//! conditional write whose response was lost.
//!
//! The crate assumes only this of the store: a PUT is atomic, its condition is evaluated
//! atomically with it, and GET and HEAD see every completed write. Listings may lag, and a write
//! that failed or was abandoned may still take effect at any later time.

mod azure;
mod backend;
mod bucket;
mod capacity;
mod clock;
mod conditional;
mod congestion;
mod copy;
mod error;
mod listing;
mod listing_probe;
mod monitor;
mod overdue;
mod permit;
mod priority;
mod progress;
mod queued_attempt;
mod remote;
mod request_limit;
mod resend;
mod retry;
mod s3;
mod scheduler;
pub mod simulated;
mod takeover_reads;
mod transfer_check;
mod unreadable;

pub use azure::{AZURE_SCHEME, AzureBackend, AzureOptions};
pub use backend::{
    Backend, Condition, Etag, ListPage, ListRequest, MAX_KEYS_PER_REQUEST, Object, ObjectMetadata,
    Payload, RequestKind,
};
pub use bucket::{Bucket, BucketOptions};
pub use clock::StoreClock;
pub use conditional::{CasOutcome, CreateOutcome, STREAM_PREFIX};
pub use error::{BackendError, BucketError, ErrorKind};
pub use monitor::{BucketHealth, BucketMetrics, RequestCounts};
pub use overdue::AttemptMonitor;
pub use permit::Permit;
pub use priority::{Priority, SCAN_CONCURRENCY};
pub use progress::TransferProgress;
pub use remote::settings::{ConfigurationError, IDENTITY_ENDPOINT_VARIABLE, read_store_variables};
pub use s3::{S3Backend, S3Credentials, S3Options};
pub use scheduler::BucketUsage;
pub use simulated::{Connectivity, FaultProfile, MemoryBucket};
pub use transfer_check::{MAX_TEST_BYTES, PendingTransfer};
