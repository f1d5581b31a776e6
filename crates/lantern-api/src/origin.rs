//! Keeps web pages of other origins from using a server through the visitor's browser.

use std::net::IpAddr;

use http::{header, request::Parts, uri::Authority};

use crate::{ApiError, ErrorCode, abbreviate_text};

/// Browsers name the page's origin in every request that is not a plain GET. A refused origin gets no CORS
/// headers, so a page of another origin cannot read the reply to a GET. A proxy may rewrite `Host`,
/// so the browser's own comparison in `Sec-Fetch-Site`, which no page can set, counts too.
pub fn check_origin(request: &Parts) -> Result<(), ApiError> {
    let Some(origin) = request.headers.get(header::ORIGIN) else { return Ok(()) };
    if request.headers.get("sec-fetch-site").is_some_and(|site| site == "same-origin") {
        return Ok(());
    }
    let origin = origin.to_str().unwrap_or_default();
    match (origin.split_once("://"), get_host(request)) {
        (Some((_, origin_host)), Some(host)) if origin_host.eq_ignore_ascii_case(host) => Ok(()),
        _ => Err(ApiError::new(
            ErrorCode::Forbidden,
            format!(
                "requests from the origin {:?} are not accepted; a proxy must pass the Host header on unchanged",
                abbreviate_text(origin)
            ),
        )),
    }
}

/// A page can make its own DNS name resolve to 127.0.0.1 and so pass the origin check. An
/// anonymous loopback server therefore answers only to IP addresses, `localhost` and `own_name`.
pub fn check_loopback_host(request: &Parts, own_name: Option<&str>) -> Result<(), ApiError> {
    let Some(host) = get_host(request) else { return Ok(()) };
    let is_accepted = host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host();
        name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
            || name.eq_ignore_ascii_case("localhost")
            || own_name.is_some_and(|own_name| name.eq_ignore_ascii_case(own_name))
    });
    is_accepted.then_some(()).ok_or_else(|| {
        let host = abbreviate_text(host);
        let message = format!("a loopback server without tokens does not serve the host {host:?}");
        ApiError::new(ErrorCode::Forbidden, message)
    })
}

fn get_host(request: &Parts) -> Option<&str> {
    let get_header = || request.headers.get(header::HOST)?.to_str().ok();
    request.uri.authority().map(Authority::as_str).or_else(get_header)
}
