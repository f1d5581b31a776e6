use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
};

use super::*;

#[test]
fn uri_gives_bucket_name_and_prefix() {
    assert_eq!(parse_uri("s3://name"), Some(("name", String::new())));
    assert_eq!(parse_uri("s3://name/"), Some(("name", String::new())));
    assert_eq!(parse_uri("s3://name/a/b/"), Some(("name", "a/b/".into())));
    for uri in ["name/a", "s3:///a", "s3://na me", "s3://name/a//b", "s3://name/../b"] {
        assert_eq!(parse_uri(uri), None, "{uri}");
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
async fn serve_response(status: u16, body: &'static str) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    Runtime::from_current().spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            let mut request = Vec::new();
            while !request.ends_with(b"\r\n\r\n") {
                request.push(stream.read_u8().await.unwrap());
            }
            let headers = format!("connection: close\r\ncontent-length: {}", body.len());
            let response = format!("HTTP/1.1 {status} Status\r\n{headers}\r\n\r\n{body}");
            stream.write_all(response.as_bytes()).await.unwrap();
        }
    });
    url
}

/// Returns whether a GET finds the key, and the error of a conditional PUT.
async fn send_requests(builder: AmazonS3Builder) -> (Result<bool, ErrorKind>, ErrorKind) {
    let backend = S3Backend::from_builder(
        builder.with_bucket_name("name"),
        String::new(),
        Runtime::from_current(),
    )
    .unwrap();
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
        (403, "<Error><Code>AccessDenied</Code></Error>", (Err(Rejected), Rejected)),
        (409, "", (Err(Conflict), Conflict)),
        (412, "", (Err(PreconditionFailed), PreconditionFailed)),
        (500, "", (Err(Unavailable), Unavailable)),
        (503, "", (Err(Throttled), Throttled)),
    ] {
        let builder =
            AmazonS3Builder::new().with_access_key_id("dummy").with_secret_access_key("dummy");
        let builder = builder.with_endpoint(serve_response(status, body).await);
        assert_eq!(send_requests(builder).await, expected, "{status} {body}");
    }
}

#[tokio::test]
async fn response_of_a_credential_endpoint_says_nothing_about_a_key() {
    let token_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&token_file, "dummy").unwrap();
    let token_path = token_file.path().to_str().unwrap();
    for status in [403, 404, 409, 412] {
        let url = serve_response(status, "NoSuchKey").await;
        let builder = AmazonS3Builder::new()
            .with_endpoint(&url)
            .with_config(AmazonS3ConfigKey::ContainerCredentialsFullUri, &url)
            .with_config(AmazonS3ConfigKey::ContainerAuthorizationTokenFile, token_path);
        let expected = (Err(ErrorKind::Unavailable), ErrorKind::Unavailable);
        assert_eq!(send_requests(builder).await, expected, "{status}");
    }
}
