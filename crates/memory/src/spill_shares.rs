//! Who loses spill space when the quota is full. Nothing here does I/O.

use std::collections::BTreeMap;

use model::{Tenant, TenantId, UPKEEP_USER};

/// The position among `holders`, which are statements or cursors with their bytes, of the one that must make room for `asker`.
///
/// It is the largest of the tenant who holds most for its weight, unless that is the asker with the bytes that it wants.
/// So a tenant within its share never loses anything, and of two that do not fit together one always goes on.
pub fn loser(asker: &Tenant, wanted_bytes: u64, holders: &[(&Tenant, u64)]) -> Option<usize> {
    // Nobody is waiting for the cluster's own statements.
    if asker.id == TenantId::User(UPKEEP_USER.into()) {
        return None;
    }
    let mut held = BTreeMap::<&TenantId, f64>::new();
    for (tenant, bytes) in holders.iter().copied().chain([(asker, wanted_bytes)]) {
        *held.entry(&tenant.id).or_default() += bytes as f64 / f64::from(tenant.limits.weight.max(1));
    }
    let (&greediest, _) = held.iter().filter(|it| *it.1 > held[&asker.id]).max_by(|a, b| a.1.total_cmp(b.1))?;
    (0..holders.len()).filter(|&at| holders[at].0.id == *greediest).max_by_key(|&at| holders[at].1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_holder_of_the_tenant_who_has_most_loses() {
        let [ann, bob, hog, upkeep] = ["ann", "bob", "hog", UPKEEP_USER].map(Tenant::ungrouped);
        let holders = [(&ann, 10), (&hog, 20), (&bob, 40), (&hog, 30)];
        assert_eq!([1, 39, 40].map(|bytes| loser(&ann, bytes, &holders)), [Some(3), Some(3), None]);
        assert_eq!([&bob, &hog, &upkeep].map(|asker| loser(asker, 1, &holders)), [Some(3), None, None]);
        // It weighs a tenth of a user.
        assert_eq!(loser(&hog, 1, &[(&hog, 90), (&upkeep, 10)]), Some(1));
    }
}
