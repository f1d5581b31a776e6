//! Temporary credentials and private certificate authorities, on real sockets.

use std::time::Duration;

use rustls::{ServerConfig, crypto::aws_lc_rs::default_provider};
use tempfile::NamedTempFile;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;

use super::{
    connection_tests::{accept_request, bind_listener},
    tests::{create_container_backend, serve_response, serve_responses},
    *,
};
use crate::Backend;

const MISSING_KEY: &str = "<Error><Code>NoSuchKey</Code></Error>";
const OLD_CREDENTIAL: &str = r#"{"AccessKeyId": "dummy", "SecretAccessKey": "dummy",
    "Token": "old-token", "Expiration": "2099-01-01T00:00:00Z"}"#;
const NEW_CREDENTIAL: &str = r#"{"AccessKeyId": "dummy", "SecretAccessKey": "dummy",
    "Token": "new-token", "Expiration": "2099-01-01T00:00:00Z"}"#;

fn format_response(status: u16, body: &str) -> String {
    let length = body.len();
    format!(
        "HTTP/1.1 {status} Status\r\nconnection: close\r\ncontent-length: {length}\r\n\r\n{body}"
    )
}

/// `variables` are named without `AWS_`.
fn create_backend_from_variables(
    store_url: &str,
    variables: &[(&str, &str)],
) -> Result<S3Backend, ConfigurationError> {
    let overrides = variables
        .iter()
        .map(|(name, value)| (format!("AWS_{name}"), (*value).to_owned()))
        .collect();
    let options = S3Options {
        uri: "s3://name".into(),
        endpoint: Some(store_url.into()),
        credentials: S3Credentials::Environment { allows_instance_metadata: false, overrides },
    };
    S3Backend::new(options, Runtime::from_current())
}

/// By the local clock the old token is still valid, as on a host whose clock is slow.
#[tokio::test]
async fn token_that_the_store_reports_as_expired_is_replaced() {
    let credentials =
        std::iter::once((200, OLD_CREDENTIAL)).chain(std::iter::repeat((200, NEW_CREDENTIAL)));
    let credential_url = serve_responses(credentials).await;
    let (listener, address) = bind_listener();
    let (backend, _token_file) =
        create_container_backend(&format!("http://{address}"), &credential_url);
    let serve_store = async {
        loop {
            let (mut stream, head) = accept_request(&listener).await;
            let response = match head.contains("new-token") {
                true => format_response(404, MISSING_KEY),
                false => format_response(400, "<Error><Code>ExpiredToken</Code></Error>"),
            };
            stream.write_all(response.as_bytes()).await.unwrap();
        }
    };
    let read_until_success = async {
        assert!(backend.get("key", None).await.is_err());
        while backend.get("key", None).await.is_err() {
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        () = serve_store => {}
        result = timeout(Duration::from_secs(20), read_until_success) => {
            result.expect("every request has the expired token");
        }
    }
}

/// The proxy answers every request itself, and has no credentials to give.
#[tokio::test]
async fn request_for_container_credentials_bypasses_the_proxy() {
    let store_url = serve_response(403, "").await;
    let proxy_url = serve_response(404, MISSING_KEY).await;
    let credential_url = serve_response(200, NEW_CREDENTIAL).await;
    let token_file = NamedTempFile::new().unwrap();
    std::fs::write(&token_file, "pod-token").unwrap();
    let variables = [
        ("PROXY_URL", proxy_url.as_str()),
        ("CONTAINER_CREDENTIALS_FULL_URI", credential_url.as_str()),
        ("CONTAINER_AUTHORIZATION_TOKEN_FILE", token_file.path().to_str().unwrap()),
    ];
    let backend = create_backend_from_variables(&store_url, &variables).unwrap();
    assert_eq!(backend.get("key", None).await.unwrap(), None);
}

#[tokio::test]
async fn request_for_a_web_identity_passes_the_proxy_and_needs_tls() {
    for scheme in ["https", "http"] {
        let (proxy, proxy_address) = bind_listener();
        let (_token_service, service_address) = bind_listener();
        let token_file = NamedTempFile::new().unwrap();
        let service_url = format!("{scheme}://{service_address}");
        let variables = [
            ("PROXY_URL", proxy_address.as_str()),
            ("ENDPOINT_URL_STS", service_url.as_str()),
            ("ROLE_ARN", "dummy"),
            ("WEB_IDENTITY_TOKEN_FILE", token_file.path().to_str().unwrap()),
        ];
        let store_url = serve_response(403, "").await;
        let backend = create_backend_from_variables(&store_url, &variables).unwrap();
        let proxied_request = tokio::select! {
            result = backend.get("key", None) => result.map(|_| unreachable!()).ok(),
            (_, head) = accept_request(&proxy) => head.lines().next().map(str::to_owned),
        };
        let expected = (scheme == "https").then(|| format!("CONNECT {service_address} HTTP/1.1"));
        assert_eq!(proxied_request, expected);
    }
}

#[tokio::test]
async fn store_with_a_private_authority_needs_the_ca_bundle() {
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let bundle_file = NamedTempFile::new().unwrap();
    std::fs::write(&bundle_file, identity.cert.pem()).unwrap();
    let server_config = ServerConfig::builder_with_provider(Arc::new(default_provider()))
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![identity.cert.der().clone()], identity.signing_key.into())
        .unwrap();
    let acceptor = TlsAcceptor::from(Arc::new(server_config));
    let (listener, address) = bind_listener();
    Runtime::from_current().spawn(async move {
        loop {
            let (socket, _) = listener.accept().await.unwrap();
            if let Ok(mut stream) = acceptor.accept(socket).await {
                assert!(stream.read(&mut [0; 4096]).await.unwrap() > 0);
                stream.write_all(format_response(404, MISSING_KEY).as_bytes()).await.unwrap();
                stream.shutdown().await.unwrap();
            }
        }
    });
    let store_url = format!("https://{address}");
    let keys = [("ACCESS_KEY_ID", "dummy"), ("SECRET_ACCESS_KEY", "dummy")];
    let create_backend =
        |path| create_backend_from_variables(&store_url, &[keys[0], keys[1], ("CA_BUNDLE", path)]);

    let backend = create_backend_from_variables(&store_url, &keys).unwrap();
    assert!(backend.get("key", None).await.is_err());
    let backend = create_backend(bundle_file.path().to_str().unwrap()).unwrap();
    assert_eq!(backend.get("key", None).await.unwrap(), None);

    let empty_file = NamedTempFile::new().unwrap();
    for path in [empty_file.path().to_str().unwrap(), "missing.pem"] {
        let message = create_backend(path).err().unwrap().to_string();
        assert!(message.contains("AWS_CA_BUNDLE") && message.contains(path), "{message}");
    }
}
