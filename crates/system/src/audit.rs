//! `shardline.audit`: logins, and the statements that change rights or definitions. Each node keeps its own in its archive.

use std::net::IpAddr;

use coordinator::now_micros;
use model::{Error, Type, Value};
use serde::{Deserialize, Serialize};

use crate::{
    entry::{ENTRY_BYTES, Entry, State},
    listing::Listed,
};

pub const VIEW: &str = "audit";

/// It is stored under its fields' names, so those stay.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Event {
    pub at_micros: i64,
    /// It is filled in when the event is read.
    pub node: String,
    pub kind: String,
    pub user: String,
    pub address: Option<String>,
    pub error: Option<String>,
    pub text: Option<String>,
}

impl Event {
    pub const COLUMNS: [(&str, Type); 7] = [
        ("happened_at", Type::TimestampTz),
        ("node", Type::Text),
        ("kind", Type::Text),
        ("username", Type::Text),
        ("address", Type::Text),
        ("error", Type::Text),
        ("query", Type::Text),
    ];

    /// Each has its own room, so that no flood of one kind displaces another. Anybody can cause those of the last.
    pub const FOLDERS: [&str; 4] = ["login", "rights", "definition", "refused"];

    pub fn of_login(user: &str, from: IpAddr, error: Option<&Error>) -> Self {
        let (address, error) = (Some(from.to_string()), error.map(|it| it.state.as_str().into()));
        Self { at_micros: now_micros(), kind: "login".into(), user: user.into(), address, error, ..Self::default() }
    }

    pub fn of_statement(kind: &str, entry: &Entry) -> Self {
        let error = match &entry.state {
            State::Done => None,
            State::Failed(error) => error.clone(),
            State::Running | State::Canceled => Some("canceled".into()),
        };
        let (user, text) = (entry.user.clone(), Some(entry.text.clone()));
        Self { at_micros: entry.started_micros, kind: kind.into(), user, error, text, ..Self::default() }
    }

    /// Its place in `FOLDERS`.
    pub fn folder(&self) -> usize {
        let own = Self::FOLDERS.iter().position(|&name| name == self.kind && self.error.is_none());
        own.unwrap_or(Self::FOLDERS.len() - 1)
    }

    pub fn values(&self) -> [Value; Self::COLUMNS.len()] {
        let or_null = |text: &Option<String>| text.clone().map_or(Value::Null, Value::Text);
        [
            Value::Int(self.at_micros),
            Value::Text(self.node.clone()),
            Value::Text(self.kind.clone()),
            Value::Text(self.user.clone()),
            or_null(&self.address),
            or_null(&self.error),
            or_null(&self.text),
        ]
    }
}

impl Listed for Event {
    fn row(&self) -> Vec<Value> {
        self.values().into()
    }

    fn bytes(&self) -> usize {
        ENTRY_BYTES + self.user.len() + self.error.iter().chain(&self.text).map(String::len).sum::<usize>()
    }
}
