//! A session as admins see it: its row in `pg_stat_activity`, the signals that they send it, and its idle timeout.
//!
//! A connection may carry other sessions, so one that is ended leaves it open. Its token then finds it gone, as after a restart.

use std::{sync::Arc, time::Duration};

use memory::TheNode;
use model::Error;
use session::{Canceller, Session, Signal};
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use crate::clients::{Client, gone};

#[derive(Default)]
pub struct Presence {
    /// Those that are under way, until their replies have been sent.
    calls: usize,
    /// Of the call that has the turn.
    pub canceller: Option<Canceller>,
    /// How long the session may go without a call.
    pub patience: Option<Duration>,
    idle_timer: Option<AbortOnDropHandle<()>>,
    /// What its client is told from then on.
    pub ended: Option<Error>,
}

/// The session is not idle while this lives.
pub struct Busy(Arc<Client>);

impl Client {
    pub fn busy(self: &Arc<Self>) -> Busy {
        let presence = &mut *self.presence.lock();
        (presence.calls, presence.idle_timer) = (presence.calls + 1, None);
        Busy(self.clone())
    }

    /// At each turn, since a session is not listed while it has no connection.
    pub fn list(self: &Arc<Self>, session: &mut Session) {
        if session.is_listed() || self.presence.lock().ended.is_some() {
            return;
        }
        let client = Arc::downgrade(self);
        session.list_as(self.backend_pid, move |signal| {
            let Some(client) = client.upgrade() else { return };
            client.presence.lock().canceller.iter().for_each(Canceller::cancel);
            if signal == Signal::Terminate {
                client.end("It was terminated by an administrator's command.");
            }
        });
    }

    fn end(self: Arc<Self>, reason: &str) {
        self.presence.lock().ended.get_or_insert_with(|| gone().with_detail(reason));
        self.give_up_work();
    }

    /// Frees its snapshot, and all else that it holds.
    pub fn give_up_work(self: Arc<Self>) {
        {
            let state = &mut *self.state.lock();
            (state.prepared, state.answers) = Default::default();
        }
        // A call that has the session undoes the transaction when it is dropped, but it may just be ending.
        if let Ok(runtime) = Handle::try_current() {
            memory::spawn_on(&runtime, TheNode, async move { self.session.lock().await.abandon() });
        }
    }
}

impl Drop for Busy {
    fn drop(&mut self) {
        let presence = &mut *self.0.presence.lock();
        presence.calls -= 1;
        if let (0, Some(patience), Ok(runtime)) = (presence.calls, presence.patience, Handle::try_current()) {
            let client = Arc::downgrade(&self.0);
            let timer = memory::spawn_on(&runtime, TheNode, async move {
                tokio::time::sleep(patience).await;
                // One that has lost its connection has no transaction left.
                if let Some(client) = client.upgrade().filter(|client| client.state.lock().detached.is_none()) {
                    client.end("It was idle in a transaction for longer than idle_in_transaction_session_timeout.");
                }
            });
            presence.idle_timer = Some(AbortOnDropHandle::new(timer));
        }
    }
}
