use std::collections::{BTreeMap, BTreeSet, VecDeque};

use catalog_state::{IntentId, state::readable::Readable};
use model::Version;

const LEASE_TICKS: usize = timeouts::ticks(timeouts::LEASE, timeouts::LEADER_TICK);

/// They are listed in a command, and in the answer to every sweep. Beyond so many, all later versions keep their files.
const MOST_HELD_VERSIONS: usize = 1024;

/// Who still needs old versions and open intents. Only the leader knows, and a new leader starts by waiting one lease.
///
/// Safety never rests on this. A lease that ends too soon makes a query fail below the GC watermark, or a commit find
/// its intent aborted. It counts ticks, not time, so neither a pause of the leader nor a jump of its clock ends one.
#[derive(Default)]
pub struct Leases {
    /// For each recent tick, the oldest version that was handed out or renewed during it. So a pin costs no entry and
    /// needs no release, and a query that is shorter than the renewal period sends nothing more.
    oldest: VecDeque<Version>,
    /// The versions that were renewed one by one, each with the ticks that are left of its lease.
    held: BTreeMap<Version, usize>,
    /// Those of them that a node has renewed, and not only the leader for a bookmark.
    pinned: BTreeMap<Version, usize>,
    /// For how many ticks each open intent has not been renewed.
    silent: BTreeMap<IntentId, usize>,
}

#[derive(Debug, PartialEq)]
pub struct Lapsed {
    /// No lease covers a version below this.
    pub gc_watermark: Version,
    /// Nor any other than these.
    pub readable: Readable,
    /// Only bookmarks keep a version below this.
    pub oldest_pin: Version,
    pub intents: Vec<IntentId>,
}

impl Leases {
    /// Unlike `renew`, it keeps no files for the versions between the pins.
    pub fn renew_each(&mut self, pins: &[Version], intents: &[IntentId]) {
        self.pinned.extend(pins.iter().map(|&pin| (pin, LEASE_TICKS)));
        self.keep_files_of(pins);
        self.renew(None, intents);
    }

    /// Unlike `renew_each`, it holds up no drain.
    pub fn keep_files_of(&mut self, versions: &[Version]) {
        self.held.extend(versions.iter().map(|&version| (version, LEASE_TICKS)));
    }

    pub fn renew(&mut self, oldest_pin: Option<Version>, intents: &[IntentId]) {
        if let (Some(pin), Some(oldest)) = (oldest_pin, self.oldest.back_mut()) {
            *oldest = pin.min(*oldest);
        }
        for intent in intents {
            self.silent.remove(intent);
        }
    }

    pub fn tick(&mut self, latest: Version, open: &BTreeSet<IntentId>) -> Lapsed {
        self.oldest.push_back(latest);
        let mut from = Version(0);
        if self.oldest.len() > LEASE_TICKS {
            from = self.oldest.iter().copied().fold(latest, Version::min);
            self.oldest.pop_front();
        }
        let oldest_pin = self.pinned.keys().next().map_or(from, |&pin| pin.min(from));
        let from = self.held.keys().nth(MOST_HELD_VERSIONS).map_or(from, |&first_unlisted| first_unlisted.min(from));
        let readable = Readable { from, held: self.held.range(..from).map(|(&version, _)| version).collect() };
        let gc_watermark = readable.held.first().copied().unwrap_or(from);
        for leases in [&mut self.held, &mut self.pinned] {
            leases.retain(|_, ticks| {
                *ticks -= 1;
                *ticks > 0
            });
        }
        self.silent =
            open.iter().map(|intent| (*intent, self.silent.get(intent).map_or(0, |ticks| ticks + 1))).collect();
        let intents =
            self.silent.iter().filter(|(_, ticks)| **ticks >= LEASE_TICKS).map(|(intent, _)| *intent).collect();
        Lapsed { gc_watermark, readable, oldest_pin, intents }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_gc_watermark_stays_a_lease_behind_and_below_renewed_pins() {
        let mut leases = Leases::default();
        let mut gc_watermarks = Vec::new();
        for tick in 1..=100 {
            gc_watermarks.push(leases.tick(Version(tick), &BTreeSet::new()).gc_watermark.0);
            if tick % 5 == 0 && (15..=50).contains(&tick) {
                leases.renew(Some(Version(10)), &[]);
            }
        }
        assert_eq!(gc_watermarks[..30], [0; 30]);
        assert_eq!(gc_watermarks[30..40], [1, 2, 3, 4, 5, 6, 7, 8, 9, 10]);
        assert_eq!(gc_watermarks[40..80], [10; 40]);
        assert_eq!(gc_watermarks[80], 51);
    }

    #[test]
    fn a_pin_that_is_renewed_by_itself_holds_the_watermark_and_no_later_version() {
        let mut leases = Leases::default();
        for tick in 1..=100 {
            let Lapsed { gc_watermark, readable, .. } = leases.tick(Version(tick), &BTreeSet::new());
            if tick % 5 == 0 && (15..=50).contains(&tick) {
                leases.renew_each(&[Version(10)], &[]);
            }
            assert_eq!(readable.from.0, tick.saturating_sub(30));
            assert_eq!(readable.contains(Version(10)), tick <= 80);
            assert_eq!(gc_watermark, if (41..=80).contains(&tick) { Version(10) } else { readable.from });
        }
    }

    #[test]
    fn only_a_silent_intent_lapses() {
        let mut leases = Leases::default();
        let open = BTreeSet::from([IntentId(1), IntentId(2)]);
        for _ in 0..LEASE_TICKS {
            assert_eq!(leases.tick(Version(1), &open).intents, []);
            leases.renew(None, &[IntentId(2)]);
        }
        assert_eq!(leases.tick(Version(1), &open).intents, [IntentId(1)]);
    }
}
