//! TABLESAMPLE. Both methods choose each row by itself, which is what SYSTEM does where a block has one row.

use expression::Coercion;
use model::{
    Comparison, Error, Expr, Float, Result, SqlState, Type, Value,
    logical::{Logical, Source},
};
use sqlparser::ast::{self, TableSampleMethod};

use super::{
    QueryBinder, fail,
    from::Relation,
    scope::{Clause, Scope},
};
use crate::lower::{bigint, tree};

/// With a seed, a row's id is hashed into so many buckets, and the first ones are kept.
const BUCKETS: i64 = 1 << 40;

impl QueryBinder<'_> {
    pub fn sampled(&mut self, mut relation: Relation, sample: &Option<ast::TableSampleKind>) -> Result<Relation> {
        let Some(ast::TableSampleKind::AfterTableAlias(sample) | ast::TableSampleKind::BeforeTableAlias(sample)) =
            sample
        else {
            return Ok(relation);
        };
        let ast::TableSample {
            modifier: ast::TableSampleModifier::TableSample,
            name: Some(TableSampleMethod::Bernoulli | TableSampleMethod::System),
            quantity: Some(ast::TableSampleQuantity { parenthesized: true, value, unit: None }),
            seed: seed @ (None | Some(ast::TableSampleSeed { modifier: ast::TableSampleSeedModifier::Repeatable, .. })),
            bucket: None,
            offset: None,
        } = &**sample
        else {
            return Err(Error::unsupported(sample));
        };
        let Logical::Scan { source: Source::Table(table), columns, .. } = &mut relation.plan else {
            return fail(SqlState::FEATURE_NOT_SUPPORTED, "TABLESAMPLE clause can only be applied to tables");
        };
        let percent = self.within(Scope::default(), Clause::Plain("TABLESAMPLE"), |binder| binder.expr(value))?;
        let percent = self.require_type(percent, Type::Real, "TABLESAMPLE")?;
        let share = match self.constant(percent, "the size of a TABLESAMPLE")? {
            Value::Float(Float(percent @ 0.0..=100.0)) => percent / 100.0,
            Value::Null if self.parameters.describing() || self.is_outlining => 1.0,
            _ => return fail(SqlState::INVALID_SAMPLE_SIZE, "sample percentage must be between 0 and 100"),
        };
        let (drawn, limit) = match seed {
            None => (self.call("random", Vec::new())?, Expr::Literal(Value::Float(Float(share)), Type::Double)),
            Some(seed) => {
                let id = ["row_write", "row_number"].map(|name| self.builder.names.column(name, Type::BigInt));
                columns.extend((table.columns.len()..).zip(id));
                let seed = self.expr_for(&ast::Expr::Value(seed.value.clone()), Type::Double)?;
                let seed = self.cast(seed, Type::Double, Coercion::Explicit)?;
                let key = [seed].into_iter().chain(id.map(Expr::from));
                (expression::key_bucket(key, BUCKETS), bigint((share * BUCKETS as f64) as u64))
            }
        };
        let mut plan = tree::filter(relation.plan, [drawn.compare(Comparison::Less, limit)]);
        self.builder.draw_once(&mut plan);
        Ok(Relation { plan, ..relation })
    }
}
