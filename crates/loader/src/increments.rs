//! The snapshots in a backup's folder: the first, and an *increment* for each later one.
//!
//! An increment has a whole manifest in a folder of its own. That names the files of earlier snapshots which it still uses,
//! so a restore reads one manifest. A marker beside the folder says that the increment was begun.

use anyhow::{Context, Result, bail, ensure};
use expression::Environment;
use files::{Location, new_file::NewFile};
use futures::TryStreamExt;
use model::{Type, Value};

use crate::{explained, manifest::Manifest};

const PREFIX: &str = "increment-";
const MARKER_SUFFIX: &str = ".txt";

/// So many numbers in a row may be unused before the search without a listing ends.
const PROBED_GAP: u32 = 8;

pub struct Increments {
    root: Location,
    /// The number of the last that was begun. The first snapshot has zero.
    last: u32,
    /// Why a later one might have been missed.
    doubt: Option<String>,
}

impl Increments {
    pub async fn list(root: &Location) -> Result<Self> {
        let last = root.file_names().try_fold(0, async |last, name| Ok(number(&name).unwrap_or(0).max(last))).await;
        match last {
            Err(error) if files::is_forbidden(&error) => {
                let doubt = format!("{root} may not be listed, so its last snapshot is not known");
                Ok(Self { root: root.clone(), last: Self::probe(root).await, doubt: Some(doubt) })
            }
            last => {
                Ok(Self { root: root.clone(), last: last.with_context(|| format!("cannot list {root}"))?, doubt: None })
            }
        }
    }

    /// Whoever may only read a bucket can still find snapshots to choose from. A failed backup leaves a gap.
    async fn probe(root: &Location) -> u32 {
        let (mut last, mut number) = (0, 0);
        while number < last + PROBED_GAP {
            number += 1;
            if let Ok(folder) = root.join(&folder(number))
                && Manifest::is_in(&folder).await.unwrap_or(false)
            {
                last = number;
            }
        }
        last
    }

    fn check_known(&self) -> Result<()> {
        self.doubt.as_ref().map_or(Ok(()), |doubt| bail!("{doubt}"))
    }

    /// The root of the backup that has a snapshot in this folder.
    pub fn root_of(snapshot: &Location, name: &str) -> Location {
        snapshot.parent().filter(|_| number(name).is_some()).unwrap_or(snapshot.clone())
    }

    fn place_of(&self, number: u32) -> Result<Location> {
        if number == 0 { Ok(self.root.clone()) } else { self.root.join(&folder(number)) }
    }

    /// The last snapshot that was finished. None if the folder has no backup.
    pub async fn last_finished(&self) -> Result<Option<Manifest>> {
        self.check_known()?;
        for number in (0..=self.last).rev() {
            if Manifest::is_in(&self.place_of(number)?).await? {
                return Manifest::read(&self.place_of(number)?).await.map(Some);
            }
        }
        Ok(None)
    }

    /// Claims the next number, and gives its folder below the root. The marker is added to `made`.
    pub async fn begin(&self, made: &mut Vec<Location>) -> Result<String> {
        let (folder, mut file) = (folder(self.last + 1), NewFile::create(self.root.join(&marker(self.last + 1))?)?);
        let text =
            format!("{folder} has what is new since the snapshot before it, and needs the files of earlier ones.\n");
        file.write(text.into()).await?;
        file.finish(made).await.map(|()| folder)
    }

    /// The snapshot that was taken at exactly this time, or else the last. No other ever stands in for it.
    pub async fn chosen(&self, time: Option<&str>) -> Result<Manifest> {
        let Some(time) = time else {
            let last = Manifest::read(&self.place_of(self.last)?).await.and_then(|it| self.check_known().map(|()| it));
            return match last {
                Err(error) if self.last > 0 || self.doubt.is_some() => {
                    Err(error.context(format!("say --at for one of: {}", self.times().await)))
                }
                last => last,
            };
        };
        let wanted = micros(time)?;
        for number in (0..=self.last).rev() {
            if let Ok(manifest) = Manifest::read(&self.place_of(number)?).await
                && micros(&manifest.taken_at).is_ok_and(|taken_at| taken_at == wanted)
            {
                return Ok(manifest);
            }
        }
        let times = self.times().await;
        ensure!(!times.is_empty(), "{} has no snapshot that can be read", self.root);
        bail!("{} has no sound snapshot of {time}. It has: {times}", self.root)
    }

    async fn times(&self) -> String {
        let mut times = Vec::new();
        for place in (0..=self.last).filter_map(|number| self.place_of(number).ok()) {
            times.extend(Manifest::read(&place).await.map(|manifest| format!("'{}'", manifest.taken_at)));
        }
        times.join(", ")
    }
}

fn folder(number: u32) -> String {
    format!("{PREFIX}{number:04}")
}

/// That of a folder or of its marker.
fn number(name: &str) -> Option<u32> {
    name.strip_prefix(PREFIX)?.trim_end_matches(MARKER_SUFFIX).parse().ok()
}

fn marker(number: u32) -> String {
    folder(number) + MARKER_SUFFIX
}

/// A time without a zone is in UTC.
fn micros(time: &str) -> Result<Value> {
    expression::parse_text(time.as_bytes(), Type::TimestampTz, &Environment::default()).map_err(explained)
}
