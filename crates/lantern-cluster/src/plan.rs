//! The roles that nodes have for each tenant, and the updates that bring them to every node.
//!
//! Views share a plan, so it is immutable. Its maps are persistent: an updated plan shares all
//! unchanged entries with its base, and so an update takes time in proportion to its changes.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    hash::{BuildHasher, BuildHasherDefault},
    sync::Arc,
};

use lantern_api::TenantName;
use lantern_encoding::Encoding;
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};
use twox_hash::{XxHash3_64, XxHash64};

use crate::{Peer, legacy::decode_plan_v1};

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
    /// Is set if it has cache homes or shards, and the caches have no space for all of it. It is the
    /// binary logarithm of its queries a second for each byte, by which all of its hosts rank it.
    #[serde(default, with = "lantern_api::tagged_only")]
    pub uncached_rank: Option<i8>,
    /// The host that the tenant is leaving or has left, until its new owner is warm. It is one of
    /// `readers` for that reason alone.
    #[serde(default, with = "lantern_api::tagged_only")]
    pub former_owner: Option<HostId>,
}

impl Assignment {
    /// Returns whether the tenant has cache homes or shards, so that no single node caches all of it.
    pub fn is_distributed(&self) -> bool {
        !self.cache_homes.is_empty() || !self.shards.is_empty()
    }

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

    /// Removes the former owner from the readers, and returns it.
    pub(crate) fn take_former_owner(&mut self) -> Option<HostId> {
        self.readers.retain(|host| Some(*host) != self.former_owner);
        self.former_owner.take()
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
            uncached_rank: None,
            former_owner: None,
        }
    }
}

type AssignmentMap = RedBlackTreeMapSync<TenantName, Arc<Assignment>>;

/// The result of a [`Planner`](crate::Planner). It omits the tenants that have no
/// queries and involve only their owner.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    /// Identifies the content, and is 0 for the empty plan. It is the sum of the entries' hashes.
    /// Another build may compute another value for the same content, which costs one complete
    /// [`PlanUpdate`].
    checksum: u64,
    assignments: AssignmentMap,
    /// The assignments that have a cache on each host. No map is empty.
    host_assignments: BTreeMap<HostId, AssignmentMap>,
    /// The assignments with `is_moving`.
    moves: AssignmentMap,
}

/// The difference between two plans.
#[derive(Debug, Serialize, Deserialize)]
pub struct PlanUpdate {
    base_checksum: u64,
    checksum: u64,
    /// `None` removes an assignment.
    changes: Vec<(TenantName, Option<Assignment>)>,
}

#[derive(Serialize, Deserialize)]
struct StoredPlan {
    nonce: u64,
    assignments: BTreeMap<TenantName, Assignment>,
}

fn hash_entry(tenant: &TenantName, assignment: &Assignment) -> u64 {
    BuildHasherDefault::<XxHash64>::default().hash_one((tenant, assignment))
}

fn iterate_map(map: &AssignmentMap) -> impl Iterator<Item = (&TenantName, &Assignment)> {
    map.iter().map(|(tenant, assignment)| (tenant, &**assignment))
}

impl Plan {
    pub(crate) fn new(assignments: BTreeMap<TenantName, Assignment>) -> Self {
        Self::default().with_assignments(assignments)
    }

    /// Returns the plan that has exactly `assignments`. It shares the unchanged ones with this plan.
    pub(crate) fn with_assignments(&self, assignments: BTreeMap<TenantName, Assignment>) -> Self {
        let mut plan = self.clone();
        for tenant in self.assignments.keys().filter(|tenant| !assignments.contains_key(tenant)) {
            plan.replace_assignment(tenant, None);
        }
        for (tenant, assignment) in assignments {
            if self.find_assignment(&tenant) != Some(&assignment) {
                plan.replace_assignment(&tenant, Some(assignment));
            }
        }
        if plan.assignments.is_empty() { Self::default() } else { plan }
    }

    fn replace_assignment(&mut self, tenant: &TenantName, assignment: Option<Assignment>) {
        if let Some(previous) = self.assignments.get(tenant).cloned() {
            self.checksum = self.checksum.wrapping_sub(hash_entry(tenant, &previous));
            self.assignments.remove_mut(tenant);
            self.moves.remove_mut(tenant);
            for host in previous.iterate_hosts() {
                if let Entry::Occupied(mut entry) = self.host_assignments.entry(host)
                    && entry.get_mut().remove_mut(tenant)
                    && entry.get().is_empty()
                {
                    entry.remove();
                }
            }
        }
        let Some(assignment) = assignment.map(Arc::new) else { return };
        self.checksum = self.checksum.wrapping_add(hash_entry(tenant, &assignment));
        let insert_into =
            |map: &mut AssignmentMap| map.insert_mut(tenant.clone(), assignment.clone());
        insert_into(&mut self.assignments);
        if assignment.is_moving {
            insert_into(&mut self.moves);
        }
        for host in assignment.iterate_hosts().filter(|host| assignment.has_cache_on(*host)) {
            insert_into(self.host_assignments.entry(host).or_default());
        }
    }

    /// Returns the stored form, which `nonce` makes unique.
    pub fn encode(&self, nonce: u64) -> Vec<u8> {
        let assignments = (self.iterate_assignments())
            .map(|(tenant, assignment)| (tenant.clone(), assignment.clone()))
            .collect();
        let stored = StoredPlan { nonce, assignments };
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
                Some(Self::new(stored.assignments))
            }
            _ => decode_plan_v1(bytes).map(Self::new),
        }
    }

    pub fn get_checksum(&self) -> u64 {
        self.checksum
    }

    pub fn find_assignment(&self, tenant: &TenantName) -> Option<&Assignment> {
        self.assignments.get(tenant).map(Arc::as_ref)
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
        iterate_map(&self.assignments)
    }

    /// Iterates over the assignments with `is_moving`, and takes no time for the others.
    pub fn iterate_moves(&self) -> impl Iterator<Item = (&TenantName, &Assignment)> {
        iterate_map(&self.moves)
    }

    /// Iterates over the assignments that [have a cache on](Assignment::has_cache_on) `host`, and takes
    /// no time for the others.
    pub fn iterate_host_assignments(
        &self,
        host: HostId,
    ) -> impl Iterator<Item = (&TenantName, &Assignment)> {
        self.host_assignments.get(&host).into_iter().flat_map(iterate_map)
    }

    /// Iterates over the hosts that have a cache for any tenant.
    pub fn iterate_cache_hosts(&self) -> impl Iterator<Item = HostId> {
        self.host_assignments.keys().copied()
    }

    /// Returns the update that turns `base` into this plan. That of an empty `base` applies to any plan.
    pub fn create_update(&self, base: &Self) -> PlanUpdate {
        let removals = (base.assignments.keys())
            .filter(|tenant| !self.assignments.contains_key(tenant))
            .map(|tenant| (tenant.clone(), None));
        let insertions = (self.iterate_assignments())
            .filter(|(tenant, assignment)| base.find_assignment(tenant) != Some(assignment))
            .map(|(tenant, assignment)| (tenant.clone(), Some(assignment.clone())));
        let changes = removals.chain(insertions).collect();
        PlanUpdate { base_checksum: base.checksum, checksum: self.checksum, changes }
    }

    /// Returns the updated plan, or `None` if `update` has another base.
    pub fn apply_update(&self, update: PlanUpdate) -> Option<Self> {
        let mut plan = match update.base_checksum {
            0 => Self::default(),
            checksum if checksum == self.checksum => self.clone(),
            _ => return None,
        };
        for (tenant, assignment) in update.changes {
            plan.replace_assignment(&tenant, assignment);
        }
        Some(Self { checksum: update.checksum, ..plan })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn generate_assignments() -> impl Strategy<Value = BTreeMap<TenantName, Assignment>> {
        let generate_host = || (0..4u64).prop_map(HostId);
        let roles = (
            [generate_host(), generate_host()],
            any::<bool>(),
            prop::option::of(generate_host()),
            prop::collection::vec(generate_host(), 0..2),
        );
        let assignment = roles.prop_map(|([owner, planned_owner], is_moving, standby, readers)| {
            Assignment { planned_owner, is_moving, standby, readers, ..Assignment::new(owner) }
        });
        prop::collection::btree_map(
            "[a-f]".prop_map(|name| name.parse().unwrap()),
            assignment,
            0..6,
        )
    }

    proptest! {
        #[test]
        fn updated_plan_has_the_indexes_of_a_new_one(
            versions in prop::collection::vec(generate_assignments(), 1..6),
        ) {
            let (mut sent, mut received) = (Plan::default(), Plan::default());
            for assignments in versions {
                let next = sent.with_assignments(assignments.clone());
                received = received.apply_update(next.create_update(&sent)).unwrap();
                sent = next;
                prop_assert_eq!(&sent, &Plan::new(assignments.clone()));
                prop_assert_eq!(&received, &sent);
                let moves = assignments.iter().filter(|(_, roles)| roles.is_moving);
                prop_assert!(received.iterate_moves().eq(moves));
                for host in (0..4).map(HostId) {
                    let expected = assignments.iter().filter(|(_, roles)| roles.has_cache_on(host));
                    prop_assert!(received.iterate_host_assignments(host).eq(expected));
                }
            }
        }
    }

    #[test]
    fn update_copies_no_unchanged_assignment() {
        let names = Vec::from_iter((0..100).map(|index| format!("t{index}").parse().unwrap()));
        let create_entry = |name: &TenantName| (name.clone(), Assignment::new(HostId(0)));
        let base = Plan::new(names.iter().map(create_entry).collect());
        let next = Plan::new(names[1..].iter().map(create_entry).collect());
        let updated = base.apply_update(next.create_update(&base)).unwrap();
        assert_eq!(updated, next);
        for name in &names[1..] {
            assert!(Arc::ptr_eq(&updated.assignments[name], &base.assignments[name]));
        }
    }
}
