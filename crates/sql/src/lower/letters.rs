//! Operators sort by a column's bytes, which for a `"char"` are not in its order. So they are given a stand-in that is.

use expression::{sortable_letter, sorted_letter};
use model::{Aggregate, Column, Result, Type, logical::Logical};

use super::{Builder, tree};

impl Builder {
    pub(super) fn order_letters(&mut self, plan: &mut Logical) -> Result<()> {
        plan.inputs_mut().into_iter().try_for_each(|input| self.order_letters(input))?;
        let mut extremes = Vec::new();
        match plan {
            Logical::Limit { input, order, .. } => self.stand_in(input, order.iter_mut().map(|key| &mut key.column))?,
            Logical::Window { input, window } => {
                self.stand_in(input, window.order.iter_mut().map(|key| &mut key.column))?
            }
            Logical::Aggregate { input, calls, .. } => {
                for call in calls {
                    self.stand_in(input, call.order.iter_mut().map(|key| &mut key.column))?;
                    if matches!(call.function, Aggregate::Min | Aggregate::Max) && is_letter(call.output) {
                        self.stand_in(input, &mut call.args)?;
                        let output = std::mem::replace(&mut call.output, self.twin(call.args[0]));
                        extremes.push((output, sorted_letter(call.output.into(), output.ty)?));
                    }
                }
            }
            _ => return Ok(()),
        }
        *plan = tree::map(tree::take(plan), extremes);
        Ok(())
    }

    pub(super) fn stand_in<'c>(
        &mut self,
        plan: &mut Logical,
        keys: impl IntoIterator<Item = &'c mut Column>,
    ) -> Result<()> {
        for key in keys.into_iter().filter(|key| is_letter(**key)) {
            *key = self.compute(plan, [sortable_letter((*key).into())?])[0];
        }
        Ok(())
    }
}

fn is_letter(column: Column) -> bool {
    column.ty.scalar() == Type::Letter
}
