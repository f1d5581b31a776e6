use tempfile::NamedTempFile;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
};

use super::*;
use crate::{Backend, Condition, ErrorKind, Etag};

#[test]
fn uri_gives_bucket_name_and_prefix() {
    assert_eq!(parse_uri("s3://", "s3://name"), Some(("name", String::new())));
    assert_eq!(parse_uri("s3://", "s3://name/"), Some(("name", String::new())));
    assert_eq!(parse_uri("s3://", "s3://name/a/b/"), Some(("name", "a/b/".into())));
    for uri in ["name/a", "s3:///a", "s3://na me", "s3://name/a//b", "s3://name/../b"] {
        assert_eq!(parse_uri("s3://", uri), None, "{uri}");
    }
}

#[test]
fn incomplete_settings_are_not_explicit_credentials() {
    let configure = |key| AmazonS3Builder::new().with_config(key, "value");
    assert!(!has_explicit_credentials(&AmazonS3Builder::new()));
    assert!(!has_explicit_credentials(&configure(AmazonS3ConfigKey::RoleArn)));
    assert!(has_explicit_credentials(&configure(AmazonS3ConfigKey::AccessKeyId)));
}

/// Starts a loopback server that gives every request the same response, and returns its URL.
pub(super) async fn serve_response(status: u16, body: &'static str) -> String {
    serve_responses(std::iter::repeat((status, body))).await
}

pub(super) async fn serve_responses(
    responses: impl Iterator<Item = (u16, &'static str)> + Send + 'static,
) -> String {
    serve_with_headers(String::new(), responses).await
}

/// Each line of `headers` ends with CRLF.
pub(crate) async fn serve_with_headers(
    headers: String,
    responses: impl Iterator<Item = (u16, &'static str)> + Send + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    Runtime::from_current().spawn(async move {
        for (status, body) in responses {
            let (mut stream, _) = listener.accept().await.unwrap();
            let mut request = Vec::new();
            while !request.ends_with(b"\r\n\r\n") {
                request.push(stream.read_u8().await.unwrap());
            }
            let headers = format!("{headers}connection: close\r\ncontent-length: {}", body.len());
            let response = format!("HTTP/1.1 {status} Status\r\n{headers}\r\n\r\n{body}");
            stream.write_all(response.as_bytes()).await.unwrap();
            // Closing with an unread request body would reset the connection.
            let _ = stream.read_to_end(&mut request).await;
        }
    });
    url
}

pub(super) fn create_backend(builder: AmazonS3Builder) -> S3Backend {
    S3Backend::from_builder(
        builder,
        "name",
        String::new(),
        ExtraAuthorities::default(),
        Runtime::from_current(),
    )
    .unwrap()
}

pub(super) fn create_static_backend(store_url: &str) -> S3Backend {
    let builder = AmazonS3Builder::new().with_endpoint(store_url);
    create_backend(builder.with_access_key_id("dummy").with_secret_access_key("dummy"))
}

/// Returns a backend that gets its credentials from `credential_url`, and its token file.
pub(super) fn create_container_backend(
    store_url: &str,
    credential_url: &str,
) -> (S3Backend, NamedTempFile) {
    let token_file = NamedTempFile::new().unwrap();
    std::fs::write(&token_file, "dummy").unwrap();
    let token_path = token_file.path().to_str().unwrap();
    let builder = AmazonS3Builder::new()
        .with_endpoint(store_url)
        .with_config(AmazonS3ConfigKey::ContainerCredentialsFullUri, credential_url)
        .with_config(AmazonS3ConfigKey::ContainerAuthorizationTokenFile, token_path);
    (create_backend(builder), token_file)
}

/// Returns whether a GET finds the key, and the error of a conditional PUT.
async fn send_requests(backend: &S3Backend) -> (Result<bool, ErrorKind>, ErrorKind) {
    let read = backend.get("key", None).await.map(|object| object.is_some());
    let write = backend.put("key", "".into(), Condition::Matches(Etag::new("etag"))).await;
    (read.map_err(|error| error.kind), write.unwrap_err().kind)
}

#[tokio::test]
async fn responses_are_classified_by_status_and_code() {
    use ErrorKind::*;
    for (status, body, expected) in [
        (404, "<Error><Code>NoSuchKey</Code></Error>", (Ok(false), PreconditionFailed)),
        (404, "<Error><Code>NoSuchBucket</Code></Error>", (Err(Rejected), Rejected)),
        (404, "404 page not found", (Err(Rejected), Rejected)),
        (400, "<Error><Code>ExpiredToken</Code></Error>", (Err(Unavailable), Unavailable)),
        (
            400,
            "<Error><Code>XAmzContentChecksumMismatch</Code></Error>",
            (Err(Unavailable), Unavailable),
        ),
        (400, "<Error><Code>KMS.ThrottlingException</Code></Error>", (Err(Throttled), Throttled)),
        (301, "<Error><Code>PermanentRedirect</Code></Error>", (Err(Rejected), Rejected)),
        (501, "<Error><Code>NotImplemented</Code></Error>", (Err(Rejected), Rejected)),
        (403, "<Error><Code>AccessDenied</Code></Error>", (Err(Rejected), Rejected)),
        (409, "", (Err(Conflict), Conflict)),
        (
            412,
            "<Error><Code>PreconditionFailed</Code></Error>",
            (Err(PreconditionFailed), PreconditionFailed),
        ),
        (500, "", (Err(Unavailable), Unavailable)),
        (503, "", (Err(Throttled), Throttled)),
    ] {
        let backend = create_static_backend(&serve_response(status, body).await);
        assert_eq!(send_requests(&backend).await, expected, "{status} {body}");
    }
}

#[tokio::test]
async fn error_document_in_a_200_fails_a_bulk_delete() {
    let url = serve_response(200, "<Error><Code>SlowDown</Code></Error>").await;
    let result = create_static_backend(&url).delete_many(&["key".into()]).await;
    assert_eq!(result.unwrap_err().kind, ErrorKind::Throttled);
}

#[tokio::test]
async fn refused_connection_is_retryable() {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let backend = create_static_backend(&format!("http://{}", socket.local_addr().unwrap()));
    let expected = (Err(ErrorKind::Unavailable), ErrorKind::Unavailable);
    assert_eq!(send_requests(&backend).await, expected);
}

#[tokio::test]
async fn response_of_a_credential_endpoint_says_nothing_about_a_key() {
    for status in [403, 404, 409, 412] {
        let url = serve_response(status, "<Error><Code>NoSuchKey</Code></Error>").await;
        let (backend, _token_file) = create_container_backend(&url, &url);
        let expected = (Err(ErrorKind::Unavailable), ErrorKind::Unavailable);
        assert_eq!(send_requests(&backend).await, expected, "{status}");
    }
}

#[tokio::test]
async fn failed_refresh_of_a_credential_fails_no_request() {
    // With this expiry `object_store` refreshes on every use, as it does in the last five minutes.
    let credential = r#"{"AccessKeyId": "dummy", "SecretAccessKey": "dummy", "Token": "dummy",
        "Expiration": "2020-01-01T00:00:00Z"}"#;
    let responses = std::iter::once((200, credential)).chain(std::iter::repeat((500, "")));
    let store_url = serve_response(404, "<Error><Code>NoSuchKey</Code></Error>").await;
    let (backend, _token_file) =
        create_container_backend(&store_url, &serve_responses(responses).await);
    assert_eq!(send_requests(&backend).await, (Ok(false), ErrorKind::PreconditionFailed));
}

#[test]
fn overriding_credentials_do_not_inherit_a_session_token() {
    let create_variables = |names: &[&str], value: &str| {
        names.iter().map(|name| (format!("AWS_{name}"), value.to_owned())).collect()
    };
    for (name, expected) in [
        ("REGION", [Some("base"), Some("base"), Some("override")]),
        ("ACCESS_KEY_ID", [Some("override"), None, Some("base")]),
    ] {
        let variables = create_variables(&["ACCESS_KEY_ID", "SESSION_TOKEN", "REGION"], "base");
        let builder = apply_overrides(variables, create_variables(&[name], "override"));
        let keys =
            [AmazonS3ConfigKey::AccessKeyId, AmazonS3ConfigKey::Token, AmazonS3ConfigKey::Region];
        assert_eq!(
            keys.map(|key| builder.get_config_value(&key)),
            expected.map(|value| value.map(String::from))
        );
    }
}

#[tokio::test]
async fn requests_pass_the_configured_proxy() {
    let store_url = serve_response(403, "").await;
    let proxy_url = serve_response(404, "<Error><Code>NoSuchKey</Code></Error>").await;
    let variables =
        [("PROXY_URL", &*proxy_url), ("ACCESS_KEY_ID", "a"), ("SECRET_ACCESS_KEY", "b")]
            .map(|(name, value)| (format!("AWS_{name}"), value.to_owned()));
    let builder = apply_overrides(variables.into(), Vec::new()).with_endpoint(store_url);
    assert_eq!(create_backend(builder).get("key", None).await.unwrap(), None);
}

#[tokio::test]
async fn date_of_a_successful_response_sets_the_clock() {
    let headers = "date: Sun, 09 Sep 2001 01:46:40 GMT\r\netag: \"1\"\r\n";
    for status in [200, 503] {
        let url = serve_with_headers(headers.to_owned(), std::iter::repeat((status, ""))).await;
        let backend = create_static_backend(&url);
        // A slow response is ignored.
        for _ in 0..5 {
            let _ = backend.put("key", "".into(), Condition::Absent).await;
        }
        let seconds = backend.get_clock().unwrap().get_store_time().as_secs();
        assert_eq!(seconds.abs_diff(1_000_000_000) < 3600, status == 200, "{status}: {seconds}");
    }
}

#[tokio::test]
async fn error_has_the_request_id_of_the_store() {
    let body = "<Error><Code>SlowDown</Code><RequestId>4442587FB7D0A2F9</RequestId></Error>";
    let backend = create_static_backend(&serve_response(503, body).await);
    let message = backend.get("key", None).await.unwrap_err().to_string();
    assert!(message.contains("code SlowDown, request id 4442587FB7D0A2F9"), "{message}");
}
