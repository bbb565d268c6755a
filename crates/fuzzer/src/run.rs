//! A campaign: many seeds at once, each query under several plans.

use std::{collections::HashSet, fs, path::PathBuf, sync::Mutex};

use anyhow::{Context, Result, anyhow};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use itertools::Itertools;
use tokio_postgres::Client;

use crate::{
    answer::{self, Expected, NodeClient, Refusal, Verdict, connect},
    dice::Dice,
    generate::{self, Query},
    probe::Probe,
    shrink,
    tally::{Tally, count},
    world::World,
};

/// Enough that loading the tables is a small part of the work.
pub const QUERIES_PER_SEED: u64 = 400;

/// A probe reads no table and runs once, so these cost little beside the queries.
const PROBES_PER_SEED: u64 = 2000;

/// Those that follow them write into a table, and so take longer.
const STORING_PROBES_PER_SEED: u64 = 20;

/// One query in so many is also explained, to count what the plans contain.
const EXPLAIN_EVERY: u64 = 8;

const REPORT_EVERY: u64 = 1000;

/// Random conditions often leave no rows, and a wrong plan easily gets that right. This share of such queries is asked.
const BLANK_PERCENT: u64 = 20;

/// A query that takes PostgreSQL longer is skipped. It compiles nothing, because that takes longer than it saves.
const ORACLE_SETTINGS: &str = "SET statement_timeout = '2s'; SET TimeZone = 'UTC'; SET jit = off; \
    SET max_parallel_workers_per_gather = 0; SET work_mem = '64MB'";

pub struct Campaign {
    /// Sorts by bytes, and has the cases and classes of C.UTF-8.
    pub postgres: String,
    /// The nodes of each cluster.
    pub clusters: Vec<Vec<String>>,
    pub first_seed: u64,
    pub queries: u64,
    /// How many seeds are worked on at once.
    pub jobs: usize,
    /// `name=value`, for every connection to Shardline.
    pub settings: Vec<String>,
    pub max_failures: u64,
    /// Where shrunk failures go.
    pub out: PathBuf,
}

/// One way to ask a query.
#[derive(Clone)]
pub struct Variant {
    pub cluster: usize,
    pub node: usize,
    pub settings: String,
}

/// Connections to PostgreSQL and to every node.
pub struct Clients {
    pub postgres: Client,
    pub clusters: Vec<Vec<NodeClient>>,
}

impl Campaign {
    pub async fn run(&self) -> Result<Tally> {
        self.check_oracle().await?;
        let tally = Mutex::new(Tally::default());
        let seeds = stream::iter(self.first_seed..).take_while(|_| std::future::ready(!self.is_over(&tally)));
        let run = async |seed| self.run_seed(seed, &tally).await.with_context(|| format!("seed {seed}"));
        seeds.map(run).buffer_unordered(self.jobs).try_collect::<()>().await?;
        Ok(tally.into_inner()?)
    }

    async fn check_oracle(&self) -> Result<()> {
        let row = connect(&self.postgres).await?.query_one("SELECT right('abc', -2147483647 - 1)", &[]).await?;
        let advice = "this PostgreSQL gives a wrong answer to right('abc', -2147483648): install 15.20 or later";
        anyhow::ensure!(row.get::<_, &str>(0).is_empty(), advice);
        Ok(())
    }

    fn is_over(&self, tally: &Mutex<Tally>) -> bool {
        update(tally, |it| it.queries >= self.queries || it.failures >= self.max_failures)
    }

    async fn run_seed(&self, seed: u64, tally: &Mutex<Tally>) -> Result<()> {
        self.probe(seed, tally).await?;
        let (world, clients) = (World::new(seed), self.connect().await?);
        clients.load(&world, &(0..self.clusters.len()).collect_vec()).await?;
        for number in (0..QUERIES_PER_SEED).take_while(|_| !self.is_over(tally)) {
            let dice = Dice::new(seed, number, HashSet::new());
            let query = generate::query(&dice, &world.relations);
            let expected = match clients.expected(&query).await {
                Ok(expected) => expected,
                Err(error) if ["lost", "hung"].contains(&error.state.as_str()) => return Err(failed(error)),
                Err(error) => {
                    let reason = error.message.split('"').step_by(2).join("_");
                    update(tally, |it| count(&mut it.skipped, reason));
                    continue;
                }
            };
            if expected.is_blank() && !dice.chance(BLANK_PERCENT) {
                update(tally, |it| count(&mut it.skipped, "no rows"));
                continue;
            }
            let variants = self.variants(&dice);
            let Some((variant, sort, details)) = clients.ask_all(&query, &expected, &variants, number, tally).await
            else {
                continue;
            };
            let asked = update(tally, |it| {
                it.failures += 1;
                it.queries
            });
            let nodes = self.clusters[variant.cluster].len();
            let title = format!("Seed {seed}, query {number}, {nodes} nodes: {sort}: {details}");
            println!("FAILED after {asked} queries. {title}");
            let file = self.out.join(format!("fuzz-{seed}-{number}.slt"));
            fs::create_dir_all(&self.out)?;
            let mut case = shrink::Case { world: world.clone(), query, expected, variant, sort, details };
            // Written first as it is, in case shrinking brings a node down.
            fs::write(&file, case.to_slt(&title))?;
            case.shrink(&clients, number).await?;
            fs::write(&file, case.to_slt(&title))?;
            println!("  shrunk to {}: {}", file.display(), case.query.sql);
        }
        clients.unload(&world, &(0..self.clusters.len()).collect_vec()).await
    }

    /// On connections of its own, since each probe sets the time zone.
    async fn probe(&self, seed: u64, tally: &Mutex<Tally>) -> Result<()> {
        let (postgres, node) = (connect(&self.postgres).await?, NodeClient::connect(&self.clusters[0][0], "").await?);
        postgres.batch_execute(ORACLE_SETTINGS).await?;
        let (storing, table) = (QUERIES_PER_SEED + PROBES_PER_SEED, format!("w{seed}_stored"));
        for number in (QUERIES_PER_SEED..storing + STORING_PROBES_PER_SEED).take_while(|_| !self.is_over(tally)) {
            let (dice, client) = (Dice::new(seed, number, HashSet::new()), node.client().await);
            let probe = if number < storing { Probe::new(&dice) } else { Probe::stored(&dice, &table) };
            let (expected, actual) = tokio::join!(probe.ask(&postgres), probe.ask(&client));
            match &expected {
                Err(error) if ["lost", "hung"].contains(&error.state.as_str()) => return Err(failed(error.clone())),
                Err(error) if error.state == "57014" => continue,
                _ => update(tally, |it| it.probes += 1),
            }
            match probe.judge(&expected, &actual) {
                Verdict::Same | Verdict::Excused(_) => {}
                Verdict::Refused(state) => update(tally, |it| count(&mut it.unanswered_probes, state)),
                Verdict::Failed(sort, details) => {
                    update(tally, |it| it.failures += 1);
                    let title = format!("Seed {seed}, probe {number}: {sort}: {details}");
                    println!("FAILED. {title}\n  {}; {}", probe.setting, probe.sql);
                    fs::create_dir_all(&self.out)?;
                    let file = self.out.join(format!("fuzz-{seed}-{number}.slt"));
                    fs::write(file, format!("# {title}\n\n{}", probe.to_slt(&expected)))?;
                }
            }
        }
        for client in [&postgres, &*node.client().await] {
            answer::rows(client, &format!("DROP TABLE IF EXISTS {table}")).await.map_err(failed)?;
        }
        Ok(())
    }

    async fn connect(&self) -> Result<Clients> {
        let postgres = connect(&self.postgres).await?;
        postgres.batch_execute(ORACLE_SETTINGS).await?;
        let set = |setting: &String| setting.split_once('=').map(|(name, value)| format!("SET {name} = '{value}';"));
        let settings: String =
            self.settings.iter().map(set).collect::<Option<_>>().context("a setting is NAME=VALUE")?;
        let node = async |dsn: &String| NodeClient::connect(dsn, &settings).await;
        let clusters = try_join_all(self.clusters.iter().map(|nodes| try_join_all(nodes.iter().map(node)))).await?;
        Ok(Clients { postgres, clusters })
    }

    /// Every strategy, and wrong estimates with and without the means to notice them, dealt out over the clusters.
    fn variants(&self, dice: &Dice) -> Vec<Variant> {
        let wrong = || dice.pick(&["0.0001", "0.01", "100", "100000"]);
        let any = || dice.pick(&["on", "off"]);
        let plans = [
            ("auto", "on", "1"),
            ("broadcast", any(), "1"),
            ("shuffle", any(), "1"),
            ("lookup", "on", "1"),
            ("auto", "on", wrong()),
            ("auto", "off", wrong()),
        ];
        let first = dice.below(self.clusters.len());
        let variant = |(at, (strategy, adaptive, scale)): (usize, _)| {
            let cluster = (first + at) % self.clusters.len();
            // Most ways to send less pay only on large tables, and some only when their rivals are away.
            let size = dice.pick(&[1, 30, 1000, 100_000]);
            // On two or three nodes, reading local replicas would leave the other techniques little to do.
            let rivals = ["local_copies, reduction", "local_copies, early_aggregation, few_receivers"];
            let without = dice.pick(&["none", "none", "local_copies", rivals[0], rivals[1]]);
            let stops = dice.pick(&["off", "off", "on"]);
            let node = dice.below(self.clusters[cluster].len());
            let always_keeps = self.settings.iter().any(|it| it == "shardline.keep_work=always");
            let keeps = if always_keeps || (first + node + at).is_multiple_of(3) { "always" } else { "on" };
            let settings = format!(
                "SET shardline.join_strategy = {strategy}; SET shardline.adaptive = {adaptive}; \
                 SET shardline.estimate_scale = {scale}; SET shardline.size_scale = {size}; \
                 SET shardline.without = '{without}'; SET shardline.random_stops = {stops}; \
                 SET shardline.keep_work = {keeps}"
            );
            Variant { cluster, node, settings }
        };
        plans.into_iter().enumerate().map(variant).collect()
    }
}

impl Clients {
    pub async fn load(&self, world: &World, clusters: &[usize]) -> Result<()> {
        self.unload(world, clusters).await?;
        let script = [world.statements(false), world.indexes()].concat().join("; ");
        let script = format!("SET LOCAL statement_timeout = 0; {script}");
        answer::rows(&self.postgres, &script).await.map_err(failed).context("loading PostgreSQL")?;
        let statements = world.statements(true);
        let load = async |&cluster: &usize| {
            for (at, (statement, node)) in (0..).zip(statements.iter().zip(self.clusters[cluster].iter().cycle())) {
                // The tables are so small that no row would otherwise be read from a segment.
                let inline = if Dice::new(world.seed, at, HashSet::new()).below(2) == 0 { "on" } else { "off" };
                let statement = &format!("SET LOCAL shardline.inline = {inline}; {statement}");
                let start = || statement.chars().take(2000).collect::<String>();
                answer::rows(&*node.client().await, statement).await.map_err(failed).with_context(start)?;
            }
            anyhow::Ok(())
        };
        try_join_all(clusters.iter().map(load)).await.map(drop)
    }

    pub async fn unload(&self, world: &World, clusters: &[usize]) -> Result<()> {
        let sql = world.drop_statement();
        answer::rows(&self.postgres, &format!("SET LOCAL statement_timeout = 0; {sql}")).await.map_err(failed)?;
        let drops =
            clusters.iter().map(async |&cluster| answer::rows(&*self.clusters[cluster][0].client().await, &sql).await);
        try_join_all(drops).await.map(drop).map_err(failed)
    }

    /// Fails if PostgreSQL does not accept the query, or takes too long.
    pub async fn expected(&self, query: &Query) -> Result<Expected, Refusal> {
        let (types, rows) =
            tokio::join!(answer::types(&self.postgres, &query.sql), answer::rows(&self.postgres, &query.sql));
        match rows {
            Err(error) if !(error.is_about_data() && query.may_fail) => Err(error),
            rows => Ok(Expected { types: types?, rows }),
        }
    }

    pub async fn ask(&self, query: &Query, expected: &Expected, variant: &Variant, with_types: bool) -> Verdict {
        let client = &*self.clusters[variant.cluster][variant.node].client().await;
        let rows = answer::rows(client, &format!("{}; {}", variant.settings, query.sql)).await;
        if with_types && rows.is_ok() {
            match answer::types(client, &query.sql).await {
                Ok(types) if types == expected.types => {}
                types => return Verdict::Failed("wrong types".into(), format!("{types:?} for {:?}", expected.types)),
            }
        }
        expected.judge(query, rows)
    }

    /// Counts the query, and gives its first failure.
    async fn ask_all(
        &self,
        query: &Query,
        expected: &Expected,
        variants: &[Variant],
        number: u64,
        tally: &Mutex<Tally>,
    ) -> Option<(Variant, String, String)> {
        update(tally, |it| {
            it.queries += 1;
            if it.queries.is_multiple_of(REPORT_EVERY) {
                println!("{} queries, {} failed", it.queries, it.failures);
            }
            it.with_rows += u64::from(!expected.is_blank());
        });
        let mut excuse = None;
        for (at, variant) in variants.iter().enumerate() {
            update(tally, |it| it.runs += 1);
            match self.ask(query, expected, variant, at == 0).await {
                Verdict::Same => {}
                Verdict::Excused(reason) => excuse = Some(reason),
                Verdict::Refused(message) => {
                    update(tally, |it| count(&mut it.refused, message));
                    return None;
                }
                Verdict::Failed(sort, details) => return Some((variant.clone(), sort, details)),
            }
        }
        if let Some(reason) = excuse {
            update(tally, |it| count(&mut it.excused, reason));
        } else if number.is_multiple_of(EXPLAIN_EVERY) && !query.may_fail {
            let variant = &variants[number as usize % variants.len()];
            let sql = format!("{}; EXPLAIN ANALYZE {}", variant.settings, query.sql);
            match answer::rows(&*self.clusters[variant.cluster][variant.node].client().await, &sql).await {
                Ok(lines) => update(tally, |it| it.count_plan(&lines.into_iter().flatten().flatten().collect_vec())),
                Err(error) => return Some((variant.clone(), "error in EXPLAIN ANALYZE".into(), error.message)),
            }
        }
        None
    }
}

fn update<T>(tally: &Mutex<Tally>, change: impl FnOnce(&mut Tally) -> T) -> T {
    change(&mut tally.lock().expect("nothing panics while it counts"))
}

fn failed(error: Refusal) -> anyhow::Error {
    anyhow!("{}: {}", error.state, error.message)
}
