//! Single-threaded runtimes that send the load. Each has its own connections, so no request
//! crosses a thread or contends for a connection's lock.

use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::Result;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

thread_local! {
    static THREAD_INDEX: Cell<usize> = const { Cell::new(0) };
}

/// The number of the current worker, from 1; 0 on every other thread.
pub fn get_thread_index() -> usize {
    THREAD_INDEX.get()
}

/// Keeps the nodes on this machine from delaying the load, as a client on another machine would
/// not be. It needs privileges; without them the reported generator lag shows any delay.
pub fn raise_thread_priority() {
    // On Linux, this sets the priority of the calling thread only.
    #[cfg(target_os = "linux")]
    let _ = rustix::process::setpriority_process(None, -10);
}

/// Dropping it stops the threads and cancels their tasks.
pub struct Workers {
    runtimes: Vec<(Handle, oneshot::Sender<()>)>,
    spawn_count: AtomicUsize,
}

impl Workers {
    pub fn start(count: usize) -> Result<Self> {
        let mut runtimes = Vec::new();
        for index in 1..=count {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let (stop, stopped) = oneshot::channel();
            runtimes.push((runtime.handle().clone(), stop));
            std::thread::Builder::new().name(format!("load-{index}")).spawn(move || {
                THREAD_INDEX.set(index);
                raise_thread_priority();
                let _ = runtime.block_on(stopped);
            })?;
        }
        Ok(Self { runtimes, spawn_count: AtomicUsize::new(0) })
    }

    pub fn get_count(&self) -> usize {
        self.runtimes.len()
    }

    /// Runs `future` on the next worker in turn.
    pub fn spawn<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        self.spawn_on(self.spawn_count.fetch_add(1, Ordering::Relaxed), future)
    }

    /// Runs `future` on the worker that `selector` maps to.
    pub fn spawn_on<T: Send + 'static>(
        &self,
        selector: usize,
        future: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        self.runtimes[selector % self.runtimes.len()].0.spawn(future)
    }
}
