//! The result of a run: raw measurements, which merge across generators, and figures derived
//! from them.

mod contention;
mod latency;
mod recorder;
mod recovery;
mod resources;
mod space;
mod summary;
mod text;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use lantern_check::history::CheckReport;
use serde::{Deserialize, Serialize};

use crate::arguments::{Settings, get_core_count};
use crate::faults::FaultKind;
pub use contention::NodeVerdict;
pub use latency::Latencies;
pub use recorder::{Lag, LoadMeasurements, Recorder, RequestKind, RequestLatencies};
pub use resources::{ResourceSample, ResourceSampler};
pub use summary::Summary;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub settings: Settings,
    /// The cores of the generator's machine.
    pub core_count: usize,
    pub load: LoadMeasurements,
    /// One sample a second, from the start to the end of the measurement.
    pub resources: Vec<ResourceSample>,
    /// One sample a second during `--settle`, and at least one.
    pub idle_resources: Vec<ResourceSample>,
    pub faults: Vec<FaultReport>,
    /// The cluster's failure verdicts, in a run with the fault `contended`.
    #[serde(default)]
    pub verdicts: Option<Vec<NodeVerdict>>,
    pub recall: Vec<TenantRecall>,
    /// The number of generators whose measurements this report holds.
    pub included_generator_count: usize,
    /// The data size of the rows that the audit counted, at the mean size of the chunks sent.
    pub live_bytes: u64,
    pub live_row_count: u64,
    pub audit: AuditKind,
    pub check: CheckReport,
    /// What kept the run or its audit from finishing.
    pub failures: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AuditKind {
    /// Only the replies during the load were checked.
    Skipped,
    WarmCaches,
    /// Every node was killed and its cache deleted first.
    EmptyCaches,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TenantRecall {
    pub row_count: usize,
    /// How many of the `expected_count` true nearest rows the searches returned.
    pub found_count: usize,
    pub expected_count: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FaultReport {
    pub kind: FaultKind,
    /// The URLs of the nodes that failed.
    pub nodes: Vec<String>,
    /// Seconds from the start of the measurement.
    pub start_seconds: f64,
    /// When the fault was undone. That of an observed fault is unknown, and counts as its start.
    pub undo_seconds: f64,
    /// When it was undone and every probe had ended.
    pub end_seconds: f64,
    /// For each affected tenant, the time from the fault to its first commit and hybrid query.
    pub first_commits: Latencies,
    pub first_queries: Latencies,
}

#[derive(Serialize)]
struct ReportFile<'a> {
    summary: Summary,
    #[serde(flatten)]
    report: &'a Report,
}

impl Report {
    pub(crate) fn new(
        settings: Settings,
        resources: Vec<ResourceSample>,
        faults: Vec<FaultReport>,
    ) -> Self {
        Self {
            settings,
            core_count: get_core_count(),
            load: Default::default(),
            resources,
            idle_resources: Vec::new(),
            faults,
            verdicts: None,
            recall: Vec::new(),
            included_generator_count: 1,
            live_bytes: 0,
            live_row_count: 0,
            audit: AuditKind::Skipped,
            check: Default::default(),
            failures: Vec::new(),
        }
    }

    /// Whether the run finished and no promise was violated.
    pub fn is_clean(&self) -> bool {
        self.check.is_clean() && self.failures.is_empty()
    }

    pub fn write_json(&self, path: &Path) -> Result<()> {
        let json =
            serde_json::to_vec(&ReportFile { summary: self.compute_summary(), report: self })?;
        std::fs::write(path, json).with_context(|| format!("cannot write {}", path.display()))
    }

    /// Combines the reports of all generators of one run.
    pub fn merge_files(paths: &[PathBuf]) -> Result<Self> {
        let read_report = |path: &PathBuf| -> Result<Self> {
            let parsed = std::fs::read(path).and_then(|json| Ok(serde_json::from_slice(&json)?));
            parsed.with_context(|| format!("cannot read report {}", path.display()))
        };
        let mut reports = paths.iter().map(read_report).collect::<Result<Vec<_>>>()?;
        reports.sort_by_key(|report| report.settings.generator_index);
        let mut reports = reports.into_iter();
        let mut merged = reports.next().context("--merge needs at least one report")?;
        let first_settings = merged.settings.clone();
        ensure!(
            first_settings.generator_count == paths.len(),
            "the run had {} generators, but --merge got {} reports",
            first_settings.generator_count,
            paths.len()
        );
        for (report, generator_index) in reports.zip(1..) {
            let expected = Settings { generator_index, ..first_settings.clone() };
            ensure!(
                report.settings == expected,
                "expected a report with {expected:?}, found {:?}",
                report.settings
            );
            merged.add_generator(report);
        }
        Ok(merged)
    }

    /// Every generator samples the whole cluster, so only its own CPU time and chunks are added.
    fn add_generator(&mut self, other: Self) {
        self.load.merge(&other.load);
        add_generator_samples(&mut self.resources, &other.resources);
        add_generator_samples(&mut self.idle_resources, &other.idle_resources);
        for fault in other.faults {
            let is_same = |known: &&mut FaultReport| {
                known.nodes == fault.nodes
                    && (known.start_seconds - fault.start_seconds).abs() < 2.0
            };
            match self.faults.iter_mut().find(is_same) {
                Some(known) => {
                    known.first_commits.merge(&fault.first_commits);
                    known.first_queries.merge(&fault.first_queries);
                    known.end_seconds = known.end_seconds.max(fault.end_seconds);
                }
                None => self.faults.push(fault),
            }
        }
        self.recall.extend(other.recall);
        self.included_generator_count += other.included_generator_count;
        self.live_bytes += other.live_bytes;
        self.live_row_count += other.live_row_count;
        self.audit = self.audit.min(other.audit);
        self.check.merge("", other.check);
        self.failures.extend(other.failures);
    }
}

/// Pairs samples by time, because a generator skips one when a scrape is slow.
fn add_generator_samples(samples: &mut [ResourceSample], other_samples: &[ResourceSample]) {
    for sample in samples {
        let index = other_samples.partition_point(|other| other.seconds < sample.seconds - 0.5);
        if let Some(other) = other_samples.get(index).or(other_samples.last()) {
            sample.generator_cpu_seconds += other.generator_cpu_seconds;
            sample.sent_chunk_bytes += other.sent_chunk_bytes;
        }
    }
}
