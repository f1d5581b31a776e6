//! The text section of a run.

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
