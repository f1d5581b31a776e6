//! Boosts and snippets.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use lantern_api::{ApiError, Boost, Snippet};
use serde_json::Value;

use super::timestamp::convert_to_unix_seconds;

const MAX_HALF_LIFE_COUNT: f64 = 960.0;
const MAX_TRIMMED_LENGTH: usize = 20;

/// Returns the boosted score for a score and the row's values of `boost.field`.
pub(super) fn create_boost_function(
    boost: &Boost,
) -> Result<impl Fn(f64, &[Value]) -> f64, ApiError> {
    let convert =
        |value: &Value| value.as_f64().or_else(|| convert_to_unix_seconds(value.as_str()?));
    let origin = convert(&boost.origin).ok_or(ApiError::invalid_request("invalid boost.origin"))?;
    Ok(move |score: f64, values: &[Value]| {
        let distances = values.iter().filter_map(convert).map(|value| (value - origin).abs());
        let distance = distances.min_by(f64::total_cmp).unwrap_or(f64::INFINITY);
        let factor = 0.5f64.powf((distance / boost.half_life).min(MAX_HALF_LIFE_COUNT));
        let exponent = score.log2() + factor.log2();
        if score > 0.0 && exponent < -1000.0 {
            return score.min(0.5f64.powi(1000) * 1000.0 / -exponent);
        }
        if score < 0.0 { score / factor } else { score * factor }
    })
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
