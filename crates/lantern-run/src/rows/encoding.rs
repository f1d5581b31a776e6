//! The stored form of a row. Each row is compressed alone, so a merge copies it unchanged.
//!
//! ```text
//! fields_block  = (id:bytes version:varint value)*
//! vectors_block = ((field_id+1:varint value)* 0x00)*
//! value         = length:varint data:bytes        compressed if `data` is shorter than `length`
//! ```
//!
//! The `length` of a vector is that of its f32 values. Its `data` holds f16 values if it has half
//! that size, which packed f32 values always exceed.

use std::cell::RefCell;

use bytes::Bytes;
use compact_str::CompactString;
use lantern_api::limits::MAX_EFFECT_BYTES;
use lantern_api::{Position, VectorType, convert_f16_to_f32, convert_f32_to_f16};
use lantern_index::codec::{DecodeError, Reader, write_bytes, write_varint};
use lantern_index::prefetch::prefetch_prefix;
use lantern_index::vector::{pack_floats, unpack_floats};
use lantern_threshold::Threshold;
use smallvec::SmallVec;
use zstd::zstd_safe::{CCtx, DCtx, compress_bound};

use crate::row::remove_fields;
use crate::{FieldId, Row, RowVectors, VectorField};

/// Shorter fields gain about as much as the header and the entropy table of a frame take.
const MIN_COMPRESSED_FIELDS_BYTES: Threshold = Threshold::new(256, 32..=128);
const COMPRESSION_LEVEL: i32 = 1;

thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::default();
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::default();
}

/// The fields or one vector of a row.
#[derive(Clone, Default)]
pub(crate) struct StoredValue {
    /// The uncompressed size.
    pub length: usize,
    data: Bytes,
}

impl StoredValue {
    fn new(data: &Bytes) -> Self {
        Self { length: data.len(), data: data.clone() }
    }

    pub fn is_compressed(&self) -> bool {
        self.data.len() < self.length
    }

    fn replace_if_shorter(&mut self, compressed: Vec<u8>) {
        if compressed.len() < self.length {
            // The spare capacity is as large as the uncompressed value.
            self.data = compressed.into_boxed_slice().into();
        }
    }

    fn encode(&self, block: &mut Vec<u8>) {
        write_varint(block, self.length as u64);
        write_bytes(block, &self.data);
    }

    fn decode(reader: &mut Reader, block: &Bytes) -> Result<Self, DecodeError> {
        let (length, data) = (reader.read_varint_u32()? as usize, reader.read_bytes()?);
        match (data.len()..=MAX_EFFECT_BYTES).contains(&length) {
            true => Ok(Self { length, data: block.slice_ref(data) }),
            false => Err(DecodeError("row value has an invalid length")),
        }
    }
}

#[derive(Clone, Default)]
pub(crate) struct StoredRow {
    pub id: CompactString,
    version: Position,
    pub fields: StoredValue,
    pub vectors: SmallVec<[(FieldId, StoredValue); 1]>,
}

impl StoredRow {
    /// Returns `row` without compression.
    pub fn new(row: &Row) -> Self {
        let vectors = row.vectors.iter().map(|(id, vector)| (*id, StoredValue::new(vector)));
        let fields = StoredValue::new(&row.fields);
        Self { id: row.id.clone(), version: row.version, fields, vectors: vectors.collect() }
    }

    /// Starts loading the values into the CPU cache.
    pub fn prefetch_values(&self) {
        prefetch_prefix(&self.fields.data);
        self.vectors.first().inspect(|(_, vector)| prefetch_prefix(&vector.data));
    }

    /// Returns the size of the id and of the values as they are stored.
    pub fn count_stored_bytes(&self) -> usize {
        let vector_bytes: usize = self.vectors.iter().map(|(_, vector)| vector.data.len()).sum();
        self.id.len() + self.fields.data.len() + vector_bytes
    }

    /// Returns the size of the id and of the values without compression.
    pub fn count_logical_bytes(&self) -> usize {
        let vector_bytes: usize = self.vectors.iter().map(|(_, vector)| vector.length).sum();
        self.id.len() + self.fields.length + vector_bytes
    }

    /// Compresses the values that are not compressed yet, where that makes them shorter.
    pub fn compress_values(&mut self, vector_fields: &[VectorField]) {
        if !self.fields.is_compressed()
            && MIN_COMPRESSED_FIELDS_BYTES.is_reached_by(self.fields.length)
        {
            let mut frame = Vec::with_capacity(compress_bound(self.fields.length));
            COMPRESSOR
                .with_borrow_mut(|context| {
                    context.compress(&mut frame, &self.fields.data, COMPRESSION_LEVEL)
                })
                .expect("frame has the capacity of compress_bound");
            self.fields.replace_if_shorter(frame);
        }
        for (id, vector) in self.vectors.iter_mut().filter(|(_, vector)| !vector.is_compressed()) {
            let field = vector_fields.iter().find(|field| field.id == *id);
            vector.replace_if_shorter(match field.map(|field| field.vector_type) {
                Some(VectorType::F16) => convert_f32_to_f16(&vector.data),
                _ => pack_floats(&vector.data),
            });
        }
    }

    pub fn decompress_vector(&self, field: &VectorField) -> Result<Option<Bytes>, DecodeError> {
        match self.vectors.iter().find(|(id, _)| *id == field.id) {
            None => Ok(None),
            Some((_, vector)) if vector.length != 4 * field.dimensions => {
                Err(DecodeError("vector does not have its field's dimension count"))
            }
            Some((_, vector)) if vector.data.len() == 2 * field.dimensions => {
                Ok(Some(convert_f16_to_f32(&vector.data).into()))
            }
            Some((_, vector)) if vector.is_compressed() => {
                Ok(Some(unpack_floats(&vector.data, field.dimensions)?.into()))
            }
            Some((_, vector)) => Ok(Some(vector.data.clone())),
        }
    }

    /// Returns the row without `masked_fields`, and with its vectors of `vector_fields`.
    pub fn decompress_row(
        self,
        masked_fields: &[&str],
        vector_fields: &[VectorField],
    ) -> Result<Row, DecodeError> {
        let mut vectors = RowVectors::new();
        for field in vector_fields {
            vectors.extend(self.decompress_vector(field)?.map(|vector| (field.id, vector)));
        }
        let StoredValue { length, data: mut fields } = self.fields;
        if fields.len() < length {
            let mut output = Vec::with_capacity(length);
            if DECOMPRESSOR.with_borrow_mut(|context| context.decompress(&mut output, &fields))
                != Ok(length)
            {
                return Err(DecodeError("row fields are not a valid Zstandard frame"));
            }
            fields = output.into();
        }
        let fields = remove_fields(&fields, masked_fields)?.unwrap_or(fields);
        Ok(Row::new(self.id, self.version, fields, vectors))
    }

    pub fn encode(&self, fields_block: &mut Vec<u8>, vectors_block: &mut Vec<u8>) {
        write_bytes(fields_block, self.id.as_bytes());
        write_varint(fields_block, self.version.0);
        self.fields.encode(fields_block);
        for (field_id, vector) in &self.vectors {
            write_varint(vectors_block, u64::from(field_id.0) + 1);
            vector.encode(vectors_block);
        }
        vectors_block.push(0);
    }

    /// Sets the id, the version and the fields from the entry that follows `skip_count` others.
    pub fn decode_fields(
        &mut self,
        reader: &mut Reader,
        block: &Bytes,
        skip_count: u32,
    ) -> Result<(), DecodeError> {
        for _ in 0..skip_count {
            reader.read_bytes()?;
            reader.read_varint()?;
            skip_value(reader)?;
        }
        self.id = reader.read_str()?.into();
        self.version = Position(reader.read_varint()?);
        self.fields = StoredValue::decode(reader, block)?;
        Ok(())
    }

    /// Sets the vectors from the entry that follows `skip_count` others.
    pub fn decode_vectors(
        &mut self,
        reader: &mut Reader,
        block: &Bytes,
        skip_count: u32,
    ) -> Result<(), DecodeError> {
        for _ in 0..skip_count {
            while reader.read_varint()? != 0 {
                skip_value(reader)?;
            }
        }
        while let Some(field_id) = reader.read_varint_u32()?.checked_sub(1) {
            self.vectors.push((FieldId(field_id), StoredValue::decode(reader, block)?));
        }
        Ok(())
    }
}

fn skip_value(reader: &mut Reader) -> Result<(), DecodeError> {
    reader.read_varint()?;
    reader.read_bytes().map(drop)
}
