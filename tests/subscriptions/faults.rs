//! Exactly once and in whole transactions, whatever happens to either side.

use std::{cell::Cell, time::Duration};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use tokio::time::{sleep, timeout};

use super::Pair;
use crate::harness::{Client, eventually};

/// `ledger` has no key, so nothing but the position keeps a transfer from being entered twice.
const BANK: &str = "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL);
                    CREATE TABLE ledger (payer int, amount bigint); CREATE TABLE late (amount bigint)";

/// Each transfer takes from one account what it gives to another, and enters that amount in `ledger` and in account 0.
const BALANCED: &str = "SELECT (SELECT sum(balance) FROM accounts WHERE id > 0),
    (SELECT coalesce(sum(amount), 0) FROM ledger) - (SELECT balance FROM accounts WHERE id = 0),
    (SELECT coalesce(sum(amount) - (SELECT balance FROM accounts WHERE id = 0), 0) FROM late)";

#[derive(Clone, Copy, Debug)]
enum Fault {
    KillApplier,
    PauseApplier,
    KillAnother,
    KillAll,
    CrashSource,
    StopSource,
    PauseSource,
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn every_query_sees_whole_transfers_while_both_sides_are_killed_paused_and_restarted() {
    use Fault::*;
    let seed = std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap());
    let mut pair = Pair::start(3, BANK).await;
    let accounts = "INSERT INTO accounts SELECT i, 100 * least(i, 1) FROM generate_series(0, 1000) i";
    pair.theirs.run(&format!("{accounts}; CREATE PUBLICATION bank FOR TABLE accounts, ledger")).await;
    let (is_over, answers) = (Cell::new(false), Cell::new(0));

    let transfer = async {
        let dice = &mut StdRng::seed_from_u64(seed);
        while !is_over.get() {
            if let Ok(client) = Client::connect(&pair.source.dsn()).await {
                while !is_over.get() && client.simple_query(&random_transfer(dice)).await.is_ok() {
                    sleep(Duration::from_millis(2)).await;
                }
            }
            sleep(Duration::from_millis(10)).await;
        }
    };
    let read = async {
        for number in (1..=3).cycle().take_while(|_| !is_over.get()) {
            let ask = async { Client::connect(&pair.cluster.node(number).dsn).await?.simple_query(BALANCED).await };
            let Ok(Ok(answer)) = timeout(Duration::from_secs(2), ask).await else {
                sleep(Duration::from_millis(10)).await;
                continue;
            };
            let tokio_postgres::SimpleQueryMessage::Row(row) = &answer[1] else { panic!("{answer:?}") };
            let seen = [0, 1, 2].map(|at| row.get(at).unwrap_or("NULL")).join("|");
            assert!(seen == "100000|0|0" || seen == "NULL|NULL|0" && answers.get() == 0, "{seen}");
            answers.set(answers.get() + usize::from(seen.starts_with('1')));
            sleep(Duration::from_millis(20)).await;
        }
    };
    let disturb = async {
        pair.subscribe("bank").await;
        let dice = &mut StdRng::seed_from_u64(seed);
        let mut faults = [KillApplier, PauseApplier, KillAnother, KillAll, CrashSource, StopSource, PauseSource];
        faults.shuffle(dice);
        for (step, fault) in faults.into_iter().enumerate() {
            let applier = advances(&pair, 1).await;
            if step == 2 {
                pair.source.connect().await.run("ALTER PUBLICATION bank ADD TABLE late").await;
                pair.cluster.connect(1).await.run("ALTER SUBSCRIPTION s REFRESH PUBLICATION").await;
            }
            sleep(Duration::from_millis(dice.random_range(0..500))).await;
            println!("{fault:?}, while n{applier} applies");
            suffer(&pair, fault, applier).await;
        }
        let before = answers.get();
        eventually("queries are answered", async || answers.get() > before).await;
        is_over.set(true);
    };
    tokio::join!(transfer, read, disturb);

    (pair.theirs, pair.ours) = (pair.source.connect().await, pair.cluster.connect(1).await);
    for table in ["accounts", "ledger", "late"] {
        pair.agree_on(&format!("SELECT * FROM {table}")).await;
    }
}

/// One in ten also gives its payer another id and back, or closes the account and opens it again.
fn random_transfer(dice: &mut StdRng) -> String {
    let [payer, payee, amount] = [1000, 20, 50].map(|most| dice.random_range(1..=most));
    let detour = match dice.random_range(0..20) {
        0 => format!("UPDATE accounts SET id = -1 WHERE id = {payer}; UPDATE accounts SET id = {payer} WHERE id = -1"),
        1 => format!(
            "WITH gone AS (DELETE FROM accounts WHERE id = {payer} RETURNING *) INSERT INTO accounts TABLE gone"
        ),
        _ => String::new(),
    };
    format!(
        "UPDATE accounts SET balance = balance - {amount} WHERE id = {payer}; {detour};
         INSERT INTO ledger VALUES ({payer}, {amount}); INSERT INTO late VALUES ({amount});
         UPDATE accounts SET balance = balance + {amount} WHERE id IN (0, {payee})"
    )
}

async fn suffer(pair: &Pair, fault: Fault, applier: usize) {
    let (cluster, another) = (&pair.cluster, applier % 3 + 1);
    match fault {
        Fault::KillApplier | Fault::KillAnother => {
            let [victim, witness] =
                if let Fault::KillApplier = fault { [applier, another] } else { [another, applier] };
            cluster.kill([victim]).await;
            advances(pair, witness).await;
            cluster.launcher("up").await;
        }
        Fault::PauseApplier => {
            cluster.signal(applier, Signal::SIGSTOP);
            while advances(pair, another).await == applier {}
            cluster.signal(applier, Signal::SIGCONT);
        }
        Fault::KillAll => {
            cluster.kill(1..=3).await;
            cluster.launcher("up").await;
        }
        Fault::CrashSource => pair.source.restart("immediate"),
        Fault::StopSource => pair.source.restart("fast"),
        Fault::PauseSource => {
            let senders = pair.source.connect().await.rows("SELECT pid FROM pg_stat_replication").await;
            let signal = |signal| senders.iter().for_each(|pid| _ = kill(Pid::from_raw(pid.parse().unwrap()), signal));
            signal(Signal::SIGSTOP);
            sleep(Duration::from_secs(1)).await;
            signal(Signal::SIGCONT);
        }
    }
}

/// Waits until the position moves, as one node tells it, and gives the number of the node that applies.
async fn advances(pair: &Pair, witness: usize) -> usize {
    let (mut first, mut applier) = (None, 0);
    eventually("the subscription advances", async || {
        let Ok(client) = Client::connect(&pair.cluster.node(witness).dsn).await else { return false };
        let query = "SELECT position, node FROM shardline.subscriptions WHERE node IS NOT NULL";
        let Ok(Some(row)) = client.query_opt(query, &[]).await else { return false };
        applier = row.get::<_, &str>(1)[1..].parse().unwrap();
        *first.get_or_insert_with(|| row.get::<_, String>(0)) != row.get::<_, String>(0)
    })
    .await;
    applier
}

/// The first applier is paused with its rows written and its commit still to be sent, once in the copy and once in the stream.
#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn of_two_appliers_only_one_commits() {
    let mut pair = Pair::start(3, BANK).await;
    for is_copy in [true, false] {
        pair.cluster.close_gate("advance");
        pair.theirs.run("INSERT INTO ledger SELECT i, 1 FROM generate_series(1, 100) i").await;
        if is_copy {
            pair.subscribe("p").await;
        }
        let first = pair.cluster.held_at("advance").await;
        pair.cluster.signal(first, Signal::SIGSTOP);
        pair.cluster.open_gate("advance");
        pair.ours = pair.cluster.connect(first % 3 + 1).await;
        pair.agree_on("SELECT * FROM ledger").await;
        pair.cluster.signal(first, Signal::SIGCONT);
        let passed = pair.cluster.dir().join(format!("gates/advance.{}", pair.cluster.node(first).pid));
        std::fs::remove_file(passed).ok();
        pair.ours = pair.cluster.connect(first).await;
        pair.theirs.run("INSERT INTO ledger VALUES (0, 0)").await;
        pair.agree_on("SELECT * FROM ledger").await;
    }
}
