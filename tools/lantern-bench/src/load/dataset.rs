//! Synthetic chunks and queries, assembled from seeded pools in a few microseconds each.

use lantern_check::chunk::{Chunk, ChunkFormat, EDGE_LABEL, MAX_EDGE_COUNT};
use lantern_check::history::TransactionId;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{StandardNormal, Zipf};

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

pub struct Dataset {
    pub format: ChunkFormat,
    seed: u64,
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
    pub fn new(seed: u64, run_id: u16) -> Self {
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
        Self { format, seed, centroids, directions, noise, vocabulary, word_ranks, text }
    }

    pub fn generate_vector(&self, random: &mut SmallRng) -> Vector {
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
        let vector = &self.generate_vector(&mut random);
        let text = &[(); TEXT_PIECE_COUNT].map(|()| {
            let skip_to_space = |offset: usize| {
                offset + self.text[offset..].iter().position(|byte| *byte == b' ').unwrap_or(0)
            };
            let start = random.random_range(0..TEXT_POOL_BYTES - 2 * TEXT_PIECE_BYTES);
            &self.text[skip_to_space(start)..skip_to_space(start + TEXT_PIECE_BYTES)]
        });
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

    /// Two to four words that follow the text's distribution, without its stop words.
    pub fn generate_query_text(&self, random: &mut SmallRng) -> String {
        let word_count = random.random_range(2..=4);
        let ranks = random.sample_iter(self.word_ranks).map(|rank| rank as usize - 1);
        let words = ranks
            .filter(|rank| *rank >= STOP_WORDS.len())
            .map(|rank| self.vocabulary[rank].as_str());
        words.take(word_count).collect::<Vec<_>>().join(" ")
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

    #[test]
    fn a_chunk_has_the_documented_sizes_and_a_reproducible_vector() {
        let dataset = Dataset::new(1, 1);
        let version = ChunkVersion { tenant_index: 3, key: 9, writer: TransactionId(5) };
        let mut body = br#"{"request_id":"r","operations":["#.to_vec();
        let data_bytes = dataset.append_chunk(version, None, &[0, 4], true, &mut body);
        body.pop();
        body.extend(b"]}");
        let request: CommitRequest = parse_request(&body).unwrap();
        let [Operation::Upsert(upsert), Operation::DeleteEdges(_), _, _] = &request.operations[..]
        else {
            panic!("unexpected operations {:?}", request.operations);
        };
        let vector = decode_vector("embedding", &upsert.fields["embedding"]).unwrap();
        assert_eq!(vector, dataset.get_chunk_vector(version));
        assert_ne!(vector, Dataset::new(2, 1).get_chunk_vector(version));
        assert!((950..1100).contains(&upsert.fields["body"].as_str().unwrap().len()));
        assert!((4300..4500).contains(&data_bytes), "{data_bytes}");
    }
}
