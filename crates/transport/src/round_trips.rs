//! Measures how long a small message waits in the network's queues, for the node's `Throttle`.
//!
//! A ping passes the data that waits in this process, as a statement's small messages do, and meets all other queues. What it
//! takes beyond the shortest round trip to the same peer is their length. TCP's own average will not do: most of a wide
//! shuffle's acknowledgments are held back on purpose.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use memory::Throttle;
use tokio::time::Instant;

use crate::{
    connection::Connection,
    frame::{Frame, Kind},
};

/// Those of one connection.
#[derive(Default)]
pub(crate) struct RoundTrips {
    least: Option<Duration>,
    /// When the ping that is out was queued, and who is to hear of it.
    timed: Option<(Instant, Arc<Throttle>)>,
}

impl RoundTrips {
    /// A pong has come. If it answers an earlier ping, one delay is taken for shorter than it is.
    pub fn answered(&mut self) {
        if let Some((sent_at, throttle)) = self.timed.take() {
            let took = sent_at.elapsed();
            throttle.note_link_delay(took - *self.least.insert(self.least.map_or(took, |least| least.min(took))));
        }
    }
}

impl Connection {
    pub(crate) fn time_round_trip(&self, throttle: &Arc<Throttle>) {
        let carrier = self.state.lock().carrier.as_ref().and_then(Weak::upgrade);
        let least = carrier.and_then(|carrier| carrier.least_round_trip());
        let mut state = self.state.lock();
        if state.round_trips.timed.is_none() {
            state.round_trips = RoundTrips {
                least: least.or(state.round_trips.least),
                timed: Some((Instant::now(), throttle.clone())),
            };
            self.send_control(&mut state, Frame::empty(Kind::Ping, 0));
        }
    }
}
