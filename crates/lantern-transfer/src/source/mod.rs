//! Readers that cut a file into chunks of records.
//!
//! A reader runs on one thread and does little more than split the input. The expensive parsing is
//! a closure in each [`Chunk`], so that it runs on all cores. The same file and flags always give
//! the same records, which resumption relies on.

mod arrow_value;
mod column_type;
mod csv;
mod dataset;
mod decoder;
mod dialect;
mod edge_cells;
mod files;
mod generated_ids;
mod header;
mod inference;
mod json_text;
mod jsonl;
mod key_cells;
mod literal;
mod number;
mod numeric_codes;
mod parquet;
mod quoting;
mod range_index;
mod tokenizer;

use std::{fmt, fs::File, io::Seek};

use anyhow::Result;
pub(crate) use column_type::ColumnType;
use column_type::ColumnTypes;
pub(crate) use dataset::{Dataset, read_export_schema};
pub(crate) use files::{InputFile, list_files};
pub(crate) use json_text::parse_exact_json;
use lantern_api::{Fields, Operation};
pub(crate) use literal::parse_vector;
pub(crate) use tokenizer::Quoting;

const MAX_CHUNK_BYTES: usize = 1 << 20;
pub(crate) const MAX_CHUNK_RECORD_COUNT: usize = 4000;

/// Where a record is in its file, counted from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Location {
    Line(u64),
    /// An element of a JSON array that starts on the line of the one before it.
    Element {
        line: u64,
        number: u64,
    },
    Row(u64),
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Line(line) => write!(formatter, "line {line}"),
            Self::Element { line, number } => write!(formatter, "line {line}, element {number}"),
            Self::Row(row) => write!(formatter, "row {row}"),
        }
    }
}

pub(crate) enum Record {
    /// A row or an edge, told apart by its keys.
    Flat(Fields),
    /// The same, if `fields` depend on the schema, the flags or other files, and it may need an id.
    Converted { fields: Fields, id_fields: Fields },
    /// A line of an export.
    Operation(Operation),
}

pub(crate) type ParsedRecords = Vec<(Location, Result<Record>)>;

/// The records that one thread parses.
pub(crate) struct Chunk {
    /// The fraction of the file that has been read with this chunk.
    pub(crate) progress: f64,
    pub(crate) parse_records: Box<dyn FnOnce() -> ParsedRecords + Send>,
}

/// Receives the chunks in order; an error stops the reader.
pub(crate) type ChunkSink<'a> = &'a mut dyn FnMut(Chunk) -> Result<()>;

fn decode_utf8(bytes: &[u8]) -> Result<&str> {
    str::from_utf8(bytes).map_err(|_| {
        anyhow::anyhow!(
            "the text is not UTF-8, or not valid in the encoding that --encoding or its byte-order \
             mark names; pass its encoding, such as --encoding windows-1252"
        )
    })
}

/// Groups the unparsed records of a text file into chunks.
struct ChunkBuilder<'a, T, P> {
    sink: ChunkSink<'a>,
    parse_record: P,
    records: Vec<(Location, T)>,
    chunk_bytes: usize,
    /// Its offset gives the progress.
    file: File,
}

impl<'a, T, P> ChunkBuilder<'a, T, P>
where
    T: Send + 'static,
    P: Fn(T) -> Result<Record> + Clone + Send + 'static,
{
    fn new(file: File, sink: ChunkSink<'a>, parse_record: P) -> Self {
        Self { sink, parse_record, records: Vec::new(), chunk_bytes: 0, file }
    }

    fn push_record(&mut self, location: Location, record: T, byte_count: usize) -> Result<()> {
        self.records.push((location, record));
        self.chunk_bytes += byte_count;
        if self.chunk_bytes >= MAX_CHUNK_BYTES || self.records.len() >= MAX_CHUNK_RECORD_COUNT {
            self.flush_chunk()?;
        }
        Ok(())
    }

    fn flush_chunk(&mut self) -> Result<()> {
        self.chunk_bytes = 0;
        let (records, parse_record) =
            (std::mem::take(&mut self.records), self.parse_record.clone());
        let parse_records = Box::new(move || {
            records.into_iter().map(|(location, record)| (location, parse_record(record))).collect()
        });
        (self.sink)(Chunk {
            progress: self.file.stream_position()? as f64 / self.file.metadata()?.len() as f64,
            parse_records,
        })
    }
}
