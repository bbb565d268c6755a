//! Rows as JSON, and JSON as rows. A row is no value here, but the functions that build JSON take one all the same.

use model::{Error, Expr, Result, SqlState, Type, logical::Logical};
use sqlparser::ast;

use super::{
    QueryBinder,
    comparison::row_items,
    expr::unnested,
    fail,
    from::Relation,
    function::{Call, no_such_function},
    row_order::RowOrder,
    scope::{Field, Item, Presence, Scope},
};
use crate::{
    lower::{add_required, tree},
    parse::{identifier, sql_type},
};

pub const RECORD_FUNCTIONS: [&str; 4] =
    ["json_to_record", "json_to_recordset", "jsonb_to_record", "jsonb_to_recordset"];

impl QueryBinder<'_> {
    /// The arguments of any call. Where it makes JSON of a row, the row becomes a `json` object.
    pub fn arguments(&mut self, call: &Call) -> Result<Vec<Expr>> {
        let takes_row = |at: usize| match call.name.replace("jsonb", "json").as_str() {
            "to_json" | "row_to_json" | "json_agg" | "json_build_array" => true,
            "json_build_object" | "json_object_agg" => at % 2 == 1,
            _ => false,
        };
        let bind = |(at, &arg)| {
            if call.name.contains("json") && takes_row(at) { self.row_or_value(arg) } else { self.expr(arg) }
        };
        call.args.iter().enumerate().map(bind).collect()
    }

    pub fn is_row(&self, expr: &ast::Expr) -> bool {
        row_items(expr).is_some() || self.whole_row(expr).is_some()
    }

    /// The item of FROM that `expr` names, unless it names a column.
    fn whole_row(&self, expr: &ast::Expr) -> Option<&Item> {
        let ast::Expr::Identifier(name) = unnested(expr) else { return None };
        let name = [identifier(name)];
        let is_refused = self.column(&name).is_err_and(|error| error.state == SqlState::FEATURE_NOT_SUPPORTED);
        self.item(&name).ok().filter(|_| is_refused)
    }

    fn row_or_value(&mut self, expr: &ast::Expr) -> Result<Expr> {
        let (fields, presence) = if let Some(items) = row_items(expr) {
            let field = |(item, number)| Ok((format!("f{number}"), self.row_or_value(item)?));
            (items.into_iter().zip(1..).map(field).collect::<Result<_>>()?, Presence::Always)
        } else if let Some(Item { row: fields, presence, .. }) = self.whole_row(expr).cloned() {
            self.note_whole_row();
            self.mentions.extend(fields.iter().map(|field| field.column));
            self.note_use(fields.iter().map(|field| field.column));
            (fields.into_iter().map(|field| (field.name, field.column.into())).collect(), presence)
        } else {
            return self.expr(expr);
        };
        let object = self.parameters.learn(expression::json_object_of_row(fields, &self.environment)?);
        match presence {
            Presence::Always => Ok(object),
            Presence::UnlessNull(column) => Ok(tree::when(tree::not(tree::is_null(column.into())), object)),
            Presence::Unknown => Err(Error::unsupported(format!("the whole row of {expr}, beside this outer join,"))
                .with_hint("Name its columns in json_build_object.")),
        }
    }

    /// Notes that an outer join may pad the items of `scope`. It matches only rows of `plan` that meet `conditions`.
    pub fn note_padded(&self, scope: &mut [Item], plan: &Logical, conditions: &[Expr]) {
        let mut never_null = self.builder.never_null(plan);
        conditions.iter().for_each(|condition| add_required(condition, &mut never_null));
        for item in scope.iter_mut().filter(|item| !matches!(item.presence, Presence::UnlessNull(_))) {
            let witness = item.fields.iter().find(|field| never_null.contains(&field.column));
            item.presence = witness.map_or(Presence::Unknown, |field| Presence::UnlessNull(field.column));
        }
    }

    /// One of `RECORD_FUNCTIONS`, whose columns are those that its alias defines.
    pub fn records(&mut self, name: &str, args: Vec<Expr>, alias: &Option<ast::TableAlias>) -> Result<Relation> {
        let is_defined =
            |it: &&ast::TableAlias| !it.columns.is_empty() && it.columns.iter().all(|it| it.data_type.is_some());
        let Some(alias) = alias.as_ref().filter(is_defined) else {
            return fail(
                SqlState::SYNTAX_ERROR,
                "a column definition list is required for functions returning \"record\"",
            );
        };
        let ty = if name.starts_with("jsonb") { Type::Jsonb } else { Type::Json };
        let document = match &args[..] {
            [only] if [ty, Type::Unknown].contains(&only.ty()) => self.require_type(only.clone(), ty, name)?,
            _ => return no_such_function(name, &args),
        };
        let (mut plan, mut order) = (tree::unit(), RowOrder::default());
        let object = if name.ends_with("set") {
            let set = self.set_call(&format!("{ty}_array_elements"), vec![document])?.remove(0);
            let unnest = self.unnest(&mut plan, vec![("record".into(), set)])?;
            order = RowOrder::as_generated(unnest.ordinality, false);
            unnest.sets[0].1.into()
        } else {
            document
        };
        let object = self.cast(object, Type::Json, expression::Coercion::Explicit)?;
        let (object, mut fields) = (self.compute(&mut plan, vec![object])?[0], Vec::new());
        let mut exprs = Vec::new();
        for (name, data_type) in
            alias.columns.iter().filter_map(|it| Some((identifier(&it.name), it.data_type.as_ref()?)))
        {
            let value = expression::json_record_field(object.into(), &name, sql_type(data_type)?, &self.environment)?;
            let column = self.builder.names.column(&name, value.ty());
            exprs.push((column, value));
            fields.push(Field { name, column });
        }
        self.note_declared(fields.iter().map(|field| field.column));
        Ok(Relation { plan: tree::map(plan, exprs), scope: Scope::of_table(identifier(&alias.name), fields), order })
    }
}
