//! The list of tenants on a store that ends pages early, and under a flood of listings.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::{ErrorCode, TenantName};
use lantern_bucket::{FaultProfile, ListPage, ListRequest};
use lantern_node::Layout;

use crate::harness::{TestCluster, create_options, sleep_seconds};

/// MinIO can do this if `start_after` lies inside a directory below the prefix.
fn end_listing_early(request: &ListRequest, page: &mut ListPage) {
    if request.start_after.as_ref().is_some_and(|key| key.matches('/').count() > 1) {
        *page = ListPage::default();
    }
}

#[lantern_virtual_time::test]
async fn pages_have_every_tenant_although_the_store_ends_listings_early() {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    let expected = ["acme-1", "acme.2", "acme", "acme0-1", "acme0", "acme00", "lab"];
    for name in expected {
        cluster.create_tenant(0, name).await;
    }
    sleep_seconds(6).await;
    cluster.store.set_listing_fault(end_listing_early);
    let node = cluster.get_node(0).node;
    for limit in 1..=expected.len() {
        let (mut names, mut cursor) = (Vec::new(), None);
        loop {
            let page = node.list_tenants("", cursor.as_deref(), limit).await.unwrap();
            assert!(page.tenants.len() <= limit);
            names.extend(page.tenants.iter().map(TenantName::to_string));
            cursor = page.next_cursor;
            if cursor.is_none() {
                break;
            }
        }
        assert_eq!(names, expected);
    }
}

#[lantern_virtual_time::test]
async fn flood_of_listings_is_refused_and_leaves_the_read_limit_to_others() {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    let names = Vec::from_iter((0..200).map(|index| format!("lab-{index}")));
    join_all(names.iter().map(|name| cluster.create_tenant(0, name))).await;
    cluster.create_tenant(0, "other").await;
    sleep_seconds(6).await;
    cluster.store.set_profile(FaultProfile { throttle_probability: 0.0, ..FaultProfile::STANDARD });
    let throttled_count = cluster.store.get_statistics().throttled;
    let node = cluster.get_node(0).node;
    let flood = join_all((0..300).map(|_| node.list_tenants("lab-", None, 1000)));
    let other_listing = async {
        sleep_seconds(1).await;
        tokio::time::timeout(Duration::from_secs(2), node.list_tenants("other", None, 1000)).await
    };
    let (results, other_result) = tokio::join!(flood, other_listing);
    assert_eq!(cluster.store.get_statistics().throttled, throttled_count);
    assert_eq!(other_result.unwrap().unwrap().tenants.len(), 1);
    assert!(results.iter().any(Result::is_ok));
    for result in results {
        let result = result.map(|list| list.tenants.len()).map_err(|error| error.code);
        assert!([Ok(names.len()), Err(ErrorCode::Overloaded)].contains(&result), "{result:?}");
    }
}

#[lantern_virtual_time::test]
async fn named_tenant_is_listed_behind_a_full_page_of_longer_names() {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    cluster.create_tenant(0, "lab").await;
    for index in 0..1000 {
        cluster.store.overwrite_object(&format!("tenants/lab-{index}/manifest"), Some("".into()));
    }
    let names = ["lab", "missing"].map(|name| name.parse::<TenantName>().unwrap());
    let read_count = cluster.store.get_statistics().requests.get;
    let list = cluster.get_node(0).node.list_named_tenants(names.to_vec()).await.unwrap();
    assert_eq!(list.tenants, names[..1]);
    assert!(cluster.store.get_statistics().requests.get - read_count < 20);
}
