//! Reaching the cluster that psql would reach with the same DSN and variables, and no less safely.

use std::{
    env, fs,
    net::IpAddr,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio_postgres::{
    Config,
    config::{ChannelBinding, Host, SslMode},
};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::connection::{Connection, refusal};

/// A node that loses its power says nothing, and by default the kernel would first ask after two hours.
const KEEPALIVE_EVERY: Duration = Duration::from_secs(5);
const KEEPALIVES: u32 = 6;

const DEFAULT_PORT: u16 = 5433;

const UNPROVEN: &str = ", which did not prove over TLS that it knows the password (to trust it anyway: sslmode=prefer)";

/// libpq's variables, and the keys of a DSN that they stand in for.
const HEEDED: [(&str, &str); 14] = [
    ("PGHOST", "host"),
    ("PGHOSTADDR", "hostaddr"),
    ("PGPORT", "port"),
    ("PGDATABASE", "dbname"),
    ("PGUSER", "user"),
    ("PGPASSWORD", "password"),
    ("PGOPTIONS", "options"),
    ("PGAPPNAME", "application_name"),
    ("PGCONNECT_TIMEOUT", "connect_timeout"),
    ("PGSSLMODE", "sslmode"),
    ("PGSSLNEGOTIATION", "sslnegotiation"),
    ("PGCHANNELBINDING", "channel_binding"),
    ("PGTARGETSESSIONATTRS", "target_session_attrs"),
    ("PGLOADBALANCEHOSTS", "load_balance_hosts"),
];

/// Those that send libpq elsewhere, or make it check more than we can, each with the values that do neither.
const REFUSED: [(&str, &[&str]); 8] = [
    ("PGSERVICE", &[]),
    ("PGREQUIREAUTH", &[]),
    ("PGREQUIREPEER", &[]),
    ("PGSSLCRL", &[]),
    ("PGSSLCRLDIR", &[]),
    ("PGSSLCERTMODE", &["disable", "allow"]),
    ("PGSSLMINPROTOCOLVERSION", &["TLSv1", "TLSv1.1", "TLSv1.2"]),
    ("PGGSSENCMODE", &["disable", "prefer"]),
];

#[derive(Args)]
#[command(next_help_heading = "Connection")]
pub struct Address {
    /// Any node, as postgresql://USER:PASSWORD@HOST:PORT or "host=.. port=..". What it leaves out comes from PGHOST,
    /// PGPORT and libpq's other variables, or else is shardline@127.0.0.1:5433
    #[arg(long, env = "SHARDLINE_DSN", hide_env_values = true)]
    dsn: Option<String>,
    // Rules out an unencrypted connection and a false server. Its cost was not measured (journal 1063). Off because it
    // needs a file. Give it when the nodes' certificate is from your own authority.
    /// Insist on TLS, with a certificate that this authority has signed [default: PGSSLROOTCERT, or else the system's
    /// authorities are trusted]
    #[arg(long, value_name = "FILE")]
    ca: Option<PathBuf>,
}

impl Address {
    pub async fn connect(&self) -> Result<Connection> {
        let (mut config, needs_proof) = self.config()?;
        config.keepalives_idle(KEEPALIVE_EVERY).keepalives_interval(KEEPALIVE_EVERY).keepalives_retries(KEEPALIVES);
        let mut roots = rustls::RootCertStore::empty();
        if let Some(file) = self.authority().filter(|file| file != Path::new("system")) {
            let certificates = CertificateDer::pem_file_iter(&file).and_then(Iterator::collect::<Result<Vec<_>, _>>);
            roots.add_parsable_certificates(certificates.with_context(|| format!("cannot read {}", file.display()))?);
        } else if config.get_ssl_mode() != SslMode::Disable {
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        }
        let tls = |insists| transport::client_tls(roots.clone(), insists).map(MakeRustlsConnect::new);
        // An error names the host and not the whole `dsn`, which may hold a password.
        let mut unreached = format!("cannot connect to {}, port {}", host(&config), config.get_ports()[0]);
        let connected = if needs_proof {
            // Bound to the channel, SCRAM shows that whoever holds the certificate knows the password too. Behind a proxy
            // that ends TLS, only an authority can vouch for the certificate.
            config.ssl_mode(SslMode::Require);
            match config.clone().channel_binding(ChannelBinding::Require).connect(tls(false)?).await {
                Err(error) if is_unproven(&error) => {
                    unreached += UNPROVEN;
                    config.connect(tls(true)?).await
                }
                connected => connected,
            }
        } else {
            config.connect(tls(config.get_ssl_mode() == SslMode::Require)?).await
        };
        let (client, connection) = connected.map_err(refusal).context(unreached)?;
        tokio::spawn(connection);
        let has_blocks = client.prepare("COPY shardline.users TO STDOUT (FORMAT columns)").await.is_ok();
        Ok(Connection { client, has_blocks })
    }

    pub fn is_given(&self) -> bool {
        self.dsn.as_ref().is_some_and(|dsn| !dsn.is_empty())
            || ["PGHOST", "PGHOSTADDR", "PGPORT", "PGSERVICE"].into_iter().any(|name| variable(name).is_some())
    }

    fn authority(&self) -> Option<PathBuf> {
        self.ca.clone().or_else(|| variable("PGSSLROOTCERT").map(PathBuf::from))
    }

    /// With whether the node must prove itself: it is on another machine, there is a password, and nobody has chosen a mode.
    fn config(&self) -> Result<(Config, bool)> {
        let (dsn, variables) = (self.dsn.as_deref().unwrap_or_default(), variables()?);
        ensure!(!dsn.contains("sslrootcert="), "name the authority's certificate with --ca, and not in the DSN");
        let port = variables.get_ports().first().unwrap_or(&DEFAULT_PORT).to_string();
        let mut config = parse(&with_ports(dsn, &port)).context("cannot understand the DSN")?;
        // The library does not tell `prefer` from no mode.
        let stated_mode = dsn.contains("sslmode").then(|| config.get_ssl_mode());
        let stated_mode = stated_mode.or(variable("PGSSLMODE").map(|_| variables.get_ssl_mode()));
        fill_in(&mut config, &variables);
        if config.get_hosts().is_empty() {
            for address in config.get_hostaddrs().to_vec() {
                config.host(address.to_string());
            }
        }
        fill_in(&mut config, Config::new().host("127.0.0.1").port(DEFAULT_PORT).user("shardline").dbname("shardline"));
        if config.get_password().is_none() {
            let file = env::var_os("PGPASSFILE").map(PathBuf::from).or_else(|| Some(env::home_dir()?.join(".pgpass")));
            config.password(file.and_then(|file| stored_password(&file, &config)).unwrap_or_default());
        }
        let insists = self.authority().is_some() || variable("PGREQUIRESSL").is_some_and(|it| it.starts_with('1'));
        config.ssl_mode(match stated_mode.unwrap_or(config.get_ssl_mode()) {
            SslMode::Disable if self.ca.is_some() => bail!("--ca insists on TLS, but sslmode or PGSSLMODE disables it"),
            SslMode::Prefer if insists => SslMode::Require,
            // A node's certificate rarely names loopback, where it does not ask for TLS either.
            SslMode::Prefer if stated_mode.is_none() && is_local(&config) => SslMode::Disable,
            mode => mode,
        });
        let has_password = config.get_password().is_some_and(|it| !it.is_empty());
        let needs_proof = has_password && stated_mode.is_none() && config.get_ssl_mode() == SslMode::Prefer;
        Ok((config, needs_proof))
    }
}

/// Whether it is we who ended the login, and neither the node nor the network.
fn is_unproven(error: &tokio_postgres::Error) -> bool {
    error.as_db_error().is_none() && std::error::Error::source(error).is_some_and(|it| !it.is::<std::io::Error>())
}

fn variable(name: &str) -> Option<String> {
    env::var_os(name).filter(|value| !value.is_empty()).map(|value| value.to_string_lossy().into())
}

/// What libpq's variables say.
fn variables() -> Result<Config> {
    for (name, harmless) in REFUSED {
        ensure!(
            variable(name).is_none_or(|value| harmless.contains(&&*value)),
            "{name} is not supported, and would change where or how safely psql connects. Unset it, and use --dsn and --ca"
        );
    }
    let mut dsn = String::new();
    for (name, key) in HEEDED {
        let Some(value) = variable(name) else { continue };
        let escaped =
            |letter: char| (!letter.is_alphanumeric() && letter != '-').then_some('\\').into_iter().chain([letter]);
        let setting = format!("{key}={} ", value.chars().flat_map(escaped).collect::<String>());
        parse(&setting).with_context(|| format!("cannot understand {name}"))?;
        dsn += &setting;
    }
    parse(&dsn)
}

/// The library knows only three modes. Whenever we use TLS, we check the certificate and the host's name.
fn parse(dsn: &str) -> Result<Config> {
    let dsn = dsn.replace("sslmode=verify-full", "sslmode=require").replace("sslmode=verify-ca", "sslmode=require");
    Ok(dsn.replace("sslmode=allow", "sslmode=prefer").parse()?)
}

/// Takes from `defaults` each setting that `config` has left as it was at first.
fn fill_in(config: &mut Config, defaults: &Config) {
    let blank = Config::new();
    macro_rules! fill_in {
        ($get:ident, $set:ident, $values:expr) => {
            if config.$get() == blank.$get() {
                for value in $values(defaults.$get()) {
                    config.$set(value);
                }
            }
        };
    }
    fill_in!(get_hosts, host, |hosts: &[Host]| hosts.iter().map(host_name).collect::<Vec<_>>());
    fill_in!(get_hostaddrs, hostaddr, Vec::from);
    fill_in!(get_ports, port, Vec::from);
    fill_in!(get_dbname, dbname, Vec::from_iter);
    fill_in!(get_user, user, Vec::from_iter);
    fill_in!(get_password, password, Vec::from_iter);
    fill_in!(get_options, options, Vec::from_iter);
    fill_in!(get_application_name, application_name, Vec::from_iter);
    fill_in!(get_connect_timeout, connect_timeout, |time: Option<&Duration>| Vec::from_iter(time.copied()));
    fill_in!(get_ssl_negotiation, ssl_negotiation, std::iter::once);
    fill_in!(get_channel_binding, channel_binding, std::iter::once);
    fill_in!(get_target_session_attrs, target_session_attrs, std::iter::once);
    fill_in!(get_load_balance_hosts, load_balance_hosts, std::iter::once);
}

/// Whether all that it may connect to is on loopback. Where addresses are given, the names are not looked up.
fn is_local(config: &Config) -> bool {
    let is_loopback = |name: String| name == "localhost" || name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
    match config.get_hostaddrs() {
        [] => config.get_hosts().iter().map(host_name).all(is_loopback),
        addresses => addresses.iter().all(IpAddr::is_loopback),
    }
}

/// Gives `port` to each host of a URL that has none. The library would give it PostgreSQL's.
fn with_ports(dsn: &str, port: &str) -> String {
    let Some(rest) = dsn.strip_prefix("postgresql://").or(dsn.strip_prefix("postgres://")) else { return dsn.into() };
    let rest = rest.split_once('@').map_or(rest, |(_login, rest)| rest);
    let (hosts, after) = rest.split_at(rest.find(['/', '?']).unwrap_or(rest.len()));
    let lacks_port = |host: &str| host.ends_with(']') || !host.is_empty() && !host.contains(':');
    let with_port = |host| if lacks_port(host) { format!("{host}:{port}") } else { host.to_owned() };
    let hosts: Vec<_> = hosts.split(',').map(with_port).collect();
    format!("{}{}{after}", &dsn[..dsn.len() - rest.len()], hosts.join(","))
}

fn host(config: &Config) -> String {
    host_name(&config.get_hosts()[0])
}

fn host_name(host: &Host) -> String {
    match host {
        Host::Tcp(name) => name.clone(),
        Host::Unix(path) => path.display().to_string(),
    }
}

/// From a file of libpq's, whose lines are `host:port:database:user:password`.
fn stored_password(file: &Path, config: &Config) -> Option<String> {
    let wanted = [&host(config), &config.get_ports()[0].to_string(), config.get_dbname()?, config.get_user()?];
    fs::read_to_string(file).ok()?.lines().find_map(|line| {
        let (mut fields, mut letters) = (vec![String::new()], line.chars());
        while let Some(letter) = letters.next() {
            match letter {
                ':' => fields.push(String::new()),
                '\\' => fields.last_mut()?.extend(letters.next()),
                _ => fields.last_mut()?.push(letter),
            }
        }
        let applies = fields.iter().zip(wanted).all(|(field, wanted)| field == "*" || field == wanted);
        fields.into_iter().nth(wanted.len()).filter(|_| applies)
    })
}
