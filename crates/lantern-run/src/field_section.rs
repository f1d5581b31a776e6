//! A section with one index for each declared field that its rows use.
//!
//! ```text
//! header = (field_id:varint index)*
//! ```

use std::sync::Arc;

use bytes::Bytes;
use lantern_cache::ReadOptions;
use lantern_index::codec::{DecodeError, Reader, write_varint};

use crate::{FieldId, Run, RunError, Section, SectionId};

pub(crate) trait FieldIndex: Send + Sync + Sized + 'static {
    const SECTION_ID: SectionId;

    fn encode(&self, output: &mut Vec<u8>);

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError>;

    fn get_memory_bytes(&self) -> usize;
}

struct FieldSection<T>(Vec<(FieldId, Arc<T>)>);

impl<T: FieldIndex> Section for FieldSection<T> {
    fn decode(header: Bytes) -> Result<Self, DecodeError> {
        let (mut reader, mut indexes) = (Reader::new(&header), Vec::new());
        while !reader.is_empty() {
            indexes.push((FieldId(reader.read_varint_u32()?), Arc::new(T::decode(&mut reader)?)));
        }
        Ok(Self(indexes))
    }

    fn get_memory_bytes(&self) -> usize {
        self.0.iter().map(|(_, index)| size_of::<T>() + index.get_memory_bytes()).sum()
    }
}

pub(crate) fn append_field_index(header: &mut Vec<u8>, field_id: FieldId, index: &impl FieldIndex) {
    write_varint(header, field_id.0.into());
    index.encode(header);
}

/// Returns `None` if no row of `run` has the field.
pub(crate) async fn load_field_index<T: FieldIndex>(
    run: &Run,
    field_id: FieldId,
    options: ReadOptions,
) -> Result<Option<Arc<T>>, RunError> {
    let section = run.get_section::<FieldSection<T>>(T::SECTION_ID, options).await?;
    Ok(section.0.iter().find(|(id, _)| *id == field_id).map(|(_, index)| index.clone()))
}
