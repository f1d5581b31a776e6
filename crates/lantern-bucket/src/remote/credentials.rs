//! Refreshes temporary credentials without delaying or failing the requests that use them.
//!
//! `object_store` refreshes a credential in the last five minutes of its lifetime, inside the
//! request that needs it and under a lock. If the credential endpoint fails or hangs then, so does
//! every request, although the old credential is still valid.

use std::{
    fmt::{Debug, Formatter},
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use lantern_runtime::Runtime;
use object_store::CredentialProvider;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::errors::RedactedError;

/// How often the source is asked, and the timeout of each call. It answers from its cache until a
/// refresh is due.
const REFRESH_INTERVAL: Duration = Duration::from_secs(5);

/// How long a credential is used after the source last returned it. The source does not expose the
/// expiry, but a cached credential has at least 300 s left. One that the endpoint issued with less
/// may expire earlier; the store's answer to an expired credential is retried, and renews it.
const MAX_CREDENTIAL_AGE: Duration = Duration::from_secs(290);

/// Has no `source`, so that the endpoint's HTTP status is never classified as a response of the store.
#[derive(Debug, thiserror::Error)]
enum RefreshError {
    #[error("cannot get credentials: {0}")]
    Source(RedactedError),
    #[error("the credential endpoint did not answer within {REFRESH_INTERVAL:?}")]
    Timeout,
}

type Source<T> = Arc<dyn CredentialProvider<Credential = T>>;

/// Lets a backend of either store report an expired credential.
pub(crate) trait RenewableCredential: Send + Sync {
    /// Makes the next request fetch a new credential in the background, whatever the local clock says.
    fn request_renewal(&self);
}

struct CachedCredential<T> {
    credential: Arc<T>,
    expiry_time: Duration,
    next_refresh_time: Duration,
}

struct ProviderState<T> {
    source: Source<T>,
    cached: Option<CachedCredential<T>>,
    /// Requests that were sent before a renewal go on failing, so renewals have a minimum interval.
    next_renewal_time: Duration,
}

/// Returns the last credential of its source at once, and asks for the next in the background.
pub(crate) struct RefreshingProvider<T> {
    /// A source judges the expiry by the local clock, and only a new source has an empty cache.
    create_source: Box<dyn Fn() -> object_store::Result<Source<T>> + Send + Sync>,
    runtime: Runtime,
    state: Arc<Mutex<ProviderState<T>>>,
}

impl<T> Debug for RefreshingProvider<T> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("RefreshingProvider")
    }
}

impl<T: Debug + Send + Sync + 'static> RefreshingProvider<T> {
    pub(crate) fn new(
        create_source: impl Fn() -> object_store::Result<Source<T>> + Send + Sync + 'static,
        runtime: Runtime,
    ) -> object_store::Result<Self> {
        let state = ProviderState {
            source: create_source()?,
            cached: None,
            next_renewal_time: Duration::ZERO,
        };
        Ok(Self { create_source: Box::new(create_source), runtime, state: Arc::new(state.into()) })
    }

    fn get_cached_credential(&self) -> Option<Arc<T>> {
        let now = self.runtime.now();
        let mut state = self.state.lock();
        let cached = state.cached.as_mut().filter(|cached| now < cached.expiry_time)?;
        if now >= cached.next_refresh_time {
            cached.next_refresh_time = now + REFRESH_INTERVAL;
            let refresh = self.refresh_credential();
            self.runtime.spawn(async move {
                if let Err(error) = refresh.await {
                    tracing::warn!(%error, "continuing with the previous credentials of the store");
                }
            });
        }
        Some(cached.credential.clone())
    }

    fn refresh_credential(&self) -> impl Future<Output = Result<Arc<T>, RefreshError>> + use<T> {
        let state = self.state.clone();
        let start_time = self.runtime.now();
        async move {
            let source = state.lock().source.clone();
            let result = timeout(REFRESH_INTERVAL, source.get_credential()).await;
            let credential = result
                .or(Err(RefreshError::Timeout))?
                .map_err(|error| RefreshError::Source(RedactedError(error)))?;
            let mut state = state.lock();
            // A source that has been replaced meanwhile has returned the expired credential.
            if Arc::ptr_eq(&state.source, &source) {
                state.cached = Some(CachedCredential {
                    credential: credential.clone(),
                    expiry_time: start_time + MAX_CREDENTIAL_AGE,
                    next_refresh_time: start_time + REFRESH_INTERVAL,
                });
            }
            Ok(credential)
        }
    }
}

impl<T: Debug + Send + Sync + 'static> RenewableCredential for RefreshingProvider<T> {
    fn request_renewal(&self) {
        let now = self.runtime.now();
        let mut state = self.state.lock();
        if now < state.next_renewal_time {
            return;
        }
        state.next_renewal_time = now + REFRESH_INTERVAL;
        match (self.create_source)() {
            Ok(source) => state.source = source,
            Err(error) => {
                let error = RedactedError(error);
                tracing::warn!(%error, "cannot renew the expired credentials of the store");
            }
        }
        if let Some(cached) = &mut state.cached {
            cached.next_refresh_time = now;
        }
    }
}

#[async_trait]
impl<T: Debug + Send + Sync + 'static> CredentialProvider for RefreshingProvider<T> {
    type Credential = T;

    async fn get_credential(&self) -> object_store::Result<Arc<T>> {
        match self.get_cached_credential() {
            Some(credential) => Ok(credential),
            None => (self.refresh_credential().await).map_err(|error| {
                object_store::Error::Generic { store: "HTTP", source: error.into() }
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use object_store::aws::AwsCredential;
    use tokio::time::sleep;

    use super::*;

    /// Returns a credential with the key id that it holds, and never answers without one.
    #[derive(Debug)]
    struct MockSource(Mutex<Option<&'static str>>);

    #[async_trait]
    impl CredentialProvider for MockSource {
        type Credential = AwsCredential;

        async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
            let Some(key_id) = *self.0.lock() else { return std::future::pending().await };
            let (key_id, secret_key) = (key_id.into(), "dummy".into());
            Ok(Arc::new(AwsCredential { key_id, secret_key, token: None }))
        }
    }

    #[lantern_virtual_time::test]
    async fn unresponsive_source_delays_no_request_until_the_credential_expires() {
        let (source, runtime) =
            (Arc::new(MockSource(Some("old").into())), Runtime::new_simulated(1));
        let shared_source: Source<AwsCredential> = source.clone();
        let provider =
            RefreshingProvider::new(move || Ok(shared_source.clone()), runtime.clone()).unwrap();
        let get_key_id = async || provider.get_credential().await.map(|key| key.key_id.clone());
        assert_eq!(get_key_id().await.unwrap(), "old");

        *source.0.lock() = None;
        for _ in 0..MAX_CREDENTIAL_AGE.as_secs() {
            let start_time = runtime.now();
            assert_eq!(get_key_id().await.unwrap(), "old");
            assert_eq!(runtime.now(), start_time);
            sleep(Duration::from_secs(1)).await;
        }
        let error = get_key_id().await.unwrap_err().to_string();
        assert!(error.contains("did not answer"), "{error}");

        *source.0.lock() = Some("new");
        assert_eq!(get_key_id().await.unwrap(), "new");
        *source.0.lock() = Some("rotated");
        for expected_key_id in ["new", "rotated"] {
            sleep(REFRESH_INTERVAL).await;
            assert_eq!(get_key_id().await.unwrap(), expected_key_id);
        }
    }
}
