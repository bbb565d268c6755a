//! TLS to the source, which checks as much as libpq does under the same `sslmode`.

use std::sync::Arc;

use model::{Error, Result, SqlState};
use ring::digest::{SHA256, SHA384, SHA512, digest};
use rustls::{
    ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme,
    client::{
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        verify_server_cert_signed_by_trust_anchor, verify_server_name,
    },
    crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature},
    pki_types::{CertificateDer, ServerName, UnixTime, pem::PemObject},
    server::ParsedCertificate,
};
use tokio::net::TcpStream;
use tokio_rustls::{TlsConnector, client::TlsStream};
use x509_certificate::{SignatureAlgorithm, X509Certificate};

use super::{
    address::{Address, SslMode},
    connection::lost,
};

/// Several times the list of a whole operating system.
const MAX_AUTHORITIES_BYTES: u64 = 1 << 20;

/// Also gives the hash of the certificate to which SCRAM can be bound.
pub async fn handshake(address: &Address, socket: TcpStream) -> Result<(TlsStream<TcpStream>, Option<Vec<u8>>)> {
    let (mode, provider) = (address.ssl_mode()?, transport::crypto_provider());
    let file = address.get("sslrootcert").filter(|&file| file != "system").map(String::from);
    let roots = match file.is_some() || mode >= SslMode::VerifyCa {
        true => Some(memory::spawn_blocking(memory::TheNode, || authorities(file)).await.map_err(Error::internal)??),
        false => None,
    };
    let algorithms = provider.signature_verification_algorithms;
    let verifier = Arc::new(Verifier { roots, checks_name: mode == SslMode::VerifyFull, algorithms });
    let config = ClientConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions();
    let config = config.map_err(Error::internal)?.dangerous().with_custom_certificate_verifier(verifier);
    let name = ServerName::try_from(address.host().to_owned()).map_err(lost)?;
    let connector = TlsConnector::from(Arc::new(config.with_no_client_auth()));
    let stream = connector.connect(name, socket).await.map_err(lost)?;
    let end_point = stream.get_ref().1.peer_certificates().and_then(|chain| end_point(chain.first()?));
    Ok((stream, end_point))
}

/// Those in a file, or else the system's.
fn authorities(file: Option<String>) -> Result<RootCertStore> {
    let certificates = match file {
        None => rustls_native_certs::load_native_certs().certs,
        Some(file) => {
            let is_fit = std::fs::metadata(&file).is_ok_and(|it| it.is_file() && it.len() <= MAX_AUTHORITIES_BYTES);
            // The library's error may quote a line of the file.
            let read = || CertificateDer::pem_file_iter(&file).and_then(Iterator::collect).ok();
            is_fit.then(read).flatten().ok_or_else(|| {
                Error::new(SqlState::UNDEFINED_FILE, format!("cannot read certificates from {file}"))
                    .with_hint("Every node needs this file.")
            })?
        }
    };
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates);
    Ok(roots)
}

/// RFC 5929's `tls-server-end-point`.
fn end_point(certificate: &[u8]) -> Option<Vec<u8>> {
    use SignatureAlgorithm::*;
    let algorithm = match X509Certificate::from_der(certificate).ok()?.signature_algorithm()? {
        RsaSha1 | RsaSha256 | EcdsaSha256 => &SHA256,
        RsaSha384 | EcdsaSha384 => &SHA384,
        RsaSha512 => &SHA512,
        _ => return None,
    };
    Some(digest(algorithm, certificate).as_ref().into())
}

#[derive(Debug)]
struct Verifier {
    /// Without them, any certificate passes.
    roots: Option<RootCertStore>,
    checks_name: bool,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer,
        intermediates: &[CertificateDer],
        host: &ServerName,
        _: &[u8],
        now: UnixTime,
    ) -> std::result::Result<ServerCertVerified, rustls::Error> {
        let Some(roots) = &self.roots else { return Ok(ServerCertVerified::assertion()) };
        let shown = ParsedCertificate::try_from(shown)?;
        verify_server_cert_signed_by_trust_anchor(&shown, roots, intermediates, now, self.algorithms.all)?;
        if self.checks_name {
            verify_server_name(&shown, host)?;
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> std::result::Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, shown, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> std::result::Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, shown, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
