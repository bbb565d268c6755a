use std::{
    fmt,
    fs::{self, File},
    io::{self, Write},
    net::SocketAddr,
    path::Path,
};

use model::{
    Error, Lineage, NodeId, Result, SqlState,
    format::{CATALOG, Format, SEGMENT},
};
use serde::{Deserialize, Serialize};

const FILE: &str = "identity";

/// The file starts with the versions of all that is in the node's directory. It is read before anything else there is
/// opened, so a build refuses a directory that it does not understand before it can take any of it for damage.
const FORMATS: [Format; 2] = [CATALOG, SEGMENT];

/// All that a node which does not vote keeps of the catalog on its disk.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Identity {
    /// Drawn before the node first asks to join, so that asking again does not make two nodes of it.
    pub token: u128,
    pub badge: Option<Badge>,
    /// Set from `Start::Init` on an empty directory until the new cluster has its first member, and never again.
    pub founding: bool,
    /// Where the voters were last known to be.
    pub voters: Vec<(NodeId, SocketAddr)>,
    /// Where the nodes were that have been drained. They may still be among the addresses to join.
    pub drained: Vec<SocketAddr>,
    pub lineage: Lineage,
    /// The nodes at whose address this one joined, with an empty directory.
    pub predecessors: Vec<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Badge {
    pub cluster: u128,
    pub node: NodeId,
}

impl Identity {
    pub fn load(dir: &Path) -> Result<Option<Self>> {
        let path = dir.join(FILE);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            bytes => bytes?,
        };
        let checked = bytes.split_last_chunk().filter(|(body, sum)| crc32fast::hash(body) == u32::from_le_bytes(**sum));
        let mut rest = checked.map_or(&bytes[..], |(body, _)| body);
        let what = format!("the directory with {}{}", path.display(), checked.map_or(" is damaged, or", |_| ""));
        for format in FORMATS {
            // Another version may have another checksum too, so a header counts even if the checksum is wrong.
            let header = format.split_header(rest);
            if header.is_some() || checked.is_some() {
                format.check(header.map(|(version, _)| version), &what)?;
            }
            rest = header.map_or(rest, |(_, rest)| rest);
        }
        match checked {
            Some(_) => Ok(Some(model::decode(rest)?)),
            _ => Err(Error::new(SqlState::DATA_CORRUPTED, format!("{} is damaged", path.display())).with_hint(
                "Put back any earlier copy of the file. Or, once all tables are whole without this node, start it with \
                     an empty directory, and it will join as a new node.",
            )),
        }
    }

    /// Marks a directory of an earlier build as this build's, so that the earlier one refuses it from now on. Call it before
    /// anything new is stored. Formats only grow, so this one atomic step is the whole upgrade.
    pub fn upgrade(&self, dir: &Path) -> io::Result<()> {
        if !fs::read(dir.join(FILE))?.starts_with(headers().as_bytes()) {
            self.save(dir)?;
            tracing::info!("this node's directory has been upgraded, and earlier builds can no longer open it");
        }
        Ok(())
    }

    pub fn save(&self, dir: &Path) -> io::Result<()> {
        // Another node's disk may have been mounted in the place of ours.
        if Self::load(dir).is_ok_and(|found| found.is_some_and(|found| found.token != self.token)) {
            return Err(io::Error::other(format!("{} now has the identity of another node", dir.display())));
        }
        let path = dir.join(FILE);
        let body = [headers().as_bytes(), &model::encode(self)].concat();
        let fresh = path.with_extension("new");
        let mut file = File::create(&fresh)?;
        file.write_all(&[&body[..], &crc32fast::hash(&body).to_le_bytes()].concat())?;
        file.sync_all()?;
        fs::rename(fresh, &path)?;
        sync_parent(&path)
    }
}

fn headers() -> String {
    FORMATS.map(Format::header).concat()
}

/// Names the node whose catalog is in `dir`, for the other stores in its directory. The cluster's id is not for everybody.
pub fn owner_of(dir: &Path) -> Result<Option<String>> {
    Ok(Identity::load(dir)?.and_then(|identity| identity.badge).map(|badge| badge.to_string()))
}

impl fmt::Display for Badge {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cluster = model::hash::remix(self.cluster as u64, (self.cluster >> 64) as u64) >> 16;
        write!(f, "node {} of cluster {cluster:012x}", self.node)
    }
}

/// A new file survives a power cut only once its directory is synced too.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(path.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new(".")))?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_identity_is_not_saved_over_another_nodes() {
        let dir = tempfile::tempdir().unwrap();
        let [theirs, ours] = [1, 2].map(|token| Identity { token, ..Identity::default() });
        theirs.save(dir.path()).and_then(|()| theirs.save(dir.path())).unwrap();
        assert!(ours.save(dir.path()).is_err());
        assert_eq!(Identity::load(dir.path()).unwrap().unwrap().token, theirs.token);
    }
}
