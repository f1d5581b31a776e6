//! Token keys and the TLS certificate, reloaded from their files while the node runs.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use arc_swap::ArcSwapOption;
use axum::BoxError;
use rustls::{
    crypto::aws_lc_rs::default_provider,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    sign::CertifiedKey,
};

use crate::{
    ServerError,
    token::{KeySet, TokenVerifier},
};

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// The PEM files of a node that serves TLS.
#[derive(Clone, Debug)]
pub struct TlsFiles {
    /// The certificate chain, leaf first.
    pub certificate_path: PathBuf,
    pub key_path: PathBuf,
    /// Authorities of the peers' certificates, in addition to the system's.
    pub authority_path: Option<PathBuf>,
}

pub(crate) struct Credentials {
    auth_keys_path: Option<PathBuf>,
    pub(crate) tls_files: Option<TlsFiles>,
    /// `None` if the node runs without authentication.
    pub(crate) token_verifier: ArcSwapOption<TokenVerifier>,
    /// `None` if the node runs without TLS.
    pub(crate) certificate: ArcSwapOption<CertifiedKey>,
}

impl Credentials {
    pub(crate) fn load(
        auth_keys_path: Option<PathBuf>,
        tls_files: Option<TlsFiles>,
    ) -> Result<Arc<Self>, ServerError> {
        let (token_verifier, certificate) = Default::default();
        let credentials = Self { auth_keys_path, tls_files, token_verifier, certificate };
        credentials.reload_keys()?;
        credentials.reload_certificate()?;
        Ok(Arc::new(credentials))
    }

    /// Keeps the previous keys or certificate while a file is missing or invalid.
    pub(crate) async fn reload_periodically(self: Arc<Self>) {
        let mut previous_errors = Vec::new();
        loop {
            tokio::time::sleep(RELOAD_INTERVAL).await;
            let credentials = self.clone();
            let reload = move || [credentials.reload_keys(), credentials.reload_certificate()];
            let results = tokio::task::spawn_blocking(reload)
                .await
                .expect("reloading the credentials panicked");
            let errors: Vec<String> = (results.into_iter().filter_map(Result::err))
                .map(|error| crate::reply::format_error_chain(&error))
                .collect();
            for error in errors.iter().filter(|error| !previous_errors.contains(*error)) {
                tracing::warn!(error, "keeping the previous credentials");
            }
            previous_errors = errors;
        }
    }

    fn reload_keys(&self) -> Result<(), ServerError> {
        let Some(path) = &self.auth_keys_path else { return Ok(()) };
        let keys = KeySet::read_file(path)?;
        if self.token_verifier.load().as_ref().is_none_or(|verifier| *verifier.get_keys() != keys) {
            tracing::info!(key_count = keys.keys.len(), "loaded the token keys");
            self.token_verifier.store(Some(Arc::new(TokenVerifier::new(keys))));
        }
        Ok(())
    }

    fn reload_certificate(&self) -> Result<(), ServerError> {
        let Some(files) = &self.tls_files else { return Ok(()) };
        let chain = read_certificates(&files.certificate_path)?;
        if self.certificate.load().as_ref().is_none_or(|loaded| loaded.cert != chain) {
            // `from_der` rejects a key of another certificate, as during a half-done rotation.
            let certificate = load_file(&files.key_path, |pem| {
                let key = PrivateKeyDer::from_pem_slice(pem).map_err(|_| "no PEM private key")?;
                Ok(CertifiedKey::from_der(chain, key, &default_provider())?)
            })?;
            tracing::info!("loaded the TLS certificate");
            self.certificate.store(Some(Arc::new(certificate)));
        }
        Ok(())
    }
}

pub(crate) fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, ServerError> {
    load_file(path, |pem| {
        let chain = CertificateDer::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>()?;
        if chain.is_empty() { Err("no PEM certificate".into()) } else { Ok(chain) }
    })
}

/// Reads and parses a file; an error names `path`.
pub(crate) fn load_file<T>(
    path: &Path,
    parse: impl FnOnce(&[u8]) -> Result<T, BoxError>,
) -> Result<T, ServerError> {
    (std::fs::read(path).map_err(BoxError::from).and_then(|bytes| parse(&bytes)))
        .map_err(|source| ServerError::File { path: path.to_owned(), source })
}
