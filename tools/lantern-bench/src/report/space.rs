//! Stored bytes against live data, uploaded bytes against committed data, and run counts.

use serde::Serialize;

use super::{AuditKind, Report, ResourceSample};

/// The measurement is divided into this many intervals for `run_counts`.
const RUN_COUNT_INTERVAL_COUNT: usize = 6;

/// A figure is absent if the report lacks one of its terms, such as another generator's rows.
#[derive(Clone, Debug, Default, Serialize)]
pub struct SpaceSummary {
    /// At the end of the measurement.
    pub stored_under_load: Option<StoredSummary>,
    /// At the end of `--settle`.
    pub stored: Option<StoredSummary>,
    /// From the start to the end of the measurement.
    pub upload_under_load: Option<UploadSummary>,
    /// From the start of the measurement to the end of `--settle`.
    pub upload: Option<UploadSummary>,
    pub run_counts: Vec<RunCounts>,
}

/// Everything in the bucket counts, so it must hold no other tenants than those of the run.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct StoredSummary {
    pub bucket_bytes: u64,
    /// Without the request ids in runs.
    pub per_live_byte: f64,
    pub per_live_byte_with_request_ids: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct UploadSummary {
    /// Without hedges. Retries count.
    pub per_committed_byte: f64,
    pub per_committed_byte_with_hedges: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct RunCounts {
    pub seconds: f64,
    pub run_count: u64,
    pub max_tenant_run_count: u64,
}

impl Report {
    pub(super) fn summarize_space(&self) -> SpaceSummary {
        let idle_samples =
            if self.settings.settle_seconds > 0.0 { &self.idle_resources[..] } else { &[] };
        let step = (self.resources.len() / RUN_COUNT_INTERVAL_COUNT).max(1);
        let samples = self.resources.iter().step_by(step).chain(idle_samples.last());
        let run_counts = samples.filter_map(read_run_counts).collect();
        if self.included_generator_count < self.settings.generator_count {
            return SpaceSummary { run_counts, ..Default::default() };
        }
        let live_bytes = if self.audit == AuditKind::Skipped { 0 } else { self.live_bytes };
        let commits = self.load.latencies.combine_commits();
        let success_ratio = commits.get_success_count() as f64 / commits.get_request_count() as f64;
        let summarize_upload_until =
            |last| summarize_upload(self.resources.first()?, last, success_ratio);
        let final_load_samples = &self.resources[self.resources.len().saturating_sub(1)..];
        SpaceSummary {
            stored_under_load: summarize_stored(final_load_samples, live_bytes),
            stored: summarize_stored(idle_samples, live_bytes),
            upload_under_load: self.resources.last().and_then(summarize_upload_until),
            upload: idle_samples.last().and_then(summarize_upload_until),
            run_counts,
        }
    }
}

fn read_run_counts(sample: &ResourceSample) -> Option<RunCounts> {
    Some(RunCounts {
        seconds: sample.seconds,
        run_count: sample.get_node_metric("runs")? as u64,
        max_tenant_run_count: sample.get_node_metric("max_tenant_runs")? as u64,
    })
}

/// Nodes report only open tenants, so the request ids are read before idle ones are released.
fn summarize_stored(samples: &[ResourceSample], live_bytes: u64) -> Option<StoredSummary> {
    let bucket_bytes = samples.iter().rev().find_map(|sample| sample.bucket.as_ref())?.stored_bytes;
    let count_tenants =
        |sample: &&ResourceSample| sample.get_node_metric("open_tenants").map(|count| count as u64);
    let request_id_bytes =
        samples.iter().max_by_key(count_tenants)?.get_node_metric("run_request_id_bytes")?;
    (live_bytes > 0).then(|| StoredSummary {
        bucket_bytes,
        per_live_byte: (bucket_bytes as f64 - request_id_bytes) / live_bytes as f64,
        per_live_byte_with_request_ids: bucket_bytes as f64 / live_bytes as f64,
    })
}

/// `success_ratio` is the fraction of the commits sent that were acknowledged.
fn summarize_upload(
    first: &ResourceSample,
    last: &ResourceSample,
    success_ratio: f64,
) -> Option<UploadSummary> {
    let compute_increase =
        |name| Some(last.get_node_metric(name)? - first.get_node_metric(name).unwrap_or(0.0));
    let uploaded_bytes = compute_increase("bucket_uploaded_bytes_total")?;
    let hedged_bytes = compute_increase("bucket_hedged_bytes_total")?;
    let committed_bytes = (last.sent_chunk_bytes - first.sent_chunk_bytes) as f64 * success_ratio;
    (committed_bytes > 0.0).then(|| UploadSummary {
        per_committed_byte: (uploaded_bytes - hedged_bytes) / committed_bytes,
        per_committed_byte_with_hedges: uploaded_bytes / committed_bytes,
    })
}

#[cfg(test)]
mod tests {
    use super::{super::resources::BucketStatistics, *};

    fn create_sample(metrics: [(&str, f64); 2]) -> ResourceSample {
        let node_metrics = metrics.map(|(name, value)| (format!("lantern_{name}"), value)).into();
        ResourceSample { node_metrics, ..Default::default() }
    }

    #[test]
    fn upload_excludes_hedges_failed_commits_and_bytes_before_the_first_sample() {
        let [first, last] = [(500, 9000.0, 2000.0), (700, 9500.0, 2100.0)].map(
            |(sent_chunk_bytes, uploaded_bytes, hedged_bytes)| ResourceSample {
                sent_chunk_bytes,
                ..create_sample([
                    ("bucket_uploaded_bytes_total", uploaded_bytes),
                    ("bucket_hedged_bytes_total", hedged_bytes),
                ])
            },
        );
        let expected =
            UploadSummary { per_committed_byte: 4.0, per_committed_byte_with_hedges: 5.0 };
        assert_eq!(summarize_upload(&first, &last, 0.5), Some(expected));
        assert_eq!(summarize_upload(&last, &last, 1.0), None);
    }

    #[test]
    fn stored_bytes_exclude_the_request_ids_of_released_tenants() {
        let samples = [(2.0, 10.0, 200), (2.0, 20.0, 160), (0.0, 0.0, 150)].map(
            |(tenant_count, request_id_bytes, stored_bytes)| ResourceSample {
                bucket: Some(BucketStatistics { stored_bytes, ..Default::default() }),
                ..create_sample([
                    ("open_tenants", tenant_count),
                    ("run_request_id_bytes", request_id_bytes),
                ])
            },
        );
        let expected = StoredSummary {
            bucket_bytes: 150,
            per_live_byte: 1.3,
            per_live_byte_with_request_ids: 1.5,
        };
        assert_eq!(summarize_stored(&samples, 100), Some(expected));
        assert_eq!(summarize_stored(&samples, 0), None);
    }
}
