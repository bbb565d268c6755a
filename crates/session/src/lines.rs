//! Where small writes wait that keep losing races for a table's rows. If they all tried at once, nearly all of their work
//! would be lost, and the oldest would have no better chance than the newest.

use std::time::Duration;

use model::TableId;
use tokio::{
    sync::{Mutex, oneshot},
    time::timeout,
};

/// Tables seldom share one, and then only lose a little time.
const LINES: usize = 61;

/// A write that is slow, or never wins, holds up the others only for this long.
const LONGEST_AT_THE_HEAD: Duration = Duration::from_secs(1);

/// Each knows when its head has left. The mutex is fair.
pub struct Lines([Mutex<Option<oneshot::Receiver<()>>>; LINES]);

/// The next in line goes when this is dropped.
pub struct Head(oneshot::Sender<()>);

impl Default for Lines {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Mutex::default()))
    }
}

impl Lines {
    pub async fn wait(&self, table: TableId) -> Head {
        let mut line = self.0[table.0 as usize % LINES].lock().await;
        if let Some(left) = line.as_mut() {
            let _ = timeout(LONGEST_AT_THE_HEAD, left).await;
        }
        let (head, left) = oneshot::channel();
        *line = Some(left);
        Head(head)
    }
}

impl Head {
    pub fn is_overtaken(&self) -> bool {
        self.0.is_closed()
    }
}
