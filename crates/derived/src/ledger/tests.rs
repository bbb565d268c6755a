use model::{Error, SqlState};

use super::*;

const TABLE: TableId = TableId(1);
const REASON: Reason = Reason { statements: 10, seconds_each: 1.0, build_seconds: 10.0 };
const ADVISED: Seen =
    Seen { table: TABLE, reason: Some(REASON), state: State::Fresh, is_copy: false, rows: 100, bytes: 1000 };
const USUAL: Conditions =
    Conditions { is_paused: false, has_drain: false, room_bytes: 1 << 30, is_background_free: true };
const TICK: Duration = Duration::from_millis(100);

/// One table for ten minutes, with a commit and a reader every so many ticks. A refresh takes two ticks and so many
/// core-seconds. Gives the ticks at which refreshes began, and whether the table is left.
fn live(mut seen: Seen, commit_every: u32, read_every: u32, seconds: f64) -> (Vec<u32>, bool) {
    let (mut ledger, mut refreshes, mut running) = (Ledger::default(), Vec::new(), None);
    for tick in 1..6000 {
        if let Some((job, _)) = running.take_if(|(_, began)| tick == *began + 2) {
            ledger.done(TICK * tick, &job, TABLE, &Ok(Done { seconds, whole: None }));
            seen.state = State::Fresh;
        }
        if tick % commit_every == 0 {
            seen.state = State::Stale;
        }
        ledger.see(TICK * tick, &[seen]);
        if tick % read_every == 0 {
            ledger.used(Use { table: TABLE, seconds: 0.1, one_of: 1, saved_share: 0.9 });
        }
        match ledger.next_job(TICK * tick, USUAL) {
            Some((Job::Drop(_), ..)) => return (refreshes, false),
            Some((job, ..)) => {
                refreshes.push(tick);
                assert!(running.replace((job, tick)).is_none());
            }
            None => {}
        }
    }
    (refreshes, true)
}

fn ledger_of(tables: &[Seen]) -> Ledger {
    let mut ledger = Ledger::default();
    ledger.see(Duration::ZERO, tables);
    ledger
}

fn next(ledger: &mut Ledger, seconds: u64, conditions: Conditions) -> Option<Job> {
    ledger.next_job(Duration::from_secs(seconds), conditions).map(|(job, ..)| job)
}

#[test]
fn a_load_is_followed_at_once() {
    assert_eq!(live(ADVISED, 600, 10, 5.0), (Vec::from_iter((1..10).map(|minute| 600 * minute)), true));
}

#[test]
fn a_stream_of_commits_keeps_upkeep_busy_for_a_twentieth_of_the_time() {
    let (refreshes, is_left) = live(ADVISED, 1, 1, 0.1);
    assert!(is_left && (130..150).contains(&refreshes.len()), "{refreshes:?}");
}

#[test]
fn a_table_whose_upkeep_exceeds_its_savings_is_dropped_unless_an_admin_made_it() {
    assert!(!live(ADVISED, 600, 100, 10.0).1);
    assert!(live(Seen { reason: None, ..ADVISED }, 600, u32::MAX, 10.0).1);
}

#[test]
fn a_table_that_nobody_reads_is_seldom_refreshed() {
    assert_eq!(live(ADVISED, 600, u32::MAX, 8.0), (vec![600, 2700, 4500], false));
}

#[test]
fn an_unused_table_goes_after_a_day_and_its_shape_is_named() {
    let mut ledger = ledger_of(&[ADVISED]);
    ledger.built(TABLE, 7, 10.0);
    for (hours, is_dropped) in [(23, false), (25, true)] {
        ledger.see(Duration::from_secs(hours * 3600), &[ADVISED]);
        assert_eq!(next(&mut ledger, hours * 3600, USUAL).is_some(), is_dropped);
    }
    assert_eq!(ledger.see(Duration::from_secs(26 * 3600), &[]), [7]);
}

#[test]
fn room_goes_to_the_tables_that_save_most_for_each_byte() {
    let large = Seen { table: TableId(2), bytes: 9000, ..ADVISED };
    let mut ledger = ledger_of(&[ADVISED, large, Seen { table: TableId(3), reason: None, ..large }]);
    assert!(!ledger.make_room(10_000, 5000, 10.0) && !ledger.make_room(10_000, 10_001, 1e9));
    assert!(next(&mut ledger, 0, USUAL).is_none());
    assert!(ledger.make_room(10_000, 2000, 10.0));
    assert!(matches!(next(&mut ledger, 0, USUAL), Some(Job::Drop(TableId(2)))));
    let full = Conditions { room_bytes: 0, ..USUAL };
    assert!(matches!(next(&mut ledger, 0, full), Some(Job::Drop(TABLE))) && next(&mut ledger, 0, full).is_none());
}

#[test]
fn an_admins_table_of_another_build_is_made_again_unless_what_it_reads_is_gone() {
    let mut ledger = ledger_of(&[Seen { reason: None, state: State::Outdated, ..ADVISED }]);
    for (seconds, state) in [(0, SqlState::DISK_FULL), (10, SqlState::DISK_FULL), (20, SqlState::UNDEFINED_TABLE)] {
        let job = next(&mut ledger, seconds, USUAL).unwrap();
        assert!(matches!(job, Job::Rebuild(TABLE)));
        ledger.done(Duration::from_secs(seconds), &job, TABLE, &Err(Error::new(state, "")));
    }
    assert!(matches!(next(&mut ledger, 30, USUAL), Some(Job::Drop(TABLE))));
}

#[test]
fn a_pause_stops_all_but_drops() {
    let (paused, stale) = (Conditions { is_paused: true, ..USUAL }, Seen { state: State::Stale, ..ADVISED });
    let mut ledger = ledger_of(&[stale, Seen { table: TableId(2), state: State::Ended, ..ADVISED }]);
    assert!(matches!(next(&mut ledger, 0, paused), Some(Job::Drop(TableId(2)))));
    assert!(next(&mut ledger, 0, paused).is_none() && next(&mut ledger, 0, USUAL).is_some());
}

#[test]
fn a_drain_does_not_wait_for_a_table_that_nobody_reads() {
    let stale = Seen { state: State::Stale, ..ADVISED };
    let (mut ledger, drain) = (ledger_of(&[stale]), Conditions { has_drain: true, is_background_free: false, ..USUAL });
    let first = next(&mut ledger, 0, USUAL).unwrap();
    ledger.done(Duration::ZERO, &first, TABLE, &Ok(Done { seconds: 0.1, whole: None }));
    ledger.see(Duration::ZERO, &[stale]);
    assert!(next(&mut ledger, 9, drain).is_none() && next(&mut ledger, 10, USUAL).is_none());
    assert!(matches!(next(&mut ledger, 10, drain), Some(Job::Refresh { .. })));
}

#[test]
fn a_failed_refresh_is_tried_again_unless_the_rows_are_to_blame() {
    for (state, is_dropped) in [(SqlState::NODE_UNAVAILABLE, false), (SqlState::DIVISION_BY_ZERO, true)] {
        let mut ledger = ledger_of(&[Seen { state: State::Stale, ..ADVISED }]);
        for seconds in [0, 10] {
            let job = next(&mut ledger, seconds, USUAL).unwrap();
            ledger.done(Duration::from_secs(seconds), &job, TABLE, &Err(Error::new(state, "")));
            assert!(next(&mut ledger, seconds + 1, USUAL).is_none());
        }
        assert_eq!(matches!(next(&mut ledger, 20, USUAL).unwrap(), Job::Drop(_)), is_dropped);
    }
}

#[test]
fn a_refresh_waits_for_the_background_until_its_readers_have_lost_what_it_costs() {
    let tables = [1, 2, 3].map(|id| Seen { table: TableId(id), state: State::Stale, ..ADVISED });
    let (mut ledger, taken) = (ledger_of(&tables), Conditions { is_background_free: false, ..USUAL });
    let start = |ledger: &mut Ledger, conditions| ledger.next_job(TICK, conditions).map(|it| (it.1[0].0, it.2));
    ledger.used(Use { table: TableId(2), seconds: 0.1, one_of: 1, saved_share: 0.9 });
    assert_eq!(start(&mut ledger, USUAL), Some((2, Pace::Background)));
    for started in [None, Some((1, Pace::Urgent)), None] {
        ledger.wanted(TABLE, 0.6);
        assert_eq!(start(&mut ledger, taken), started);
    }
    assert!(next(&mut ledger, 179, taken).is_none() && next(&mut ledger, 180, taken).is_some());
}

#[test]
fn a_table_is_computed_anew_while_its_difference_is_known_to_cost_much_more() {
    let stale = [Seen { state: State::Stale, reason: None, ..ADVISED }];
    let mut ledger = ledger_of(&stale);
    ledger.built(TABLE, 7, 1.0);
    let is_whole = |minute: u64| {
        let now = Duration::from_secs(60 * minute);
        ledger.see(now, &stale);
        let job = next(&mut ledger, now.as_secs(), USUAL).unwrap();
        let is_whole = matches!(job, Job::Refresh { is_whole: true, .. });
        ledger.done(now, &job, TABLE, &Ok(Done { seconds: if is_whole { 1.0 } else { 1.65 }, whole: None }));
        is_whole
    };
    assert_eq!([1, 2, 3, 4, 5].map(is_whole), [false, true, true, false, true]);
}

#[test]
fn a_drain_does_not_wait_for_a_table_that_cannot_be_refreshed() {
    let mut ledger = ledger_of(&[Seen { state: State::Stale, reason: None, ..ADVISED }]);
    let is_given_up = |minute: u64| {
        let job = next(&mut ledger, 60 * minute, Conditions { has_drain: true, ..USUAL }).unwrap();
        ledger.done(Duration::from_secs(60 * minute), &job, TABLE, &Err(Error::new(SqlState::DIVISION_BY_ZERO, "")));
        !matches!(job, Job::Refresh { .. })
    };
    assert_eq!([0, 1, 2, 3].map(is_given_up), [false, false, false, true]);
}

#[test]
fn a_table_that_fails_is_kept_without_a_drain_or_if_the_cluster_is_at_fault() {
    for (has_drain, state) in [(false, SqlState::DIVISION_BY_ZERO), (true, SqlState::OUT_OF_MEMORY)] {
        let mut ledger = ledger_of(&[Seen { state: State::Stale, reason: None, ..ADVISED }]);
        for minute in 0..10 {
            let job = next(&mut ledger, 60 * minute, Conditions { has_drain, ..USUAL }).unwrap();
            assert!(matches!(job, Job::Refresh { .. }));
            ledger.done(Duration::from_secs(60 * minute), &job, TABLE, &Err(Error::new(state, "")));
        }
    }
}
