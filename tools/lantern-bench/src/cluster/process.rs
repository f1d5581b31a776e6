//! A child process that listens on a URL and does not outlive its parent.

use std::fs::OpenOptions;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::sync::oneshot;

const STARTUP_TIMEOUT: Duration = Duration::from_secs(120);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(10);
const LOG_TAIL_LINES: usize = 20;

type SpawnRequest = (Command, oneshot::Sender<std::io::Result<Child>>);

/// Forks children from one long-lived thread.
///
/// Linux sends the parent-death signal when the forking *thread* exits, so a child that a pool
/// thread forked would be killed as soon as that thread went idle.
pub(super) struct Spawner {
    requests: mpsc::Sender<SpawnRequest>,
}

impl Spawner {
    pub fn new() -> Self {
        let (requests, receiver) = mpsc::channel::<SpawnRequest>();
        std::thread::spawn(move || {
            for (mut command, reply) in receiver {
                if let Err(Ok(mut orphan)) = reply.send(command.spawn()) {
                    let _ = orphan.kill();
                    let _ = orphan.wait();
                }
            }
        });
        Self { requests }
    }

    /// Starts `command` with its stderr appended to `log_path`, and waits for its
    /// `listening on URL` line.
    pub async fn start_server(&self, mut command: Command, log_path: &Path) -> Result<Server> {
        let log_file = OpenOptions::new()
            .create(true)
            .append(true)
            .open(log_path)
            .with_context(|| format!("cannot open log file {}", log_path.display()))?;
        // A separate process group keeps a terminal's SIGINT from stopping the bucket before
        // the nodes have drained.
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(log_file).process_group(0);
        request_parent_death_signal(&mut command);
        let program = PathBuf::from(command.get_program());

        let (reply, spawned) = oneshot::channel();
        self.requests.send((command, reply)).ok().context("the spawner thread has exited")?;
        let mut child =
            spawned.await?.with_context(|| format!("cannot start {}", program.display()))?;
        let stdout = child.stdout.take().context("the child process has no stdout pipe")?;
        let mut server = Server { child, url: String::new() };

        let mut lines = BufReader::new(tokio::process::ChildStdout::from_std(stdout)?).lines();
        let line = tokio::time::timeout(STARTUP_TIMEOUT, lines.next_line()).await;
        match line.ok().and_then(Result::ok).flatten().as_deref().and_then(parse_listen_url) {
            Some(url) => server.url = url.to_owned(),
            None => bail!(
                "the process did not start listening; {} ends with:\n{}",
                log_path.display(),
                read_log_tail(log_path)
            ),
        }
        Ok(server)
    }
}

fn parse_listen_url(line: &str) -> Option<&str> {
    line.trim().strip_prefix("listening on ")
}

#[cfg(target_os = "linux")]
fn request_parent_death_signal(command: &mut Command) {
    // SAFETY: the closure makes one async-signal-safe system call and does not allocate.
    unsafe {
        command
            .pre_exec(|| Ok(rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?));
    }
}

/// Other systems have no parent-death signal, so only `Drop` ends the children there.
#[cfg(not(target_os = "linux"))]
fn request_parent_death_signal(_command: &mut Command) {}

fn read_log_tail(log_path: &Path) -> String {
    let log = std::fs::read_to_string(log_path).unwrap_or_default();
    let lines: Vec<&str> = log.lines().collect();
    lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n")
}

/// A running child. Dropping it kills and reaps the process.
pub(super) struct Server {
    child: Child,
    pub url: String,
}

impl Server {
    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    pub fn is_running(&mut self) -> bool {
        matches!(self.child.try_wait(), Ok(None))
    }

    /// Does nothing once the process has been reaped, since its pid may have been reused.
    pub fn send_signal(&mut self, signal: Signal) -> Result<()> {
        if self.is_running() {
            kill_process(Pid::from_child(&self.child), signal)
                .with_context(|| format!("cannot send {signal:?} to pid {}", self.get_pid()))?;
        }
        Ok(())
    }

    pub async fn wait_for_exit(&mut self, timeout: Duration) -> Result<ExitStatus> {
        let deadline = Instant::now() + timeout;
        loop {
            if let Some(status) = self.child.try_wait()? {
                return Ok(status);
            }
            if Instant::now() > deadline {
                bail!("pid {} did not exit within {timeout:?}", self.get_pid());
            }
            tokio::time::sleep(EXIT_POLL_INTERVAL).await;
        }
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
