use catalog::Class;
use tokio::runtime::Handle;

/// The threads that work on rows. A stage's tree is served elsewhere, so its messages never queue behind them.
#[derive(Clone)]
pub struct Workers {
    pub short: Handle,
    /// These are to give way to those of short statements.
    pub heavy: Handle,
}

impl Workers {
    /// No threads of their own: everything runs on the caller's runtime.
    pub fn current() -> Self {
        Self { short: Handle::current(), heavy: Handle::current() }
    }

    pub(crate) fn of(&self, class: Class) -> &Handle {
        match class {
            Class::Short => &self.short,
            Class::Heavy => &self.heavy,
        }
    }
}
