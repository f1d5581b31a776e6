//! Keeps the recent failures in the bucket, so that the status reports them after their witnesses
//! have been restarted.

use std::{sync::Arc, time::Duration};

use lantern_bucket::{BucketError, CasOutcome, Etag, Priority};
use lantern_encoding::Encoding;
use tokio::time::sleep;

use crate::{
    context::NodeContext,
    failure_log::{FailureDetails, MemberEvents},
};

const FAILURES_KEY: &str = "cluster/failures";

/// The magic and the format version.
const HEADER: &[u8] = b"LNFL\x01";

const STORE_INTERVAL: Duration = Duration::from_secs(2);

/// Loads the stored events. Then, while this node is their home, it stores each change.
pub(crate) async fn run_failure_store(context: Arc<NodeContext>) {
    while load_events(&context).await.is_err() {
        sleep(STORE_INTERVAL).await;
    }
    let mut stored_events = MemberEvents::default();
    loop {
        sleep(STORE_INTERVAL).await;
        let events = context.failures.get_member_events();
        if context.cluster.get_view().choose_home(FAILURES_KEY) == Some(context.get_local())
            && events.has_failure()
            && events != stored_events
            && let Ok(CasOutcome::Won(_)) = store_events(&context).await
        {
            stored_events = events;
        }
    }
}

/// Adds the stored events to this node's. An object that cannot be decoded has none.
async fn load_events(context: &NodeContext) -> Result<Option<Etag>, BucketError> {
    let object = context.cache.get_bucket().get(FAILURES_KEY, Priority::Checkpoint).await?;
    if let Some(events) = object.as_ref().and_then(|object| decode_events(&object.bytes)) {
        context.failures.add_member_events(events);
    }
    Ok(object.map(|object| object.etag))
}

async fn store_events(context: &NodeContext) -> Result<CasOutcome, BucketError> {
    let etag = load_events(context).await?;
    let bytes = encode_events(context.failures.get_member_events(), context.runtime.random_u64());
    let bucket = context.cache.get_bucket();
    bucket.compare_and_swap(FAILURES_KEY, etag.as_ref(), bytes.into(), Priority::Checkpoint).await
}

/// The zones and then the tagged details follow the events, where earlier releases ignore them.
fn encode_events(mut events: MemberEvents, nonce: u64) -> Vec<u8> {
    let zones = Vec::from_iter(events.iterate_zones().map(Option::take));
    let details = Vec::from_iter(events.iterate_details().map(Option::take));
    let prefix = Encoding::Positional.encode_value(HEADER, &(nonce, events, zones), &[]);
    let mut bytes = Encoding::Tagged.encode_value(&prefix, &details, &[]);
    bytes.extend(compute_checksum(&bytes));
    bytes
}

fn decode_events(bytes: &[u8]) -> Option<MemberEvents> {
    let (content, checksum) = bytes.split_last_chunk()?;
    let fields = content.strip_prefix(HEADER).filter(|_| *checksum == compute_checksum(content))?;
    let ((_nonce, mut events), suffix) =
        postcard::take_from_bytes::<(u64, MemberEvents)>(fields).ok()?;
    let (stored_zones, suffix) =
        postcard::take_from_bytes::<Vec<Option<String>>>(suffix).unwrap_or_default();
    events.iterate_zones().zip(stored_zones).for_each(|(zone, stored_zone)| *zone = stored_zone);
    let stored_details: Vec<Option<FailureDetails>> =
        Encoding::Tagged.decode_value(suffix).unwrap_or_default();
    events.iterate_details().zip(stored_details).for_each(|(details, stored)| *details = stored);
    Some(events)
}

fn compute_checksum(bytes: &[u8]) -> [u8; 8] {
    twox_hash::XxHash3_64::oneshot(bytes).to_le_bytes()
}
