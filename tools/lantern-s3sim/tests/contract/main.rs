//! One contract suite for every backend, and the behaviour that only the simulator has.

#![allow(clippy::disallowed_methods)]

mod simulator;
mod suite;

use std::sync::Arc;

use clap::Parser;
use lantern_bucket::{Backend, MemoryBucket, S3Backend, S3Credentials, S3Options};
use lantern_runtime::Runtime;
use lantern_s3sim::{Arguments, DEFAULT_SECRET_KEY, Server};

async fn start_simulator(flags: &[&str]) -> anyhow::Result<Server> {
    let arguments = ["s3sim", "--listen", "127.0.0.1:0", "--profile", "none"].iter().chain(flags);
    Server::start(Arguments::try_parse_from(arguments)?).await
}

/// Returns a gateway, and the three shards behind it.
async fn start_sharded_simulator() -> (Server, Vec<Server>) {
    let start_shard = |_| start_simulator(&["--in-memory", "--shard-count", "3"]);
    let shards = futures::future::try_join_all((0..3).map(start_shard)).await.unwrap();
    let urls = shards.iter().map(Server::get_url).collect::<Vec<_>>().join(",");
    let arguments = Arguments::parse_from(["s3sim", "--listen", "127.0.0.1:0", "--shards", &urls]);
    (Server::start(arguments).await.unwrap(), shards)
}

/// Connects to the key prefix `prefix` of the bucket `lantern`.
fn connect(endpoint: String, prefix: &str, access_key: &str, secret_key: &str) -> Arc<dyn Backend> {
    let credentials = S3Credentials::Static {
        access_key_id: access_key.into(),
        secret_access_key: secret_key.into(),
    };
    let uri = format!("s3://lantern/{prefix}");
    let options = S3Options { uri, endpoint: Some(endpoint), credentials };
    Arc::new(S3Backend::new(options, Runtime::from_current()).unwrap())
}

fn connect_to_simulator(server: &Server, access_key: &str) -> Arc<dyn Backend> {
    connect(server.get_url(), "a/prefix", access_key, DEFAULT_SECRET_KEY)
}

#[tokio::test]
async fn memory_bucket_meets_the_contract() {
    suite::check_contract(Arc::new(MemoryBucket::default())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn simulator_in_memory_meets_the_contract() {
    let server = start_simulator(&["--in-memory"]).await.unwrap();
    suite::check_contract(connect_to_simulator(&server, "client")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn simulator_on_disk_meets_the_contract() {
    let directory = tempfile::tempdir().unwrap();
    let server =
        start_simulator(&["--data-dir", directory.path().to_str().unwrap()]).await.unwrap();
    suite::check_contract(connect_to_simulator(&server, "client")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn sharded_simulator_meets_the_contract() {
    let (gateway, _shards) = start_sharded_simulator().await;
    suite::check_contract(connect_to_simulator(&gateway, "client")).await;
}

/// `scripts/with-external-s3` starts the server and sets the variable.
#[cfg(feature = "external-s3")]
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn external_server_meets_the_contract() {
    let endpoint = std::env::var("LANTERN_TEST_S3_ENDPOINT").expect("use scripts/with-external-s3");
    let prefix = format!("contract-{}", Runtime::from_current().random_u64());
    let bucket = std::env::var("LANTERN_TEST_BUCKET").unwrap();
    if !bucket.starts_with(lantern_bucket::AZURE_SCHEME) {
        return suite::check_contract(connect(
            endpoint,
            &prefix,
            "lantern-test",
            DEFAULT_SECRET_KEY,
        ))
        .await;
    }
    let options = lantern_bucket::AzureOptions {
        uri: format!("{bucket}/{prefix}"),
        endpoint: Some(endpoint),
        variables: lantern_bucket::read_store_variables(""),
        overrides: Vec::new(),
        allows_instance_metadata: false,
    };
    let backend = lantern_bucket::AzureBackend::new(options, Runtime::from_current()).unwrap();
    suite::check_contract(Arc::new(backend)).await;
}
