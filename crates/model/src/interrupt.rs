//! Stops binding and planning in the middle. They never wait, so dropping a future cannot stop them.
//!
//! A short text can be written out to any size, in more ways than can be listed, but each way makes expressions,
//! columns or plans. Whatever makes, compares or traverses them calls `poll`. The stop unwinds, which spares every
//! rewrite a `Result`: the work holds no lock, and what it has half made is thrown away.
//!
//! Recursion polls too, whatever it recurses over. So `poll` is also where work stops that has used too much stack.

use std::{
    any::Any,
    cell::{Cell, RefCell},
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
};

use serde::{Deserialize, Deserializer};

use crate::{Error, Result, SqlState};

/// Half of a thread's stack. The other half is for the steps between two polls, and for dropping what was made.
const MAX_STACK_BYTES: usize = 8 << 20;

type Watcher = Box<dyn FnMut() -> Result<()>>;

thread_local! {
    static WATCHER: RefCell<Option<Watcher>> = const { RefCell::new(None) };
    /// The address at which the work's use of the stack began. Stacks grow downward.
    static STACK_START: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Runs `work`, unless `watcher` fails at one of its polls. Whatever `work` was changing must then not be used again.
pub fn watched<T>(watcher: impl FnMut() -> Result<()> + 'static, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let outer = WATCHER.replace(Some(Box::new(watcher)));
    let outcome = catch_unwind(AssertUnwindSafe(|| shallow(work)));
    WATCHER.set(outer);
    outcome.unwrap_or_else(|panic| resume_unwind(panic))
}

/// Runs `work`, unless it recurses too deeply or makes too deep a tree. Call it again after a switch to another stack.
pub fn shallow<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    let (outer, here) = (STACK_START.get(), stack_position());
    STACK_START.set(outer.filter(|start| start.wrapping_sub(here) <= MAX_STACK_BYTES).or(Some(here)));
    let outcome = catch_unwind(AssertUnwindSafe(work));
    STACK_START.set(outer);
    outcome.unwrap_or_else(|cause| Err(reason_for(cause)))
}

/// Runs `work`, unless it calls `stop`.
pub fn caught<T>(work: impl FnOnce() -> T) -> Result<T> {
    catch_unwind(AssertUnwindSafe(work)).map_err(reason_for)
}

/// Unwinds to the nearest `caught`, `shallow` or `watched`, which gives `reason`.
pub fn stop(reason: Error) -> ! {
    resume_unwind(Box::new(reason))
}

/// A panic goes on.
fn reason_for(cause: Box<dyn Any + Send>) -> Error {
    *cause.downcast::<Error>().unwrap_or_else(|panic| resume_unwind(panic))
}

/// What the watcher says, without unwinding. It succeeds outside of `watched`.
pub fn ask_watcher() -> Result<()> {
    WATCHER.with_borrow_mut(|watcher| watcher.as_mut().map_or(Ok(()), |watcher| watcher()))
}

/// Does nothing outside of `watched` and `shallow`.
pub fn poll() {
    refuse_if(|start| start.saturating_sub(stack_position()) > MAX_STACK_BYTES);
    ask_watcher().unwrap_or_else(|reason| stop(reason));
}

/// How much stack the work has used by now. It is 0 outside of `watched` and `shallow`.
pub fn stack_bytes() -> usize {
    STACK_START.get().map_or(0, |start| start.saturating_sub(stack_position()))
}

/// Stops the work as too complex. Outside of `watched` and `shallow` it does not ask.
pub fn limit_depth(is_too_deep: impl FnOnce() -> bool) {
    refuse_if(|_| is_too_deep());
}

fn refuse_if(is_too_deep: impl FnOnce(usize) -> bool) {
    if STACK_START.get().is_some_and(is_too_deep) {
        let error = Error::new(SqlState::STATEMENT_TOO_COMPLEX, "statement is too complex");
        stop(error.with_detail("With its views and subqueries written out, it is nested too deeply."));
    }
}

fn stack_position() -> usize {
    let marker = 0_u8;
    std::ptr::from_ref(std::hint::black_box(&marker)).addr()
}

/// A copy that polls for each item.
pub(crate) fn cloned<T: Clone>(items: &[T]) -> Vec<T> {
    items.iter().inspect(|_| poll()).cloned().collect()
}

/// For a field of a plan's recursive types, so that decoding a plan polls as making it does.
pub(crate) fn decoded<'de, D: Deserializer<'de>, T: Deserialize<'de>>(deserializer: D) -> Result<T, D::Error> {
    poll();
    T::deserialize(deserializer)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Expr, Function, Type};

    #[test]
    fn endless_recursion_that_polls_is_an_error() {
        fn descend(levels: usize) -> usize {
            poll();
            if levels == 0 { 0 } else { std::hint::black_box([descend(levels - 1); 16])[0] }
        }
        let thread = std::thread::Builder::new().stack_size(2 * MAX_STACK_BYTES);
        let outcome = thread.spawn(|| watched(|| Ok(()), || Ok(descend(usize::MAX)))).unwrap().join().unwrap();
        assert_eq!(outcome.unwrap_err().state, SqlState::STATEMENT_TOO_COMPLEX);
    }

    #[test]
    fn no_expression_grows_too_deep_by_calls_or_by_replacement() {
        let nest = |times| (0..times).fold(Expr::TRUE, |inner, _| Expr::call(Function::Not, [inner], Type::Boolean));
        let half = shallow(|| Ok(nest(Expr::MAX_DEPTH / 2 + 1))).unwrap();
        assert!(shallow(|| Ok(nest(Expr::MAX_DEPTH))).is_err());
        assert!(shallow(|| Ok(half.replace(&mut |part| (*part == Expr::TRUE).then(|| half.clone())))).is_err());
    }
}
