//! A tenant during planning: its roles, and what each of them demands of its node.

use std::collections::BTreeMap;

use twox_hash::XxHash3_64;

use super::{
    ChangeReason,
    history::History,
    load::{CacheState, NodeLoad, REQUEST_CPU_SECONDS, TenantLoad},
    model::{ClusterModel, NodeModel, Resources},
    shards::ShardModel,
};
use crate::{Assignment, HostId, Plan};

/// The former roles of a tenant are kept for this many rounds of 2 s. After that time, much of what
/// their hosts have cached has been merged away.
const FORMER_ROLES_ROUND_COUNT: u32 = 15 * 60 / 2;

/// Each reader adds this fraction of [`REQUEST_CPU_SECONDS`], since the owner sends it every record.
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

/// The CPU time of a tenant, as fractions of the mean node.
#[derive(Clone, Copy)]
pub(super) struct CpuDemand {
    pub write: f64,
    /// The sum over the owner and all readers.
    pub query: f64,
}

impl CpuDemand {
    /// Returns the parts of the owner and of each of `reader_count` readers. The owner executes
    /// queries only as far as its writes leave it less busy than they are.
    fn divide_among_nodes(self, reader_count: usize) -> [f64; 2] {
        let total_cpu = self.write + self.query;
        let owner_cpu = self.write.max(total_cpu / (1 + reader_count) as f64);
        [owner_cpu, (total_cpu - owner_cpu) / reader_count.max(1) as f64]
    }
}

/// An object whose cache home the planner chooses.
pub(super) struct LargeObject<'a> {
    pub key: &'a str,
    pub cache: f64,
    pub home: usize,
}

/// Nodes are indexes into [`ClusterModel::nodes`].
pub(super) struct TenantModel<'a> {
    pub load: &'a TenantLoad,
    /// Its previous roles, without the former owner.
    pub previous: Assignment,
    /// The host that had cached it as its owner before the present one.
    previous_owner: Option<HostId>,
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
    pub large_objects: Vec<LargeObject<'a>>,
    /// Whether it should have shards, which takes two nodes.
    pub is_sharded: bool,
    pub shards: Vec<ShardModel<'a>>,
    /// See [`Assignment::uncached_rank`].
    pub uncached_rank: Option<i8>,
    /// The average over seconds.
    pub recent_cpu: CpuDemand,
    /// The average over minutes. Its queries include the nominal load of a quiet cluster.
    pub mean_cpu: CpuDemand,
    /// It excludes the runs in shards.
    pub index_cache: f64,
    pub payload_cache: f64,
}

impl<'a> TenantModel<'a> {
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

    /// Returns the demands of the owner and of each of `reader_count` readers.
    pub fn divide_demand(&self, reader_count: usize) -> [Resources; 2] {
        let [cpu, recent_cpu] =
            [self.mean_cpu, self.recent_cpu].map(|cpu| cpu.divide_among_nodes(reader_count));
        let cache = self.index_cache + if self.is_divided() { 0.0 } else { self.payload_cache };
        [0, 1].map(|index| Resources { cpu: cpu[index], recent_cpu: recent_cpu[index], cache })
    }

    pub fn get_owner_demand(&self) -> Resources {
        self.divide_demand(self.readers.len())[0]
    }

    /// Returns the demand on `node` as a reader. A standby that is none uses only the cache space
    /// that is left over.
    pub fn get_reader_demand(&self, node: usize) -> Resources {
        match self.readers.contains(&node) {
            true => self.divide_demand(self.readers.len())[1],
            false => Resources::default(),
        }
    }

    /// Returns the part of its payload that is divided by hash, and so in equal shares.
    pub fn get_hashed_cache(&self) -> f64 {
        self.payload_cache - self.large_objects.iter().map(|object| object.cache).sum::<f64>()
    }

    /// Adds the demand of each role, times `factor`, to its node.
    pub fn charge_nodes(&self, nodes: &mut [NodeModel], factor: f64) {
        let mut charge_node = |node: usize, demand: Resources| {
            nodes[node].used = nodes[node].used + demand * factor;
            if !self.readers.is_empty() || self.is_divided() || self.is_sharded {
                nodes[node].fixed = nodes[node].fixed + demand * factor;
            }
        };
        charge_node(self.planned_owner, self.get_owner_demand());
        self.readers.iter().for_each(|node| charge_node(*node, self.get_reader_demand(*node)));
        let share = Resources::from_cache(self.get_hashed_cache() / self.cache_homes.len() as f64);
        self.cache_homes.iter().for_each(|node| charge_node(*node, share));
        for object in &self.large_objects {
            charge_node(object.home, Resources::from_cache(object.cache));
        }
        for shard in &self.shards {
            let demand = Resources::from_cache(shard.get_cache());
            shard.holders.iter().for_each(|node| charge_node(*node, demand));
        }
        if let Some(standby) = self.standby.filter(|node| !self.readers.contains(node)) {
            nodes[standby].standby_cache += self.index_cache * factor;
        }
    }

    /// Adds the CPU that its present owner uses while the planned one cannot take it.
    pub fn charge_successor(&self, nodes: &mut [NodeModel]) {
        if self.owner != self.planned_owner && !nodes[self.planned_owner].accepts_roles {
            // The queries are divided among fewer nodes, since this one may have been a reader.
            let is_reader = |node: &&usize| **node != self.owner && nodes[**node].accepts_roles;
            let reader_count = self.readers.iter().filter(is_reader).count();
            let demand = self.divide_demand(reader_count)[0] - self.get_reader_demand(self.owner);
            nodes[self.owner].is_successor = true;
            let used = &mut nodes[self.owner].used;
            used.cpu += demand.cpu.max(0.0);
            used.recent_cpu += demand.recent_cpu.max(0.0);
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

    /// Makes the former roles the previous ones if all of their hosts have returned, and forgets
    /// them after [`FORMER_ROLES_ROUND_COUNT`] rounds.
    fn resume_former_roles(&mut self, is_present: impl Fn(HostId) -> bool, history: &mut History) {
        let Some(former) = self.previous.former_roles.take() else { return };
        let round = history.round;
        if former.iterate_hosts().all(is_present) {
            // The runs that were assigned meanwhile are cached on the holders that remained.
            let mut shards = std::mem::take(&mut self.previous.shards);
            for (shard, former_shard) in shards.iter_mut().zip(&former.shards) {
                if former_shard.holders.contains(&shard.holders[0]) {
                    let first = shard.holders[0];
                    shard.holders.clone_from(&former_shard.holders);
                    shard.holders.sort_by_key(|host| *host != first);
                }
            }
            let uncached_rank = self.previous.uncached_rank;
            self.previous = Assignment { is_moving: false, shards, uncached_rank, ..*former };
            self.reasons.push(ChangeReason::HostReturned);
        } else if history.get_tenant(&self.load.name).host_loss.count_round(round)
            <= FORMER_ROLES_ROUND_COUNT
        {
            self.previous.former_roles = Some(former);
        }
    }

    /// Adopts the roles of `self.previous` whose hosts are in `indexes`.
    fn restore_roles(&mut self, indexes: &BTreeMap<HostId, usize>, cluster: &ClusterModel) {
        let (nodes, cache_bytes) = (&cluster.nodes, cluster.mean_cache_bytes);
        let (previous, find_node) = (&self.previous, |host: &HostId| indexes.get(host).copied());
        self.standby = previous.standby.as_ref().and_then(find_node);
        self.readers = previous.readers.iter().filter_map(find_node).collect();
        self.cache_homes = previous.cache_homes.iter().filter_map(find_node).collect();
        let load = self.load;
        let restore_shard =
            |shard| ShardModel::restore(shard, indexes, &load.sharded_runs, cache_bytes);
        self.shards = previous.shards.iter().map(restore_shard).collect();
        let create_object = |(key, byte_count): (&'a String, &u64)| {
            let home = previous.choose_cache_home(key, |host| indexes.contains_key(&host))?;
            let cache = self.payload_cache * *byte_count as f64 / load.payload_bytes as f64;
            Some(LargeObject { key, cache, home: indexes[&home] })
        };
        self.large_objects = load.large_objects.iter().filter_map(create_object).collect();
        let planned_owner = find_node(&previous.planned_owner);
        if previous.iterate_hosts().any(|host| find_node(&host).is_none()) {
            self.reasons.push(ChangeReason::HostLost);
            if previous.former_roles.is_none() {
                self.previous.former_roles = Some(Box::new(previous.clone()));
            }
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

    /// Returns the host that has cached what the present or the next owner lacks. A move names its source
    /// from the start, so that the target needs no further plan. A failed host is named in case it returns.
    fn find_former_owner(&self, nodes: &[NodeModel]) -> Option<HostId> {
        let owner = nodes[self.owner].host;
        let previous_owner = self.previous_owner.filter(|host| *host != owner);
        match self.load.cache_state {
            CacheState::Warm => (self.can_move(nodes) && self.load.has_queries).then_some(owner),
            CacheState::Warming => previous_owner,
            // This owner will never be warm, so only a host that gets the tenant back keeps it.
            CacheState::Uncached => {
                previous_owner.filter(|host| *host == nodes[self.planned_owner].host)
            }
        }
    }

    pub fn create_assignment(&self, nodes: &[NodeModel]) -> Assignment {
        let list_hosts = |indexes: &[usize]| {
            let mut hosts: Vec<_> = indexes.iter().map(|node| nodes[*node].host).collect();
            hosts.sort_unstable();
            hosts
        };
        let mut readers = list_hosts(&self.readers);
        let former_owner = self.find_former_owner(nodes).filter(|host| !readers.contains(host));
        readers.extend(former_owner);
        Assignment {
            owner: nodes[self.owner].host,
            planned_owner: nodes[self.planned_owner].host,
            is_moving: self.can_move(nodes) && !self.is_return_deferred,
            has_queries: self.load.has_queries,
            standby: self.standby.map(|node| nodes[node].host),
            readers,
            cache_homes: list_hosts(&self.cache_homes),
            object_homes: (self.large_objects.iter())
                .map(|object| (object.key.to_owned(), nodes[object.home].host))
                .collect(),
            shards: self.shards.iter().map(|shard| shard.create_assignment(nodes)).collect(),
            former_roles: self.previous.former_roles.clone(),
            uncached_rank: self.uncached_rank,
            former_owner,
        }
    }
}

/// Returns the tenants of `loads` with their roles in `previous`, sorted by name.
pub(super) fn create_tenant_models<'a>(
    previous: &Plan,
    loads: &'a [NodeLoad],
    cluster: &ClusterModel,
    history: &mut History,
) -> Vec<TenantModel<'a>> {
    let nodes = &cluster.nodes;
    let indexes: BTreeMap<_, _> =
        nodes.iter().enumerate().map(|(index, node)| (node.host, index)).collect();
    let mut reports = Vec::new();
    let mut reader_work = BTreeMap::<_, f64>::new();
    for (index, load) in loads.iter().enumerate() {
        reports.extend(load.tenants.iter().map(|tenant| (tenant, index)));
        for (tenant, cores) in &load.reader_cores {
            *reader_work.entry(tenant).or_default() += f64::from(*cores) * load.core_speed;
        }
    }
    reports.sort_by_key(|(load, _)| (&load.name, std::cmp::Reverse(load.epoch)));
    reports.dedup_by_key(|(load, _)| &load.name);

    let create_model = |(load, owner): (&'a TenantLoad, usize)| {
        let previous = previous.find_assignment(&load.name).cloned();
        let mut previous = previous.unwrap_or(Assignment::new(nodes[owner].host));
        // After a takeover or a drain, the planned owner is still the host that the tenant came from.
        let previous_owner = (previous.take_former_owner())
            .or(load.is_recently_opened.then_some(previous.planned_owner));
        // A host that has restarted on an empty disk would only double the downloads.
        let previous_owner = previous_owner.filter(|host| {
            let host_load = indexes.get(host).and_then(|node| loads.get(*node));
            host_load.is_none_or(|host_load| !host_load.cold_tenants.contains(&load.name))
        });
        let reader_count = previous.readers.len();
        let request_cores = f64::from(load.request_rate)
            * REQUEST_CPU_SECONDS
            * (1.0 + READER_REQUEST_FRACTION * reader_count as f64);
        let core_speed = loads[owner].core_speed;
        let recent_work = [
            (f64::from(load.write_cores) + request_cores) * core_speed,
            f64::from(load.query_cores) * core_speed + reader_work.get(&load.name).unwrap_or(&0.0),
        ];
        let recent_cpu = recent_work.map(|work| work / cluster.mean_capacity);
        // A tenant that has just moved takes more CPU time until its memory cache is warm.
        let mean_cpu =
            history.get_tenant(&load.name).average_cpu(recent_cpu, !load.is_recently_opened);
        let [recent_cpu, mean_cpu] =
            [recent_cpu, mean_cpu].map(|[write, query]| CpuDemand { write, query });
        let is_sharded = !load.sharded_runs.is_empty() && nodes.len() > 1;
        let sharded_bytes = if is_sharded { load.sharded_runs.values().sum() } else { 0 };
        let mut tenant = TenantModel {
            load,
            previous,
            previous_owner,
            reasons: Vec::new(),
            owner,
            planned_owner: owner,
            is_return_deferred: false,
            standby: None,
            readers: Vec::new(),
            reader_count: 0,
            cache_homes: Vec::new(),
            large_objects: Vec::new(),
            is_sharded,
            shards: Vec::new(),
            uncached_rank: None,
            recent_cpu,
            mean_cpu,
            index_cache: load.index_bytes.saturating_sub(sharded_bytes) as f64
                / cluster.mean_cache_bytes,
            payload_cache: load.payload_bytes as f64 / cluster.mean_cache_bytes,
        };
        let is_present = |host| indexes.get(&host).is_some_and(|node| nodes[*node].accepts_roles);
        tenant.resume_former_roles(is_present, history);
        tenant.restore_roles(&indexes, cluster);
        tenant
    };
    reports.into_iter().map(create_model).collect()
}

/// Raises the mean CPU time of `tenants` to [`MIN_MEAN_UTILIZATION`]. Returns whether it was lower.
pub(super) fn add_nominal_cpu(tenants: &mut [TenantModel], node_count: usize) -> bool {
    let used_cpu: f64 =
        tenants.iter().map(|tenant| tenant.mean_cpu.write + tenant.mean_cpu.query).sum();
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
        tenant.mean_cpu.query += share.max(missing_cpu * reserved_fraction);
    }
    missing_cpu > 0.0
}
