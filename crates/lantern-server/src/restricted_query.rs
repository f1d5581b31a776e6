//! Confines the queries of a token with the scope `query` to the present state of its rows.
//!
//! The node that receives the request edits its body, so the owner needs to know nothing about
//! the token. Three rules together hide every other row:
//!
//! - The token's filter joins the request's permission filter. That filter is evaluated on all rows,
//!   so the holder's part of it cannot have `$reachable`, which would follow edges through hidden rows.
//! - The keys that select another state, or that report what was read, are refused.
//! - A cursor names a position, and anyone can compute its checksum. So the reply's cursors are signed
//!   for this token, and only those are accepted. Otherwise the holder could read a past state, from
//!   before a permission was revoked.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use lantern_api::{
    ApiError, ErrorCode, Filter, ObjectText, QueryRequest, estimate_parsed_bytes, parse_request,
};
use lantern_node::Node;
use lantern_scheduler::MemoryAccount;
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use subtle::ConstantTimeEq;

use crate::token::{Claims, sign_message};

/// These requests are parsed before the quota of their tenant applies.
pub(crate) const MAX_RESTRICTED_BODY_BYTES: usize = 1 << 20;
/// Separates a cursor from its signature. Base64 has no such character.
const SIGNATURE_SEPARATOR: char = '.';

pub(crate) struct RestrictedQuery {
    claims: Arc<Claims>,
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

/// Checks the permission `filter` that the holder of a token has sent.
pub(crate) fn check_permission_filter(filter: Option<&Filter>) -> Result<(), ApiError> {
    if filter.is_some_and(Filter::reads_edges) {
        return Err(report_forbidden_key("$reachable in the top-level filter"));
    }
    Ok(())
}

impl RestrictedQuery {
    /// Also returns `body` as the request that `claims` allow. `account` is charged for the work.
    #[lantern_runtime::boxed_future]
    pub async fn restrict_request(
        node: &Node,
        account: &MemoryAccount,
        claims: Arc<Claims>,
        body: Bytes,
    ) -> Result<(Self, Bytes), ApiError> {
        let parser_account = account.clone();
        let edit_request = move |body: Bytes| {
            let _reservation = parser_account.reserve_bytes(estimate_parsed_bytes(&body))?;
            Self::edit_request(claims, &body)
        };
        node.process_query_text(account, body, edit_request).await
    }

    fn edit_request(claims: Arc<Claims>, body: &[u8]) -> Result<(Self, Bytes), ApiError> {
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
        check_permission_filter(filter.as_ref())?;
        let mut text = ObjectText::parse(body)?;
        claims.encode_filter().map_or(Ok(()), |filter| text.add_filter(&filter))?;
        let can_return_cursor = queries.iter_mut().any(|query| query.get_cursor_mut().is_some());
        let restricted_query = Self { claims, can_return_cursor };
        text.edit_objects("queries", |index, query| {
            if let Some(signed_cursor) = queries[index].get_cursor() {
                let cursor = restricted_query.verify_cursor(signed_cursor)?;
                query.insert_value("cursor", serde_json::Value::from(cursor).to_string());
            }
            Ok(())
        })?;
        Ok((restricted_query, text.encode().into()))
    }

    /// Signs the cursors in `body`, the reply to a successful request.
    #[lantern_runtime::boxed_future]
    pub async fn sign_reply(
        self,
        node: &Node,
        account: &MemoryAccount,
        body: Bytes,
    ) -> Result<Bytes, ApiError> {
        if !self.can_return_cursor {
            return Ok(body);
        }
        let sign_cursors = move |body: Bytes| {
            self.sign_cursors(&body).map_err(|error| {
                ApiError::new(ErrorCode::Internal, format!("cannot sign the cursors: {error}"))
            })
        };
        node.process_query_text(account, body, sign_cursors).await
    }

    fn sign_cursors(&self, body: &[u8]) -> Result<Bytes, serde_json::Error> {
        let mut response: RawResponse = serde_json::from_slice(body)?;
        let mut signed_cursors = Vec::new();
        for cursor in response.results.iter().filter_map(|result| result.get("next_cursor")) {
            signed_cursors
                .push(to_raw_value(&self.sign_cursor(serde_json::from_str(cursor.get())?))?);
        }
        let cursors =
            response.results.iter_mut().filter_map(|result| result.get_mut("next_cursor"));
        cursors.zip(&signed_cursors).for_each(|(cursor, signed_cursor)| *cursor = signed_cursor);
        Ok(serde_json::to_vec(&response)?.into())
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
