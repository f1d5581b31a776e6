//! Runs the same vector and text queries on Lantern, pgvector and tantivy, and prints a JSON line
//! for each measurement. `run.sh` drives it.

#![allow(clippy::disallowed_methods)]

mod dataset;
mod library;
mod pgvector;
mod report;
mod requests;
mod server;
mod tantivy_peer;

use std::path::PathBuf;

use clap::{Parser, Subcommand};
use serde_json::json;

use crate::dataset::{Dataset, Distribution};
use crate::library::Layout;
use crate::report::Reporter;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 100_000)]
    rows: usize,
    #[arg(long, default_value_t = 1000)]
    queries: usize,
    #[arg(long, value_enum, default_value_t = Distribution::Latent)]
    distribution: Distribution,
    /// A file of 768-dimensional unit vectors from `embed.py`, to use instead of `--distribution`.
    #[arg(long)]
    vectors: Option<PathBuf>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Takes only the warm measurements whose name contains this.
    #[arg(long, default_value = "")]
    case: String,
    /// The number of queries to run on an empty cache, for Lantern.
    #[arg(long, default_value_t = 0)]
    cold_queries: usize,
    #[command(subcommand)]
    engine: Engine,
}

#[derive(Subcommand)]
enum Engine {
    /// Lantern's query engine in this process.
    Library {
        #[arg(value_enum, default_value_t = Layout::Tiered)]
        layout: Layout,
    },
    /// A node and the S3 simulator, started from this `lantern` executable.
    Server {
        executable: PathBuf,
    },
    /// A running PostgreSQL server on this machine, by its connection string.
    Pgvector {
        connection: String,
    },
    Tantivy,
}

fn main() -> anyhow::Result<()> {
    let Arguments { rows, queries, distribution, vectors, seed, case, cold_queries, engine } =
        Arguments::parse();
    rayon::ThreadPoolBuilder::new().num_threads(8).build_global()?;
    let dataset = &Dataset::new(distribution, vectors.as_deref(), rows, queries, seed)?;
    let data = if vectors.is_some() {
        "real".to_owned()
    } else {
        format!("{distribution:?}").to_lowercase()
    };
    let create_reporter = |engine: &str| Reporter {
        dataset,
        labels: json!({"engine": engine, "data": data, "rows": rows}),
        case_pattern: case.clone(),
        neighbours: Default::default(),
    };
    match engine {
        Engine::Library { layout } => {
            let reporter = create_reporter(&format!("library {layout:?}").to_lowercase());
            library::run_benchmark(&reporter, layout, cold_queries)
        }
        Engine::Server { executable } => {
            server::run_benchmark(&create_reporter("server"), &executable, cold_queries)
        }
        Engine::Pgvector { connection } => pgvector::run_benchmark(
            &create_reporter("pgvector"),
            &connection,
            &format!("{data}_{rows}_{seed}"),
        ),
        Engine::Tantivy => tantivy_peer::run_benchmark(&create_reporter("tantivy")),
    }
}
