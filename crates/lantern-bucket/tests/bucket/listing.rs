//! Answers from listings whose pages are stale, short or empty.

use lantern_bucket::{FaultProfile, ListPage, ListRequest, Priority};
use tokio::time::{Duration, sleep};

use super::open_bucket;

fn empty_first_page(request: &ListRequest, page: &mut ListPage) {
    if request.page_token.is_none() {
        let next_page_token = Some(request.start_after.clone().unwrap_or_default());
        *page = ListPage { next_page_token, ..ListPage::default() };
    }
}

#[lantern_virtual_time::test]
async fn first_object_is_found_behind_an_empty_page_and_deleted_keys() {
    let profile = FaultProfile { listing_lag_ms: 5000.0, ..FaultProfile::NONE };
    let (store, bucket) = open_bucket(profile, 1);
    store.set_listing_fault(empty_first_page);
    let keys = Vec::from_iter((0..30).map(|index| format!("runs/{index:02}")));
    for key in &keys {
        bucket.create_unique(key, "", Priority::Log).await.unwrap();
    }
    sleep(Duration::from_secs(6)).await;
    for deleted_count in [0, 29, 30] {
        bucket.delete_many(&keys[..deleted_count], Priority::Log).await.unwrap();
        assert_eq!(bucket.list("runs/", Priority::Log).await.unwrap().len(), keys.len());
        let first_key = bucket.find_first_object("runs/", Priority::Log).await.unwrap();
        assert_eq!(first_key.as_ref(), keys.get(deleted_count));
    }
}
