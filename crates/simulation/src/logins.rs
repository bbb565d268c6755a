//! Logging in right after a change of the users, on a node that has not heard of it.

use std::{path::Path, time::Duration};

use model::{Result, SqlState};

use crate::{cluster::Cluster, runner::Runner};

const ROOT: [&str; 2] = ["root", "secret"];
const CHANGES: &str =
    "BEGIN; CREATE USER new PASSWORD 'first' RIGHTS read; ALTER USER ann PASSWORD 'later'; DROP USER bob; COMMIT";
const VALID: [[&str; 2]; 2] = [["new", "first"], ["ann", "later"]];
const OUTDATED: [[&str; 2]; 2] = [["ann", "earlier"], ["bob", "gone"]];

/// Node 1 leads the catalog. Node 5 is cut off, and has missed `CHANGES`.
fn with_a_node_behind(seed: u64, root: &Path) -> Cluster {
    let mut cluster = Cluster::found(seed, root, 5);
    let users = "BEGIN; CREATE USER root PASSWORD 'secret' RIGHTS admin; COMMIT";
    cluster.execute(1, users).unwrap();
    run(
        &mut cluster,
        1,
        ROOT,
        "CREATE USER ann PASSWORD 'earlier' RIGHTS read; CREATE USER bob PASSWORD 'gone' RIGHTS read",
    )
    .unwrap();
    cluster.run_for(Duration::from_secs(2));
    cluster.isolate(&[5]);
    run(&mut cluster, 1, ROOT, CHANGES).unwrap();
    cluster
}

fn run(cluster: &mut Cluster, machine: usize, login: [&'static str; 2], text: &str) -> Result<(), SqlState> {
    let reply = cluster.submit_as(machine, Some(login), text);
    cluster.await_reply(&reply).map(drop).map_err(|error| error.state)
}

#[test]
fn a_login_waits_out_the_failure_of_another_node() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let mut cluster = with_a_node_behind(seed, root);
        cluster.set_paused(1, true);
        cluster.heal();
        cluster.isolate(&[1]);
        let replies = [VALID, OUTDATED].map(|logins| logins.map(|login| cluster.submit_as(5, Some(login), "")));
        let outcomes = replies.map(|replies| replies.map(|it| cluster.await_reply(&it).err().map(|error| error.state)));
        assert_eq!(outcomes, [[None; 2], [Some(SqlState::INVALID_PASSWORD); 2]]);
    });
}

#[test]
fn a_node_that_is_cut_off_calls_no_password_wrong_and_shows_nothing_for_an_old_one() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cluster = with_a_node_behind(seed, root);
        for login in VALID.into_iter().chain([["root", "guess"]]) {
            assert_eq!(run(&mut cluster, 5, login, ""), Err(SqlState::NODE_UNAVAILABLE), "{login:?}");
        }
        let sent = cluster.now();
        assert_eq!(run(&mut cluster, 5, ROOT, "SHOW TimeZone"), Ok(()));
        assert!(cluster.now() - sent < Duration::from_secs(2), "it knows by now that it is cut off");

        let replies = OUTDATED.map(|login| cluster.submit_as(5, Some(login), "SELECT 1"));
        cluster.run_for(Duration::from_secs(8));
        cluster.heal();
        for reply in replies {
            assert_eq!(cluster.await_reply(&reply).unwrap_err().state, SqlState::INVALID_AUTHORIZATION);
        }
    });
}
