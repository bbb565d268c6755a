//! A backup's `manifest.json`.

use std::collections::{BTreeMap, btree_map::Entry};

use anyhow::{Context, Result, bail, ensure};
use files::{File, Location, Place, is_forbidden, new_file::NewFile};
use indicatif::{HumanBytes, HumanCount, ProgressBar};
use model::{FullName, format::Format};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{byte_bar, increments::Increments, output::SavedFile, rights::SavedRights, saved_rows::Earlier};

const MANIFEST: &str = "manifest.json";

pub const FORMAT: Format = Format::new("backup", include_str!("../../../compatibility/backup.versions"));

/// It has no checksum. A backup is the way from one build to the next, so every format from this one on is still read.
const FIRST_FORMAT: u16 = 1;

/// A folder without one is no backup.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    pub format: u16,
    pub taken_at: String,
    /// Statements, each list in an order that works.
    pub schemas: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub types_and_sequences: Vec<String>,
    pub tables: Vec<SavedTable>,
    pub views: Vec<String>,
    /// The statements of views that could not be made again. They are kept only for people to read.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub broken_views: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rights: Option<SavedRights>,
    /// XXH3 of all else, as JSON without white space.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub checksum: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct SavedTable {
    pub schema: String,
    pub name: String,
    pub statement: String,
    pub rows: u64,
    pub folder: String,
    pub files: Vec<SavedFile>,
    /// In an increment, `files` has only the rows that this lacks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub earlier: Option<Earlier>,
}

impl Manifest {
    pub async fn is_in(folder: &Location) -> Result<bool> {
        Ok(folder.join(MANIFEST)?.file().await?.is_some())
    }

    pub async fn read(root: &Location) -> Result<Self> {
        let file = root.join(MANIFEST)?.file().await?;
        let file =
            file.with_context(|| format!("{root} has no {MANIFEST}, so it is no backup, or one that did not finish"))?;
        let unread = || format!("cannot read {}", file.location);
        let json: serde_json::Value = serde_json::from_slice(&file.range(0..file.bytes).await?).with_context(unread)?;
        ensure!(
            (FIRST_FORMAT..=FORMAT.version).any(|version| json["format"] == version),
            "{root} is a backup of format {}, and this version reads up to {}",
            json["format"],
            FORMAT.version
        );
        let mut manifest: Self = serde_json::from_value(json).with_context(unread)?;
        let written = manifest.checksum.clone();
        manifest.seal()?;
        let is_older = written.is_none() && manifest.format == FIRST_FORMAT;
        ensure!(is_older || written == manifest.checksum, "{} is damaged: its checksum is wrong", file.location);
        Ok(Self { checksum: written, ..manifest })
    }

    /// None if there is none that we may read, or if the file of that name is another program's.
    async fn find(root: &Location) -> Result<Option<Self>> {
        let text = async {
            let file = root.join(MANIFEST)?.file().await?;
            let Some(file) = file else { return Ok(None) };
            anyhow::Ok(Some(file.range(0..file.bytes).await?))
        };
        let text = text.await.or_else(|error| if is_forbidden(&error) { Ok(None) } else { Err(error) })?;
        // These come first, so one that is cut short is known too.
        let text = String::from_utf8_lossy(text.as_deref().unwrap_or_default());
        let is_ours = text.starts_with('{') && text.contains("\"format\":") && text.contains("\"taken_at\":");
        if is_ours { Self::read(root).await.map(Some) } else { Ok(None) }
    }

    /// As `NewFile::finish`.
    pub async fn write(&mut self, root: &Location, made: &mut Vec<Location>) -> Result<()> {
        self.seal()?;
        let mut file = NewFile::create(root.join(MANIFEST)?)?;
        if self.rights.as_ref().is_some_and(SavedRights::has_passwords) {
            file.hide_from_others()?;
        }
        file.write(serde_json::to_vec_pretty(self)?).await?;
        file.finish(made).await
    }

    fn seal(&mut self) -> Result<()> {
        self.checksum = None;
        self.checksum = Some(format!("{:016x}", xxh3_64(&serde_json::to_vec(self)?)));
        Ok(())
    }

    pub fn statements(&self) -> impl Iterator<Item = &String> {
        self.before_views().chain(&self.views)
    }

    pub fn before_views(&self) -> impl Iterator<Item = &String> {
        self.schemas.iter().chain(&self.types_and_sequences).chain(self.tables.iter().map(|table| &table.statement))
    }

    /// Whether it has the table of an earlier snapshot, or of this one, with the same rows. One that has been dropped since
    /// has no later rows.
    fn has_same_rows_as(&self, earlier: &SavedTable) -> bool {
        let checksums = |table: &SavedTable| Vec::from_iter(table.all_files().map(|file| file.checksum));
        let own = self.tables.iter().find(|it| it.full_name() == earlier.full_name());
        own.is_none_or(|own| own.rows == earlier.rows && checksums(own) == checksums(earlier))
    }

    pub fn bytes(&self) -> u64 {
        self.tables.iter().flat_map(SavedTable::all_files).map(|file| file.bytes).sum()
    }

    /// Of the files that are not taken over from earlier snapshots.
    pub fn own_bytes(&self) -> u64 {
        let gone = self.tables.iter().flat_map(|table| &table.earlier).flat_map(|earlier| &earlier.gone);
        self.tables.iter().flat_map(|table| &table.files).chain(gone).map(|file| file.bytes).sum()
    }

    pub fn summary(&self) -> String {
        let (rows, bytes) = (HumanCount(self.tables.iter().map(|table| table.rows).sum()), HumanBytes(self.bytes()));
        let (tables, views, time) = (self.tables.len(), self.views.len(), &self.taken_at);
        format!("the snapshot of {time} (tables: {tables}, views: {views}, rows: {rows}, {bytes})")
    }
}

impl SavedTable {
    pub fn full_name(&self) -> FullName {
        FullName::new(&self.schema, &self.name)
    }

    /// The earlier ones first. Each is named by its path below the backup's root.
    pub fn all_files(&self) -> impl Iterator<Item = SavedFile> {
        let own = self.files.iter().map(|it| SavedFile { name: format!("{}/{}", self.folder, it.name), ..it.clone() });
        self.earlier.iter().flat_map(|earlier| earlier.files.iter().cloned()).chain(own)
    }
}

/// Checks those of a load's files that lie in a backup against its manifest, since they have no checksums of their own.
/// A table's folder must also be complete, unless its files were named one by one.
pub async fn check_if_saved(files: &[(File, files::Format)]) -> Result<()> {
    let mut folders = BTreeMap::new();
    for (file, _) in files {
        // A link may lead into a backup, or out of one.
        let real = match file.location.place {
            Place::Local(_) => Location::parse(&file.location.address())?,
            Place::S3(..) => file.location.clone(),
        };
        for way in [&file.location, &real] {
            let Some(folder) = way.parent().filter(|folder| may_be_a_tables(&name_of(folder))) else { continue };
            let Some(root) = folder.parent() else { continue };
            let key = (root.address(), name_of(&folder));
            folders.entry(key).or_insert((root, folder, BTreeMap::new())).2.insert(name_of(way), file);
        }
    }
    let (mut manifests, mut last_snapshots) = (BTreeMap::new(), BTreeMap::new());
    for (root, folder, files) in folders.into_values() {
        let manifest = match manifests.entry(root.address()) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(unknown) => unknown.insert(Manifest::find(&root).await?),
        };
        let folder_name = name_of(&folder);
        let is_here = |table: &&SavedTable| table.folder.rsplit('/').next() == Some(&folder_name);
        let Some(table) = manifest.iter().flat_map(|it| &it.tables).find(is_here) else { continue };
        let only = "Use restore --only";
        ensure!(table.earlier.is_none(), "{folder} has only the rows that were new in an incremental backup. {only}");
        let backup = Increments::root_of(&root, &name_of(&root));
        let last = match last_snapshots.entry(backup.address()) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(unknown) => unknown.insert(Increments::list(&backup).await?.last_finished().await?),
        };
        if let Some(last) = last.as_ref().filter(|last| !last.has_same_rows_as(table)) {
            let (then, now) = (manifest.as_ref().map_or("", |it| &it.taken_at), &last.taken_at);
            bail!("{folder} has the rows of {then}, and the backup's last snapshot, of {now}, has others. {only}");
        }
        let progress = byte_bar("checking".into(), files.values().map(|file| file.bytes).sum());
        for (name, file) in &files {
            let saved = table.files.iter().find(|saved| saved.name == *name);
            let saved = saved.with_context(|| format!("{} lies in a backup that does not list it", file.location))?;
            saved.check(file, &progress).await?;
        }
        let lies_here = |file: &File| file.location.parent().is_some_and(|it| it.address() == folder.address());
        let is_whole = files.values().any(|file| !file.below.is_empty() && lies_here(file));
        let missing = table.files.iter().find(|saved| !files.contains_key(&saved.name));
        if let Some(missing) = missing.filter(|_| is_whole) {
            bail!("{folder}/{} is missing from the backup", missing.name);
        }
    }
    Ok(())
}

fn name_of(location: &Location) -> String {
    match &location.place {
        Place::Local(path) => path.file_name().unwrap_or_default().to_string_lossy().into(),
        Place::S3(_, path) => path.filename().unwrap_or_default().into(),
    }
}

/// Spares nearly all other loads the search for a manifest.
fn may_be_a_tables(folder: &str) -> bool {
    folder.split_once('-').is_some_and(|(number, _)| number.len() >= 4 && number.bytes().all(|it| it.is_ascii_digit()))
}

impl SavedFile {
    pub async fn check(&self, file: &File, progress: &ProgressBar) -> Result<()> {
        let is_sound = file.bytes == self.bytes && file.checksum(progress).await? == self.checksum;
        ensure!(is_sound, "{} is damaged: it is not what the manifest says was written", file.location);
        Ok(())
    }
}
