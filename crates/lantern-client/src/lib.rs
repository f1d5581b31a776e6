//! The Rust client of Lantern.
//!
//! A [`Client`] fails over between node URLs and retries with the same request id until its
//! timeout. It remembers the highest position that it has seen for each tenant and sends it as
//! `min_position`, so that reads need no bucket round trip and never go back in time.
//!
//! ```no_run
//! # async fn run() -> Result<(), lantern_client::Error> {
//! use lantern_client::{Client, ClientOptions, Transaction};
//! use serde_json::json;
//!
//! let client = Client::new(ClientOptions::new(["http://127.0.0.1:7700"]))?;
//! let tenant = client.get_tenant("notes".parse()?);
//! tenant.put_schema(&Default::default()).await?;
//! let fields = json!({"title": "Sealing a log"}).as_object().unwrap().clone();
//! let transaction = Transaction::new().upsert("a", fields).upsert_edge("a", "cites", "b");
//! println!("{}", tenant.commit(&transaction.into()).await?.position);
//! # Ok(()) }
//! ```

#![allow(clippy::disallowed_methods)]

mod changes;
mod client;
mod connections;
mod error;
mod hedging;
mod pages;
mod probes;
mod retry_budget;
mod session;
mod tenant;
mod transaction;

pub use client::{Client, ClientOptions};
pub use error::Error;
pub use lantern_api as api;
pub use pages::QueryPages;
pub use session::PinSelector;
pub use tenant::TenantClient;
pub use transaction::{Transaction, generate_request_id};
