//! Times every operation and query type on one tenant, through the whole engine.
//!
//! `cargo run --release -p lantern-tenant --example operations -- --rows 100000`
//!
//! It runs on one thread with a simulated clock and bucket. Warm figures are CPU time, so a busy
//! machine hardly affects them; cold figures are simulated time at the `standard` latencies.

#![recursion_limit = "256"]

mod heap;
mod workload;

#[allow(dead_code)]
#[path = "../../tests/engine/support.rs"]
mod support;

use std::time::Duration;

use clap::Parser;
use lantern_index::attribute::{DictionaryBuilder, RowKeys};
use lantern_tenant::TenantOptions;
use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};

use support::{Owner, parse};
use workload::{COMMITS, QUERIES, Workload};

#[global_allocator]
static ALLOCATOR: heap::CountingAllocator = heap::CountingAllocator;

const LOAD_BATCH_ROWS: usize = 1000;
/// A case is repeated for at most this much CPU time for each requested repetition.
const TIME_PER_REPETITION: Duration = Duration::from_millis(10);

#[derive(Parser)]
struct Arguments {
    /// The rows of the tenant, and the edges of its hub.
    #[arg(long, default_value_t = 100_000)]
    rows: usize,
    #[arg(long, default_value_t = 768)]
    dimensions: usize,
    /// Runs only the cases whose name contains this text.
    #[arg(long, default_value = "")]
    only: String,
    /// The repetitions of a case; slow cases get fewer, but at least 3.
    #[arg(long, default_value_t = 200)]
    repetitions: u32,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is positive")
}

/// Returns the CPU time of `action`, and the most memory that it held.
async fn measure_action(action: impl Future) -> (Duration, usize) {
    let (start_bytes, start_time) = (heap::reset_peak_bytes(), get_cpu_time());
    action.await;
    (get_cpu_time() - start_time, heap::get_peak_bytes() - start_bytes)
}

/// Returns the number of samples, and their medians as table cells.
async fn repeat_case(
    count: u32,
    mut run_once: impl AsyncFnMut() -> (Duration, usize),
) -> (u32, String) {
    let (mut times, mut sizes) = (Vec::new(), Vec::new());
    let end_time = get_cpu_time() + TIME_PER_REPETITION * count;
    while times.len() < 3 || (times.len() < count as usize && get_cpu_time() < end_time) {
        let (time, size) = run_once().await;
        times.push(time);
        sizes.push(size);
    }
    times.sort();
    sizes.sort();
    let (time, size) = (times[times.len() / 2], sizes[sizes.len() / 2]);
    (times.len() as u32, format!("{:.3} | {}", time.as_secs_f64() * 1e3, size >> 10))
}

/// Serializes the reply too, as a node does.
async fn run_query(owner: &Owner, request: lantern_api::QueryRequest) {
    let response = owner.tenant.query(request).await.expect("the query succeeds");
    std::hint::black_box(serde_json::to_vec(&response).expect("a reply is JSON"));
}

async fn measure_query(owner: &Owner, request: Value) -> (Duration, usize) {
    measure_action(run_query(owner, parse(request))).await
}

/// Merges run on the same thread, and would be counted in the CPU time of a case. The wait also
/// outlasts every cursor.
async fn wait_for_merges(owner: &Owner) {
    support::sleep_seconds(1800).await;
    assert!(
        !owner.tenant.get_statistics().is_busy,
        "merges still run after 1,800 simulated seconds"
    );
}

/// A commit is applied to the snapshot by the next read, so that is part of its cost.
async fn commit_and_apply(owner: &Owner, operations: Value) -> (Duration, usize) {
    let commit = parse(json!({"request_id": owner.create_request_id(), "operations": operations}));
    let read =
        parse(json!({"min_position": 0, "queries": [{"type": "edges", "source": "chunk:0"}]}));
    measure_action(async {
        owner.tenant.commit(commit).await.expect("the commit succeeds");
        run_query(owner, read).await;
    })
    .await
}

/// The share of the attribute index in a checkpoint: key extraction and inversion.
async fn index_attributes(workload: &mut Workload) -> (Duration, usize) {
    let encode_fields = |key| {
        let mut fields = workload.generate_chunk(key)[0]["fields"].take();
        fields.as_object_mut().expect("fields are an object").remove("vector");
        fields.to_string()
    };
    let rows: Vec<_> = (0..1000).map(encode_fields).collect();
    measure_action(async {
        let extract =
            |row: &String| RowKeys::extract(row.as_bytes(), 1, [0]).expect("the row is JSON");
        let row_keys: Vec<_> = rows.iter().map(extract).collect();
        let mut builder = DictionaryBuilder::default();
        (0..).zip(&row_keys).for_each(|(ordinal, keys)| builder.add_row(ordinal, keys));
        std::hint::black_box(builder.finish(rows.len()));
    })
    .await
}

/// Leaves the tenant as a busy one is: several runs, overwritten rows and a filled memtable.
async fn load_tenant(workload: &mut Workload, row_count: usize) -> Owner {
    let owner = Owner::create_with_cache(TenantOptions::default(), 64 << 30).await;
    owner.tenant.update_schema(parse(workload.get_schema())).await.expect("the schema is new");
    for start in (0..row_count).step_by(LOAD_BATCH_ROWS) {
        let keys = start..row_count.min(start + LOAD_BATCH_ROWS);
        owner.commit(keys.flat_map(|key| workload.generate_chunk(key)).collect()).await;
    }
    for overwrite_count in [row_count / 100, row_count.min(5000) / 10] {
        owner.tenant.checkpoint().await.expect("the checkpoint succeeds");
        for start in (0..overwrite_count).step_by(LOAD_BATCH_ROWS) {
            let count = LOAD_BATCH_ROWS.min(overwrite_count - start);
            owner.commit((0..count).flat_map(|_| workload.generate_overwrite()).collect()).await;
        }
    }
    wait_for_merges(&owner).await;
    owner.tenant.warm().await.expect("the runs are readable");
    owner
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let arguments = Arguments::parse();
    let mut workload = Workload::new(arguments.seed, arguments.rows, arguments.dimensions);
    let mut owner = load_tenant(&mut workload, arguments.rows).await;
    let statistics = owner.tenant.get_statistics();
    println!(
        "{} rows in {} runs of {} MiB\n",
        statistics.row_count,
        statistics.run_count,
        statistics.run_bytes >> 20
    );
    let is_selected = |name: &str| name.contains(&arguments.only);

    let mut warm_cells = Vec::new();
    for (_, generate) in QUERIES.iter().filter(|(name, _)| is_selected(name)) {
        // The first pass of the same requests brings their blocks into the memory cache.
        let mut first_pass = workload.clone();
        let run_once = async || measure_query(&owner, first_pass.generate_request(*generate)).await;
        let count = repeat_case(arguments.repetitions, run_once).await.0;
        let run_once = async || measure_query(&owner, workload.generate_request(*generate)).await;
        warm_cells.push(repeat_case(count, run_once).await.1);
    }
    println!("| Commit | CPU ms | Peak KiB |\n|---|---|---|");
    for (name, generate) in COMMITS.iter().filter(|(name, _)| is_selected(name)) {
        let run_once = async || commit_and_apply(&owner, generate(&mut workload)).await;
        println!("| {name} | {} |", repeat_case(arguments.repetitions, run_once).await.1);
    }

    // Without a tail to replay, a takeover reads no run before the query does.
    owner.tenant.checkpoint().await.expect("the checkpoint succeeds");
    wait_for_merges(&owner).await;
    println!(
        "\n| Query | Warm CPU ms | Peak KiB | Cold ms | GETs | KiB read |\n|---|---|---|---|---|---|"
    );
    for ((name, generate), cells) in
        QUERIES.iter().filter(|(name, _)| is_selected(name)).zip(warm_cells)
    {
        let successor = owner.take_over().await;
        std::mem::replace(&mut owner, successor).tenant.stop();
        let (start_time, before) = (owner.get_runtime().now(), owner.client.get_statistics());
        run_query(&owner, parse(workload.generate_request(*generate))).await;
        let (time, after) = (owner.get_runtime().now() - start_time, owner.client.get_statistics());
        let (get_count, byte_count) =
            (after.requests.get - before.requests.get, after.bytes_out - before.bytes_out);
        println!(
            "| {name} | {cells} | {} | {get_count} | {} |",
            time.as_millis(),
            byte_count >> 10
        );
    }

    if is_selected("once") {
        println!("\n| Once | CPU ms | Peak KiB |\n|---|---|---|");
        owner.tenant.warm().await.expect("the runs are readable");
        let print_row = |name, (time, size): (Duration, usize)| {
            println!("| {name} | {:.3} | {} |", time.as_secs_f64() * 1e3, size >> 10);
        };
        print_row(
            "delete the hub",
            commit_and_apply(&owner, json!([{"op": "delete", "id": "hub"}])).await,
        );
        print_row("index the attributes of 1,000 rows", index_attributes(&mut workload).await);
        let drop_field =
            async { owner.tenant.drop_field("year").await.expect("the drop succeeds") };
        print_row("drop a field", measure_action(drop_field).await);
        let checkpoint =
            async { owner.tenant.checkpoint().await.expect("the checkpoint succeeds") };
        print_row("checkpoint", measure_action(checkpoint).await);
    }
}
