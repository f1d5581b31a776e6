//! The order of search results does not depend on `limit`, on the cache or on hidden rows.

use lantern_api::ErrorCode;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::support::{Owner, get_api_error, parse, sleep_seconds, upsert};

const DIMENSION_COUNT: usize = 384;

/// Values fall off by dimension, as those of embeddings do.
fn generate_vector(random: &mut StdRng) -> Vec<f32> {
    let generate_value = |index| random.random_range(-1.0..1.0) / (1.0 + index as f32 / 2.0);
    (0..DIMENSION_COUNT).map(generate_value).collect()
}

fn generate_text(random: &mut StdRng, word_count: usize) -> String {
    (0..word_count).map(|_| format!("w{} ", random.random_range(0..60))).collect()
}

/// Returns a vector search and a hybrid search.
fn generate_searches(random: &mut StdRng) -> [Value; 2] {
    let vector = json!({"field": "v", "value": generate_vector(random)});
    let text = json!({"field": "body", "query": generate_text(random, 2)});
    [Value::Null, text]
        .map(|text| json!({"type": "search", "vector": vector, "text": text, "select": []}))
}

async fn create_collection(random: &mut StdRng, row_count: usize) -> Owner {
    let owner = Owner::create().await;
    let schema = json!({"vectors": {"v": {"dimensions": DIMENSION_COUNT}}});
    owner.tenant.update_schema(parse(schema)).await.unwrap();
    let create_row = |index: usize| {
        let (vector, body) = (generate_vector(random), generate_text(random, 3 + index % 9));
        upsert(&format!("{index:05}"), json!({"v": vector, "body": body, "paper": index % 150}))
    };
    for batch in (0..row_count).map(create_row).collect::<Vec<_>>().chunks(3000) {
        owner.commit(batch.into()).await;
    }
    owner.tenant.compact().await.unwrap();
    owner
}

async fn find_scores(owner: &Owner, search: &Value, limit: usize) -> Vec<(String, f64)> {
    let mut search = search.clone();
    search["limit"] = limit.into();
    let rows = owner.query_one(search).await.rows.unwrap();
    rows.into_iter().map(|row| (row.id, row.score.unwrap())).collect()
}

#[lantern_virtual_time::test]
async fn smaller_limit_returns_a_prefix_of_a_larger_one() {
    let random = &mut StdRng::seed_from_u64(1);
    let owner = create_collection(random, 9000).await;
    for index in 0..30 {
        for mut search in generate_searches(random) {
            if index % 3 == 0 {
                search["limit_per"] = json!({"field": "paper", "limit": 4});
            }
            let max_limit = if search["text"].is_null() { 100 } else { 500 };
            let expected = find_scores(&owner, &search, max_limit).await;
            assert_eq!(expected.len(), max_limit);
            assert!(expected.is_sorted_by(|left, right| left.1 >= right.1));
            for limit in [1, 10, 11, 20, 41, 100, 101, 250].map(|limit| limit.min(max_limit)) {
                assert_eq!(find_scores(&owner, &search, limit).await, expected[..limit]);
            }
        }
    }
}

#[lantern_virtual_time::test]
async fn vector_search_drops_no_nearer_row_at_any_limit() {
    let random = &mut StdRng::seed_from_u64(1);
    let owner = create_collection(random, 9000).await;
    for _ in 0..200 {
        let [mut search, _] = generate_searches(random);
        let expected = find_scores(&owner, &search, 101).await;
        assert_eq!(expected.len(), 101);
        assert!(expected.is_sorted_by(|left, right| left.1 > right.1));
        for limit in [10, 40, 100] {
            assert_eq!(find_scores(&owner, &search, limit).await, expected[..limit]);
        }
        search["offset"] = 0.into();
        assert_eq!(find_scores(&owner, &search, 101).await, expected);
    }
}

#[lantern_virtual_time::test]
async fn large_limits_keep_their_recall_and_return_every_row() {
    let random = &mut StdRng::seed_from_u64(2);
    let owner = create_collection(random, 9000).await;
    for (limit, query_count) in [(10, 60), (20, 60), (100, 30), (1000, 5), (9000, 5)] {
        let mut found_count = 0;
        for _ in 0..query_count {
            let [mut search, hybrid_search] = generate_searches(random);
            assert_eq!(find_scores(&owner, &hybrid_search, limit).await.len(), limit);
            let rows = find_scores(&owner, &search, limit).await;
            assert_eq!(rows.len(), limit);
            search["vector"]["exact"] = true.into();
            let min_score = find_scores(&owner, &search, limit).await[limit - 1].1;
            found_count += rows.iter().filter(|row| row.1 >= min_score).count();
        }
        let recall = found_count as f64 / (limit * query_count) as f64;
        println!("recall@{limit} is {recall:.4}");
        assert!(recall >= 0.97, "recall@{limit} is {recall}");
    }
}

#[lantern_virtual_time::test]
async fn hybrid_search_keeps_its_recall_with_precise_and_with_coarse_codes() {
    let random = &mut StdRng::seed_from_u64(4);
    // Two distant clusters share one list, so the error of a code exceeds the distances within each.
    for cluster_distance in [0.0, 1000.0] {
        let owner = Owner::create().await;
        let schema =
            json!({"vectors": {"v": {"dimensions": DIMENSION_COUNT, "metric": "euclidean"}}});
        owner.tenant.update_schema(parse(schema)).await.unwrap();
        let create_row = |index: usize| {
            let (mut vector, body) = (generate_vector(random), generate_text(random, 5));
            vector[0] += cluster_distance * (index % 2) as f32;
            upsert(&format!("{index:05}"), json!({"v": vector, "body": body}))
        };
        owner.commit((0..2000).map(create_row).collect()).await;
        owner.tenant.compact().await.unwrap();
        let mut found_count = 0;
        for _ in 0..40 {
            let [_, mut search] = generate_searches(random);
            let rows = find_scores(&owner, &search, 10).await;
            search["vector"]["exact"] = true.into();
            let expected = find_scores(&owner, &search, 10).await;
            found_count +=
                rows.iter().filter(|row| expected.iter().any(|other| other.0 == row.0)).count();
        }
        assert!(
            found_count >= 390,
            "{found_count} of 400 rows at cluster_distance {cluster_distance}"
        );
    }
}

#[lantern_virtual_time::test]
async fn cold_and_warm_caches_give_the_same_scores() {
    let random = &mut StdRng::seed_from_u64(3);
    for row_count in [4000, 9000] {
        let mut owner = create_collection(random, row_count).await;
        for search in (0..5).flat_map(|_| generate_searches(random)) {
            let successor = owner.take_over().await;
            std::mem::replace(&mut owner, successor).tenant.stop();
            let cold_rows = find_scores(&owner, &search, 10).await;
            let mut exact_search = search.clone();
            exact_search["vector"]["exact"] = true.into();
            exact_search["select"] = json!(["*"]);
            find_scores(&owner, &exact_search, 400).await;
            assert_eq!(find_scores(&owner, &search, 10).await, cold_rows);
        }
    }
}

#[lantern_virtual_time::test]
async fn hybrid_search_with_limit_per_is_full() {
    // With the larger size, the last papers rank below every row that a result could have.
    for chunk_count in [120, 6000] {
        let owner = Owner::create().await;
        for paper in 0..5 {
            let body = format!("fence {}", "filler ".repeat(paper));
            let fields = json!({"paper": paper, "body": body, "embedding": [1, paper]});
            let create_row = |chunk| upsert(&format!("{paper}:{chunk:04}"), fields.clone());
            owner.commit((0..chunk_count).map(create_row).collect()).await;
        }
        let search = json!({
            "type": "search",
            "vector": {"field": "embedding", "value": [1, 0]},
            "text": {"field": "body", "query": "fence"},
            "limit_per": {"field": "paper", "limit": 1},
        });
        for limit in [5, 10] {
            let rows = find_scores(&owner, &search, limit).await;
            let papers: Vec<_> = rows.iter().map(|(id, _)| &id[..1]).collect();
            assert_eq!(papers, ["0", "1", "2", "3", "4"]);
        }
    }
}

#[lantern_virtual_time::test]
async fn results_under_a_permission_filter_equal_those_of_the_visible_rows_alone() {
    let random = &mut StdRng::seed_from_u64(4);
    let (full_owner, visible_owner) = (Owner::create().await, Owner::create().await);
    for owner in [&full_owner, &visible_owner] {
        owner.tenant.update_schema(parse(json!({"text": {"title": {}}}))).await.unwrap();
    }
    for batch in 0..3 {
        let create_row = |index: usize| {
            let fields = json!({
                "is_visible": index.is_multiple_of(3),
                "title": generate_text(random, 2),
                "body": generate_text(random, index % 30) + ["w1 w2", "w2"][index % 2],
                "embedding": [1.0, random.random_range(0.0..1.0)],
            });
            upsert(&format!("{index:04}"), fields)
        };
        // The batches overlap, so runs have dead rows. The last batch stays in memory.
        let mut rows: Vec<Value> = (batch * 200..batch * 200 + 300).map(create_row).collect();
        full_owner.tenant.checkpoint().await.unwrap();
        full_owner.commit(rows.clone().into()).await;
        rows.retain(|row| row["fields"]["is_visible"] == true);
        visible_owner.commit(rows.into()).await;
    }
    for match_mode in ["any", "all", "phrase"] {
        let text =
            json!({"fields": {"title": 2, "body": 1}, "query": "w1 w2", "match": match_mode});
        let queries = json!([
            {"type": "search", "text": text, "select": []},
            {"type": "search", "text": text, "filter": {"$id": {"$gte": "0300"}}, "select": []},
            {"type": "search", "text": text, "vector": {"field": "embedding", "value": [1, 0]}},
            {"type": "count", "group_by": "title", "limit": 3},
        ]);
        let request = json!({"filter": {"is_visible": true}, "queries": queries});
        let actual = full_owner.query(request).await.unwrap();
        let expected = visible_owner.query(json!({"queries": queries})).await.unwrap();
        assert_eq!(actual.results, expected.results);
    }
}

#[lantern_virtual_time::test]
async fn runs_rank_rare_and_common_terms_like_rows_in_memory() {
    let random = &mut StdRng::seed_from_u64(5);
    let (run_owner, memory_owner) = (Owner::create().await, Owner::create().await);
    for batch in 0..3 {
        let create_row = |index: usize| {
            let mut body = generate_text(random, index % 20) + &"common ".repeat(index % 4);
            body += if index % 37 == batch { "rare" } else { "" };
            upsert(&format!("{index:04}"), json!({"body": body}))
        };
        let rows: Vec<Value> = (batch * 400..batch * 400 + 600).map(create_row).collect();
        memory_owner.commit(rows.clone().into()).await;
        run_owner.commit(rows.into()).await;
        run_owner.tenant.checkpoint().await.unwrap();
    }
    for query in ["rare common", "rare w1 common", "rare w1 w2 w3 w4 w5 common"] {
        let search = json!({"type": "search", "text": {"field": "body", "query": query}});
        let expected = find_scores(&memory_owner, &search, 1000).await;
        for limit in [1, 10, 30, 100, 1000] {
            assert_eq!(find_scores(&run_owner, &search, limit).await, expected[..limit]);
        }
    }
    assert!(memory_owner.list_run_keys().is_empty());
}

#[lantern_virtual_time::test]
async fn pages_of_an_approximate_search_return_each_row_once() {
    let random = &mut StdRng::seed_from_u64(2);
    let owner = create_collection(random, 9000).await;
    let mut searches = generate_searches(random);
    for attempt_count in 0.. {
        assert!(attempt_count < 200, "no hybrid search has differed from the exact one");
        let mut exact_search = searches[1].clone();
        exact_search["vector"]["exact"] = true.into();
        if find_scores(&owner, &searches[1], 40).await
            != find_scores(&owner, &exact_search, 40).await
        {
            break;
        }
        searches = generate_searches(random);
    }
    check_pages(&owner, searches, 9000).await;

    // A run of this size has one list, so a code describes the vector itself.
    let owner = create_collection(random, 8000).await;
    let [row_vector, query_vector] = create_misjudged_vectors();
    owner.commit(json!([upsert("07999", json!({"v": row_vector, "paper": 0}))])).await;
    owner.tenant.compact().await.unwrap();
    let mut searches = generate_searches(random);
    searches.iter_mut().for_each(|search| search["vector"]["value"] = json!(query_vector));
    let mut exact_search = searches[0].clone();
    exact_search["vector"]["exact"] = true.into();
    assert_eq!(find_scores(&owner, &exact_search, 1).await[0].0, "07999");
    let rows = find_scores(&owner, &searches[0], 40).await;
    assert!(rows.iter().all(|row| row.0 != "07999"), "the vector search has missed no row");
    check_pages(&owner, searches, 8000).await;
}

/// Expects each of the `row_count` rows once in the pages of each search, with and without a boost.
async fn check_pages(owner: &Owner, searches: [Value; 2], row_count: usize) {
    let boost = json!({"field": "paper", "origin": 0, "half_life": 400});
    for (mut search, boost) in searches
        .into_iter()
        .flat_map(|search| [(search.clone(), json!(null)), (search, boost.clone())])
    {
        search["boost"] = boost;
        let mut ids = Vec::new();
        for limit in [10, 10, 25, 100, 2000, 6000, 800, 50, 100] {
            search["offset"] = ids.len().into();
            ids.extend(find_scores(owner, &search, limit).await.into_iter().map(|row| row.0));
        }
        ids.sort_unstable();
        assert!(
            ids.into_iter().eq((0..row_count).map(|index| format!("{index:05}"))),
            "{}",
            search["text"]
        );
    }
}

/// Applies the rotation of the storage format.
fn rotate_vector(mut values: Vec<f32>) -> Vec<f32> {
    let advance_state = |state: &u64| {
        Some(state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407))
    };
    for round in 0..3 {
        let states = std::iter::successors(Some(1), advance_state).skip(1 + 64 * round);
        for (value, state) in values.iter_mut().zip(states) {
            *value *= if state >> 63 == 0 { 1.0 } else { -1.0 };
        }
        for _ in 0..DIMENSION_COUNT.next_power_of_two().ilog2() {
            let sums = values.chunks(2).map(|pair| pair[0] + pair[1]);
            values = sums.chain(values.chunks(2).map(|pair| pair[0] - pair[1])).collect();
        }
    }
    values
}

/// Returns the vectors of a row and of a query that are near each other, although the signs of the
/// rotated row, which are its coarse code, point away from the query.
fn create_misjudged_vectors() -> [Vec<f32>; 2] {
    let create_vector = |first_value: f32, other_value: f32| {
        Vec::from_iter((0..DIMENSION_COUNT).map(|dimension| {
            let mut axis = vec![0.0; DIMENSION_COUNT];
            axis[dimension] = 1.0;
            let rotated_axis = rotate_vector(axis);
            let (first, others) = rotated_axis.split_at(DIMENSION_COUNT / 4);
            first_value * first.iter().sum::<f32>() + other_value * others.iter().sum::<f32>()
        }))
    };
    [create_vector(10.0, 1.0), create_vector(1.5, -1.0)]
}

#[lantern_virtual_time::test]
async fn pages_of_a_hybrid_search_keep_their_ranking_through_merges_and_commits() {
    let random = &mut StdRng::seed_from_u64(7);
    let owner = create_collection(random, 500).await;
    let create_row = |index: usize| {
        upsert(&index.to_string(), json!({"v": generate_vector(random), "body": "w1"}))
    };
    let position = owner.commit((0..500).map(create_row).collect()).await.position;
    let [_, mut search] = generate_searches(random);
    search["vector"]["exact"] = true.into();
    let expected = find_scores(&owner, &search, 90).await;
    search["vector"]["exact"] = false.into();
    search["offset"] = 0.into();
    assert_eq!(find_scores(&owner, &search, 30).await, expected[..30]);

    let other_search = json!({"type": "search", "text": search["text"], "offset": 0});
    find_scores(&owner, &other_search, 1).await;
    assert_eq!(owner.tenant.compact().await.unwrap().retained_by.len(), 1);
    search["offset"] = 30.into();
    assert_eq!(find_scores(&owner, &search, 30).await, expected[30..60]);

    owner.commit(json!([{"op": "delete", "id": expected[0].0}])).await;
    (search["offset"], search["limit"]) = (60.into(), 30.into());
    let request = json!({"at_position": position, "queries": [search]});
    let rows = owner.query(request.clone()).await.unwrap().results.remove(0).rows.unwrap();
    assert!(rows.iter().map(|row| &row.id).eq(expected[60..].iter().map(|row| &row.0)));

    sleep_seconds(500).await;
    assert!(owner.tenant.get_statistics().is_busy);
    sleep_seconds(200).await;
    assert_eq!(get_api_error(owner.query(request).await).code, ErrorCode::SnapshotExpired);
}

#[lantern_virtual_time::test]
async fn approximate_page_after_a_takeover_keeps_its_ranking_or_expires() {
    for is_pinned in [true, false] {
        let random = &mut StdRng::seed_from_u64(7);
        let owner = create_collection(random, 500).await;
        let settings = crate::support::parse(json!({"retention_seconds": 3600}));
        owner.tenant.update_settings(settings, u64::MAX).await.unwrap();
        let create_row = |index: usize| {
            upsert(&index.to_string(), json!({"v": generate_vector(random), "body": "w1"}))
        };
        let position = owner.commit((0..500).map(create_row).collect()).await.position;
        if is_pinned {
            owner.tenant.pin_snapshot(parse(json!({}))).await.unwrap();
        }
        owner.tenant.compact().await.unwrap();
        let [_, mut search] = generate_searches(random);
        search["offset"] = 0.into();
        let first_owner_rows = find_scores(&owner, &search, 90).await;

        let owner = owner.take_over().await;
        (search["offset"], search["limit"]) = (30.into(), 60.into());
        let mut request = json!({"at_position": position, "queries": [search]});
        let result = owner.query(request.clone()).await;
        if is_pinned {
            let rows = result.unwrap().results.remove(0).rows.unwrap();
            let rows = Vec::from_iter(rows.into_iter().map(|row| (row.id, row.score.unwrap())));
            assert_eq!(rows, first_owner_rows[30..]);
        } else {
            assert_eq!(get_api_error(result).code, ErrorCode::SnapshotExpired);
        }
        request["queries"][0]["vector"]["exact"] = true.into();
        assert_eq!(owner.query(request).await.unwrap().position, position);
    }
}

#[lantern_virtual_time::test]
async fn vector_id_of_a_hidden_row_fails_like_that_of_a_missing_row() {
    let owner = Owner::create().await;
    let search = json!({"type": "search", "vector": {"field": "embedding", "id": "secret"}});
    let request = json!({"filter": {"is_visible": true}, "queries": [search]});
    let expected = get_api_error(owner.query(request.clone()).await);
    owner.commit(json!([upsert("secret", json!({"embedding": [1, 0]}))])).await;
    assert_eq!(get_api_error(owner.query(request).await), expected);
}

#[lantern_virtual_time::test]
async fn element_filter_gives_the_same_rows_on_the_best_hits_as_before_the_ranking() {
    let random = &mut StdRng::seed_from_u64(8);
    let owner = Owner::create().await;
    for batch in 0..3 {
        let create_row = |index: usize| {
            let pages = [0, 100, random.random_range(0..100)];
            let fields = json!({"body": generate_text(random, index % 8) + "fence", "embedding": [1, index % 50], "pages": pages});
            upsert(&format!("{index}:{batch}"), fields)
        };
        owner.tenant.checkpoint().await.unwrap();
        owner.commit((0..400).map(create_row).collect()).await;
    }
    let (text, vector) = (
        json!({"field": "body", "query": "fence w1 w2"}),
        json!({"field": "embedding", "value": [1, 0]}),
    );
    for (text, vector) in [(&text, &Value::Null), (&Value::Null, &vector), (&text, &vector)] {
        for (bound, limit) in [(1, 5), (2, 5), (20, 5), (20, 30), (90, 30)] {
            let filter = json!({"pages": {"$elemMatch": {"$gt": 0, "$lt": bound}}});
            let mut search = json!({"type": "search", "text": text, "vector": vector, "filter": {"$or": [filter]}});
            let expected = find_scores(&owner, &search, limit).await;
            search["filter"] = filter;
            assert_eq!(find_scores(&owner, &search, limit).await, expected, "{search}");
        }
    }
}

#[lantern_virtual_time::test]
async fn boost_finds_recent_rows_at_any_depth_of_the_ranking() {
    let random = &mut StdRng::seed_from_u64(9);
    let owner = create_collection(random, 2000).await;
    let create_patch = |index: usize| {
        let time = format!("1969-12-31T23:{:02}:{:02}+01:00", index / 60, index % 60);
        json!({"op": "patch", "id": format!("{index:05}"), "set": {"time": time}})
    };
    owner.commit((0..2000).map(create_patch).collect()).await;
    let text_search = json!({"type": "search", "text": {"field": "body", "query": "w1 w2 w3 w4"}});
    for mut search in generate_searches(random).into_iter().chain([text_search]) {
        let mut rows = find_scores(&owner, &search, 2000).await;
        for (half_life, limit) in [(3.0, 10), (3.0, 80), (100.0, 10), (100.0, 300), (5000.0, 10)] {
            let compute_score = |(id, score): &(String, f64)| {
                score * 0.5f64.powf(score.signum() * id.parse::<f64>().unwrap() / half_life)
            };
            rows.sort_by(|left, right| compute_score(right).total_cmp(&compute_score(left)));
            search["boost"] =
                json!({"field": "time", "origin": "1969-12-31 22:00", "half_life": half_life});
            let boosted_rows = find_scores(&owner, &search, limit).await;
            assert!(
                boosted_rows.iter().map(|row| &row.0).eq(rows[..limit].iter().map(|row| &row.0)),
                "half_life {half_life}"
            );
        }
    }
}

#[lantern_virtual_time::test]
async fn indexed_search_returns_exactly_its_rows_within_max_distance() {
    let random = &mut StdRng::seed_from_u64(10);
    let owner = create_collection(random, 6000).await;
    for _ in 0..5 {
        let [mut search, mut hybrid_search] = generate_searches(random);
        let nearest_rows = find_scores(&owner, &search, 10).await;
        search["vector"]["max_distance"] = json!(-nearest_rows[6].1);
        assert_eq!(find_scores(&owner, &search, 10).await, nearest_rows[..7]);

        hybrid_search["vector"] = search["vector"].take();
        hybrid_search["text"]["min_score"] = json!(1e6);
        let fused_rows = find_scores(&owner, &hybrid_search, 50).await;
        assert!(fused_rows.iter().map(|row| &row.0).eq(nearest_rows[..7].iter().map(|row| &row.0)));
    }
}

#[lantern_virtual_time::test]
async fn diversified_search_only_appends_rows_for_a_larger_limit() {
    let random = &mut StdRng::seed_from_u64(11);
    let owner = create_collection(random, 6000).await;
    for mut search in generate_searches(random) {
        // Without `diversify`, an approximate hybrid search ranks the rows after the tenth by estimates.
        let mut exact_search = search.clone();
        exact_search["vector"]["exact"] = true.into();
        let plain_rows = find_scores(&owner, &exact_search, 30).await;
        search["diversify"] = json!({"field": "v", "lambda": 0.3, "candidates": 20});
        let rows = find_scores(&owner, &search, 30).await;
        assert_ne!(rows[..20], plain_rows[..20]);
        assert_eq!((&rows[0], &rows[20..]), (&plain_rows[0], &plain_rows[20..]));
        assert_eq!(find_scores(&owner, &search, 5).await, rows[..5]);
    }
}

#[lantern_virtual_time::test]
async fn boost_keeps_the_order_of_a_side_with_weight_zero() {
    let random = &mut StdRng::seed_from_u64(10);
    let owner = create_collection(random, 300).await;
    let [_, mut search] = generate_searches(random);
    (search["vector"]["weight"], search["text"]["query"]) = (0.into(), "absent".into());
    let list_ids = |rows: Vec<(String, f64)>| Vec::from_iter(rows.into_iter().map(|row| row.0));
    let mut expected_ids = list_ids(find_scores(&owner, &search, 300).await);
    expected_ids.rotate_right(1);
    owner.commit(json!([{"op": "patch", "id": expected_ids[0], "set": {"year": 900}}])).await;
    search["boost"] = json!({"field": "year", "origin": 0, "half_life": 1});
    for limit in [1, 3, 300] {
        assert_eq!(list_ids(find_scores(&owner, &search, limit).await), expected_ids[..limit]);
    }
}

#[lantern_virtual_time::test]
async fn boosted_search_is_full_although_capped_values_fill_the_best_10_000_rows() {
    let owner = Owner::create().await;
    let create_row = |index: usize| {
        let paper = index.saturating_sub(10_989);
        let fields = json!({"embedding": [10, paper + 1], "body": "log", "paper": paper});
        upsert(&format!("{index:05}"), fields)
    };
    for indexes in [0..5500, 5500..11_000] {
        owner.commit(indexes.map(create_row).collect()).await;
    }
    for text in [None, Some(json!({"field": "body", "query": "log"}))] {
        let mut search = json!({
            "type": "search",
            "vector": {"field": "embedding", "value": [1, 0]},
            "boost": {"field": "paper", "origin": 0, "half_life": 100},
            "limit_per": {"field": "paper", "limit": 2},
        });
        search.as_object_mut().unwrap().extend(text.map(|text| ("text".into(), text)));
        let rows = find_scores(&owner, &search, 5).await;
        let ids = Vec::from_iter(rows.iter().map(|row| row.0.as_str()));
        assert_eq!(ids, ["00000", "00001", "10990", "10991", "10992"], "{search}");
        assert!(rows.is_sorted_by(|left, right| left.1 >= right.1), "{rows:?}");
    }
}

#[lantern_virtual_time::test]
async fn limit_per_excludes_capped_arrays_without_reading_their_rows() {
    let owner = Owner::create().await;
    let create_row =
        |index: u32| upsert(&index.to_string(), json!({"body": "log", "tags": ["a", "b"]}));
    owner.commit((0..5000).map(create_row).collect()).await;
    let search = json!({
        "type": "search",
        "text": {"field": "body", "query": "log"},
        "limit_per": {"field": "tags", "limit": 1},
    });
    let response = json!(owner.query(json!({"explain": true, "queries": [search]})).await.unwrap());
    assert_eq!(response["results"][0]["rows"].as_array().unwrap().len(), 1);
    let row_count = response["explain"]["counts"]["rows_read"].as_u64().unwrap();
    assert!(row_count < 1000, "the search read {row_count} rows");
}

#[lantern_virtual_time::test]
async fn limit_per_excludes_no_subset_or_superset_of_a_capped_array() {
    let owner = Owner::create().await;
    let long_tag = "t".repeat(100);
    let create_row = |index: u32| {
        let tags = if index.is_multiple_of(2) {
            json!(["b", long_tag])
        } else {
            json!([long_tag, "b", "b"])
        };
        upsert(&format!("a{index}"), json!({"body": "log", "tags": tags}))
    };
    owner.commit((0..3000).map(create_row).collect()).await;
    let other_tags = [
        json!(["b"]),
        json!([long_tag]),
        json!(["a", "b", long_tag]),
        json!(["b", long_tag, "z"]),
        json!(["b", format!("{long_tag}t")]),
        json!([]),
    ];
    let create_row =
        |(index, tags)| upsert(&format!("b{index}"), json!({"body": "log", "tags": tags}));
    owner.commit(other_tags.iter().enumerate().map(create_row).collect()).await;
    let search = json!({
        "type": "search",
        "text": {"field": "body", "query": "log"},
        "limit_per": {"field": "tags", "limit": 1},
    });
    for _ in 0..2 {
        let response = owner.query(json!({"explain": true, "queries": [search]})).await.unwrap();
        let ids = Vec::from_iter(response.results[0].rows.iter().flatten().map(|row| &row.id));
        assert_eq!(ids, ["a0", "b0", "b1", "b2", "b3", "b4", "b5"]);
        assert!(response.explain.unwrap().counts.unwrap().rows_read < 100);
        owner.tenant.checkpoint().await.unwrap();
    }
}
