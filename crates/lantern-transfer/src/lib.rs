//! Import from JSONL, CSV and Parquet files, and export of a whole tenant.

#![allow(clippy::disallowed_methods)]

mod arguments;
mod batch;
mod commit_window;
mod declarations;
mod export;
mod export_file;
mod export_parquet;
mod file_type;
mod import;
mod overload;
mod overwrites;
mod parquet_layout;
mod repetition;
mod resumption;
mod source;
mod state_file;
mod stored_records;

pub use arguments::ImportArguments;
pub use export_file::{ExportArguments, export_tenant};
pub use import::import_file;
