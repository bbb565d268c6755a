//! Subscriptions to PostgreSQL's publications, and how far each has got.

mod table;

use std::{fmt, str::FromStr, sync::Arc};

use model::{ClusterVersion, Error, Result, SqlState};
use serde::{Deserialize, Serialize};
pub use table::{Baseline, SeenColumn, SeenPart, SourceColumn, SubscribedTable, Truncation};

use crate::change::conflict;

/// The catalog's leader keeps a connection and a buffer for each.
const MAX_SUBSCRIPTIONS: usize = 32;

/// A definition is one value in the catalog. This is enough for about 40,000 columns.
const MAX_DEFINITION_BYTES: usize = 1 << 20;

/// The same, if its tables have baselines. Those name each column again, and each partition.
const MAX_BYTES_WITH_BASELINES: usize = 3 << 20;

/// A place in the source's write-ahead log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lsn(pub u64);

/// How far a subscription has got.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Position {
    pub lsn: Lsn,
    /// None if it has not advanced since cluster version 10.
    pub witness: Option<Witness>,
}

/// What the source has sent from `at` up to a position. One that sends anything else there has another history.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Witness {
    pub at: Lsn,
    /// The time of the only transaction, whose commit record begins at `at`. None if there was none.
    pub commit_micros: Option<i64>,
}

/// Its position is kept apart, since that changes with every commit. The tables hold exactly those of the source's
/// transactions whose commit records begin before the position.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Subscription {
    /// Tells it from an earlier one of the same name.
    pub id: u64,
    /// Rises with each `Alter`, which fences whoever applies changes under the old definition.
    pub generation: u64,
    pub source: SourceAddress,
    /// The source's system identifier. A position means nothing in another system's log. None until the first
    /// refresh, if it was made without connecting.
    pub system: Option<u64>,
    pub publications: Vec<String>,
    pub slot: Option<String>,
    pub is_enabled: bool,
    pub tables: Vec<SubscribedTable>,
    /// When an admin last had the tables listed. That accepts every change of their columns before it.
    pub refreshed_at: Lsn,
    /// The commit record of a transaction that is to be left out.
    pub skipped: Option<Lsn>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SourceAddress {
    /// A connection string without its password.
    pub settings: String,
    pub sealed_password: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SubscriptionChange {
    pub name: String,
    /// That of the subscription which is meant.
    pub id: u64,
    pub action: SubscriptionAction,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SubscriptionAction {
    Create(Subscription, Lsn),
    Alter(SubscriptionAlteration),
    Drop,
    /// Belongs in the commit of the rows. It fails with 40001 unless the generation and the position are still these.
    Advance {
        generation: u64,
        from: Lsn,
        to: Lsn,
        tables: Option<Vec<SubscribedTable>>,
    },
    /// As `Advance`, but it may also stay where it is.
    AdvanceWith {
        generation: u64,
        from: Lsn,
        to: Lsn,
        tables: Option<Vec<SubscribedTable>>,
        witness: Witness,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SubscriptionAlteration {
    Enable(bool),
    Source(SourceAddress),
    /// None also disables it.
    Slot(Option<String>),
    Skip(Option<Lsn>),
    /// A table that has been copied already stays so.
    Refresh {
        tables: Vec<SubscribedTable>,
        at: Lsn,
    },
    /// The source's system, and the position of the slot. It is passed over unless this is the first contact.
    Meet(u64, Lsn),
    /// As `Refresh`, but the tables are taken as they are given. Only one that has been copied since the admin saw it among
    /// the `due` ones keeps its entry.
    Relist {
        tables: Vec<SubscribedTable>,
        at: Lsn,
        due: Vec<u32>,
    },
}

impl SubscriptionChange {
    /// What becomes of the subscription of its name, and of that one's position. `count` is the number of all.
    pub fn outcome(
        &self,
        old: Option<(Arc<Subscription>, Position)>,
        count: usize,
    ) -> Result<Option<(Arc<Subscription>, Position)>> {
        let name = &self.name;
        let (mut subscription, mut position) = match (&self.action, old) {
            (SubscriptionAction::Create(..), Some(_)) => return Err(subscription_taken(name)),
            (SubscriptionAction::Create(..), None) if count >= MAX_SUBSCRIPTIONS => {
                return Err(too_much(format!("a cluster can have at most {MAX_SUBSCRIPTIONS} subscriptions")));
            }
            (SubscriptionAction::Create(new, position), None) => (Arc::new(new.clone()), Position::from(*position)),
            (_, Some(old)) if old.0.id == self.id => old,
            _ => return Err(conflict(&format!("subscription \"{name}\" was dropped by another statement"))),
        };
        match &self.action {
            SubscriptionAction::Create(..) => {}
            SubscriptionAction::Drop => return Ok(None),
            SubscriptionAction::Alter(SubscriptionAlteration::Meet(system, at)) if subscription.system.is_none() => {
                (Arc::make_mut(&mut subscription).system, position) = (Some(*system), Position::from(*at))
            }
            SubscriptionAction::Alter(alteration) => Arc::make_mut(&mut subscription).alter(alteration)?,
            SubscriptionAction::Advance { generation, from, to, tables }
            | SubscriptionAction::AdvanceWith { generation, from, to, tables, .. } => {
                let witness = match self.action {
                    SubscriptionAction::AdvanceWith { witness, .. } => Some(witness),
                    _ => None,
                };
                let is_forward = to > from || to == from && witness.is_some();
                if (*generation, *from) != (subscription.generation, position.lsn) || !is_forward {
                    return Err(conflict(&format!("subscription \"{name}\" was altered or advanced meanwhile")));
                }
                position = Position { lsn: *to, witness };
                let Some(tables) = tables else { return Ok(Some((subscription, position))) };
                Arc::make_mut(&mut subscription).tables = tables.clone();
            }
        }
        let most_bytes =
            if has_baselines(&subscription.tables) { MAX_BYTES_WITH_BASELINES } else { MAX_DEFINITION_BYTES };
        if model::encoded_len(&subscription) > most_bytes {
            return Err(too_much(format!("the tables of subscription \"{name}\" have too many columns")));
        }
        Ok(Some((subscription, position)))
    }

    pub(crate) fn since(&self) -> ClusterVersion {
        use {SubscriptionAction as Action, SubscriptionAlteration as Alteration};
        let is_new = match &self.action {
            Action::Create(Subscription { tables, .. }, _) | Action::Alter(Alteration::Refresh { tables, .. }) => {
                has_baselines(tables)
            }
            Action::Advance { tables, .. } => tables.as_deref().is_some_and(has_baselines),
            Action::AdvanceWith { .. } | Action::Alter(Alteration::Relist { .. }) => true,
            Action::Drop
            | Action::Alter(
                Alteration::Enable(_)
                | Alteration::Source(_)
                | Alteration::Slot(_)
                | Alteration::Skip(_)
                | Alteration::Meet(..),
            ) => false,
        };
        if is_new { ClusterVersion::V10 } else { ClusterVersion::V8 }
    }
}

fn has_baselines(tables: &[SubscribedTable]) -> bool {
    tables.iter().any(|table| table.baseline.is_some())
}

impl From<Lsn> for Position {
    fn from(lsn: Lsn) -> Self {
        Self { lsn, witness: None }
    }
}

impl Subscription {
    fn alter(&mut self, alteration: &SubscriptionAlteration) -> Result<()> {
        self.generation += 1;
        match alteration {
            SubscriptionAlteration::Enable(true) if self.slot.is_none() => {
                let message = "cannot enable subscription that does not have a slot name";
                return Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message));
            }
            SubscriptionAlteration::Enable(is_enabled) => self.is_enabled = *is_enabled,
            SubscriptionAlteration::Source(source) => self.source = source.clone(),
            SubscriptionAlteration::Slot(slot) => {
                (self.slot, self.is_enabled) = (slot.clone(), self.is_enabled && slot.is_some())
            }
            SubscriptionAlteration::Meet(..) => {}
            SubscriptionAlteration::Skip(skipped) => self.skipped = *skipped,
            SubscriptionAlteration::Refresh { tables, at } => {
                let old = std::mem::replace(&mut self.tables, tables.clone());
                let copied =
                    std::collections::BTreeSet::from_iter(old.iter().filter(|it| it.is_copied).map(|it| it.oid));
                self.tables.iter_mut().for_each(|table| table.is_copied |= copied.contains(&table.oid));
                self.refreshed_at = *at;
            }
            SubscriptionAlteration::Relist { tables, at, due } => {
                let old = std::mem::replace(&mut self.tables, tables.clone());
                for copied in old.into_iter().filter(|it| it.is_copied && due.contains(&it.oid)) {
                    self.tables.iter_mut().filter(|it| it.oid == copied.oid).for_each(|it| *it = copied.clone());
                }
                self.refreshed_at = *at;
            }
        }
        Ok(())
    }
}

impl fmt::Display for Lsn {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}

impl FromStr for Lsn {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let half = |digits| u32::from_str_radix(digits, 16).ok().map(u64::from);
        let read = text.split_once('/').and_then(|(high, low)| Some(Self(half(high)? << 32 | half(low)?)));
        read.ok_or_else(|| {
            Error::new(SqlState::INVALID_TEXT, format!("invalid input syntax for type pg_lsn: \"{text}\""))
        })
    }
}

pub fn subscription_taken(name: &str) -> Error {
    Error::new(SqlState::DUPLICATE_OBJECT, format!("subscription \"{name}\" already exists"))
}

fn too_much(message: String) -> Error {
    Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
}

#[cfg(test)]
mod tests {
    use model::FullName;

    use super::*;

    fn apply(old: &(Arc<Subscription>, Position), action: SubscriptionAction) -> Result<(Arc<Subscription>, Position)> {
        let change = SubscriptionChange { name: "s".into(), id: 7, action };
        change.outcome(Some(old.clone()), 1).map(Option::unwrap)
    }

    #[test]
    fn only_one_of_two_appliers_advances_and_none_after_an_alter() {
        let table = |oid, is_copied| SubscribedTable {
            oid,
            name: FullName::public("t"),
            columns: vec![],
            is_copied,
            baseline: None,
        };
        let subscription = Subscription {
            id: 7,
            generation: 0,
            source: SourceAddress { settings: String::new(), sealed_password: None },
            system: Some(1),
            publications: vec![],
            slot: Some("s".into()),
            is_enabled: true,
            tables: vec![table(1, false)],
            refreshed_at: Lsn(0),
            skipped: None,
        };
        let advance = |generation, from, to| {
            let tables = Some(vec![table(1, true)]);
            SubscriptionAction::Advance { generation, from: Lsn(from), to: Lsn(to), tables }
        };
        let first = apply(&(Arc::new(subscription.clone()), Lsn(10).into()), advance(0, 10, 20)).unwrap();
        assert_eq!(apply(&first, advance(0, 10, 30)).unwrap_err().state, SqlState::SERIALIZATION_FAILURE);
        assert!(apply(&first, advance(0, 20, 20)).is_err());
        assert!(
            apply(&(Arc::new(Subscription { id: 8, ..subscription }), Lsn(10).into()), advance(0, 10, 20)).is_err()
        );

        // The admin listed the tables before the copy committed.
        let refresh = SubscriptionAlteration::Refresh { tables: vec![table(1, false), table(2, false)], at: Lsn(25) };
        let refreshed = apply(&first, SubscriptionAction::Alter(refresh)).unwrap();
        assert_eq!(refreshed.0.tables, [table(1, true), table(2, false)]);
        assert!(apply(&refreshed, advance(0, 20, 30)).is_err());
        assert_eq!(apply(&refreshed, advance(1, 20, 30)).unwrap().1.lsn.to_string().parse(), Ok(Lsn(30)));

        for (due, is_copied) in [(vec![1], true), (vec![], false)] {
            let relist = SubscriptionAlteration::Relist { tables: vec![table(1, false)], at: Lsn(25), due };
            assert_eq!(apply(&first, SubscriptionAction::Alter(relist)).unwrap().0.tables, [table(1, is_copied)]);
        }
    }
}
