//! Estimates of the memory that memtables and builds take, for the node's ledger.

use std::collections::{BTreeSet, VecDeque};

use lantern_api::limits::MAX_DECLARED_FIELD_COUNT;
use lantern_run::{
    FieldId, PartData, Row, RunError, TenantSchema, attribute::get_max_cached_key_bytes,
    split_fields, text::estimate_analysis_bytes, vector::estimate_vector_buffer_bytes,
    words::estimate_word_buffer_bytes,
};
pub(crate) use lantern_scheduler::MEMTABLE_MEMORY_FACTOR;
use lantern_scheduler::{MemoryAccount, MemoryLedger, MemoryUse, Reservation, TenantKey};
use lantern_snapshot::{PartId, Snapshot};
use lantern_threshold::Threshold;

use crate::record::visit_effect_fields;

/// The table entries and marks of one request id, deletion, edge or row.
const ENTRY_BYTES: usize = 64;
/// A value's index keys, for each comma and colon of a row.
const KEY_BYTES: usize = 32;
/// An analyzed term, its position and its entry in an `OccurrenceIndex`.
const TERM_BYTES: usize = 20;
/// The fixed size of an analyzed text or a vector code. A [`Row`] includes the first of each.
const INDEXED_FIELD_BYTES: usize = 256;
/// From this size, the rows of a record are parsed to count only the terms of their text fields.
const MIN_PARSED_RECORD_BYTES: Threshold = Threshold::new(1 << 20, 64..=1024);

/// The two objects that a build fills and four that it uploads.
const MAX_OUTPUT_BUFFER_BYTES: u64 = 96 << 20;
/// The read windows of one input run.
const MAX_INPUT_BUFFER_BYTES: u64 = 8 << 20;
/// The ordinal map, source, text length and vector list entry of one row.
const BUILD_ROW_BYTES: u64 = 32;
/// The ordinal maps of one edge.
const BUILD_EDGE_BYTES: u64 = 8;
/// A posting of an unindexed row, and its copy while it is sorted.
const BUILD_TERM_BYTES: usize = 48;
/// The rows of a part from which its terms are estimated.
const SAMPLE_ROW_COUNT: usize = 256;
/// Unsorted keys, for each byte of an unindexed part.
const INVERSION_FACTOR: u64 = 2;

/// A record counts with its length, or with more if it has many small rows, values or terms.
#[derive(Clone, Copy)]
pub(crate) struct RecordSize {
    pub byte_count: u64,
    /// What it counts with once further text fields are declared, which any of its fields may be.
    max_byte_count: u64,
}

/// The size of the records that no checkpoint covers, and the reservation of their memory.
pub(crate) struct MemtableSize {
    record_sizes: VecDeque<RecordSize>,
    /// The newest text field that `record_sizes` cover.
    last_text_field_id: Option<FieldId>,
    reservation: Reservation,
}

impl MemtableSize {
    pub fn new(ledger: &MemoryLedger) -> Self {
        let reservation = open_reservation(ledger, MemoryUse::Memtable);
        Self { record_sizes: VecDeque::new(), last_text_field_id: None, reservation }
    }

    /// Moves the reservation to `account`.
    pub fn set_account(&mut self, account: MemoryAccount) {
        self.reservation = account.record_bytes(self.reservation.get_bytes() as usize);
    }

    pub fn get_bytes(&self) -> u64 {
        self.reservation.get_bytes() / MEMTABLE_MEMORY_FACTOR
    }

    /// Returns what [`Self::get_bytes`] would be after the declaration of a text field.
    pub fn get_max_bytes(&self) -> u64 {
        self.record_sizes.iter().map(|size| size.max_byte_count).sum()
    }

    /// Like [`Self::add_record`], but returns `false` and adds nothing if the ledger refuses.
    pub fn reserve_record(&mut self, record: &[u8], schema: &TenantSchema) -> bool {
        self.charge_new_text_fields(schema);
        let size = measure_record(record, schema);
        let is_reserved =
            self.reservation.grow((size.byte_count * MEMTABLE_MEMORY_FACTOR) as usize).is_ok();
        self.record_sizes.extend(is_reserved.then_some(size));
        is_reserved
    }

    /// `schema` is the one after the record.
    pub fn add_record(&mut self, size: RecordSize, schema: &TenantSchema) {
        self.charge_new_text_fields(schema);
        self.record_sizes.push_back(size);
        self.reservation.set_bytes((self.get_bytes() + size.byte_count) * MEMTABLE_MEMORY_FACTOR);
    }

    fn charge_new_text_fields(&mut self, schema: &TenantSchema) {
        let field_id = schema.iterate_text_fields().map(|(_, field)| field.id).max();
        if field_id > std::mem::replace(&mut self.last_text_field_id, field_id) {
            self.reservation.set_bytes(self.get_max_bytes() * MEMTABLE_MEMORY_FACTOR);
            self.record_sizes.iter_mut().for_each(|size| size.byte_count = size.max_byte_count);
        }
    }

    /// `record_count` may include deferred records, which are the oldest and have no size yet.
    pub fn retain_newest_records(&mut self, record_count: u64) {
        self.record_sizes = self
            .record_sizes
            .split_off(self.record_sizes.len().saturating_sub(record_count as usize));
        let byte_count: u64 = self.record_sizes.iter().map(|size| size.byte_count).sum();
        self.reservation.set_bytes(byte_count * MEMTABLE_MEMORY_FACTOR);
    }
}

/// Returns an empty reservation that counts towards no tenant's share.
pub(crate) fn open_reservation(ledger: &MemoryLedger, memory_use: MemoryUse) -> Reservation {
    ledger.open_account(TenantKey::NODE, memory_use).record_bytes(0)
}

pub(crate) fn measure_record(record: &[u8], schema: &TenantSchema) -> RecordSize {
    let mut byte_counts = [record.len() + ENTRY_BYTES; 2];
    let text_field_count = schema.iterate_text_fields().count();
    let text_names =
        MIN_PARSED_RECORD_BYTES.is_reached_by(record.len()).then(|| list_text_names(schema));
    // Applying a corrupt record reports the error.
    let expanded_bytes = visit_effect_fields(record, |row| {
        let row_bytes = row.map_or([0; 2], |(fields, vector_count)| {
            estimate_derived_bytes(fields, vector_count, text_field_count, text_names.as_ref())
        });
        byte_counts = [0, 1].map(|index| byte_counts[index] + ENTRY_BYTES + row_bytes[index]);
    });
    let [byte_count, max_byte_count] = byte_counts.map(|byte_count| {
        (byte_count as u64 / MEMTABLE_MEMORY_FACTOR + expanded_bytes.unwrap_or(0))
            .max(record.len() as u64)
    });
    RecordSize { byte_count, max_byte_count }
}

/// Returns the top-level names that the text fields of `schema` can lead through.
fn list_text_names(schema: &TenantSchema) -> BTreeSet<&str> {
    let mut names = BTreeSet::new();
    for (path, _) in schema.iterate_text_fields() {
        names.extend(path.match_indices('.').map(|(end, _)| &path[..end]).chain([path.as_str()]));
    }
    names
}

/// Returns the estimate under a schema with `text_field_count` text fields, and that under any schema.
/// Without `text_names`, these may be any of `fields`.
fn estimate_derived_bytes(
    fields: &[u8],
    vector_count: usize,
    text_field_count: usize,
    text_names: Option<&BTreeSet<&str>>,
) -> [usize; 2] {
    let separator_count = lantern_api::count_bytes(fields, |byte| (byte == b',') | (byte == b':'));
    let max_term_count = count_terms(fields);
    let count_declared_terms = |names: &BTreeSet<&str>| {
        let members = split_fields(fields)
            .ok()?
            .into_iter()
            .filter(|(name, _)| names.contains(name.as_str()));
        Some(members.map(|(_, json)| count_terms(json.as_bytes())).sum::<usize>())
    };
    let term_count = match text_field_count {
        0 => 0,
        _ => {
            text_names.and_then(count_declared_terms).unwrap_or(max_term_count).min(max_term_count)
        }
    };
    [(term_count, text_field_count), (max_term_count, MAX_DECLARED_FIELD_COUNT)].map(
        |(term_count, field_count)| {
            let field_count = field_count.min(separator_count.div_ceil(2));
            size_of::<Row>()
                + (KEY_BYTES * separator_count).min(get_max_cached_key_bytes(fields.len()))
                + TERM_BYTES * term_count
                + INDEXED_FIELD_BYTES
                    * (field_count.saturating_sub(1) + vector_count.saturating_sub(1))
        },
    )
}

/// Returns the memory that the rows of the memory parts of `snapshot` take besides their data.
pub(crate) fn estimate_row_overhead(snapshot: &Snapshot) -> u64 {
    let text_field_count = snapshot.get_schema().iterate_text_fields().count();
    snapshot.estimate_memory_rows(|row| {
        ENTRY_BYTES
            + estimate_derived_bytes(&row.fields, row.vectors.len(), text_field_count, None)[0]
    })
}

/// Counts the words outside names, and each CJK character twice, because it also starts a bigram.
fn count_terms(fields: &[u8]) -> usize {
    let is_word_byte = |byte: u8| byte.is_ascii_alphanumeric() | !byte.is_ascii();
    let word_count =
        count_byte_pairs(fields, |left, right| !is_word_byte(left) & is_word_byte(right));
    let name_count = count_byte_pairs(fields, |left, right| (left == b'"') & (right == b':'));
    let escape_count = count_byte_pairs(fields, |left, right| (left == b'\\') & (right == b'"'));
    word_count.saturating_sub(name_count.saturating_sub(escape_count))
        + 2 * lantern_api::count_bytes(fields, |byte| byte >= 0xE0)
}

/// Counts the adjacent bytes that satisfy `predicate`, in 8-bit lanes, which the compiler vectorizes.
fn count_byte_pairs(bytes: &[u8], predicate: impl Fn(u8, u8) -> bool) -> usize {
    let count_chunk = |(left, right): (&[u8], &[u8])| {
        let matches =
            left.iter().zip(right).map(|(&left, &right)| u8::from(predicate(left, right)));
        usize::from(matches.sum::<u8>())
    };
    bytes.chunks(128).zip(bytes.get(1..).unwrap_or_default().chunks(128)).map(count_chunk).sum()
}

/// Returns the memory for the objects of one build. A checkpoint and a merge run however full the ledger
/// is, so each gets half of [`MemoryLedger::get_max_build_buffer_bytes`].
pub(crate) fn get_output_buffer_bytes(max_buffer_bytes: u64) -> u64 {
    MAX_OUTPUT_BUFFER_BYTES.min(max_buffer_bytes / 2)
}

/// Returns the memory that building one run from `part_ids` takes.
pub(crate) async fn estimate_build_memory(
    snapshot: &Snapshot,
    part_ids: &[PartId],
    indexes_words: bool,
    max_buffer_bytes: u64,
) -> Result<u64, RunError> {
    let (mut working_bytes, mut output_bytes) = (0, 0u64);
    let (mut row_count, mut row_bytes, mut file_count) = (0, 0u64, 0);
    let (schema, mut unindexed_bytes) = (snapshot.get_schema(), 0u64);
    let term_bytes = schema.iterate_text_fields().next().map_or(0, |_| BUILD_TERM_BYTES);
    for part in snapshot.load_parts().await?.iter().filter(|part| part_ids.contains(&part.get_id()))
    {
        let summary = part.get_data().get_summary();
        output_bytes = output_bytes.saturating_add(summary.byte_count);
        file_count +=
            part.get_data().get_run().map_or(0, |run| run.get_reference().row_files.len());
        row_count += u64::from(part.get_live_row_count());
        row_bytes = row_bytes.saturating_add(summary.logical_size.row_bytes);
        if schema
            .iterate_text_fields()
            .any(|(_, field)| part.get_data().lacks_index(schema, field.id))
        {
            unindexed_bytes = unindexed_bytes.saturating_add(summary.logical_size.row_bytes);
        }
        working_bytes += BUILD_ROW_BYTES * u64::from(summary.row_count)
            + BUILD_EDGE_BYTES * u64::from(summary.edge_count);
        working_bytes += match part.get_data() {
            PartData::Run(_) => summary.byte_count.min(MAX_INPUT_BUFFER_BYTES),
            PartData::Memory(part) => {
                let step = part.get_rows().len() / SAMPLE_ROW_COUNT + 1;
                let sample = part.get_rows().iter().step_by(step);
                let term_count: usize = sample.map(|row| step * count_terms(&row.fields)).sum();
                INVERSION_FACTOR * summary.byte_count + (term_bytes * term_count) as u64
            }
        };
    }
    working_bytes += estimate_vector_buffer_bytes(schema, row_count, row_bytes, max_buffer_bytes)
        + estimate_analysis_bytes(unindexed_bytes)
        + lantern_run::estimate_extra_batch_bytes(file_count);
    working_bytes += if indexes_words { estimate_word_buffer_bytes(row_bytes) } else { 0 };
    Ok(working_bytes + output_bytes.min(get_output_buffer_bytes(max_buffer_bytes)))
}
