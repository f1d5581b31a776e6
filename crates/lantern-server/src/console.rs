//! The files of the web console, compiled into the binary. Their source is in `console/` at the
//! root of the repository.

use axum::{
    http::{HeaderValue, header},
    response::Response,
};

use crate::reply::create_response;

/// Allows only the console's own files, so that even injected markup could run no script.
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
const HTML: &str = "text/html; charset=utf-8";

pub(crate) struct ConsoleFile {
    pub(crate) path: &'static str,
    content_type: &'static str,
    content: &'static str,
}

macro_rules! define_files {
    ($($path:literal => $name:literal, $content_type:expr;)*) => {
        pub(crate) static CONSOLE_FILES: &[ConsoleFile] = &[$(ConsoleFile {
            path: $path,
            content_type: $content_type,
            content: include_str!(concat!("../console/", $name)),
        }),*];
    };
}

define_files! {
    "/" => "index.html", HTML;
    "/console" => "index.html", HTML;
    "/console/console.css" => "console.css", "text/css; charset=utf-8";
    "/console/console.js" => "console.js", "text/javascript; charset=utf-8";
    "/console/licenses.txt" => "licenses.txt", "text/plain; charset=utf-8";
}

impl ConsoleFile {
    pub(crate) fn create_response(&self) -> Response {
        let mut response = create_response(self.content_type, self.content);
        let policy = HeaderValue::from_static(CONTENT_SECURITY_POLICY);
        response.headers_mut().insert(header::CONTENT_SECURITY_POLICY, policy);
        response
    }
}
