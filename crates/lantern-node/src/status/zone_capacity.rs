//! Checks whether the cluster could carry its present load without any one of its zones.

use std::collections::BTreeMap;

use lantern_api::NodeStatus;
use lantern_cluster::MAX_PLANNED_UTILIZATION;

/// Returns a warning if the loss of the zone with the most cores would overload the other nodes.
/// Only the `nodes` that have answered count.
pub(super) fn find_capacity_warning(nodes: &[NodeStatus]) -> Option<String> {
    let (mut used_cores, mut zone_cores) = (0.0, BTreeMap::<_, f64>::new());
    for node in nodes {
        let Some(details) = &node.details else { continue };
        used_cores += details.used_cores;
        *zone_cores.entry(node.zone.as_deref()).or_default() += details.available_cores;
    }
    let named_zones = zone_cores.iter().filter_map(|(zone, cores)| Some(((*zone)?, *cores)));
    let (zone, _) = named_zones.max_by(|left, right| left.1.total_cmp(&right.1))?;
    zone_cores.remove(&Some(zone));
    if zone_cores.is_empty() {
        return Some(format!(
            "All nodes that answer are in zone {zone}, so its loss would stop the cluster."
        ));
    }
    let utilization = used_cores / zone_cores.values().sum::<f64>();
    (utilization > MAX_PLANNED_UTILIZATION).then(|| {
        let [percent, max_percent] =
            [utilization, MAX_PLANNED_UTILIZATION].map(|value| 100.0 * value);
        format!(
            "Without zone {zone}, the other nodes would need {percent:.0}% of their CPU time. \
             Add nodes until that is below {max_percent:.0}%."
        )
    })
}

#[cfg(test)]
mod tests {
    use lantern_api::NodeDetails;
    use serde_json::json;

    use super::*;

    /// Each character of `zones` is a node with four cores, and a space is one without a zone.
    fn find_warning(zones: &str, used_cores: f64) -> Option<String> {
        let details = NodeDetails { used_cores, available_cores: 4.0, ..Default::default() };
        let create_node = |zone: char| {
            let node = json!({
                "url": "", "id": "", "state": "healthy", "zone": (zone != ' ').then_some(zone),
                "min_protocol_version": 4, "max_protocol_version": 5, "details": details,
            });
            serde_json::from_value(node).unwrap()
        };
        find_capacity_warning(&Vec::from_iter(zones.chars().map(create_node)))
    }

    #[test]
    fn warning_names_the_zone_whose_loss_would_overload_the_others() {
        assert_eq!(find_warning("abc", 2.1), None);
        assert!(find_warning("abc", 2.4).unwrap().contains("would need 90%"));
        assert!(find_warning("aaab", 1.0).unwrap().starts_with("Without zone a,"));
        assert!(find_warning("aa", 0.0).unwrap().contains("are in zone a,"));
        assert_eq!(find_warning("a  ", 2.1), None);
        assert_eq!(find_warning("   ", 4.0), None);
    }
}
