//! The vector side of a search.

use fixedbitset::FixedBitSet;
use lantern_api::{ApiError, VectorQuery};
use lantern_snapshot::Snapshot;

use crate::search::Hit;

pub(crate) async fn search_vector(
    _snapshot: &Snapshot,
    _query: &VectorQuery,
    _allowed: &[FixedBitSet],
    _limit: usize,
) -> Result<Vec<Hit>, ApiError> {
    unimplemented!()
}
