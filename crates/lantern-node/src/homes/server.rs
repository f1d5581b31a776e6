//! Answers the messages that this node gets as one of a tenant's cache homes.
//!
//! A search of a large tenant reads its rows from up to ten homes and waits for the slowest. So a home reads
//! a few rows on one blocking thread, which takes two wake-ups whether or not the device is needed. They do
//! not wait in the CPU scheduler's queue, but their time is charged there. Scans and merges do wait in it.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use lantern_api::TenantName;
use lantern_cluster::{Channel, CpuBacklog, Envelope};
use lantern_scheduler::{Class, TaskSize, TenantKey, WorkContext, attach_guard};
use lantern_threshold::Threshold;

use super::BlockRequest;
use crate::{admission::Admission, context::NodeContext};

/// Reading this many bytes costs about as much CPU time as their message, which no queue limits either.
const MAX_UNQUEUED_READ_BYTES: Threshold = Threshold::new(128 << 10, 64..=1024);

pub(crate) struct HomeServer {
    context: Arc<NodeContext>,
    admission: Arc<Admission>,
}

impl HomeServer {
    pub fn new(context: Arc<NodeContext>, admission: Arc<Admission>) -> Self {
        Self { context, admission }
    }

    /// Returns the reply to [`Message::ReadBlocks`](crate::message::Message::ReadBlocks), using the
    /// tenant's share of CPU time and memory. If it has no memory left, every request is a miss.
    pub async fn read_blocks(
        &self,
        envelope: Envelope,
        tenant: TenantName,
        requests: Vec<BlockRequest>,
    ) -> Bytes {
        let byte_count: usize = requests.iter().map(BlockRequest::count_bytes).sum();
        // The blocks are in memory twice while the reply is encoded.
        let account = self.admission.open_request_account(&tenant);
        let Ok(reservation) = account.reserve_bytes(2 * byte_count) else {
            return envelope.encode_message(&vec![false; requests.len()], &[]);
        };
        let class =
            if envelope.channel == Channel::QueryBlocks { Class::Query } else { Class::Merge };
        let context = WorkContext::new(class, TenantKey::from_name(tenant.as_str()));
        let (cache, cpu) =
            (self.context.cache.clone(), self.context.tenant_context.get_cpu_scheduler());
        let requests = Vec::from_iter(requests.into_iter().map(BlockRequest::into_parts));
        let encode_reply = move |results: Vec<Option<Vec<Bytes>>>| {
            let hits: Vec<_> = results.iter().map(Option::is_some).collect();
            let mut chunks = vec![envelope.encode_message(&hits, &[])];
            chunks.extend(results.into_iter().flatten().flatten());
            attach_guard(chunks.concat().into(), reservation)
        };
        if class == Class::Query && !MAX_UNQUEUED_READ_BYTES.is_exceeded_by(byte_count) {
            // On a simulated node with a slow CPU, this read takes as long as a poll in the queue.
            self.context.runtime.simulate_poll_time().await;
            let cpu = cpu.clone();
            let record_cpu_time = move |cpu_time| cpu.charge_cpu_time(context, cpu_time);
            return encode_reply(cache.read_stored_batch(requests, record_cpu_time).await);
        }
        let read = async move {
            let reads = (requests.into_iter())
                .map(|(object, ranges)| cache.read_stored_blocks(object, ranges));
            encode_reply(join_all(reads).await)
        };
        cpu.spawn(context, TaskSize::Short, read).abort_on_drop().await
    }

    /// Returns the reply to [`Message::ReadRange`](crate::message::Message::ReadRange), whose `request`
    /// has one range. It takes the tenant's shares as [`Self::read_blocks`] does. While checkpoints lag,
    /// it is a miss, since the bucket sends a range with one request.
    pub async fn read_range(
        &self,
        envelope: Envelope,
        tenant: TenantName,
        request: BlockRequest,
    ) -> Bytes {
        let account = self.admission.open_request_account(&tenant);
        let reservation = account.reserve_bytes(2 * request.count_bytes());
        let (object, ranges) = request.into_parts();
        let has_lag = self.admission.get_work_backlog() == CpuBacklog::Checkpoints;
        let (Ok(reservation), &[range], false) = (reservation, &ranges[..], has_lag) else {
            return envelope.encode_message(&false, &[]);
        };
        let cache = self.context.cache.clone();
        let read = async move {
            let end = range.offset.saturating_add(range.length.into());
            let bytes = cache.read_stored_range(object, range.offset..end).await;
            let reply = envelope.encode_message(&bytes.is_some(), &bytes.unwrap_or_default());
            attach_guard(reply, reservation)
        };
        let context = WorkContext::new(Class::Merge, TenantKey::from_name(tenant.as_str()));
        let cpu = self.context.tenant_context.get_cpu_scheduler();
        cpu.spawn(context, TaskSize::Short, read).abort_on_drop().await
    }
}
