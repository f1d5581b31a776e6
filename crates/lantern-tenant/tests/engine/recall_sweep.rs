//! Compares approximate searches with exact ones, on a seeded sweep of distributions and group sizes.
//!
//! Each case checks vector searches, pages and hybrid searches, with and without filters. It does so with
//! the rows in one run, in memory and on shards, and on an empty cache. `LANTERN_RECALL_SEED` selects other seeds.

use lantern_api::{VectorEncoding, encode_vector};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::model::shards::RandomShards;
use crate::support::{Owner, remove_nulls, upsert};
use crate::vector_data::*;

/// A run of this many rows has 48 lists.
const ROW_COUNT: usize = 9000;
const QUERY_COUNT: usize = 24;
const COLD_QUERY_COUNT: usize = 4;

/// Each row is the sum of its group's center, of one of four offsets, and of noise.
#[derive(Clone, Copy, Debug)]
struct Distribution {
    metric: &'static str,
    dimension_count: usize,
    group_size: usize,
    /// The standard deviation of the noise, where that of the centers is 1.
    noise: f32,
    /// The weight of the offsets. A query has another one than its group, like a text in another language.
    offset_weight: f32,
    /// The standard deviation of the logarithm of a row's norm.
    norm_spread: f32,
    /// Multiplies every row.
    scale: f32,
}

const NEAR_DUPLICATES: Distribution = Distribution {
    metric: "cosine",
    dimension_count: 96,
    group_size: 30,
    noise: 0.02,
    offset_weight: 0.0,
    norm_spread: 0.0,
    scale: 1.0,
};

struct Case {
    description: String,
    distribution: Distribution,
    random: StdRng,
    centers: Vec<Vec<f32>>,
    offsets: Vec<Vec<f32>>,
    owner: Owner,
}

impl Case {
    async fn create(distribution: Distribution, seed: u64) -> Self {
        let Distribution { metric, dimension_count, group_size, .. } = distribution;
        let mut random = StdRng::seed_from_u64(seed);
        let [centers, offsets] = [ROW_COUNT.div_ceil(group_size), 4]
            .map(|count| sample_centers(&mut random, count, dimension_count));
        let owner = create_vector_owner(dimension_count, metric).await;
        let description = format!("seed {seed} of {distribution:?}");
        Self { description, distribution, random, centers, offsets, owner }
    }

    fn sample_point(&mut self, group: usize, offset_index: usize, noise: f32) -> Vec<f32> {
        let vector = sample_vector(&mut self.random, &self.centers[group], noise);
        let values = vector.iter().zip(&self.offsets[offset_index % self.offsets.len()]);
        values.map(|(value, offset)| value + self.distribution.offset_weight * offset).collect()
    }

    async fn write_rows(&mut self, indexes: impl Iterator<Item = usize>) {
        let Distribution { group_size, noise, norm_spread, scale, .. } = self.distribution;
        let rows = Vec::from_iter(indexes.map(|index| {
            let group = index / group_size;
            let factor = scale * sample_vector(&mut self.random, &[0.0], norm_spread)[0].exp();
            let mut vector = self.sample_point(group, group, noise);
            vector.iter_mut().for_each(|value| *value *= factor);
            let words =
                (0..2 + index % 5).map(|_| format!(" w{}", self.random.random_range(0..50)));
            // Each condition of the `$elemMatch` holds in every row, but both in one element only in odd groups.
            let items = json!([{"a": 1, "b": group % 2}, {"a": 0, "b": 1}]);
            let fields = json!({
                "v": encode_vector(&vector, VectorEncoding::Base64),
                "body": format!("g{group}{}", String::from_iter(words)),
                "slot": index % 13,
                "items": items,
            });
            upsert(&format!("{index:05}"), fields)
        }));
        for batch in rows.chunks(3000) {
            self.owner.commit(batch.into()).await;
        }
    }

    /// Returns a vector search and a hybrid search. `index` selects their filter and their text.
    fn create_searches(&mut self, index: usize) -> [Value; 2] {
        let group = self.random.random_range(0..self.centers.len());
        let mut search = create_vector_search(&self.sample_point(group, group + 1, 0.4), 10);
        search["filter"] = match index % 8 {
            1 | 5 => json!({"slot": 0}),
            3 => json!({"items": {"$elemMatch": {"a": 1, "b": 1}}}),
            _ => Value::Null,
        };
        let text = [format!("g{group} w1"), "absent".into(), "w2 w3".into()];
        let mut hybrid_search = search.clone();
        hybrid_search["text"] = json!({"field": "body", "query": text[index % 3]});
        if index % 8 == 6 {
            hybrid_search["limit_per"] = json!({"field": "slot", "limit": 1});
        }
        [search, hybrid_search].map(remove_nulls)
    }

    async fn check_searches(&mut self, layout: &str) {
        let (mut found_counts, description) = ([0; 2], format!("{}, {layout}", self.description));
        for index in 0..QUERY_COUNT {
            for (found_count, mut search) in
                found_counts.iter_mut().zip(self.create_searches(index))
            {
                let ids = find_ids(&self.owner, &search).await;
                search["offset"] = 0.into();
                let page_ids = find_ids(&self.owner, &search).await;
                search["vector"]["exact"] = true.into();
                let expected = find_ids(&self.owner, &search).await;
                assert_eq!(page_ids, expected, "the page of query {index}, {description}");
                assert_eq!(ids[0], expected[0], "the first row of query {index}, {description}");
                *found_count += expected.iter().filter(|id| ids.contains(id)).count();
            }
        }
        let recalls = found_counts.map(|count| count as f64 / (10 * QUERY_COUNT) as f64);
        assert!(recalls.iter().all(|&recall| recall >= 0.95), "{recalls:?}, {description}");
    }

    async fn check_cold_searches(&mut self) {
        for index in 0..COLD_QUERY_COUNT {
            let successor = self.owner.take_over().await;
            std::mem::replace(&mut self.owner, successor).tenant.stop();
            let [_, mut search] = self.create_searches(index);
            // The lower rows depend on estimates, and so show any change in the order of the scan.
            search["limit"] = 100.into();
            let cold_result = self.owner.query_one(search.clone()).await;
            assert_eq!(cold_result, self.owner.query_one(search).await, "{}", self.description);
        }
    }
}

async fn check_distributions(distributions: impl IntoIterator<Item = Distribution>) {
    let first_seed = std::env::var("LANTERN_RECALL_SEED").map_or(1, |seed| seed.parse().unwrap());
    for (seed, distribution) in (first_seed..).zip(distributions) {
        let mut case = Case::create(distribution, seed).await;
        case.write_rows(0..ROW_COUNT).await;
        case.owner.tenant.compact().await.unwrap();
        case.check_searches("one run").await;
        case.check_cold_searches().await;
        case.write_rows((0..ROW_COUNT).filter(|index| index / distribution.group_size % 3 == 0))
            .await;
        case.check_searches("a run and the memtable").await;
        case.owner.tenant.checkpoint().await.unwrap();
        case.owner.context.set_shard_router(RandomShards::new(&case.owner, 3));
        case.check_searches("shards").await;
        case.owner.tenant.stop();
    }
}

#[lantern_virtual_time::test]
async fn searches_match_exact_ones_among_small_groups_of_near_duplicates() {
    check_distributions(
        [5, 20, 45].map(|group_size| Distribution { group_size, ..NEAR_DUPLICATES }),
    )
    .await;
}

#[lantern_virtual_time::test]
async fn searches_match_exact_ones_among_large_groups_of_near_duplicates() {
    let cases = [(80, "euclidean", 0.02), (150, "dot", 1e-3), (600, "cosine", 1e-4)];
    check_distributions(cases.map(|(group_size, metric, noise)| Distribution {
        group_size,
        metric,
        noise,
        ..NEAR_DUPLICATES
    }))
    .await;
}

#[lantern_virtual_time::test]
async fn searches_match_exact_ones_if_the_nearest_rows_are_in_another_cluster() {
    let documents =
        Distribution { dimension_count: 320, group_size: 10, noise: 0.4, ..NEAR_DUPLICATES };
    let cases = [(0.75, "euclidean"), (0.85, "cosine"), (0.85, "dot")];
    check_distributions(cases.map(|(offset_weight, metric)| Distribution {
        offset_weight,
        metric,
        ..documents
    }))
    .await;
}

#[lantern_virtual_time::test]
async fn searches_match_exact_ones_at_extreme_norms() {
    let topics = Distribution { metric: "dot", group_size: 200, noise: 1.0, ..NEAR_DUPLICATES };
    check_distributions([
        Distribution { norm_spread: 8.0, ..topics },
        Distribution { scale: 1e-25, ..topics },
        Distribution { scale: 1e25, ..topics },
        Distribution { norm_spread: 4.0, metric: "euclidean", ..topics },
    ])
    .await;
}

#[lantern_virtual_time::test]
async fn searches_match_exact_ones_without_groups() {
    let cases = [(3, "euclidean"), (16, "cosine"), (200, "dot")];
    check_distributions(cases.map(|(dimension_count, metric)| Distribution {
        dimension_count,
        metric,
        group_size: 1,
        ..NEAR_DUPLICATES
    }))
    .await;
}
