//! A schema change succeeds only if its effect exists at some position after its lookup.

use lantern_api::{
    ErrorResponse, RequestConditions, TenantGeneration,
    TenantOperation::{self, *},
};
use serde_json::{Value, json};

use super::{DAY_SECONDS, TestTenant};

type Change = (TenantOperation, Value);

fn create_drop() -> Change {
    (DropField { name: "title".into() }, json!({}))
}

fn create_declaration() -> Change {
    (PutSchema, json!({"text": {"title": {"language": "english"}}}))
}

impl TestTenant {
    pub(super) async fn look_up_generation(&self) -> RequestConditions {
        let reply = self.send_request(GetGeneration, json!({})).await;
        match serde_json::from_value(reply.clone()) {
            Ok(ErrorResponse { error }) => error.find_next_generation().unwrap().into(),
            Err(_) => serde_json::from_value::<TenantGeneration>(reply).unwrap().into(),
        }
    }

    pub(super) async fn send_change(
        &self,
        change: &Change,
        conditions: &RequestConditions,
    ) -> Value {
        let ((operation, body), conditions) = (change.clone(), conditions.clone());
        let reply =
            self.cluster.send_conditional_request(0, self.name, operation, &body, conditions);
        reply.await.unwrap().body
    }
}

#[lantern_virtual_time::test]
async fn change_that_arrives_after_a_restore_succeeds_only_if_it_was_applied_before() {
    for change in [create_drop(), create_declaration()] {
        for was_applied in [false, true] {
            let tenant = TestTenant::start(DAY_SECONDS).await;
            let position = tenant.upsert_row("a", "text").await;
            // The same change before the lookup is no evidence for this call.
            tenant.send_change(&change, &Default::default()).await;
            tenant.restore_position(position).await;
            let conditions = tenant.look_up_generation().await;
            if was_applied {
                assert!(tenant.send_change(&change, &conditions).await["error"].is_null());
                tenant.crash_node().await;
            }
            for _ in 0..2 {
                let last_position = tenant.restore_position(position).await;
                let error = tenant.send_change(&change, &conditions).await["error"].take();
                match was_applied {
                    true => assert!(error.is_null(), "{change:?}: {error}"),
                    false => assert_eq!(
                        [&error["code"], &error["outcome"]],
                        ["schema_conflict", "refused"]
                    ),
                }
                let description = tenant.call_operation(Describe, json!({})).await;
                assert_eq!(description["position"], last_position);
            }
            tenant.cluster.kill_node(0);
        }
    }
}

#[lantern_virtual_time::test]
async fn declaration_that_arrives_after_a_drop_of_its_field_is_refused() {
    let tenant = TestTenant::start(0).await;
    let conditions = tenant.look_up_generation().await;
    tenant.send_change(&create_drop(), &conditions).await;
    let error = tenant.send_change(&create_declaration(), &conditions).await["error"].take();
    assert_eq!([&error["code"], &error["outcome"]], ["schema_conflict", "refused"]);
}

#[lantern_virtual_time::test]
async fn retry_whose_change_was_evicted_has_an_unknown_outcome() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    let conditions = tenant.look_up_generation().await;
    tenant.send_change(&create_drop(), &conditions).await;
    for _ in 0..256 {
        tenant.call_operation(DropField { name: "other".into() }, json!({})).await;
    }
    tenant.restore_position(0).await;
    let error = tenant.send_change(&create_drop(), &conditions).await["error"].take();
    assert_eq!([&error["code"], &error["outcome"]], ["schema_conflict", "unknown"]);
}

#[lantern_virtual_time::test]
async fn creating_put_that_loses_to_an_undelete_or_a_copy_declares_its_field() {
    let source = TestTenant::start(DAY_SECONDS).await;
    for change in [create_declaration(), create_drop()] {
        source.call_operation(change.0, change.1).await;
    }
    let copy = CopyFrom { source: source.name.parse().unwrap() };
    for (name, operation, body) in [
        ("target", copy, json!({"request_id": "copy", "target": "target"})),
        (source.name, Restore, json!({"request_id": "undelete"})),
    ] {
        let tenant = source.with_name(name);
        tenant.send_request(Delete, json!({})).await;
        let conditions = tenant.look_up_generation().await;
        tenant.call_operation(operation, body).await;
        let reply = tenant.send_change(&create_declaration(), &conditions).await;
        assert_eq!(reply["schema"]["text"], create_declaration().1["text"], "{name}");

        tenant.send_change(&create_drop(), &Default::default()).await;
        let reply = tenant.send_change(&create_declaration(), &conditions).await;
        assert_eq!(reply["schema"]["text"], json!({}), "{name}: {reply}");
    }
}

#[lantern_virtual_time::test]
async fn overtaken_declaration_without_conditions_is_applied_after_another_lookup() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    let (drop, declaration, conditions) = (create_drop(), create_declaration(), Default::default());
    for _ in 0..20 {
        let position = tenant.send_change(&drop, &conditions).await["position"].take();
        let (_, reply) = tokio::join!(
            tenant.send_change(&drop, &conditions),
            tenant.send_change(&declaration, &conditions)
        );
        assert!(reply["error"].is_null(), "{reply}");
        let page = tenant.call_operation(GetChanges, json!({"after": position})).await;
        assert!(page.to_string().contains("put_schema"), "{page}");
    }
}
