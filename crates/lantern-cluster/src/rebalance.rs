//! Decides which tenants a node hands to which other nodes. Pure functions of the loads.

use crate::NodeId;

/// A node sheds load only above this percentage of the mean, or to a node below
/// [`UNDERLOAD_PERCENT`]. A move pauses its tenant and cools its cache, so small differences stay.
const OVERLOAD_PERCENT: u64 = 120;
const UNDERLOAD_PERCENT: u64 = 80;

/// Returns at most `max_move_count` moves, as indexes into `tenant_loads` with their targets, that
/// bring a node with `local_load` towards the mean.
///
/// A move never leaves its target with more load than its source. So the sum of the squared loads
/// falls with every move, no tenant can return, and a tenant larger than a node's share stays where
/// it is while its neighbours leave.
pub fn plan_rebalance(
    mut local_load: u64,
    tenant_loads: &[u64],
    peer_loads: &[(NodeId, u64)],
    max_move_count: usize,
) -> Vec<(usize, NodeId)> {
    let mut peer_loads = peer_loads.to_vec();
    let mean_load = get_mean_load(local_load, &peer_loads);
    let max_load = get_max_target_load(local_load, &peer_loads);
    let is_overloaded = local_load > max_load;
    let mut moves = Vec::new();
    for index in sort_by_descending_load(tenant_loads) {
        let Some((target, target_load)) = peer_loads.iter_mut().min_by_key(|peer| peer.1) else {
            break;
        };
        let is_underloaded = *target_load * 100 < mean_load * UNDERLOAD_PERCENT;
        if moves.len() == max_move_count
            || local_load <= mean_load
            || !(is_overloaded || is_underloaded)
        {
            break;
        }
        let load = tenant_loads[index];
        let new_target_load = *target_load + load;
        if new_target_load + load <= local_load && new_target_load <= max_load {
            *target_load = new_target_load;
            local_load -= load;
            moves.push((index, *target));
        }
    }
    moves
}

/// Returns the load above which a node accepts no move. A target checks it again, because several
/// sources can plan with the same report.
pub fn get_max_target_load(local_load: u64, peer_loads: &[(NodeId, u64)]) -> u64 {
    get_mean_load(local_load, peer_loads) * OVERLOAD_PERCENT / 100
}

/// Returns the mean load of a node and its peers.
pub fn get_mean_load(local_load: u64, peer_loads: &[(NodeId, u64)]) -> u64 {
    let total_load = local_load + peer_loads.iter().map(|(_, load)| load).sum::<u64>();
    total_load / (peer_loads.len() as u64 + 1)
}

/// Assigns every tenant to a peer: the largest first, each to the peer with the least load.
pub fn plan_drain(tenant_loads: &[u64], peer_loads: &[(NodeId, u64)]) -> Vec<(usize, NodeId)> {
    let mut peer_loads = peer_loads.to_vec();
    let assign_tenant = |index: usize| {
        let (target, target_load) = peer_loads.iter_mut().min_by_key(|peer| peer.1)?;
        *target_load += tenant_loads[index];
        Some((index, *target))
    };
    sort_by_descending_load(tenant_loads).into_iter().filter_map(assign_tenant).collect()
}

fn sort_by_descending_load(loads: &[u64]) -> Vec<usize> {
    let mut indexes: Vec<usize> = (0..loads.len()).collect();
    indexes.sort_by_key(|index| std::cmp::Reverse(loads[*index]));
    indexes
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Applies the plans of all nodes until none moves anything, and returns the final node loads.
    fn converge_placement(mut nodes: Vec<Vec<u64>>) -> Vec<u64> {
        let sum_loads = |nodes: &[Vec<u64>]| -> Vec<u64> {
            nodes.iter().map(|tenants| tenants.iter().sum()).collect()
        };
        for _ in 0..200 {
            let mut move_count = 0;
            for source in 0..nodes.len() {
                let loads = sum_loads(&nodes);
                let peers: Vec<_> = (0..nodes.len())
                    .filter(|index| *index != source)
                    .map(|index| (NodeId(index as u64), loads[index]))
                    .collect();
                for (index, target) in plan_rebalance(loads[source], &nodes[source], &peers, 8) {
                    let load = std::mem::take(&mut nodes[source][index]);
                    nodes[target.0 as usize].push(load);
                    move_count += 1;
                }
                nodes[source].retain(|load| *load > 0);
            }
            if move_count == 0 {
                return sum_loads(&nodes);
            }
        }
        panic!("the placement did not converge in 200 rounds");
    }

    #[test]
    fn zipf_traffic_isolates_the_top_tenant_and_balances_the_others() {
        let mut nodes = vec![Vec::new(); 15];
        (1..=3000u64).for_each(|rank| nodes[(rank * 7 % 15) as usize].push(2_900_000 / rank));
        let mut loads = converge_placement(nodes);
        let mean_load = loads.iter().sum::<u64>() / 15;
        loads.sort_unstable();
        assert_eq!(loads[14], 2_900_000);
        assert!(loads[13] * 100 <= mean_load * OVERLOAD_PERCENT, "{loads:?}");
    }

    #[test]
    fn empty_nodes_take_a_share() {
        let loads = converge_placement([vec![vec![10; 100]; 3], vec![Vec::new(); 3]].concat());
        assert!(loads.iter().all(|load| (400..=600).contains(load)), "{loads:?}");
    }

    #[test]
    fn drain_fills_the_least_loaded_peer_first() {
        let moves = plan_drain(&[1, 10, 4], &[(NodeId(1), 8), (NodeId(2), 0)]);
        assert_eq!(moves, [(1, NodeId(2)), (2, NodeId(1)), (0, NodeId(2))]);
    }
}
