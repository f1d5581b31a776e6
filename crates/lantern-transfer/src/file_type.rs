//! The format and the compression that a file's extensions name.

use std::path::Path;

use anyhow::{Result, bail};
use clap::ValueEnum;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(crate) enum Format {
    /// One object on each line, a JSON array of objects, or the output of `lantern export`
    Jsonl,
    /// Separated by commas, semicolons, tabs or vertical bars
    #[value(alias = "tsv")]
    Csv,
    Parquet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Compression {
    Gzip,
    Zstd,
}

/// Returns the lowercase extension that names the format, and the compression that follows it.
pub(crate) fn split_extensions(path: &Path) -> (String, Option<Compression>) {
    let get_extension =
        |path: &Path| path.extension().unwrap_or_default().to_string_lossy().to_ascii_lowercase();
    let compression = match get_extension(path).as_str() {
        "gz" | "gzip" => Compression::Gzip,
        "zst" | "zstd" => Compression::Zstd,
        extension => return (extension.to_owned(), None),
    };
    (get_extension(&path.with_extension("")), Some(compression))
}

impl Format {
    /// Returns `None` for an unknown extension, and an error for a known but unsupported one.
    pub(crate) fn parse_extension(extension: &str) -> Result<Option<Self>> {
        Ok(match extension {
            "jsonl" | "ndjson" | "json" => Some(Self::Jsonl),
            "csv" | "tsv" | "tab" | "txt" => Some(Self::Csv),
            "parquet" | "pq" => Some(Self::Parquet),
            "bz2" | "xz" | "lz4" | "br" | "zip" | "7z" | "tar" | "tgz" => {
                bail!(".{extension} is not supported, only .gz and .zst; decompress the file first")
            }
            "xlsx" | "xls" | "ods" | "arrow" | "feather" | "ipc" | "orc" | "avro" | "pkl" => {
                bail!(".{extension} is not supported; save the file as CSV, JSON Lines or Parquet")
            }
            _ => None,
        })
    }
}
