//! Reaching a cluster, and asking it about its tables.

use std::{
    env, fs,
    net::IpAddr,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use expression::oids;
use model::{FullName, TableColumn};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio_postgres::{
    Client, Config, SimpleQueryMessage,
    config::{Host, SslMode},
    error::{Severity, SqlState},
};
use tokio_postgres_rustls::MakeRustlsConnect;

/// A node that loses its power says nothing, and by default the kernel would first ask after two hours.
const KEEPALIVE_EVERY: Duration = Duration::from_secs(5);
const KEEPALIVES: u32 = 6;

#[derive(Args)]
#[command(next_help_heading = "Connection")]
pub struct Address {
    /// Any node, as postgresql://USER:PASSWORD@HOST:PORT or "host=.. port=..". What it leaves out comes from PGHOST,
    /// PGPORT, PGUSER, PGPASSWORD and PGPASSFILE, or else is shardline@127.0.0.1:5433
    #[arg(long, env = "SHARDLINE_DSN", hide_env_values = true)]
    dsn: Option<String>,
    // Rules out an unencrypted connection and a false server. Its cost was not measured, and no journal entry covers
    // it. Off because a node has no certificate by default. Give it when the nodes' certificate is from your own
    // authority.
    /// Insist on TLS, with a certificate that this authority has signed. By default the system's authorities are trusted
    #[arg(long, value_name = "FILE", env = "PGSSLROOTCERT")]
    ca: Option<PathBuf>,
}

pub struct Connection {
    pub client: Client,
}

/// A table or a view, as the cluster has it.
pub struct Relation {
    pub name: FullName,
    pub columns: Vec<TableColumn>,
}

impl Address {
    pub async fn connect(&self) -> Result<Connection> {
        let mut config = self.config()?;
        config.keepalives_idle(KEEPALIVE_EVERY).keepalives_interval(KEEPALIVE_EVERY).keepalives_retries(KEEPALIVES);
        let mut roots = rustls::RootCertStore::empty();
        if let Some(file) = &self.ca {
            let certificates = CertificateDer::pem_file_iter(file).and_then(Iterator::collect::<Result<Vec<_>, _>>);
            roots.add_parsable_certificates(certificates.with_context(|| format!("cannot read {}", file.display()))?);
        } else if config.get_ssl_mode() != SslMode::Disable {
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        }
        let tls = rustls::ClientConfig::builder_with_provider(transport::crypto_provider().into());
        let tls = tls.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth();
        // An error names the host and not the whole `dsn`, which may hold a password.
        let unreached = || format!("cannot connect to {}, port {}", host(&config), config.get_ports()[0]);
        let connected = config.connect(MakeRustlsConnect::new(tls)).await;
        let (client, connection) = connected.map_err(refusal).with_context(unreached)?;
        tokio::spawn(connection);
        Ok(Connection { client })
    }

    pub fn is_given(&self) -> bool {
        self.dsn.as_ref().is_some_and(|dsn| !dsn.is_empty())
            || ["PGHOST", "PGPORT"].iter().any(|name| env::var_os(name).is_some())
    }

    fn config(&self) -> Result<Config> {
        let dsn = self.dsn.as_deref().unwrap_or_default();
        ensure!(!dsn.contains("sslrootcert="), "name the authority's certificate with --ca, and not in the DSN");
        // The library knows only `require`. Whenever we use TLS, we check the certificate and the host's name.
        let dsn = dsn.replace("sslmode=verify-full", "sslmode=require").replace("sslmode=verify-ca", "sslmode=require");
        let variable = |name, default: &str| env::var(name).unwrap_or_else(|_| default.into());
        let port = variable("PGPORT", "5433");
        let mut config: Config = with_ports(&dsn, &port).parse().context("cannot understand the DSN")?;
        if config.get_hosts().is_empty() {
            config.host(variable("PGHOST", "127.0.0.1"));
        }
        if config.get_ports().is_empty() {
            config.port(port.parse().context("PGPORT is not a port")?);
        }
        if config.get_user().is_none() {
            config.user(variable("PGUSER", "shardline"));
        }
        if config.get_dbname().is_none() {
            config.dbname("shardline");
        }
        if config.get_password().is_none() {
            let file = env::var_os("PGPASSFILE").map(PathBuf::from).or_else(|| Some(env::home_dir()?.join(".pgpass")));
            let password = env::var("PGPASSWORD").ok().or_else(|| stored_password(&file?, &config));
            config.password(password.unwrap_or_default());
        }
        let asked = variable("PGSSLMODE", "");
        let is_local = host(&config) == "localhost" || host(&config).parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
        if !dsn.contains("sslmode=") {
            config.ssl_mode(match asked.as_str() {
                "disable" => SslMode::Disable,
                "require" | "verify-ca" | "verify-full" => SslMode::Require,
                _ if self.ca.is_some() => SslMode::Require,
                // A node's certificate rarely names loopback, where it does not ask for TLS either.
                _ if is_local => SslMode::Disable,
                _ => SslMode::Prefer,
            });
        }
        Ok(config)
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
    match &config.get_hosts()[0] {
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

impl Connection {
    /// One statement, and never several.
    pub async fn run(&self, sql: &str) -> Result<()> {
        self.client.execute(sql, &[]).await.map(drop).map_err(refusal)
    }

    /// NULL is the empty text.
    pub async fn rows<const N: usize>(&self, sql: &str) -> Result<Vec<[String; N]>> {
        let values = |message| match message {
            SimpleQueryMessage::Row(row) => Some(std::array::from_fn(|at| row.get(at).unwrap_or_default().into())),
            _ => None,
        };
        Ok(self.client.simple_query(sql).await.map_err(refusal)?.into_iter().filter_map(values).collect())
    }

    pub async fn value(&self, sql: &str) -> Result<String> {
        let [value] = self.rows(sql).await?.pop().with_context(|| format!("no answer to {sql}"))?;
        Ok(value)
    }

    /// How long a row may be on the smallest node, and on the largest.
    pub async fn value_limits_bytes(&self) -> Result<[usize; 2]> {
        let budgets = self.rows("SELECT min(budget_bytes), max(budget_bytes) FROM shardline.memory").await?.pop();
        Ok(budgets
            .unwrap_or_default()
            .map(|it: String| it.parse().unwrap_or(usize::MAX) / expression::VALUES_PER_BUDGET))
    }

    pub async fn commit(&self) -> Result<()> {
        const UNKNOWN: &str = "all was saved or nothing was, but we did not hear which. Look before you try again";
        let outcome = crate::interruptible(async { Ok(self.client.batch_execute("COMMIT").await) }).await;
        let Err(error) = outcome.context(UNKNOWN)? else { return Ok(()) };
        let is_known = error.as_db_error().is_some_and(|error| {
            error.parsed_severity() == Some(Severity::Error)
                && *error.code() != SqlState::T_R_STATEMENT_COMPLETION_UNKNOWN
        });
        Err(refusal(error).context(match is_known {
            true => "the commit failed, and nothing was changed",
            false => UNKNOWN,
        }))
    }

    /// `name` is as it would be written in SQL.
    pub async fn relation(&self, name: &str) -> Result<Option<Relation>> {
        let sql = format!(
            "SELECT schema, relation, type, not_null FROM shardline.columns_of({}) ORDER BY position",
            literal(name)
        );
        let rows = self.rows(&sql).await?;
        let Some([schema, name, _, _]) = rows.first() else { return Ok(None) };
        let name = FullName::new(schema, name);
        let mut columns = self.columns(&format!("SELECT * FROM {}", sql::quote_full_name(&name))).await?;
        for (column, [.., not_null]) in columns.iter_mut().zip(&rows) {
            column.not_null = not_null == "t";
        }
        Ok(Some(Relation { name, columns }))
    }

    /// Those of a query's answer. It is not run.
    pub async fn columns(&self, query: &str) -> Result<Vec<TableColumn>> {
        let statement = self.client.prepare(query).await.map_err(refusal)?;
        let column = |column: &tokio_postgres::Column| {
            let ty = oids::type_of(column.type_().oid(), column.type_modifier());
            let ty = ty.with_context(|| format!("the type {} is not supported", column.type_()))?;
            Ok(TableColumn { name: column.name().into(), ty, not_null: false })
        };
        statement.columns().iter().map(column).collect()
    }
}

pub fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// What the cluster said, with its SQLSTATE.
pub fn refusal(error: tokio_postgres::Error) -> anyhow::Error {
    let Some(said) = error.as_db_error() else { return error.into() };
    let more: String = [said.detail(), said.hint()].into_iter().flatten().map(|line| format!("\n{line}")).collect();
    anyhow!("{} ({}){more}", said.message(), said.code().code())
}
