//! `shardline.audit`: logins, and the statements that change rights or definitions. Each node keeps its own in its archive.

use std::net::IpAddr;

use coordinator::now_micros;
use model::{Error, Type, Value};
use serde::{Deserialize, Serialize};
use sql::Parsed;

use crate::{
    entry::ENTRY_BYTES,
    history::shortened,
    listing::{Listed, Wanted},
};

pub const VIEW: &str = "audit";

/// The kind of the statements that are on the disk before they commit.
pub const RIGHTS: &str = "rights";

/// The folder for what follows the first row of a long change of rights, so that a few of those displace no other's.
pub const REST_OF_RIGHTS: &str = "rights-continued";

/// The most text in a statement's first row, and in each further one.
const FIRST_PIECE_BYTES: usize = 1 << 10;
const PIECE_BYTES: usize = 16 << 10;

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
    pub const FOLDERS: [&str; 5] = ["login", RIGHTS, REST_OF_RIGHTS, "definition", "refused"];

    pub fn of_login(user: &str, from: IpAddr, error: Option<&Error>) -> Self {
        let (address, error) = (Some(from.to_string()), error.map(|it| it.state.as_str().into()));
        Self { at_micros: now_micros(), kind: "login".into(), user: user.into(), address, error, ..Self::default() }
    }

    /// It has no user, since it takes only the cluster's secret.
    pub fn of_appointment(name: &str) -> Self {
        let text = Some(format!("shardline admin --user {name}"));
        Self { at_micros: now_micros(), kind: RIGHTS.into(), text, ..Self::default() }
    }

    /// None unless it belongs in the record. A change of rights is never cut, or a comment could hide it: a long one takes
    /// several rows.
    pub fn of_statement(parsed: &Parsed, user: &str, at_micros: i64, error: Option<String>) -> Vec<Self> {
        let Some(kind) = parsed.audited_as() else { return Vec::new() };
        let (mut rest, mut texts) = (parsed.text(), Vec::new());
        if kind != RIGHTS || error.is_some() {
            texts.push(shortened(std::mem::take(&mut rest)));
        }
        while !rest.is_empty() {
            let piece;
            let most_bytes = if texts.is_empty() { FIRST_PIECE_BYTES } else { PIECE_BYTES };
            (piece, rest) = rest.split_at(rest.floor_char_boundary(most_bytes));
            texts.push(piece.into());
        }
        let event = |(text, at_micros)| Self {
            at_micros,
            kind: kind.into(),
            user: user.into(),
            error: error.clone(),
            text: Some(text),
            ..Self::default()
        };
        texts.into_iter().zip(at_micros..).map(event).collect()
    }

    /// Its place in `FOLDERS`.
    pub fn folder(&self) -> usize {
        let is_rest = self.kind == RIGHTS && self.text.as_ref().is_some_and(|it| it.len() > FIRST_PIECE_BYTES);
        let wanted = if is_rest { REST_OF_RIGHTS } else { &self.kind };
        let own = Self::FOLDERS.iter().position(|&name| name == wanted && self.error.is_none());
        own.unwrap_or(Self::FOLDERS.len() - 1)
    }

    /// False if the conditions on the column `node` leave out this one's rows.
    pub fn is_node_wanted(wanted: &Wanted, name: &str) -> bool {
        let column = Self::COLUMNS.iter().position(|it| it.0 == "node");
        column.is_none_or(|at| wanted.allows(at, Self { node: name.into(), ..Self::default() }))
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
