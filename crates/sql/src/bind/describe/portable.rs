//! Stored text as `pg_catalog` shows it. A dump runs it with an empty search path, in another zone and on another day.

use std::{collections::HashMap, ops::ControlFlow, sync::Arc};

use expression::{ColumnWriter, Environment, LiteralClock};
use itertools::Itertools;
use model::{Formula, FullName, PUBLIC, Result, Table, Type, Value, View};
use sqlparser::ast::{self, ArrayElemTypeDef, DataType, Spanned, Visit};

use crate::{
    Parameters, Schema,
    bind::{
        query::{IN_CHECK, QueryBinder, Respelling, plain_call, scope_of, sequence_name_in, string},
        resolve::Found,
    },
    limits::on_large_stack,
    parse::{Name, expr_in, parse, quote_name, relation_name, respelled},
};

/// What a text was bound to, and the clock that its quoted values were read by.
type Reading<T> = (T, Option<Arc<LiteralClock>>);

pub fn portable_view(view: &Arc<View>, schema: &dyn Schema, environment: &Environment) -> Arc<View> {
    let with_text = |sql| Arc::new(View { sql, ..View::clone(view) });
    let read = |sql| {
        QueryBinder::new(schema, environment, Parameters::NONE).within_view(with_text(sql), |binder, query| {
            let rows = binder.query(query)?;
            Ok(((rows.plan, rows.outputs), binder.environment.literal_clock.clone()))
        })
    };
    let text = on_large_stack(|| {
        let parsed = parse(&view.sql)?;
        let read = view.written.is_some().then_some(read);
        Ok(parsed[0].query().map(|query| portable((&view.sql, query), schema, environment, read)))
    });
    text.ok().flatten().map_or_else(|| view.clone(), with_text)
}

/// For a default of the type `ty`, or a condition.
pub fn portable_formula(
    formula: &Formula,
    ty: Type,
    table: &Table,
    schema: &dyn Schema,
    environment: &Environment,
) -> String {
    let read = |sql| {
        let (mut binder, mut clock) = (QueryBinder::new(schema, environment, Parameters::NONE), None);
        let scope = scope_of(table, None, &binder.row_of(table, &table.name));
        let (value, _) = binder.formula(&Formula { sql, ..formula.clone() }, scope, IN_CHECK, |binder, syntax| {
            clock.clone_from(&binder.environment.literal_clock);
            let value = binder.expr_for(syntax, ty)?;
            binder.cast(value, ty, expression::Coercion::Assignment)
        })?;
        Ok((value, clock))
    };
    let read = formula.written.is_some().then_some(read);
    let text = on_large_stack(|| Ok(portable((&formula.sql, &expr_in(&formula.sql)?), schema, environment, read)));
    text.unwrap_or_else(|_| formula.sql.clone())
}

fn portable<T: PartialEq>(
    (text, syntax): (&str, &impl Visit),
    schema: &dyn Schema,
    environment: &Environment,
    read: Option<impl Fn(String) -> Result<Reading<T>>>,
) -> String {
    let (mut names, mut quoted) = (Vec::new(), Vec::new());
    let _ = ast::visit_expressions(syntax, |part| {
        match part {
            ast::Expr::Cast { expr, data_type: DataType::Regclass, .. } if environment.search_path.is_empty() => {
                names.extend(full_relation(expr, schema))
            }
            ast::Expr::Cast { data_type, .. } => names.extend(full_type(data_type, schema)),
            ast::Expr::TypedString(typed) => {
                names.extend(full_type(&typed.data_type, schema));
                quoted.extend(string(&typed.value.value).map(|text| (typed.value.span, text.to_owned())));
            }
            ast::Expr::Value(value) => quoted.extend(string(&value.value).map(|text| (value.span, text.to_owned()))),
            _ => {}
        }
        ControlFlow::<()>::Continue(())
    });
    if environment.search_path.iter().any(|name| name == PUBLIC) {
        names.clear();
    }
    let times = read.and_then(|read| exact_times(text, quoted, read)).unwrap_or_default();
    respelled(text, names.into_iter().chain(times).sorted().dedup())
}

/// In stored text, the bare name of a type means one in `public`.
fn full_type(written: &DataType, schema: &dyn Schema) -> Option<Respelling> {
    match written {
        DataType::Array(ArrayElemTypeDef::SquareBracket(element, _)) => full_type(element, schema),
        DataType::Custom(written, _) => {
            let name = Name::new(written).ok().filter(|name| name.schema.is_none())?.name;
            schema.table(&FullName::public(&name))?.properties.labels.as_ref()?;
            Some((written.span(), format!("{PUBLIC}.{}", quote_name(&name))))
        }
        _ => None,
    }
}

fn full_relation(written: &ast::Expr, schema: &dyn Schema) -> Option<Respelling> {
    let ast::Expr::Value(value) = written else { return None };
    let name = relation_name(string(&value.value).ok()?).ok().filter(|name| name.schema.is_none())?.name;
    let exists = schema.table(&FullName::public(&name)).is_some() || schema.view(&FullName::public(&name)).is_some();
    exists.then(|| (value.span, format!("'{PUBLIC}.{}'", quote_name(&name).replace('\'', "''"))))
}

/// The values of the `quoted` texts that were read as times. The same text may also stand as something else, so each
/// respelling must leave the meaning as it was.
fn exact_times<T: PartialEq>(
    text: &str,
    quoted: Vec<Respelling>,
    read: impl Fn(String) -> Result<Reading<T>>,
) -> Option<Vec<Respelling>> {
    let (meaning, clock) = read(text.into()).ok()?;
    let (zone, mut values) = (clock.as_ref()?.time_zone, HashMap::<_, Vec<_>>::new());
    let times = std::mem::take(&mut *clock.as_ref()?.quoted.lock().ok()?);
    let environment = Environment { literal_clock: clock, ..Environment::default() };
    for (written, ty) in times {
        let value = expression::parse_text(written.as_bytes(), ty, &environment).ok()?;
        let mut exact = Vec::new();
        ColumnWriter::new(&Value::to_array(ty, [&value]), ty, zone).write_text(0, &mut exact);
        values.entry(written).or_default().push(format!("'{}'", String::from_utf8_lossy(&exact)));
    }
    let choices =
        |(span, written): Respelling| Some(values.get(&written)?.iter().unique().map(move |it| (span, it.clone())));
    let places = quoted.into_iter().sorted().dedup().filter_map(choices).collect_vec();
    let keeps_meaning = |all: &[Respelling]| read(respelled(text, all.to_vec())).is_ok_and(|(it, _)| it == meaning);
    let all = places.iter().filter_map(|choices| choices.clone().next()).collect_vec();
    if keeps_meaning(&all) {
        return Some(all);
    }
    Some(
        places
            .into_iter()
            .filter_map(|mut choices| choices.find(|it| keeps_meaning(std::slice::from_ref(it))))
            .collect(),
    )
}

/// A column's default, if it has one, with the present name of the sequence that it draws from. `spell` writes that name.
pub fn default_as_written_now(
    table: &Table,
    position: usize,
    schema: &dyn Schema,
    spell: impl Fn(&FullName) -> String,
) -> Option<Formula> {
    let mut formula = table.properties.defaults.get(&position)?.clone();
    // In a column's definition, a COLLATE at its end would be the column's.
    if crate::parse::ends_in_collate(&formula.sql) {
        formula.sql = format!("({})", formula.sql);
    }
    let Some(&id) = table.properties.drawn_from.get(&position) else { return Some(formula) };
    let (owner, mut places) = (Found::by_id(schema, id)?.table, Vec::new());
    let name = spell(&FullName::new(&owner.schema, &owner.sequence_name(id.position))).replace('\'', "''");
    let _ = ast::visit_expressions(&expr_in(&formula.sql).ok()?, |part| {
        let args = plain_call(part, "nextval").into_iter().flatten().map(sequence_name_in);
        places.extend(args.filter_map(|arg| {
            if let ast::Expr::Value(it) = arg { Some((it.span, format!("'{name}'"))) } else { None }
        }));
        ControlFlow::<()>::Continue(())
    });
    Some(Formula { sql: respelled(&formula.sql, places.into_iter().sorted()), ..formula })
}
