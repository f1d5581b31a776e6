//! What runs and memory parts have in common.

use std::sync::Arc;

use bytes::Bytes;
use lantern_cache::ReadOptions;
use serde::{Deserialize, Serialize};

use crate::table::{MemoryTable, TableReader};
use crate::{MemoryPart, Run, RunError, SectionId, TenantSchema};

/// The immutable contents of a part, including its dead rows and edges. Clones are cheap.
#[derive(Clone)]
pub enum PartData {
    Memory(Arc<MemoryPart>),
    Run(Run),
}

/// The sizes of a part, known without reading it. Dead rows and edges count.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartSummary {
    pub row_count: u32,
    pub edge_count: u32,
    /// The size of the largest `fields` among the edges.
    pub max_edge_field_bytes: u32,
    pub request_count: u32,
    /// The stored size of a run with its row files, or the approximate size of a memory part.
    pub byte_count: u64,
    /// The share of `byte_count` that request ids take.
    pub request_bytes: u64,
    /// The oldest and the newest timestamp among the UUIDv7 request ids, in Unix milliseconds.
    pub request_time_range_ms: Option<(u64, u64)>,
    /// Whether any request id has no timestamp.
    pub has_permanent_requests: bool,
    #[serde(default, with = "lantern_api::tagged_only")]
    pub logical_size: LogicalSize,
    /// The share of `byte_count` that reused row files spend on rows which the run does not have.
    #[serde(default, with = "lantern_api::tagged_only")]
    pub unused_row_bytes: u64,
    /// Whether a vector quantizer was trained for another run, on rows that may have been deleted since.
    #[serde(default, with = "lantern_api::tagged_only")]
    pub has_inherited_quantizer: bool,
}

/// The size of data as its user wrote it, without indexes or compression.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogicalSize {
    /// Ids, JSON fields and 4 bytes for each vector component.
    pub row_bytes: u64,
    /// Sources, labels, targets and any JSON fields.
    pub edge_bytes: u64,
    /// In a run, an upper bound on the share of `row_bytes` that one row has.
    pub max_row_bytes: u64,
}

impl PartSummary {
    pub fn is_empty(&self) -> bool {
        self.row_count == 0 && self.edge_count == 0 && self.request_count == 0
    }
}

impl PartData {
    pub fn get_summary(&self) -> &PartSummary {
        match self {
            Self::Memory(part) => part.get_summary(),
            Self::Run(run) => &run.get_reference().summary,
        }
    }

    pub fn get_run(&self) -> Option<&Run> {
        match self {
            Self::Memory(_) => None,
            Self::Run(run) => Some(run),
        }
    }

    /// Returns the top-level fields that were dropped or became vector fields after this part was
    /// built. Readers must ignore their JSON. A memory part has none, because both rewrite it.
    pub fn get_masked_fields<'a>(&self, schema: &'a TenantSchema) -> Vec<&'a str> {
        let Some(run) = self.get_run() else { return Vec::new() };
        let generation = run.get_reference().drop_generation;
        let mut names = schema.get_fields_dropped_after(generation);
        names.extend(schema.get_fields_converted_after(generation));
        names
    }

    pub(crate) async fn open_table(
        &self,
        section_id: SectionId,
        options: ReadOptions,
    ) -> Result<TableReader<'_>, RunError> {
        static EMPTY_TABLE: MemoryTable = MemoryTable::without_filter(Bytes::from_static(&[0; 4]));
        let summary = self.get_summary();
        let entry_count = match section_id {
            SectionId::OutgoingEdges | SectionId::IncomingEdges => summary.edge_count,
            SectionId::Requests => summary.request_count,
            _ => summary.row_count,
        };
        match self {
            _ if entry_count == 0 => Ok(TableReader::from_memory(&EMPTY_TABLE, 0)),
            Self::Memory(part) => {
                Ok(TableReader::from_memory(part.get_table(section_id), entry_count))
            }
            Self::Run(run) => TableReader::open(run, section_id, entry_count, options).await,
        }
    }
}
