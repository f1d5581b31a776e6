//! The configuration, and responses that Azurite does not send. The contract suite has the rest.

use super::*;
use crate::{
    Backend, Condition, ErrorKind, Etag, ListRequest,
    remote::settings::select_store_variables,
    s3::{foreign_response_tests::send_each_method, tests::serve_with_headers},
};

const OBJECT_HEADERS: &str = "etag: \"0x1\"\r\nlast-modified: Thu, 01 Jan 2026 00:00:00 GMT\r\n";
const AZURE_HEADERS: &str = "x-ms-request-id: 1\r\n";
const ACCOUNT: (&str, &str) = ("AZURE_STORAGE_ACCOUNT_NAME", "account");
const KEY: (&str, &str) = ("AZURE_STORAGE_ACCOUNT_KEY", "ZHVtbXk=");

fn create_backend(
    uri: &str,
    endpoint: &str,
    variables: &[(&str, &str)],
) -> Result<AzureBackend, ConfigurationError> {
    let options = AzureOptions {
        uri: uri.to_owned(),
        endpoint: Some(endpoint.to_owned()),
        variables: variables.iter().map(|&(name, value)| (name.into(), value.into())).collect(),
        overrides: Vec::new(),
        allows_instance_metadata: false,
    };
    AzureBackend::new(options, Runtime::from_current())
}

async fn connect_to_mock(status: u16, headers: &str, body: &'static str) -> AzureBackend {
    let url = serve_with_headers(headers.to_owned(), std::iter::repeat((status, body))).await;
    create_backend("az://name", &url, &[ACCOUNT, KEY]).unwrap()
}

#[tokio::test]
async fn incomplete_configuration_is_named() {
    let endpoint = "http://127.0.0.1:1";
    let partial_identity = [ACCOUNT, ("AZURE_CLIENT_ID", "id"), ("AZURE_TENANT_ID", "id")];
    for (uri, endpoint, variables, expected) in [
        ("az://name", endpoint, &[KEY][..], "AZURE_STORAGE_ACCOUNT_NAME"),
        ("az://name", endpoint, &partial_identity, "no Azure credentials"),
        ("az:///prefix", endpoint, &[ACCOUNT, KEY], "az://CONTAINER"),
        ("az://name/a..~", endpoint, &[ACCOUNT, KEY], "az://CONTAINER"),
        ("az://name", "127.0.0.1:1", &[ACCOUNT, KEY], "is not an http:// or https:// URL"),
    ] {
        let message = create_backend(uri, endpoint, variables).err().unwrap().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[tokio::test]
async fn responses_are_classified_by_status_and_code() {
    use ErrorKind::*;
    for (status, code, expected) in [
        (404, "BlobNotFound", (Ok(false), Rejected, PreconditionFailed)),
        (404, "ContainerNotFound", (Err(Rejected), Rejected, Rejected)),
        (
            409,
            "BlobAlreadyExists",
            (Err(PreconditionFailed), PreconditionFailed, PreconditionFailed),
        ),
        (409, "ContainerBeingDeleted", (Err(Conflict), Conflict, Conflict)),
        (412, "ConditionNotMet", (Err(PreconditionFailed), PreconditionFailed, PreconditionFailed)),
        (403, "AuthenticationFailed", (Err(Rejected), Rejected, Rejected)),
        (401, "InvalidAuthenticationInfo", (Err(Unavailable), Unavailable, Unavailable)),
        (401, "NoAuthenticationInformation", (Err(Rejected), Rejected, Rejected)),
        (500, "InternalError", (Err(Unavailable), Unavailable, Unavailable)),
        (500, "OperationTimedOut", (Err(Throttled), Throttled, Throttled)),
        (503, "ServerBusy", (Err(Throttled), Throttled, Throttled)),
    ] {
        // Azure's documents start with a byte-order mark.
        let body = format!(
            "\u{feff}<?xml version=\"1.0\" encoding=\"utf-8\"?>\
             <Error><Code>{code}</Code><Message>Text.\nRequestId:1</Message></Error>"
        );
        let backend = connect_to_mock(status, AZURE_HEADERS, body.leak()).await;
        let read = backend.get("key", None).await.map(|object| object.is_some());
        let put =
            async |condition| backend.put("key", "".into(), condition).await.unwrap_err().kind;
        let (creation, swap) =
            (put(Condition::Absent).await, put(Condition::Matches(Etag::new("1"))).await);
        assert_eq!((read.map_err(|error| error.kind), creation, swap), expected, "{status} {code}");
        assert!(backend.delete_many(&["key".into()]).await.is_err(), "{status} {code}");
    }
}

#[tokio::test]
async fn response_of_a_gateway_is_no_result_of_any_method() {
    for status in [200, 201, 202, 303, 404, 409, 412, 416] {
        let headers = format!("{OBJECT_HEADERS}location: /page\r\n");
        let backend = connect_to_mock(status, &headers, "<html><p>Back soon</p></html>").await;
        let kinds = send_each_method(&backend).await.map(|error| error.map(|error| error.kind));
        let mut expected = [Some(ErrorKind::Unavailable); 7];
        // A copy sends no request.
        expected[4] = None;
        assert_eq!(kinds, expected, "{status}");
    }
}

#[tokio::test]
async fn listing_has_decoded_keys_and_quoted_etags() {
    let body = "\u{feff}<EnumerationResults><Blobs><Blob><Name>a..~/b.!</Name><Properties>\
        <Last-Modified>Thu, 01 Jan 2026 00:00:00 GMT</Last-Modified><Etag>0x1</Etag>\
        <Content-Length>1</Content-Length><Content-Type>application/octet-stream</Content-Type>\
        </Properties></Blob></Blobs><NextMarker /></EnumerationResults>";
    let backend = connect_to_mock(200, AZURE_HEADERS, body).await;
    let page = backend.list_page(&ListRequest::new("a.")).await.unwrap();
    assert_eq!((&*page.objects[0].key, page.objects[0].etag.as_str()), ("a./b.", "\"0x1\""));
    assert_eq!(page.next_page_token, None);
}

#[tokio::test]
async fn error_does_not_show_the_shared_access_signature() {
    let url =
        serve_with_headers(AZURE_HEADERS.to_owned(), std::iter::repeat((403, "sig=secret"))).await;
    let variables = [ACCOUNT, ("AZURE_STORAGE_SAS_TOKEN", "sv=1&sig=secret")];
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    for url in [url, format!("http://{}", socket.local_addr().unwrap())] {
        let backend = create_backend("az://name", &url, &variables).unwrap();
        for error in send_each_method(&backend).await.into_iter().flatten() {
            let text = format!("{error} {error:?}");
            assert!(!text.contains("secret"), "{text}");
        }
    }
}

#[tokio::test]
async fn error_has_the_request_id_and_no_other_text_of_the_message() {
    let request_id = "602e8a56-701e-0026-1b3f-5a8c0d000000";
    for (line, expected_suffix) in
        [(request_id, format!(", request id {request_id}")), ("sig=secret", String::new())]
    {
        let body = format!(
            "<Error><Code>ServerBusy</Code><Message>Text.\nRequestId:{line}\nTime:0</Message></Error>"
        );
        let backend = connect_to_mock(503, AZURE_HEADERS, body.leak()).await;
        let message = backend.get("key", None).await.unwrap_err().to_string();
        assert!(message.ends_with(&format!("code ServerBusy{expected_suffix}")), "{message}");
    }
}

#[test]
fn platform_sets_the_identity_endpoint_unless_the_user_does() {
    let (platform, user) = (("IDENTITY_ENDPOINT", "platform"), ("AZURE_MSI_ENDPOINT", "user"));
    for (environment, expected) in
        [(&[platform][..], "platform"), (&[platform, user], "user"), (&[user, platform], "user")]
    {
        let environment = environment.iter().map(|&(name, value)| (name.into(), value.into()));
        let settings = merge_settings(select_store_variables(environment, ""), Vec::new(), &[]);
        let builder = settings.fold(MicrosoftAzureBuilder::new(), |builder, (key, value)| {
            builder.with_config(key, value)
        });
        assert_eq!(builder.get_config_value(&AzureConfigKey::MsiEndpoint).unwrap(), expected);
    }
}
