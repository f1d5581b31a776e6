//! A lean HTTP/2 client for many nodes.

mod connection;
mod endpoint;
mod router;
mod workers;

pub use connection::{TransportError, create_delivery, create_tls_connector};
pub use endpoint::{Credentials, Endpoint, Request};
pub use router::{AttemptObserver, RetryPolicy, Route, Router};
pub use workers::{Workers, raise_thread_priority};
