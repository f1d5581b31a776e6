//! Times queries through large neighborhoods while their rows and edges are rewritten.
//!
//! `cargo run --release -p lantern-tenant --example graph`
//!
//! It runs on one thread with a simulated clock and bucket, reports CPU time, and checks each answer.

#![recursion_limit = "256"]

#[allow(dead_code)]
#[path = "../tests/engine/support.rs"]
mod support;

use std::num::NonZeroUsize;
use std::time::Duration;

use clap::Parser;
use lantern_api::QueryResult;
use lantern_tenant::TenantOptions;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};

use support::{Owner, parse, sleep_seconds, upsert};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CHUNKS_PER_DOCUMENT: usize = 20;
const ENTITY_COUNT: usize = 10_000;
const YEAR_COUNT: u32 = 1000;
const LOAD_BATCH_ROWS: usize = 1000;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 1_500_000)]
    rows: usize,
    /// The chunks that mention the entity `hub`.
    #[arg(long, default_value_t = 100_000)]
    hub_edges: usize,
    /// The chunks that are written during each case.
    #[arg(long, default_value_t = 20_000)]
    writes: usize,
    /// Each case runs once for each of these counts of writes between two of its queries.
    #[arg(long, value_delimiter = ',', default_value = "100")]
    writes_per_query: Vec<NonZeroUsize>,
    /// Runs only the cases whose name contains this text.
    #[arg(long, default_value = "")]
    only: String,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Case {
    HubCount,
    HubSearch,
    HubExpansion,
    HubFilteredExpansion,
    /// From a user through all documents to all chunks, as the top-level filter.
    PermissionCount,
}

#[derive(Clone, Copy, Default)]
struct Chunk {
    year: u32,
    mentions_hub: bool,
}

struct Workload {
    random: SmallRng,
    chunks: Vec<Chunk>,
    hub_probability: f64,
}

fn format_id(key: usize) -> String {
    format!("chunk:{key:08}")
}

fn create_edge(source: &str, label: &str, target: &str) -> Value {
    json!({"op": "upsert_edge", "source": source, "label": label, "target": target})
}

impl Workload {
    fn draw_rank(&mut self, count: usize) -> usize {
        self.random.sample(Zipf::new(count as f64, 1.0).expect("count is positive")) as usize - 1
    }

    fn generate_row(&mut self, key: usize) -> Vec<Value> {
        self.chunks[key].year = self.random.random_range(0..YEAR_COUNT);
        let body: String = (0..12).map(|_| format!("w{} ", self.draw_rank(50_000))).collect();
        let embedding = [self.random.random::<f32>() - 0.5, self.random.random::<f32>() + 0.1];
        let fields = json!({"year": self.chunks[key].year, "body": body, "embedding": embedding});
        vec![upsert(&format_id(key), fields)]
    }

    fn generate_edges(&mut self, key: usize) -> Vec<Value> {
        let id = format_id(key);
        self.chunks[key].mentions_hub = self.random.random_bool(self.hub_probability);
        let mut operations = vec![json!({"op": "delete_edges", "source": id})];
        operations
            .extend(self.chunks[key].mentions_hub.then(|| create_edge(&id, "mentions", "hub")));
        for _ in 0..2 {
            let entity = format!("entity:{}", self.random.random_range(0..ENTITY_COUNT));
            operations.push(create_edge(&id, "mentions", &entity));
        }
        operations
    }

    fn generate_insert(&mut self, key: usize) -> Vec<Value> {
        let document = format!("document:{:08}", key / CHUNKS_PER_DOCUMENT);
        let mut operations = self.generate_row(key);
        operations.extend(self.generate_edges(key).into_iter().skip(1));
        operations.push(create_edge(&document, "contains", &format_id(key)));
        if key.is_multiple_of(CHUNKS_PER_DOCUMENT) {
            operations
                .extend([upsert(&document, json!({})), create_edge("user", "reads", &document)]);
        }
        operations
            .extend((key < ENTITY_COUNT).then(|| upsert(&format!("entity:{key}"), json!({}))));
        operations
    }

    /// Rewrites a chunk's row, its edges or both, so that the two are often in different runs.
    fn generate_rewrite(&mut self) -> Vec<Value> {
        let key = self.random.random_range(0..self.chunks.len());
        match self.random.random_range(0..4) {
            0 => self.generate_row(key),
            1 => self.generate_edges(key),
            _ => [self.generate_row(key), self.generate_edges(key)].concat(),
        }
    }

    fn generate_request(&mut self, case: Case) -> Value {
        let step = json!({"direction": "in", "label": "mentions"});
        let filter = json!({"$reachable": {"start": "hub", "steps": [step]}});
        let mut request = json!({"min_position": 0, "timeout_ms": 600_000});
        let mut traversal =
            json!({"type": "traverse", "start": "seed", "steps": [{}, step], "limit": 50});
        let query = match case {
            Case::HubCount => json!({"type": "count", "filter": filter}),
            Case::HubSearch => {
                let words: String =
                    (0..3).map(|_| format!("w{} ", 20 + self.draw_rank(5000))).collect();
                let vector =
                    json!({"field": "embedding", "value": [self.random.random::<f32>() - 0.5, 1]});
                json!({"type": "search", "filter": filter, "vector": vector, "text": {"field": "body", "query": words}})
            }
            Case::HubExpansion => traversal,
            Case::HubFilteredExpansion => {
                traversal["steps"][1]["filter"] = json!({"year": 0});
                traversal
            }
            Case::PermissionCount => {
                let steps = json!([{"label": "reads"}, {"label": "contains"}]);
                request["filter"] = json!({"$reachable": {"start": "user", "steps": steps}});
                json!({"type": "count"})
            }
        };
        request["queries"] = json!([query]);
        request
    }

    fn check_result(&self, case: Case, result: &QueryResult) {
        let has_year =
            |key: &usize| case != Case::HubFilteredExpansion || self.chunks[*key].year == 0;
        let keys =
            (0..self.chunks.len()).filter(|key| self.chunks[*key].mentions_hub).filter(has_year);
        let ids: Vec<_> = result.rows.iter().flatten().map(|row| row.id.clone()).collect();
        match case {
            Case::HubCount => assert_eq!(result.count, Some(keys.count() as u64)),
            Case::PermissionCount => assert_eq!(result.count, Some(self.chunks.len() as u64)),
            Case::HubSearch => {
                let keys = ids.iter().filter_map(|id| id["chunk:".len()..].parse::<usize>().ok());
                assert_eq!(keys.filter(|key| self.chunks[*key].mentions_hub).count(), 10);
            }
            _ => assert_eq!(ids, keys.take(50).map(format_id).collect::<Vec<_>>()),
        }
    }
}

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is positive")
}

/// Returns the CPU milliseconds of each query. After 5 s of them only the writes go on.
async fn measure_case(
    owner: &Owner,
    workload: &mut Workload,
    query_count: usize,
    writes_per_query: usize,
    case: Case,
) -> Result<Vec<f64>, lantern_tenant::TenantError> {
    let mut times = Vec::new();
    for _ in 0..query_count {
        // As on a busy tenant, other queries apply the writes in small batches.
        for _ in 0..writes_per_query.div_ceil(25) {
            owner.commit((0..25).flat_map(|_| workload.generate_rewrite()).collect()).await;
            owner.query_one(json!({"type": "get", "ids": ["hub"]})).await;
        }
        // Background work runs on this thread, and would be counted in the query's CPU time.
        sleep_seconds(1).await;
        while owner.tenant.get_statistics().is_busy {
            sleep_seconds(1).await;
        }
        let request = parse(workload.generate_request(case));
        if times.iter().sum::<f64>() > 5000.0 {
            continue;
        }
        let start_time = get_cpu_time();
        let response = owner.tenant.query(request).await?;
        times.push((get_cpu_time() - start_time).as_secs_f64() * 1e3);
        workload.check_result(case, &response.results[0]);
    }
    Ok(times)
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let arguments = Arguments::parse();
    let mut workload = Workload {
        random: SmallRng::seed_from_u64(arguments.seed),
        chunks: vec![Chunk::default(); arguments.rows],
        hub_probability: (arguments.hub_edges as f64 / arguments.rows as f64).min(1.0),
    };
    let owner = Owner::create_with_cache(TenantOptions::default(), 64 << 30).await;
    owner.commit(json!([upsert("hub", json!({})), create_edge("seed", "mentions", "hub")])).await;
    for start in (0..arguments.rows).step_by(LOAD_BATCH_ROWS) {
        let keys = start..arguments.rows.min(start + LOAD_BATCH_ROWS);
        owner.commit(keys.flat_map(|key| workload.generate_insert(key)).collect()).await;
    }
    for _ in 0..arguments.rows / 5 / LOAD_BATCH_ROWS {
        owner
            .commit((0..LOAD_BATCH_ROWS).flat_map(|_| workload.generate_rewrite()).collect())
            .await;
    }
    owner.tenant.checkpoint().await.expect("the checkpoint succeeds");
    let statistics = owner.tenant.get_statistics();
    println!("{} rows in {} runs\n", statistics.row_count, statistics.run_count);
    println!(
        "| CPU ms | Writes a query | Queries | First | Median | Mean | p99 |\n|---|---|---|---|---|---|---|"
    );
    use Case::*;
    let cases = [HubCount, HubSearch, HubExpansion, HubFilteredExpansion, PermissionCount];
    let runs =
        arguments.writes_per_query.iter().flat_map(|count| cases.map(|case| (case, count.get())));
    for (case, writes_per_query) in
        runs.filter(|(case, _)| format!("{case:?}").contains(&arguments.only))
    {
        let query_count = (arguments.writes / writes_per_query).max(1);
        match measure_case(&owner, &mut workload, query_count, writes_per_query, case).await {
            Ok(mut times) => {
                let (count, first) = (times.len(), times[0]);
                times.sort_by(f64::total_cmp);
                let (median, p99) = (times[count / 2], times[(count * 99).div_ceil(100) - 1]);
                let mean = times.iter().sum::<f64>() / count as f64;
                println!(
                    "| {case:?} | {writes_per_query} | {count} | {first:.1} | {median:.2} | {mean:.2} | {p99:.1} |"
                );
            }
            Err(error) => println!("| {case:?} | {error} |"),
        }
    }
}
