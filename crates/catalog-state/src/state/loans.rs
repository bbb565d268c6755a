//! A clone reads its source's unflushed commits where they are, until its own flush (journal 3401).
//!
//! Each range of commits that it has so borrowed is a *loan*. A table's commits are erased only when it has retired them
//! itself, and no loan covers them.

use std::{collections::BTreeSet, io};

use itertools::Itertools;
use model::{TableId, Version};
use serde::{Deserialize, Serialize};

use super::{
    inlined,
    rows::{ReadRows, Rows, Space},
};
use crate::{Inlined, Unflushed};

/// The commits of `lender` after one version and through another. A borrower's loans do not overlap, and are all from before
/// its own first commit.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Loan {
    lender: TableId,
    borrower: TableId,
    after: Version,
    through: Version,
    is_replicated: bool,
}

impl Loan {
    fn keys(&self) -> [Vec<u8>; 2] {
        let [lender, borrower] = [self.lender, self.borrower].map(|table| table.0.into());
        [Space::Borrowed.key([borrower, self.after.0]), Space::Lent.key([lender, self.after.0, borrower])]
    }

    fn write(&self, rows: &mut Rows) -> io::Result<()> {
        self.keys().iter().try_for_each(|key| rows.write(key, self))
    }

    fn within(self, after: Version, through: Version) -> Option<Self> {
        Some(Self { after: after.max(self.after), through: through.min(self.through), ..self })
            .filter(|it| it.after < it.through)
    }
}

fn loans(rows: &impl ReadRows, space: Space, table: TableId) -> io::Result<Vec<Loan>> {
    let (start, end) = space.range(table.0.into());
    rows.scan_between(&start, &end)?.map_ok(|(_, loan)| loan).collect()
}

/// Lends the clone what `source` has unflushed. What that has borrowed itself comes straight from its lenders.
pub(super) fn lend(
    rows: &mut Rows,
    (source, borrower): (TableId, TableId),
    Unflushed { after, written, .. }: Unflushed,
    is_replicated: bool,
) -> io::Result<()> {
    sources(rows, source, after, written)?
        .into_iter()
        .try_for_each(|loan| Loan { borrower, is_replicated, ..loan }.write(rows))
}

/// Where the table's commits in this range are stored. It is the lender of its own.
fn sources(rows: &Rows, table: TableId, after: Version, through: Version) -> io::Result<Vec<Loan>> {
    let mut all = loans(rows, Space::Borrowed, table)?;
    let own_after = all.last().map_or(after, |last| last.through);
    all.push(Loan { lender: table, borrower: table, after: own_after, through, is_replicated: false });
    Ok(all.into_iter().filter_map(|loan| loan.within(after, through)).collect())
}

/// The other tables whose commits in this range are the very same. They may have been flushed or dropped since.
pub(super) fn with_same_commits(
    rows: &Rows,
    table: TableId,
    after: Version,
    through: Version,
) -> io::Result<Vec<TableId>> {
    let places = |table| {
        io::Result::Ok(Vec::from_iter(
            sources(rows, table, after, through)?.iter().map(|it| (it.lender, it.after, it.through)),
        ))
    };
    let (own, mut same) = (places(table)?, Vec::new());
    let Some(&(lender, ..)) = own.last() else { return Ok(same) };
    let borrowers = loans(rows, Space::Lent, lender)?.into_iter().filter(|loan| loan.through >= through);
    for other in [lender].into_iter().chain(borrowers.map(|loan| loan.borrower)).unique() {
        if other != table && places(other)? == own {
            same.push(other);
        }
    }
    Ok(same)
}

/// As `inlined::between`, for the commits that the table has borrowed.
pub(super) fn borrowed(
    rows: &impl ReadRows,
    table: TableId,
    (after, through): (Version, Version),
    hashes: (u64, u64),
) -> io::Result<impl Iterator<Item = io::Result<(Version, Inlined)>>> {
    let wanted = loans(rows, Space::Borrowed, table)?.into_iter().filter_map(move |loan| loan.within(after, through));
    let commits = wanted.map(move |loan| {
        // A replicated table's rows are stored under the home hash of their lender.
        let hashes = if loan.is_replicated { inlined::ALL_HASHES } else { hashes };
        let commits = inlined::between(rows, loan.lender, (loan.after, loan.through), vec![hashes])?;
        io::Result::Ok(commits.map_ok(move |(version, it)| (version, it.copied_to(table, loan.is_replicated))))
    });
    Ok(commits.flatten_ok().map(|commit| commit?))
}

/// For commits that the table has retired, and that no snapshot of it reads any more. False if it has no part in any loan.
/// Otherwise it adds to `freed` the tables for which `erase_unused` may now find something.
pub(super) fn retire(
    rows: &mut Rows,
    table: TableId,
    through: Version,
    freed: &mut BTreeSet<TableId>,
) -> io::Result<bool> {
    let (borrowed, (start, end)) = (loans(rows, Space::Borrowed, table)?, Space::Lent.range(table.0.into()));
    let has_lent = rows.scan_between::<Loan>(&start, &end)?.next().is_some();
    if borrowed.is_empty() && !has_lent && !rows.contains(&retired_key(table))? {
        return Ok(false);
    }
    for loan in borrowed.into_iter().filter(|loan| loan.after < through) {
        loan.keys().iter().try_for_each(|key| rows.erase(key))?;
        loan.within(through, loan.through).map_or(Ok(()), |rest| rest.write(rows))?;
        freed.insert(loan.lender);
    }
    freed.insert(table);
    rows.write(&retired_key(table), &through).map(|()| true)
}

/// Erases the table's retired commits that no loan covers.
pub(super) fn erase_unused(rows: &mut Rows, table: TableId) -> io::Result<()> {
    let Some(retired) = rows.read::<Version>(&retired_key(table))? else { return Ok(()) };
    let mut covered = Version(0);
    for loan in loans(rows, Space::Lent, table)?.into_iter().take_while(|loan| loan.after < retired) {
        inlined::erase(rows, table, covered, loan.after)?;
        covered = covered.max(loan.through);
    }
    inlined::erase(rows, table, covered, retired)?;
    if covered == Version(0) { rows.erase(&retired_key(table)) } else { Ok(()) }
}

fn retired_key(table: TableId) -> Vec<u8> {
    Space::RetiredOnLoan.key([table.0.into()])
}
