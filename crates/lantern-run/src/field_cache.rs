//! What queries derive from one field of all rows of a memory part.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::FieldId;

/// One value for each field that a query has used.
pub(crate) struct FieldCache<T> {
    values: Mutex<Vec<(FieldId, Arc<T>)>>,
    /// Keeps concurrent queries from each building a large value, which no reservation covers.
    pub build_lock: lantern_scheduler::PriorityMutex<()>,
}

impl<T> Default for FieldCache<T> {
    fn default() -> Self {
        Self { values: Mutex::default(), build_lock: Default::default() }
    }
}

impl<T> FieldCache<T> {
    pub fn find_value(&self, field_id: FieldId) -> Option<Arc<T>> {
        self.values.lock().iter().find(|(id, _)| *id == field_id).map(|(_, value)| value.clone())
    }

    pub fn insert_value(&self, field_id: FieldId, value: T) -> Arc<T> {
        let (value, mut values) = (Arc::new(value), self.values.lock());
        values.retain(|(id, _)| *id != field_id);
        values.push((field_id, value.clone()));
        value
    }
}
