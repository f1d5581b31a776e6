//! A tenant, its bucket, and ways to move it to another process.

use std::time::Duration;

use bytes::Bytes;
use lantern_api::*;
use lantern_bucket::{Connectivity, FaultProfile, MemoryBucket};
use lantern_cache::{Cache, CacheOptions};
use lantern_index::text::AnalyzerVersion;
use lantern_log::{Log, LogOptions, NodeIdentity};
use lantern_run::TenantSchema;
use lantern_runtime::{Runtime, SimulatedProcess};
use lantern_snapshot::encode_empty_state;
use lantern_tenant::{
    Recovery, Tenant, TenantContext, TenantError, TenantOptions, encode_initial_state,
};
use serde_json::{Value, json};

/// `standard` latencies without its errors and its stale listings.
pub const DELAYED: FaultProfile =
    FaultProfile { throttle_probability: 0.0, listing_lag_ms: 0.0, ..FaultProfile::STANDARD };

/// One process that owns, or has owned, the tenant.
pub struct Owner {
    pub tenant: Tenant,
    pub context: TenantContext,
    pub cache: Cache,
    pub process: SimulatedProcess,
    pub client: MemoryBucket,
    pub options: TenantOptions,
    cache_bytes: u64,
    index: u64,
}

thread_local! {
    /// The write version of the cluster of every [`Owner`] on this thread.
    pub static WRITE_VERSION: std::cell::Cell<u8> = const { std::cell::Cell::new(u8::MAX) };
}

fn get_name() -> TenantName {
    TenantName::new("lab").unwrap()
}

pub fn create_initial_schema() -> Value {
    json!({
        "vectors": {"embedding": {"dimensions": 2, "metric": "cosine"}},
        "text": {"body": {"language": "english"}},
    })
}

pub fn parse<T: serde::de::DeserializeOwned + Validate>(request: Value) -> T {
    parse_request(request.to_string().as_bytes()).unwrap()
}

pub fn upsert(id: &str, fields: Value) -> Value {
    json!({"op": "upsert", "id": id, "fields": fields})
}

pub fn get_api_error<T: std::fmt::Debug>(result: Result<T, TenantError>) -> ApiError {
    match result {
        Err(TenantError::Api(error)) => error,
        other => panic!("expected an API error, got {other:?}"),
    }
}

/// Returns the directory that the environment `variable` names. A test that needs one is marked
/// `#[ignore]`, and `scripts/test.sh` runs it if the variable is set.
pub fn get_test_directory(variable: &str) -> std::path::PathBuf {
    std::env::var_os(variable).unwrap_or_else(|| panic!("{variable} is not set")).into()
}

pub async fn sleep_seconds(seconds: u64) {
    tokio::time::sleep(Duration::from_secs(seconds)).await;
}

impl Owner {
    pub async fn create() -> Self {
        Self::create_with(TenantOptions::default()).await
    }

    pub async fn create_with(options: TenantOptions) -> Self {
        Self::create_with_cache(options, CacheOptions::default().memory_limit).await
    }

    pub async fn create_with_cache(options: TenantOptions, cache_bytes: u64) -> Self {
        Self::open(&MemoryBucket::new(DELAYED, 1), options, cache_bytes, 1, None, false).await
    }

    /// Creates a tenant whose `text_fields` have `analyzer_version`, as an earlier release did.
    pub async fn create_with_analyzer(
        options: TenantOptions,
        text_fields: Value,
        analyzer_version: AnalyzerVersion,
    ) -> Self {
        let mut schema =
            TenantSchema::default().add_fields(&parse(json!({"text": text_fields})), &[]).unwrap();
        schema.text.values_mut().for_each(|field| field.analyzer_version = analyzer_version);
        // In a checkpoint state of version 1, the last write position and two empty lists follow.
        let state =
            postcard::to_extend(&(encode_empty_state(schema, 5), [0u8; 3]), vec![1]).unwrap();
        let cache_bytes = CacheOptions::default().memory_limit;
        Self::open(
            &MemoryBucket::new(DELAYED, 1),
            options,
            cache_bytes,
            1,
            Some(state.into()),
            false,
        )
        .await
    }

    /// Opens the tenant in a new process with an empty cache. This one goes on running.
    pub async fn take_over(&self) -> Self {
        Self::open(
            &self.client,
            self.options.clone(),
            self.cache_bytes,
            self.index + 1,
            None,
            false,
        )
        .await
    }

    /// Like [`Self::take_over`], but returns while the replay still reads key tables.
    pub async fn take_over_with_late_replay(&self) -> Self {
        Self::open(&self.client, self.options.clone(), self.cache_bytes, self.index + 1, None, true)
            .await
    }

    /// Creates the tenant if it does not exist.
    async fn open(
        store: &MemoryBucket,
        options: TenantOptions,
        cache_bytes: u64,
        index: u64,
        initial_state: Option<Bytes>,
        delays_replay: bool,
    ) -> Self {
        let process = SimulatedProcess::new(index);
        let runtime = process.get_runtime();
        let address = format!("node{index}");
        let client = store.create_client(&address);
        let bucket = client.open_bucket(&runtime);
        let cache_options = CacheOptions { memory_limit: cache_bytes, ..CacheOptions::default() };
        let cache = Cache::new(bucket.clone(), runtime.clone(), cache_options);
        let context = TenantContext::new(runtime.clone(), cache.clone(), options.clone())
            .with_write_version(|| WRITE_VERSION.get());
        let identity = NodeIdentity { address, instance_id: index };
        let log = Log::new(bucket, runtime, identity, LogOptions::default());
        let stream = log.create_stream();
        let tenant = match log.read_manifest(&get_name()).await.unwrap() {
            Some(mut manifest) if manifest.state != lantern_log::ManifestState::Deleted => {
                let incarnation = manifest.incarnation;
                // The old owner may publish a checkpoint between the read and the claim.
                let claim = loop {
                    match log.claim(manifest).await {
                        Err(lantern_log::LogError::Superseded { .. }) => {
                            manifest = log.read_manifest(&get_name()).await.unwrap().unwrap();
                        }
                        result => break result.unwrap(),
                    }
                };
                let mut recovered = claim.recover().await.unwrap();
                let (position, state) =
                    (recovered.checkpoint_position, recovered.checkpoint_state.clone());
                let records = std::mem::take(&mut recovered.records);
                let start_recovery =
                    || Recovery::start(&context, incarnation, position, state, records).unwrap();
                if delays_replay {
                    Tenant::start(recovered.open(&stream).await.unwrap(), start_recovery())
                } else {
                    let recovery = start_recovery();
                    Tenant::start(recovered.open(&stream).await.unwrap(), recovery)
                }
            }
            tombstone => {
                let state = initial_state.unwrap_or_else(|| {
                    encode_initial_state(&parse(create_initial_schema())).unwrap()
                });
                let name = get_name();
                let created = log.create_tenant(&name, tombstone.as_ref(), state.clone(), &stream);
                let log = created.await.unwrap();
                let (incarnation, position) = (log.get_incarnation(), log.get_last_position());
                let recovery = Recovery::start(&context, incarnation, position, state, Vec::new());
                Tenant::start(log, recovery.unwrap())
            }
        };
        Self {
            tenant: tenant.unwrap(),
            context,
            cache,
            process,
            client,
            options,
            cache_bytes,
            index,
        }
    }

    pub fn get_runtime(&self) -> Runtime {
        self.process.get_runtime()
    }

    pub fn disconnect(&self) {
        self.client.set_connectivity(Connectivity::Unreachable);
    }

    /// Returns a UUIDv7 of the present time.
    pub fn create_request_id(&self) -> String {
        let runtime = self.get_runtime();
        let milliseconds = runtime.get_unix_time().as_millis() as u64;
        let random_bytes = runtime.random_u128().to_le_bytes();
        let builder = uuid::Builder::from_unix_timestamp_millis(
            milliseconds,
            random_bytes.first_chunk().unwrap(),
        );
        builder.into_uuid().to_string()
    }

    /// Sends a commit request, with a new request id if it has none.
    pub async fn send(&self, mut request: Value) -> Result<CommitResponse, TenantError> {
        if request.get("request_id").is_none() {
            request["request_id"] = self.create_request_id().into();
        }
        // A node tries the two paths in this order.
        let body = request.to_string();
        match self.tenant.sequence_blind_write(body.as_bytes(), u64::MAX) {
            Some(commit) => self.tenant.confirm_commit(commit?).await,
            None => self.tenant.commit(parse(request)).await,
        }
    }

    pub async fn commit(&self, operations: Value) -> CommitResponse {
        self.send(json!({"operations": operations})).await.unwrap()
    }

    /// Writes the rows `0000..row_count`, of about 1 kB each, in one commit.
    pub async fn write_rows(&self, row_count: usize, revision: u64) -> Position {
        let create_row = |index| {
            let padding: String =
                (0..60).map(|_| format!("{:016x}", self.get_runtime().random_u64())).collect();
            let fields = json!({"revision": revision, "padding": padding, "embedding": [1, index]});
            upsert(&format!("{index:04}"), fields)
        };
        self.commit((0..row_count).map(create_row).collect()).await.position
    }

    pub async fn query(&self, request: Value) -> Result<QueryResponse, TenantError> {
        self.tenant.query(parse_request(request.to_string().as_bytes())?).await
    }

    pub async fn query_one(&self, query: Value) -> QueryResult {
        self.query(json!({"queries": [query]})).await.unwrap().results.remove(0)
    }

    /// Returns an object from each row id to its fields, vectors included.
    pub async fn read_rows(&self) -> Value {
        let rows = self.query_one(json!({"type": "scan", "select": ["*"]})).await.rows.unwrap();
        rows.into_iter().map(|row| (row.id, Value::from(row.fields))).collect()
    }

    pub async fn count_rows(&self, filter: Value) -> u64 {
        self.query_one(json!({"type": "count", "filter": filter})).await.count.unwrap()
    }

    pub fn list_run_keys(&self) -> Vec<String> {
        self.client.inspect_keys("runs/")
    }
}

/// Removes the top-level keys whose value is `null`, as which `json!` writes a `None`.
pub fn remove_nulls(mut object: Value) -> Value {
    object.as_object_mut().unwrap().retain(|_, value| !value.is_null());
    object
}

/// Returns an object in which each of `field_count` names, starting with `0`, has `value`.
pub fn repeat_field(field_count: usize, value: Value) -> Value {
    Fields::from_iter((0..field_count).map(|index| (index.to_string(), value.clone()))).into()
}
