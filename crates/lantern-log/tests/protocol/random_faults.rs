//! Nodes take tenants from each other at random, on the hostile bucket, while they are paused and
//! killed. A checkpoint's state is the concatenation of all records, so every recovery shows the
//! whole history, which must extend everything acknowledged before it.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use lantern_api::TenantName;
use lantern_bucket::simulated::{FaultProfile, MemoryBucket};
use lantern_log::{LogError, LogOptions, Stream, StreamId, TenantLog};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::harness::*;

const SEED_COUNT: u64 = 60;
const RECORD_BYTES: usize = 8;

#[derive(Clone)]
struct Tenant {
    name: TenantName,
    acknowledged: Arc<Mutex<Vec<u8>>>,
    streams: Arc<Mutex<Vec<StreamId>>>,
}

impl Tenant {
    fn acknowledge(&self, history: &[u8]) {
        let mut acknowledged = self.acknowledged.lock();
        let common_length = acknowledged.len().min(history.len());
        assert_eq!(acknowledged[..common_length], history[..common_length], "histories diverge");
        acknowledged.extend(&history[common_length..]);
    }

    async fn open(
        &self,
        node: &TestNode,
        stream: &Stream,
    ) -> Result<(TenantLog, Vec<u8>), LogError> {
        let manifest = node.log.read_manifest(&self.name).await?.unwrap();
        let recovered = node.log.claim(manifest).await?.recover().await?;
        let mut history = recovered.checkpoint_state.to_vec();
        history.extend(recovered.records.iter().flat_map(|(_, record)| &record[..RECORD_BYTES]));
        let acknowledged_length = self.acknowledged.lock().len();
        self.streams.lock().push(stream.get_id());
        let log = recovered.open(stream).await?;
        assert!(history.len() >= acknowledged_length, "an acknowledged record is lost");
        self.acknowledge(&history);
        Ok((log, history))
    }

    /// Takes the tenant over, and uses it until it is released or lost.
    async fn run_epoch(&self, node: &TestNode, stream: &Stream) -> Result<(), LogError> {
        let (log, mut history) = self.open(node, stream).await?;
        let draw_below = |limit: u64| node.runtime.random_u64() % limit;
        for _ in 0..draw_below(40) {
            for _ in 0..=draw_below(3) {
                let mut record = node.runtime.random_u64().to_le_bytes().to_vec();
                history.extend(&record);
                record.resize(if draw_below(10) == 0 { 100 } else { RECORD_BYTES }, 0);
                log.append(record.into())?;
                sleep(Duration::from_millis(draw_below(30))).await;
            }
            log.wait_confirmed(log.get_last_position()).await?;
            self.acknowledge(&history);
            if draw_below(5) == 0 {
                log.publish_checkpoint(log.get_last_position(), history.clone().into()).await?;
            }
            sleep(Duration::from_millis(draw_below(2) * 300)).await;
            let acknowledged_length = self.acknowledged.lock().len();
            if !log.holds_read_lease() || draw_below(2) == 0 {
                log.take_barrier().await?;
            }
            assert!(history.len() >= acknowledged_length, "a read is stale");
        }
        log.release(log.close_admission(), Bytes::from(history)).await
    }
}

fn start_competing_node(bucket: &MemoryBucket, id: u64, tenants: &[Tenant]) -> TestNode {
    let options = LogOptions { min_blob_bytes: 100, pack_slot_count: 3, ..LogOptions::default() };
    let node = TestNode::start(bucket, id, options);
    start_packing(&node.stream, 2);
    let shared_stream = Arc::new(Mutex::new(node.stream.clone()));
    for tenant in tenants {
        let (node, tenant, shared_stream) = (node.clone(), tenant.clone(), shared_stream.clone());
        node.runtime.clone().spawn(async move {
            loop {
                sleep(Duration::from_millis(node.runtime.random_u64() % 15_000)).await;
                let old_stream = shared_stream.lock().clone();
                let mut result = Ok(());
                if old_stream.is_stopped() {
                    *shared_stream.lock() = node.log.create_stream();
                    start_packing(&shared_stream.lock(), 2);
                    result = node.log.collect_stream(old_stream.get_id()).await.map(drop);
                }
                let stream = match node.runtime.random_u64() % 4 {
                    0 => node.log.create_dedicated_stream(),
                    _ => shared_stream.lock().clone(),
                };
                for result in [result, tenant.run_epoch(&node, &stream).await] {
                    assert!(!matches!(result, Err(LogError::Corruption { .. })), "{result:?}");
                }
            }
        });
    }
    node
}

async fn run_seed(seed: u64) -> usize {
    let bucket = MemoryBucket::new(FaultProfile::HOSTILE, seed);
    let auditor = TestNode::start(&bucket, seed << 16, LogOptions::default());
    let tenants = ["t", "u", "v"].map(|name| Tenant {
        name: parse_name(name),
        acknowledged: Arc::default(),
        streams: Arc::default(),
    });
    for tenant in &tenants {
        auditor.create_tenant(tenant.name.as_str()).await;
    }
    let start_node = |index: u64| start_competing_node(&bucket, (seed << 16) + index, &tenants);
    let mut nodes: Vec<TestNode> = (1..4).map(start_node).collect();
    let mut processes: Vec<_> = nodes.iter().map(|node| node.process.clone()).collect();
    for step in 4..40 {
        let draw_below = |limit: u64| auditor.runtime.random_u64() % limit;
        sleep(Duration::from_millis(draw_below(6000))).await;
        let node = &mut nodes[draw_below(3) as usize];
        match draw_below(5) {
            0 => {
                node.process.kill();
                *node = start_node(step);
                processes.push(node.process.clone());
            }
            1 => node.process.pause_after_polls(draw_below(100)),
            _ => node.process.resume(),
        }
    }
    for process in processes {
        process.kill();
        assert_eq!(process.get_panic_messages(), [""; 0], "seed {seed}");
    }

    // Held writes land first. Then every tenant recovers and every stream is collected.
    sleep(Duration::from_secs(70)).await;
    let stream = auditor.log.create_stream();
    for tenant in &tenants {
        let streams = tenant.streams.lock().clone();
        let (log, history) = tenant.open(&auditor, &stream).await.unwrap();
        log.release(log.close_admission(), history.into()).await.unwrap();
        *tenant.streams.lock() = streams;
    }
    for id in tenants.iter().flat_map(|tenant| tenant.streams.lock().clone()) {
        let collection = auditor.log.collect_stream(id).await.unwrap();
        assert_eq!(collection, lantern_log::Collection::Finished, "seed {seed}");
    }
    auditor.process.kill();
    tenants.iter().map(|tenant| tenant.acknowledged.lock().len() / RECORD_BYTES).sum()
}

#[lantern_virtual_time::test]
async fn histories_only_grow_under_random_takeovers_pauses_and_crashes() {
    let seed_count = std::env::var("LANTERN_LOG_SEEDS").map_or(SEED_COUNT, |n| n.parse().unwrap());
    let mut record_count = 0;
    for seed in 0..seed_count {
        record_count += run_seed(seed).await as u64;
    }
    assert!(record_count > 100 * seed_count, "only {record_count} records were acknowledged");
}
