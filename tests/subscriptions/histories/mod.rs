//! Random histories of a source, which we and PostgreSQL's own subscriber both follow.
//!
//! After each step our rows are the source's, or we have stopped with those of an earlier transaction. A changed definition must
//! stop us just before its transaction, and is then mended as the error says. We may stop for nothing else, unless PostgreSQL's
//! subscriber has not got the source's rows either. `SEEDS=0..100` tries more seeds, each of which is `HISTORIES` histories.

mod tables;

use std::collections::BTreeMap;

use futures::future::join_all;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tables::{Mend, Table};

use super::Source;
use crate::harness::{Client, Cluster, eventually};

/// They run side by side, each in a schema of its own, and share the restarts.
const HISTORIES: u64 = 20;

const STEPS: usize = 6;

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn random_histories_leave_the_sources_rows_or_stop_where_they_must() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..1".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let servers =
            &Servers { source: Source::start().await, peer: Source::start().await, cluster: Cluster::start(2).await };
        let mut histories = join_all((0..HISTORIES).map(|at| History::start(servers, seed * HISTORIES + at))).await;
        let dice = &mut StdRng::seed_from_u64(seed);
        for _ in 0..STEPS {
            join_all(histories.iter_mut().map(History::act)).await;
            let restart = dice.random_range(0..8);
            match restart {
                0 => servers.source.restart("fast"),
                1 => servers.source.restart("immediate"),
                2 => {
                    servers.cluster.kill(1..=2).await;
                    servers.cluster.launcher("up").await;
                }
                _ => {}
            }
            for history in histories.iter_mut().filter(|_| restart <= 2) {
                history.clients = servers.clients(&history.name).await;
            }
            // A crash erases what tells a partition that was made empty from one that was attached. Only then may it stop us.
            for history in histories.iter_mut().filter(|_| restart != 1) {
                history.altered.take_if(|(sql, ..)| sql.starts_with("CREATE") && sql.contains("PARTITION OF"));
            }
            join_all(histories.iter_mut().map(History::check)).await;
            histories.retain(|it| !it.has_ended);
        }
        let with_oracle = histories.iter().filter(|it| it.has_oracle).count();
        println!(
            "seed {seed}: {} of {HISTORIES} histories reached their end, {with_oracle} beside the oracle",
            histories.len()
        );
    }
}

struct Servers {
    source: Source,
    peer: Source,
    cluster: Cluster,
}

struct Clients {
    theirs: Client,
    peer: Client,
    ours: Client,
}

impl Servers {
    async fn clients(&self, schema: &str) -> Clients {
        let (theirs, peer, ours) =
            (self.source.connect().await, self.peer.connect().await, self.cluster.connect(1).await);
        for client in [&theirs, &peer, &ours] {
            client.run(&format!("SET search_path = {schema}")).await;
        }
        Clients { theirs, peer, ours }
    }
}

struct History {
    /// That of its schema, its publication and its subscriptions.
    name: String,
    dice: StdRng,
    clients: Clients,
    is_plain: bool,
    tables: Vec<Table>,
    /// Each transaction writes the next mark. For each: the query for all rows, and its answer on the source.
    states: BTreeMap<u32, (String, Vec<String>)>,
    fresh: u32,
    /// This step's change of a definition, with the mark before it.
    altered: Option<(String, Mend, u32)>,
    /// PostgreSQL's subscriber has had the source's rows so far.
    has_oracle: bool,
    has_ended: bool,
    log: Vec<String>,
}

impl Drop for History {
    fn drop(&mut self) {
        if std::thread::panicking() && !self.log.is_empty() {
            println!("-- {}\n{}", self.name, self.log.join(";\n"));
        }
    }
}

impl History {
    async fn start(servers: &Servers, seed: u64) -> Self {
        let (name, dice) = (format!("h{seed}"), StdRng::seed_from_u64(seed));
        let (clients, (tables, states, altered, log)) = (servers.clients(&name).await, Default::default());
        let mut it = Self {
            name,
            dice,
            clients,
            is_plain: seed.is_multiple_of(2),
            tables,
            states,
            fresh: 100,
            altered,
            has_oracle: true,
            has_ended: false,
            log,
        };
        let (name, Clients { theirs, peer, ours }) = (it.name.clone(), &it.clients);
        for client in [theirs, peer, ours] {
            client.run(&format!("CREATE SCHEMA {name}; CREATE TABLE {name}.marks (n int PRIMARY KEY)")).await;
        }
        theirs.run(&format!("CREATE PUBLICATION {name} FOR TABLE marks WITH (publish_via_partition_root)")).await;
        for _ in 0..it.dice.random_range(1..=2) {
            it.add_table().await;
        }
        let create =
            format!("CREATE SUBSCRIPTION {name} CONNECTION {} PUBLICATION {name}", servers.source.connection(""));
        it.clients.ours.run(&create).await;
        it.clients.peer.run(&format!("{create} WITH (slot_name = 'peer_{name}')")).await;
        it.commit(String::new()).await;
        it.check().await;
        it
    }

    fn fresh(&mut self) -> u32 {
        self.fresh += 1;
        self.fresh
    }

    async fn add_table(&mut self) {
        let name = format!("t{}", self.fresh());
        let (table, sql) = Table::random(&mut self.dice, name, self.is_plain);
        let sql = format!("{sql}; ALTER PUBLICATION {} ADD TABLE {}", self.name, table.name);
        self.clients.theirs.run(&sql).await;
        self.log.push(sql);
        self.on_subscribers(table.on_subscribers()).await;
        self.tables.push(table);
    }

    async fn on_subscribers(&mut self, sql: String) {
        self.log.push(format!("-- here: {sql}"));
        self.clients.ours.run(&sql).await;
        if self.has_oracle {
            self.clients.peer.run(&sql).await;
        }
    }

    /// One transaction of the source, which may fail on a key.
    async fn commit(&mut self, sql: String) {
        let mark = self.fresh();
        let sql = format!("{sql}; INSERT INTO marks VALUES ({mark})");
        if let Err(error) = self.clients.theirs.simple_query(&sql).await {
            return assert_eq!(error.code().map(|it| it.code()), Some("23505"), "{sql}: {error:?}");
        }
        self.log.push(sql);
        let query = Vec::from_iter(self.tables.iter().map(Table::query)).join(" UNION ALL ");
        self.states.insert(mark, (query.clone(), rows(&self.clients.theirs, &query).await));
    }

    fn last_mark(&self) -> u32 {
        *self.states.last_key_value().unwrap().0
    }

    async fn change_rows(&mut self) {
        for _ in 0..self.dice.random_range(0..8) {
            let mut statements = Vec::new();
            for _ in 0..self.dice.random_range(1..4) {
                let fresh = self.fresh();
                statements.push(self.tables.choose(&mut self.dice).unwrap().random_change(&mut self.dice, fresh));
            }
            self.commit(statements.join("; ")).await;
        }
    }

    async fn act(&mut self) {
        let alter = format!("ALTER SUBSCRIPTION {}", self.name);
        let has_backlog = self.dice.random_bool(0.3);
        if has_backlog {
            self.clients.ours.run(&format!("{alter} DISABLE")).await;
        }
        self.change_rows().await;
        match self.dice.random_range(0..10) {
            0..4 => self.alter().await,
            4 => self.clients.theirs.run(&format!("VACUUM FULL {}", self.tables[0].name)).await,
            5 | 6 => {
                if self.tables.len() < 3 {
                    self.add_table().await;
                }
                self.on_subscribers(format!("{alter} REFRESH PUBLICATION")).await;
            }
            _ => {}
        }
        self.change_rows().await;
        self.commit(String::new()).await;
        if has_backlog {
            self.clients.ours.run(&format!("{alter} ENABLE")).await;
        }
    }

    async fn alter(&mut self) {
        let (at, fresh) = (self.dice.random_range(0..self.tables.len()), self.fresh());
        let (sql, mend) = self.tables[at].random_alteration(&mut self.dice, &self.name, fresh);
        let before = self.last_mark();
        self.commit(format!("{sql}; {}", self.tables[at].insert(fresh))).await;
        self.altered = Some((sql, mend, before)).filter(|it| !matches!(it.1, Mend::Nothing));
    }

    /// Waits until we have all transactions, or have stopped with an error other than these. Gives the last mark, and that error.
    async fn outcome(&self, mended: &[String]) -> (u32, Option<String>) {
        let (ours, mut outcome) = (&self.clients.ours, (0, None));
        let state = format!("SELECT state, error FROM shardline.subscriptions WHERE name = '{}'", self.name);
        let (mut last, is_mended) =
            (String::new(), |error: &str| mended.iter().any(|it| it.lines().next() == error.lines().next()));
        eventually(&format!("{} goes on or stops", self.name), async || {
            let state = ours.row(&state).await;
            if state != last && state.starts_with("retrying") {
                println!("{}: {state}", self.name);
            }
            let error = state.strip_prefix("stopped|").map(String::from).filter(|it| !is_mended(it));
            outcome = (mark(ours).await, error);
            let is_current = outcome.0 == self.last_mark() && state == "streaming|NULL";
            let all_copied =
                format!("SELECT tables = copied_tables FROM shardline.subscriptions WHERE name = '{}'", self.name);
            last = state;
            outcome.1.is_some() || is_current && ours.row(&all_copied).await == "t"
        })
        .await;
        outcome
    }

    /// Whether PostgreSQL's subscriber comes to have the source's rows. It tries a transaction that fails again and again.
    async fn oracle_agrees(&self) -> bool {
        let (peer, name, (query, expected)) = (&self.clients.peer, &self.name, &self.states[&self.last_mark()]);
        let errors = format!(
            "SELECT apply_error_count + sync_error_count FROM pg_stat_subscription_stats WHERE subname = '{name}'"
        );
        let unready = format!(
            "SELECT count(*) FROM pg_subscription_rel JOIN pg_subscription s ON s.oid = srsubid \
             WHERE subname = '{name}' AND srsubstate NOT IN ('r', 's')"
        );
        let errors = async || peer.row(&errors).await.parse::<u32>().unwrap();
        let (before, mut is_current) = (errors().await, false);
        eventually(&format!("the oracle of {name} goes on or stops"), async || {
            is_current = mark(peer).await == self.last_mark() && peer.row(&unready).await == "0";
            is_current || errors().await > before + 3
        })
        .await;
        is_current && rows(peer, query).await == *expected
    }

    async fn check(&mut self) {
        let (mut mark, mut error) = self.outcome(&[]).await;
        let is_unclear = |error: &String| error.contains("fits several rows");
        let is_altered = self.altered.is_some();
        let altered = self.altered.take().filter(|_| !error.as_ref().is_some_and(is_unclear));
        // A later change can make up for an ATTACH or a TRUNCATE of a partition. The rows are compared all the same.
        let must_stop = |sql: &str| !sql.starts_with("CREATE") && !sql.starts_with("TRUNCATE");
        if let Some((sql, mend, before)) = altered.filter(|(sql, ..)| error.is_some() || must_stop(sql)) {
            let stop = error.unwrap_or_else(|| panic!("{} has not stopped at {sql}", self.name));
            assert_eq!(mark, before, "{} has stopped elsewhere: {stop}", self.name);
            self.check_rows(mark).await;
            let mut mended = None;
            match mend {
                Mend::Nothing | Mend::Same => {
                    self.on_subscribers(sql).await;
                    mended = Some(stop);
                }
                Mend::Copy(table) => {
                    self.copy_again(&stop, &format!("TRUNCATE {table}")).await;
                    self.mend_oracle(&table).await;
                }
                Mend::Remake(sql) => {
                    self.copy_again(&stop, &sql).await;
                    self.lose_oracle().await;
                }
            }
            (mark, error) = self.outcome(mended.as_slice()).await;
        }
        match error {
            None => {
                self.check_rows(mark).await;
                if self.has_oracle && !self.oracle_agrees().await {
                    self.lose_oracle().await;
                }
            }
            Some(error) => {
                assert!(is_unclear(&error), "{} has stopped: {error}", self.name);
                // Tables that wait for their copy have no state to compare.
                let is_whole =
                    format!("SELECT tables = copied_tables FROM shardline.subscriptions WHERE name = '{}'", self.name);
                if self.clients.ours.row(&is_whole).await == "t" {
                    self.check_rows(mark).await;
                }
                assert!(
                    is_altered || !self.has_oracle || !self.oracle_agrees().await,
                    "only {} has stopped: {error}",
                    self.name
                );
                self.lose_oracle().await;
                self.clients.ours.run(&format!("DROP SUBSCRIPTION {}", self.name)).await;
                (self.has_ended, self.log) = (true, Vec::new());
            }
        }
    }

    async fn copy_again(&mut self, stop: &str, emptying: &str) {
        assert!(stop.contains("REFRESH PUBLICATION, and empty"), "{}: {stop}", self.name);
        let sql = format!("{emptying}; ALTER SUBSCRIPTION {} REFRESH PUBLICATION", self.name);
        self.clients.ours.run(&sql).await;
        self.log.push(format!("-- here: {sql}"));
    }

    /// PostgreSQL's subscriber goes on with wrong rows, so it is given the right ones.
    async fn mend_oracle(&self, table: &str) {
        if self.has_oracle && !self.oracle_agrees().await {
            let rows = self.clients.theirs.row(&format!("SELECT coalesce(jsonb_agg(it), '[]') FROM {table} it")).await;
            let fill = format!("INSERT INTO {table} SELECT * FROM jsonb_populate_recordset(NULL::{table}, '{rows}')");
            self.clients.peer.run(&format!("TRUNCATE {table}; {fill}")).await;
        }
    }

    async fn check_rows(&self, mark: u32) {
        let (query, expected) = &self.states[&mark];
        assert_eq!(&rows(&self.clients.ours, query).await, expected, "{} at mark {mark}", self.name);
    }

    async fn lose_oracle(&mut self) {
        if std::mem::take(&mut self.has_oracle) {
            self.clients.peer.run(&format!("ALTER SUBSCRIPTION {} DISABLE", self.name)).await;
        }
    }
}

async fn mark(client: &Client) -> u32 {
    client.row("SELECT coalesce(max(n), 0) FROM marks").await.parse().unwrap()
}

async fn rows(client: &Client, query: &str) -> Vec<String> {
    itertools::sorted(client.rows(query).await).collect()
}
