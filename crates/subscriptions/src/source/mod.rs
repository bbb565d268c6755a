//! The PostgreSQL server that a subscription follows.
//!
//! `address` and `tls` say how it is reached, `connection` carries messages, and `login` opens one. `publisher` has the
//! questions and commands that are sent through it, `look` reads its catalog, and `stream` and `pgoutput` read the changes.

mod address;
mod connection;
mod login;
mod look;
pub mod pgoutput;
mod publisher;
mod stream;
mod tls;

pub use address::Address;
pub use connection::{Connection, LargeRows};
pub use look::{Filling, Look, Part, Seen, is_before};
pub use publisher::{Published, another_history};
pub use stream::{Event, Stream, in_time};
