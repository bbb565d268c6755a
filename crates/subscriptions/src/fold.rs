//! Many changes of a table, folded into one for each row: what it was called before the first, and what it is after the last.
//!
//! The folded changes do not depend on each other, so one statement can apply them all, even where rows swap their keys.

use std::{collections::HashMap, sync::Arc};

use model::{Error, Result, SqlState};

use crate::{
    identity::{Identity, Kind},
    source::pgoutput::{Field, Relation, RowChange, Tuple},
};

pub struct Fold {
    pub relation: Arc<Relation>,
    /// That of all its changes.
    pub identity: Arc<Identity>,
    rows: Vec<Row>,
    /// For each identity, the last of the rows that have it now.
    latest: HashMap<Tuple, usize>,
}

pub struct Row {
    /// The identity of the table's row that it stems from, unless it is new.
    pub old: Option<Tuple>,
    /// None once it is deleted. A field that is still `Kept` is that of the table's row.
    pub new: Option<Tuple>,
    /// The row before it that has the same identity now.
    twin: Option<usize>,
}

impl Fold {
    pub fn new(relation: Arc<Relation>, identity: Arc<Identity>) -> Self {
        Self { relation, identity, rows: Vec::new(), latest: HashMap::new() }
    }

    /// If not, it must be written first. A partial identity that one of its own rows has got may also be that of a row of the
    /// table, which only a write can count.
    pub fn can_take(&self, change: &RowChange, identity: &Identity) -> bool {
        let named = match change {
            RowChange::Insert(_) => return true,
            RowChange::Update { old, new } => old.as_ref().unwrap_or(new),
            RowChange::Delete(old) => old,
        };
        let is_doubtful = || {
            let named = self.identity_of(named);
            self.latest
                .get(&named)
                .map(|&at| &self.rows[at])
                .is_some_and(|row| row.twin.is_some() || row.old != Some(named))
        };
        *identity == *self.identity && !(identity.kind == Kind::Partial && is_doubtful())
    }

    /// Gives the bytes of the values that it has copied.
    pub fn add(&mut self, change: RowChange) -> Result<usize> {
        let (at, new, old_bytes) = match change {
            RowChange::Insert(new) => (self.push(None), self.checked(new)?, 0),
            RowChange::Delete(old) => {
                let identity = self.identity_of(&self.checked(old)?);
                let (bytes, at) = (identity.bytes(), self.take(identity));
                self.rows[at].new = None;
                return Ok(bytes);
            }
            RowChange::Update { old, new } => {
                let (old, mut new) = (old.map(|old| self.checked(old)).transpose()?, self.checked(new)?);
                let identity = self.identity_of(old.as_ref().unwrap_or(&new));
                let (bytes, at) = (identity.bytes(), self.take(identity));
                if has_kept(&new) {
                    // Of an old tuple, only the identity has values.
                    let is_sent = |place| self.identity.places.contains(&place);
                    new = old.iter().fold(new, |new, old| filled(&new, old, is_sent));
                    new = self.rows[at].new.iter().fold(new, |new, earlier| filled(&new, earlier, |_| true));
                }
                (at, new, bytes + self.rows[at].new.as_ref().map_or(0, Tuple::bytes))
            }
        };
        if self.rows[at].old.is_none() && has_kept(&new) {
            let message =
                format!("the source has sent a new row of table \"{}\" without its large values", self.relation.name);
            return Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
                .with_detail("An update has brought the row within the publication's row filter.")
                .with_hint("Give the source's table REPLICA IDENTITY FULL, and subscribe anew."));
        }
        let identity = self.identity_of(&new);
        let bytes = old_bytes + identity.bytes();
        if !self.identity.places.is_empty() {
            self.rows[at].twin = self.latest.insert(identity, at);
        }
        self.rows[at].new = Some(new);
        Ok(bytes)
    }

    /// Without those that have come and gone.
    pub fn into_rows(self) -> Vec<Row> {
        self.rows.into_iter().filter(|row| row.old.is_some() || row.new.is_some()).collect()
    }

    fn checked(&self, tuple: Tuple) -> Result<Tuple> {
        match tuple.fields().count() == self.relation.columns.len() {
            true => Ok(tuple),
            false => Err(Error::new(
                SqlState::PROTOCOL_VIOLATION,
                "the source has sent a row of another width than its table",
            )),
        }
    }

    fn identity_of(&self, tuple: &Tuple) -> Tuple {
        if self.identity.kind == Kind::Whole {
            tuple.clone()
        } else {
            Tuple::of(tuple.fields_at(&self.identity.places))
        }
    }

    fn push(&mut self, old: Option<Tuple>) -> usize {
        self.rows.push(Row { old, new: None, twin: None });
        self.rows.len() - 1
    }

    /// A row that has this identity, and from now on no longer has it. If no change has left one, it is the table's.
    fn take(&mut self, identity: Tuple) -> usize {
        let Some(at) = self.latest.remove(&identity) else { return self.push(Some(identity)) };
        self.latest.extend(self.rows[at].twin.take().map(|twin| (identity, twin)));
        at
    }
}

fn has_kept(tuple: &Tuple) -> bool {
    tuple.fields().any(|field| field == Field::Kept)
}

fn filled(new: &Tuple, earlier: &Tuple, has_value: impl Fn(usize) -> bool) -> Tuple {
    let fields = new.fields().zip(earlier.fields()).enumerate();
    Tuple::of(fields.map(|(place, (new, earlier))| if new == Field::Kept && has_value(place) { earlier } else { new }))
}

#[cfg(test)]
mod tests {
    use catalog::subscription::SourceColumn;
    use model::FullName;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    /// A key and a large value.
    type Values = [u8; 2];

    fn tuple(row: &Values, keeps_value: bool) -> Tuple {
        Tuple::of([Field::Text(&row[..1]), if keeps_value { Field::Kept } else { Field::Text(&row[1..]) }])
    }

    /// Changes the table, and says so as the source would.
    fn random_change(dice: &mut StdRng, table: &mut Vec<Values>, is_full: bool) -> Option<RowChange> {
        let (mut new, at) = ([dice.random_range(0..6), dice.random_range(0..2)], dice.random_range(0..=table.len()));
        if !is_full && table.iter().enumerate().any(|(other, row)| other != at && row[0] == new[0]) {
            return None;
        }
        let Some(&old) = table.get(at) else {
            table.push(new);
            return Some(RowChange::Insert(tuple(&new, false)));
        };
        let identity = if is_full { tuple(&old, false) } else { Tuple::of([Field::Text(&old[..1]), Field::Null]) };
        if dice.random_bool(0.2) {
            table.remove(at);
            return Some(RowChange::Delete(identity));
        }
        let keeps_value = dice.random();
        new[1] = if keeps_value { old[1] } else { new[1] };
        table[at] = new;
        Some(RowChange::Update {
            old: (is_full || old[0] != new[0]).then_some(identity),
            new: tuple(&new, keeps_value),
        })
    }

    #[test]
    fn folded_changes_applied_at_once_give_what_the_changes_give_in_turn() {
        for seed in 0..2000 {
            let (dice, is_full, mut table) = (&mut StdRng::seed_from_u64(seed), seed % 2 == 0, Vec::new());
            (0..20).for_each(|_| drop(random_change(dice, &mut table, is_full)));
            let columns = vec![SourceColumn { name: String::new(), type_oid: 25, type_modifier: -1 }; 2];
            let (name, identity) = (FullName::public("t"), if is_full { vec![0, 1] } else { vec![0] });
            let key = Identity { places: identity.clone(), kind: if is_full { Kind::Whole } else { Kind::Unique } };
            let mut fold = Fold::new(
                Arc::new(Relation { oid: 1, name, columns, identity, has_full_identity: is_full }),
                Arc::new(key),
            );
            let (mut ours, mut added) = (table.clone(), Vec::new());
            (0..seed % 50)
                .filter_map(|_| random_change(dice, &mut table, is_full))
                .for_each(|it| _ = fold.add(it).unwrap());
            for Row { old, new, .. } in fold.into_rows() {
                let is_it =
                    |row: &Values, old: &Tuple| old.fields().zip(tuple(row, false).fields()).all(|(a, b)| a == b);
                let old = old.map(|old| ours.swap_remove(ours.iter().position(|row| is_it(row, &old)).unwrap()));
                let value = |(at, field): (usize, Field)| {
                    if let Field::Text(text) = field { text[0] } else { old.unwrap()[at] }
                };
                let values = new.map(|new| Vec::from_iter(new.fields().enumerate().map(value)));
                added.extend(values.map(|values| [values[0], values[1]]));
            }
            ours.extend(added);
            ours.sort();
            table.sort();
            assert_eq!(ours, table, "seed {seed}");
        }
    }
}
