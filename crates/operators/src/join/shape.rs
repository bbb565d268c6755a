//! A join in terms of its build and probe sides, with nothing left of left and right.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use expression::Compiled;
use model::{
    Column, Comparison, Expr, Result,
    logical::JoinKind,
    plan::{Join, Plan, Side},
};

use super::search::Paths;
use crate::batch::{position, positions, schema_for};

#[derive(Clone)]
pub struct Shape {
    pub build: Input,
    pub probe: Input,
    /// For each key.
    pub nulls_match: Vec<bool>,
    /// Any two values of a key differ by a multiple of this, which is odd.
    pub key_step: u64,
    pub residual: Option<(Arc<Compiled>, Layout)>,
    pub output: Layout,
    /// The ways to search the table, and those that there would be with the other side in it.
    paths: [Option<Arc<Paths>>; 2],
}

#[derive(Clone)]
pub struct Input {
    pub columns: Vec<Column>,
    pub schema: SchemaRef,
    pub keys: Vec<usize>,
    pub role: Role,
}

/// What becomes of one side's rows.
#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    /// Delivered once with each match.
    Paired,
    /// The same, and once beside NULLs if it has none.
    Padded,
    /// Delivered once if it has a match.
    Matched,
    /// Delivered once if it has none.
    Unmatched,
    /// Delivered once, with a mark that says which.
    Marked,
    /// Never delivered.
    Silent,
}

/// A batch that is gathered from both sides.
#[derive(Clone)]
pub struct Layout {
    pub sources: Vec<Source>,
    pub schema: SchemaRef,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Source {
    Build(usize),
    Probe(usize),
    Mark,
}

impl Shape {
    pub fn new(plan: &Plan, join: &Join) -> Result<Self> {
        let (left, right) = (&plan.inputs[0].columns, &plan.inputs[1].columns);
        let (left_role, right_role) = match join.kind {
            JoinKind::Inner => (Role::Paired, Role::Paired),
            JoinKind::Left => (Role::Padded, Role::Paired),
            JoinKind::Full => (Role::Padded, Role::Padded),
            JoinKind::Semi => (Role::Matched, Role::Silent),
            JoinKind::Anti => (Role::Unmatched, Role::Silent),
            JoinKind::Mark(_) => (Role::Marked, Role::Silent),
        };
        let input = |columns: &[Column], keys: Vec<Column>, role| -> Result<_> {
            Ok(Input { columns: columns.to_vec(), schema: schema_for(columns), keys: positions(columns, &keys)?, role })
        };
        let source = |&column: &Column| match join.kind {
            JoinKind::Mark(mark) if mark.id == column.id => Ok(Source::Mark),
            _ => position(left, column).map(Source::Probe).or_else(|_| position(right, column).map(Source::Build)),
        };
        let layout = |columns: &[Column]| -> Result<_> {
            Ok(Layout { sources: columns.iter().map(source).collect::<Result<_>>()?, schema: schema_for(columns) })
        };
        let mut shape = Self {
            probe: input(left, join.keys.iter().map(|key| key.left).collect(), left_role)?,
            build: input(right, join.keys.iter().map(|key| key.right).collect(), right_role)?,
            nulls_match: join.keys.iter().map(|key| key.nulls_match).collect(),
            key_step: 1,
            residual: None,
            output: layout(&plan.columns)?,
            paths: [None, None],
        };
        if join.residual != Expr::TRUE {
            let read = join.residual.columns();
            shape.residual = Some((Arc::new(Compiled::new(&join.residual, &read)?), layout(&read)?));
            let equal_keys = Expr::all(join.keys.iter().map(|key| {
                let comparison = if key.nulls_match { Comparison::NotDistinct } else { Comparison::Equal };
                Expr::from(key.left).compare(comparison, key.right.into())
            }));
            let paths = |sides| Paths::new(sides, &equal_keys, &join.residual, join.nearest);
            shape.paths = [paths([&shape.build, &shape.probe])?, paths([&shape.probe, &shape.build])?];
        }
        Ok(if join.build == Side::Right { shape } else { shape.flipped() })
    }

    /// The same join with the other side in the table.
    pub fn flipped(mut self) -> Self {
        std::mem::swap(&mut self.build, &mut self.probe);
        self.paths.reverse();
        let residual = self.residual.iter_mut().flat_map(|(_, layout)| &mut layout.sources);
        for source in self.output.sources.iter_mut().chain(residual) {
            *source = match *source {
                Source::Build(at) => Source::Probe(at),
                Source::Probe(at) => Source::Build(at),
                Source::Mark => Source::Mark,
            };
        }
        self
    }

    /// The key columns of `side` in which a NULL matches nothing.
    pub fn strict_keys<'a>(&'a self, side: &'a Input) -> impl Iterator<Item = usize> + 'a {
        side.keys.iter().zip(&self.nulls_match).filter(|(_, nulls_match)| !**nulls_match).map(|(&at, _)| at)
    }

    pub fn paths(&self) -> Option<&Arc<Paths>> {
        self.paths[0].as_ref()
    }

    /// Whether it can leave out all but each probe row's nearest matches. With its sides exchanged it could not.
    pub fn wants_nearest(&self) -> bool {
        self.paths().is_some_and(|paths| paths.nearest.is_some())
    }

    pub fn delivers_pairs(&self) -> bool {
        matches!(self.probe.role, Role::Paired | Role::Padded)
    }

    /// Every column that the output or the residual condition reads, as often as it is read.
    pub fn gathered(&self) -> impl Iterator<Item = Source> {
        self.output.sources.iter().chain(self.residual.iter().flat_map(|(_, layout)| &layout.sources)).copied()
    }
}

impl Role {
    /// Whether a row is delivered by itself, once it is known whether it has a match.
    pub fn delivers_alone(self, matched: bool) -> bool {
        match self {
            Self::Paired | Self::Silent => false,
            Self::Padded | Self::Unmatched => !matched,
            Self::Matched => matched,
            Self::Marked => true,
        }
    }

    pub fn delivers_unmatched(self) -> bool {
        self.delivers_alone(false)
    }

    pub fn tracks_matches(self) -> bool {
        !matches!(self, Self::Paired | Self::Silent)
    }
}
