//! In PostgreSQL, a VOLATILE function sees the rows that its statement has written so far. Here all of a statement reads one
//! snapshot. So a statement is refused where the two could differ.

use model::{Column, Error, Result, Table, TableId};

use super::QueryBinder;
use crate::Write;

#[derive(Default)]
pub struct OwnWrites {
    /// The VOLATILE function whose body is being bound, if it may be called after a row has been written.
    pub function: Option<String>,
    pub is_in_returning: bool,
    /// The positions of the columns that the statement sets.
    pub updated: Vec<usize>,
    scans: Vec<Scan>,
}

struct Scan {
    function: String,
    origin: TableId,
    is_in_returning: bool,
    /// With their positions.
    unnamed: Vec<(usize, Column)>,
    named: Vec<usize>,
}

impl OwnWrites {
    pub fn note_scan(&mut self, table: &Table, columns: &[(usize, Column)]) {
        let (origin, is_in_returning) = (table.origin, self.is_in_returning);
        let scan = |function| Scan { function, origin, is_in_returning, unnamed: columns.into(), named: Vec::new() };
        self.scans.extend(self.function.clone().map(scan));
    }

    pub fn note_named(&mut self, column: Column) {
        for Scan { unnamed, named, .. } in self.scans.iter_mut().filter(|_| self.function.is_some()) {
            named.extend(unnamed.extract_if(.., |it| it.1 == column).map(|it| it.0));
        }
    }
}

impl QueryBinder<'_> {
    /// A function that is called before the statement's only row is written misses nothing.
    pub fn limit_own_writes(&self, write: &mut Write) -> Result<()> {
        let OwnWrites { updated, scans, .. } = &self.own_writes;
        let would_see = |scan: &&Scan| write.tag != "UPDATE" || scan.named.iter().any(|at| updated.contains(at));
        for scan in scans.iter().filter(|scan| scan.origin == write.table.origin).filter(would_see) {
            if scan.is_in_returning {
                return Err(refusal(scan, &write.table, "in RETURNING"));
            }
            write.if_several_rows = Some(refusal(scan, &write.table, "in a statement that changes several rows"));
        }
        Ok(())
    }

    /// For the part of a statement that follows a write in its WITH.
    pub fn check_not_read_after(&self, earlier: &Write) -> Result<()> {
        let scan = self.own_writes.scans.iter().find(|scan| scan.origin == earlier.table.origin);
        scan.map_or(Ok(()), |scan| Err(refusal(scan, &earlier.table, "after a write in WITH")))
    }
}

fn refusal(Scan { function, .. }: &Scan, table: &Table, place: &str) -> Error {
    Error::unsupported(format!("a VOLATILE function that reads the table being changed, {place},"))
        .with_detail(format!("Function {function} would not see this statement's changes to \"{}\".", table.name))
        .with_hint("Declare it STABLE if it should not see them. Otherwise use a statement for each change.")
}
