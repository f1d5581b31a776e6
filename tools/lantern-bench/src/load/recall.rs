//! Recall@10 of vector search, against a brute-force scan of the regenerated vectors.

use std::sync::Arc;

use anyhow::{Context, Result};
use lantern_check::chunk::sum_pairs;

use super::dataset::{ChunkVersion, Vector};
use super::query::{SEARCH_LIMIT, Search, SearchFilter};
use super::{Driver, Tenant};
use crate::http::{RetryPolicy, Workers};
use crate::report::TenantRecall;

const QUERIES_PER_TENANT: usize = 30;

impl Driver {
    /// Measures the tenants of rank 1, 2, 4, 8 and so on. No commit may be in flight or unsettled.
    pub async fn measure_recall(self: &Arc<Self>, workers: &Workers) -> Result<Vec<TenantRecall>> {
        let tenants =
            self.tenants.iter().filter(|tenant| (tenant.index + 1).is_power_of_two()).cloned();
        let measure = |driver: Arc<Self>, tenant: Arc<Tenant>| async move {
            driver.measure_tenant_recall(tenant).await
        };
        self.run_for_each(workers, tenants, 1, measure).await
    }

    async fn measure_tenant_recall(self: Arc<Self>, tenant: Arc<Tenant>) -> Result<TenantRecall> {
        let mut random = self.create_random(!(tenant.index as u64));
        let vectors: Vec<_> =
            (0..QUERIES_PER_TENANT).map(|_| self.dataset.generate_vector(&mut random)).collect();
        let (row_count, nearest_keys) = {
            let (driver, tenant, vectors) = (self.clone(), tenant.clone(), vectors.clone());
            tokio::task::spawn_blocking(move || driver.find_nearest_keys(&tenant, &vectors)).await?
        };
        let mut recall = TenantRecall { row_count, found_count: 0, expected_count: 0 };
        for (vector, expected) in vectors.into_iter().zip(nearest_keys) {
            let search = Search {
                vector: Box::new(vector),
                text: None,
                filter: SearchFilter::None,
                hop_count: 0,
                permission_group: None,
            };
            let found = self.send_search(&tenant, &search, RetryPolicy::PERSISTENT).await;
            let found =
                found.with_context(|| format!("tenant {}: a vector search failed", tenant.name))?;
            recall.expected_count += expected.len();
            recall.found_count += expected.iter().filter(|(_, key)| found.contains(key)).count();
        }
        Ok(recall)
    }

    /// The live row count, and for each query the similarity and key of its nearest rows.
    fn find_nearest_keys(
        &self,
        tenant: &Tenant,
        queries: &[Vector],
    ) -> (usize, Vec<Vec<(f64, u32)>>) {
        let rows = match self.has_documents() {
            true => self.list_vector_writers(tenant),
            false => tenant.state.lock().history.compute_live_rows(),
        };
        let mut nearest = vec![Vec::new(); queries.len()];
        for &(key, writer) in &rows {
            let vector = self.dataset.get_chunk_vector(ChunkVersion {
                tenant_index: tenant.index,
                key,
                writer,
            });
            let norm = sum_pairs(&vector, &vector, |a, b| a * b).sqrt();
            for (query, best) in queries.iter().zip(&mut nearest) {
                let similarity = sum_pairs(&vector, query, |a, b| a * b) / norm;
                best.insert(
                    best.partition_point(|(other, _)| *other > similarity),
                    (similarity, key),
                );
                best.truncate(SEARCH_LIMIT);
            }
        }
        (rows.len(), nearest)
    }
}
