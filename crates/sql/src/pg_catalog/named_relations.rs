//! The relations that stored text names in constants such as `'orders'::regclass`. PostgreSQL looks those up when it reads
//! the text, so a dump must learn from `pg_depend` to make them first.

use std::ops::ControlFlow;

use model::{FullName, PUBLIC, Result};
use sqlparser::ast::{self, Visit};

use super::{
    Directory,
    directory::Described,
    keys::{PG_ATTRDEF, PG_CONSTRAINT, default_oid},
    rows::{PG_CLASS, PG_REWRITE, Rows},
};
use crate::{
    limits::on_large_stack,
    parse::{expr_in, parse, relation_name},
};

impl Directory<'_> {
    pub(super) fn dependencies_by_name(
        &self,
        &Described { oid, table, view, .. }: &Described,
        rows: &mut Rows,
    ) -> Result<()> {
        let mut add = |class: u32, object: u32, text: &str| {
            if !text.to_ascii_lowercase().contains("regclass") {
                return Ok(());
            }
            let names = on_large_stack(|| {
                Ok(match class {
                    PG_REWRITE => parse(text)?[0].query().map(named_in).unwrap_or_default(),
                    _ => named_in(&expr_in(text)?),
                })
            });
            let mut others =
                names.iter().flatten().filter_map(|name| self.relations.get(name)).filter(|&&it| it != oid);
            others.try_for_each(|other| rows.add(&[&class, &object, &PG_CLASS, other, &0, &'n']))
        };
        if let Some(table) = table {
            for (&at, default) in
                table.properties.defaults.iter().filter(|it| !table.properties.drawn_from.contains_key(it.0))
            {
                add(PG_ATTRDEF, default_oid(oid, at), &default.sql)?;
            }
            for (name, check) in &table.properties.checks {
                add(PG_CONSTRAINT, self.constraints[&(oid, name.clone())], &check.condition.sql)?;
            }
        }
        view.map_or(Ok(()), |view| add(PG_REWRITE, oid, &view.sql))
    }
}

fn named_in(syntax: &impl Visit) -> Vec<FullName> {
    let mut names = Vec::new();
    let _ = ast::visit_expressions(syntax, |part| {
        if let ast::Expr::Cast { expr, data_type: ast::DataType::Regclass, .. } = part
            && let ast::Expr::Value(value) = &**expr
            && let Some(Ok(name)) = value.value.clone().into_string().map(|text| relation_name(&text))
        {
            names.push(FullName::new(name.schema.as_deref().unwrap_or(PUBLIC), &name.name));
        }
        ControlFlow::<()>::Continue(())
    });
    names
}
