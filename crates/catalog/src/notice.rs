//! A node tells the leader when it starts to take work and when it stops, so that no statement has to find that out.

use std::{convert::Infallible, time::Duration};

use tokio::time::{sleep, timeout};

use crate::{node::Node, protocol::Request};

/// The notice is repeated, since only the leader remembers it, and the leader may change.
const NOTICE_EVERY: Duration = Duration::from_millis(250);

/// A handover or a notice takes milliseconds. If it takes this long, there is no majority to hear it.
const STEP_TIMEOUT: Duration = Duration::from_secs(1);

/// Outlasts an election. If the leader never hears, it assumes the best after a while.
const SERVING_TIMEOUT: Duration = Duration::from_secs(4);

impl Node {
    pub async fn say_serving(&self) {
        let _ = timeout(SERVING_TIMEOUT, self.client.ask::<()>(Request::Serving)).await;
    }

    /// Nothing's safety rests on this: if it fails, the stop costs what a crash does.
    pub async fn give_notice(&self) {
        if let Some(voter) = self.seat.voter().filter(|voter| voter.is_leader()) {
            let _ = timeout(STEP_TIMEOUT, voter.hand_over(self)).await;
        }
        let _ = timeout(STEP_TIMEOUT, self.client.ask::<()>(Request::Stopping)).await;
    }

    pub async fn repeat_notice(&self) -> Infallible {
        loop {
            sleep(NOTICE_EVERY).await;
            self.give_notice().await;
        }
    }
}
