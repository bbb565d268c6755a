//! Scalar expressions. Most are calls that the `expression` crate types, under PostgreSQL's own names for them.

use expression::Coercion;
use model::{Error, Expr, Result, SqlState, Type, Value};
use sqlparser::ast::{self, BinaryOperator, UnaryOperator};

use super::{QueryBinder, fail, refuse, series::check_takes_series};
use crate::{
    lower::tree,
    parse::{BETWEEN_SYMMETRIC, NOT_BETWEEN_SYMMETRIC, identifier},
};

impl QueryBinder<'_> {
    /// An expression that is about to be converted to `ty`.
    pub fn expr_for(&mut self, expr: &ast::Expr, ty: Type) -> Result<Expr> {
        let Some(digits) = signed_number(expr) else { return self.expr(expr) };
        number_for(self.counted(&digits)?, ty)
    }

    pub fn expr(&mut self, expr: &ast::Expr) -> Result<Expr> {
        let sets = |binder: &Self| binder.blocks.last().map(|block| block.sets.calls.len());
        let sets_before = sets(self);
        let bound = self.with_origin(expr, |binder| binder.expr_of_any_kind(expr))?;
        if sets(self) > sets_before {
            check_takes_series(expr)?;
        }
        Ok(bound)
    }

    fn expr_of_any_kind(&mut self, expr: &ast::Expr) -> Result<Expr> {
        use ast::Expr as E;
        match expr {
            E::Identifier(name) if is_call(name) => self.call(&identifier(name), Vec::new()),
            E::Identifier(name) => self.mention(std::slice::from_ref(name)),
            E::CompoundIdentifier(parts) => self.mention(parts),
            E::Nested(inner) => self.expr(inner),
            E::Value(value) => self.literal(&value.value),
            E::TypedString(ast::TypedString { data_type, value, uses_odbc_syntax: false }) => {
                let text = quoted(self.counted(string(&value.value)?)?);
                // Before a literal, `char` does not mean `char(1)`.
                let is_bare_char = matches!(data_type, ast::DataType::Char(None) | ast::DataType::Character(None));
                self.cast(
                    text,
                    if is_bare_char { Type::Bpchar } else { self.type_written(data_type)? },
                    Coercion::Explicit,
                )
            }
            E::Interval(interval) => self.interval(interval),
            E::Cast {
                kind: kind @ (ast::CastKind::Cast | ast::CastKind::DoubleColon | ast::CastKind::TryCast),
                expr,
                data_type,
                array,
                format: None,
            } => {
                let target = self.type_written(data_type)?;
                let target = target.array().filter(|_| *array).unwrap_or(target);
                let value = match (unnested(expr), target.element()) {
                    _ if *kind == ast::CastKind::TryCast => {
                        return self.expr_for(expr, target).and_then(|value| self.try_cast(value, target));
                    }
                    (E::Array(list), element @ Some(_)) => self.array(list, element)?,
                    _ => self.expr_for(expr, target)?,
                };
                self.cast(value, target, Coercion::Explicit)
            }
            E::UnaryOp { op: UnaryOperator::Not, expr } => Ok(tree::not(self.condition(expr, "NOT")?)),
            // The sign is part of the literal, or else the least integer would be a bigint.
            E::UnaryOp { op: UnaryOperator::Minus, expr: operand } => match signed_number(expr) {
                Some(digits) => expression::number_literal(self.counted(&digits)?),
                None => self.call_on("-", [&**operand]),
            },
            E::UnaryOp { op, expr } => self.call_on(&op.to_string(), [&**expr]),
            E::BinaryOp { left, op, right } => self.binary(left, op, right),
            E::IsNull(value) => self.null_test(value, "is null"),
            E::IsNotNull(value) => self.null_test(value, "is not null"),
            E::IsTrue(value) => Ok(tree::or_else(self.condition(value, "IS TRUE")?, Expr::FALSE)),
            E::IsNotTrue(value) => Ok(tree::not(tree::or_else(self.condition(value, "IS NOT TRUE")?, Expr::FALSE))),
            E::IsFalse(value) => Ok(tree::not(tree::or_else(self.condition(value, "IS FALSE")?, Expr::TRUE))),
            E::IsNotFalse(value) => Ok(tree::or_else(self.condition(value, "IS NOT FALSE")?, Expr::TRUE)),
            E::IsUnknown(value) => Ok(tree::is_null(self.condition(value, "IS UNKNOWN")?)),
            E::IsNotUnknown(value) => Ok(tree::not(tree::is_null(self.condition(value, "IS NOT UNKNOWN")?))),
            E::IsDistinctFrom(left, right) => self.comparison(left, "is distinct from", right),
            E::IsNotDistinctFrom(left, right) => self.comparison(left, "is not distinct from", right),
            E::InList { expr, list, negated } => Ok(negate_if(*negated, self.in_list(expr, list)?)),
            E::Between { expr, negated, low, high } => Ok(negate_if(*negated, self.between(expr, low, high, false)?)),
            E::AnyOp { left, compare_op, right, is_some: _ } => {
                self.quantified(left, &compare_op.to_string(), right, false)
            }
            E::AllOp { left, compare_op, right } => self.quantified(left, &compare_op.to_string(), right, true),
            E::InSubquery { .. } | E::Exists { .. } | E::Subquery(_) => self.subquery(expr),
            E::Like { negated, any, expr, pattern, escape_char } => {
                self.like(if *negated { "!~~" } else { "~~" }, *any, expr, pattern, escape_char)
            }
            E::ILike { negated, any, expr, pattern, escape_char } => {
                self.like(if *negated { "!~~*" } else { "~~*" }, *any, expr, pattern, escape_char)
            }
            E::SimilarTo { negated, expr, pattern, escape_char } => {
                let (value, mut pattern) = (self.expr(expr)?, vec![self.expr(pattern)?]);
                pattern.extend(escape_char.as_ref().map(|escape| self.literal(&escape.value)).transpose()?);
                let pattern = self.call("similar_to_escape", pattern)?;
                self.call(if *negated { "!~" } else { "~" }, vec![value, pattern])
            }
            E::AtTimeZone { timestamp, time_zone } => self.call_on("timezone", [&**time_zone, timestamp]),
            E::Extract { field, syntax: ast::ExtractSyntax::From, expr } => {
                let field = field.to_string().trim_matches(['\'', '"']).to_lowercase();
                let args = vec![Expr::Literal(Value::Text(field), Type::Text), self.expr(expr)?];
                self.call("extract", args)
            }
            E::Position { expr, r#in } => self.call_on("position", [&**r#in, expr]),
            E::Substring { expr, substring_from, substring_for, special: _, shorthand: _ } => {
                let one = ast::Expr::value(ast::Value::Number("1".into(), false));
                let from = substring_from.as_deref().or(substring_for.as_ref().map(|_| &one));
                self.call_on("substring", [&**expr].into_iter().chain(from).chain(substring_for.as_deref()))
            }
            E::Trim { trim_where, trim_what, expr, trim_characters } => {
                let characters = trim_what.as_deref().into_iter().chain(trim_characters.iter().flatten());
                self.call_on(trim_function(trim_where), [&**expr].into_iter().chain(characters))
            }
            E::Overlay { expr, overlay_what, overlay_from, overlay_for } => {
                self.call_on("overlay", [&**expr, overlay_what, overlay_from].into_iter().chain(overlay_for.as_deref()))
            }
            E::Collate { expr, collation } => self.collate(expr, collation),
            E::Case { operand, conditions, else_result, case_token: _, end_token: _ } => {
                self.case(operand.as_deref(), conditions, else_result.as_deref())
            }
            E::Function(function) => self.function(function),
            E::Tuple(_) => Err(Error::unsupported("a row as a value, outside a comparison,")),
            E::Array(list) => self.array(list, None),
            E::CompoundFieldAccess { root, access_chain } => self.access(root, access_chain),
            other => Err(Error::unsupported(format!("the expression {other}"))),
        }
    }

    fn mention(&mut self, name: &[ast::Ident]) -> Result<Expr> {
        let parts = name.iter().map(identifier).collect::<Vec<_>>();
        let column = match self.column(&parts) {
            Ok(column) => column,
            Err(error) => return self.in_place_of_column(&parts, error),
        };
        self.mentions.push(column);
        self.note_named(column);
        Ok(column.into())
    }

    pub fn exprs<'e>(&mut self, exprs: impl IntoIterator<Item = &'e ast::Expr>) -> Result<Vec<Expr>> {
        exprs.into_iter().map(|expr| self.expr(expr)).collect()
    }

    pub fn condition(&mut self, expr: &ast::Expr, place: &str) -> Result<Expr> {
        let bound = self.expr(expr)?;
        self.require_type(bound, Type::Boolean, place)
    }

    pub fn require_type(&mut self, expr: Expr, ty: Type, place: &str) -> Result<Expr> {
        let found = expr.ty();
        self.cast(expr, ty, Coercion::Assignment).map_err(|error| match is_mismatch(&error) {
            true => {
                let message = format!("argument of {place} must be type {ty}, not type {found}");
                Error::new(SqlState::DATATYPE_MISMATCH, message)
            }
            false => error,
        })
    }

    /// A literal to which nothing has given a type is text.
    pub fn typed(&mut self, expr: Expr) -> Result<Expr> {
        if expr.ty() == Type::Unknown { self.cast(expr, Type::Text, Coercion::Implicit) } else { Ok(expr) }
    }

    pub fn cast(&mut self, expr: Expr, ty: Type, coercion: Coercion) -> Result<Expr> {
        if expr.ty() == ty {
            return Ok(expr);
        }
        if let Type::Reg(_) = ty {
            return self.cast_to_registry(expr, ty, coercion);
        }
        let is_to_types = ty.element() == Some(Type::Reg(model::Registry::Type)) && coercion == Coercion::Explicit;
        if is_to_types && !expr.columns().is_empty() {
            return self.catalog_function("regtypes", &[expr]).expect("the catalog has this function");
        }
        Ok(self.parameters.learn(expression::cast(expr, ty, coercion, &self.environment)?))
    }

    pub fn call(&mut self, name: &str, mut args: Vec<Expr>) -> Result<Expr> {
        expression::marks::check_collations(&args)
            .or_else(|error| if self.is_in_stored_text() { Ok(()) } else { Err(error) })?;
        self.schema.cluster_version().require(expression::spelling_since(name, &args), name)?;
        self.mark_constants(name, &mut args);
        let is_in_c = |column: &_| self.builder.in_c.contains(column);
        let call = expression::marks::collated_call(name, args, &is_in_c, &self.environment)?;
        self.schema.cluster_version().require(expression::call_since(&call), name)?;
        Ok(self.parameters.learn(call))
    }

    fn call_on<'e>(&mut self, name: &str, args: impl IntoIterator<Item = &'e ast::Expr>) -> Result<Expr> {
        let args = self.exprs(args)?;
        self.call(name, args)
    }

    /// The value of something that a plan needs as a number, such as a LIMIT.
    pub fn constant(&mut self, expr: Expr, place: &str) -> Result<Value> {
        match expr {
            _ if self.is_outlining && expr.columns().is_empty() => Ok(Value::Null),
            Expr::Literal(value, _) => Ok(value),
            _ if !expr.columns().is_empty() => Err(Error::unsupported(format!("{place} that is not a constant"))),
            _ => {
                let value = expression::evaluate_constant(&expr)?;
                self.write_out(expression::text_bytes(&value)).map(|()| value)
            }
        }
    }

    pub fn constant_integer(&mut self, expr: Expr, place: &str) -> Result<Option<i64>> {
        let expr = self.require_type(expr, Type::BigInt, place)?;
        Ok(match self.constant(expr, &format!("an argument of {place}"))? {
            Value::Int(number) => Some(number),
            _ if self.parameters.describing() || self.is_outlining => Some(1),
            _ => None,
        })
    }

    fn literal(&mut self, value: &ast::Value) -> Result<Expr> {
        match value {
            ast::Value::Number(digits, false) => expression::number_literal(self.counted(digits)?),
            ast::Value::Boolean(value) => Ok(Expr::Literal(Value::Boolean(*value), Type::Boolean)),
            ast::Value::Null => Ok(tree::null(Type::Unknown)),
            ast::Value::Placeholder(name) => self.parameter(name),
            other => Ok(quoted(self.counted(string(other)?)?)),
        }
    }

    /// A literal such as `1e4000` may take kilobytes in the plan.
    fn counted<'t>(&mut self, literal: &'t str) -> Result<&'t str> {
        self.write_out(expression::exponent_bytes(literal)).map(|()| literal)
    }

    fn interval(&mut self, interval: &ast::Interval) -> Result<Expr> {
        use ast::DateTimeField::*;
        let ast::Interval { value, leading_field, leading_precision, last_field, fractional_seconds_precision } =
            interval;
        refuse(&[
            (last_field.is_some(), "an interval with a range of fields"),
            (leading_precision.or(*fractional_seconds_precision).is_some(), "an interval with a precision"),
        ])?;
        let ast::Expr::Value(value) = &**value else {
            return fail(SqlState::SYNTAX_ERROR, format!("syntax error at or near \"{value}\""));
        };
        let text = string(&value.value)?;
        let text = match leading_field {
            None => text.to_owned(),
            Some(unit @ (Year | Month | Day | Hour | Minute | Second)) if text.trim().parse::<i64>().is_ok() => {
                format!("{text} {}", unit.to_string().to_lowercase())
            }
            Some(Second) if text.trim().parse::<f64>().is_ok() => format!("{text} second"),
            Some(_) => return Err(Error::unsupported(interval).with_hint("Put the unit inside the quotes.")),
        };
        self.cast(quoted(&text), Type::Interval, Coercion::Explicit)
    }

    fn binary(&mut self, left: &ast::Expr, op: &BinaryOperator, right: &ast::Expr) -> Result<Expr> {
        match (op, right) {
            (BinaryOperator::And, _) => Ok(Expr::all([self.condition(left, "AND")?, self.condition(right, "AND")?])),
            (BinaryOperator::Or, _) => {
                let sides = [self.condition(left, "OR")?, self.condition(right, "OR")?];
                Ok(tree::any(sides.into_iter().flat_map(|side| match side {
                    Expr::Call { function: model::Function::Or, args, .. } => args,
                    other => vec![other],
                })))
            }
            (BinaryOperator::Custom(name), ast::Expr::Tuple(ends))
                if name == BETWEEN_SYMMETRIC || name == NOT_BETWEEN_SYMMETRIC =>
            {
                Ok(negate_if(name == NOT_BETWEEN_SYMMETRIC, self.between(left, &ends[0], &ends[1], true)?))
            }
            (BinaryOperator::Overlaps, _) => self.overlaps([left, right]),
            (BinaryOperator::PGCustomBinaryOperator(path), _) => match &path[..] {
                [name] => self.comparison(left, name, right),
                [schema, name] if schema == "pg_catalog" => self.comparison(left, name, right),
                _ => fail(SqlState::UNDEFINED_FUNCTION, format!("operator does not exist: {}", path.join("."))),
            },
            _ => self.comparison(left, &op.to_string(), right),
        }
    }

    fn like(
        &mut self,
        operator: &str,
        any: bool,
        value: &ast::Expr,
        pattern: &ast::Expr,
        escape: &Option<ast::ValueWithSpan>,
    ) -> Result<Expr> {
        if any {
            return fail(SqlState::SYNTAX_ERROR, "ANY needs an array or a subquery in parentheses");
        }
        let (value, mut pattern) = (self.expr(value)?, self.expr(pattern)?);
        if let Some(escape) = escape {
            let escape = self.literal(&escape.value)?;
            pattern = self.call("like_escape", vec![pattern, escape])?;
        }
        self.call(operator, vec![value, pattern])
    }

    fn case(
        &mut self,
        operand: Option<&ast::Expr>,
        whens: &[ast::CaseWhen],
        otherwise: Option<&ast::Expr>,
    ) -> Result<Expr> {
        let operand = operand.map(|operand| self.expr(operand).and_then(|operand| self.typed(operand))).transpose()?;
        let operand = operand.map(|operand| self.once(operand));
        let mut branches = Vec::new();
        for ast::CaseWhen { condition, result } in whens {
            let condition = match &operand {
                Some(operand) => self.expr(condition).and_then(|value| self.call("=", vec![operand.clone(), value]))?,
                None => self.condition(condition, "CASE/WHEN")?,
            };
            branches.push((condition, self.expr(result)?));
        }
        let otherwise = otherwise.map(|otherwise| self.expr(otherwise)).transpose()?;
        Ok(self.parameters.learn(expression::case(branches, otherwise, &self.environment)?))
    }
}

/// The parser takes two calls for names.
pub fn is_call(name: &ast::Ident) -> bool {
    name.quote_style.is_none() && matches!(identifier(name).as_str(), "current_schema" | "current_role")
}

/// Whether a cast failed for the types involved, and not for the value.
pub fn is_mismatch(error: &Error) -> bool {
    [SqlState::CANNOT_COERCE, SqlState::DATATYPE_MISMATCH].contains(&error.state)
}

pub fn negate_if(negated: bool, condition: Expr) -> Expr {
    if negated { tree::not(condition) } else { condition }
}

pub fn quoted(text: &str) -> Expr {
    Expr::Literal(Value::Text(text.into()), Type::Unknown)
}

/// A literal such as `1e5000` is too wide for our numerics, but need never be one on its way to a float.
pub fn number_for(digits: &str, ty: Type) -> Result<Expr> {
    let is_float = matches!(ty, Type::Real | Type::Double);
    expression::number_literal(digits).or_else(|error| if is_float { Ok(quoted(digits)) } else { Err(error) })
}

pub fn trim_function(side: &Option<ast::TrimWhereField>) -> &'static str {
    match side {
        Some(ast::TrimWhereField::Leading) => "ltrim",
        Some(ast::TrimWhereField::Trailing) => "rtrim",
        _ => "btrim",
    }
}

pub fn unnested(mut expr: &ast::Expr) -> &ast::Expr {
    while let ast::Expr::Nested(inner) = expr {
        expr = inner;
    }
    expr
}

/// As in PostgreSQL, all minus signs before a number are part of it.
pub fn signed_number(expr: &ast::Expr) -> Option<String> {
    match unnested(expr) {
        ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(digits, false), .. }) => Some(digits.clone()),
        ast::Expr::UnaryOp { op: UnaryOperator::Minus, expr } => {
            signed_number(expr).map(|digits| digits.strip_prefix('-').map_or_else(|| format!("-{digits}"), Into::into))
        }
        _ => None,
    }
}

pub fn string(value: &ast::Value) -> Result<&str> {
    match value {
        ast::Value::SingleQuotedString(text)
        | ast::Value::EscapedStringLiteral(text)
        | ast::Value::UnicodeStringLiteral(text)
        | ast::Value::DollarQuotedString(ast::DollarQuotedString { value: text, tag: _ }) => Ok(text),
        ast::Value::HexStringLiteral(_)
        | ast::Value::SingleQuotedByteStringLiteral(_)
        | ast::Value::NationalStringLiteral(_) => Err(Error::unsupported(format!("the literal {value}"))),
        _ => fail(SqlState::SYNTAX_ERROR, format!("syntax error at or near \"{value}\"")),
    }
}
