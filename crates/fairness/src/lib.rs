//! How something scarce is shared among users, groups or hosts.
//!
//! - A `FairSemaphore` is for what is held and given back: tickets, places and bytes.
//! - `fair_share` is for what can be divided anew at any moment, as the memory of operators that spill.
//!
//! Both are pure. They know no clock, lock or task, and never what they are sharing.

mod semaphore;
mod share;

pub use semaphore::{Claim, ClaimId, FairSemaphore, Limits, Standing};
pub use share::fair_share;
