//! A node's credentials, and the commands that make them: `shardline secret` and `shardline admin`. `shardline gone`
//! takes the secret too.

use std::{
    fs::{self, File},
    io::Write,
    net::SocketAddr,
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use rand::distr::{Alphanumeric, SampleString};
use serde::{Deserialize, Serialize};
use server::{Secret, Tls};

use crate::node::{address, explained};

pub const FIRST_ADMIN: &str = "shardline";

/// Letters and digits, which need no quoting anywhere. These make 262 and 142 bits.
const SECRET_CHARACTERS: usize = 44;
const PASSWORD_CHARACTERS: usize = 24;

#[derive(Args)]
pub struct Security {
    // Keeps strangers out. Off so that a cluster on loopback needs no setup. Give it whenever another machine or
    // account can reach a node. Opening the connections of 100 nodes took 2.6% more bytes than a pass of the benchmark
    // without it, and open ones cost nothing more (journal 220, 221).
    /// The cluster's secret, as `shardline secret` makes it. With it, nodes prove themselves and clients need passwords
    #[arg(long, value_name = "FILE")]
    pub secret_file: Option<PathBuf>,
    #[command(flatten)]
    encryption: Encryption,
    // Spares a cluster on several machines its secret. That gains next to nothing: 2.6% of the bytes of a first pass on
    // 100 nodes (journal 221). Off because it opens all data to the network. Use it only for tests on a closed one.
    /// Listen beyond loopback without a secret. Whoever reaches the node can then read and change everything
    #[arg(long)]
    insecure: bool,
    // Saves the handshakes between nodes, whose cost stands at `encrypt`, and admits clients that have no TLS. Off because
    // whoever watches the network then reads rows and passwords. Use it on a network that is encrypted already, or behind
    // a proxy that ends TLS (journal 1082).
    /// Do not encrypt this traffic beyond loopback, unless --encrypt or --tls-cert asks for it
    #[arg(long, value_name = "WITH,...", value_delimiter = ',')]
    plaintext: Vec<Traffic>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Traffic {
    Nodes,
    Clients,
}

/// The launcher hands these on to its nodes.
#[derive(Args, Clone, Default, Serialize, Deserialize)]
pub struct Encryption {
    // Keeps others from reading or changing what nodes send, as is the default beyond loopback. Off on loopback because
    // of the handshakes: a first pass of the benchmark on 100 nodes took 52% more bytes, later ones 2%, and 800
    // connections take 6 to 11 MB (journal 221, 1082). Turn it on to measure on one machine what several would pay.
    /// Encrypt all traffic with other nodes, even on loopback
    #[arg(long)]
    encrypt: bool,
    // With `tls_key`, lets clients check whom they have reached. Off because only the operator can supply a certificate
    // that they trust. Give it when clients are on other machines (journal 1082).
    /// The certificate that clients are shown, as PEM [default: beyond loopback, a self-signed one]
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// The certificate's private key, as PEM
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
}

impl Security {
    /// Fails if the node, listening at these addresses, would be open to other machines by mistake.
    pub fn secret(&self, listen: SocketAddr, for_clients: &[SocketAddr]) -> Result<Option<Arc<Secret>>> {
        if let Some(file) = &self.secret_file {
            return read_secret(file, self.encryption.encrypt || self.encrypts(Traffic::Nodes, &[listen])).map(Some);
        }
        ensure!(!self.encryption.encrypt, "--encrypt needs --secret-file");
        for address in [&listen].into_iter().chain(for_clients) {
            ensure!(
                self.insecure || is_loopback(address),
                "without a secret, anybody who reaches {address} could read and change everything\n\
                 Make one with `shardline secret FILE`, and give every node --secret-file FILE. Or say --insecure."
            );
        }
        Ok(None)
    }

    pub fn tls(&self, for_clients: &[SocketAddr]) -> Result<Option<Tls>> {
        match self.encryption.certificate()? {
            None if self.encrypts(Traffic::Clients, for_clients) => {
                tracing::info!(
                    "clients on other machines must use TLS. Give --tls-cert for a certificate that they can check"
                );
                Ok(Some(Tls::self_signed()?))
            }
            given => Ok(given),
        }
    }

    /// Without being asked to. A node that has no secret is on loopback, or was told `--insecure`.
    fn encrypts(&self, traffic: Traffic, listening: &[SocketAddr]) -> bool {
        self.secret_file.is_some() && !self.plaintext.contains(&traffic) && !listening.iter().all(is_loopback)
    }
}

fn is_loopback(address: &SocketAddr) -> bool {
    address.ip().to_canonical().is_loopback()
}

impl Encryption {
    pub fn certificate(&self) -> Result<Option<Tls>> {
        let files = self.tls_cert.as_ref().zip(self.tls_key.as_ref());
        Ok(files.map(|(certificates, key)| Tls::load(certificates, key)).transpose()?)
    }

    /// The paths become absolute, since a node may be restarted from anywhere.
    pub fn or(self, other: Self) -> Result<Self> {
        let absolute = |path: Option<PathBuf>| path.map(std::path::absolute).transpose();
        Ok(Self {
            encrypt: self.encrypt || other.encrypt,
            tls_cert: absolute(self.tls_cert)?.or(other.tls_cert),
            tls_key: absolute(self.tls_key)?.or(other.tls_key),
        })
    }

    pub fn arguments(&self) -> impl Iterator<Item = String> {
        let arguments = [
            self.encrypt.then(|| "--encrypt".into()),
            self.tls_cert.as_ref().map(|file| format!("--tls-cert={}", file.display())),
            self.tls_key.as_ref().map(|file| format!("--tls-key={}", file.display())),
        ];
        arguments.into_iter().flatten()
    }
}

#[derive(Args)]
pub struct Admin {
    /// The --listen address of any node
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7433", value_parser = address)]
    pub node: SocketAddr,
    /// The cluster's secret, if it has one
    #[arg(long, value_name = "FILE")]
    pub secret_file: Option<PathBuf>,
    /// Who is to be an admin. The user is created if need be
    #[arg(long, value_name = "NAME", default_value = FIRST_ADMIN)]
    pub user: String,
}

impl Admin {
    /// Prints the password alone, so that it can be sent to a file.
    #[tokio::main(flavor = "current_thread")]
    pub async fn run(self) -> Result<()> {
        ensure!(self.user.len() <= sql::MAX_NAME_BYTES, "a user's name has at most {} bytes", sql::MAX_NAME_BYTES);
        let password = new_password();
        self.appoint(&password).await?;
        eprintln!("{} is an admin, with this new password:", self.user);
        println!("{password}");
        Ok(())
    }

    pub async fn appoint(&self, password: &str) -> Result<()> {
        let secret = self.secret_file.as_ref().map(|file| read_secret(file, true)).transpose()?;
        server::appoint_admin(self.node, secret, &self.user, password).await.map_err(explained)
    }
}

#[derive(Args)]
pub struct Gone {
    /// The --listen address of the node whose disk will never return
    #[arg(value_name = "ADDRESS", value_parser = address)]
    gone: SocketAddr,
    /// The --listen address of a voter that waits for it
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7433", value_parser = address)]
    node: SocketAddr,
    /// The cluster's secret, if it has one
    #[arg(long, value_name = "FILE")]
    secret_file: Option<PathBuf>,
}

impl Gone {
    #[tokio::main(flavor = "current_thread")]
    pub async fn run(self) -> Result<()> {
        let secret = self.secret_file.as_ref().map(|file| read_secret(file, true)).transpose()?;
        server::write_off(self.node, secret, self.gone).await.map_err(explained)?;
        eprintln!("the voters that run now wait no longer for {}. Their logs say if they wait for another", self.gone);
        Ok(())
    }
}

pub fn new_password() -> String {
    Alphanumeric.sample_string(&mut rand::rng(), PASSWORD_CHARACTERS)
}

/// Never replaces one, which would cut the node off from its cluster.
pub fn new_secret(file: &Path) -> Result<()> {
    write_private(file, &Alphanumeric.sample_string(&mut rand::rng(), SECRET_CHARACTERS))
}

/// Makes a new file that only its owner can ever have opened.
pub fn write_private(path: &Path, line: &str) -> Result<()> {
    let file = File::options().write(true).create_new(true).mode(0o600).open(path);
    let mut file = file.with_context(|| format!("cannot create {}", path.display()))?;
    file.write_all(format!("{line}\n").as_bytes())?;
    Ok(file.sync_all()?)
}

pub fn read_secret(file: &Path, encrypt: bool) -> Result<Arc<Secret>> {
    let (name, secret) = (file.display(), fs::read(file));
    let secret = secret.with_context(|| format!("cannot read the secret in {name}"))?;
    ensure!(fs::metadata(file)?.permissions().mode() & 0o007 == 0, "everybody may read {name}: run chmod 600 on it");
    Ok(Arc::new(Secret::new(secret.trim_ascii(), encrypt).map_err(explained)?))
}
