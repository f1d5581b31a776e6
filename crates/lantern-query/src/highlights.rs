//! Locates the matches of a text query in result rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use lantern_api::limits::MAX_PATTERN_WORD_COUNT;
use lantern_api::{
    ApiError, DEFAULT_SNIPPET_LENGTH, ResultRow, SearchQuery, TextQuery, check_limit,
};
use lantern_index::text::{Analyzer, SpanCollector, SpanFinder, Term};
use lantern_run::text::TextReader;
use lantern_run::{Row, TenantSchema, TextField};
use lantern_scheduler::{MemoryAccount, Reservation, yield_after_steps};

use crate::budget::MemoryBudget;
use crate::page::ItemSize;
use crate::part_searcher::get_text_field;
use crate::projection::reserve_parsed_json;
use crate::snippets::create_snippet;

/// The memory of a finder for each byte of its query, which has at most one term for each byte.
const FINDER_MEMORY_FACTOR: usize = 2 * size_of::<Term>();
/// The memory for each byte of a text: of its copy, and of the forms of its longest word.
const TEXT_MEMORY_FACTOR: usize = 4;
/// The further memory for each byte of the text of a snippet, which is joined and split into code points.
const SNIPPET_MEMORY_FACTOR: usize = 12;
/// The memory of the tokens of a character of three or more bytes. The analyzer cannot divide a run of
/// CJK characters, and so holds all its tokens at once.
const WIDE_CHARACTER_BYTES: usize = 144;
/// The memory of a span in two growing vectors.
const SPAN_BYTES: usize = 6 * size_of::<[usize; 2]>();
/// Spans are reserved in batches of this many.
const SPAN_BATCH_LENGTH: usize = 1024;

type FieldFinders = BTreeMap<String, (TextField, Arc<SpanFinder>)>;

/// Computes the `highlights` and the `snippets` of result rows.
pub(crate) struct Highlighter {
    highlight_finders: FieldFinders,
    /// Has the maximum length of a snippet, in code points.
    snippet_finders: Option<(FieldFinders, usize)>,
}

impl Highlighter {
    /// Returns `None` if `query` has neither `highlight` nor `snippets`.
    pub fn for_search(
        schema: &TenantSchema,
        query: &SearchQuery,
        budget: &MemoryBudget,
    ) -> Result<Option<Box<Self>>, ApiError> {
        if query.highlight.is_empty() && query.snippets.is_none() {
            return Ok(None);
        }
        let default_text = TextQuery::default();
        let text = query.text.as_ref().unwrap_or(&default_text);
        let highlight_finders = create_finders(schema, text, &query.highlight, budget)?;
        let mut snippet_finders = None;
        if let Some(options) = &query.snippets {
            let finders = create_finders(schema, text, &options.fields, budget)?;
            snippet_finders = Some((finders, options.length.unwrap_or(DEFAULT_SNIPPET_LENGTH)));
        }
        Ok(Some(Box::new(Self { highlight_finders, snippet_finders })))
    }

    /// Adds the matches in `row` to `result` and to `size`. A missing field has an empty text.
    #[lantern_runtime::boxed_future]
    pub async fn annotate_row(
        &self,
        row: &Row,
        result: &mut ResultRow,
        size: &mut ItemSize,
    ) -> Result<(), ApiError> {
        let _json_reservation = reserve_parsed_json(&row.fields)?;
        let mut span_reservation = MemoryAccount::get_current().reserve_bytes(0)?;
        let mut reader = TextReader::new(row).ok();
        for (name, (field, finder)) in &self.highlight_finders {
            let texts = copy_texts(reader.as_mut(), name, field);
            let _text_reservation = reserve_tokens(&texts)?;
            let spans = find_joined_spans(finder, &texts, &mut span_reservation).await?;
            size.add_highlights(name, &spans);
            result.highlights.get_or_insert_default().insert(name.clone(), spans);
        }
        let Some((finders, length)) = &self.snippet_finders else { return Ok(()) };
        let snippets = result.snippets.insert(BTreeMap::new());
        for (name, (field, finder)) in finders {
            let texts = copy_texts(reader.as_mut(), name, field);
            let mut text_reservation = reserve_tokens(&texts)?;
            text_reservation
                .grow(SNIPPET_MEMORY_FACTOR * texts.iter().map(String::len).sum::<usize>())?;
            let spans = find_joined_spans(finder, &texts, &mut text_reservation).await?;
            let snippet = create_snippet(&texts.join("\n"), &spans, *length).await;
            size.add_json(br#"{"text":"","highlights":[]}"#);
            size.add_text(&snippet.text);
            size.add_highlights(name, &snippet.highlights);
            snippets.insert(name.clone(), snippet);
        }
        Ok(())
    }
}

/// `fields` must be declared text fields; they need not be the ones that `query` searches.
fn create_finders(
    schema: &TenantSchema,
    query: &TextQuery,
    fields: &[String],
    budget: &MemoryBudget,
) -> Result<FieldFinders, ApiError> {
    let mut finders = FieldFinders::new();
    let mut shared_finders: Vec<(Analyzer, Arc<SpanFinder>)> = Vec::new();
    for name in fields {
        if finders.contains_key(name) {
            continue;
        }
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
    Ok(finders)
}

/// Returns the strings of the text field at `path`, or none if the row has no valid value there.
pub(crate) fn copy_texts(
    reader: Option<&mut TextReader>,
    path: &str,
    field: &TextField,
) -> Vec<String> {
    let copy = |texts: &[&str]| texts.iter().map(|&text| text.to_owned()).collect();
    reader.and_then(|reader| reader.map_texts(path, field, copy).ok()?).unwrap_or_default()
}

/// Reserves the memory of `texts` and of their tokenization.
pub(crate) fn reserve_tokens(texts: &[String]) -> Result<Reservation, ApiError> {
    let estimate_bytes = |text: &String| {
        let wide_count = text.bytes().filter(|&byte| byte >= 0xe0).count();
        size_of::<String>() + TEXT_MEMORY_FACTOR * text.len() + WIDE_CHARACTER_BYTES * wide_count
    };
    MemoryAccount::get_current().reserve_bytes(texts.iter().map(estimate_bytes).sum())
}

/// Tokenizes each of `texts` alone, as the index does. The spans count one separator after each.
async fn find_joined_spans(
    finder: &SpanFinder,
    texts: &[String],
    reservation: &mut Reservation,
) -> Result<Vec<[usize; 2]>, ApiError> {
    let (mut spans, mut text_offset, mut reserved_count) = (Vec::new(), 0, 0);
    for text in texts {
        let mut collector = SpanCollector::new(finder, text);
        while collector.read_token() {
            if spans.len() + collector.count_spans() >= reserved_count + SPAN_BATCH_LENGTH {
                reservation.grow(SPAN_BYTES * SPAN_BATCH_LENGTH)?;
                reserved_count += SPAN_BATCH_LENGTH;
            }
            yield_after_steps().await;
        }
        let text_spans = collector.into_spans();
        spans.extend(text_spans.iter().map(|span| span.map(|offset| text_offset + offset)));
        text_offset += text.chars().count() + 1;
    }
    spans.shrink_to_fit();
    Ok(spans)
}
