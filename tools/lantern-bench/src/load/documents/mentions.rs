//! Checks that `$reachable` misses no row: counts it, and replays the commits up to each count.

use std::collections::BTreeMap;
use std::sync::Arc;

use lantern_check::history::{Promise, TransactionId, TransactionOutcome};
use rand::Rng;
use rand::rngs::SmallRng;

use super::{ChangeKind, Document, draw_entity, format_permission_filter};
use crate::http::RetryPolicy;
use crate::load::dataset::{ChunkVersion, Dataset, GROUP_COUNT};
use crate::load::query::{COLD_QUERY_TIMEOUT_MS, SearchFilter};
use crate::load::tenant::TenantState;
use crate::load::{Driver, Tenant};

/// The answer to: how many chunks that `group` may read have an edge to `entity`?
#[derive(Debug)]
pub(super) struct MentionCount {
    position: u64,
    entity: u32,
    group: u32,
    count: Option<u64>,
}

#[derive(Clone, Copy)]
struct ChunkState {
    groups: [u32; 2],
    edge_writer: TransactionId,
    vector_writer: TransactionId,
}

/// The chunks of a tenant after a prefix of its commits.
struct Replay<'a> {
    dataset: &'a Dataset,
    tenant: &'a Tenant,
    /// The commits after the prefix, by position.
    remaining_changes: BTreeMap<u64, &'a (TransactionId, ChangeKind, Document)>,
    chunks: BTreeMap<u32, ChunkState>,
    /// By entity and group.
    mention_counts: BTreeMap<(u32, u32), i64>,
}

impl<'a> Replay<'a> {
    fn new(dataset: &'a Dataset, tenant: &'a Tenant, state: &'a TenantState) -> Self {
        let remaining_changes = (state.documents.changes.iter())
            .filter_map(|change| match state.history.get_outcome(change.0) {
                TransactionOutcome::Committed { position } => Some((position, change)),
                _ => None,
            })
            .collect();
        let (chunks, mention_counts) = Default::default();
        Self { dataset, tenant, remaining_changes, chunks, mention_counts }
    }

    fn advance_to_position(&mut self, position: u64) {
        while let Some(entry) = self.remaining_changes.first_entry()
            && *entry.key() <= position
        {
            let &(writer, kind, Document { ref keys, groups, .. }) = entry.remove();
            for key in keys.clone() {
                let previous = self.chunks.remove(&key);
                let next = match kind {
                    ChangeKind::Delete => None,
                    ChangeKind::PatchPermissions => {
                        previous.map(|chunk| ChunkState { groups, ..chunk })
                    }
                    ChangeKind::PatchVectors => {
                        previous.map(|chunk| ChunkState { vector_writer: writer, ..chunk })
                    }
                    _ => Some(ChunkState { groups, edge_writer: writer, vector_writer: writer }),
                };
                self.add_mentions(key, previous, -1);
                self.add_mentions(key, next, 1);
                self.chunks.extend(next.map(|chunk| (key, chunk)));
            }
        }
    }

    fn add_mentions(&mut self, key: u32, chunk: Option<ChunkState>, increment: i64) {
        let Some(ChunkState { groups, edge_writer: writer, .. }) = chunk else { return };
        let version = ChunkVersion { tenant_index: self.tenant.index, key, writer };
        for entity in self.dataset.generate_mentions(version, self.tenant.entity_count) {
            for group in groups {
                *self.mention_counts.entry((entity, group)).or_default() += increment;
            }
        }
    }
}

impl Driver {
    /// Counts the visible chunks of a random entity, and returns whether it got an answer.
    pub(in crate::load) async fn read_mention_count(
        self: &Arc<Self>,
        tenant: &Arc<Tenant>,
        policy: RetryPolicy,
        random: &mut SmallRng,
    ) -> bool {
        let entity = draw_entity(tenant.entity_count, random);
        let group = random.random_range(0..GROUP_COUNT);
        let body = format!(
            r#"{{"timeout_ms":{COLD_QUERY_TIMEOUT_MS},"filter":{},"queries":[{{{}"type":"count"}}]}}"#,
            format_permission_filter(group),
            SearchFilter::Entity(entity).format_pair(),
        );
        let Some((read, response)) = self.send_query(tenant, body.into_bytes(), None, policy).await
        else {
            return false;
        };
        let count = response.results.first().and_then(|result| result.count);
        let mut state = tenant.state.lock();
        state.documents.mention_counts.push(MentionCount {
            position: read.position,
            entity,
            group,
            count,
        });
        state.history.record_read(read, Vec::new());
        true
    }

    /// Compares each count with the replay, unless the outcome of a commit is unknown.
    pub(in crate::load) fn check_mention_counts(&self, tenant: &Tenant) {
        let mut state = tenant.state.lock();
        let mut answers = std::mem::take(&mut state.documents.mention_counts);
        if answers.is_empty() || !state.history.find_unknown_transactions().is_empty() {
            return;
        }
        answers.sort_by_key(|answer| answer.position);
        let mut replay = Replay::new(&self.dataset, tenant, &state);
        let find_violation = |answer: MentionCount| {
            replay.advance_to_position(answer.position);
            let expected = *replay.mention_counts.entry((answer.entity, answer.group)).or_default();
            (answer.count != Some(expected as u64))
                .then(|| format!("{answer:?}, expected {expected}"))
        };
        let violations: Vec<_> = answers.into_iter().filter_map(find_violation).collect();
        for message in violations {
            state.history.record_violation(Promise::ValidAnswer, message);
        }
    }

    /// The key of each live row, and the transaction that wrote its vector.
    pub(in crate::load) fn list_vector_writers(
        &self,
        tenant: &Tenant,
    ) -> Vec<(u32, TransactionId)> {
        let state = tenant.state.lock();
        let mut replay = Replay::new(&self.dataset, tenant, &state);
        replay.advance_to_position(u64::MAX);
        replay.chunks.into_iter().map(|(key, chunk)| (key, chunk.vector_writer)).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lantern_check::history::Reply;

    use super::*;
    use crate::{BenchArguments, http::Router};

    #[test]
    fn a_count_must_match_the_documents_at_its_position() {
        for (position, group, count, is_correct) in
            [(1, 0, 3, true), (1, 0, 2, false), (2, 0, 3, false), (2, 1, 3, true), (3, 1, 3, false)]
        {
            let flags = "documents --tenants 1 --preload 1 --bulk-rows 0".split(' ');
            let settings = BenchArguments::parse_flags(flags).unwrap().resolve_settings().unwrap();
            let router = Router::new(Default::default(), 1, true, false);
            let driver = Driver::new(settings, router.into()).unwrap();
            let mut state = driver.tenants[0].state.lock();
            let changes = [
                (ChangeKind::Insert, 0),
                (ChangeKind::PatchPermissions, 1),
                (ChangeKind::Delete, 1),
            ];
            for (position, (kind, group)) in (1..).zip(changes) {
                let id = state.history.begin_transaction(Duration::ZERO, &[], &[]);
                state.history.record_reply(
                    id,
                    Duration::ZERO,
                    Duration::ZERO,
                    Reply::Replayed { position },
                );
                let document = Document { keys: 1..4, groups: [group, 8], version: 0 };
                state.documents.changes.push((id, kind, document));
            }
            state.documents.mention_counts.push(MentionCount {
                position,
                entity: 0,
                group,
                count: Some(count),
            });
            drop(state);
            assert_eq!(driver.check_histories().is_clean(), is_correct, "{count} at {position}");
        }
    }
}
