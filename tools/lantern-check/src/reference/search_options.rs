//! Boosts, diversity and snippets.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use lantern_api::{ApiError, Boost, Snippet};
use serde_json::Value;

use super::timestamp::convert_to_unix_seconds;

const MAX_HALF_LIFE_COUNT: f64 = 960.0;
const MAX_TRIMMED_LENGTH: usize = 20;

fn convert_to_number(value: &Value) -> Option<f64> {
    value.as_f64().or_else(|| convert_to_unix_seconds(value.as_str()?))
}

pub(super) fn check_boost(boost: &Boost) -> Result<(), ApiError> {
    match boost.function.is_some() || convert_to_number(&boost.origin).is_some() {
        true => Ok(()),
        false => Err(ApiError::invalid_request("invalid boost.origin")),
    }
}

/// Returns the boosted `score` of a row whose scalars at a path are given by `get_values`.
pub(super) fn boost_score(
    boosts: &[Boost],
    mut score: f64,
    is_distance: bool,
    get_values: impl Fn(&str) -> Vec<Value>,
) -> f64 {
    let apply_factor =
        |score: f64, factor| if score < 0.0 { score / factor } else { score * factor };
    if is_distance && score == 0.0 {
        score = -1e-200;
    }
    let mut half_life_count = 0.0;
    for boost in boosts {
        let values = get_values(&boost.field);
        if let Some((origin, half_life)) = convert_to_number(&boost.origin).zip(boost.half_life) {
            let numbers = values.iter().filter_map(convert_to_number);
            let distance = numbers.map(|value| (value - origin).abs()).min_by(f64::total_cmp);
            half_life_count += distance.unwrap_or(f64::INFINITY) / half_life;
        } else {
            let value = values.iter().filter_map(Value::as_f64).fold(0.0, f64::max);
            score = apply_factor(score, 1.0 + boost.weight.unwrap_or(1.0) * value.ln_1p());
        }
    }
    if half_life_count >= MAX_HALF_LIFE_COUNT {
        let fraction = 0.5 + score.signum() * (score.abs().log2() + 1075.0).max(0.0) / 4400.0;
        return match is_distance {
            true => -1e304 * (2.0 - fraction),
            false => score.min(0.5f64.powi(1002) * fraction),
        };
    }
    let factor = 0.5f64.powf(half_life_count);
    let exponent = score.log2() + factor.log2();
    if score > 0.0 && exponent < -1000.0 {
        return score.min(0.5f64.powi(1000) * 1000.0 / -exponent);
    }
    apply_factor(score, factor).max(-1e304)
}

/// Orders `ids`, which start in rank order, by maximal marginal relevance.
pub(super) fn diversify_ids(
    ids: &mut [&str],
    lambda: f64,
    get_relevance: impl Fn(&str) -> f64,
    get_similarity: impl Fn(&str, &str) -> f64,
) {
    for count in 1..ids.len() {
        let compute_loss = |index: &usize| {
            let similarities = ids[..count].iter().map(|id| get_similarity(id, ids[*index]));
            (1.0 - lambda) * similarities.fold(-1.0, f64::max) - lambda * get_relevance(ids[*index])
        };
        let losses = (count..ids.len()).map(|index| (compute_loss(&index) + 0.0, index));
        let (_, index) = losses.min_by(|a, b| a.0.total_cmp(&b.0)).expect("a candidate is left");
        ids[count..=index].rotate_right(1);
    }
}

pub(super) fn create_snippet(text: &str, spans: &[[usize; 2]], length: usize) -> Snippet {
    let text: Vec<char> = text.chars().collect();
    let slice_text = |&[start, end]: &[usize; 2]| String::from_iter(&text[start..end]);
    let groups = (0..spans.len()).map(|index| {
        let fitting = spans[index..].iter().filter(|span| span[1] - spans[index][0] <= length);
        &spans[index..][..fitting.count().max(1)]
    });
    let best_group = groups.min_by_key(|group| {
        let words: BTreeSet<_> = group.iter().map(|span| slice_text(span).to_lowercase()).collect();
        Reverse((words.len(), group.len()))
    });
    let first = best_group.map_or(0, |group| group[0][0]);
    let last = best_group.map_or(0, |group| group[group.len() - 1][1].min(first + length));
    let start =
        first.saturating_sub((length + first - last) / 2).min(text.len().saturating_sub(length));
    let end = text.len().min(start + length);

    let (mut word_starts, mut word_ends, mut index) = (Vec::new(), Vec::new(), 0);
    for piece in text.split(|character| character.is_whitespace()) {
        if !piece.is_empty() {
            word_starts.push(index);
            word_ends.push(index + piece.len());
        }
        index += piece.len() + 1;
    }
    word_starts.retain(|index| (start..=first.min(start + MAX_TRIMMED_LENGTH)).contains(index));
    word_ends.retain(|index| (last..=end).contains(index) && index + MAX_TRIMMED_LENGTH >= end);
    let (start, end) = (*word_starts.first().unwrap_or(&start), *word_ends.last().unwrap_or(&end));
    let highlights = (spans.iter().filter(|span| span[0] < end && start < span[1]))
        .map(|span| [span[0].max(start) - start, span[1].min(end) - start]);
    Snippet { text: slice_text(&[start, end]), highlights: highlights.collect() }
}
