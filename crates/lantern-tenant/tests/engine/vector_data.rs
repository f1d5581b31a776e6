//! Synthetic vectors in the field `v`.

use lantern_api::{VectorEncoding, encode_vector};
use rand::Rng;
use rand::rngs::StdRng;
use rand_distr::StandardNormal;
use serde_json::{Value, json};

use crate::support::{Owner, parse, upsert};

/// Returns `center` plus normal noise with the standard `deviation` in each dimension.
pub fn sample_vector(random: &mut StdRng, center: &[f32], deviation: f32) -> Vec<f32> {
    center.iter().map(|value| value + deviation * random.sample::<f32, _>(StandardNormal)).collect()
}

pub async fn create_vector_owner(dimension_count: usize, metric: &str) -> Owner {
    let owner = Owner::create().await;
    let schema = json!({"vectors": {"v": {"dimensions": dimension_count, "metric": metric}}});
    owner.tenant.update_schema(parse(schema)).await.unwrap();
    owner
}

/// Writes one row for each of `vectors`, whose id is `id_prefix` followed by its index.
pub async fn write_vectors(owner: &Owner, id_prefix: &str, vectors: &[Vec<f32>]) {
    let rows = Vec::from_iter(vectors.iter().enumerate().map(|(index, vector)| {
        let fields = json!({"v": encode_vector(vector, VectorEncoding::Base64)});
        upsert(&format!("{id_prefix}{index}"), fields)
    }));
    for batch in rows.chunks(2000) {
        owner.commit(batch.into()).await;
    }
}

pub fn create_vector_search(vector: &[f32], limit: usize) -> Value {
    json!({"type": "search", "vector": {"field": "v", "value": vector}, "limit": limit, "select": []})
}

pub async fn find_ids(owner: &Owner, search: &Value) -> Vec<String> {
    owner.query_one(search.clone()).await.rows.unwrap().into_iter().map(|row| row.id).collect()
}

pub fn sample_centers(random: &mut StdRng, count: usize, dimension_count: usize) -> Vec<Vec<f32>> {
    (0..count).map(|_| sample_vector(random, &vec![0.0; dimension_count], 1.0)).collect()
}
