//! Locates the matches of a text query in result rows.

use std::collections::BTreeMap;

use lantern_api::{ApiError, TextQuery};
use lantern_run::{Row, TenantSchema};

pub(crate) struct Highlighter;

impl Highlighter {
    pub fn new(_: &TenantSchema, _: &TextQuery, _fields: &[String]) -> Result<Self, ApiError> {
        unimplemented!()
    }

    pub fn find_highlights(&self, _row: &Row) -> BTreeMap<String, Vec<[usize; 2]>> {
        unimplemented!()
    }
}
