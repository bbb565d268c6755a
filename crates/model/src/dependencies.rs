//! What one definition needs of another. Statements consult it when they are bound, and the catalog again when they commit.

use std::{collections::BTreeSet, sync::Arc};

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{Formula, FullName, KeyKind, Properties, SequenceId, Table, TableId, UniqueKey, View, ViewSource};

/// Tables and types go by their origins. The relations that a view reads are in `View::sources`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Needed {
    Type(TableId),
    Sequence(SequenceId),
    Columns(TableId, Vec<usize>),
    /// The key that makes these columns unique.
    Key(TableId, Vec<usize>),
    /// A view needs it if it groups by it, and shows other columns of the table.
    PrimaryKey(TableId, Vec<usize>),
}

/// The part of a table's definition that needs something, and that a CASCADE removes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Dependent {
    Column(usize),
    Default(usize),
    Check(String),
    Policy(String),
    ForeignKey(String),
}

/// False if the SQL surely has no constant of type `regclass`. One takes a cast, or a function whose name begins with `pg_`.
pub fn may_name_relations(sql: &str) -> bool {
    let has = |word: &&str| sql.as_bytes().windows(word.len()).any(|it| it.eq_ignore_ascii_case(word.as_bytes()));
    sql.contains(['\'', '$']) && ["regclass", "pg_"].iter().any(has)
}

impl Properties {
    /// Its defaults, and the conditions of its checks and policies.
    pub fn formulas(&self) -> impl Iterator<Item = (Dependent, &Formula)> {
        let defaults = self.defaults.iter().map(|(&at, formula)| (Dependent::Default(at), formula));
        let checks = self.checks.iter().map(|(name, it)| (Dependent::Check(name.clone()), &it.condition));
        let policies = self.row_security.iter().flat_map(|security| &security.policies);
        let conditions = policies
            .flat_map(|(name, policy)| policy.conditions().map(|it| (Dependent::Policy(name.clone()), &it.condition)));
        defaults.chain(checks).chain(conditions)
    }

    pub fn formulas_mut(&mut self) -> impl Iterator<Item = &mut Formula> {
        let policies = self.row_security.iter_mut().flat_map(|it| Arc::make_mut(it).policies.values_mut());
        let conditions = policies.flat_map(|policy| policy.using.iter_mut().chain(&mut policy.with_check));
        self.defaults.values_mut().chain(self.checks.values_mut().chain(conditions).map(|it| &mut it.condition))
    }

    /// See `may_name_relations`. A default's sequence goes by its id, so the constant with its name does not count.
    pub fn may_name_relations(&self) -> bool {
        self.formulas().any(|(part, Formula { sql, .. })| {
            let only_draws = matches!(part, Dependent::Default(at) if self.drawn_from.contains_key(&at))
                && sql.matches(['\'', '$']).count() == 2;
            !only_draws && may_name_relations(sql)
        })
    }
}

/// What the catalog can find a table by, besides its own name and ids.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Mention {
    /// The name of one of its keys, index hints or columns' sequences.
    Part(FullName),
    /// The origin of a table or a type that it needs, or of a sequence that it needs or owns.
    Other(TableId),
}

/// What the catalog can find a view by, besides its own name and id.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reference {
    /// It reads the relation with this origin or id. A partition reads its parent.
    Id(TableId),
    /// It reads the view of this name, which has no id.
    Name(FullName),
    /// It may name relations in constants.
    Constant,
}

impl View {
    pub fn references(&self) -> BTreeSet<Reference> {
        let has_constant = match self.properties.partition_bound {
            Some(_) => self.properties.may_name_relations(),
            None => may_name_relations(&self.sql),
        };
        let read = self.sources.iter().filter(|it| it.table.is_some() || !it.name.is_system());
        read.map(ViewSource::reference).chain(has_constant.then_some(Reference::Constant)).collect()
    }

    /// That of the views that read it.
    pub fn reference(&self) -> Reference {
        self.id.map_or_else(|| Reference::Name(self.name.clone()), Reference::Id)
    }
}

impl ViewSource {
    pub fn reference(&self) -> Reference {
        self.table.map_or_else(|| Reference::Name(self.name.clone()), Reference::Id)
    }
}

impl Needed {
    pub fn origin(&self) -> TableId {
        match self {
            Self::Type(origin) | Self::Columns(origin, _) | Self::Key(origin, _) | Self::PrimaryKey(origin, _) => {
                *origin
            }
            Self::Sequence(id) => id.origin,
        }
    }

    /// `table` is the one with its origin.
    pub fn is_in(&self, table: &Table) -> bool {
        match self {
            Self::Type(_) => true,
            Self::Sequence(id) => table.properties.sequences.contains_key(&id.position),
            Self::Columns(_, columns) => columns.iter().all(|at| !table.properties.hidden.contains(at)),
            Self::Key(..) | Self::PrimaryKey(..) => self.key_in(table).is_some(),
        }
    }

    /// Whether it goes when `old` becomes `new`, or is dropped. What is missing already holds nothing up.
    pub fn is_lost(&self, old: &Table, new: Option<&Table>) -> bool {
        let stays = |new: &Table| match self.key_in(old) {
            Some((_, key)) => new.properties.keys.values().contains(key),
            None => self.is_in(new),
        };
        self.origin() == old.origin && self.is_in(old) && !new.is_some_and(stays)
    }

    /// Of several that would serve, the oldest, as in PostgreSQL.
    pub fn key_in<'a>(&self, table: &'a Table) -> Option<(&'a String, &'a UniqueKey)> {
        let serves = |(_, key): &(_, &UniqueKey)| match self {
            Self::Key(_, columns) => key.has_columns(columns),
            Self::PrimaryKey(_, columns) => key.kind == KeyKind::Primary && key.columns == *columns,
            Self::Type(_) | Self::Sequence(_) | Self::Columns(..) => false,
        };
        table.properties.keys.iter().filter(serves).min_by_key(|(_, key)| key.seniority())
    }

    /// All that a view can need of the table without reading it by name.
    pub fn by_views(table: &Table) -> Self {
        let primary = table.properties.keys.values().find(|key| key.kind == KeyKind::Primary);
        let columns = primary.map(|key| key.columns.clone()).unwrap_or_default();
        if table.properties.labels.is_some() {
            Self::Type(table.origin)
        } else {
            Self::PrimaryKey(table.origin, columns)
        }
    }
}

impl UniqueKey {
    /// In any order.
    pub fn has_columns(&self, columns: &[usize]) -> bool {
        self.columns.iter().sorted().eq(columns.iter().sorted())
    }

    /// The least is that of the oldest key.
    pub fn seniority(&self) -> impl Ord + use<> {
        (self.made_at, self.kind)
    }
}

impl Table {
    /// Without the types that its texts name, which takes a parser to find. Those are in `Properties::needs`.
    pub fn dependencies(&self) -> impl Iterator<Item = (Dependent, Needed)> {
        let types =
            self.visible().filter_map(|(at, it)| Some((Dependent::Column(at), Needed::Type(it.enum_origin()?))));
        let sequences =
            self.properties.drawn_from.iter().map(|(&at, &id)| (Dependent::Default(at), Needed::Sequence(id)));
        let keys = self.properties.foreign_keys.iter().flat_map(|(name, key)| {
            let (origin, columns) = (key.table.unwrap_or(self.origin), &key.referenced);
            let unique = match self.properties.to_primary_key.contains(name) {
                true => Needed::PrimaryKey(origin, columns.clone()),
                false => Needed::Key(origin, columns.clone()),
            };
            [Needed::Columns(origin, columns.clone()), unique]
                .map(|needed| (Dependent::ForeignKey(name.clone()), needed))
        });
        types.chain(sequences).chain(keys)
    }

    pub fn needs(&self) -> impl Iterator<Item = Needed> {
        self.dependencies().map(|(_, needed)| needed).chain(self.properties.needs.iter().cloned())
    }

    /// A derived table has none, since it must never hold up a user's statement.
    pub fn mentions(&self) -> BTreeSet<Mention> {
        if self.full_name().is_system() {
            return BTreeSet::new();
        }
        let parts = self.relation_parts().chain(self.properties.indexes.keys().cloned());
        let others = self.needs().map(|needed| needed.origin()).chain(self.properties.owned_sequences.keys().copied());
        let others = others.filter(|origin| *origin != self.origin).map(Mention::Other);
        parts.map(|name| Mention::Part(FullName::new(&self.schema, &name))).chain(others).collect()
    }

    /// All that a `regclass` constant can mean of it: itself, its keys, its index hints and its columns' sequences.
    pub fn relation_names(&self) -> BTreeSet<FullName> {
        let own = self.properties.labels.is_none().then(|| self.name.clone());
        let all = own.into_iter().chain(self.relation_parts()).chain(self.properties.indexes.keys().cloned());
        all.map(|name| FullName::new(&self.schema, &name)).collect()
    }

    /// The names of its keys and of its columns' sequences, which no table or view of its schema may have.
    pub fn relation_parts(&self) -> impl Iterator<Item = String> {
        let sequences = self.properties.sequences.keys().filter(|_| !self.properties.is_sequence);
        self.properties.keys.keys().cloned().chain(sequences.map(|&at| self.sequence_name(at)))
    }
}
