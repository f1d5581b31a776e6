//! A `lantern serve` process on the S3 simulator, through HTTP.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use rayon::prelude::*;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::dataset::{Dataset, Filter};
use crate::report::{Reporter, Samples, get_process_cpu_time};
use crate::requests::{
    Kind, create_fields, create_query, create_schema, encode_vector, format_id,
    measure_warm_queries,
};

const TENANT_PATH: &str = "/v1/tenants/benchmark";
const COMMIT_ROW_COUNT: usize = 500;
const MAX_COMMIT_ATTEMPTS: usize = 600;

/// A child process that is stopped, and waited for, when this is dropped.
struct Server {
    child: Child,
    url: String,
    agent: ureq::Agent,
    _directory: tempfile::TempDir,
}

impl Server {
    /// The last of `arguments` is a flag whose value is a new, empty directory.
    fn start(executable: &Path, arguments: &[&str]) -> anyhow::Result<Self> {
        let directory = tempfile::tempdir()?;
        let child = Command::new(executable)
            .args(arguments)
            .arg(directory.path())
            .args(["--listen", "127.0.0.1:0"])
            .envs([("AWS_ACCESS_KEY_ID", "benchmark"), ("AWS_SECRET_ACCESS_KEY", "benchmark")])
            .env("LANTERN_S3SIM_SECRET_KEY", "benchmark")
            .envs([("AWS_REGION", "us-east-1"), ("LANTERN_LOG", "warn")])
            .stdout(Stdio::piped())
            .spawn()?;
        let agent =
            ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build().into();
        let mut server = Self { child, url: String::new(), agent, _directory: directory };
        let mut line = String::new();
        BufReader::new(server.child.stdout.take().context("no stdout")?).read_line(&mut line)?;
        server.url =
            line.trim().strip_prefix("listening on ").context("it did not start")?.to_owned();
        Ok(server)
    }

    fn send(&self, method: &str, path: &str, body: &str) -> anyhow::Result<Value> {
        let request =
            ureq::http::Request::builder().method(method).uri(format!("{}{path}", self.url));
        let mut response =
            self.agent.run(request.header("content-type", "application/json").body(body)?)?;
        let text = response.body_mut().read_to_string()?;
        ensure!(response.status().is_success(), "{method} {path}: {text}");
        Ok(serde_json::from_str(&text).unwrap_or_default())
    }

    fn send_query(&self, body: String) -> anyhow::Result<Vec<usize>> {
        let response = self.send("POST", &format!("{TENANT_PATH}/query"), &body)?;
        let rows = response["results"][0]["rows"].as_array().context("no rows")?;
        rows.iter().map(|row| Ok(row["id"].as_str().context("no id")?.parse()?)).collect()
    }

    fn commit_rows(&self, dataset: &Dataset, rows: &[usize]) -> anyhow::Result<()> {
        let create_operation = |&row: &usize| {
            let mut fields = create_fields(dataset, row);
            fields["embedding"] =
                json!(BASE64_STANDARD.encode(encode_vector(&dataset.vectors[row])));
            json!({"op": "upsert", "id": format_id(row), "fields": fields})
        };
        let operations: Vec<Value> = rows.iter().map(create_operation).collect();
        let body = json!({"request_id": format_id(rows[0]), "operations": operations}).to_string();
        let commit = || self.send("POST", &format!("{TENANT_PATH}/commit"), &body).map(drop);
        for _ in 1..MAX_COMMIT_ATTEMPTS {
            if commit().is_ok() {
                return Ok(());
            }
            std::thread::sleep(Duration::from_millis(200));
        }
        commit()
    }

    /// Waits until compaction has stopped, which shows as a second with next to no CPU time.
    fn wait_until_idle(&self) {
        for _ in 0..600 {
            let start = get_process_cpu_time(self.child.id());
            std::thread::sleep(Duration::from_secs(1));
            if get_process_cpu_time(self.child.id()).saturating_sub(start)
                < Duration::from_millis(20)
            {
                return;
            }
        }
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = kill_process(Pid::from_child(&self.child), Signal::TERM);
        let _ = self.child.wait();
    }
}

/// Measures the runs that the node's own compaction policy leaves, without forcing a compaction.
pub fn run_benchmark(
    reporter: &Reporter,
    executable: &Path,
    cold_query_count: usize,
) -> anyhow::Result<()> {
    let simulator = Server::start(executable, &["s3sim", "--profile", "standard", "--data-dir"])?;
    let start_node = || {
        let arguments = [
            "serve",
            "--bucket",
            "s3://lantern/search",
            "--endpoint",
            &simulator.url,
            "--cache-dir",
        ];
        Server::start(executable, &arguments)
    };
    let node = start_node()?;
    node.send("PUT", TENANT_PATH, &create_schema().to_string())?;
    let rows: Vec<usize> = (0..reporter.dataset.vectors.len()).collect();
    rows.chunks(COMMIT_ROW_COUNT)
        .par_bridge()
        .try_for_each(|rows| node.commit_rows(reporter.dataset, rows))?;
    node.send("POST", &format!("{TENANT_PATH}/checkpoint"), "")?;
    node.wait_until_idle();
    let get_cpu_time = || get_process_cpu_time(node.child.id());
    reporter
        .print_line("Load", json!({"cpu_us": get_cpu_time().as_micros() as usize / rows.len()}));
    measure_warm_queries(reporter, get_cpu_time, |body| node.send_query(body))?;
    drop(node);

    // Each cold query goes to a new process, which also has to open the released tenant.
    let count_gets = || -> anyhow::Result<u64> {
        simulator.send("GET", "/_admin/stats", "")?["requests"]["get"].as_u64().context("no count")
    };
    for kind in [Kind::Vector, Kind::Hybrid].into_iter().filter(|_| cold_query_count > 0) {
        let (mut samples, mut get_count) = (Samples::default(), 0);
        for query in reporter.dataset.queries.iter().take(cold_query_count) {
            let node = start_node()?;
            // Another tenant makes the node register its log stream, which it does only once.
            node.send("PUT", "/v1/tenants/other", "{}")?;
            let earlier_count = count_gets()?;
            samples.record(|| node.send_query(create_query(query, kind, Filter::None)))?;
            get_count += count_gets()? - earlier_count;
        }
        let line = json!({"gets": get_count / samples.results.len() as u64});
        reporter.print_samples(
            &format!("Cold {kind:?}"),
            (kind == Kind::Vector).then_some(0),
            samples,
            line,
        );
    }
    Ok(())
}
