//! Measures the CPU time of each step of the write path, and the replay after a takeover.
//!
//! `cargo run --release -p lantern-snapshot --example write_path -- --help`

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use clap::Parser;
use lantern_api::Position;
use lantern_bucket::{FaultProfile, MemoryBucket, Priority};
use lantern_cache::{Cache, CacheOptions};
use lantern_run::{
    BuildOptions, Destination, Direction, Edge, EdgeScan, RequestRecord, Row, RunStore,
    TenantSchema,
};
use lantern_runtime::Runtime;
use lantern_snapshot::{Change, Effect, PartKind, PartStatistics, Snapshot};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use rustix::time::{ClockId, clock_gettime};
use serde_json::json;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DIMENSION_COUNT: usize = 768;
/// A tiering merge writes at least this many times its largest input.
const GROWTH_FACTOR: u64 = 4;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 1)]
    tenants: usize,
    /// Commits for each tenant: 50% inserts, 45% overwrites and 5% deletes.
    #[arg(long, default_value_t = 200_000)]
    commits: usize,
    #[arg(long, default_value_t = 128)]
    commits_per_apply: usize,
    #[arg(long, default_value_t = 8192)]
    commits_per_checkpoint: usize,
    /// Freezes memory parts at this many rows.
    #[arg(long, default_value_t = 1024)]
    freeze_rows: u32,
    /// Commits that are replayed at the end, on an empty cache and the `standard` profile.
    #[arg(long, default_value_t = 0)]
    replay_commits: usize,
    /// Leaves out vectors and text, to measure keys, edges and request ids on more rows.
    #[arg(long)]
    small_rows: bool,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

struct Generator {
    random: SmallRng,
    words: Vec<String>,
    has_small_rows: bool,
}

struct Tenant {
    snapshot: Snapshot,
    inserted_count: u32,
    state: Bytes,
    object_keys: Vec<String>,
}

impl Generator {
    fn create_row(&mut self, id: &str, position: Position, schema: &TenantSchema) -> Row {
        let random = &mut self.random;
        let (mut body, mut vectors) = (String::new(), lantern_run::RowVectors::new());
        if !self.has_small_rows {
            let ranks = Zipf::new(self.words.len() as f64, 1.0).expect("the parameters are valid");
            while body.len() < 1000 {
                body += &self.words[random.sample(ranks) as usize - 1];
            }
            let mut center = SmallRng::seed_from_u64(random.random_range(0..1000));
            let elements = (0..DIMENSION_COUNT)
                .map(|_| center.random_range(-1.0..1.0f32) + random.random_range(-0.7..0.7));
            vectors.push((
                schema.vectors["embedding"].id,
                elements.flat_map(f32::to_le_bytes).collect(),
            ));
        }
        let fields = json!({
            "body": body,
            "document": format!("document:{}", random.random_range(0..100_000)),
            "groups": [format!("group-{}", random.random_range(0..20)), "everyone"],
            "source": format!("https://example.org/papers/{:032x}.pdf", random.random::<u128>()),
            "page": random.random_range(1..50),
            "year": random.random_range(1990..2027),
        });
        Row::new(id, position, fields.to_string().into(), vectors)
    }

    fn create_changes(&mut self, tenant: &mut Tenant, count: usize) -> Vec<Change> {
        let positions = (tenant.snapshot.get_position().0 + 1..).map(Position).take(count);
        positions.map(|position| self.create_change(tenant, position)).collect()
    }

    fn create_change(&mut self, tenant: &mut Tenant, position: Position) -> Change {
        let kind = self.random.random_range(0..100);
        tenant.inserted_count += u32::from(kind < 50 || tenant.inserted_count == 0);
        let key_count = tenant.inserted_count;
        let id = format_id(if kind < 50 {
            key_count - 1
        } else {
            self.random.random_range(0..key_count)
        });
        let mut effects = Vec::new();
        let node = Some(id.as_str().into());
        if kind >= 50 {
            effects.push(Effect::DeleteEdges { source: node.clone(), label: None, target: None });
        }
        if kind >= 95 {
            effects.push(Effect::DeleteEdges { source: None, label: None, target: node });
            effects.push(Effect::DeleteRow(id.into()));
        } else {
            effects.push(Effect::PutRow(Arc::new(self.create_row(
                &id,
                position,
                tenant.snapshot.get_schema(),
            ))));
            for _ in 0..self.random.random_range(1..=5) {
                effects.push(Effect::PutEdge(Edge {
                    source: id.as_str().into(),
                    label: "cites".into(),
                    target: format_id(self.random.random_range(0..key_count)).into(),
                    fields: Bytes::from_static(br#"{"page":4}"#),
                }));
            }
        }
        let (time, random) = (position.0 / 3, self.random.random::<u64>() >> 16);
        let id = format!("{:08x}-{:04x}-7abc-8def-{random:012x}", time >> 16, time & 0xffff).into();
        let request = RequestRecord {
            id,
            fingerprint: self.random.random(),
            position,
            outcome: Bytes::new(),
        };
        Change { position, effects, request: Some(request) }
    }
}

/// Spreads successive keys over the id space, which is the worst case for the key tables.
fn format_id(key: u32) -> String {
    format!("chunk:{}", key.wrapping_mul(0x9e37_79b9))
}

struct Benchmark {
    arguments: Arguments,
    generator: Generator,
    store: RunStore,
    cpu_times: BTreeMap<&'static str, Duration>,
}

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}

impl Benchmark {
    async fn measure<T>(&mut self, step: &'static str, future: impl Future<Output = T>) -> T {
        let start = get_cpu_time();
        let output = future.await;
        *self.cpu_times.entry(step).or_default() += get_cpu_time() - start;
        output
    }

    fn create_key(&self) -> String {
        format!("runs/benchmark/1-{:x}", self.store.runtime.random_u64())
    }

    async fn merge(
        &mut self,
        step: &'static str,
        tenant: &mut Tenant,
        parts: &[PartStatistics],
    ) -> anyhow::Result<()> {
        let destination = match step {
            "freeze" => Destination::Memory,
            _ => Destination::Bucket { key: self.create_key(), priority: Priority::Checkpoint },
        };
        let options = BuildOptions::new(destination, 0);
        let part_ids: Vec<_> = parts.iter().map(|part| part.id).collect();
        self.measure(step, async {
            let merge = tenant.snapshot.merge_parts(&part_ids, &options).await?;
            tenant.snapshot = tenant.snapshot.replace_parts(&merge)?;
            tenant.object_keys.extend(
                merge
                    .list_runs()
                    .filter(|run| !run.is_in_memory())
                    .flat_map(|run| run.get_reference().get_object_keys()),
            );
            Ok(())
        })
        .await
    }

    async fn apply_batch(&mut self, tenant: &mut Tenant) -> anyhow::Result<()> {
        let changes = self.generator.create_changes(tenant, self.arguments.commits_per_apply);
        self.measure("apply", async {
            tenant.snapshot = tenant.snapshot.apply(&changes).await?;
            drop(changes);
            anyhow::Ok(())
        })
        .await?;
        let mut parts = tenant.snapshot.get_part_statistics();
        parts.retain(|part| part.kind == PartKind::Memory);
        if parts.iter().map(|part| part.summary.row_count).sum::<u32>()
            >= self.arguments.freeze_rows
        {
            self.merge("freeze", tenant, &parts).await?;
        }
        Ok(())
    }

    async fn checkpoint(&mut self, tenant: &mut Tenant) -> anyhow::Result<()> {
        let mut parts = tenant.snapshot.get_part_statistics();
        parts.retain(|part| part.kind != PartKind::Stored);
        self.merge("checkpoint", tenant, &parts).await?;
        let marks_key = self.create_key();
        let encode = tenant.snapshot.encode_state(
            &marks_key,
            None,
            lantern_api::RELEASE_0_5_WRITE_VERSION,
            Priority::Checkpoint,
        );
        let state = self.measure("dead marks", encode).await?;
        tenant.state = state.bytes;
        let mut unused_keys = std::mem::replace(&mut tenant.object_keys, state.object_keys);
        unused_keys.retain(|key| !tenant.object_keys.contains(key));
        self.store.cache.get_bucket().delete_many(&unused_keys, Priority::Background).await?;
        for key in unused_keys {
            self.store.cache.remove_object(&key).await;
        }

        let mut runs = tenant.snapshot.get_part_statistics();
        runs.sort_by_key(|run| run.summary.byte_count);
        let sizes: Vec<u64> = runs.iter().map(|run| run.summary.byte_count).collect();
        let is_due =
            |count: &usize| sizes[..*count].iter().sum::<u64>() >= GROWTH_FACTOR * sizes[count - 1];
        if let Some(count) = (1..=runs.len()).rev().find(is_due) {
            self.merge("compaction", tenant, &runs[..count]).await?;
        }
        Ok(())
    }

    async fn replay(&mut self, tenant: &mut Tenant, store: RunStore) -> anyhow::Result<()> {
        let changes = self.generator.create_changes(tenant, self.arguments.replay_commits);
        let mut start = (store.runtime.now(), get_cpu_time());
        let mut report = |step: &str| {
            let metrics = store.cache.get_bucket().get_metrics();
            let now = (store.runtime.now(), get_cpu_time());
            println!(
                "{step}: {:.0?}, CPU {:.0?}; {} GETs and {:.1} MB so far",
                now.0 - start.0,
                now.1 - start.1,
                metrics.requests.get,
                metrics.downloaded_bytes as f64 / 1e6
            );
            start = now;
        };
        let snapshot =
            Snapshot::open(store.clone(), tenant.snapshot.get_position(), &tenant.state)?;
        let snapshot = snapshot.apply(&changes).await?;
        report("replay");
        let node = format_id(1);
        let scan = EdgeScan {
            direction: Direction::Outgoing,
            node: Some(&node),
            label: None,
            after: None,
            limit: 10,
            includes_fields: false,
        };
        snapshot.scan_edges(&scan).await?;
        report("first edge scan");
        let part_ids: Vec<_> = (snapshot.get_part_statistics().iter())
            .filter(|part| part.kind == PartKind::Memory)
            .map(|part| part.id)
            .collect();
        let destination =
            Destination::Bucket { key: self.create_key(), priority: Priority::Checkpoint };
        let merge = snapshot.merge_parts(&part_ids, &BuildOptions::new(destination, 0)).await?;
        report("checkpoint run");
        snapshot
            .replace_parts(&merge)?
            .encode_state(
                &self.create_key(),
                None,
                lantern_api::RELEASE_0_5_WRITE_VERSION,
                Priority::Checkpoint,
            )
            .await?;
        report("checkpoint marks");
        Ok(())
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let runtime = Runtime::from_current();
    let bucket = MemoryBucket::new(FaultProfile::default(), arguments.seed);
    let directory = tempfile::tempdir()?;
    let create_store = |name: &str| {
        let options =
            CacheOptions { directory: Some(directory.path().join(name)), ..Default::default() };
        let cache = Cache::new(bucket.open_bucket(&runtime), runtime.clone(), options);
        RunStore { cache, runtime: runtime.clone() }
    };
    let mut random = SmallRng::seed_from_u64(arguments.seed);
    let create_word = |rank: u32| {
        let letters = (0..2 + rank.ilog(4)).map(|_| random.random_range('a'..='z'));
        letters.chain([' ']).collect()
    };
    let words = (1..50_000).map(create_word).collect();
    let generator = Generator { random, words, has_small_rows: arguments.small_rows };
    let declarations = json!({"vectors": {"embedding": {"dimensions": DIMENSION_COUNT}}, "text": {"body": {"language": "english"}}});
    let schema = TenantSchema::default().add_fields(&serde_json::from_value(declarations)?, &[])?;
    let effects = vec![Effect::SetSchema(Arc::new(schema))];
    let declaration = [Change { position: Position(1), effects, request: None }];
    let store = create_store("first");
    let mut tenants = Vec::new();
    for _ in 0..arguments.tenants {
        let snapshot = Snapshot::new(store.clone(), Position(0)).apply(&declaration).await?;
        tenants.push(Tenant {
            snapshot,
            inserted_count: 0,
            state: Bytes::new(),
            object_keys: Vec::new(),
        });
    }

    let checkpoint_count = arguments.commits.div_ceil(arguments.commits_per_checkpoint);
    let apply_count = arguments.commits_per_checkpoint.div_ceil(arguments.commits_per_apply);
    let mut benchmark = Benchmark { arguments, generator, store, cpu_times: BTreeMap::new() };
    for _ in 0..checkpoint_count {
        for _ in 0..apply_count {
            for tenant in &mut tenants {
                benchmark.apply_batch(tenant).await?;
            }
        }
        for tenant in &mut tenants {
            benchmark.checkpoint(tenant).await?;
        }
    }

    let commit_count =
        tenants.iter().map(|tenant| tenant.snapshot.get_position().0 - 1).sum::<u64>() as f64;
    let total_time = benchmark.cpu_times.values().sum();
    for (step, time) in benchmark.cpu_times.iter().chain([(&"total", &total_time)]) {
        println!("{step:>14}: {:6.1} us of CPU a commit", time.as_secs_f64() * 1e6 / commit_count);
    }
    let uploaded_bytes = benchmark.store.cache.get_bucket().get_metrics().uploaded_bytes;
    let (snapshot, runs) = (&tenants[0].snapshot, tenants[0].snapshot.get_part_statistics());
    let request_bytes: u64 = runs.iter().map(|run| run.summary.request_bytes).sum();
    println!("uploaded: {:.0} bytes a commit", uploaded_bytes as f64 / commit_count);
    println!(
        "first tenant: {} rows in {} runs of {} bytes, {:.1} bytes a request id, {:?}",
        snapshot.get_row_count(),
        runs.len(),
        runs.iter().map(|run| run.summary.byte_count).sum::<u64>(),
        request_bytes as f64 / snapshot.get_position().0 as f64,
        snapshot.get_memory_usage(),
    );
    if benchmark.arguments.replay_commits > 0 {
        bucket.set_profile(FaultProfile::from_name("standard").expect("the profile exists"));
        benchmark.replay(&mut tenants[0], create_store("second")).await?;
    }
    Ok(())
}
