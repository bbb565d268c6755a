use std::{
    fs::{self, File},
    io::{self, Write},
    net::SocketAddr,
    path::Path,
};

use model::{Error, NodeId, Result, SqlState};
use serde::{Deserialize, Serialize};

const FILE: &str = "identity";

/// All that a node which does not vote keeps of the catalog on its disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Identity {
    /// Drawn before the node first asks to join, so that asking again does not make two nodes of it.
    pub token: u128,
    pub badge: Option<Badge>,
    /// Set from `Start::Init` on an empty directory until the new cluster has its first member, and never again.
    pub founding: bool,
    /// Where the voters were last known to be.
    pub voters: Vec<(NodeId, SocketAddr)>,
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
        match bytes.split_last_chunk() {
            Some((body, checksum)) if crc32fast::hash(body) == u32::from_le_bytes(*checksum) => {
                Ok(Some(model::decode(body)?))
            }
            _ => Err(Error::new(SqlState::DATA_CORRUPTED, format!("{} is damaged", path.display()))
                .with_hint("Start the node with an empty directory, and it will join as a new node.")),
        }
    }

    pub fn save(&self, dir: &Path) -> io::Result<()> {
        let (path, body) = (dir.join(FILE), model::encode(self));
        let fresh = path.with_extension("new");
        let mut file = File::create(&fresh)?;
        file.write_all(&[&body[..], &crc32fast::hash(&body).to_le_bytes()].concat())?;
        file.sync_all()?;
        fs::rename(fresh, &path)?;
        sync_parent(&path)
    }
}

/// A new file survives a power cut only once its directory is synced too.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(path.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new(".")))?.sync_all()
}
