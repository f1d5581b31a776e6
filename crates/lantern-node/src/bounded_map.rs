//! A map from tenants to hints, with bounded memory.

use std::collections::BTreeMap;

use lantern_api::TenantName;
use parking_lot::RwLock;

/// The entries of one generation of a [`BoundedMap`]: about 4 MB.
const GENERATION_SIZE: usize = 32_768;

/// A map of hints that forgets the older half of its entries when it is full.
pub(crate) struct BoundedMap<T>(RwLock<[BTreeMap<TenantName, T>; 2]>);

impl<T> Default for BoundedMap<T> {
    fn default() -> Self {
        Self(RwLock::default())
    }
}

impl<T: Clone> BoundedMap<T> {
    pub fn find_value(&self, name: &TenantName) -> Option<T> {
        self.0.read().iter().find_map(|generation| generation.get(name)).cloned()
    }

    pub fn insert_value(&self, name: &TenantName, value: T) {
        let [newer, older] = &mut *self.0.write();
        if newer.len() >= GENERATION_SIZE {
            *older = std::mem::take(newer);
        }
        newer.insert(name.clone(), value);
    }

    pub fn remove_value(&self, name: &TenantName) {
        for generation in self.0.write().iter_mut() {
            generation.remove(name);
        }
    }
}
