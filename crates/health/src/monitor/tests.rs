use super::*;

const ME: NodeId = NodeId(1);
const PEER: NodeId = NodeId(2);

/// Plays one event for each character, and gives what `show` makes of the monitor after each. A `.` is a tick.
fn transcript(events: &str, show: impl Fn(&mut Monitor) -> char) -> String {
    let mut monitor = Monitor::default();
    let hung = |node| Bulletin { unwell: vec![(node, Ailment::Stalled(Resource::Disk))], ..Bulletin::default() };
    let step = |event| {
        match event {
            '.' => monitor.tick(ME, []),
            '(' => monitor.probe_waits(&Resource::Disk),
            ')' | '!' => monitor.probe_ended(&Resource::Disk, event == '!'),
            'y' => monitor.synced(),
            '[' => monitor.probe_waits(&Resource::Syncs),
            ']' => monitor.probe_ended(&Resource::Syncs, false),
            'o' => monitor.sync_was_overtaken(),
            'z' => monitor.tick_is_late(CONNECTION_TICK),
            'Z' => monitor.tick_is_late(Duration::from_secs(600)),
            'p' | 'l' | 'b' | 'v' => {
                let delay = Duration::from_millis(match event {
                    'p' => 1,
                    'v' => 2500,
                    _ => 300,
                });
                monitor.woke(Wake { delay, had_cpu: event == 'b', ..Wake::default() })
            }
            'q' | 'Q' => {
                let (delay, lost) = (Duration::from_millis(30), Duration::from_millis(450));
                monitor.woke(Wake { delay, had_cpu: event == 'Q', lost, stopped: lost })
            }
            's' => monitor.found_silent(PEER),
            'a' => monitor.heard_from(PEER),
            'f' => monitor.request_failed(PEER),
            'k' => monitor.request_succeeded(PEER),
            'S' => monitor.hear(ME, Bulletin { silent: vec![PEER], ..Bulletin::default() }),
            'L' => monitor.hear(ME, Bulletin { lossy: vec![PEER], ..Bulletin::default() }),
            'U' => monitor.hear(ME, hung(PEER)),
            'A' => monitor.hear(ME, Bulletin { advancing: vec![PEER], ..hung(PEER) }),
            'M' => monitor.hear(ME, hung(ME)),
            'W' => monitor.hear(ME, Bulletin::default()),
            _ => unreachable!(),
        }
        show(&mut monitor)
    };
    events.chars().map(step).collect()
}

fn sent(events: &str) -> String {
    transcript(events, |monitor| match monitor.take_evidence()[..] {
        [] => '-',
        [Evidence::Vitals(_)] => 'v',
        [Evidence::Silent(_)] => 's',
        [Evidence::Failed(_)] => 'f',
        _ => '?',
    })
}

fn suspected(events: &str) -> String {
    transcript(events, |monitor| if monitor.is_suspected(PEER) { 'x' } else { '-' })
}

#[test]
fn a_node_sends_its_vitals_only_while_a_probe_stalls_or_fails_or_it_is_taken_for_unwell() {
    assert_eq!(sent("()....(...)...."), "---------------");
    assert_eq!(sent("(............)...."), "--------v-v-v-----");
    assert_eq!(sent("(!....()...."), "--v-v-------");
    assert_eq!(sent("M....W...."), "-v-v------");
}

#[test]
fn a_probe_in_a_long_queue_that_moves_is_not_stalled() {
    assert_eq!(sent("(......(......(......)"), "----------------------");
}

#[test]
fn a_sync_is_stalled_once_later_ones_keep_passing_it_and_hangs_once_it_is_old() {
    assert_eq!(sent("[.o.o.o.o....]"), "------------v-");
    assert!(!sent("[.o.o.o.o][.o..................o]").contains('v'));
    let hangs = |monitor: &mut Monitor| if monitor.own_disk_hangs(ME) { 'x' } else { '-' };
    assert_eq!(transcript(&format!("[{}y.]", ".".repeat(31)), hangs), "-".repeat(33) + "x-");
}

#[test]
fn a_stall_is_remembered_for_a_while() {
    let recovered = |monitor: &mut Monitor| if monitor.vitals()[0].has_recovered() { '+' } else { '-' };
    let shown = transcript(&format!("(........){}", ".".repeat(21)), recovered);
    assert_eq!(shown, format!("++++++++--{}++", "-".repeat(19)));
}

/// A wake is prompt, late, very late, or late in a process that is busy.
#[test]
fn a_node_is_starved_only_if_nearly_every_wake_is_late_and_it_gets_little_cpu() {
    let starved = |events| transcript(events, |monitor| if monitor.symptom().is_some() { 'x' } else { '-' });
    assert_eq!(starved("ppllllplpp"), "-----xxx--");
    assert_eq!(starved("lpplplplpllp"), "------------");
    assert_eq!(starved("bbbbbbbb"), "--------");
    assert_eq!(starved("pvppvvppvpvp"), "-----xx---x-");
}

/// Under a quota a wake is late by only a part of one period, but the short naps lose nearly all the time.
#[test]
fn a_node_whose_stops_are_short_is_starved_if_they_leave_it_no_time() {
    let state = |monitor: &mut Monitor| match (monitor.symptom(), monitor.is_badly_starved()) {
        (None, _) => '-',
        (_, is_bad) => {
            if is_bad {
                'X'
            } else {
                'x'
            }
        }
    };
    assert_eq!(transcript("qqqqqqqqqqqqqqqppp", state), "------xxxxxxxXXXX-");
    assert_eq!(transcript("QQQQQQQQQQQQQQQ", state), "---------------");
}

#[test]
fn a_node_that_was_starved_turns_no_client_away_once_its_wakes_are_prompt() {
    assert_eq!(transcript("vvpvpppp", |monitor| if monitor.is_badly_starved() { 'x' } else { '-' }), "-xxxxx--");
}

#[test]
fn a_node_hardly_runs_only_after_several_long_stops_and_while_they_go_on() {
    let shown = |events| transcript(events, |monitor| if monitor.hardly_runs() { 'x' } else { '-' });
    assert_eq!(shown("vvvvpppp"), "---xxx--");
    assert!(!shown("llllllllllllllllllllllllllllllllllllllll").contains('x'));
}

#[test]
fn a_disk_that_finishes_no_sync_for_long_needs_no_verdict() {
    let is_unfit = |events: &str| {
        transcript(events, |monitor| if monitor.own_ailment(ME).is_some() { 'x' } else { '-' }).ends_with('x')
    };
    let half = ".".repeat(timeouts::ticks(DISK_HANGS_AFTER, CONNECTION_TICK) / 2);
    assert!(is_unfit(&format!("({half}{half}")));
    assert!(!is_unfit(&format!("({half}{half})")) && !is_unfit(&format!("({half}y{half}")));
    assert!(is_unfit(&format!("({}", half.replace('.', "z."))) && !is_unfit(&format!("(Z{half}")));
}

#[test]
fn a_disk_has_hung_for_long_once_its_verdict_is_old_and_unbroken() {
    let has_hung = |events: String| {
        transcript(&events, |monitor| if monitor.has_hung_for_long(PEER) { 'x' } else { '-' }).ends_with('x')
    };
    let three_seconds = "U......";
    assert!(has_hung(three_seconds.repeat(4)) && !has_hung(three_seconds.repeat(3)));
    assert!(!has_hung(three_seconds.repeat(3) + "W" + &three_seconds.repeat(3)));
}

#[test]
fn a_node_that_is_unwell_has_stopped_only_after_a_long_time_without_progress() {
    let condition = |bulletins: &str| {
        let events: String = bulletins.chars().map(|bulletin| format!("{bulletin}......")).collect();
        let shown = transcript(&events, |monitor| ['-', '+', 'x', 'X'][monitor.condition(PEER) as usize]);
        String::from_iter(shown.chars().skip(6).step_by(7))
    };
    assert_eq!(condition("UUUUUAW"), "xxxXX+-");
    assert_eq!(condition("UUAUUAAAAAUUU"), "xx+xx+++++xxX");
}

#[test]
fn a_verdict_alone_does_not_end_the_wait_for_a_nodes_own_disk() {
    let hangs = |events: String| {
        transcript(&events, |monitor| if monitor.own_disk_hangs(ME) { 'x' } else { '-' }).ends_with('x')
    };
    let seconds = |count| "M..".repeat(count);
    assert!(!hangs(format!("({}", seconds(13))) && hangs(format!("({}", seconds(14))));
    assert!(!hangs(format!("({0}y{0}y{0}", seconds(13))));
}

#[test]
fn what_a_node_finds_out_itself_goes_to_the_judge_and_hearsay_does_not() {
    assert_eq!(sent("s.aSLUW"), "s------");
    assert_eq!(sent("ffkf"), "f--f");
}

#[test]
fn an_answer_clears_a_silent_node_but_not_one_that_is_unwell_or_on_a_lossy_link() {
    assert_eq!(suspected("s.aS.a"), "xx-xx-");
    assert_eq!(suspected("L.a"), "xxx");
    assert_eq!(suspected("U.aW"), "xxx-");
}

#[test]
fn a_node_can_be_both_silent_and_on_a_lossy_link() {
    let shown = |events| transcript(events, |monitor| if monitor.is_silent_or_unwell(PEER) { 'x' } else { '-' });
    assert_eq!([shown("sLa"), shown("LSa")], ["xx-", "-x-"]);
    assert_eq!(suspected("Lsa"), "xxx");
}

#[test]
fn suspicions_and_bulletins_that_are_not_renewed_end() {
    for event in ["s", "L", "U"] {
        assert_eq!(suspected(&format!("{event}{}", ".".repeat(20))), "x".repeat(20) + "-");
    }
}

#[test]
fn a_leader_that_is_unwell_erases_no_verdict_of_another_and_keeps_none_alive() {
    let (mut monitor, [old, new]) = (Monitor::default(), [3, 4].map(NodeId));
    let hear = |monitor: &mut Monitor, leader, node| {
        let unwell = vec![(node, Ailment::Stalled(Resource::Disk))];
        monitor.hear_from(ME, leader, Bulletin { unwell, ..Bulletin::default() });
        Vec::from_iter(monitor.unwell().keys().copied())
    };
    assert_eq!(hear(&mut monitor, old, PEER), [PEER]);
    assert_eq!(hear(&mut monitor, old, old), [old]);
    assert_eq!(hear(&mut monitor, new, PEER), [PEER]);
    assert_eq!(hear(&mut monitor, old, old), [PEER, old]);
    (0..timeouts::ticks(BULLETIN_LASTS, CONNECTION_TICK)).for_each(|_| monitor.tick(ME, []));
    assert_eq!(hear(&mut monitor, old, old), [old]);
}
