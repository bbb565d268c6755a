//! A look at the source's catalog, for what its stream does not tell.

use std::collections::BTreeMap;

use catalog::subscription::{Lsn, SeenColumn, SeenPart, SourceColumn, SubscribedTable};
use model::{FullName, Result};

use super::{
    connection::{Connection, malformed},
    publisher::{first, literal, literals, parsed},
};

/// A table's first rows stand for all, since a rewrite or an ATTACH brings all of them at once.
const SAMPLED_ROWS: usize = 10_000;

const END_OF_LOG: &str =
    "CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END";

#[derive(Default)]
pub struct Look {
    /// The end of the source's log, and its time, just before its catalog was read.
    pub end: Lsn,
    pub micros: i64,
    /// The transactions that had not ended then: these, and all from the second on.
    running: (Vec<u32>, u32),
    /// One of the publications leaves out updates.
    pub leaves_out_updates: bool,
    /// All of them do. Their subscribers are then meant to keep the rows that the source removes in bulk.
    pub leaves_out_truncates: bool,
    /// By their oids. A table that only has the name of one that was asked for has no columns or parts.
    pub tables: BTreeMap<u32, Seen>,
}

pub struct Seen {
    pub name: FullName,
    /// The transaction that last changed its row of `pg_class`.
    pub xid: u32,
    pub columns: Vec<(SeenColumn, Filling)>,
    pub parts: Vec<Part>,
    /// The numbers of the columns of each unique index that holds at all times.
    pub keys: Vec<Vec<u16>>,
}

pub struct Part {
    pub seen: SeenPart,
    /// It was surely made as a partition, and so had no rows then.
    pub was_empty: bool,
    /// The transaction that last changed its row of `pg_class`.
    pub class_xid: u32,
    /// The sign of its `reltuples`, which TRUNCATE makes negative until the next ANALYZE.
    pub rows_sign: i8,
    pub is_unlogged: bool,
}

/// Where a column's value comes from if an insert gives none.
#[derive(Clone, Copy, PartialEq)]
pub enum Filling {
    Null,
    Default,
    /// It is generated, or not in the column list of the publication.
    Unsent,
}

impl Connection {
    /// It takes no lock on the tables.
    pub async fn look<'a>(
        &mut self,
        publications: &[String],
        tables: impl Iterator<Item = &'a SubscribedTable>,
    ) -> Result<Look> {
        let publications = literals(publications);
        let query = format!(
            "SELECT {END_OF_LOG}, (extract(epoch FROM statement_timestamp()) * 1000000)::int8, pg_current_snapshot(), \
             (bool_and(pubupdate) IS FALSE)::text, (bool_or(pubtruncate) IS FALSE)::text \
             FROM pg_publication WHERE pubname IN ({publications})"
        );
        let rows = self.query(&query).await?;
        // The first number is the oldest of the others. An xid in the stream has no epoch.
        let snapshot: String = first(&rows, 2)?;
        let xids =
            snapshot.split([':', ',']).skip(1).filter(|it| !it.is_empty()).map(|it| Ok(parsed::<u64>(it)? as u32));
        let xids: Vec<_> = xids.collect::<Result<_>>()?;
        let running = xids.split_first().map(|(&next, open)| (open.to_vec(), next)).ok_or_else(malformed)?;
        let mut look = Look {
            end: first(&rows, 0)?,
            micros: first(&rows, 1)?,
            running,
            leaves_out_updates: first(&rows, 3)?,
            leaves_out_truncates: first(&rows, 4)?,
            tables: BTreeMap::new(),
        };
        let wanted =
            tables.map(|it| format!("({}::oid, {}, {})", it.oid, literal(&it.name.schema), literal(&it.name.name)));
        let wanted = Vec::from_iter(wanted).join(", ");
        if wanted.is_empty() {
            return Ok(look);
        }
        // ATTACH rewrites the row of each column in `pg_attribute`, but not that of `ctid`. Recovery sets the `cmin` of
        // what it replays to 0, so then the order of those rows must bear that out.
        let query = format!(
            "WITH RECURSIVE wanted (oid, schema, name) AS (VALUES {wanted}), \
             tree (root, oid, xid, cid) AS (SELECT oid, oid, '0', '0' FROM wanted UNION ALL \
                SELECT root, inhrelid, i.xmin::text, i.cmin::text FROM tree JOIN pg_inherits i ON inhparent = tree.oid \
                WHERE (SELECT relkind FROM pg_class WHERE oid = tree.oid) = 'p') \
             SELECT 1, c.oid, nspname::text, c.xmin::text, relname::text FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace \
                WHERE c.oid IN (SELECT oid FROM wanted UNION SELECT c.oid FROM wanted JOIN pg_namespace n ON nspname = schema::name \
                JOIN pg_class c ON (relname, relnamespace) = (name::name, n.oid)) \
             UNION ALL SELECT 2, attrelid, attname, a.xmin::text, concat_ws(' ', attnum, atttypid, atttypmod, atthasmissing, \
                CASE WHEN attgenerated <> '' OR EXISTS (SELECT FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid \
                WHERE prrelid = attrelid AND pubname IN ({publications}) AND attnum <> ALL (prattrs::int2[])) THEN 'u' \
                WHEN atthasdef OR attidentity <> '' THEN 'd' ELSE 'n' END) \
                FROM wanted JOIN pg_attribute a ON attrelid = wanted.oid WHERE attnum > 0 AND NOT attisdropped \
             UNION ALL SELECT 3, root, '', xid, concat_ws(' ', c.oid, relfilenode, reltoastrelid, c.xmin, sign(reltuples), relpersistence = 'u', \
                EXISTS (SELECT FROM pg_attribute a, pg_attribute s \
                WHERE a.attrelid = c.oid AND a.attnum > 0 AND s.attrelid = c.oid AND s.attnum = -1 \
                AND a.xmin = s.xmin AND a.cmin = s.cmin AND a.attinhcount > 0 \
                AND (NOT s.cmin = '0' OR cid <> '0' AND a.ctid < s.ctid))) FROM tree JOIN pg_class c USING (oid) \
             UNION ALL SELECT 4, indrelid, '', '0', array_to_string(indkey[:indnkeyatts - 1], ' ') FROM wanted \
                JOIN pg_index ON indrelid = wanted.oid WHERE indisunique AND indimmediate AND indisvalid AND indpred IS NULL \
             ORDER BY 1"
        );
        for row in self.query(&query).await? {
            let [kind, oid, name, xid, rest] = row.try_into().map_err(|_| malformed())?;
            let (oid, xid) = (parsed(&oid)?, parsed(&xid)?);
            if kind == "1" {
                let (name, (columns, parts, keys)) = (FullName { schema: name, name: rest }, Default::default());
                look.tables.insert(oid, Seen { name, xid, columns, parts, keys });
                continue;
            }
            let seen = look.tables.get_mut(&oid).ok_or_else(malformed)?;
            match (kind.as_str(), &Vec::from_iter(rest.split(' '))[..]) {
                ("2", &[number, type_oid, modifier, has_missing, filling]) => {
                    let column = SourceColumn { name, type_oid: parsed(type_oid)?, type_modifier: parsed(modifier)? };
                    let filling = match filling {
                        "u" => Filling::Unsent,
                        "d" => Filling::Default,
                        _ => Filling::Null,
                    };
                    let (number, has_missing) = (parsed(number)?, has_missing == "t");
                    seen.columns.push((SeenColumn { column, number, xid, has_missing }, filling));
                }
                ("3", &[oid, file, toast, class_xid, rows_sign, is_unlogged, was_empty]) => seen.parts.push(Part {
                    seen: SeenPart { oid: parsed(oid)?, xid, file: parsed(file)?, toast: parsed(toast)? },
                    was_empty: was_empty == "t",
                    class_xid: parsed(class_xid)?,
                    rows_sign: parsed(rows_sign)?,
                    is_unlogged: is_unlogged == "t",
                }),
                ("4", numbers) => seen.keys.push(numbers.iter().map(|it| parsed(it)).collect::<Result<_>>()?),
                _ => return Err(malformed()),
            }
        }
        for seen in look.tables.values_mut() {
            seen.columns.sort_by_key(|(column, _)| column.number);
            seen.parts.sort_by_key(|part| part.seen.oid);
        }
        Ok(look)
    }

    pub async fn end_of_log(&mut self) -> Result<Lsn> {
        first(&self.query(&format!("SELECT {END_OF_LOG}")).await?, 0)
    }

    pub async fn sends_truncates_of(&mut self, oid: u32, publications: &[String]) -> Result<bool> {
        let query = format!(
            "SELECT EXISTS (SELECT FROM pg_publication, pg_get_publication_tables(pubname::text) t \
             WHERE pubtruncate AND pubname IN ({}) AND t.relid = {oid})::text",
            literals(publications)
        );
        first(&self.query(&query).await?, 0)
    }

    /// Whether one of the table's first rows is older than this transaction, or may have replaced one that was.
    pub async fn has_rows_before(&mut self, oid: u32, xid: u32) -> Result<bool> {
        let question = |sample: &str, name: &str| {
            format!(
                "EXISTS ({sample} WHERE age(xmin) > age('{xid}'::xid)) \
                 OR EXISTS ({sample}) AND NOT EXISTS (SELECT FROM {name} WHERE ctid = '(0,1)')"
            )
        };
        self.ask_of_rows(oid, question, true).await
    }

    pub async fn has_rows(&mut self, oid: u32) -> Result<bool> {
        self.ask_of_rows(oid, |sample, _| format!("EXISTS ({sample})"), true).await
    }

    /// Whether the table has a row that this transaction has written.
    pub async fn has_rows_of(&mut self, oid: u32, xid: u32) -> Result<bool> {
        self.ask_of_rows(oid, |sample, _| format!("EXISTS ({sample} WHERE xmin = '{xid}')"), true).await
    }

    /// Whether the table's rows may stem from those that it had when this transaction attached it. Only its own later commands are
    /// surely later: a greater xid may be that of a subtransaction, or of another session that has ended sooner.
    pub async fn may_have_had_rows(&mut self, oid: u32, xid: u32) -> Result<bool> {
        let question = |sample: &str, name: &str| {
            format!(
                "EXISTS ({sample} WHERE (xmin = '{xid}' AND cmin::text::int8 > \
                 (SELECT nullif(cmin::text::int8, 0) FROM pg_inherits WHERE inhrelid = {oid})) IS NOT TRUE) \
                 OR EXISTS ({sample}) AND NOT EXISTS (SELECT FROM {name} WHERE ctid = '(0,1)')"
            )
        };
        self.ask_of_rows(oid, question, true).await
    }

    /// Whether its first row is no older than this transaction, unlike one that VACUUM FULL has copied.
    pub async fn was_filled_since(&mut self, oid: u32, xid: u32) -> Result<bool> {
        let question = |_: &str, name: &str| {
            format!("EXISTS (SELECT FROM {name} WHERE ctid = '(0,1)' AND age(xmin) <= age('{xid}'::xid))")
        };
        self.ask_of_rows(oid, question, false).await
    }

    /// `question` gets a query of its first rows, and its name. Without the right to read those, the answer is `if_unknown`.
    async fn ask_of_rows(
        &mut self,
        oid: u32,
        question: impl Fn(&str, &str) -> String,
        if_unknown: bool,
    ) -> Result<bool> {
        let query = format!(
            "SELECT oid::regclass, has_table_privilege(oid, 'SELECT'), relkind = 'p' OR pg_relation_size(oid) > 0 \
             FROM pg_class WHERE oid = {oid}"
        );
        let Some(row) = self.query(&query).await?.pop() else { return Ok(if_unknown) };
        let [name, may_read, has_pages] = row.try_into().map_err(|_| malformed())?;
        if may_read != "t" {
            return Ok(has_pages == "t" && if_unknown);
        }
        let sample = format!("SELECT FROM (SELECT xmin, cmin FROM {name} LIMIT {SAMPLED_ROWS}) sample");
        Ok(self.query(&format!("SELECT {}", question(&sample, &name))).await?.concat() == ["t"])
    }
}

impl Look {
    /// Whether it has seen what this committed transaction did. The stream can have one before it is visible to queries.
    pub fn has_seen(&self, xid: u32) -> bool {
        is_before(xid, self.running.1) && !self.running.0.contains(&xid)
    }
}

/// Xids wrap around.
pub fn is_before(xid: u32, other: u32) -> bool {
    (xid.wrapping_sub(other) as i32) < 0
}

impl Seen {
    pub fn column(&self, name: &str) -> Option<&SeenColumn> {
        self.columns.iter().map(|(seen, _)| seen).find(|seen| seen.column.name == name)
    }
}
