//! Races conditional writes, and reads the key as soon as they have ended.

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream};
use lantern_bucket::{
    CasOutcome, Condition,
    ErrorKind::{Conflict, PreconditionFailed},
    Priority,
};

use super::{TestedStore, send_once};

const WRITER_COUNT: usize = 8;
const CONCURRENT_RACE_COUNT: usize = 4;

/// A store may refuse every writer of a race, or any write within a second of the key's last one.
const MAX_ROUND_COUNT: u32 = 8;
const ROUND_INTERVAL: std::time::Duration = std::time::Duration::from_millis(300);

pub(super) async fn race_creates(store: &TestedStore, race_count: u32) -> Result<()> {
    repeat_race(race_count, async || {
        race_writers(store, &store.create_key("races"), Condition::Absent).await
    })
    .await
}

pub(super) async fn race_swaps(store: &TestedStore, race_count: u32) -> Result<()> {
    repeat_race(race_count, async || {
        let key = store.create_key("races");
        match store.bucket.compare_and_swap(&key, None, "initial".into(), Priority::Log).await? {
            CasOutcome::Won(etag) => race_writers(store, &key, Condition::Matches(etag)).await,
            _ => bail!("the new key {key} could not be created"),
        }
    })
    .await
}

async fn repeat_race(race_count: u32, run_race: impl AsyncFn() -> Result<()>) -> Result<()> {
    let races = stream::iter(0..race_count).map(|_| run_race());
    // Every race ends before the objects are deleted, also after one has failed.
    let results: Vec<_> = races.buffer_unordered(CONCURRENT_RACE_COUNT).collect().await;
    results.into_iter().collect()
}

/// The writers start together. If none wins, each later round spreads their starts further apart.
async fn race_writers(store: &TestedStore, key: &str, condition: Condition) -> Result<()> {
    for round_index in 0..MAX_ROUND_COUNT {
        let write_content = async |writer_index: usize| {
            tokio::time::sleep(ROUND_INTERVAL / 8 * round_index * writer_index as u32).await;
            let content = Bytes::from(format!("{round_index}.{writer_index} ").repeat(1024));
            let request = store.backend.put(key, content.clone().into(), condition.clone());
            let result = send_once(request).await;
            (content, result.map_err(|error| error.kind))
        };
        let writes = join_all((0..WRITER_COUNT).map(write_content)).await;
        let winners: Vec<_> = writes.iter().filter(|(_, result)| result.is_ok()).collect();
        ensure!(winners.len() <= 1, "{} writers of {key} were told that they won", winners.len());
        let stored = store.bucket.get(key, Priority::Log).await?.map(|object| object.bytes);
        let stored_write = writes.iter().find(|(content, _)| Some(content) == stored.as_ref());
        match (winners.first(), stored_write) {
            (Some(&winner), stored_write) => {
                ensure!(stored_write == Some(winner), "a read of {key} missed the winner's write");
                return Ok(());
            }
            (None, Some((_, Err(kind @ (PreconditionFailed | Conflict))))) => {
                bail!("a write of {key} took effect although its response was: {kind}")
            }
            // The winner's response was lost.
            (None, _) if stored.is_some_and(|content| content != "initial") => return Ok(()),
            (None, _) => tokio::time::sleep(ROUND_INTERVAL).await,
        }
    }
    bail!("no writer of {key} won in {MAX_ROUND_COUNT} rounds")
}
