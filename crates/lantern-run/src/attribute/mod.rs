//! The attribute section of a run: the dictionary of [`lantern_index::attribute`].
//!
//! ```text
//! header = flags:u8 block_list separator* (block_list separator* group*)?
//! flags  = has_dotted_names | (format version - 1) << 1
//! ```
//!
//! The optional part is the [`SuffixDictionary`].

mod build;
mod find;
mod memory;
mod ordered_walk;
mod patched;
mod path_index;
mod result_cache;
mod suffix_build;
mod value_sets;
mod version_1;

use std::borrow::Cow;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use lantern_api::{Fields, VERSION_FIELD};
use lantern_index::attribute::{RowKeys, StringGroup};
use lantern_index::codec::{DecodeError, Reader, write_bytes};

pub(crate) use build::build_section;
pub use find::{find_rows, find_rows_with_vector};
pub(crate) use memory::PartCache;
pub use ordered_walk::{OrderedIndex, OrderedWalk};
pub(crate) use patched::PatchedPaths;
pub use path_index::{PathIndex, ValueWalk};
pub use value_sets::ValueSets;

use crate::{BlockList, Row, RunError, Section};

/// What this section derives from a row in memory, computed on first use.
#[derive(Debug, Default)]
pub struct RowCache(OnceLock<RowKeys>);

/// Returns the size up to which a row with `field_bytes` of JSON keeps its keys. Every key repeats
/// its path, so the keys of a row can be 25 times its size.
pub fn get_max_cached_key_bytes(field_bytes: usize) -> usize {
    4096 + field_bytes / 2
}

impl Row {
    /// Returns the row's index keys. Filters on the memtable and the first build share small ones.
    pub fn get_attribute_keys(&self) -> Result<Cow<'_, RowKeys>, RunError> {
        let cache = &self.attribute_cache.0;
        if let Some(keys) = cache.get() {
            return Ok(Cow::Borrowed(keys));
        }
        let vector_field_ids = self.vectors.iter().map(|(id, _)| id.0);
        let keys = RowKeys::extract(&self.fields, self.version.0, vector_field_ids)
            .map_err(RunError::from_memory_corruption)?;
        Ok(match keys.get_memory_bytes() <= get_max_cached_key_bytes(self.fields.len()) {
            true => Cow::Borrowed(cache.get_or_init(|| keys)),
            false => Cow::Owned(keys),
        })
    }

    /// Returns what the index keys are made from: the stored fields and [`VERSION_FIELD`].
    pub fn parse_attributes(&self) -> Result<Fields, DecodeError> {
        let mut fields: Fields = lantern_api::parse_json(&self.fields)
            .map_err(|_| DecodeError("row fields are not a JSON object"))?;
        fields.insert(VERSION_FIELD.to_owned(), self.version.0.into());
        Ok(fields)
    }
}

/// Locates the blocks of a dictionary.
#[derive(Default)]
struct Directory {
    /// Whether a top-level name of some row contains a dot.
    has_dotted_names: bool,
    /// Present in a run of format version 1, which indexes neither instants nor row versions.
    converted_paths: Option<version_1::ConvertedPaths>,
    blocks: BlockList,
    separators: Vec<Vec<u8>>,
    /// The rows of each group of consecutive blocks, kept once a range has covered the group. A
    /// wide range over unique values then decodes only the blocks at its ends.
    summaries: OnceLock<Vec<OnceLock<FixedBitSet>>>,
    /// It is created by the first condition that combines many postings.
    results: OnceLock<Box<result_cache::ResultCache>>,
    /// The bytes of the elements of `separators` and `summaries`.
    element_bytes: AtomicUsize,
    suffixes: Option<SuffixDictionary>,
}

/// A second dictionary, which orders the long strings of the large groups that share a prefix.
struct SuffixDictionary {
    /// In ascending order. The dictionary has every string of these groups.
    groups: Vec<StringGroup>,
    directory: Arc<Directory>,
}

impl Directory {
    fn encode(&self) -> Vec<u8> {
        let mut header = vec![u8::from(self.has_dotted_names) | 1 << 1];
        self.encode_blocks(&mut header);
        if let Some(suffixes) = &self.suffixes {
            suffixes.directory.encode_blocks(&mut header);
            suffixes.groups.iter().for_each(|group| write_bytes(&mut header, group.as_bytes()));
        }
        header
    }

    fn encode_blocks(&self, header: &mut Vec<u8>) {
        self.blocks.encode(header);
        self.separators.iter().for_each(|separator| write_bytes(header, separator));
    }

    fn decode_blocks(reader: &mut Reader) -> Result<Self, DecodeError> {
        let blocks = BlockList::decode(reader)?;
        let separators = blocks.iter().map(|_| reader.read_bytes().map(<[u8]>::to_vec));
        let separators: Vec<_> = separators.collect::<Result<_, _>>()?;
        let element_bytes = separators.iter().map(Vec::len).sum::<usize>().into();
        Ok(Self { blocks, separators, element_bytes, ..Self::default() })
    }

    /// Returns the dropped fields whose keys have to be ignored, or `None` if keys cannot tell: the
    /// path `a.b` may come from the field `a` or from a field named `a.b`. Then the rows are read.
    fn get_masked_prefixes<'a>(&self, mut masked_fields: Vec<&'a str>) -> Option<Vec<&'a str>> {
        if self.has_dotted_names && !masked_fields.is_empty() {
            return None;
        }
        masked_fields.retain(|name| !name.contains('.'));
        Some(masked_fields)
    }
}

impl Section for Directory {
    fn decode(header: Bytes) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(&header);
        let flags = reader.read_u8()?;
        let has_dotted_names = flags & 1 != 0;
        let converted_paths = match (flags >> 1) + 1 {
            1 => Some(version_1::ConvertedPaths::default()),
            2 => None,
            _ => return Err(DecodeError("unknown format version of the attribute section")),
        };
        let mut directory = Self::decode_blocks(&mut reader)?;
        if !reader.is_empty() {
            let suffix_directory = Arc::new(Self::decode_blocks(&mut reader)?);
            let mut groups = Vec::new();
            while !reader.is_empty() {
                let group = StringGroup::from_key(reader.read_bytes()?)
                    .filter(|group| groups.last() < Some(group))
                    .ok_or(DecodeError("invalid group of long strings"))?;
                *directory.element_bytes.get_mut() += size_of_val(&group) + group.as_bytes().len();
                groups.push(group);
            }
            directory.suffixes = Some(SuffixDictionary { groups, directory: suffix_directory });
        }
        Ok(Self { has_dotted_names, converted_paths, ..directory })
    }

    fn get_memory_bytes(&self) -> usize {
        self.element_bytes.load(Relaxed)
            + self.results.get().map_or(0, |results| size_of_val(&**results))
            + self.converted_paths.as_ref().map_or(0, |paths| paths.get_memory_bytes())
            + self.suffixes.as_ref().map_or(0, |suffixes| suffixes.directory.get_memory_bytes())
            + size_of_val(&*self.blocks)
            + size_of_val(&*self.separators)
    }
}
