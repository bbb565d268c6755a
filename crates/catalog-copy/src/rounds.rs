//! Callers that ask the same question at about the same time share one call.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use memory::TheNode;
use parking_lot::Mutex;
use tokio::{runtime::Handle, sync::oneshot, time::timeout};
use tokio_util::sync::CancellationToken;

/// A call waits this long for the one before it, which may be held up by a node that the next will not ask.
const PATIENCE: Duration = Duration::from_millis(5);

/// While one call is under way, those who arrive gather for the next.
///
/// Nobody joins a call that has begun. Its answer could be from before a commit that the newcomer knows of.
pub struct Rounds<T>(Arc<Mutex<State<T>>>);

struct State<T> {
    /// Those who wait for a call that has not begun. There is at most one for each statement or request being served.
    gathered: Vec<oneshot::Sender<(T, usize)>>,
    /// Cancelled when the latest call has ended.
    latest: Option<CancellationToken>,
}

impl<T> Default for Rounds<T> {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(State { gathered: Vec::new(), latest: None })))
    }
}

impl<T: Clone + Send + 'static> Rounds<T> {
    /// The answer of a call that begins after this does, and this caller's place among those who share it. `call` is told
    /// how many they are. It runs as a task on `threads`, so that no caller can hold the others up.
    ///
    /// None if those threads are shutting down.
    pub async fn share<F: Future<Output = T> + Send>(
        &self,
        threads: &Handle,
        call: impl FnOnce(usize) -> F + Send + 'static,
    ) -> Option<(T, usize)> {
        let ((tell, answer), ended) = (oneshot::channel(), CancellationToken::new());
        let first_after = {
            let mut state = self.0.lock();
            state.gathered.push(tell);
            (state.gathered.len() == 1).then(|| state.latest.replace(ended.clone()))
        };
        if let Some(earlier) = first_after {
            let state = self.0.clone();
            memory::spawn_on(threads, TheNode, async move {
                let _ended = ended.drop_guard();
                if let Some(earlier) = earlier {
                    let _ = timeout(PATIENCE, earlier.cancelled()).await;
                }
                let mut callers = std::mem::take(&mut state.lock().gathered);
                let answer = call(callers.len());
                let answer = tokio::select! {
                    biased;
                    answer = answer => answer,
                    _ = join_all(callers.iter_mut().map(oneshot::Sender::closed)) => return,
                };
                for (place, caller) in callers.into_iter().enumerate() {
                    let _ = caller.send((answer.clone(), place));
                }
            });
        }
        answer.await.ok()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use tokio::time::sleep;

    use super::*;

    #[tokio::test]
    async fn those_who_arrive_during_a_call_share_the_next_and_never_that_one() {
        let (rounds, version) = (Rounds::default(), Arc::new(AtomicU32::new(1)));
        let [has_begun, may_end] = [(); 2].map(|()| CancellationToken::new());
        let ask = async |is_held_up: bool| {
            let (version, has_begun, may_end) = (version.clone(), has_begun.clone(), may_end.clone());
            let call = move |callers| async move {
                let seen = version.load(Relaxed);
                has_begun.cancel();
                if is_held_up {
                    may_end.cancelled().await
                } else {
                    sleep(Duration::ZERO).await
                }
                (seen, callers)
            };
            rounds.share(&Handle::current(), call).await.unwrap()
        };
        let after_a_commit = async {
            has_begun.cancelled().await;
            version.store(2, Relaxed);
            let answers = join_all([false; 3].map(&ask)).await;
            may_end.cancel();
            answers
        };
        let (first, later) = tokio::join!(ask(true), after_a_commit);
        assert_eq!((first, later), (((1, 1), 0), vec![((2, 3), 0), ((2, 3), 1), ((2, 3), 2)]));
    }
}
