//! The objects of a simulated store, and the lagging view of them that listings use.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Bound,
    time::{Duration, SystemTime},
};

use tokio::time::Instant;

use crate::{Etag, ListRequest};

/// An object whose content is held by `B`.
#[derive(Clone, Debug)]
pub struct StoredObject<B> {
    pub body: B,
    pub etag: Etag,
    pub size: u64,
    pub modification_time: SystemTime,
}

impl<B> StoredObject<B> {
    fn to_metadata(&self) -> StoredObject<()> {
        let Self { etag, size, modification_time, .. } = self;
        StoredObject {
            body: (),
            etag: etag.clone(),
            size: *size,
            modification_time: *modification_time,
        }
    }
}

/// One page of a listing. The page token is the last key or directory that it contains.
#[derive(Debug, Default)]
pub struct CatalogPage {
    pub objects: Vec<(String, StoredObject<()>)>,
    pub directories: Vec<String>,
    pub next_page_token: Option<String>,
}

pub(super) struct Catalog<B> {
    pub(super) objects: BTreeMap<String, StoredObject<B>>,
    pub(super) stored_bytes: u64,
    listed_objects: BTreeMap<String, StoredObject<()>>,
    /// Changes that listings do not show yet, oldest first. `None` is a delete.
    unlisted_changes: VecDeque<(Instant, String, Option<StoredObject<()>>)>,
}

impl<B> Catalog<B> {
    pub(super) fn new(objects: BTreeMap<String, StoredObject<B>>) -> Self {
        Self {
            stored_bytes: objects.values().map(|object| object.size).sum(),
            listed_objects: (objects.iter())
                .map(|(key, object)| (key.clone(), object.to_metadata()))
                .collect(),
            unlisted_changes: VecDeque::new(),
            objects,
        }
    }

    /// Stores or deletes an object and returns the previous one.
    pub(super) fn replace(
        &mut self,
        key: &str,
        object: Option<StoredObject<B>>,
        listing_lag: Duration,
    ) -> Option<StoredObject<B>> {
        let metadata = object.as_ref().map(StoredObject::to_metadata);
        self.stored_bytes += metadata.as_ref().map_or(0, |metadata| metadata.size);
        self.unlisted_changes.push_back((Instant::now(), key.to_owned(), metadata));
        self.advance_listing(listing_lag);
        let previous = match object {
            Some(object) => self.objects.insert(key.to_owned(), object),
            None => self.objects.remove(key),
        };
        self.stored_bytes -= previous.as_ref().map_or(0, |previous| previous.size);
        previous
    }

    pub(super) fn list_page(
        &mut self,
        request: &ListRequest,
        listing_lag: Duration,
    ) -> CatalogPage {
        self.advance_listing(listing_lag);
        let prefix = request.prefix.as_str();
        let mut last_entry = request.page_token.as_deref();
        let start = match last_entry.or(request.start_after.as_deref()) {
            Some(after) if after >= prefix => Bound::Excluded(after),
            _ => Bound::Included(prefix),
        };
        let mut page = CatalogPage::default();
        let entries = self.listed_objects.range::<str, _>((start, Bound::Unbounded));
        for (key, object) in entries.take_while(|(key, _)| key.starts_with(prefix)) {
            let separator = key[prefix.len()..].find('/').filter(|_| request.groups_directories);
            let directory = separator.map(|index| &key[..=prefix.len() + index]);
            if directory.is_some() && directory == last_entry {
                continue;
            }
            if page.objects.len() + page.directories.len() >= request.max_keys {
                page.next_page_token = last_entry.map(str::to_owned);
                break;
            }
            match directory {
                Some(directory) => page.directories.push(directory.to_owned()),
                None => page.objects.push((key.clone(), object.clone())),
            }
            last_entry = Some(directory.unwrap_or(key));
        }
        page
    }

    fn advance_listing(&mut self, listing_lag: Duration) {
        while let Some((_, key, metadata)) =
            self.unlisted_changes.pop_front_if(|(time, ..)| time.elapsed() >= listing_lag)
        {
            match metadata {
                Some(metadata) => self.listed_objects.insert(key, metadata),
                None => self.listed_objects.remove(&key),
            };
        }
    }
}
