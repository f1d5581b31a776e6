//! Synthetic chunks and queries, assembled from seeded pools in a few microseconds each.

mod concepts;

use clap::ValueEnum;
use lantern_check::chunk::{Chunk, ChunkFormat, EDGE_LABEL, MAX_EDGE_COUNT};
use lantern_check::history::TransactionId;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{StandardNormal, Zipf};
use serde::{Deserialize, Serialize};

use self::concepts::ConceptModel;

pub const DIMENSION_COUNT: usize = 768;
pub type Vector = [f32; DIMENSION_COUNT];

/// Every key that is a multiple of this is never deleted, and edges point only to such keys. So
/// a delete never changes the outgoing edges of another chunk, which the audit relies on.
pub const PERMANENT_KEY_INTERVAL: u32 = 8;
pub const GROUP_COUNT: u32 = 16;
pub const YEARS: std::ops::Range<u32> = 2000..2025;

/// Embeddings have few intrinsic dimensions, so a vector is its topic's centroid, plus a random
/// mix of that topic's directions, plus a little noise in all dimensions.
const TOPIC_COUNT: usize = 200;
const DIRECTION_COUNT: usize = 48;
const DIRECTIONS_PER_TOPIC: usize = 12;
const DIRECTION_WEIGHT: f32 = 0.25;
const NOISE_WEIGHT: f32 = 0.3;
const NOISE_POOL_LENGTH: usize = 1 << 16;

const VOCABULARY_SIZE: usize = 50_000;
/// The most frequent words. The analyzer drops them, and queries do not use them.
const STOP_WORDS: [&str; 20] = [
    "the", "of", "and", "to", "a", "in", "is", "that", "for", "it", "as", "was", "with", "be",
    "by", "on", "not", "this", "are", "or",
];
const TEXT_POOL_BYTES: usize = 16 << 20;
const TEXT_PIECE_COUNT: usize = 8;
const TEXT_PIECE_BYTES: usize = 128;
/// The row id, `revision`, `residue`, `value`, `probe_distance` and the marker word.
const CHECK_FIELD_BYTES: usize = 100;
/// Two row ids and the `revision` field.
const EDGE_BYTES: usize = 48 + EDGE_LABEL.len();

/// A query has the words of this many of its vector's concepts. Its other words are unrelated.
const QUERY_CONCEPT_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum VectorDistribution {
    /// Distinct topics, so that a search skips most lists. Texts are unrelated to vectors.
    #[default]
    Clustered,
    /// As costly to search as embeddings of real text. Texts name the concepts of their vectors.
    Hard,
}

pub struct HybridQuery {
    pub vector: Vector,
    pub text: String,
}

pub struct Dataset {
    pub format: ChunkFormat,
    seed: u64,
    /// Under [`VectorDistribution::Hard`], it replaces the next three fields.
    concept_model: Option<ConceptModel>,
    centroids: Vec<Vector>,
    directions: Vec<Vector>,
    noise: Vec<f32>,
    vocabulary: Vec<String>,
    word_ranks: Zipf<f64>,
    text: Vec<u8>,
}

/// Identifies one version of one chunk. Its content is a function of this and the seed.
#[derive(Clone, Copy)]
pub struct ChunkVersion {
    pub tenant_index: usize,
    pub key: u32,
    pub writer: TransactionId,
}

fn create_word(rank: usize, random: &mut SmallRng) -> String {
    if let Some(word) = STOP_WORDS.get(rank) {
        return (*word).to_owned();
    }
    let syllable_count = if rank < 300 { 2 } else { random.random_range(3..=4) };
    let mut pick = |letters: &[u8]| char::from(letters[random.random_range(0..letters.len())]);
    let mut word: String =
        (0..syllable_count).flat_map(|_| [pick(b"bcdfghklmnprstvz"), pick(b"aeiou")]).collect();
    word.push(pick(b"bdgklmnprt"));
    word
}

fn add_scaled(sum: &mut Vector, term: &[f32], weight: f32) {
    sum.iter_mut().zip(term).for_each(|(sum, term)| *sum += weight * term);
}

/// Two distinct groups.
pub fn draw_groups(random: &mut SmallRng) -> [u32; 2] {
    [0..GROUP_COUNT / 2, GROUP_COUNT / 2..GROUP_COUNT].map(|groups| random.random_range(groups))
}

fn generate_attributes(version: ChunkVersion, random: &mut SmallRng) -> String {
    let kind = ["paper", "note", "report", "email"][random.random_range(0..4)];
    let (year, [first_group, second_group]) = (random.random_range(YEARS), draw_groups(random));
    format!(
        r#""document":"doc:{}","page":{},"kind":"{kind}","year":{year},"groups":["group-{first_group}","group-{second_group}"],"updated_at":{},"#,
        version.key / 16,
        version.key % 16,
        1_800_000_000 + version.writer.0,
    )
}

impl Dataset {
    pub fn new(seed: u64, run_id: u16, distribution: VectorDistribution) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let scale = (DIMENSION_COUNT as f32).sqrt().recip();
        let mut draw = || scale * random.sample::<f32, _>(StandardNormal);
        let directions: Vec<Vector> =
            (0..DIRECTION_COUNT).map(|_| std::array::from_fn(|_| draw())).collect();
        let noise = (0..NOISE_POOL_LENGTH).map(|_| draw()).collect();
        // Centroids lie in the span of the directions, so that topics overlap.
        let mut centroids = vec![[0.0; DIMENSION_COUNT]; TOPIC_COUNT];
        for centroid in &mut centroids {
            for direction in &directions {
                let weight =
                    random.sample::<f32, _>(StandardNormal) / (DIRECTION_COUNT as f32).sqrt();
                add_scaled(centroid, direction, weight);
            }
        }
        let vocabulary: Vec<_> =
            (0..VOCABULARY_SIZE).map(|rank| create_word(rank, &mut random)).collect();
        let word_ranks = Zipf::new(VOCABULARY_SIZE as f64, 1.0).expect("the parameters are valid");
        let mut text = Vec::with_capacity(TEXT_POOL_BYTES + 16);
        while text.len() < TEXT_POOL_BYTES {
            text.push(b' ');
            text.extend_from_slice(vocabulary[random.sample(word_ranks) as usize - 1].as_bytes());
        }
        let format = ChunkFormat { run_id, dimension_count: DIMENSION_COUNT };
        let concept_model =
            (distribution == VectorDistribution::Hard).then(|| ConceptModel::new(&mut random));
        Self {
            format,
            seed,
            concept_model,
            centroids,
            directions,
            noise,
            vocabulary,
            word_ranks,
            text,
        }
    }

    pub fn generate_vector(&self, random: &mut SmallRng) -> Vector {
        self.generate_vector_with_concepts(random, &mut Vec::new())
    }

    /// See [`ConceptModel::generate_vector`]. A clustered vector has no concepts.
    fn generate_vector_with_concepts(
        &self,
        random: &mut SmallRng,
        concept_indexes: &mut Vec<usize>,
    ) -> Vector {
        match &self.concept_model {
            Some(model) => model.generate_vector(random, concept_indexes),
            None => self.generate_clustered_vector(random),
        }
    }

    /// The rarest words name the concepts, so that few texts have one by chance.
    fn get_concept_word(&self, concept_index: usize) -> &str {
        &self.vocabulary[VOCABULARY_SIZE - 1 - concept_index]
    }

    fn generate_clustered_vector(&self, random: &mut SmallRng) -> Vector {
        let topic = random.random_range(0..TOPIC_COUNT);
        let mut vector = self.centroids[topic];
        let stride = [1, 5, 7, 11, 13][topic / DIRECTION_COUNT];
        for index in 0..DIRECTIONS_PER_TOPIC {
            let direction = &self.directions[(topic + index * stride) % DIRECTION_COUNT];
            add_scaled(
                &mut vector,
                direction,
                DIRECTION_WEIGHT * random.sample::<f32, _>(StandardNormal),
            );
        }
        let offset = random.random_range(0..NOISE_POOL_LENGTH - DIMENSION_COUNT);
        add_scaled(&mut vector, &self.noise[offset..], NOISE_WEIGHT);
        vector
    }

    pub fn create_random(&self, version: ChunkVersion) -> SmallRng {
        let tenant_seed = SmallRng::seed_from_u64(self.seed ^ (version.tenant_index as u64) << 32)
            .random::<u64>();
        SmallRng::seed_from_u64(
            tenant_seed ^ u64::from(version.writer.0) << 32 ^ u64::from(version.key),
        )
    }

    /// The vector that [`Self::append_chunk`] writes for `version`.
    pub fn get_chunk_vector(&self, version: ChunkVersion) -> Vector {
        self.generate_vector(&mut self.create_random(version))
    }

    /// Appends the operations that write a chunk, and returns the size of its data in bytes.
    /// `attributes` replaces the random ones.
    pub fn append_chunk(
        &self,
        version: ChunkVersion,
        attributes: Option<String>,
        targets: &[u32],
        replaces_edges: bool,
        output: &mut Vec<u8>,
    ) -> usize {
        let mut random = self.create_random(version);
        let mut concept_indexes = Vec::new();
        let vector = &self.generate_vector_with_concepts(&mut random, &mut concept_indexes);
        let text = &mut [(); TEXT_PIECE_COUNT].map(|()| {
            let skip_to_space = |offset: usize| {
                offset + self.text[offset..].iter().position(|byte| *byte == b' ').unwrap_or(0)
            };
            let start = random.random_range(0..TEXT_POOL_BYTES - 2 * TEXT_PIECE_BYTES);
            &self.text[skip_to_space(start)..skip_to_space(start + TEXT_PIECE_BYTES)]
        });
        let concept_words = concept_indexes.iter().map(|&index| self.get_concept_word(index));
        let concept_text = String::from_iter(concept_words.flat_map(|word| [" ", word]));
        if !concept_text.is_empty() {
            text[0] = concept_text.as_bytes();
        }
        let ChunkVersion { key, writer, .. } = version;
        let attributes = attributes.unwrap_or_else(|| generate_attributes(version, &mut random));
        let attributes = attributes.as_bytes();
        let chunk = Chunk { key, writer, replaces_edges, attributes, text, vector, targets };
        self.format.append_operations(&chunk, output);
        let text_bytes: usize = text.iter().map(|piece| piece.len()).sum();
        size_of_val(vector)
            + text_bytes
            + attributes.len()
            + CHECK_FIELD_BYTES
            + targets.len() * EDGE_BYTES
    }

    /// The text has two to four words. Those that name no concept follow the distribution of the
    /// chunks' texts, without its stop words.
    pub fn generate_query(&self, random: &mut SmallRng) -> HybridQuery {
        let mut concept_indexes = Vec::new();
        let vector = self.generate_vector_with_concepts(random, &mut concept_indexes);
        concept_indexes.truncate(QUERY_CONCEPT_COUNT);
        let concept_words = concept_indexes.iter().map(|&index| self.get_concept_word(index));
        let word_count = random.random_range(2..=4);
        let ranks = random.sample_iter(self.word_ranks).map(|rank| rank as usize - 1);
        let words = ranks
            .filter(|rank| *rank >= STOP_WORDS.len())
            .map(|rank| self.vocabulary[rank].as_str());
        let text = Vec::from_iter(concept_words.chain(words).take(word_count)).join(" ");
        HybridQuery { vector, text }
    }
}

/// One to five distinct permanent keys below `key_limit`, or all of them if there are fewer.
pub fn generate_targets(key_limit: u32, random: &mut SmallRng) -> Vec<u32> {
    let candidate_count = key_limit.div_ceil(PERMANENT_KEY_INTERVAL).max(1) as usize;
    let count = random.random_range(1..=MAX_EDGE_COUNT).min(candidate_count);
    let indexes = rand::seq::index::sample(random, candidate_count, count);
    indexes.into_iter().map(|index| index as u32 * PERMANENT_KEY_INTERVAL).collect()
}

#[cfg(test)]
mod tests {
    use lantern_api::{CommitRequest, Operation, decode_vector, parse_request};

    use super::*;

    const VERSION: ChunkVersion =
        ChunkVersion { tenant_index: 3, key: 9, writer: TransactionId(5) };

    #[test]
    fn a_chunk_has_the_documented_sizes_and_a_reproducible_vector() {
        for &distribution in VectorDistribution::value_variants() {
            let dataset = Dataset::new(1, 1, distribution);
            let mut body = br#"{"request_id":"r","operations":["#.to_vec();
            let data_bytes = dataset.append_chunk(VERSION, None, &[0, 4], true, &mut body);
            body.pop();
            body.extend(b"]}");
            let request: CommitRequest = parse_request(&body).unwrap();
            let [Operation::Upsert(upsert), Operation::DeleteEdges(_), _, _] =
                &request.operations[..]
            else {
                panic!("unexpected operations {:?}", request.operations);
            };
            let vector = decode_vector("embedding", &upsert.fields["embedding"]).unwrap();
            assert_eq!(vector, dataset.get_chunk_vector(VERSION));
            assert_ne!(vector, Dataset::new(2, 1, distribution).get_chunk_vector(VERSION));
            assert!((950..1100).contains(&upsert.fields["body"].as_str().unwrap().len()));
            assert!((4300..4500).contains(&data_bytes), "{data_bytes}");
        }
    }

    #[test]
    fn only_a_hard_query_has_words_of_the_chunk_with_its_vector() {
        for &distribution in VectorDistribution::value_variants() {
            let dataset = Dataset::new(1, 1, distribution);
            let query = dataset.generate_query(&mut dataset.create_random(VERSION));
            assert_eq!(query.vector, dataset.get_chunk_vector(VERSION));
            let mut body = Vec::new();
            dataset.append_chunk(VERSION, None, &[], false, &mut body);
            let body = String::from_utf8(body).unwrap();
            let mut first_words = query.text.split(' ').take(QUERY_CONCEPT_COUNT);
            let is_related = first_words.all(|word| body.contains(word));
            assert_eq!(is_related, distribution == VectorDistribution::Hard, "{}", query.text);
        }
    }
}
