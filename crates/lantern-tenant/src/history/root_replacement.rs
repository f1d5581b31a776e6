//! Replaces the snapshots of roots after the cleaning of a copy has rewritten their runs.

use bytes::Bytes;
use futures::future::try_join_all;
use lantern_api::Position;
use lantern_bucket::Priority;

use super::{
    History, ValueReader, index::PagedIndex, list_root_names, store::write_root_value,
    thinning::RECENT_ROOT_COUNT,
};
use crate::{error::Result, scope::TenantScope};

impl History {
    /// Replaces each root for whose position and encoded snapshot `encode_root` yields another one.
    pub async fn replace_roots<F: Future<Output = Result<Option<Bytes>>>>(
        &mut self,
        scope: &TenantScope,
        encode_root: impl Fn(Position, Bytes) -> F,
    ) -> Result<()> {
        let (reader, encode_root) =
            (&ValueReader::from_scope(scope, Priority::Checkpoint), &encode_root);
        let mut replacements = Vec::new();
        for mut root in self.roots.list_range(reader, None, Position(u64::MAX)).await?.0 {
            replacements.push(async move {
                let old_state = reader.read_value(&root.value).await?;
                if let Some(state) = encode_root(root.position, old_state).await? {
                    root.object_names = list_root_names(&state)?;
                    root.value = write_root_value(scope, &state).await?;
                }
                Result::<_>::Ok(root)
            });
        }
        self.roots = PagedIndex::default();
        for root in try_join_all(replacements).await? {
            self.roots.push_leaf(scope, root, RECENT_ROOT_COUNT.get_value()).await?;
        }
        Ok(())
    }
}
