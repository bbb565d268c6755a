//! The certificate that a node shows to clients, at each of its listeners.

use std::{fmt::Display, path::Path, sync::Arc};

use model::{Error, Result, SqlState};
use ring::digest::{SHA256, SHA384, SHA512, digest};
use tokio_rustls::rustls::{
    self, ServerConfig,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    server::NoServerSessionStorage,
};
use x509_certificate::{SignatureAlgorithm, X509Certificate};

#[derive(Clone)]
pub struct Tls {
    config: ServerConfig,
    /// The certificate's hash, which binds a SCRAM login to it (RFC 5929). Some kinds of certificate have none.
    pub(crate) end_point: Option<Vec<u8>>,
    pub(crate) is_self_signed: bool,
}

impl Tls {
    /// Both files are PEM. The first holds the node's certificate, and then any that vouch for it.
    pub fn load(certificates: &Path, key: &Path) -> Result<Self> {
        let chain = CertificateDer::pem_file_iter(certificates).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        let chain = chain.map_err(|error| unusable(certificates, error))?;
        if chain.is_empty() {
            return Err(unusable(certificates, "it holds no certificate"));
        }
        let private_key = PrivateKeyDer::from_pem_file(key).map_err(|error| unusable(key, error))?;
        Self::new(chain, private_key).map_err(|error| unusable(key, error))
    }

    /// For a node that is given no certificate. Its key never leaves the process.
    pub fn self_signed() -> Result<Self> {
        let made = rcgen::generate_simple_self_signed([transport::SELF_SIGNED_NAME.into()]).map_err(Error::internal)?;
        let tls = Self::new(vec![made.cert.into()], made.signing_key.into()).map_err(Error::internal)?;
        Ok(Self { is_self_signed: true, ..tls })
    }

    fn new(chain: Vec<CertificateDer<'static>>, key: PrivateKeyDer<'static>) -> Result<Self, rustls::Error> {
        let end_point = end_point(&chain[0]);
        let builder = ServerConfig::builder_with_provider(transport::crypto_provider().into());
        let mut config =
            builder.with_safe_default_protocol_versions()?.with_no_client_auth().with_single_cert(chain, key)?;
        // Connections are long, so resuming them is not worth the memory.
        (config.session_storage, config.send_tls13_tickets) = (Arc::new(NoServerSessionStorage {}), 0);
        Ok(Self { config, end_point, is_self_signed: false })
    }

    /// For a listener that speaks these protocols, by their ALPN names.
    pub fn config(&self, protocols: &[&str]) -> Arc<ServerConfig> {
        let mut config = self.config.clone();
        config.alpn_protocols = protocols.iter().map(|&name| name.into()).collect();
        Arc::new(config)
    }
}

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

fn unusable(file: &Path, why: impl Display) -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, format!("cannot use {} for TLS: {why}", file.display()))
}
