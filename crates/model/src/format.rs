//! The versions of what one process writes and another reads.
//!
//! No version is written in the code. Each is the last line of a list in `compatibility/`, which also has a digest of
//! the format as it was then. A test compares that with the code: see `compatibility/README.md`.

use std::fmt::Display;

use crate::{Error, Result, SqlState};

/// A node's identity, and a voter's log and state, with the tables' statistics.
pub const CATALOG: Format = Format::new("catalog", include_str!("../../../compatibility/catalog.versions"));

/// The files that hold rows or deletion vectors, and their summaries in the catalog.
pub const SEGMENT: Format = Format::new("segment", include_str!("../../../compatibility/segment.versions"));

/// A way to lay data out in bytes, in the one version that this build writes and reads.
#[derive(Clone, Copy, Debug)]
pub struct Format {
    pub name: &'static str,
    pub version: u16,
}

impl Format {
    /// `versions` has a line for each version that there has been, from 1 on.
    pub const fn new(name: &'static str, versions: &str) -> Self {
        let (mut rest, mut version) = (versions.as_bytes(), 0);
        while let [first, others @ ..] = rest {
            version += (*first == b'\n') as u16;
            rest = others;
        }
        Self { name, version }
    }

    /// Refuses `what` unless it is in this version. `found` is `None` if it has no version at all.
    ///
    /// The error is not that of damaged data, so nothing repairs, replaces or deletes what is refused.
    pub fn check(self, found: Option<u64>, what: impl Display) -> Result<()> {
        let Self { name, version } = self;
        let found = match found {
            Some(found) if found == u64::from(version) => return Ok(()),
            Some(found) => format!("is in version {found} of the {name} format"),
            None => format!("is from before the {name} format had versions"),
        };
        let message = format!("{what} {found}, and this build of Shardline reads only version {version}");
        Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message).with_hint(
            "It has been left as it is. Use the build that wrote it. To change builds, back the cluster up with that \
             one, and restore the backup into a new cluster.",
        ))
    }

    /// A line of text to start a file with, such as `shardline catalog format 3`.
    pub fn header(self) -> String {
        format!("shardline {} format {}\n", self.name, self.version)
    }

    /// The version in the `header` at the start of `bytes`, and what follows it.
    pub fn split_header(self, bytes: &[u8]) -> Option<(u64, &[u8])> {
        let rest = bytes.strip_prefix(format!("shardline {} format ", self.name).as_bytes())?;
        let end = rest.iter().position(|&byte| byte == b'\n')?;
        Some((str::from_utf8(&rest[..end]).ok()?.parse().ok()?, &rest[end + 1..]))
    }
}
