//! `cases/*.txt` hold expressions with PostgreSQL's answers, which `record.py` wrote. `rows` tests whole batches.

mod forms;
mod reader;
mod rows;

use std::fs;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use model::{Column, Expr, Result, Type, Value, schema_of};

use self::reader::Reader;
use crate::*;

/// Which of a case's `'text'::type` operands come from columns. The others stay literals.
const LAYOUTS: [fn(usize) -> bool; 4] = [|_| false, |_| true, |nth| nth == 0, |nth| nth > 0];

/// A line is `expression => answer`. Where we differ on purpose, ` ## our answer` follows.
#[test]
fn answers_are_those_of_postgresql() {
    let (mut wrong, mut checked) = (Vec::new(), 0);
    for file in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/src/tests/cases")).unwrap() {
        let mut environment = Environment::default();
        for line in fs::read_to_string(file.unwrap().path()).unwrap().lines() {
            if let Some(zone) = line.strip_prefix("zone ") {
                environment.time_zone = TimeZone::parse(zone).unwrap();
            } else if let Some((sql, answers)) = line.split_once(" => ") {
                let expected = answers.rsplit(" ## ").next().unwrap();
                let mut answers = LAYOUTS.iter().map(|&layout| answer(sql, layout, &environment));
                let mismatch = answers.find(|ours| ours != expected);
                wrong.extend(mismatch.map(|ours| format!("{line} ## {ours}")));
                checked += 1;
            }
        }
    }
    assert!(checked > 0);
    assert!(wrong.is_empty(), "{} of {checked} answers differ:\n{}", wrong.len(), wrong.join("\n"));
}

fn answer(sql: &str, layout: fn(usize) -> bool, environment: &Environment) -> String {
    let (array, ty) = match run(sql, layout, environment) {
        Ok(result) => result,
        Err(error) => return format!("error {}", error.state.as_str()),
    };
    let writer = ColumnWriter::new(&array, ty, environment.time_zone);
    if writer.is_null(0) {
        return format!("{ty} NULL");
    }
    let (mut text, mut binary) = (Vec::new(), Vec::new());
    writer.write_text(0, &mut text);
    writer.write_binary(0, &mut binary);
    let mut builder = ColumnBuilder::new(ty, environment.time_zone);
    builder.append_text(&text).and_then(|()| builder.append_binary(&binary)).expect(sql);
    let read = builder.finish();
    assert!(
        (0..2).all(|row| Value::from_array(&read, row) == Value::from_array(&array, 0)),
        "{sql} does not read back"
    );

    let text = String::from_utf8(text).unwrap().replace('\n', "\\n");
    format!("{ty} [{text}]")
}

/// Evaluates over a sliced batch of equal rows, before and after folding.
fn run(sql: &str, layout: fn(usize) -> bool, environment: &Environment) -> Result<(ArrayRef, Type)> {
    let mut reader = Reader::new(environment, layout);
    let expr = reader.read(sql)?;
    let expr = cast(expr.clone(), common_type(&[expr.ty()])?, Coercion::Implicit, environment)?;
    let (columns, values): (Vec<_>, Vec<_>) = reader.operands.into_iter().unzip();
    let rows = [vec![Value::Null; values.len()], values.clone(), values.clone(), values];
    let batch = batch_of(&columns, &rows).slice(1, 3);
    let evaluate = |expr: &Expr| Compiled::new(expr, &columns)?.evaluate(&batch);
    let result = evaluate(&expr);
    assert_eq!(result, evaluate(&fold(expr.clone())), "folding changed {sql}");
    for form in model::form::Form::ALL {
        let batch = model::form::map_columns(&batch, |array| form.example(array));
        assert_eq!(result, Compiled::new(&expr, &columns).and_then(|it| it.evaluate(&batch)), "{form:?} changed {sql}");
    }
    assert!(result.is_ok() || can_fail(&expr), "{sql} was said not to fail");
    let array = result?;
    assert_eq!((array.len(), array.data_type()), (3, &expr.ty().arrow()), "{sql}");
    assert_eq!(Value::from_array(&array, 0), Value::from_array(&array, 2), "{sql}");
    Ok((array, expr.ty()))
}

fn batch_of(columns: &[Column], rows: &[Vec<Value>]) -> RecordBatch {
    let array = |(at, column): (usize, &Column)| Value::to_array(column.ty, rows.iter().map(|row| &row[at]));
    let schema = schema_of(columns.iter().map(|column| column.ty));
    let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
    RecordBatch::try_new_with_options(schema, columns.iter().enumerate().map(array).collect(), &options).unwrap()
}
