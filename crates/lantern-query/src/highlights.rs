//! Locates the matches of a text query in result rows.

use std::collections::BTreeMap;

use lantern_api::{ApiError, TextQuery};
use lantern_index::text::SpanFinder;
use lantern_run::{Row, TenantSchema};

use crate::text_search::get_text_field;

pub(crate) struct Highlighter {
    finders: BTreeMap<String, SpanFinder>,
}

impl Highlighter {
    /// `fields` must be declared text fields; they need not be the ones that `query` searches.
    pub fn new(
        schema: &TenantSchema,
        query: &TextQuery,
        fields: &[String],
    ) -> Result<Self, ApiError> {
        let mut finders = BTreeMap::new();
        for name in fields {
            let analyzer = get_text_field(schema, name)?.get_analyzer();
            finders
                .entry(name.clone())
                .or_insert_with(|| SpanFinder::new(analyzer, &query.query, query.match_mode));
        }
        Ok(Self { finders })
    }

    /// Returns the matching code point ranges of each field; none if the row lacks the field.
    pub fn find_highlights(&self, row: &Row) -> BTreeMap<String, Vec<[usize; 2]>> {
        let highlight_field = |(name, finder): (&String, &SpanFinder)| {
            (name.clone(), finder.find_spans(&row.find_string(name).unwrap_or_default()))
        };
        self.finders.iter().map(highlight_field).collect()
    }
}
