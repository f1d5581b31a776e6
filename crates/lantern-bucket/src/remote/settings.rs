//! Parses the URI, the endpoint and the environment variables that select a store.

use std::{ffi::OsString, str::FromStr};

use object_store::path::Path;

/// Why a backend could not be created.
#[derive(Debug, thiserror::Error)]
pub enum ConfigurationError {
    #[error("bucket URI {0:?} is not of the form s3://NAME[/PREFIX] or az://CONTAINER[/PREFIX]")]
    InvalidUri(String),
    #[error("endpoint {0:?} is not an http:// or https:// URL")]
    InvalidEndpoint(String),
    #[error(
        "no S3 credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, configure web identity \
         or container credentials, or allow the instance metadata service"
    )]
    MissingS3Credentials,
    #[error("no Azure storage account: set AZURE_STORAGE_ACCOUNT_NAME")]
    MissingAzureAccount,
    #[error(
        "no Azure credentials: set AZURE_STORAGE_ACCOUNT_KEY or AZURE_STORAGE_SAS_TOKEN, configure \
         workload identity or a client secret, or allow the instance metadata service"
    )]
    MissingAzureCredentials,
    #[error("AWS_CA_BUNDLE names {path:?}, which is no PEM file of certificates: {reason}")]
    InvalidCaBundle { path: String, reason: String },
    #[error("cannot create the client of the store: {0}")]
    Client(#[from] object_store::Error),
}

/// Returns the bucket name and the key prefix of `uri`, which must start with `scheme`.
pub(crate) fn parse_uri<'a>(scheme: &str, uri: &'a str) -> Option<(&'a str, String)> {
    let location = uri.strip_prefix(scheme)?;
    let (name, prefix) = location.split_once('/').unwrap_or((location, ""));
    let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
    let prefix = String::from(Path::parse(prefix).ok()?);
    let prefix = if prefix.is_empty() { prefix } else { prefix + "/" };
    (!name.is_empty() && name.bytes().all(is_name_byte)).then_some((name, prefix))
}

pub(crate) fn check_endpoint(endpoint: &str) -> Result<(), ConfigurationError> {
    match endpoint.parse::<http::Uri>().as_ref().map(http::Uri::scheme_str) {
        Ok(Some("http" | "https")) => Ok(()),
        _ => Err(ConfigurationError::InvalidEndpoint(endpoint.to_owned())),
    }
}

/// Azure Container Apps and App Service set this variable to the URL of their managed identity.
pub const IDENTITY_ENDPOINT_VARIABLE: &str = "IDENTITY_ENDPOINT";

/// Returns the environment variables `{prefix}AWS_*`, `{prefix}AZURE_*` and `{prefix}IDENTITY_ENDPOINT`,
/// without `prefix`.
pub fn read_store_variables(prefix: &str) -> Vec<(String, String)> {
    select_store_variables(std::env::vars_os(), prefix)
}

pub(crate) fn select_store_variables(
    environment: impl Iterator<Item = (OsString, OsString)>,
    prefix: &str,
) -> Vec<(String, String)> {
    let mut variables = Vec::from_iter(environment.filter_map(|(name, value)| {
        let name = (name.to_str()?.strip_prefix(prefix)).filter(|name| {
            name.starts_with("AWS_")
                || name.starts_with("AZURE_")
                || *name == IDENTITY_ENDPOINT_VARIABLE
        })?;
        Some((name.to_owned(), value.into_string().ok()?))
    }));
    // The last value of a setting applies, so a user's `AZURE_MSI_ENDPOINT` replaces the platform's URL.
    variables.sort_by_key(|(name, _)| name != IDENTITY_ENDPOINT_VARIABLE);
    variables
}

/// Returns the settings in `variables` and then those in `overrides`, without the names that are no
/// `Key`. If `overrides` has one of `credential_keys`, those of `variables` are left out.
pub(crate) fn merge_settings<Key: FromStr + PartialEq>(
    variables: Vec<(String, String)>,
    overrides: Vec<(String, String)>,
    credential_keys: &[Key],
) -> impl Iterator<Item = (Key, String)> + use<Key> {
    let [mut settings, overrides] = [variables, overrides].map(|variables| {
        let parse =
            |(name, value): (String, String)| Some((name.to_lowercase().parse().ok()?, value));
        Vec::from_iter(variables.into_iter().filter_map(parse))
    });
    if overrides.iter().any(|(key, _)| credential_keys.contains(key)) {
        settings.retain(|(key, _)| !credential_keys.contains(key));
    }
    settings.into_iter().chain(overrides)
}
