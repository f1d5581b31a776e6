//! The `documents` workload: whole documents, their permissions, and edges to popular entities.
//!
//! Every row is a self-describing chunk, so the history and the audit are those of the other
//! workloads. A tenant's first keys are its entities, which every group sees and no commit changes.
//! A document is a range of later keys, and has at most one commit in flight.

mod commit;
mod mentions;

use std::ops::Range;

use lantern_check::chunk::MAX_EDGE_COUNT;
use lantern_check::history::TransactionId;
use rand::Rng;
use rand::rngs::SmallRng;
use rand_distr::Zipf;

use super::dataset::{ChunkVersion, Dataset, GROUP_COUNT};
pub(super) use commit::BULK_BATCH_ROW_COUNT;
use mentions::MentionCount;

pub(super) const ROWS_PER_ENTITY: u32 = 50;
/// The group of the entities, which every permission filter includes.
const PUBLIC_GROUP: u32 = GROUP_COUNT;
const MAX_DOCUMENT_ROW_COUNT: f64 = 400.0;

#[derive(Clone, Debug)]
struct Document {
    keys: Range<u32>,
    /// The groups that may read it.
    groups: [u32; 2],
    /// The version of its first chunk.
    version: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ChangeKind {
    Insert,
    Replace,
    Delete,
    PatchPermissions,
    PatchVectors,
    /// Overwrites the first chunk, with its version as a precondition.
    ConditionalUpdate,
    /// The same with an outdated version, so it must abort.
    ConflictingUpdate,
}

/// What the generator has sent to one tenant, and the graph answers that it has yet to check.
#[derive(Default)]
pub struct Documents {
    idle_documents: Vec<Document>,
    /// Each transaction, with the keys that it writes and their groups afterwards.
    changes: Vec<(TransactionId, ChangeKind, Document)>,
    mention_counts: Vec<MentionCount>,
}

/// 1 to 400, and 15 on average.
fn draw_document_row_count(random: &mut SmallRng) -> u32 {
    random.sample(Zipf::new(MAX_DOCUMENT_ROW_COUNT, 1.5).expect("the parameters are valid")) as u32
}

/// The key of an entity, by Zipf's law.
pub(super) fn draw_entity(entity_count: u32, random: &mut SmallRng) -> u32 {
    let ranks = Zipf::new(f64::from(entity_count), 1.0).expect("every tenant has an entity");
    random.sample(ranks) as u32 - 1
}

pub(super) fn format_permission_filter(group: u32) -> String {
    format!(r#"{{"groups":{{"$in":["group-{group}","group-{PUBLIC_GROUP}"]}}}}"#)
}

pub(super) fn list_permitted_groups(group: u32) -> [u32; 2] {
    [group, PUBLIC_GROUP]
}

/// The number of outgoing edges. It depends only on the key, so a patch knows it too.
fn count_mentions(key: u32, entity_count: u32) -> u32 {
    if key < entity_count { 0 } else { (1 + key % MAX_EDGE_COUNT as u32).min(entity_count) }
}

impl Dataset {
    /// The distinct entities that the edges of `version` point to.
    fn generate_mentions(&self, version: ChunkVersion, entity_count: u32) -> Vec<u32> {
        // Another stream than the vector's, whose first draw is its topic.
        let mut random = self.create_random(ChunkVersion { key: !version.key, ..version });
        let mut entities = Vec::new();
        while entities.len() < count_mentions(version.key, entity_count) as usize {
            let entity = draw_entity(entity_count, &mut random);
            if !entities.contains(&entity) {
                entities.push(entity);
            }
        }
        entities
    }
}
