//! The recall of approximate vector search, on runs that are large enough to have several lists.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::support::{Owner, parse, remove_nulls, upsert};
use crate::vector_data::*;

const ROW_COUNT: usize = 24_000;
const TOPIC_COUNT: usize = 40;
const QUERY_COUNT: usize = 20;

/// Vectors around one centre for each topic.
#[derive(Clone, Copy, Debug)]
struct Distribution {
    metric: &'static str,
    dimension_count: usize,
    /// The spread of the centres, relative to that of the vectors around them.
    separation: f32,
    /// Added to every value.
    offset: f32,
    /// This many consecutive rows are within 0.001 of one vector in each dimension.
    duplicate_count: usize,
}

struct Collection {
    distribution: Distribution,
    random: StdRng,
    owner: Owner,
    /// The topic and the vector of each row; `None` once it is deleted.
    rows: Vec<Option<(usize, Vec<f32>)>>,
}

impl Collection {
    /// Writes the rows one topic after another, and merges them into one run.
    async fn create(distribution: Distribution) -> Self {
        let owner = Owner::create().await;
        let field =
            json!({"dimensions": distribution.dimension_count, "metric": distribution.metric});
        owner.tenant.update_schema(parse(json!({"vectors": {"v": field}}))).await.unwrap();
        let mut collection = Self {
            distribution,
            random: StdRng::seed_from_u64(1),
            owner,
            rows: vec![None; ROW_COUNT],
        };
        collection.write_rows((0..ROW_COUNT).map(|row| (row, row * TOPIC_COUNT / ROW_COUNT))).await;
        collection.owner.tenant.compact().await.unwrap();
        collection
    }

    fn generate_vector(&mut self, topic: usize) -> Vec<f32> {
        let Distribution { dimension_count, separation, offset, .. } = self.distribution;
        let mut center = StdRng::seed_from_u64(100 + topic as u64);
        let generate_value = |_| {
            offset
                + separation * center.random_range(-1.0..1.0)
                + self.random.random_range(-1.0..1.0)
        };
        (0..dimension_count).map(generate_value).collect()
    }

    async fn write_rows(&mut self, rows: impl Iterator<Item = (usize, usize)>) {
        let (mut operations, mut original) = (Vec::new(), Vec::new());
        for (index, (row, topic)) in rows.enumerate() {
            let vector = if index % self.distribution.duplicate_count == 0 {
                original = self.generate_vector(topic);
                original.clone()
            } else {
                original
                    .iter()
                    .map(|value| value + self.random.random_range(-0.001..0.001))
                    .collect()
            };
            operations.push(upsert(
                &format!("{row:05}"),
                json!({"v": vector, "topic": topic, "slot": row % 1000}),
            ));
            self.rows[row] = Some((topic, vector));
        }
        for batch in operations.chunks(6000.min(1_000_000 / self.distribution.dimension_count)) {
            self.owner.commit(batch.into()).await;
        }
    }

    fn compute_distance(&self, left: &[f32], right: &[f32]) -> f64 {
        let sum = |term: fn(f64, f64) -> f64| -> f64 {
            left.iter().zip(right).map(|(&left, &right)| term(left.into(), right.into())).sum()
        };
        match self.distribution.metric {
            "cosine" => 1.0 - sum(|a, b| a * b) / (sum(|a, _| a * a) * sum(|_, b| b * b)).sqrt(),
            "dot" => -sum(|a, b| a * b),
            _ => sum(|a, b| (a - b) * (a - b)).sqrt(),
        }
    }

    /// Checks that results are full, allowed and at their exact distances, and that their recall
    /// is at least 0.95. Queries come from the first five topics.
    async fn check_recall(&mut self, filter: Value, is_allowed: impl Fn(usize, usize) -> bool) {
        let mut found_count = 0;
        for index in 0..QUERY_COUNT {
            let query = self.generate_vector(index % 5);
            let get_distance = |row: usize| {
                let (_, vector) =
                    self.rows[row].as_ref().filter(|(topic, _)| is_allowed(row, *topic))?;
                Some(self.compute_distance(&query, vector))
            };
            let mut distances: Vec<f64> = (0..ROW_COUNT).filter_map(get_distance).collect();
            let tenth_distance = *distances.select_nth_unstable_by(9, f64::total_cmp).1;
            let search = remove_nulls(
                json!({"type": "search", "vector": {"field": "v", "value": query}, "filter": filter}),
            );
            let results = self.owner.query_one(search).await.rows.unwrap();
            assert_eq!(results.len(), 10);
            for result in results {
                let expected =
                    get_distance(result.id.parse().unwrap()).expect("the row is allowed");
                assert!(
                    (result.distance.unwrap() - expected).abs() <= 1e-9 * expected.abs().max(1.0)
                );
                found_count += usize::from(expected <= tenth_distance);
            }
        }
        let recall = found_count as f64 / (10 * QUERY_COUNT) as f64;
        assert!(recall >= 0.95, "recall {recall} of {:?} under {filter}", self.distribution);
    }

    async fn check_filters(&mut self) {
        for limit in [1000, 300, 30, 2] {
            self.check_recall(json!({"slot": {"$lt": limit}}), |row, _| row % 1000 < limit).await;
        }
        self.check_recall(json!({"topic": {"$gte": 30}}), |_, topic| topic >= 30).await;
    }
}

const CLUSTERED: Distribution = Distribution {
    metric: "cosine",
    dimension_count: 48,
    separation: 1.5,
    offset: 0.0,
    duplicate_count: 1,
};

#[lantern_virtual_time::test]
async fn recall_holds_under_filters_for_every_metric_and_distribution() {
    for distribution in [
        CLUSTERED,
        Distribution { separation: 0.0, ..CLUSTERED },
        Distribution { offset: 10.0, ..CLUSTERED },
        Distribution { metric: "dot", offset: 0.5, ..CLUSTERED },
        Distribution {
            metric: "euclidean",
            dimension_count: 24,
            separation: 0.5,
            offset: 1e4,
            ..CLUSTERED
        },
        Distribution { metric: "euclidean", dimension_count: 8, separation: 1000.0, ..CLUSTERED },
    ] {
        Collection::create(distribution).await.check_filters().await;
    }
}

#[lantern_virtual_time::test]
async fn recall_holds_among_near_duplicates() {
    for (dimension_count, duplicate_count) in [(16, 10), (32, 40)] {
        let metric = "euclidean";
        let distribution =
            Distribution { metric, dimension_count, duplicate_count, separation: 0.0, offset: 0.0 };
        Collection::create(distribution).await.check_filters().await;
    }
}

/// Rows that are all scanned, here the overwritten ones, must not end the scan of lists early.
#[lantern_virtual_time::test]
async fn recall_holds_when_most_rows_of_a_large_run_have_moved() {
    let mut collection = Collection::create(Distribution { separation: 0.0, ..CLUSTERED }).await;
    collection.write_rows((0..ROW_COUNT).filter(|row| row % 5 < 3).map(|row| (row, 0))).await;
    collection.check_recall(json!(null), |_, _| true).await;
}

#[lantern_virtual_time::test]
async fn recall_holds_after_overwrites_deletions_and_a_takeover() {
    let mut collection = Collection::create(CLUSTERED).await;
    // The topics of the queries lose most of their rows, and stay in the same run.
    let deleted_rows = (0..3000).filter(|row| row % 400 != 0);
    let mut operations = Vec::new();
    for row in deleted_rows {
        collection.rows[row] = None;
        operations.push(json!({"op": "delete", "id": format!("{row:05}")}));
    }
    collection.owner.commit(operations.into()).await;
    collection.check_filters().await;
    collection.write_rows((4000..22_000).map(|row| (row, row % TOPIC_COUNT))).await;
    collection.check_filters().await;
    collection.owner.tenant.checkpoint().await.unwrap();
    collection.owner = collection.owner.take_over().await;
    collection.check_filters().await;
}

async fn create_compacted_owner(metric: &str, vectors: &[Vec<f32>]) -> Owner {
    let owner = create_vector_owner(vectors[0].len(), metric).await;
    write_vectors(&owner, "", vectors).await;
    owner.tenant.compact().await.unwrap();
    owner
}

/// Returns the mean recall@10 of `queries`.
async fn measure_recall(owner: &Owner, queries: &[Vec<f32>]) -> f64 {
    measure_filtered_recall(owner, queries, Value::Null).await
}

pub async fn measure_filtered_recall(owner: &Owner, queries: &[Vec<f32>], filter: Value) -> f64 {
    let mut found_count = 0;
    for query in queries {
        let mut search = create_vector_search(query, 10);
        search["filter"] = filter.clone();
        search = remove_nulls(search);
        let ids = find_ids(owner, &search).await;
        search["vector"]["exact"] = true.into();
        found_count += find_ids(owner, &search).await.iter().filter(|id| ids.contains(id)).count();
    }
    found_count as f64 / (10 * queries.len()) as f64
}

#[lantern_virtual_time::test]
async fn recall_holds_for_small_clusters_under_dot() {
    let random = &mut StdRng::seed_from_u64(1);
    let [large_centers, small_centers] = [100, 50].map(|count| sample_centers(random, count, 256));
    let large_clusters = large_centers.iter().cycle().take(40_000);
    let centers = large_clusters.chain(small_centers.iter().cycle().take(500));
    let vectors = Vec::from_iter(centers.map(|center| sample_vector(random, center, 0.5)));
    let owner = create_compacted_owner("cosine", &vectors).await;
    assert!(measure_recall(&owner, &small_centers).await >= 0.95);
    let owner = create_compacted_owner("dot", &vectors).await;
    let recall = measure_recall(&owner, &small_centers).await;
    assert!(recall >= 0.95, "recall is {recall}");
}

#[lantern_virtual_time::test]
async fn recall_holds_for_queries_between_loose_groups() {
    let random = &mut StdRng::seed_from_u64(1);
    let [centers, queries] = [2500, 100].map(|count| sample_centers(random, count, 32));
    let row_centers = centers.iter().flat_map(|center| [center; 40]);
    let vectors = Vec::from_iter(row_centers.map(|center| sample_vector(random, center, 0.17)));
    let owner = create_compacted_owner("euclidean", &vectors).await;
    assert!(measure_recall(&owner, &centers[..20]).await >= 0.95);
    let recall = measure_recall(&owner, &queries).await;
    assert!(recall >= 0.95, "recall is {recall}");
}

#[lantern_virtual_time::test]
async fn recall_holds_for_outliers_of_large_norm_under_dot() {
    let random = &mut StdRng::seed_from_u64(1);
    let centers = sample_centers(random, 50, 64);
    let row_centers = centers.iter().cycle().take(20_000);
    let mut vectors = Vec::from_iter(row_centers.map(|center| sample_vector(random, center, 0.5)));
    vectors.extend((0..20).map(|_| sample_vector(random, &[0.0; 64], 50.0)));
    let recall = measure_recall(&create_compacted_owner("dot", &vectors).await, &centers).await;
    assert!(recall >= 0.95, "recall is {recall}");
}

#[lantern_virtual_time::test]
async fn recall_holds_among_near_duplicates_under_a_filter_that_empties_lists() {
    let random = &mut StdRng::seed_from_u64(1);
    let centers = sample_centers(random, 1200, 8);
    let row_centers = centers.iter().flat_map(|center| [center; 50]);
    let vectors = row_centers.map(|center| sample_vector(random, center, 0.001));
    let (allowed, excluded): (Vec<_>, Vec<_>) = vectors.partition(|vector| vector[0] > 0.5);
    let owner = create_vector_owner(8, "cosine").await;
    write_vectors(&owner, "a", &allowed).await;
    write_vectors(&owner, "b", &excluded).await;
    owner.tenant.compact().await.unwrap();
    let queries = Vec::from_iter(centers.into_iter().filter(|center| center[0] < 0.0).take(200));
    // A missed list loses a whole result, which the mean of all queries would hide.
    for queries in queries.chunks(10) {
        let recall = measure_filtered_recall(&owner, queries, json!({"$id": {"$lt": "b"}})).await;
        assert!(recall >= 0.95, "recall is {recall}");
    }
}

#[lantern_virtual_time::test]
async fn recall_holds_for_slightly_larger_norms_among_similar_vectors_under_dot() {
    let random = &mut StdRng::seed_from_u64(1);
    let centers = Vec::from_iter((0..100).map(|_| sample_vector(random, &[12.0; 64], 1.0)));
    let vectors = Vec::from_iter((0..30_000).map(|index| {
        let vector = sample_vector(random, &centers[index % 100], 0.5);
        let norm = vector.iter().map(|value| value * value).sum::<f32>().sqrt();
        let factor = if index < 20 { 1.009 / norm } else { 1.0 / norm };
        Vec::from_iter(vector.iter().map(|value| value * factor))
    }));
    let recall = measure_recall(&create_compacted_owner("dot", &vectors).await, &centers).await;
    assert!(recall >= 0.95, "recall is {recall}");
}

fn mix_vectors(left: &[f32], right: &[f32], left_share: f32) -> Vec<f32> {
    left.iter().zip(right).map(|(a, b)| left_share * a + (1.0 - left_share) * b).collect()
}

/// The queries and 8 rows have another offset than all other rows, like texts among images.
#[lantern_virtual_time::test]
async fn recall_holds_for_a_rare_modality() {
    let random = &mut StdRng::seed_from_u64(1);
    let [topics, offsets] = [80, 2].map(|count| sample_centers(random, count, 96));
    let vectors = Vec::from_iter((0..20_040).map(|index| {
        let topic = &topics[random.random_range(0..80)];
        mix_vectors(&sample_vector(random, topic, 0.6), &offsets[usize::from(index < 48)], 0.45)
    }));
    let (queries, rows) = vectors.split_at(40);
    for metric in ["cosine", "dot", "euclidean"] {
        let recall = measure_recall(&create_compacted_owner(metric, rows).await, queries).await;
        assert!(recall >= 0.95, "recall is {recall} under {metric}");
    }
}

/// Ten rows lie between the query's cluster and other clusters, in the lists of those.
#[lantern_virtual_time::test]
async fn recall_holds_for_outliers_if_the_cluster_of_the_query_is_excluded() {
    // In the second case, the outliers are as near to their centroids as all other rows are.
    for (query_share, deviation) in [(0.42, 0.3), (0.33, 0.15)] {
        let random = &mut StdRng::seed_from_u64(1);
        let [queries, centers] = [30, 120].map(|count| sample_centers(random, count, 64));
        let excluded =
            Vec::from_iter((0..12_000).map(|i| sample_vector(random, &queries[i % 30], 0.5)));
        let mut allowed =
            Vec::from_iter((0..48_000).map(|i| sample_vector(random, &centers[i % 120], 0.5)));
        for query in queries.iter().cycle().take(300) {
            let center = mix_vectors(query, &centers[random.random_range(0..120)], query_share);
            allowed.push(sample_vector(random, &center, deviation));
        }
        let owner = create_vector_owner(64, "cosine").await;
        write_vectors(&owner, "a", &allowed).await;
        write_vectors(&owner, "b", &excluded).await;
        owner.tenant.compact().await.unwrap();
        let recall = measure_filtered_recall(&owner, &queries, json!({"$id": {"$lt": "b"}})).await;
        assert!(recall >= 0.95, "recall is {recall} under a filter at query_share {query_share}");
        for indexes in [0..6000, 6000..12_000] {
            let create_deletion = |index| json!({"op": "delete", "id": format!("b{index}")});
            owner.commit(indexes.map(create_deletion).collect()).await;
        }
        let recall = measure_recall(&owner, &queries).await;
        assert!(recall >= 0.95, "recall is {recall} after deletions at query_share {query_share}");
    }
}

/// A row shares one topic with the query and is in the list of another.
#[lantern_virtual_time::test]
async fn recall_holds_for_rows_that_mix_several_topics() {
    let random = &mut StdRng::seed_from_u64(1);
    let topics = sample_centers(random, 512, 128);
    let vectors = Vec::from_iter((0..20_200).map(|_| {
        let [first, second, third] = [(); 3].map(|()| &topics[random.random_range(0..512)]);
        let pair = mix_vectors(first, second, random.random_range(0.3..0.7));
        mix_vectors(&pair, third, random.random_range(0.5..0.8))
    }));
    let (queries, rows) = vectors.split_at(200);
    let recall = measure_recall(&create_compacted_owner("cosine", rows).await, queries).await;
    assert!(recall >= 0.98, "recall is {recall}");
}

/// The number of lists in a run of 30,000 vectors. A scan of all codes reads a block for each.
const LIST_COUNT: u64 = 176;

/// Returns the mean number of blocks that a search for one of `queries` reads, once they are in memory.
async fn count_warm_blocks(owner: &Owner, queries: &[Vec<f32>], offset: Option<usize>) -> u64 {
    let mut block_count = 0;
    for query in queries {
        let mut search = create_vector_search(query, 10);
        search["offset"] = offset.into();
        let request = json!({"queries": [search], "explain": true});
        owner.query(request.clone()).await.unwrap();
        let counts = owner.query(request).await.unwrap().explain.unwrap().counts.unwrap();
        block_count += counts.cache_hits + counts.cache_misses;
    }
    block_count / queries.len() as u64
}

/// Returns 20 queries and 30,000 rows in 50 clusters. The logarithm of a norm has the deviation `norm_spread`.
fn sample_clusters(deviation: f32, norm_spread: f32) -> (Vec<Vec<f32>>, Vec<Vec<f32>>) {
    let random = &mut StdRng::seed_from_u64(1);
    let centers = sample_centers(random, 50, 64);
    let mut queries = Vec::from_iter(
        (0..30_020).map(|index| sample_vector(random, &centers[index % 50], deviation)),
    );
    for vector in &mut queries {
        let norm = vector.iter().map(|value| value * value).sum::<f32>().sqrt();
        let factor = sample_vector(random, &[0.0], norm_spread)[0].exp();
        vector.iter_mut().for_each(|value| *value = *value / norm * factor);
    }
    let rows = queries.split_off(20);
    (queries, rows)
}

#[lantern_virtual_time::test]
async fn search_within_a_cluster_reads_few_lists() {
    let (queries, rows) = sample_clusters(0.5, 0.0);
    for metric in ["cosine", "dot", "euclidean"] {
        let count =
            count_warm_blocks(&create_compacted_owner(metric, &rows).await, &queries, None).await;
        // About 80 of these blocks hold the fine codes and the rows of the query's own cluster.
        assert!(count < 100, "{metric} read {count} blocks");
    }
}

#[lantern_virtual_time::test]
async fn page_within_a_cluster_is_exact_and_skips_the_lists_of_other_clusters() {
    let (queries, rows) = sample_clusters(0.3, 0.0);
    for metric in ["cosine", "dot", "euclidean"] {
        let owner = create_compacted_owner(metric, &rows).await;
        let count = count_warm_blocks(&owner, &queries, Some(0)).await;
        assert!(count < LIST_COUNT, "{metric} read {count} blocks");
        for query in &queries {
            let mut search = create_vector_search(query, 10);
            search["offset"] = 0.into();
            let ids = find_ids(&owner, &search).await;
            search["vector"]["exact"] = true.into();
            assert_eq!(ids, find_ids(&owner, &search).await, "{metric}");
        }
    }
}

#[lantern_virtual_time::test]
async fn search_among_unequal_norms_under_dot_skips_the_lists_of_other_clusters() {
    let (queries, rows) = sample_clusters(0.5, 0.3);
    let owner = create_compacted_owner("dot", &rows).await;
    let count = count_warm_blocks(&owner, &queries, None).await;
    assert!(2 * count < LIST_COUNT, "the search read {count} blocks");
    let recall = measure_recall(&owner, &queries).await;
    assert!(recall >= 0.99, "recall is {recall}");
}

/// Above 256 dimensions, most rows are rejected by a part of their sign code.
#[lantern_virtual_time::test]
async fn recall_holds_under_filters_in_many_dimensions() {
    let clustered = Distribution { dimension_count: 600, separation: 0.3, ..CLUSTERED };
    for distribution in
        [clustered, Distribution { metric: "dot", separation: 0.0, offset: 0.5, ..clustered }]
    {
        Collection::create(distribution).await.check_filters().await;
    }
}

/// Frequent vectors get tight lists, whose centroids are farther from any query than those of mixed lists.
#[lantern_virtual_time::test]
async fn recall_holds_if_most_rows_are_copies_of_a_few_vectors() {
    let random = &mut StdRng::seed_from_u64(1);
    let [originals, queries] = [8000, 100].map(|count| sample_centers(random, count, 256));
    let indexes = (0..30_000).map(|_| 8000f64.powf(random.random::<f64>().powi(2)) as usize);
    let vectors = Vec::from_iter(indexes.map(|index| originals[index].clone()));
    let recall = measure_recall(&create_compacted_owner("cosine", &vectors).await, &queries).await;
    assert!(recall >= 0.98, "recall is {recall}");
}

/// A short query's neighbours are in the lists of their other words, unlike those of a stored row.
#[lantern_virtual_time::test]
async fn recall_holds_for_short_queries_among_bags_of_words() {
    let random = &mut StdRng::seed_from_u64(1);
    let word_ranks = rand_distr::Zipf::new(256.0f32, 1.0).unwrap();
    let mut sample_bag = |word_count: usize| {
        let mut vector = vec![0.0; 256];
        for _ in 0..word_count {
            let rank = random.sample(word_ranks);
            vector[rank as usize - 1] = (6.0 * rank).ln();
        }
        vector
    };
    let rows = Vec::from_iter((0..30_000).map(|_| sample_bag(12)));
    let owner = create_compacted_owner("cosine", &rows).await;
    for word_count in [2, 3, 5] {
        let queries = Vec::from_iter((0..100).map(|_| sample_bag(word_count)));
        let recall = measure_recall(&owner, &queries).await;
        assert!(recall >= 0.96, "recall is {recall} at word_count {word_count}");
    }
}

/// On a curve, the rows of a list share a few sign codes, and with them the error from the query's
/// rounding. A bound that this error exceeds rejects all nearest rows at once.
#[lantern_virtual_time::test]
async fn every_search_finds_its_nearest_rows_on_a_circle() {
    let random = &mut StdRng::seed_from_u64(1);
    let [rows, queries] = [24_000, 2000].map(|count| sample_centers(random, count, 2));
    let owner = create_compacted_owner("cosine", &rows).await;
    let compute_angle = |vector: &[f32]| f64::from(vector[1]).atan2(vector[0].into());
    let angles = Vec::from_iter(rows.iter().map(|row| compute_angle(row)));
    for query in &queries {
        let query_angle = compute_angle(query);
        let compute_distance = |angle: &f64| 1.0 - (angle - query_angle).cos();
        let mut distances = Vec::from_iter(angles.iter().map(compute_distance));
        let max_distance = *distances.select_nth_unstable_by(9, f64::total_cmp).1 + 1e-14;
        let result = owner.query_one(create_vector_search(query, 10)).await.rows.unwrap();
        let found_count = result.iter().filter(|row| row.distance.unwrap() <= max_distance).count();
        assert!(found_count >= 9, "found_count is {found_count} for the query {query:?}");
    }
}

/// The rotation maps some axes to few distinct values. The rounding errors of a centroid and of a query far
/// along such an axis are then correlated.
#[lantern_virtual_time::test]
async fn searches_and_pages_are_exact_in_clusters_that_are_far_apart_along_an_axis() {
    for (metric, axis) in [("euclidean", 107), ("euclidean", 18), ("cosine", 107)] {
        let mut vectors = sample_centers(&mut StdRng::seed_from_u64(1), 9020, 128);
        vectors.iter_mut().step_by(2).for_each(|vector| vector[axis] += 1e5);
        let (queries, rows) = vectors.split_at(20);
        let owner = create_compacted_owner(metric, rows).await;
        // Further queries lie on the way to the distant cluster.
        let shortened_queries = (70..100).map(|percent| {
            let mut query = queries[0].clone();
            query[axis] *= percent as f32 / 100.0;
            query
        });
        for query in &Vec::from_iter(queries.iter().cloned().chain(shortened_queries)) {
            let mut search = create_vector_search(query, 10);
            let ids = find_ids(&owner, &search).await;
            search["offset"] = 0.into();
            let page_ids = find_ids(&owner, &search).await;
            search["vector"]["exact"] = true.into();
            let expected = find_ids(&owner, &search).await;
            assert_eq!([&ids, &page_ids], [&expected; 2], "{metric}, axis {axis}");
        }
    }
}

/// About 5,900 rows are orthogonal to a query, so one of their estimates often errs by four standard errors.
#[lantern_virtual_time::test]
async fn hybrid_search_does_not_rank_a_text_hit_behind_later_rows_that_tie_with_it() {
    let random = &mut StdRng::seed_from_u64(1);
    let vectors = Vec::from_iter((0..6000).map(|_| {
        let mut vector = vec![0.0f32; 384];
        for _ in 0..2 {
            vector[random.random_range(0..384)] += random.random_range(0.1..1.1);
        }
        vector
    }));
    let owner = create_vector_owner(384, "cosine").await;
    write_vectors(&owner, "b", &vectors[1..]).await;
    owner.commit(json!([upsert("a", json!({"v": vectors[0], "body": "word"}))])).await;
    owner.tenant.compact().await.unwrap();
    let mut failed_indexes = Vec::new();
    for (index, query) in vectors[..100].iter().enumerate() {
        let mut search = create_vector_search(query, 1);
        search["vector"]["candidates"] = 200.into();
        search["text"] = json!({"field": "body", "query": "word"});
        let actual = owner.query_one(search.clone()).await.rows.unwrap().remove(0);
        search["vector"]["exact"] = true.into();
        let expected = owner.query_one(search).await.rows.unwrap().remove(0);
        // A coarse code that rejects a nearer row can only raise the score.
        if actual.id != expected.id || actual.score.unwrap() < expected.score.unwrap() {
            failed_indexes.push(index);
        }
    }
    assert!(failed_indexes.is_empty(), "the queries {failed_indexes:?} have a worse first row");
}
