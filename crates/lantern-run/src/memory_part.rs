//! A small part whose rows are not indexed yet.

use std::sync::Arc;

use lantern_index::codec::DecodeError;
use lantern_index::prefetch::{ROW_PREFETCH_DISTANCE, prefetch_address};
use lantern_index::text::TextColumns;

use crate::field_cache::FieldCache;
use crate::table::{MemoryTable, TableEncoder, TableWriter};
use crate::{
    BuildInput, BuildOptions, Destination, Direction, Edge, OrdinalMaps, PartData, PartSummary,
    RequestRecord, Row, RowSource, RunError, SectionId, TenantSchema, edges, keys, requests,
};

/// The lengths of a key table's entry, and its share of the block's trailer.
const KEY_OVERHEAD_BYTES: usize = 8;

/// Recent rows, which queries scan. Keys, edges and request ids are in the same sorted tables as
/// in a run, one block each, so they are read by the same code.
#[derive(Clone)]
pub struct MemoryPart {
    rows: Vec<Arc<Row>>,
    keys: MemoryTable,
    outgoing_edges: MemoryTable,
    incoming_edges: MemoryTable,
    requests: MemoryTable,
    summary: PartSummary,
    pub(crate) attribute_cache: crate::attribute::PartCache,
    pub(crate) field_caches: Arc<FieldCaches>,
}

#[derive(Default)]
pub(crate) struct FieldCaches {
    pub text: FieldCache<TextColumns>,
    pub words: crate::words::DerivedSegments,
    /// Whether [`MemoryPart::prepare_for_search`] has started.
    pub is_prepared: std::sync::atomic::AtomicBool,
    pub coarse_codes: FieldCache<lantern_index::vector::CoarseList>,
}

impl MemoryPart {
    /// Creates a part from distinct `rows`, `edges` and `records`, each in any order.
    pub fn new(mut rows: Vec<Arc<Row>>, edges: &[&Edge], records: &[&RequestRecord]) -> Self {
        rows.sort_unstable_by(|left, right| left.id.cmp(&right.id));
        let key_bytes = rows.iter().map(|row| row.id.len() + KEY_OVERHEAD_BYTES).sum();
        let mut table = TableEncoder::new(SectionId::Keys, rows.len(), key_bytes);
        rows.iter().for_each(|row| table.add_entry(row.id.as_bytes(), &[]));
        let keys = table.finish_table();
        let mut summary = PartSummary::default();
        edges.iter().for_each(|edge| summary.add_edge(&edge.fields));
        summary.logical_size.edge_bytes = edges.iter().map(|edge| edge.get_logical_bytes()).sum();
        let [outgoing_edges, incoming_edges] = edges::encode_tables(edges);
        let requests = requests::encode_table(records, &mut summary);
        Self::from_tables(rows, [keys, outgoing_edges, incoming_edges, requests], summary)
    }

    fn from_tables(rows: Vec<Arc<Row>>, tables: [MemoryTable; 4], summary: PartSummary) -> Self {
        let [keys, outgoing_edges, incoming_edges, requests] = tables;
        Self {
            rows,
            keys,
            outgoing_edges,
            incoming_edges,
            requests,
            summary,
            attribute_cache: Default::default(),
            field_caches: Arc::default(),
        }
        .update_sizes()
    }

    /// Merges the live contents of `inputs`, which must be memory parts. Rows are shared, along
    /// with what has been derived from them.
    pub async fn merge(inputs: &[BuildInput]) -> Result<Self, RunError> {
        let options = Destination::Memory.get_read_options();
        let mut parts = Vec::with_capacity(inputs.len());
        for input in inputs {
            let PartData::Memory(part) = &input.data else {
                return Err(RunError::InvalidArgument("inputs of MemoryPart::merge has a run"));
            };
            parts.push(&**part);
        }
        let create_writer = |section_id| {
            let tables = parts.iter().map(|part| part.get_table(section_id));
            TableWriter::for_memory_tables(section_id, tables)
        };
        let mut table = create_writer(SectionId::Keys);
        let (row_maps, sources) = keys::merge_keys(inputs, &mut table, options).await?;
        let keys = table.finish_table();
        let get_row =
            |source: &RowSource| parts[source.input_index as usize].get_row(source.ordinal);
        let mut rows = Vec::with_capacity(sources.len());
        for batch in sources.chunks(ROW_PREFETCH_DISTANCE) {
            // The cache misses of atomic increments do not overlap.
            batch.iter().flat_map(get_row).for_each(prefetch_reference_count);
            for source in batch {
                rows.push(get_row(source)?.clone());
            }
        }

        let (maps, mut summary) = (&mut OrdinalMaps::default(), PartSummary::default());
        let mut table = create_writer(SectionId::OutgoingEdges);
        edges::merge_edges(inputs, Direction::Outgoing, maps, &mut summary, &mut table, options)
            .await?;
        let outgoing_edges = table.finish_table();
        let mut table = create_writer(SectionId::IncomingEdges);
        edges::merge_edges(inputs, Direction::Incoming, maps, &mut summary, &mut table, options)
            .await?;
        let incoming_edges = table.finish_table();

        let mut table = create_writer(SectionId::Requests);
        let build_options = BuildOptions::new(Destination::Memory, 0);
        requests::merge_requests(inputs, &build_options, &mut summary, &mut table, options).await?;
        let requests = table.finish_table();
        let part =
            Self::from_tables(rows, [keys, outgoing_edges, incoming_edges, requests], summary);
        let input_caches = parts.iter().map(|part| &part.attribute_cache);
        part.attribute_cache.inherit_dictionaries(input_caches.zip(row_maps));
        Ok(part)
    }

    /// Returns a copy after [`Row::remove_fields`] of each row. Ordinals do not change.
    pub fn remove_fields(
        &self,
        names: &[&str],
        converted_names: &[&str],
        schema: &TenantSchema,
    ) -> Result<Self, RunError> {
        let (attribute_cache, field_caches) = Default::default();
        let mut part = Self { attribute_cache, field_caches, ..self.clone() };
        for row in &mut part.rows {
            *row = row.remove_fields(names, converted_names, schema)?;
        }
        Ok(part.update_sizes())
    }

    /// Returns the rows by ordinal, dead ones included.
    pub fn get_rows(&self) -> &[Arc<Row>] {
        &self.rows
    }

    pub fn get_summary(&self) -> &PartSummary {
        &self.summary
    }

    pub(crate) fn get_row(&self, ordinal: u32) -> Result<&Arc<Row>, RunError> {
        self.rows.get(ordinal as usize).ok_or_else(|| {
            RunError::from_memory_corruption(DecodeError("ordinal exceeds the row count"))
        })
    }

    /// Returns the key table for any section other than the edges and the requests.
    pub(crate) fn get_table(&self, section_id: SectionId) -> &MemoryTable {
        match section_id {
            SectionId::OutgoingEdges => &self.outgoing_edges,
            SectionId::IncomingEdges => &self.incoming_edges,
            SectionId::Requests => &self.requests,
            _ => &self.keys,
        }
    }

    fn update_sizes(mut self) -> Self {
        let logical_bytes: usize = self.rows.iter().map(|row| row.get_byte_count()).sum();
        self.summary.logical_size.row_bytes = logical_bytes as u64;
        let row_bytes = logical_bytes + self.rows.len() * size_of::<Row>();
        let tables = [&self.keys, &self.outgoing_edges, &self.incoming_edges, &self.requests];
        self.summary.row_count = self.rows.len() as u32;
        self.summary.request_bytes = self.requests.get_byte_count() as u64;
        self.summary.byte_count =
            (row_bytes + tables.map(MemoryTable::get_byte_count).iter().sum::<usize>()) as u64;
        self
    }
}

/// Starts loading the counts of the `Arc`, which precede its value.
fn prefetch_reference_count(row: &Arc<Row>) {
    prefetch_address(Arc::as_ptr(row).cast::<i8>().wrapping_sub(2 * size_of::<usize>()));
}
