//! A few nodes without a vote keep a copy of the catalog, from which an operator can recover it if the voters are lost.
//!
//! A standby applies nothing. It asks the leader for the state once, and then for the entries of the log that follow, and
//! appends all of that to one file (journal 3001). Only what `safeguard` names waits for it.

use std::{collections::BTreeSet, convert::Infallible, io, time::Duration};

use catalog_copy::{HistoryMark, Snapshot, client::no_majority, node::CatalogNode, protocol::Request};
use model::{ClusterVersion, Error, NodeId, Result, SqlState};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};
use transport::Channel;

use crate::{
    absence::Reading,
    disk::blocking,
    log::Log,
    machine::Image,
    membership::Membership,
    network::{Message, Network},
    raft::LogId,
    safeguard::STANDBY_WAIT,
    standby_file::{self, Frame, StandbyFile},
    voter::Voter,
};

/// Between two requests. It is about as much as a recovery loses.
const REST: Duration = Duration::from_millis(500);

/// The rest after a request that has brought so many entries. The leader keeps only a thousand.
const BUSY_ENTRIES: u64 = 128;
const BUSY_REST: Duration = Duration::from_millis(50);

/// How often any other node looks whether it has become a standby.
const LOOK_EVERY: Duration = Duration::from_secs(3);

/// A former standby keeps its copy until its successor is sure to have one.
const FORMER_COPY_STAYS: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Standby {
    /// The leader that last asked for a copy at once.
    urged_by: watch::Sender<Option<NodeId>>,
    /// The index of the last entry that is on the disk.
    copied: watch::Sender<u64>,
}

pub fn standbys(snapshot: &Snapshot) -> BTreeSet<NodeId> {
    let others = snapshot.members().iter().filter(|it| !it.is_full && !snapshot.voters().contains(&it.id));
    let is_understood = snapshot.cluster_version() >= ClusterVersion::V8;
    // While there are votes to be had, the others are about to get them.
    match is_understood && snapshot.voters().len() >= placement::MAX_VOTERS {
        true => placement::choose_standbys(&Vec::from_iter(others.filter_map(|member| member.placeable()))),
        false => BTreeSet::new(),
    }
}

impl Membership {
    /// Ends once the copy has the entry, which must be committed.
    pub async fn copy_through(&self, leader: NodeId, index: u64) -> Result<()> {
        let mut copied = self.standby.copied.subscribe();
        if *copied.borrow() < index {
            self.standby.urged_by.send_replace(Some(leader));
        }
        match timeout(STANDBY_WAIT, copied.wait_for(|&copied| copied >= index)).await {
            Ok(Ok(_)) => Ok(()),
            _ => Err(Error::new(SqlState::NODE_UNAVAILABLE, "this standby is behind")),
        }
    }

    /// Keeps this node's copy current while it is a standby. It does nothing while the catalog does not change.
    pub async fn stand_by(&self, node: &CatalogNode) -> Infallible {
        let (mut changes, network) = (node.follower.changes(), self.network(node));
        let (mut copy, mut last_stood_by) = (None, Some(Instant::now()));
        let (mut urged_by, mut urging) = (self.standby.urged_by.subscribe(), None);
        loop {
            changes.mark_unchanged();
            // The leader may know before this node that it is a standby.
            let rest = if urging.is_some() || standbys(&node.follower.latest()).contains(&node.id) {
                last_stood_by = Some(Instant::now());
                match self.refresh(urging.or(node.client.leader()), &network, &mut copy).await {
                    Ok(entries) => Some(if entries >= BUSY_ENTRIES { BUSY_REST } else { REST }),
                    Err(error) => {
                        tracing::debug!(%error, "this standby's copy of the catalog is behind");
                        None
                    }
                }
            } else {
                copy = None;
                if last_stood_by.take_if(|at| at.elapsed() > FORMER_COPY_STAYS).is_some() {
                    let dir = self.dir.clone();
                    let _ = blocking(move || standby_file::remove(&dir)).await;
                }
                Some(LOOK_EVERY)
            };
            let is_due = async {
                sleep(rest.unwrap_or(REST)).await;
                match rest {
                    Some(_) => drop(changes.changed().await),
                    // Only the leader answers this, so it shows who leads now.
                    None => drop(node.client.ask::<bool>(Request::Contains(HistoryMark::default())).await),
                }
            };
            urging = tokio::select! {
                biased;
                _ = urged_by.changed() => *urged_by.borrow_and_update(),
                () = is_due => None,
            };
        }
    }

    /// Gives the number of entries that it has appended.
    async fn refresh(&self, leader: Option<NodeId>, network: &Network, copy: &mut Option<StandbyFile>) -> Result<u64> {
        let leader = leader.ok_or_else(no_majority)?;
        let (asked, before) = (Frame::now(), copy.as_ref().and_then(StandbyFile::last_entry));
        let after = before.filter(|_| copy.as_ref().is_some_and(|copy| !copy.is_mostly_log()));
        let (peer, mut fresh) = (network.peer(leader), None);
        let mut channel = peer.begin(Message::Copy(after)).await?;
        loop {
            let frame: Option<Frame> = peer.next_answer(&mut channel).await?;
            if let Some(Frame::State(_)) = frame {
                let dir = self.dir.clone();
                fresh = Some(blocking(move || StandbyFile::create(&dir)).await?);
            }
            // After an error of the disk the file is not written again.
            let slot = if fresh.is_some() { &mut fresh } else { &mut *copy };
            let mut file = slot.take().ok_or_else(|| Error::internal("the leader has sent entries without a state"))?;
            let Some(frame) = frame else {
                let file = blocking(move || file.append(&asked).and_then(|()| file.commit()).map(|()| file)).await?;
                let index = |entry: Option<LogId>| entry.map_or(0, |entry| entry.index);
                self.standby.copied.send_replace(index(file.last_entry()));
                return Ok(index(copy.insert(file).last_entry()).saturating_sub(index(before)));
            };
            *slot = Some(blocking(move || file.append(&frame).map(|()| file)).await?);
        }
    }
}

impl Voter {
    /// Sends all that was acknowledged before this call: the entries `after` one, or the state if the log lacks that one.
    pub(crate) async fn send_copy(&self, after: Option<LogId>, channel: &mut Channel) -> Result<()> {
        if !(self.is_leader() && self.confirmer.is_current().await) {
            return Err(Error::new(SqlState::NODE_UNAVAILABLE, "this voter does not lead"));
        }
        let mut send = async |frame: Frame| {
            let answer = model::encode(&Ok::<_, Error>(Some(frame)));
            channel.send(model::encode(&(None::<Reading>, answer))).await
        };
        let log = Log(self.machine.disk.clone());
        let is_logged = {
            let log = log.clone();
            move |id: LogId| Ok(log.0.log_file.marks().purged == Some(id) || log.id_at(id.index)? == Some(id))
        };
        let (mut sent, mut rows): (_, Image) = match after {
            Some(after) if blocking(move || is_logged(after)).await? => (after.index, Box::new(std::iter::empty())),
            _ => {
                let image = self.machine.image().await?;
                let last = image.meta.last_log_id.ok_or_else(|| Error::internal("the catalog is empty"))?;
                send(Frame::State(image.meta)).await?;
                (last.index, image.snapshot)
            }
        };
        // The entries go between the pieces of a large state, since the log may be trimmed before that has been sent.
        loop {
            let applied = self.machine.applied().borrow().log_index;
            while sent < applied {
                let log = log.clone();
                let mut entries = blocking(move || log.batch_from(sent + 1)).await?;
                entries.truncate((applied - sent) as usize);
                if entries.first().is_none_or(|first| first.log_id.index != sent + 1) {
                    return Err(Error::internal("the log has been trimmed meanwhile"));
                }
                sent += entries.len() as u64;
                send(Frame::Entries(entries)).await?;
            }
            let piece;
            (piece, rows) = blocking(move || io::Result::Ok((rows.next().transpose()?, rows))).await?;
            let Some(piece) = piece else {
                self.office.lock().safeguard.are_silent = false;
                return Ok(());
            };
            send(Frame::Rows(piece)).await?;
        }
    }
}
