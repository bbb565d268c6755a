//! The versions of what one process writes and another reads.
//!
//! No version is written in the code. Each is the last line of a list in `compatibility/`, which also has a digest of
//! the format as it was then. A test compares that with the code: see `compatibility/README.md`.

use std::fmt::Display;

use crate::{Error, Result, SqlState};

/// A node's identity, and a voter's log and state, with the tables' statistics.
pub const CATALOG: Format =
    Format::new("catalog", include_str!("../../../compatibility/catalog.versions")).read_from(12);

/// The files that hold rows or deletion vectors, and their summaries in the catalog.
pub const SEGMENT: Format =
    Format::new("segment", include_str!("../../../compatibility/segment.versions")).read_from(3);

/// A way to lay data out in bytes. It only grows, so what reads one version also reads the earlier ones.
#[derive(Clone, Copy, Debug)]
pub struct Format {
    pub name: &'static str,
    /// The one that this build writes.
    pub version: u16,
    /// The first that it reads.
    pub oldest: u16,
}

impl Format {
    /// `versions` has a line for each version that there has been, from 1 on.
    pub const fn new(name: &'static str, versions: &str) -> Self {
        let (mut rest, mut version) = (versions.as_bytes(), 0);
        while let [first, others @ ..] = rest {
            version += (*first == b'\n') as u16;
            rest = others;
        }
        Self { name, version, oldest: version }
    }

    /// Also reads the versions from `oldest` on. For what is stored, that is the first release's, and is never raised.
    pub const fn read_from(self, oldest: u16) -> Self {
        Self { oldest, ..self }
    }

    /// Refuses `what` unless this build reads its version. `found` is `None` if it has no version at all.
    ///
    /// The error is not that of damaged data, so nothing repairs, replaces or deletes what is refused.
    pub fn check(self, found: Option<u64>, what: impl Display) -> Result<()> {
        let Self { name, version, oldest } = self;
        let found = match found {
            Some(found) if (oldest.into()..=version.into()).contains(&found) => return Ok(()),
            Some(found) => format!("is in version {found} of the {name} format"),
            None => format!("is from before the {name} format had versions"),
        };
        let known =
            if oldest == version { format!("version {version}") } else { format!("versions {oldest} to {version}") };
        let message = format!("{what} {found}, and this build of Shardline reads only {known}");
        Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message).with_hint(
            "It has been left as it is. Use the build that wrote it. If that is the older one, back the cluster up \
             with it, and restore the backup into a new cluster.",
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
