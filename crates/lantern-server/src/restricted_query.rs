//! Confines the queries of a token with the scope `query` to the present state of its rows.
//!
//! The node that receives the request rewrites its body, so the owner needs to know nothing about
//! the token. Three rules together hide every other row:
//!
//! - The token's filter joins the request's permission filter. That filter is evaluated on all rows,
//!   so the holder's part of it cannot have `$reachable`, which would follow edges through hidden rows.
//! - The keys that select another state, or that report what was read, are refused.
//! - A cursor names a position, and anyone can compute its checksum. So the reply's cursors are signed
//!   for this token, and only those are accepted. Otherwise the holder could read a past state, from
//!   before a permission was revoked.

use std::collections::BTreeMap;

use bytes::Bytes;
use lantern_api::{ApiError, ErrorCode, Filter, QueryRequest, check_limit, parse_request};
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use subtle::ConstantTimeEq;

use crate::token::{Claims, sign_message};

/// These requests are parsed on an I/O thread.
const MAX_BODY_BYTES: usize = 1 << 20;
/// Separates a cursor from its signature. Base64 has no such character.
const SIGNATURE_SEPARATOR: char = '.';

pub(crate) struct RestrictedQuery<'a> {
    claims: &'a Claims,
    can_return_cursor: bool,
}

/// A reply whose rows are not parsed.
#[derive(Serialize, Deserialize)]
struct RawResponse<'a> {
    position: u64,
    #[serde(borrow)]
    results: Vec<BTreeMap<&'a str, &'a RawValue>>,
}

fn report_forbidden_key(key: &str) -> ApiError {
    ApiError::new(ErrorCode::Forbidden, format!("a token with the scope query cannot use {key}"))
}

/// Joins the filter of `claims` with the permission `filter` that their holder has sent.
pub(crate) fn restrict_filter(
    claims: &Claims,
    filter: &mut Option<Filter>,
) -> Result<(), ApiError> {
    if filter.as_ref().is_some_and(Filter::reads_edges) {
        return Err(report_forbidden_key("$reachable in the top-level filter"));
    }
    *filter = match (claims.filter.clone(), filter.take()) {
        (Some(token_filter), Some(filter)) => Some(Filter::And(vec![token_filter, filter])),
        (token_filter, filter) => token_filter.or(filter),
    };
    Ok(())
}

impl<'a> RestrictedQuery<'a> {
    /// Replaces `body` by the request that `claims` allow.
    pub fn restrict_request(claims: &'a Claims, body: &mut Bytes) -> Result<Self, ApiError> {
        check_limit(
            "the size in bytes of a request under the scope query",
            body.len(),
            MAX_BODY_BYTES,
        )?;
        let mut request: QueryRequest = parse_request(body)?;
        // A key that is added to the request must be considered here before this compiles.
        let QueryRequest {
            allow_stale,
            at_position,
            at_time,
            explain,
            filter,
            queries,
            min_position: _,
            vector_encoding: _,
            timeout_ms: _,
        } = &mut request;
        let uses = [
            ("allow_stale", *allow_stale),
            ("at_position", at_position.is_some()),
            ("at_time", at_time.is_some()),
            ("explain", *explain),
        ];
        if let Some((key, _)) = uses.iter().find(|(_, is_used)| *is_used) {
            return Err(report_forbidden_key(key));
        }
        restrict_filter(claims, filter)?;
        let mut restricted_query = Self { claims, can_return_cursor: false };
        for cursor in queries.iter_mut().filter_map(|query| query.get_cursor_mut()) {
            restricted_query.can_return_cursor = true;
            *cursor =
                cursor.as_deref().map(|text| restricted_query.verify_cursor(text)).transpose()?;
        }
        *body = serde_json::to_vec(&request).expect("a request has only string keys").into();
        Ok(restricted_query)
    }

    /// Signs the cursors in `body`, the reply to a successful request.
    pub fn sign_cursors(&self, body: &mut Bytes) -> Result<(), serde_json::Error> {
        if !self.can_return_cursor {
            return Ok(());
        }
        let mut response: RawResponse = serde_json::from_slice(body)?;
        let mut signed_cursors = Vec::new();
        for cursor in response.results.iter().filter_map(|result| result.get("next_cursor")) {
            signed_cursors
                .push(to_raw_value(&self.sign_cursor(serde_json::from_str(cursor.get())?))?);
        }
        let cursors =
            response.results.iter_mut().filter_map(|result| result.get_mut("next_cursor"));
        cursors.zip(&signed_cursors).for_each(|(cursor, signed_cursor)| *cursor = signed_cursor);
        *body = serde_json::to_vec(&response)?.into();
        Ok(())
    }

    fn sign_cursor(&self, cursor: &str) -> String {
        let signature = sign_message(self.claims.identity.cursor_secret.as_bytes(), cursor);
        format!("{cursor}{SIGNATURE_SEPARATOR}{signature}")
    }

    /// Returns `signed_cursor` without its signature.
    fn verify_cursor(&self, signed_cursor: &str) -> Result<String, ApiError> {
        let (cursor, _) = signed_cursor.split_once(SIGNATURE_SEPARATOR).unwrap_or_default();
        match self.sign_cursor(cursor).as_bytes().ct_eq(signed_cursor.as_bytes()).into() {
            true => Ok(cursor.to_owned()),
            false => Err(ApiError::invalid_request(
                "cursor is not a next_cursor that was returned to this token",
            )),
        }
    }
}
