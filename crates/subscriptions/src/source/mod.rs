//! The PostgreSQL server that a subscription follows.
//!
//! `address` and `tls` say how it is reached, `connection` carries messages, and `login` opens one. `publisher` has the
//! questions and commands that are sent through it, and `stream` and `pgoutput` read the changes.

mod address;
mod connection;
mod login;
pub mod pgoutput;
mod publisher;
mod stream;
mod tls;

pub use address::Address;
pub use connection::Connection;
pub use publisher::Published;
pub use stream::{Event, Stream};
