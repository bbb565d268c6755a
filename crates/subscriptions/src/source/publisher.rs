//! What a subscription asks of its source: its publications, its slots, and the rows of a table.

use std::{collections::BTreeMap, str::FromStr, time::Duration};

use bytes::Bytes;
use catalog::subscription::{Lsn, SourceColumn, SubscribedTable, Subscription};
use model::{Error, FullName, Result, SqlState};
use sql::{quote, quote_full_name};

use super::{
    connection::{Connection, malformed},
    login::application_name,
};

/// For the end of a process that has been told to give up a slot.
const EVICTION_WAIT: Duration = Duration::from_secs(5);

/// For a lock on a table that is to be copied. It is less than the source's usual `deadlock_timeout`, so that in a deadlock we give way.
const LOCK_WAIT: Duration = Duration::from_millis(500);

/// A table, as far as some publications have it.
pub struct Published {
    pub table: SubscribedTable,
    is_partitioned: bool,
    /// A row is published if it passes one of these. The empty one passes all.
    filters: Vec<String>,
}

/// A table that is to be copied, with its name as SQL has it in a FROM.
pub struct Lockable(u32, String);

impl Connection {
    /// The system's identifier, and the end of its log.
    pub async fn identify(&mut self) -> Result<(u64, Lsn)> {
        let rows = self.query("IDENTIFY_SYSTEM").await?;
        Ok((first(&rows, 0)?, first(&rows, 2)?))
    }

    /// As `identify`, for the source that the subscription was made for.
    pub async fn log_end(&mut self, subscription: &Subscription) -> Result<Lsn> {
        match self.identify().await? {
            (system, end) if subscription.system.is_none_or(|known| known == system) => Ok(end),
            _ => Err(unfit("the source is another database system than the one that the subscription was made for")),
        }
    }

    pub async fn published(&mut self, publications: &[String]) -> Result<Vec<Published>> {
        let known = self.query("SELECT pubname FROM pg_publication").await?.concat();
        if let Some(name) = publications.iter().find(|name| !known.contains(name)) {
            let message = format!("publication \"{name}\" does not exist on the source");
            return Err(Error::new(SqlState::UNDEFINED_OBJECT, message));
        }
        let names = literals(publications);
        let from = format!(
            "FROM pg_publication_tables p JOIN pg_namespace n ON n.nspname = p.schemaname \
             JOIN pg_class c ON (c.relnamespace, c.relname) = (n.oid, p.tablename) WHERE p.pubname IN ({names})"
        );
        // With `publish_via_partition_root` in one publication, a partition's changes come under its ancestor's name.
        let tables = format!(
            "WITH listed AS (SELECT DISTINCT c.oid, n.nspname, c.relname, c.relkind, p.rowfilter {from}) SELECT * FROM listed \
             WHERE NOT EXISTS (SELECT FROM pg_partition_ancestors(listed.oid) a \
             WHERE a.relid <> listed.oid AND a.relid IN (SELECT oid FROM listed))"
        );
        let mut all = BTreeMap::new();
        for row in self.query(&tables).await? {
            let [oid, schema, name, kind, filter] = row.try_into().map_err(|_| malformed())?;
            let (oid, name, columns) = (parsed(&oid)?, FullName { schema, name }, Vec::new());
            let table = SubscribedTable { oid, name, columns, is_copied: false, baseline: None };
            let new = Published { table, is_partitioned: kind == "p", filters: Vec::new() };
            all.entry(oid).or_insert(new).filters.push(filter);
        }
        let columns = format!(
            "SELECT attrelid, attname, atttypid, atttypmod FROM pg_attribute WHERE attgenerated = '' \
             AND (attrelid, attname) IN (SELECT c.oid, unnest(p.attnames) {from}) AND NOT attisdropped ORDER BY attnum"
        );
        for row in self.query(&columns).await? {
            let [oid, name, type_oid, type_modifier] = row.try_into().map_err(|_| malformed())?;
            let column = SourceColumn { name, type_oid: parsed(&type_oid)?, type_modifier: parsed(&type_modifier)? };
            all.entry(parsed(&oid)?).and_modify(|it| it.table.columns.push(column));
        }
        Ok(all.into_values().collect())
    }

    /// Gives its name, and the position from which on it has all changes. It waits for the source's open transactions, and ends
    /// with the connection.
    pub async fn create_temporary_slot(&mut self, snapshot: &str) -> Result<(String, Lsn)> {
        let slot = format!("shardline_copy_{:016x}", rand::random::<u64>());
        let command = format!("CREATE_REPLICATION_SLOT {slot} TEMPORARY LOGICAL pgoutput (SNAPSHOT '{snapshot}')");
        Ok((slot, first(&self.query(&command).await?, 1)?))
    }

    /// Makes a lasting slot at the position of a temporary one, at once.
    pub async fn keep_slot(&mut self, temporary: &str, slot: &str) -> Result<()> {
        let query =
            format!("SELECT pg_copy_logical_replication_slot({}, {}, false)", literal(temporary), literal(slot));
        self.query(&query).await.map(drop)
    }

    /// Begins a transaction that sees exactly what has committed before the position that it gives. The slot that this takes
    /// ends with the connection, so an applier that has been replaced cannot disturb the subscription's own.
    pub async fn begin_snapshot(&mut self) -> Result<Lsn> {
        self.query("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ").await?;
        Ok(self.create_temporary_slot("use").await?.1)
    }

    /// What the slot has been told that we have. None if this database has no such slot of pgoutput's.
    pub async fn confirmed_by(&mut self, slot: &str) -> Result<Option<Lsn>> {
        let query = format!(
            "SELECT confirmed_flush_lsn FROM pg_replication_slots \
             WHERE slot_name = {} AND plugin = 'pgoutput' AND database = current_database()",
            literal(slot)
        );
        let rows = self.query(&query).await?;
        (!rows.is_empty()).then(|| first(&rows, 0)).transpose()
    }

    /// Fails unless the slot can deliver all changes since `position`. PostgreSQL would leave out silently what it cannot.
    /// Gives the earliest position from which it can.
    pub async fn check_slot(&mut self, subscription: &Subscription, slot: &str, position: Lsn) -> Result<Lsn> {
        let end = self.log_end(subscription).await?;
        match self.confirmed_by(slot).await? {
            None => Err(unfit(&format!("replication slot \"{slot}\" does not exist on the source"))),
            Some(confirmed) if confirmed > position => {
                Err(unfit(&format!("replication slot \"{slot}\" is ahead of the subscription")).with_detail(format!(
                    "The slot is at {confirmed} and the tables are at {position}, so the changes between are gone. \
                     This cluster was restored from an older copy, or somebody else has used the slot."
                )))
            }
            Some(_) if end < position => Err(unfit("the source is behind the subscription").with_detail(format!(
                "Its log ends at {end} and the tables are at {position}. It was restored from an older copy."
            ))),
            Some(confirmed) => Ok(confirmed),
        }
    }

    /// Ends the connection of an earlier applier of the subscription. A node that is paused would hold the slot for long.
    pub async fn evict(&mut self, slot: &str, id: u64) -> Result<()> {
        let query = format!(
            "SELECT pg_terminate_backend(pid, {}) FROM pg_replication_slots JOIN pg_stat_activity ON pid = active_pid \
             WHERE slot_name = {} AND application_name = {} AND usename = current_user",
            EVICTION_WAIT.as_millis(),
            literal(slot),
            literal(&application_name(id)),
        );
        self.query(&query).await.map(drop)
    }

    pub async fn drop_slot(&mut self, slot: &str) -> Result<()> {
        self.query(&format!("DROP_REPLICATION_SLOT {}", quote(slot))).await.map(drop)
    }

    /// `copied_row` then gives the rows.
    pub async fn begin_copy(&mut self, Published { table, is_partitioned, filters }: &Published) -> Result<()> {
        let columns = Vec::from_iter(table.columns.iter().map(|column| quote(&column.name))).join(", ");
        let filters =
            filters.iter().map(|filter| if filter.is_empty() { "true".into() } else { format!("({filter})") });
        let (only, name) = (if *is_partitioned { "" } else { "ONLY" }, quote_full_name(&table.name));
        let filter = Vec::from_iter(filters).join(" OR ");
        self.send_query(&format!("COPY (SELECT {columns} FROM {only} {name} WHERE {filter}) TO STDOUT")).await
    }

    /// One line of COPY's text format.
    pub async fn copied_row(&mut self) -> Result<Option<Bytes>> {
        loop {
            match self.receive().await? {
                (b'd', line) => return Ok(Some(line)),
                (b'Z', _) => return Ok(None),
                _ => {}
            }
        }
    }

    /// Those that still exist, the largest first.
    pub async fn by_size(&mut self, tables: &[SubscribedTable]) -> Result<Vec<Lockable>> {
        let oids = Vec::from_iter(tables.iter().map(|table| table.oid.to_string())).join(",");
        let query = format!(
            "SELECT oid, CASE relkind WHEN 'p' THEN '' ELSE 'ONLY ' END || oid::regclass FROM pg_class WHERE oid = ANY ('{{{oids}}}') \
             ORDER BY coalesce((SELECT sum(pg_relation_size(relid)) FROM pg_partition_tree(oid)), pg_relation_size(oid)) DESC, oid DESC"
        );
        let lockable = |row: Vec<String>| {
            let [oid, name] = row.try_into().map_err(|_| malformed())?;
            Ok(Lockable(parsed(&oid)?, name))
        };
        self.query(&query).await?.into_iter().map(lockable).collect()
    }

    /// To be asked right after the snapshot, in which a table that is rewritten later looks empty. Gives the oids in the order
    /// in which `unlock_one` frees them, so that a small table, which a job may be waiting to truncate, is not held for long.
    pub async fn lock_unchanged(&mut self, tables: &[Lockable]) -> Result<Vec<u32>> {
        // Unlike LOCK, a query needs no privilege on the whole table.
        let locks = String::from_iter(
            tables.iter().map(|Lockable(_, name)| format!("SAVEPOINT t; SELECT FROM {name} LIMIT 0; ")),
        );
        self.query(&format!("SET LOCAL lock_timeout = {}; {locks} SET LOCAL lock_timeout = 0", LOCK_WAIT.as_millis()))
            .await?;
        for Lockable(oid, name) in tables {
            let name = name.strip_prefix("ONLY ").unwrap_or(name);
            let query = format!(
                "SELECT 1 FROM pg_class WHERE oid IN (SELECT {oid}::oid UNION SELECT relid FROM pg_partition_tree({oid}::oid)) \
                 AND (relkind = 'r' AND relfilenode IS DISTINCT FROM pg_relation_filenode(oid) OR {}::regclass <> {oid}::oid)",
                literal(name)
            );
            if !self.query(&query).await?.is_empty() {
                let message = format!("table {name} was rewritten on the source as its copy began");
                return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message));
            }
        }
        Ok(tables.iter().rev().map(|table| table.0).collect())
    }

    pub async fn unlock_one(&mut self) -> Result<()> {
        self.query("ROLLBACK TO t; RELEASE t; SET LOCAL lock_timeout = 0").await.map(drop)
    }
}

pub fn another_history() -> Error {
    unfit("the source's log has other transactions than those that the subscription has applied")
        .with_detail("It was restored from an older copy, and has been written to since.")
}

fn unfit(message: &str) -> Error {
    Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
        .with_hint("Unless that can be undone, drop the subscription, empty its tables, and create it again.")
}

pub fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

pub fn literals(texts: &[String]) -> String {
    Vec::from_iter(texts.iter().map(|text| literal(text))).join(", ")
}

pub fn parsed<T: FromStr>(text: &str) -> Result<T> {
    text.parse().map_err(|_| malformed())
}

pub fn first<T: FromStr>(rows: &[Vec<String>], column: usize) -> Result<T> {
    parsed(rows.first().and_then(|row| row.get(column)).ok_or_else(malformed)?)
}
