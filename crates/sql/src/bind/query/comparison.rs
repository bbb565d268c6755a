//! Comparisons of values and of rows: with one other, with a list, or with the rows of a subquery.

use expression::Coercion;
use itertools::Itertools;
use model::{Error, Expr, Result, SqlState, Type};
use sqlparser::ast;

use super::{
    QueryBinder,
    deferred::Work,
    expr::{negate_if, unnested},
    fail,
    function::plain_call,
    marks::is_constant,
    scope::Clause,
};
use crate::lower::{Question, Scale, Subquery, tree};

impl QueryBinder<'_> {
    /// Any binary operator. Only comparisons accept rows.
    pub fn comparison(&mut self, left: &ast::Expr, operator: &str, right: &ast::Expr) -> Result<Expr> {
        if row_items(left).is_some() && matches!(unnested(right), ast::Expr::Subquery(_)) {
            return Err(Error::unsupported("comparing a row with a subquery").with_hint("Use IN, ANY or EXISTS."));
        }
        let (left, right) = (self.row(left)?, self.row(right)?);
        self.compare_rows(left, operator, right)
    }

    /// A row's items, or a value as a row of one.
    fn row(&mut self, expr: &ast::Expr) -> Result<Vec<Expr>> {
        self.exprs(row_items(expr).unwrap_or_else(|| vec![expr]))
    }

    fn row_once(&mut self, expr: &ast::Expr) -> Result<Vec<Expr>> {
        Ok(self.row(expr)?.into_iter().map(|item| self.once(item)).collect())
    }

    fn compare_rows(&mut self, left: Vec<Expr>, operator: &str, right: Vec<Expr>) -> Result<Expr> {
        if left.len() != right.len() || left.is_empty() {
            return fail(SqlState::SYNTAX_ERROR, "unequal number of entries in row expressions");
        }
        let mut pairs = left.into_iter().zip(right).map(|(left, right)| vec![left, right]).collect_vec();
        let mut answer = self.call(operator, pairs.pop().expect("the rows are not empty"))?;
        for pair in pairs.into_iter().rev() {
            answer = match operator {
                "=" | "is not distinct from" => Expr::all([self.call(operator, pair)?, answer]),
                "<>" | "is distinct from" => tree::any([self.call(operator, pair)?, answer]),
                // The first pair that is not equal decides.
                "<" | "<=" | ">" | ">=" => {
                    let pair = pair.into_iter().map(|item| self.once(item)).collect_vec();
                    let decides = self.call(&operator[..1], pair.clone())?;
                    tree::choose(self.call("=", pair)?, answer, decides)
                }
                _ => return Err(Error::unsupported(format!("the operator {operator} on rows"))),
            };
        }
        Ok(answer)
    }

    /// A row IS NULL if all its items are, and IS NOT NULL if none is.
    pub fn null_test(&mut self, value: &ast::Expr, test: &str) -> Result<Expr> {
        let tests = self.row(value)?.into_iter().map(|item| self.call(test, vec![item]));
        Ok(Expr::all(tests.collect::<Result<Vec<_>>>()?))
    }

    pub fn between(&mut self, value: &ast::Expr, low: &ast::Expr, high: &ast::Expr, symmetric: bool) -> Result<Expr> {
        let value = self.row_once(value)?;
        let bind_end = if symmetric { Self::row_once } else { Self::row };
        let (low, high) = (bind_end(self, low)?, bind_end(self, high)?);
        let mut within = |low: &[Expr], high: &[Expr]| {
            let from = self.compare_rows(value.clone(), ">=", low.into())?;
            Ok::<_, Error>(Expr::all([from, self.compare_rows(value.clone(), "<=", high.into())?]))
        };
        let forward = within(&low, &high)?;
        Ok(if symmetric { tree::any([forward, within(&high, &low)?]) } else { forward })
    }

    pub fn in_list(&mut self, value: &ast::Expr, list: &[ast::Expr]) -> Result<Expr> {
        let mut row = self.row_once(value)?;
        if row_items(value).is_none() {
            let mut list = self.exprs(list)?;
            self.unify_constants(row[0].ty(), &mut list)?;
            return self.is_among(row.remove(0), list);
        }
        let tests = list.iter().map(|item| self.row(item).and_then(|item| self.compare_rows(row.clone(), "=", item)));
        Ok(tree::any(tests.collect::<Result<Vec<_>>>()?))
    }

    fn is_among(&mut self, value: Expr, list: Vec<Expr>) -> Result<Expr> {
        // Each comparison with a column may be a key by itself, so it must not bear the mark of the constants.
        let (mut listed, others): (Vec<_>, _) =
            list.into_iter().partition(|item| !self.may_be_optional_key() || is_constant(item));
        let mut tests = Vec::new();
        if !listed.is_empty() {
            listed.insert(0, value.clone());
            self.mark_constants("=", &mut listed);
            tests.push(self.parameters.learn(expression::in_list(listed.remove(0), listed, &self.environment)?));
        }
        for other in others {
            tests.push(self.call("=", vec![value.clone(), other])?);
        }
        Ok(tree::any(tests))
    }

    /// Several constants in a list meet the value in one type. So a quoted time beside a timestamp is not cut to a date.
    fn unify_constants(&mut self, value: Type, list: &mut [Expr]) -> Result<()> {
        let mut constants =
            list.iter_mut().filter(|item| item.ty() == Type::Unknown || self.reads(item).is_empty()).collect_vec();
        let types = [value].into_iter().chain(constants.iter().map(|item| item.ty())).unique().collect_vec();
        let ty = match expression::common_type(&types) {
            // This cast keeps the scale of each.
            Ok(ty) if ty.is_numeric() => Type::LongNumeric,
            Ok(ty) if types.iter().any(|ty| ty.is_padded()) => ty.unmodified(),
            Ok(Type::Text | Type::Varchar(_) | Type::Array(_)) | Err(_) => return Ok(()),
            Ok(ty) => ty,
        };
        // Unlike `=`, a list meets a real as reals and not as doubles.
        if constants.len() > 1 && (ty != value || matches!(ty, Type::Real | Type::Reg(_)) || ty.is_string()) {
            for item in &mut constants {
                **item = self.cast((*item).clone(), ty, Coercion::Explicit)?;
            }
        }
        Ok(())
    }

    pub fn quantified(&mut self, left: &ast::Expr, operator: &str, right: &ast::Expr, all: bool) -> Result<Expr> {
        match unnested(right) {
            ast::Expr::Subquery(query) => self.against_subquery(left, operator, query, all),
            // The array would be searched from its start for every row, where the subquery's rows can be hashed.
            ast::Expr::Function(ast::Function { name, args: ast::FunctionArguments::Subquery(query), .. })
                if name.to_string().eq_ignore_ascii_case("array") && row_items(left).is_none() =>
            {
                self.against_subquery(left, operator, query, all)
            }
            array => self.against_array(left, operator, array, all),
        }
    }

    /// ANY or ALL over an array whose elements, of type `ty`, are known one by one.
    pub fn against_items(
        &mut self,
        value: Expr,
        operator: &str,
        items: Vec<Expr>,
        ty: Type,
        all: bool,
    ) -> Result<Expr> {
        // Unlike an IN list, an array keeps its type, and a real meets other numbers as a double.
        let is_widened = value.ty() == Type::Real && ty != Type::Real;
        let value = if is_widened { self.cast(value, Type::Double, Coercion::Implicit)? } else { value };
        let value = self.once(value);
        if matches!((operator, all), ("=", false) | ("<>", true)) && !items.is_empty() {
            return Ok(negate_if(all, self.is_among(value, items)?));
        }
        let tests = items.into_iter().map(|item| self.call(operator, vec![value.clone(), item]));
        let tests = tests.collect::<Result<Vec<_>>>()?;
        Ok(if all { Expr::all(tests) } else { tree::any(tests) })
    }

    /// `expr` is a scalar subquery, an EXISTS or an IN.
    pub fn subquery(&mut self, expr: &ast::Expr) -> Result<Expr> {
        if let Some((_, bound, mentions)) = self.block().subqueries.iter().find(|it| it.0 == *expr) {
            let (bound, mentions) = (bound.clone(), mentions.clone());
            self.mentions.extend_from_within(mentions);
            return Ok(bound);
        }
        let first_mention = self.mentions.len();
        let bound = match expr {
            ast::Expr::InSubquery { expr, subquery, negated } => {
                negate_if(*negated, self.against_subquery(expr, "=", subquery, false)?)
            }
            ast::Expr::Exists { subquery, negated } => {
                self.next_select_is_of_exists = subquery.with.is_none() && subquery.body.as_select().is_some();
                let exists = Subquery { plan: self.query(subquery)?.plan, question: Question::Any(Expr::TRUE) };
                negate_if(*negated, self.defer("exists", Work::Subquery(exists)))
            }
            ast::Expr::Subquery(query) => {
                let rows = self.query(query)?;
                let (plan, fields) = self.fields(rows)?;
                let [field] = &fields[..] else {
                    return fail(SqlState::SYNTAX_ERROR, "subquery must return only one column");
                };
                let value =
                    self.defer(&field.name, Work::Subquery(Subquery { plan, question: Question::Value(field.column) }));
                if self.scale_of(&field.column.into()) == Some(Scale::Declared) {
                    self.note_declared(value.columns().into_iter());
                }
                value
            }
            _ => unreachable!("only subqueries come here"),
        };
        let volatile = self.placeholders(&bound).iter().any(|placeholder| {
            matches!(&self.deferred[placeholder].work, Work::Subquery(subquery) if self.builder.draws(&subquery.plan))
        });
        if matches!(self.block().clause, Clause::Output | Clause::Grouped("HAVING")) && !volatile {
            let mentions = first_mention..self.mentions.len();
            self.block().subqueries.push((expr.clone(), bound.clone(), mentions));
        }
        Ok(bound)
    }

    /// `x op ALL (s)` is `NOT (x opposite-of-op ANY (s))`, NULLs included.
    fn against_subquery(&mut self, left: &ast::Expr, operator: &str, query: &ast::Query, all: bool) -> Result<Expr> {
        const OPPOSITES: [(&str, &str); 6] =
            [("=", "<>"), ("<>", "="), ("<", ">="), (">=", "<"), (">", "<="), ("<=", ">")];
        let (rows, left) = (self.query(query)?, self.row_once(left)?);
        let (plan, fields) = self.fields(rows)?;
        if left.len() != fields.len() {
            let how = if left.len() < fields.len() { "many" } else { "few" };
            return fail(SqlState::SYNTAX_ERROR, format!("subquery has too {how} columns"));
        }
        let right = fields.iter().map(|field| field.column.into()).collect();
        let test = match OPPOSITES.iter().find(|(own, _)| all && *own == operator) {
            Some((_, opposite)) => self.compare_rows(left, opposite, right)?,
            None => negate_if(all, self.compare_rows(left, operator, right)?),
        };
        Ok(negate_if(all, self.defer("any", Work::Subquery(Subquery { plan, question: Question::Any(test) }))))
    }
}

/// The items of `(a, b)` or `ROW(a, b)`.
pub fn row_items(expr: &ast::Expr) -> Option<Vec<&ast::Expr>> {
    match unnested(expr) {
        ast::Expr::Tuple(items) => Some(items.iter().collect()),
        other => plain_call(other, "row"),
    }
}
