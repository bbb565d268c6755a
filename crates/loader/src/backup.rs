//! `shardline backup`: one snapshot as Parquet files, and a manifest that is written last.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use files::{FILE_BYTES, Format, Location, WriteOptions, new_file};
use indicatif::HumanBytes;
use model::{FullName, Table, TableColumn};

use crate::{
    address::Address,
    connection::{Connection, literal},
    definitions::{self, Without},
    increments::Increments,
    interruptible,
    manifest::{FORMAT, Manifest, SavedTable},
    on_nodes,
    output::Output,
    rights::{SavedGrants, SavedRights},
    row_bar,
    rows::{Objects, Rows},
    saved_rows::SavedRows,
};

/// Each node writes a file of its own, which a smaller table is not worth.
const LEAST_ROWS_FOR_NODES: u64 = 1 << 18;

const NO_BASE: &str = "the backup in this folder cannot be added to. Begin a new one in another";

#[derive(Args)]
pub struct Backup {
    /// A folder that is new or empty, here or as s3://bucket/key
    destination: String,
    /// If the folder has a backup, add a snapshot to that, and write only the rows that it lacks
    #[arg(long)]
    incremental: bool,
    // Turn it on for fewer and larger files. Off because one node then bounds the backup (journal 1424).
    /// Write the files here, even if the nodes could do so themselves
    #[arg(long)]
    through_client: bool,
    #[command(flatten)]
    without: Without,
    /// The size at which this command ends a file in a folder, and begins the next
    #[arg(long, value_name = "BYTES", default_value_t = FILE_BYTES)]
    file_bytes: u64,
    #[command(flatten)]
    address: Address,
}

/// A snapshot that is added to a backup.
struct Increment<'a> {
    /// Below the backup's root.
    folder: String,
    last: &'a Manifest,
}

impl<'a> Increment<'a> {
    /// Those of the last snapshot that have the same name and the same columns in this one.
    fn tables_continued_by(&self, manifest: &Manifest) -> Result<BTreeMap<FullName, &'a SavedTable>> {
        let columns_in = |manifest| {
            let columns = |table: &Table| {
                let of_enum = |column: &TableColumn| column.enum_origin().map(|_| column.ty.is_array());
                Vec::from_iter(table.visible().map(|(_, it)| (it.name.clone(), of_enum(it).ok_or(it.ty))))
            };
            let tables = definitions::check(manifest)?;
            anyhow::Ok(BTreeMap::from_iter(tables.iter().map(|table| (table.full_name(), columns(table)))))
        };
        let (then, now) = (columns_in(self.last).context(NO_BASE)?, columns_in(manifest)?);
        let tables = self.last.tables.iter().map(|table| (table.full_name(), table));
        Ok(tables.filter(|(name, _)| then.get(name) == now.get(name)).collect())
    }
}

impl Backup {
    #[tokio::main]
    pub async fn run(self) -> Result<()> {
        let root = Location::parse(&self.destination)?;
        let increments = if self.incremental { Some(Increments::list(&root).await?) } else { None };
        let last = if let Some(increments) = &increments { increments.last_finished().await? } else { None };
        if last.is_none() {
            root.check_unused().await?;
        }
        let (connection, mut outputs, mut made) = (self.address.connect().await?, Vec::new(), Vec::new());
        let mut own_folder = None;
        let saved = async {
            warn_of_subscriptions(&connection).await;
            let increment = match increments.as_ref().zip(last.as_ref()) {
                Some((increments, last)) => Some(Increment { folder: increments.begin(&mut made).await?, last }),
                None => None,
            };
            own_folder = increment.as_ref().map(|it| root.join(&it.folder)).transpose()?;
            let save = self.save(&connection, &root, increment.as_ref(), (&mut outputs, &mut made));
            let mut manifest = interruptible(save).await?;
            manifest.write(own_folder.as_ref().unwrap_or(&root), &mut made).await.map(|()| manifest)
        };
        match saved.await {
            Ok(manifest) => {
                let users = match &manifest.rights {
                    None => "Users and their passwords are not in it.",
                    Some(rights) if rights.has_passwords() => {
                        "Its manifest has hashes of the users' passwords, so keep it private."
                    }
                    Some(_) => "The users' passwords are not in it. Only an admin's backup has them.",
                };
                let new = last.as_ref().map(|_| format!(", of which {} are new", HumanBytes(manifest.own_bytes())));
                let (summary, new) = (manifest.summary(), new.unwrap_or_default());
                crate::report(std::io::stdout(), format_args!("Saved {summary} in {root}{new}\n{users}"));
                // The views above what was to be left out go with it.
                if !self.without.names_any() {
                    check_left_out(&connection, &manifest).await?;
                }
            }
            Err(error) => {
                new_file::delete_all(&made).await;
                for output in outputs {
                    output.remove().await;
                }
                // It would pass for the last snapshot.
                own_folder.iter().for_each(new_file::delete_if_empty);
                return Err(error.context("no backup was made"));
            }
        }
        Ok(())
    }

    /// All that it writes is added to `outputs` or to `made`.
    async fn save(
        &self,
        connection: &Connection,
        root: &Location,
        increment: Option<&Increment<'_>>,
        (outputs, made): (&mut Vec<Output>, &mut Vec<Location>),
    ) -> Result<Manifest> {
        // A node of an earlier release has only the plain form.
        let has_exact = connection.client.prepare("SELECT * FROM shardline.definition_of('t', 'exact')").await.is_ok();
        connection.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY").await?;
        connection.run("SET LOCAL row_security = off").await?;
        let objects = Objects::list(connection).await?;
        let mut manifest = without_rows(connection, &objects, has_exact).await?;
        let left_out = self.without.apply(&mut manifest)?;
        expression::set_value_limit(connection.value_limits_bytes().await?[1]);
        definitions::set_broken_views_aside(&mut manifest)?;
        // Rows that were stored while the nodes had more memory are saved too.
        expression::set_value_limit(usize::MAX);
        let continued = increment.map(|it| it.tables_continued_by(&manifest)).transpose()?.unwrap_or_default();
        let progress = row_bar(String::new(), Some(objects.all_rows()));
        let materialized =
            objects.names.iter().filter_map(|(kind, name)| (kind == "materialized view").then_some(name));
        let materialized = std::collections::BTreeSet::from_iter(materialized);
        for saved in &mut manifest.tables {
            let table = saved.full_name();
            progress.set_message(format!("saving {table}"));
            let unsaved = || format!("cannot save {table}");
            let rows = match left_out.get(&table) {
                Some(condition) => Rows::of_table_unless(connection, &table, condition).await?,
                None => Rows::of_relation(connection, &table, &objects, self.file_bytes).await.with_context(unsaved)?,
            };
            // One that has never been refreshed cannot be read.
            if rows.expected == Some(0) && materialized.contains(&table) {
                continue;
            }
            let known = match continued.get(&table) {
                Some(last) => SavedRows::read(root, last, &rows.columns).await.context(NO_BASE)?,
                None => None,
            };
            increment.iter().for_each(|it| saved.folder = format!("{}/{}", it.folder, saved.folder));
            let options = WriteOptions { format: Some(Format::Parquet), ..WriteOptions::default() };
            outputs.push(Output::new(root.join(&saved.folder)?, &rows.columns, &options, Some(self.file_bytes))?);
            let output = outputs.last_mut().expect("one was just added");
            saved.rows = rows.expected.with_context(|| format!("the cluster has no count for {table}"))?;
            if !self.through_client
                && known.is_none()
                && saved.rows >= LEAST_ROWS_FOR_NODES
                && let Some(count) =
                    on_nodes::export(&self.address, connection, &rows, &output.location, &options).await?
            {
                saved.files = output.adopt().await?;
                ensure!(
                    count == saved.rows,
                    "{count} rows of {table} were saved, but the catalog counts {}",
                    saved.rows
                );
                progress.inc(count);
                continue;
            }
            if let Some(mut known) = known {
                output
                    .write_some(connection, &rows, &progress, |it| known.new_among(it))
                    .await
                    .with_context(unsaved)?;
                saved.earlier = known.finish(root, format!("{}.gone", saved.folder), made).await?;
            } else {
                output.write(connection, &rows, &progress).await.with_context(unsaved)?;
            }
            output.name_files().await?;
            // A bucket for backups may allow no deletes, and a restore reads only what the manifest lists.
            if let Err(error) = output.unmark().await {
                let effect = "The backup can be restored, but this folder cannot be loaded while that file is in it";
                crate::report(std::io::stderr(), format_args!("warning: {error:#}\n{effect}."));
            }
            saved.files = std::mem::take(&mut output.saved);
        }
        Ok(manifest)
    }
}

/// A backup that lacks a view which works on the cluster is not whole.
async fn check_left_out(connection: &Connection, manifest: &Manifest) -> Result<()> {
    for view in definitions::broken_views(manifest) {
        connection.run("ROLLBACK").await?;
        let works = connection.client.prepare(&format!("SELECT FROM {view}")).await.is_ok();
        ensure!(
            !works,
            "the backup has everything but the views that it warned of, although {view} works on the cluster"
        );
    }
    Ok(())
}

/// Each statement is asked for by itself, since together they may be larger than a node's memory.
async fn without_rows(connection: &Connection, objects: &Objects, has_exact: bool) -> Result<Manifest> {
    let (taken_at, (schemas, types_and_sequences, tables, views)) =
        (connection.value("SELECT now()").await?, Default::default());
    let rights = SavedRights::read(connection).await?;
    let mut manifest = Manifest {
        format: FORMAT.version,
        taken_at,
        schemas,
        types_and_sequences,
        tables,
        views,
        broken_views: Vec::new(),
        rights,
        checksum: None,
    };
    for (kind, full_name) in &objects.names {
        let FullName { schema, name } = full_name.clone();
        let (described, of_rights, relation) = match (kind.as_str(), sql::quote_full_name(full_name)) {
            ("schema", _) => {
                let name = literal(&sql::quote(&schema));
                (format!("{name}, 'schema'"), format!("{name}, 'schema rights'"), String::new())
            }
            ("materialized view", name) => (format!("{}, '{kind}'", literal(&name)), String::new(), name),
            ("table" | "sequence", name) if has_exact => {
                (format!("{}, 'exact'", literal(&name)), format!("{}, 'rights'", literal(&name)), name)
            }
            (_, name) => (literal(&name), format!("{}, 'rights'", literal(&name)), name),
        };
        let definition = async |arguments: &str| {
            let sql = format!("SELECT statement FROM shardline.definition_of({arguments})");
            connection.value(&sql).await.with_context(|| format!("cannot save {full_name}"))
        };
        if let Some(rights) = manifest.rights.as_mut().filter(|_| !of_rights.is_empty()) {
            rights.objects.push(SavedGrants { relation, statements: definition(&of_rights).await? });
        }
        let statement = async || definition(&described).await;
        match kind.as_str() {
            "schema" => manifest.schemas.push(statement().await?),
            "sequence" | "type" => manifest.types_and_sequences.push(statement().await?),
            "view" | "materialized view" | "function" => manifest.views.push(statement().await?),
            "table" => {
                let (folder, statement) = (folder(manifest.tables.len() + 1, full_name), statement().await?);
                manifest.tables.push(SavedTable {
                    schema,
                    name,
                    statement,
                    rows: 0,
                    folder,
                    files: Vec::new(),
                    earlier: None,
                });
            }
            _ => bail!("the cluster has a {kind}, which this version cannot save"),
        }
    }
    Ok(manifest)
}

/// The number keeps it apart from all others. The rest is for people, and fit for any file system.
fn folder(number: usize, table: &FullName) -> String {
    let plain = |letter: char| if letter.is_ascii_alphanumeric() || letter == '.' { letter } else { '_' };
    format!("{number:04}-{}", table.to_string().chars().map(plain).take(100).collect::<String>())
}

/// A subscription's slot moves on after the backup, so a restored one could never continue. An older cluster has no such view.
async fn warn_of_subscriptions(connection: &Connection) {
    for row in connection.client.query("SELECT name FROM shardline.subscriptions", &[]).await.unwrap_or_default() {
        let name: String = row.get(0);
        crate::report(std::io::stderr(), format_args!("warning: subscription {name} is not saved, but its tables are"));
    }
}
