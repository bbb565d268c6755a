//! Tells the files that we have written from all others.
//!
//! Our export of a row of NULLs has the same bytes as a spreadsheet's empty row, and so it is for some quotes among tabs. The
//! mark therefore lies beside the bytes: in an object's metadata, or in a file's extended attributes. A copy that has lost
//! it is read as any other file is (journal 2205).

use std::{fs, sync::OnceLock};

use anyhow::Result;
use object_store::{Attribute, GetOptions, ObjectStore};
use rustix::fs::{XattrFlags, fgetxattr, fsetxattr};

use crate::{File, Place, blocking::wait, errors::for_sql, explained, fence};

pub const IN_S3: Attribute = Attribute::Metadata(std::borrow::Cow::Borrowed("shardline-writer"));

/// It holds the file's checksum, since a program that saves over the file may keep its attributes.
const ON_DISK: &str = "user.shardline.checksum";

/// Some file systems have no such attributes.
pub fn put_on(file: &fs::File, checksum: &str) {
    fsetxattr(file, ON_DISK, checksum.as_bytes(), XattrFlags::empty()).ok();
}

/// Whether one file has it. That is looked up only if it matters.
pub struct OwnMark(File, OnceLock<model::Result<bool>>);

impl OwnMark {
    pub fn of(file: &File) -> Self {
        Self(file.clone(), OnceLock::new())
    }

    /// This blocks, and may read the whole file.
    pub fn is_there(&self) -> Result<bool> {
        self.1.get_or_init(|| is_on(&self.0).map_err(for_sql)).clone().map_err(explained)
    }
}

fn is_on(file: &File) -> Result<bool> {
    match &file.location.place {
        Place::Local(path) => {
            let (opened, mut mark) = (fence::open(file.location.root(), path)?, [0; 16]);
            Ok(fgetxattr(&opened, ON_DISK, &mut mark).is_ok()
                && wait(file.checksum(&indicatif::ProgressBar::hidden()))?.as_bytes() == mark)
        }
        Place::S3(store, path) => {
            let head = store.get_opts(path, GetOptions { head: true, ..Default::default() });
            wait(async { Ok(head.await?.attributes.get(&IN_S3).is_some()) })
        }
    }
}
