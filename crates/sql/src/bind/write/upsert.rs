//! ON CONFLICT. PostgreSQL takes the proposed rows one by one, so each also meets those before it. Here all are joined with
//! the table at once, and windows over their keys stand for that order.

use expression::Constraint;
use itertools::{Itertools, izip};
use model::{
    Column, Comparison, Error, Expr, KeyKind, Result, SortKey, SqlState, Table, UniqueKey,
    logical::{JoinKind, Logical, WindowFunction},
};

use super::{
    WriteBinder,
    effects::{Chosen, Effect, Target},
    fail,
    insert::Proposed,
};
use crate::{
    KeyUse, Rounds, Statement,
    bind::{
        query::{Clause, Scope, scope_of},
        resolve::position,
    },
    lower::{bigint, tree},
    parse::{Arbiter, Assignments, Insert, OnConflict},
};

impl WriteBinder<'_, '_> {
    /// The keys whose conflicts are handled. No two have the same columns.
    fn arbiters(
        &mut self,
        Proposed { table, row, .. }: &Proposed,
        insert: &Insert,
        arbiter: &Arbiter,
    ) -> Result<Vec<UniqueKey>> {
        let columns_of = |key: &UniqueKey| key.columns.iter().copied().sorted().dedup().collect_vec();
        let all = table.properties.keys.values();
        let named = match arbiter {
            Arbiter::AllKeys => all.collect_vec(),
            Arbiter::Constraint(name) => vec![constraint_named(table, name)?],
            Arbiter::Columns(names, predicate) => {
                // Every key covers all rows, and so those that meet any condition.
                self.within(
                    scope_of(table, self.written_alias(&insert.alias).as_ref(), row),
                    Clause::Plain("index predicates"),
                    |binder| {
                        predicate
                            .iter()
                            .try_for_each(|predicate| binder.queries.condition(predicate, "WHERE").map(drop))
                    },
                )?;
                let columns: Vec<_> = names.iter().map(|name| position(table, name)).try_collect()?;
                let columns = columns.into_iter().sorted().dedup().collect_vec();
                let named = all.filter(|key| columns_of(key) == columns).collect_vec();
                if named.is_empty() {
                    let message = "there is no unique or exclusion constraint matching the ON CONFLICT specification";
                    return fail(SqlState::INVALID_COLUMN_REFERENCE, message);
                }
                named
            }
        };
        if !matches!(arbiter, Arbiter::AllKeys) {
            self.resolver().need_on_columns(table, model::acl::Privileges::SELECT, &columns_of(named[0]));
        }
        if named.iter().any(|key| !key.is_enforced) {
            return Err(Error::unsupported("ON CONFLICT on a key that is NOT ENFORCED").with_hint("Use MERGE."));
        }
        Ok(named.into_iter().cloned().sorted_by_key(|key| key.nulls_distinct).unique_by(columns_of).collect())
    }

    /// DO NOTHING: drops the rows that share a key with one of the table's, or with an earlier one that is inserted.
    pub fn skip_conflicts(&mut self, rows: &mut Proposed, insert: &Insert, arbiter: &Arbiter) -> Result<KeyUse> {
        let keys = self.arbiters(rows, insert, arbiter)?;
        self.drop_conflicting(rows, insert, &keys)?;
        Ok(key_use(&rows.table, &keys))
    }

    fn drop_conflicting(&mut self, rows: &mut Proposed, insert: &Insert, keys: &[UniqueKey]) -> Result<()> {
        for key in keys {
            let (target, scan) = self.target(rows.table.clone(), &insert.alias);
            rows.plan = tree::join(JoinKind::Anti, tree::take(&mut rows.plan), scan, same_key(key, &rows.row, &target));
        }
        if rows.is_one || keys.is_empty() {
            return Ok(());
        }
        let Proposed { plan, row, order, .. } = rows;
        let all_columns = tree::unique(keys.iter().flat_map(|key| key_of(key, row)).collect());
        let has_no_key = Expr::all(keys.iter().map(|key| is_exempt(key, row)));
        let is_first = self.is_first(plan, all_columns.clone(), order.clone());
        *plan = tree::filter(tree::take(plan), [tree::any([has_no_key, is_first])]);
        if keys.len() == 1 {
            return Ok(());
        }

        // A row that is the first under every key is inserted, and one that shares a key with such a row is not. Any other
        // depends on a chain of earlier rows, which no fixed number of passes can follow.
        let ascending = all_columns.into_iter().map(|column| SortKey { column, descending: false, nulls_first: false });
        let order = order.iter().copied().chain(ascending).unique_by(|key| key.column).collect_vec();
        let leads = |key| tree::any([is_exempt(key, row), self.is_first(plan, key_of(key, row), order.clone())]);
        let wins = Expr::all(keys.iter().map(leads));
        let wins = self.queries.builder.compute(plan, [wins])[0];
        let winner_first = vec![SortKey { column: wins, descending: true, nulls_first: false }];
        let loses = |key| {
            let rank = self.queries.builder.number(plan, WindowFunction::Rank, key_of(key, row), winner_first.clone());
            Expr::all([tree::not(is_exempt(key, row)), Expr::from(rank).compare(Comparison::Greater, bigint(1))])
        };
        let is_decided = tree::any(keys.iter().map(loses).chain([wins.into()]));
        let message = "ON CONFLICT DO NOTHING without a list of columns is not supported for rows that conflict with each \
                       other in a chain, through several keys";
        let wins = expression::checked(wins.into(), Constraint::Supported, vec![(is_decided, message.into())]);
        *plan = tree::filter(tree::take(plan), [wins]);
        Ok(())
    }

    /// DO UPDATE.
    pub fn upsert(
        &mut self,
        (rows, mut rounds): (Proposed, Option<Rounds>),
        insert: &Insert,
        clause: &OnConflict,
        assignments: &Assignments,
    ) -> Result<Statement> {
        let key = &self.arbiters(&rows, insert, &clause.arbiter)?[0];
        let repeated = self.repeated_parameters(&rows, insert, assignments)?;
        let Proposed { table, mut plan, row, order, is_one, are_few } = rows;
        let (target, mut scan) = self.target(table.clone(), &insert.alias);
        let (mut scope, is_absent) = (self.in_written_order(target.scope()), self.absence_from(&mut scan));
        scope.append(self.in_written_order(scope_of(&table, Some(&"excluded".into()), &row)))?;
        plan = tree::join(JoinKind::Left, plan, scan, same_key(key, &row, &target));

        let (mut keeps_keys, mut only_copies, is_one) = (false, false, is_one || rounds.is_some());
        let mut statement = self.within(scope, Clause::Plain("UPDATE"), |binder| {
            let update = binder.update_knowing(&target, assignments, repeated)?;
            keeps_keys = matches!(&update, Effect::Update(new) if keeps_all_keys(new, &target, (key, &row)));
            only_copies = matches!(&update, Effect::Update(new) if copies_values(new, &target, &row));
            let mut acts = Expr::TRUE;
            if let Some(condition) = &clause.condition {
                let condition = binder
                    .queries
                    .in_clause(Clause::Plain("WHERE"), |queries| queries.condition(condition, "WHERE"))?;
                let condition = tree::choose(is_absent.clone(), Expr::TRUE, tree::or_else(condition, Expr::FALSE));
                acts = binder.queries.compute(&mut plan, vec![condition])?[0].into();
            }
            if !is_one {
                // Once a row has been inserted or updated, any later one with its key is an error.
                let reversed =
                    |key: &SortKey| SortKey { descending: !key.descending, nulls_first: !key.nulls_first, ..*key };
                let is_last = binder.is_first(&mut plan, key_of(key, &row), order.iter().map(reversed).collect());
                let is_alone = tree::any([is_exempt(key, &row), is_last, tree::not(acts.clone())]);
                let message = "ON CONFLICT DO UPDATE command cannot affect row a second time";
                acts = expression::checked(acts, Constraint::Once, vec![(is_alone, message.into())]);
            }
            let new = row.iter().copied().map(Expr::from).collect();
            let effects = vec![(is_absent.clone(), Effect::Insert(new)), (tree::not(is_absent), update)];
            let chosen = Chosen { plan: tree::filter(plan, [acts]), effects, order, are_few };
            binder.change_rows("INSERT", target, chosen, (&insert.returning, Scope::default()))
        })?;
        if let Statement::Write(write) = &mut statement {
            write.keys = if keeps_keys { key_use(&table, std::slice::from_ref(key)) } else { KeyUse::AddsIfAbsent };
            if let Some(rounds) = &mut rounds {
                rounds.keep_updates_apart(&write.steps, keeps_keys.then(|| key_of(key, &row)))?;
                // A NULL may keep two rows from conflicting although their keys look the same.
                let is_exact = !key.nulls_distinct || key.columns.iter().all(|&at| table.columns[at].not_null);
                let is_unchecked = table.properties.checks.is_empty() && table.properties.partitioned.is_none();
                rounds.overwrites = keeps_keys && only_copies && is_exact && is_unchecked && clause.condition.is_none();
            }
            write.rounds = rounds;
        }
        Ok(statement)
    }

    fn is_first(&mut self, plan: &mut Logical, partition: Vec<Column>, mut order: Vec<SortKey>) -> Expr {
        order.retain(|key| !partition.contains(&key.column));
        let number = self.queries.builder.number(plan, WindowFunction::RowNumber, partition, order);
        Expr::from(number).compare(Comparison::Equal, bigint(1))
    }
}

/// For a statement that adds a row only if it has found none with one of the `arbiters`, and changes no key.
fn key_use(table: &Table, arbiters: &[UniqueKey]) -> KeyUse {
    let are_all = table.properties.enforced_keys().all(|(_, key)| arbiters.contains(key));
    if are_all { KeyUse::AddsAbsent } else { KeyUse::AddsIfAbsent }
}

/// Whether a row that is updated to `new` has all of its keys still. Tools also set the arbiter to that of the proposed row.
fn keeps_all_keys(new: &[Expr], target: &Target, (arbiter, proposed): (&UniqueKey, &[Column])) -> bool {
    let stays = |&at: &usize| {
        new[at] == target.row[at].into() || arbiter.columns.contains(&at) && new[at] == proposed[at].into()
    };
    target.table.properties.enforced_keys().all(|(_, key)| key.columns.iter().all(stays))
}

/// Whether each column of the `new` row stays, or becomes a constant or what the proposed row has there.
fn copies_values(new: &[Expr], target: &Target, proposed: &[Column]) -> bool {
    izip!(new, &target.row, proposed)
        .all(|(new, &old, &proposed)| matches!(new, Expr::Literal(..)) || *new == old.into() || *new == proposed.into())
}

fn constraint_named<'a>(table: &'a Table, name: &str) -> Result<&'a UniqueKey> {
    match table.properties.keys.get(name).filter(|key| key.kind != KeyKind::Index) {
        Some(key) => Ok(key),
        None if table.properties.checks.contains_key(name) => {
            fail(SqlState::WRONG_OBJECT_TYPE, "constraint in ON CONFLICT clause has no associated index")
        }
        None => fail(
            SqlState::UNDEFINED_OBJECT,
            format!("constraint \"{name}\" for table \"{}\" does not exist", table.name),
        ),
    }
}

fn key_of(key: &UniqueKey, row: &[Column]) -> Vec<Column> {
    key.columns.iter().map(|&at| row[at]).collect()
}

fn same_key(key: &UniqueKey, row: &[Column], target: &Target) -> Vec<Expr> {
    key.columns.iter().map(|&at| tree::same(row[at], target.row[at], key.nulls_distinct)).collect()
}

/// Whether a NULL keeps the row from conflicting with any other under this key.
fn is_exempt(key: &UniqueKey, row: &[Column]) -> Expr {
    tree::any(key.columns.iter().filter(|_| key.nulls_distinct).map(|&at| tree::is_null(row[at].into())))
}
