//! Keeps the view on which the pages of a search are ranked.
//!
//! It lets `at_position` continue a search without a pin or a retention.

use std::sync::Arc;

use lantern_api::{ApiError, ErrorCode, Position, Query, QueryRequest, SearchQuery};
use twox_hash::XxHash3_64;

use crate::{cursors::Cursors, scope::TenantScope, view::View};

pub(crate) struct SearchPages {
    pub views: Arc<Cursors>,
}

impl SearchPages {
    pub fn new(scope: Arc<TenantScope>) -> Self {
        Self { views: Cursors::new(scope) }
    }

    /// Returns the view on which a page of the search in `request` was ranked at `position`.
    pub fn find_view(&self, request: &QueryRequest, position: Position) -> Option<View> {
        if !self.views.has_position(position) {
            return None;
        }
        self.views.find_view((position, hash_ranking(request)?))
    }

    /// Returns the view to use instead of `view`, and keeps it if `request` has an `offset`.
    pub fn select_view(
        &self,
        request: &QueryRequest,
        view: View,
        checkpoint_position: Position,
    ) -> View {
        if request.has_paged_search()
            && let Some(hash) = hash_ranking(request)
        {
            return self.views.retain_variant(view, hash, checkpoint_position);
        }
        self.find_view(request, view.get_position()).unwrap_or(view)
    }
}

/// Returns the largest `offset` of the approximate searches of `request`.
pub(crate) fn find_approximate_offset(request: &QueryRequest) -> Option<usize> {
    let find_offset = |query: &Query| match query {
        Query::Search(SearchQuery { vector: Some(vector), offset, .. }) if !vector.exact => *offset,
        _ => None,
    };
    request.queries.iter().filter_map(find_offset).max()
}

pub(crate) fn report_expired_ranking(position: Position) -> ApiError {
    let message = format!(
        "the approximate search has no snapshot at position {position}; start again at offset 0"
    );
    ApiError::new(ErrorCode::SnapshotExpired, message)
}

/// Hashes what decides the ranking of the first search of `request`.
fn hash_ranking(request: &QueryRequest) -> Option<u64> {
    request.queries.iter().find_map(|query| {
        let Query::Search(search) = query else { return None };
        let SearchQuery { vector, text, filter, limit_per, boost, diversify, .. } = search;
        let ranking = (&request.filter, vector, text, filter, limit_per, boost, diversify);
        let json = serde_json::to_vec(&ranking);
        Some(XxHash3_64::oneshot(&json.ok()?))
    })
}
