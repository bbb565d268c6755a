//! The types of an answer for a client whose decimals have one scale in each column.

use std::collections::HashMap;

use expression::Places;
use model::{
    Column, Type,
    logical::{Logical, Query},
};

/// A numeric whose values carry their scales stays so if no decimal suits it.
pub fn decimal_types(query: &Query) -> Vec<Type> {
    let mut known = Known::default();
    // The first round of a recursion says nothing of the later ones.
    let shared = query.shared.iter().enumerate().filter(|it| query.recursions.iter().all(|own| own.latest != it.0));
    shared.map(|it| it.1).chain([&query.root]).for_each(|plan| known.learn(plan));
    query.output.iter().map(|it| known.0.get(it).and_then(|places| places.decimal()).unwrap_or(it.ty)).collect()
}

/// Of columns of `Type::LongNumeric`.
#[derive(Default)]
struct Known(HashMap<Column, Places>);

impl Known {
    fn learn(&mut self, plan: &Logical) {
        plan.inputs().into_iter().for_each(|input| self.learn(input));
        match plan {
            Logical::Map { exprs, .. } => {
                for (column, expr) in exprs {
                    self.note(*column, |known| Places::of(expr, &|read| known.of(read)));
                }
            }
            Logical::Shared { columns, .. } => {
                columns.iter().for_each(|&(source, column)| self.note(column, |known| known.of(source)));
            }
            Logical::Values { columns, rows } => {
                for (at, column) in columns.iter().enumerate() {
                    self.note(*column, |_| Places::most(rows.iter().map(|row| Places::of_value(&row[at]))));
                }
            }
            Logical::Union { inputs, columns } => {
                for (at, column) in columns.iter().enumerate() {
                    self.note(*column, |known| Places::most(inputs.iter().map(|(_, own)| known.of(own[at]))));
                }
            }
            // Whatever gives such a numeric here adds up its arguments, or chooses among them.
            Logical::Aggregate { calls, .. } => calls.iter().for_each(|call| self.pass_on(&call.args, call.output)),
            Logical::Window { window, .. } => {
                window.calls.iter().for_each(|call| self.pass_on(&call.args, call.output))
            }
            _ => {}
        }
    }

    fn pass_on(&mut self, args: &[Column], output: Column) {
        self.note(output, |known| Places::most(args.iter().map(|&arg| known.of(arg))));
    }

    fn note(&mut self, column: Column, places: impl FnOnce(&Self) -> Option<Places>) {
        if column.ty == Type::LongNumeric
            && let Some(places) = places(self)
        {
            self.0.insert(column, places);
        }
    }

    fn of(&self, column: Column) -> Option<Places> {
        Places::of(&column.into(), &|column| self.0.get(&column).copied())
    }
}
