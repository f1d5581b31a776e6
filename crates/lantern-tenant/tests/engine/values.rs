//! Timestamps and `$version` in filters, orders and groups.

use serde_json::{Value, json};

use crate::support::{Owner, upsert};

/// Follows the cursors of `query`, and returns the ids joined by spaces.
async fn find_ids(owner: &Owner, mut query: Value) -> String {
    let mut ids = Vec::new();
    loop {
        let result = owner.query_one(query.clone()).await;
        ids.extend(result.rows.unwrap().into_iter().map(|row| row.id));
        let Some(cursor) = result.next_cursor else { return ids.join(" ") };
        query["cursor"] = cursor.into();
    }
}

async fn find_ordered_ids(owner: &Owner, field: &str, direction: &str) -> String {
    let order_by = json!({"field": field, "direction": direction});
    find_ids(owner, json!({"type": "scan", "order_by": order_by, "limit": 2})).await
}

async fn find_first_id_per_value(owner: &Owner, field: &str) -> String {
    let (text, limit_per) =
        (json!({"field": "body", "query": "log"}), json!({"field": field, "limit": 1}));
    find_ids(owner, json!({"type": "search", "text": text, "limit_per": limit_per})).await
}

async fn find_largest_group(owner: &Owner, field: &str) -> Value {
    let result = owner.query_one(json!({"type": "count", "group_by": field, "limit": 1})).await;
    json!(result.groups.unwrap()[0])
}

#[lantern_virtual_time::test]
async fn timestamps_compare_as_instants_and_keep_their_text() {
    let owner = Owner::create().await;
    let times = [
        ("a", "2024-03-04T12:00:00+09:00"),
        ("b", "2024-03-04T04:00:00-05:00"),
        ("c", "2024-03-04T05:06:07.500Z"),
        ("d", "2024-03-04 05:06:07+00"),
        ("e", "2024-03-04T05:06:07Z"),
        ("f", "2024-03-04T14:06:07.000+0900"),
        ("g", "2024-03-01T01:00:00+09:00"),
        ("h", "2024-03-04"),
        ("i", "2024-03-xx"),
    ];
    for (id, time) in times.into_iter().rev() {
        owner.commit(json!([upsert(id, json!({"time": time, "body": "log"}))])).await;
    }
    for _ in ["in memory", "in a run"] {
        for (condition, expected) in [
            (json!({"$gte": "2024-03-04T06:00:00Z", "$lt": "2024-03-05"}), "b"),
            (json!("2024-03-04T05:06:07"), "d e f"),
            (json!({"$in": ["2024-03-04T03:00Z", "2024-03-04T00:00:00Z"]}), "a h"),
            (json!({"$gt": "2024-03-04T05:06:07Z", "$lte": "2024-03-04 05:06:07.5 UTC"}), "c"),
            (json!({"$lt": "2024-03"}), "g"),
            (json!({"$prefix": "2024-03"}), "a b c d e f g h i"),
            (json!({"$prefix": "2024-02"}), ""),
            (json!({"$prefix": "2024-03-04T05:06:07"}), "c e"),
        ] {
            let scan = json!({"type": "scan", "filter": {"time": condition}});
            assert_eq!(find_ids(&owner, scan).await, expected, "{condition}");
        }
        assert_eq!(find_ordered_ids(&owner, "time", "asc").await, "g h a d e f c b i");
        assert_eq!(find_ordered_ids(&owner, "time", "desc").await, "i b c d e f a h g");
        assert_eq!(find_first_id_per_value(&owner, "time").await, "a b c d g h i");
        let expected_group = json!({"value": "2024-03-04 05:06:07+00", "count": 3});
        assert_eq!(find_largest_group(&owner, "time").await, expected_group);
        let rows = owner.read_rows().await;
        times.iter().for_each(|(id, time)| assert_eq!(rows[id]["time"], *time));
        owner.tenant.checkpoint().await.unwrap();
    }
}

#[lantern_virtual_time::test]
async fn ids_that_spell_timestamps_compare_as_bytes() {
    let owner = Owner::create().await;
    let ids = ["2024-03-04T03:00:00Z", "2024-03-04T12:00:00+09:00"];
    owner.commit(ids.iter().map(|id| upsert(id, json!({}))).collect()).await;
    for condition in [json!(ids[1]), json!({"$gt": ids[0]})] {
        let scan = json!({"type": "scan", "filter": {"$id": condition}});
        assert_eq!(find_ids(&owner, scan).await, ids[1]);
    }
}

#[lantern_virtual_time::test]
async fn version_filters_orders_and_groups_rows() {
    let owner = Owner::create().await;
    let write_rows = async |ids: &[&str]| {
        let fields = json!({"body": "log", "$version": "a stored field"});
        owner.commit(ids.iter().map(|id| upsert(id, fields.clone())).collect()).await.position
    };
    let first_position = write_rows(&["b", "c", "d"]).await;
    write_rows(&["c"]).await;
    write_rows(&["a"]).await;
    for _ in ["in memory", "in a run"] {
        assert_eq!(find_ordered_ids(&owner, "$version", "asc").await, "b d c a");
        assert_eq!(find_ordered_ids(&owner, "$version", "desc").await, "a c b d");
        assert_eq!(find_first_id_per_value(&owner, "$version").await, "a b c");
        let expected_group = json!({"value": first_position, "count": 2});
        assert_eq!(find_largest_group(&owner, "$version").await, expected_group);
        let scan = json!({"type": "scan", "filter": {"$version": {"$gt": first_position}}});
        assert_eq!(find_ids(&owner, scan).await, "a c");
        owner.tenant.checkpoint().await.unwrap();
    }
}

#[lantern_virtual_time::test]
async fn rows_of_the_running_transaction_have_a_version_above_every_position() {
    let owner = Owner::create().await;
    owner.commit(json!([upsert("a", json!({})), upsert("b", json!({}))])).await;
    let deletion = json!({"op": "delete_where", "filter": {"$version": {"$lte": 1000}}});
    assert_eq!(owner.commit(json!([upsert("a", json!({})), deletion])).await.affected, [1]);
    assert_eq!(owner.read_rows().await, json!({"a": {}}));
}
