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

/// How a node finds its cluster.
pub enum Start {
    /// Found a cluster in an empty directory, at once. The caller knows that no cluster has a node at this address.
    Init,
    /// The same, unless one of these nodes is in a cluster, or a cluster calls this node as one of its own.
    InitUnlessKnown(Vec<SocketAddr>),
    /// Enter the cluster of these nodes, as a new node if the directory is empty. One of them must be another node.
    Join(Vec<SocketAddr>),
    /// Start a cluster of one again. It admits no node.
    Alone,
}

impl Start {
    pub(crate) fn seeds(&self) -> &[SocketAddr] {
        match self {
            Self::Init | Self::InitUnlessKnown(_) | Self::Alone => &[],
            Self::Join(seeds) => seeds,
        }
    }
}
