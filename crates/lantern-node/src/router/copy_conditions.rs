//! Forwards the `source_incarnation` of a copy as decimal digits before its JSON body. The header of
//! a forwarded request has the fixed layout of earlier protocol versions.

use bytes::Bytes;
use lantern_api::{Epoch, TenantOperation};

use crate::{NodeRequest, message::ForwardedRequest};

const SOURCE_INCARNATION_VERSION: u8 = 4;

/// Returns the body of `request` for a node whose highest protocol version is `peer_version`.
pub(super) fn encode_forwarded_body(
    request: &NodeRequest,
    peer_version: impl FnOnce() -> u8,
) -> Bytes {
    match (&request.operation, request.conditions.source_incarnation) {
        (TenantOperation::CopyFrom { .. }, Some(incarnation))
            if peer_version() >= SOURCE_INCARNATION_VERSION =>
        {
            [incarnation.to_string().as_bytes(), &request.body].concat().into()
        }
        _ => request.body.clone(),
    }
}

/// The inverse of [`encode_forwarded_body`], which sets the condition in `header`.
pub(super) fn decode_forwarded_body(header: &mut ForwardedRequest, mut body: Bytes) -> Bytes {
    if let TenantOperation::CopyFrom { .. } = header.operation {
        let digits = body.split_to(body.iter().take_while(|byte| byte.is_ascii_digit()).count());
        header.conditions.source_incarnation =
            String::from_utf8_lossy(&digits).parse().ok().map(Epoch);
    }
    body
}
