//! Orders and groups of strings that share the 64 bytes which the main dictionary has of them.

use std::{cmp::Reverse, collections::BTreeMap};

use lantern_threshold::{Shrinking, ShrunkThresholds};
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};

use crate::{
    heap::{measure_heap, read_work_clock},
    support::{Owner, upsert},
};

const COMMON_PART: &str = "https://intranet.example.org/sites/legal-department/Shared%20Documents/";

/// Stores 40,000 rows with `format_value` of a number, in a run that a merge has written.
async fn create_tenant(format_value: fn(usize) -> Value) -> Owner {
    let owner = Owner::create().await;
    for batch_index in 0..4 {
        let create_row = |index: usize| {
            let number = 4 * index + batch_index;
            upsert(&number.to_string(), json!({"url": format_value(number)}))
        };
        owner.commit((0..10_000).map(create_row).collect()).await;
        owner.tenant.checkpoint().await.unwrap();
    }
    owner.tenant.compact().await.unwrap();
    owner
}

#[lantern_virtual_time::test]
async fn pages_and_groups_cost_about_as_much_as_those_of_other_strings() {
    let other_owner = create_tenant(|number| format!("{number:05}/{COMMON_PART}").into()).await;
    let owner = create_tenant(|number| format!("{COMMON_PART}/{number:05}").into()).await;
    let measure_cost = async |owner: &Owner, mut query: Value| {
        if let Some(cursor) = owner.query_one(query.clone()).await.next_cursor {
            query["cursor"] = cursor.into();
        }
        owner.query_one(query.clone()).await;
        let start_time = read_work_clock();
        owner.query_one(query).await;
        read_work_clock() - start_time
    };
    for query in [
        json!({"type": "scan", "order_by": {"field": "url"}, "limit": 5}),
        json!({"type": "scan", "order_by": {"field": "url", "direction": "desc"}, "limit": 5}),
        json!({"type": "count", "group_by": "url", "limit": 5}),
    ] {
        let cost = measure_cost(&owner, query.clone()).await;
        let other_cost = measure_cost(&other_owner, query.clone()).await;
        assert!(cost < 3 * other_cost, "{query}: {cost:?} and {other_cost:?}");
    }
}

#[lantern_virtual_time::test]
async fn memory_of_groups_does_not_grow_with_the_strings_of_arrays() {
    let owner = create_tenant(|number| json!([format!("{COMMON_PART}/{number:05}"), 7])).await;
    let query = json!({"type": "count", "group_by": "url", "limit": 2});
    owner.query_one(query.clone()).await;
    let (result, heap) = measure_heap(owner.query_one(query)).await;
    let values = Vec::from_iter(result.groups.unwrap().into_iter().map(|group| group.value));
    assert_eq!(values, [json!(7), json!(format!("{COMMON_PART}/00000"))]);
    assert!(heap.peak_bytes < 4 << 20, "{heap:?}");
}

/// The lengths are around those at which the two dictionaries cut a string.
fn generate_string(random: &mut StdRng) -> String {
    let length = [63, 64, 65, 80, 304, 305, 306, 400][random.random_range(0..8)];
    let prefix = ["a", "b"][random.random_range(0..2)].repeat(length);
    (0..random.random_range(0..5))
        .fold(prefix, |text, _| text + ["a", "c", "é"][random.random_range(0..3)])
}

async fn check_queries(owner: &Owner, rows: &BTreeMap<String, Vec<String>>) {
    for direction in ["asc", "desc"] {
        let mut expected = Vec::from_iter(rows.keys().cloned());
        match direction {
            "asc" => expected.sort_by_key(|id| (rows[id].is_empty(), rows[id].iter().min())),
            _ => expected.sort_by_key(|id| Reverse(rows[id].iter().max())),
        }
        let order = json!({"field": "url", "direction": direction});
        let mut scan = json!({"type": "scan", "order_by": order, "limit": 37, "select": []});
        let mut ids = Vec::new();
        loop {
            let page = owner.query_one(scan.clone()).await;
            ids.extend(page.rows.unwrap().into_iter().map(|row| row.id));
            let Some(cursor) = page.next_cursor else { break };
            scan["cursor"] = cursor.into();
        }
        assert_eq!(ids, expected, "{direction}");
    }
    let mut counts = BTreeMap::<&str, u64>::new();
    rows.values().flatten().for_each(|value| *counts.entry(value).or_default() += 1);
    let mut expected = Vec::from_iter(counts);
    expected.sort_by_key(|(_, count)| Reverse(*count));
    for limit in [1, 9, 40, 120, 200] {
        let query = json!({"type": "count", "group_by": "url", "limit": limit});
        let groups = owner.query_one(query).await.groups.unwrap();
        let groups =
            Vec::from_iter(groups.iter().map(|group| (group.value.as_str().unwrap(), group.count)));
        assert_eq!(groups, expected[..limit.min(expected.len())]);
    }
}

#[lantern_virtual_time::test]
async fn pages_and_groups_are_exact_through_merges_patches_and_drops() {
    let _thresholds = ShrunkThresholds::new(Shrinking::All);
    for has_arrays in [false, true] {
        let random = &mut StdRng::seed_from_u64(1);
        let (owner, mut rows) = (Owner::create().await, BTreeMap::new());
        for step in 0..12 {
            let operations = Vec::from_iter((0..150).map(|_| {
                let id = format!("{:03}", random.random_range(0..600));
                let value_count = if has_arrays { random.random_range(1..4) } else { 1 };
                let mut values = Vec::from_iter((0..value_count).map(|_| generate_string(random)));
                values.sort();
                values.dedup();
                let url = if has_arrays { json!(values) } else { json!(values[0]) };
                rows.insert(id.clone(), values);
                upsert(&id, json!({"url": url, "other": generate_string(random)}))
            }));
            owner.commit(operations.into()).await;
            owner.tenant.checkpoint().await.unwrap();
            if step % 4 == 2 {
                let value = generate_string(random);
                let filter = json!({"$id": {"$lt": "250"}});
                owner
                    .commit(json!([{"op": "patch_where", "filter": filter, "set": {"url": value}}]))
                    .await;
                rows.range_mut(.."250".to_owned())
                    .for_each(|(_, values)| *values = vec![value.clone()]);
            } else if step == 7 {
                owner.tenant.drop_field("url").await.unwrap();
                rows.values_mut().for_each(Vec::clear);
            }
            check_queries(&owner, &rows).await;
            if step % 3 == 2 {
                owner.tenant.compact().await.unwrap();
                check_queries(&owner, &rows).await;
            }
        }
    }
}
