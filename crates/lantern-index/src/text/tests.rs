//! Compares the index with scoring every row, and feeds it corrupt blocks.

use fixedbitset::FixedBitSet;
use lantern_api::{Language, MatchMode};
use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::codec::DecodeError;
use crate::dispatch::{InstructionSet, MAX_INSTRUCTION_SET};

fn get_analyzer() -> Analyzer {
    Analyzer::new(Language::English, AnalyzerVersion::LATEST)
}

/// Words with a skewed distribution, so that lists range from one posting to many blocks.
fn generate_text(random: &mut StdRng, max_word_count: usize) -> String {
    let generate_word = |_| match random.random_range(0.0..7.0f64).exp() as u32 {
        3 => "the ".to_owned(),
        rank => format!("w{rank} "),
    };
    (0..max_word_count).map(generate_word).collect()
}

fn generate_rows(random: &mut StdRng, row_count: usize) -> Vec<AnalyzedText> {
    let generate_row = |_| {
        let word_count = random.random_range(0.0..5.5f64).exp() as usize - 1;
        get_analyzer().analyze(&generate_text(random, word_count))
    };
    (0..row_count).map(generate_row).collect()
}

fn get_lengths(rows: &[AnalyzedText]) -> RowLengths {
    RowLengths::new(&rows.iter().map(|row| Some(row.get_length())).collect::<Vec<_>>())
}

fn build_blocks(
    rows: &[(u32, &AnalyzedText)],
    inputs: &[MergeInput],
    lengths: &RowLengths,
) -> Result<Vec<EncodedTermBlock>, MergeError> {
    let inverted = InvertedRows::new(rows);
    let mut blocks = Vec::new();
    for range in TermRange::split(3) {
        for block in TermMerger::new(range, &inverted, inputs, lengths) {
            blocks.push(block?);
        }
    }
    Ok(blocks)
}

fn index_rows(rows: &[AnalyzedText]) -> Vec<EncodedTermBlock> {
    build_blocks(&(0..).zip(rows).collect::<Vec<_>>(), &[], &get_lengths(rows)).unwrap()
}

fn get_merge_inputs<'a>(
    blocks: &'a [EncodedTermBlock],
    new_ordinals: &'a [u32],
) -> Vec<MergeInput<'a>> {
    let create_input = |encoded: &'a EncodedTermBlock| {
        let block = TermBlock::decode(&encoded.postings).ok()?;
        Some(MergeInput { block, positions: &encoded.positions, new_ordinals })
    };
    blocks.iter().filter_map(create_input).collect()
}

/// Searches fields that share one index.
fn search_blocks(
    scorer: &Bm25Scorer,
    blocks: &[EncodedTermBlock],
    lengths: &RowLengths,
    allowed: &FixedBitSet,
    limit: usize,
) -> Result<Vec<ScoredRow>, DecodeError> {
    let mut postings = vec![None; scorer.query.clauses.len()];
    for (clause, output) in scorer.query.clauses.iter().zip(&mut postings) {
        for encoded in blocks {
            let block = TermBlock::decode(&encoded.postings)?;
            if let Some(index) = block.find_term(clause.term) {
                let positions = block.get_positions(&encoded.positions, index)?;
                let list = block.get_list(index)?;
                list.count_in(allowed)?;
                *output = Some(ClausePostings { list, positions, lengths });
            }
        }
    }
    let mut search = QuerySearch::new(scorer, limit);
    search.start_run(postings.into_iter().map(Ok), allowed, 0.0)?;
    while search.search_window()? {}
    Ok(sort_rows(search.finish_run().to_vec()))
}

fn sort_rows(mut rows: Vec<ScoredRow>) -> Vec<ScoredRow> {
    rows.sort_by(|left, right| {
        right.score.total_cmp(&left.score).then(left.ordinal.cmp(&right.ordinal))
    });
    rows
}

fn create_scorer<'a>(query: &'a ParsedQuery, rows: &[AnalyzedText]) -> Bm25Scorer<'a> {
    let mut statistics = FieldStatistics::default();
    rows.iter().for_each(|row| statistics.add_row(Some(row.get_length())));
    let count_rows = |clause: &Clause| {
        rows.iter().filter(|row| !row.get_positions(clause.term).is_empty()).count() as u64
    };
    Bm25Scorer::new(
        query,
        &[statistics; 2],
        &query.clauses.iter().map(count_rows).collect::<Vec<_>>(),
    )
}

#[test]
fn columns_find_every_row_with_a_term_and_count_only_live_rows() {
    let mut random = StdRng::seed_from_u64(1);
    let rows = generate_rows(&mut random, 1000);
    let get_text = |ordinal: usize| Some(&rows[ordinal]).filter(|_| !ordinal.is_multiple_of(7));
    let texts = (0..rows.len()).filter_map(|ordinal| Some((ordinal as u32, get_text(ordinal)?)));
    let texts = Vec::from_iter(texts);
    let mut builder = OccurrenceIndexBuilder::new(&texts);
    while builder.run_step() {}
    let indexed_columns = TextColumns::new(&texts, Some(builder.finish()));
    let columns = TextColumns::new(&texts, None);

    let mut dead = FixedBitSet::with_capacity(rows.len());
    dead.extend((0..rows.len()).step_by(3));
    let mut expected = FieldStatistics::default();
    dead.zeroes().for_each(|ordinal| expected.add_row(get_text(ordinal).map(|t| t.get_length())));
    assert_eq!(columns.compute_statistics(CountedRows::Only(&dead.zeroes().collect())), expected);
    assert_eq!(columns.compute_statistics(CountedRows::Except(&dead.into())), expected);

    for (term, _) in rows.iter().take(20).flat_map(AnalyzedText::iterate_terms) {
        let has_term = |ordinal: &u32| {
            get_text(*ordinal as usize).is_some_and(|text| !text.get_positions(term).is_empty())
        };
        let mut candidates = Vec::new();
        columns.visit_candidates(term, |row| candidates.push(row.ordinal));
        let expected: Vec<u32> = (0..rows.len() as u32).filter(has_term).collect();
        assert!(candidates.len() <= expected.len() + rows.len() / 10);
        candidates.retain(has_term);
        assert_eq!(candidates, expected);

        let find_postings = |term| {
            let mut postings = Vec::new();
            indexed_columns.append_indexed_postings(term, 0, CountedRows::All, &mut postings);
            postings
        };
        let postings = find_postings(term);
        assert_eq!(Vec::from_iter(postings.iter().map(|posting| posting.ordinal)), expected);
        for RowPosting { ordinal, frequency, length, .. } in postings {
            let text = &rows[ordinal as usize];
            assert_eq!(
                (frequency, length),
                (text.get_positions(term).len() as u32, text.get_length())
            );
        }
        for other_term in [term ^ 1, term ^ 1 << 63] {
            assert!(find_postings(other_term).is_empty());
        }
    }
}

#[test]
fn pruned_search_equals_scoring_every_row() {
    let mut random = StdRng::seed_from_u64(1);
    let rows = generate_rows(&mut random, 20_000);
    let (blocks, lengths) = (index_rows(&rows), get_lengths(&rows));
    let fields =
        [(get_analyzer(), 1.0), (Analyzer::new(Language::None, AnalyzerVersion::LATEST), 0.3)];
    for index in 0..600 {
        let mode = [MatchMode::Any, MatchMode::All, MatchMode::Phrase][index % 3];
        let text = generate_text(&mut random, 1 + index % if index < 300 { 5 } else { 13 });
        let query = ParsedQuery::new(&text, &fields[..1 + index % 2], mode);
        let scorer = create_scorer(&query, &rows);
        let selectivity = [1.0, 0.5, 0.01][random.random_range(0..3)];
        let mut allowed = FixedBitSet::with_capacity(rows.len());
        allowed.extend((0..rows.len()).filter(|_| random.random_bool(selectivity)));
        let score_row = |ordinal: usize| {
            let score = scorer.score_row(&[Some(&rows[ordinal]); 2])?;
            Some(ScoredRow { ordinal: ordinal as u32, score })
        };
        let limit = [1, 10, 300][random.random_range(0..3)];
        let mut expected = sort_rows(allowed.ones().filter_map(score_row).collect());
        expected.truncate(limit);
        let actual = search_blocks(&scorer, &blocks, &lengths, &allowed, limit).unwrap();
        assert_eq!(actual, expected, "{mode:?} query {text:?}");
    }
}

/// The best rows come first, last or in the middle, so that predictions of the threshold fail too.
#[test]
fn disjunctions_equal_scoring_every_row_in_any_order_of_rows_and_instruction_set() {
    let mut random = StdRng::seed_from_u64(3);
    let mut rows = generate_rows(&mut random, 40_000);
    let instruction_sets =
        [InstructionSet::Baseline, InstructionSet::Avx2, InstructionSet::select()];
    for rotation in [0, 3000, 25_000] {
        rows.sort_by_key(|row| std::cmp::Reverse(row.get_length()));
        rows.rotate_right(rotation);
        let (blocks, lengths) = (index_rows(&rows), get_lengths(&rows));
        for index in 0..60 {
            MAX_INSTRUCTION_SET.set(Some(instruction_sets[index % 3]));
            let text = generate_text(&mut random, [1, 2, 3, 4, 5, 9, 40, 200][index % 8]);
            let weight = if index % 7 == 0 { 0.0 } else { 1.0 };
            let query = ParsedQuery::new(&text, &[(get_analyzer(), weight)], MatchMode::Any);
            let scorer = create_scorer(&query, &rows);
            let mut allowed = FixedBitSet::with_capacity(rows.len());
            let start = [0, 20_000][random.random_range(0..2)];
            allowed.extend((start..rows.len()).filter(|_| random.random_bool(0.8)));
            let score_row = |ordinal: usize| {
                let score = scorer.score_terms(&[Some(&rows[ordinal])])?;
                Some(ScoredRow { ordinal: ordinal as u32, score })
            };
            let limit = [10, 100, 1000][random.random_range(0..3)];
            let mut expected = sort_rows(allowed.ones().filter_map(score_row).collect());
            expected.truncate(limit);
            let actual = search_blocks(&scorer, &blocks, &lengths, &allowed, limit).unwrap();
            assert_eq!(actual, expected, "query {text:?} with rotation {rotation}");
        }
    }
}

/// With equal lengths and common terms, only rows that repeat a term reach the threshold.
#[test]
fn common_terms_in_rows_of_one_length_equal_scoring_every_row() {
    let mut random = StdRng::seed_from_u64(4);
    let generate_row = |_| {
        let words = (0..12).map(|_| format!("w{} ", random.random_range(0..25)));
        get_analyzer().analyze(&String::from_iter(words))
    };
    let rows = Vec::from_iter((0..50_000).map(generate_row));
    let (blocks, lengths) = (index_rows(&rows), get_lengths(&rows));
    let allowed = FixedBitSet::from_iter((0..rows.len()).filter(|ordinal| ordinal % 5 > 0));
    for (text, limit) in [("w1 w2", 10), ("w3 w4", 100), ("w5 w5 w6", 100), ("w7 w8 w9", 3)] {
        let query = ParsedQuery::new(text, &[(get_analyzer(), 1.0)], MatchMode::Any);
        let scorer = create_scorer(&query, &rows);
        let score_row = |ordinal: usize| {
            let score = scorer.score_terms(&[Some(&rows[ordinal])])?;
            Some(ScoredRow { ordinal: ordinal as u32, score })
        };
        let expected = sort_rows(allowed.ones().filter_map(score_row).collect());
        let actual = search_blocks(&scorer, &blocks, &lengths, &allowed, limit).unwrap();
        assert_eq!(actual, expected[..limit], "query {text:?}");
    }
}

#[test]
fn score_follows_the_bm25_formula() {
    let rows = ["fox fox owl", "owl", "elm oak"].map(|text| get_analyzer().analyze(text));
    let query = ParsedQuery::new("Foxes", &[(get_analyzer(), 3.0)], MatchMode::Any);
    let score = create_scorer(&query, &rows).score_row(&[Some(&rows[0])]).unwrap();
    let expected = 3.0 * (1.0f64 + 2.5 / 1.5).ln() * 2.0 * 2.2 / (2.0 + 1.2 * (0.25 + 0.75 * 1.5));
    assert!((score - expected).abs() < 1e-12, "{score} != {expected}");
}

#[test]
fn stop_word_in_a_phrase_of_version_1_matches_any_word() {
    let analyzer = Analyzer::new(Language::English, AnalyzerVersion::V1);
    let rows = ["seal the log", "seal log", "log the seal", "seal one log"]
        .map(|text| analyzer.analyze(text));
    let query = ParsedQuery::new("sealing a log", &[(analyzer, 1.0)], MatchMode::Phrase);
    let scorer = create_scorer(&query, &rows);
    let matches = rows.each_ref().map(|row| scorer.score_row(&[Some(row)]).is_some());
    assert_eq!(matches, [true, false, false, true]);
}

#[test]
fn nearly_matching_phrase_is_tested_in_steps_and_found_at_the_end_of_a_row() {
    let (prefix, phrase) = ("x ".repeat(5000), "x ".repeat(99) + "y");
    let rows =
        [format!("y {prefix}"), format!("{prefix} y"), format!("y {prefix}"), phrase.clone()]
            .map(|text| get_analyzer().analyze(&text));
    let query = ParsedQuery::new(&phrase, &[(get_analyzer(), 1.0)], MatchMode::Phrase);
    let positions = Vec::from_iter(query.clauses.iter().map(|c| rows[1].get_positions(c.term)));
    let mut matcher = PhraseMatcher::default();
    let result = (1..100).find_map(|step| Some((step, matcher.match_row(&query, &positions)?)));
    // 4,902 starts of 100 words each, and 5,001 positions, in steps of 32,768.
    assert_eq!(result, Some((16, true)));

    let (scorer, allowed) = (create_scorer(&query, &rows), FixedBitSet::from_iter(0..4));
    let found = search_blocks(&scorer, &index_rows(&rows), &get_lengths(&rows), &allowed, 10);
    let mut ordinals = Vec::from_iter(found.unwrap().iter().map(|row| row.ordinal));
    ordinals.sort_unstable();
    assert_eq!(ordinals, [1, 3]);
}

#[test]
fn spans_are_in_code_points_and_join_overlapping_bigrams() {
    let spans = SpanFinder::new(get_analyzer(), "the log 向量检索", MatchMode::Any)
        .find_spans("😀 The logs加速向量检索");
    assert_eq!(spans, [[6, 10], [12, 16]]);
}

#[test]
fn merging_equals_indexing_the_remaining_rows() {
    let mut random = StdRng::seed_from_u64(2);
    // Sources 0 and 1 are runs, and source 2 is in memory.
    let mut sources = [(); 3].map(|()| (Vec::new(), Vec::new()));
    let mut live_rows = Vec::new();
    for row in generate_rows(&mut random, 15_000) {
        let (rows, new_ordinals) = &mut sources[random.random_range(0..3)];
        let is_live = random.random_bool(0.8);
        new_ordinals.push(if is_live { live_rows.len() as u32 } else { u32::MAX });
        live_rows.extend(is_live.then(|| row.clone()));
        rows.push(row);
    }
    let runs = [index_rows(&sources[0].0), index_rows(&sources[1].0)];
    let inputs: Vec<_> = (0..2).flat_map(|i| get_merge_inputs(&runs[i], &sources[i].1)).collect();
    let rows = sources[2].1.iter().copied().zip(&sources[2].0);
    let rows: Vec<_> = rows.filter(|row| row.0 != u32::MAX).collect();
    let merged = build_blocks(&rows, &inputs, &get_lengths(&live_rows)).unwrap();
    let get_bytes = |blocks: Vec<EncodedTermBlock>| -> Vec<_> {
        blocks.into_iter().map(|block| (block.postings, block.positions)).collect()
    };
    assert!(get_bytes(merged) == get_bytes(index_rows(&live_rows)));
}

proptest! {
    #[test]
    fn lengths_round_trip_and_give_live_statistics(
        rows in prop::collection::vec((prop::option::of(0..u32::MAX), any::<[bool; 2]>()), 0..200),
        shift in 0..32u32,
    ) {
        let rows: Vec<_> = rows.iter().map(|row| (row.0.map(|n| n >> shift), row.1)).collect();
        let encoded = RowLengths::new(&rows.iter().map(|row| row.0).collect::<Vec<_>>());
        let lengths = RowLengths::decode(encoded.get_bytes().to_vec().into(), rows.len() as u32)?;
        let [old, new] = [0, 1].map(|version| {
            let mut statistics = FieldStatistics::default();
            rows.iter().filter(|row| !row.1[version]).for_each(|row| statistics.add_row(row.0));
            let mut dead = FixedBitSet::with_capacity(rows.len());
            dead.extend((0..rows.len()).filter(|&i| rows[i].1[version]));
            (statistics, dead)
        });
        prop_assert_eq!(lengths.update_statistics(old.0, &old.1, &new.1), new.0);
        prop_assert_eq!(lengths.compute_statistics(&new.1.zeroes().collect()), new.0);
    }

    #[test]
    fn corrupt_blocks_give_errors_or_valid_ordinals(
        seed: u64,
        changes in prop::collection::vec(any::<(prop::sample::Index, bool, u8)>(), 1..6),
    ) {
        let mut random = StdRng::seed_from_u64(seed);
        let texts = ["w1 w2", "w2 w1 w1 w4", "w1"];
        let rows: Vec<_> =
            (0..600).map(|_| get_analyzer().analyze(texts[random.random_range(0..3)])).collect();
        let (mut blocks, lengths) = (index_rows(&rows), get_lengths(&rows));
        for (index, is_positions, byte) in changes {
            let block_index = random.random_range(0..blocks.len());
            let block = &mut blocks[block_index];
            *index.get_mut(if is_positions { &mut block.positions } else { &mut block.postings }) = byte;
        }
        let allowed: FixedBitSet = (0..rows.len()).collect();
        for mode in [MatchMode::Any, MatchMode::Phrase] {
            let query = ParsedQuery::new("w2 w1", &[(get_analyzer(), 1.0)], mode);
            let found = search_blocks(&create_scorer(&query, &rows), &blocks, &lengths, &allowed, 500);
            prop_assert!(found.iter().flatten().all(|row| row.ordinal < 600));
        }
        let new_ordinals: Vec<u32> = (0..600).collect();
        let merged = build_blocks(&[], &get_merge_inputs(&blocks, &new_ordinals), &lengths);
        prop_assert!(merged.iter().flatten().all(|block| TermBlock::decode(&block.postings).is_ok()));
    }
}
