//! The stream that the tenants of a node share.

use std::sync::Arc;

use lantern_api::ApiError;
use lantern_log::Stream;
use lantern_scheduler::{MemoryUse, TenantKey};
use parking_lot::Mutex;

use crate::{context::NodeContext, errors::create_retryable_error};

/// The stream of the tenants with [`Layout::Shared`](crate::Layout::Shared). It is created on first use.
pub(super) struct SharedStream {
    context: Arc<NodeContext>,
    current: Mutex<Option<Stream>>,
    replacement_lock: tokio::sync::Mutex<()>,
}

impl SharedStream {
    pub fn new(context: Arc<NodeContext>) -> Self {
        Self { context, current: Mutex::default(), replacement_lock: Default::default() }
    }

    pub fn get_current(&self) -> Option<Stream> {
        self.current.lock().clone()
    }

    /// Returns a running shared stream. It is in the member list before it holds any batch, so
    /// that the other nodes collect it if this one fails.
    pub async fn ensure_running(&self) -> Result<Stream, ApiError> {
        let _guard = self.replacement_lock.lock().await;
        if let Some(stream) = self.get_current().filter(|stream| !stream.is_stopped()) {
            return Ok(stream);
        }
        let registered_stream = self.take_registered_stream();
        let is_registered = registered_stream.is_some();
        let stream = registered_stream.unwrap_or_else(|| self.context.log.create_stream());
        let (ledger, cluster) =
            (self.context.tenant_context.get_ledger(), self.context.cluster.clone());
        let account = ledger.open_account(TenantKey::NODE, MemoryUse::Memtable);
        let choose_successor = move |tenant: &_| {
            Some(cluster.get_view().choose_successor(cluster.get_local(), tenant)?.id.0)
        };
        stream.start_packing(account, choose_successor);
        if !is_registered {
            let registration =
                self.context.cluster.register_stream(&stream.get_id().to_string()).await;
            registration.inspect_err(|_| stream.abandon()).map_err(create_retryable_error)?;
        }
        *self.current.lock() = Some(stream.clone());
        Ok(stream)
    }

    /// Returns the unused stream that was registered by the join, unless an eviction has orphaned it.
    fn take_registered_stream(&self) -> Option<Stream> {
        let (stream, view) =
            (self.context.first_stream.lock().take()?, self.context.cluster.get_view());
        let member = view.find_member(self.context.get_local().id)?;
        (member.stream == Some(stream.get_id().to_string())).then_some(stream)
    }
}
