//! The reads that end a run, and the check of every tenant's history.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use lantern_check::chunk::RESIDUE_COUNT;
use lantern_check::history::{
    CheckOptions, CheckReport, Promise, TransactionId, TransactionOutcome,
};
use rand::Rng;
use serde_json::json;

use super::query::COLD_QUERY_TIMEOUT_MS;
use super::{Driver, Tenant};
use crate::http::{RetryPolicy, Workers};

const AUDIT_BATCH_KEY_COUNT: usize = 500;

impl Driver {
    /// Resolves every commit that the load gave up on, so that the expected state is exact.
    pub async fn settle_commits(self: &Arc<Self>, workers: &Workers) -> Result<()> {
        let unsettled = self.tenants.iter().flat_map(|tenant| {
            let commits = std::mem::take(&mut tenant.state.lock().unsettled_commits);
            commits.into_iter().map(move |commit| (tenant.clone(), commit))
        });
        let resolve =
            |driver: Arc<Self>, (tenant, (id, request_id)): (Arc<Tenant>, (_, String))| async move {
                // A commit whose attempts were all refused is checked by its absence alone.
                if tenant.state.lock().history.get_outcome(id) == TransactionOutcome::Unknown {
                    driver.resolve_commit(&tenant, id, &request_id).await?;
                }
                Ok(())
            };
        self.run_for_each(workers, unsettled, 256, resolve).await.map(drop)
    }

    /// Audits every tenant, and returns the total count of live rows.
    pub async fn audit_tenants(
        self: &Arc<Self>,
        workers: &Workers,
        progress: &ProgressBar,
    ) -> Result<u64> {
        progress.set_length(self.tenants.len() as u64);
        let audit = |driver: Arc<Self>, tenant: Arc<Tenant>| {
            let progress = progress.clone();
            async move {
                let row_count = driver.audit_tenant(&tenant).await;
                progress.inc(1);
                row_count.with_context(|| format!("cannot audit tenant {}", tenant.name))
            }
        };
        Ok(self.run_for_each(workers, self.tenants.clone(), 8, audit).await?.into_iter().sum())
    }

    async fn audit_tenant(self: &Arc<Self>, tenant: &Arc<Tenant>) -> Result<u64> {
        let row_count = self.audit_residues(tenant).await?;
        for keys in self.select_audit_keys(tenant).chunks(AUDIT_BATCH_KEY_COUNT) {
            let is_answered =
                self.read_chunks(tenant, keys.to_vec(), RetryPolicy::PERSISTENT).await;
            ensure!(is_answered, "every attempt to read {} chunks failed", keys.len());
        }
        if self.has_documents() {
            let random = &mut self.create_random(tenant.index as u64);
            let is_answered =
                self.read_mention_count(tenant, RetryPolicy::PERSISTENT, random).await;
            ensure!(is_answered, "every attempt to count the chunks of an entity failed");
        }
        ensure!(self.replay_last_commit(tenant).await, "every retry of the last commit failed");
        Ok(row_count)
    }

    /// Every key, or if that is too many: half of the latest writes and half at random.
    fn select_audit_keys(&self, tenant: &Tenant) -> Vec<u32> {
        let state = tenant.state.lock();
        let max_count = self.settings.audit_row_count;
        if max_count == 0 || state.key_limit as usize <= max_count {
            return (0..state.key_limit).collect();
        }
        let newest_first = (0..state.history.get_next_transaction_id().0).rev();
        let writes = newest_first.flat_map(|id| state.history.get_writes(TransactionId(id)));
        let mut keys: Vec<_> = writes.map(|write| write.key).take(max_count / 2).collect();
        let mut random = self.create_random(tenant.index as u64);
        keys.resize_with(max_count, || random.random_range(0..state.key_limit));
        keys
    }

    /// Compares the row count of each revision residue with the history. This covers every row:
    /// a lost insert or delete always changes a count, and a lost overwrite nearly always.
    async fn audit_residues(self: &Arc<Self>, tenant: &Arc<Tenant>) -> Result<u64> {
        let query = json!({"type": "count", "group_by": "residue"});
        let body =
            serde_json::to_vec(&json!({"timeout_ms": COLD_QUERY_TIMEOUT_MS, "queries": [query]}))?;
        let answer = self.send_query(tenant, body, None, RetryPolicy::PERSISTENT).await;
        let (read, response) = answer.context("every attempt to count its rows failed")?;
        let result = response.results.first().context("the count has no result")?;
        let history = &mut tenant.state.lock().history;
        history.record_read(read, Vec::new());

        let groups = result.groups.iter().flatten();
        let actual: BTreeMap<_, _> =
            groups.map(|group| (group.value.as_u64(), group.count)).collect();
        let mut expected = BTreeMap::new();
        for (_, writer) in history.compute_live_rows() {
            let residue = self.dataset.format.get_revision(writer) % RESIDUE_COUNT;
            *expected.entry(Some(residue)).or_default() += 1;
        }
        let expected_count = expected.values().sum();
        if !self.settings.reuses_data
            && (actual != expected || result.count != Some(expected_count))
        {
            let differing_count = expected
                .iter()
                .filter(|(residue, count)| actual.get(residue) != Some(count))
                .count();
            let message = format!(
                "the audit counted {:?} rows, expected {expected_count}; {differing_count} revision residues differ",
                result.count
            );
            history.record_violation(Promise::P1, message);
        }
        Ok(result.count.unwrap_or(0))
    }

    pub fn check_histories(&self) -> CheckReport {
        let options = CheckOptions {
            has_preexisting_rows: self.settings.reuses_data,
            ..CheckOptions::default()
        };
        let mut report = CheckReport::default();
        for tenant in &self.tenants {
            self.check_mention_counts(tenant);
            report.merge(
                &format!("tenant {}: ", tenant.name),
                tenant.state.lock().history.check(options),
            );
        }
        report
    }
}
