use anyhow::{Context, Result};
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

/// Values as PostgreSQL prints them.
pub type Rows = Vec<Vec<Option<String>>>;

pub async fn connect(dsn: &str) -> Result<Client> {
    let (client, connection) =
        tokio_postgres::connect(dsn, NoTls).await.with_context(|| format!("cannot reach {dsn}"))?;
    tokio::spawn(connection);
    Ok(client)
}

pub async fn rows(client: &Client, sql: &str) -> Result<Rows> {
    let values = |message| match message {
        SimpleQueryMessage::Row(row) => Some((0..row.len()).map(|at| row.get(at).map(str::to_owned)).collect()),
        _ => None,
    };
    Ok(client.simple_query(sql).await?.into_iter().filter_map(values).collect())
}
