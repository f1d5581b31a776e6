//! The text side of a search.

use fixedbitset::FixedBitSet;
use lantern_api::{ApiError, TextQuery};
use lantern_snapshot::Snapshot;

use crate::search::Hit;

pub(crate) async fn search_text(
    _snapshot: &Snapshot,
    _query: &TextQuery,
    _allowed: &[FixedBitSet],
    _limit: usize,
) -> Result<Vec<Hit>, ApiError> {
    unimplemented!()
}
