//! Responses of a gateway that pass for the store's. Each test is expected to fail at its last assertion.

use super::{
    tests::{create_static_backend, serve_with_headers},
    *,
};

/// The caller cannot decode a page that is returned as the object, and reports `corruption`.
#[tokio::test]
#[should_panic(expected = "known issue: a gateway's JSON page is returned as the object")]
async fn static_json_page_is_not_read_as_a_manifest() {
    let get_error_kind = async |content_type| {
        let headers = format!(
            "etag: \"1\"\r\nlast-modified: Thu, 01 Jan 2026 00:00:00 GMT\r\ncontent-type: {content_type}\r\n"
        );
        let responses = std::iter::repeat((200, r#"{"status": "maintenance"}"#));
        let backend = create_static_backend(&serve_with_headers(headers, responses).await);
        backend.get("tenants/lab/manifest", None).await.err().map(|error| error.kind)
    };
    assert_eq!(get_error_kind("text/html").await, Some(ErrorKind::Unavailable));
    assert!(
        get_error_kind("application/json").await.is_some(),
        "known issue: a gateway's JSON page is returned as the object"
    );
}
