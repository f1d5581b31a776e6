//! A tenant during planning: its roles, and what each of them demands of its node.

use std::collections::BTreeMap;

use twox_hash::XxHash3_64;

use super::{
    ChangeReason,
    load::{NodeLoad, REQUEST_CPU_SECONDS, TenantLoad},
    model::{ClusterModel, NodeModel, Resources},
};
use crate::{Assignment, HostId, Plan};

/// Each reader adds this fraction of that time, since the owner sends it every record.
const READER_REQUEST_FRACTION: f64 = 0.15;

/// A cluster with less CPU utilization is planned as if it had this much, with the difference
/// divided among its tenants by size. A new node then gets tenants although no other is busy, and
/// a quiet night does not undo the placement of the peak.
const MIN_MEAN_UTILIZATION: f64 = 0.4;

/// Each tenant counts as this much larger in that division.
const NOMINAL_BYTES: f64 = 1e6;

/// Bounds a small tenant's part of that difference, so that a handful of idle ones never moves.
const MAX_NOMINAL_CPU: f64 = 0.02;

/// A tenant with cache homes gets at least this fraction of that difference on each of its nodes.
const DIVIDED_NOMINAL_FRACTION: f64 = 0.6;

/// Nodes are indexes into [`ClusterModel::nodes`].
pub(super) struct TenantModel<'a> {
    pub load: &'a TenantLoad,
    pub previous: Assignment,
    pub reasons: Vec<ChangeReason>,
    pub owner: usize,
    pub planned_owner: usize,
    /// Whether its return to `planned_owner` waits for a later round.
    pub is_return_deferred: bool,
    pub standby: Option<usize>,
    pub readers: Vec<usize>,
    /// The number of readers that it should have.
    pub reader_count: usize,
    pub cache_homes: Vec<usize>,
    pub write_cpu: f64,
    /// On the owner and all readers together.
    pub query_cpu: f64,
    /// It is 0 while the cluster is busy.
    pub nominal_cpu: f64,
    pub index_cache: f64,
    pub payload_cache: f64,
}

impl TenantModel<'_> {
    /// Returns the sort key for changes. An order by size would give a new node only large or only
    /// small tenants.
    pub fn hash_name(&self) -> u64 {
        XxHash3_64::oneshot(self.load.name.as_str().as_bytes())
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.load.index_bytes + self.load.payload_bytes
    }

    /// Returns whether its payload is divided among cache homes.
    pub fn is_divided(&self) -> bool {
        !self.cache_homes.is_empty()
    }

    /// Returns the demands of the owner and of each of `reader_count` readers. The owner executes
    /// queries only as far as its writes leave it less busy than they are.
    pub fn divide_demand(&self, reader_count: usize) -> [Resources; 2] {
        let total_cpu = self.write_cpu + self.query_cpu + self.nominal_cpu;
        let owner_cpu = self.write_cpu.max(total_cpu / (1 + reader_count) as f64);
        let cache = self.index_cache + if self.is_divided() { 0.0 } else { self.payload_cache };
        [owner_cpu, (total_cpu - owner_cpu) / reader_count.max(1) as f64]
            .map(|cpu| Resources { cpu, cache })
    }

    pub fn get_owner_demand(&self) -> Resources {
        self.divide_demand(self.readers.len())[0]
    }

    /// Returns the demand on `node` as a reader. The one that is the standby also reserves the CPU
    /// for a takeover. Any other standby uses only the cache space that is left over.
    pub fn get_reader_demand(&self, node: usize) -> Resources {
        match self.readers.contains(&node) {
            true if self.standby == Some(node) => self.divide_demand(self.readers.len() - 1)[0],
            true => self.divide_demand(self.readers.len())[1],
            false => Resources::default(),
        }
    }

    /// Adds the demand of each role, times `factor`, to its node.
    pub fn charge_nodes(&self, nodes: &mut [NodeModel], factor: f64) {
        let mut charge_node = |node: usize, demand: Resources| {
            nodes[node].used = nodes[node].used + demand * factor;
            if !self.readers.is_empty() {
                nodes[node].fixed = nodes[node].fixed + demand * factor;
            }
        };
        charge_node(self.planned_owner, self.get_owner_demand());
        self.readers.iter().for_each(|node| charge_node(*node, self.get_reader_demand(*node)));
        let cache = self.payload_cache / self.cache_homes.len() as f64;
        self.cache_homes.iter().for_each(|node| charge_node(*node, Resources { cpu: 0.0, cache }));
        if let Some(standby) = self.standby.filter(|node| !self.readers.contains(node)) {
            nodes[standby].standby_cache += self.index_cache * factor;
        }
    }

    /// Adds the CPU that its present owner uses while the planned one cannot take it.
    pub fn charge_successor(&self, nodes: &mut [NodeModel]) {
        if self.owner != self.planned_owner && !nodes[self.planned_owner].accepts_roles {
            let demand = self.get_owner_demand() - self.get_reader_demand(self.owner);
            nodes[self.owner].used.cpu += demand.cpu.max(0.0);
        }
    }

    /// Makes `target` the planned owner. If it is the standby or a reader, that role goes to
    /// `source`, which has the index cached.
    pub fn set_planned_owner(&mut self, target: usize, source: Option<usize>) {
        let exchange_role = |node: usize| if node == target { source } else { Some(node) };
        self.standby = self.standby.and_then(exchange_role);
        self.readers = self.readers.iter().copied().filter_map(exchange_role).collect();
        self.planned_owner = target;
    }

    /// Adopts the roles of `self.previous` whose hosts are in `indexes`.
    fn restore_roles(&mut self, indexes: &BTreeMap<HostId, usize>, nodes: &[NodeModel]) {
        let (previous, find_node) = (&self.previous, |host: &HostId| indexes.get(host).copied());
        self.standby = previous.standby.as_ref().and_then(find_node);
        self.readers = previous.readers.iter().filter_map(find_node).collect();
        self.cache_homes = previous.cache_homes.iter().filter_map(find_node).collect();
        let planned_owner = find_node(&previous.planned_owner);
        if planned_owner.is_none()
            || previous.iterate_caches().any(|host| find_node(&host).is_none())
        {
            self.reasons.push(ChangeReason::HostLost);
        }
        match planned_owner {
            Some(node) if self.load.is_movable => self.planned_owner = node,
            source => {
                self.set_planned_owner(self.owner, source.filter(|node| nodes[*node].accepts_roles))
            }
        }
    }

    pub fn can_move(&self, nodes: &[NodeModel]) -> bool {
        self.owner != self.planned_owner && nodes[self.planned_owner].accepts_roles
    }

    pub fn create_assignment(&self, nodes: &[NodeModel]) -> Assignment {
        let list_hosts = |indexes: &[usize]| {
            let mut hosts: Vec<_> = indexes.iter().map(|node| nodes[*node].host).collect();
            hosts.sort_unstable();
            hosts
        };
        Assignment {
            owner: nodes[self.owner].host,
            planned_owner: nodes[self.planned_owner].host,
            is_moving: self.can_move(nodes) && !self.is_return_deferred,
            has_queries: self.load.has_queries,
            standby: self.standby.map(|node| nodes[node].host),
            readers: list_hosts(&self.readers),
            cache_homes: list_hosts(&self.cache_homes),
        }
    }
}

/// Returns the tenants of `loads` with their roles in `previous`, sorted by name.
pub(super) fn create_tenant_models<'a>(
    previous: &Plan,
    loads: &'a [NodeLoad],
    cluster: &ClusterModel,
) -> Vec<TenantModel<'a>> {
    let nodes = &cluster.nodes;
    let indexes = nodes.iter().enumerate().map(|(index, node)| (node.host, index)).collect();
    let mut reports = Vec::new();
    let mut reader_cpu = BTreeMap::<_, f64>::new();
    for (index, load) in loads.iter().enumerate() {
        reports.extend(load.tenants.iter().map(|tenant| (tenant, index)));
        for (tenant, cores) in &load.reader_cores {
            *reader_cpu.entry(tenant).or_default() += f64::from(*cores) * nodes[index].core_share;
        }
    }
    reports.sort_by_key(|(load, _)| (&load.name, std::cmp::Reverse(load.epoch)));
    reports.dedup_by_key(|(load, _)| &load.name);

    let create_model = |(load, owner): (&'a TenantLoad, usize)| {
        let convert_cores = |cores: f32| f64::from(cores) * nodes[owner].core_share;
        let previous = previous.find_assignment(&load.name).cloned();
        let reader_count = previous.as_ref().map_or(0, |assignment| assignment.readers.len());
        let request_cores = f64::from(load.request_rate)
            * REQUEST_CPU_SECONDS
            * (1.0 + READER_REQUEST_FRACTION * reader_count as f64);
        let mut tenant = TenantModel {
            load,
            previous: previous.unwrap_or(Assignment::new(nodes[owner].host)),
            reasons: Vec::new(),
            owner,
            planned_owner: owner,
            is_return_deferred: false,
            standby: None,
            readers: Vec::new(),
            reader_count: 0,
            cache_homes: Vec::new(),
            write_cpu: convert_cores(load.write_cores) + request_cores / cluster.mean_core_count,
            query_cpu: convert_cores(load.query_cores) + reader_cpu.get(&load.name).unwrap_or(&0.0),
            nominal_cpu: 0.0,
            index_cache: load.index_bytes as f64 / cluster.mean_cache_bytes,
            payload_cache: load.payload_bytes as f64 / cluster.mean_cache_bytes,
        };
        tenant.restore_roles(&indexes, nodes);
        tenant
    };
    let mut tenants: Vec<_> = reports.into_iter().map(create_model).collect();
    add_nominal_cpu(&mut tenants, nodes.len());
    tenants
}

fn add_nominal_cpu(tenants: &mut [TenantModel], node_count: usize) {
    let used_cpu: f64 = tenants.iter().map(|tenant| tenant.write_cpu + tenant.query_cpu).sum();
    let missing_cpu = (MIN_MEAN_UTILIZATION * node_count as f64 - used_cpu).max(0.0);
    let get_weight = |tenant: &TenantModel| tenant.get_total_bytes() as f64 + NOMINAL_BYTES;
    let total_weight: f64 = tenants.iter().map(get_weight).sum();
    for tenant in tenants {
        let queried_cache =
            if tenant.load.has_queries { tenant.index_cache + tenant.payload_cache } else { 0.0 };
        let share =
            (missing_cpu * get_weight(tenant) / total_weight).min(MAX_NOMINAL_CPU + queried_cache);
        let reserved_count = if tenant.is_divided() { 1 + tenant.readers.len() } else { 0 };
        let reserved_fraction =
            DIVIDED_NOMINAL_FRACTION * reserved_count as f64 / node_count as f64;
        tenant.nominal_cpu = share.max(missing_cpu * reserved_fraction);
    }
}
