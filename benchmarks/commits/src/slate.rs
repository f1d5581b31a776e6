//! SlateDB with one database for each tenant. It stores rows as opaque values and indexes neither
//! text nor vectors. An edge has one key for each direction.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use slatedb::config::{CompactionWorkerOptions, CompactorOptions};
use slatedb::object_store::aws::AmazonS3Builder;
use slatedb::{Db, Settings, WriteBatch};
use tokio::sync::Mutex;
use tokio::task::JoinSet;

use crate::chunk::{Change, Chunk};
use crate::server::Peer;

const OUTGOING: &str = "out";
const INCOMING: &str = "in";
const ROW_LOCK_COUNT: usize = 256;

#[derive(clap::Args)]
pub struct SlateArguments {
    /// The URL of `lantern s3sim`
    #[arg(long)]
    bucket_url: String,
    /// The databases to open in advance, which is much faster than one at a time
    #[arg(long, default_value_t = 200)]
    tenant_count: usize,
    #[arg(long)]
    flush_interval_ms: u64,
    /// The interval of manifest and compaction polls [default: SlateDB's, 1 to 5 s]
    #[arg(long)]
    poll_interval_seconds: Option<u64>,
}

pub struct Slate {
    databases: Vec<Db>,
}

pub struct Tenant {
    database: Db,
    /// Selected by a hash of the row id. One is held from reading the row's old edges until the
    /// batch is in the memtable, but not while flushing.
    row_locks: [Mutex<()>; ROW_LOCK_COUNT],
}

impl Slate {
    pub async fn open_databases(arguments: SlateArguments) -> Result<Self> {
        let store = AmazonS3Builder::new()
            .with_endpoint(arguments.bucket_url)
            .with_allow_http(true)
            .with_bucket_name("lantern")
            .with_region("us-east-1")
            .with_access_key_id("slatedb")
            .with_secret_access_key("lantern-secret")
            .with_unsigned_payload(true)
            .build()?;
        let flush_interval = Some(Duration::from_millis(arguments.flush_interval_ms));
        let mut settings = Settings { flush_interval, ..Settings::default() };
        if let Some(interval) = arguments.poll_interval_seconds.map(Duration::from_secs) {
            settings.manifest_poll_interval = interval;
            settings.compactor_options = Some(CompactorOptions {
                poll_interval: interval,
                commit_compacted_interval: interval,
                worker: Some(CompactionWorkerOptions {
                    compactions_poll_interval: interval,
                    ..Default::default()
                }),
                ..Default::default()
            });
        }
        let (store, mut tasks) = (Arc::new(store), JoinSet::new());
        for index in 0..arguments.tenant_count {
            let builder = Db::builder(format!("tenant-{index}"), store.clone());
            tasks.spawn(builder.with_settings(settings.clone()).build());
        }
        Ok(Self { databases: tasks.join_all().await.into_iter().collect::<Result<_, _>>()? })
    }
}

impl Peer for Slate {
    type Tenant = Tenant;

    async fn create_tenant(&self, index: u64) -> Result<Tenant> {
        let database = self.databases.get(usize::try_from(index)?).cloned();
        let database = database.context("the generator has more tenants than --tenant-count")?;
        Ok(Tenant { database, row_locks: std::array::from_fn(|_| Mutex::default()) })
    }

    async fn commit_changes(&self, tenant: &Tenant, changes: Vec<Change>) -> Result<()> {
        let Tenant { database, row_locks } = tenant;
        // Only the preload has several rows in a commit, and it reads nothing.
        let is_preload = changes.len() > 1;
        let (Change::Put(Chunk { id, .. }) | Change::Delete(id)) =
            changes.first().context("the commit has no operations")?;
        let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(id);
        let guard = row_locks[hash as usize % ROW_LOCK_COUNT].lock().await;
        let mut batch = WriteBatch::new();
        for change in changes {
            match change {
                Change::Put(chunk) => {
                    if chunk.replaces_edges {
                        delete_edges(database, &mut batch, [OUTGOING, INCOMING], &chunk.id).await?;
                    }
                    put_chunk(&mut batch, &chunk)?;
                }
                Change::Delete(id) => {
                    batch.delete(format_key(&["row", &id]));
                    delete_edges(database, &mut batch, [OUTGOING, INCOMING], &id).await?;
                    delete_edges(database, &mut batch, [INCOMING, OUTGOING], &id).await?;
                }
            }
        }
        let handle = database.write(batch).await?;
        drop(guard);
        if is_preload {
            // The preload is a closed loop, which a long flush interval would slow down.
            database.flush().await?;
        }
        Ok(handle.await_durable().await?)
    }
}

/// The generator's ids and labels contain no NUL character.
fn format_key(components: &[&str]) -> String {
    components.join("\0")
}

fn put_chunk(batch: &mut WriteBatch, chunk: &Chunk) -> Result<()> {
    let Chunk { id, attributes, text, vector, edges, .. } = chunk;
    let mut value: Vec<u8> = vector.iter().flat_map(|element| element.to_le_bytes()).collect();
    serde_json::to_writer(&mut value, attributes)?;
    value.extend_from_slice(text.as_bytes());
    batch.put_bytes(format_key(&["row", id]).into(), value.into());
    for edge in edges {
        let fields = serde_json::to_vec(&edge.fields)?;
        batch.put(format_key(&[OUTGOING, id, &edge.label, &edge.target]), fields);
        batch.put(format_key(&[INCOMING, &edge.target, &edge.label, id]), b"");
    }
    Ok(())
}

/// Deletes both keys of every edge that `id` has in `direction`.
async fn delete_edges(
    database: &Db,
    batch: &mut WriteBatch,
    [direction, reverse_direction]: [&str; 2],
    id: &str,
) -> Result<()> {
    let prefix = format_key(&[direction, id, ""]);
    let mut entries = database.scan_prefix(&prefix, ..).await?;
    while let Some(entry) = entries.next().await? {
        let Some((label, other_id)) = str::from_utf8(&entry.key[prefix.len()..])?.split_once('\0')
        else {
            bail!("edge key {:?} has no label", entry.key);
        };
        batch.delete(format_key(&[reverse_direction, other_id, label, id]));
        batch.delete(&entry.key);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use lantern_api::UpsertEdge;
    use slatedb::object_store::memory::InMemory;

    use super::*;

    fn create_overwrite(id: &str, target: &str) -> Change {
        let (source, label, target) = (id.to_owned(), "cites".to_owned(), target.to_owned());
        Change::Put(Chunk {
            id: id.to_owned(),
            attributes: Default::default(),
            text: String::new(),
            vector: Vec::new(),
            replaces_edges: true,
            edges: vec![UpsertEdge { source, label, target, ..Default::default() }],
        })
    }

    #[tokio::test]
    async fn overwrites_and_deletes_remove_both_keys_of_an_edge() -> Result<()> {
        let peer = Slate { databases: vec![Db::open("tenant", Arc::new(InMemory::new())).await?] };
        let tenant = peer.create_tenant(0).await?;
        let overwrites = [("a", "b"), ("a", "c"), ("b", "d"), ("d", "a")]
            .map(|(id, target)| create_overwrite(id, target));
        for change in overwrites.into_iter().chain([Change::Delete("d".to_owned())]) {
            peer.commit_changes(&tenant, vec![change]).await?;
        }
        let (mut entries, mut keys) = (tenant.database.scan(..).await?, Vec::new());
        while let Some(entry) = entries.next().await? {
            keys.push(str::from_utf8(&entry.key)?.replace('\0', " "));
        }
        assert_eq!(keys, ["in c cites a", "out a cites c", "row a", "row b"]);
        Ok(())
    }
}
