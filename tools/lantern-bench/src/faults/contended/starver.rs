//! Withholds CPU time from a real process, without privileges.
//!
//! One thread stops and continues the process with signals. A stopped process would leave its cores
//! idle, and the planner would take its host for the one with the most spare capacity. So one more
//! thread for each of those cores keeps it busy meanwhile, as a competing process would.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use lantern_contention::{Contention, HostSchedule};
use rustix::process::{Pid, Signal, kill_process};

/// Starves one process until the fault ends or this is dropped, and leaves it running.
pub(super) struct Starver {
    is_cancelled: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

/// The periods in which one host withholds the CPU.
#[derive(Clone)]
struct WithheldPeriods {
    contention: Contention,
    host: HostSchedule,
    start_time: Instant,
    is_cancelled: Arc<AtomicBool>,
}

impl Starver {
    /// Applies the schedule of the host `host_index`, which began or begins at `start_time`.
    /// `has_exclusive_cores` says that no other node may run on the cores of the process `pid`.
    pub fn start(
        contention: Contention,
        host_index: usize,
        start_time: Instant,
        pid: u32,
        has_exclusive_cores: bool,
    ) -> Result<Self> {
        let pid = convert_pid(pid)?;
        let cores = if has_exclusive_cores { list_cores(pid)? } else { Vec::new() };
        let (host, is_cancelled) = (contention.get_host_schedule(host_index), Arc::default());
        let periods = WithheldPeriods {
            contention,
            host,
            start_time,
            is_cancelled: Arc::clone(&is_cancelled),
        };
        let mut threads = Vec::from_iter(cores.into_iter().map(|core| {
            let periods = periods.clone();
            std::thread::spawn(move || periods.occupy_core(core))
        }));
        threads.push(std::thread::spawn(move || periods.stop_process(pid)));
        Ok(Self { is_cancelled, threads })
    }
}

impl Drop for Starver {
    fn drop(&mut self) {
        self.is_cancelled.store(true, Relaxed);
        self.threads.iter().for_each(|thread| thread.thread().unpark());
        // No signal may follow, since the caller may reap the process, whose id can then be reused.
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

impl WithheldPeriods {
    /// Yields each period at its start, unless it has passed or the starvation is cancelled.
    fn await_periods(&self) -> impl Iterator<Item = Range<Duration>> {
        let periods = self.host.starvation.draw_periods(self.host.seed);
        (self.contention.limit_periods(periods))
            .filter(|period| self.is_before(period.end))
            .inspect(|period| self.sleep_until(period.start))
            .take_while(|_| !self.is_cancelled.load(Relaxed))
    }

    fn is_before(&self, time: Duration) -> bool {
        Instant::now() < self.start_time + time && !self.is_cancelled.load(Relaxed)
    }

    fn sleep_until(&self, time: Duration) {
        while self.is_before(time) {
            std::thread::park_timeout((self.start_time + time) - Instant::now());
        }
    }

    /// Ends early if the process has exited, which its owner reports.
    fn stop_process(&self, pid: Pid) {
        for period in self.await_periods() {
            let stop_result = kill_process(pid, Signal::STOP);
            self.sleep_until(period.end);
            if stop_result.and_then(|()| kill_process(pid, Signal::CONT)).is_err() {
                return;
            }
        }
    }

    fn occupy_core(&self, core: usize) {
        if let Err(error) = pin_thread(core) {
            return eprintln!("cannot occupy core {core}: {error:#}");
        }
        for period in self.await_periods() {
            while self.is_before(period.end) {
                std::hint::spin_loop();
            }
        }
    }
}

pub(super) fn convert_pid(pid: u32) -> Result<Pid> {
    let raw_pid = i32::try_from(pid).ok().and_then(Pid::from_raw);
    raw_pid.with_context(|| format!("{pid} is not a process id"))
}

#[cfg(target_os = "linux")]
fn list_cores(pid: Pid) -> Result<Vec<usize>> {
    let cores = rustix::thread::sched_getaffinity(Some(pid))
        .with_context(|| format!("cannot read the CPU affinity of process {pid}"))?;
    Ok((0..rustix::thread::CpuSet::MAX_CPU).filter(|core| cores.is_set(*core)).collect())
}

#[cfg(target_os = "linux")]
fn pin_thread(core: usize) -> Result<()> {
    let mut cores = rustix::thread::CpuSet::new();
    cores.set(core);
    Ok(rustix::thread::sched_setaffinity(None, &cores)?)
}

/// Other systems have no CPU affinity, and nodes there do not measure idle cores.
#[cfg(not(target_os = "linux"))]
fn list_cores(_pid: Pid) -> Result<Vec<usize>> {
    Ok(Vec::new())
}

#[cfg(not(target_os = "linux"))]
fn pin_thread(_core: usize) -> Result<()> {
    Ok(())
}
