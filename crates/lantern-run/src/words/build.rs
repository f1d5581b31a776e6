//! Indexes the words of rows while the row section copies them.

use lantern_index::codec::write_varint;
use lantern_index::text::WordSegmentBuilder;
use lantern_threshold::Threshold;

use super::has_stored_words;
use crate::rows::StoredRow;
use crate::{BlockList, BuildContext, RunError, RunWriter, TextField};

/// The size at which the builders of all fields write a segment: about 200,000 rows with 1 kB of text.
const MAX_BUFFERED_BYTES: Threshold = Threshold::new(64 << 20, 256..=8192);

/// Returns the memory that indexing the words of rows with `row_bytes` takes.
pub fn estimate_word_buffer_bytes(row_bytes: u64) -> u64 {
    2 * row_bytes.min(MAX_BUFFERED_BYTES.get_value() as u64)
}

struct FieldBuilder<'a> {
    path: &'a str,
    field: &'a TextField,
    segment: WordSegmentBuilder,
    /// The encoded addresses of each segment that has been written.
    directories: Vec<Vec<u8>>,
}

pub(crate) struct SectionBuilder<'a>(Vec<FieldBuilder<'a>>);

impl<'a> SectionBuilder<'a> {
    /// Indexes the text fields at `requested_paths`, and those whose words an input stores.
    pub async fn new(
        context: &BuildContext<'a>,
        requested_paths: &[String],
    ) -> Result<Self, RunError> {
        let fields = Vec::from_iter(context.schema.iterate_text_fields());
        let mut paths = Vec::from_iter(requested_paths);
        for input in context.inputs {
            let Some(run) = input.data.get_run() else { continue };
            for &(path, field) in &fields {
                paths.extend(
                    has_stored_words(run, field.id, context.read_options).await?.then_some(path),
                );
            }
        }
        let builders =
            fields.into_iter().filter(|(path, _)| paths.contains(path)).map(|(path, field)| {
                FieldBuilder { path, field, segment: Default::default(), directories: Vec::new() }
            });
        Ok(Self(builders.collect()))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub async fn add_row(
        &mut self,
        ordinal: u32,
        row: &StoredRow,
        writer: &mut RunWriter,
    ) -> Result<(), RunError> {
        let row = row.clone().decompress_row(&[], &[]).map_err(RunError::from_memory_corruption)?;
        for FieldBuilder { path, field, segment, .. } in &mut self.0 {
            (row.map_texts(path, field, |texts| {
                segment.add_texts(ordinal, field.get_analyzer(), texts)
            }))
            .map_err(RunError::from_memory_corruption)?;
        }
        if MAX_BUFFERED_BYTES
            .is_reached_by(self.0.iter().map(|field| field.segment.get_memory_bytes()).sum())
        {
            self.write_segments(writer).await?;
        }
        Ok(())
    }

    async fn write_segments(&mut self, writer: &mut RunWriter) -> Result<(), RunError> {
        for builder in &mut self.0 {
            if builder.segment.get_memory_bytes() == 0 {
                continue;
            }
            let segment = std::mem::take(&mut builder.segment).finish();
            let (mut directory, mut blocks) = (Vec::new(), BlockList::default());
            writer.write_block(&segment.vocabulary).await?.encode(&mut directory);
            for block in &segment.blocks {
                blocks.0.push(writer.write_block(block).await?);
            }
            blocks.encode(&mut directory);
            builder.directories.push(directory);
        }
        Ok(())
    }

    /// Writes the remaining blocks of the section and returns its header.
    pub async fn finish_section(mut self, writer: &mut RunWriter) -> Result<Vec<u8>, RunError> {
        self.write_segments(writer).await?;
        let mut header = Vec::new();
        for FieldBuilder { field, directories, .. } in self.0 {
            write_varint(&mut header, field.id.0.into());
            write_varint(&mut header, directories.len() as u64);
            header.extend(directories.concat());
        }
        Ok(header)
    }
}
