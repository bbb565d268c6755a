//! `shardline restore`.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use model::FullName;

use crate::{
    backup::{FORMAT, MANIFEST, Manifest, SavedTable},
    byte_bar,
    connection::{Address, Connection, Relation},
    default_jobs,
    output::SavedFile,
    send::Sender,
    store::{File, Format, Location},
};

const FILES_CHECKED_AT_ONCE: usize = 4;

#[derive(Args)]
pub struct Restore {
    /// The backup's folder, here or as s3://bucket/key
    source: String,
    /// Only check that every file is there and sound. This needs no cluster
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    address: Address,
}

impl Restore {
    #[tokio::main]
    pub async fn run(self) -> Result<()> {
        let root = Location::parse(&self.source)?;
        let manifest = manifest(&root).await?;
        if self.check {
            checked_files(&root, &manifest).await?;
            println!("Checked {}", manifest.summary());
            return Ok(());
        }
        let connection = self.address.connect().await?;
        write(&connection, &root, &manifest).await.context("nothing was restored")?;
        connection.commit().await?;
        println!("Restored {}", manifest.summary());
        Ok(())
    }
}

async fn manifest(root: &Location) -> Result<Manifest> {
    let file = root.join(MANIFEST)?.file().await?;
    let file =
        file.with_context(|| format!("{root} has no {MANIFEST}, so it is no backup, or one that did not finish"))?;
    let unread = || format!("cannot read {}", file.location);
    let json: serde_json::Value = serde_json::from_slice(&file.range(0..file.bytes).await?).with_context(unread)?;
    ensure!(
        json["format"] == FORMAT.version,
        "{root} is a backup of format {}, and this version reads {}",
        json["format"],
        FORMAT.version
    );
    serde_json::from_value(json).with_context(unread)
}

/// Those of each table.
async fn checked_files(root: &Location, manifest: &Manifest) -> Result<Vec<Vec<(File, Format)>>> {
    let progress = &byte_bar("checking".into(), manifest.bytes());
    let check = async |table: &SavedTable, saved: &SavedFile| {
        let location = root.join(&table.folder)?.join(&saved.name)?;
        let file = location.file().await?.with_context(|| format!("{location} is missing"))?;
        let is_sound = file.bytes == saved.bytes && file.checksum(progress).await? == saved.checksum;
        ensure!(is_sound, "{location} is damaged: it is not what the manifest says was written");
        Ok((file, Format::Parquet))
    };
    let mut all = Vec::new();
    for table in &manifest.tables {
        let files = stream::iter(&table.files).map(|saved| check(table, saved));
        all.push(files.buffered(FILES_CHECKED_AT_ONCE).try_collect().await?);
    }
    Ok(all)
}

/// All is created first, so that a name that is taken shows at once.
async fn write(connection: &Connection, root: &Location, manifest: &Manifest) -> Result<()> {
    connection.run("BEGIN").await?;
    connection.run("SET search_path = public").await?;
    let tables = manifest.tables.iter().map(|table| &table.statement);
    for statement in manifest.schemas.iter().chain(tables).chain(&manifest.views) {
        connection
            .run(statement)
            .await
            .with_context(|| statement.lines().next().unwrap_or_default().trim_end_matches(" (").to_owned())?;
    }
    let files = checked_files(root, manifest).await?;
    let progress = byte_bar(String::new(), manifest.bytes());
    for (saved, files) in manifest.tables.iter().zip(files) {
        let name = FullName::new(&saved.schema, &saved.name);
        progress.set_message(format!("restoring {name}"));
        let quoted = sql::quote_full_name(&name);
        let columns = connection.columns(&format!("SELECT * FROM {quoted}")).await?;
        let (table, (dialect, time_zone)) = (Arc::new(Relation { name, columns }), Default::default());
        let sender = Sender { table, dialect, time_zone, jobs: default_jobs().into(), progress: progress.clone() };
        sender.send(connection, files).await?;
        let rows: u64 = connection.value(&format!("SELECT count(*) FROM {quoted}")).await?.parse()?;
        ensure!(rows == saved.rows, "{quoted} has {rows} rows, but {} were saved", saved.rows);
    }
    Ok(())
}
