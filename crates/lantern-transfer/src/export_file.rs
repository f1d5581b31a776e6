//! The output file of an export, in the format that its extension names.

use std::{
    fs::File,
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, bail};
use clap::Args;
use lantern_api::Position;
use lantern_client::TenantClient;

use crate::{
    export::export_snapshot,
    export_parquet::convert_to_parquet,
    file_type::{Compression, split_extensions},
};

/// Where to write an export.
#[derive(Args, Clone, Debug)]
pub struct ExportArguments {
    /// The output file (.jsonl, .jsonl.gz, .jsonl.zst or .parquet), which is replaced only by a
    /// complete export [default: JSON Lines on standard output]
    file: Option<PathBuf>,
    /// Export this position, which must be pinned or within the retention [default: the present one]
    #[arg(long)]
    position: Option<u64>,
}

enum ExportFormat {
    Jsonl(Option<Compression>),
    Parquet,
}

/// Writes the schema, rows, vectors and edges of `tenant`, at one position.
pub async fn export_tenant(tenant: TenantClient, arguments: ExportArguments) -> Result<()> {
    let position = arguments.position.map(Position);
    let Some(path) = arguments.file.filter(|path| path != "-") else {
        return export_snapshot(&tenant, position, io::stdout()).await;
    };
    let describe_failure = || format!("cannot write {}", path.display());
    let format = select_format(&path).with_context(describe_failure)?;
    let Some(absolute_path) = resolve_output_path(&path).with_context(describe_failure)? else {
        let stream = File::options().append(true).open(&path).with_context(describe_failure)?;
        // Only its text is kept, because a `BrokenPipe` counts as a reader of standard output that has
        // seen enough. No shell reports the failure of this stream's reader.
        let result = write_file(&tenant, position, format, &stream, &std::env::temp_dir()).await;
        return result.map_err(|error| anyhow!("{}: {error:#}", describe_failure()));
    };
    let directory = absolute_path.parent().unwrap_or(&path);
    let file = tempfile::NamedTempFile::new_in(directory).with_context(describe_failure)?;
    write_file(&tenant, position, format, file.as_file(), directory).await?;
    file.as_file().sync_all().with_context(describe_failure)?;
    file.persist(&absolute_path).map(drop).with_context(describe_failure)
}

/// Follows symbolic links to the regular file to create or replace. Returns `None` for a stream:
/// a device, a pipe, or an open file descriptor such as `/dev/stdout`.
fn resolve_output_path(path: &Path) -> Result<Option<PathBuf>> {
    // `try_exists` fails for a cycle of links, which bounds the recursion.
    if path.try_exists()? && !path.is_file() {
        return Ok(None);
    }
    let path = std::path::absolute(path)?;
    let directory = path.parent().unwrap_or(&path).canonicalize()?;
    if directory.starts_with("/proc") || directory.starts_with("/dev/fd") {
        Ok(None)
    } else if path.is_symlink() {
        resolve_output_path(&directory.join(path.read_link()?))
    } else {
        Ok(Some(path))
    }
}

fn select_format(path: &Path) -> Result<ExportFormat> {
    let (extension, compression) = split_extensions(path);
    match (extension.as_str(), compression) {
        ("jsonl" | "ndjson" | "", _) => Ok(ExportFormat::Jsonl(compression)),
        ("parquet" | "pq", None) => Ok(ExportFormat::Parquet),
        _ => bail!(
            "the extension must be .jsonl, .jsonl.gz, .jsonl.zst or .parquet; for JSON Lines under \
             another name, redirect standard output"
        ),
    }
}

async fn write_file(
    tenant: &TenantClient,
    position: Option<Position>,
    format: ExportFormat,
    file: &File,
    spool_directory: &Path,
) -> Result<()> {
    match format {
        ExportFormat::Jsonl(None) => export_snapshot(tenant, position, file).await?,
        ExportFormat::Jsonl(Some(Compression::Gzip)) => {
            let mut encoder = flate2::write::GzEncoder::new(file, flate2::Compression::default());
            export_snapshot(tenant, position, &mut encoder).await?;
            encoder.finish()?;
        }
        ExportFormat::Jsonl(Some(Compression::Zstd)) => {
            let mut encoder = zstd::Encoder::new(file, zstd::DEFAULT_COMPRESSION_LEVEL)?;
            encoder.include_checksum(true)?;
            export_snapshot(tenant, position, &mut encoder).await?;
            encoder.finish()?;
        }
        ExportFormat::Parquet => {
            // The column types depend on all records, and precede the first one in the file.
            let spool = tempfile::tempfile_in(spool_directory)?;
            export_snapshot(tenant, position, &spool).await?;
            convert_to_parquet(&spool, file)?;
        }
    }
    Ok(())
}
