//! A tenant during planning: its roles, and what each of them demands of its node.

use std::collections::BTreeMap;

use twox_hash::XxHash3_64;

use super::{
    load::{Eligibility, NodeLoad, TenantLoad},
    model::{NodeModel, Resources},
};
use crate::{Assignment, NodeId, Plan};

/// A cluster with less CPU utilization is planned as if it had this much, with the difference
/// divided equally among its tenants. A new node then gets tenants although no other is busy, while
/// an imbalance of a light load, which harms nobody, moves nothing.
const MIN_MEAN_UTILIZATION: f64 = 0.4;

/// Bounds a tenant's part of that difference, so that a handful of idle tenants never moves.
const MAX_NOMINAL_CPU: f64 = 0.02;

/// Nodes are indexes into the list of [`NodeModel`]s.
pub(super) struct TenantModel<'a> {
    pub load: &'a TenantLoad,
    pub owner: usize,
    pub former_owner: Option<usize>,
    pub move_target: Option<usize>,
    pub standby: Option<usize>,
    pub readers: Vec<usize>,
    pub cache_homes: Vec<usize>,
    pub write_cpu: f64,
    /// On the owner and all readers together.
    pub query_cpu: f64,
    nominal_cpu: f64,
    pub index: Resources,
    pub payload: Resources,
}

impl TenantModel<'_> {
    /// Returns the sort key for changes. An order by size would give a new node only large or only
    /// small tenants.
    pub fn hash_name(&self) -> u64 {
        XxHash3_64::oneshot(self.load.name.as_str().as_bytes())
    }

    pub fn get_reader_demand(&self) -> Resources {
        Resources {
            cpu: self.query_cpu / (1 + self.readers.len()) as f64,
            ..self.get_query_cache()
        }
    }

    /// Returns what a node that executes queries has cached.
    pub fn get_query_cache(&self) -> Resources {
        if self.cache_homes.is_empty() { self.index + self.payload } else { self.index }
    }

    pub fn get_owner_demand(&self) -> Resources {
        self.get_reader_demand()
            + Resources { cpu: self.write_cpu + self.nominal_cpu, ..Resources::default() }
    }

    /// Returns the demand on `node` as a standby or a reader.
    pub fn get_replica_demand(&self, node: usize) -> Resources {
        match self.readers.contains(&node) {
            true => self.get_reader_demand(),
            false if self.standby == Some(node) => self.index,
            false => Resources::default(),
        }
    }

    /// Adds the demand of each role, times `factor`, to its node.
    pub fn charge_nodes(&self, nodes: &mut [NodeModel], factor: f64) {
        let mut charge_node =
            |node: usize, demand: Resources| nodes[node].used = nodes[node].used + demand * factor;
        charge_node(self.owner, self.get_owner_demand());
        let standby = self.standby.filter(|standby| !self.readers.contains(standby));
        for node in self.readers.iter().copied().chain(standby) {
            charge_node(node, self.get_replica_demand(node));
        }
        for node in &self.cache_homes {
            charge_node(*node, self.payload * (1.0 / self.cache_homes.len() as f64));
        }
    }

    /// Adopts the roles of `previous` whose nodes may keep them. If a standby or a reader has
    /// become the owner, its role goes to the previous owner, which has the index cached.
    fn restore_roles(&mut self, previous: &Assignment, indexes: &BTreeMap<NodeId, usize>) {
        let (find_node, owner) = (|id: &NodeId| indexes.get(id).copied(), self.owner);
        let find_replica = |id: &NodeId| match find_node(id)? {
            node if node == owner => find_node(&previous.owner),
            node => Some(node),
        };
        let has_same_owner = find_node(&previous.owner) == Some(owner);
        self.move_target =
            previous.move_target.as_ref().and_then(find_node).filter(|_| has_same_owner);
        self.standby = previous.standby.as_ref().and_then(find_replica);
        self.readers = previous.readers.iter().filter_map(find_replica).collect();
        self.cache_homes = previous.cache_homes.iter().filter_map(find_node).collect();
    }

    /// Returns `None` if the tenant has no queries and involves only its owner.
    pub fn create_assignment(&self, nodes: &[NodeModel]) -> Option<Assignment> {
        let list_ids = |indexes: &[usize]| {
            let mut ids: Vec<_> = indexes.iter().map(|node| nodes[*node].id).collect();
            ids.sort_unstable();
            ids
        };
        let owner = nodes[self.owner].id;
        let assignment = Assignment {
            has_queries: self.load.has_queries,
            move_target: self.move_target.map(|node| nodes[node].id),
            standby: self.standby.map(|node| nodes[node].id),
            readers: list_ids(&self.readers),
            cache_homes: list_ids(&self.cache_homes),
            ..Assignment::new(owner)
        };
        (assignment != Assignment::new(owner)).then_some(assignment)
    }
}

/// Returns the tenants of `loads` with their roles in `previous`, sorted by name.
pub(super) fn create_tenant_models<'a>(
    previous: &Plan,
    loads: &'a [NodeLoad],
    nodes: &[NodeModel],
    mean_cache_bytes: f64,
) -> Vec<TenantModel<'a>> {
    let indexes: BTreeMap<_, _> = (nodes.iter().enumerate())
        .filter(|(_, node)| node.eligibility != Eligibility::NoRoles)
        .map(|(index, node)| (node.id, index))
        .collect();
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
        let [index, payload] =
            [load.index_bytes, load.payload_bytes].map(|bytes| bytes as f64 / mean_cache_bytes);
        let mut tenant = TenantModel {
            load,
            owner,
            former_owner: load.former_owner.and_then(|id| indexes.get(&id).copied()),
            move_target: None,
            standby: None,
            readers: Vec::new(),
            cache_homes: Vec::new(),
            write_cpu: convert_cores(load.write_cores),
            query_cpu: convert_cores(load.query_cores) + reader_cpu.get(&load.name).unwrap_or(&0.0),
            nominal_cpu: 0.0,
            index: Resources { cpu: 0.0, cache: index, index },
            payload: Resources { cache: payload, ..Resources::default() },
        };
        if let Some(assignment) = previous.find_assignment(&load.name) {
            tenant.restore_roles(assignment, &indexes);
        }
        tenant
    };
    let mut tenants: Vec<_> = reports.into_iter().map(create_model).collect();
    let used_cpu: f64 = tenants.iter().map(|tenant| tenant.write_cpu + tenant.query_cpu).sum();
    let missing_cpu = MIN_MEAN_UTILIZATION * nodes.len() as f64 - used_cpu;
    let nominal_cpu = (missing_cpu / tenants.len() as f64).clamp(0.0, MAX_NOMINAL_CPU);
    tenants.iter_mut().for_each(|tenant| tenant.nominal_cpu = nominal_cpu);
    tenants
}
