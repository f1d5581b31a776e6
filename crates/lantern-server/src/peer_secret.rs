//! The secret of the messages between nodes.
//!
//! The bucket's object is authoritative. Both sides of a mismatch read it again, so the nodes agree
//! after it has been lost, damaged or replaced.
//!
//! A copy of a database has the same secret, and its member list can have the addresses of the
//! original's nodes. So a message also names the id that its sender's bucket has, under the same rule.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use arc_swap::{ArcSwap, ArcSwapOption};
use axum::http::HeaderValue;
use bytes::Bytes;
use lantern_bucket::{Bucket, Priority};
use lantern_cluster::read_database_id;
use subtle::ConstantTimeEq;
use tokio::{sync::Mutex, time::Instant};

use crate::{ServerError, access::encode_database_id};

const SECRET_KEY: &str = "cluster/peer-secret";

/// Limits the bucket requests that senders without the secret can cause.
const MIN_RELOAD_INTERVAL: Duration = Duration::from_secs(1);
const RELOAD_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct PeerSecret {
    bucket: Bucket,
    value: ArcSwap<HeaderValue>,
    database_id: OnceLock<String>,
    /// The id that the bucket had at the last read. It differs from `database_id` if another node has
    /// replaced a lost one.
    stored_id: ArcSwapOption<HeaderValue>,
    next_reload_time: Mutex<Instant>,
}

fn parse_secret(bytes: Bytes) -> Result<HeaderValue, ServerError> {
    let value = HeaderValue::from_maybe_shared(bytes).ok().filter(|value| value.len() >= 32);
    let mut value = value.ok_or_else(|| {
        ServerError::Configuration(format!("the object {SECRET_KEY} is damaged: delete it"))
    })?;
    value.set_sensitive(true);
    Ok(value)
}

impl PeerSecret {
    pub(crate) async fn load_or_create(bucket: &Bucket) -> Result<Arc<Self>, ServerError> {
        let mut object = bucket.get(SECRET_KEY, Priority::Log).await?;
        if object.as_ref().is_none_or(|object| parse_secret(object.bytes.clone()).is_err()) {
            let secret = base64_simd::STANDARD.encode_to_string(rand::random::<[u8; 32]>());
            let etag = object.map(|object| object.etag);
            if etag.is_some() {
                tracing::warn!("{SECRET_KEY} is damaged; this node replaces it");
            }
            bucket
                .compare_and_swap(SECRET_KEY, etag.as_ref(), secret.into(), Priority::Log)
                .await?;
            object = bucket.get(SECRET_KEY, Priority::Log).await?;
        }
        let value = parse_secret(object.map(|object| object.bytes).unwrap_or_default())?;
        Ok(Arc::new(Self {
            bucket: bucket.clone(),
            value: ArcSwap::from_pointee(value),
            database_id: OnceLock::new(),
            stored_id: ArcSwapOption::empty(),
            next_reload_time: Mutex::new(Instant::now()),
        }))
    }

    /// Allows reloads while the bucket has `database_id`. A node must not adopt the secret of
    /// another database that has taken its prefix.
    pub(crate) fn enable_reloads(&self, database_id: &str) {
        self.database_id.get_or_init(|| database_id.to_owned());
        self.stored_id.store(Some(encode_database_id(database_id).into()));
    }

    /// Returns the secret and the database id for a message.
    pub(crate) async fn get_credentials(&self) -> Result<[HeaderValue; 2], ServerError> {
        // A starting node sends messages after it has created the id, and before it has returned it.
        if self.stored_id.load().is_none() {
            Box::pin(self.reload_id()).await?;
        }
        let id = self.stored_id.load_full().ok_or_else(|| {
            ServerError::Configuration("the bucket has no database id".to_owned())
        })?;
        Ok([HeaderValue::clone(&self.value.load()), HeaderValue::clone(&id)])
    }

    /// Returns whether `candidate` is the secret and `id` is this database's, if necessary after a
    /// reload. Release 0.4.0 sends no id.
    pub(crate) async fn verify_secret(&self, candidate: &[u8], id: Option<&HeaderValue>) -> bool {
        let is_equal = || {
            bool::from(candidate.ct_eq(self.value.load().as_bytes()))
                && (id.is_none() || id == self.stored_id.load().as_deref())
        };
        if is_equal() {
            return true;
        }
        self.reload_value().await;
        is_equal()
    }

    /// Reads the secret again, unless a read has ended within [`MIN_RELOAD_INTERVAL`].
    pub(crate) async fn reload_value(&self) {
        let mut next_reload_time = self.next_reload_time.lock().await;
        if Instant::now() < *next_reload_time {
            return;
        }
        match tokio::time::timeout(RELOAD_TIMEOUT, Box::pin(self.adopt_stored_value())).await {
            Ok(Ok(())) => {}
            Ok(Err(error)) => tracing::warn!(%error, "cannot reload {SECRET_KEY}"),
            Err(error) => tracing::warn!(%error, "cannot reload {SECRET_KEY}"),
        }
        *next_reload_time = Instant::now() + MIN_RELOAD_INTERVAL;
    }

    async fn reload_id(&self) -> Result<Option<String>, ServerError> {
        let id = read_database_id(&self.bucket).await?;
        Ok(id.inspect(|id| self.stored_id.store(Some(encode_database_id(id).into()))))
    }

    async fn adopt_stored_value(&self) -> Result<(), ServerError> {
        let object = self.bucket.get(SECRET_KEY, Priority::Log).await?;
        if let Some(database_id) = self.reload_id().await?
            && self.database_id.get() == Some(&database_id)
            && let Some(object) =
                object.filter(|object| object.bytes != self.value.load().as_bytes())
        {
            self.value.store(Arc::new(parse_secret(object.bytes)?));
            tracing::warn!("{SECRET_KEY} has changed; this node now uses the new secret");
        }
        Ok(())
    }
}
