//! `shardline.derived`: which derived tables exist, why, and what they have saved.

use coordinator::{Reason, Reuse};
use model::{Float, TableId, Type, Value};
use serde::{Deserialize, Serialize};
use sql::SystemTable;

use super::{
    Facts,
    facts::{table, text},
};

/// What the catalog's present leader has counted for a derived table. Costs are in core-seconds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Savings {
    pub table: TableId,
    pub uses: u64,
    pub saved_seconds: f64,
    /// With its building.
    pub upkeep_seconds: f64,
}

impl Facts<'_> {
    /// A definition has literals from the statements of other users, so only an admin sees it.
    pub fn derived(&self, reuse: &Reuse) -> SystemTable {
        let columns = [
            ("name", Type::Text),
            ("definition", Type::Text),
            ("reason", Type::Text),
            ("rows", Type::BigInt),
            ("bytes", Type::BigInt),
            ("version", Type::BigInt),
            ("lag_rows", Type::BigInt),
            ("is_paused", Type::Boolean),
            ("uses", Type::BigInt),
            ("saved_seconds", Type::Double),
            ("upkeep_seconds", Type::Double),
        ];
        let (snapshot, int) = (&self.view.snapshot, |number: u64| Value::Int(number as i64));
        let private = |shown: String| if self.actor.is_admin() { text(shown) } else { Value::Null };
        let rows = snapshot.derived_tables().into_iter().filter_map(|(id, freshness)| {
            let (it, (derivation, _)) = (reuse.available(snapshot, id, &freshness)?, reuse.derivation(snapshot, id)?);
            let bases =
                freshness.bases.iter().map(|&(base, _)| snapshot.table_by_id(base).filter(|it| self.may_read(it)));
            let bases: Vec<_> = bases.collect::<Option<_>>()?;
            let savings = self.heard.savings.iter().find(|savings| savings.table == id);
            let seconds = |seconds: f64| Value::Float(Float((seconds * 1e3).round() / 1e3));
            Some([
                text(&it.table.name),
                private(planner::derived::describe(&it.definition, &bases)),
                private(derivation.reason.map_or("an admin asked for it".into(), explained)),
                int(snapshot.rows(id)),
                int(snapshot.bytes(id)),
                int(freshness.through.0),
                int(it.lag.changed.iter().map(|changed| changed.rows()).sum()),
                Value::Boolean(snapshot.is_deriving_paused()),
                savings.map_or(Value::Null, |it| int(it.uses)),
                savings.filter(|_| derivation.reason.is_some()).map_or(Value::Null, |it| seconds(it.saved_seconds)),
                savings.map_or(Value::Null, |it| seconds(it.upkeep_seconds)),
            ])
        });
        table(columns, rows)
    }
}

fn explained(Reason { statements, seconds_each, .. }: Reason) -> String {
    format!("{statements} statements of one shape took {seconds_each:.3} core-seconds each")
}
