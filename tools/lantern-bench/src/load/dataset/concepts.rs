//! The `hard` vectors, which cost a search as much as embeddings of real text.
//!
//! A vector is the center of its topic, plus several *concepts* of falling weight, plus noise. Most concepts
//! are shared by all topics. So a row's neighbors, which have two or three of its concepts, lie in many
//! lists, and no bound excludes a list. But near lists have most of them, unlike in isotropic noise, and
//! they get nearer as a tenant grows. `journal/real-embeddings.md` has the calibration of the constants.

use rand::Rng;
use rand::rngs::SmallRng;
use rand_distr::{StandardNormal, Zipf};

use super::{DIMENSION_COUNT, Vector, add_scaled};

const DOMAIN_COUNT: usize = 8;
const TOPIC_COUNT: usize = 256;
const CONCEPT_COUNT: usize = 2048;
const CONCEPTS_PER_TOPIC: usize = CONCEPT_COUNT / TOPIC_COUNT;
const CONCEPTS_PER_VECTOR: usize = 8;
/// The probability that a concept is one of the topic's own. The others follow Zipf's law.
const TOPIC_CONCEPT_PROBABILITY: f64 = 0.2;
const CONCEPT_SKEW: f64 = 0.8;

/// Domains, topics and concepts are mixes of this many directions, whose weights fall by a power law.
const DIRECTION_COUNT: usize = 256;
const DIRECTION_WEIGHT_EXPONENT: f32 = -0.35;

/// The norms of the terms of a vector.
const MEAN_WEIGHT: f32 = 0.25;
const DOMAIN_WEIGHT: f32 = 0.3;
const TOPIC_WEIGHT: f32 = 0.15;
const FIRST_CONCEPT_WEIGHT: f32 = 0.44;
const CONCEPT_WEIGHT_RATIO: f32 = 0.82;
const NOISE_WINDOW_WEIGHT: f32 = 0.42;

/// The noise is the sum of windows of one pool. Two rows that share one window are still not neighbors.
const NOISE_WINDOW_COUNT: usize = 2;
const NOISE_POOL_LENGTH: usize = 1 << 20;

pub struct ConceptModel {
    topic_centers: Vec<Vector>,
    concepts: Vec<Vector>,
    concept_ranks: Zipf<f64>,
    noise: Vec<f32>,
}

/// Returns a value of a random vector whose expected norm is 1.
fn draw_value(random: &mut SmallRng) -> f32 {
    random.sample::<f32, _>(StandardNormal) / (DIMENSION_COUNT as f32).sqrt()
}

fn draw_direction(random: &mut SmallRng) -> Vector {
    std::array::from_fn(|_| draw_value(random))
}

/// Returns `count` random unit vectors in the span of `directions`.
fn mix_directions(directions: &[Vector], count: usize, random: &mut SmallRng) -> Vec<Vector> {
    let create_mix = |_| {
        let mut mix = [0.0; DIMENSION_COUNT];
        for (rank, direction) in (1u16..).zip(directions) {
            let weight = draw_value(random) * f32::from(rank).powf(DIRECTION_WEIGHT_EXPONENT);
            add_scaled(&mut mix, direction, weight);
        }
        let norm = mix.iter().map(|value| value * value).sum::<f32>().sqrt();
        mix.map(|value| value / norm)
    };
    (0..count).map(create_mix).collect()
}

impl ConceptModel {
    pub fn new(random: &mut SmallRng) -> Self {
        let directions = Vec::from_iter((0..DIRECTION_COUNT).map(|_| draw_direction(random)));
        let mean = draw_direction(random);
        let domains = mix_directions(&directions, DOMAIN_COUNT, random);
        let mut topic_centers = mix_directions(&directions, TOPIC_COUNT, random);
        for (center, domain) in topic_centers.iter_mut().zip(domains.iter().cycle()) {
            *center = center.map(|value| TOPIC_WEIGHT * value);
            add_scaled(center, domain, DOMAIN_WEIGHT);
            add_scaled(center, &mean, MEAN_WEIGHT);
        }
        Self {
            topic_centers,
            concepts: mix_directions(&directions, CONCEPT_COUNT, random),
            concept_ranks: Zipf::new(CONCEPT_COUNT as f64, CONCEPT_SKEW)
                .expect("the parameters are valid"),
            noise: (0..NOISE_POOL_LENGTH).map(|_| draw_value(random)).collect(),
        }
    }

    /// Appends the indexes of the vector's concepts to `concept_indexes`, by falling weight.
    pub fn generate_vector(
        &self,
        random: &mut SmallRng,
        concept_indexes: &mut Vec<usize>,
    ) -> Vector {
        let topic = random.random_range(0..TOPIC_COUNT);
        let mut vector = self.topic_centers[topic];
        let mut weight = FIRST_CONCEPT_WEIGHT;
        for _ in 0..CONCEPTS_PER_VECTOR {
            let index = if random.random_bool(TOPIC_CONCEPT_PROBABILITY) {
                topic + TOPIC_COUNT * random.random_range(0..CONCEPTS_PER_TOPIC)
            } else {
                random.sample(self.concept_ranks) as usize - 1
            };
            add_scaled(&mut vector, &self.concepts[index], weight);
            concept_indexes.push(index);
            weight *= CONCEPT_WEIGHT_RATIO;
        }
        for _ in 0..NOISE_WINDOW_COUNT {
            let offset = random.random_range(0..NOISE_POOL_LENGTH - DIMENSION_COUNT);
            add_scaled(&mut vector, &self.noise[offset..], NOISE_WINDOW_WEIGHT);
        }
        vector
    }
}
