//! Decodes the positional formats of the member list and the plan, which write versions 1 to 4 stored.

use std::collections::BTreeMap;

use lantern_api::TenantName;
use lantern_encoding::{Encoding, MalformedValue};
use twox_hash::XxHash3_64;

use crate::{
    Assignment, VersionRange,
    member_list::{Member, MemberList},
};

/// The magic and the format version of a plan of release 0.3.
const PLAN_V1_PREFIX: &[u8] = b"LNPL\x01";

/// Decodes the fields of format version 1, which stands for write version 1 and records no versions.
pub(crate) fn decode_member_list_v1(fields: &[u8]) -> Result<MemberList, MalformedValue> {
    let (version, nonce, members, orphaned_streams, evicted_nodes): (_, _, Vec<_>, _, _) =
        Encoding::Positional.decode_value(fields)?;
    let versions = VersionRange { min: 1, max: 1 };
    let members = (members.into_iter())
        .map(|(peer, stream, challenge)| Member { peer, stream, challenge, versions, zone: None })
        .collect();
    Ok(MemberList {
        version,
        nonce,
        members,
        orphaned_streams,
        evicted_nodes,
        write_version: 1,
        evicted_zones: BTreeMap::new(),
        forgotten_version: 0,
        eviction_budget: Default::default(),
        evicted_peers: Vec::new(),
    })
}

fn compute_plan_v1_checksum(assignments: &BTreeMap<TenantName, Assignment>) -> u64 {
    match assignments.is_empty() {
        true => 0,
        false => XxHash3_64::oneshot(&Encoding::Positional.encode_value(&[], assignments, &[])),
    }
}

pub(crate) fn decode_plan_v1(bytes: &[u8]) -> Option<BTreeMap<TenantName, Assignment>> {
    let (_nonce, checksum, assignments): (u64, u64, _) =
        Encoding::Positional.decode_value(bytes.strip_prefix(PLAN_V1_PREFIX)?).ok()?;
    (compute_plan_v1_checksum(&assignments) == checksum).then_some(assignments)
}

#[cfg(test)]
mod tests {
    use lantern_encoding::samples::{check_samples, check_stored_samples};

    use super::*;
    use crate::{PlanUpdate, probe::ClusterMessage};

    #[test]
    fn released_encodings_are_unchanged() {
        let samples = include_str!("encoding_samples.json");
        check_samples::<ClusterMessage>(samples, "ClusterMessage");
        check_samples::<PlanUpdate>(samples, "PlanUpdate");
        check_stored_samples(samples, "Plan", |bytes| decode_plan_v1(bytes).unwrap());
        check_stored_samples(samples, "MemberList", |bytes| {
            let list: MemberList = Encoding::Positional.decode_value(bytes).unwrap();
            assert_eq!(Encoding::Positional.encode_value(&[], &list, &[]), bytes);
            list
        });
    }
}
