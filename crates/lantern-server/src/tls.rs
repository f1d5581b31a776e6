//! TLS configuration for accepted connections and for connections to peers.

use std::sync::Arc;

use rustls::{
    ClientConfig, DigitallySignedStruct, Error, ServerConfig, SignatureScheme,
    client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    crypto::aws_lc_rs::default_provider,
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
};
use rustls_platform_verifier::Verifier;
use tokio_rustls::TlsAcceptor;

use crate::{
    ServerError,
    credentials::{Credentials, read_certificates},
};

impl std::fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Credentials").finish_non_exhaustive()
    }
}

impl ResolvesServerCert for Credentials {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        self.certificate.load_full()
    }
}

/// Returns `None` if the node runs without TLS.
pub(crate) fn create_acceptor(credentials: &Arc<Credentials>) -> Option<TlsAcceptor> {
    credentials.tls_files.as_ref()?;
    let mut config = ServerConfig::builder_with_provider(Arc::new(default_provider()))
        .with_safe_default_protocol_versions()
        .expect("the default provider supports the default versions")
        .with_no_client_auth()
        .with_cert_resolver(credentials.clone());
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Some(Arc::new(config).into())
}

/// Returns `None` if the node runs without TLS.
pub(crate) fn create_peer_config(
    credentials: &Arc<Credentials>,
) -> Result<Option<ClientConfig>, ServerError> {
    let Some(files) = &credentials.tls_files else { return Ok(None) };
    let mut authorities = read_certificates(&files.certificate_path)?;
    authorities.extend(files.authority_path.as_deref().map_or(Ok(Vec::new()), read_certificates)?);
    let provider = Arc::new(default_provider());
    let convert_error = |error| ServerError::Configuration(format!("cannot set up TLS: {error}"));
    let verifier = PeerVerifier {
        credentials: credentials.clone(),
        chain_verifier: Verifier::new_with_extra_roots(authorities, provider.clone())
            .map_err(convert_error)?,
    };
    let mut config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .map_err(convert_error)?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_no_client_auth();
    config.alpn_protocols = vec![b"h2".to_vec()];
    Ok(Some(config))
}

/// Accepts a valid chain for the peer's name, or this node's own certificate: the handshake proves
/// that such a peer has this node's private key. So one self-signed certificate secures a cluster.
#[derive(Debug)]
struct PeerVerifier {
    credentials: Arc<Credentials>,
    chain_verifier: Verifier,
}

impl ServerCertVerifier for PeerVerifier {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if self.credentials.certificate.load().as_ref().is_some_and(|own| own.cert[0] == *leaf) {
            return Ok(ServerCertVerified::assertion());
        }
        self.chain_verifier.verify_server_cert(leaf, intermediates, name, ocsp_response, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.chain_verifier.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.chain_verifier.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.chain_verifier.supported_verify_schemes()
    }
}
