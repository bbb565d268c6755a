use std::{
    fs::File,
    net::{Ipv4Addr, SocketAddr},
    path::Path,
    sync::Arc,
};

use catalog::{Limits, Replayed, User};
use futures::future::join_all;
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

/// The copy of the catalog in a standby's directory.
pub struct Recovery {
    pub copy: Replayed,
    lock: Option<File>,
}

impl Recovery {
    /// One that `will_be_carried_out` is refused while the node runs.
    pub async fn prepare(data_dir: &Path, will_be_carried_out: bool) -> Result<Self> {
        let lock = (will_be_carried_out && data_dir.exists()).then(|| crate::node::lock(data_dir)).transpose()?;
        Ok(Self { copy: Replayed::open(&data_dir.join("catalog"), Limits::REAL).await?, lock })
    }

    /// For each member of the copy that answers, where it knows today's voters to be.
    pub async fn ask_for_voters(&self, secret: Option<Arc<Secret>>) -> Result<Vec<Vec<SocketAddr>>> {
        let transport = Transport::bind((Ipv4Addr::LOCALHOST, 0).into(), secret)?;
        let members = self.copy.snapshot.members().iter();
        let answers = members.map(|member| catalog::voters_known_at(&transport, self.copy.badge(), member.address));
        Ok(join_all(answers).await.into_iter().flatten().collect())
    }

    pub async fn carry_out(self) -> Result<()> {
        let _lock = self.lock.ok_or_else(|| model::Error::internal("the node's directory is not locked"))?;
        self.copy.recover().await
    }
}
