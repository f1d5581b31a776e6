use lantern_cache::ObjectHandle;

use super::{CachePriority::*, TenantPart::*, *};

/// A cache that has nothing, and in which an extent takes its length.
struct EmptySpace;

impl CacheSpace for EmptySpace {
    fn count_space_bytes(&self, extent: &Extent) -> u64 {
        extent.get_length()
    }

    fn count_missing_bytes(&self, extent: &Extent) -> u64 {
        extent.get_length()
    }
}

/// Returns an extent that is not cached. Its tenant is the first word of `key`.
pub fn create_extent(key: &str, priority: CachePriority, part: TenantPart, size: u64) -> Extent {
    Extent {
        tenant: TenantName::new(key.split(' ').next().unwrap()).unwrap(),
        object: ObjectHandle::new(key, size),
        range: 0..size,
        priority,
        part,
        is_queried: priority == Queried,
        is_shared: false,
        missing_bytes: size,
    }
}

fn create_contents(weight: f64, extents: Vec<Extent>) -> TenantContents {
    let name = extents[0].tenant.clone();
    TenantContents {
        name,
        extents,
        weight,
        is_paused: false,
        planned_space: PlannedSpace::Undecided,
    }
}

/// Returns a queried tenant with an index of 20 bytes, and two objects with 40 bytes of payload each.
fn create_tenant(name: &str, weight: f64) -> TenantContents {
    let extents = vec![
        create_extent(&format!("{name} index"), Queried, Index, 20),
        create_extent(&format!("{name} first"), Queried, Payload, 40),
        create_extent(&format!("{name} second"), Queried, Payload, 40),
    ];
    create_contents(weight, extents)
}

fn select_from_empty(tenants: Vec<TenantContents>, max_bytes: u64) -> Selection {
    select_extents(tenants, &BTreeSet::new(), max_bytes, &EmptySpace)
}

fn list_keys(selection: &Selection) -> Vec<&str> {
    selection.extents.iter().map(|extent| extent.object.get_key()).collect()
}

fn list_whole_tenants(selection: &Selection) -> Vec<&str> {
    selection.whole_tenants.iter().map(TenantName::as_str).collect()
}

#[test]
fn space_goes_to_whole_tenants_and_a_reserve_to_the_next_indexes() {
    let create_tenant = |index: u8| create_tenant(&format!("t{index}"), 10.0 + f64::from(index));
    let selection = select_from_empty((0..8).map(create_tenant).collect(), 400);
    assert_eq!(list_whole_tenants(&selection), ["t5", "t6", "t7"]);
    assert_eq!(list_keys(&selection)[..4], ["t7 index", "t6 index", "t5 index", "t4 index"]);
    assert_eq!((selection.queried_bytes, selection.excess.len()), (800, 10));
}

#[test]
fn tenants_that_fit_exactly_leave_no_excess() {
    let selection = select_from_empty(vec![create_tenant("a", 1.0), create_tenant("b", 2.0)], 200);
    assert_eq!((list_whole_tenants(&selection), selection.excess.len()), (vec!["a", "b"], 0));
}

#[test]
fn cached_tenant_yields_only_to_a_much_busier_one_and_standbys_come_last() {
    for (weight, expected_keys) in [
        (3.0, ["cached index", "new index", "cached first", "cached second"]),
        (5.0, ["new index", "cached index", "new first", "new second"]),
    ] {
        let mut cached = create_tenant("cached", 1.0);
        cached.extents.iter_mut().for_each(|extent| extent.missing_bytes = 0);
        let standby = create_contents(1e9, vec![create_extent("standby", Standby, Index, 20)]);
        let tenants = vec![standby, cached, create_tenant("new", weight)];
        assert_eq!(list_keys(&select_from_empty(tenants, 130)), expected_keys);
    }
}

#[test]
fn selected_tenant_keeps_its_space_while_it_is_downloaded() {
    let previous_tenants = select_from_empty(vec![create_tenant("a", 1.0)], 130).whole_tenants;
    let tenants = vec![create_tenant("a", 1.0), create_tenant("b", 3.0)];
    let selection = select_extents(tenants, &previous_tenants, 130, &EmptySpace);
    assert_eq!(list_whole_tenants(&selection), ["a"]);
}

#[test]
fn tenant_that_the_planner_has_no_space_for_displaces_only_much_less_busy_tenants() {
    for (weight, expected_tenants) in [(4.0, vec!["small"]), (100.0, vec![])] {
        let large = TenantContents {
            planned_space: PlannedSpace::Denied,
            ..create_tenant("large", weight)
        };
        let selection = select_from_empty(vec![large, create_tenant("small", 1.0)], 130);
        assert_eq!(list_whole_tenants(&selection), expected_tenants);
    }
}

#[test]
fn merge_output_of_a_whole_tenant_displaces_no_tenant() {
    let mut tenants = vec![create_tenant("a", 2.0), create_tenant("b", 1.0)];
    tenants[0].extents.push(create_extent("a output", Expected, MergeOutput, 6));
    let selection = select_from_empty(tenants, 200);
    assert_eq!((list_whole_tenants(&selection), selection.excess.len()), (vec!["a", "b"], 0));
}

#[test]
fn shared_payload_that_does_not_fit_gets_the_space_that_whole_extents_leave() {
    let extents = vec![
        Extent { is_shared: true, ..create_extent("lab large", Queried, Payload, 12 << 20) },
        Extent { is_shared: true, ..create_extent("lab small", Queried, Payload, 2 << 20) },
        create_extent("lab standby", Standby, Index, 1 << 20),
    ];
    let selection = select_from_empty(vec![create_contents(1.0, extents)], 10 << 20);
    let list_parts = |extents: &[Extent]| {
        Vec::from_iter(extents.iter().map(|extent| (extent.range.clone(), extent.missing_bytes)))
    };
    assert_eq!(list_parts(&selection.extents), [(0..2 << 20, 2 << 20), (0..8 << 20, 8 << 20)]);
    assert_eq!(
        list_parts(&selection.excess),
        [(8 << 20..12 << 20, 4 << 20), (0..1 << 20, 1 << 20)]
    );
}
