//! The views in the schema `shardline`. Each is made as a list of rows when a statement that names it is bound.

mod activity;
mod cluster;
mod definitions;
mod derived;
mod facts;
mod locations;
mod past_states;
mod resource_groups;
mod roles;
mod subscriptions;
mod wanted;

pub use activity::Reads;
pub use definitions::objects;
pub use derived::Savings;
pub use facts::{Facts, Heard};
pub use locations::locations;
pub use resource_groups::resource_groups;
use sql::SystemTable;
pub use subscriptions::{Following, FollowingState};
pub use wanted::only_query;

impl Facts<'_> {
    pub fn view_named(&self, name: &str) -> Option<SystemTable> {
        match name {
            "shards" => Some(self.shards()),
            "tables" => Some(self.sizes()),
            "bookmarks" => Some(self.bookmarks()),
            "definitions" => Some(definitions::definitions(&self.view.snapshot)),
            "users" => Some(self.users()),
            "roles" => Some(self.roles()),
            "nodes" => Some(self.nodes()),
            "memory" => Some(self.memory()),
            "moves" => Some(self.moves()),
            "replication" => Some(self.replication()),
            "transactions" => Some(self.transactions()),
            "queries" => Some(self.queries()),
            "history" => Some(self.history()),
            crate::audit::VIEW => Some(self.audit()),
            "advice" => Some(self.advice()),
            "subscriptions" => Some(self.subscriptions()),
            "past_states" => Some(self.past_states()),
            _ => None,
        }
    }
}
