//! JSON Lines, a JSON array of objects, and exports.

use std::{
    io::{BufRead, BufReader, Read},
    path::Path,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use lantern_api::limits::MAX_REQUEST_BYTES;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;

use super::{ChunkBuilder, ChunkSink, Record, decode_utf8, open_text};
use crate::{
    ImportArguments,
    export::{EXPORT_FORMAT_VERSION, ExportHeader, ExportTrailer},
};

/// Returns the first line of the file, if it is the header of an export.
pub(crate) fn read_export_header(
    path: &Path,
    arguments: &ImportArguments,
) -> Result<Option<ExportHeader>> {
    let mut line = Vec::new();
    read_line(&mut BufReader::new(open_text(path, arguments)?), &mut line)?;
    if !line.starts_with(br#"{"lantern_export""#) {
        return Ok(None);
    }
    let header: ExportHeader = parse_line(&line).context("line 1")?;
    ensure!(
        header.format_version == EXPORT_FORMAT_VERSION,
        "the export has format version {}; this program reads version {EXPORT_FORMAT_VERSION}",
        header.format_version
    );
    Ok(Some(header))
}

pub(super) fn read_chunks(path: &Path, arguments: &ImportArguments, sink: ChunkSink) -> Result<()> {
    let is_export = read_export_header(path, arguments)?.is_some();
    let mut chunks = ChunkBuilder::new(path, sink, move |line: Vec<u8>| match is_export {
        true => parse_line(&line).map(Record::Operation),
        false => parse_line(&line).map(Record::Flat),
    })?;
    let mut reader = BufReader::with_capacity(1 << 20, open_text(path, arguments)?);
    let (mut record_count, mut trailer) = (0, None);
    let mut line = Vec::new();
    for line_number in 1.. {
        if read_line(&mut reader, &mut line)? == 0 {
            break;
        }
        let content = line.trim_ascii();
        if record_count == 0 && content.starts_with(b"[") {
            reader.read_to_end(&mut line)?;
            for (line_offset, element) in split_array(decode_utf8(&line)?)? {
                chunks.push_record(line_number + line_offset, element.into(), element.len())?;
            }
            break;
        }
        if line.len() > MAX_REQUEST_BYTES {
            bail!("line {line_number}: the line has more than {MAX_REQUEST_BYTES} bytes");
        } else if is_export && content.starts_with(br#"{"lantern_export_end""#) {
            trailer = Some(parse_line::<ExportTrailer>(content).context("the last line")?);
        } else if !(content.is_empty() || (is_export && line_number == 1)) {
            record_count += 1;
            chunks.push_record(line_number, line.clone(), line.len())?;
        }
    }
    chunks.flush_chunk()?;
    ensure!(
        !is_export || trailer.is_some_and(|trailer| trailer.record_count == record_count),
        "the export is incomplete: its {record_count} records are not followed by their count"
    );
    Ok(())
}

/// Reads one line, or enough of it to show that it is too long.
fn read_line(reader: &mut impl BufRead, line: &mut Vec<u8>) -> std::io::Result<usize> {
    line.clear();
    reader.take(MAX_REQUEST_BYTES as u64 + 1).read_until(b'\n', line)
}

/// Returns each element of a JSON array with the number of line breaks before it.
fn split_array(text: &str) -> Result<Vec<(u64, &str)>> {
    let elements: Vec<&RawValue> = serde_json::from_str(text).context("invalid JSON array")?;
    let (mut line_offset, mut byte_offset) = (0, 0);
    let locate_element = |element: &'_ RawValue| {
        let start = element.get().as_ptr() as usize - text.as_ptr() as usize;
        line_offset += text[byte_offset..start].matches('\n').count() as u64;
        byte_offset = start;
        (line_offset, &text[start..start + element.get().len()])
    };
    Ok(elements.into_iter().map(locate_element).collect())
}

fn parse_line<T: DeserializeOwned>(line: &[u8]) -> Result<T> {
    serde_json::from_str(decode_utf8(line.trim_ascii_end())?).map_err(|error| {
        // The parser counts lines from the start of the record, which would contradict the file's.
        let message =
            lantern_api::abbreviate_text(&error.to_string()).replace(" at line 1 ", " at ");
        anyhow!("expected one JSON object on the line: {message}")
    })
}
