//! Builds and sends the commits of documents.

use std::io::Write as _;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, ensure};
use indicatif::ProgressBar;
use lantern_check::chunk::format_id;
use lantern_check::history::{Precondition, TransactionId, TransactionOutcome, Write};
use rand::Rng;
use rand::rngs::SmallRng;

use super::{ChangeKind, Document, PUBLIC_GROUP, count_mentions, draw_document_row_count};
use crate::http::{RetryPolicy, Workers};
use crate::load::commit::Transaction;
use crate::load::dataset::{ChunkVersion, draw_groups};
use crate::load::{Driver, Tenant};

/// The rows of one commit of the bulk load, and of one that writes entities.
pub const BULK_BATCH_ROW_COUNT: u32 = 200;

fn draw_change_kind(random: &mut SmallRng) -> ChangeKind {
    match random.random_range(0..100) {
        0..10 => ChangeKind::Insert,
        10..20 => ChangeKind::Delete,
        20..40 => ChangeKind::Replace,
        40..55 => ChangeKind::PatchPermissions,
        55..65 => ChangeKind::PatchVectors,
        65..95 => ChangeKind::ConditionalUpdate,
        _ => ChangeKind::ConflictingUpdate,
    }
}

impl Tenant {
    fn create_document(&self, keys: Range<u32>, random: &mut SmallRng) -> Document {
        let is_entity = keys.start < self.entity_count;
        let groups = if is_entity { [PUBLIC_GROUP; 2] } else { draw_groups(random) };
        Document { keys, groups, version: 0 }
    }

    fn allocate_document(&self, row_count: u32, random: &mut SmallRng) -> Document {
        let key_limit = &mut self.state.lock().key_limit;
        *key_limit += row_count;
        self.create_document(*key_limit - row_count..*key_limit, random)
    }

    fn take_idle_document(&self, random: &mut SmallRng) -> Option<Document> {
        let documents = &mut self.state.lock().documents.idle_documents;
        let index = (!documents.is_empty()).then(|| random.random_range(0..documents.len()))?;
        Some(documents.swap_remove(index))
    }

    fn generate_preloaded_documents(&self, mut random: SmallRng) -> Vec<Document> {
        let (mut documents, mut start) = (Vec::new(), 0);
        while start < self.preloaded_row_count {
            let end = match start < self.entity_count {
                true => self.entity_count.min(start + BULK_BATCH_ROW_COUNT),
                false => self.preloaded_row_count.min(start + draw_document_row_count(&mut random)),
            };
            documents.push(self.create_document(start..end, &mut random));
            start = end;
        }
        documents
    }
}

impl Driver {
    pub(in crate::load) async fn preload_documents(
        self: &Arc<Self>,
        workers: &Workers,
        progress: &ProgressBar,
    ) -> Result<()> {
        let mut documents = Vec::new();
        for tenant in &self.tenants {
            let random = self.create_random((tenant.index as u64 + 1) << 32);
            let generated = tenant.generate_preloaded_documents(random).into_iter();
            documents.extend(generated.map(|document| (tenant.clone(), document)));
        }
        // Each tenant's documents are spread over the whole preload, so that all nodes stay busy.
        documents.sort_by_key(|(tenant, document)| {
            (u64::from(document.keys.start) << 24) / u64::from(tenant.preloaded_row_count)
        });
        let load = |driver: Arc<Self>, (tenant, document): (Arc<Tenant>, Document)| {
            progress.inc(document.keys.len() as u64);
            async move {
                let policy = RetryPolicy::PERSISTENT;
                let is_done =
                    driver.send_change(&tenant, ChangeKind::Insert, document, policy).await;
                ensure!(is_done, "tenant {}: a preload commit failed", tenant.name);
                tenant.state.lock().last_commit = None;
                Ok(())
            }
        };
        self.run_for_each(workers, documents, 40, load).await.map(drop)
    }

    /// Inserts the next rows of the bulk load, and returns whether they were acknowledged.
    pub(in crate::load) async fn send_bulk_commit(
        self: &Arc<Self>,
        tenant: &Arc<Tenant>,
        policy: RetryPolicy,
        random: &mut SmallRng,
    ) -> bool {
        let document = tenant.allocate_document(BULK_BATCH_ROW_COUNT, random);
        self.send_change(tenant, ChangeKind::Insert, document, policy).await
    }

    /// Changes a random document, and returns whether the commit had its expected outcome.
    pub(in crate::load) async fn send_document_commit(
        self: &Arc<Self>,
        tenant: &Arc<Tenant>,
        policy: RetryPolicy,
        random: &mut SmallRng,
    ) -> bool {
        let kind = draw_change_kind(random);
        let existing = (kind != ChangeKind::Insert).then(|| tenant.take_idle_document(random));
        let (kind, mut document) = match existing.flatten() {
            Some(document) => (kind, document),
            None => (
                ChangeKind::Insert,
                tenant.allocate_document(draw_document_row_count(random), random),
            ),
        };
        if kind == ChangeKind::PatchPermissions {
            document.groups = draw_groups(random);
        }
        self.send_change(tenant, kind, document, policy).await
    }

    /// A document whose commit has no known outcome is never changed again.
    async fn send_change(
        self: &Arc<Self>,
        tenant: &Arc<Tenant>,
        kind: ChangeKind,
        mut document: Document,
        policy: RetryPolicy,
    ) -> bool {
        let (mut changed, key) = (document.clone(), document.keys.start);
        let must_abort = kind == ChangeKind::ConflictingUpdate;
        let mut preconditions = Vec::new();
        if must_abort || kind == ChangeKind::ConditionalUpdate {
            changed.keys = key..key + 1;
            let version = Some(document.version - u64::from(must_abort));
            preconditions.push(Precondition { key, version });
        }
        let create_write = |key| {
            let value = count_mentions(key, tenant.entity_count) as i32;
            Write { key, value: (kind != ChangeKind::Delete).then_some(value) }
        };
        let writes = changed.keys.clone().map(create_write).collect();
        let transaction = Transaction { writes, preconditions, must_abort };
        let append_operations = |writer, body: &mut Vec<u8>| {
            self.append_change(tenant, writer, kind, &changed, body);
            tenant.state.lock().documents.changes.push((writer, kind, changed));
        };
        let Some(id) = self.send_transaction(tenant, transaction, append_operations, policy).await
        else {
            return false;
        };
        let mut state = tenant.state.lock();
        if let TransactionOutcome::Committed { position } = state.history.get_outcome(id) {
            document.version = position;
        }
        if kind != ChangeKind::Delete && key >= tenant.entity_count {
            state.documents.idle_documents.push(document);
        }
        true
    }

    /// Appends the operations of a change, each followed by a comma.
    fn append_change(
        &self,
        tenant: &Tenant,
        writer: TransactionId,
        kind: ChangeKind,
        document: &Document,
        body: &mut Vec<u8>,
    ) {
        let format = self.dataset.format;
        let (revision, [first_group, second_group]) =
            (format.get_revision(writer), document.groups);
        let name = format!(r#""document":"doc:{}""#, document.keys.start);
        let groups = format!(r#""groups":["group-{first_group}","group-{second_group}"]"#);
        let versions = document.keys.clone().map(|key| ChunkVersion {
            tenant_index: tenant.index,
            key,
            writer,
        });
        if matches!(kind, ChangeKind::Replace | ChangeKind::Delete) {
            let _ = write!(body, r#"{{"op":"delete_where","filter":{{{name}}}}},"#);
        }
        match kind {
            ChangeKind::Delete => {}
            ChangeKind::PatchPermissions => {
                let _ = write!(body, r#"{{"op":"patch_where","filter":{{{name}}},"set":{{"#);
                format.append_revision_fields(writer, body);
                let _ = write!(body, "{groups}}}}},");
            }
            ChangeKind::PatchVectors => versions.for_each(|version| {
                let id = format_id(version.key);
                let _ = write!(body, r#"{{"op":"patch","id":"{id}","set":{{"vector_revision":{revision},"#);
                format.append_revision_fields(writer, body);
                format.append_vector_fields(&self.dataset.get_chunk_vector(version), body);
                body.extend_from_slice(b"}},");
            }),
            _ => versions.for_each(|version| {
                let entities = self.dataset.generate_mentions(version, tenant.entity_count);
                let page = version.key - document.keys.start;
                let attributes = format!(
                    r#"{name},"page":{page},{groups},"entities":{entities:?},"text_revision":{revision},"vector_revision":{revision},"#
                );
                let replaces_edges = !matches!(kind, ChangeKind::Insert | ChangeKind::Replace);
                self.append_chunk(version, Some(attributes), &entities, replaces_edges, body);
            }),
        }
    }
}
