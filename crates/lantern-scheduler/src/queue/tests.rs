use super::*;

/// An item is the index of its flow in the test, and its cost.
type TestQueue = FairQueue<(usize, u64)>;

fn create_tenant(index: usize) -> TenantKey {
    TenantKey::from_name(&format!("tenant-{index}"))
}

/// Keeps every flow backlogged for 100,000 items, and returns each one's percentage of the cost.
fn measure_shares(queue: &mut TestQueue, flows: &[(Class, u64)]) -> Vec<u64> {
    for (index, &(class, cost)) in flows.iter().enumerate() {
        queue.push(class, create_tenant(index), (index, cost));
    }
    let mut costs = vec![0; flows.len()];
    for _ in 0..100_000 {
        let (key, (index, cost)) = queue.pop().unwrap();
        queue.push(key.class, key.tenant, (index, cost));
        queue.charge(key.class, key.tenant, cost);
        costs[index] += cost;
    }
    let total_cost: u64 = costs.iter().sum();
    costs.iter().map(|cost| (100 * cost + total_cost / 2) / total_cost).collect()
}

#[test]
fn tenants_get_equal_cost_whatever_the_size_of_their_items() {
    let flows = [1, 7, 40, 300].map(|cost| (Class::Query, cost));
    assert_eq!(measure_shares(&mut TestQueue::default(), &flows), [25; 4]);
}

#[test]
fn background_classes_keep_their_floor_against_any_number_of_tenants() {
    let mut flows = vec![(Class::Checkpoint, 50), (Class::Warming, 3), (Class::Merge, 20)];
    flows.extend([(Class::Query, 10); 500]);
    assert_eq!(measure_shares(&mut TestQueue::default(), &flows)[..3], [17, 8, 8]);
}

#[test]
fn uncontended_use_is_no_debt_and_idleness_is_no_credit() {
    let mut queue = TestQueue::default();
    for _ in 0..100_000 {
        queue.charge(Class::Warming, create_tenant(0), 10);
    }
    let flows = [(Class::Warming, 10), (Class::Warming, 10), (Class::Merge, 10)];
    assert_eq!(measure_shares(&mut queue, &flows), [25, 25, 50]);
}

#[test]
fn idle_classes_are_served_in_order() {
    let mut queue = FairQueue::default();
    for class in Class::ALL.into_iter().rev() {
        queue.push(class, TenantKey::NODE, ());
    }
    assert_eq!(Class::ALL.map(|_| queue.pop().unwrap().0.class), Class::ALL);
    assert!(queue.is_empty());
}

#[test]
fn items_of_a_tenant_leave_by_rank_and_arrival_unless_removed() {
    let mut queue = FairQueue::default();
    let keys = [(5, 'a'), (1, 'b'), (5, 'c'), (1, 'd')]
        .map(|(rank, item)| queue.push_ranked(Class::Query, TenantKey::NODE, rank, item));
    assert_eq!(queue.remove(keys[3]), Some('d'));
    let items: String = std::iter::from_fn(|| Some(queue.pop()?.1)).collect();
    assert_eq!((items.as_str(), queue.remove(keys[0])), ("bac", None));
}

#[test]
fn ineligible_tenants_and_classes_are_skipped() {
    use Eligibility::*;
    let mut queue = FairQueue::default();
    let items = [
        (Class::Commit, SkipClass),
        (Class::Commit, Ready),
        (Class::Query, SkipTenant),
        (Class::Query, Ready),
    ];
    for (index, (class, eligibility)) in items.into_iter().enumerate() {
        queue.push(class, create_tenant(index), eligibility);
    }
    assert_eq!(queue.pop_eligible(|_, item| *item).unwrap().0.tenant, create_tenant(3));
    assert_eq!(queue.pop_eligible(|_, item| *item), None);
    assert_eq!((queue.count_items(Class::Commit), queue.count_tenants(Class::Query)), (2, 1));
}

#[test]
fn idle_tenants_are_pruned() {
    let mut queue = TestQueue::default();
    for index in 0..10_000 {
        queue.charge(Class::Query, create_tenant(index / 2), 10);
    }
    assert!(queue.classes[Class::Query as usize].flows.len() <= MIN_PRUNED_FLOW_COUNT);
}
