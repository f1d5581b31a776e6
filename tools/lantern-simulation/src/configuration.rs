//! The settings of one run. Each seed draws its own, with thresholds low enough that a few hundred
//! commits cause checkpoints, merges, trims, blobs and releases.

use std::time::Duration;

use lantern_bucket::{BucketOptions, FaultProfile};
use lantern_node::{Layout, NodeOptions};

use crate::{recorder::Recorder, schedule::FaultKind};

/// The cluster, the load and the faults of one run.
#[derive(Clone, Debug)]
pub struct Configuration {
    pub node_count: usize,
    /// Node `N` is in zone `N` modulo this count. With 0, nodes have no zone.
    pub zone_count: usize,
    pub tenant_count: usize,
    /// The number of concurrent clients of each tenant; the first tenant can have more.
    pub client_count: usize,
    pub first_tenant_client_count: usize,
    /// The longest time between two calls of one client.
    pub max_call_interval: Duration,
    /// Whether clients also checkpoint, compact, pin snapshots and change schemas.
    pub has_maintenance_calls: bool,
    /// Whether one more tenant is repeatedly deleted and recreated.
    pub has_recreated_tenant: bool,
    /// The number of clients of one more tenant, which is compared with the reference model.
    pub mirrored_client_count: usize,
    pub has_disk_caches: bool,
    /// Whether a seed that ends in 00 to 49 shrinks the sizes of `lantern-threshold`.
    pub may_shrink_thresholds: bool,
    /// The bucket's behaviour until the faults end; it is `standard` afterwards.
    pub bucket_profile: FaultProfile,
    /// The probability that a poll of a node's task is delayed, and the longest delay.
    pub scheduling_jitter: (f64, Duration),
    /// The CPU time of each poll of a scheduled task, until the faults end.
    pub poll_time: Duration,
    pub node_options: NodeOptions,
    /// A low retry timeout makes bucket operations fail, which their callers must handle.
    pub bucket_options: BucketOptions,
    /// The kinds of random faults. A subset reaches states that the full mix would always disturb.
    pub(crate) fault_kinds: Vec<FaultKind>,
    pub(crate) fault_duration: Duration,
    pub(crate) max_fault_interval: Duration,
}

impl Configuration {
    /// Five nodes with production settings on a `standard` bucket, and no random faults.
    pub fn new(layout: Layout) -> Self {
        Self {
            node_count: 5,
            zone_count: 0,
            tenant_count: 8,
            client_count: 1,
            first_tenant_client_count: 1,
            max_call_interval: Duration::from_millis(600),
            has_maintenance_calls: false,
            has_recreated_tenant: false,
            mirrored_client_count: 0,
            has_disk_caches: false,
            may_shrink_thresholds: false,
            bucket_profile: FaultProfile::STANDARD,
            scheduling_jitter: (0.0, Duration::ZERO),
            poll_time: Duration::ZERO,
            node_options: NodeOptions { layout, memory_limit: 256 << 20, ..NodeOptions::default() },
            bucket_options: BucketOptions::default(),
            fault_kinds: Vec::new(),
            fault_duration: Duration::ZERO,
            max_fault_interval: Duration::MAX,
        }
    }

    /// Like [`Self::draw`], but the first tenant wants more CPU time than a node has.
    pub(crate) fn draw_overload(random: &Recorder) -> Self {
        Self {
            poll_time: random.draw_duration(2..40),
            first_tenant_client_count: 24,
            max_call_interval: random.draw_duration(150..600),
            ..Self::draw(random)
        }
    }

    /// Draws the settings of `seed`.
    pub(crate) fn draw(random: &Recorder) -> Self {
        let client_count = random.draw(1..=3);
        let kind_probability = random.choose(&[0.2, 0.5, 1.0]);
        let mut fault_kinds = FaultKind::ALL.to_vec();
        fault_kinds.retain(|_| random.draw_flag(kind_probability));
        fault_kinds.push(random.choose(&[
            FaultKind::Crash,
            FaultKind::UnawareOwner,
            FaultKind::TrappedTakeover,
        ]));
        let retry_timeout = Duration::from_millis(random.choose(&[400, 3000, 30_000, 30_000]));
        let max_jitter = random.draw_duration(2..1000);
        let mut configuration = Self {
            node_count: random.choose(&[1, 2, 3, 3, 3, 3, 4, 5]),
            zone_count: 0,
            tenant_count: random.draw(1..=4),
            client_count,
            first_tenant_client_count: client_count * random.choose(&[1, 1, 1, 3]),
            max_call_interval: random.draw_duration(150..3000),
            has_maintenance_calls: random.draw_flag(0.7),
            has_recreated_tenant: random.draw_flag(0.4),
            mirrored_client_count: random.choose(&[0, 0, 2, 6]),
            has_disk_caches: random.draw_flag(0.2),
            may_shrink_thresholds: true,
            bucket_profile: draw_bucket_profile(random, retry_timeout),
            scheduling_jitter: (random.choose(&[0.0, 0.01, 0.05]), max_jitter),
            poll_time: Duration::ZERO,
            node_options: draw_node_options(random),
            bucket_options: BucketOptions { retry_timeout },
            fault_kinds,
            fault_duration: random.draw_duration(8000..45_000),
            max_fault_interval: random.draw_duration(2000..12_000),
        };
        // Deriving the zones and the contention leaves the other settings of every seed as they are.
        configuration.zone_count =
            [0, 0, 2, 3][configuration.fault_duration.as_millis() as usize % 4];
        if configuration.zone_count > 0 {
            configuration.fault_kinds.push(FaultKind::ZoneFailure);
        }
        if (configuration.fault_duration.as_millis() / 4).is_multiple_of(3) {
            configuration.fault_kinds.extend(FaultKind::CONTENDED);
        }
        configuration
    }
}

fn draw_bucket_profile(random: &Recorder, retry_timeout: Duration) -> FaultProfile {
    let late_writes = FaultProfile {
        held_write_probability: 0.05,
        max_hold_ms: random.choose(&[2000.0, 20_000.0, 300_000.0]),
        lost_response_probability: 0.1,
        ..FaultProfile::HOSTILE
    };
    let mut erratic = FaultProfile::STANDARD;
    for latency in [&mut erratic.write_latency, &mut erratic.read_latency] {
        (latency.sigma, latency.min_ms, latency.max_ms) = (1.5, 1.0, 5000.0);
    }
    let (standard, hostile) = (FaultProfile::STANDARD, FaultProfile::HOSTILE);
    let profiles =
        [standard, FaultProfile::SLOW, hostile, hostile, late_writes, late_writes, erratic];
    let mut profile = random.choose(&profiles);
    match random.draw(0..10) {
        0 => profile.mutual_conflict_probability = random.choose(&[0.5, 1.0]),
        // A node writes one key twice at start-up, so it must retry for longer than the interval.
        1 if retry_timeout.as_secs() > 1 => profile.key_write_interval_ms = 1000.0,
        2 => profile.latency_correlation = random.draw(0.5..1.0),
        3 => profile.link_bytes_per_second = random.draw(100e3..2e6),
        _ => {}
    }
    profile
}

/// Each threshold is either its production value or a low one.
fn draw_node_options(random: &Recorder) -> NodeOptions {
    let mut options =
        Configuration::new(random.choose(&[Layout::Dedicated, Layout::Shared])).node_options;
    fn lower_setting<T>(random: &Recorder, setting: &mut T, value: T) {
        if random.draw_flag(0.6) {
            *setting = value;
        }
    }
    if random.draw_flag(0.2) {
        let tenant = crate::clients::format_tenant_name(0);
        options
            .layout_overrides
            .insert(tenant, random.choose(&[Layout::Dedicated, Layout::Shared]));
    }
    options.is_rebalancing_enabled = random.draw_flag(0.8);
    options.idle_timeout = random.draw_duration(500..60_000);
    lower_setting(random, &mut options.cache_limit, random.draw(8..200) << 10);
    lower_setting(random, &mut options.max_tail_bytes, random.draw(8..100) << 10);
    lower_setting(random, &mut options.max_tail_segment_count, random.draw(8..60));
    lower_setting(random, &mut options.log.min_blob_bytes, random.draw(300..1500));
    lower_setting(random, &mut options.log.trim_interval, random.draw_duration(20..2000));
    // A short tail has packs too. Deriving this leaves the other settings of every seed as they are.
    options.log.pack_slot_count =
        options.log.pack_slot_count.min(options.max_tail_segment_count / 8);
    for policy in [&mut options.log.shared_policy, &mut options.log.dedicated_policy] {
        lower_setting(random, &mut policy.max_segment_bytes, random.draw(500..5000));
        lower_setting(random, &mut policy.max_pipeline_depth, random.draw(1..8));
    }
    if random.draw_flag(0.25) {
        // Limits that a backlog exceeds, so that requests are refused at each of these points.
        lower_setting(random, &mut options.max_open_tenant_count, random.draw(1..3));
        lower_setting(random, &mut options.hold_timeout, random.draw_duration(500..8000));
        lower_setting(random, &mut options.commit_timeout, random.draw_duration(1000..20_000));
        lower_setting(
            random,
            &mut options.log.max_tenant_unconfirmed_bytes,
            random.draw(4..16) << 10,
        );
        lower_setting(
            random,
            &mut options.log.max_stream_unconfirmed_bytes,
            random.draw(16..32) << 10,
        );
    }
    let tenant = &mut options.tenant;
    lower_setting(random, &mut tenant.checkpoint_bytes, random.draw(1..20) << 10);
    lower_setting(random, &mut tenant.checkpoint_run_bytes, random.draw(1..8) << 10);
    lower_setting(random, &mut tenant.build_bytes_per_second, random.draw(0..4) << 10);
    lower_setting(random, &mut tenant.max_inline_merge_bytes, random.draw(0..8) << 10);
    lower_setting(random, &mut tenant.apply_record_count, random.draw(1..10));
    tenant.min_bulk_patch_row_count = 1;
    lower_setting(random, &mut tenant.freeze_row_count, random.draw(2..20));
    lower_setting(random, &mut tenant.compaction.min_run_bytes, random.draw(1..4) << 10);
    lower_setting(random, &mut tenant.deletion_interval, random.draw_duration(10..5000));
    lower_setting(random, &mut tenant.orphan_collection_delay, random.draw_duration(500..120_000));
    // The two delays keep the ratio that their defaults have to this delay.
    tenant.settle_delay = tenant.orphan_collection_delay / 4;
    if random.draw_flag(0.25) {
        // Scheduling delays then cause takeovers from owners that are writing.
        options.cluster.probe_timeout = random.draw_duration(20..500);
    }
    if random.draw_flag(0.15) {
        tenant.request_retention = random.draw_duration(2000..30_000);
    }
    options
}
