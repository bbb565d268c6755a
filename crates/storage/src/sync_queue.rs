//! The order in which new files are made durable, as a state machine without I/O.
//!
//! A file needs a sync of its own, and then one of its folder, for its name. The second joins the end of the queue, and all
//! files that are named in that folder meanwhile share it. This is a group commit: an idle disk makes nobody wait for a
//! group, and the busier it is, the larger the groups are. Files that go into a pack share all of their syncs in that way.

use std::{
    collections::{HashMap, VecDeque},
    ops::Range,
    path::{Path, PathBuf},
};

use model::Result;
use tokio::sync::oneshot;

/// The files of one append to a pack. Its end is a sign of progress, which waiting writers must see every few seconds.
const MOST_PACKED_AT_ONCE: usize = 32;

/// Is told whether its file is durable.
pub(crate) type Waiter = oneshot::Sender<Result<()>>;

/// It is as long as the files that writers have in flight, and they limit those.
pub(crate) struct SyncQueue<File> {
    jobs: VecDeque<Job<File>>,
    /// Who waits for each folder's sync that has not begun. One that has begun may miss a later name.
    groups: HashMap<PathBuf, Vec<Waiter>>,
    /// They wait for the next `Job::Pack`. There is one such job at a time, in the queue or under way.
    unpacked: VecDeque<(File, PathBuf, Waiter)>,
    is_packing: bool,
    threads: usize,
    begun: u64,
    finished: u64,
}

pub(crate) enum Job<File> {
    /// Sync the file, give it this name, and call `file_synced`.
    File(File, PathBuf, Waiter),
    /// Sync the folder, and call `folder_synced`.
    Folder(PathBuf, Vec<Waiter>),
    /// Append the files to a pack under these names, sync that, and call `pack_synced`.
    Pack(Vec<(File, PathBuf, Waiter)>),
}

impl<File> Default for SyncQueue<File> {
    fn default() -> Self {
        let (jobs, groups, unpacked, is_packing, threads, begun, finished) = Default::default();
        Self { jobs, groups, unpacked, is_packing, threads, begun, finished }
    }
}

impl<File> SyncQueue<File> {
    /// Says whether the caller must start a thread, which takes jobs until there is none.
    pub fn push(&mut self, file: File, path: PathBuf, waiter: Waiter, most_threads: usize) -> bool {
        self.push_job(Job::File(file, path, waiter));
        self.take_thread(most_threads)
    }

    /// As `push`.
    pub fn push_to_pack(&mut self, file: File, path: PathBuf, waiter: Waiter, most_threads: usize) -> bool {
        self.unpacked.push_back((file, path, waiter));
        if std::mem::replace(&mut self.is_packing, true) {
            return false;
        }
        self.push_job(Job::Pack(Vec::new()));
        self.take_thread(most_threads)
    }

    /// For a thread that takes jobs.
    pub fn push_job(&mut self, job: Job<File>) {
        self.jobs.push_back(job);
    }

    fn take_thread(&mut self, most_threads: usize) -> bool {
        let needs_thread = self.threads < most_threads;
        self.threads += usize::from(needs_thread);
        needs_thread
    }

    /// After None the thread must end.
    pub fn next_job(&mut self) -> Option<Job<File>> {
        let mut job = self.jobs.pop_front();
        self.begun += u64::from(job.is_some());
        match &mut job {
            Some(Job::Folder(folder, waiters)) => *waiters = self.groups.remove(folder).unwrap_or_default(),
            Some(Job::Pack(files)) => files.extend(self.unpacked.drain(..self.unpacked.len().min(MOST_PACKED_AT_ONCE))),
            Some(Job::File(..)) => {}
            None => self.threads -= 1,
        }
        job
    }

    pub fn file_synced(&mut self, folder: &Path, waiter: Waiter, outcome: Result<()>) {
        if outcome.is_err() {
            return drop(waiter.send(outcome));
        }
        self.finished += 1;
        let group = self.groups.entry(folder.into()).or_default();
        if group.is_empty() {
            self.jobs.push_back(Job::Folder(folder.into(), Vec::new()));
        }
        group.push(waiter);
    }

    /// A sync that fails, fails its whole group. Another try could succeed and yet not have written their names.
    pub fn folder_synced(&mut self, group: Vec<Waiter>, outcome: Result<()>) {
        self.finished += u64::from(outcome.is_ok());
        group.into_iter().for_each(|waiter| drop(waiter.send(outcome.clone())));
    }

    pub fn pack_synced(&mut self, group: Vec<Waiter>, outcome: Result<()>) {
        if !group.is_empty() {
            self.folder_synced(group, outcome);
        }
        self.is_packing = !self.unpacked.is_empty();
        self.jobs.extend(self.is_packing.then(|| Job::Pack(Vec::new())));
    }

    /// The jobs that wait for a thread, numbered in the order in which they came.
    pub fn waiting(&self) -> Range<u64> {
        self.begun..self.begun + self.jobs.len() as u64
    }

    /// The syncs that have succeeded.
    pub fn finished(&self) -> u64 {
        self.finished
    }
}

#[cfg(test)]
mod tests {
    use model::Error;

    use super::*;

    fn push(queue: &mut SyncQueue<()>, path: &str) -> oneshot::Receiver<Result<()>> {
        let (waiter, outcome) = oneshot::channel();
        queue.push((), path.into(), waiter, 1);
        outcome
    }

    /// Syncs files until a folder's sync begins.
    fn next_group(queue: &mut SyncQueue<()>) -> Vec<Waiter> {
        loop {
            match queue.next_job().unwrap() {
                Job::File((), path, waiter) => queue.file_synced(path.parent().unwrap(), waiter, Ok(())),
                Job::Folder(_, group) => return group,
                Job::Pack(files) => return files.into_iter().map(|(.., waiter)| waiter).collect(),
            }
        }
    }

    #[test]
    fn a_shared_sync_that_fails_fails_every_file_in_it_and_no_other() {
        let mut queue = SyncQueue::default();
        let outcomes = ["a/1", "b/1", "a/2", "b/2"].map(|path| push(&mut queue, path));
        for outcome in [Err(Error::internal("the disk has failed")), Ok(())] {
            let group = next_group(&mut queue);
            queue.folder_synced(group, outcome);
        }
        assert_eq!(outcomes.map(|mut outcome| outcome.try_recv().unwrap().is_ok()), [false, true, false, true]);
        assert!(queue.next_job().is_none());
    }

    #[test]
    fn a_file_shares_no_sync_that_began_before_it_had_its_name() {
        let mut queue = SyncQueue::default();
        let mut early = push(&mut queue, "a/1");
        let under_way = next_group(&mut queue);
        let mut late = push(&mut queue, "a/2");
        let next = next_group(&mut queue);
        queue.folder_synced(under_way, Ok(()));
        assert!(early.try_recv().is_ok() && late.try_recv().is_err());
        queue.folder_synced(next, Ok(()));
        assert_eq!(late.try_recv(), Ok(Ok(())));
    }

    #[test]
    fn files_that_come_during_an_append_share_the_next_and_its_outcome() {
        let mut queue = SyncQueue::default();
        let push = |queue: &mut SyncQueue<()>| {
            let (waiter, outcome) = oneshot::channel();
            queue.push_to_pack((), "a/1".into(), waiter, 4);
            outcome
        };
        let mut first = push(&mut queue);
        let under_way = next_group(&mut queue);
        let later = [(); 3].map(|()| push(&mut queue));
        assert!(queue.waiting().is_empty());
        queue.pack_synced(under_way, Ok(()));
        let next = next_group(&mut queue);
        queue.pack_synced(next, Err(Error::internal("the disk has failed")));
        assert_eq!(first.try_recv(), Ok(Ok(())));
        assert!(later.into_iter().all(|mut it| it.try_recv().unwrap().is_err()) && queue.next_job().is_none());
    }

    #[test]
    fn threads_are_limited_and_one_that_has_ended_is_replaced() {
        let mut queue = SyncQueue::default();
        let starts_thread = |queue: &mut SyncQueue<()>| queue.push((), "a/1".into(), oneshot::channel().0, 2);
        assert_eq!([(); 3].map(|()| starts_thread(&mut queue)), [true, true, false]);
        assert_eq!(queue.waiting(), 0..3);
        while queue.next_job().is_some() {}
        assert_eq!(queue.waiting(), 3..3);
        assert_eq!([(); 2].map(|()| starts_thread(&mut queue)), [true, false]);
    }
}
