/// The weighted max-min fair share of `total`, for a party with `weight` that wants all it can get.
///
/// `others` has what each other party wants, and its weight. What one of them does not want goes to the rest.
pub fn fair_share(total: usize, weight: f64, mut others: Vec<(usize, f64)>) -> usize {
    others.sort_unstable_by(|a, b| (a.0 as f64 / a.1).total_cmp(&(b.0 as f64 / b.1)));
    let (mut left, mut weights) = (total, weight + others.iter().map(|other| other.1).sum::<f64>());
    for (wanted, other_weight) in others {
        if wanted as f64 > left as f64 * other_weight / weights {
            return (left as f64 * weight / weights) as usize;
        }
        (left, weights) = (left.saturating_sub(wanted), weights - other_weight);
    }
    left
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_the_modest_leave_is_divided_by_weight() {
        assert_eq!(fair_share(1000, 1.0, vec![]), 1000);
        assert_eq!(fair_share(1000, 1.0, vec![(100, 1.0), (200, 1.0)]), 700);
        assert_eq!(fair_share(1000, 1.0, vec![(usize::MAX, 2.0), (100, 1.0)]), 300);
        assert_eq!(fair_share(1000, 3.0, vec![(400, 1.0)]), 750);
    }
}
