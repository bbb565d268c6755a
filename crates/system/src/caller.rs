use coordinator::Scope;
use expression::Environment;

/// A statement, with what the history and the views need to know of its session.
pub struct Caller {
    pub scope: Scope,
    pub environment: Environment,
    /// It is kept out of the history.
    pub is_hidden: bool,
}
