use model::{
    AggregateCall,
    logical::{Bound, Exclusion, Frame, Pick, Window, WindowCall, WindowFunction},
};
use proptest::proptest;

use super::{aggregate::*, *};

proptest! {
    #![proptest_config(cases(300))]

    #[test]
    fn a_window_equals_looking_at_each_frame(seed: u64) {
        let mut case = Case::new(seed);
        let partition_types = case.types(2);
        let mut input = case.relation(&[&TYPES[..], &partition_types].concat(), 150);
        let (partition, key) = (input.columns[TYPES.len()..].to_vec(), input.columns[1]);
        let number = input.number_rows(&mut case);
        // Where rows have peers, only what does not depend on their order can be checked.
        let order_columns = &[key, number][..case.pick(&[0, 1, 2, 2])];
        let (order, has_peers) = (case.order(order_columns), order_columns.len() < 2);
        let mut calls: Vec<_> = (0..5).map(|_| any_window_call(&mut case, &mut input, &order, has_peers)).collect();
        calls[3..].iter_mut().for_each(|call| call.function = leaving_out_rows(&mut case, call.function));
        let window = Window { partition, peer_keys: order.len(), order, calls };

        let expected = with_results(&input, &window);
        case.expect(Operator::Window(window), &[&input], &expected);
    }

    #[test]
    fn rows_without_an_order_are_numbered_within_their_partitions(seed: u64) {
        let mut case = Case::new(seed);
        let types = [case.types(2), vec![case.pick(&TYPES)]].concat();
        let input = case.relation(&types, 150);
        let (window, mut expected) = (numbering(input.columns.clone(), case.column(Type::BigInt)), input.clone());
        expected.columns.push(window.calls[0].output);
        let keys = input.project(&window.partition);
        for (at, row) in expected.rows.iter_mut().enumerate() {
            row.push(Value::Int(keys[..=at].iter().filter(|key| **key == keys[at]).count() as i64));
        }
        case.expect(Operator::Window(window), &[&input], &expected);
    }
}

proptest! {
    #![proptest_config(cases(80))]

    #[test]
    fn a_window_over_another_is_right_whether_or_not_it_can_use_that_ones_order(seed: u64) {
        let mut case = Case::new(seed);
        let partition_types = case.types(2);
        let mut input = case.relation(&[&TYPES[..], &partition_types].concat(), 150);
        let (partition, key) = (input.columns[TYPES.len()..].to_vec(), input.columns[1]);
        let number = input.number_rows(&mut case);
        let order = case.order(&[key, number]);
        let (mut later_partition, mut later_order) = (partition.clone(), order[..case.pick(&[0, 1, 2, 2])].to_vec());
        match (case.rng.random_range(0..10), later_order.first_mut()) {
            (0, _) => _ = later_partition.pop(),
            (1, _) => later_partition.push(key),
            (2, _) => later_partition.reverse(),
            (3, Some(first)) => first.descending ^= true,
            (4, Some(first)) => first.nulls_first ^= true,
            _ => {}
        }
        let mut window = |partition, order: Vec<SortKey>| {
            let calls = vec![any_window_call(&mut case, &mut input, &order, order.len() < 2)];
            Window { partition, peer_keys: order.len(), order, calls }
        };
        let (first, second) = (window(partition, order), window(later_partition, later_order));

        let between = with_results(&input, &first);
        let expected = with_results(&between, &second);
        let inputs = vec![plan(Operator::Window(first), [&input.columns[..]], &between.columns)];
        let plan = Plan { operator: Operator::Window(second), inputs, columns: case.some_of(&expected.columns) };
        let expected = sorted(expected.project(&plan.columns));
        case.run(&plan, &[&input], &[1, 3], |rows| assert_same(&sorted(rows.unwrap()), &expected, &plan));
    }
}

fn with_results(input: &Relation, window: &Window) -> Relation {
    let mut expected = input.clone();
    expected.columns.extend(window.calls.iter().map(|call| call.output));
    let partition_keys = input.project(&window.partition);
    for (at, row) in expected.rows.iter_mut().enumerate() {
        let mut members: Vec<_> =
            (0..input.rows.len()).filter(|&other| partition_keys[other] == partition_keys[at]).collect();
        members.sort_by(|&a, &b| input.compare(&window.order, &input.rows[a], &input.rows[b]));
        let rows: Vec<_> = members.iter().map(|&member| &input.rows[member]).collect();
        let current = members.iter().position(|&member| member == at).unwrap();
        row.extend(window.calls.iter().map(|call| evaluate(input, &window.order, call, &rows, current)));
    }
    expected
}

pub fn numbering(partition: Vec<Column>, output: Column) -> Window {
    let frame = Frame { start: Bound::Unbounded, end: Bound::Groups(0) };
    let calls = vec![WindowCall { function: WindowFunction::RowNumber, args: Vec::new(), frame, output }];
    Window { partition, peer_keys: 0, order: Vec::new(), calls }
}

fn any_window_call(case: &mut Case, input: &mut Relation, order: &[SortKey], has_peers: bool) -> WindowCall {
    use WindowFunction::*;
    let [start, end] = [(); 2].map(|()| {
        let distance = case.pick(&[-40, -3, -1, 0, 0, 1, 2, 40]);
        match (case.rng.random_range(0..4), order.first()) {
            (0, _) if !has_peers => Bound::Rows(distance),
            (1, _) => Bound::Groups(distance),
            (2, Some(key)) => {
                let (at, limit) = (input.at(key.column), case.column(key.column.ty));
                let distance = if key.descending { -distance } else { distance };
                input.columns.push(limit);
                for row in &mut input.rows {
                    row.push(if let Value::Int(key) = row[at] { Value::Int(key + distance) } else { Value::Null });
                }
                Bound::Range { key: key.column, limit }
            }
            _ => Bound::Unbounded,
        }
    });
    let (any, aggregate) = (case.pick(&input.columns), any_call(case, input));
    let (function, args, ty) = match case.rng.random_range(if has_peers { 0..8 } else { 0..14 }) {
        0 => (case.pick(&[Rank, DenseRank]), vec![], Type::BigInt),
        1 => (case.pick(&[PercentRank, CumeDist]), vec![], Type::Double),
        2..9 if has_peers && aggregate.function == model::Aggregate::StringAgg => (Rank, vec![], Type::BigInt),
        2..9 => (Aggregate(aggregate.function), aggregate.args, aggregate.output.ty),
        9 => (RowNumber, vec![], Type::BigInt),
        10 => (Ntile(case.pick(&[1, 7, 1000])), vec![], Type::Integer),
        11 => (Shift(case.pick(&[-30, -1, 0, 2])), vec![any; case.pick(&[1, 2])], any.ty),
        _ => (case.pick(&[NthValue(1), NthValue(3), LastValue]), vec![any], any.ty),
    };
    WindowCall { function, args, frame: Frame { start, end }, output: case.column(ty) }
}

fn leaving_out_rows(case: &mut Case, function: WindowFunction) -> WindowFunction {
    let exclusion = case.pick(&[Exclusion::NoOthers, Exclusion::CurrentRow, Exclusion::Group, Exclusion::Ties]);
    let pick = match function {
        WindowFunction::Aggregate(function) => return WindowFunction::Excluding(function, exclusion),
        WindowFunction::Shift(distance) => Pick::Shift(distance),
        WindowFunction::NthValue(nth) => Pick::Nth(nth),
        WindowFunction::LastValue => Pick::Last,
        other => return other,
    };
    WindowFunction::Picking { pick, exclusion, ignores_nulls: case.pick(&[false, true]) }
}

/// `rows` is the sorted partition.
fn evaluate(input: &Relation, order: &[SortKey], call: &WindowCall, rows: &[&Row], current: usize) -> Value {
    let mut groups = vec![0];
    for pair in rows.windows(2) {
        groups.push(groups[groups.len() - 1] + i64::from(input.compare(order, pair[0], pair[1]).is_ne()));
    }
    let against = |bound, at: usize| match bound {
        Bound::Unbounded => Ordering::Equal,
        Bound::Rows(distance) => (at as i64).cmp(&(current as i64 + distance)),
        Bound::Groups(distance) => groups[at].cmp(&(groups[current] + distance)),
        Bound::Range { key, limit } => compare(&order[0], &rows[at][input.at(key)], &rows[current][input.at(limit)]),
    };
    let in_frame = |&at: &usize| against(call.frame.start, at).is_ge() && against(call.frame.end, at).is_le();
    let (exclusion, ignores_nulls) = match call.function {
        WindowFunction::Excluding(_, exclusion) => (exclusion, false),
        WindowFunction::Picking { exclusion, ignores_nulls, .. } => (exclusion, ignores_nulls),
        _ => (Exclusion::NoOthers, false),
    };
    let stays = |&at: &usize| match exclusion {
        Exclusion::NoOthers => true,
        Exclusion::CurrentRow => at != current,
        Exclusion::Group => groups[at] != groups[current],
        Exclusion::Ties => at == current || groups[at] != groups[current],
    };
    let counts = |row: &&Row| !ignores_nulls || row[input.at(call.args[0])] != Value::Null;
    let frame: Vec<_> = (0..rows.len()).filter(in_frame).filter(stays).map(|at| rows[at]).filter(counts).collect();
    let before = groups.iter().filter(|&&group| group < groups[current]).count();
    let through = groups.iter().filter(|&&group| group <= groups[current]).count();
    let arg = |row: Option<&&Row>, at: usize| Some(row?[input.at(*call.args.get(at)?)].clone());
    match call.function {
        WindowFunction::Aggregate(function) | WindowFunction::Excluding(function, _) => Some(naive_aggregate(
            input,
            &AggregateCall { function, args: call.args.clone(), order: vec![], output: call.output },
            &frame,
        )),
        WindowFunction::RowNumber => Some(Value::Int(current as i64 + 1)),
        WindowFunction::Rank => Some(Value::Int(before as i64 + 1)),
        WindowFunction::DenseRank => Some(Value::Int(groups[current] + 1)),
        WindowFunction::PercentRank => Some(Value::Float(Float(before as f64 / (rows.len() - 1).max(1) as f64))),
        WindowFunction::CumeDist => Some(Value::Float(Float(through as f64 / rows.len() as f64))),
        WindowFunction::Ntile(tiles) => {
            let dealt = sorted((0..rows.len() as i64).map(|at| vec![Value::Int(at % tiles as i64 + 1)]).collect());
            Some(dealt[current][0].clone())
        }
        WindowFunction::Shift(distance) => {
            arg(current.checked_add_signed(distance as isize).and_then(|at| rows.get(at)), 0)
                .or(arg(rows.get(current), 1))
        }
        WindowFunction::Picking { pick: Pick::Shift(distance), .. } => {
            let row = match distance.unsigned_abs().checked_sub(1).map(|skipped| skipped as usize) {
                None => Some(rows[current]),
                Some(skipped) if distance > 0 => rows[current + 1..].iter().copied().filter(counts).nth(skipped),
                Some(skipped) => rows[..current].iter().copied().filter(counts).nth_back(skipped),
            };
            arg(row.as_ref(), 0).or(arg(rows.get(current), 1))
        }
        WindowFunction::NthValue(nth) | WindowFunction::Picking { pick: Pick::Nth(nth), .. } => {
            arg(frame.get(nth as usize - 1), 0)
        }
        WindowFunction::LastValue | WindowFunction::Picking { pick: Pick::Last, .. } => arg(frame.last(), 0),
        WindowFunction::CountDistinct => {
            unreachable!("its arguments come from other windows, so the SQL files test it")
        }
    }
    .unwrap_or(Value::Null)
}

proptest! {
    #![proptest_config(cases(200))]

    #[test]
    fn a_partial_top_keeps_the_first_of_each_partition_and_their_ties(seed: u64) {
        let mut case = Case::new(seed);
        let types = [Type::Boolean, case.pick(&TYPES), case.pick(&TYPES), case.pick(&TYPES)];
        let mut input = case.relation(&types, 200);
        let number = input.number_rows(&mut case);
        let (partition, count) = (input.columns[..case.pick(&[0, 1, 2])].to_vec(), case.pick(&[1, 2, 9]));
        let (same, order) = (case.order(&partition), case.order(&input.columns[2..4]));
        let precedes = |a: &Row, b: &Row| input.compare(&same, a, b).is_eq() && input.compare(&order, a, b).is_lt();
        let is_first = |row: &&Row| input.rows.iter().filter(|other| precedes(other, row)).count() < count;
        let needed: Vec<_> = input.rows.iter().filter(is_first).map(|row| row[4..].to_vec()).collect();
        let top = model::plan::TopOfEach { partition, order: order.clone(), count: count as u64 };
        case.run(&plan(Operator::TopOfEach(top), [&input.columns[..]], &[number]), &[&input], &[1, 3], |rows| {
            let rows = sorted(rows.unwrap());
            assert!(rows.is_sorted_by(|a, b| a < b) && needed.iter().all(|row| rows.contains(row)));
        });
    }

    #[test]
    fn the_first_of_each_partition_is_exactly_one_row_that_no_other_precedes(seed: u64) {
        let mut case = Case::new(seed);
        let types = [case.pick(&TYPES), case.pick(&TYPES), case.pick(&TYPES), case.pick(&TYPES)];
        let mut input = case.relation(&types, 200);
        let number = input.number_rows(&mut case);
        let (partition, ordering_columns) = (input.columns[..case.pick(&[1, 2])].to_vec(), case.pick(&[0, 1, 2]));
        let (same, order) = (case.order(&partition), case.order(&input.columns[2..2 + ordering_columns]));
        let top = model::plan::TopOfEach { partition, order: order.clone(), count: 1 };
        case.run(&plan(Operator::FirstOfEach(top), [&input.columns[..]], &[number]), &[&input], &[1, 3], |numbers| {
            let numbers = numbers.unwrap();
            let row_of = |number: &Row| input.rows.iter().find(|row| row[4..] == number[..]).unwrap();
            let firsts = Vec::from_iter(numbers.iter().map(row_of));
            for row in &input.rows {
                let own = Vec::from_iter(firsts.iter().filter(|first| input.compare(&same, first, row).is_eq()));
                assert!(own.len() == 1 && input.compare(&order, own[0], row).is_le());
            }
        });
    }

    #[test]
    fn a_rows_range_is_the_number_of_bounds_before_it(seed: u64) {
        let mut case = Case::new(seed);
        let types = [case.pick(&TYPES), case.pick(&TYPES)];
        let mut input = case.relation(&types, 200);
        let mut bounds = case.relation(&types, 6);
        bounds.columns = input.columns.clone();
        let (order, number) = (case.order(&input.columns), input.number_rows(&mut case));
        let (nodes, output) = (Vec::from_iter((10..15).map(model::NodeId)), case.column(Type::BigInt));
        let home = |row: &Row| {
            let before = bounds.rows.iter().filter(|bound| input.compare(&order, bound, row).is_lt()).count();
            vec![row[2].clone(), Value::Int(10 + before.min(4) as i64)]
        };
        let expected = sorted(input.rows.iter().map(home).collect());
        let operator = Operator::Ranges(model::plan::Ranges { order: order.clone(), nodes, output });
        let plan = plan(operator, [&input.columns[..], &bounds.columns[..]], &[number, output]);
        case.run(&plan, &[&input, &bounds], &[1, 3], |rows| assert_eq!(sorted(rows.unwrap()), expected));
    }
}
