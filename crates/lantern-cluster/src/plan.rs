//! The roles that nodes have for each tenant, and the updates that bring them to every node.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    hash::{BuildHasher, BuildHasherDefault},
    sync::OnceLock,
};

use lantern_api::TenantName;
use lantern_encoding::Encoding;
use serde::{Deserialize, Serialize};
use twox_hash::{XxHash3_64, XxHash64};

use crate::{
    Peer,
    legacy::{decode_plan_v1, encode_plan_v1},
};

/// The key of the stored plan. It is a hint: a missing, outdated or damaged one costs only downloads.
pub const PLAN_KEY: &str = "cluster/plan";

/// The magic and the format version.
const PLAN_PREFIX: &[u8] = b"LNPL\x02";

/// The hash of a node's address. Roles belong to it, because a disk cache outlives its process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HostId(pub u64);

impl From<&Peer> for HostId {
    fn from(peer: &Peer) -> Self {
        Self(XxHash3_64::oneshot(peer.address.as_bytes()))
    }
}

/// Runs of a large tenant that other nodes search for its owner.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShardAssignment {
    /// One or two hosts that cache the index of the runs. The first has had the role for longer.
    pub holders: Vec<HostId>,
    /// The key of a run is that of its first object. It stands for all objects of the run that no
    /// shard lists by their own keys.
    pub run_keys: BTreeSet<String>,
}

/// Returns the key of the run or row file that the object `key` belongs to.
pub fn parse_run_key(key: &str) -> &str {
    let suffix = key.rsplit_once('.').filter(|(_, index)| index.parse::<u32>().is_ok());
    suffix.map_or(key, |(run_key, _)| run_key)
}

/// The hosts that serve or cache one tenant.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Assignment {
    /// The host that last reported the tenant as open. Only the manifest decides who owns it.
    pub owner: HostId,
    /// The host that should own it. It differs from `owner` before a move, and after a failure.
    pub planned_owner: HostId,
    /// Whether `owner` should hand the tenant to `planned_owner` now.
    pub is_moving: bool,
    /// Whether `owner` reported it as worth caching.
    pub has_queries: bool,
    /// Caches the index, and takes over if the owner fails.
    pub standby: Option<HostId>,
    /// Cache the index, and execute queries. The standby is one of them.
    pub readers: Vec<HostId>,
    /// Cache shares of the payload. If there are none, the owner caches it.
    pub cache_homes: Vec<HostId>,
    /// The homes of its large objects, by key. Hashing would divide those few objects unevenly.
    #[serde(default, with = "lantern_api::tagged_only")]
    pub object_homes: BTreeMap<String, HostId>,
    /// The owner and the standby cache only the index of the runs that are in none of these.
    #[serde(default, with = "lantern_api::tagged_only")]
    pub shards: Vec<ShardAssignment>,
    /// The assignment before one of its hosts was lost. It applies again if that host returns, since
    /// its disk may still have what those roles need.
    #[serde(default, with = "lantern_api::tagged_only")]
    pub former_roles: Option<Box<Assignment>>,
}

impl Assignment {
    /// Iterates over the standby, the readers, the cache homes and the holders of shards.
    pub fn iterate_caches(&self) -> impl Iterator<Item = HostId> {
        let hosts = self.standby.iter().chain(&self.readers).chain(&self.cache_homes).copied();
        hosts.chain(self.iterate_holders())
    }

    /// Iterates over the holders of each shard.
    pub fn iterate_holders(&self) -> impl Iterator<Item = HostId> {
        self.shards.iter().flat_map(|shard| &shard.holders).copied()
    }

    /// Returns the hosts that cache the index in the object `key`, or `None` if it is in no shard.
    /// Those of a run's first object search the run.
    pub fn find_holders(&self, key: &str) -> Option<&[HostId]> {
        let find_shard = |key| self.shards.iter().find(|shard| shard.run_keys.contains(key));
        Some(&find_shard(key).or_else(|| find_shard(parse_run_key(key)))?.holders)
    }

    /// Iterates over [`Self::iterate_caches`] and the planned owner.
    pub fn iterate_hosts(&self) -> impl Iterator<Item = HostId> {
        self.iterate_caches().chain([self.planned_owner])
    }

    /// Returns whether `host` is one of [`Self::iterate_caches`], or is about to get the tenant.
    pub fn has_cache_on(&self, host: HostId) -> bool {
        self.iterate_caches().any(|other| other == host)
            || (self.planned_owner == host && self.owner != host)
    }

    /// Returns the home of the object with `key`: the one in `object_homes`, or else one of the
    /// eligible ones by rendezvous hashing.
    pub fn choose_cache_home(
        &self,
        key: &str,
        is_eligible: impl Fn(HostId) -> bool,
    ) -> Option<HostId> {
        let homes = self.cache_homes.iter().copied().filter(|host| is_eligible(*host));
        (self.object_homes.get(key).copied().filter(|host| is_eligible(*host))).or_else(|| {
            homes.max_by_key(|host| XxHash3_64::oneshot_with_seed(host.0, key.as_bytes()))
        })
    }

    /// Creates the assignment of a tenant that involves only `owner`.
    pub(crate) fn new(owner: HostId) -> Self {
        Self {
            owner,
            planned_owner: owner,
            is_moving: false,
            has_queries: false,
            standby: None,
            readers: Vec::new(),
            cache_homes: Vec::new(),
            object_homes: BTreeMap::new(),
            shards: Vec::new(),
            former_roles: None,
        }
    }
}

/// The result of a [`Planner`](crate::Planner). It omits the tenants that have no
/// queries and involve only their owner.
#[derive(Clone, Debug, Default)]
pub struct Plan {
    assignments: BTreeMap<TenantName, Assignment>,
    /// Identifies the content, and is 0 for the empty plan. Another build may compute another value
    /// for the same content, which costs one complete [`PlanUpdate`].
    checksum: u64,
    /// The tenants for which each host has a cache. It is built on first use.
    tenants_by_host: OnceLock<BTreeMap<HostId, Vec<TenantName>>>,
}

impl PartialEq for Plan {
    fn eq(&self, other: &Self) -> bool {
        (self.checksum, &self.assignments) == (other.checksum, &other.assignments)
    }
}

impl Eq for Plan {}

/// The difference between two plans.
#[derive(Debug, Serialize, Deserialize)]
pub struct PlanUpdate {
    base_checksum: u64,
    checksum: u64,
    /// `None` removes an assignment.
    changes: Vec<(TenantName, Option<Assignment>)>,
}

#[derive(Serialize, Deserialize)]
struct StoredPlan<'a> {
    nonce: u64,
    assignments: Cow<'a, BTreeMap<TenantName, Assignment>>,
}

impl Plan {
    pub(crate) fn new(assignments: BTreeMap<TenantName, Assignment>) -> Self {
        let hash = BuildHasherDefault::<XxHash64>::default().hash_one(&assignments);
        let checksum = if assignments.is_empty() { 0 } else { hash };
        Self { assignments, checksum, tenants_by_host: OnceLock::new() }
    }

    /// Returns the stored form for `write_version`, which `nonce` makes unique.
    pub fn encode(&self, nonce: u64, write_version: u8) -> Vec<u8> {
        if Encoding::from_write_version(write_version) == Encoding::Positional {
            return encode_plan_v1(&self.assignments, nonce);
        }
        let stored = StoredPlan { nonce, assignments: Cow::Borrowed(&self.assignments) };
        let mut bytes = Encoding::Tagged.encode_value(PLAN_PREFIX, &stored, &[]);
        bytes.extend(crc_fast::crc32_iscsi(&bytes).to_le_bytes());
        bytes
    }

    /// Returns `None` if `bytes` are damaged or have a newer format version.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (content, checksum) = bytes.split_last_chunk()?;
        match content.strip_prefix(PLAN_PREFIX) {
            Some(fields) if *checksum == crc_fast::crc32_iscsi(content).to_le_bytes() => {
                let stored: StoredPlan = Encoding::Tagged.decode_value(fields).ok()?;
                Some(Self::new(stored.assignments.into_owned()))
            }
            _ => decode_plan_v1(bytes).map(Self::new),
        }
    }

    pub fn get_checksum(&self) -> u64 {
        self.checksum
    }

    pub fn find_assignment(&self, tenant: &TenantName) -> Option<&Assignment> {
        self.assignments.get(tenant)
    }

    pub fn get_shards(&self, tenant: &TenantName) -> &[ShardAssignment] {
        self.find_assignment(tenant).map_or(&[], |assignment| &assignment.shards)
    }

    /// Returns whether `host` is among the result of [`Assignment::find_holders`] for `key`.
    pub fn is_holder(&self, tenant: &TenantName, key: &str, host: HostId) -> bool {
        let holders = self.find_assignment(tenant).and_then(|roles| roles.find_holders(key));
        holders.is_some_and(|holders| holders.contains(&host))
    }

    pub fn iterate_assignments(&self) -> impl Iterator<Item = (&TenantName, &Assignment)> {
        self.assignments.iter()
    }

    /// Iterates over the assignments that [have a cache on](Assignment::has_cache_on) `host`. While the
    /// plan is unchanged, that takes no time for the tenants of other hosts.
    pub fn iterate_host_assignments(
        &self,
        host: HostId,
    ) -> impl Iterator<Item = (&TenantName, &Assignment)> {
        let tenants_by_host = self.tenants_by_host.get_or_init(|| {
            let mut lists = BTreeMap::<_, Vec<_>>::new();
            for (tenant, assignment) in &self.assignments {
                for host in assignment.iterate_hosts().filter(|host| assignment.has_cache_on(*host))
                {
                    let tenants = lists.entry(host).or_default();
                    if tenants.last() != Some(tenant) {
                        tenants.push(tenant.clone());
                    }
                }
            }
            lists
        });
        tenants_by_host
            .get(&host)
            .into_iter()
            .flatten()
            .map(|tenant| (tenant, &self.assignments[tenant]))
    }

    /// Returns the update that turns `base` into this plan. That of an empty `base` applies to any plan.
    pub fn create_update(&self, base: &Self) -> PlanUpdate {
        let removals = (base.assignments.keys())
            .filter(|tenant| !self.assignments.contains_key(tenant))
            .map(|tenant| (tenant.clone(), None));
        let insertions = (self.assignments.iter())
            .filter(|(tenant, assignment)| base.find_assignment(tenant) != Some(assignment))
            .map(|(tenant, assignment)| (tenant.clone(), Some(assignment.clone())));
        let changes = removals.chain(insertions).collect();
        PlanUpdate { base_checksum: base.checksum, checksum: self.checksum, changes }
    }

    /// Returns the updated plan, or `None` if `update` has another base.
    pub fn apply_update(&self, update: PlanUpdate) -> Option<Self> {
        let mut assignments = match update.base_checksum {
            0 => BTreeMap::new(),
            checksum if checksum == self.checksum => self.assignments.clone(),
            _ => return None,
        };
        for (tenant, assignment) in update.changes {
            match assignment {
                Some(assignment) => assignments.insert(tenant, assignment),
                None => assignments.remove(&tenant),
            };
        }
        Some(Self { assignments, checksum: update.checksum, tenants_by_host: OnceLock::new() })
    }
}
