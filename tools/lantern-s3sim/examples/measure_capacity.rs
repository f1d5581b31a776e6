//! Measures the latency of a simulator under an open-loop stream of PUTs.
//!
//! Usage: `measure_capacity ENDPOINT PUTS_PER_SECOND OBJECT_SIZE SECONDS`

#![allow(clippy::disallowed_methods)]

use std::{sync::Arc, time::Duration};

use anyhow::ensure;
use bytes::Bytes;
use clap::Parser;
use lantern_bucket::{Backend, Condition, S3Backend, S3Credentials, S3Options};
use lantern_runtime::Runtime;
use tokio::{task::JoinSet, time::Instant};

/// Keys are overwritten in a cycle of this length, which bounds the stored bytes.
const KEY_COUNT: u32 = 2000;

#[derive(Parser)]
struct Arguments {
    endpoint: String,
    puts_per_second: u32,
    object_size: usize,
    seconds: u32,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<()> {
    let Arguments { endpoint, puts_per_second, object_size, seconds } = Arguments::parse();
    let credentials = S3Credentials::Static {
        access_key_id: "measure".into(),
        secret_access_key: lantern_s3sim::DEFAULT_SECRET_KEY.into(),
    };
    let options = S3Options { uri: "s3://measure".into(), endpoint: Some(endpoint), credentials };
    let backend = Arc::new(S3Backend::new(options, Runtime::from_current())?);
    let content = Bytes::from(vec![7; object_size]);
    let start_time = Instant::now();
    let mut requests = JoinSet::new();
    for index in 0..puts_per_second * seconds {
        tokio::time::sleep_until(start_time + Duration::from_secs(1) * index / puts_per_second)
            .await;
        let (backend, payload) = (backend.clone(), content.clone().into());
        requests.spawn(async move {
            let send_time = Instant::now();
            let result =
                backend.put(&(index % KEY_COUNT).to_string(), payload, Condition::None).await;
            result.ok().map(|_| send_time.elapsed())
        });
    }
    let mut latencies: Vec<_> = requests.join_all().await.into_iter().flatten().collect();
    ensure!(!latencies.is_empty(), "no PUT succeeded");
    latencies.sort();
    let [p50, p99] = [50, 99].map(|percentile| latencies[latencies.len() * percentile / 100]);
    println!("{} PUTs succeeded; p50 {p50:.1?}, p99 {p99:.1?}", latencies.len());
    Ok(())
}
