//! Joins whose conditions have access paths.

use expression::Compiled;
use model::{
    Comparison::{self, *},
    Expr, Function,
    logical::JoinKind,
    plan::{Join, JoinKey, Nearest, Side},
};
use proptest::proptest;

use super::{join::nested_loops, *};

/// Two sides that each have a key of two values, three columns of one type, and their rows' numbers.
struct Sides {
    case: Case,
    left: Relation,
    right: Relation,
    keys: Vec<JoinKey>,
}

impl Sides {
    fn new(seed: u64) -> Self {
        let mut case = Case::new(seed);
        let ty = case.pick(&TYPES);
        let [left, right] = [(); 2].map(|()| {
            let mut side = case.relation(&[Type::Boolean, ty, ty, ty], 150);
            side.number_rows(&mut case);
            side
        });
        let key = JoinKey { left: left.columns[0], right: right.columns[0], nulls_match: case.rng.random() };
        Self { keys: Vec::from_iter(case.rng.random_bool(0.4).then_some(key)), case, left, right }
    }

    fn comparison(&mut self, comparisons: &[Comparison]) -> Expr {
        let mut sides = [&self.left, &self.right].map(|side| Expr::from(self.case.pick(&side.columns[1..4])));
        sides.shuffle(&mut self.case.rng);
        Expr::call(Function::Compare(self.case.pick(comparisons)), sides, Type::Boolean)
    }

    fn condition(&mut self, depth: usize) -> Expr {
        let boolean = |function, args: Vec<Expr>| Expr::call(function, args, Type::Boolean);
        let any = self.comparison(&[Equal, NotDistinct, NotEqual, Less, LessOrEqual, Greater, GreaterOrEqual]);
        match self.case.rng.random_range(0..if depth == 0 { 6 } else { 16 }) {
            0 => boolean(Function::IsNull, vec![self.case.pick(&any.columns()).into()]),
            1 => boolean(Function::Coalesce, vec![any, self.case.pick(&[Expr::TRUE, Expr::FALSE])]),
            2..6 => any,
            choice => {
                let args = (0..self.case.pick(&[2, 2, 3])).map(|_| self.condition(depth - 1)).collect();
                boolean(if choice < 12 { Function::And } else { Function::Or }, args)
            }
        }
    }

    /// Tries every pair.
    fn matcher(&self, residual: &Expr) -> impl Fn(&Row, &Row) -> bool + use<> {
        let (left, right) = (&self.left, &self.right);
        let rows = left.rows.iter().flat_map(|l| right.rows.iter().map(move |r| [&l[..], r].concat())).collect();
        let pairs = Relation { columns: [&left.columns[..], &right.columns].concat(), rows };
        let passes = Compiled::new(residual, &pairs.columns).unwrap().select(&pairs.batch()).unwrap();
        let (keys, right_rows) = (self.keys.clone(), right.rows.len());
        move |l, r| {
            keys.iter().all(|key| l[0] == r[0] && (key.nulls_match || l[0] != Value::Null))
                && passes.value(number(&l[4]) * right_rows + number(&r[4]))
        }
    }
}

fn number(value: &Value) -> usize {
    let Value::Int(number) = value else { panic!("{value:?} is no row's number") };
    *number as usize
}

proptest! {
    #![proptest_config(cases(400))]

    #[test]
    fn a_searched_join_equals_two_nested_loops(seed: u64) {
        let mut sides = Sides::new(seed);
        let residual = sides.condition(2);
        let matches = sides.matcher(&residual);
        let Sides { mut case, left, right, keys } = sides;
        let mark = JoinKind::Mark(case.column(Type::Boolean));
        let kind = case.pick(&[JoinKind::Inner, JoinKind::Left, JoinKind::Full, JoinKind::Semi, JoinKind::Anti, mark]);
        let join = Join { kind, build: case.pick(&[Side::Left, Side::Right]), keys, residual, nearest: None };
        case.expect(Operator::Join(join), &[&left, &right], &nested_loops(kind, &left, &right, matches));
    }

    #[test]
    fn the_nearest_matches_are_delivered_and_nothing_but_matches(seed: u64) {
        let mut sides = Sides::new(seed);
        let more = sides.case.rng.random_bool(0.5).then(|| sides.condition(1));
        let residual = Expr::all([sides.comparison(&[Less, LessOrEqual])].into_iter().chain(more));
        let matches = sides.matcher(&residual);
        let Sides { mut case, left, right, keys } = sides;
        let (order, count, with_ties) = (case.order(&right.columns[1..2]), case.pick(&[1, 1, 3]), case.rng.random());
        let nearest = Some(Nearest { order: order[0], count: count as u64, with_ties });
        let join = Join { kind: JoinKind::Left, build: Side::Right, keys, residual, nearest };
        let plan = plan(Operator::Join(join), [&left.columns[..], &right.columns], &[left.columns[4], right.columns[4]]);
        case.run(&plan, &[&left, &right], &[1, 3], |rows| {
            let rows = sorted(rows.unwrap());
            let groups: Vec<_> = rows.chunk_by(|a, b| a[0] == b[0]).collect();
            assert!(groups.len() == left.rows.len() && rows.is_sorted_by(|a, b| a < b), "{plan:?}");
            let firsts = |mut rows: Vec<&Row>| {
                rows.sort_by(|a, b| right.compare(&order, a, b));
                let is_first = |&at: &usize| at < count || with_ties && right.compare(&order, rows[at], rows[count - 1]).is_eq();
                (0..rows.len()).filter(is_first).map(|at| normal(&rows[at][1])).collect::<Vec<_>>()
            };
            for (l, group) in left.rows.iter().zip(groups) {
                let found: Vec<_> = group.iter().filter(|it| it[1] != Value::Null).map(|it| &right.rows[number(&it[1])]).collect();
                assert!(found.iter().all(|r| matches(l, r)) && group.len() == found.len().max(1), "{plan:?}");
                assert_eq!(firsts(found), firsts(right.rows.iter().filter(|r| matches(l, r)).collect()), "{plan:?}");
            }
        });
    }
}

/// The numbers from zero, in one column.
fn numbers(case: &mut Case, count: i64) -> Relation {
    Relation { columns: vec![case.column(Type::BigInt)], rows: (0..count).map(|n| vec![Value::Int(n)]).collect() }
}

fn arithmetic(function: Function, a: impl Into<Expr>, b: impl Into<Expr>) -> Expr {
    Expr::call(function, [a.into(), b.into()], Type::BigInt)
}

fn literal(value: i64) -> Expr {
    Expr::Literal(Value::Int(value), Type::BigInt)
}

#[test]
fn a_bound_that_fails_for_a_guarded_row_raises_no_error() {
    for build in [Side::Left, Side::Right] {
        let mut case = Case::new(0);
        let [left, right] = [(); 2].map(|()| numbers(&mut case, 200));
        let (l, r) = (left.columns[0], right.columns[0]);
        let bound = Expr::from(l).compare(Less, arithmetic(Function::Divide, literal(100), r));
        let residual = Expr::all([Expr::from(r).compare(NotEqual, literal(0)), bound]);
        let matches = |l: &Row, r: &Row| 100_usize.checked_div(number(&r[0])).is_some_and(|it| number(&l[0]) < it);
        let expected = nested_loops(JoinKind::Full, &left, &right, matches);
        let join = Join { kind: JoinKind::Full, build, keys: Vec::new(), residual, nearest: None };
        case.expect(Operator::Join(join), &[&left, &right], &expected);
    }
}

/// The condition starts with a division that fails for each pair of rows that are 77 apart.
#[tokio::test]
async fn pairs_that_lie_on_no_path_are_never_tried() {
    let mut case = Case::new(0);
    let [left, right] = [(); 2].map(|()| numbers(&mut case, 1000));
    let (l, r) = (Expr::from(left.columns[0]), right.columns[0]);
    let after = |distance| arithmetic(Function::Add, r, literal(distance));
    let trap = arithmetic(Function::Divide, literal(0), arithmetic(Function::Subtract, l.clone(), after(77)));
    let within = Expr::all([l.clone().compare(GreaterOrEqual, r.into()), l.clone().compare(Less, after(2))]);
    let either = [l.clone().compare(Equal, r.into()), l.clone().compare(Equal, after(1))];
    for condition in [within, Expr::call(Function::Or, either, Type::Boolean)] {
        for (kind, rows) in [(JoinKind::Inner, 1999), (JoinKind::Full, 1999), (JoinKind::Semi, 1000)] {
            for build in [Side::Left, Side::Right] {
                let residual = Expr::all([trap.clone().compare(Equal, literal(0)), condition.clone()]);
                let join = Join { kind, build, keys: Vec::new(), residual, nearest: None };
                let plan = plan(Operator::Join(join), [&left.columns[..], &right.columns], &left.columns);
                let account = Governor::new(1 << 30, std::env::temp_dir()).unwrap().account();
                let inputs = [&left, &right].map(|side| case.streams(side, 1)).into();
                let output = crate::merge(crate::run(&plan, inputs, &crate::Context { account, workers: 1 }).unwrap());
                let batches: Vec<_> = output.try_collect().await.unwrap();
                assert_eq!(batches.iter().map(RecordBatch::num_rows).sum::<usize>(), rows);
            }
        }
    }
}
