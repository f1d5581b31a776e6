//! Measures the first hybrid query of one tenant on an empty cache: GETs, bytes, latency and recall.
//!
//! `cargo run --release -p lantern-bench --example cold_query -- --help`
//!
//! One node runs on a simulated clock and the `standard` profile, so latencies exclude CPU time.
//! For each sample it overwrites rows, is stopped, and is replaced by a node with an empty cache.
//! Payload GETs are those that remain if the index is cached. The last line is the compacted size.
//! `RUST_LOG=lantern_cache=trace` prints every download.

#![allow(clippy::disallowed_methods)]

mod counter;
#[allow(dead_code)]
#[path = "../../src/load/dataset/mod.rs"]
mod dataset;

use std::{collections::BTreeMap, io::Write, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use counter::CountingBackend;
use dataset::{ChunkVersion, Dataset, GROUP_COUNT, generate_targets};
use lantern_api::{QueryResponse, TenantName, TenantOperation};
use lantern_bucket::{Bucket, FaultProfile, MemoryBucket};
use lantern_check::{chunk::append_base64_vector, history::TransactionId};
use lantern_log::{Log, LogOptions, NodeIdentity};
use lantern_node::{MemoryNetwork, Node, NodeOptions, NodeRequest};
use lantern_runtime::SimulatedProcess;
use lantern_tenant::TenantContext;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PRELOAD_BATCH_ROW_COUNT: usize = 500;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 13_000)]
    rows: u32,
    /// Rows overwritten between two checkpoints, and replayed by each takeover.
    #[arg(long, default_value_t = 56)]
    checkpoint_rows: usize,
    /// Checkpoints between two samples.
    #[arg(long, default_value_t = 7)]
    checkpoints: usize,
    #[arg(long, default_value_t = 60)]
    samples: usize,
    /// Releases the tenant instead of killing its node. Latencies then include the open.
    #[arg(long)]
    release: bool,
    /// Leaves out the text side of the query.
    #[arg(long)]
    vector_only: bool,
    /// Omits the exact search after each query, which times out on a large tenant.
    #[arg(long)]
    skip_recall: bool,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, value_enum, default_value = "clustered")]
    vectors: dataset::VectorDistribution,
}

struct Process {
    node: Node,
    process: SimulatedProcess,
    backend: Arc<CountingBackend>,
    _cache_directory: tempfile::TempDir,
}

impl Process {
    async fn start(store: &MemoryBucket, seed: u64) -> Result<Self> {
        let (process, cache_directory) = (SimulatedProcess::new(seed), tempfile::tempdir()?);
        let runtime = process.get_runtime();
        let backend = Arc::new(CountingBackend::new(store.create_client(&seed.to_string())));
        let options = NodeOptions {
            cache_directory: Some(cache_directory.path().to_owned()),
            ..Default::default()
        };
        let transport = MemoryNetwork::new(seed).get_transport(&options.advertise_url);
        let bucket = Bucket::new(backend.clone(), runtime.clone());
        let node = runtime.spawn(Node::start(options, runtime.clone(), bucket, transport)).await?;
        Ok(Self { node, process, backend, _cache_directory: cache_directory })
    }

    async fn send_request(&self, operation: TenantOperation, body: Vec<u8>) -> Result<Vec<u8>> {
        let tenant = TenantName::new("tenant")?;
        let request = NodeRequest::new(tenant, operation, body.into());
        let reply = self.node.handle_request(request).await;
        ensure!(reply.status < 300, "{}", String::from_utf8_lossy(&reply.body));
        Ok(reply.body.to_vec())
    }

    /// Returns the size of the index and of the whole of each object of the checkpoint.
    async fn read_object_sizes(&self) -> Result<BTreeMap<String, [u64; 2]>> {
        let runtime = self.process.get_runtime();
        let bucket = Bucket::new(self.backend.clone(), runtime.clone());
        let identity = NodeIdentity { address: String::new(), instance_id: 0 };
        let log = Log::new(bucket, runtime, identity, LogOptions::default());
        let manifest = log.read_manifest(&TenantName::new("tenant")?).await?;
        let objects = TenantContext::list_checkpoint_objects(
            &manifest.context("no manifest")?.checkpoint_state,
        )?;
        let sizes = objects.iter().map(|object| {
            (object.handle.get_key().to_owned(), [object.index_range.end, object.handle.get_size()])
        });
        Ok(sizes.collect())
    }

    async fn find_ids(&self, search: &Value) -> Result<Vec<String>> {
        let body = json!({"min_position": 0, "queries": [search]}).to_string().into_bytes();
        let reply = self.send_request(TenantOperation::Query, body).await?;
        let rows = serde_json::from_slice::<QueryResponse>(&reply)?.results.remove(0).rows;
        Ok(rows.into_iter().flatten().map(|row| row.id).collect())
    }
}

struct Workload {
    dataset: Dataset,
    random: SmallRng,
    row_count: u32,
    write_count: u32,
}

impl Workload {
    async fn write_rows(&mut self, owner: &Process, keys: &[u32]) -> Result<()> {
        let milliseconds = owner.process.get_runtime().get_unix_time().as_millis() as u64;
        let id = uuid::Builder::from_unix_timestamp_millis(milliseconds, &self.random.random());
        let mut body = Vec::new();
        write!(body, r#"{{"request_id":"{}","operations":["#, id.into_uuid())?;
        for &key in keys {
            self.write_count += 1;
            let writer = TransactionId(self.write_count);
            let targets = generate_targets(self.row_count, &mut self.random);
            let version = ChunkVersion { tenant_index: 0, key, writer };
            self.dataset.append_chunk(version, None, &targets, true, &mut body);
        }
        body.pop();
        body.extend_from_slice(b"]}");
        owner.send_request(TenantOperation::Commit, body).await.map(drop)
    }

    async fn overwrite_rows(&mut self, owner: &Process, count: usize) -> Result<()> {
        let keys = rand::seq::index::sample(&mut self.random, self.row_count as usize, count);
        self.write_rows(owner, &Vec::from_iter(keys.iter().map(|key| key as u32))).await
    }

    /// Half of the searches have a filter that keeps an eighth of the rows.
    fn generate_search(&mut self, is_vector_only: bool) -> Value {
        let mut vector = Vec::new();
        let query = self.dataset.generate_query(&mut self.random);
        append_base64_vector(&query.vector, &mut vector);
        let vector = json!({"field": "embedding", "value": String::from_utf8_lossy(&vector)});
        let mut search = json!({"type": "search", "vector": vector});
        if !is_vector_only {
            search["text"] = json!({"field": "body", "query": query.text});
        }
        if self.random.random() {
            let group = format!("group-{}", self.random.random_range(0..GROUP_COUNT));
            search["filter"] = json!({"groups": group});
        }
        search
    }
}

const METRIC_NAMES: [&str; 5] = ["GETs", "Payload GETs", "MB", "ms", "Recall@10"];

/// Returns the metrics of one query on a new process. A skipped recall is NaN.
async fn measure_query(
    owner: &Process,
    mut search: Value,
    arguments: &Arguments,
) -> Result<[f64; 5]> {
    let measure_open = async {
        // This request takes the open and one barrier, and reads no run.
        if !arguments.release {
            owner.send_request(TenantOperation::ListSnapshots, Vec::new()).await?;
        }
        Ok(Instant::now())
    };
    let query = async {
        anyhow::Ok((owner.find_ids(&search).await?, Instant::now(), owner.backend.get_reads()))
    };
    let (open_time, (ids, end_time, reads)) = futures::try_join!(measure_open, query)?;
    search["vector"]["exact"] = true.into();
    let exact_ids =
        if arguments.skip_recall { Vec::new() } else { owner.find_ids(&search).await? };
    let found_count = exact_ids.iter().filter(|id| ids.contains(id)).count();
    let sizes = owner.read_object_sizes().await?;
    // The last page of an index also holds the start of the payload.
    let payload_reads = (reads.iter())
        .filter(|(key, range)| range.end > sizes[key][0].next_multiple_of(16 << 10))
        .filter(|(key, range)| range.start > 0 || sizes[key][0] == 0);
    Ok([
        reads.len() as f64,
        payload_reads.count() as f64,
        reads.iter().map(|(_, range)| range.end - range.start).sum::<u64>() as f64 / 1e6,
        (end_time - open_time).as_secs_f64() * 1e3,
        found_count as f64 / exact_ids.len() as f64,
    ])
}

fn print_summary(mut samples: Vec<[f64; 5]>) {
    println!("| | Mean | Minimum | Median | Maximum |\n|---|---|---|---|---|");
    for (column, name) in METRIC_NAMES.into_iter().enumerate() {
        samples.sort_by(|left, right| left[column].total_cmp(&right[column]));
        let mean = samples.iter().map(|sample| sample[column]).sum::<f64>() / samples.len() as f64;
        if mean.is_nan() {
            continue;
        }
        let [minimum, median, maximum] =
            [0, samples.len() / 2, samples.len() - 1].map(|index| samples[index][column]);
        println!("| {name} | {mean:.3} | {minimum:.1} | {median:.1} | {maximum:.1} |");
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    ensure!(arguments.samples > 0, "--samples is 0, but must be positive");
    ensure!(
        (1..=arguments.rows as usize).contains(&arguments.checkpoint_rows),
        "--checkpoint-rows must be from 1 to --rows"
    );
    tracing_subscriber::fmt::init();
    let store = MemoryBucket::new(FaultProfile::STANDARD, arguments.seed);
    let mut workload = Workload {
        dataset: Dataset::new(arguments.seed, 1, arguments.vectors),
        random: SmallRng::seed_from_u64(arguments.seed),
        row_count: arguments.rows,
        write_count: 0,
    };
    let mut owner = Process::start(&store, 0).await?;
    let schema = workload.dataset.format.get_schema().to_string().into_bytes();
    owner.send_request(TenantOperation::PutSchema, schema).await?;
    for keys in Vec::from_iter(0..arguments.rows).chunks(PRELOAD_BATCH_ROW_COUNT) {
        workload.write_rows(&owner, keys).await?;
    }

    let mut samples = Vec::new();
    for sample_index in 1..=arguments.samples as u64 {
        for _ in 0..arguments.checkpoints {
            workload.overwrite_rows(&owner, arguments.checkpoint_rows).await?;
            owner.send_request(TenantOperation::Checkpoint, Vec::new()).await?;
        }
        // Merges finish meanwhile.
        sleep(Duration::from_secs(60)).await;
        workload.overwrite_rows(&owner, arguments.checkpoint_rows).await?;
        if arguments.release {
            owner.node.drain().await;
        }
        owner.process.kill();
        owner = Process::start(&store, sample_index).await?;
        let search = workload.generate_search(arguments.vector_only);
        samples.push(measure_query(&owner, search, &arguments).await?);
    }
    print_summary(samples);
    owner.send_request(TenantOperation::Compact, Vec::new()).await?;
    let sizes = owner.read_object_sizes().await?;
    let [index_bytes, total_bytes] = [0, 1].map(|column| {
        sizes.values().map(|size| size[column]).sum::<u64>() / u64::from(arguments.rows)
    });
    println!("\nBytes a row: {index_bytes} of index, {total_bytes} in all");
    Ok(())
}
