//! The names that a statement may use: the snapshot's tables and views, and the views in schema `shardline`.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use catalog::{MemberState, Progress, Task};
use model::{Distribution, Float, FullName, NodeId, Result, Table, TableColumn, Type, Value};
use sql::{Bound, Parameters, Parsed, Schema, SystemTable};

use crate::{
    Vitals,
    history::{Entry, State},
    statement::Scope,
    transaction::View,
};

pub async fn bind(scope: &Scope, view: &View, parsed: &Parsed, parameters: Parameters<'_>) -> Result<Bound> {
    let (queries_wanted, moves_wanted, vitals, vitals_wanted) = Default::default();
    let mut names =
        Visible { view, queries: Vec::new(), queries_wanted, moves: Vec::new(), moves_wanted, vitals, vitals_wanted };
    let bound = scope.watched(|| sql::bind(parsed, &names, &scope.environment, parameters))?;
    let (queries_wanted, moves_wanted) = (names.queries_wanted.load(Relaxed), names.moves_wanted.load(Relaxed));
    let vitals_wanted = names.vitals_wanted.load(Relaxed);
    if !(queries_wanted || moves_wanted || vitals_wanted) || matches!(parameters, Parameters::Declared(_)) {
        return Ok(bound);
    }
    // These views alone need word from other nodes, so we ask only once we know that they are read.
    if moves_wanted {
        names.moves = scope.node.catalog.progress().await?;
    }
    if vitals_wanted {
        let members = view.snapshot.members().iter().map(|member| member.id);
        names.vitals =
            Vitals::gather(&scope.node.transport, members.filter(|node| !view.down().contains(node)).collect()).await;
    }
    if queries_wanted {
        let members = view.snapshot.members().iter().map(|member| member.id);
        names.queries = scope.node.history.gather(members.filter(|node| !view.down().contains(node)).collect()).await;
    }
    scope.watched(|| sql::bind(parsed, &names, &scope.environment, parameters))
}

struct Visible<'a> {
    view: &'a View,
    queries: Vec<Entry>,
    queries_wanted: AtomicBool,
    moves: Vec<Progress>,
    moves_wanted: AtomicBool,
    vitals: Vec<(NodeId, Vitals)>,
    vitals_wanted: AtomicBool,
}

impl Schema for Visible<'_> {
    fn has_schema(&self, name: &str) -> bool {
        self.view.snapshot.has_schema(name)
    }

    fn tables(&self) -> Box<dyn Iterator<Item = &Arc<Table>> + '_> {
        Box::new(self.view.snapshot.tables())
    }

    fn views(&self) -> Box<dyn Iterator<Item = &Arc<model::View>> + '_> {
        Box::new(self.view.snapshot.views())
    }

    fn system_table(&self, name: &FullName) -> Option<SystemTable> {
        if name.schema != "shardline" {
            return None;
        }
        match name.name.as_str() {
            "shards" => Some(self.shards()),
            "tables" => Some(self.sizes()),
            "users" => Some(self.users()),
            "nodes" => Some(self.nodes()),
            "memory" => Some(self.memory()),
            "moves" => Some(self.moves()),
            "queries" => Some(self.queries()),
            _ => None,
        }
    }
}

impl Visible<'_> {
    /// One row for each copy.
    fn shards(&self) -> SystemTable {
        let snapshot = &self.view.snapshot;
        let rows = snapshot.shard_map().shards.iter().flat_map(|shard| {
            let owner = shard.copies.iter().find(|copy| !self.view.down().contains(&copy.node));
            let complete =
                shard.copies.iter().map(|copy| (copy, if self.is_down(copy.node) { "down" } else { "ready" }));
            let incoming = snapshot.incoming(shard.id).iter().map(|copy| (copy, "copying"));
            complete.chain(incoming).map(move |(copy, state)| {
                [Value::Int(shard.id.0.into()), self.name(copy.node), text(state), Value::Boolean(owner == Some(copy))]
            })
        });
        table(
            [("shard", Type::Integer), ("node", Type::Text), ("state", Type::Text), ("is_owner", Type::Boolean)],
            rows,
        )
    }

    fn sizes(&self) -> SystemTable {
        let snapshot = &self.view.snapshot;
        let columns = [
            ("schema", Type::Text),
            ("name", Type::Text),
            ("distribution", Type::Text),
            ("rows", Type::BigInt),
            ("deleted_rows", Type::BigInt),
            ("segments", Type::BigInt),
            ("bytes", Type::BigInt),
        ];
        let rows = snapshot.tables().map(|table| {
            let (size, int) = (snapshot.size(table.id), |number: u64| Value::Int(number as i64));
            [
                text(&table.schema),
                text(&table.name),
                text(distribution(table)),
                int(snapshot.rows(table.id)),
                int(size.deleted_rows),
                int(size.segments),
                int(size.bytes),
            ]
        });
        table(columns, rows)
    }

    fn users(&self) -> SystemTable {
        let rows = self.view.snapshot.users().map(|user| [text(&user.name), text(user.right)]);
        table([("name", Type::Text), ("rights", Type::Text)], rows)
    }

    fn nodes(&self) -> SystemTable {
        let snapshot = &self.view.snapshot;
        let columns = [
            ("node", Type::Text),
            ("id", Type::Integer),
            ("state", Type::Text),
            ("domain", Type::Text),
            ("address", Type::Text),
            ("sql_address", Type::Text),
            ("is_voter", Type::Boolean),
            ("copies", Type::Integer),
        ];
        let rows = snapshot.members().iter().map(|member| {
            let copies = snapshot.shard_map().shards.iter().flat_map(|shard| &shard.copies);
            let state = match member.state {
                MemberState::Superseded => "replaced",
                MemberState::Lost => "lost",
                MemberState::Drained => "drained",
                _ if self.is_down(member.id) => "down",
                MemberState::Draining => "draining",
                MemberState::Active => "up",
            };
            [
                text(&member.name),
                Value::Int(member.id.0.into()),
                text(state),
                text(&member.domain),
                text(member.address),
                text(member.sql_address),
                Value::Boolean(snapshot.voters().contains(&member.id)),
                Value::Int(copies.filter(|copy| copy.node == member.id).count() as i64),
            ]
        });
        table(columns, rows)
    }

    fn memory(&self) -> SystemTable {
        self.vitals_wanted.store(true, Relaxed);
        let columns = [
            ("node", Type::Text),
            ("id", Type::Integer),
            ("budget_bytes", Type::BigInt),
            ("resident_bytes", Type::BigInt),
            ("reserved_bytes", Type::BigInt),
            ("spill_bytes", Type::BigInt),
        ];
        let int = |bytes: u64| Value::Int(bytes as i64);
        let rows = self.vitals.iter().map(|(node, vitals)| {
            let [budget, resident] = [vitals.budget_bytes, vitals.resident_bytes].map(|it| it.map_or(Value::Null, int));
            [
                self.name(*node),
                int(node.0.into()),
                budget,
                resident,
                int(vitals.reserved_bytes),
                int(vitals.spill_bytes),
            ]
        });
        table(columns, rows)
    }

    fn moves(&self) -> SystemTable {
        self.moves_wanted.store(true, Relaxed);
        let columns = [
            ("shard", Type::Integer),
            ("kind", Type::Text),
            ("to_node", Type::Text),
            ("bytes_done", Type::BigInt),
            ("bytes_total", Type::BigInt),
        ];
        let rows = self.moves.iter().map(|progress| {
            let (kind, to) = match progress.task {
                Task::Copy(node) => ("copy", Some(node)),
                Task::Repair(node) => ("repair", Some(node)),
                Task::Split => ("split", None),
            };
            [
                Value::Int(progress.shard.0.into()),
                text(kind),
                to.map_or(Value::Null, |node| self.name(node)),
                Value::Int(progress.done_bytes as i64),
                Value::Int(progress.bytes as i64),
            ]
        });
        table(columns, rows)
    }

    fn queries(&self) -> SystemTable {
        self.queries_wanted.store(true, Relaxed);
        let columns = [
            ("id", Type::BigInt),
            ("node", Type::Text),
            ("username", Type::Text),
            ("state", Type::Text),
            ("started_at", Type::TimestampTz),
            ("seconds", Type::Double),
            ("attempts", Type::Integer),
            ("nodes", Type::Integer),
            ("bytes_moved", Type::BigInt),
            ("bytes_spilled", Type::BigInt),
            ("error", Type::Text),
            ("query", Type::Text),
        ];
        let rows = self.queries.iter().map(|entry| {
            let (state, error) = match &entry.state {
                State::Running => ("running", Value::Null),
                State::Done => ("done", Value::Null),
                State::Canceled => ("canceled", Value::Null),
                State::Failed(error) => ("failed", text(error)),
            };
            [
                Value::Int(entry.id.0 as i64),
                self.name(entry.node),
                text(&entry.user),
                text(state),
                Value::Int(entry.started_micros),
                Value::Float(Float(entry.seconds)),
                Value::Int(entry.totals.attempts.into()),
                Value::Int(entry.totals.nodes as i64),
                Value::Int(entry.totals.wire_bytes as i64),
                Value::Int(entry.totals.spilled_bytes as i64),
                error,
                text(&entry.text),
            ]
        });
        table(columns, rows)
    }

    fn name(&self, node: NodeId) -> Value {
        self.view.snapshot.member(node).map_or(Value::Null, |member| text(&member.name))
    }

    fn is_down(&self, node: NodeId) -> bool {
        self.view.down().contains(&node)
    }
}

fn table<const N: usize>(columns: [(&str, Type); N], rows: impl Iterator<Item = [Value; N]>) -> SystemTable {
    let columns = columns.map(|(name, ty)| TableColumn { name: name.into(), ty, not_null: false });
    SystemTable { columns: columns.into(), rows: rows.map(Vec::from).collect() }
}

/// As it would follow DISTRIBUTED.
pub fn distribution(table: &Table) -> String {
    let name = |&at: &usize| sql::quote_name(&table.columns[at].name);
    match &table.distribution {
        Distribution::Hashed(key) => format!("BY ({})", key.iter().map(name).collect::<Vec<_>>().join(", ")),
        Distribution::Replicated => "REPLICATED".into(),
    }
}

fn text(value: impl ToString) -> Value {
    Value::Text(value.to_string())
}
