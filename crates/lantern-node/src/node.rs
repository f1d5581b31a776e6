//! Composes the parts of a node, and passes them the requests of clients and the messages of peers.

use std::sync::Arc;

use bytes::Bytes;
use lantern_api::{ApiError, TenantList, TenantName, TenantOperation};
use lantern_bucket::Bucket;
use lantern_cache::{Cache, CacheOptions};
use lantern_cluster::{Cluster, ClusterError, Envelope, NodeId, PeerTransport};
use lantern_log::{Log, NodeIdentity};
use lantern_runtime::{Pool, Runtime, Timestamp};
use lantern_scheduler::{MemoryAccount, MemoryLedger, Reservation};
use lantern_tenant::TenantContext;
use serde::Serialize;

use crate::{
    NodeOptions, NodeReply, NodeRequest,
    admission::Admission,
    collection::Collector,
    context::{Counters, NodeContext, convert_identity},
    failure_log::FailureLog,
    failure_store::run_failure_store,
    homes::{HomeClient, HomeServer},
    memory::MemoryLimit,
    message::Message,
    ownership::{MemberReports, Ownership},
    placement::Placement,
    replica_server::ReplicaServer,
    router::Router,
    shards::{ShardClient, ShardServer},
    traffic::TrafficMeter,
};

/// One node of a cluster. Its background tasks run for the life of the process.
#[derive(Clone)]
pub struct Node(pub(crate) Arc<NodeParts>);

pub(crate) struct NodeParts {
    pub context: Arc<NodeContext>,
    pub admission: Arc<Admission>,
    pub ownership: Arc<Ownership>,
    pub placement: Arc<Placement>,
    pub replica_server: ReplicaServer,
    pub traffic: TrafficMeter,
    home_server: HomeServer,
    shard_client: Arc<ShardClient>,
    pub router: Arc<Router>,
}

impl Node {
    /// Probes the bucket's conditional writes, joins the cluster and starts the background tasks.
    /// Peers send messages as soon as the node has joined, so bind the listener first.
    #[lantern_runtime::boxed_future]
    pub async fn start(
        options: NodeOptions,
        runtime: Runtime,
        bucket: Bucket,
        transport: Arc<dyn PeerTransport>,
    ) -> Result<Self, ClusterError> {
        bucket.probe_conditional_writes().await?;
        bucket.limit_bulk_transfers();
        let memory = MemoryLimit(options.memory_limit);
        let cache_options = CacheOptions {
            memory_limit: memory.get_cache_limit(),
            directory: options.cache_directory.clone(),
            disk_limit: options.cache_limit,
        };
        let cache = Cache::new(bucket.clone(), runtime.clone(), cache_options);
        let tenant_options = memory.limit_tenant_options(options.tenant.clone());
        let identity = NodeIdentity {
            address: options.advertise_url.clone(),
            instance_id: NodeId::new(&options.advertise_url, runtime.random_u64()).0,
        };
        let log = Log::new(bucket.clone(), runtime.clone(), identity.clone(), options.log.clone());
        let first_stream = log.create_stream();
        let stream_id = first_stream.get_id().to_string();
        let cluster = Cluster::join(
            convert_identity(&identity),
            &stream_id,
            options.cluster.clone(),
            runtime.clone(),
            bucket.clone(),
            transport,
        );
        let cluster = cluster.await?;
        log.use_reported_slots(MemberReports(cluster.clone()));
        cache.set_homes(Arc::new(HomeClient::new(cluster.clone(), runtime.clone())));
        let membership = cluster.clone();
        let tenant_context = TenantContext::new(runtime.clone(), cache.clone(), tenant_options)
            .with_write_version(move || membership.get_write_version());
        let context = Arc::new(NodeContext {
            cluster,
            log,
            first_stream: Some(first_stream).into(),
            tenant_context,
            failures: FailureLog::new(runtime.clone(), cache.get_bucket().clone()),
            cache,
            memory,
            counters: Counters::default(),
            listing_limiter: Default::default(),
            start_time: runtime.now(),
            runtime: runtime.clone(),
            options,
        });
        runtime.spawn_critical(
            Pool::Io,
            context
                .failures
                .clone()
                .watch_members(context.cluster.clone(), context.options.cluster.probe_interval),
        );
        runtime.spawn_critical(Pool::Io, run_failure_store(context.clone()));
        let admission = Arc::new(Admission::new(context.clone()));
        let (ledger, cache) = (admission.get_ledger().clone(), context.cache.clone());
        runtime.spawn_critical(Pool::Io, memory.run_cache_resizing(runtime.clone(), ledger, cache));
        let shard_server = ShardServer::new(context.clone(), admission.clone());
        let shard_client = ShardClient::start(context.clone(), shard_server);
        let ownership = Ownership::start(context.clone(), admission.clone());
        let router = Router::start(context.clone(), admission.clone(), ownership.clone());
        Collector::start(context.clone(), ownership.clone(), router.clone());
        let placement = Placement::start(context.clone(), admission.clone(), ownership.clone());
        let replica_server = ReplicaServer::new(context.clone(), admission.clone());
        let traffic = TrafficMeter::new(runtime.clone());
        let node = Self(Arc::new(NodeParts {
            replica_server,
            shard_client,
            home_server: HomeServer::new(context.clone(), admission.clone()),
            context,
            admission,
            ownership,
            placement,
            traffic,
            router,
        }));
        runtime.spawn_critical(Pool::Io, node.0.admission.clone().run_sampling());
        runtime.spawn_critical(Pool::Io, node.clone().run_query_count_reports());
        Ok(node)
    }

    /// Returns whether the node is a healthy member that the others have reached, is not draining, and
    /// reaches the bucket unless most members do not.
    pub fn is_ready(&self) -> bool {
        self.0.context.accepts_clients() && self.0.context.cluster.is_reached_by_members()
    }

    pub fn get_ledger(&self) -> &MemoryLedger {
        self.0.admission.get_ledger()
    }

    /// Opens an empty account, such as for a body that is arriving or a reply that is being sent.
    pub fn open_request_account(
        &self,
        tenant: &TenantName,
        operation: &TenantOperation,
    ) -> MemoryAccount {
        self.0.admission.open_operation_account(tenant, operation)
    }

    /// Refuses an excess request before its body of at least `body_bytes` is read. The result covers
    /// the request's memory in `account` until [`Self::reserve_request`] does.
    pub fn admit_headers(
        &self,
        account: &MemoryAccount,
        tenant: &TenantName,
        operation: &TenantOperation,
        body_bytes: usize,
    ) -> Result<Reservation, ApiError> {
        (self.0.admission.admit_headers(account, tenant, operation, body_bytes))
            .inspect_err(|error| self.0.context.counters.record_refusal(error))
    }

    /// Opens the account to attach to a request, and reserves its body in it.
    pub fn reserve_request(
        &self,
        tenant: &TenantName,
        operation: &TenantOperation,
        body_bytes: usize,
    ) -> Result<MemoryAccount, ApiError> {
        self.0.admission.reserve_operation(tenant, operation, body_bytes)
    }

    /// Calls `process` with the `text` of a query or of its reply, on a node that only passes it on. Like
    /// the owner's parser, it needs admission to the CPU share of `account` unless `text` is short.
    pub async fn process_query_text<T: Send + 'static>(
        &self,
        account: &MemoryAccount,
        text: Bytes,
        process: impl FnOnce(Bytes) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        (self.0.admission.process_query_text(account, text, process).await)
            .inspect_err(|error| self.0.context.counters.record_refusal(error))
    }

    /// Executes a request here or on the tenant's owner. It always ends with a reply.
    pub fn handle_request(&self, request: NodeRequest) -> impl Future<Output = NodeReply> + Send {
        self.0.router.handle_request(request)
    }

    /// Like [`Self::handle_request`], for a request that may have waited on this host since
    /// `arrival_time`. The deadline of a write counts from that time.
    pub fn handle_request_since(
        &self,
        request: NodeRequest,
        arrival_time: Timestamp,
    ) -> impl Future<Output = NodeReply> + Send {
        self.0.router.handle_request_since(request, arrival_time)
    }

    /// Returns up to `limit` tenant names that start with `prefix` and follow `cursor`. Deleted
    /// tenants count towards `limit`.
    pub async fn list_tenants(
        &self,
        prefix: &str,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<TenantList, ApiError> {
        self.0.context.list_tenants(prefix, cursor, limit).await
    }

    /// Returns those of `names` that exist or can be restored.
    pub async fn list_named_tenants(&self, names: Vec<TenantName>) -> Result<TenantList, ApiError> {
        self.0.context.list_named_tenants(names).await
    }

    /// Returns the URL of the tenant's standby in this node's plan, if it has an available one.
    pub fn find_standby(&self, tenant: &TenantName) -> Option<Arc<str>> {
        Some(self.0.context.cluster.get_view().find_standby(tenant)?.address.clone())
    }

    /// Hands every tenant over and leaves the cluster, within 25 s. The node goes on forwarding
    /// requests during and after the drain, so keep serving until this returns.
    #[lantern_runtime::boxed_future]
    pub async fn drain(&self) {
        futures::join!(self.0.placement.drain(), self.send_last_reports());
    }

    /// Runs `handler`, whose work grows with the number of tenants, off the I/O threads.
    async fn call_placement<T: Serialize>(
        &self,
        envelope: Envelope,
        handler: impl FnOnce(Arc<Placement>) -> T + Send + 'static,
    ) -> Bytes {
        let placement = self.0.placement.clone();
        let reply = async move { envelope.encode_message(&handler(placement), &[]) };
        self.0.context.runtime.spawn_on(Pool::Write, reply).await
    }

    /// Answers a message that another node has sent through its
    /// [`PeerTransport`](crate::PeerTransport).
    pub async fn handle_peer_message(&self, message: Bytes) -> Bytes {
        self.handle_peer_message_since(message, self.0.context.runtime.read_timestamp()).await
    }

    /// Like [`Self::handle_peer_message`], for a message that may have waited on this host since
    /// `arrival_time`.
    #[lantern_runtime::boxed_future]
    pub async fn handle_peer_message_since(
        &self,
        message: Bytes,
        arrival_time: Timestamp,
    ) -> Bytes {
        let (envelope, header, body) = match self.0.context.cluster.receive_message(&message).await
        {
            Ok(message) => message,
            Err(reply) => return reply,
        };
        match header {
            Message::Serve(header) => self
                .0
                .router
                .serve_forwarded_request(header, body, arrival_time)
                .await
                .encode(envelope),
            Message::PrepareMove { tenant, has_queries, max_wait } => {
                let preparation =
                    self.0.placement.prepare_move(tenant, body, has_queries, max_wait);
                envelope.encode_message(&Box::pin(preparation).await, &[])
            }
            Message::FinishMove { tenant } => {
                envelope.encode_message(&Box::pin(self.0.placement.finish_move(&tenant)).await, &[])
            }
            Message::SealStream(request) => {
                let end = self.0.context.log.seal_for_peer(request).await;
                envelope.encode_message(&end.ok(), &[])
            }
            Message::GetLoad => {
                self.call_placement(envelope, |placement| placement.create_load_report()).await
            }
            Message::GetCheckpoints { checksums } => {
                self.call_placement(envelope, |placement| placement.list_checkpoints(checksums))
                    .await
            }
            Message::GetMergeOutputs { tenant } => {
                self.call_placement(envelope, move |placement| {
                    placement.describe_merge_outputs(&tenant)
                })
                .await
            }
            Message::UpdatePlan { planner } => {
                self.call_placement(envelope, move |placement| {
                    placement.update_plan(planner, &body)
                })
                .await
            }
            Message::StopDamagedTenant { tenant } => envelope.encode_message(
                &Box::pin(self.0.ownership.stop_damaged_tenant(&tenant)).await,
                &[],
            ),
            Message::UpdateReplica { tenant, update } => {
                let status = self.0.replica_server.get_replicas().apply_update(&tenant, update);
                envelope.encode_message(&status, &[])
            }
            Message::QueryReplica { tenant, position, timeout } => {
                let query = self.0.replica_server.answer_query(tenant, position, timeout, body);
                let result = Box::pin(query).await;
                envelope.encode_message(
                    &result.as_ref().map(|_| ()),
                    result.as_deref().unwrap_or_default(),
                )
            }
            Message::SearchShard(request) => {
                let result = self.0.shard_client.server.clone().answer_request(request, body).await;
                let body = result.as_ref().map_or(&[][..], |(_, body)| body);
                envelope.encode_message(&result.as_ref().map(|(session_id, _)| session_id), body)
            }
            Message::GetSessionCpuTime { tenant, session_id } => {
                let server = &self.0.shard_client.server;
                envelope.encode_message(&server.get_session_cpu_time(&tenant, session_id), &[])
            }
            Message::CloseSession { tenant, session_id } => {
                self.0.shard_client.server.close_session(&tenant, session_id);
                envelope.encode_message(&(), &[])
            }
            Message::GetMissingIndexBytes { tenant } => {
                self.call_placement(envelope, move |placement| {
                    placement.count_missing_index_bytes(&tenant)
                })
                .await
            }
            Message::ReadBlocks { tenant, requests } => {
                Box::pin(self.0.home_server.read_blocks(envelope, tenant, requests)).await
            }
            Message::ReadRange { tenant, request } => {
                Box::pin(self.0.home_server.read_range(envelope, tenant, request)).await
            }
            Message::RecordIncarnation { tenant, incarnation } => {
                self.0.router.record_incarnation(&tenant, incarnation);
                envelope.encode_message(&(), &[])
            }
            Message::ReportQueryCount { tenant, report } => {
                envelope.encode_message(&self.add_reported_queries(&tenant, report), &[])
            }
            Message::GetStatus => envelope.encode_message(&self.create_report(), &[]),
        }
    }
}
