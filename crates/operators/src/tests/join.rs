use model::{
    Comparison, Error, Expr,
    logical::JoinKind,
    plan::{Join, JoinKey, Side},
};
use proptest::proptest;

use super::*;
use crate::Context;

proptest! {
    #![proptest_config(cases(400))]

    #[test]
    fn a_join_equals_two_nested_loops(seed: u64) {
        let mut case = Case::new(seed);
        let key_types = case.types(3);
        let [left, right] = [(); 2].map(|()| {
            let types = [key_types.clone(), vec![Type::SmallInt], case.types(1)].concat();
            case.relation(&types, 120)
        });
        let key = |at| JoinKey { left: left.columns[at], right: right.columns[at], nulls_match: case.rng.random_bool(0.3) };
        let keys: Vec<_> = (0..key_types.len()).map(key).collect();
        let mark = case.column(Type::Boolean);
        let kind = case.pick(&[JoinKind::Inner, JoinKind::Left, JoinKind::Full, JoinKind::Semi, JoinKind::Anti, JoinKind::Mark(mark)]);
        let compared = case.rng.random_bool(0.4).then_some(keys.len());
        let residual = compared.map_or(Expr::TRUE, |at| Expr::from(left.columns[at]).compare(Comparison::Less, right.columns[at].into()));

        let matches = |l: &Row, r: &Row| {
            keys.iter().enumerate().all(|(at, key)| normal(&l[at]) == normal(&r[at]) && (key.nulls_match || l[at] != Value::Null))
                && compared.is_none_or(|at| l[at] != Value::Null && l[at] < r[at])
        };
        let expected = nested_loops(kind, &left, &right, matches);
        let join = Join { kind, build: case.pick(&[Side::Left, Side::Right]), keys, residual, nearest: None };
        case.expect(Operator::Join(join), &[&left, &right], &expected);
    }
}

#[test]
fn integer_keys_match_whatever_their_remainders() {
    let dense = (-200..200).collect();
    let one_remainder = (-200..200).map(|n| n * 31 + 5).collect();
    let extremes = (0..200).flat_map(|n| [i64::MIN + n, i64::MAX - n]).collect();
    let sides: [Vec<i64>; 3] = [dense, one_remainder, extremes];
    for (left, right) in sides.iter().flat_map(|left| sides.iter().map(move |right| (left, right))) {
        let mut case = Case::new(0);
        let [left, right] = [&left[50..], &right[..350]].map(|keys| Relation {
            columns: vec![case.column(Type::BigInt)],
            rows: keys.iter().map(|&key| Value::Int(key)).chain([Value::Null]).map(|key| vec![key]).collect(),
        });
        let keys = vec![JoinKey { left: left.columns[0], right: right.columns[0], nulls_match: true }];
        let expected = nested_loops(JoinKind::Full, &left, &right, |l, r| l == r);
        let join = Join { kind: JoinKind::Full, build: Side::Right, keys, residual: Expr::TRUE, nearest: None };
        case.expect(Operator::Join(join), &[&left, &right], &expected);
    }
}

#[test]
fn many_chains_of_dense_or_sparse_keys_are_walked_to_their_ends() {
    for stride in [1, 1000] {
        let mut case = Case::new(0);
        let [left, right] = [(0..400, 4), (100..400, 3)].map(|(rows, run)| Relation {
            columns: vec![case.column(Type::BigInt), case.column(Type::Integer)],
            rows: rows.map(|row| vec![Value::Int(row / run * stride), Value::Int(row)]).collect(),
        });
        let keys = vec![JoinKey { left: left.columns[0], right: right.columns[0], nulls_match: false }];
        let expected = nested_loops(JoinKind::Full, &left, &right, |l, r| l[0] == r[0]);
        let join = Join { kind: JoinKind::Full, build: Side::Right, keys, residual: Expr::TRUE, nearest: None };
        case.expect(Operator::Join(join), &[&left, &right], &expected);
    }
}

pub fn nested_loops(
    kind: JoinKind,
    left: &Relation,
    right: &Relation,
    matches: impl Fn(&Row, &Row) -> bool,
) -> Relation {
    let nulls = |side: &Relation| vec![Value::Null; side.columns.len()];
    let mut rows = Vec::new();
    for l in &left.rows {
        let pairs: Vec<_> = right.rows.iter().filter(|r| matches(l, r)).map(|r| [&l[..], r].concat()).collect();
        match (kind, pairs.is_empty()) {
            (JoinKind::Left | JoinKind::Full, true) => rows.push([l.clone(), nulls(right)].concat()),
            (JoinKind::Inner | JoinKind::Left | JoinKind::Full, _) => rows.extend(pairs),
            (JoinKind::Semi, false) | (JoinKind::Anti, true) => rows.push(l.clone()),
            (JoinKind::Semi | JoinKind::Anti, _) => {}
            (JoinKind::Mark(_), unmatched) => rows.push([l.clone(), vec![Value::Boolean(!unmatched)]].concat()),
        }
    }
    let unmatched = right.rows.iter().filter(|r| kind == JoinKind::Full && !left.rows.iter().any(|l| matches(l, r)));
    rows.extend(unmatched.map(|r| [&nulls(left)[..], r].concat()));
    let more_columns = match kind {
        JoinKind::Semi | JoinKind::Anti => vec![],
        JoinKind::Mark(mark) => vec![mark],
        _ => right.columns.clone(),
    };
    Relation { columns: [left.columns.clone(), more_columns].concat(), rows }
}

/// A join of two single columns of integers, with the right one in the table.
fn simple_join(kind: JoinKind, build: &[i64], probe: Vec<Batches>, filter: ProbeFilter) -> Vec<Batches> {
    let mut case = Case::new(0);
    let (left, right) = (case.column(Type::BigInt), case.column(Type::BigInt));
    let build = Relation { columns: vec![right], rows: build.iter().map(|&key| vec![Value::Int(key)]).collect() };
    let join = Join {
        kind,
        build: Side::Right,
        keys: vec![JoinKey { left, right, nulls_match: false }],
        residual: Expr::TRUE,
        nearest: None,
    };
    let context = Context { account: Governor::new(1 << 30, std::env::temp_dir()).unwrap().account(), workers: 1 };
    let plan = plan(Operator::Join(join), [&[left][..], &[right]], &[left]);
    crate::run_in_any_form(&plan, vec![probe, case.streams(&build, 1)], &context, filter).unwrap()
}

fn failing() -> Batches {
    stream::iter([Err(Error::internal("the input failed"))]).boxed()
}

#[tokio::test]
async fn with_nothing_to_match_the_probe_side_is_read_only_if_its_rows_are_delivered() {
    for (kind, read) in
        [(JoinKind::Inner, false), (JoinKind::Semi, false), (JoinKind::Left, true), (JoinKind::Anti, true)]
    {
        let outputs = simple_join(kind, &[], vec![failing()], ProbeFilter::default());
        assert_eq!(crate::merge(outputs).try_collect::<Vec<_>>().await.is_err(), read);
    }
}

#[tokio::test]
async fn when_one_worker_fails_no_other_delivers_build_rows_as_unmatched() {
    let outputs =
        simple_join(JoinKind::Full, &[1, 2], vec![crate::workers::empty(), failing()], ProbeFilter::default());
    let items: Vec<_> = stream::select_all(outputs).collect().await;
    assert!(matches!(items[..], [Err(_)]), "{items:?}");
}

#[tokio::test]
async fn the_filter_is_ready_when_the_probe_side_is_first_polled() {
    for (kind, expected) in [(JoinKind::Inner, vec![5, 9]), (JoinKind::Left, (0..20).collect())] {
        let filter = ProbeFilter::default();
        let (sender, conditions) = tokio::sync::oneshot::channel();
        let seen = filter.clone();
        let keys = Value::to_array(Type::BigInt, &(0..20).map(Value::Int).collect::<Vec<_>>());
        let passing = expected.iter().map(|&row| row as u32).collect::<Vec<_>>();
        let look = async move {
            assert_eq!(
                seen.runtime_filter().map(|(_, test)| model::form::positions(&test(&[keys]))),
                (kind == JoinKind::Inner).then_some(passing)
            );
            sender.send(seen.conditions())
        };
        let probe = stream::once(look).filter_map(async |_| None).boxed();
        crate::merge(simple_join(kind, &[9, 5], vec![probe], filter)).count().await;

        let columns = vec![Case::new(0).column(Type::BigInt)];
        let batch =
            Relation { columns: columns.clone(), rows: (0..20).map(|key| vec![Value::Int(key)]).collect() }.batch();
        let condition = expression::Compiled::new(&Expr::all(conditions.await.unwrap()), &columns).unwrap();
        assert_eq!(condition.select(&batch).unwrap().values().set_indices().collect::<Vec<_>>(), expected);
    }
}
