//! ONLY before the name of a table.

use model::{Properties, Result};

use super::{refuse, statements::StatementBinder};
use crate::{
    Parsed,
    parse::{self, Action, ColumnChange, Syntax, names_after_only, relation_name},
};

impl StatementBinder<'_> {
    /// In PostgreSQL a partitioned table has no rows of its own. Here it has all of them.
    pub fn refuse_only(&self, parsed: &Parsed) -> Result<()> {
        use Syntax::{Acl, AlterTable, CreateIndex, Policy};
        let only_defines = matches!(parsed.syntax(), Acl { .. } | CreateIndex(_) | Policy(..) | Syntax::Partition(_));
        let reaches_partitions = |text: String| {
            model::interrupt::poll();
            let found = relation_name(&text).ok().and_then(|name| self.queries.resolver.look_up(&name));
            found.is_some_and(|(_, named)| match (&named.properties().partitioned, parsed.syntax()) {
                (Some(scheme), AlterTable { actions, .. }) => {
                    !scheme.bounds.is_empty() && actions.iter().any(|it| must_reach_partitions(it, &named.properties()))
                }
                (scheme, _) => scheme.is_some(),
            })
        };
        let may_matter = self.queries.resolver.has_found_partitioned.get() && !only_defines;
        refuse(&[(
            may_matter && names_after_only(parsed.text()).any(reaches_partitions),
            "ONLY before a partitioned table",
        )])
    }
}

/// Whether PostgreSQL refuses to do this to `ONLY` a table that has partitions.
fn must_reach_partitions(action: &Action, table: &Properties) -> bool {
    match action {
        Action::AddColumn { .. } | Action::DropColumn { .. } | Action::RenameColumn { .. } => true,
        Action::AlterColumn { change, .. } => matches!(change, ColumnChange::Type { .. } | ColumnChange::NotNull(_)),
        Action::AddConstraint(constraint) => matches!(constraint, parse::Constraint::Check(_)),
        Action::DropConstraint { name, .. } | Action::RenameConstraint { old: name, .. } => {
            table.checks.contains_key(name)
        }
        Action::Rename(_) | Action::SetSchema(_) | Action::Distribute(_) | Action::ClusterBy(_) => false,
    }
}
