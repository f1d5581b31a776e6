//! Cursors: the position of the first page and the key of the last result.
//!
//! A cursor is URL-safe base64 of `version: u8`, `checksum: u64`, `varint(position)` and the key's
//! strings. The checksum also covers the tenant and the query, which catches a cursor that is sent
//! with another one. It is no authentication: a cursor only chooses where a result starts, among
//! rows that the request may read anyway. The server signs the cursors of tokens that may not read the past.

use std::{hash::Hasher, sync::OnceLock};

use lantern_api::{ApiError, EdgesQuery, Position, Query, QueryRequest, TenantName};
use lantern_index::codec::{DecodeError, Reader, write_bytes, write_varint};
use serde::Serialize;
use serde_json::json;
use twox_hash::XxHash64;

const FORMAT_VERSION: u8 = 1;
const BASE64: base64_simd::Base64 = base64_simd::URL_SAFE_NO_PAD;

/// The query of a request that a cursor belongs to.
#[derive(Clone, Copy)]
pub(crate) struct CursorScope<'a> {
    pub tenant: &'a TenantName,
    pub request: &'a QueryRequest,
    pub query: &'a Query,
    /// The start of the checksum, which covers the tenant and the permission filter. All queries of
    /// `request` share it.
    pub request_hasher: &'a OnceLock<XxHash64>,
}

impl CursorScope<'_> {
    pub fn encode_cursor(&self, position: Position, key: &[&str]) -> String {
        let mut payload = Vec::new();
        write_varint(&mut payload, position.0);
        key.iter().for_each(|component| write_bytes(&mut payload, component.as_bytes()));
        let checksum = self.compute_checksum(&payload).to_le_bytes();
        BASE64.encode_to_string([&[FORMAT_VERSION][..], &checksum, &payload].concat())
    }

    /// Returns the key in the query's cursor, which has `N` components.
    pub fn decode_key<const N: usize>(&self) -> Result<Option<[String; N]>, ApiError> {
        let Some((_, mut key)) = self.decode_cursor()? else { return Ok(None) };
        let read_key = |_| key.next().ok_or_else(|| reject_cursor("its key is incomplete"));
        Ok((0..N).map(read_key).collect::<Result<Vec<_>, _>>()?.try_into().ok())
    }

    fn decode_cursor(&self) -> Result<Option<(Position, std::vec::IntoIter<String>)>, ApiError> {
        let Some(cursor) = self.query.get_cursor() else { return Ok(None) };
        let bytes = BASE64.decode_to_vec(cursor).map_err(|_| reject_cursor("it is not base64"))?;
        self.decode_bytes(&bytes).map(Some).map_err(|error| reject_cursor(error.0))
    }

    fn decode_bytes(
        &self,
        bytes: &[u8],
    ) -> Result<(Position, std::vec::IntoIter<String>), DecodeError> {
        let mut reader = Reader::new(bytes);
        if reader.read_u8()? != FORMAT_VERSION {
            return Err(DecodeError("its format version is unknown"));
        }
        let checksum = u64::from_le_bytes(reader.read_array()?);
        if checksum != self.compute_checksum(reader.get_remaining()) {
            return Err(DecodeError("it belongs to another tenant, filter or query"));
        }
        let position = Position(reader.read_varint()?);
        let mut key = Vec::new();
        while !reader.is_empty() && key.len() < 3 {
            key.push(reader.read_str()?.to_owned());
        }
        Ok((position, key.into_iter()))
    }

    /// Covers what decides the sequence of results. `limit` and `select` may differ between pages.
    fn compute_checksum(&self, payload: &[u8]) -> u64 {
        // The hashed text is the JSON array `[tenant, permission filter, selection]`.
        let request_hasher = self.request_hasher.get_or_init(|| {
            let (mut hasher, start) =
                (XxHash64::with_seed(0), encode_json((self.tenant, &self.request.filter)));
            hasher.write(&start[..start.len() - 1]);
            hasher.write(b",");
            hasher
        });
        // `json!` sorts the keys of a struct. A filter sorts its own, and would only be copied.
        let selection = match self.query {
            Query::Scan(scan) => encode_json(("scan", &scan.filter, json!(scan.order_by))),
            Query::Edges(EdgesQuery { source, target, label, edge_filter, order_by, .. }) => {
                match (edge_filter, order_by) {
                    (_, Some(order)) => {
                        encode_json(("edges", source, target, label, edge_filter, json!(order)))
                    }
                    (Some(filter), None) => encode_json(("edges", source, target, label, filter)),
                    (None, None) => encode_json(("edges", source, target, label)),
                }
            }
            Query::Aggregate(aggregate) => {
                encode_json(("aggregate", &aggregate.filter, json!(aggregate.group_by)))
            }
            _ => encode_json(()),
        };
        let mut hasher = request_hasher.clone();
        hasher.write(&selection);
        hasher.write(b"]");
        hasher.write(payload);
        hasher.finish()
    }
}

fn encode_json(value: impl Serialize) -> Vec<u8> {
    serde_json::to_vec(&value).expect("a query has only string keys")
}

pub(crate) fn reject_cursor(reason: &str) -> ApiError {
    ApiError::invalid_request(format!("cursor is not a next_cursor of this query: {reason}"))
}

/// Returns the position at which the cursors of `request` continue, if it has any. It is an error
/// if they belong to another tenant or query, or disagree with each other or with `at_position`.
pub fn get_cursor_position(
    tenant: &TenantName,
    request: &QueryRequest,
) -> Result<Option<Position>, ApiError> {
    let (mut common_position, request_hasher) = (None, &OnceLock::new());
    for (index, query) in request.queries.iter().enumerate() {
        let locate = |error: ApiError| error.with_location(format_args!("queries[{index}]"));
        let cursor = CursorScope { tenant, request, query, request_hasher }
            .decode_cursor()
            .map_err(locate)?;
        let Some((position, _)) = cursor else { continue };
        let expected = common_position.or(request.at_position).unwrap_or(position);
        if position != expected {
            return Err(locate(ApiError::invalid_request(format!(
                "cursor continues at position {position}, but at_position or an earlier cursor \
                 reads position {expected}"
            ))));
        }
        common_position = Some(position);
    }
    Ok(common_position)
}

#[cfg(test)]
mod tests {
    use lantern_api::{ErrorCode, parse_request};
    use proptest::prelude::*;
    use serde_json::Value;

    use super::*;

    fn create_request(mut query: Value, cursor: Option<&str>) -> QueryRequest {
        query["cursor"] = json!(cursor);
        parse_request(json!({"queries": [query]}).to_string().as_bytes()).unwrap()
    }

    fn encode_scan_cursor(tenant: &TenantName, position: u64, id: &str) -> String {
        let request = &create_request(json!({"type": "scan"}), None);
        CursorScope {
            tenant,
            request,
            query: &request.queries[0],
            request_hasher: &OnceLock::new(),
        }
        .encode_cursor(Position(position), &[id])
    }

    #[test]
    fn cursor_is_bound_to_its_tenant_query_and_position() {
        let tenant = TenantName::new("first").unwrap();
        let cursor = encode_scan_cursor(&tenant, 7, "a");
        let same_scan = create_request(json!({"type": "scan", "limit": 3}), Some(&cursor));
        assert_eq!(get_cursor_position(&tenant, &same_scan), Ok(Some(Position(7))));

        let permission_filter = serde_json::from_value(json!({"n": 1})).unwrap();
        for (tenant_name, request) in [
            ("second", same_scan.clone()),
            ("first", create_request(json!({"type": "scan", "filter": {"n": 1}}), Some(&cursor))),
            ("first", create_request(json!({"type": "edges"}), Some(&cursor))),
            ("first", QueryRequest { filter: Some(permission_filter), ..same_scan.clone() }),
            ("first", QueryRequest { at_position: Some(Position(8)), ..same_scan.clone() }),
        ] {
            let error = get_cursor_position(&tenant_name.parse().unwrap(), &request).unwrap_err();
            assert_eq!(error.code, ErrorCode::InvalidRequest, "{request:?}");
        }
    }

    /// The cursors are those that release 0.4.0 returned for these requests.
    #[test]
    fn cursors_of_the_previous_release_are_valid() {
        let exchanges: Vec<(Value, String)> =
            serde_json::from_str(include_str!("../tests/cursors-0.4.0.json")).unwrap();
        assert_eq!(exchanges.len(), 7);
        for (mut request, cursor) in exchanges {
            request["queries"][0]["cursor"] = cursor.into();
            let request = parse_request(request.to_string().as_bytes()).unwrap();
            let position = get_cursor_position(&TenantName::new("main").unwrap(), &request);
            assert!(matches!(position, Ok(Some(_))), "{position:?} for {request:?}");
        }
    }

    proptest! {
        #[test]
        fn cursor_round_trips_and_rejects_mutations(
            position: u64, id: String, index: prop::sample::Index, mask in 1..=u8::MAX,
        ) {
            let tenant = &TenantName::new("first").unwrap();
            let decode = |cursor: &str| {
                let request = &create_request(json!({"type": "scan"}), Some(cursor));
                CursorScope { tenant, request, query: &request.queries[0], request_hasher: &OnceLock::new() }.decode_key()
            };
            let cursor = encode_scan_cursor(tenant, position, &id);
            prop_assert_eq!(decode(&cursor), Ok(Some([id.clone()])));
            let mut bytes = BASE64.decode_to_vec(&cursor).unwrap();
            prop_assert!(decode(&BASE64.encode_to_string(&bytes[..index.index(bytes.len())])).is_err());
            *index.get_mut(&mut bytes) ^= mask;
            prop_assert!(decode(&BASE64.encode_to_string(bytes)).is_err());
            prop_assert!(decode(&id).is_err());
        }
    }
}
