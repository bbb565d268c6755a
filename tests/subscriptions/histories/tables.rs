//! Random tables of the source, and random changes of their rows and definitions.

use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

/// A value that the source stores apart from its row.
const LARGE: &str = "(SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 100))";

#[derive(Clone)]
pub struct Table {
    pub name: String,
    /// Beside `id`, `p` and `large`. There are at least two, and all have this type.
    columns: Vec<String>,
    ty: &'static str,
    /// The name that its partitions' names begin with, and their number. Each has one value of `p`.
    partitions: Option<(String, u32)>,
    /// What makes a partition's replica identity, if the root does not.
    own_identity: Option<&'static str>,
    /// On the subscribers.
    has_key: bool,
}

/// What an admin must do about a change of a definition.
pub enum Mend {
    Nothing,
    Same,
    /// This table must be copied again.
    Copy(String),
    /// This statement makes the table anew, and it must then be copied.
    Remake(String),
}

const KEY: &str = "ADD PRIMARY KEY (id, p)";
const FULL: &str = "REPLICA IDENTITY FULL";

impl Table {
    /// With the statements that make it on the source. PostgreSQL's subscriber can follow a plain one whatever happens to it.
    pub fn random(dice: &mut StdRng, name: String, is_plain: bool) -> (Self, String) {
        let is_partitioned = dice.random_bool(0.5);
        let index = format!("ADD CONSTRAINT {name}_key UNIQUE (p, id)");
        // The root's, each partition's, and whether the rows are unique.
        let mut identities = vec![(KEY.into(), None, true), (format!("{KEY}, {FULL}"), None, true)];
        if is_partitioned {
            let own = ["ADD PRIMARY KEY (id)", KEY, FULL];
            identities.extend(own.map(|own| (FULL.into(), Some(own), own != FULL)));
            identities.extend(own.map(|own| ("REPLICA IDENTITY DEFAULT".into(), Some(own), own != FULL)));
            identities.push((KEY.into(), Some(FULL), true));
        } else {
            let by_index = format!("{index}; ALTER TABLE {name} REPLICA IDENTITY USING INDEX {name}_key");
            let others =
                ["ADD PRIMARY KEY (id, g)".into(), "ADD PRIMARY KEY (id, p) DEFERRABLE, REPLICA IDENTITY FULL".into()];
            identities.extend(others.into_iter().chain([by_index]).map(|it| (it, None, true)));
            identities.push((FULL.into(), None, false));
        }
        if is_plain {
            identities
                .retain(|(root, own, _)| root.starts_with(KEY) || root == FULL && own.is_none_or(|own| own == FULL));
        }
        let (identity, own_identity, is_unique): (String, _, _) = identities.choose(dice).unwrap().clone();
        let (columns, partitions) = (vec!["a".into(), "b".into()], is_partitioned.then(|| (name.clone(), 0)));
        let has_key = is_unique && (is_plain || dice.random_bool(0.5));
        let mut table = Self { name, columns, ty: "int", partitions, own_identity, has_key };
        let (name, layout) = (&table.name, if is_partitioned { "PARTITION BY LIST (p)" } else { "" });
        let mut sql = format!(
            "CREATE TABLE {name} (id int NOT NULL, g int GENERATED ALWAYS AS (p * 2) STORED, p int NOT NULL, large text, a int, b int)
             {layout}; ALTER TABLE {name} {identity}"
        );
        for _ in 0..2 * u32::from(is_partitioned) {
            sql += &format!("; {}", table.add_partition(false));
        }
        sql +=
            &format!("; INSERT INTO {} (id, p, a, b) SELECT i, i % 2, i, -i FROM generate_series(0, 9) i", table.name);
        (table, sql)
    }

    pub fn on_subscribers(&self) -> String {
        let columns = String::from_iter(self.columns.iter().map(|it| format!("{it} int, ")));
        let key = if self.has_key { ", PRIMARY KEY (id, p)" } else { "" };
        format!("CREATE TABLE {} ({columns} id int, p int, large text{key})", self.name)
    }

    pub fn query(&self) -> String {
        format!(
            "SELECT '{0}', concat_ws(',', id, p, md5(large), {1}) FROM {0}",
            self.name,
            self.columns.join(", '/', ")
        )
    }

    fn add_partition(&mut self, has_rows: bool) -> String {
        let (root, (stem, count)) = (&self.name, self.partitions.as_mut().unwrap());
        let (name, value) = (format!("{stem}_{count}"), *count);
        *count += 1;
        let made = match has_rows {
            false => format!("CREATE TABLE {name} PARTITION OF {root} FOR VALUES IN ({value})"),
            true => format!(
                "CREATE TABLE {name} (LIKE {root} INCLUDING GENERATED); INSERT INTO {name} (id, p) VALUES ({value} + 50, {value});
                 ALTER TABLE {root} ATTACH PARTITION {name} FOR VALUES IN ({value})"
            ),
        };
        self.own_identity.into_iter().fold(made, |made, own| format!("{made}; ALTER TABLE {name} {own}"))
    }

    /// `fresh` is an id that no row has had.
    pub fn insert(&self, fresh: u32) -> String {
        format!("INSERT INTO {} (id, p, {}) VALUES ({fresh}, 0, 1)", self.name, self.columns[0])
    }

    pub fn random_change(&self, dice: &mut StdRng, fresh: u32) -> String {
        let (name, column) = (&self.name, self.columns.choose(dice).unwrap());
        let (id, p) = (dice.random_range(0..10), dice.random_range(0..self.partitions.as_ref().map_or(2, |it| it.1)));
        let (value, large) =
            (["NULL", "1", "2"].choose(dice).unwrap(), ["NULL", "'small'", LARGE].choose(dice).unwrap());
        // Seldom one that another partition has, since that can end a history.
        let new_id = if dice.random_bool(0.1) { id } else { fresh };
        let order = ["ASC", "DESC"].choose(dice).unwrap();
        let one = format!(
            "(tableoid, ctid) = (SELECT tableoid, ctid FROM {name} WHERE id >= {id} ORDER BY id {order} LIMIT 1)"
        );
        match dice.random_range(0..100) {
            0..30 => format!("INSERT INTO {name} (id, p, large, {column}) VALUES ({new_id}, {p}, {large}, {value})"),
            30..45 => format!("UPDATE {name} SET {column} = {value} WHERE id % 3 = {id} % 3"),
            45..55 => format!("UPDATE {name} SET {column} = {value} WHERE {one}"),
            55..65 => format!("UPDATE {name} SET large = {large} WHERE {one}"),
            65..75 => format!("UPDATE {name} SET id = {new_id} WHERE {one}"),
            75..83 => format!("UPDATE {name} SET p = {p} WHERE {one}"),
            83..96 => format!("DELETE FROM {name} WHERE {one}"),
            96..99 => format!("DELETE FROM {name} WHERE id % 5 = {id}"),
            _ => format!("TRUNCATE {name}"),
        }
    }

    pub fn random_alteration(&mut self, dice: &mut StdRng, publication: &str, fresh: u32) -> (String, Mend) {
        let (name, at, new) = (self.name.clone(), dice.random_range(0..self.columns.len()), format!("c{fresh}"));
        let (column, other) = (self.columns[at].clone(), self.columns[(at + 1) % self.columns.len()].clone());
        let (alter, copy) = (|what: String| format!("ALTER TABLE {name} {what}"), Mend::Copy(name.clone()));
        let ty = self.ty;
        match dice.random_range(0..15) {
            0 | 1 if self.columns.len() > 2 => (alter(format!("DROP {}", self.columns.remove(at))), Mend::Same),
            0..3 => {
                self.columns.push(new.clone());
                (alter(format!("ADD {new} {ty} DEFAULT {}", ["NULL", "7"].choose(dice).unwrap())), Mend::Same)
            }
            3 => {
                self.columns[at] = new.clone();
                (alter(format!("RENAME {column} TO {new}")), Mend::Same)
            }
            4 => {
                self.name = format!("t{fresh}");
                // The source describes a root anew only when its partitions have changed too.
                (
                    format!(
                        "{}; ALTER TABLE {} ALTER {column} SET DEFAULT NULL",
                        alter(format!("RENAME TO {}", self.name)),
                        self.name
                    ),
                    Mend::Same,
                )
            }
            5 => (alter(format!("DROP {column}, ADD {column} {ty} DEFAULT 5")), copy),
            6 => {
                let renames = [(&column, &new), (&other, &column), (&new, &other)];
                (renames.map(|(from, to)| alter(format!("RENAME {from} TO {to}"))).join("; "), copy)
            }
            // Without rows there would be nothing to miss.
            7 => (
                format!(
                    "{}; {}",
                    self.insert(fresh + 500),
                    alter(format!("ALTER {column} TYPE {ty} USING {column} + 1"))
                ),
                copy,
            ),
            8 if self.partitions.is_some() => (self.add_partition(true), copy),
            9 if self.partitions.is_some() => (self.add_partition(false), copy),
            13 if let Some((stem, _)) = &self.partitions => (format!("TRUNCATE {stem}_1"), copy),
            10 => (alter(format!("ALTER {column} SET DEFAULT 3")), Mend::Nothing),
            11 => {
                self.ty = if ty == "int" { "bigint" } else { "int" };
                let clauses = self.columns.iter().map(|it| format!("ALTER {it} TYPE {} USING {it} * 2", self.ty));
                (alter(Vec::from_iter(clauses).join(", ")), Mend::Same)
            }
            12 => {
                let (new, sql) = Self::random(dice, name.clone(), false);
                *self = new;
                let here = format!("DROP TABLE {name}; {}", self.on_subscribers());
                (
                    format!("DROP TABLE {name}; {sql}; ALTER PUBLICATION {publication} ADD TABLE {name}"),
                    Mend::Remake(here),
                )
            }
            _ => (alter(FULL.into()), Mend::Nothing),
        }
    }
}
