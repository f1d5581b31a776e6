//! The files that the paths of an import stand for.

use std::{
    fs::File,
    io::{BufRead, BufReader, Read},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use encoding_rs::{Encoding, UTF_8};
use percent_encoding::percent_decode_str;
use tempfile::TempPath;
use walkdir::{DirEntry, WalkDir};

use super::decoder::{BUFFER_BYTES, TextDecoder};
use crate::{
    ImportArguments,
    file_type::{Compression, Format, split_extensions},
};

const NULL_PARTITION: &str = "__HIVE_DEFAULT_PARTITION__";

pub(crate) struct InputFile {
    /// The path as the user gave it.
    pub(crate) name: String,
    /// The path inside the imported directory, or else the file name.
    pub(crate) shard_name: String,
    pub(crate) path: PathBuf,
    pub(crate) format: Format,
    /// The keys and values of the enclosing Hive partitions, such as `year=2024/`.
    pub(super) partitions: Vec<(String, String)>,
    /// The keys of the enclosing partitions of nulls, which `partitions` omits.
    pub(super) null_partition_keys: Vec<String>,
    /// The copy of a stream, which `path` refers to.
    pub(crate) spool: Option<TempPath>,
    compression: Option<Compression>,
    encoding: Option<&'static Encoding>,
}

/// Returns the files in argument order, and those of a directory in the order of their names.
pub(crate) fn list_files(arguments: &ImportArguments) -> Result<Vec<InputFile>> {
    let mut files = Vec::new();
    let create_file = |path: &Path, shard_path: &Path, default_format| {
        InputFile::new(path, shard_path, default_format, arguments)
            .with_context(|| format!("cannot read {}", path.display()))
    };
    for path in &arguments.paths {
        if !path.is_dir() {
            let file_name = Path::new(path.file_name().unwrap_or_default());
            files.push(create_file(path, file_name, Some(Format::Jsonl))?);
            continue;
        }
        let earlier_file_count = files.len();
        let entries = WalkDir::new(path).min_depth(1).follow_links(true).sort_by_file_name();
        for entry in
            entries.into_iter().filter_entry(|entry| is_table_log(entry) || !is_metadata(entry))
        {
            let entry = entry?;
            ensure!(
                !is_table_log(&entry),
                "{} is the log of a table whose files also hold deleted and outdated rows; write \
                 the table's present rows to a Parquet file, and import that",
                entry.path().display()
            );
            if entry.file_type().is_file() {
                files.push(create_file(entry.path(), entry.path().strip_prefix(path)?, None)?);
            }
        }
        ensure!(files.len() > earlier_file_count, "{} has no data files", path.display());
    }
    ensure!(
        !files.iter().all(InputFile::is_empty),
        "the input has 0 bytes; the program that wrote it may have failed"
    );
    Ok(files)
}

/// Returns whether `entry` is the transaction log of Delta Lake or Hudi.
fn is_table_log(entry: &DirEntry) -> bool {
    entry.file_name() == "_delta_log" || entry.file_name() == ".hoodie"
}

fn is_metadata(entry: &DirEntry) -> bool {
    let name = entry.file_name().to_string_lossy();
    [".", "_", "README", "LICENSE"].iter().any(|prefix| name.starts_with(prefix))
}

impl InputFile {
    fn new(
        path: &Path,
        shard_path: &Path,
        default_format: Option<Format>,
        arguments: &ImportArguments,
    ) -> Result<Self> {
        let (extension, compression) = split_extensions(path);
        let format = match arguments.format {
            Some(format) => format,
            None => Format::parse_extension(&extension)?.or(default_format).context(
                "the extension names no format; pass --format, or the data files instead of their \
                 directory",
            )?,
        };
        let spool = spool_stream(path)?;
        let (null_partitions, partitions): (Vec<_>, _) = parse_partitions(shard_path)
            .context("a partition's name is not UTF-8")?
            .into_iter()
            .partition(|(_, value)| value == NULL_PARTITION);
        Ok(Self {
            name: path.display().to_string(),
            shard_name: shard_path.display().to_string(),
            path: std::path::absolute(spool.as_deref().unwrap_or(path))?,
            format,
            partitions,
            null_partition_keys: null_partitions.into_iter().map(|(key, _)| key).collect(),
            spool,
            compression,
            encoding: arguments.encoding,
        })
    }

    /// Returns whether the file has 0 bytes, before or after decompression.
    fn is_empty(&self) -> bool {
        let has_no_text = || anyhow::Ok(self.open_text()?.0.fill_buf()?.is_empty());
        self.path.metadata().is_ok_and(|metadata| metadata.len() == 0)
            || (self.compression.is_some() && has_no_text().unwrap_or(false))
    }

    /// Opens the file as UTF-8 without a byte-order mark. The second handle shares its offset.
    pub(super) fn open_text(&self) -> Result<(impl BufRead + use<>, File)> {
        let file = File::open(&self.path)?;
        let handle = file.try_clone()?;
        let bytes: Box<dyn Read> = match self.compression {
            None => Box::new(file),
            Some(Compression::Gzip) => Box::new(flate2::read::MultiGzDecoder::new(file)),
            Some(Compression::Zstd) => Box::new(zstd::Decoder::new(file)?),
        };
        let input = BufReader::with_capacity(BUFFER_BYTES, bytes);
        Ok((TextDecoder::new(input, self.encoding.unwrap_or(UTF_8)), handle))
    }
}

fn parse_partitions(shard_path: &Path) -> Result<Vec<(String, String)>> {
    let decode_text = |text| percent_decode_str(text).decode_utf8().map(String::from);
    (shard_path.parent().into_iter().flatten())
        .filter_map(|directory| directory.to_str()?.split_once('='))
        .map(|(key, value)| Ok((decode_text(key)?, decode_text(value)?)))
        .collect()
}

/// Copies standard input or a pipe to a temporary file, since the readers make several passes.
fn spool_stream(path: &Path) -> Result<Option<TempPath>> {
    // Opening `/dev/stdin` would fail for a socket, and would rewind a redirected file.
    let mut input: Box<dyn Read> = if path == "-" || path == "/dev/stdin" {
        Box::new(std::io::stdin())
    } else {
        let file = File::open(path)?;
        if file.metadata()?.is_file() {
            return Ok(None);
        }
        Box::new(file)
    };
    let mut file = tempfile::NamedTempFile::new()?;
    std::io::copy(&mut input, &mut file)?;
    Ok(Some(file.into_temp_path()))
}
