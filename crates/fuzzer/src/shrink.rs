//! Makes a failure small: first its query, then its tables. A step is kept if the same sort of failure remains.

use std::{
    collections::HashSet,
    time::{Duration, Instant},
};

use anyhow::Result;
use itertools::Itertools;

use crate::{
    answer::{Expected, Verdict, show},
    dice::Dice,
    generate::{self, Query},
    run::{Clients, Variant},
    world::World,
};

/// For the query, and again for the tables. A failure that needs many rows would otherwise be tried row by row.
const TIME_LIMIT: Duration = Duration::from_secs(40);

pub struct Case {
    pub world: World,
    pub query: Query,
    pub expected: Expected,
    pub variant: Variant,
    pub sort: String,
    pub details: String,
}

impl Case {
    /// The world must be loaded, and stays so.
    pub async fn shrink(&mut self, clients: &Clients, number: u64) -> Result<()> {
        if ["error hung", "error 57014"].contains(&self.sort.as_str()) {
            return Ok(());
        }
        self.shrink_query(clients, number).await;
        self.shrink_tables(clients).await
    }

    async fn shrink_query(&mut self, clients: &Clients, number: u64) {
        let (start, world) = (Instant::now(), self.world.clone());
        let generate = |zeroed: &HashSet<u64>| {
            let dice = Dice::new(world.seed, number, zeroed.clone());
            (generate::query(&dice, &world.relations), dice.into_rolled())
        };
        let (mut zeroed, mut length) = (HashSet::new(), usize::MAX);
        while self.query.sql.len() < length {
            length = self.query.sql.len();
            for address in generate(&zeroed).1.into_iter().take_while(|_| start.elapsed() < TIME_LIMIT) {
                zeroed.insert(address);
                let (query, _) = generate(&zeroed);
                if query.sql.len() < self.query.sql.len() && self.still_fails(clients, &query).await {
                    self.query = query;
                } else {
                    zeroed.remove(&address);
                }
            }
        }
    }

    async fn shrink_tables(&mut self, clients: &Clients) -> Result<()> {
        let (start, World { tables, views, .. }) = (Instant::now(), &mut self.world);
        views.retain(|(name, _)| self.query.sql.contains(name));
        let text = views.iter().fold(self.query.sql.clone(), |text, (_, sql)| text + sql);
        tables.retain(|table| text.contains(&table.name));
        for table in 0..self.world.tables.len() {
            let mut world = self.world.clone();
            let it = &mut world.tables[table];
            for at in (1..it.columns.len()).rev() {
                let name = &it.columns[at].0;
                if !it.key.contains(name) && !text.contains(&format!(".{name}")) && !text.contains(&format!("({name})"))
                {
                    it.columns.remove(at);
                    it.rows.iter_mut().for_each(|row| drop(row.remove(at)));
                }
            }
            (it.commits, it.changes, it.analyzed) = (1, vec![], false);
            self.try_world(clients, world).await?;
        }
        // Halves of every table are tried before quarters of any.
        let mut parts = 2;
        while start.elapsed() < TIME_LIMIT && parts <= 16 {
            let mut shrunk = false;
            for table in 0..self.world.tables.len() {
                let rows = self.world.tables[table].rows.len();
                let step = rows.div_ceil(parts).max(1);
                for from in (0..rows).step_by(step).rev().take_while(|_| start.elapsed() < TIME_LIMIT) {
                    let mut world = self.world.clone();
                    world.tables[table].rows.drain(from..rows.min(from + step));
                    shrunk |= self.try_world(clients, world).await?;
                }
            }
            parts = if shrunk { 2 } else { parts * 2 };
        }
        Ok(())
    }

    /// Loads the world under other names, and keeps it if the failure is still there.
    async fn try_world(&mut self, clients: &Clients, world: World) -> Result<bool> {
        let rename = |text: &str| text.replace(&world.prefix, &format!("{}shrunk_", world.prefix));
        let mut renamed = world.clone();
        renamed.tables.iter_mut().for_each(|table| table.name = rename(&table.name));
        renamed.views.iter_mut().for_each(|view| *view = (rename(&view.0), rename(&view.1)));
        clients.load(&renamed, &[self.variant.cluster]).await?;
        let fails = self.still_fails(clients, &Query { sql: rename(&self.query.sql), ..self.query }).await;
        clients.unload(&renamed, &[self.variant.cluster]).await?;
        if fails {
            self.world = world;
        }
        Ok(fails)
    }

    async fn still_fails(&mut self, clients: &Clients, query: &Query) -> bool {
        let Ok(expected) = clients.expected(query).await else { return false };
        match clients.ask(query, &expected, &self.variant, self.sort == "wrong types").await {
            Verdict::Failed(sort, details) if sort == self.sort => {
                (self.expected, self.details) = (expected, details);
                true
            }
            _ => false,
        }
    }

    /// With PostgreSQL's answer, in the form of the files in tests/sql.
    pub fn to_slt(&self, title: &str) -> String {
        let mut records = vec![format!("# {title}\n# Here: {}", self.details)];
        records.extend(self.world.statements(true).iter().map(|sql| format!("statement ok\n{sql}")));
        records.push(format!("onlyif shardline\nstatement ok\n{}", self.variant.settings));
        let Query { sql, ordered, .. } = &self.query;
        records.push(match &self.expected.rows {
            Err(error) => format!("statement error ({})\n{sql}", error.state),
            Ok(rows) => {
                let mut lines = rows.iter().map(|row| show(row) + "\n").collect_vec();
                if !ordered {
                    lines.sort();
                }
                let (types, mode) = ("T".repeat(self.expected.types.len()), if *ordered { "" } else { " rowsort" });
                format!("query {types}{mode}\n{sql}\n----\n{}", lines.concat())
            }
        });
        records.join("\n\n").replace(&self.world.prefix, "")
    }
}
