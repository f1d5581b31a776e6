//! A simulator that holds objects: the whole bucket, or one shard of it.

use std::sync::{Arc, OnceLock};

use anyhow::{Context, anyhow, bail};
use hyper::body::Incoming;
use lantern_bucket::{FaultProfile, simulated::SimulatedStore};
use s3s::{
    HttpResponse, S3Request, S3Result,
    auth::{S3Auth, SecretKey},
    service::{S3Service, S3ServiceBuilder},
};
use tracing::{Dispatch, instrument::WithSubscriber};

use crate::{Arguments, admin::Admin, listing::Listing, operations::Operations, storage::Storage};

/// A response that `s3s` cannot express.
pub(crate) enum ResponseOverride {
    CloseConnection,
    /// A page in JSON, for a gateway to merge.
    Listing(Listing),
}

type OverrideSlot = Arc<OnceLock<ResponseOverride>>;

/// Replaces whatever the operation of `request` returns.
pub(crate) fn override_response<T>(request: &S3Request<T>, response: ResponseOverride) {
    if let Some(slot) = request.extensions.get::<OverrideSlot>() {
        slot.get_or_init(|| response);
    }
}

pub(crate) struct Shard {
    admin: Admin,
    s3: S3Service,
}

impl Shard {
    /// Loads the data directory, if there is one.
    pub(crate) fn open(arguments: &Arguments) -> anyhow::Result<Self> {
        let (storage, objects) = match arguments
            .data_directory
            .as_ref()
            .filter(|_| !arguments.in_memory)
        {
            Some(directory) => Storage::open(directory, !arguments.no_fsync)
                .with_context(|| format!("cannot open data directory {}", directory.display()))?,
            None => Default::default(),
        };
        let store = SimulatedStore::new(storage, objects, FaultProfile::NONE, arguments.seed);
        let admin = Admin::new(store.clone(), arguments)?;
        let mut builder = S3ServiceBuilder::new(Operations::new(store));
        builder.set_auth(SharedSecret(arguments.secret_key.as_str().into()));
        Ok(Self { admin, s3: builder.build() })
    }

    /// An error closes the connection.
    pub(crate) async fn route_request(
        &self,
        mut request: http::Request<Incoming>,
    ) -> anyhow::Result<HttpResponse> {
        // No bucket name starts with an underscore.
        if request.uri().path().starts_with("/_admin/") {
            return self.admin.handle_request(request).await;
        }
        let slot = OverrideSlot::default();
        request.extensions_mut().insert(slot.clone());
        // `s3s` would log each injected fault and each 404 as an error.
        let call = self.s3.call(request.map(s3s::Body::from)).with_subscriber(Dispatch::none());
        let response = call.await.map_err(|error| anyhow!("{error:?}"))?;
        match slot.get() {
            None => Ok(response),
            Some(ResponseOverride::CloseConnection) => bail!("injected connection failure"),
            Some(ResponseOverride::Listing(listing)) => {
                Ok(HttpResponse::new(serde_json::to_vec(listing)?.into()))
            }
        }
    }
}

struct SharedSecret(SecretKey);

#[async_trait::async_trait]
impl S3Auth for SharedSecret {
    async fn get_secret_key(&self, _access_key: &str) -> S3Result<SecretKey> {
        Ok(self.0.clone())
    }
}
