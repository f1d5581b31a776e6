//! The request, response, filter and error types of Lantern's HTTP API.
//!
//! [`parse_request`] performs every check that does not depend on a tenant's state, so the rest of
//! the system can rely on a parsed request being within [`limits`].

#[macro_use]
mod tagged;

mod aggregate;
mod blind_write;
mod boost;
mod cluster;
mod commit;
mod commit_batch;
mod conditions;
mod error;
mod explain;
mod failure;
mod field_updates;
mod filter;
mod filter_encoding;
mod float16;
mod gate;
mod history;
mod identifiers;
mod json;
mod language;
pub mod limits;
mod multi_tenant;
mod origin;
mod pagerank;
mod parse;
mod query;
mod query_response;
mod query_validation;
mod request_text;
mod schema;
mod search_options;
mod settings;
mod stored_filter;
pub mod tagged_only;
mod tenant;
mod vector;
mod write_version;

pub use aggregate::*;
pub use blind_write::*;
pub use boost::*;
pub use cluster::*;
pub use commit::*;
pub use commit_batch::*;
pub use conditions::*;
pub use error::*;
pub use explain::*;
pub use failure::*;
pub use field_updates::*;
pub use filter::*;
pub use filter_encoding::JsonEvent;
pub use float16::*;
pub use gate::*;
pub use history::*;
pub use identifiers::*;
pub use json::*;
pub use language::*;
pub use multi_tenant::*;
pub use origin::*;
pub use pagerank::*;
pub use parse::*;
pub use query::*;
pub use query_response::*;
pub use request_text::*;
pub use schema::*;
pub use search_options::*;
pub use settings::*;
pub use tenant::*;
pub use vector::*;
pub use write_version::*;

/// The top-level fields of a row or an edge. Keys iterate in sorted order.
pub type Fields = serde_json::Map<String, serde_json::Value>;
