//! Sort, and the operators that hold no rows.

use model::{Comparison, Expr, SqlState, logical::Series};
use proptest::proptest;

use super::*;

proptest! {
    #![proptest_config(cases(200))]

    #[test]
    fn a_sort_delivers_the_first_rows_in_order(seed: u64) {
        let mut case = Case::new(seed);
        let types = case.types(3);
        let mut input = case.relation(&types, 2000);
        input.number_rows(&mut case);
        let (order, count) = (case.order(&input.columns), case.pick(&[None, None, Some(0), Some(1), Some(10), Some(700)]));
        let mut expected = input.clone();
        expected.rows.sort_by(|a, b| input.compare(&order, a, b));
        expected.rows.truncate(count.unwrap_or(u64::MAX) as usize);
        let plan = plan(Operator::Sort { order, count }, [&input.columns[..]], &case.some_of(&input.columns));
        case.run(&plan, &[&input], &[1, 3], |rows| assert_same(&rows.unwrap(), &expected.project(&plan.columns), &plan));
    }

    #[test]
    fn filter_map_and_limit_keep_the_order_of_a_stream(seed: u64) {
        let mut case = Case::new(seed);
        let input = case.relation(&[Type::SmallInt, Type::Text], 500);
        let condition = Expr::from(input.columns[0]).compare(Comparison::Greater, Expr::Literal(Value::Int(0), Type::SmallInt));
        let (offset, count) = (case.pick(&[0, 3, 100]), case.pick(&[None, Some(0), Some(50)]));
        let (mut filtered, mut mapped, mut limited) = (input.clone(), input.clone(), input.clone());
        filtered.rows.retain(|row| row[0] > Value::Int(0));
        mapped.columns.push(case.column(Type::Boolean));
        mapped.rows.iter_mut().for_each(|row| row.push(if row[0] == Value::Null { Value::Null } else { Value::Boolean(row[0] > Value::Int(0)) }));
        limited.rows = limited.rows.into_iter().skip(offset as usize).take(count.unwrap_or(u64::MAX) as usize).collect();
        let map = Operator::Map(vec![(mapped.columns[2], condition.clone())]);
        for (operator, expected) in [(Operator::Filter(condition), filtered), (map, mapped), (Operator::Limit { offset, count }, limited)] {
            let plan = plan(operator, [&input.columns[..]], &case.some_of(&expected.columns));
            case.run(&plan, &[&input], &[1], |rows| assert_same(&rows.unwrap(), &expected.project(&plan.columns), &plan));
        }
    }

    #[test]
    fn union_and_values_deliver_every_row(seed: u64) {
        let mut case = Case::new(seed);
        let types = case.types(2);
        let [a, b] = [(); 2].map(|()| case.relation(&types, 100));
        let all = Relation { columns: a.columns.clone(), rows: [&a.rows[..], &b.rows].concat() };
        for (operator, inputs) in [(Operator::Union, &[&a, &b][..]), (Operator::Values(all.rows.clone()), &[])] {
            let plan = plan(operator, inputs.iter().map(|input| &input.columns[..]), &all.columns);
            case.run(&plan, inputs, &[1, 3], |rows| assert_same(&sorted(rows.unwrap()), &sorted(all.project(&all.columns)), &plan));
        }
    }
}

#[test]
fn a_series_stops_at_its_end_or_at_that_of_the_integers() {
    let mut case = Case::new(0);
    let column = case.column(Type::BigInt);
    let expectations = [(7, 0, -3, vec![7, 4, 1]), (1, 0, 1, vec![]), (i64::MAX - 1, i64::MAX, 5, vec![i64::MAX - 1])];
    for (start, stop, step, expected) in expectations {
        let plan = plan(Operator::Series(Series { column, start, stop, step }), [], &[column]);
        let expected: Vec<_> = expected.into_iter().map(Value::Int).collect();
        case.run(&plan, &[], &[1], |rows| assert_eq!(rows.unwrap().concat(), expected));
    }
}

#[tokio::test]
async fn a_limit_ends_the_tasks_of_its_endless_streams() {
    let batch = Relation { columns: vec![], rows: vec![vec![]; 10] }.batch();
    let (alive, mut all_dropped) = tokio::sync::mpsc::channel::<()>(1);
    let endless = |alive| stream::repeat(Ok(batch.clone())).inspect(move |_| _ = &alive).boxed();
    let streams = [alive.clone(), alive].map(endless).into();
    let mut limited = crate::streaming::cut(crate::merge(streams), 0, Some(5));
    assert_eq!(limited.next().await.unwrap().unwrap().num_rows(), 5);
    assert_eq!(all_dropped.recv().await, None);
}

#[tokio::test]
async fn a_panic_in_a_worker_is_an_error_and_not_the_end_of_its_rows() {
    for others in 0..2 {
        let panicking = stream::poll_fn(|_| panic!("a bug")).boxed();
        let streams = (0..others).map(|_| crate::workers::empty()).chain([panicking]).collect();
        assert_eq!(crate::merge(streams).try_collect::<Vec<_>>().await.unwrap_err().state, SqlState::INTERNAL_ERROR);
    }
}
