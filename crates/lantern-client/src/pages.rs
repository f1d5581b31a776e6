//! Paging through a `scan` or an `edges` query.

use lantern_api::{QueryRequest, QueryResult};

use crate::{Error, TenantClient};

/// The pages of one query, all at the position of the first.
pub struct QueryPages {
    tenant: TenantClient,
    next_request: Option<QueryRequest>,
    is_stale: bool,
}

impl QueryPages {
    pub(crate) fn new(tenant: TenantClient, mut request: QueryRequest) -> Self {
        if !request.has_fixed_position() {
            request.min_position = request.min_position.max(Some(tenant.get_position()));
        }
        Self { tenant, next_request: Some(request), is_stale: false }
    }

    /// Returns whether the reply of any page so far had `stale`, which needs `allow_stale`.
    pub fn is_stale(&self) -> bool {
        self.is_stale
    }

    /// Returns the next page, or `None` after the last. After an error it can be called again.
    pub async fn read_next_page(&mut self) -> Result<Option<QueryResult>, Error> {
        let Some(request) = &mut self.next_request else { return Ok(None) };
        get_cursor_slot(request)?;
        let mut response = self.tenant.query_unchanged(request).await?;
        self.is_stale |= response.stale;
        let page = response.results.pop().unwrap_or_default();
        match &page.next_cursor {
            Some(cursor) => *get_cursor_slot(request)? = Some(cursor.clone()),
            None => self.next_request = None,
        }
        Ok(Some(page))
    }
}

fn get_cursor_slot(request: &mut QueryRequest) -> Result<&mut Option<String>, Error> {
    let slot = match request.queries.as_mut_slice() {
        [query] => query.get_cursor_mut(),
        _ => None,
    };
    slot.ok_or_else(|| {
        Error::Configuration("paging needs exactly one scan, edges or aggregate query".into())
    })
}
