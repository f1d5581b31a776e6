//! Declaring and dropping fields.

use lantern_api::*;
use serde_json::json;

use crate::support::*;

#[lantern_virtual_time::test]
async fn declaration_is_idempotent_and_conflicts_with_other_vector_settings() {
    let owner = Owner::create().await;
    let declare = |schema| owner.tenant.update_schema(parse(schema));
    for _ in 0..2 {
        assert_eq!(declare(json!({"text": {"title": {}}})).await.unwrap(), Position(1));
    }
    let result = declare(json!({"vectors": {"embedding": {"dimensions": 3}}})).await;
    assert_eq!(get_api_error(result).code, ErrorCode::SchemaConflict);
    // The row is still unconfirmed when the declaration looks for it.
    let commit = owner.commit(json!([upsert("a", json!({"summary": 5}))]));
    let (_, result) = tokio::join!(commit, declare(json!({"text": {"summary": {}}})));
    assert_eq!(result.unwrap(), Position(3));

    let description = owner.take_over().await.tenant.describe("node").await.unwrap();
    assert_eq!(description.schema.text.keys().collect::<Vec<_>>(), ["body", "title"]);
    assert_eq!(description.indexing.keys().collect::<Vec<_>>(), ["summary"]);
}

#[lantern_virtual_time::test]
async fn patch_does_not_restore_a_field_whose_drop_is_unconfirmed() {
    let owner = Owner::create().await;
    let fields = json!({"secret": 1, "kept": 2, "embedding": [1, 0]});
    owner.commit(json!([upsert("stored", fields.clone())])).await;
    owner.tenant.checkpoint().await.unwrap();
    let create_patch = |id| json!({"op": "patch", "id": id, "set": {"patched": true}});
    let (_, first_drop, second_drop, _) = tokio::join!(
        owner.commit(json!([upsert("recent", fields)])),
        owner.tenant.drop_field("secret"),
        owner.tenant.drop_field("embedding"),
        owner.commit(json!([create_patch("stored"), create_patch("recent")])),
    );
    assert_eq!((first_drop.unwrap(), second_drop.unwrap()), (Position(3), Position(4)));
    let row = json!({"kept": 2, "patched": true});
    assert_eq!(owner.read_rows().await, json!({"stored": row, "recent": row}));
}

#[lantern_virtual_time::test]
async fn dropped_field_can_be_declared_anew() {
    let owner = Owner::create().await;
    owner.commit(json!([upsert("old", json!({"embedding": [1, 0]}))])).await;
    owner.tenant.checkpoint().await.unwrap();
    owner.tenant.drop_field("embedding").await.unwrap();
    let schema = json!({"vectors": {"embedding": {"dimensions": 3}}});
    owner.tenant.update_schema(parse(schema)).await.unwrap();
    owner.commit(json!([upsert("new", json!({"embedding": [1, 0, 2]}))])).await;
    let expected = json!({"old": {}, "new": {"embedding": [1.0, 0.0, 2.0]}});
    let owner = owner.take_over().await;
    assert_eq!(owner.read_rows().await, expected);
    owner.tenant.compact().await.unwrap();
    assert_eq!(owner.read_rows().await, expected);
}

#[lantern_virtual_time::test]
async fn text_field_takes_only_strings_and_null() {
    let owner = Owner::create().await;
    owner.commit(json!([upsert("a", json!({"body": null}))])).await;
    let patch_none = json!({"op": "patch_where", "filter": {"n": 1}, "set": {"body": 5}});
    for (request_id, operation) in
        [("1", upsert("b", json!({"body": ["x", 5]}))), ("2", patch_none)]
    {
        let request = parse(json!({"request_id": request_id, "operations": [operation]}));
        let error = get_api_error(owner.tenant.commit(request).await);
        assert_eq!((error.code, error.outcome), (ErrorCode::InvalidRequest, Outcome::Aborted));
        assert!(error.message.contains("text field \"body\""), "{error}");
    }
}

#[lantern_virtual_time::test]
async fn backlog_that_refuses_commits_admits_a_field_drop() {
    let options =
        lantern_tenant::TenantOptions { max_memtable_bytes: 100_000, ..Default::default() };
    let owner = Owner::create_with(options).await;
    let position = owner.write_rows(500, 1).await;
    assert_eq!(owner.tenant.drop_field("padding").await.unwrap(), position.next());
    let error = get_api_error(owner.send(json!({"operations": []})).await);
    assert_eq!(error.code, ErrorCode::Overloaded);
}

/// The check allocates nothing, so this compares the thread's CPU times, which exclude any waiting.
#[lantern_virtual_time::test]
async fn work_of_a_commit_does_not_grow_with_the_dots_of_text_paths() {
    use rustix::time::{ClockId, clock_gettime};
    let read_cpu_time =
        || std::time::Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let mut cpu_times = Vec::new();
    for suffix in ["_", "."] {
        let owner = Owner::create().await;
        let create_field = |index| (format!("a.{index}{}", suffix.repeat(500)), json!({}));
        let text = serde_json::Map::from_iter((0..50).map(create_field));
        owner.tenant.update_schema(parse(json!({"text": text}))).await.unwrap();
        let operations = json!([upsert("a", json!({"a": vec![json!({"b": 1}); 5000]}))]);
        let mut min_time = std::time::Duration::MAX;
        for _ in 0..3 {
            let start_time = read_cpu_time();
            owner.commit(operations.clone()).await;
            min_time = min_time.min(read_cpu_time() - start_time);
        }
        cpu_times.push(min_time);
    }
    assert!(cpu_times[1] < 10 * cpu_times[0], "{cpu_times:?}");
}

#[lantern_virtual_time::test]
async fn nested_values_outlive_the_drop_of_their_path_but_not_that_of_their_field() {
    for (name, keeps_value) in [("author.name", true), ("author", false)] {
        let owner = Owner::create().await;
        owner.tenant.update_schema(parse(json!({"text": {"author.name": {}}}))).await.unwrap();
        owner.commit(json!([upsert("a", json!({"author": {"name": "Noether"}}))])).await;
        owner.tenant.drop_field(name).await.unwrap();
        for _ in 0..2 {
            assert_eq!(owner.read_rows().await.to_string().contains("Noether"), keeps_value);
            let search =
                json!({"type": "search", "text": {"field": "author.name", "query": "Noether"}});
            let error = get_api_error(owner.query(json!({"queries": [search]})).await);
            assert_eq!(error.code, ErrorCode::InvalidRequest);
            owner.tenant.compact().await.unwrap();
        }
    }
}
