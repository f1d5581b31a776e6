//! One page of a listing, in a form that the pages of several shards can be merged in.

use std::{collections::BTreeMap, time::SystemTime};

use lantern_bucket::simulated::CatalogPage;
use s3s::dto::{CommonPrefix, ETag, ListObjectsV2Input, ListObjectsV2Output, Object};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Listing {
    bucket: String,
    prefix: Option<String>,
    delimiter: Option<String>,
    max_keys: usize,
    /// The ETag, size and modification time of each key, or `None` for a common prefix.
    entries: BTreeMap<String, Option<(String, u64, SystemTime)>>,
    is_truncated: bool,
}

impl Listing {
    /// Converts a page of the store, whose keys start with the bucket name.
    pub(crate) fn new(input: &ListObjectsV2Input, max_keys: usize, page: CatalogPage) -> Self {
        let objects = page.objects.into_iter().map(|(key, object)| {
            (key, Some((object.etag.as_str().to_owned(), object.size, object.modification_time)))
        });
        let entries =
            objects.chain(page.directories.into_iter().map(|directory| (directory, None)));
        Self {
            bucket: input.bucket.clone(),
            prefix: input.prefix.clone(),
            delimiter: input.delimiter.clone(),
            max_keys,
            entries: entries
                .map(|(key, entry)| (key[input.bucket.len() + 1..].into(), entry))
                .collect(),
            is_truncated: page.next_page_token.is_some(),
        }
    }

    /// Adds another shard's page for the same request. A truncated page is full, so the first
    /// `max_keys` entries of the union have no gap.
    pub(crate) fn merge(&mut self, other: Self) {
        self.entries.extend(other.entries);
        self.is_truncated |= other.is_truncated || self.entries.len() > self.max_keys;
        while self.entries.len() > self.max_keys {
            self.entries.pop_last();
        }
    }

    /// The continuation token is the last entry, which every shard can continue from.
    pub(crate) fn into_output(self) -> ListObjectsV2Output {
        let next_continuation_token =
            self.entries.keys().next_back().filter(|_| self.is_truncated).cloned();
        let key_count = Some(self.entries.len() as i32);
        let (mut objects, mut directories) = (Vec::new(), Vec::new());
        for (key, entry) in self.entries {
            match entry {
                Some((etag, size, modification_time)) => objects.push(Object {
                    key: Some(key),
                    size: Some(size as i64),
                    last_modified: Some(modification_time.into()),
                    e_tag: Some(ETag::Strong(etag)),
                    ..Default::default()
                }),
                None => directories.push(CommonPrefix { prefix: Some(key) }),
            }
        }
        ListObjectsV2Output {
            name: Some(self.bucket),
            prefix: self.prefix,
            delimiter: self.delimiter,
            max_keys: Some(self.max_keys as i32),
            key_count,
            is_truncated: Some(self.is_truncated),
            next_continuation_token,
            contents: Some(objects),
            common_prefixes: Some(directories),
            ..Default::default()
        }
    }
}
