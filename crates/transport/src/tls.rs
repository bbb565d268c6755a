use rustls::crypto::CryptoProvider;

/// The cryptography behind all of a node's TLS.
#[expect(deprecated, reason = "it lacks post-quantum key exchange, but the alternative needs a large C library")]
pub fn crypto_provider() -> CryptoProvider {
    rustls::crypto::ring::default_provider()
}
