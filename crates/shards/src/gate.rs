//! The named steps at which a test can hold a write, a move or a split, to force a race (journal 102).

use std::sync::OnceLock;

use futures::future::BoxFuture;

/// Gives what a step must wait for, if anything.
type Keeper = dyn Fn(&str) -> Option<BoxFuture<'static, ()>> + Send + Sync;

static KEEPER: OnceLock<Box<Keeper>> = OnceLock::new();

/// Only `shardline-test` calls this. Nothing that is given to the released program can hold a step.
pub fn hold_steps(keeper: impl Fn(&str) -> Option<BoxFuture<'static, ()>> + Send + Sync + 'static) {
    KEEPER.get_or_init(|| Box::new(keeper));
}

pub async fn pass(step: &str) {
    if let Some(opened) = KEEPER.get().and_then(|keeper| keeper(step)) {
        opened.await;
    }
}
