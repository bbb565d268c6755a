//! What stored text says today: to show it, or to learn what it uses. Each function binds it with a `QueryBinder` of its own.

mod definition;
mod portable;
mod uses;

pub use definition::definition;
pub use portable::{default_as_written_now, portable_formula, portable_view};
pub use uses::{grouped_keys, uses_column};
