//! How a node goes over to a catalog that an operator has recovered on another node.
//!
//! Nothing passes between the two lineages. This process may have seen commits that are lost, so it only notes the new
//! lineage on its disk, and ends. The next one starts as after any restart.

use catalog_copy::identity::Identity;
use memory::TheNode;
use model::{Error, Lineage, Result, SqlState};

use crate::host::Host;

impl Host {
    /// Waits until this process must end, and says why.
    pub async fn until_ended(&self) -> Error {
        tokio::select! {
            biased;
            reason = self.node.until_ended() => reason,
            lineage = self.node.transport.recovered() => {
                self.node.halt(self.go_over_to(lineage).await.err().unwrap_or_else(starts_again))
            }
        }
    }

    async fn go_over_to(&self, lineage: Lineage) -> Result<()> {
        let dir = self.membership.dir.clone();
        // A voter that finds no files makes empty ones, which are nothing to keep.
        let has_a_log = self.found_voter_files || self.membership.voter().is_some();
        if self.node.directory.voters().contains(&self.node.id) && has_a_log {
            return Err(still_votes());
        }
        self.membership.leave().await;
        // This process must never save its own identity again.
        self.identity_turn.acquire().await.map_err(Error::internal)?.forget();
        self.identity_turn.close();
        let save = move || {
            catalog_voter::retire_files(&dir)?;
            let identity = Identity::load(&dir)?.ok_or_else(|| Error::internal("this node's identity is gone"))?;
            Ok(Identity { lineage, voters: Vec::new(), ..identity }.save(&dir)?)
        };
        memory::spawn_blocking(TheNode, save).await.map_err(Error::internal)?
    }
}

fn starts_again() -> Error {
    Error::new(SqlState::CATALOG_RECOVERED, "the catalog has been recovered on another node, so this one starts again")
}

fn still_votes() -> Error {
    Error::new(SqlState::DATA_CORRUPTED, "the catalog has been recovered without this node, which was one of its voters")
        .with_detail("Its catalog may have commits that the recovered one lacks. This node has deleted nothing.")
        .with_hint(
            "To give those up, move catalog/voter.* out of its directory, and start it again. It then brings its replicas back.",
        )
}
