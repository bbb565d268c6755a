//! Makes a standby the only voter of a new history, which goes on from its copy of the catalog.
//!
//! Only an operator may ask for that, since the commits after the copy are lost. The node must not be running.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, Seek},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};

use catalog_copy::{
    Snapshot,
    identity::{Badge, Identity, sync_parent},
};
use catalog_state::{
    Limits,
    state::{
        objects::{NEWEST, Overlay},
        rows::Space,
    },
};
use model::{Error, FullName, Result, SqlState};
use openraft::{Membership, StoredMembership, storage::RaftStateMachine};
use tempfile::TempDir;

use crate::{
    disk::Disk,
    epochs,
    log::Log,
    machine::{APPLY_BATCH_ENTRIES, Machine, apply_entries, progress},
    pairing::{self, LOG_FILE, STATE_FILE},
    raft::Vote,
    standby_file::{self, Frame},
};

/// The state's file uses its pages again only after a checkpoint.
const CHECKPOINT_ENTRIES: u64 = 4096;

/// A standby's copy, which has been replayed in a folder of its own. Nothing else changes before `recover`.
pub struct Replayed {
    /// The last version that the copy has.
    pub snapshot: Snapshot,
    /// It has every commit that was acknowledged before then, by the standby's clock.
    pub complete_at: SystemTime,
    /// The tables with segments of which no node but the voters has a copy, each with their number.
    pub segments_on_voters: BTreeMap<FullName, u64>,
    identity: Identity,
    dir: PathBuf,
    machine: Machine,
    folder: TempDir,
}

impl Replayed {
    /// `dir` is the node's folder for the catalog.
    pub async fn open(dir: &Path, limits: &'static Limits) -> Result<Self> {
        let identity = Identity::load(dir)?.filter(|identity| identity.badge.is_some());
        let (Some(identity), Ok(file)) = (identity, File::open(dir.join(standby_file::FILE))) else {
            return Err(refusal(format!("{} has no copy of the catalog", dir.display()))
                .with_hint("Two of the nodes without a vote have one. Look for the file catalog/standby."));
        };
        let folder = TempDir::with_prefix_in("recovering-", dir)?;
        let disk = Disk::open_with(folder.path(), identity.badge, Arc::new(|_| Ok(())))?;
        let mut machine = Machine::open(disk, limits)?;
        let unix_ms = replay(&mut machine, file).await?;
        let snapshot = machine.read(|state, _| Ok(Snapshot::latest(&state.records))).await?;
        if identity.lineage.is_recovery_of(snapshot.lineage()) {
            return Err(refusal(format!("the copy in {} is from before the cluster's last recovery", dir.display())));
        }
        let complete_at = SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms);
        let voters = snapshot.voters().to_vec();
        let name_losses = machine.scan(move |inventory, rows| {
            let mut named = BTreeMap::new();
            for (id, shortfall) in inventory.replication(rows, &voters)?.tables {
                let table = Overlay::default().over(rows, NEWEST).table(id)?.filter(|_| shortfall.unavailable > 0);
                named.extend(table.map(|table| (table.full_name(), shortfall.unavailable)));
            }
            Ok(named)
        });
        let segments_on_voters = name_losses.await?;
        Ok(Self { snapshot, complete_at, segments_on_voters, identity, dir: dir.into(), machine, folder })
    }

    pub fn badge(&self) -> Badge {
        self.identity.badge.expect("a copy without one is not opened")
    }

    /// It can be repeated until it has succeeded.
    pub async fn recover(self) -> Result<()> {
        let Self { snapshot, identity, dir, machine, folder, .. } = self;
        let me = identity.badge.and_then(|badge| snapshot.member(badge.node));
        let me = me.ok_or_else(|| refusal("this node is no member of the cluster that the copy describes".into()))?;
        let (id, kept) = (me.id, snapshot.version());
        let recover = machine.write(move |state, rows| {
            let last_skipped = state.recover(rows, id, rand::random())?;
            epochs::skip(rows, kept, last_skipped)?;
            let mut progress = progress(rows)?;
            let voters = Membership::new_with_defaults(vec![BTreeSet::from([id])], []);
            progress.last_membership = StoredMembership::new(progress.last_log_id, voters);
            rows.write(&Space::Applied.key([]), &progress)?;
            Ok((progress.last_log_id, Snapshot::latest(&state.records).lineage().clone()))
        });
        let (last, lineage) = recover.await?;
        let last = last.ok_or_else(damaged)?;
        machine.disk.checkpoint().await?;
        machine.disk.log_file.note(|marks| marks.vote = Some(Vote::new(last.leader_id.term + 1, id)));
        Log(machine.disk.clone()).write_entries(Vec::new(), Some(last)).await?;
        machine.disk.checkpoint().await?;
        drop(machine);

        pairing::retire(&dir)?;
        [STATE_FILE, LOG_FILE].iter().try_for_each(|name| fs::rename(folder.path().join(name), dir.join(name)))?;
        sync_parent(&dir.join(STATE_FILE))?;
        Ok(Identity { lineage, voters: vec![(id, me.address)], ..identity }.save(&dir)?)
    }
}

/// Gives the time of the last `Frame::Complete`.
async fn replay(machine: &mut Machine, mut file: File) -> Result<u64> {
    let mut frames = standby_file::read(file.try_clone()?)?;
    let Some(Frame::State(start)) = frames.next().transpose()? else { return Err(damaged().into()) };
    let pieces = frames.filter_map(|frame| match frame {
        Ok(Frame::Rows(piece)) => Some(Ok(piece)),
        Ok(_) => None,
        Err(error) => Some(Err(error)),
    });
    machine.install_snapshot(&start, Box::new(pieces)).await?;

    file.rewind()?;
    let (mut complete_at, mut next) = (None, start.last_log_id.ok_or_else(damaged)?.index + 1);
    let mut checkpointed = next;
    for frame in standby_file::read(file)? {
        match frame? {
            Frame::Entries(entries) => {
                for batch in entries.chunks(APPLY_BATCH_ENTRIES).map(<[_]>::to_vec) {
                    if batch[0].log_id.index != next {
                        return Err(damaged().into());
                    }
                    next += batch.len() as u64;
                    machine.write(|state, rows| apply_entries(state, rows, batch)).await?;
                }
                if next >= checkpointed + CHECKPOINT_ENTRIES {
                    checkpointed = next;
                    machine.disk.checkpoint().await?;
                }
            }
            Frame::Complete { unix_ms } => complete_at = Some(unix_ms),
            Frame::State(_) | Frame::Rows(_) => {}
        }
    }
    Ok(complete_at.ok_or_else(damaged)?)
}

fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the copy of the catalog is damaged. Try the other standby's")
}

fn refusal(message: String) -> Error {
    Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message).with_detail("Nothing was changed.")
}
