//! The syntax of arrays: `ARRAY[..]`, `ARRAY(query)`, subscripts, and ANY and ALL.

use expression::{Coercion, Gathering};
use model::{Aggregate, AggregateCall, Error, Expr, Result, SqlState, Type, Value};
use sqlparser::ast::{self, AccessExpr, Subscript};

use super::{
    QueryBinder,
    deferred::Work,
    expr::{negate_if, unnested},
    fail,
    function::{built_in, plain_call},
};
use crate::{
    lower::{Question, Subquery, tree},
    parse::identifier,
};

impl QueryBinder<'_> {
    /// `element` is the type that a cast around it asks for.
    pub fn array(&mut self, list: &ast::Array, element: Option<Type>) -> Result<Expr> {
        let (items, ty) = self.items(list, element)?;
        expression::array_of(items, ty.unmodified())
    }

    fn items(&mut self, list: &ast::Array, element: Option<Type>) -> Result<(Vec<Expr>, Type)> {
        if list.elem.iter().any(|item| matches!(item, ast::Expr::Array(_))) {
            return Err(expression::several_dimensions());
        }
        if !list.named {
            return fail(SqlState::SYNTAX_ERROR, "syntax error at or near \"[\"");
        }
        let items = self.exprs(&list.elem)?;
        let (ty, coercion) = match element {
            _ if items.iter().any(|item| item.ty().is_array()) => return Err(expression::several_dimensions()),
            Some(ty) => (ty, Coercion::Explicit),
            None if items.is_empty() => {
                return fail(SqlState::INDETERMINATE_DATATYPE, "cannot determine type of empty array");
            }
            None => (expression::common_type_of(&items, &self.environment)?, Coercion::Implicit),
        };
        Ok((items.into_iter().map(|item| self.cast(item, ty, coercion)).collect::<Result<_>>()?, ty))
    }

    pub fn array_of_query(&mut self, query: &ast::Query) -> Result<Expr> {
        let rows = self.query(query)?;
        let order = rows.order.breaking_ties_of(&[]);
        let (mut plan, fields) = self.fields(rows)?;
        let [field] = &fields[..] else { return fail(SqlState::SYNTAX_ERROR, "subquery must return only one column") };
        let (gathering, part) = Gathering::new("array_agg", &[field.column.into()], false, &self.environment)?;
        let args = self.builder.compute(&mut plan, [part, tree::null(Type::Bytea)]);
        let call = AggregateCall { order, ..self.builder.call(Aggregate::StringAgg, args, "array_agg", Type::Bytea) };
        self.builder.pass_on_collation(&[field.column.into()], call.output);
        let array = gathering.finish(call.output.into(), &self.environment)?;
        let empty = expression::array_of(Vec::new(), array.ty().scalar())?;
        plan = tree::aggregate(plan, Vec::new(), vec![call]);
        let column = self.builder.compute(&mut plan, [tree::or_else(array, empty)])[0];
        Ok(self.defer("array", Work::Subquery(Subquery { plan, question: Question::Value(column) })))
    }

    /// A value with subscripts. The parser also leaves the later parts of a column's name in `chain`.
    pub fn access(&mut self, root: &ast::Expr, mut chain: &[AccessExpr]) -> Result<Expr> {
        let mut names = Vec::new();
        while let [AccessExpr::Dot(ast::Expr::Identifier(name)), rest @ ..] = chain {
            names.push(name.clone());
            chain = rest;
        }
        let value = match (root, &names[..]) {
            (ast::Expr::Identifier(first), _) => {
                self.expr(&ast::Expr::CompoundIdentifier([vec![first.clone()], names].concat()))?
            }
            (_, []) => self.expr(root)?,
            (_, [field])
                if let ast::Expr::Function(function) = unnested(root)
                    && let Ok(name) = built_in(&function.name)
                    && let Some(args) =
                        plain_call(unnested(root), &name).filter(|_| expression::is_set_function(&name)) =>
            {
                let args = self.exprs(args)?;
                self.set_in_select_list(&name, args, Some(&identifier(field)))?
            }
            (_, [field]) => self.expr(root).and_then(|row| self.field_of_expanded(row, &identifier(field)))?,
            _ => return Err(Error::unsupported("a field of a row")),
        };
        let picked = match chain {
            [] => value,
            // To PostgreSQL a name is an array of bytes, and pg_dump asks for the first.
            [AccessExpr::Subscript(Subscript::Index { index })]
                if value.ty() == Type::Name && index.to_string() == "0" =>
            {
                let (text, byte) =
                    (self.cast(value, Type::Text, Coercion::Explicit)?, expression::oids::type_named("char"));
                self.cast(text, byte.expect("it is one of our types"), Coercion::Explicit)?
            }
            [AccessExpr::Subscript(Subscript::Slice { lower_bound, upper_bound, stride: None })] => {
                let [from, to] =
                    [lower_bound, upper_bound].map(|end| end.as_ref().map(|end| self.expr(end)).transpose());
                expression::slice(value, from?, to?, &self.environment)?
            }
            _ => {
                let position = |access: &AccessExpr| match access {
                    AccessExpr::Subscript(Subscript::Index { index }) => self.expr(index),
                    AccessExpr::Subscript(_) => Err(expression::several_dimensions()),
                    AccessExpr::Dot(_) => Err(Error::unsupported("a field of a row")),
                };
                let positions = chain.iter().map(position).collect::<Result<_>>()?;
                expression::subscript(value, positions, &self.environment)?
            }
        };
        Ok(self.parameters.learn(picked))
    }

    /// An array that is written out, or is a constant, becomes a list. So it prunes shards and row groups as IN does.
    pub fn against_array(&mut self, left: &ast::Expr, operator: &str, array: &ast::Expr, all: bool) -> Result<Expr> {
        let value = self.expr(left)?;
        let (inner, declared) = match array {
            ast::Expr::Cast { expr, data_type: data_type @ ast::DataType::Array(_), .. } => {
                (unnested(expr), self.type_written(data_type)?.element())
            }
            array => (array, None),
        };
        if let ast::Expr::Array(list) = inner {
            let (items, ty) = self.items(list, declared)?;
            return self.against_items(value, operator, items, ty, all);
        }
        let mut array = self.expr(array)?;
        if array.ty() == Type::Unknown {
            let ty = match value.ty() {
                Type::Unknown | Type::Varchar(_) => Type::Text,
                ty if ty.is_string() && operator.contains('~') => Type::Text,
                Type::Reg(_) => Type::Oid,
                ty => ty.unmodified(),
            };
            array = self.cast(array, ty.array().ok_or_else(expression::several_dimensions)?, Coercion::Implicit)?;
        }
        let Some(ty) = array.ty().element() else {
            return fail(SqlState::WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side");
        };
        let value = match value.ty() {
            Type::Unknown => self.cast(value, ty.unmodified(), Coercion::Implicit)?,
            _ => value,
        };
        // The operator must exist, even if there is no element to apply it to.
        self.call(operator, vec![value.clone(), tree::null(ty)])?;
        if array.columns().is_empty()
            && !expression::is_volatile(&array)
            && let Ok(constant @ Value::LongNumeric(_)) = self.constant(array.clone(), "an array")
        {
            return self.against_items(value, operator, expression::elements_of(&constant, array.ty())?, ty, all);
        }
        if let Some(test) =
            expression::compare_with_elements(value.clone(), operator, array.clone(), all, &self.environment)
        {
            return test;
        }
        super::refuse(&[(expression::is_volatile(&array), "ANY or ALL over a volatile array of patterns")])?;
        let (value, mut plan) = (self.once(value), tree::unit());
        let set = self.set_call("unnest", vec![array.clone()])?.remove(0);
        let (_, element) = self.unnest(&mut plan, vec![("element".into(), set)])?.sets[0];
        let test = negate_if(all, self.call(operator, vec![value, element.into()])?);
        let any = self.defer("any", Work::Subquery(Subquery { plan, question: Question::Any(test) }));
        Ok(tree::when(tree::not(tree::is_null(array)), negate_if(all, any)))
    }
}
