//! Pages through a few new keys in each of the ways that nodes do.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use lantern_bucket::{ListRequest, Priority};

use super::TestedStore;

const KEY_COUNT: usize = 7;
const MAX_LISTING_LAG: Duration = Duration::from_secs(60);

pub(super) async fn check_paging(store: &TestedStore) -> Result<()> {
    store.bucket.probe_listing().await?;
    // In byte order, `listing-a/` precedes `listing/`. A store that sorts each directory separately
    // has them the other way round, so its pages would omit the tenant `acme-eu` beside `acme`.
    let get_directory = |index| if index < KEY_COUNT / 2 { "listing-a" } else { "listing" };
    let keys: Vec<_> = (0..KEY_COUNT).map(|index| store.create_key(get_directory(index))).collect();
    try_join_all(keys.iter().map(|key| store.bucket.create_unique(key, "listed", Priority::Log)))
        .await?;
    let prefix = format!("{}list", store.prefix);
    let deadline = store.runtime.now() + MAX_LISTING_LAG;
    while store.bucket.list(&prefix, Priority::Log).await?.len() < KEY_COUNT {
        ensure!(store.runtime.now() < deadline, "new keys were not listed in {MAX_LISTING_LAG:?}");
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    let mut request =
        ListRequest { start_after: Some(keys[1].clone()), max_keys: 2, ..ListRequest::new(prefix) };
    let mut listed_keys = Vec::new();
    loop {
        let page = store.bucket.list_page(&request, Priority::Log).await?;
        listed_keys.extend(page.objects.into_iter().map(|object| object.key));
        request.page_token = page.next_page_token;
        if request.page_token.is_none() || listed_keys.len() > KEY_COUNT {
            break;
        }
    }
    ensure!(
        listed_keys == keys[2..],
        "expected the keys {:?}, got {listed_keys:?}; listings must be in byte order, which those of an Azure account with a hierarchical namespace are not",
        &keys[2..]
    );
    // A page of tenants starts after a directory and has only directories, as this request does.
    let request = ListRequest {
        start_after: Some(format!("{}listing-a0", store.prefix)),
        groups_directories: true,
        ..ListRequest::new(request.prefix)
    };
    let directories = store.bucket.list_page(&request, Priority::Log).await?.directories;
    let expected = [format!("{}listing/", store.prefix)];
    ensure!(directories == expected, "expected the directories {expected:?}, got {directories:?}");
    Ok(())
}
