//! Import from JSONL, CSV and Parquet files, and export of a whole tenant.

#![allow(clippy::disallowed_methods)]

mod arguments;
mod batch;
mod export;
mod import;
mod resumption;
mod source;

pub use arguments::ImportArguments;
pub use export::{ExportArguments, export_tenant};
pub use import::import_file;
