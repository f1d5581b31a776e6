//! Tasks without which the process cannot work.

use std::panic::AssertUnwindSafe;

use futures::FutureExt;

use crate::{Backend, Pool, Runtime, Task};

/// The exit status of a Rust program whose main thread has panicked.
const PANIC_EXIT_STATUS: i32 = 101;

impl Runtime {
    /// Like [`Self::spawn_on`], but a panic of `future` terminates the process, so that its peers
    /// take over at once. Use it for every loop of a node, and for any task that all tenants wait
    /// for. One tenant's work is not critical: its panic would recur on each successor.
    pub fn spawn_critical<F>(&self, pool: Pool, future: F) -> Task<F::Output>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        if let Backend::Simulated(process) = &self.0 {
            process.mark_next_task_critical();
        }
        let runtime = self.clone();
        let terminate_on_panic = move |result: std::thread::Result<F::Output>| {
            result.unwrap_or_else(|payload| {
                // The panic hook has already printed the message and the location.
                match &runtime.0 {
                    Backend::Real(_) => std::process::exit(PANIC_EXIT_STATUS),
                    Backend::Simulated(process) => process.kill(),
                }
                std::panic::resume_unwind(payload)
            })
        };
        self.spawn_on(pool, AssertUnwindSafe(future).catch_unwind().map(terminate_on_panic))
    }
}

#[cfg(test)]
mod tests {
    use std::{process::Command, time::Duration};

    use super::*;
    use crate::{SimulatedProcess, ThreadPools};

    #[lantern_virtual_time::test]
    async fn only_a_critical_panic_kills_a_simulated_process() {
        let process = SimulatedProcess::new(1);
        process.get_runtime().spawn(async { panic!("request") });
        process.get_runtime().spawn_critical(Pool::Io, async {});
        process.get_runtime().spawn_critical(Pool::Io, std::future::pending::<()>()).abort();
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert!(!process.is_killed());
        process.get_runtime().spawn_critical(Pool::Io, async { panic!("loop") });
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert!(process.is_killed());
        assert_eq!(process.get_panic_messages(), ["request", "loop"]);
    }

    /// Runs itself in a child process, where it would pass if the process survived.
    #[test]
    fn critical_panic_terminates_a_real_process() {
        const CHILD_VARIABLE: &str = "LANTERN_TEST_IS_CHILD";
        if std::env::var_os(CHILD_VARIABLE).is_some() {
            let pools = ThreadPools::start(1).unwrap();
            let task =
                pools.get_runtime().spawn_critical(Pool::Compute, async { panic!("defect") });
            let _ = pools.run_to_completion(AssertUnwindSafe(task).catch_unwind());
            return;
        }
        let output = Command::new(std::env::current_exe().unwrap())
            .args(["critical_panic_terminates_a_real_process", "--nocapture"])
            .env(CHILD_VARIABLE, "1")
            .output()
            .unwrap();
        assert_eq!(output.status.code(), Some(PANIC_EXIT_STATUS));
        assert!(String::from_utf8_lossy(&output.stderr).contains("defect"));
        assert!(!String::from_utf8_lossy(&output.stdout).contains("test result"));
    }
}
