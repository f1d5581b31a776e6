//! A hybrid search for ten rows scans only as far as those need, and must equal the exact search.

use lantern_api::{VectorEncoding, encode_vector};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::support::{Owner, remove_nulls, upsert};
use crate::vector_data::*;

const DIMENSION_COUNT: usize = 320;
const TOPIC_COUNT: usize = 60;
const ROW_COUNT: usize = 24_000;

struct Collection {
    random: StdRng,
    /// The center of each topic, followed by the directions in which rows differ from their centers.
    vectors: Vec<Vec<f32>>,
    owner: Owner,
}

impl Collection {
    /// The rows are in a large run, two small ones and the memtable. A few have no vector.
    async fn create(metric: &str) -> Self {
        let mut random = StdRng::seed_from_u64(1);
        let vectors = sample_centers(&mut random, TOPIC_COUNT + 6, DIMENSION_COUNT);
        let owner = create_vector_owner(DIMENSION_COUNT, metric).await;
        let mut collection = Self { random, vectors, owner };
        collection.write_rows(0..ROW_COUNT).await;
        collection.owner.tenant.compact().await.unwrap();
        for step in [7, 101] {
            collection.write_rows((0..ROW_COUNT).step_by(step)).await;
            collection.owner.tenant.checkpoint().await.unwrap();
        }
        collection.write_rows((0..ROW_COUNT).step_by(23)).await;
        collection
    }

    fn sample_point(&mut self, topic: usize) -> Vec<f32> {
        let mut vector = sample_vector(&mut self.random, &self.vectors[topic], 0.2);
        let weights = sample_vector(&mut self.random, &[0.0; 6], 0.3);
        for (direction, weight) in self.vectors[TOPIC_COUNT..].iter().zip(weights) {
            vector.iter_mut().zip(direction).for_each(|(value, other)| *value += weight * other);
        }
        let norm = vector.iter().map(|value| value * value).sum::<f32>().sqrt();
        vector.iter().map(|value| value / norm).collect()
    }

    async fn write_rows(&mut self, indexes: impl Iterator<Item = usize>) {
        let rows = Vec::from_iter(indexes.map(|index| {
            let topic = self.random.random_range(0..TOPIC_COUNT);
            let words =
                (0..1 + index % 4).map(|_| format!(" w{}", self.random.random_range(0..200)));
            let body = format!("t{topic}{}", String::from_iter(words));
            let vector = encode_vector(&self.sample_point(topic), VectorEncoding::Base64);
            let vector = (index % 50 != 1).then_some(vector);
            let fields = json!({"v": vector, "body": body, "slot": index % 10});
            upsert(&format!("{index:05}"), remove_nulls(fields))
        }));
        for batch in rows.chunks(2000) {
            self.owner.commit(batch.into()).await;
        }
    }

    /// The text is unrelated to the vector, related to it, or absent from all rows.
    fn create_search(&mut self, index: usize) -> Value {
        let topic = self.random.random_range(0..TOPIC_COUNT);
        let mut search = create_vector_search(&self.sample_point(topic), 10);
        let word = format!("w{}", self.random.random_range(0..200));
        let texts =
            [word.clone(), word.clone(), word.clone(), format!("t{topic} {word}"), "none".into()];
        search["text"] = json!({"field": "body", "query": texts[index % 5]});
        match self.random.random_range(0..10) {
            0 => search["text"]["weight"] = 0.9.into(),
            1 => search["vector"]["weight"] = [0.0, 0.8, 3.0][index % 3].into(),
            2 => search["vector"]["candidates"] = [3, 20, 150][index % 3].into(),
            3 => search["text"]["candidates"] = [1, 300][index % 2].into(),
            4 => search["filter"] = json!({"slot": {"$lt": 1 + index % 2 * 7}}),
            5 => search["limit"] = 4.into(),
            _ => {}
        }
        search
    }

    async fn count_blocks(&self, search: &Value) -> u64 {
        let request = json!({"queries": [search], "explain": true});
        self.owner.query(request.clone()).await.unwrap();
        let counts = self.owner.query(request).await.unwrap().explain.unwrap().counts.unwrap();
        counts.cache_hits + counts.cache_misses
    }
}

#[lantern_virtual_time::test]
async fn first_page_of_a_hybrid_search_equals_the_exact_one() {
    for metric in ["cosine", "dot", "euclidean"] {
        let mut collection = Collection::create(metric).await;
        for index in 0..100 {
            let mut search = collection.create_search(index);
            let result = collection.owner.query_one(search.clone()).await;
            search["vector"]["exact"] = true.into();
            let expected = collection.owner.query_one(search).await;
            assert_eq!(result, expected, "query {index} under {metric}");
        }
    }
}

/// The best fused rows then have all vector ranks, so that many candidates are near one of them.
#[lantern_virtual_time::test]
async fn cold_hybrid_search_with_a_related_text_reads_no_more_vectors_than_a_warm_one() {
    let mut collection = Collection::create("cosine").await;
    for topic in 0..5 {
        let mut search = create_vector_search(&collection.sample_point(topic), 10);
        search["text"] = json!({"field": "body", "query": format!("t{topic} w{topic}")});
        let request = json!({"queries": [search], "explain": true});
        let successor = collection.owner.take_over().await;
        std::mem::replace(&mut collection.owner, successor).tenant.stop();
        let mut counts = Vec::new();
        for _ in ["cold", "warm"] {
            let response = collection.owner.query(request.clone()).await.unwrap();
            counts.push(response.explain.unwrap().counts.unwrap());
        }
        assert!(counts[0].bucket_reads > 0 && counts[1].bucket_reads == 0, "{counts:?}");
        assert_eq!(counts[0].vectors_read, counts[1].vectors_read, "{counts:?}");
    }
}

#[lantern_virtual_time::test]
async fn first_page_of_a_hybrid_search_reads_less_if_no_text_hit_is_near() {
    let (mut collection, mut block_counts) = (Collection::create("cosine").await, [0; 2]);
    for topic in 0..20 {
        for (block_count, limit) in block_counts.iter_mut().zip([10, 11]) {
            let mut search = create_vector_search(&collection.sample_point(topic), limit);
            search["text"] = json!({"field": "body", "query": format!("t{}", topic + 1)});
            *block_count += collection.count_blocks(&search).await;
        }
    }
    assert!(
        10 * block_counts[0] < 9 * block_counts[1],
        "{block_counts:?} blocks for 10 and 11 rows"
    );
}
