//! Who may send a request: the origin check and authentication.

use std::sync::{Arc, LazyLock};

use axum::http::{HeaderName, header, request::Parts};
use lantern_api::{ApiError, ErrorCode, check_loopback_host, check_origin};

use crate::{ServerState, token::Claims};

static UNRESTRICTED_CLAIMS: LazyLock<Arc<Claims>> =
    LazyLock::new(|| Arc::new(Claims::create_unrestricted()));

/// Returns what the sender of a request may do.
pub(crate) fn authenticate(state: &ServerState, request: &Parts) -> Result<Arc<Claims>, ApiError> {
    check_origin(request)?;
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

pub(crate) fn get_header(request: &Parts, name: HeaderName) -> Option<&str> {
    request.headers.get(name)?.to_str().ok()
}
