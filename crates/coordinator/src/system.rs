//! The names that a statement may use: the snapshot's tables and views, and the views in schema `shardline`.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use catalog::{MemberState, Progress, Replication, Slot, Snapshot, Task};
use health::Verdict;
use model::{FullName, NodeId, Result, ShardId, Table, TableColumn, TableId, Type, Value, interrupt};
use parking_lot::Mutex;
use sql::{Bound, Parameters, Parsed, Schema, SystemTable};

use crate::{
    Vitals,
    activity::Reads,
    advice::{self, Advice},
    definitions::definitions,
    history::{Entry, Selection, coordinator_of},
    inquiry::{Question, share_bytes},
    open_transactions,
    room::Reading,
    skew::{self, Skew},
    statement::Scope,
    transaction::View,
};

/// Some views need word from other nodes. We bind once without it, to find out what to ask for. The
/// `Reading` is to be kept for as long as the statement is.
pub async fn bind(
    scope: &Scope,
    view: &View,
    parsed: &Parsed,
    parameters: Parameters<'_>,
    slot: &mut Option<Slot>,
) -> Result<(Bound, Option<Reading>)> {
    let mut names = Visible { view, named: Mutex::default(), heard: Heard::default() };
    let mut bound = scope.watched(|| sql::bind(parsed, &names, &scope.environment, parameters))?;
    let named = std::mem::take(names.named.get_mut());
    if named.is_empty() || matches!(parameters, Parameters::Declared(_)) {
        return Ok((bound, None));
    }
    let Reads { profiles, skew, shard_states, only_query } = names.reads(&mut bound.statement);
    drop(bound);
    let (node, heard) = (&scope.node, &mut names.heard);
    let mut nodes: Vec<_> = view.snapshot.members().iter().map(|member| member.id).collect();
    nodes.retain(|node| !view.down().contains(node) && only_query.is_none_or(|id| coordinator_of(id) == *node));
    let ask = async {
        for name in &named {
            match name.as_str() {
                "moves" => heard.moves = node.catalog.progress().await?,
                "replication" => heard.replication = node.catalog.replication(view.down()).await?,
                "shards" if shard_states && !named.contains("replication") => {
                    heard.replication = node.catalog.replication(view.down()).await?
                }
                "transactions" => {
                    let limit_bytes = share_bytes(nodes.len());
                    heard.transactions = node.gather(&nodes, || Question::Transactions { limit_bytes }).await;
                }
                "memory" => heard.vitals = node.gather(&nodes, || Question::Vitals).await,
                "tables" if skew => heard.skews = skew::measure(node, view).await,
                "advice" => heard.advice = advice::advise(scope, view, &nodes).await?,
                "queries" => {
                    let selection =
                        Selection { only: only_query, with_profiles: profiles, limit_bytes: share_bytes(nodes.len()) };
                    heard.queries = node.gather(&nodes, || Question::Entries(selection)).await;
                }
                _ => {}
            }
        }
        Ok(())
    };
    let reading = match ["queries", "advice", "transactions"].iter().any(|name| named.contains(*name)) {
        true => {
            // This may take seconds, for which other statements can have the slot.
            *slot = None;
            Some(node.room.for_history(ask).await?)
        }
        false => ask.await.map(|()| None)?,
    };
    Ok((scope.watched(|| sql::bind(parsed, &names, &scope.environment, parameters))?, reading))
}

/// The query of `defined` in today's names, or as it was written if that cannot be had.
pub fn definition(scope: &Scope, view: &View, defined: &Arc<model::View>) -> String {
    let names = Visible { view, named: Mutex::default(), heard: Heard::default() };
    scope.watched(|| sql::definition(defined, &names, &scope.environment)).unwrap_or_else(|_| defined.sql.clone())
}

pub struct Visible<'a> {
    pub view: &'a View,
    /// The views in `shardline` that the binder has asked for.
    named: Mutex<BTreeSet<String>>,
    pub heard: Heard,
}

#[derive(Default)]
pub struct Heard {
    moves: Vec<Progress>,
    vitals: Vec<(NodeId, Vitals)>,
    pub replication: Replication,
    pub transactions: Vec<open_transactions::Entry>,
    pub queries: Vec<Entry>,
    pub skews: BTreeMap<TableId, Skew>,
    pub advice: Vec<Advice>,
}

/// Without the schema `shardline`.
pub struct UserTables<'a>(pub &'a Snapshot);

impl Schema for UserTables<'_> {
    fn has_schema(&self, name: &str) -> bool {
        self.0.has_schema(name)
    }

    fn tables(&self) -> Box<dyn Iterator<Item = Arc<Table>> + '_> {
        Box::new(self.0.tables())
    }

    fn views(&self) -> Box<dyn Iterator<Item = Arc<model::View>> + '_> {
        Box::new(self.0.views())
    }

    fn table(&self, name: &FullName) -> Option<Arc<Table>> {
        self.0.table(name)
    }

    fn table_by_origin(&self, origin: TableId) -> Option<Arc<Table>> {
        self.0.table_by_origin(origin)
    }

    fn view(&self, name: &FullName) -> Option<Arc<model::View>> {
        self.0.view(name)
    }

    fn system_table(&self, _: &FullName) -> Option<SystemTable> {
        None
    }
}

impl Schema for Visible<'_> {
    fn has_schema(&self, name: &str) -> bool {
        self.view.snapshot.has_schema(name)
    }

    fn tables(&self) -> Box<dyn Iterator<Item = Arc<Table>> + '_> {
        Box::new(self.view.snapshot.tables())
    }

    fn views(&self) -> Box<dyn Iterator<Item = Arc<model::View>> + '_> {
        Box::new(self.view.snapshot.views())
    }

    fn table(&self, name: &FullName) -> Option<Arc<Table>> {
        self.view.snapshot.table(name)
    }

    fn table_by_origin(&self, origin: TableId) -> Option<Arc<Table>> {
        self.view.snapshot.table_by_origin(origin)
    }

    fn view(&self, name: &FullName) -> Option<Arc<model::View>> {
        self.view.snapshot.view(name)
    }

    fn system_table(&self, name: &FullName) -> Option<SystemTable> {
        if name.schema != "shardline" {
            return None;
        }
        let table = match name.name.as_str() {
            "shards" => Some(self.shards()),
            "tables" => Some(self.sizes()),
            "definitions" => Some(definitions(&self.view.snapshot)),
            "users" => Some(self.users()),
            "nodes" => Some(self.nodes()),
            "memory" => Some(self.memory()),
            "moves" => Some(self.moves()),
            "replication" => Some(self.replication()),
            "transactions" => Some(self.transactions()),
            "queries" => Some(self.queries()),
            "advice" => Some(self.advice()),
            _ => None,
        };
        self.named.lock().extend(table.is_some().then(|| name.name.clone()));
        table
    }
}

impl Visible<'_> {
    /// One row for each copy.
    pub fn shards(&self) -> SystemTable {
        let snapshot = &self.view.snapshot;
        let rows = snapshot.shard_map().shards.iter().flat_map(|shard| {
            let owner = shard.copies.iter().find(|copy| !self.view.down().contains(&copy.node));
            let complete = shard.copies.iter().map(|copy| (copy, self.replica_state(shard.id, copy.node)));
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

    fn replica_state(&self, shard: ShardId, node: NodeId) -> &'static str {
        match &self.heard.replication {
            report if report.damaged.contains(&shard) => "damaged",
            _ if self.is_down(node) => "down",
            report if report.incomplete.contains(&(shard, node)) => "repairing",
            _ => "ready",
        }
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
            ("reason", Type::Text),
        ];
        let rows = snapshot.members().iter().map(|member| {
            let copies = snapshot.shard_map().shards.iter().flat_map(|shard| &shard.copies);
            let verdict = self.view.verdict(member.id);
            let state = match member.state {
                MemberState::Superseded => "replaced",
                MemberState::Lost => "lost",
                MemberState::Drained => "drained",
                _ if matches!(verdict, Some(Verdict::Unwell(_))) => "unwell",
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
                verdict.map_or(Value::Null, text),
            ]
        });
        table(columns, rows)
    }

    fn memory(&self) -> SystemTable {
        let columns = [
            ("node", Type::Text),
            ("id", Type::Integer),
            ("budget_bytes", Type::BigInt),
            ("resident_bytes", Type::BigInt),
            ("reserved_bytes", Type::BigInt),
            ("spill_bytes", Type::BigInt),
        ];
        let int = |bytes: u64| Value::Int(bytes as i64);
        let rows = self.heard.vitals.iter().map(|(node, vitals)| {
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
        let columns = [
            ("shard", Type::Integer),
            ("kind", Type::Text),
            ("to_node", Type::Text),
            ("bytes_done", Type::BigInt),
            ("bytes_total", Type::BigInt),
        ];
        let rows = self.heard.moves.iter().map(|progress| {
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

    pub fn name(&self, node: NodeId) -> Value {
        self.view.snapshot.member(node).map_or(Value::Null, |member| text(&member.name))
    }

    fn is_down(&self, node: NodeId) -> bool {
        self.view.down().contains(&node)
    }
}

/// The rows count toward what binding may take, since some views have one for each table.
pub fn table<const N: usize>(columns: [(&str, Type); N], rows: impl Iterator<Item = [Value; N]>) -> SystemTable {
    let columns = columns.map(|(name, ty)| TableColumn { name: name.into(), ty, not_null: false });
    SystemTable { columns: columns.into(), rows: rows.inspect(|_| interrupt::poll()).map(Vec::from).collect() }
}

pub fn text(value: impl ToString) -> Value {
    Value::Text(value.to_string())
}
