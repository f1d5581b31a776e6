//! The flags of `lantern bench`, and the settings that they resolve to.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{ArgAction, Args};
use http::HeaderValue;
use lantern_contention::Contention;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::faults::{AgentArguments, FaultKind, Victim};
use crate::http::{Credentials, create_tls_connector};
use crate::load::{Traffic, TrafficPattern, VectorDistribution};
use crate::workload::{FULL_NODE_COUNT, ScaledLimits, WorkloadName};

/// The size of the bulk-loaded tenant, in caches of one node.
const BULK_CACHE_COUNT: u32 = 3;
const CORES_PER_NODE: usize = 2;
const REQUESTS_PER_SECOND_PER_THREAD: f64 = 6_000.0;
const DEFAULT_FAULT_DURATION: Duration = Duration::from_secs(30);
const MAX_SECONDS: f64 = 86_400.0;
const MAX_RATE: f64 = 10e6;

fn parse_seconds(text: &str) -> Result<f64, String> {
    parse_bounded_number(text, MAX_SECONDS)
}

fn parse_rate(text: &str) -> Result<f64, String> {
    parse_bounded_number(text, MAX_RATE)
}

fn parse_fault_size(text: &str) -> Result<f64, String> {
    parse_bounded_number(text, Contention::MAX_SIZE)
}

fn parse_bounded_number(text: &str, max: f64) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number| (0.0..=max).contains(number));
    number.ok_or_else(|| format!("expected a number from 0 to {max}"))
}

/// Runs an open-loop workload, checks every answer, and reports latency, cost and CPU.
#[derive(Args, Clone, Debug)]
#[command(args_override_self = true)]
pub struct BenchArguments {
    #[arg(value_enum, default_value = "peak")]
    pub workload: WorkloadName,
    /// Also writes the report to this file, as JSON with histograms and time series.
    #[arg(long, value_name = "FILE")]
    pub json: Option<PathBuf>,
    /// Runs nothing: merges the JSON reports of the generators of one run.
    #[arg(long, value_name = "FILE", num_args = 1..)]
    pub merge: Vec<PathBuf>,
    #[command(flatten, next_help_heading = "Load")]
    pub load: LoadArguments,
    #[command(flatten, next_help_heading = "Local cluster")]
    pub local: LocalArguments,
    #[command(flatten, next_help_heading = "Running cluster")]
    pub remote: RemoteArguments,
    #[command(flatten, next_help_heading = "Faults")]
    pub faults: FaultArguments,
    #[command(flatten, next_help_heading = "`contended` on separate machines")]
    pub agent: AgentArguments,
}

#[derive(Args, Clone, Debug)]
pub struct LoadArguments {
    /// Commits a second [default: 1,667 for each node, and 167 in `documents`].
    #[arg(long, value_parser = parse_rate)]
    pub rate: Option<f64>,
    /// Hybrid queries a second [default: a tenth of --rate, and --rate in `documents`].
    #[arg(long, value_parser = parse_rate)]
    pub query_rate: Option<f64>,
    /// More commits a second, all to the first tenant, which the report keeps apart.
    #[arg(long, default_value_t = 0.0, value_parser = parse_rate)]
    pub hot_tenant_rate: f64,
    /// [default: 200 for each node]
    #[arg(long)]
    pub tenants: Option<usize>,
    /// Rows loaded before the run [default: the workload's, in proportion to the nodes].
    #[arg(long)]
    pub preload: Option<u64>,
    /// Rows that `documents` loads into a new tenant during the run [default: three caches' worth].
    #[arg(long, value_parser = clap::value_parser!(u32).range(..=1_000_000_000))]
    pub bulk_rows: Option<u32>,
    #[arg(long, value_enum, default_value = "zipf")]
    pub traffic: TrafficPattern,
    /// The distribution of the vectors of chunks and queries.
    #[arg(long, value_enum, default_value = "clustered")]
    pub vectors: VectorDistribution,
    /// The exponent of Zipf's law [default: 1, and 1.4 for a local `customer`].
    #[arg(long)]
    pub skew: Option<f64>,
    /// Seeds the data, the arrivals, the faults and the simulator [default: random].
    #[arg(long)]
    pub seed: Option<u64>,
    /// Measured seconds [default: the workload's].
    #[arg(long, value_parser = parse_seconds)]
    pub duration: Option<f64>,
    /// Seconds of load before the measurement.
    #[arg(long, default_value_t = 10.0, value_parser = parse_seconds)]
    pub warm_up: f64,
    /// Idle seconds after the load, before the bucket's size is read. Their bill is reported too.
    #[arg(long, default_value_t = 0.0, value_parser = parse_seconds)]
    pub settle: f64,
    /// Seconds after which a request counts as failed.
    #[arg(long, default_value_t = 30.0, value_parser = parse_seconds)]
    pub request_timeout: f64,
    /// Attempts for each request; 1 shows refusals under overload [default: no limit].
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub max_attempts: Option<u32>,
    /// Rows of each tenant that the audit reads in all four models; 0 reads all.
    #[arg(long, default_value_t = 500)]
    pub audit_rows: usize,
    /// Ends after the load: no recall, space or final read. Replies are still checked.
    #[arg(long)]
    pub skip_audit: bool,
    /// Sends requests to the nodes in turn, which makes them forward.
    #[arg(long)]
    pub no_follow_owner: bool,
    /// Threads that send the load [default: one for each 6,000 requests a second].
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=256))]
    pub threads: Option<u16>,
}

#[derive(Args, Clone, Debug)]
pub struct LocalArguments {
    /// Node processes [default: the workload's, or one for every two cores if that is fewer].
    #[arg(long, conflicts_with = "url")]
    pub nodes: Option<usize>,
    /// Assigns the nodes to this many zones in turn [default: no zones].
    #[arg(long, conflicts_with = "url", value_parser = clap::value_parser!(u16).range(1..))]
    pub zones: Option<u16>,
    /// The simulator's fault profile.
    #[arg(long, default_value = "standard", value_parser = lantern_bucket::FaultProfile::NAMES)]
    pub profile: String,
    /// Changes settings of that profile, as a JSON object for `PUT /_admin/profile`.
    #[arg(long, value_name = "JSON")]
    pub profile_settings: Option<String>,
    /// The nodes' `--layout`.
    #[arg(long)]
    pub layout: Option<String>,
    /// More flags for `lantern serve`, separated by spaces.
    #[arg(long, value_name = "FLAGS", default_value = "", allow_hyphen_values = true)]
    pub node_flags: String,
    /// Restricts every node to these CPUs, such as `0,1`. Several lists, such as `0-1/2-3`, go to
    /// the nodes in turn. Needs `taskset`.
    #[arg(long, value_name = "LISTS", value_delimiter = '/', action = ArgAction::Set)]
    pub node_cpus: Vec<String>,
    /// Flags for `lantern s3sim`, separated by spaces.
    #[arg(long, value_name = "FLAGS", default_value = "--in-memory", allow_hyphen_values = true)]
    pub simulator_flags: String,
    #[command(flatten)]
    pub store: crate::StoreArguments,
    /// Keeps caches and logs here [default: a temporary directory, removed unless the run fails].
    #[arg(long, value_name = "DIR")]
    pub data_dir: Option<PathBuf>,
    /// The `lantern` executable of the cluster, to measure another version [default: this one].
    #[arg(long, value_name = "FILE")]
    pub executable: Option<PathBuf>,
    /// That of the nodes alone, so that two versions run on the same simulator [default: --executable].
    #[arg(long, value_name = "FILE")]
    pub node_executable: Option<PathBuf>,
}

#[derive(Args, Clone, Debug)]
pub struct RemoteArguments {
    /// Drives these nodes instead of starting a cluster. Use the URLs that they advertise.
    #[arg(long, value_delimiter = ',')]
    pub url: Vec<String>,
    /// The simulator or its shards, for the bill and the bucket's size.
    #[arg(long, value_delimiter = ',', value_name = "URL", requires = "url")]
    pub bucket_url: Vec<String>,
    /// A bearer token with the read, write and admin scopes.
    #[arg(long, env = "LANTERN_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// The PEM certificates that sign the nodes' certificates.
    #[arg(long, value_name = "FILE")]
    pub tls_ca: Option<PathBuf>,
    /// [default: bench-SEED]
    #[arg(long)]
    pub tenant_prefix: Option<String>,
    /// Skips the preload: an earlier run with the same tenants and --preload has loaded the rows.
    /// A local cluster needs that run's --data-dir, with the bucket on disk.
    #[arg(long)]
    pub reuse_data: bool,
    /// The number of generators that share the load, each with a disjoint set of tenants.
    #[arg(long, default_value_t = 1, requires_all = ["url", "seed"])]
    pub generator_count: usize,
    /// Which of them this is, from 0.
    #[arg(long, default_value_t = 0)]
    pub generator_index: usize,
    /// The Unix time at which the warm-up begins, so that all generators start together.
    #[arg(long, value_name = "SECONDS")]
    pub start_at: Option<u64>,
}

impl RemoteArguments {
    pub(crate) fn load_credentials(&self) -> Result<Credentials> {
        let create_header = |token: &str| HeaderValue::try_from(format!("Bearer {}", token.trim()));
        let authorization = self.token.as_deref().map(create_header).transpose();
        Ok(Credentials {
            authorization: authorization.context("--token is not a valid header value")?,
            tls: self.tls_ca.as_deref().map(create_tls_connector).transpose()?,
        })
    }
}

#[derive(Args, Clone, Debug)]
pub struct FaultArguments {
    /// Faults to inject, in order.
    #[arg(long, value_enum, value_delimiter = ',')]
    pub fault: Vec<FaultKind>,
    /// Seconds from the start of the measurement to the first fault.
    #[arg(long, default_value_t = 10.0, value_parser = parse_seconds)]
    pub fault_at: f64,
    /// Seconds until a fault is undone, and a killed node restarts [default: 30, and 120 for `contended`].
    #[arg(long, value_parser = parse_seconds)]
    pub fault_duration: Option<f64>,
    /// Multiplies the numbers of pausing hosts and of pausing shards in `contended`; at most 3.
    #[arg(long, default_value_t = 1.0, value_parser = parse_fault_size)]
    pub fault_size: f64,
    /// Seconds from the end of one fault to the next.
    #[arg(long, default_value_t = 10.0, value_parser = parse_seconds)]
    pub fault_gap: f64,
    /// Repeats the list of faults until the run ends.
    #[arg(long)]
    pub repeat_faults: bool,
    /// The node that fails: `hottest` (the busiest tenant's owner), `largest` (the owner of the
    /// most tenants), `random`, or an index.
    #[arg(long, default_value = "largest")]
    pub victim: Victim,
    /// Killed nodes restart with their disk caches instead of empty ones.
    #[arg(long)]
    pub keep_caches: bool,
    /// Fails the run if a request fails that was scheduled this many seconds or more after a fault
    /// was undone, and before the next. Without faults it counts from the start of the measurement.
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    pub recovery_timeout: Option<f64>,
}

impl FaultArguments {
    pub(crate) fn get_duration(&self, kind: FaultKind) -> Duration {
        match (self.fault_duration, kind) {
            (Some(seconds), _) => Duration::from_secs_f64(seconds),
            (None, FaultKind::Contended) => Contention::DEFAULT_DURATION,
            (None, _) => DEFAULT_FAULT_DURATION,
        }
    }
}

/// The load of a run, with every default filled in. Reports include it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    pub workload: WorkloadName,
    pub node_count: usize,
    pub commit_rate: f64,
    pub query_rate: f64,
    pub hot_tenant_rate: f64,
    pub tenant_count: usize,
    pub preload_row_count: u64,
    pub bulk_row_count: u32,
    pub traffic: TrafficPattern,
    #[serde(default)]
    pub vectors: VectorDistribution,
    pub skew: f64,
    pub seed: u64,
    pub duration_seconds: f64,
    pub warm_up_seconds: f64,
    pub settle_seconds: f64,
    pub request_timeout_seconds: f64,
    pub max_attempts: Option<u32>,
    pub audit_row_count: usize,
    pub tenant_prefix: String,
    pub reuses_data: bool,
    pub generator_count: usize,
    pub generator_index: usize,
    /// The bucket profile and node flags of a local cluster.
    pub cluster: String,
}

pub(crate) fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

impl BenchArguments {
    pub(crate) fn compute_scaled_limits(
        &self,
        settings: &Settings,
    ) -> Result<Option<ScaledLimits>> {
        let defaults = self.workload.get_defaults(self.remote.url.is_empty());
        if !defaults.is_scaled_model {
            return Ok(None);
        }
        let traffic = Traffic::new(settings.traffic, settings.tenant_count, settings.skew)?;
        let row_counts = traffic.divide_rows(settings.preload_row_count);
        let cache_row_count = row_counts[0].max(settings.bulk_row_count / BULK_CACHE_COUNT);
        Ok(Some(ScaledLimits::new(
            self.workload,
            cache_row_count,
            settings.commit_rate / defaults.full_commit_rate,
        )))
    }

    /// The flags of a local node. `--node-flags` overrides the workload's.
    pub(crate) fn resolve_node_arguments(&self, settings: &Settings) -> Result<Vec<String>> {
        let LocalArguments { layout, node_flags, .. } = &self.local;
        let limits = self.compute_scaled_limits(settings)?;
        let flags = (limits.into_iter().flat_map(|limits| limits.node_flags))
            .filter(|(flag, _)| !node_flags.contains(flag))
            .chain(layout.clone().map(|layout| ("--layout", layout)))
            .flat_map(|(flag, value)| [flag.to_owned(), value]);
        Ok(flags.chain(node_flags.split_whitespace().map(str::to_owned)).collect())
    }

    /// The changes to the bucket profile. `--profile-settings` overrides the workload's.
    pub(crate) fn resolve_profile_settings(&self, settings: &Settings) -> Result<Option<Value>> {
        let text = self.local.profile_settings.as_deref().unwrap_or("{}");
        let mut changes: Map<_, _> =
            serde_json::from_str(text).context("--profile-settings is not a JSON object")?;
        if let Some(limits) = self.compute_scaled_limits(settings)? {
            changes.entry("max_reads_per_second").or_insert(limits.max_reads_per_second.into());
        }
        Ok((!changes.is_empty()).then_some(changes.into()))
    }

    fn describe_cluster(&self, settings: &Settings) -> Result<String> {
        if !self.remote.url.is_empty() {
            return Ok("running cluster".to_owned());
        }
        let mut parts = vec![format!("profile {}", self.local.profile)];
        parts.extend(self.resolve_profile_settings(settings)?.as_ref().map(Value::to_string));
        parts.extend(self.resolve_node_arguments(settings)?);
        parts.extend(self.local.zones.map(|zone_count| format!("in {zone_count} zones")));
        if !self.local.node_cpus.is_empty() {
            parts.push(format!("on CPUs {}", self.local.node_cpus.join("/")));
        }
        Ok(parts.join(" "))
    }

    pub(crate) fn resolve_settings(&self) -> Result<Settings> {
        let Self { workload, load, local, remote, .. } = self;
        let defaults = workload.get_defaults(remote.url.is_empty());
        let (min_count, max_count) = defaults.node_counts.clone().into_inner();
        let fitting_count = (get_core_count() / CORES_PER_NODE).clamp(min_count, max_count);
        let node_count = match remote.url.len() {
            0 => local.nodes.unwrap_or(fitting_count),
            url_count => url_count,
        };
        ensure!(node_count > 0, "--nodes is 0; it must be at least 1");
        let share = node_count as f64 / FULL_NODE_COUNT as f64;
        let commit_rate = load.rate.unwrap_or((defaults.full_commit_rate * share).round());
        let seed = load.seed.unwrap_or_else(|| rand::random::<u32>().into());
        let mut settings = Settings {
            workload: *workload,
            node_count,
            commit_rate,
            query_rate: load
                .query_rate
                .unwrap_or(commit_rate * defaults.full_query_rate / defaults.full_commit_rate),
            hot_tenant_rate: load.hot_tenant_rate,
            tenant_count: load
                .tenants
                .unwrap_or((defaults.full_tenant_count * share).round().max(1.0) as usize),
            preload_row_count: load
                .preload
                .unwrap_or((defaults.full_row_count * share).round() as u64),
            bulk_row_count: load.bulk_rows.unwrap_or(defaults.bulk_row_count),
            traffic: load.traffic,
            vectors: load.vectors,
            skew: load.skew.unwrap_or(defaults.skew),
            seed,
            duration_seconds: load.duration.unwrap_or(defaults.duration_seconds),
            warm_up_seconds: load.warm_up,
            settle_seconds: load.settle,
            request_timeout_seconds: load.request_timeout,
            max_attempts: load.max_attempts,
            audit_row_count: load.audit_rows,
            tenant_prefix: remote.tenant_prefix.clone().unwrap_or_else(|| format!("bench-{seed}")),
            reuses_data: remote.reuse_data,
            generator_count: remote.generator_count,
            generator_index: remote.generator_index,
            cluster: String::new(),
        };
        let Settings { tenant_count, generator_count, generator_index, .. } = settings;
        ensure!(settings.duration_seconds > 0.0, "--duration is 0; it must be positive");
        ensure!(
            generator_index < generator_count && generator_count <= tenant_count,
            "expected --generator-index ({generator_index}) < --generator-count ({generator_count}) <= --tenants ({tenant_count})"
        );
        match workload {
            WorkloadName::Documents => {
                ensure!(!remote.reuse_data, "`documents` does not support --reuse-data")
            }
            _ => ensure!(load.bulk_rows.is_none(), "--bulk-rows needs the `documents` workload"),
        }
        let zone_count = local.zones.map_or(0, usize::from);
        ensure!(
            zone_count <= node_count,
            "--zones {zone_count} needs {zone_count} nodes, found {node_count}"
        );
        ensure!(
            zone_count >= 2 || !self.faults.fault.contains(&FaultKind::KillZone),
            "--fault kill-zone needs --zones 2 or more"
        );
        for fault in &self.faults.fault {
            fault.check_support(node_count, remote.url.is_empty())?;
        }
        settings.cluster = self.describe_cluster(&settings)?;
        Ok(settings)
    }

    pub(crate) fn get_thread_count(&self, settings: &Settings) -> usize {
        let shared_rate =
            (settings.commit_rate + settings.query_rate) / settings.generator_count as f64;
        let needed_count =
            ((shared_rate + settings.hot_tenant_rate) / REQUESTS_PER_SECOND_PER_THREAD).ceil();
        self.load.threads.map_or((needed_count as usize).clamp(1, get_core_count()), usize::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_settings(flags: &str) -> Settings {
        BenchArguments::parse_flags(flags.split(' ')).unwrap().resolve_settings().unwrap()
    }

    #[test]
    fn customer_is_scaled_only_on_a_local_cluster_and_flags_override_its_limits() {
        assert_eq!(
            parse_settings("customer --nodes 5").cluster,
            r#"profile standard {"max_reads_per_second":1834.0} --cache-limit 1028MiB --memory-limit 1024MiB"#
        );
        let flags =
            r#"--node-flags=--cache-limit=2GiB --profile-settings {"max_reads_per_second":9}"#;
        assert_eq!(
            parse_settings(&format!("customer {flags}")).cluster,
            r#"profile standard {"max_reads_per_second":9} --memory-limit 1024MiB --cache-limit=2GiB"#
        );
        let remote = parse_settings("customer --url a,b,c");
        assert_eq!((remote.preload_row_count, remote.skew), (8_000_000, 1.0));
    }

    #[test]
    fn corpus_has_one_tenant_and_its_model_keeps_the_ratio_of_index_to_cache() {
        let model = parse_settings("corpus");
        assert_eq!((model.node_count, model.tenant_count, model.query_rate), (15, 1, 300.0));
        assert!(model.cluster.ends_with("--cache-limit 471MiB --memory-limit 512MiB"));
        let remote = parse_settings(&format!("corpus --url {}", ["a"; 15].join(",")));
        assert_eq!((remote.preload_row_count, remote.commit_rate), (50_000_000, 2_000.0));
    }
}
