//! Selects the passage of a text that shows its matches best.

use std::collections::BTreeMap;
use std::ops::Range;

use lantern_api::Snippet;
use lantern_scheduler::yield_after_steps;
use lantern_threshold::record_steps;

/// An end of a snippet moves by up to this many code points to reach white space.
const MAX_TRIMMED_LENGTH: usize = 20;

/// Returns at most `length` code points of `text` around its best `spans`, which are disjoint,
/// ascending ranges of code points.
pub(crate) async fn create_snippet(text: &str, spans: &[[usize; 2]], length: usize) -> Snippet {
    let text: Vec<char> = text.chars().collect();
    let matches = find_best_matches(&text, spans, length).await;
    let start = matches.start.saturating_sub((length - matches.len()) / 2);
    let end = (start + length).min(text.len());
    let start = end.saturating_sub(length);

    let is_in_word =
        |index: usize| text.get(index).is_some_and(|character| !character.is_whitespace());
    let start = ((start..=matches.start).take(MAX_TRIMMED_LENGTH + 1))
        .find(|&index| is_in_word(index) && !is_in_word(index.wrapping_sub(1)))
        .unwrap_or(start);
    let end = ((matches.end..=end).rev().take(MAX_TRIMMED_LENGTH + 1))
        .find(|&index| !is_in_word(index) && is_in_word(index.wrapping_sub(1)))
        .unwrap_or(end);
    let highlights = spans.iter().map(|span| span.map(|index| index.clamp(start, end) - start));
    Snippet {
        text: text[start..end].iter().collect(),
        highlights: highlights.filter(|[start, end]| start < end).collect(),
    }
}

/// Returns the first range within `length` that has the most distinct matches, and then the most matches.
async fn find_best_matches(text: &[char], spans: &[[usize; 2]], length: usize) -> Range<usize> {
    let get_word = |[start, end]: [usize; 2]| String::from_iter(&text[start..end]).to_lowercase();
    let mut word_counts: BTreeMap<String, usize> = BTreeMap::new();
    let (mut best_counts, mut best_range, mut end_index) = ((0, 0), 0..0, 0);
    for (index, &span) in spans.iter().enumerate() {
        record_steps(30 + span[1] - span[0]);
        yield_after_steps().await;
        let max_end = span[0] + length;
        while let Some(&next) =
            spans.get(end_index).filter(|next| next[1] <= max_end || end_index == index)
        {
            *word_counts.entry(get_word(next)).or_default() += 1;
            end_index += 1;
        }
        let counts = (word_counts.len(), end_index - index);
        if counts > best_counts {
            (best_counts, best_range) = (counts, span[0]..spans[end_index - 1][1].min(max_end));
        }
        if let Some((word, count @ 2..)) = word_counts.remove_entry(&get_word(span)) {
            word_counts.insert(word, count - 1);
        }
    }
    best_range
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn create_snippet(text: &str, spans: &[[usize; 2]], length: usize) -> Snippet {
        super::create_snippet(text, spans, length).now_or_never().unwrap()
    }

    #[test]
    fn snippet_has_whole_words_around_the_most_distinct_matches() {
        let text = "seal Seal seal and then, much later, a naïve seal of the log ends it all";
        let snippet = create_snippet(text, &[[0, 4], [5, 9], [10, 14], [45, 49], [57, 60]], 28);
        assert_eq!(snippet.text, "naïve seal of the log ends");
        assert_eq!(snippet.highlights, [[6, 10], [18, 21]]);
        assert_eq!(create_snippet(text, &[], 12).text, "seal Seal");
        assert_eq!(create_snippet("加速向量检索", &[[2, 4]], 4).text, "速向量检");
    }
}
