//! `lantern serve`: one node.

use std::{
    io::Write, net::SocketAddr, net::ToSocketAddrs, num::NonZeroUsize, path::PathBuf, sync::Arc,
};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::{Args, ValueEnum, builder::BoolishValueParser};
use lantern_api::TenantName;
use lantern_bucket::{
    AZURE_SCHEME, AzureBackend, AzureOptions, Backend, Bucket, IDENTITY_ENDPOINT_VARIABLE,
    S3Backend, S3Credentials, S3Options, read_store_variables,
};
use lantern_node::{Layout, NodeOptions};
use lantern_runtime::{Runtime, ThreadPools};
use lantern_server::{Server, ServerOptions, TlsFiles};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;

use crate::process::{ignore_file_size_signal, listen_for_interrupt, listen_for_termination};

/// Below this, the buffers of one build do not fit beside the memtables and the cache.
const MIN_MEMORY_LIMIT: ByteSize = ByteSize::mib(128);

/// Further lines are discarded until standard error accepts these.
const MAX_BUFFERED_LOG_LINE_COUNT: usize = 16_384;

#[derive(Args)]
pub struct ServeArguments {
    #[command(flatten)]
    bucket: BucketArguments,
    /// The address to listen on
    #[arg(long, env = "LANTERN_LISTEN", value_name = "ADDR", value_parser = resolve_address)]
    listen: SocketAddr,
    /// The URL at which peers and clients reach this node [default: the listen address]
    #[arg(long, env = "LANTERN_ADVERTISE", value_name = "URL")]
    advertise: Option<String>,
    /// The availability zone of this node; a tenant's standby is in another zone than its owner
    #[arg(long, env = "LANTERN_ZONE", value_name = "NAME", value_parser = parse_zone)]
    zone: Option<String>,
    /// The directory of the disk cache; its content can be lost at any time
    #[arg(long, env = "LANTERN_CACHE_DIR", value_name = "DIR")]
    cache_dir: PathBuf,
    /// The size of the disk cache
    #[arg(long, env = "LANTERN_CACHE_LIMIT", value_name = "SIZE", default_value = "10GiB")]
    cache_limit: ByteSize,
    /// The memory that the node stays within [default: 70% of the cgroup's limit, or else 4GiB]
    #[arg(long, env = "LANTERN_MEMORY_LIMIT", value_name = "SIZE")]
    memory_limit: Option<ByteSize>,
    /// Require tokens signed by a key in this file, which is reloaded when it changes
    #[arg(long, env = "LANTERN_AUTH_KEYS", value_name = "FILE")]
    auth_keys: Option<PathBuf>,
    /// Serve without tokens on an address other than loopback
    #[arg(long, env = "LANTERN_NO_AUTH", value_parser = BoolishValueParser::new())]
    no_auth: bool,
    /// Let browsers send requests from pages of these origins, separated by commas, or of any with `*`
    #[arg(
        long,
        env = "LANTERN_CORS_ORIGINS",
        value_name = "LIST",
        value_delimiter = ',',
        requires = "auth_keys"
    )]
    cors_origins: Vec<String>,
    /// Append a JSON line to this file for each call that needs the admin scope, and each refused token
    #[arg(long, env = "LANTERN_AUDIT_LOG", value_name = "FILE")]
    audit_log: Option<PathBuf>,
    /// Export a span for each request to this OTLP/HTTP collector, such as http://localhost:4318; the standard OTEL_* variables set sampling and headers
    #[arg(long, env = "LANTERN_OTLP_ENDPOINT", value_name = "URL")]
    otlp_endpoint: Option<String>,
    /// Serve TLS with this PEM certificate chain, which is reloaded when it changes
    #[arg(long, env = "LANTERN_TLS_CERT", value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// The PEM private key of --tls-cert
    #[arg(long, env = "LANTERN_TLS_KEY", value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// PEM authorities of the other nodes' certificates, in addition to the system's
    #[arg(long, env = "LANTERN_TLS_CA", value_name = "FILE", requires = "tls_cert")]
    tls_ca: Option<PathBuf>,
    /// Whether this node's tenants share one stream of segments, or have one each
    #[arg(long, env = "LANTERN_LAYOUT", default_value = "shared")]
    layout: LayoutName,
    /// Tenants that get a stream of their own under --layout shared
    #[arg(long, env = "LANTERN_DEDICATED_TENANTS", value_name = "NAMES", value_delimiter = ',')]
    dedicated_tenants: Vec<TenantName>,
    /// How many log segments may contain each record under --layout shared
    #[arg(long, env = "LANTERN_SEGMENT_COPIES", value_name = "COUNT", default_value = "auto")]
    segment_copies: SegmentCopiesName,
    /// Trade commit latency for a lower bill: what the requests of the whole cluster's log and checkpoints may cost at S3's prices; give every node the same value
    #[arg(long, env = "LANTERN_REQUEST_BUDGET", value_name = "DOLLARS_PER_HOUR", value_parser = parse_request_budget)]
    request_budget: Option<f64>,
    /// The number of cores to size the thread pools for [default: all available]
    #[arg(long, env = "LANTERN_CORES", value_name = "COUNT")]
    cores: Option<NonZeroUsize>,
    /// How long a new tenant keeps its history, such as 7d, for past reads, restores and its change feed
    #[arg(long, env = "LANTERN_RETENTION", value_name = "DURATION", default_value = "0", value_parser = crate::settings::parse_retention)]
    retention: u64,
    /// How long after SIGTERM the node fails /readyz but still accepts requests; SIGINT ends the wait
    #[arg(long, env = "LANTERN_SHUTDOWN_GRACE", value_name = "DURATION", default_value = "10s")]
    shutdown_grace: humantime::Duration,
    /// Log the costs of each query that takes at least this long
    #[arg(
        long,
        env = "LANTERN_SLOW_QUERY_THRESHOLD",
        value_name = "DURATION",
        default_value = "1s"
    )]
    slow_query_threshold: humantime::Duration,
    /// The log level, or comma-separated directives such as `info,lantern_log=debug`
    #[arg(long, env = "LANTERN_LOG", value_name = "FILTER", default_value = "info")]
    log: String,
}

/// The flags that select a bucket. Credentials come from the `AWS_*` or `AZURE_*` variables.
#[derive(Args)]
pub struct BucketArguments {
    /// The bucket and prefix that hold the database; az://CONTAINER/PREFIX selects Azure Blob
    #[arg(long, env = "LANTERN_BUCKET", value_name = "s3://NAME/PREFIX")]
    bucket: String,
    /// The URL of an S3-compatible store, or of an Azure account's Blob service [default: AWS or Azure]
    #[arg(long, env = "LANTERN_ENDPOINT", value_name = "URL")]
    endpoint: Option<String>,
    /// Take credentials from the instance metadata service of EC2 or Azure if the AWS_* or AZURE_* variables have none
    #[arg(long, env = "LANTERN_INSTANCE_CREDENTIALS", value_parser = BoolishValueParser::new())]
    instance_credentials: bool,
    #[arg(skip)]
    overrides: Vec<(String, String)>,
}

impl BucketArguments {
    /// Returns the bucket of a backup, by default with the same store, region and credentials.
    pub fn locate_backup(
        &self,
        bucket: String,
        endpoint: Option<String>,
        region: Option<String>,
    ) -> Result<Self> {
        let mut overrides = read_store_variables("LANTERN_BACKUP_");
        // Each setting has several names, here in the order of their precedence.
        let find_value = |variables: &[(String, String)], names: &[&str]| {
            let find_variable = |name| variables.iter().find(|(other, _)| other == name);
            names.iter().find_map(find_variable).map(|(_, value)| value.clone())
        };
        let is_azure = bucket.starts_with(AZURE_SCHEME);
        let endpoint_names: &[&str] = match is_azure {
            true => &["AZURE_STORAGE_ENDPOINT", "AZURE_ENDPOINT"],
            false => &["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"],
        };
        let has_same_protocol = is_azure == self.bucket.starts_with(AZURE_SCHEME);
        let endpoint = endpoint.or(find_value(&overrides, endpoint_names));
        let database_endpoint = self.endpoint.clone().filter(|_| has_same_protocol);
        // An Azure endpoint selects an account, whatever the account's name is set to.
        let variables = read_store_variables("");
        if is_azure
            && endpoint.is_none()
            && (database_endpoint.is_some() || find_value(&variables, endpoint_names).is_some())
            && let [Some(account), Some(backup_account)] = [&variables, &overrides]
                .map(|variables| find_value(variables, &["AZURE_STORAGE_ACCOUNT_NAME"]))
        {
            ensure!(
                account == backup_account,
                "the backup is in the Azure account {backup_account:?}, but the endpoint is that of the account {account:?}; pass --to-endpoint or --from-endpoint, or set LANTERN_BACKUP_AZURE_STORAGE_ENDPOINT"
            );
        }
        let endpoint = endpoint.or(database_endpoint);
        let region = region.or(find_value(&overrides, &["AWS_REGION", "AWS_DEFAULT_REGION"]));
        overrides.extend(region.map(|region| ("AWS_REGION".to_owned(), region)));
        Ok(Self { bucket, endpoint, overrides, ..*self })
    }

    pub fn create_bucket(self, runtime: &Runtime) -> Result<Bucket> {
        Ok(Bucket::new(self.create_backend(runtime)?, runtime.clone()))
    }

    pub fn format_flags(&self) -> Vec<String> {
        let mut flags = vec!["--bucket", &self.bucket];
        flags.extend(self.endpoint.iter().flat_map(|endpoint| ["--endpoint", endpoint]));
        flags.extend(self.instance_credentials.then_some("--instance-credentials"));
        flags.into_iter().map(str::to_owned).collect()
    }

    /// Returns the settings that select the store and the prefix, without any credentials.
    pub fn format_location(&self) -> String {
        let mut variables = read_store_variables("");
        variables.retain(|(name, _)| name.contains("ENDPOINT") || name.ends_with("ACCOUNT_NAME"));
        variables.retain(|(name, _)| name != IDENTITY_ENDPOINT_VARIABLE);
        variables.sort();
        format!("{} {:?} {variables:?}", self.bucket.trim_end_matches('/'), self.endpoint)
    }

    pub fn create_backend(self, runtime: &Runtime) -> Result<Arc<dyn Backend>> {
        if self.bucket.starts_with(AZURE_SCHEME) {
            let options = AzureOptions {
                uri: self.bucket,
                endpoint: self.endpoint,
                variables: read_store_variables(""),
                overrides: self.overrides,
                allows_instance_metadata: self.instance_credentials,
            };
            return Ok(Arc::new(AzureBackend::new(options, runtime.clone())?));
        }
        let credentials = S3Credentials::Environment {
            allows_instance_metadata: self.instance_credentials,
            overrides: self.overrides,
        };
        let options = S3Options { uri: self.bucket, endpoint: self.endpoint, credentials };
        Ok(Arc::new(S3Backend::new(options, runtime.clone())?))
    }
}

#[derive(Clone, Copy, ValueEnum)]
enum LayoutName {
    Shared,
    Dedicated,
}

#[derive(Clone, Copy, ValueEnum)]
enum SegmentCopiesName {
    /// Up to three, while the link has spare capacity
    Auto,
    #[value(name = "1")]
    One,
    #[value(name = "2")]
    Two,
}

fn resolve_address(text: &str) -> Result<SocketAddr> {
    let addresses = text.to_socket_addrs().context("expected HOST:PORT")?;
    addresses.min_by_key(SocketAddr::is_ipv6).context("the host has no address")
}

/// Returns 70% of the cgroup's limit. The rest is for peaks, socket buffers and the page cache.
fn find_cgroup_memory_limit() -> Option<ByteSize> {
    let mut system = sysinfo::System::new().ok()?;
    system.refresh_memory();
    let process_id = sysinfo::Pid::from_u32(std::process::id());
    system.refresh_processes(sysinfo::ProcessesToUpdate::Some(&[process_id]), false);
    let limits = (system.process(process_id).and_then(sysinfo::Process::cgroup_limits))
        .filter(|limits| limits.total_memory < system.total_memory());
    limits.map(|limits| ByteSize(limits.total_memory / 10 * 7))
}

/// Waits up to 2 s for the remaining log lines. With a full queue, the drop of a [`WorkerGuard`]
/// prints to standard output, which may block or panic.
struct LogFlushGuard(Option<WorkerGuard>);

impl Drop for LogFlushGuard {
    fn drop(&mut self) {
        let (guard, (sender, receiver)) = (self.0.take(), std::sync::mpsc::channel::<()>());
        std::thread::spawn(move || drop((guard, sender)));
        let _ = receiver.recv_timeout(std::time::Duration::from_secs(2));
    }
}

/// Accepts every value of a Kubernetes label. An empty `name`, as from a missing label, means no zone.
fn parse_zone(name: &str) -> Result<String> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    ensure!(
        name.len() <= 63 && name.bytes().all(is_allowed),
        "expected up to 63 ASCII letters, digits, '.', '_' or '-'"
    );
    Ok(name.to_owned())
}

pub fn run_node(arguments: ServeArguments) -> Result<()> {
    let memory_limit =
        arguments.memory_limit.or_else(find_cgroup_memory_limit).unwrap_or(ByteSize::gib(4));
    ensure!(
        memory_limit >= MIN_MEMORY_LIMIT,
        "--memory-limit is {memory_limit}; it must be at least {MIN_MEMORY_LIMIT}"
    );
    crate::process::grow_descriptor_table();
    crate::allocator::configure_huge_pages(memory_limit.as_u64());
    crate::allocator::start_purge_thread(memory_limit.as_u64())?;
    ensure!(
        !(arguments.no_auth && arguments.auth_keys.is_some()),
        "--no-auth and --auth-keys exclude each other"
    );
    let filter = EnvFilter::try_new(&arguments.log).context("invalid --log")?;
    // A reader that blocks standard error must not block the threads that log.
    let (log_writer, worker_guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(MAX_BUFFERED_LOG_LINE_COUNT)
        .finish(std::io::stderr());
    let _flush_guard = LogFlushGuard(Some(worker_guard));
    (tracing_subscriber::fmt().json().flatten_event(true).with_env_filter(filter))
        .with_writer(log_writer)
        .init();

    let overrides = arguments.dedicated_tenants.into_iter().map(|name| (name, Layout::Dedicated));
    let mut options = ServerOptions {
        listen_address: arguments.listen,
        advertise_url: arguments.advertise,
        auth_keys_path: arguments.auth_keys,
        allows_anonymous_access: arguments.no_auth,
        cors_origins: arguments.cors_origins,
        audit_log_path: arguments.audit_log,
        otlp_endpoint: arguments.otlp_endpoint,
        tls_files: arguments.tls_cert.zip(arguments.tls_key).map(|(certificate_path, key_path)| {
            TlsFiles { certificate_path, key_path, authority_path: arguments.tls_ca }
        }),
        node_options: NodeOptions {
            cache_directory: Some(arguments.cache_dir),
            cache_limit: arguments.cache_limit.as_u64(),
            memory_limit: memory_limit.as_u64(),
            layout: match arguments.layout {
                LayoutName::Shared => Layout::Shared,
                LayoutName::Dedicated => Layout::Dedicated,
            },
            request_budget: arguments.request_budget,
            layout_overrides: overrides.collect(),
            ..NodeOptions::default()
        },
    };
    options.node_options.cluster.zone =
        arguments.zone.filter(|zone| !zone.is_empty()).map(Into::into);
    options.node_options.log.shared_policy.max_repeat_count = match arguments.segment_copies {
        SegmentCopiesName::Auto => lantern_log::format::MAX_REPEAT_COUNT,
        SegmentCopiesName::One => 0,
        SegmentCopiesName::Two => 1,
    };
    options.node_options.tenant.default_retention =
        std::time::Duration::from_secs(arguments.retention);
    options.node_options.tenant.slow_query_threshold = *arguments.slow_query_threshold;
    let core_count = arguments.cores.map_or_else(std::thread::available_parallelism, Ok)?;
    let pools = ThreadPools::start(core_count.get())?;
    let runtime = pools.get_runtime();
    pools.run_to_completion(async {
        let mut termination = std::pin::pin!(listen_for_termination()?);
        let interrupt = listen_for_interrupt()?;
        ignore_file_size_signal()?;
        let bucket = arguments.bucket.create_bucket(&runtime)?;
        let server = tokio::select! {
            server = Server::start(options, runtime, bucket) => server?,
            () = &mut termination => return Ok(()),
        };
        server.wait_for_readiness().await;
        // A full disk, or a closed or blocked pipe, must not stop the node.
        let url = server.get_listen_url().to_owned();
        std::thread::spawn(move || writeln!(std::io::stdout(), "listening on {url}"));
        termination.await;
        tracing::info!("received a termination signal; handing the tenants over");
        server.stop(tokio::time::timeout(*arguments.shutdown_grace, interrupt)).await;
        Ok(())
    })
}

fn parse_request_budget(text: &str) -> Result<f64> {
    let budget = text.parse().ok().filter(|budget: &f64| budget.is_finite() && *budget > 0.0);
    budget.context("expected a positive number of dollars an hour, such as 6 or 0.5")
}
