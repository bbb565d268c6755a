//! Join orders, ranked by the sizes that follow from how the data was made. They owe nothing to the planner's estimates.

use std::collections::HashMap;

use itertools::Itertools;
use rand::rngs::StdRng;

use crate::{
    query::Join,
    schema::{Values, pick},
};

/// This many find nearly all orders of five tables, and good ones of eight.
const DRAWN_ORDERS: usize = 300;

/// Relations, one bit for each.
type Set = u32;

pub struct Order {
    /// A FROM clause with a bracket around each join.
    pub from: String,
    /// What all of its joins deliver together.
    pub rows: f64,
    set: Set,
}

/// Different orders, bushy ones too, with no cross product. The best is first.
pub fn draw(join: &Join, dice: &mut StdRng) -> Vec<Order> {
    let linked = join.classes.iter().map(|class| class.iter().fold(0, |set: Set, (at, _)| set | 1 << at)).collect_vec();
    let mut known = HashMap::new();
    let draw_one = |_| {
        let leaf = |at| Order { from: join.item(at), rows: 0.0, set: 1 << at };
        let mut parts = (0..join.relations.len()).map(leaf).collect_vec();
        while parts.len() > 1 {
            let can_join =
                |&(a, b): &(usize, usize)| linked.iter().any(|set| set & parts[a].set != 0 && set & parts[b].set != 0);
            let (a, b) = *pick(&(0..parts.len()).tuple_combinations().filter(can_join).collect_vec(), dice);
            let (right, left) = (parts.remove(b), &mut parts[a]);
            left.from = format!("({} CROSS JOIN {})", left.from, right.from);
            left.set |= right.set;
            left.rows += right.rows + *known.entry(left.set).or_insert_with(|| rows(join, left.set));
        }
        parts.remove(0)
    };
    let orders = (0..DRAWN_ORDERS).map(draw_one).unique_by(|order| order.from.clone());
    orders.sorted_by(|a, b| a.rows.total_cmp(&b.rows)).collect()
}

/// The expected size of the join of these relations.
fn rows(join: &Join, set: Set) -> f64 {
    let has = |at: usize| set & 1 << at != 0;
    let product: f64 = (0..join.relations.len()).filter(|&at| has(at)).map(|at| join.relations[at].rows()).product();
    let within =
        join.classes.iter().map(|class| class.iter().filter(|it| has(it.0)).map(|&it| join.values(it)).collect_vec());
    let equal: f64 = within.filter(|columns| columns.len() > 1).map(|columns| chance_of_equality(&columns)).product();
    product * equal * if join.comparison.is_some_and(|(a, b)| has(a) && has(b)) { 0.5 } else { 1.0 }
}

/// That one value from each is the same. It sums over ranges in which each distribution is nearly flat.
fn chance_of_equality(columns: &[Values]) -> f64 {
    let cuts_of = |&Values { first, count, .. }: &Values| {
        let offsets = std::iter::successors(Some(0), move |&at| (at < count).then(|| count.min(at + 1 + at / 2)));
        offsets.map(move |offset| first + offset)
    };
    let within = |(from, to): (u64, u64)| {
        let width = (to - from) as f64;
        width * columns.iter().map(|it| (it.share_below(to) - it.share_below(from)) / width).product::<f64>()
    };
    columns.iter().flat_map(cuts_of).sorted().dedup().tuple_windows().map(within).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_chance_of_a_match_is_that_of_counting_every_value() {
        const ROWS: u32 = 1_000_000;
        let columns =
            [(100, 5000, 4), (100, 5000, 2), (103, 900, 1)].map(|(first, count, skew)| Values { first, count, skew });
        let counts = columns.map(|Values { first, count, skew }| {
            (0..ROWS)
                .map(|row| first + (count as f64 * (f64::from(row) / f64::from(ROWS)).powi(skew as i32)) as u64)
                .counts()
        });
        for joined in [2, 3] {
            let share =
                |counts: &HashMap<u64, usize>, value| *counts.get(&value).unwrap_or(&0) as f64 / f64::from(ROWS);
            let counted: f64 =
                (0..6000).map(|value| counts[..joined].iter().map(|it| share(it, value)).product::<f64>()).sum();
            assert!((chance_of_equality(&columns[..joined]) / counted - 1.0).abs() < 0.02);
        }
    }
}
