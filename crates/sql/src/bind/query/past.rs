//! `FOR SYSTEM_TIME AS OF`.

use std::sync::Arc;

use expression::Coercion;
use model::{Error, Result, SqlState, Type, Value};
use sqlparser::ast;

use super::{
    QueryBinder, fail,
    from::Relation,
    open::Purpose,
    refuse,
    scope::{Clause, Scope},
};
use crate::{
    bind::resolve::{Named, Then},
    parse::{Name, identifier},
};

const CLAUSE: &str = "FOR SYSTEM_TIME AS OF";

impl QueryBinder<'_> {
    pub fn past_relation(
        &mut self,
        written: &ast::ObjectName,
        version: &ast::TableVersion,
        alias: &Option<ast::TableAlias>,
    ) -> Result<Relation> {
        let ast::TableVersion::ForSystemTimeAsOf(time) = version else { return Err(Error::unsupported(version)) };
        let name = Name::new(written)?;
        refuse(&[
            // It would stop working once that state is given up, and no backup of it could be restored.
            (self.resolver.defined_view.is_some(), &format!("{CLAUSE} in a view")),
            (
                name.schema.is_none() && self.ctes.iter().any(|it| it.0 == name.name),
                &format!("{CLAUSE} of a WITH query"),
            ),
        ])?;
        let then = self.table_as_of(&name, time)?;
        self.resolver.check_policies_apply(&then)?;
        let table = Arc::new(then.as_read());
        let label = alias.as_ref().map_or_else(|| name.name.clone(), |alias| identifier(&alias.name));
        let (plan, fields) = self.open(table.clone(), &label, Purpose::Past)?;
        let mut relation = self.labelled(plan, fields, label, alias)?;
        relation.scope.tables[0].schema = alias.is_none().then(|| table.schema.clone());
        Ok(relation)
    }

    pub fn table_as_of(&mut self, name: &Name, time: &ast::Expr) -> Result<Then> {
        let time = self.within(Scope::default(), Clause::Plain(CLAUSE), |binder| binder.expr(time))?;
        let time = self.cast(time, Type::TimestampTz, Coercion::Assignment)?;
        let micros = match self.constant(time, &format!("a time in {CLAUSE}"))? {
            Value::Int(micros) if micros <= self.environment.statement_start.max(self.environment.now) => Some(micros),
            Value::Null if self.parameters.describing() => None,
            _ => return fail(SqlState::INVALID_PARAMETER_VALUE, format!("{CLAUSE} takes a time that has passed")),
        };
        let mut then = self.resolver.table_at(name, micros)?;
        if let Some(assumed) = self.environment.described_as_of.filter(|_| micros.is_none()) {
            then = self.resolver.with_columns_of(assumed, then)?;
        }
        self.note_whole_read(&then.definition);
        Ok(then)
    }

    /// Some tables cannot be read as they are.
    pub fn note_whole_read(&mut self, table: &Arc<model::Table>) {
        self.note_source(&Named::Table(table.clone()));
        self.note_if_incomplete(table);
    }
}
