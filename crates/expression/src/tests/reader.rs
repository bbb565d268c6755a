//! Just enough of a binder to write test cases in SQL.

use model::{Column, Expr, Result, Type, Value, logical::Names};
use sqlparser::{
    ast::{self, Expr as Sql, FunctionArg, FunctionArgExpr, FunctionArguments},
    dialect::PostgreSqlDialect,
    parser::Parser,
};

use crate::*;

pub struct Reader<'a> {
    environment: &'a Environment,
    as_column: fn(usize) -> bool,
    operands_seen: usize,
    pub names: Names,
    /// The columns that it made, each with its value. One that `declare` made has none.
    pub operands: Vec<(Column, Value)>,
}

impl<'a> Reader<'a> {
    pub fn new(environment: &'a Environment, as_column: fn(usize) -> bool) -> Self {
        Self { environment, as_column, operands_seen: 0, names: Names::default(), operands: Vec::new() }
    }

    pub fn declare(&mut self, name: &str, ty: Type) -> Column {
        let column = self.names.column(name, ty);
        self.operands.push((column, Value::Null));
        column
    }

    pub fn read(&mut self, sql: &str) -> Result<Expr> {
        self.bind(&Parser::new(&PostgreSqlDialect {}).try_with_sql(sql).expect(sql).parse_expr().expect(sql))
    }

    fn all<'s>(&mut self, args: impl IntoIterator<Item = &'s Sql>) -> Result<Vec<Expr>> {
        args.into_iter().map(|arg| self.bind(arg)).collect()
    }

    fn call<'s>(&mut self, name: impl ToString, args: impl IntoIterator<Item = &'s Sql>) -> Result<Expr> {
        call(name.to_string().to_lowercase().trim_matches('"'), self.all(args)?, self.environment)
    }

    fn bind(&mut self, sql: &Sql) -> Result<Expr> {
        match sql {
            Sql::Value(value) => match &value.value {
                ast::Value::Number(number, _) => number_literal(number),
                ast::Value::Boolean(value) => Ok(if *value { Expr::TRUE } else { Expr::FALSE }),
                other => Ok(Expr::Literal(other.clone().into_string().map_or(Value::Null, Value::Text), Type::Unknown)),
            },
            Sql::Identifier(name) => {
                Ok(self.operands.iter().find(|(column, _)| self.names.of(*column) == name.value).unwrap().0.into())
            }
            Sql::Nested(inner) => self.bind(inner),
            Sql::UnaryOp { op, expr } => self.call(op, [&**expr]),
            Sql::BinaryOp { left, op, right } => self.call(op, [&**left, right]),
            Sql::IsNull(expr) => self.call("is null", [&**expr]),
            Sql::IsDistinctFrom(left, right) => self.call("is distinct from", [&**left, right]),
            Sql::InList { expr, list, negated: false } => in_list(self.bind(expr)?, self.all(list)?, self.environment),
            Sql::Case { conditions, else_result, .. } => {
                let whens = self.all(conditions.iter().map(|branch| &branch.condition))?;
                let thens = self.all(conditions.iter().map(|branch| &branch.result))?;
                case(whens.into_iter().zip(thens).collect(), self.all(else_result.as_deref())?.pop(), self.environment)
            }
            Sql::Function(ast::Function { name, args: FunctionArguments::List(list), .. }) => {
                let args = list.args.iter().map(|arg| match arg {
                    FunctionArg::Unnamed(FunctionArgExpr::Expr(arg)) => arg,
                    other => panic!("{other}"),
                });
                self.call(name, args)
            }
            Sql::Cast { expr, data_type, .. } => {
                let ty = type_named(&data_type.to_string().to_lowercase());
                let cast = cast(self.bind(expr)?, ty, Coercion::Explicit, self.environment)?;
                let (Sql::Value(_), Expr::Literal(value, ty)) = (&**expr, &cast) else { return Ok(cast) };
                self.operands_seen += 1;
                if !(self.as_column)(self.operands_seen - 1) {
                    return Ok(cast);
                }
                let column = self.names.column("operand", *ty);
                self.operands.push((column, value.clone()));
                Ok(column.into())
            }
            other => panic!("the tests cannot read {other}"),
        }
    }
}

fn type_named(name: &str) -> Type {
    let mut parts = name.split(['(', ',', ')']);
    match (parts.next().unwrap(), &parts.filter_map(|part| part.parse().ok()).collect::<Vec<u8>>()[..]) {
        ("bool", _) => Type::Boolean,
        ("int2", _) => Type::SmallInt,
        ("int", _) => Type::Integer,
        ("int8", _) => Type::BigInt,
        ("numeric", &[precision, scale]) => Type::numeric(precision, scale),
        ("numeric", _) => Type::LongNumeric,
        ("real", _) => Type::Real,
        ("float8", _) => Type::Double,
        ("text", _) => Type::Text,
        ("varchar", limit) => Type::Varchar(limit.first().map(|&limit| limit.into())),
        ("bytea", _) => Type::Bytea,
        ("time", _) => Type::Time,
        ("date", _) => Type::Date,
        ("timestamp", _) => Type::Timestamp,
        ("timestamptz", _) => Type::TimestampTz,
        ("interval", _) => Type::Interval,
        ("uuid", _) => Type::Uuid,
        _ => panic!("the tests do not know the type {name}"),
    }
}
