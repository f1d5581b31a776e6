//! Traversals of a real citation graph, and the cost of a hub.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, json};

use crate::cases::check_every_state;
use crate::support::{Owner, get_test_directory, upsert};

type Adjacency<'a> = BTreeMap<&'a str, BTreeSet<&'a str>>;

fn create_edge(source: &str, label: &str, target: &str) -> Value {
    json!({"op": "upsert_edge", "source": source, "label": label, "target": target})
}

/// Returns (hop count, id) for every node within `max_depth` hops; `start` only through a cycle.
fn search_breadth_first<'a>(
    graph: &Adjacency<'a>,
    start: &'a str,
    max_depth: usize,
) -> Vec<(usize, &'a str)> {
    let (mut reached, mut seen, mut frontier) =
        (Vec::new(), BTreeSet::new(), BTreeSet::from([start]));
    for depth in 1..=max_depth {
        let neighbors = frontier.iter().filter_map(|node| graph.get(node)).flatten().copied();
        frontier = neighbors.filter(|node| seen.insert(*node)).collect();
        reached.extend(frontier.iter().map(|node| (depth, *node)));
    }
    reached
}

#[lantern_virtual_time::test]
#[ignore = "needs LANTERN_TEST_DATA"]
async fn cora_traversals_equal_a_breadth_first_search() {
    let directory = get_test_directory("LANTERN_TEST_DATA");
    let text = std::fs::read_to_string(directory.join("cora_citations.csv")).unwrap();
    let citations: Vec<_> =
        text.lines().skip(1).map(|line| line.split_once(",cites,").unwrap()).collect();
    let mut graphs: BTreeMap<&str, Adjacency> = BTreeMap::new();
    for &(source, target) in &citations {
        for (direction, from, to) in [
            ("out", source, target),
            ("in", target, source),
            ("both", source, target),
            ("both", target, source),
        ] {
            graphs.entry(direction).or_default().entry(from).or_default().insert(to);
        }
    }
    let papers: Vec<_> = graphs["both"].keys().copied().collect();
    assert_eq!((papers.len(), citations.len()), (2708, 5429));

    let owner = Owner::create().await;
    owner.commit(papers.iter().map(|id| upsert(id, json!({}))).collect()).await;
    for batch in citations.chunks(2000) {
        owner.tenant.checkpoint().await.unwrap();
        owner
            .commit(
                batch.iter().map(|(source, target)| create_edge(source, "cites", target)).collect(),
            )
            .await;
    }
    check_every_state(owner, async |owner| {
        // Paper 35 is the most cited one.
        for (index, start) in papers.iter().copied().step_by(80).chain(["35"; 4]).enumerate() {
            let max_depth = [1, 2, 3, 8][index % 4];
            for (direction, graph) in &graphs {
                let expected = search_breadth_first(graph, start, max_depth);
                let steps =
                    json!([{"direction": direction, "label": "cites", "max_depth": max_depth}]);
                let reachable = json!({"$reachable": {"start": start, "steps": steps}});
                assert_eq!(owner.count_rows(reachable).await, expected.len() as u64);
                for limit in [20, 10_000] {
                    let query =
                        json!({"type": "traverse", "start": start, "steps": steps, "limit": limit});
                    let result = owner.query_one(query).await;
                    assert_eq!(result.truncated, expected.len() > limit);
                    let mut actual = Vec::new();
                    for row in result.rows.as_ref().unwrap() {
                        let path = row.path.as_ref().unwrap();
                        assert_eq!((path[0].as_str(), path.last()), (start, Some(&row.id)));
                        assert!(
                            path.windows(2).all(|hop| graph[&*hop[0]].contains(&*hop[1])),
                            "{path:?}"
                        );
                        actual.push((path.len() - 1, row.id.as_str()));
                    }
                    assert_eq!(actual, expected[..expected.len().min(limit)], "{start} {steps}");
                }
            }
        }
    })
    .await;
}

/// Every other target is no row, and the smallest ids have the last label.
#[lantern_virtual_time::test]
async fn hub_queries_return_the_smallest_ids_across_labels() {
    let owner = Owner::create().await;
    let get_id = |index: usize| format!("{index:05}");
    let create_hub_edge = |index| create_edge("hub", ["z", "m", "a"][index / 3000], &get_id(index));
    owner.commit((0..9000).map(create_hub_edge).collect()).await;
    owner
        .commit(
            (0..9000).step_by(2).map(|index| upsert(&get_id(index), json!({"n": index}))).collect(),
        )
        .await;
    check_every_state(owner, async |owner| {
        for (step, first_index) in [
            (json!({}), 0),
            (json!({"label": "m"}), 3000),
            (json!({"filter": {"n": {"$gte": 5990}}}), 5990),
        ] {
            let result = owner
                .query_one(
                    json!({"type": "traverse", "start": "hub", "steps": [step], "limit": 10}),
                )
                .await;
            let ids: Vec<_> = result.rows.unwrap().into_iter().map(|row| row.id).collect();
            assert_eq!(
                ids,
                (0..10).map(|index| get_id(first_index + 2 * index)).collect::<Vec<_>>()
            );
            assert!(result.truncated);
        }
        let targets = ["00000", "02999", "03000", "04500", "08999", "09000"];
        let edges = owner
            .query_one(json!({"type": "edges", "source": "hub", "target": targets}))
            .await
            .edges;
        let found: Vec<_> =
            edges.unwrap().into_iter().map(|edge| edge.label + &edge.target).collect();
        assert_eq!(found, ["a08999", "m03000", "m04500", "z00000", "z02999"]);
    })
    .await;
}

#[lantern_virtual_time::test]
async fn neighbor_hints_into_a_run_without_live_rows_are_ignored() {
    let owner = Owner::create().await;
    let create_row = |index: u32| json!({"op": "upsert", "id": index.to_string()});
    let create_edge = |index: u32| json!({"op": "upsert_edge", "source": "hub", "label": "cites", "target": index.to_string()});
    owner.commit((0..100).map(create_row).collect()).await;
    owner.tenant.checkpoint().await.unwrap();
    owner.commit((0..100).map(create_edge).collect()).await;
    let filter =
        json!({"$reachable": {"start": {"ids": ["hub"]}, "steps": [{"direction": "out"}]}});
    assert_eq!(owner.count_rows(filter.clone()).await, 100);
    let deletion = json!({"op": "delete_where", "filter": {"$id": {"$gte": "0"}}, "edges": "none"});
    owner.commit(json!([deletion, create_row(7)])).await;
    assert_eq!(owner.count_rows(filter).await, 1);
}

#[lantern_virtual_time::test]
async fn pagerank_in_both_directions_counts_a_self_loop_once() {
    let owner = Owner::create().await;
    owner
        .commit(json!([
            upsert("a", json!({})),
            upsert("b", json!({})),
            create_edge("a", "cites", "a"),
            create_edge("a", "cites", "b")
        ]))
        .await;
    let result =
        owner.query_one(json!({"type": "pagerank", "start": "a", "direction": "both"})).await;
    // Half of the walks that leave `a` go to `b`, so the scores are in the ratio 1 to 0.425.
    let error = 1.0 / 1.425 - result.rows.unwrap()[0].score.unwrap();
    assert!((0.0..=result.error_bound.unwrap()).contains(&error), "{error}");
}
