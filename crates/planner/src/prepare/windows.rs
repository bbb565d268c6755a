//! A window, with what the search needs for its other ways to compute it.

use itertools::Itertools;
use model::{
    Column, Type,
    logical::{Logical, Source, Window},
    plan::TopOfEach,
};

use crate::{
    Technique,
    prepare::{
        late::is_repeatable,
        nearest::Firsts,
        pieces::Pieces,
        tree::{LogicalNode, Lowering, window_reads},
    },
};

pub struct Windowing {
    /// No other window has the same, not even a copy of this one. It is never zero.
    pub id: usize,
    pub window: Window,
    /// The rows of its input that are enough for the filter above it. Their order may be empty.
    pub top: Option<TopOfEach>,
    pub pieces: Option<Pieces>,
    pub keys_first: Option<KeysFirst>,
}

/// Two readings of the window's input, each with the ids of its rows in columns of its own.
pub struct KeysFirst {
    /// Only what the window reads.
    pub narrow: (LogicalNode, [Column; 2]),
    /// Only what is wanted above it.
    pub wide: (LogicalNode, [Column; 2]),
}

impl Lowering<'_> {
    /// `columns` are wanted of the window's result.
    pub fn windowing(
        &mut self,
        input: &Logical,
        window: Window,
        firsts: Option<&Firsts>,
        columns: &[Column],
    ) -> Windowing {
        self.numbered += 1;
        let (id, top, reads) = (self.numbered, firsts.map(Firsts::top_of_each), window_reads(&window));
        let may_cut = top.is_none() && self.settings.is_free() && self.settings.uses(Technique::Ranges);
        let pieces = may_cut.then(|| Pieces::of(&window, self.names)).flatten();
        let is_wide = input.columns().iter().any(|column| columns.contains(column) && !reads.contains(column));
        let may_wait = is_wide && self.settings.uses(Technique::LateColumns);
        let keys_first = may_wait
            .then(|| Some(KeysFirst { narrow: self.with_ids(input, &reads)?, wide: self.with_ids(input, columns)? }));
        Windowing { id, window, top, pieces, keys_first: keys_first.flatten() }
    }

    /// None unless each row of `input` is one row of a table, and the same at each reading.
    fn with_ids(&mut self, input: &Logical, wanted: &[Column]) -> Option<(LogicalNode, [Column; 2])> {
        is_one_table(input).then_some(())?;
        let (mut input, ids) =
            (input.clone(), ["row's write", "row's number"].map(|it| self.names.column(it, Type::BigInt)));
        let mut lowest = &mut input;
        while let Logical::Filter { input, .. } | Logical::Map { input, .. } = lowest {
            lowest = input;
        }
        let Logical::Scan { source: Source::Table(table), columns, .. } = lowest else { return None };
        columns.extend((table.columns.len()..).zip(ids));
        Some((self.lower(input, &wanted.iter().copied().chain(ids).collect_vec()), ids))
    }
}

fn is_one_table(node: &Logical) -> bool {
    match node {
        Logical::Filter { input, .. } | Logical::Map { input, .. } => is_repeatable(node) && is_one_table(input),
        // One that has the ids already would have them twice.
        Logical::Scan { source: Source::Table(table), columns, .. } => {
            columns.iter().all(|it| it.0 < table.columns.len())
        }
        _ => false,
    }
}
