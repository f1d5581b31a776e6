//! Generates the requests of the `peak` and `churn` mixes with Poisson arrivals.

use std::{io::Write, time::Duration};

use lantern_api::{TenantName, TenantOperation};
use lantern_check::{
    chunk::{append_base64_vector, format_id},
    history::TransactionId,
};
use lantern_node::NodeRequest;
use lantern_runtime::Runtime;
use rand::{Rng, SeedableRng, distr::weighted::WeightedIndex, rngs::SmallRng};
use serde_json::Value;

use crate::{
    Arguments,
    dataset::{ChunkVersion, Dataset, GROUP_COUNT, PERMANENT_KEY_INTERVAL, generate_targets},
    searches::{FilterScope, SearchSides},
};

const PRELOAD_BATCH_ROW_COUNT: u32 = 100;

struct TenantKeys {
    name: TenantName,
    preloaded_row_count: u32,
    key_limit: u32,
    live_keys: Vec<u32>,
}

pub struct Generator {
    dataset: Dataset,
    runtime: Runtime,
    random: SmallRng,
    tenants: Vec<TenantKeys>,
    tenant_weights: WeightedIndex<f64>,
    insert_and_delete_percent: (u32, u32),
    preload_batch_row_count: u32,
    commit_rate: f64,
    query_rate: f64,
    next_send_time: Duration,
    /// The count and the data size of all chunks that were generated.
    pub chunk_count: u32,
    pub chunk_bytes: u64,
}

impl Generator {
    pub fn new(arguments: &Arguments, runtime: Runtime) -> Self {
        // Ranks 5, 20, 35 and so on of 3,000 carry a fifteenth of the traffic.
        let get_weight =
            |index| if arguments.uniform { 1.0 } else { 1.0 / (5 + 15 * index) as f64 };
        let weights: Vec<f64> = (0..arguments.tenants).map(get_weight).collect();
        let scale = f64::from(arguments.scale_down);
        let rows_per_weight = f64::from(arguments.rows) / scale / weights.iter().sum::<f64>();
        let create_tenant = |(index, weight): (usize, &f64)| TenantKeys {
            name: TenantName::new(&format!("tenant-{index}")).expect("the name is valid"),
            preloaded_row_count: (weight * rows_per_weight).ceil().max(1.0) as u32,
            key_limit: 0,
            live_keys: Vec::new(),
        };
        Self {
            dataset: Dataset::new(arguments.seed, 1, arguments.vectors),
            runtime,
            random: SmallRng::seed_from_u64(arguments.seed),
            tenants: weights.iter().enumerate().map(create_tenant).collect(),
            tenant_weights: WeightedIndex::new(weights).expect("there is at least one tenant"),
            insert_and_delete_percent: if arguments.churn { (10, 10) } else { (50, 5) },
            preload_batch_row_count: PRELOAD_BATCH_ROW_COUNT.div_ceil(arguments.scale_down),
            commit_rate: arguments.commit_rate / scale,
            query_rate: arguments.query_rate / scale,
            next_send_time: Duration::ZERO,
            chunk_count: 0,
            chunk_bytes: 0,
        }
    }

    pub fn get_row_count(&self) -> u64 {
        self.tenants.iter().map(|tenant| tenant.live_keys.len() as u64).sum()
    }

    pub fn get_live_bytes(&self) -> u64 {
        self.get_row_count() * self.chunk_bytes / u64::from(self.chunk_count)
    }

    /// Returns one request for each tenant.
    pub fn create_tenant_requests(&self, operation: TenantOperation) -> Vec<NodeRequest> {
        let body = self.dataset.format.get_schema().to_string().into_bytes();
        let indexes = 0..self.tenants.len();
        indexes.map(|index| self.create_request(index, operation.clone(), body.clone())).collect()
    }

    pub fn generate_preload_commit(&mut self) -> Option<NodeRequest> {
        let count_missing = |tenant: &TenantKeys| tenant.preloaded_row_count - tenant.key_limit;
        // All tenants grow together, as under `lantern bench`.
        let get_progress = |tenant: &TenantKeys| {
            (u64::from(tenant.key_limit) << 20) / u64::from(tenant.preloaded_row_count)
        };
        let index = (0..self.tenants.len())
            .filter(|&index| count_missing(&self.tenants[index]) > 0)
            .min_by_key(|&index| get_progress(&self.tenants[index]))?;
        let mut body = self.start_commit();
        for _ in 0..count_missing(&self.tenants[index]).min(self.preload_batch_row_count) {
            self.append_insert(index, &mut body);
        }
        Some(self.finish_commit(index, body))
    }

    /// Returns the next request and its scheduled time, if that is at most `now`.
    pub fn generate_due_request(&mut self, now: Duration) -> Option<(Duration, NodeRequest)> {
        let send_time = Some(self.next_send_time).filter(|time| *time <= now)?;
        let rate = self.commit_rate + self.query_rate;
        let gap_seconds = self.random.sample::<f64, _>(rand_distr::Exp1) / rate;
        self.next_send_time += Duration::from_secs_f64(gap_seconds);
        let index = self.random.sample(&self.tenant_weights);
        let is_query = self.random.random_bool(self.query_rate / rate);
        Some((
            send_time,
            if is_query { self.generate_query(index) } else { self.generate_commit(index) },
        ))
    }

    fn generate_commit(&mut self, index: usize) -> NodeRequest {
        let mut body = self.start_commit();
        let (insert_percent, delete_percent) = self.insert_and_delete_percent;
        let percentile = self.random.random_range(0..100);
        let live_keys = &mut self.tenants[index].live_keys;
        let mut key_indexes = (0..32).map(|_| self.random.random_range(0..live_keys.len()));
        let is_delete = (insert_percent..insert_percent + delete_percent).contains(&percentile);
        let is_deletable =
            |index: &usize| !live_keys[*index].is_multiple_of(PERMANENT_KEY_INTERVAL);
        match key_indexes.find(|index| !is_delete || is_deletable(index)) {
            Some(key_index) if is_delete => {
                let id = format_id(live_keys.swap_remove(key_index));
                let _ = write!(body, r#"{{"op":"delete","id":"{id}"}},"#);
            }
            Some(key_index) if percentile >= insert_percent => {
                let key = live_keys[key_index];
                self.append_chunk(index, key, true, &mut body);
            }
            _ => self.append_insert(index, &mut body),
        }
        self.finish_commit(index, body)
    }

    fn generate_hybrid_search(&mut self) -> Value {
        let mut vector = Vec::new();
        let query = self.dataset.generate_query(&mut self.random);
        append_base64_vector(&query.vector, &mut vector);
        serde_json::json!({
            "type": "search",
            "vector": {"field": "embedding", "value": String::from_utf8_lossy(&vector)},
            "text": {"field": "body", "query": query.text},
        })
    }

    /// Returns a filter that an eighth of the rows pass.
    fn generate_filter(&mut self) -> Value {
        let group = format!("group-{}", self.random.random_range(0..GROUP_COUNT));
        serde_json::json!({"groups": group})
    }

    /// Returns a search of the largest tenant.
    pub fn generate_search(&mut self, sides: SearchSides, filter: FilterScope) -> NodeRequest {
        let mut body = serde_json::json!({"queries": [self.generate_hybrid_search()]});
        match sides {
            SearchSides::Hybrid => {}
            SearchSides::Text => body["queries"][0]["vector"] = Value::Null,
            SearchSides::Vector => body["queries"][0]["text"] = Value::Null,
        }
        match filter {
            FilterScope::None => {}
            FilterScope::Query => body["queries"][0]["filter"] = self.generate_filter(),
            FilterScope::Request => body["filter"] = self.generate_filter(),
        }
        body["min_position"] = 0.into();
        self.create_request(0, TenantOperation::Query, body.to_string().into_bytes())
    }

    fn generate_query(&mut self, index: usize) -> NodeRequest {
        let mut search = self.generate_hybrid_search();
        if self.random.random() {
            search["filter"] = self.generate_filter();
        }
        let mut queries = vec![search];
        if self.random.random_ratio(1, 10) {
            queries.push(serde_json::json!({
                "type": "traverse", "start": {"query": 0}, "limit": 50, "select": ["document"],
                "steps": [{"direction": "out", "label": "cites"}],
            }));
        }
        let body = serde_json::json!({"min_position": 0, "queries": queries}).to_string();
        self.create_request(index, TenantOperation::Query, body.into_bytes())
    }

    fn append_insert(&mut self, index: usize, body: &mut Vec<u8>) {
        let tenant = &mut self.tenants[index];
        let key = tenant.key_limit;
        tenant.key_limit += 1;
        tenant.live_keys.push(key);
        self.append_chunk(index, key, false, body);
    }

    fn append_chunk(
        &mut self,
        tenant_index: usize,
        key: u32,
        is_overwrite: bool,
        body: &mut Vec<u8>,
    ) {
        self.chunk_count += 1;
        let version = ChunkVersion { tenant_index, key, writer: TransactionId(self.chunk_count) };
        let targets = generate_targets(self.tenants[tenant_index].key_limit, &mut self.random);
        self.chunk_bytes +=
            self.dataset.append_chunk(version, None, &targets, is_overwrite, body) as u64;
    }

    fn start_commit(&mut self) -> Vec<u8> {
        let milliseconds = self.runtime.get_unix_time().as_millis() as u64;
        let id = uuid::Builder::from_unix_timestamp_millis(milliseconds, &self.random.random());
        let mut body = Vec::with_capacity(6400);
        let _ = write!(body, r#"{{"request_id":"{}","operations":["#, id.into_uuid());
        body
    }

    fn finish_commit(&self, index: usize, mut body: Vec<u8>) -> NodeRequest {
        body.pop();
        body.extend_from_slice(b"]}");
        self.create_request(index, TenantOperation::Commit, body)
    }

    fn create_request(
        &self,
        index: usize,
        operation: TenantOperation,
        body: Vec<u8>,
    ) -> NodeRequest {
        NodeRequest::new(self.tenants[index].name.clone(), operation, body.into())
    }
}
