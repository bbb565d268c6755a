use std::collections::BTreeMap;

use catalog::{Progress, Replication};
use coordinator::View;
use model::{
    NodeId, Table, TableColumn, TableId, Type, Value,
    acl::{Kind, Privileges},
    interrupt,
    role::Actor,
};
use sql::SystemTable;

use crate::{Vitals, advice::Advice, ended::Ended, entry::Entry, open_transactions, skew::Skew};

/// All that the views are made from.
pub struct Facts<'a> {
    pub view: &'a View,
    pub actor: &'a Actor,
    pub heard: Heard,
}

/// What other nodes have said. Only what a statement reads is asked for, and the rest stays empty.
#[derive(Default)]
pub struct Heard {
    pub moves: Vec<Progress>,
    pub vitals: Vec<(NodeId, Vitals)>,
    pub replication: Replication,
    pub transactions: Vec<open_transactions::Entry>,
    pub sessions: Vec<crate::sessions::Entry>,
    pub queries: Vec<Entry>,
    pub history: Vec<Ended>,
    pub audit: Vec<crate::audit::Event>,
    pub skews: BTreeMap<TableId, Skew>,
    pub advice: Vec<Advice>,
    pub savings: Vec<super::Savings>,
    pub following: Vec<super::Following>,
}

impl Facts<'_> {
    /// What is drawn from a table's values, such as its skew, is shown only to those who could query all of it.
    pub fn may_read(&self, table: &Table) -> bool {
        self.actor.privileges(Kind::Table, &table.properties.acl()).contains(Privileges::SELECT)
            && !table.restricts(self.actor)
    }

    pub fn name(&self, node: NodeId) -> Value {
        self.view.snapshot.member(node).map_or(Value::Null, |member| text(&member.name))
    }

    pub fn is_down(&self, node: NodeId) -> bool {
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
