//! The TLS settings of connections to the store and to its proxy.

use std::sync::Arc;

use rustls::{
    ClientConfig, DigitallySignedStruct, Error, SignatureScheme,
    client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    crypto::{WebPkiSupportedAlgorithms, aws_lc_rs::default_provider},
    pki_types::{
        CertificateDer, ServerName, UnixTime,
        pem::{self, PemObject},
    },
};
use rustls_platform_verifier::Verifier;
use tower::BoxError;

use super::settings::ConfigurationError;

/// Certificate authorities that are trusted besides the system's.
#[derive(Clone, Debug, Default)]
pub(crate) struct ExtraAuthorities(Vec<CertificateDer<'static>>);

impl ExtraAuthorities {
    /// Reads the PEM file that `AWS_CA_BUNDLE` names.
    pub(crate) fn read_bundle(path: &str) -> Result<Self, ConfigurationError> {
        let certificates = CertificateDer::pem_file_iter(path)
            .and_then(Iterator::collect::<Result<Vec<_>, _>>)
            .and_then(
                |list| if list.is_empty() { Err(pem::Error::NoItemsFound) } else { Ok(list) },
            );
        certificates.map(Self).map_err(|error| ConfigurationError::InvalidCaBundle {
            path: path.to_owned(),
            reason: error.to_string(),
        })
    }
}

/// Trusts the system's authorities, `authorities`, and those in the PEM document `proxy_authorities`.
pub(super) fn create_tls_config(
    authorities: &ExtraAuthorities,
    proxy_authorities: Option<String>,
    allows_invalid_certificates: bool,
) -> Result<ClientConfig, BoxError> {
    let provider = Arc::new(default_provider());
    let verifier: Arc<dyn ServerCertVerifier> = if allows_invalid_certificates {
        Arc::new(PermissiveVerifier(provider.signature_verification_algorithms))
    } else {
        let pem = proxy_authorities.unwrap_or_default();
        let mut roots =
            CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<Vec<_>, _>>()?;
        roots.extend_from_slice(&authorities.0);
        Arc::new(Verifier::new_with_extra_roots(roots, provider.clone())?)
    };
    let mut config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(verifier)
        .with_no_client_auth();
    config.alpn_protocols = vec![b"http/1.1".to_vec()];
    Ok(config)
}

/// Accepts every certificate, as `AWS_ALLOW_INVALID_CERTIFICATES` requests.
#[derive(Debug)]
struct PermissiveVerifier(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for PermissiveVerifier {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_schemes()
    }
}
