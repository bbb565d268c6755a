use std::{net::SocketAddr, path::PathBuf};

use catalog_copy::claim::TicketLimits;
use transport::Transport;

pub struct Config {
    /// For the catalog alone.
    pub dir: PathBuf,
    /// Where the files are that the catalog lists. A note there shows if `dir` alone goes back in time.
    pub segments_dir: Option<PathBuf>,
    pub transport: Transport,
    pub start: Start,
    pub name: String,
    /// Where other nodes reach the transport. It may differ from one start to the next.
    pub address: SocketAddr,
    pub sql_address: SocketAddr,
    pub domain: String,
    /// They hold for the whole cluster while this node leads it.
    pub tickets: TicketLimits,
}

/// What to do with an empty directory. A node that has been in a cluster goes back to it either way.
pub enum Start {
    /// Found a cluster.
    Init,
    /// Join the cluster of any of these nodes, as a new node.
    Join(Vec<SocketAddr>),
}

impl Start {
    pub(crate) fn seeds(&self) -> &[SocketAddr] {
        match self {
            Self::Init => &[],
            Self::Join(seeds) => seeds,
        }
    }
}
