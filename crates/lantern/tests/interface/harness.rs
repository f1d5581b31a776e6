//! A cluster without bucket delays, and ways to call it as a user would.

use std::{
    path::{Path, PathBuf},
    process::{Output, Stdio},
};

use lantern_bench::{ClusterOptions, LocalCluster};
use reqwest::{Method, RequestBuilder};
use serde_json::Value;
use tempfile::TempDir;
use tokio::{
    process::Command,
    sync::{Semaphore, SemaphorePermit},
};

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_lantern");

/// Returns `lantern` with whitespace-separated `arguments`, and all of its files in `directory`.
pub fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(EXECUTABLE);
    command.args(arguments.split_whitespace()).current_dir(directory).env_clear();
    command.env("XDG_STATE_HOME", directory).stdin(Stdio::null()).kill_on_drop(true);
    command
}

/// Returns the standard output of a command that succeeded, or else its standard error.
pub async fn run_command(command: &mut Command) -> Result<String, String> {
    let Output { status, stdout, stderr } = command.output().await.unwrap();
    let decode = |bytes| String::from_utf8(bytes).unwrap().trim_end().to_owned();
    if status.success() { Ok(decode(stdout)) } else { Err(decode(stderr)) }
}

/// Returns the status and the JSON body, which is null if the reply is not JSON.
pub async fn send_request(request: RequestBuilder) -> (u16, Value) {
    let response = request.send().await.unwrap();
    let status = response.status().as_u16();
    (status, serde_json::from_slice(&response.bytes().await.unwrap()).unwrap_or_default())
}

pub struct TestCluster {
    pub processes: LocalCluster,
    pub http_client: reqwest::Client,
    pub directory: TempDir,
    _permit: SemaphorePermit<'static>,
}

impl TestCluster {
    pub async fn start() -> Self {
        Self::start_in(tempfile::tempdir().unwrap(), 1, Vec::new()).await
    }

    pub async fn start_in(directory: TempDir, node_count: usize, flags: Vec<String>) -> Self {
        static CLUSTER_PERMITS: Semaphore = Semaphore::const_new(2);
        let permit = CLUSTER_PERMITS.acquire().await.unwrap();
        let options = ClusterOptions {
            node_count,
            profile: "none".into(),
            node_arguments: [flags, vec!["--cores=2".into()]].concat(),
            ..ClusterOptions::new(EXECUTABLE, directory.path().join("cluster"))
        };
        let processes = LocalCluster::start(options).await.unwrap();
        let http_client = reqwest::Client::builder().no_proxy().build().unwrap();
        Self { processes, http_client, directory, _permit: permit }
    }

    pub fn write_file(&self, name: &str, content: impl AsRef<[u8]>) -> PathBuf {
        let path = self.directory.path().join(name);
        std::fs::write(&path, content).unwrap();
        path
    }

    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = create_command(self.directory.path(), arguments);
        command.env("LANTERN_URL", self.processes.get_node_url(0));
        command
    }

    pub async fn run_lantern(&self, arguments: &str) -> Result<String, String> {
        run_command(&mut self.create_command(arguments)).await
    }

    /// `route` is a method and a path, such as `GET /healthz`.
    pub fn create_request(&self, node: usize, route: &str, body: &Value) -> RequestBuilder {
        let (method, path) = route.split_once(' ').unwrap();
        let url = format!("{}{path}", self.processes.get_node_url(node));
        let request = self.http_client.request(method.parse::<Method>().unwrap(), url);
        if body.is_null() { request } else { request.body(body.to_string()) }
    }

    pub async fn call_route(&self, route: &str, body: Value) -> (u16, Value) {
        send_request(self.create_request(0, route, &body)).await
    }
}
