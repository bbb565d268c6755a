//! Estimates for a join that searches indexes for the pairs that pass its condition.

use expression::{AccessPath, Link, access_paths};
use model::{
    Expr,
    plan::{Join, JoinKey},
};

use crate::costing::{estimate::Estimate, selectivity};

/// Intervals mostly divide their axis among them, so a point lies in few, however many there are.
const INTERVALS_PER_POINT: f64 = 2.0;

/// A search of an index, as against the lookup of a key in a hash table.
const SEARCH_ROWS: f64 = 4.0;

/// The share of the pairs with equal `keys` that lies on the access paths of `residual`, if it has any.
pub fn share(left: &Estimate, right: &Estimate, keys: &[JoinKey], residual: &Expr) -> Option<f64> {
    let paths = access_paths(residual, &|column| right.has(column));
    let of_path = |path: &AccessPath| {
        let (lefts, rights): (Vec<_>, Vec<_>) = keys.iter().map(|key| (key.left, key.right)).unzip();
        let fewer_per_key = (left.rows / left.groups(&lefts)).min(right.rows / right.groups(&rights));
        let within = if path.bounds.len() > 1 { (INTERVALS_PER_POINT / fewer_per_key).min(1.0) } else { 1.0 };
        let equal =
            |key: &Link| 1.0 / right.groups(&key.build.columns()).max(left.groups(&key.probe.columns())).max(1.0);
        let filtered = selectivity::share(left, &path.probe_filters) * selectivity::share(right, &path.build_filters);
        within * filtered * path.keys.iter().map(equal).fold(1.0, f64::min)
    };
    (!paths.is_empty()).then(|| paths.iter().map(of_path).sum::<f64>().min(1.0))
}

/// The work of a join without keys that delivers so many `rows`, in pairs tried.
pub fn tried(join: &Join, left: &Estimate, right: &Estimate, rows: f64) -> f64 {
    let all = left.rows * right.rows;
    match access_paths(&join.residual, &|column| right.has(column)).len() {
        0 => all,
        paths => all.min(rows + SEARCH_ROWS * paths as f64 * (left.rows + right.rows)),
    }
}
