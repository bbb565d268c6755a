//! Addresses for the nodes of a local cluster, which must stay theirs across restarts.

use std::{
    collections::HashSet,
    net::{Ipv4Addr, SocketAddr, TcpListener},
    ops::Range,
};

use anyhow::{Context, Result};

use super::Layout;

/// Below the ports that systems hand to outgoing connections, one of which could otherwise take a stopped node's.
const PORTS: Range<u16> = 20_000..32_000;

/// This many ports from `--port` on are kept for the SQL ports of nodes that may be added.
const SQL_PORTS_KEPT: u16 = 1000;

/// A loopback address that no other cluster is likely to have. Seeing that a port is free does not keep it free,
/// so clusters that start and stop side by side, as in tests, need one each. Some systems have only 127.0.0.1.
pub fn private_loopback() -> Ipv4Addr {
    let part = || rand::random_range(1..255);
    let address = Ipv4Addr::new(127, part(), part(), part());
    if TcpListener::bind((address, 0)).is_ok() { address } else { Ipv4Addr::LOCALHOST }
}

/// Addresses on which nobody listens and that `layout` has no use for. They start at a random port, to stay clear
/// of clusters that are stopped just now.
pub fn free(layout: &Layout) -> impl Iterator<Item = SocketAddr> + use<> {
    let addresses = layout.nodes.iter().flat_map(|node| [node.listen, node.sql, node.http, node.flight]);
    let mut taken: HashSet<u16> = addresses.map(|address| address.port()).collect();
    taken.extend(layout.port..layout.port.saturating_add(SQL_PORTS_KEPT));
    let (host, first) = (layout.host, rand::random_range(PORTS));
    let ports = (first..PORTS.end).chain(PORTS.start..first).filter(move |port| !taken.contains(port));
    ports.map(move |port| SocketAddr::from((host, port))).filter(|address| TcpListener::bind(address).is_ok())
}

/// The SQL address of the node at position `at`, counting up from the cluster's port.
pub fn counted(layout: &Layout, at: usize) -> Result<SocketAddr> {
    let port = u16::try_from(usize::from(layout.port) + at).context("the SQL ports would pass 65535")?;
    TcpListener::bind((layout.host, port))
        .with_context(|| format!("port {port} is not free for n{}; choose other ports with --port", at + 1))?;
    Ok((layout.host, port).into())
}
