use std::{
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
};

use catalog::User;
use model::{Result, Right};
use transport::{Secret, Transport};

/// Makes `name` an admin with this password, through the port on which nodes reach the one at `address`. Whoever may
/// speak there could do anything already, so this gives away nothing, and needs neither a login nor a restart.
pub async fn appoint_admin(address: SocketAddr, secret: Option<Arc<Secret>>, name: &str, password: &str) -> Result<()> {
    let verifier = session::new_verifier(password)?;
    let user = User::new(rand::random(), name.into(), Right::Admin, verifier);
    catalog::appoint(&Transport::bind((Ipv4Addr::LOCALHOST, 0).into(), secret)?, address, user).await
}

/// Says, through the same port, that the disk of the node at `gone` will never return.
pub async fn write_off(address: SocketAddr, secret: Option<Arc<Secret>>, gone: SocketAddr) -> Result<()> {
    catalog::write_off(&Transport::bind((Ipv4Addr::LOCALHOST, 0).into(), secret)?, address, gone).await
}
