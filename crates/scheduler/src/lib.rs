//! Who may use how much, and who waits: statements in the cluster's queue, and clients' requests on one node.
//!
//! - An `AdmissionTicket` is a statement's place among those that run. The queue itself is kept by the catalog's leader,
//!   which lends a ticket together with a snapshot, so that a short query needs only one call.
//! - The `RequestLimiter` bounds what a node takes in before the cluster has admitted it.
//! - A `Quota` is shared so that no user can shut the others out. `ClientMemory` is the one for what sessions keep.
//!
//! It never knows rows or plans, only their sizes.

mod client_memory;
mod groups;
mod long_lines;
mod quota;
mod request_limiter;
mod statement_line;
mod ticket;

pub use client_memory::{ClientMemory, ClientQuotas, Held, MessageGrant};
pub use fairness::Limits as QuotaLimits;
pub use groups::change_of_groups;
pub use long_lines::LineRoom;
pub use quota::{Grant, Quota, first_of_largest_user};
pub use request_limiter::{Reading, RequestLimiter, StatementMemory};
pub use ticket::AdmissionTicket;
