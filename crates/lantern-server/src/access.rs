//! Who may send a request: the origin check and authentication.

use std::{
    net::IpAddr,
    sync::{Arc, LazyLock},
};

use axum::http::{HeaderName, header, request::Parts, uri::Authority};
use lantern_api::{ApiError, ErrorCode, abbreviate_text};

use crate::{ServerState, token::Claims};

static UNRESTRICTED_CLAIMS: LazyLock<Arc<Claims>> =
    LazyLock::new(|| Arc::new(Claims::create_unrestricted()));

/// Returns what the sender of a request may do.
pub(crate) fn authenticate(state: &ServerState, request: &Parts) -> Result<Arc<Claims>, ApiError> {
    check_origin(request)?;
    let verifier = state.credentials.token_verifier.load();
    let Some(verifier) = verifier.as_ref() else {
        check_host(state, request)?;
        return Ok(UNRESTRICTED_CLAIMS.clone());
    };
    let unix_time = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let (scheme, credential) = (get_header(request, header::AUTHORIZATION))
        .and_then(|value| value.split_once(' '))
        .unwrap_or_default();
    let result = if scheme.eq_ignore_ascii_case("bearer") {
        verifier.verify_token(credential.trim(), unix_time)
    } else if let Some(token) = decode_basic_password(scheme, credential) {
        verifier.verify_token(&token, unix_time)
    } else {
        Err("the request needs the header `Authorization: Bearer TOKEN`".into())
    };
    result.map_err(|message| ApiError::new(ErrorCode::Unauthenticated, message))
}

/// A browser cannot add a bearer token when it opens the console, so it sends one as a password.
fn decode_basic_password(scheme: &str, credential: &str) -> Option<String> {
    scheme.eq_ignore_ascii_case("basic").then_some(())?;
    let user_and_password = base64_simd::STANDARD.decode_to_vec(credential.trim()).ok()?;
    Some(str::from_utf8(&user_and_password).ok()?.split_once(':')?.1.to_owned())
}

/// Browsers name the page's origin in every request that is not a plain GET. No reply has CORS
/// headers, so a page of another origin cannot read the reply to a GET.
fn check_origin(request: &Parts) -> Result<(), ApiError> {
    let Some(origin) = request.headers.get(header::ORIGIN) else { return Ok(()) };
    let origin = origin.to_str().unwrap_or_default();
    match (origin.split_once("://"), get_host(request)) {
        (Some((_, origin_host)), Some(host)) if origin_host.eq_ignore_ascii_case(host) => Ok(()),
        _ => Err(ApiError::new(
            ErrorCode::Forbidden,
            format!("requests from the origin {:?} are not accepted", abbreviate_text(origin)),
        )),
    }
}

/// A page can make its own DNS name resolve to 127.0.0.1 and so pass the origin check. An
/// anonymous loopback node therefore answers only to IP addresses, `localhost` and its own name.
fn check_host(state: &ServerState, request: &Parts) -> Result<(), ApiError> {
    let Some(host) = get_host(request).filter(|_| state.is_on_loopback) else { return Ok(()) };
    let is_own_name = |name: &str| {
        name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
            || name.eq_ignore_ascii_case("localhost")
            || state.advertise_url.host_str().is_some_and(|own| name.eq_ignore_ascii_case(own))
    };
    let is_accepted = match request.uri.host() {
        Some(name) => is_own_name(name),
        None => host.parse::<Authority>().is_ok_and(|authority| is_own_name(authority.host())),
    };
    is_accepted.then_some(()).ok_or_else(|| {
        let host = abbreviate_text(host);
        let message =
            format!("a loopback node without --auth-keys does not serve the host {host:?}");
        ApiError::new(ErrorCode::Forbidden, message)
    })
}

fn get_host(request: &Parts) -> Option<&str> {
    request.uri.authority().map(Authority::as_str).or_else(|| get_header(request, header::HOST))
}

pub(crate) fn get_header(request: &Parts, name: HeaderName) -> Option<&str> {
    request.headers.get(name)?.to_str().ok()
}
