//! Deciding that a silent peer is gone.
//!
//! Silence is counted in our own ticks and not on a clock. If this process is the one that was stalled, it has missed
//! its ticks too, and blames nobody.
//!
//! A silent connection is not yet a silent peer. On a crowded link TCP loses packets and backs off for seconds, and a
//! ping waits behind them. So we also ask on a new connection, which has nothing in front of it.

use timeouts::{CONNECTION_TICK, PING_AFTER, SILENCE_LIMIT, ticks};

/// A waiting connection costs one ping and one pong in this many ticks, and a busy one costs none.
const PING_AFTER_TICKS: u8 = ticks(PING_AFTER, CONNECTION_TICK) as u8;

const GIVE_UP_AFTER_TICKS: u8 = ticks(SILENCE_LIMIT, CONNECTION_TICK) as u8;

/// A connection that stays silent though its peer has answered this many probes is broken in some way of its own.
const MAX_EXCUSES: u8 = 12;

/// On a slow link the peer's ping may be stuck behind its own data, so a steady stream is answered unasked.
const PONG_AFTER_TICKS: u8 = 2;

#[derive(Debug, Default, PartialEq)]
pub struct Liveness {
    streaming: bool,
    silent_ticks: u8,
    unanswered_ticks: u8,
    excuses: u8,
}

#[derive(Debug, PartialEq)]
pub enum Action {
    Ping,
    Pong,
    /// Ping the peer on a new connection.
    Probe,
    GiveUp,
}

impl Liveness {
    /// `mid_frame` says that the bytes ended inside a frame, so that more are on their way.
    pub fn heard(&mut self, mid_frame: bool) {
        self.streaming |= mid_frame;
        (self.silent_ticks, self.excuses) = (0, 0);
    }

    /// The peer has answered a probe.
    pub fn excuse(&mut self) {
        if self.silent_ticks > PING_AFTER_TICKS && self.excuses < MAX_EXCUSES {
            (self.silent_ticks, self.excuses) = (0, self.excuses + 1);
        }
    }

    /// Whether a tick would change nothing, unless something waits.
    pub fn is_at_rest(&self) -> bool {
        *self == Self::default()
    }

    pub fn has_pinged(&self) -> bool {
        self.silent_ticks >= PING_AFTER_TICKS
    }

    /// Not even probes have been answered, and the connection is about to be given up.
    pub fn is_nearly_lost(&self) -> bool {
        self.silent_ticks >= GIVE_UP_AFTER_TICKS - 1
    }

    /// One answered probe speaks for the link. If the silence outlasts it, perhaps only small packets get through.
    pub fn shows_a_working_link(&self) -> bool {
        !self.has_pinged() && self.excuses <= 1
    }

    /// The peer answers probes, and still not on this connection.
    pub fn is_excused(&self) -> bool {
        self.excuses > 0
    }

    pub fn spoke(&mut self) {
        (self.streaming, self.unanswered_ticks) = (false, 0);
    }

    /// `waiting` says whether anything here depends on the peer.
    pub fn tick(&mut self, waiting: bool) -> Option<Action> {
        self.unanswered_ticks = if std::mem::take(&mut self.streaming) { self.unanswered_ticks + 1 } else { 0 };
        // A ping that is out stays out, or a caller that gives up early and tries again would never learn the truth.
        let counting = waiting || self.silent_ticks >= PING_AFTER_TICKS;
        self.silent_ticks = if counting { self.silent_ticks.saturating_add(1) } else { 0 };
        match self.silent_ticks {
            GIVE_UP_AFTER_TICKS.. => Some(Action::GiveUp),
            PING_AFTER_TICKS => Some(Action::Ping),
            ticks if ticks > PING_AFTER_TICKS => Some(Action::Probe),
            _ if self.unanswered_ticks >= PONG_AFTER_TICKS => {
                self.unanswered_ticks = 0;
                Some(Action::Pong)
            }
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `h` is a whole frame heard, `p` part of one, `e` an answered probe, `w` a tick while waiting and `i` an idle tick.
    fn transcript(events: &str) -> String {
        let mut liveness = Liveness::default();
        let step = |event| {
            if let 'h' | 'p' = event {
                liveness.heard(event == 'p');
                return ' ';
            }
            if event == 'e' {
                liveness.excuse();
                return ' ';
            }
            match liveness.tick(event == 'w') {
                None => '.',
                Some(Action::Ping) => '?',
                Some(Action::Pong) => '!',
                Some(Action::Probe) => '*',
                Some(Action::GiveUp) => 'X',
            }
        };
        events.chars().map(step).collect()
    }

    #[test]
    fn only_a_peer_that_we_wait_for_is_pinged_and_given_up() {
        assert_eq!(transcript("iiiihiiiiiiii"), ".... ........");
        assert_eq!(transcript("wwwwwww"), "..?***X");
        assert_eq!(transcript("wwwhwwwhwww"), "..? ..? ..?");
        assert_eq!(transcript("wwwiiii"), "..?***X");
    }

    #[test]
    fn a_peer_that_answers_probes_is_waited_for_but_not_for_ever() {
        let excused = usize::from(MAX_EXCUSES);
        assert_eq!(transcript(&("wwwwe".repeat(excused + 1) + "www")), "..?* ".repeat(excused + 1) + "**X");
        assert!(!transcript(&"wwwwewwwweh".repeat(excused)).contains('X'));
    }

    #[test]
    fn a_steady_stream_is_answered_but_occasional_one_way_messages_are_not() {
        assert_eq!(transcript("pipipipi"), " . ! . !");
        assert_eq!(transcript("hihihihi"), " . . . .");
    }
}
