//! The HTTP client under `object_store`, whose own client follows redirects: after a 303, it would
//! report the 200 of a GET as the result of a PUT.

use std::{
    marker::PhantomData,
    sync::{Arc, Once},
    time::{Duration, UNIX_EPOCH},
};

use async_trait::async_trait;
use lantern_runtime::Runtime;
use object_store::{
    ClientOptions,
    client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService},
};

use super::{ExtraAuthorities, Protocol, StoreClient, client::ProxyUse};
use crate::StoreClock;

/// Creates clients that follow no redirect and validate each response.
#[derive(Debug)]
pub(crate) struct StoreConnector<P> {
    authorities: ExtraAuthorities,
    runtime: Runtime,
    clock: Arc<StoreClock>,
    protocol: PhantomData<P>,
}

impl<P> StoreConnector<P> {
    pub(super) fn new(
        authorities: ExtraAuthorities,
        runtime: Runtime,
        clock: Arc<StoreClock>,
    ) -> Self {
        Self { authorities, runtime, clock, protocol: PhantomData }
    }
}

impl<P: Protocol> HttpConnector for StoreConnector<P> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = StoreClient::new(
            options,
            ProxyUse::Configured,
            &self.authorities,
            self.runtime.clone(),
        )
        .map_err(|source| object_store::Error::Generic { store: "HTTP", source })?;
        let (runtime, clock) = (self.runtime.clone(), self.clock.clone());
        Ok(HttpClient::new(DateRecorder { client, runtime, clock, protocol: self.protocol }))
    }
}

/// Gives `clock` the `Date` of each successful response. An error may come from a gateway.
#[derive(Debug)]
struct DateRecorder<P> {
    client: StoreClient,
    protocol: PhantomData<P>,
    runtime: Runtime,
    clock: Arc<StoreClock>,
}

#[async_trait]
impl<P: Protocol> HttpService for DateRecorder<P> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let start_time = self.runtime.now();
        let response = P::send_and_validate(&self.client, request).await?;
        if let Some(date) = parse_date(&response).filter(|_| response.status().is_success()) {
            self.clock.record_date(date, self.runtime.now().saturating_sub(start_time));
        }
        warn_about_versioning(&response);
        Ok(response)
    }
}

/// A busy stream leaves 2 million delete markers a day, and a listing has to skip all of them.
fn warn_about_versioning(response: &HttpResponse) {
    static WARNING: Once = Once::new();
    if response.headers().get("x-amz-version-id").is_some_and(|version| version != "null") {
        WARNING.call_once(|| {
            tracing::warn!(
                "the bucket has versioning; without a lifecycle rule that has both \
                 NoncurrentVersionExpiration and ExpiredObjectDeleteMarker, deleted data stays and \
                 listings eventually time out"
            );
        });
    }
}

fn parse_date(response: &HttpResponse) -> Option<Duration> {
    let date = response.headers().get(http::header::DATE)?.to_str().ok()?;
    httpdate::parse_http_date(date).ok()?.duration_since(UNIX_EPOCH).ok()
}
