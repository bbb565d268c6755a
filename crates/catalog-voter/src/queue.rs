use std::collections::VecDeque;

use catalog_copy::claim::{Claim, Class, TicketLimits, Word};
use itertools::Itertools;
use model::NodeId;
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

/// Who may run, and who is next. Each class has its own admission tickets. The next goes to the user who holds
/// fewest, and among that user's statements to the first that came. While one user holds all, perhaps for ever, there is
/// one more for somebody else. If several users do, that one comes after a wait.
///
/// A statement holds one ticket or waits for one, never both, and a ticket is good on every node. So nobody waits for
/// something that a waiter holds. Only the leader knows the queue: its successor hears from holders and waiters again.
#[derive(Default)]
pub struct Queue {
    short: Line,
    heavy: Line,
    /// Short tickets that went out with pins, and their ages in ticks. They are never given back, since that would
    /// cost every short query a message: the node's next pin says how many it still uses.
    loans: Vec<(NodeId, usize)>,
}

#[derive(Default)]
struct Line {
    tickets: usize,
    /// Of these, how many may go to those that give way. Among heavy statements they are the loads, which may last for hours.
    giving_tickets: usize,
    holders: Vec<Claimant>,
    waiting: VecDeque<Claimant>,
    /// How many ticks ago a holder last ended by itself.
    still_ticks: usize,
    /// For how many ticks some have waited, and none of them has got a ticket.
    stuck_ticks: usize,
}

/// A statement that holds a ticket or waits for one. It ends when the receiver of `word` is dropped.
struct Claimant {
    word: watch::Sender<Word>,
    user: String,
    gives_way: bool,
    held_ticks: usize,
}

impl Queue {
    /// Until this is called, nothing is granted.
    pub fn open(&mut self, limits: TicketLimits) {
        (self.short.tickets, self.heavy.tickets) = (limits.short, limits.heavy);
        (self.short.giving_tickets, self.heavy.giving_tickets) = (limits.short, limits.heavy.div_ceil(2));
        self.advance();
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
        let Line { tickets, holders, .. } = &self.short;
        let lent = self.loans.len() < tickets / 2 && self.loans.len() + holders.len() < *tickets;
        self.loans.extend(lent.then_some((node, 0)));
        lent
    }

    /// Call `advance` after dropping the receiver.
    pub fn claim(&mut self, Claim { user, class, gives_way, held }: Claim) -> watch::Receiver<Word> {
        let line = if class == Class::Short { &mut self.short } else { &mut self.heavy };
        let (word, heard) = watch::channel(Word::Wait);
        let claimant = Claimant { word, user, gives_way, held_ticks: 0 };
        if held {
            line.holders.push(claimant);
        } else {
            line.waiting.push_back(claimant);
        }
        self.advance();
        self.short.shorten();
        self.heavy.shorten();
        heard
    }

    pub fn advance(&mut self) {
        self.short.advance(self.loans.len());
        self.heavy.advance(0);
    }

    pub fn tick(&mut self) {
        self.loans.retain_mut(|(_, ticks)| {
            *ticks += 1;
            *ticks < LOAN_TICKS
        });
        self.advance();
        self.short.tick(self.short.tickets / 2, true);
        self.heavy.tick(self.heavy.giving_tickets / 2, false);
    }
}

impl Line {
    fn advance(&mut self, lent: usize) {
        for ended in self.holders.extract_if(.., |claimant| claimant.word.is_closed()) {
            if ended.gives_way && *ended.word.borrow() == Word::Granted {
                self.still_ticks = 0;
            }
        }
        self.waiting.retain(|claimant| !claimant.word.is_closed());
        let waited = self.waiting.len();
        while let Some(claimant) = self.next(lent).and_then(|at| self.waiting.remove(at)) {
            claimant.word.send_replace(Word::Granted);
            self.holders.push(claimant);
        }
        if self.waiting.len() < waited {
            self.stuck_ticks = 0;
        }
    }

    /// The waiter that may have a ticket now.
    fn next(&self, lent: usize) -> Option<usize> {
        let held = self.holders.iter().counts_by(|claimant| &claimant.user);
        let is_free = self.holders.len() + lent < self.tickets;
        let is_stuck = self.stuck_ticks >= STANDSTILL_TICKS && held.len() < MOST_USERS_AT_STANDSTILL;
        if !is_free && (held.len() != 1 && !is_stuck || self.tickets == 0) {
            return None;
        }
        let is_full = self.holders.iter().filter(|claimant| claimant.gives_way).count() >= self.giving_tickets;
        let waiting =
            self.waiting.iter().enumerate().filter(|(_, claimant)| !(claimant.gives_way && is_full && is_free));
        let (own, at) = waiting.map(|(at, claimant)| (held.get(&claimant.user).copied().unwrap_or(0), at)).min()?;
        (is_free || own == 0).then_some(at)
    }

    /// A line that is too long loses the last of the user who has most in it.
    fn shorten(&mut self) {
        if self.waiting.len() > MAX_WAITING {
            let counts = self.waiting.iter().counts_by(|claimant| &claimant.user);
            let last = self.waiting.iter().position_max_by_key(|claimant| counts[&claimant.user]);
            if let Some(refused) = last.and_then(|at| self.waiting.remove(at)) {
                refused.word.send_replace(Word::Full);
            }
        }
    }

    /// While others that give way wait, `spared` of those that overstay keep their tickets. The latest give way, as
    /// they lose the least.
    fn tick(&mut self, spared: usize, may_be_crowded: bool) {
        self.holders.iter_mut().for_each(|claimant| claimant.held_ticks += 1);
        self.still_ticks += 1;
        self.stuck_ticks = if self.waiting.is_empty() { 0 } else { self.stuck_ticks + 1 };
        let is_moving = may_be_crowded && self.still_ticks < OVERSTAY_TICKS;
        let limit = if is_moving { CROWDED_OVERSTAY_TICKS } else { OVERSTAY_TICKS };
        let overstaying = self.holders.iter().filter(|claimant| claimant.gives_way && claimant.held_ticks >= limit);
        for claimant in overstaying.skip(spared).take(self.waiting.iter().filter(|claimant| claimant.gives_way).count())
        {
            claimant.word.send_replace(Word::GiveWay);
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
        let claim = Claim { user: user.into(), class, gives_way: class == Class::Short, held: false };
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
        let load = |queue: &mut Queue| {
            queue.claim(Claim { user: "ann".into(), class: Class::Heavy, gives_way: true, held: false })
        };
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
    fn a_new_leader_counts_the_tickets_that_the_last_one_granted() {
        let mut queue = queue();
        let _held = [(); 3]
            .map(|()| queue.claim(Claim { user: "ann".into(), class: Class::Heavy, gives_way: false, held: true }));
        assert_eq!(words(&claim(&mut queue, Class::Heavy, 1)), [Wait]);
    }
}
