//! A stateless S3 endpoint in front of several simulators, each of which holds some of the keys.
//!
//! Requests are forwarded unchanged, so the shards verify the signatures. A request for one key is
//! streamed to the shard of its hash. A listing or a bulk delete goes to all shards, but only one
//! of them counts it and injects faults, so that it behaves like a single request.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use http::{HeaderValue, Method, Request, Response, Uri, request::Parts, uri::Authority};
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::TokioExecutor,
};
use s3s::{Body, HttpResponse, xml::Serialize};
use serde_json::Value;

use crate::listing::Listing;

/// Marks a request that a gateway sends to all shards, which answer a listing in JSON.
pub(crate) const ROLE_HEADER: &str = "s3sim-shard-role";

/// The value of [`ROLE_HEADER`] for the shards that neither count the request nor inject faults.
pub(crate) const SECONDARY_ROLE: &str = "secondary";

/// Enough for a bulk delete of 1,000 keys of 1 KiB.
const MAX_BROADCAST_BODY_SIZE: usize = 4 << 20;

pub(crate) struct Gateway {
    shards: Vec<Authority>,
    client: Client<HttpConnector, Body>,
    broadcast_count: AtomicUsize,
}

impl Gateway {
    /// Every gateway of a bucket must get the same `shard_urls` in the same order.
    pub(crate) fn new(shard_urls: &[Uri]) -> anyhow::Result<Self> {
        let parse_url = |url: &Uri| {
            let authority = url.authority().filter(|_| url.scheme_str() == Some("http"));
            authority.cloned().with_context(|| format!("shard {url} is not an http:// URL"))
        };
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        Ok(Self {
            shards: shard_urls.iter().map(parse_url).collect::<anyhow::Result<_>>()?,
            client: Client::builder(TokioExecutor::new()).build(connector),
            broadcast_count: AtomicUsize::new(0),
        })
    }

    /// An error closes the connection, which also passes on a shard's injected failure.
    pub(crate) async fn route_request(
        &self,
        request: Request<Incoming>,
    ) -> anyhow::Result<HttpResponse> {
        let (mut head, body) = request.into_parts();
        // The source of a copy may be on another shard.
        if head.headers.contains_key("x-amz-copy-source") {
            return Ok(
                s3s::s3_error!(NotImplemented, "a gateway has no CopyObject").to_http_response()?
            );
        }
        let path: Vec<u8> = percent_encoding::percent_decode_str(head.uri.path()).collect();
        let key = path.splitn(3, |byte| *byte == b'/').nth(2).unwrap_or_default();
        let is_admin = path.starts_with(b"/_admin/");
        if !is_admin && (!key.is_empty() || ![Method::GET, Method::POST].contains(&head.method)) {
            let shard = twox_hash::XxHash3_64::oneshot(key) % self.shards.len() as u64;
            return Ok(self
                .forward_request(shard as usize, head, body.into())
                .await?
                .map(Body::from));
        }
        if head.uri.path().starts_with("/_admin/") {
            // They name this gateway, which has checked them.
            head.headers.remove(http::header::HOST);
            head.headers.remove(http::header::ORIGIN);
        }
        let body = Limited::new(body, MAX_BROADCAST_BODY_SIZE).collect().await;
        let body = body.map_err(|error| anyhow!(error))?.to_bytes();
        let primary = self.broadcast_count.fetch_add(1, Relaxed) % self.shards.len();
        let mut response = self.send_broadcast(primary, "primary", &head, &body).await?;
        if response.status().is_success() {
            let secondaries = (0..self.shards.len()).filter(|shard| *shard != primary);
            let requests =
                secondaries.map(|shard| self.send_broadcast(shard, SECONDARY_ROLE, &head, &body));
            let responses = try_join_all(requests).await?;
            ensure!(
                responses.iter().all(|response| response.status().is_success()),
                "a shard failed"
            );
            let other_bodies = responses.into_iter().map(Response::into_body);
            if head.uri.path() == "/_admin/stats" {
                *response.body_mut() = sum_statistics(response.body(), other_bodies)?;
            } else if !is_admin && head.method == Method::GET {
                *response.body_mut() = merge_listings(response.body(), other_bodies)?;
            }
        }
        response.headers_mut().remove(http::header::CONTENT_LENGTH);
        Ok(response.map(Body::from))
    }

    async fn send_broadcast(
        &self,
        shard: usize,
        role: &'static str,
        head: &Parts,
        body: &Bytes,
    ) -> anyhow::Result<Response<Bytes>> {
        let mut head = head.clone();
        head.headers.insert(ROLE_HEADER, HeaderValue::from_static(role));
        let (head, body) =
            self.forward_request(shard, head, body.clone().into()).await?.into_parts();
        Ok(Response::from_parts(head, body.collect().await?.to_bytes()))
    }

    /// The `Host` header keeps the value that the client signed.
    async fn forward_request(
        &self,
        shard: usize,
        mut head: Parts,
        body: Body,
    ) -> anyhow::Result<Response<Incoming>> {
        let path = head.uri.path_and_query().map_or("/", |path| path.as_str());
        head.uri = Uri::builder()
            .scheme("http")
            .authority(self.shards[shard].clone())
            .path_and_query(path)
            .build()?;
        head.version = http::Version::HTTP_11;
        let result = self.client.request(Request::from_parts(head, body)).await;
        Ok(result.inspect_err(|error| {
            if error.is_connect() {
                tracing::warn!(shard = %self.shards[shard], ?error, "cannot connect to a shard");
            }
        })?)
    }
}

fn merge_listings(
    first_body: &Bytes,
    other_bodies: impl Iterator<Item = Bytes>,
) -> anyhow::Result<Bytes> {
    let mut listing: Listing = serde_json::from_slice(first_body)?;
    for body in other_bodies {
        listing.merge(serde_json::from_slice(&body)?);
    }
    let mut document = Vec::new();
    listing.into_output().serialize(&mut s3s::xml::Serializer::new(&mut document))?;
    Ok(document.into())
}

fn sum_statistics(
    first_body: &Bytes,
    other_bodies: impl Iterator<Item = Bytes>,
) -> anyhow::Result<Bytes> {
    fn add_numbers(total: &mut Value, other: &Value) {
        match total {
            Value::Object(fields) => {
                fields.iter_mut().for_each(|(key, field)| add_numbers(field, &other[key]))
            }
            _ => *total = (total.as_u64().unwrap_or(0) + other.as_u64().unwrap_or(0)).into(),
        }
    }
    let mut total: Value = serde_json::from_slice(first_body)?;
    for body in other_bodies {
        add_numbers(&mut total, &serde_json::from_slice(&body)?);
    }
    Ok(format!("{total}\n").into())
}
