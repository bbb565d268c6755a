use serde::{Deserialize, Serialize};

use crate::{Type, Value};

/// A bound scalar expression. Every cast is explicit, so the arguments of a call have the types that it needs.
#[derive(Debug, Eq, Hash, Serialize, Deserialize)]
#[expect(clippy::derived_hash_with_manual_eq, reason = "what it takes for equal hashes equally")]
pub enum Expr {
    Column(Column),
    Literal(Value, Type),
    Call {
        function: Function,
        #[serde(deserialize_with = "crate::interrupt::decoded")]
        args: Vec<Expr>,
        ty: Type,
    },
}

/// Names one column within a query, whichever operators it passes through.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ColumnId(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Column {
    pub id: ColumnId,
    pub ty: Type,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Function {
    /// Of any number of arguments.
    And,
    /// Of any number of arguments.
    Or,
    Not,
    /// Of two arguments with the same Arrow form.
    Compare(Comparison),
    IsNull,
    /// Whether the first argument equals one of the others, which are all literals.
    In,
    /// Condition, result, condition, result, ..., and last the result if no condition holds.
    Case,
    Coalesce,
    /// To the type of the call.
    Cast,
    Add,
    Subtract,
    Multiply,
    Divide,
    Modulo,
    Negate,
    /// The first argument, or an error if the second, a count of rows, is above one.
    OnlyRow,
    /// Any other function. The `expression` crate has them all.
    Builtin(FunctionId),
    /// True, and its argument is not computed. That is a condition which will be applied later, because it can fail. A
    /// join may search by it, and so leave out pairs that it would drop.
    Later,
    /// Its argument, which can fail, in a plan that tries it before its turn. Since cluster version 6.
    Tried(OnError),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum OnError {
    /// The error becomes `SqlState::FAILED_EARLY`, and says nothing of its row.
    Restart,
    /// The argument is a condition, and counts as true for a row that fails.
    Keep,
    /// The error is raised, since this is where the query has it. A condition with this mark has been tried further down.
    Raise,
}

/// A hash of a function's name and the types of its parameters. So it means the same in every build that has the
/// function, whatever other functions that has, and nothing in one that lacks it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FunctionId([u8; 3]);

impl FunctionId {
    pub fn of(signature: &str) -> Self {
        let [first, second, third, ..] = xxhash_rust::xxh3::xxh3_64(signature.as_bytes()).to_le_bytes();
        Self([first, second, third])
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Comparison {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
    NotDistinct,
}

impl Comparison {
    /// The same comparison with its sides exchanged.
    pub fn mirrored(self) -> Self {
        match self {
            Self::Less => Self::Greater,
            Self::LessOrEqual => Self::GreaterOrEqual,
            Self::Greater => Self::Less,
            Self::GreaterOrEqual => Self::LessOrEqual,
            Self::Equal | Self::NotEqual | Self::NotDistinct => self,
        }
    }
}

/// Looking for each of many expressions among the others makes nothing, and can still take seconds.
impl PartialEq for Expr {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Column(ours), Self::Column(theirs)) => ours == theirs,
            // 0 and -0 are equal values, and yet a cast to text tells them apart.
            (Self::Literal(Value::Float(ours), our_type), Self::Literal(Value::Float(theirs), ty)) => {
                our_type == ty && ours.0.to_bits() == theirs.0.to_bits()
            }
            (Self::Literal(ours, our_type), Self::Literal(theirs, ty)) => our_type == ty && ours == theirs,
            (
                Self::Call { function, args, ty },
                Self::Call { function: their_function, args: theirs, ty: their_type },
            ) => {
                crate::interrupt::poll();
                function == their_function && ty == their_type && args == theirs
            }
            _ => false,
        }
    }
}

impl Expr {
    pub const TRUE: Self = Self::Literal(Value::Boolean(true), Type::Boolean);
    pub const FALSE: Self = Self::Literal(Value::Boolean(false), Type::Boolean);

    /// Executors recurse over an expression, so binding and planning fail rather than make a deeper one. It is twice
    /// what a query may have, which leaves room for their rewrites.
    pub const MAX_DEPTH: usize = 600;

    pub fn call(function: Function, args: impl Into<Vec<Self>>, ty: Type) -> Self {
        crate::interrupt::poll();
        Self::Call { function, args: args.into(), ty }.within_depth()
    }

    fn within_depth(self) -> Self {
        crate::interrupt::limit_depth(|| self.depth() > Self::MAX_DEPTH);
        self
    }

    pub fn depth(&self) -> usize {
        match self {
            Self::Call { args, .. } => 1 + args.iter().map(Self::depth).max().unwrap_or(0),
            _ => 1,
        }
    }

    pub fn compare(self, comparison: Comparison, other: Self) -> Self {
        Self::call(Function::Compare(comparison), [self, other], Type::Boolean)
    }

    /// True when all of `conditions` are.
    pub fn all(conditions: impl IntoIterator<Item = Self>) -> Self {
        let mut args: Vec<_> = conditions.into_iter().flat_map(Self::conjuncts).collect();
        match args.len() {
            0 => Self::TRUE,
            1 => args.remove(0),
            _ => Self::call(Function::And, args, Type::Boolean),
        }
    }

    /// The conditions that must all hold for this one to hold.
    pub fn conjuncts(self) -> Vec<Self> {
        match self {
            Self::Call { function: Function::And, args, .. } => args.into_iter().flat_map(Self::conjuncts).collect(),
            Self::Literal(Value::Boolean(true), _) => Vec::new(),
            other => vec![other],
        }
    }

    /// The column whose key hash it has in every row, if there is one.
    pub fn hashes_as(&self) -> Option<Column> {
        match self {
            Self::Column(column) => Some(*column),
            Self::Call { function: Function::Cast, args, ty } if args[0].ty().widens_to(*ty) => args[0].hashes_as(),
            _ => None,
        }
    }

    pub fn ty(&self) -> Type {
        match self {
            Self::Column(Column { ty, .. }) | Self::Literal(_, ty) | Self::Call { ty, .. } => *ty,
        }
    }

    /// Calls `visit` with this expression and every one inside it.
    pub fn walk<'a>(&'a self, visit: &mut impl FnMut(&'a Self)) {
        visit(self);
        if let Self::Call { args, .. } = self {
            crate::interrupt::poll();
            args.iter().for_each(|arg| arg.walk(visit));
        }
    }

    /// The columns that it reads, each once.
    pub fn columns(&self) -> Vec<Column> {
        let mut columns = Vec::new();
        self.walk(&mut |expr| match expr {
            Self::Column(column) if !columns.contains(column) => columns.push(*column),
            _ => {}
        });
        columns
    }

    /// A copy in which each outermost part for which `replacement` has an answer is replaced by it.
    pub fn replace(&self, replacement: &mut impl FnMut(&Self) -> Option<Self>) -> Self {
        self.replace_parts(replacement).within_depth()
    }

    fn replace_parts(&self, replacement: &mut impl FnMut(&Self) -> Option<Self>) -> Self {
        replacement(self).unwrap_or_else(|| match self {
            Self::Call { function, args, ty } => Self::Call {
                function: *function,
                args: args.iter().map(|arg| arg.replace_parts(replacement)).collect(),
                ty: *ty,
            },
            leaf => leaf.clone(),
        })
    }
}

impl Clone for Expr {
    fn clone(&self) -> Self {
        crate::interrupt::poll();
        match self {
            Self::Column(column) => Self::Column(*column),
            Self::Literal(value, ty) => Self::Literal(value.clone(), *ty),
            Self::Call { function, args, ty } => Self::Call { function: *function, args: args.clone(), ty: *ty },
        }
    }
}

impl From<Column> for Expr {
    fn from(column: Column) -> Self {
        Self::Column(column)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SortKey {
    pub column: Column,
    pub descending: bool,
    pub nulls_first: bool,
}

/// An aggregate, and the column that receives its result. NULL arguments are passed over.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AggregateCall {
    pub function: Aggregate,
    pub args: Vec<Column>,
    /// Only for `StringAgg`.
    pub order: Vec<SortKey>,
    pub output: Column,
}

/// The few aggregates that all of SQL's are made from: `avg` is a sum over a count, and `bool_and` is a minimum.
///
/// A partial result is an ordinary value, which `merge` combines. So splitting an aggregation around an
/// exchange, a join or a spill needs nothing but two aggregations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Aggregate {
    /// With no argument, it counts rows.
    Count,
    /// Adds up counts: unlike `Sum`, it gives 0 for no rows.
    SumCounts,
    /// In the type of the output. Overflow is an error.
    Sum,
    Min,
    Max,
    /// Of doubles: their count, mean and sum of squared deviations, in a bytea.
    Moments,
    MergeMoments,
    /// Of integers or numerics: their count, sum and sum of squares, in a bytea. Given those, it adds them up.
    PowerSums,
    /// Of a text and the separator that goes before it.
    StringAgg,
    /// As `PowerSums`, of numerics that each have their own scale.
    LongPowerSums,
    /// Of pairs of doubles, each in a bytea: their count, sums and joint spread, in a bytea. Given those, it merges them.
    CoMoments,
    /// Of integers. These three came with `ClusterVersion::V7`, and only windows use them.
    BitAnd,
    BitOr,
    BitXor,
    /// Of hashes, or given its own results: an `expression::DistinctSketch` in a bytea. These two came with
    /// `ClusterVersion::V9`, and no window uses them.
    DistinctSketch,
    /// Of doubles, or given its own results: an `expression::QuantileSketch` in a bytea.
    QuantileSketch,
}

impl Aggregate {
    /// The aggregate that turns this one's results for parts of a group into its result for the whole.
    pub fn merge(self) -> Option<Self> {
        match self {
            Self::Count | Self::SumCounts => Some(Self::SumCounts),
            Self::Moments | Self::MergeMoments => Some(Self::MergeMoments),
            Self::Sum | Self::PowerSums | Self::LongPowerSums | Self::CoMoments | Self::Min | Self::Max => Some(self),
            Self::BitAnd | Self::BitOr | Self::BitXor | Self::DistinctSketch | Self::QuantileSketch => Some(self),
            Self::StringAgg => None,
        }
    }
}
