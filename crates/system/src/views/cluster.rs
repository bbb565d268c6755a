//! The views of the cluster itself: its nodes, shards and users, and what is being moved or repaired.

use catalog::{MemberState, Task};
use health::Verdict;
use model::{NodeId, ShardId, Type, Value};
use sql::SystemTable;

use super::facts::{Facts, table, text};

impl Facts<'_> {
    /// One row for each replica.
    pub fn shards(&self) -> SystemTable {
        let snapshot = &self.view.snapshot;
        let rows = snapshot.shard_map().shards.iter().flat_map(|shard| {
            let owner = shard.replicas.iter().find(|replica| !self.view.down().contains(&replica.node));
            let complete = shard.replicas.iter().map(|replica| (replica, self.replica_state(shard.id, replica.node)));
            let incoming = snapshot.incoming(shard.id).iter().map(|replica| (replica, "copying"));
            complete.chain(incoming).map(move |(replica, state)| {
                [
                    Value::Int(shard.id.0.into()),
                    self.name(replica.node),
                    text(state),
                    Value::Boolean(owner == Some(replica)),
                ]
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

    pub fn users(&self) -> SystemTable {
        let users = self.view.snapshot.users().filter(|user| !user.has(model::role::Attribute::NoLogin));
        let rows = users.map(|user| [text(&user.name), text(user.right)]);
        table([("name", Type::Text), ("rights", Type::Text)], rows)
    }

    pub fn nodes(&self) -> SystemTable {
        let snapshot = &self.view.snapshot;
        let columns = [
            ("node", Type::Text),
            ("id", Type::Integer),
            ("state", Type::Text),
            ("domain", Type::Text),
            ("address", Type::Text),
            ("sql_address", Type::Text),
            ("is_voter", Type::Boolean),
            ("replicas", Type::Integer),
            ("reason", Type::Text),
            ("build_version", Type::Integer),
            ("cluster_version", Type::Integer),
        ];
        let rows = snapshot.members().iter().map(|member| {
            // A replica has not left a lost, replaced or draining node until it has been dropped.
            let is_leaving = member.state != MemberState::Active;
            let stand_ins = |shard| snapshot.stand_ins(shard).iter().filter(|_| is_leaving);
            let shards = snapshot.shard_map().shards.iter();
            let replicas = shards.flat_map(|shard| shard.replicas.iter().chain(stand_ins(shard.id)));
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
                Value::Int(replicas.filter(|replica| replica.node == member.id).count() as i64),
                verdict.map_or(Value::Null, text),
                Value::Int(snapshot.build_of(member.id).0.into()),
                Value::Int(snapshot.cluster_version().0.into()),
            ]
        });
        table(columns, rows)
    }

    pub fn memory(&self) -> SystemTable {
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

    pub fn moves(&self) -> SystemTable {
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

    /// One row for each table that falls short.
    pub fn replication(&self) -> SystemTable {
        let columns = [
            ("schema", Type::Text),
            ("name", Type::Text),
            ("table_id", Type::BigInt),
            ("state", Type::Text),
            ("lost_segments", Type::BigInt),
            ("unavailable_segments", Type::BigInt),
            ("under_replicated_segments", Type::BigInt),
        ];
        let rows = self.heard.replication.tables.iter().map(|(&id, shortfall)| {
            let (table, counts) = (self.view.snapshot.table_by_id(id), shortfall.by_state());
            let worst = counts.iter().find(|(_, segments)| *segments > 0);
            let [lost, unavailable, under_replicated] = counts.map(|(_, segments)| Value::Int(segments as i64));
            [
                table.as_ref().map_or(Value::Null, |table| text(&table.schema)),
                table.as_ref().map_or(Value::Null, |table| text(&table.name)),
                Value::Int(id.0.into()),
                worst.map_or(Value::Null, |(state, _)| text(state)),
                lost,
                unavailable,
                under_replicated,
            ]
        });
        table(columns, rows)
    }
}
