//! What the load generator knows about one tenant.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use anyhow::Result;
use http::Method;
use http::uri::PathAndQuery;
use lantern_api::TenantName;
use lantern_check::history::{History, TransactionId};
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::SmallRng;

use super::dataset::PERMANENT_KEY_INTERVAL;
use super::documents::Documents;
use crate::http::{Request, Route};

const RECENT_KEY_COUNT: usize = 16;
/// A delete that draws only permanent keys this many times becomes an overwrite.
const MAX_DELETE_DRAW_COUNT: usize = 32;

/// The percentages of inserts and deletes among commits. The rest are overwrites.
#[derive(Clone, Copy, Debug)]
pub struct CommitMix {
    pub insert_percent: u32,
    pub delete_percent: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommitKind {
    Insert,
    Overwrite,
    Delete,
}

pub struct Tenant {
    pub index: usize,
    pub name: TenantName,
    pub preloaded_row_count: u32,
    /// The first keys that are entities; 0 except in the `documents` workload.
    pub entity_count: u32,
    /// Whether it is the bulk-loaded tenant, or else the first.
    pub is_largest: bool,
    pub route: Arc<Route>,
    /// The highest position received, which queries send as `min_position`.
    pub highest_position: AtomicU64,
    /// Whether the current fault or the hot-tenant load targets it. Reports keep such tenants apart.
    pub is_affected: AtomicBool,
    pub state: Mutex<TenantState>,
    commit_path: PathAndQuery,
    query_path: PathAndQuery,
}

#[derive(Default)]
pub struct TenantState {
    pub history: History,
    pub documents: Documents,
    /// One more than the highest key used.
    pub key_limit: u32,
    /// The keys whose insert is acknowledged and that no commit has been sent to delete. An
    /// insert does not delete old edges, so an overwrite must never overtake it.
    live_keys: Vec<u32>,
    /// The transactions, with their request ids, that got no final reply in time.
    pub unsettled_commits: Vec<(TransactionId, String)>,
    /// The keys of the latest commits, which are likely to be in flight.
    pub recent_keys: VecDeque<u32>,
    /// The latest acknowledged commit, which the audit sends again.
    pub last_commit: Option<(TransactionId, Request)>,
}

pub fn format_tenant_name(prefix: &str, index: usize) -> String {
    format!("{prefix}-{index}")
}

impl Tenant {
    pub fn new(index: usize, prefix: &str, preloaded_row_count: u32) -> Result<Self> {
        let name = TenantName::new(&format_tenant_name(prefix, index))?;
        let state = TenantState {
            key_limit: preloaded_row_count,
            live_keys: (0..preloaded_row_count).collect(),
            ..TenantState::default()
        };
        Ok(Self {
            index,
            preloaded_row_count,
            entity_count: 0,
            is_largest: false,
            route: Arc::default(),
            highest_position: AtomicU64::new(0),
            is_affected: AtomicBool::new(false),
            state: Mutex::new(state),
            commit_path: format!("/v1/tenants/{name}/commit").parse()?,
            query_path: format!("/v1/tenants/{name}/query").parse()?,
            name,
        })
    }

    /// The preloaded rows that are never deleted or hidden.
    pub fn count_permanent_rows(&self) -> u32 {
        match self.entity_count {
            0 => self.preloaded_row_count.div_ceil(PERMANENT_KEY_INTERVAL),
            entity_count => entity_count,
        }
    }

    pub fn create_request(&self, method: Method, route: &str, body: Vec<u8>) -> Result<Request> {
        Request::new(method, &format!("/v1/tenants/{}{route}", self.name), body)
    }

    pub fn create_commit_request(&self, body: Vec<u8>) -> Request {
        Request { method: Method::POST, path: self.commit_path.clone(), body: body.into() }
    }

    pub fn create_query_request(&self, body: Vec<u8>) -> Request {
        Request { method: Method::POST, path: self.query_path.clone(), body: body.into() }
    }
}

impl TenantState {
    /// Chooses the next commit. Overwrites and deletes are uniform over the live rows.
    pub fn select_key(&mut self, mix: CommitMix, random: &mut SmallRng) -> (CommitKind, u32) {
        let percentile = random.random_range(0..100);
        let selected = if percentile < mix.insert_percent {
            self.key_limit += 1;
            (CommitKind::Insert, self.key_limit - 1)
        } else {
            // Key 0 is permanent, so `live_keys` is never empty.
            let is_delete = percentile < mix.insert_percent + mix.delete_percent;
            let draw_count = if is_delete { MAX_DELETE_DRAW_COUNT } else { 0 };
            let mut draw_index = || random.random_range(0..self.live_keys.len());
            let deletable = (0..draw_count)
                .map(|_| draw_index())
                .find(|index| !self.live_keys[*index].is_multiple_of(PERMANENT_KEY_INTERVAL));
            match deletable {
                Some(index) => (CommitKind::Delete, self.live_keys.swap_remove(index)),
                None => (CommitKind::Overwrite, self.live_keys[draw_index()]),
            }
        };
        self.recent_keys.truncate(RECENT_KEY_COUNT - 1);
        self.recent_keys.push_front(selected.1);
        selected
    }

    pub fn add_live_key(&mut self, key: u32) {
        self.live_keys.push(key);
    }
}
