//! Answers the messages that this node gets as one of a tenant's cache homes.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use lantern_api::TenantName;
use lantern_cluster::{Channel, Envelope};
use lantern_scheduler::{Class, TaskSize, TenantKey, WorkContext, attach_guard};

use super::BlockRequest;
use crate::{admission::Admission, context::NodeContext};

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
        let cache = self.context.cache.clone();
        let read = async move {
            let reads = (requests.into_iter().map(BlockRequest::into_parts))
                .map(|(object, ranges)| cache.read_stored_blocks(object, ranges));
            let results = join_all(reads).await;
            let hits: Vec<_> = results.iter().map(Option::is_some).collect();
            let mut chunks = vec![envelope.encode_message(&hits, &[])];
            chunks.extend(results.into_iter().flatten().flatten());
            attach_guard(chunks.concat().into(), reservation)
        };
        let class =
            if envelope.channel == Channel::QueryBlocks { Class::Query } else { Class::Merge };
        let context = WorkContext::new(class, TenantKey::from_name(tenant.as_str()));
        let cpu = self.context.tenant_context.get_cpu_scheduler();
        cpu.spawn(context, TaskSize::Short, read).abort_on_drop().await
    }
}
