//! Enum types.
//!
//! A value is held as text: the rank of its label in a fixed number of digits, and then the label. So it sorts, compares and
//! hashes as it should and can be printed without its type's definition. Only making a value needs that.
//!
//! Where no rank is left between two labels, a new one shares that of the first, and has further ranks after it.

use serde::{Deserialize, Serialize};

use crate::{TableId, element::Length};

/// In hexadecimal.
pub const RANK_DIGITS: usize = 8;

/// The ranks of new labels are this far apart, which leaves room for 16 more between two, in the worst order.
const RANK_STEP: u32 = 1 << 16;

/// Stands before each further rank. It sorts after the start of any label.
pub const FURTHER_RANK: char = char::MAX;

/// Names an enum type, by the origin of the definition that has its labels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EnumId(Length);

/// In their order, each after its first rank and with any further ones. Those never change, since rows hold them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Labels(Vec<(u32, String)>);

impl EnumId {
    /// None if the origin does not fit into a `Type`.
    pub fn of(origin: TableId) -> Option<Self> {
        Some(Self(origin.0.into())).filter(|id| id.origin() == origin)
    }

    pub fn origin(self) -> TableId {
        TableId(self.0.into())
    }
}

impl Labels {
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(|(_, label)| split_ranks(label, drop))
    }

    /// As rows hold them.
    pub fn values(&self) -> impl Iterator<Item = String> {
        self.0.iter().map(|(rank, label)| format!("{rank:0RANK_DIGITS$x}{label}"))
    }

    pub fn has_further_ranks(&self) -> bool {
        self.0.iter().zip(self.names()).any(|((_, text), label)| text != label)
    }

    /// Puts a label before the one at this position. None if it would be the last, and no rank is left there.
    pub fn insert(&mut self, at: usize, label: &str) -> Option<()> {
        let before = at.checked_sub(1).map_or(vec![0], |earlier| self.ranks(earlier));
        let ranks = match at < self.0.len() {
            true => ranks_between(&before, &self.ranks(at)),
            false => vec![before[0].checked_add(RANK_STEP)?],
        };
        let further = ranks[1..].iter().map(|rank| format!("{FURTHER_RANK}{rank:0RANK_DIGITS$x}"));
        self.0.insert(at, (ranks[0], further.chain([label.into()]).collect()));
        Some(())
    }

    fn ranks(&self, at: usize) -> Vec<u32> {
        let mut ranks = vec![self.0[at].0];
        split_ranks(&self.0[at].1, |rank| ranks.push(rank));
        ranks
    }
}

/// Ranks compare like the digits of a fraction. The last is never zero, so there is always room.
fn ranks_between(before: &[u32], after: &[u32]) -> Vec<u32> {
    let mut ranks = Vec::new();
    loop {
        let low = before.get(ranks.len()).copied().unwrap_or(0);
        let high = after.strip_prefix(&ranks[..]).map_or(u32::MAX, |rest| rest[0]);
        ranks.push(low.midpoint(high));
        if low.midpoint(high) > low {
            return ranks;
        }
    }
}

/// Tells of each further rank, and gives the label that follows them.
fn split_ranks(mut text: &str, mut note: impl FnMut(u32)) -> &str {
    while let Some((digits, rest)) = text.strip_prefix(FURTHER_RANK).and_then(|it| it.split_at_checked(RANK_DIGITS))
        && let Ok(rank) = u32::from_str_radix(digits, 16)
    {
        note(rank);
        text = rest;
    }
    text
}

pub fn label_of(value: &str) -> &str {
    split_ranks(value.get(RANK_DIGITS..).unwrap_or_default(), drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_number_of_labels_fit_in_one_place_and_values_keep_their_order() {
        let places: [fn(usize) -> usize; 4] = [|_| 0, |n| n.min(1), |n| n / 2, |n| n.saturating_sub(1)];
        for place in places {
            let (mut labels, mut expected) = (Labels::default(), Vec::new());
            for count in 0..200 {
                let label = format!("{}{count}", ['a', '\u{1f600}', '0'][count % 3]);
                labels.insert(place(count), &label).unwrap();
                expected.insert(place(count), label);
            }
            let values = Vec::from_iter(labels.values());
            assert!(values.is_sorted() && labels.names().eq(&expected));
            assert!(values.iter().map(|value| label_of(value)).eq(&expected));
        }
    }
}
