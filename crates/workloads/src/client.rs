use anyhow::{Context, Result};
use tokio_postgres::{Client, NoTls, SimpleQueryMessage, error::SqlState};
use tokio_postgres_rustls::MakeRustlsConnect;

/// Values as PostgreSQL prints them.
pub type Rows = Vec<Vec<Option<String>>>;

pub async fn connect(dsn: &str) -> Result<Client> {
    // An error names the host and not the whole `dsn`, which holds a password.
    let config: tokio_postgres::Config = dsn.parse()?;
    let unreached = || format!("cannot reach {:?}, port {:?}", config.get_hosts(), config.get_ports());
    let connected = match config.connect(NoTls).await {
        // A node on another machine refuses a client without TLS before it asks for a password.
        Err(error) if error.code() == Some(&SqlState::INVALID_AUTHORIZATION_SPECIFICATION) => {
            let tls = transport::client_tls(rustls::RootCertStore::empty(), false)?;
            config.connect(MakeRustlsConnect::new(tls)).await.map(started)
        }
        plain => plain.map(started),
    };
    connected.with_context(unreached)
}

fn started((client, connection): (Client, impl Future<Output: Send> + Send + 'static)) -> Client {
    tokio::spawn(connection);
    client
}

pub async fn rows(client: &Client, sql: &str) -> Result<Rows> {
    Ok(rows_of(&client.simple_query(sql).await?))
}

/// The answer to a query that has one whole number as its answer.
pub async fn number(client: &Client, sql: &str) -> Result<u64> {
    let value = rows(client, sql).await?.into_iter().flatten().flatten().next();
    Ok(value.with_context(|| format!("no answer to {sql}"))?.parse()?)
}

pub fn rows_of(messages: &[SimpleQueryMessage]) -> Rows {
    let values = |message: &SimpleQueryMessage| match message {
        SimpleQueryMessage::Row(row) => Some((0..row.len()).map(|at| row.get(at).map(str::to_owned)).collect()),
        _ => None,
    };
    messages.iter().filter_map(values).collect()
}
