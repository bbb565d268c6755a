//! The views of what clients do with the cluster: their queries, transactions and tables, and advice on those.

use model::{Distribution, Float, PUBLIC, Table, Type, Value, logical::Query};
use sql::{Statement, SystemTable, quote_name};

use super::{
    facts::{Facts, table, text},
    wanted::{columns_of, operators, wanted_of},
};
use crate::{
    audit::Event,
    ended::Ended,
    entry::Entry,
    history::coordinator_of,
    listing::{Listed, Wanted},
};

/// What a statement needs of these views, where it is costly to find out.
pub struct Reads {
    pub profiles: bool,
    pub session_texts: bool,
    pub skew: bool,
    pub shard_states: bool,
    pub of_queries: Wanted,
    pub of_history: Wanted,
    pub of_sessions: Wanted,
    pub of_audit: Wanted,
}

impl Facts<'_> {
    pub fn reads(&self, statement: &mut Statement) -> Reads {
        let Some(query) = sole_query(statement) else {
            let (of_queries, of_history) = (Wanted::all(), Wanted::all());
            return Reads {
                profiles: true,
                session_texts: true,
                skew: true,
                shard_states: true,
                of_queries,
                of_history,
                of_sessions: Wanted::all(),
                of_audit: Wanted::all(),
            };
        };
        let (read, operators) = (sql::columns_read(query), operators(query));
        let reads_any = |names: &[&str], view: &SystemTable| {
            let lists = operators.iter().filter_map(|it| columns_of(it.0, view));
            let mut columns = lists.flat_map(|columns| columns.iter().zip(&view.columns));
            columns.any(|(column, declared)| names.contains(&declared.name.as_str()) && read.contains(column))
        };
        let (queries, history) = (self.queries(), self.history());
        Reads {
            profiles: reads_any(&["profile"], &queries) || reads_any(&["profile"], &history),
            session_texts: reads_any(&["query"], &self.sessions()),
            skew: reads_any(&["shard_skew", "node_skew"], &self.sizes()),
            shard_states: reads_any(&["state", "is_owner"], &self.shards()),
            of_sessions: wanted_of(&operators, &self.sessions()),
            of_audit: wanted_of(&operators, &self.audit()),
            of_queries: wanted_of(&operators, &queries),
            of_history: wanted_of(&operators, &history),
        }
    }

    pub fn history(&self) -> SystemTable {
        table(Ended::COLUMNS, self.heard.history.iter().map(Ended::values))
    }

    pub fn audit(&self) -> SystemTable {
        table(Event::COLUMNS, self.heard.audit.iter().map(Event::values))
    }

    pub fn queries(&self) -> SystemTable {
        table(Entry::COLUMNS, self.heard.queries.iter().map(|entry| entry.values(self.name(coordinator_of(entry.id)))))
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

    pub fn sessions(&self) -> SystemTable {
        let rows = self.heard.sessions.iter().map(|entry| entry.row().try_into().expect("a value for each column"));
        table(crate::sessions::COLUMNS, rows)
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

fn sole_query(statement: &mut Statement) -> Option<&mut Query> {
    match statement {
        Statement::Query { query, .. } | Statement::Export { query, .. } => Some(query),
        Statement::CreateTable { query, .. } => query.as_mut(),
        Statement::Write(write) if write.steps.is_empty() => Some(&mut write.query),
        Statement::Explain { statement, .. } => sole_query(statement),
        _ => None,
    }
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
