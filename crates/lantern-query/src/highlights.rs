//! Locates the matches of a text query in result rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use lantern_api::{ApiError, Snippet, TextQuery, check_limit, limits::MAX_PATTERN_WORD_COUNT};
use lantern_index::text::{Analyzer, SpanFinder, Term};
use lantern_run::text::TextReader;
use lantern_run::{Row, TenantSchema, TextField};

use crate::budget::MemoryBudget;
use crate::page::ItemSize;
use crate::part_searcher::get_text_field;
use crate::snippets::create_snippet;

/// The memory of a finder for each byte of its query, which has at most one term for each byte.
const FINDER_MEMORY_FACTOR: usize = 2 * size_of::<Term>();

pub(crate) struct Highlighter {
    finders: BTreeMap<String, (TextField, Arc<SpanFinder>)>,
}

impl Highlighter {
    /// `fields` must be declared text fields; they need not be the ones that `query` searches.
    pub fn new(
        schema: &TenantSchema,
        query: &TextQuery,
        fields: &[String],
        budget: &MemoryBudget,
    ) -> Result<Self, ApiError> {
        let mut finders = BTreeMap::new();
        let mut shared_finders: Vec<(Analyzer, Arc<SpanFinder>)> = Vec::new();
        for name in fields {
            let field = *get_text_field(schema, name)?;
            let analyzer = field.get_analyzer();
            let finder = match shared_finders.iter().find(|(other, _)| *other == analyzer) {
                Some((_, finder)) => finder.clone(),
                None => {
                    budget.consume(FINDER_MEMORY_FACTOR * query.query.len())?;
                    let finder = Arc::new(SpanFinder::from_query(analyzer, query));
                    let description = "with prefix or fuzzy, the word count of text.query";
                    check_limit(description, finder.count_pattern_words(), MAX_PATTERN_WORD_COUNT)?;
                    shared_finders.push((analyzer, finder.clone()));
                    finder
                }
            };
            finders.insert(name.clone(), (field, finder));
        }
        Ok(Self { finders })
    }

    /// Returns the matching code point ranges of each field, and adds them to `size`.
    pub fn find_highlights(
        &self,
        row: &Row,
        size: &mut ItemSize,
    ) -> BTreeMap<String, Vec<[usize; 2]>> {
        self.map_matches(row, |name, _, spans| {
            size.add_highlights(name, &spans);
            spans
        })
    }

    /// Returns a snippet of at most `length` code points for each field, and adds them to `size`.
    pub fn create_snippets(
        &self,
        row: &Row,
        length: usize,
        size: &mut ItemSize,
    ) -> BTreeMap<String, Snippet> {
        self.map_matches(row, |name, text, spans| {
            let snippet = create_snippet(text, &spans, length);
            size.add_json(br#"{"text":"","highlights":[]}"#);
            size.add_text(&snippet.text);
            size.add_highlights(name, &snippet.highlights);
            snippet
        })
    }

    /// Converts the name, the text and the matches of each field. A missing field has an empty text.
    fn map_matches<T>(
        &self,
        row: &Row,
        mut convert: impl FnMut(&str, &str, Vec<[usize; 2]>) -> T,
    ) -> BTreeMap<String, T> {
        let mut reader = TextReader::new(row).ok();
        let convert_field = |(name, (field, finder)): (&String, &(TextField, Arc<SpanFinder>))| {
            let join_texts = |texts: &[&str]| (texts.join("\n"), find_joined_spans(finder, texts));
            let matches =
                reader.as_mut().and_then(|reader| reader.map_texts(name, field, join_texts).ok());
            let (text, spans) = matches.flatten().unwrap_or_default();
            (name.clone(), convert(name, &text, spans))
        };
        self.finders.iter().map(convert_field).collect()
    }
}

/// Tokenizes each of `texts` alone, as the index does. The spans count one separator after each.
fn find_joined_spans(finder: &SpanFinder, texts: &[&str]) -> Vec<[usize; 2]> {
    let (mut spans, mut text_offset) = (Vec::new(), 0);
    for text in texts {
        spans.extend(
            finder.find_spans(text).iter().map(|span| span.map(|offset| text_offset + offset)),
        );
        text_offset += text.chars().count() + 1;
    }
    spans
}
