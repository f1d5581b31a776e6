//! Delimited text. A first pass over the file gives each column one type.

use std::{collections::BTreeSet, io::Read, path::Path, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use csv::{ByteRecord, Reader, ReaderBuilder, Trim};
use lantern_api::{Fields, Schema};

use super::{
    ChunkBuilder, ChunkSink, Record,
    column_type::{ColumnType, TypeInference},
    decode_utf8, open_text,
};
use crate::{ImportArguments, batch::EDGE_KEYS};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The bytes that are searched for the header, which may follow a title and notes.
const HEADER_SEARCH_BYTES: u64 = 256 << 10;

struct Header {
    delimiter: u8,
    record_index: usize,
    cells: ByteRecord,
}

struct Column {
    name: String,
    column_type: ColumnType,
}

pub(super) fn read_chunks(
    path: &Path,
    arguments: &ImportArguments,
    schema: &Schema,
    sink: ChunkSink,
) -> Result<()> {
    let header = find_header(path, arguments)?;
    let columns = Arc::new(infer_columns(path, arguments, schema, &header)?);
    let descriptions: Vec<String> =
        columns.iter().map(|column| format!("{:?} {}", column.name, column.column_type)).collect();
    eprintln!("columns: {}", descriptions.join(", "));
    let mut chunks = ChunkBuilder::new(path, sink, move |record| parse_record(&columns, &record))?;
    visit_records(path, arguments, &header, |line, record| {
        chunks.push_record(line, record.clone(), record.as_slice().len() + record.len())
    })?;
    chunks.flush_chunk()
}

fn create_reader<R: Read>(input: R, delimiter: u8) -> Reader<R> {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true).trim(Trim::All);
    builder.from_reader(input)
}

/// The header is the first record that names the id column or both ends of an edge, under the
/// delimiter that splits it into the most cells.
fn find_header(path: &Path, arguments: &ImportArguments) -> Result<Header> {
    let mut prefix = Vec::new();
    open_text(path, arguments)?.take(HEADER_SEARCH_BYTES).read_to_end(&mut prefix)?;
    let is_header = |cells: &ByteRecord| {
        let has_name =
            |name: &str| cells.iter().any(|cell| cell.eq_ignore_ascii_case(name.as_bytes()));
        has_name(&arguments.id_key) || (has_name("source") && has_name("target"))
    };
    let find_with_delimiter = |delimiter| {
        let records =
            create_reader(&prefix[..], delimiter).into_byte_records().map_while(Result::ok);
        let (record_index, cells) = records.enumerate().find(|(_, cells)| is_header(cells))?;
        Some(Header { delimiter, record_index, cells })
    };
    let get_rank = |header: &Header| {
        (header.cells.position().map(|position| position.line()), usize::MAX - header.cells.len())
    };
    DELIMITERS.into_iter().filter_map(find_with_delimiter).min_by_key(get_rank).with_context(|| {
        format!(
            "no header row names the column {:?}, or \"source\" and \"target\"; pass the name of the \
             id column with --id-key",
            arguments.id_key
        )
    })
}

/// Calls `visit` with each record below the header, except empty ones and repeated headers.
fn visit_records(
    path: &Path,
    arguments: &ImportArguments,
    header: &Header,
    mut visit: impl FnMut(u64, &ByteRecord) -> Result<()>,
) -> Result<()> {
    let mut reader = create_reader(LineCounter::new(open_text(path, arguments)?), header.delimiter);
    let mut record = ByteRecord::new();
    for record_index in 0.. {
        let start_offset = reader.position().byte();
        if !reader.read_byte_record(&mut record)? {
            break;
        }
        let end_offset = reader.position().byte();
        let (line, quote_count) = reader.get_mut().consume_record(end_offset - start_offset);
        let is_at_end = reader.get_ref().is_exhausted();
        // The parser takes the rest of the file as the content of a quoted cell that never ends.
        if is_at_end && quote_count % 2 == 1 && record.iter().any(|cell| cell.contains(&b'\n')) {
            bail!("line {line}: a quoted cell has no closing quote");
        }
        if record_index > header.record_index
            && !record.as_slice().is_empty()
            && record != header.cells
        {
            visit(line, &record)?;
        }
    }
    Ok(())
}

/// Keeps the bytes that the parser has not consumed yet. The parser's own line numbers count
/// neither the empty lines before a record nor the second byte of a CRLF.
struct LineCounter<R> {
    input: R,
    pending_bytes: std::collections::VecDeque<u8>,
    line: u64,
}

impl<R> LineCounter<R> {
    fn new(input: R) -> Self {
        Self { input, pending_bytes: Default::default(), line: 1 }
    }

    /// Consumes the bytes of one record, and returns its first line and its count of quotes.
    fn consume_record(&mut self, byte_count: u64) -> (u64, usize) {
        let bytes = &self.pending_bytes.make_contiguous()[..byte_count as usize];
        let count_bytes =
            |bytes: &[u8], expected| bytes.iter().filter(|&&byte| byte == expected).count();
        let break_count = bytes.iter().take_while(|byte| b"\r\n".contains(byte)).count();
        let first_line = self.line + count_bytes(&bytes[..break_count], b'\n') as u64;
        self.line += count_bytes(bytes, b'\n') as u64;
        let quote_count = count_bytes(bytes, b'"');
        self.pending_bytes.drain(..byte_count as usize);
        (first_line, quote_count)
    }

    fn is_exhausted(&self) -> bool {
        self.pending_bytes.is_empty()
    }
}

impl<R: Read> Read for LineCounter<R> {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        let byte_count = self.input.read(buffer)?;
        self.pending_bytes.extend(&buffer[..byte_count]);
        Ok(byte_count)
    }
}

fn infer_columns(
    path: &Path,
    arguments: &ImportArguments,
    schema: &Schema,
    header: &Header,
) -> Result<Vec<Column>> {
    let has_id =
        header.cells.iter().any(|cell| cell.eq_ignore_ascii_case(arguments.id_key.as_bytes()));
    let key_names = if has_id { vec![arguments.id_key.as_str()] } else { EDGE_KEYS.to_vec() };
    let known_types: Vec<(&str, ColumnType)> = (key_names.into_iter())
        .chain(schema.text.keys().map(String::as_str))
        .map(|name| (name, ColumnType::String))
        .chain(schema.vectors.keys().map(|name| (name.as_str(), ColumnType::Vector)))
        .chain(
            arguments.column_type.iter().map(|(name, column_type)| (name.as_str(), *column_type)),
        )
        .collect();

    let (mut names, mut inferences) = (Vec::new(), Vec::new());
    for (index, cell) in header.cells.iter().enumerate() {
        let name = decode_utf8(cell).context("the header row")?;
        let known = (known_types.iter().find(|(known_name, _)| *known_name == name))
            .or(known_types.iter().find(|(known_name, _)| known_name.eq_ignore_ascii_case(name)));
        names.push(match known {
            Some((known_name, _)) => (*known_name).to_owned(),
            None if name.is_empty() => format!("column_{}", index + 1),
            None => name.to_owned(),
        });
        inferences.push(TypeInference::new(known.map(|(_, column_type)| *column_type)));
    }
    let mut distinct_names = BTreeSet::new();
    if let Some(name) = names.iter().find(|name| !distinct_names.insert(*name)) {
        bail!("the header row has the column {name:?} twice");
    }
    if let Some((name, _)) = arguments.column_type.iter().find(|(name, _)| !names.contains(name)) {
        bail!("--column-type names {name:?}, but the columns are {names:?}");
    }

    let mut total_line = None;
    visit_records(path, arguments, header, |line, record| {
        total_line = record[0].eq_ignore_ascii_case(b"total").then_some(line);
        for (inference, cell) in inferences.iter_mut().zip(record) {
            inference.observe_cell(line, cell);
        }
        Ok(())
    })?;
    if let Some(line) = total_line {
        eprintln!("warning: line {line}: the last row looks like a total, but is read as a record");
    }
    let create_column = |(name, inference): (String, TypeInference)| {
        if let Some(warning) = inference.create_warning(&name) {
            eprintln!("warning: {warning}");
        }
        Ok(Column { column_type: inference.resolve_type(&name, header.delimiter)?, name })
    };
    names.into_iter().zip(inferences).map(create_column).collect()
}

fn parse_record(columns: &[Column], record: &ByteRecord) -> Result<Record> {
    ensure!(
        record.len() >= columns.len() && record.iter().skip(columns.len()).all(<[u8]>::is_empty),
        "the row has {} cells, but the header has {}",
        record.len(),
        columns.len()
    );
    let mut fields = Fields::new();
    for (column, cell) in columns.iter().zip(record) {
        let value = decode_utf8(cell).and_then(|text| column.column_type.parse_cell(text));
        if let Some(value) = value.with_context(|| format!("column {:?}", column.name))? {
            fields.insert(column.name.clone(), value);
        }
    }
    Ok(Record::Flat(fields))
}
