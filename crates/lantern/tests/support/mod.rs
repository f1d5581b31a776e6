//! What the interface tests and the process tests share.

use std::time::Duration;

/// Only ends a test that would otherwise hang.
pub const HANG_TIMEOUT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Calls `attempt` until it returns a value.
pub async fn wait_until<T>(description: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let poll = async {
        loop {
            match attempt().await {
                Some(value) => return value,
                None => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    };
    let result = tokio::time::timeout(HANG_TIMEOUT, poll).await;
    result.unwrap_or_else(|_| panic!("timed out waiting until {description}"))
}
