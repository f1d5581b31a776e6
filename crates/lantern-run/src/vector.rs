//! The vector section of a run.

use crate::{BuildContext, RunError, RunWriter};

/// What this section derives from a row in memory, computed on first use.
#[derive(Debug, Default)]
pub struct RowCache {}

/// Writes the section's blocks and returns its header.
pub(crate) async fn build_section(
    _context: &BuildContext<'_>,
    _writer: &mut RunWriter,
) -> Result<Vec<u8>, RunError> {
    Ok(Vec::new())
}

/// Returns the vector of each row in `ordinals` (in any order) as little-endian `f32` values, or
/// `None` for a row that lacks the field.
pub async fn read_vectors(
    _run: &crate::Run,
    _field: &crate::VectorField,
    ordinals: &[u32],
    _options: crate::ReadOptions,
) -> Result<Vec<Option<bytes::Bytes>>, RunError> {
    Ok(vec![None; ordinals.len()])
}
