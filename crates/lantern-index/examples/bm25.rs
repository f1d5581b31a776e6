//! Times the BM25 search of one run on Zipf text, with a fifth of the rows dead.
//!
//! ```sh
//! cargo run --release -p lantern-index --example bm25 -- ROW_COUNT [SEED]
//! ```
//!
//! The checksum covers every hit and score, so two builds that print the same one agree.

#![allow(clippy::disallowed_methods, reason = "a benchmark reads the real clock")]

use std::time::{Duration, Instant};

use fixedbitset::FixedBitSet;
use lantern_api::{Language, MatchMode};
use lantern_index::text::{
    Analyzer, AnalyzerVersion, Bm25Scorer, ClausePostings, EncodedTermBlock, InvertedRows,
    ParsedQuery, QuerySearch, RowLengths, ScoredRow, Term, TermBlock, TermMerger, TermRange,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const VOCABULARY_SIZE: f64 = 50_000.0;
/// Words of a lower rank stand for stop words.
const MIN_RANK: f64 = 20.0;
const QUERY_COUNT: usize = 1000;
/// Writing this many bytes between queries evicts the postings from the core's caches.
const EVICTION_BYTES: usize = 4 << 20;

struct Index {
    blocks: Vec<EncodedTermBlock>,
    lengths: RowLengths,
    live_rows: FixedBitSet,
}

fn get_analyzer() -> Analyzer {
    Analyzer::new(Language::English, AnalyzerVersion::LATEST)
}

fn generate_text(random: &mut SmallRng, word_count: usize) -> String {
    let generate_word =
        |_| format!("w{} ", random.random_range(MIN_RANK.ln()..VOCABULARY_SIZE.ln()).exp() as u32);
    (0..word_count).map(generate_word).collect()
}

fn build_index(random: &mut SmallRng, row_count: usize, word_counts: [f64; 2]) -> Index {
    let generate_row = |_| {
        let word_count = random.random_range(word_counts[0].ln()..word_counts[1].ln()).exp();
        get_analyzer().analyze(&generate_text(random, word_count as usize))
    };
    let rows = Vec::from_iter((0..row_count).map(generate_row));
    let lengths = RowLengths::new(&Vec::from_iter(rows.iter().map(|row| Some(row.get_length()))));
    let inverted = InvertedRows::new(&Vec::from_iter((0..).zip(&rows)));
    let merge_range = |range| TermMerger::new(range, &inverted, &[], &lengths).map(Result::unwrap);
    let blocks = TermRange::split(1).flat_map(merge_range).collect();
    let mut live_rows = FixedBitSet::with_capacity(row_count);
    live_rows.extend((0..row_count).filter(|_| random.random_ratio(4, 5)));
    Index { blocks, lengths, live_rows }
}

impl Index {
    fn find_postings(&self, term: Term) -> Option<ClausePostings<'_>> {
        let index = self.blocks.partition_point(|block| block.first_term <= term).checked_sub(1)?;
        let block = TermBlock::decode(&self.blocks[index].postings).unwrap();
        let list = block.get_list(block.find_term(term)?).unwrap();
        Some(ClausePostings { list, positions: &[], lengths: &self.lengths })
    }

    fn find_hits(
        &self,
        scorer: &Bm25Scorer,
        postings: &[Option<ClausePostings>],
        limit: usize,
    ) -> Vec<ScoredRow> {
        let mut search = QuerySearch::new(scorer, limit);
        search.start_run(postings.iter().copied().map(Ok), &self.live_rows, 0.0).unwrap();
        while search.search_window().unwrap() {}
        let mut hits = search.finish_run().to_vec();
        hits.sort_by(|a, b| b.score.total_cmp(&a.score).then(a.ordinal.cmp(&b.ordinal)));
        hits
    }

    fn time_queries(&self, random: &mut SmallRng, word_counts: [usize; 2], limit: usize) {
        let statistics = [self.lengths.compute_statistics(&self.live_rows)];
        let (mut count_times, mut search_times) = (Vec::new(), Vec::new());
        let (mut eviction_buffer, mut checksum) = (vec![0u8; EVICTION_BYTES], 0u64);
        for query_index in 0..QUERY_COUNT {
            let word_count = random.random_range(word_counts[0]..=word_counts[1]);
            let text = generate_text(random, word_count);
            let query = ParsedQuery::new(&text, &[(get_analyzer(), 1.0)], MatchMode::Any);
            std::hint::black_box(&mut eviction_buffer).fill(query_index as u8);
            let start_time = Instant::now();
            let clauses = query.get_clauses().iter();
            let postings = Vec::from_iter(clauses.map(|clause| self.find_postings(clause.term)));
            let frequencies = Vec::from_iter(postings.iter().map(|postings| {
                postings.map_or(0, |found| found.list.count_in(&self.live_rows).unwrap().into())
            }));
            count_times.push(start_time.elapsed());
            let start_time = Instant::now();
            let scorer = Bm25Scorer::new(&query, &statistics, &frequencies);
            let hits = self.find_hits(&scorer, &postings, limit);
            search_times.push(start_time.elapsed());
            for hit in hits {
                checksum = checksum.rotate_left(5) ^ hit.score.to_bits() ^ u64::from(hit.ordinal);
            }
        }
        let [count, search] = [count_times, search_times].map(format_times);
        println!(
            "  {word_counts:?} words, top {limit}: frequencies {count}; search {search}; checksum {checksum:016x}"
        );
    }
}

fn format_times(mut times: Vec<Duration>) -> String {
    times.sort();
    let mean = times.iter().sum::<Duration>().as_micros() / times.len() as u128;
    let [p50, p99] = [50, 99].map(|percent| times[times.len() * percent / 100].as_micros());
    format!("mean {mean}, p50 {p50}, p99 {p99} µs")
}

fn main() {
    let mut arguments = std::env::args().skip(1).map(|argument| argument.parse::<u64>().unwrap());
    let row_count = arguments.next().unwrap_or(500_000) as usize;
    let mut random = SmallRng::seed_from_u64(arguments.next().unwrap_or(1));
    for word_counts in [[95.0, 115.0], [20.0, 300.0]] {
        println!("{row_count} rows of {word_counts:?} words");
        let index = build_index(&mut random, row_count, word_counts);
        index.time_queries(&mut random, [2, 4], 100);
        index.time_queries(&mut random, [2, 4], 10);
        index.time_queries(&mut random, [6, 12], 100);
    }
}
