//! Moves rows between nodes in few bytes and bounded memory.
//!
//! A sender buffers its rows, sorts them by receiver (`route`), encodes them by column (`codec`) and queues the frames
//! in an `outbox`. They leave as the receiver allows (`credit`), wait in its `inbox`, and become batches again. A wide
//! broadcast passes through a tree on the way (`relay`), and a few rows travel with their count instead (`piggyback`).
//! No marker ends a stream: a receiver is told how many rows
//! were sent to it, so silence can never pass for the end of the data. The order of rows is not kept.
//!
//! It never knows SQL or the catalog.

mod attempt;
mod batcher;
mod codec;
mod credit;
mod deal;
mod inbox;
mod message;
mod node;
mod outbox;
mod picking;
mod piggyback;
mod relay;
mod route;
mod rule;
mod runs;
mod sent;
#[cfg(test)]
mod tests;

pub use attempt::Attempt;
pub use codec::{Encoder, decode, decode_in_any_form, encode, encode_in_any_order, estimate_bytes};
pub use deal::{Dealer, Dealt};
pub use message::Payload;
pub use node::Exchanges;
pub use piggyback::{CountingTree, Deliveries};
pub use rule::{Copies, hot_rows};
pub use sent::{RowCounts, Sent};
