//! A followed URL is used only while a responsive node of the same database has it.

use super::*;

/// Answers every commit with `reply`. Returns the URL, and the database id that each commit names.
pub async fn start_node(
    reply: Reply,
    owner_url: &str,
    database_id: &str,
) -> (String, Arc<Mutex<Vec<String>>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let database_ids = Arc::new(Mutex::new(Vec::new()));
    let received_ids = database_ids.clone();
    let headers =
        [("lantern-owner", owner_url.to_owned()), ("lantern-database", database_id.to_owned())];
    let router = create_router().fallback(async move |request: Parts, _body: String| {
        let id = request.headers.get("lantern-database").map_or("", |id| id.to_str().unwrap());
        database_ids.lock().push(id.to_owned());
        (StatusCode::from_u16(reply.0).unwrap(), headers, reply.1)
    });
    tokio::spawn(axum::serve(listener, router).into_future());
    (url, received_ids)
}

fn create_following_tenant(url: String) -> TenantClient {
    create_tenant(ClientOptions { follow_owner: true, ..ClientOptions::new([url]) })
}

#[tokio::test]
async fn reply_from_the_followed_url_counts_only_if_it_names_the_same_database() {
    for (reply, database_id, expected_count) in [
        (create_commit_reply(), "first", 1),
        (create_commit_reply(), "second", 2),
        (create_error_reply(ErrorCode::Unauthenticated), "second", 2),
        ((403, b"<html>".to_vec()), "", 2),
    ] {
        let (owner_url, owner_ids) = start_node(reply, "", database_id).await;
        let (url, ids) = start_node(create_commit_reply(), &owner_url, "first").await;
        let tenant = create_following_tenant(url);
        for _ in 0..2 {
            tenant.commit(&Transaction::new().into()).await.unwrap();
        }
        assert_eq!(*ids.lock(), vec![""; expected_count]);
        assert_eq!(*owner_ids.lock(), ["first"]);
    }
}

#[tokio::test]
async fn owner_that_gave_no_valid_reply_is_tried_once_in_ten_seconds() {
    let (owner_url, owner_ids) = start_node((502, Vec::new()), "", "first").await;
    let (url, _) = start_node(create_commit_reply(), &owner_url, "first").await;
    let (tenant, start_time) = (create_following_tenant(url), std::time::Instant::now());
    for _ in 0..10 {
        tenant.commit(&Transaction::new().into()).await.unwrap();
    }
    assert!(owner_ids.lock().len() as u64 <= 1 + start_time.elapsed().as_secs() / 10);
}
