//! A backup's `manifest.json`.

use anyhow::{Context, Result, ensure};
use indicatif::{HumanBytes, HumanCount};
use model::{FullName, format::Format};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{new_file::NewFile, output::SavedFile, store::Location};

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
    pub tables: Vec<SavedTable>,
    pub views: Vec<String>,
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
}

impl Manifest {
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

    /// As `NewFile::finish`.
    pub async fn write(&mut self, root: &Location, made: &mut Vec<Location>) -> Result<()> {
        self.seal()?;
        let mut file = NewFile::create(root.join(MANIFEST)?)?;
        file.write(serde_json::to_vec_pretty(self)?).await?;
        file.finish(made).await.map(drop)
    }

    fn seal(&mut self) -> Result<()> {
        self.checksum = None;
        self.checksum = Some(format!("{:016x}", xxh3_64(&serde_json::to_vec(self)?)));
        Ok(())
    }

    pub fn statements(&self) -> impl Iterator<Item = &String> {
        self.schemas.iter().chain(self.tables.iter().map(|table| &table.statement)).chain(&self.views)
    }

    pub fn bytes(&self) -> u64 {
        self.tables.iter().flat_map(|table| &table.files).map(|file| file.bytes).sum()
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
}
