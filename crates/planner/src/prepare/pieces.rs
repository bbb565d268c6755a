//! A window that is computed in pieces, each on its own node.
//!
//! Each node computes the window over its own rows, and then corrects the results by the totals of the other pieces. A
//! row's number, for one, is its number in its piece plus the rows of its partition in all earlier pieces.
//!
//! That is right if the pieces follow one another in the window's order, and none ends among rows that a call takes as
//! peers. It is not so for a moving frame, which no total of another piece decides, nor for a sum of floats, which depends on
//! the order of its terms.
//!
//! Some totals are taken from the pieces' results: their greatest `dense_rank`, and for `lag` the value in their last row.

use itertools::Itertools;
use model::{
    Aggregate, AggregateCall, Column, Comparison, Expr, Function, SortKey, Type, Value,
    logical::{Bound, Frame, Names, Window, WindowCall, WindowFunction},
};

const WHOLE: Frame = Frame { start: Bound::Unbounded, end: Bound::Unbounded };

pub struct Pieces {
    /// The pieces are ranges of this order. If it is empty, no call needs an order, and each node's rows are one piece.
    pub order: Vec<SortKey>,
    /// The node of a row's piece, followed by the window's partition.
    pub keys: Vec<Column>,
    /// The same in the totals, with which the rows are joined.
    pub twins: Vec<Column>,
    /// Partitioned by `keys`. It may have no calls.
    pub local: Window,
    /// Computed from the results of `local`, for `totals`. If there are any, those results are held.
    pub marks: Vec<(Column, Expr)>,
    /// Grouped by `keys`. With an `order`, only partitions that reach over several pieces need them.
    pub totals: Vec<AggregateCall>,
    /// Over those totals.
    pub across: Window,
    /// The outputs of the original calls. Those of `across` are NULL in a partition that has no totals.
    pub results: Vec<(Column, Expr)>,
}

impl Pieces {
    pub fn of(window: &Window, names: &mut Names) -> Option<Self> {
        let reaches = window.calls.iter().map(|call| Reach::of(call, window)).collect::<Option<Vec<_>>>()?;
        let order = match reaches.iter().max()? {
            Reach::Whole => &[][..],
            Reach::Row => &window.order,
            Reach::Peers => Some(&window.order[..window.peer_keys]).filter(|order| !order.is_empty())?,
        };
        let partition = window.partition.iter().copied().unique().collect_vec();
        let leading = partition.iter().filter(|_| !order.is_empty()).map(|&column| ascending(column));
        let order = leading.chain(order.iter().copied()).unique_by(|key| key.column).collect_vec();
        let keys = [names.column("piece", Type::BigInt)].into_iter().chain(partition).collect_vec();
        let twins = keys.iter().map(|&key| names.column(names.of(key).to_owned(), key.ty)).collect_vec();
        let across =
            Window { partition: keys[1..].to_vec(), order: vec![ascending(keys[0])], peer_keys: 1, calls: vec![] };
        let local = Window { partition: keys.clone(), calls: vec![], ..window.clone() };
        let mut pieces = Self { order, keys, twins, local, marks: vec![], totals: vec![], across, results: vec![] };
        for (call, reach) in window.calls.iter().zip(reaches) {
            let result = Builder { pieces: &mut pieces, names }.result(call, reach);
            pieces.results.push((call.output, cast(result, call.output.ty)));
        }
        Some(pieces)
    }

    /// Whether every partition has totals.
    pub fn has_all_totals(&self) -> bool {
        self.order.is_empty() || self.keys.len() == 1
    }
}

/// What a call must know of the order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reach {
    /// Nothing.
    Whole,
    /// Which rows come before its own.
    Row,
    /// Also which are its peers.
    Peers,
}

impl Reach {
    fn of(call: &WindowCall, window: &Window) -> Option<Self> {
        let ty = call.output.ty;
        match call.function {
            WindowFunction::RowNumber | WindowFunction::Ntile(1..=0x7fff_ffff) => return Some(Self::Row),
            WindowFunction::Shift(-1 | 1) if call.args[0].ty == ty && !window.order.is_empty() => {
                return Some(Self::Row);
            }
            WindowFunction::Rank
            | WindowFunction::DenseRank
            | WindowFunction::PercentRank
            | WindowFunction::CumeDist => {
                return Some(Self::Peers);
            }
            WindowFunction::Aggregate(Aggregate::Count | Aggregate::SumCounts) => {}
            WindowFunction::Aggregate(Aggregate::Sum) if ty == Type::BigInt || ty.is_numeric() => {}
            // Of equal values that are spelled differently, the last one wins.
            WindowFunction::Aggregate(Aggregate::Min | Aggregate::Max) if !ty.has_equal_spellings() => {}
            _ => return None,
        }
        match (call.frame.start, call.frame.end) {
            (Bound::Unbounded, Bound::Unbounded) => Some(Self::Whole),
            (Bound::Unbounded, Bound::Groups(0)) => Some(if window.peer_keys == 0 { Self::Whole } else { Self::Peers }),
            (Bound::Unbounded, Bound::Rows(0)) => Some(Self::Row),
            _ => None,
        }
    }
}

struct Builder<'a> {
    pieces: &'a mut Pieces,
    names: &'a mut Names,
}

/// An aggregate, its arguments and its type.
type Total<'a> = (Aggregate, &'a [Column], Type);

const ROWS: Total = (Aggregate::Count, &[], Type::BigInt);

impl Builder<'_> {
    fn result(&mut self, call: &WindowCall, reach: Reach) -> Expr {
        use Function::{Add, Case, Divide, Modulo, Multiply, Subtract};
        let fraction = |part, all| Expr::call(Divide, [part, all].map(|it| cast(it, Type::Double)), Type::Double);
        match call.function {
            WindowFunction::Aggregate(function) if reach == Reach::Whole => {
                self.whole((function, &call.args, call.output.ty))
            }
            WindowFunction::Aggregate(function) => self.running((function, &call.args, call.output.ty), call.frame.end),
            WindowFunction::CumeDist => fraction(self.running(ROWS, Bound::Groups(0)), self.whole(ROWS)),
            WindowFunction::PercentRank => {
                let before = arithmetic(Subtract, self.place(WindowFunction::Rank), bigint(1));
                let others = arithmetic(Subtract, self.whole(ROWS), bigint(1));
                let is_alone = others.clone().compare(Comparison::Equal, bigint(0));
                fraction(before, Expr::call(Case, [is_alone, bigint(1), others], Type::BigInt))
            }
            // Tiles differ by at most one row, and the larger ones come first.
            WindowFunction::Ntile(tiles) => {
                let index = arithmetic(Subtract, self.place(WindowFunction::RowNumber), bigint(1));
                let [small_rows, large_tiles] =
                    [Divide, Modulo].map(|it| arithmetic(it, self.whole(ROWS), bigint(tiles as i64)));
                let large_rows = arithmetic(Add, small_rows.clone(), bigint(1));
                let is_in_large = index
                    .clone()
                    .compare(Comparison::Less, arithmetic(Multiply, large_tiles.clone(), large_rows.clone()));
                let in_large = arithmetic(Divide, index.clone(), large_rows);
                let in_small = arithmetic(Divide, arithmetic(Subtract, index, large_tiles), small_rows);
                arithmetic(Add, Expr::call(Case, [is_in_large, in_large, in_small], Type::BigInt), bigint(1))
            }
            WindowFunction::DenseRank => {
                let own = self.place_in_piece(WindowFunction::DenseRank);
                let groups = self.greatest(own.clone());
                let earlier = (
                    WindowFunction::Aggregate(Aggregate::SumCounts),
                    &[groups][..],
                    Frame { end: Bound::Rows(-1), ..WHOLE },
                );
                merged(
                    ROWS,
                    own,
                    output_of(&mut self.pieces.across, self.names, earlier, Type::BigInt, "groups of earlier pieces"),
                )
            }
            WindowFunction::Shift(distance) => self.neighbour(call, distance),
            function => self.place(function),
        }
    }

    /// A row's number or its rank.
    fn place(&mut self, function: WindowFunction) -> Expr {
        let own = self.place_in_piece(function);
        merged(ROWS, own, self.across(ROWS, Bound::Rows(-1)))
    }

    fn place_in_piece(&mut self, function: WindowFunction) -> Expr {
        output_of(&mut self.pieces.local, self.names, (function, &[], WHOLE), Type::BigInt, "place in piece")
    }

    /// The row at one end of a piece takes the value from the other end of the next piece that has rows of its partition.
    fn neighbour(&mut self, call: &WindowCall, distance: i64) -> Expr {
        let (ty, place, rows) =
            (call.output.ty, self.place_in_piece(WindowFunction::RowNumber), self.local(ROWS, Bound::Unbounded));
        let [is_first, is_last] = [bigint(1), rows].map(|end| place.clone().compare(Comparison::Equal, end));
        let (takes, gives) = if distance < 0 { (is_first, is_last) } else { (is_last, is_first) };
        let given =
            self.greatest(Expr::call(Function::Case, [gives, call.args[0].into(), Expr::Literal(Value::Null, ty)], ty));
        let [value, rows] = [given, self.total(ROWS)].map(|total| {
            output_of(
                &mut self.pieces.across,
                self.names,
                (call.function, &[total], WHOLE),
                total.ty,
                "of the next piece",
            )
        });
        let own =
            output_of(&mut self.pieces.local, self.names, (call.function, &call.args, WHOLE), ty, "neighbour in piece");
        Expr::call(Function::Case, [Expr::all([takes, rows.compare(Comparison::Greater, bigint(0))]), value, own], ty)
    }

    /// The total that has a piece's greatest value of something that is computed from its results.
    fn greatest(&mut self, value: Expr) -> Column {
        let mark = self.names.column("mark of piece", value.ty());
        self.pieces.marks.push((mark, value));
        self.total((Aggregate::Max, &[mark], mark.ty))
    }

    fn running(&mut self, total: Total, end: Bound) -> Expr {
        let own = self.local(total, end);
        merged(total, own, self.across(total, Bound::Rows(-1)))
    }

    fn whole(&mut self, total: Total) -> Expr {
        let all = self.across(total, Bound::Unbounded);
        match self.pieces.has_all_totals() {
            true => all,
            false => Expr::call(Function::Coalesce, [all, self.local(total, Bound::Unbounded)], total.2),
        }
    }

    fn local(&mut self, (function, args, ty): Total, end: Bound) -> Expr {
        let call = (WindowFunction::Aggregate(function), args, Frame { end, ..WHOLE });
        output_of(&mut self.pieces.local, self.names, call, ty, "total in piece")
    }

    /// Adds it to the totals unless it is there.
    fn total(&mut self, (function, args, ty): Total) -> Column {
        let totals = &mut self.pieces.totals;
        let known = totals.iter().find(|it| (it.function, &it.args[..], it.output.ty) == (function, args, ty));
        known.map(|it| it.output).unwrap_or_else(|| {
            let output = self.names.column("total of piece", ty);
            totals.push(AggregateCall { function, args: args.to_vec(), order: vec![], output });
            output
        })
    }

    /// Over the pieces from the first to `end`.
    fn across(&mut self, total @ (function, _, ty): Total, end: Bound) -> Expr {
        let (merge, total) = (WindowFunction::Aggregate(function.merge().unwrap_or(function)), self.total(total));
        let name = if end == Bound::Unbounded { "total of all pieces" } else { "total of earlier pieces" };
        output_of(&mut self.pieces.across, self.names, (merge, &[total], Frame { end, ..WHOLE }), ty, name)
    }
}

/// Adds the call to the window unless it is there.
fn output_of(
    window: &mut Window,
    names: &mut Names,
    call @ (function, args, frame): (WindowFunction, &[Column], Frame),
    ty: Type,
    name: &str,
) -> Expr {
    let known = window.calls.iter().find(|it| (it.function, &it.args[..], it.frame) == call && it.output.ty == ty);
    let output = known.map(|it| it.output).unwrap_or_else(|| {
        let output = names.column(name, ty);
        window.calls.push(WindowCall { function, args: args.to_vec(), frame, output });
        output
    });
    output.into()
}

/// The aggregate of two sets of rows, from that of each. Either may be NULL.
fn merged((function, _, ty): Total, own: Expr, earlier: Expr) -> Expr {
    let coalesce = |args: Vec<Expr>| Expr::call(Function::Coalesce, args, ty);
    match function {
        Aggregate::Min | Aggregate::Max => {
            let better = if function == Aggregate::Min { Comparison::Less } else { Comparison::Greater };
            let is_better = earlier.clone().compare(better, own.clone());
            Expr::call(Function::Case, [is_better, earlier.clone(), coalesce(vec![own, earlier])], ty)
        }
        Aggregate::Sum => coalesce(vec![Expr::call(Function::Add, [own.clone(), earlier.clone()], ty), own, earlier]),
        _ => arithmetic(Function::Add, own, coalesce(vec![earlier, bigint(0)])),
    }
}

pub fn arithmetic(function: Function, left: Expr, right: Expr) -> Expr {
    Expr::call(function, [left, right], Type::BigInt)
}

pub fn bigint(value: i64) -> Expr {
    Expr::Literal(Value::Int(value), Type::BigInt)
}

pub fn ascending(column: Column) -> SortKey {
    SortKey { column, descending: false, nulls_first: false }
}

fn cast(value: Expr, ty: Type) -> Expr {
    if value.ty() == ty { value } else { Expr::call(Function::Cast, [value], ty) }
}
