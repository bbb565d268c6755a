//! An open file stays good when it is moved, deleted, replaced or unmounted. But the next process will look for it by its path.

use std::{fs::File, io, os::unix::fs::MetadataExt, path::Path};

/// Fails unless `path` still leads to this open file or directory. Whoever confirms a write calls it after the sync.
pub fn check_in_place(file: &File, path: &Path) -> io::Result<()> {
    let ours = file.metadata()?;
    match path.metadata() {
        Ok(found) if (found.dev(), found.ino()) == (ours.dev(), ours.ino()) => Ok(()),
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => Err(io::Error::other(format!(
            "{} was moved, replaced or unmounted while the node ran: put it back, or restart the node",
            path.display()
        ))),
    }
}
