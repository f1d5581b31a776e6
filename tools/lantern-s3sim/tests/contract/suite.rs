//! What the database assumes of an object store, checked without the retries of [`Bucket`].

use std::{error::Error, iter::successors, sync::Arc};

use bytes::Bytes;
use futures::future::join_all;
use lantern_bucket::{
    Backend, BackendError, Bucket, Condition, ErrorKind, Etag, ListRequest, MAX_KEYS_PER_REQUEST,
    Priority,
};
use lantern_runtime::Runtime;

const WRITER_COUNT: usize = 8;

/// Runs every check against an empty store that injects no faults.
pub async fn check_contract(backend: Arc<dyn Backend>) {
    check_reads(&*backend).await;
    check_conditions(&*backend).await;
    check_races(&*backend).await;
    check_listing(&*backend).await;
    check_names_with_final_dots(&*backend).await;
    check_deletes(&*backend).await;
    let bucket = Bucket::new(backend.clone(), Runtime::from_current());
    check_copies(&*backend, &bucket).await;
    assert!(bucket.contains_key("reads/empty", Priority::Log).await.unwrap());
    bucket.probe_conditional_writes().await.unwrap();
}

/// Repeats a request whose connection closed without a response. MinIO closes one after each 412,
/// without `Connection: close`, so the pool may hold one such connection for each writer.
async fn send_until_answered<T>(
    send_request: impl AsyncFn() -> Result<T, BackendError>,
) -> Result<T, BackendError> {
    let is_unanswered = |error: &BackendError| {
        successors(error.cause.as_deref().and_then(Error::source), |&cause| cause.source())
            .any(|cause| cause.is::<hyper_util::client::legacy::Error>())
    };
    for _ in 0..WRITER_COUNT {
        match send_request().await {
            Err(error) if is_unanswered(&error) => {}
            result => return result,
        }
    }
    send_request().await
}

async fn put(
    backend: &dyn Backend,
    key: &str,
    content: &str,
    condition: Condition,
) -> Result<Etag, ErrorKind> {
    let result = send_until_answered(async || {
        backend.put(key, content.as_bytes().to_vec().into(), condition.clone()).await
    })
    .await;
    result.map_err(|error: BackendError| error.kind)
}

async fn read(backend: &dyn Backend, key: &str) -> Option<Bytes> {
    let object = send_until_answered(async || backend.get(key, None).await).await.unwrap();
    object.map(|object| object.bytes)
}

async fn check_reads(backend: &dyn Backend) {
    let key = "reads/Name.with-all_characters/0";
    assert_eq!(backend.get(key, None).await.unwrap(), None);
    assert_eq!(backend.get(key, Some(0..1)).await.unwrap(), None);
    assert_eq!(backend.head(key).await.unwrap(), None);

    let content: Bytes = (0..3_000_000u32).map(|index| (index % 251) as u8).collect();
    let chunks = vec![content.slice(..7), Bytes::new(), content.slice(7..)];
    let etag = backend.put(key, chunks.into(), Condition::Absent).await.unwrap();
    let metadata = backend.head(key).await.unwrap().unwrap();
    assert_eq!((metadata.key.as_str(), &metadata.etag, metadata.size), (key, &etag, 3_000_000));
    for (range, expected) in [
        (None, &content[..]),
        (Some(5..1005), &content[5..1005]),
        (Some(2_999_990..4_000_000), &content[2_999_990..]),
        (Some(2_999_999..u64::MAX), &content[2_999_999..]),
    ] {
        let object = backend.get(key, range.clone()).await.unwrap().unwrap();
        assert!(object.bytes == expected, "wrong bytes for {range:?}");
        assert_eq!((&object.etag, object.size), (&etag, 3_000_000));
    }
    let error = backend.get(key, Some(3_000_000..3_000_001)).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::InvalidRange);

    put(backend, "reads/empty", "", Condition::Absent).await.unwrap();
    assert_eq!(read(backend, "reads/empty").await.unwrap(), "");
}

async fn check_conditions(backend: &dyn Backend) {
    let key = "conditions/key";
    let first_etag = put(backend, key, "first", Condition::Absent).await.unwrap();
    for content in ["first", "other"] {
        let result = put(backend, key, content, Condition::Absent).await;
        assert_eq!(result, Err(ErrorKind::PreconditionFailed));
    }
    let second_etag = put(backend, key, "second", Condition::Matches(first_etag.clone())).await;
    assert_ne!(second_etag.unwrap(), first_etag);
    let result = put(backend, key, "third", Condition::Matches(first_etag)).await;
    assert_eq!(result, Err(ErrorKind::PreconditionFailed));
    assert_eq!(read(backend, key).await.unwrap(), "second");
}

/// Exactly one of several concurrent creates wins, and then one of several swaps.
async fn check_races(backend: &dyn Backend) {
    for round in 0..25 {
        let key = &format!("races/{round}");
        let mut condition = Condition::Absent;
        for phase in ["create", "swap"] {
            let contents: Vec<_> =
                (0..WRITER_COUNT).map(|writer| format!("{phase} by {writer}")).collect();
            let writes =
                contents.iter().map(|content| put(backend, key, content, condition.clone()));
            let mut winners = Vec::new();
            for (content, result) in contents.iter().zip(join_all(writes).await) {
                match result {
                    Ok(etag) => winners.push((content, etag)),
                    Err(ErrorKind::PreconditionFailed | ErrorKind::Conflict) => {}
                    Err(kind) => panic!("{phase} of {key} failed with {kind}"),
                }
            }
            assert_eq!(winners.len(), 1, "{phase} of {key}");
            let (content, etag) = winners.remove(0);
            assert_eq!(read(backend, key).await.unwrap(), content.as_bytes());
            condition = Condition::Matches(etag);
        }
    }
}

/// Returns the keys and directories of all pages, and checks the page size.
async fn list_entries(backend: &dyn Backend, mut request: ListRequest) -> Vec<String> {
    let mut entries = Vec::new();
    loop {
        let page = backend.list_page(&request).await.unwrap();
        assert!(page.objects.len() + page.directories.len() <= request.max_keys);
        entries.extend(page.objects.into_iter().map(|object| object.key).chain(page.directories));
        request.page_token = page.next_page_token;
        if request.page_token.is_none() {
            return entries;
        }
    }
}

async fn check_listing(backend: &dyn Backend) {
    let keys = ["list/a/1", "list/a/2", "list/a/3", "list/b/1", "list/c/1", "list/c/2", "list/d/1"];
    for key in keys.into_iter().chain(["lisa", "lists/a"]) {
        put(backend, key, key, Condition::None).await.unwrap();
    }
    let request = ListRequest { max_keys: 2, ..ListRequest::new("list/") };
    assert_eq!(list_entries(backend, request.clone()).await, keys);
    let later_keys = ListRequest { start_after: Some("list/a/3".into()), ..request.clone() };
    assert_eq!(list_entries(backend, later_keys).await, keys[3..]);
    let directories = ListRequest { groups_directories: true, ..request };
    assert_eq!(
        list_entries(backend, directories).await,
        ["list/a/", "list/b/", "list/c/", "list/d/"]
    );
    assert_eq!(list_entries(backend, ListRequest::new("list/e")).await, [""; 0]);
    let page = backend.list_page(&ListRequest::new("list/b/")).await.unwrap();
    assert_eq!(page.objects, [backend.head("list/b/1").await.unwrap().unwrap()]);
}

/// A tenant's name may end with a dot, which Azure does not allow in a segment of a blob name.
async fn check_names_with_final_dots(backend: &dyn Backend) {
    let keys = ["a.-/1", "a../1", "a./1", "a./2", "a./2.", "a./2.-", "a.0/1", "a/1"]
        .map(|key| format!("dots/{key}"));
    for key in &keys {
        put(backend, key, key, Condition::Absent).await.unwrap();
    }
    let request = ListRequest { max_keys: 2, ..ListRequest::new("dots/") };
    for (index, key) in keys.iter().enumerate() {
        assert_eq!(read(backend, key).await.unwrap(), key.as_bytes());
        let later_keys = ListRequest { start_after: Some(key.clone()), ..request.clone() };
        assert_eq!(list_entries(backend, later_keys).await, keys[index + 1..]);
    }
    assert_eq!(list_entries(backend, ListRequest::new("dots/a..")).await, keys[1..2]);
    let directories = ListRequest { groups_directories: true, ..ListRequest::new("dots/a.") };
    assert_eq!(
        list_entries(backend, directories).await,
        ["dots/a.-/", "dots/a../", "dots/a./", "dots/a.0/"]
    );
    assert_eq!(backend.delete_many(&keys[..7]).await.unwrap(), [""; 0]);
    assert_eq!(list_entries(backend, request).await, keys[7..]);
}

async fn check_deletes(backend: &dyn Backend) {
    let keys: Vec<_> = (0..MAX_KEYS_PER_REQUEST).map(|index| format!("deletes/{index}")).collect();
    for key in [&keys[0], &keys[999], "deletes/kept"] {
        put(backend, key, "old", Condition::Absent).await.unwrap();
    }
    assert_eq!(backend.delete_many(&keys).await.unwrap(), [""; 0]);
    assert_eq!(list_entries(backend, ListRequest::new("deletes/")).await, ["deletes/kept"]);
    assert_eq!(read(backend, &keys[999]).await, None);
    put(backend, &keys[0], "new", Condition::Absent).await.unwrap();
    assert_eq!(read(backend, &keys[0]).await.unwrap(), "new");
}

async fn check_copies(backend: &dyn Backend, bucket: &Bucket) {
    put(backend, "copies/a", "content", Condition::Absent).await.unwrap();
    let pairs = ["copies/a", "copies/missing"].map(|key| (key.into(), format!("{key}.copy")));
    assert_eq!(bucket.copy_objects(pairs.into(), Priority::Log).await.unwrap(), ["copies/missing"]);
    assert_eq!(read(backend, "copies/a.copy").await.unwrap(), "content");
}
