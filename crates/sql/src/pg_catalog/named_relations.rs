//! The relations that stored text names in constants such as `'orders'::regclass`. PostgreSQL looks those up when it reads
//! the text, so a dump must learn from `pg_depend` to make them first.

use model::Result;

use super::{
    Directory,
    directory::Described,
    keys::{PG_ATTRDEF, PG_CONSTRAINT, default_oid},
    rows::{PG_CLASS, PG_REWRITE, Rows},
};
use crate::constants::Text;

impl Directory<'_> {
    pub(super) fn dependencies_by_name(
        &self,
        &Described { oid, table, view, .. }: &Described,
        rows: &mut Rows,
    ) -> Result<()> {
        let mut add = |class: u32, object: u32, text: Text| {
            let mut others =
                text.relations().filter_map(|name| self.names.relations.get(&name)).filter(|&&it| it != oid);
            others.try_for_each(|other| rows.add(&[&class, &object, &PG_CLASS, other, &0, &'n']))
        };
        if let Some(table) = table {
            for (&at, default) in &table.properties.defaults {
                add(PG_ATTRDEF, default_oid(oid, at), Text::Formula(&default.sql, &table.schema))?;
            }
            for (name, check) in &table.properties.checks {
                add(
                    PG_CONSTRAINT,
                    self.names.constraints[&(oid, name.clone())],
                    Text::Formula(&check.condition.sql, &table.schema),
                )?;
            }
        }
        view.map_or(Ok(()), |view| add(PG_REWRITE, oid, Text::Query(&view.sql)))
    }
}
