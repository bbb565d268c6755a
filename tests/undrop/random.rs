//! Random transactions of clones, renames, swaps, keys, partitions, drops and UNDROPs, against a model.
//!
//! One that runs alone must do just what the model does. One that stays open while others commit may fail. If it commits,
//! it must fit in after them, and its clones and UNDROPs must have got what its snapshot had.

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::harness::{Client, Cluster};

const SEEDS: u64 = 8;
const STEPS: usize = 100;
const NAMES: [&str; 3] = ["a", "b", "c"];

type Name = &'static str;

#[derive(Clone, Debug, PartialEq)]
struct Table {
    /// No other table has it. It is also the `k` of a first row.
    tag: i64,
    /// The values of `k`, in order.
    rows: Vec<i64>,
    has_key: bool,
    partitions: Vec<String>,
}

#[derive(Clone, Debug)]
enum Statement {
    Create { name: Name, tag: i64, is_partitioned: bool },
    Clone { name: Name, source: Name, tag: i64 },
    Insert(Name, i64),
    AddKey(Name),
    Rename(Name, Name),
    DropPartition(Name, String),
    Drop { name: Name, purges: bool },
    Undrop(Name),
}

#[derive(Clone, Default)]
struct World {
    tables: BTreeMap<Name, Table>,
    /// Those that can come back, the last at the end.
    dropped: BTreeMap<Name, Vec<Table>>,
}

#[derive(Clone)]
struct Transaction {
    committed: World,
    world: World,
    statements: Vec<Statement>,
    /// What its clones and UNDROPs have got.
    got: Vec<Table>,
    changed_tags: BTreeSet<i64>,
    dropped_names: BTreeSet<Name>,
}

impl Transaction {
    fn on(world: &World) -> Self {
        let (statements, got, changed_tags, dropped_names) = Default::default();
        Self { committed: world.clone(), world: world.clone(), statements, got, changed_tags, dropped_names }
    }

    fn change(&mut self, name: Name) -> Option<&mut Table> {
        let table = self.world.tables.get_mut(name)?;
        self.changed_tags.insert(table.tag);
        Some(table)
    }

    fn add(&mut self, name: Name, table: Table) -> Option<()> {
        self.changed_tags.insert(table.tag);
        self.world.tables.insert(name, table).is_none().then_some(())
    }

    /// None if the statement must fail.
    fn run(&mut self, statement: &Statement) -> Option<()> {
        self.statements.push(statement.clone());
        match *statement {
            Statement::Create { name, tag, is_partitioned } => {
                let partitions = ["high", "low"].iter().filter(|_| is_partitioned).map(|it| format!("{it}{tag}"));
                self.add(name, Table { tag, rows: vec![-tag, tag], has_key: false, partitions: partitions.collect() })
            }
            Statement::Clone { name, source, tag } => {
                let source = self.world.tables.get(source)?.clone();
                self.got.push(source.clone());
                self.add(name, Table { tag, partitions: Vec::new(), ..source })
            }
            Statement::Insert(name, k) => {
                let table = self.change(name).filter(|it| !(it.has_key && it.rows.contains(&k)))?;
                table.rows.insert(table.rows.partition_point(|&it| it < k), k);
                Some(())
            }
            Statement::AddKey(name) => {
                let table = self.change(name).filter(|it| !it.has_key && it.rows.is_sorted_by(|a, b| a < b))?;
                table.has_key = true;
                Some(())
            }
            Statement::Rename(old, new) => self.world.tables.remove(old).and_then(|table| self.add(new, table)),
            Statement::DropPartition(name, ref partition) => {
                let table = self.change(name)?;
                table.rows.retain(|&k| k > 0);
                table.partitions.pop_if(|last| last == partition).map(drop)
            }
            Statement::Drop { name, purges } => {
                let tag = self.world.tables.remove(name)?.tag;
                let kept = self.committed.tables.values().find(|it| it.tag == tag).filter(|_| !purges);
                let earlier = self.world.dropped.entry(name).or_default();
                if !self.dropped_names.insert(name) || kept.is_none() {
                    earlier.clear();
                }
                earlier.extend(kept.cloned());
                Some(())
            }
            Statement::Undrop(name) => {
                let table = self.world.dropped.get_mut(name).filter(|_| !self.dropped_names.contains(name))?.pop()?;
                self.got.push(table.clone());
                self.add(name, table)
            }
        }
    }
}

impl Statement {
    fn text(&self) -> String {
        match self {
            Self::Create { name, tag, is_partitioned } => {
                let partition =
                    |side, bounds| format!("CREATE TABLE {side}{tag} PARTITION OF {name} FOR VALUES {bounds}");
                let (low, high) =
                    (partition("low", "FROM (MINVALUE) TO (0)"), partition("high", "FROM (0) TO (MAXVALUE)"));
                let layout =
                    if *is_partitioned { format!("PARTITION BY RANGE (k); {low}; {high}") } else { String::new() };
                format!("CREATE TABLE {name} (k int, n serial) {layout}; INSERT INTO {name} VALUES (-{tag}), ({tag})")
            }
            Self::Clone { name, source, .. } => format!("CREATE TABLE {name} CLONE {source}"),
            Self::Insert(name, k) => format!("INSERT INTO {name} VALUES ({k})"),
            Self::AddKey(name) => format!("ALTER TABLE {name} ADD PRIMARY KEY (k)"),
            Self::Rename(old, new) => format!("ALTER TABLE {old} RENAME TO {new}"),
            Self::DropPartition(_, partition) => format!("DROP TABLE {partition}"),
            Self::Drop { name, purges } => format!("DROP TABLE {name} {}", if *purges { "PURGE" } else { "" }),
            Self::Undrop(name) => format!("UNDROP TABLE {name}"),
        }
    }
}

struct Story {
    random: StdRng,
    world: World,
    last_tag: i64,
    log: String,
}

impl Story {
    /// Most of them can succeed.
    fn invent(&mut self, open: &Transaction) -> Vec<Statement> {
        self.last_tag += 1;
        let (tag, random) = (self.last_tag, &mut self.random);
        let [name, other] = NAMES.choose_multiple_array(random).unwrap();
        let (way, tables) = (random.random_range(0..12), &open.world.tables);
        let Some(table) = tables.get(name) else {
            let has_source = tables.get(other).is_some_and(|it| !open.changed_tags.contains(&it.tag));
            let has_dropped = open.world.dropped.get(name).is_some_and(|it| !it.is_empty());
            return vec![match way {
                0 | 1 => Statement::Undrop(name),
                2..7 if has_dropped => Statement::Undrop(name),
                5..10 if has_source => Statement::Clone { name, source: other, tag },
                _ => Statement::Create { name, tag, is_partitioned: random.random() },
            }];
        };
        // A table that comes back and goes again in one transaction keeps the state and the name of its earlier drop.
        let has_come_back = open.committed.dropped.values().flatten().any(|it| it.tag == table.tag);
        match way {
            0 if !table.has_key => vec![Statement::Insert(name, *table.rows.last().unwrap())],
            1 | 2 if !table.has_key => vec![Statement::AddKey(name)],
            3 if table.partitions.len() == 2 => vec![Statement::DropPartition(name, table.partitions[1].clone())],
            4 | 5 if tables.contains_key(other) => [(name, "swapped"), (other, name), ("swapped", other)]
                .map(|(old, new)| Statement::Rename(old, new))
                .into(),
            4 | 5 => vec![Statement::Rename(name, other)],
            6..11 if !has_come_back => vec![Statement::Drop { name, purges: random.random_ratio(1, 12) }],
            _ => vec![Statement::Insert(name, tag)],
        }
    }

    async fn send(&mut self, client: &Client, text: &str) -> Option<String> {
        let state = client.simple_query(text).await.err().map(|error| error.code().unwrap().code().to_owned());
        self.log += &format!("{text}; -- {state:?}\n");
        state
    }

    /// None if a statement has failed, as the model says that it must.
    async fn begin(&mut self, client: &Client) -> Option<Transaction> {
        let mut open = Transaction::on(&self.world);
        self.send(client, "BEGIN").await;
        for _ in 0..*[1, 1, 2, 3, 5].choose(&mut self.random).unwrap() {
            for statement in self.invent(&open) {
                let has_failed = self.send(client, &statement.text()).await.is_some();
                assert_eq!(has_failed, open.run(&statement).is_none(), "{}", self.log);
                if has_failed {
                    self.send(client, "ROLLBACK").await;
                    return None;
                }
            }
        }
        Some(open)
    }

    async fn step(&mut self, [client, other]: &[Client; 2]) {
        let Some(open) = self.begin(client).await else { return };
        let others = *[0, 0, 1, 2, 3].choose(&mut self.random).unwrap();
        for _ in 0..others {
            if let Some(done) = self.begin(other).await {
                assert_eq!(self.send(other, "COMMIT").await, None, "{}", self.log);
                self.world = done.world;
            }
        }
        if let Some(state) = self.send(client, "COMMIT -- of the first").await {
            return assert!(others > 0 && ["40001", "42P01", "42P07", "23505"].contains(&&*state), "{}", self.log);
        }
        let mut again = Transaction::on(&self.world);
        assert!(open.statements.iter().all(|it| again.run(it).is_some()) && again.got == open.got, "{}", self.log);
        self.world = again.world;
    }

    async fn check(&self, client: &Client) {
        let listed =
            "SELECT tablename FROM pg_tables WHERE schemaname = current_schema() AND length(tablename) = 1 ORDER BY 1";
        assert_eq!(client.rows(listed).await, Vec::from_iter(self.world.tables.keys().copied()), "{}", self.log);
        for (name, Table { rows, has_key, partitions, .. }) in &self.world.tables {
            let found = format!(
                "SELECT k FROM {name} ORDER BY k; SELECT count(DISTINCT n) FROM {name};
                SELECT count(*) FROM pg_constraint WHERE conrelid = '{name}'::regclass AND contype = 'p';
                SELECT inhrelid::regclass::text FROM pg_inherits WHERE inhparent = '{name}'::regclass ORDER BY 1"
            );
            let numbers = rows.iter().copied().chain([rows.len() as i64, (*has_key).into()]);
            let expected = Vec::from_iter(numbers.map(|it| it.to_string()).chain(partitions.clone()));
            assert_eq!(client.rows(&found).await, expected, "{name}, after\n{}", self.log);
        }
    }
}

#[tokio::test]
async fn every_transaction_fits_the_model() {
    let cluster = Cluster::start(2).await;
    let tell = async |seed| {
        let clients = [cluster.connect(1).await, cluster.connect(2).await];
        for client in &clients {
            client.run(&format!("CREATE SCHEMA IF NOT EXISTS seed{seed}; SET search_path = seed{seed}")).await;
        }
        let mut story =
            Story { random: StdRng::seed_from_u64(seed), world: World::default(), last_tag: 0, log: String::new() };
        for _ in 0..STEPS {
            story.step(&clients).await;
            story.check(&clients[1]).await;
        }
    };
    for seed in 0..SEEDS {
        tell(seed).await;
    }
}
