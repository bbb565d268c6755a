//! GRANT and REVOKE on single columns.

use model::{
    Error, Result, SqlState,
    acl::{Kind, Privileges},
};
use sql::rights::{Granting, Secured};

use super::{Edit, described};

/// Each statement on a table reads all of them.
const MAX_COLUMN_GRANTS: usize = 5000;

impl Edit<'_> {
    pub(super) fn grant_on_columns(&mut self, granting: &Granting) -> Result<()> {
        // What is revoked on a table is revoked on its columns too.
        let implied = granting.privileges.map_or(Privileges::OF_COLUMNS, |it| it & Privileges::OF_COLUMNS);
        if granting.revokes && !implied.is_empty() {
            for position in Vec::from_iter(self.acl.columns.keys().copied()) {
                self.grant_on_column(granting, position, None, implied)?;
            }
        }
        for (named, names) in &granting.columns {
            for position in self.positions(names)? {
                self.grant_on_column(granting, position, *named, Privileges::OF_COLUMNS)?;
            }
        }
        if !granting.revokes && self.acl.columns.values().map(Vec::len).sum::<usize>() > MAX_COLUMN_GRANTS {
            let message = format!("a table can have at most {MAX_COLUMN_GRANTS} grants on columns");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        Ok(())
    }

    fn grant_on_column(
        &mut self,
        granting: &Granting,
        position: usize,
        named: Option<Privileges>,
        all: Privileges,
    ) -> Result<()> {
        model::interrupt::poll();
        // A grant option on the table is one on each column.
        let held = self.list(self.acl.owner, self.acl.of_column(position).items(Kind::Table).into());
        let (grantor, privileges) = self.grantor(granting, &held, named, all)?;
        let items = self.acl.columns.remove(&position).unwrap_or_default();
        let mut list = self.list(self.acl.owner, items);
        self.change_list(&mut list, granting, grantor, privileges)?;
        self.acl.columns.extend((!list.items.is_empty()).then_some((position, list.items)));
        Ok(())
    }

    fn positions(&self, names: &[String]) -> Result<Vec<usize>> {
        let columns = match self.object {
            Secured::Table(origin) => self
                .snapshot
                .table_by_origin(*origin)
                .map(|table| Vec::from_iter(table.visible().map(|(position, column)| (position, column.name.clone())))),
            Secured::View(name) => self
                .snapshot
                .view(name)
                .filter(|view| view.parent().is_none())
                .map(|view| Vec::from_iter(view.columns.iter().map(|column| column.name.clone()).enumerate())),
            _ => None,
        };
        let columns =
            columns.ok_or_else(|| Error::unsupported("a privilege on columns of a partition or a sequence"))?;
        let position = |name: &String| {
            columns.iter().find(|it| it.1 == *name).map(|it| it.0).ok_or_else(|| {
                let message = format!("column \"{name}\" of {} does not exist", described(self.snapshot, self.object));
                Error::new(SqlState::UNDEFINED_COLUMN, message)
            })
        };
        names.iter().map(position).collect()
    }
}
