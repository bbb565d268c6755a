//! Gives the free pages of the state's file back to the disk (journal 3401).
//!
//! The file grows to hold a burst of commits, and redb shrinks it only if all of its end is free. Moving the pages down holds
//! up this voter's commits, for a time that depends on the pages in use. So it waits until most are free.

use std::{path::Path, time::Duration};

use memory::DiskSpace;
use model::Result;
use tokio::time::{Instant, sleep};

use crate::{disk::blocking, voter::Voter};

const LOOK_EVERY: Duration = Duration::from_secs(10);

/// Counting the pages reads all of them, and may take this part of the time.
const COUNTING_ONE_IN: u32 = 100;

const LEAST_GAIN_BYTES: u64 = 16 << 20;

/// On a disk with ample room, it waits until hardly anything is committed between two looks, and moves at most so much.
const QUIET_BYTES: usize = 64 << 10;
const MOST_MOVED_BYTES: u64 = 64 << 20;

/// A busy file soon grows again. Room is short if the free pages are more than the disk has left.
fn is_worth_it(file_bytes: u64, used_bytes: u64, room_bytes: u64, is_quiet: bool) -> bool {
    let gain_bytes = file_bytes.saturating_sub(used_bytes);
    gain_bytes >= LEAST_GAIN_BYTES.max(used_bytes)
        && (gain_bytes > room_bytes || is_quiet && used_bytes <= MOST_MOVED_BYTES)
}

impl Voter {
    pub(super) async fn keep_shrinking(&self, dir: &Path) -> Result<()> {
        let (mut rest, mut counted_at) = (LOOK_EVERY, None);
        loop {
            let log_bytes = || self.machine.applied().borrow().log_bytes;
            let before = log_bytes();
            sleep(rest).await;
            let (disk, dir, began, now) = (self.machine.disk.clone(), dir.to_owned(), Instant::now(), log_bytes());
            let is_quiet = now - before <= QUIET_BYTES;
            let has_changed = counted_at.replace((now, is_quiet)) != Some((now, is_quiet));
            let look = move || {
                let (file_bytes, room_bytes) = (disk.file_bytes()?, DiskSpace::of(&dir)?.room_bytes());
                let may_be =
                    is_worth_it(file_bytes, 0, room_bytes, is_quiet) && (has_changed || file_bytes > room_bytes);
                Ok(may_be && is_worth_it(file_bytes, disk.used_bytes()?, room_bytes, is_quiet))
            };
            let is_due = blocking(look).await.unwrap_or(false);
            if is_due && !self.machine.disk.shrink().await? {
                counted_at = None;
            }
            rest = LOOK_EVERY.max(began.elapsed() * COUNTING_ONE_IN);
        }
    }
}

#[cfg(test)]
mod tests {
    use catalog_state::state::rows::ROWS;

    use crate::disk::Disk;

    #[tokio::test]
    async fn the_file_shrinks_to_its_rows_and_goes_on_taking_checkpoints() {
        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::open(dir.path()).unwrap();
        let put =
            |key: u8| disk.write(|it| Ok(it.open_table(ROWS)?.insert(&[key][..], &[key; 100_000][..]).map(drop)?));
        (1..=200).for_each(|key| put(key).unwrap());
        disk.write(|it| Ok(it.open_table(ROWS)?.retain(|key, _| key[0] % 20 == 0)?)).unwrap();
        let reader = disk.rows().unwrap();
        assert!(!disk.shrink().await.unwrap() && disk.file_bytes().unwrap() > 20_000_000);
        drop(reader);
        assert!(disk.shrink().await.unwrap() && disk.file_bytes().unwrap() < 2 * disk.used_bytes().unwrap());
        put(1).unwrap();
        disk.checkpoint().await.unwrap();
        put(2).unwrap();
        drop(disk);

        let disk = Disk::open(dir.path()).unwrap();
        let rows = disk.rows().unwrap();
        let has = |key: &u8| rows.0.get_owned(&[*key][..]).unwrap().is_some_and(|it| it.value() == [*key; 100_000]);
        assert!((1..=200).filter(has).eq([1].into_iter().chain((20..=200).step_by(20))));
    }
}
