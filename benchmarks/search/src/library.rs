//! Lantern's query engine in this process, on a bucket in memory and a cache on disk.

use std::sync::Arc;

use lantern_api::{Position, QueryRequest, TenantName, parse_request};
use lantern_bucket::{FaultProfile, MemoryBucket, Priority};
use lantern_cache::{Cache, CacheOptions};
use lantern_query::{DEFAULT_MEMORY_LIMIT, QueryContext, execute_request};
use lantern_run::{BuildOptions, Destination, Row, RunStore, TenantSchema};
use lantern_runtime::Runtime;
use lantern_snapshot::{Change, Effect, PartKind, Snapshot};
use rayon::prelude::*;
use serde_json::json;

use crate::dataset::{Dataset, Filter};
use crate::report::{Reporter, Samples, get_own_cpu_time};
use crate::requests::{
    Kind, create_fields, create_query, create_schema, encode_vector, format_id,
    measure_warm_queries,
};

const CHECKPOINT_ROW_COUNT: usize = 50_000;
const MEMORY_CACHE_BYTES: u64 = 1 << 30;

/// How the rows are divided into parts.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Layout {
    /// One run, as after a full compaction.
    Merged,
    /// Runs that each hold three quarters of the remaining rows, and up to 256 rows in memory.
    Tiered,
    /// `tiered`, with the rows arriving one topic at a time.
    Topics,
    /// One run, of which 60% are then overwritten with other vectors into `tiered` runs.
    Overwritten,
}

struct Loader<'a> {
    dataset: &'a Dataset,
    snapshot: Snapshot,
}

impl Loader<'_> {
    async fn apply_effects(&mut self, effects: Vec<Effect>) -> anyhow::Result<()> {
        let position = Position(self.snapshot.get_position().0 + 1);
        self.snapshot = self.snapshot.apply(&[Change { position, effects, request: None }]).await?;
        Ok(())
    }

    /// Writes each row of `rows` with the content of the row that is paired with it.
    async fn put_rows(&mut self, rows: &[(usize, usize)]) -> anyhow::Result<()> {
        let (dataset, field_id) =
            (self.dataset, self.snapshot.get_schema().vectors["embedding"].id);
        let create_effect = |&(row, source): &(usize, usize)| {
            let fields = create_fields(dataset, source).to_string().into();
            let vectors = [(field_id, encode_vector(&dataset.vectors[source]).into())].into();
            Effect::PutRow(Arc::new(Row::new(format_id(row), Position(1), fields, vectors)))
        };
        self.apply_effects(rows.par_iter().map(create_effect).collect()).await
    }

    /// Merges all parts after the first `kept_count`.
    async fn merge_parts(&mut self, kept_count: usize) -> anyhow::Result<()> {
        let store = self.snapshot.get_store().clone();
        let mut part_ids: Vec<_> =
            self.snapshot.get_part_statistics().iter().map(|part| part.id).collect();
        part_ids.sort();
        let key = format!("runs/benchmark/1-{:x}", store.runtime.random_u64());
        let destination = Destination::Bucket { key, priority: Priority::Background };
        let options = BuildOptions::new(destination, 0);
        let merge = self.snapshot.merge_parts(&part_ids[kept_count..], &options).await?;
        let mut unused_keys = self.snapshot.get_object_keys();
        self.snapshot = self.snapshot.replace_parts(&merge)?;
        let keys = self.snapshot.get_object_keys();
        unused_keys.retain(|key| !keys.contains(key));
        store.cache.get_bucket().delete_many(&unused_keys, Priority::Background).await?;
        for key in unused_keys {
            store.cache.remove_object(&key).await;
        }
        Ok(())
    }

    async fn write_run(&mut self, rows: &[(usize, usize)]) -> anyhow::Result<()> {
        let kept_count = self.snapshot.get_part_statistics().len();
        for (index, batch) in rows.chunks(CHECKPOINT_ROW_COUNT).enumerate() {
            self.put_rows(batch).await?;
            self.merge_parts(kept_count + index).await?;
        }
        if rows.len() > CHECKPOINT_ROW_COUNT {
            self.merge_parts(kept_count).await?;
        }
        Ok(())
    }

    async fn load_rows(&mut self, layout: Layout) -> anyhow::Result<()> {
        let schema =
            TenantSchema::default().add_fields(&serde_json::from_value(create_schema())?, &[])?;
        self.apply_effects(vec![Effect::SetSchema(Arc::new(schema))]).await?;
        let row_count = self.dataset.vectors.len();
        let mut rows: Vec<_> = (0..row_count).map(|row| (row, row)).collect();
        match layout {
            Layout::Merged => return self.write_run(&rows).await,
            Layout::Tiered => {}
            Layout::Topics => rows.sort_by_key(|row| self.dataset.topics[row.0]),
            Layout::Overwritten => {
                let is_overwritten = |row: usize| row % 5 < 3;
                let get_source =
                    |row| if is_overwritten(row) { (row + 7) % row_count } else { row };
                self.write_run(
                    &(0..row_count).map(|row| (row, get_source(row))).collect::<Vec<_>>(),
                )
                .await?;
                rows.retain(|row| is_overwritten(row.0));
            }
        }
        let mut remaining = &rows[..];
        while remaining.len() > 256 {
            let batch;
            (batch, remaining) = remaining.split_at(remaining.len() * 3 / 4);
            self.write_run(batch).await?;
        }
        self.put_rows(remaining).await
    }
}

async fn send_query(snapshot: &Snapshot, body: String) -> anyhow::Result<Vec<usize>> {
    let request: QueryRequest = parse_request(body.as_bytes())?;
    let tenant: TenantName = "benchmark".parse()?;
    let context = QueryContext { tenant: &tenant, memory_limit: DEFAULT_MEMORY_LIMIT, shards: &[] };
    let response = execute_request(snapshot, &request, &context).await?;
    response.results[0].rows.iter().flatten().map(|row| Ok(row.id.parse()?)).collect()
}

pub fn run_benchmark(
    reporter: &Reporter,
    layout: Layout,
    cold_query_count: usize,
) -> anyhow::Result<()> {
    let tokio = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let runtime = tokio.block_on(async { Runtime::from_current() });
    let bucket = MemoryBucket::new(FaultProfile::default(), 1);
    let create_store = |directory: &tempfile::TempDir| {
        let directory = Some(directory.path().to_owned());
        let options =
            CacheOptions { memory_limit: MEMORY_CACHE_BYTES, directory, disk_limit: u64::MAX };
        let cache = Cache::new(bucket.open_bucket(&runtime), runtime.clone(), options);
        RunStore { cache, runtime: runtime.clone() }
    };
    let directory = tempfile::tempdir()?;
    let snapshot = Snapshot::new(create_store(&directory), Position(0));
    let mut loader = Loader { dataset: reporter.dataset, snapshot };
    tokio.block_on(loader.load_rows(layout))?;
    let parts = loader.snapshot.get_part_statistics();
    let byte_count: u64 = parts.iter().map(|part| part.summary.byte_count).sum();
    let row_bytes = byte_count / loader.snapshot.get_row_count();
    reporter.print_line("Load", json!({"part_count": parts.len(), "row_bytes": row_bytes}));
    measure_warm_queries(reporter, get_own_cpu_time, |body| {
        tokio.block_on(send_query(&loader.snapshot, body))
    })?;
    if cold_query_count == 0 {
        return Ok(());
    }

    if parts.iter().any(|part| part.kind != PartKind::Stored) {
        tokio.block_on(loader.merge_parts(parts.len() - 1))?;
    }
    let state =
        tokio.block_on(loader.snapshot.encode_state("runs/benchmark/marks", lantern_api::RELEASE_0_5_WRITE_VERSION, Priority::Query))?;
    bucket.set_profile(FaultProfile::from_name("standard").expect("the profile exists"));
    for (kind, filter_index) in
        [(Kind::Vector, 0), (Kind::Text, 0), (Kind::Hybrid, 0), (Kind::Hybrid, 2)]
    {
        let filter: Filter = crate::report::FILTERS[filter_index];
        let (mut samples, mut get_count, mut downloaded_bytes) = (Samples::default(), 0, 0);
        for query in reporter.dataset.queries.iter().take(cold_query_count) {
            let directory = tempfile::tempdir()?;
            let store = create_store(&directory);
            let snapshot =
                Snapshot::open(store.clone(), loader.snapshot.get_position(), &state.bytes)?;
            samples.record(|| {
                tokio.block_on(send_query(&snapshot, create_query(query, kind, filter)))
            })?;
            let metrics = store.cache.get_bucket().get_metrics();
            get_count += metrics.requests.get;
            downloaded_bytes += metrics.downloaded_bytes;
        }
        let count = samples.results.len() as u64;
        let line =
            json!({"gets": get_count / count, "downloaded_kb": downloaded_bytes / count / 1000});
        let case = format!("Cold {kind:?} after the manifest, filter {filter:?}");
        reporter.print_samples(
            &case,
            (kind == Kind::Vector).then_some(filter_index),
            samples,
            line,
        );
    }
    Ok(())
}
