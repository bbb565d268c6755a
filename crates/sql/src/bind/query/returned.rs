//! The rows of a write in a WITH, as a relation for the rest of its statement.

use std::collections::BTreeSet;

use model::{
    Result, Type,
    logical::{Logical, Query},
};

use super::{QueryBinder, Rows, rename_outputs};
use crate::{
    Write,
    lower::{Scale, tree},
};

/// With the number of the write after it, this names the columns of such an input. That tells it from the input of a step.
const COLUMN_NAME: &str = "\0returned by write ";

/// What the binder of a write knows of a column that it returns, beyond its type.
#[derive(Clone, Copy)]
pub struct Traits {
    pub scale: Option<Scale>,
    pub is_in_c: bool,
}

impl QueryBinder<'_> {
    pub fn name_returned_rows(
        &mut self,
        (name, listed): (&str, &[String]),
        number: usize,
        (write, traits): (&Write, &[Traits]),
    ) -> Result<()> {
        let computed = write.steps.last().map_or(&[][..], |step| &step.query.output);
        let (mut columns, mut copies, mut outputs) = (Vec::new(), Vec::new(), Vec::new());
        for (((own, _), at), Traits { scale, is_in_c }) in write.returning.iter().zip(traits) {
            let input = self.builder.names.column(format!("{COLUMN_NAME}{number}"), computed[*at].ty);
            let copy = self.builder.names.column(format!("{name}.{own}"), input.ty);
            self.builder.note_scale(copy, scale.filter(|_| matches!(copy.ty, Type::Numeric(_))));
            self.builder.in_c.extend(is_in_c.then_some(copy));
            if let Type::Enum(id) = copy.ty.scalar() {
                self.resolver.note_enum(id);
            }
            columns.push(input);
            copies.push((copy, input.into()));
            outputs.push((own.clone(), copy.into()));
        }
        let shown = copies.iter().map(|(copy, _)| *copy).collect();
        let plan = self.builder.share(tree::map(Logical::Input { columns }, copies), shown, false)?;
        let mut rows = Rows { plan, outputs, order: Default::default() };
        rename_outputs(&mut rows, listed)?;
        self.ctes.push((name.into(), rows, None));
        Ok(())
    }

    /// Whether the latest WITH query would give the same rows if it were computed again.
    pub fn last_cte_is_repeatable(&self) -> bool {
        self.ctes.last().is_some_and(|(_, rows, _)| self.builder.gives_same_rows(&rows.plan))
    }
}

/// The numbers of the writes whose rows the query reads.
pub fn returned_in(query: &Query) -> BTreeSet<usize> {
    let mut numbers = BTreeSet::new();
    for plan in query.shared.iter().chain([&query.root]) {
        tree::walk(plan, &mut |operator| {
            if let Logical::Input { columns } = operator {
                let number = columns.first().and_then(|&first| query.names.of(first).strip_prefix(COLUMN_NAME));
                numbers.extend(number.and_then(|digits| digits.parse::<usize>().ok()));
            }
        });
    }
    numbers
}
