//! Reads the time that `lantern backup` leaves in the database, for a metric.

use std::{
    sync::{Weak, atomic::Ordering::Relaxed},
    time::Duration,
};

use lantern_bucket::{Bucket, Priority};
use lantern_node::BACKUP_TIME_KEY;

use crate::ServerState;

const POLL_INTERVAL: Duration = Duration::from_secs(30);

pub(crate) async fn poll_backup_time(bucket: Bucket, state: Weak<ServerState>) {
    loop {
        let result = bucket.get(BACKUP_TIME_KEY, Priority::Query).await;
        let Some(state) = state.upgrade() else { return };
        if let Ok(Some(object)) = result
            && let Ok(time_ms) = String::from_utf8_lossy(&object.bytes).parse()
        {
            state.metrics.backup_time_ms.store(time_ms, Relaxed);
        }
        drop(state);
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
