//! Makes a test wait until the machine has room for its cluster, so that a small machine is only slower.
//!
//! Cargo runs one test for each core, whether it starts one node or thirty.

use std::{
    fs,
    sync::LazyLock,
    thread::{self, ThreadId},
};

use parking_lot::{Condvar, Mutex};

/// Nodes mostly wait. At this rate the usual cluster, of three nodes with two threads, takes one core.
const THREADS_PER_CORE: u64 = 6;

/// Assumed where the system does not say.
const USUAL_MEMORY_BYTES: u64 = 8 << 30;

/// The other half of the memory is for the nodes' files and the tests themselves.
static MACHINE: LazyLock<Room> = LazyLock::new(|| {
    let cores = thread::available_parallelism().map_or(1, usize::from) as u64;
    Room::new(Demand { threads: cores * THREADS_PER_CORE, memory_bytes: memory_bytes() / 2, disks: 1 })
});

#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    pub threads: u64,
    pub memory_bytes: u64,
    pub disks: u64,
}

/// A part of the machine, which is given back when this is dropped.
pub struct Claim<'a> {
    room: &'a Room,
    id: u64,
}

impl Claim<'static> {
    /// Blocks until the demand fits, or until no other test holds anything. Tests are admitted in the order in which they ask.
    ///
    /// A test is known by its thread. Only its first claim waits, since two tests that each held one cluster and waited
    /// for a second would wait for ever.
    pub fn wait(demand: Demand) -> Self {
        MACHINE.claim(demand)
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        self.room.state.lock().held.retain(|held| held.id != self.id);
        self.room.changed.notify_all();
    }
}

struct Room {
    capacity: Demand,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    held: Vec<Held>,
    waiting: Vec<(u64, Demand)>,
    claims: u64,
}

struct Held {
    id: u64,
    test: ThreadId,
    demand: Demand,
}

impl Room {
    fn new(capacity: Demand) -> Self {
        Self { capacity, state: Mutex::default(), changed: Condvar::new() }
    }

    fn claim(&self, demand: Demand) -> Claim<'_> {
        let (mut state, test) = (self.state.lock(), thread::current().id());
        state.claims += 1;
        let id = state.claims;
        if !state.held.iter().any(|held| held.test == test) {
            state.waiting.push((id, demand));
            self.changed
                .wait_while(&mut state, |state| self.next(state) != Some(id) || !self.fits(demand, &state.held));
            state.waiting.retain(|(waiter, _)| *waiter != id);
            self.changed.notify_all();
        }
        state.held.push(Held { id, test, demand });
        Claim { room: self, id }
    }

    /// A test that waits for the disk keeps nobody from the cores.
    fn next(&self, state: &State) -> Option<u64> {
        let has_disk = |demand: &Demand| self.fits(Demand { disks: demand.disks, ..Demand::default() }, &state.held);
        state.waiting.iter().find(|(_, demand)| has_disk(demand)).map(|(id, _)| *id)
    }

    fn fits(&self, demand: Demand, held: &[Held]) -> bool {
        let resources: [fn(Demand) -> u64; 3] = [|it| it.threads, |it| it.memory_bytes, |it| it.disks];
        resources.into_iter().all(|of| {
            let used: u64 = held.iter().map(|held| of(held.demand)).sum();
            used == 0 || of(demand) == 0 || used + of(demand) <= of(self.capacity)
        })
    }
}

/// The machine's memory, or a container's limit if that is less.
fn memory_bytes() -> u64 {
    let number = |file, label| {
        let text = fs::read_to_string(file).ok()?;
        text.lines().find_map(|line| line.strip_prefix(label))?.split_whitespace().next()?.parse::<u64>().ok()
    };
    let limits = [number("/proc/meminfo", "MemTotal:").map(|kib| kib << 10), number("/sys/fs/cgroup/memory.max", "")];
    limits.into_iter().flatten().min().unwrap_or(USUAL_MEMORY_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn threads(threads: u64) -> Demand {
        Demand { threads, ..Demand::default() }
    }

    fn until_waiting(room: &Room, tests: usize) {
        while room.state.lock().waiting.len() != tests {
            thread::yield_now();
        }
    }

    #[test]
    fn a_test_gets_more_than_the_machine_has_if_it_is_alone() {
        let room = Room::new(threads(4));
        let _clusters = [room.claim(threads(64)), room.claim(threads(64))];
        assert_eq!(room.state.lock().held.len(), 2);
    }

    #[test]
    fn a_small_cluster_does_not_pass_a_large_one_that_waits() {
        let (room, admitted) = (Room::new(threads(4)), Mutex::new(Vec::new()));
        let run = |count| {
            let _claim = room.claim(threads(count));
            admitted.lock().push(count);
        };
        thread::scope(|scope| {
            let first = room.claim(threads(1));
            scope.spawn(|| run(4));
            until_waiting(&room, 1);
            scope.spawn(|| run(1));
            until_waiting(&room, 2);
            drop(first);
        });
        assert_eq!(*admitted.lock(), [4, 1]);
    }

    #[test]
    fn each_resource_is_counted_by_itself() {
        let room = Room::new(Demand { threads: 4, memory_bytes: 10, disks: 1 });
        let held =
            [Held { id: 1, test: thread::current().id(), demand: Demand { threads: 1, memory_bytes: 6, disks: 1 } }];
        let fits = |threads, memory_bytes, disks| room.fits(Demand { threads, memory_bytes, disks }, &held);
        assert_eq!([fits(3, 4, 0), fits(4, 4, 0), fits(3, 5, 0), fits(3, 4, 1)], [true, false, false, false]);
    }
}
