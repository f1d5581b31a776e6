//! Rows, queries and their exact nearest neighbours.

use std::path::Path;

use anyhow::ensure;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{StandardNormal, Zipf};
use rayon::prelude::*;

pub const DIMENSION_COUNT: usize = 768;
pub const LIMIT: usize = 10;
const TOPIC_COUNT: usize = 16;
const VOCABULARY_SIZE: usize = 50_000;
const STOP_WORDS: &str = "the of and to a in is that for it as was with be by on not this are or";

pub type Vector = [f32; DIMENSION_COUNT];

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Distribution {
    /// 200 overlapping clusters in a 48-dimensional subspace, plus noise in all dimensions.
    Latent,
    /// 1,000 clusters whose members differ only by isotropic noise: hard for quantization.
    Isotropic,
    /// No structure at all: the worst case for any index.
    Uniform,
}

/// The rows that a query may return.
#[derive(Clone, Copy, Debug)]
pub enum Filter {
    None,
    /// This many thousandths of the rows, independent of their vectors.
    Permille(u32),
    /// One of 16 regions of the space, and not the one that the query is in.
    OtherTopic,
}

pub struct Query {
    pub vector: Vector,
    pub text: String,
    pub other_topic: u32,
}

pub struct Dataset {
    /// Unit vectors.
    pub vectors: Vec<Vector>,
    pub topics: Vec<u32>,
    pub queries: Vec<Query>,
    words: Vec<String>,
}

fn compute_dot(left: &Vector, right: &Vector) -> f32 {
    let mut sums = [0.0; 32];
    for (left, right) in left.as_chunks::<32>().0.iter().zip(right.as_chunks::<32>().0) {
        (0..32).for_each(|lane| sums[lane] += left[lane] * right[lane]);
    }
    sums.iter().sum()
}

fn generate_vectors(distribution: Distribution, count: usize, seed: u64) -> Vec<Vector> {
    let draw = |random: &mut SmallRng| random.sample::<f32, _>(StandardNormal);
    let mut random = SmallRng::seed_from_u64(seed);
    let basis: Vec<Vector> =
        (0..1000).map(|_| std::array::from_fn(|_| draw(&mut random))).collect();
    let generate_vector = |index: usize| {
        let mut random = SmallRng::seed_from_u64(seed << 32 | index as u64 + 1);
        let mut vector: Vector = std::array::from_fn(|_| draw(&mut random));
        let mut add = |term: &Vector, weight: f32| {
            vector.iter_mut().zip(term).for_each(|(value, term)| *value += weight * term);
        };
        match distribution {
            Distribution::Latent => {
                let center = &basis[48 + random.random_range(0..200)];
                (0..48).for_each(|i| add(&basis[i], 0.4 * (center[i] + draw(&mut random))));
            }
            Distribution::Isotropic => add(&basis[random.random_range(0..1000)], 1.4),
            Distribution::Uniform => {}
        }
        let norm = compute_dot(&vector, &vector).sqrt();
        vector.map(|value| value / norm)
    };
    (0..count).into_par_iter().map(generate_vector).collect()
}

fn read_vectors(path: &Path, count: usize) -> anyhow::Result<Vec<Vector>> {
    let bytes = std::fs::read(path)?;
    let vectors = bytes.as_chunks::<4>().0.as_chunks::<DIMENSION_COUNT>().0;
    ensure!(vectors.len() >= count, "{path:?} has {} vectors, not {count}", vectors.len());
    Ok(vectors[..count].iter().map(|vector| vector.map(f32::from_le_bytes)).collect())
}

impl Dataset {
    /// Takes the vectors from `path` if there is one. Queries are never rows.
    pub fn new(
        distribution: Distribution,
        path: Option<&Path>,
        row_count: usize,
        query_count: usize,
        seed: u64,
    ) -> anyhow::Result<Self> {
        let mut vectors = match path {
            Some(path) => read_vectors(path, row_count + query_count)?,
            None => generate_vectors(distribution, row_count + query_count, seed),
        };
        let find_topic = |vector: &Vector| {
            let dots = vectors[..TOPIC_COUNT].iter().map(|pivot| compute_dot(pivot, vector));
            dots.zip(0..).max_by(|left, right| left.0.total_cmp(&right.0)).map_or(0, |best| best.1)
        };
        let mut topics: Vec<u32> = vectors.par_iter().map(find_topic).collect();
        let mut random = SmallRng::seed_from_u64(seed);
        let mut words: Vec<String> = STOP_WORDS.split(' ').map(str::to_owned).collect();
        let stop_word_count = words.len();
        for rank in stop_word_count..VOCABULARY_SIZE {
            words.push((0..3 + rank.ilog(8)).map(|_| random.random_range('a'..='z')).collect());
        }
        let create_query = |(vector, topic)| {
            let term_count = random.random_range(2..=4);
            let ranks = draw_ranks(&mut random).filter(|&rank| rank >= stop_word_count);
            let text =
                ranks.take(term_count).map(|rank| &*words[rank]).collect::<Vec<_>>().join(" ");
            let other_topic =
                (topic + random.random_range(1..TOPIC_COUNT as u32)) % TOPIC_COUNT as u32;
            Query { vector, text, other_topic }
        };
        let queries =
            vectors.drain(row_count..).zip(topics.drain(row_count..)).map(create_query).collect();
        Ok(Self { vectors, topics, queries, words })
    }

    /// Returns 500 to 1,500 bytes of words with a Zipf distribution.
    pub fn generate_body(&self, row: usize) -> String {
        let mut random = SmallRng::seed_from_u64(row as u64);
        let (length, mut body) = (random.random_range(500..1500), String::new());
        for rank in draw_ranks(&mut random) {
            if body.len() >= length {
                break;
            }
            body.extend([&self.words[rank], " "]);
        }
        body
    }

    pub fn get_permille(&self, row: usize) -> u32 {
        SmallRng::seed_from_u64(!(row as u64)).random_range(0..1000)
    }

    /// Returns the nearest rows of each of `queries` under each of `filters`.
    pub fn find_neighbours(&self, queries: &[Query], filters: &[Filter]) -> Vec<Vec<Vec<usize>>> {
        let permilles: Vec<u32> =
            (0..self.vectors.len()).map(|row| self.get_permille(row)).collect();
        // A group of queries shares one pass over the vectors.
        let search_group = |queries: &[Query]| {
            let mut best = vec![vec![Vec::<(f32, usize)>::new(); filters.len()]; queries.len()];
            for (row, vector) in self.vectors.iter().enumerate() {
                for (query, best) in queries.iter().zip(&mut best) {
                    let dot = compute_dot(&query.vector, vector);
                    for (filter, best) in filters.iter().zip(best) {
                        let is_allowed = match *filter {
                            Filter::None => true,
                            Filter::Permille(limit) => permilles[row] < limit,
                            Filter::OtherTopic => self.topics[row] == query.other_topic,
                        };
                        if is_allowed && best.get(LIMIT - 1).is_none_or(|last| dot > last.0) {
                            best.insert(best.partition_point(|other| other.0 >= dot), (dot, row));
                            best.truncate(LIMIT);
                        }
                    }
                }
            }
            let get_rows = |best: Vec<(f32, usize)>| best.iter().map(|entry| entry.1).collect();
            best.into_iter()
                .map(|best| best.into_iter().map(get_rows).collect())
                .collect::<Vec<_>>()
        };
        queries.par_chunks(8).flat_map(search_group).collect()
    }
}

fn draw_ranks(random: &mut SmallRng) -> impl Iterator<Item = usize> {
    let ranks = Zipf::new(VOCABULARY_SIZE as f64, 1.0).expect("the parameters are valid");
    random.sample_iter(ranks).map(|rank| rank as usize - 1)
}
