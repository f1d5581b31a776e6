//! Finds the rows whose distinct scalars at a path are exactly one of several sets.
//!
//! The sets are sorted, and form a trie. One ascending walk over the dictionary of the path meets the
//! scalars of every row in that same order, and moves the row one step down the trie for each. A row
//! matches if it ends at the last node of a set. So the cost is one pass over the postings of the
//! path, whatever the number of sets, and no row is read.

use fixedbitset::FixedBitSet;
use foldhash::HashMap;
use lantern_index::attribute::KeyRange;

use super::PathIndex;
use super::path_index::reserve_memory;
use crate::{PartData, ReadOptions, RunError, TenantSchema};

const ROOT_NODE: u32 = 0;
/// The node of a row whose scalars start no set. It has no children.
const MISMATCH_NODE: u32 = 1;

/// Sets of scalars in the encoding of [`lantern_index::attribute::encode_indexed_value`].
pub struct ValueSets<'a> {
    /// For each scalar, the child that it leads to from each node.
    transitions: HashMap<&'a [u8], HashMap<u32, u32>>,
    final_nodes: FixedBitSet,
}

impl<'a> ValueSets<'a> {
    /// The scalars of each of `sets` must be distinct and ascending.
    pub fn new(sets: &'a [Vec<Vec<u8>>]) -> Self {
        let mut trie = Self { transitions: HashMap::default(), final_nodes: FixedBitSet::new() };
        let mut last_node = MISMATCH_NODE;
        for set in sets {
            let node = set.iter().fold(ROOT_NODE, |node, value| {
                *trie.transitions.entry(value).or_default().entry(node).or_insert_with(|| {
                    last_node += 1;
                    last_node
                })
            });
            trie.final_nodes.grow_and_insert(node as usize);
        }
        trie
    }

    /// Returns the rows of `part`, dead ones included, that have one of the sets at `path`. If the
    /// keys of `part` cannot answer for `path`, it reads all rows.
    pub async fn find_rows(
        &self,
        part: &PartData,
        schema: &TenantSchema,
        path: &str,
        options: ReadOptions,
    ) -> Result<FixedBitSet, RunError> {
        let mut rows = FixedBitSet::with_capacity(part.get_summary().row_count as usize);
        rows.insert_range(..);
        let index = PathIndex::open(part, schema, path, &rows, options).await?;
        rows.clear();
        let _reservation = reserve_memory(rows.len() * size_of::<u32>())?;
        let mut nodes = vec![ROOT_NODE; rows.len()];
        let mut walk = index.walk_whole_range(&KeyRange::cover_scalars());
        while walk.advance().await? {
            let children = self.transitions.get(walk.get_value());
            walk.visit_ordinals(|ordinal| {
                let node = &mut nodes[ordinal as usize];
                *node = *children.and_then(|children| children.get(node)).unwrap_or(&MISMATCH_NODE);
            })?;
        }
        let is_final = |ordinal: &usize| self.final_nodes.contains(nodes[*ordinal] as usize);
        rows.extend((0..nodes.len()).filter(is_final));
        Ok(rows)
    }
}
