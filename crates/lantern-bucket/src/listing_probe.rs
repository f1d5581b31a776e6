//! Checks that the store's listings can be paged by key.

use crate::{BackendError, Bucket, BucketError, ErrorKind, ListRequest, Priority, RequestKind};

impl Bucket {
    /// Fails with [`ErrorKind::Rejected`] unless the store lists by any prefix, in key order, and
    /// from `start_after`. The list of tenants needs all three; an S3 directory bucket has none.
    pub async fn probe_listing(&self) -> Result<(), BucketError> {
        // Once a node has run, there are keys on both sides of `start_after`.
        let request =
            ListRequest { start_after: Some("cluster/n".into()), ..ListRequest::new("c") };
        let defect = match self.list_page(&request, Priority::Log).await {
            Ok(page) => {
                let keys = page.objects.iter().map(|object| &object.key);
                if request.start_after.iter().chain(keys).is_sorted() {
                    return Ok(());
                }
                "ignores start-after or lists keys out of order".to_owned()
            }
            Err(error) if error.get_kind() == ErrorKind::Rejected => {
                format!("refuses a listing with start-after ({})", error.cause)
            }
            Err(error) => return Err(error),
        };
        let message = format!(
            "the store {defect}; Lantern needs the permission to list, and a general purpose \
             bucket rather than a directory bucket (S3 Express)"
        );
        let cause = BackendError::new(ErrorKind::Rejected, message);
        Err(BucketError::new(RequestKind::List, &request.prefix, cause))
    }
}
