//! The views of what clients do with the cluster: their queries, transactions and tables, and advice on those.

use model::{
    Column, ColumnId, Comparison, Distribution, Expr, Float, Function, PUBLIC, QueryId, Table, Type, Value,
    logical::{Logical, Query},
};
use sql::{Statement, SystemTable, quote_name};

use super::facts::{Facts, table, text};
use crate::{
    ended::Ended,
    entry::{Entry, State},
    history::coordinator_of,
};

/// A longer condition is not sent to the nodes.
const CONDITION_BYTES: usize = 4 << 10;

/// What a statement needs of these views, where it is costly to find out.
pub struct Reads {
    pub profiles: bool,
    pub skew: bool,
    pub shard_states: bool,
    /// It reads nothing but this row of `shardline.queries` or `shardline.history`.
    pub only_query: Option<QueryId>,
    /// It reads only those rows of `shardline.history` for which this holds. Its columns' ids are positions in the view.
    pub in_history: Expr,
}

impl Facts<'_> {
    /// The views are bound as lists of values, which are told apart by their types. To mistake another list for one
    /// costs a question, or leaves out rows that nothing reads.
    pub fn reads(&self, statement: &mut Statement) -> Reads {
        let Statement::Query { query, .. } = statement else {
            return Reads {
                profiles: true,
                skew: true,
                shard_states: true,
                only_query: None,
                in_history: Expr::all([]),
            };
        };
        let (read, operators) = (sql::columns_read(query), operators(query));
        let columns_of = |operator: &Logical, view: &SystemTable| match operator {
            Logical::Values { columns, .. }
                if columns.iter().map(|it| it.ty).eq(view.columns.iter().map(|it| it.ty)) =>
            {
                columns.clone()
            }
            _ => Vec::new(),
        };
        let reads_any = |names: &[&str], view: &SystemTable| {
            let mut columns = operators.iter().flat_map(|it| columns_of(it, view).into_iter().zip(&view.columns));
            columns.any(|(column, declared)| names.contains(&declared.name.as_str()) && read.contains(&column))
        };
        let (queries, history) = (self.queries(), self.history());
        let is_alone = operators.iter().filter(|operator| operator.inputs().is_empty()).count() == 1;
        let conditions_on = |view: &SystemTable| {
            let mut conditions = Vec::new();
            for operator in operators.iter().filter(|_| is_alone) {
                let Logical::Filter { input, condition } = operator else { continue };
                let columns = columns_of(input, view);
                let mut by_position = |expr: &Expr| {
                    let at = columns.iter().position(|&column| *expr == Expr::from(column))?;
                    Some(Column { id: ColumnId(at as u32), ty: columns[at].ty }.into())
                };
                if !columns.is_empty() {
                    conditions.extend(condition.replace(&mut by_position).conjuncts());
                }
            }
            conditions
        };
        let id_in = |condition: &Expr| match condition {
            Expr::Call { function: Function::Compare(Comparison::Equal), args, .. } => match &args[..] {
                [Expr::Column(left), Expr::Literal(Value::Int(id), _)] if left.id.0 == 0 => Some(QueryId(*id as u64)),
                _ => None,
            },
            _ => None,
        };
        let (mut in_history, mut bytes) = (conditions_on(&history), 0);
        in_history.retain(|condition| {
            bytes += model::encoded_len(condition);
            bytes <= CONDITION_BYTES && !expression::is_volatile(condition)
        });
        Reads {
            profiles: reads_any(&["profile"], &queries) || reads_any(&["profile"], &history),
            skew: reads_any(&["shard_skew", "node_skew"], &self.sizes()),
            shard_states: reads_any(&["state", "is_owner"], &self.shards()),
            only_query: conditions_on(&queries).iter().chain(&in_history).find_map(id_in),
            in_history: Expr::all(in_history),
        }
    }

    pub fn history(&self) -> SystemTable {
        table(Ended::COLUMNS, self.heard.history.iter().map(Ended::row))
    }

    pub fn queries(&self) -> SystemTable {
        let columns = [
            ("id", Type::BigInt),
            ("node", Type::Text),
            ("username", Type::Text),
            ("state", Type::Text),
            ("waiting_for", Type::Text),
            ("stage", Type::Integer),
            ("progress", Type::Double),
            ("started_at", Type::TimestampTz),
            ("seconds", Type::Double),
            ("queued_seconds", Type::Double),
            ("attempts", Type::Integer),
            ("nodes", Type::Integer),
            ("bytes_moved", Type::BigInt),
            ("bytes_spilled", Type::BigInt),
            ("error", Type::Text),
            ("query", Type::Text),
            ("profile", Type::Text),
            ("core_seconds", Type::Double),
        ];
        let rows = self.heard.queries.iter().map(|entry| {
            let Entry { status, totals, .. } = entry;
            let (state, error) = match &entry.state {
                State::Running if status.waiting.is_some_and(|wait| wait.is_queue()) => ("queued", Value::Null),
                State::Running => ("running", Value::Null),
                State::Done => ("done", Value::Null),
                State::Canceled => ("canceled", Value::Null),
                State::Failed(error) => ("failed", error.as_ref().map_or(Value::Null, text)),
            };
            [
                int(entry.id.0),
                self.name(coordinator_of(entry.id)),
                text(&entry.user),
                text(state),
                status.waiting.map_or(Value::Null, |wait| text(wait.reason())),
                int(status.stage.into()),
                status.progress.map_or(Value::Null, float),
                Value::Int(entry.started_micros),
                float(entry.seconds),
                float(status.queued_seconds),
                int(totals.attempts.into()),
                int(totals.nodes as u64),
                int(totals.wire_bytes),
                int(totals.spilled_bytes),
                error,
                text(&entry.text),
                entry.profile_json().map_or(Value::Null, Value::Text),
                float(totals.cost_seconds),
            ]
        });
        table(columns, rows)
    }

    pub fn sizes(&self) -> SystemTable {
        let snapshot = &self.view.snapshot;
        let columns = [
            ("schema", Type::Text),
            ("name", Type::Text),
            ("distribution", Type::Text),
            ("rows", Type::BigInt),
            ("deleted_rows", Type::BigInt),
            ("segments", Type::BigInt),
            ("bytes", Type::BigInt),
            ("shard_skew", Type::Double),
            ("node_skew", Type::Double),
        ];
        let rows =
            snapshot.tables().filter(|table| table.properties.is_of_table() && self.may_read(table)).map(|table| {
                let size = snapshot.size(table.id);
                let skew = self.heard.skews.get(&table.id).filter(|_| table.distribution != Distribution::Replicated);
                let rounded = |skew: f64| float((skew * 100.0).round() / 100.0);
                [
                    text(&table.schema),
                    text(&table.name),
                    text(distribution(&table)),
                    int(snapshot.rows(table.id)),
                    int(size.deleted_rows),
                    int(size.segments),
                    int(size.bytes),
                    skew.map_or(Value::Null, |skew| rounded(skew.of_shards)),
                    skew.map_or(Value::Null, |skew| rounded(skew.of_nodes)),
                ]
            });
        table(columns, rows)
    }

    pub fn bookmarks(&self) -> SystemTable {
        let rows = self.view.snapshot.bookmarks().map(|(name, version)| [text(name), int(version.0)]);
        table([("name", Type::Text), ("version", Type::BigInt)], rows)
    }

    pub fn advice(&self) -> SystemTable {
        let columns = [
            ("schema", Type::Text),
            ("name", Type::Text),
            ("advice", Type::Text),
            ("bytes_saved", Type::BigInt),
            ("bytes_to_change", Type::BigInt),
            ("queries", Type::BigInt),
            ("statement", Type::Text),
        ];
        let rows = self.heard.advice.iter().filter(|advice| self.may_read(&advice.table)).map(|advice| {
            let table = &advice.table;
            let name = format!("{}.{}", quote_name(&table.schema), quote_name(&table.name));
            let short = if table.schema == PUBLIC { &table.name } else { &name };
            let change = match &table.distribution {
                Distribution::Hashed(key) => format!("distributing {short} by {}", column_names(table, key)),
                Distribution::Replicated => format!("replicating {short}"),
            };
            [
                text(&table.schema),
                text(&table.name),
                text(format!("{change} would have saved about {:.1} MB", advice.saved_bytes as f64 / 1e6)),
                int(advice.saved_bytes),
                int(advice.change_bytes),
                int(advice.runs),
                text(format!("ALTER TABLE {name} SET DISTRIBUTED {}", distribution(table))),
            ]
        });
        table(columns, rows)
    }

    pub fn transactions(&self) -> SystemTable {
        let columns = [
            ("node", Type::Text),
            ("session", Type::Integer),
            ("username", Type::Text),
            ("started_at", Type::TimestampTz),
            ("seconds", Type::Double),
            ("snapshot", Type::BigInt),
            ("holds_files", Type::Boolean),
            ("holds_drain_of", Type::Text),
        ];
        let rows = self.heard.transactions.iter().map(|entry| {
            let drained = entry.holds_drains.iter().filter_map(|&node| self.view.snapshot.member(node));
            let drained: Vec<_> = drained.map(|member| member.name.as_str()).collect();
            [
                self.name(entry.node),
                Value::Int(entry.session.into()),
                text(&entry.user),
                Value::Int(entry.started_micros),
                Value::Float(Float(entry.age.as_secs_f64())),
                Value::Int(entry.version.0 as i64),
                Value::Boolean(entry.holds_files),
                if drained.is_empty() { Value::Null } else { text(drained.join(",")) },
            ]
        });
        table(columns, rows)
    }
}

fn operators(query: &Query) -> Vec<&Logical> {
    let (mut all, mut visited) = (Vec::from_iter(query.shared.iter().chain([&query.root])), 0);
    while let Some(operator) = all.get(visited) {
        all.extend(operator.inputs());
        visited += 1;
    }
    all
}

/// As it would follow DISTRIBUTED.
fn distribution(table: &Table) -> String {
    match &table.distribution {
        _ if table.random_key().is_some() => "RANDOMLY".into(),
        Distribution::Hashed(key) => format!("BY ({})", column_names(table, key)),
        Distribution::Replicated => "REPLICATED".into(),
    }
}

fn column_names(table: &Table, positions: &[usize]) -> String {
    positions.iter().map(|&at| quote_name(&table.columns[at].name)).collect::<Vec<_>>().join(", ")
}

fn int(number: u64) -> Value {
    Value::Int(number as i64)
}

fn float(number: f64) -> Value {
    Value::Float(Float(number))
}
