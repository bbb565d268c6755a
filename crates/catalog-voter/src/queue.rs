mod groups;

use catalog_copy::claim::{Claim, Class, Room, TicketLimits, Word};
use fairness::{
    ClaimId, FairSemaphore, Limits,
    Standing::{Holding, Waiting},
};
use groups::PerGroup;
use itertools::Itertools;
use model::{NodeId, TenantId};
use tokio::sync::watch;

/// Statements of one class that may wait, in the whole cluster. Each costs the leader a channel and a task.
pub const MAX_WAITING: usize = if cfg!(test) { 4 } else { 1000 };

/// A loan that its node has not followed up with a claim ends at this tick, which is one to two seconds on.
const LOAN_TICKS: usize = 2;

/// A holder that can give way may be asked to from this tick on.
const OVERSTAY_TICKS: usize = 4;

/// Or from this one, while statements end all the time. In a crowd every short statement is slow, and to start them
/// all again would only add to the crowd.
const CROWDED_OVERSTAY_TICKS: usize = 30;

/// Several users may hold all tickets for ever. Each time that none has been granted for this many ticks, each user who holds none
/// gets one beyond the limit, unless so many users hold some already.
const STANDSTILL_TICKS: usize = 10;
const MOST_USERS_AT_STANDSTILL: usize = 8;

/// One that is to run alone stops waiting for earlier statements when none of them has ended for this many ticks.
const ALONE_PATIENCE_TICKS: usize = timeouts::WAIT_TO_RUN_ALONE.as_secs() as usize;

/// Against a query, the writes that are running count for at most this much of the room. They may last for hours.
const BACKGROUND_PERCENT: usize = 50;

/// One tenant's heavy writes get half of the tickets, or this many: a second one uses the cores while the first waits.
const LEAST_BACKGROUND_TICKETS: usize = 2;

/// A load keeps about this many nodes' threads busy, since one node parses and deals out all of its rows. So a large cluster
/// has further tickets for loads, beyond the limit.
const NODES_PER_LOAD: usize = 4;

/// Each load also buffers rows on every node. It gets by with this part of the memory that a heavy ticket stands for.
const MOST_LOADS_PER_HEAVY_TICKET: usize = 8;

/// Who may run, and who is next. Each class has its own admission tickets. The next goes to the tenant who holds
/// fewest for its weight. While one tenant holds all, perhaps for ever, there is one more for somebody else. If several do,
/// that one comes after a wait. Statements that need much memory or spill space also share the `Room`, by the same rules.
///
/// A statement holds one ticket or waits for one, never both, and a ticket is good on every node that it uses. So nobody waits for
/// something that a waiter holds. Only the leader knows the queue: its successor hears from holders and waiters again.
#[derive(Default)]
pub struct Queue {
    short: Line,
    heavy: Line,
    /// Short tickets that went out with pins, and their ages in ticks. They are never given back, since that would
    /// cost every short query a message: the node's next pin says how many it still uses.
    loans: Vec<(NodeId, usize)>,
}

struct Line {
    tickets: FairSemaphore<TenantId, Claimant>,
    /// Of these, how many may go to those that give way. Among heavy statements they are the loads, which may last for hours.
    giving_tickets: usize,
    /// How many more of those may run, beyond the limit, while no other statement waits.
    further_tickets: usize,
    /// How many ticks ago a holder last ended by itself.
    still_ticks: usize,
    /// For how many ticks some have waited, and none of them has got a ticket.
    stuck_ticks: usize,
    /// Among heavy statements: the most ticks for which any short one may have been running. Those can hold room too.
    oldest_short_ticks: Option<usize>,
}

/// A statement that holds a ticket or waits for one. It ends when the receiver of `word` is dropped.
struct Claimant {
    word: watch::Sender<Word>,
    gives_way: bool,
    concurrency: Option<u16>,
    room: Room,
    /// Since it got its ticket. For a waiter, since it came or an earlier statement ended.
    ticks: usize,
}

type Entry = fairness::Claim<TenantId, Claimant>;

impl Default for Line {
    fn default() -> Self {
        let tickets = FairSemaphore::new(Limits::default());
        Self {
            tickets,
            giving_tickets: 0,
            further_tickets: 0,
            still_ticks: 0,
            stuck_ticks: 0,
            oldest_short_ticks: None,
        }
    }
}

impl Queue {
    /// Until this is called, nothing is granted.
    pub fn open(&mut self, limits: TicketLimits) {
        (self.short.tickets.limits.common, self.heavy.tickets.limits.common) = (limits.short, limits.heavy);
        (self.short.giving_tickets, self.heavy.giving_tickets) = (limits.short, limits.heavy.div_ceil(2));
        self.advance();
    }

    /// It holds from the next tick on.
    pub fn set_nodes(&mut self, nodes: usize) {
        let loads = (nodes / NODES_PER_LOAD).min(MOST_LOADS_PER_HEAVY_TICKET * self.heavy.tickets.limits.common);
        self.heavy.further_tickets = loads.saturating_sub(self.heavy.giving_tickets);
    }

    /// At most half of the short tickets are lent, so loans that are no longer used never hold up the line.
    pub fn lend(&mut self, node: NodeId, loans_in_use: usize) -> bool {
        let mut ended = self.loans.iter().filter(|loan| loan.0 == node).count().saturating_sub(loans_in_use);
        self.loans.retain(|loan| {
            let is_ended = loan.0 == node && ended > 0;
            ended -= usize::from(is_ended);
            !is_ended
        });
        self.advance();
        let tickets = &self.short.tickets;
        let lent = self.loans.len() < (tickets.limits.common / 2).min(tickets.available());
        self.loans.extend(lent.then_some((node, 0)));
        lent
    }

    /// Call `advance` after dropping the receiver.
    pub fn claim(&mut self, Claim { class, gives_way, held, tenant, room, .. }: Claim) -> watch::Receiver<Word> {
        let line = if class == Class::Short { &mut self.short } else { &mut self.heavy };
        let (word, heard) = watch::channel(Word::Wait);
        let claimant = Claimant { word, gives_way, concurrency: tenant.limits.concurrency, room, ticks: 0 };
        let id = line.tickets.enqueue(tenant.id, tenant.limits.weight, 1, claimant);
        if held {
            line.tickets.grant(id);
        }
        self.advance();
        self.short.shorten();
        self.heavy.shorten();
        heard
    }

    pub fn advance(&mut self) {
        self.short.advance(self.loans.len());
        let ages = self.short.tickets.claims(Holding).map(|it| it.value.ticks + LOAN_TICKS);
        self.heavy.oldest_short_ticks = ages.chain(self.loans.iter().map(|loan| loan.1)).max();
        self.heavy.advance(0);
    }

    pub fn tick(&mut self) {
        self.loans.retain_mut(|(_, ticks)| {
            *ticks += 1;
            *ticks < LOAN_TICKS
        });
        self.advance();
        self.short.tick(self.short.tickets.limits.common / 2, true);
        self.heavy.tick((self.heavy.giving_tickets + self.heavy.further_tickets) / 2, false);
    }
}

impl Line {
    fn advance(&mut self, lent: usize) {
        let ended = Vec::from_iter(self.tickets.values_mut().filter(|(_, it)| it.word.is_closed()).map(|(id, _)| id));
        for id in ended {
            if self.tickets[id].standing() == Holding {
                let later = Vec::from_iter(self.tickets.claims(Waiting).map(|it| it.id).filter(|&other| other > id));
                later.into_iter().for_each(|other| self.tickets[other].value.ticks = 0);
            }
            if self.tickets.remove(id).is_some_and(|it| it.gives_way && *it.word.borrow() == Word::Granted) {
                self.still_ticks = 0;
            }
        }
        let waited = self.tickets.waiting();
        while let Some(id) = self.next(lent) {
            let group = self.group_for(&self.tickets[id]);
            self.tickets.grant(id);
            let claimant = &mut self.tickets[id].value;
            (claimant.ticks, claimant.room) = (0, group.map_or(claimant.room, |group| claimant.room.in_group(group)));
            claimant.word.send_replace(group.map_or(Word::Granted, Word::GrantedIn));
        }
        if self.tickets.waiting() < waited {
            self.stuck_ticks = 0;
        }
    }

    /// The waiter that may have a ticket now.
    fn next(&self, lent: usize) -> Option<ClaimId> {
        if self.tickets.waiting() == 0 || self.tickets.limits.common == 0 {
            return None;
        }
        let (in_use, (further_held, _)) = (self.tickets_in_use(), self.further());
        let is_free_in = |group| lent + in_use.of(group) < self.tickets.limits.common + further_held;
        // A ticket that only some groups have goes only to the next in turn, or one for all nodes might never come free.
        let next = (!is_free_in(None) && is_free_in(Some(in_use.emptiest()))).then(|| self.next_if(true)).flatten();
        next.filter(|&id| is_free_in(self.group_for(&self.tickets[id]))).or_else(|| self.next_if(is_free_in(None)))
    }

    fn tickets_in_use(&self) -> PerGroup {
        PerGroup::sum(self.tickets.claims(Holding).map(|it| (it.value.room, 1)))
    }

    /// The replica group that the waiter would get now, if it asks for one.
    fn group_for(&self, waiter: &Entry) -> Option<u8> {
        let planned = waiter.value.room.group()?;
        let room = PerGroup::sum(self.tickets.claims(Holding).map(|it| (it.value.room, self.percent(it))));
        Some(groups::choose(planned, self.percent(waiter), self.tickets_in_use(), room))
    }

    /// The next waiter, given whether a ticket `is_free`.
    fn next_if(&self, is_free: bool) -> Option<ClaimId> {
        // Every call for a snapshot comes here, and most of them find the line as the last one left it.
        let (_, has_further) = self.further();
        let mut waiting = self.tickets.claims(Waiting).map(|it| &it.key).dedup();
        // Writes that hold all tickets let one query in beside them, whoever's it is.
        let only_writes_run = !is_free
            && self.tickets.claims(Holding).next().is_some()
            && self.tickets.claims(Holding).all(|it| it.value.room.is_background());
        if !is_free && !has_further && !only_writes_run && waiting.all(|tenant| self.tickets.held_by(tenant) > 0) {
            return None;
        }
        let holders = self.tickets.claims(Holding).collect_vec();
        let tenants = holders.iter().map(|it| &it.key).dedup().count();
        let is_stuck = self.stuck_ticks >= STANDSTILL_TICKS && tenants < MOST_USERS_AT_STANDSTILL;
        let has_spare = tenants == 1 || is_stuck;
        if !is_free && !has_further && !has_spare && !only_writes_run {
            return None;
        }
        let giving = PerGroup::sum(holders.iter().filter(|it| it.value.gives_way).map(|it| (it.value.room, 1)));
        let is_full = giving.of(Some(giving.emptiest())) >= self.giving_tickets;
        let has_ticket = |it: &Entry| {
            let own = self.tickets.held_by(&it.key);
            let is_query = !it.value.gives_way && !it.value.room.is_background();
            it.value.concurrency.is_none_or(|most| own < most.into())
                && !self.has_enough_writes(it, &holders)
                && if has_further {
                    true
                } else if is_free {
                    !(it.value.gives_way && is_full)
                } else {
                    own == 0 && has_spare || only_writes_run && is_query
                }
        };
        // A tenant's later statements stay behind one that is to run alone, or its turn might never come.
        let alone = holders.iter().copied().chain(self.tickets.claims(Waiting)).filter(|it| it.value.room.is_alone());
        let first_alone = alone.map(|it| (&it.key, it.id)).into_grouping_map().min();
        let is_ready = |it: &Entry| has_ticket(it) && first_alone.get(&it.key).is_none_or(|&first| it.id <= first);
        // So that smaller statements cannot pass a large one for ever, free room goes only to the next that needs any.
        let next_for_room = self.tickets.in_turn(|it| self.percent(it) > 0 && is_ready(it)).first().copied();
        // While writes have some of it, a query does not wait behind further ones.
        let next_query = holders.iter().any(|it| it.value.room.is_background() && self.percent(it) > 0).then(|| {
            let is_large_query = |it: &Entry| self.percent(it) > 0 && !it.value.room.is_background();
            self.tickets.in_turn(|it| is_large_query(it) && is_ready(it)).first().copied()
        });
        let is_next = |it: &Entry| [next_for_room, next_query.flatten()].contains(&Some(it.id));
        let has_room = |it: &Entry| self.has_room(it, &holders, is_next(it));
        // Others go before one that would shut them out.
        let ready = self.tickets.in_turn(|it| is_ready(it) && has_room(it));
        let next = ready.into_iter().min_by_key(|&id| self.tickets[id].value.room == Room::Exclusive)?;
        Some(self.writer_in_place_of(next, &holders).unwrap_or(next))
    }

    /// How many of the further tickets are held, and whether the next waiter may have one.
    fn further(&self) -> (usize, bool) {
        if self.further_tickets == 0 {
            return (0, false);
        }
        let giving = self.tickets.claims(Holding).filter(|it| it.value.gives_way).count();
        let Some(held) = giving.checked_sub(self.giving_tickets) else { return (0, false) };
        (held, held < self.further_tickets && self.tickets.claims(Waiting).all(|it| it.value.gives_way))
    }

    /// A transaction waits once for each of its statements, and meets more conflicts the longer it lasts. So a tenant's
    /// turn goes to its first writer, until writers have half of the tickets.
    fn writer_in_place_of(&self, next: ClaimId, holders: &[&Entry]) -> Option<ClaimId> {
        let (is_writer, tenant) = (|it: &Entry| it.value.room == Room::Writer, &self.tickets[next].key);
        if 2 * holders.iter().filter(|it| is_writer(it)).count() >= self.tickets.limits.common {
            return None;
        }
        self.tickets.claims(Waiting).find(|it| is_writer(it) && it.key == *tenant).map(|it| it.id)
    }

    fn has_enough_writes(&self, waiter: &Entry, holders: &[&Entry]) -> bool {
        let writes = holders.iter().filter(|it| it.key == waiter.key && it.value.room.is_background());
        waiter.value.room.is_background()
            && writes.count() >= self.tickets.limits.common.div_ceil(2).max(LEAST_BACKGROUND_TICKETS)
    }

    /// A ticket includes its own part of a node, so only a statement that needs more is counted.
    fn percent(&self, entry: &Entry) -> usize {
        match entry.value.room {
            Room::Percent(percent) | Room::Background(percent) | Room::InGroup { percent, .. } => {
                match usize::from(percent) {
                    percent if percent * self.tickets.limits.common <= 100 => 0,
                    percent => percent,
                }
            }
            Room::Alone | Room::Exclusive => 100,
            Room::Writer => 0,
        }
    }

    fn has_room(&self, waiter: &Entry, holders: &[&Entry], is_next: bool) -> bool {
        if waiter.value.ticks < STANDSTILL_TICKS && holders.iter().any(|it| it.value.room == Room::Exclusive) {
            return false;
        }
        if self.percent(waiter) == 0 {
            return true;
        }
        let is_query = matches!(waiter.value.room, Room::Percent(_) | Room::InGroup { .. });
        let is_passed = |it: &Entry| it.value.room.is_background() && is_query;
        let passed: usize = holders.iter().filter(|it| is_passed(it)).map(|it| self.percent(it)).sum();
        let large = || holders.iter().filter(|it| self.percent(it) > 0 && !is_passed(it));
        let taken = || PerGroup::sum(large().map(|it| (it.value.room, self.percent(it)))).of(self.group_for(waiter));
        let fits = is_next && taken() + passed.min(BACKGROUND_PERCENT) + self.percent(waiter) <= 100;
        if waiter.value.room.is_alone() {
            let awaits_short =
                waiter.value.room == Room::Exclusive && Some(waiter.value.ticks) <= self.oldest_short_ticks;
            let is_clear = !awaits_short && holders.iter().all(|it| it.id > waiter.id && it.key != waiter.key);
            let follows_own = large().any(|it| it.key == waiter.key && it.value.room.is_alone());
            return fits && is_clear || waiter.value.ticks >= ALONE_PATIENCE_TICKS && !follows_own;
        }
        let tenants = large().map(|it| &it.key).dedup().count();
        let is_overdue = waiter.value.ticks >= STANDSTILL_TICKS && tenants < MOST_USERS_AT_STANDSTILL;
        fits || large().all(|it| it.key != waiter.key) && (tenants <= 1 || is_overdue)
    }

    /// A line that is too long loses the last of the tenant who has most in it.
    fn shorten(&mut self) {
        if self.tickets.waiting() > MAX_WAITING {
            let last = self.tickets.of_greediest(Waiting).next_back();
            if let Some(refused) = last.and_then(|id| self.tickets.remove(id)) {
                refused.word.send_replace(Word::Full);
            }
        }
    }

    /// While others that give way wait, `spared` of those that overstay keep their tickets. The latest give way, as
    /// they lose the least.
    fn tick(&mut self, spared: usize, may_be_crowded: bool) {
        self.tickets.values_mut().for_each(|(_, claimant)| claimant.ticks += 1);
        self.still_ticks += 1;
        self.stuck_ticks = if self.tickets.waiting() == 0 { 0 } else { self.stuck_ticks + 1 };
        let is_moving = may_be_crowded && self.still_ticks < OVERSTAY_TICKS;
        let limit = if is_moving { CROWDED_OVERSTAY_TICKS } else { OVERSTAY_TICKS };
        let giving = |standing| self.tickets.claims(standing).filter(|it| it.value.gives_way);
        let overstaying = giving(Holding).filter(|it| it.value.ticks >= limit);
        let overstaying = overstaying.sorted_by_key(|it| (std::cmp::Reverse(it.value.ticks), it.id));
        for holder in overstaying.skip(spared).take(giving(Waiting).count()) {
            holder.value.word.send_replace(Word::GiveWay);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use Word::*;

    fn queue() -> Queue {
        let mut queue = Queue::default();
        queue.open(TicketLimits { short: 4, heavy: 2 });
        queue
    }

    fn claim(queue: &mut Queue, class: Class, count: usize) -> Vec<watch::Receiver<Word>> {
        claim_as("ann", queue, class, count)
    }

    fn claim_as(user: &str, queue: &mut Queue, class: Class, count: usize) -> Vec<watch::Receiver<Word>> {
        let claim = Claim::new(user, class, class == Class::Short);
        (0..count).map(|_| queue.claim(claim.clone())).collect()
    }

    #[test]
    fn a_user_with_every_ticket_and_a_full_line_keeps_nobody_else_waiting() {
        let mut queue = queue();
        let mut hog = claim(&mut queue, Class::Heavy, 6);
        let mut others =
            [claim_as("bob", &mut queue, Class::Heavy, 1), claim_as("eve", &mut queue, Class::Heavy, 1)].concat();
        assert_eq!(words(&hog), [Granted, Granted, Wait, Wait, Wait, Full]);
        assert_eq!(words(&others), [Granted, Wait]);
        hog.drain(..2);
        queue.advance();
        assert_eq!((words(&hog[..2]), words(&others)), (vec![Granted, Wait], vec![Granted, Wait]));
        others.remove(0);
        queue.advance();
        assert_eq!((words(&hog[..2]), words(&others)), (vec![Granted, Wait], vec![Granted]));
    }

    #[test]
    fn users_who_keep_every_ticket_keep_another_waiting_only_for_a_while() {
        let mut queue = queue();
        let _hogs = ["hog", "boar"].map(|user| claim_as(user, &mut queue, Class::Heavy, 1));
        let mut others = Vec::new();
        for users in 2..=MOST_USERS_AT_STANDSTILL {
            others.push(claim_as(&users.to_string(), &mut queue, Class::Heavy, 1));
            (0..STANDSTILL_TICKS).for_each(|_| queue.tick());
            assert_eq!(words(&others[users - 2]), [Wait]);
            queue.tick();
            let expected = if users < MOST_USERS_AT_STANDSTILL { Granted } else { Wait };
            assert_eq!(words(&others[users - 2]), [expected]);
        }
    }

    #[test]
    fn one_standstill_serves_all_users_who_wait() {
        let mut queue = queue();
        let _hogs = ["hog", "boar"].map(|user| claim_as(user, &mut queue, Class::Heavy, 1));
        let others = (0..MAX_WAITING).map(|user| claim_as(&user.to_string(), &mut queue, Class::Heavy, 1));
        let others = others.concat();
        (0..=STANDSTILL_TICKS).for_each(|_| queue.tick());
        assert_eq!(words(&others), [Granted; MAX_WAITING]);
    }

    fn words(claims: &[watch::Receiver<Word>]) -> Vec<Word> {
        claims.iter().map(|claim| *claim.borrow()).collect()
    }

    #[test]
    fn heavy_statements_take_turns_and_a_full_line_of_them_holds_up_no_short_one() {
        let mut queue = queue();
        let mut heavy = claim(&mut queue, Class::Heavy, 7);
        assert_eq!(words(&heavy), [Granted, Granted, Wait, Wait, Wait, Wait, Full]);
        assert!(queue.lend(NodeId(1), 0));
        assert_eq!(words(&claim(&mut queue, Class::Short, 4)), [Granted, Granted, Granted, Wait]);
        heavy.drain(1..3);
        (0..10).for_each(|_| queue.tick());
        assert_eq!(words(&heavy), [Granted, Granted, Wait, Wait, Full]);
    }

    #[test]
    fn a_loan_ends_with_its_node_s_next_pin_or_by_itself() {
        let mut queue = queue();
        assert!((0..100).all(|_| queue.lend(NodeId(1), 0)));
        assert!(queue.lend(NodeId(1), 1));
        assert!(!queue.lend(NodeId(2), 0));
        (0..LOAN_TICKS).for_each(|_| queue.tick());
        assert!(queue.lend(NodeId(2), 0));
    }

    #[test]
    fn those_that_overstay_give_way_only_when_others_wait() {
        let mut queue = queue();
        let slow = claim(&mut queue, Class::Short, 4);
        (0..10).for_each(|_| queue.tick());
        assert_eq!(words(&slow), [Granted; 4]);
        let _waiting = claim(&mut queue, Class::Short, 3);
        queue.tick();
        assert_eq!(words(&slow), [Granted, Granted, GiveWay, GiveWay]);
    }

    #[test]
    fn slow_short_statements_keep_their_tickets_while_the_line_moves() {
        let mut queue = queue();
        let (slow, mut passing) = (claim(&mut queue, Class::Short, 3), claim(&mut queue, Class::Short, 4));
        (0..3).for_each(|_| {
            (0..3).for_each(|_| queue.tick());
            passing.remove(0);
            passing.extend(claim(&mut queue, Class::Short, 1));
        });
        assert_eq!(words(&slow), [Granted; 3]);
        (0..OVERSTAY_TICKS).for_each(|_| queue.tick());
        assert_eq!(words(&slow), [Granted, Granted, GiveWay]);
    }

    #[test]
    fn loads_leave_half_of_the_heavy_tickets_to_queries_and_give_way_only_to_each_other() {
        let mut queue = queue();
        let load = |queue: &mut Queue| queue.claim(Claim::new("ann", Class::Heavy, true));
        let (mut loads, mut queries) = (vec![load(&mut queue)], claim(&mut queue, Class::Heavy, 2));
        (0..10).for_each(|_| queue.tick());
        assert_eq!((words(&loads), words(&queries)), (vec![Granted], vec![Granted, Wait]));
        loads.push(load(&mut queue));
        queries.clear();
        queue.tick();
        assert_eq!(words(&loads), [GiveWay, Wait]);
        assert_eq!(words(&claim(&mut queue, Class::Heavy, 1)), [Granted]);
    }

    #[test]
    fn a_large_cluster_runs_more_loads_as_far_as_its_nodes_have_memory_and_takes_no_ticket_from_queries() {
        for (nodes, most) in [(7, 1), (20, 5), (400, 16)] {
            let mut queue = queue();
            queue.set_nodes(nodes);
            let loads = Vec::from_iter((0..=most).map(|_| queue.claim(Claim::new("ann", Class::Heavy, true))));
            assert_eq!(words(&loads), [vec![Granted; most], vec![Wait]].concat());
            assert_eq!(words(&claim(&mut queue, Class::Heavy, 2)), [Granted, Wait]);
        }
    }

    #[test]
    fn loads_get_no_further_ticket_while_a_query_waits() {
        let mut queue = queue();
        queue.set_nodes(400);
        let load = |queue: &mut Queue| queue.claim(Claim::new("ann", Class::Heavy, true));
        let (first, mut queries) = (load(&mut queue), claim(&mut queue, Class::Heavy, 2));
        let loads = [first, load(&mut queue), load(&mut queue)];
        assert_eq!((words(&loads), words(&queries)), (vec![Granted, Wait, Wait], vec![Granted, Wait]));
        queries.remove(0);
        queue.advance();
        assert_eq!((words(&loads), words(&queries)), (vec![Granted; 3], vec![Granted]));
    }

    fn needing(user: &str, queue: &mut Queue, rooms: &[Room]) -> Vec<watch::Receiver<Word>> {
        queue.open(TicketLimits { short: 4, heavy: 8 });
        rooms.iter().map(|&room| queue.claim(Claim { room, ..Claim::new(user, Class::Heavy, false) })).collect()
    }

    #[test]
    fn large_statements_wait_for_room_and_hold_up_neither_small_ones_nor_another_user() {
        let mut queue = queue();
        let mut hog = needing("hog", &mut queue, &[60, 60, 30, 10].map(Room::Percent));
        assert_eq!(words(&hog), [Granted, Wait, Wait, Granted]);
        assert_eq!(words(&needing("ann", &mut queue, &[Room::Percent(60); 2])), [Granted, Wait]);
        hog.remove(0);
        queue.advance();
        assert_eq!(words(&hog), [Granted; 3]);
    }

    #[test]
    fn writes_that_fill_the_room_leave_half_of_it_to_the_queries_of_their_own_user() {
        let mut queue = queue();
        let mut writes = needing("ann", &mut queue, &[Room::Background(50); 3]);
        let mut queries = needing("ann", &mut queue, &[Room::Percent(25); 3]);
        assert_eq!([words(&writes), words(&queries)], [[Granted, Granted, Wait]; 2]);
        // Once no write has any room, the next has its turn before later queries.
        drop((writes.drain(..2), queries.drain(..2)));
        queue.advance();
        assert_eq!([words(&writes), words(&queries)], [[Granted]; 2]);
    }

    #[test]
    fn writes_leave_tickets_to_the_queries_of_their_own_user() {
        let (mut wide, mut narrow) = (queue(), queue());
        let writes = needing("ann", &mut wide, &[Room::Background(0); 5]);
        assert_eq!(words(&writes), [Granted, Granted, Granted, Granted, Wait]);
        assert_eq!(words(&claim(&mut wide, Class::Heavy, 5)), [Granted, Granted, Granted, Granted, Wait]);

        let write = Claim { room: Room::Background(0), ..Claim::new("ann", Class::Heavy, false) };
        let writes = [(); 3].map(|()| narrow.claim(write.clone()));
        let queries = claim(&mut narrow, Class::Heavy, 2);
        assert_eq!((words(&writes), words(&queries)), (vec![Granted, Granted, Wait], vec![Granted, Wait]));
    }

    #[test]
    fn one_that_is_to_run_alone_waits_for_all_before_it_but_not_for_ever() {
        let (mut queue, little) = (queue(), Room::Percent(0));
        let _endless = needing("bob", &mut queue, &[little]);
        let mut ann = needing("ann", &mut queue, &[Room::Alone, Room::Alone, little]);
        assert_eq!(words(&needing("eve", &mut queue, &[little])), [Granted]);
        (0..ALONE_PATIENCE_TICKS).for_each(|_| queue.tick());
        assert_eq!(words(&ann), [Wait; 3]);
        (0..2 * ALONE_PATIENCE_TICKS).for_each(|_| queue.tick());
        assert_eq!(words(&ann), [Granted, Wait, Wait]);
        drop((_endless, ann.remove(0)));
        queue.advance();
        assert_eq!(words(&ann), [Granted, Wait]);
    }

    #[test]
    fn an_exclusive_statement_keeps_another_user_waiting_only_for_a_while() {
        let mut queue = queue();
        let mut hog = needing("hog", &mut queue, &[Room::Exclusive; 2]);
        let first = needing("ann", &mut queue, &[Room::Percent(0)]);
        assert_eq!(words(&first), [Wait]);
        hog.remove(0);
        queue.advance();
        assert_eq!([words(&first), words(&hog)], [[Granted]; 2]);
        let second = needing("ann", &mut queue, &[Room::Percent(0)]);
        (0..STANDSTILL_TICKS).for_each(|_| queue.tick());
        assert_eq!(words(&second), [Wait]);
        queue.tick();
        assert_eq!(words(&second), [Granted]);
    }

    #[test]
    fn one_that_lacked_room_twice_waits_for_earlier_short_statements_but_not_for_later_ones() {
        let mut queue = queue();
        let earlier = claim(&mut queue, Class::Short, 1);
        let waiter = [queue.claim(Claim { room: Room::Exclusive, ..Claim::new("ann", Class::Heavy, false) })];
        (0..=LOAN_TICKS).for_each(|_| queue.tick());
        let _later = claim(&mut queue, Class::Short, 1);
        assert_eq!(words(&waiter), [Wait]);
        drop(earlier);
        queue.advance();
        assert_eq!(words(&waiter), [Granted]);
    }

    #[test]
    fn writers_pass_their_own_tenant_s_queries_until_they_have_half_of_the_tickets() {
        let mut queue = queue();
        let (mut running, query) = (claim(&mut queue, Class::Short, 4), claim(&mut queue, Class::Short, 1));
        let writer = Claim { room: Room::Writer, ..Claim::new("ann", Class::Short, true) };
        let writers = [(); 3].map(|()| queue.claim(writer.clone()));
        running.truncate(2);
        queue.advance();
        assert_eq!((words(&query), words(&writers)), (vec![Wait], vec![Granted, Granted, Wait]));
        running.pop();
        queue.advance();
        assert_eq!((words(&query), words(&writers)), (vec![Granted], vec![Granted, Granted, Wait]));
    }

    #[test]
    fn a_writer_takes_no_other_tenant_s_turn() {
        let mut queue = queue();
        let mut running = [claim(&mut queue, Class::Short, 3), claim_as("eve", &mut queue, Class::Short, 1)].concat();
        let writer = [queue.claim(Claim { room: Room::Writer, ..Claim::new("ann", Class::Short, true) })];
        let query = claim_as("bob", &mut queue, Class::Short, 1);
        running.remove(0);
        queue.advance();
        assert_eq!((words(&query), words(&writer)), (vec![Granted], vec![Wait]));
    }

    #[test]
    fn upkeep_runs_one_statement_at_a_time() {
        assert_eq!(words(&claim_as(model::UPKEEP_USER, &mut queue(), Class::Heavy, 2)), [Granted, Wait]);
    }

    #[test]
    fn a_new_leader_counts_the_tickets_that_the_last_one_granted() {
        let mut queue = queue();
        let _held = [(); 3].map(|()| queue.claim(Claim { held: true, ..Claim::new("ann", Class::Heavy, false) }));
        assert_eq!(words(&claim(&mut queue, Class::Heavy, 1)), [Wait]);
    }
}
