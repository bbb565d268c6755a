//! `shardline.subscriptions`: what each is doing, and how far behind its source it is.

use model::{Error, Float, Type, Value};
use serde::{Deserialize, Serialize};
use sql::SystemTable;

use super::{
    Facts,
    facts::{table, text},
};

/// What the node that applies a subscription's changes knows of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Following {
    pub id: u64,
    pub generation: u64,
    pub node: model::NodeId,
    pub state: FollowingState,
    /// The tables are as the source's were at this time, by the source's clock, in microseconds since 1970.
    pub current_as_of: Option<i64>,
    pub error: Option<Error>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum FollowingState {
    Starting,
    Copying,
    Streaming,
    /// After a failure that passes by itself.
    Retrying,
    /// Until somebody mends something.
    Stopped,
}

impl Facts<'_> {
    /// Only an admin sees where the source is, and errors, which may quote its rows.
    pub fn subscriptions(&self) -> SystemTable {
        let columns = [
            ("name", Type::Text),
            ("state", Type::Text),
            ("lag_seconds", Type::Double),
            ("position", Type::Text),
            ("tables", Type::BigInt),
            ("copied_tables", Type::BigInt),
            ("node", Type::Text),
            ("connection", Type::Text),
            ("publications", Type::Text),
            ("slot_name", Type::Text),
            ("error_code", Type::Text),
            ("error", Type::Text),
        ];
        let snapshot = &self.view.snapshot;
        let private = |shown: Option<String>| shown.filter(|_| self.actor.is_admin()).map_or(Value::Null, text);
        let rows = snapshot.subscription_names().into_iter().filter_map(|name| {
            let (it, position) = snapshot.subscription(&name)?;
            let is_its = |heard: &&Following| it.is_enabled && (heard.id, heard.generation) == (it.id, it.generation);
            let heard = self.heard.following.iter().find(is_its);
            let state = match heard.map(|heard| heard.state) {
                _ if !it.is_enabled => "disabled",
                None | Some(FollowingState::Starting) => "starting",
                Some(FollowingState::Copying) => "copying",
                Some(FollowingState::Streaming) => "streaming",
                Some(FollowingState::Retrying) => "retrying",
                Some(FollowingState::Stopped) => "stopped",
            };
            let lag =
                |as_of: i64| Value::Float(Float(((coordinator::now_micros() - as_of).max(0) / 1000) as f64 / 1e3));
            let error = heard.and_then(|heard| heard.error.as_ref());
            Some([
                text(name),
                text(state),
                heard.and_then(|heard| heard.current_as_of).map_or(Value::Null, lag),
                text(position.lsn),
                Value::Int(it.tables.len() as i64),
                Value::Int(it.tables.iter().filter(|table| table.is_copied).count() as i64),
                heard.map_or(Value::Null, |heard| self.name(heard.node)),
                private(Some(it.source.settings.clone())),
                private(Some(it.publications.join(", "))),
                private(it.slot.clone()),
                error.map_or(Value::Null, |error| text(error.state.as_str())),
                private(error.map(|error| in_full(&crate::with_node_names(error, snapshot)))),
            ])
        });
        table(columns, rows)
    }
}

fn in_full(error: &Error) -> String {
    let parts = [("DETAIL", &error.detail), ("HINT", &error.hint), ("CONTEXT", &error.context)];
    let parts = parts.into_iter().filter_map(|(label, part)| Some(format!("\n{label}: {}", part.as_ref()?)));
    [error.message.clone()].into_iter().chain(parts).collect()
}
