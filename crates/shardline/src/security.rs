//! A node's credentials.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use serde::{Deserialize, Serialize};
use server::Tls;

#[derive(Args, Clone, Default, Serialize, Deserialize)]
pub struct Security {
    /// The certificate that clients are shown, as PEM. Clients on other machines must then use TLS
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// The certificate's private key, as PEM
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
}

impl Security {
    pub fn tls(&self) -> Result<Option<Tls>> {
        let files = self.tls_cert.as_ref().zip(self.tls_key.as_ref());
        Ok(files.map(|(certificates, key)| Tls::load(certificates, key)).transpose()?)
    }
}
