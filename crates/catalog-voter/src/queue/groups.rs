//! What the running statements take of the nodes of each replica group (journal 3241).
//!
//! Tickets and room bound what one node has to hold. A query within a group takes nothing of the others' nodes.

use catalog_copy::claim::Room;
use placement::REPLICAS;

/// An amount, such as tickets or percents of the room, on a node of each group.
#[derive(Clone, Copy, Default)]
pub(super) struct PerGroup([usize; REPLICAS]);

impl PerGroup {
    /// A statement that is in no group counts for all.
    pub(super) fn sum(amounts: impl Iterator<Item = (Room, usize)>) -> Self {
        let mut sums = Self::default();
        for (room, amount) in amounts {
            let groups = room.group().map_or(0..REPLICAS, |group| index(group)..index(group) + 1);
            sums.0[groups].iter_mut().for_each(|sum| *sum += amount);
        }
        sums
    }

    pub(super) fn emptiest(self) -> u8 {
        (0..REPLICAS as u8).min_by_key(|&group| self.of(Some(group))).unwrap_or(0)
    }

    /// On the nodes of a group, or on the fullest of all nodes.
    pub(super) fn of(self, group: Option<u8>) -> usize {
        group.map_or_else(|| self.0.into_iter().max().unwrap_or(0), |group| self.0[index(group)])
    }
}

fn index(group: u8) -> usize {
    usize::from(group) % REPLICAS
}

/// Where a query should run that `needs` so much room: where that fits, and there beside the fewest others. Among equal
/// groups it stays in the one that it was `planned` for.
pub(super) fn choose(planned: u8, needs: usize, tickets: PerGroup, room: PerGroup) -> u8 {
    let rank = |&group: &u8| {
        let taken = room.of(Some(group));
        (needs > 0 && taken + needs > 100, tickets.of(Some(group)), taken, group != planned)
    };
    (0..REPLICAS as u8).min_by_key(rank).unwrap_or(planned)
}

#[cfg(test)]
mod tests {
    use catalog_copy::claim::{Claim, Class, TicketLimits, Word};
    use proptest::prelude::*;
    use tokio::sync::watch;

    use super::{super::Queue, *};

    const TICKETS: usize = 4;

    fn queue() -> Queue {
        let mut queue = Queue::default();
        queue.open(TicketLimits { short: 4, heavy: TICKETS });
        queue
    }

    fn claim(queue: &mut Queue, room: Room) -> watch::Receiver<Word> {
        queue.claim(Claim { room, ..Claim::new("ann", Class::Heavy, false) })
    }

    fn words(claims: &[watch::Receiver<Word>]) -> Vec<Word> {
        claims.iter().map(|claim| *claim.borrow()).collect()
    }

    #[test]
    fn a_burst_that_was_planned_for_one_group_is_spread_over_all_and_each_has_its_own_tickets() {
        let mut queue = queue();
        let burst = [(); 13].map(|()| claim(&mut queue, Room::InGroup { group: 1, percent: 0 }));
        assert_eq!(words(&burst[..12]), [1, 0, 2].map(Word::GrantedIn).repeat(TICKETS));
        assert_eq!(words(&burst[12..]), [Word::Wait]);
    }

    #[test]
    fn each_group_has_its_own_short_tickets_and_a_statement_on_all_nodes_is_not_passed() {
        let mut queue = queue();
        let short = |queue: &mut Queue, room| queue.claim(Claim { room, ..Claim::new("ann", Class::Short, true) });
        let in_group = Room::InGroup { group: 1, percent: 0 };
        let mut burst = Vec::from([(); 12].map(|()| short(&mut queue, in_group)));
        assert_eq!(words(&burst), [1, 0, 2].map(Word::GrantedIn).repeat(4));
        let waiting = [Room::Percent(0), in_group].map(|room| short(&mut queue, room));
        burst.drain(..2);
        queue.advance();
        assert_eq!(words(&waiting), [Word::Wait; 2]);
        burst.remove(0);
        queue.advance();
        assert_eq!(words(&waiting), [Word::Granted, Word::Wait]);
    }

    #[test]
    fn each_group_has_its_own_room_and_a_query_on_all_nodes_waits_for_the_fullest() {
        let mut queue = queue();
        let mut running = Vec::from([(); 4].map(|()| claim(&mut queue, Room::InGroup { group: 0, percent: 50 })));
        assert_eq!(words(&running), [0, 1, 2, 0].map(Word::GrantedIn));
        let waiting = [Room::Percent(50), Room::InGroup { group: 1, percent: 50 }].map(|it| claim(&mut queue, it));
        assert_eq!(words(&waiting), [Word::Wait; 2]);
        running.remove(0);
        queue.advance();
        assert_eq!(words(&waiting), [Word::Granted, Word::Wait]);
    }

    #[test]
    fn a_new_leader_leaves_running_queries_in_their_groups() {
        let mut queue = queue();
        let held = Claim {
            held: true,
            room: Room::InGroup { group: 0, percent: 0 },
            ..Claim::new("ann", Class::Heavy, false)
        };
        let _held = [(); 2].map(|()| queue.claim(held.clone()));
        let next = [(); 4].map(|()| claim(&mut queue, held.room));
        assert_eq!(words(&next), [1, 2, 1, 2].map(Word::GrantedIn));
    }

    fn any_room() -> impl Strategy<Value = Room> {
        let in_group = (0..3_u8, 0..=50_u8).prop_map(|(group, percent)| Room::InGroup { group, percent });
        prop_oneof![1 => (0..=50_u8).prop_map(Room::Percent), 4 => in_group]
    }

    proptest! {
        /// Each step is an arrival, or the end of a running statement.
        #[test]
        fn no_node_is_overbooked_and_none_is_passed_for_a_ticket(
            steps in prop::collection::vec((prop::option::weighted(0.6, any_room()), any::<prop::sample::Index>()), 0..120),
        ) {
            let (mut queue, mut claims) = (queue(), Vec::new());
            let waits = |claim: &(Room, watch::Receiver<Word>)| *claim.1.borrow() == Word::Wait;
            let percent = |room: Room| match room {
                Room::Percent(percent) | Room::InGroup { percent, .. } if usize::from(percent) * TICKETS > 100 => percent.into(),
                _ => 0,
            };
            for (arrival, ending) in steps {
                let running = Vec::from_iter((0..claims.len()).filter(|&at| !waits(&claims[at])));
                let waited = Vec::from_iter(claims.iter().filter(|it| waits(it)).map(|it| (it.0, it.1.clone())));
                match arrival {
                    Some(room) if waited.len() < super::super::MAX_WAITING => claims.push((room, claim(&mut queue, room))),
                    _ if !running.is_empty() => drop(claims.remove(*ending.get(&running))),
                    _ => {}
                }
                queue.advance();
                let placed = || claims.iter().filter(|it| !waits(it)).map(|(room, word)| match *word.borrow() {
                    Word::GrantedIn(group) => room.in_group(group),
                    _ => *room,
                });
                prop_assert!(PerGroup::sum(placed().map(|room| (room, 1))).of(None) <= TICKETS);
                prop_assert!(PerGroup::sum(placed().map(|room| (room, percent(room)))).of(None) <= 100);
                prop_assert!(claims.is_empty() || placed().count() > 0);
                // Only one that lacks room may be passed.
                let passed = waited.iter().skip_while(|it| !waits(it) || percent(it.0) > 0);
                prop_assert!(passed.clone().all(waits));
            }
        }
    }
}
