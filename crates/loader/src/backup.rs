//! `shardline backup`: one snapshot as Parquet files, and a manifest that is written last.

use anyhow::{Context, Result};
use clap::Args;
use indicatif::{HumanBytes, HumanCount};
use model::{FullName, format::Format};
use serde::{Deserialize, Serialize};

use crate::{
    connection::{Address, Connection},
    interruptible,
    output::{FILE_BYTES, Output, SavedFile},
    row_bar,
    rows::Rows,
    store::Location,
};

pub const MANIFEST: &str = "manifest.json";

pub const FORMAT: Format = Format::new("backup", include_str!("../../../compatibility/backup.versions"));

/// A folder without one is no backup.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub format: u16,
    pub taken_at: String,
    /// Statements, each list in an order that works.
    pub schemas: Vec<String>,
    pub tables: Vec<SavedTable>,
    pub views: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub struct SavedTable {
    pub schema: String,
    pub name: String,
    pub statement: String,
    pub rows: u64,
    pub folder: String,
    pub files: Vec<SavedFile>,
}

#[derive(Args)]
pub struct Backup {
    /// A folder that is new or empty, here or as s3://bucket/key
    destination: String,
    #[arg(long, hide = true, default_value_t = FILE_BYTES)]
    file_bytes: u64,
    #[command(flatten)]
    address: Address,
}

impl Backup {
    #[tokio::main]
    pub async fn run(self) -> Result<()> {
        let root = Location::parse(&self.destination)?;
        root.check_unused().await?;
        let (connection, mut outputs) = (self.address.connect().await?, Vec::new());
        match interruptible(self.save(&connection, &root, &mut outputs)).await {
            Ok(manifest) => {
                println!("Saved {} in {root}\nUsers and their passwords are not in it.", manifest.summary())
            }
            Err(error) => {
                root.join(MANIFEST)?.delete().await.ok();
                for output in outputs {
                    output.remove().await;
                }
                return Err(error.context("no backup was made"));
            }
        }
        Ok(())
    }

    async fn save(&self, connection: &Connection, root: &Location, outputs: &mut Vec<Output>) -> Result<Manifest> {
        connection.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY").await?;
        let sql = "SELECT kind, schema, name, statement FROM shardline.definitions ORDER BY position";
        let (definitions, taken_at) = (connection.rows(sql).await?, connection.value("SELECT now()").await?);
        let all_rows = connection.value("SELECT coalesce(sum(rows), 0) FROM shardline.tables").await?.parse()?;
        let progress = row_bar(String::new(), Some(all_rows));
        let (schemas, tables, views) = Default::default();
        let mut manifest = Manifest { format: FORMAT.version, taken_at, schemas, tables, views };
        for [kind, schema, name, statement] in definitions {
            match kind.as_str() {
                "schema" => manifest.schemas.push(statement),
                "view" => manifest.views.push(statement),
                "table" => {
                    let table = FullName::new(&schema, &name);
                    progress.set_message(format!("saving {table}"));
                    let folder = folder(manifest.tables.len() + 1, &table);
                    outputs.push(Output::new(root.join(&folder)?, None, Some(self.file_bytes)));
                    let output = outputs.last_mut().expect("one was just added");
                    let rows = Rows::of_relation(connection, &table, self.file_bytes).await?;
                    output.write(connection, &rows, &progress).await.with_context(|| format!("cannot save {table}"))?;
                    let rows = rows.expected.with_context(|| format!("the cluster has no count for {table}"))?;
                    let files = std::mem::take(&mut output.saved);
                    manifest.tables.push(SavedTable { schema, name, statement, rows, folder, files });
                }
                _ => anyhow::bail!("the cluster has a {kind}, which this version cannot save"),
            }
        }
        let mut file = root.join(MANIFEST)?.create();
        file.write(serde_json::to_vec_pretty(&manifest)?).await?;
        file.finish().await.map(|_| manifest)
    }
}

/// The number keeps it apart from all others. The rest is for people, and fit for any file system.
fn folder(number: usize, table: &FullName) -> String {
    let plain = |letter: char| if letter.is_ascii_alphanumeric() || letter == '.' { letter } else { '_' };
    format!("{number:04}-{}", table.to_string().chars().map(plain).take(100).collect::<String>())
}

impl Manifest {
    pub fn bytes(&self) -> u64 {
        self.tables.iter().flat_map(|table| &table.files).map(|file| file.bytes).sum()
    }

    pub fn summary(&self) -> String {
        let (rows, bytes) = (HumanCount(self.tables.iter().map(|table| table.rows).sum()), HumanBytes(self.bytes()));
        let (tables, views, time) = (self.tables.len(), self.views.len(), &self.taken_at);
        format!("the snapshot of {time} (tables: {tables}, views: {views}, rows: {rows}, {bytes})")
    }
}
