//! `lantern demo`: a small benchmark run in which a writer is killed.

use anyhow::Result;
use clap::{Args, FromArgMatches};

use crate::{BenchArguments, run_bench};

/// Light enough for two cores.
const DEMO_FLAGS: &str = "peak --nodes 3 --tenants 30 --preload 3000 --rate 200 --warm-up 2 \
    --duration 15 --fault kill --victim hottest --fault-at 5 --fault-duration 8";

/// Starts a cluster, kills a writer under load, and prints the takeover time and an audit.
#[derive(Args, Clone, Debug)]
pub struct DemoArguments {
    /// The simulator's fault profile.
    #[arg(long, default_value = "standard", value_parser = lantern_bucket::FaultProfile::NAMES)]
    pub profile: String,
}

impl BenchArguments {
    /// Parses the arguments that follow `lantern bench`.
    pub fn parse_flags<'a>(flags: impl IntoIterator<Item = &'a str>) -> Result<Self> {
        let command = Self::augment_args(clap::Command::new("bench").no_binary_name(true));
        Ok(Self::from_arg_matches(&command.try_get_matches_from(flags)?)?)
    }
}

/// Runs `lantern demo`. Fails if a promise was violated.
pub async fn run_demo(arguments: DemoArguments) -> Result<()> {
    eprintln!(
        "Three nodes on a simulated S3 bucket take commits (a row, its 768-d vector, text and edges)\n\
         and hybrid queries. After 5 s the owner of the busiest tenant gets SIGKILL. At the end every\n\
         node restarts with an empty cache, and an audit checks each answer and acknowledged commit.\n"
    );
    let flags = DEMO_FLAGS.split_whitespace().chain(["--profile", &arguments.profile]);
    run_bench(BenchArguments::parse_flags(flags)?).await
}
