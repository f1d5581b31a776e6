//! Finds what keeps the data that a compaction has replaced.

use std::collections::BTreeSet;

use lantern_api::{DataHolder, Position};
use lantern_snapshot::PartKind;

use crate::{
    engine::{Engine, View},
    pins::Pin,
};

impl Engine {
    /// Returns the holders of runs or memtables that the compaction at `position` has replaced.
    pub fn list_data_holders(&self, position: Position) -> Vec<DataHolder> {
        let (now, unix_time) = (self.get_runtime().now(), self.get_runtime().get_unix_time());
        let mut request_keys = BTreeSet::from_iter(self.objects.list_unlinked_keys());
        let state = self.state.lock();
        let current_keys = BTreeSet::from_iter(state.view.objects.iterate_keys());
        let holds_replaced_data = |view: &View| {
            let parts = view.snapshot.get_part_statistics();
            view.get_position() <= position
                && (parts.iter().any(|part| part.kind != PartKind::Stored)
                    || view.objects.iterate_keys().any(|key| !current_keys.contains(key)))
        };
        let pins = state.pins.values().filter(|pin| holds_replaced_data(&pin.view));
        let mut holders: Vec<_> = pins.flat_map(Pin::list_holders).map(DataHolder::Pin).collect();
        for (view, last_use_time) in state.cursors.iterate_views() {
            view.objects.iterate_keys().for_each(|key| _ = request_keys.remove(key));
            if holds_replaced_data(view) {
                let end_time = last_use_time + self.context.options.cursor_retention;
                let expires_at = (unix_time + end_time.saturating_sub(now)).as_secs() + 1;
                holders.push(DataHolder::Cursor { position: view.get_position(), expires_at });
            }
        }
        holders.extend((!request_keys.is_empty()).then_some(DataHolder::Request));
        holders
    }
}
