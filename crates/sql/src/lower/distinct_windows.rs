//! DISTINCT in a window's aggregate. Windows over each value find its repeats, so no frame's values are held in memory.

use model::{
    Aggregate, Column, Comparison, Expr, SortKey, Type,
    logical::{Bound, Frame, Logical, Window, WindowCall, WindowFunction},
};

use super::{Builder, bigint, tree};

impl Builder {
    /// Makes the calls of `window` whose outputs are in `distinct` see each value once in a frame. Unless one is a count, its
    /// frame must start with the partition.
    pub fn drop_repeats_in_frames(&mut self, plan: &mut Logical, window: &mut Window, distinct: &[Column]) {
        let mut row_number = None;
        for call in window.calls.iter_mut().filter(|call| distinct.contains(&call.output)) {
            let same_value = tree::unique([&window.partition[..], &call.args[..1]].concat());
            let has_whole_groups = call.frame.start == Bound::Unbounded && !matches!(call.frame.end, Bound::Rows(_));
            // Where it matters which of two peers comes first, all windows follow one numbering of the rows.
            let number = (!has_whole_groups).then(|| {
                *row_number.get_or_insert_with(|| {
                    self.number(plan, WindowFunction::RowNumber, window.partition.clone(), window.order.clone())
                })
            });
            let order = number.map_or(window.order.clone(), |number| vec![ascending(number)]);
            let value = Expr::from(call.args[0]);
            if let Some(number) = number.filter(|_| call.function == WindowFunction::Aggregate(Aggregate::Count)) {
                let neighbours = self.neighbours(plan, number, same_value).map(|neighbour| {
                    tree::when(tree::not(tree::is_null(value.clone())), tree::or_else(neighbour.into(), bigint(0)))
                });
                (call.function, call.args) = (WindowFunction::CountDistinct, self.compute(plan, neighbours));
            } else {
                let repeat = Expr::from(self.number(plan, WindowFunction::RowNumber, same_value, order));
                call.args[0] = self.compute(plan, [tree::when(repeat.compare(Comparison::Equal, bigint(1)), value)])[0];
            }
        }
        window.order.extend(row_number.map(ascending));
    }

    /// The `number` of the row before, and of the row after, in each partition.
    fn neighbours(&mut self, plan: &mut Logical, number: Column, partition: Vec<Column>) -> [Column; 2] {
        let frame = Frame { start: Bound::Unbounded, end: Bound::Groups(0) };
        let calls = [(-1, "previous repeat"), (1, "next repeat")].map(|(rows, name)| WindowCall {
            function: WindowFunction::Shift(rows),
            args: vec![number],
            frame,
            output: self.names.column(name, Type::BigInt),
        });
        let outputs = calls.each_ref().map(|call| call.output);
        let window = Window { partition, order: vec![ascending(number)], peer_keys: 1, calls: calls.into() };
        *plan = Logical::Window { input: Box::new(tree::take(plan)), window };
        outputs
    }
}

fn ascending(column: Column) -> SortKey {
    SortKey { column, descending: false, nulls_first: false }
}
