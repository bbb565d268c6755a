//! The rules for columns that are not flat.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, StringArray};
use model::{
    Aggregate, AggregateCall, Expr, form,
    logical::JoinKind,
    plan::{Aggregation, Join, JoinKey, Side},
};

use super::*;
use crate::Context;

fn context() -> Context {
    Context { account: Governor::new(1 << 30, std::env::temp_dir()).unwrap().account(), workers: 1 }
}

fn stream_of(columns: &[Column], batches: Vec<Vec<ArrayRef>>) -> Vec<Batches> {
    let schema = schema_for(columns);
    vec![stream::iter(batches).map(move |arrays| new_batch(&schema, arrays.clone(), arrays[0].len())).boxed()]
}

/// Sums the last column by the others.
async fn sums(types: &[Type], batches: Vec<Vec<ArrayRef>>) -> Vec<Row> {
    let mut case = Case::new(0);
    let columns: Vec<_> = types.iter().map(|&ty| case.column(ty)).collect();
    let (&arg, keys) = columns.split_last().unwrap();
    let output = case.column(expression::sum_type(arg.ty).unwrap());
    let calls = vec![AggregateCall { function: Aggregate::Sum, args: vec![arg], order: Vec::new(), output }];
    let operator = Operator::Aggregate(Aggregation { keys: keys.into(), calls, partial: false });
    let plan = plan(operator, [&columns[..]], &[keys, &[output]].concat());
    let outputs = crate::run(&plan, vec![stream_of(&columns, batches)], &context()).unwrap();
    sorted(crate::merge(outputs).map(|batch| rows_of(&batch.unwrap())).concat().await)
}

#[tokio::test]
async fn codes_are_compared_only_within_one_dictionary() {
    // With the wider step, the keys have too many combinations for an array.
    for step in [1, 1 << 22] {
        let rng = &mut StdRng::seed_from_u64(3);
        let entries =
            [["a", "b", "a"], ["b", "c", "a"]].map(|it| Arc::new(StringArray::from_iter_values(it)) as ArrayRef);
        let batch = |at: usize| -> Vec<ArrayRef> {
            let mut codes = || (0..3000).map(|_| rng.random_range(0..4_u32).checked_sub(1)).collect();
            let first: arrow::array::UInt32Array = codes();
            // For a while both columns have the same codes, as if they came from one table.
            let second = if at % 8 < 6 { first.clone() } else { codes() };
            vec![
                form::dictionary(first, entries[at / 4 % 2].clone()),
                form::dictionary(second, entries[1].clone()),
                Arc::new(Int64Array::from_iter_values((0..3000).map(|row| (row % 5 + at as i64 / 10) * step))),
                Arc::new(Int64Array::from_iter_values(0..3000)),
            ]
        };
        let (batches, types): (Vec<_>, _) =
            ((0..24).map(batch).collect(), [Type::Text, Type::Text, Type::BigInt, Type::BigInt]);
        let flat = batches.iter().map(|arrays| arrays.iter().map(form::flatten).collect()).collect();
        assert_eq!(sums(&types, batches).await, sums(&types, flat).await);
    }
}

#[tokio::test]
async fn a_sum_of_narrow_or_scaled_numerics_widens() {
    for digits in [i64::MAX, i64::MIN, i64::MAX / 4096, i64::MIN / 4096 - 1].map(i128::from) {
        let narrow = Form::Narrow.example(&Value::to_array(Type::numeric(19, 0), &vec![Value::Numeric(digits); 4096]));
        assert_eq!(sums(&[Type::numeric(19, 0)], vec![vec![narrow]; 3]).await, [[Value::Numeric(digits * 3 * 4096)]]);
    }
    let terms = [(9 * 10_i128.pow(37), 0), (9 * 10_i128.pow(37), 0), (15, 1), (-7, 30), (10_i128.pow(37), 2)];
    let terms = terms.map(|(digits, scale)| Long::new(digits, scale));
    let scaled =
        Form::Scaled.example(&Value::to_array(Type::LongNumeric, &terms.each_ref().map(|it| it.to_value().unwrap())));
    assert_eq!(Form::of(&scaled), Form::Scaled);
    let expected = terms.iter().fold(Long::default(), Long::plus).to_value().unwrap();
    assert_eq!(sums(&[Type::LongNumeric], vec![vec![scaled]]).await, [[normal(&expected)]]);
}

#[tokio::test]
async fn a_table_stays_reserved_for_as_long_as_a_dictionary_points_into_it() {
    let (mut case, context) = (Case::new(0), context());
    let [left, right, text] = [Type::BigInt, Type::BigInt, Type::Text].map(|ty| case.column(ty));
    let keys = vec![JoinKey { left, right, nulls_match: false }];
    let join = Join { kind: JoinKind::Inner, build: Side::Right, keys, residual: Expr::TRUE, nearest: None };
    let numbers: ArrayRef = Arc::new(Int64Array::from_iter_values(0..50_000));
    let texts: ArrayRef = Arc::new(StringArray::from_iter_values((0..50_000).map(|row| format!("{row:0100}"))));
    let inputs = vec![
        stream_of(&[left], vec![vec![numbers.slice(7, 2)]]),
        stream_of(&[right, text], vec![vec![numbers, texts.clone()]]),
    ];
    let plan = plan(Operator::Join(join), [&[left][..], &[right, text]], &[text]);
    let outputs = crate::run_in_any_form(&plan, inputs, &context, ProbeFilter::default()).unwrap();
    let batches: Vec<_> = crate::merge(outputs).try_collect().await.unwrap();

    assert_eq!(&form::flatten(batches[0].column(0)), &texts.slice(7, 2));
    assert!(
        memory::held_bytes(&batches[0]) > 5_000_000 && context.account.used_bytes() >= memory::held_bytes(&batches[0])
    );
    drop(batches);
    assert_eq!(context.account.used_bytes(), 0);
}
