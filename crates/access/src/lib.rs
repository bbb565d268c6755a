//! Users and roles, their passwords, and what they may do.
//!
//! A `Login` says who a client is. What it may do is looked up in the catalog each time that it matters.
//!
//! It never knows what a statement's plan is, or through which protocol a client came.

mod check;
mod grant_list;
pub mod grants;
mod handover;
pub mod locations;
mod login;
mod password;
mod policed;
mod relied;
mod throttle;
pub mod users;

pub use check::{check, newer, reads_hidden_rows, under_latest_rights};
pub use login::{Authenticator, Challenge, Login};
pub use password::{new_verifier, verifier_text};
pub use relied::Relied;
