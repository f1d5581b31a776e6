//! Answers the messages that an owner sends to this node as one of a tenant's readers.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use lantern_api::{QueryRequest, TenantName, TenantOperation};
use lantern_scheduler::{Class, MemoryAccount, Reservation, TaskSize, TenantKey, WorkContext};
use lantern_tenant::{ReadPosition, ReaderRefusal, Replicas, TenantError};

use crate::{
    NodeRequest,
    admission::{Admission, classify_body},
    context::NodeContext,
    encoding::encode_query_response,
};

pub(crate) struct ReplicaServer {
    context: Arc<NodeContext>,
    admission: Arc<Admission>,
    replicas: Replicas,
}

impl ReplicaServer {
    pub fn new(context: Arc<NodeContext>, admission: Arc<Admission>) -> Self {
        Self { replicas: Replicas::new(context.tenant_context.clone()), context, admission }
    }

    pub fn get_replicas(&self) -> &Replicas {
        &self.replicas
    }

    /// Runs the query `body` on the tenant's share of this node, and returns the JSON response.
    pub async fn answer_query(
        &self,
        tenant: TenantName,
        position: ReadPosition,
        timeout: Duration,
        body: Bytes,
    ) -> Result<Bytes, ReaderRefusal> {
        let account =
            self.admission.reserve_request(&tenant, body.len()).map_err(TenantError::from)?;
        let context = WorkContext {
            deadline: Some(self.context.runtime.now().saturating_add(timeout)),
            ..WorkContext::new(Class::Query, TenantKey::from_name(tenant.as_str()))
        };
        let execution = async {
            let (query, _reservation) = self
                .parse_query(NodeRequest::new(tenant.clone(), TenantOperation::Query, body))
                .await?;
            self.replicas.execute_query(&tenant, position, query, encode_query_response).await
        };
        let execution = account.attach_to(context.attach_to(execution));
        let result = tokio::time::timeout(timeout, execution).await;
        (result.unwrap_or(Err(ReaderRefusal::NeedsOwner)))
            .inspect(|_| self.context.counters.reader_queries.increment())
    }

    async fn parse_query(
        &self,
        request: NodeRequest,
    ) -> Result<(QueryRequest, Reservation), TenantError> {
        let size = classify_body(request.body.len());
        if size == TaskSize::Short {
            return Ok(self.admission.parse_body(&request)?);
        }
        let admission = self.admission.clone();
        let parse =
            MemoryAccount::get_current().attach_to(async move { admission.parse_body(&request) });
        let cpu = self.context.tenant_context.get_cpu_scheduler();
        Ok(cpu.spawn(WorkContext::get_current(), size, parse).abort_on_drop().await?)
    }
}
