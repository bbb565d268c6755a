//! Tells the catalog whether this node's disk is full, so that new replicas go to others, and commits are not inlined.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use catalog::Step;
use memory::TheNode;
use model::ShardId;
use parking_lot::Mutex;
use storage::Disk;
use timeouts::PROBE_EVERY;
use tokio::time::{Instant, sleep, timeout};

use crate::Shards;

/// A replica that did not fit is taken away, and its files with it. That room must not draw the same replica back at once.
const SHORTAGE_REMEMBERED: Duration = Duration::from_secs(600);

/// Voters write inlined rows without a look at their free space. So inlining ends this far from the reserve, which is for
/// what may be committed meanwhile.
const INLINING_MARGIN_BYTES: u64 = 64 << 20;

#[derive(Default)]
pub(crate) struct Room {
    is_full: AtomicBool,
    is_nearly_full: AtomicBool,
    /// Whether the last probe could not write for lack of room, whatever the disk says of its free space.
    had_no_room: AtomicBool,
    /// Held during a look at the free space, so that a disk which hangs takes only one thread.
    looking: Arc<tokio::sync::Mutex<()>>,
    look_hangs: AtomicBool,
    /// The bytes that were last found not to fit, and when.
    shortage: Mutex<Option<(u64, Instant)>>,
}

impl Room {
    /// The disk counts as full until it has room for so many bytes.
    pub fn lacks(&self, bytes: u64) {
        *self.shortage.lock() = Some((bytes, Instant::now()));
    }

    /// Whether the last probe found no room for a single byte.
    pub fn is_refusing(&self) -> bool {
        self.had_no_room.load(Relaxed)
    }

    /// After each probe of the disk. It blocks.
    pub fn probed(&self, disk: &Disk, had_no_room: bool) {
        let shortage = self.shortage.lock().filter(|(_, since)| since.elapsed() < SHORTAGE_REMEMBERED);
        let is_short = shortage.is_some_and(|(bytes, _)| disk.check_room(bytes).is_err());
        self.is_full.store(had_no_room || is_short, Relaxed);
        self.had_no_room.store(had_no_room, Relaxed);
        self.look(disk);
    }

    fn look(&self, disk: &Disk) {
        self.is_nearly_full.store(disk.check_room(INLINING_MARGIN_BYTES).is_err(), Relaxed);
        self.look_hangs.store(false, Relaxed);
    }
}

impl Shards {
    /// Before a transaction's first write, since the disk may have filled since the last probe. If the disk does not answer,
    /// what it said last stands.
    pub async fn look_at_room(&self) {
        if self.inline_limit_bytes() == 0 || self.0.room.look_hangs.load(Relaxed) {
            return;
        }
        let look = async {
            let (turn, this) = (self.0.room.looking.clone().lock_owned().await, self.clone());
            memory::spawn_blocking(TheNode, move || {
                let _turn = turn;
                this.0.room.look(&this.0.disk)
            })
            .await
        };
        if timeout(PROBE_EVERY, look).await.is_err() {
            self.0.room.look_hangs.store(true, Relaxed);
        }
    }

    /// Whether inlined rows would leave the voters' reserves alone. A voter's report takes a few seconds, and disks tend
    /// to fill together, so this node's own disk serves as the early warning.
    pub fn disks_have_room_to_inline(&self) -> bool {
        let latest = self.0.catalog.latest();
        let mut voters = latest.voters().iter().filter_map(|&voter| latest.member(voter));
        let Room { is_nearly_full, had_no_room, .. } = &self.0.room;
        !is_nearly_full.load(Relaxed) && !had_no_room.load(Relaxed) && voters.all(|voter| !voter.is_full)
    }

    /// A new replica and a split each need room for all of the shard.
    pub(crate) fn lacks_room_for_shard(&self, shard: ShardId) {
        self.0.room.lacks(self.0.catalog.kept_segments(shard).map(|segment| segment.bytes).sum());
    }

    pub(crate) async fn report_room(&self) -> Infallible {
        loop {
            let (me, is_full) = (self.0.me, self.0.room.is_full.load(Relaxed));
            if self.0.catalog.latest().member(me).is_some_and(|member| member.is_full != is_full) {
                tracing::warn!("the disk {}", if is_full { "has no room for more segments" } else { "has room again" });
                let _ = self.0.catalog.take_steps(vec![Step::SetFull(me, is_full)]).await;
            }
            sleep(PROBE_EVERY / 2).await;
        }
    }
}
