//! Responses of a gateway in front of the store, and error bodies that must stay private.

use super::tests::{
    create_container_backend, create_static_backend, serve_response, serve_with_headers,
};
use crate::{Backend, BackendError, Condition, ErrorKind, Etag, ListPage, ListRequest};

const OBJECT_HEADERS: &str = "etag: \"1\"\r\nlast-modified: Thu, 01 Jan 2026 00:00:00 GMT\r\n";

/// Sends a request of every method, and returns the errors.
pub(crate) async fn send_each_method(backend: &dyn Backend) -> [Option<BackendError>; 7] {
    [
        backend.put("key", "".into(), Condition::Absent).await.err(),
        backend.put("key", "".into(), Condition::Matches(Etag::new("1"))).await.err(),
        backend.get("key", None).await.err(),
        backend.head("key").await.err(),
        backend.copy("source", "key").await.err(),
        backend.list_page(&ListRequest::new("")).await.err(),
        backend.delete_many(&["key".into()]).await.err(),
    ]
}

async fn get_error_kinds(store_url: &str) -> [Option<ErrorKind>; 7] {
    let errors = send_each_method(&create_static_backend(store_url)).await;
    errors.map(|error| error.map(|error| error.kind))
}

async fn serve_repeatedly(status: u16, headers: &str, body: &'static str) -> String {
    serve_with_headers(headers.to_owned(), std::iter::repeat((status, body))).await
}

#[tokio::test]
async fn no_redirect_is_followed() {
    let page_url = serve_repeatedly(200, OBJECT_HEADERS, "").await;
    for status in [301, 302, 303, 304, 307, 308] {
        let url = serve_repeatedly(status, &format!("location: {page_url}\r\n"), "").await;
        assert_eq!(get_error_kinds(&url).await, [Some(ErrorKind::Unavailable); 7], "{status}");
    }
}

#[tokio::test]
async fn static_page_is_no_result_of_any_method() {
    let headers = format!("{OBJECT_HEADERS}content-type: text/html; charset=utf-8\r\n");
    for status in [200, 412, 416] {
        let url = serve_repeatedly(status, &headers, "<html><p>Back soon</p></html>").await;
        assert_eq!(get_error_kinds(&url).await, [Some(ErrorKind::Unavailable); 7], "{status}");
    }
}

/// The caller cannot decode a page that is returned as the object, and would report `corruption`.
#[tokio::test]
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
    assert!(get_error_kind("application/json").await.is_some());
}

#[tokio::test]
async fn read_fails_only_if_type_and_content_are_text_and_the_object_is_binary() {
    for (key, content_type, body, is_page) in [
        ("tenants/lab/manifest", "text/plain; charset=utf-8", "Back soon\r\n", true),
        ("cluster/members", "application/problem+json", "{}", true),
        ("streams/1/trim", "Application/XML", "<Error/>", true),
        ("tenants/lab/manifest", "text/plain", "", true),
        // A copying tool may give an object any type.
        ("tenants/lab/manifest", "text/plain", "LNMF\x02\0\0\0", false),
        ("tenants/lab/manifest", "binary/octet-stream", "damaged", false),
        ("backup.json", "application/json", "{}", false),
        ("cluster/id", "text/plain", "0123abcd", false),
    ] {
        let headers = format!("{OBJECT_HEADERS}content-type: {content_type}\r\n");
        let backend = create_static_backend(&serve_repeatedly(200, &headers, body).await);
        let error_kind = backend.get(key, None).await.err().map(|error| error.kind);
        assert_eq!(error_kind, is_page.then_some(ErrorKind::Unavailable), "{key} {content_type}");
    }
}

#[tokio::test]
async fn put_needs_an_etag_and_no_checksum_of_another_payload() {
    // The CRC-64/NVME of an empty payload is 0.
    let format_headers = |sum| format!("{OBJECT_HEADERS}x-amz-checksum-crc64nvme: {sum}\r\n");
    for (status, headers, expected) in [
        (200, OBJECT_HEADERS.to_owned(), None),
        (200, format_headers("AAAAAAAAAAA="), None),
        (200, format_headers("AAAAAAAAAAE="), Some(ErrorKind::Unavailable)),
        (200, String::new(), Some(ErrorKind::Unavailable)),
        (202, OBJECT_HEADERS.to_owned(), Some(ErrorKind::Unavailable)),
    ] {
        let backend = create_static_backend(&serve_repeatedly(status, &headers, "").await);
        let error = backend.put("key", "".into(), Condition::Absent).await.err();
        assert_eq!(error.map(|error| error.kind), expected, "{status} {headers}");
    }
}

#[tokio::test]
async fn listing_ends_only_where_the_store_says_so() {
    for body in [
        "",
        "<Error><Code>InternalError</Code></Error>",
        "<ListBucketResult/>",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
        "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken/></ListBucketResult>",
        "<ListBucketResult><IsTruncated>false</IsTruncated>",
    ] {
        let backend = create_static_backend(&serve_response(200, body).await);
        let result = backend.list_page(&ListRequest::new("")).await;
        assert_eq!(result.map_err(|error| error.kind), Err(ErrorKind::Unavailable), "{body}");
    }
}

#[tokio::test]
async fn listing_omits_the_directory_marker_of_its_prefix() {
    let body = "<?xml version=\"1.0\"?>\n<ListBucketResult><IsTruncated>false</IsTruncated>\
        <Contents><Key>db/</Key><Size>0</Size><ETag>1</ETag>\
        <LastModified>2026-01-01T00:00:00Z</LastModified></Contents>\
        <NextContinuationToken/></ListBucketResult>";
    let mut backend = create_static_backend(&serve_response(200, body).await);
    backend.prefix = "db/".into();
    assert_eq!(backend.list_page(&ListRequest::new("")).await.unwrap(), ListPage::default());
}

#[tokio::test]
async fn only_the_error_code_says_that_a_key_is_missing() {
    for body in [
        "/name/tenants/NoSuchKey/manifest was not found",
        "<Error><Code>NoSuchBucket</Code><Key>tenants/NoSuchKey/manifest</Key></Error>",
    ] {
        let backend = create_static_backend(&serve_response(404, body).await);
        let result = backend.get("tenants/NoSuchKey/manifest", None).await;
        assert_eq!(result.map_err(|error| error.kind), Err(ErrorKind::Rejected), "{body}");
    }
}

#[tokio::test]
async fn deletion_of_one_key_fails_if_a_gateway_answers_404() {
    let backend = create_static_backend(&serve_response(404, "404 page not found").await);
    let result = backend.delete_many(&["key".into()]).await;
    assert_eq!(result.map_err(|error| error.kind), Err(ErrorKind::Rejected));
}

#[tokio::test]
async fn error_for_a_missing_bucket_names_it() {
    for body in [
        "<Error><Code>NoSuchBucket</Code></Error>",
        "<Error><Code>ContainerNotFound</Code></Error>",
    ] {
        let backend = create_static_backend(&serve_response(404, body).await);
        // The response to a HEAD request has no body.
        let [create, update, get, _head, copy, list, delete] = send_each_method(&backend).await;
        for error in [create, update, get, copy, list, delete] {
            let message = error.unwrap().to_string();
            assert!(
                message.contains("the bucket \"name\" does not exist (status 404"),
                "{message}"
            );
        }
    }
}

#[tokio::test]
async fn errors_have_the_status_and_code_but_no_body_or_url() {
    let assert_private = |error: Option<BackendError>| {
        let error = error.unwrap();
        let text = format!("{error} {error:?}");
        assert!(!text.contains("secret") && !text.contains("127.0.0.1"), "{text}");
        text
    };
    let body = "<Error><Code>InvalidToken</Code><Message>secret</Message></Error>";
    let url = serve_response(400, body).await;
    let (container_backend, _token_file) = create_container_backend(&url, &url);
    for backend in [create_static_backend(&url), container_backend] {
        let texts = send_each_method(&backend).await.map(assert_private);
        assert!(texts[0].contains("status 400, code InvalidToken"), "{}", texts[0]);
    }
    for (status, body) in [
        (404, "<Error><Code>NoSuchKey</Code><Message>secret</Message></Error>"),
        (403, "<Error><Code>the token is secret</Code></Error>"),
        (502, "secret"),
    ] {
        let backend = create_static_backend(&serve_response(status, body).await);
        let [_, update_error, ..] = send_each_method(&backend).await;
        assert_private(update_error);
    }

    let body = "<DeleteResult><Error><Key>key</Key><Code>AccessDenied</Code>\
        <Message>secret</Message></Error></DeleteResult>";
    let backend = create_static_backend(&serve_response(200, body).await);
    let text = assert_private(backend.delete_many(&["key".into()]).await.err());
    assert!(text.contains("code AccessDenied"), "{text}");

    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let backend = create_static_backend(&format!("http://{}", socket.local_addr().unwrap()));
    assert!(assert_private(backend.get("key", None).await.err()).contains("refused"));
}
