//! Each request id has one outcome.

use futures::future::join_all;
use lantern_api::*;
use lantern_tenant::TenantError;
use serde_json::{Value, json};

use crate::support::*;

fn create_request(request_id: &str, fields: Value) -> Value {
    json!({"request_id": request_id, "operations": [upsert("a", fields)]})
}

#[lantern_virtual_time::test]
async fn retry_replays_the_first_outcome_wherever_the_record_is() {
    let mut owner = Owner::create().await;
    let committed = create_request(&owner.create_request_id(), json!({"n": 1}));
    let failed = json!({"request_id": "failed", "operations": [{"op": "patch", "id": "b"}]});
    let first_response = owner.send(committed.clone()).await.unwrap();
    let first_error = get_api_error(owner.send(failed.clone()).await);
    // The patch would succeed now.
    owner.commit(json!([upsert("b", json!({}))])).await;
    for stage in 0..6 {
        match stage {
            1 | 4 => owner = owner.take_over().await,
            2 => drop(owner.read_rows().await),
            3 => drop(owner.tenant.checkpoint().await.unwrap()),
            5 => drop(owner.tenant.compact().await.unwrap()),
            _ => {}
        }
        let expected = CommitResponse { replayed: true, ..first_response.clone() };
        assert_eq!(owner.send(committed.clone()).await.unwrap(), expected);
        assert_eq!(get_api_error(owner.send(failed.clone()).await), first_error);
        assert_eq!(owner.tenant.get_request("failed").await.unwrap(), RequestStatus::Aborted);
        assert_eq!(owner.tenant.get_log().get_last_position(), Position(3));
    }
}

#[lantern_virtual_time::test]
async fn concurrent_duplicates_share_one_position() {
    let owner = Owner::create().await;
    owner.send(create_request("first", json!({}))).await.unwrap();
    owner.tenant.release().await.unwrap();
    // Each copy now waits for the bucket between looking its id up and appending.
    let owner = owner.take_over().await;
    let responses = join_all((0..5).map(|_| owner.send(create_request("second", json!({}))))).await;
    let responses: Vec<_> = responses.into_iter().map(Result::unwrap).collect();
    assert!(responses.iter().all(|response| response.position == Position(2)));
    assert_eq!(responses.iter().filter(|response| !response.replayed).count(), 1);
}

#[lantern_virtual_time::test]
async fn retry_is_recognized_in_any_encoding_and_after_the_field_is_dropped() {
    let mut owner = Owner::create().await;
    let base64 = encode_vector(&[0.1, 2.0], VectorEncoding::Base64);
    owner.send(create_request("id", json!({"embedding": [0.1, 2], "n": 1}))).await.unwrap();
    for _ in 0..3 {
        let retry = create_request("id", json!({"n": 1.0, "embedding": base64}));
        assert!(owner.send(retry).await.unwrap().replayed);
        let error = get_api_error(
            owner.send(create_request("id", json!({"embedding": base64, "n": 2}))).await,
        );
        assert_eq!(error.code, ErrorCode::RequestIdReused);
        assert_eq!(error.details["first"], json!({"outcome": "committed", "position": 1}));
        owner.tenant.drop_field("embedding").await.unwrap();
        owner.tenant.checkpoint().await.unwrap();
        owner = owner.take_over().await;
    }
}

#[lantern_virtual_time::test]
async fn retry_is_recognized_after_its_field_becomes_a_vector() {
    let owner = Owner::create().await;
    let request = create_request("id", json!({"other": [1, 2]}));
    owner.send(request.clone()).await.unwrap();
    owner.commit(json!([{"op": "delete", "id": "a"}])).await;
    owner
        .tenant
        .update_schema(parse(json!({"vectors": {"other": {"dimensions": 2}}})))
        .await
        .unwrap();
    assert!(owner.send(request).await.unwrap().replayed);
}

#[lantern_virtual_time::test]
async fn resolve_aborts_an_unseen_id_for_good() {
    let owner = Owner::create().await;
    assert_eq!(owner.tenant.get_request("late").await.unwrap(), RequestStatus::NotSeen);
    assert_eq!(owner.tenant.resolve("late").await.unwrap(), RequestStatus::Aborted);
    let (response, status) =
        tokio::join!(owner.send(create_request("early", json!({}))), owner.tenant.resolve("early"));
    assert_eq!(status.unwrap(), RequestStatus::Committed { position: response.unwrap().position });

    let owner = owner.take_over().await;
    let error = get_api_error(owner.send(create_request("late", json!({}))).await);
    assert_eq!((error.code, error.outcome), (ErrorCode::RequestAborted, Outcome::Aborted));
}

#[lantern_virtual_time::test]
async fn uuid_expires_only_when_it_is_dropped() {
    let owner = Owner::create().await;
    let (dropped_id, permanent_id) = (owner.create_request_id(), "permanent");
    for request_id in [&dropped_id, permanent_id] {
        owner.send(create_request(request_id, json!({}))).await.unwrap();
    }
    owner.tenant.checkpoint().await.unwrap();
    let unused_id = owner.create_request_id();
    sleep_seconds(23 * 3600).await;
    owner.tenant.compact().await.unwrap();
    assert!(owner.send(create_request(&dropped_id, json!({}))).await.unwrap().replayed);

    sleep_seconds(2 * 3600).await;
    owner.tenant.compact().await.unwrap();
    let owner = owner.take_over().await;
    let error = get_api_error(owner.send(create_request(&dropped_id, json!({}))).await);
    assert_eq!(
        (error.code, error.outcome, error.retryable),
        (ErrorCode::RequestExpired, Outcome::Unknown, false)
    );
    assert_eq!(
        get_api_error(owner.tenant.resolve(&dropped_id).await).code,
        ErrorCode::RequestExpired
    );
    assert!(owner.send(create_request(permanent_id, json!({}))).await.unwrap().replayed);
    assert!(!owner.send(create_request(&unused_id, json!({}))).await.unwrap().replayed);
}

/// No reply may rest on an unconfirmed record, and none that waited for one may say `refused`.
#[lantern_virtual_time::test]
async fn deposed_owner_reports_unknown_for_all_that_depends_on_an_unconfirmed_record() {
    let owner = Owner::create().await;
    let successor = owner.take_over().await;
    let conditional = json!({"preconditions": [{"id": "a", "version": null}], "operations": []});
    let requests = [
        create_request("id", json!({})),
        create_request("id", json!({})),
        create_request("id", json!({"n": 1})),
        conditional,
    ];
    for result in join_all(requests.map(|request| owner.send(request))).await {
        let error = get_api_error(result);
        assert_eq!((error.code, error.outcome), (ErrorCode::Unavailable, Outcome::Unknown));
    }
    let result = owner.send(create_request("other", json!({}))).await;
    assert!(matches!(result, Err(TenantError::NotOwner)), "{result:?}");
    assert_eq!(successor.tenant.get_request("id").await.unwrap(), RequestStatus::NotSeen);
}

#[lantern_virtual_time::test]
async fn retry_may_respell_a_value_whose_field_has_become_a_vector() {
    let owner = Owner::create().await;
    let send = async |request_id: usize, point: &Value| {
        owner.send(create_request(&request_id.to_string(), json!({"point": point}))).await
    };
    let base64 = encode_vector(&[0.1, 2.0], VectorEncoding::Base64);
    let spellings = [json!([0.1, 2]), json!([f64::from(0.1f32), 2]), base64];
    for (request_id, point) in spellings.iter().enumerate() {
        send(request_id, point).await.unwrap();
    }
    let schema = json!({"vectors": {"point": {"dimensions": 2}}});
    owner.tenant.update_schema(parse(schema)).await.unwrap();
    sleep_seconds(5).await;
    for request_id in 0..spellings.len() {
        for point in &spellings {
            assert!(send(request_id, point).await.unwrap().replayed);
        }
        let error = get_api_error(send(request_id, &json!([0.1, 3])).await);
        assert_eq!(error.code, ErrorCode::RequestIdReused);
    }
}
