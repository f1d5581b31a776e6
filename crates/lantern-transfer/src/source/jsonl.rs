//! JSON Lines, a JSON array of objects, and exports.

use std::io::{BufRead, Read};

use anyhow::{Context, Result, anyhow, bail, ensure};
use lantern_api::{
    Fields, Operation, Schema, Upsert, UpsertEdge, Verbatim, abbreviate_text,
    limits::MAX_REQUEST_BYTES, split_json_array,
};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::Value;

use super::{
    ChunkBuilder, ChunkSink, InputFile, Location, Record, decode_utf8,
    json_text::{check_numbers, has_large_number, split_tokens},
};
use crate::{
    ImportArguments,
    batch::check_row_keys,
    export::{ExportHeader, ExportTrailer},
};

/// Returns the first line of the file, if it is the header of an export.
pub(super) fn read_export_header(file: &InputFile) -> Result<Option<ExportHeader>> {
    let mut line = Vec::new();
    read_line(&mut file.open_text()?.0, &mut line)?;
    let is_export = line.starts_with(br#"{"lantern_export""#);
    is_export.then(|| parse_line(&line).context("line 1")).transpose()
}

/// Returns whether the file is one JSON array.
pub(super) fn is_array(file: &InputFile) -> Result<bool> {
    let mut bytes = file.open_text()?.0.bytes();
    let first_byte = bytes.find(|byte| !byte.as_ref().is_ok_and(u8::is_ascii_whitespace));
    Ok(first_byte.transpose()? == Some(b'['))
}

/// Fails if `file` is one object that may hold all records, as in the default output of pandas or the
/// reply of an API: none of its values is a scalar, or one is a list of lists or objects.
pub(super) fn check_single_object(
    file: &InputFile,
    schema: &Schema,
    arguments: &ImportArguments,
) -> Result<()> {
    let (mut reader, mut line) = (file.open_text()?.0, Vec::new());
    // The import itself reports an error of the reader or of a record.
    while read_line(&mut reader, &mut line).is_ok_and(|length| length > 0)
        && line.trim_ascii().is_empty()
    {}
    let is_only_line = reader.bytes().all(|byte| byte.is_ok_and(|byte| byte.is_ascii_whitespace()));
    if arguments.format.is_some() || !is_only_line {
        return Ok(());
    }
    let Ok(fields) = parse_fields(&line, schema) else { return Ok(()) };
    let is_nested = |value: &Value| value.is_array() || value.is_object();
    let has_key = |key: &str| {
        fields.iter().any(|(name, value)| name.eq_ignore_ascii_case(key) && !is_nested(value))
    };
    let has_table = (!fields.is_empty() && fields.values().all(is_nested))
        || fields.values().filter_map(Value::as_array).flatten().any(is_nested);
    ensure!(
        !has_table || has_key(arguments.get_id_key()) || (has_key("source") && has_key("target")),
        "the file is one JSON object, which is either a record or holds all records; write one \
         object for each record, as pandas does with orient=\"records\", or pass --format jsonl if it \
         is one record"
    );
    Ok(())
}

/// Applies [`check_row_keys`] to the first records of `file`, before any of them is stored as a row. It
/// stops at a record without a source or a target, since the file is then no edge list.
pub(super) fn check_leading_keys(
    file: &InputFile,
    schema: &Schema,
    arguments: &ImportArguments,
) -> Result<()> {
    if arguments.id_key.is_some() {
        return Ok(());
    }
    let mut result = Ok(());
    // The import itself reports an error of the reader, after the records that precede it.
    _ = read_chunks(file, schema, &mut |chunk| {
        for (location, record) in (chunk.parse_records)() {
            let Ok(record) = record else { continue };
            let Record::Flat(fields) = record else { bail!("the file is an export") };
            let has_key = |key| fields.keys().any(|name| name.eq_ignore_ascii_case(key));
            ensure!(has_key("source") && has_key("target"), "the file is no edge list");
            let id = fields.iter().find(|(name, _)| name.eq_ignore_ascii_case("id"));
            ensure!(id.is_some_and(|(_, id)| !id.is_null()), "the edges have no ids");
            result = check_row_keys(fields.keys(), arguments).context(location);
            ensure!(result.is_ok(), "the check has failed");
        }
        Ok(())
    });
    result
}

pub(super) fn read_chunks(file: &InputFile, schema: &Schema, sink: ChunkSink) -> Result<()> {
    let schema = schema.clone();
    let is_export = read_export_header(file)?.is_some();
    let (mut reader, handle) = file.open_text()?;
    let mut chunks = ChunkBuilder::new(handle, sink, move |line: Vec<u8>| match is_export {
        _ if line.len() > MAX_REQUEST_BYTES => {
            bail!("the line has more than {MAX_REQUEST_BYTES} bytes")
        }
        true => parse_operation(&line).map(Record::Operation),
        false => parse_fields(&line, &schema).and_then(reject_operation).map(Record::Flat),
    });
    let (mut record_count, mut trailer) = (0, None);
    let mut line = Vec::new();
    for line_number in 1.. {
        if read_line(&mut reader, &mut line)? == 0 {
            break;
        }
        let content = line.trim_ascii();
        if record_count == 0 && content.starts_with(b"[") {
            reader.read_to_end(&mut line)?;
            let text = replace_nan(decode_utf8(&std::mem::take(&mut line))?);
            let mut previous_line = None;
            for (number, (line_offset, element)) in (1..).zip(split_array(&text)?) {
                let line = line_number + line_offset;
                let location = match previous_line.replace(line) == Some(line) {
                    true => Location::Element { line, number },
                    false => Location::Line(line),
                };
                chunks.push_record(location, element.into(), element.len())?;
            }
            break;
        }
        if line.len() > MAX_REQUEST_BYTES {
            record_count += 1;
            chunks.push_record(Location::Line(line_number), line.clone(), line.len())?;
            if !line.ends_with(b"\n") {
                reader.skip_until(b'\n')?;
            }
        } else if is_export && content.starts_with(br#"{"lantern_export_end""#) {
            trailer = Some(parse_line::<ExportTrailer>(content).context("the last line")?);
        } else if !(content.is_empty() || (is_export && line_number == 1)) {
            record_count += 1;
            chunks.push_record(Location::Line(line_number), line.clone(), line.len())?;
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
    // Only the parser's error has a line and a column.
    if let Err(error) = serde_json::from_str::<IgnoredAny>(text) {
        let message = format!("invalid JSON array: {error}");
        check_numbers(text).context(message.clone())?;
        bail!(message);
    }
    let elements = split_json_array(text).context("invalid JSON array")?;
    let (mut line_offset, mut byte_offset) = (0, 0);
    let locate_element = |element: &str| {
        let start = element.as_ptr() as usize - text.as_ptr() as usize;
        line_offset += text[byte_offset..start].matches('\n').count() as u64;
        byte_offset = start;
        (line_offset, &text[start..start + element.len()])
    };
    Ok(elements.into_iter().map(locate_element).collect())
}

/// Fails for a line of an export, which as a flat record would replace the fields of its row.
fn reject_operation(fields: Fields) -> Result<Fields> {
    let keys: &[&str] = match fields.get("op").and_then(Value::as_str) {
        Some("upsert") => &["op", "id", "fields"],
        Some("upsert_edge") => &["op", "source", "label", "target", "fields"],
        _ => return Ok(fields),
    };
    ensure!(
        fields.keys().any(|key| !keys.contains(&key.as_str()))
            || fields.get("fields").is_some_and(|value| !value.is_object()),
        "the record is an operation of an export, but the file lacks the export's header; add that \
         first line, and a last line {{\"lantern_export_end\":COUNT}} with the number of records"
    );
    Ok(fields)
}

fn parse_operation(line: &[u8]) -> Result<Operation> {
    let operation = parse_line(line)?;
    if let Operation::Upsert(Upsert { fields, .. })
    | Operation::UpsertEdge(UpsertEdge { fields, .. }) = &operation
        && has_large_number(fields.values())
    {
        check_numbers(decode_utf8(line)?)?;
    }
    Ok(operation)
}

/// Parses an object, in which Python's `NaN` is null. The text is searched only after the parser
/// has failed or has returned a number that it may have rounded.
fn parse_fields(line: &[u8], schema: &Schema) -> Result<Fields> {
    let is_attribute = |(name, _): &(&String, &Value)| !schema.vectors.contains_key(*name);
    if let Ok(Verbatim(fields)) = parse_line::<Verbatim<Fields>>(line)
        && !has_large_number(fields.iter().filter(is_attribute).map(|(_, value)| value))
    {
        return Ok(fields);
    }
    let text = decode_utf8(line)?;
    check_numbers(text)?;
    parse_line(replace_nan(text).as_bytes()).map(|Verbatim(fields)| fields)
}

fn replace_nan(text: &str) -> String {
    if !text.contains("NaN") {
        return text.to_owned();
    }
    split_tokens(text).map(|token| if token == "NaN" { "null" } else { token }).collect()
}

fn parse_line<T: DeserializeOwned>(line: &[u8]) -> Result<T> {
    serde_json::from_str(decode_utf8(line.trim_ascii_end())?).map_err(|error| {
        // The parser counts lines from the start of the record, which would contradict the file's.
        let message = abbreviate_text(&error.to_string()).replace(" at line 1 ", " at ");
        anyhow!("expected one JSON object on the line: {message}")
    })
}
