//! The questions that listings answer. A single page answers none: it may be stale, short or empty.

use crate::{Bucket, BucketError, ErrorKind, ListRequest, Priority};

/// The first key of a page nearly always exists, so a small page is enough.
const SEARCH_PAGE_SIZE: usize = 8;

impl Bucket {
    /// Returns the first listed key under `prefix` whose object a read finds. `None` means that the
    /// prefix has no objects, except for those that are too new to be listed.
    pub async fn find_first_object(
        &self,
        prefix: &str,
        priority: Priority,
    ) -> Result<Option<String>, BucketError> {
        let mut request = ListRequest { max_keys: SEARCH_PAGE_SIZE, ..ListRequest::new(prefix) };
        loop {
            let page = self.list_page(&request, priority).await?;
            for object in page.objects {
                if self.contains_key(&object.key, priority).await? {
                    return Ok(Some(object.key));
                }
            }
            request.page_token = page.next_page_token;
            if request.page_token.is_none() {
                return Ok(None);
            }
        }
    }

    /// Returns whether `key` exists. It reads one byte, since the 404 of a HEAD has no error code
    /// that would tell the store's response from a gateway's.
    pub async fn contains_key(&self, key: &str, priority: Priority) -> Result<bool, BucketError> {
        match self.get_range(key, 0..1, priority).await {
            // The object is empty.
            Err(error) if error.get_kind() == ErrorKind::InvalidRange => Ok(true),
            result => Ok(result?.is_some()),
        }
    }
}
