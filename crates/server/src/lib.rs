//! One node put together, and the frontend through which PostgreSQL clients reach it.
//!
//! It never knows how a join runs.

mod admin;
mod node;
mod ownership;
mod postgres;
mod probes;
mod stop;
mod throttling;
mod tls;

pub use admin::{Recovery, appoint_admin, write_off};
pub use catalog::Start;
pub use executor::Workers;
pub use health::CoreTimes;
pub use model::Error;
pub use node::{ClientThreads, Config, Server, assemble};
pub use probes::{Pool, ProbedThreads};
pub use session::{LONG_SESSION_TURNS_PER_THREAD, SPARE_SESSION_THREADS, give_up_session_thread};
pub use shards::{Policy, hold_steps};
pub use tls::Tls;
pub use transport::never_write_on_this_thread;
pub use transport::{Secret, WIRE};
