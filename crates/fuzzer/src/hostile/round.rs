//! Carries out one attack, and judges it.

use std::{
    fmt,
    fs::File,
    io::Read,
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use itertools::Itertools;
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{
    Registry, Target, TargetNode,
    attack::{Attack, Ending, Script},
    client::{self, Canceler, Client, Errors, PASSWORD, USER},
    known,
    messages::query,
    process::Processes,
    statements,
};

/// How long anything is waited for that should take a moment.
const PATIENCE: Duration = Duration::from_secs(15);

/// A cancel request that overtakes its statement is lost, so it is repeated.
const CANCEL_EVERY: Duration = Duration::from_millis(100);

/// Sizes are tried downward in these steps, each for this long, until the node does not refuse them.
const SCALE_STEP: f64 = 0.7;
const LEAST_SCALE: f64 = 1e-5;
const TRIAL_LASTS: Duration = Duration::from_millis(400);

/// The errors of a statement that is too large: beyond a limit, out of memory, or with too complex a pattern.
const TOO_LARGE: [&str; 6] = ["54000", "54001", "54011", "54023", "53200", "2201B"];

/// A setup that takes longer is canceled, and the attack goes ahead without it.
const SETUP_LASTS: Duration = Duration::from_secs(5);

/// An answer may take this many times as long as the work may go on. It is timed by the clock, on a shared machine.
const ANSWER_FACTOR: u32 = 5;

/// One attack may make all nodes together log this much.
const MOST_LOGGED_BYTES: usize = 1 << 20;

const INTERNAL_ERROR: &str = "XX000";
const MALFORMED: [&str; 7] = ["42601", "42883", "42P01", "42703", "42702", "42803", "0A000"];

/// A template may draw arguments whose types do not fit.
const TRIES_OF_TEMPLATE: u64 = 8;

/// A cluster under attack.
pub struct Siege {
    target: Target,
    registry: Registry,
    processes: Processes,
    /// Each is read up to where the last attack left it.
    logs: Vec<File>,
    stop_within: Duration,
}

#[derive(Default)]
pub struct Outcome {
    pub seed: u64,
    pub title: String,
    pub peak_bytes: usize,
    /// How long the nodes went on working after the clients stopped, if the attack had not ended before.
    pub stopped_after: Option<Duration>,
    pub errors: Errors,
    pub breaches: Vec<String>,
}

impl Siege {
    /// Makes the attacker's user, and the tables that attacks read.
    pub async fn begin(target: Target, registry: Registry, stop_within: Duration) -> Result<Self> {
        let mut admin = Client::connect(target.nodes[0].sql, &target.admin, &target.password).await?;
        let wide = (1..=1600).map(|at| if at < 100 { format!("x AS c{at}") } else { format!("NULL::int AS c{at}") });
        let long = format!("repeat(md5(x::text), {})", target.budget_bytes / 160 / 32);
        for sql in [
            format!("CREATE USER {USER} PASSWORD '{PASSWORD}' RIGHTS write"),
            "CREATE TABLE small AS SELECT x FROM generate_series(1, 1000) x".into(),
            "CREATE TABLE big AS SELECT x, x % 2 AS hot, md5(x::text) AS s FROM generate_series(1, 300000) x".into(),
            format!("CREATE TABLE long AS SELECT x, {long} AS v FROM small WHERE x <= 100"),
            format!("CREATE TABLE wide AS SELECT {} FROM small", wide.format(", ")),
        ] {
            admin.run(&sql).await?;
        }
        let processes = Processes::watch(target.nodes.iter().map(|node| node.pid).collect(), target.budget_bytes);
        let logs = target.nodes.iter().map(|node| File::open(&node.log)).try_collect()?;
        Ok(Self { target, registry, processes, logs, stop_within })
    }

    /// After a breach the cluster may be of no more use.
    pub async fn attack(&mut self, seed: u64) -> Outcome {
        let (registry, budget_bytes) = (self.registry.clone(), self.target.budget_bytes);
        self.judge(seed, |scale| Attack::new(seed, scale, &registry, budget_bytes)).await
    }

    /// One of those that once made a breach. `number` is below `KNOWN_ATTACKS`.
    pub async fn known_attack(&mut self, number: usize) -> Outcome {
        self.judge(known::attack(number).0, |_| known::attack(number).1).await
    }

    async fn judge(&mut self, seed: u64, at_scale: impl Fn(f64) -> Attack) -> Outcome {
        let mut outcome = Outcome { seed, ..Outcome::default() };
        if let Err(error) = self.carry_out(at_scale, &mut outcome).await {
            outcome.breaches.push(format!("{error:#}"));
        }
        outcome.peak_bytes = self.processes.take_peak_bytes();
        let mut logged = Vec::new();
        self.logs.iter_mut().for_each(|log| drop(log.read_to_end(&mut logged)));
        let logged = String::from_utf8_lossy(&logged);
        let breaches = [
            (outcome.peak_bytes > self.target.budget_bytes).then(|| "a node passed its budget".into()),
            outcome.stopped_after.filter(|&it| it > self.stop_within).map(|_| "a node did not stop in time".into()),
            (!self.processes.are_alive()).then(|| "a node has ended".into()),
            logged.find("panicked").map(|at| format!("a node {:.300}", logged[at..].replace('\n', " "))),
            (logged.len() > MOST_LOGGED_BYTES).then(|| format!("the nodes logged {} bytes", logged.len())),
            outcome.errors.get(INTERNAL_ERROR).map(|message| format!("an internal error: {message}")),
            outcome.errors.get(client::DROPPED).cloned(),
        ];
        outcome.breaches.extend(breaches.into_iter().flatten());
        outcome
    }

    async fn carry_out(&self, at_scale: impl Fn(f64) -> Attack, outcome: &mut Outcome) -> Result<()> {
        let mut scale = 1.0;
        let attack = loop {
            let attack = at_scale(scale);
            outcome.title = attack.to_string();
            if !self.is_too_large(&attack, outcome).await.context("from one connection")? || scale < LEAST_SCALE {
                break attack;
            }
            scale *= SCALE_STEP;
        };
        // What a setup left to compact is not this attack's work.
        self.processes.until_quiet(&self.processes.mark(), PATIENCE).await?;
        let (errors, health) = tokio::join!(self.assault(&attack, outcome), self.stay_alive(attack.lasts));
        outcome.errors.append(&mut errors?);
        health?;
        // The attack may have ended with an error while its work goes on.
        let worked_on = self.processes.until_quiet(&self.processes.mark(), PATIENCE).await?;
        outcome.stopped_after = outcome.stopped_after.max(Some(worked_on).filter(|&it| it > self.stop_within));
        self.serves().await.context("afterwards")
    }

    /// Commits the attack's setup, and tries it from one connection if it seeks the node's limit.
    async fn is_too_large(&self, attack: &Attack, outcome: &mut Outcome) -> Result<bool> {
        let setup = attack.setup.iter().map(|sql| Attack::alone(Script::Statement(query(sql).into()), SETUP_LASTS));
        for step in setup.chain(attack.seeks_limit.then(|| Attack::alone(attack.script.clone(), TRIAL_LASTS))) {
            let errors = self.assault(&step, outcome).await?;
            let is_refused = errors.keys().any(|state| TOO_LARGE.contains(&state.as_str()));
            outcome.errors.extend(errors.into_iter().filter(|(state, _)| state == INTERNAL_ERROR));
            if is_refused {
                return Ok(attack.seeks_limit);
            }
        }
        Ok(false)
    }

    /// Lets the clients attack, stops them, and notes how long the nodes work on. Gives the errors that they met.
    async fn assault(&self, attack: &Attack, outcome: &mut Outcome) -> Result<Errors> {
        let errors = Arc::new(Mutex::new(Errors::new()));
        let (mut clients, cancelers) = self.start_clients(attack, outcome.seed, &errors).await?;
        if timeout(attack.lasts, all_of(&mut clients)).await.is_err() {
            let (stopped, answer_within) = (self.processes.mark(), self.stop_within * ANSWER_FACTOR);
            let cancel = async {
                loop {
                    if attack.ending == Ending::Cancel {
                        join_all(cancelers.iter().map(Canceler::cancel)).await;
                    }
                    sleep(CANCEL_EVERY).await;
                }
            };
            let is_answered = matches!(attack.ending, Ending::Leave | Ending::Stall)
                || tokio::select! {
                    answered = timeout(answer_within, all_of(&mut clients)) => answered.is_ok(),
                    () = cancel => false,
                };
            clients.shutdown().await;
            let worked_on = self.processes.until_quiet(&stopped, PATIENCE).await?;
            outcome.stopped_after = outcome.stopped_after.max(Some(worked_on));
            ensure!(is_answered, "a statement had no answer {answer_within:?} after its {:?}", attack.ending);
        }
        Ok(std::mem::take(&mut errors.lock().expect("no client panics")))
    }

    /// The threads that keep a node in the cluster also answer its health check, so no attack may delay that.
    async fn stay_alive(&self, lasts: Duration) -> Result<()> {
        sleep(lasts.min(TRIAL_LASTS).max(lasts / 4)).await;
        let checks = self.target.nodes.iter().map(|node| client::http(node.http, "GET /health", ""));
        let answers = timeout(self.stop_within * ANSWER_FACTOR, try_join_all(checks)).await;
        answers.context("a health check got no answer during the attack")?.map(drop)
    }

    /// The templates that the nodes reject as malformed or unsupported even at their smallest. They attack nothing.
    pub async fn dead_templates(&self) -> Result<Vec<&'static str>> {
        let mut dead = Vec::new();
        'templates: for template in statements::shapes() {
            for seed in 0..TRIES_OF_TEMPLATE {
                let attack = Attack::smallest(template, seed, &self.registry, self.target.budget_bytes);
                let (mut client, mut errors) = (self.log_in(self.node(0).sql, 0).await?, Errors::new());
                for sql in attack {
                    // Malformed SQL is rejected at once. What runs for longer is sound.
                    let Ok(reply) = timeout(TRIAL_LASTS / 4, client.ask(&query(&sql))).await else { break };
                    errors.extend(reply.errors);
                }
                if !errors.keys().any(|state| MALFORMED.contains(&state.as_str())) {
                    continue 'templates;
                }
            }
            dead.push(template);
        }
        self.processes.until_quiet(&self.processes.mark(), PATIENCE).await?;
        Ok(dead)
    }

    /// All log in first, so that they attack at the same moment.
    async fn start_clients(
        &self,
        attack: &Attack,
        seed: u64,
        errors: &Arc<Mutex<Errors>>,
    ) -> Result<(JoinSet<()>, Vec<Canceler>)> {
        let nodes = (0..attack.clients as u64).map(|at| self.node(seed + if attack.on_one_node { 0 } else { at }));
        let millis = if attack.ending == Ending::Timeout { attack.lasts.as_millis() as u32 } else { 0 };
        let (mut clients, mut cancelers, reads) = (JoinSet::new(), Vec::new(), attack.ending != Ending::Stall);
        match attack.script.clone() {
            Script::Statement(bytes) | Script::Messages(bytes) => {
                let logins = join_all(nodes.map(|node| self.log_in(node.sql, millis))).await;
                let (admitted, mut refused): (Vec<_>, Vec<_>) = logins.into_iter().partition_result();
                if admitted.is_empty() {
                    return Err(refused.remove(0).context("no client could log in"));
                }
                let awaits_answer = reads && matches!(attack.script, Script::Statement(_));
                for mut client in admitted {
                    cancelers.push(client.canceler.clone());
                    let (bytes, errors) = (bytes.clone(), errors.clone());
                    let report =
                        move |state, message| drop(errors.lock().expect("no client panics").insert(state, message));
                    clients.spawn(async move {
                        match awaits_answer {
                            true => client.ask(&bytes).await.errors.into_iter().for_each(|it| report(it.0, it.1)),
                            false => client.pour(&bytes, reads, report).await,
                        }
                    });
                }
            }
            Script::Stranger(bytes) => nodes.for_each(|node| {
                let (address, bytes) = (node.sql, bytes.clone());
                clients.spawn(async move { drop(client::pour_raw(address, &bytes, reads).await) });
            }),
            Script::Http(bytes) => {
                let address = self.node(seed).http;
                let token = client::http(address, "POST /api/login", client::BASIC_LOGIN).await?;
                let text: Arc<str> = String::from_utf8_lossy(&bytes).replace("TOKEN", token.trim_matches('"')).into();
                for text in std::iter::repeat_n(text, attack.clients) {
                    clients.spawn(async move { drop(client::pour_raw(address, text.as_bytes(), reads).await) });
                }
            }
            Script::Flight(script) => nodes.for_each(|node| {
                let (address, script, errors) = (node.flight, script.clone(), errors.clone());
                clients.spawn(async move {
                    let failures = script.run(address, reads).await.unwrap_or_default();
                    errors.lock().expect("no client panics").extend(failures);
                });
            }),
        }
        Ok((clients, cancelers))
    }

    /// Every node answers the admin rightly, and counts every other as a sound member.
    async fn serves(&self) -> Result<()> {
        let Target { nodes, admin, password, .. } = &self.target;
        let ask = async |node: &TargetNode| {
            let mut client = Client::connect(node.sql, admin, password).await?;
            let count =
                client.run("SELECT count(*) FROM small a JOIN small b ON a.x = b.x + 1 WHERE a.x <= 1000").await?;
            ensure!(count == "999", "the admin's join counted {count} rows, not 999");
            let up = client.run("SELECT count(*) FROM shardline.nodes WHERE state = 'up'").await?;
            ensure!(up == nodes.len().to_string(), "only {up} nodes are up");
            Ok(())
        };
        timeout(PATIENCE, try_join_all(nodes.iter().map(ask))).await.context("the admin got no answer")?.map(drop)
    }

    async fn log_in(&self, address: SocketAddr, timeout_millis: u32) -> Result<Client> {
        let login = tokio::spawn(async move {
            let mut client = Client::connect(address, USER, PASSWORD).await?;
            client.run(&format!("SET search_path = scratch, public; SET statement_timeout = {timeout_millis}")).await?;
            Ok(client)
        });
        timeout(PATIENCE, login).await.context("a login got no answer")??
    }

    fn node(&self, number: u64) -> &TargetNode {
        &self.target.nodes[number as usize % self.target.nodes.len()]
    }
}

async fn all_of(clients: &mut JoinSet<()>) {
    while clients.join_next().await.is_some() {}
}

impl fmt::Display for Attack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { clients, ending, lasts, title, .. } = self;
        write!(f, "{clients} clients, {ending:?} after {lasts:?}: {:.900}", title.replace('\n', "\\n"))
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, title, peak_bytes, stopped_after, errors, breaches } = self;
        write!(
            f,
            "seed {seed}: {title}\n  peak {} MiB, stopped after {stopped_after:.2?}, {errors:?}",
            peak_bytes >> 20
        )?;
        breaches.iter().try_for_each(|breach| write!(f, "\n  BREACH: {breach}"))
    }
}
