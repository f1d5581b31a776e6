//! Who may send a request: the checks of its database and its origin, and authentication.

use std::sync::{Arc, LazyLock};

use axum::http::{HeaderName, HeaderValue, header, request::Parts};
use lantern_api::{ApiError, DATABASE_HEADER, ErrorCode, check_loopback_host, check_origin};

use crate::{ServerState, token::Claims};

pub(crate) const DATABASE_HEADER_NAME: HeaderName = HeaderName::from_static(DATABASE_HEADER);

static UNRESTRICTED_CLAIMS: LazyLock<Arc<Claims>> =
    LazyLock::new(|| Arc::new(Claims::create_unrestricted()));

/// Returns what the sender of a request may do.
pub(crate) fn authenticate(state: &ServerState, request: &Parts) -> Result<Arc<Claims>, ApiError> {
    check_database_id(state, request)?;
    if state.cors_policy.find_allowed_origin(&request.headers).is_none() {
        check_origin(request)?;
    }
    let verifier = state.credentials.token_verifier.load();
    let Some(verifier) = verifier.as_ref() else {
        if state.is_on_loopback {
            check_loopback_host(request, state.advertise_url.host_str())?;
        }
        return Ok(UNRESTRICTED_CLAIMS.clone());
    };
    let unix_time = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let (scheme, credential) = (get_header(request, header::AUTHORIZATION))
        .and_then(|value| value.split_once(' '))
        .unwrap_or_default();
    let result = if scheme.eq_ignore_ascii_case("bearer") {
        verifier.verify_token(credential.trim(), unix_time)
    } else {
        Err("the request needs the header `Authorization: Bearer TOKEN`".into())
    };
    result.map_err(|message| ApiError::new(ErrorCode::Unauthenticated, message))
}

/// Returns the value of the header `Lantern-Database`.
/// A node also starts with a damaged `database_id`, which can have any length and characters.
pub fn encode_database_id(database_id: &str) -> HeaderValue {
    let bytes = Vec::from_iter(database_id.bytes().filter(u8::is_ascii_alphanumeric).take(64));
    HeaderValue::try_from(bytes).expect("letters and digits are a header value")
}

/// The address of a node that has left can pass to a node of another database.
fn check_database_id(state: &ServerState, request: &Parts) -> Result<(), ApiError> {
    if request.headers.get(DATABASE_HEADER_NAME).is_some_and(|id| id != state.database_id) {
        let message = "this node does not serve the database in the header Lantern-Database";
        return Err(ApiError::new(ErrorCode::Unavailable, message));
    }
    Ok(())
}

pub(crate) fn get_header(request: &Parts, name: HeaderName) -> Option<&str> {
    request.headers.get(name)?.to_str().ok()
}
