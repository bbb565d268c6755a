use futures::FutureExt;
use model::SqlState;

use super::*;

fn governor(pool_bytes: usize) -> Arc<Governor> {
    Governor::new(pool_bytes, std::env::temp_dir()).unwrap()
}

#[test]
fn an_account_may_have_all_that_the_others_do_not_want() {
    let governor = governor(1000);
    let (mut cache, mut query) = (governor.account().reservation(), governor.account().reservation());
    assert!(cache.try_grow(100));
    assert_eq!(query.account().share_bytes(), 900);
    assert!(query.try_grow(900));
    assert!(!query.try_grow(1));
}

#[test]
fn what_an_account_above_its_share_gives_back_goes_to_the_one_that_was_refused() {
    let governor = governor(1000);
    let (mut first, mut second) = (governor.account().reservation(), governor.account().reservation());
    assert!(first.try_grow(950));
    assert!(!second.try_grow(300));
    // A claim that lies ahead cannot run out while the test runs.
    second.account.note_refusal(Instant::now() + Duration::from_secs(3600));
    first.resize(500);
    assert!(!first.try_grow(100));
    assert!(second.try_grow(500));
    drop(second);
    assert!(first.try_grow(500));
}

#[test]
fn near_the_budget_nothing_is_granted_or_admitted_and_the_largest_running_query_stops() {
    let governor = governor(500);
    let [mut cache, mut large, mut small] = [(); 3].map(|()| governor.account().reservation());
    assert!(cache.try_grow(200) && large.try_grow(100) && small.try_grow(10));
    let (large_work, small_work) = (large.account().watch(), small.account().watch());
    governor.set_backstop(Backstop::new(1000, || 990, || {}));
    assert!(!small.try_grow(10) && !governor.admits());
    assert_eq!(large_work.stopped().now_or_never().unwrap().state, SqlState::OUT_OF_MEMORY);
    assert!(small_work.stopped().now_or_never().is_none());
    governor.set_backstop(Backstop::new(1000, || 400, || {}));
    assert!(small.try_grow(10) && governor.admits());
}

#[test]
fn a_statement_that_allocates_without_reserving_is_stopped_before_one_that_reserved_less() {
    let governor = governor(500);
    let (mut careful, careless) = (governor.account().reservation(), governor.account().watch());
    assert!(careful.try_grow(100));
    let careful_work = careful.account().watch();
    let grow = || {
        crate::allocating(300);
        Ok(())
    };
    careless.run(grow).unwrap();
    governor.set_backstop(Backstop::new(1000, || 990, || {}));
    governor.check();
    assert!(careless.is_stopped() && !careful_work.is_stopped());
}

#[test]
fn the_spill_quota_counts_open_files() {
    let governor = governor(0);
    governor.set_spill_quota(100);
    let account = governor.account();
    let (mut first, mut second) = (account.spill_file().unwrap(), account.spill_file().unwrap());
    first.append(&[1; 80]).unwrap();
    assert_eq!(second.append(&[2; 30]).unwrap_err().state, SqlState::DISK_FULL);
    drop(first);
    second.append(&[2; 30]).unwrap();
    assert_eq!((governor.spill_bytes(), account.spilled_bytes()), (30, 110));
}
