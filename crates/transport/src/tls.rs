//! TLS 1.3 between nodes. They all derive one key pair from the secret, so there are no certificates to look after.

use std::{
    io::{self, ErrorKind, Read, Write},
    sync::Arc,
};

use rustls::{
    CertificateError, ClientConfig, Connection, ConnectionCommon, DigitallySignedStruct, Error, ServerConfig,
    SignatureScheme,
    client::{
        Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime},
    server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage},
    sign::CertifiedKey,
    version::TLS13,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// What stands in front of the 32 bytes of an Ed25519 key in PKCS #8 (RFC 8410).
const ED25519_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// The largest record. So much of one may be left over from the read before.
pub const RECORD_BYTES: usize = 18 << 10;

/// The cryptography behind all of a node's TLS.
#[expect(deprecated, reason = "it lacks post-quantum key exchange, but the alternative needs a large C library")]
pub fn crypto_provider() -> CryptoProvider {
    rustls::crypto::ring::default_provider()
}

/// An open session of TLS. It does no I/O, and holds no bytes but the start of a record.
pub struct Seal(Box<Connection>);

impl Seal {
    pub fn new(tls: impl Into<Connection>) -> Self {
        let mut tls = tls.into();
        tls.set_buffer_limit(None);
        Self(Box::new(tls))
    }

    /// The same at both ends of one session, and in no other (RFC 9266).
    pub fn identity<Side>(tls: &ConnectionCommon<Side>) -> io::Result<[u8; 32]> {
        tls.export_keying_material([0; 32], b"EXPORTER-Channel-Binding", None).map_err(io::Error::other)
    }

    pub fn encrypt(&mut self, bytes: &mut Vec<u8>) -> io::Result<()> {
        self.0.writer().write_all(bytes)?;
        bytes.clear();
        while self.0.wants_write() {
            self.0.write_tls(bytes)?;
        }
        Ok(())
    }

    /// Gives the length of the plain text, for which there must be room: as much as `input`, and `RECORD_BYTES`.
    pub fn decrypt(&mut self, mut input: &[u8], plain: &mut [u8]) -> io::Result<usize> {
        let mut filled = 0;
        loop {
            let ready = self.0.process_new_packets().map_err(io::Error::other)?.plaintext_bytes_to_read();
            self.0.reader().read_exact(plain.get_mut(filled..filled + ready).ok_or(ErrorKind::InvalidData)?)?;
            filled += ready;
            if input.is_empty() {
                // The library shrinks its buffer only when it tries to read, and the peer may now be idle for hours.
                let _ = self.0.read_tls(&mut NothingYet);
                return Ok(filled);
            }
            if self.0.read_tls(&mut input)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
        }
    }
}

struct NothingYet;

impl Read for NothingYet {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        Err(ErrorKind::WouldBlock.into())
    }
}

pub struct Endpoints {
    pub connector: TlsConnector,
    pub acceptor: TlsAcceptor,
}

impl Endpoints {
    pub fn new(seed: &[u8]) -> Result<Self, Error> {
        let provider = Arc::new(crypto_provider());
        let private = PrivatePkcs8KeyDer::from([ED25519_PREFIX, seed].concat());
        let private = provider.key_provider.load_private_key(private.into())?;
        let public = private.public_key().ok_or(Error::General("the key has no public half".into()))?.into_owned();
        let shown = CertifiedKey::new(vec![public.to_vec().into()], private);

        let server = ServerConfig::builder_with_provider(provider.clone()).with_protocol_versions(&[&TLS13])?;
        let shown = Arc::new(AlwaysResolvesServerRawPublicKeys::new(shown.into()));
        let mut server = server.with_no_client_auth().with_cert_resolver(shown);
        (server.session_storage, server.send_tls13_tickets) = (Arc::new(NoServerSessionStorage {}), 0);

        let only_ours = Arc::new(OnlyOurKey { public, algorithms: provider.signature_verification_algorithms });
        let client = ClientConfig::builder_with_provider(provider).with_protocol_versions(&[&TLS13])?;
        let mut client = client.dangerous().with_custom_certificate_verifier(only_ours).with_no_client_auth();
        client.resumption = Resumption::disabled();
        Ok(Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
    }
}

/// Trusts one bare public key (RFC 7250).
#[derive(Debug)]
struct OnlyOurKey {
    public: SubjectPublicKeyInfoDer<'static>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for OnlyOurKey {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let is_ours = shown.as_ref() == self.public.as_ref();
        is_ours.then(ServerCertVerified::assertion).ok_or(CertificateError::UnknownIssuer.into())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(CertificateError::BadSignature.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        _: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature_with_raw_key(message, &self.public, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}
