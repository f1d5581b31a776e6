//! Times queries and prints one JSON line for each measurement.

use std::cell::OnceCell;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};

use crate::dataset::{Dataset, Filter, Query};

pub const FILTERS: [Filter; 6] = [
    Filter::None,
    Filter::Permille(500),
    Filter::Permille(100),
    Filter::Permille(10),
    Filter::Permille(1),
    Filter::OtherTopic,
];
/// Recall is computed for this many of the queries.
const MAX_CHECKED_QUERY_COUNT: usize = 256;
const MAX_EXACT_QUERY_COUNT: usize = 40;

/// Takes pairs of found and expected rows, and rounds down to three digits.
fn compute_recall<'a>(results: impl Iterator<Item = (&'a Vec<usize>, &'a Vec<usize>)>) -> f64 {
    let (mut found_count, mut expected_count) = (0, 0);
    for (rows, expected) in results {
        found_count += expected.iter().filter(|row| rows.contains(row)).count();
        expected_count += expected.len();
    }
    (found_count * 1000 / expected_count.max(1)) as f64 / 1000.0
}

pub fn get_own_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}

/// Sums the CPU time of the threads of another process.
pub fn get_process_cpu_time(process_id: u32) -> Duration {
    let tasks =
        std::fs::read_dir(format!("/proc/{process_id}/task")).into_iter().flatten().flatten();
    let read_nanoseconds = |task: std::fs::DirEntry| -> Option<u64> {
        std::fs::read_to_string(task.path().join("schedstat")).ok()?.split(' ').next()?.parse().ok()
    };
    Duration::from_nanos(tasks.filter_map(read_nanoseconds).sum())
}

/// The latencies and the result rows of the first queries.
#[derive(Default)]
pub struct Samples {
    pub latencies: Vec<Duration>,
    pub results: Vec<Vec<usize>>,
}

impl Samples {
    pub fn record(
        &mut self,
        search: impl FnOnce() -> anyhow::Result<Vec<usize>>,
    ) -> anyhow::Result<()> {
        let start = Instant::now();
        let rows = search()?;
        self.latencies.push(start.elapsed());
        self.results.push(rows);
        Ok(())
    }
}

pub struct Reporter<'a> {
    pub dataset: &'a Dataset,
    /// Printed with every line.
    pub labels: Value,
    /// Only the measurements whose case contains this are taken.
    pub case_pattern: String,
    pub neighbours: OnceCell<Vec<Vec<Vec<usize>>>>,
}

impl Reporter<'_> {
    /// Runs all queries once to warm the caches and once to time them, one at a time. Recall is
    /// computed if `filter_index`, an index of [`FILTERS`], is given.
    pub fn measure(
        &self,
        case: &str,
        filter_index: Option<usize>,
        get_cpu_time: impl Fn() -> Duration,
        mut search: impl FnMut(&Query) -> anyhow::Result<Vec<usize>>,
    ) -> anyhow::Result<()> {
        if !case.contains(&self.case_pattern) {
            return Ok(());
        }
        let queries = &self.dataset.queries;
        queries.iter().try_for_each(|query| search(query).map(drop))?;
        let (mut samples, start) = (Samples::default(), get_cpu_time());
        queries.iter().try_for_each(|query| samples.record(|| search(query)))?;
        let cpu_us = (get_cpu_time() - start).as_micros() as usize / queries.len();
        self.print_samples(case, filter_index, samples, json!({"cpu_us": cpu_us}));
        Ok(())
    }

    /// Prints the recall of the first result that `search` returns against the second.
    pub fn measure_agreement(
        &self,
        case: &str,
        search: impl Fn(&Query) -> anyhow::Result<[Vec<usize>; 2]>,
    ) -> anyhow::Result<()> {
        if case.contains(&self.case_pattern) {
            let results = self.dataset.queries.iter().take(MAX_EXACT_QUERY_COUNT).map(search);
            let results: Vec<_> = results.collect::<Result<_, _>>()?;
            let recall = compute_recall(results.iter().map(|[rows, expected]| (rows, expected)));
            self.print_line(case, json!({"recall": recall}));
        }
        Ok(())
    }

    pub fn print_samples(
        &self,
        case: &str,
        filter_index: Option<usize>,
        mut samples: Samples,
        mut line: Value,
    ) {
        samples.latencies.sort();
        for (name, percentile) in [("p50_ms", 50), ("p99_ms", 99)] {
            let latency = samples.latencies[samples.latencies.len() * percentile / 100];
            line[name] = json!(latency.as_micros() as f64 / 1000.0);
        }
        if let Some(filter_index) = filter_index {
            let queries =
                &self.dataset.queries[..self.dataset.queries.len().min(MAX_CHECKED_QUERY_COUNT)];
            let neighbours =
                self.neighbours.get_or_init(|| self.dataset.find_neighbours(queries, &FILTERS));
            let expected = neighbours.iter().map(|rows| &rows[filter_index]);
            line["recall"] = json!(compute_recall(samples.results.iter().zip(expected)));
        }
        self.print_line(case, line);
    }

    pub fn print_line(&self, case: &str, mut line: Value) {
        line["case"] = json!(case);
        for (name, value) in self.labels.as_object().into_iter().flatten() {
            line[name] = value.clone();
        }
        println!("{line}");
    }
}
