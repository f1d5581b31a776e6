//! What queries derive from one field of all rows of a memory part.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::FieldId;

/// One value for each field that a query has used. Queries that miss at the same time each build it.
pub(crate) struct FieldCache<T>(Mutex<Vec<(FieldId, Arc<T>)>>);

impl<T> Default for FieldCache<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> FieldCache<T> {
    pub fn find_value(&self, field_id: FieldId) -> Option<Arc<T>> {
        self.0.lock().iter().find(|(id, _)| *id == field_id).map(|(_, value)| value.clone())
    }

    pub fn insert_value(&self, field_id: FieldId, value: T) -> Arc<T> {
        let (value, mut values) = (Arc::new(value), self.0.lock());
        values.retain(|(id, _)| *id != field_id);
        values.push((field_id, value.clone()));
        value
    }
}
