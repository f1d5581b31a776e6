//! Merges the stored words of a build's inputs, and indexes the rows of the other inputs while the
//! row section copies them.

use lantern_index::codec::write_varint;
use lantern_index::text::WordSegmentBuilder;
use lantern_threshold::Threshold;

use super::merge::{SegmentInput, merge_segments};
use super::{StoredSegment, WordSection, has_stored_words};
use crate::rows::StoredRow;
use crate::text::TextReader;
use crate::{BlockList, BuildContext, BuildInput, RunError, RunWriter, SectionId, TextField};

/// The size at which the builders of all fields write a segment: about 200,000 rows with 1 kB of text.
const MAX_BUFFERED_BYTES: Threshold = Threshold::new(64 << 20, 256..=8192);
/// The vocabularies that are in memory while their segments become one.
const MAX_MERGED_VOCABULARY_BYTES: Threshold = Threshold::new(16 << 20, 128..=1024);

/// Returns the memory that indexing the words of rows with `row_bytes` takes.
pub fn estimate_word_buffer_bytes(row_bytes: u64) -> u64 {
    2 * row_bytes.min(MAX_BUFFERED_BYTES.get_value() as u64)
}

struct FieldBuilder<'a> {
    path: &'a str,
    field: &'a TextField,
    /// The inputs that store the field's words, and their segments.
    stored_input_indexes: Vec<u32>,
    stored_inputs: Vec<SegmentInput<'a>>,
    segment: WordSegmentBuilder,
    written_segments: Vec<StoredSegment>,
}

pub(crate) struct SectionBuilder<'a> {
    context: &'a BuildContext<'a>,
    fields: Vec<FieldBuilder<'a>>,
}

impl<'a> SectionBuilder<'a> {
    /// Indexes the text fields at `requested_paths`, and those whose words one of `data_inputs` stores.
    /// Unlike those of `context`, these include the runs without live data.
    pub async fn new(
        context: &'a BuildContext<'a>,
        data_inputs: &[BuildInput],
        requested_paths: &[String],
    ) -> Result<Self, RunError> {
        let (mut paths, mut fields) = (Vec::from_iter(requested_paths), Vec::new());
        for (path, field) in Vec::from_iter(context.schema.iterate_text_fields()) {
            let (mut stored_input_indexes, mut stored_inputs) = (Vec::new(), Vec::new());
            for (index, new_ordinals) in context.row_maps.iter().enumerate() {
                let Some(run) = context.inputs[index].data.get_run() else {
                    // A dead run may be damaged. The next pattern query then requests the words again.
                    if let Some(run) = data_inputs[index].data.get_run()
                        && let Ok(true) =
                            has_stored_words(run, field.id, context.read_options).await
                    {
                        paths.push(path);
                    }
                    continue;
                };
                let section =
                    run.get_section::<WordSection>(SectionId::Words, context.read_options).await?;
                if let Some(segments) = section.fields.get(&field.id) {
                    paths.push(path);
                    stored_input_indexes.push(index as u32);
                    stored_inputs.extend(segments.iter().cloned().map(|segment| SegmentInput {
                        run,
                        segment,
                        new_ordinals,
                    }));
                }
            }
            let (segment, written_segments) = Default::default();
            fields.push(FieldBuilder {
                path,
                field,
                stored_input_indexes,
                stored_inputs,
                segment,
                written_segments,
            });
        }
        fields.retain(|field| paths.iter().any(|path| *path == field.path));
        Ok(Self { context, fields })
    }

    pub fn is_empty(&self) -> bool {
        self.fields.is_empty()
    }

    pub async fn add_row(
        &mut self,
        ordinal: u32,
        row: &StoredRow,
        writer: &mut RunWriter,
    ) -> Result<(), RunError> {
        let input_index = self.context.row_sources[ordinal as usize].input_index;
        let needs_row = |field: &FieldBuilder| !field.stored_input_indexes.contains(&input_index);
        if self.fields.iter().any(needs_row) {
            let report = RunError::from_memory_corruption;
            let row = row.clone().decompress_row(&[], &[]).map_err(report)?;
            let mut reader = TextReader::new(&row).map_err(report)?;
            for FieldBuilder { path, field, segment, .. } in
                self.fields.iter_mut().filter(|field| needs_row(field))
            {
                let add_texts =
                    |texts: &[&str]| segment.add_texts(ordinal, field.get_analyzer(), texts);
                reader.map_texts(path, field, add_texts).map_err(report)?;
            }
        }
        if MAX_BUFFERED_BYTES
            .is_reached_by(self.fields.iter().map(|field| field.segment.get_memory_bytes()).sum())
        {
            self.write_segments(writer).await?;
        }
        Ok(())
    }

    async fn write_segments(&mut self, writer: &mut RunWriter) -> Result<(), RunError> {
        for builder in &mut self.fields {
            if builder.segment.get_memory_bytes() == 0 {
                continue;
            }
            let segment = std::mem::take(&mut builder.segment).finish();
            let (vocabulary, mut blocks) =
                (writer.write_block(&segment.vocabulary).await?, BlockList::default());
            for block in &segment.blocks {
                blocks.0.push(writer.write_block(block).await?);
            }
            builder.written_segments.push(StoredSegment { vocabulary, blocks });
        }
        Ok(())
    }

    /// Writes the remaining blocks of the section and returns its header.
    pub async fn finish_section(mut self, writer: &mut RunWriter) -> Result<Vec<u8>, RunError> {
        self.write_segments(writer).await?;
        let mut header = Vec::new();
        for FieldBuilder { field, stored_inputs, mut written_segments, .. } in self.fields {
            let mut group_bytes = 0;
            let groups = Vec::from_iter(stored_inputs.split_inclusive(|input| {
                group_bytes += input.segment.vocabulary.length as usize;
                MAX_MERGED_VOCABULARY_BYTES
                    .is_reached_by(group_bytes)
                    .then(|| group_bytes = 0)
                    .is_some()
            }));
            for inputs in groups {
                written_segments
                    .push(merge_segments(inputs, self.context.read_options, writer).await?);
            }
            write_varint(&mut header, field.id.0.into());
            write_varint(&mut header, written_segments.len() as u64);
            for segment in written_segments {
                segment.vocabulary.encode(&mut header);
                segment.blocks.encode(&mut header);
            }
        }
        Ok(header)
    }
}
