//! Building, refreshing and dropping, each as statements of an ordinary transaction.
//!
//! Rows and the version through which they are complete are committed together. So a job that fails, dies or loses a race
//! leaves nothing but files for the sweep.

use std::sync::Arc;

use catalog::{Change, DERIVED_SCHEMA, DerivedChange, Freshness, Snapshot};
use coordinator::{Derivation, Run, Transaction, tables_read};
use itertools::Itertools;
use model::{
    Distribution, Error, FullName, Result, SqlState, Table, TableId, View,
    derived::{Available, Definition, Layout},
    logical::{Logical, Query},
};
use serde::{Deserialize, Serialize};
use sql::NewDerived;

/// Once one in this many of the base tables' rows has changed, the difference costs more than building anew.
const REBUILD_ONE_IN: u64 = 3;

/// Every node keeps all definitions.
const MOST_DEFINITION_BYTES: usize = 32 << 10;

/// An estimate can be a hundred times too low. So a build for a few nodes stops at so many rows for each, and starts again
/// with many parts.
const MOST_ROWS_PER_PART: u64 = 2_000_000;
const FEW_PARTS: u8 = 2;
const MANY_PARTS: u8 = 32;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Job {
    Build {
        name: String,
        derivation: Derivation,
        limit: Limit,
    },
    /// A rollup that then has more rows than `most_rows` is consolidated.
    Refresh {
        table: TableId,
        most_rows: u64,
        /// Whether to compute all rows again, since that has cost less than their difference.
        is_whole: bool,
    },
    /// Moves on the versions of those whose base tables have not changed, so that they hold back no collection.
    Advance(Vec<TableId>),
    Drop(TableId),
    /// Makes an admin's table again, from the statement that created it.
    Rebuild(TableId),
}

/// A build that turns out larger is abandoned, with 54000.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Limit {
    pub rows: u64,
    pub bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Done {
    pub seconds: f64,
    /// If it has written a table whole, that and its rows.
    pub whole: Option<(TableId, u64)>,
}

impl Job {
    pub async fn run(self, run: &mut Run, transaction: &mut Transaction) -> Result<Done> {
        let mut work = Work::new(run, transaction)?;
        match self {
            Self::Build { name, derivation, limit } => work.build(&name, &derivation, None, limit).await?,
            Self::Refresh { table, most_rows, is_whole } => work.refresh(table, most_rows, is_whole).await?,
            Self::Advance(tables) => {
                for table in tables {
                    if let Some(it) = work.available(table).ok().filter(|it| it.lag.changed.is_empty()) {
                        work.advance(&it);
                    }
                }
            }
            Self::Rebuild(table) => work.rebuild(table).await?,
            Self::Drop(table) => work.transaction.change(Change::DropTable(table)),
        }
        Ok(Done { seconds: work.run.totals.cost_seconds, whole: work.whole })
    }

    /// As `shardline.queries` shows it.
    pub fn text(&self, snapshot: &Snapshot) -> String {
        let name = |&id: &TableId| snapshot.table_by_id(id).map_or_else(|| id.to_string(), |it| it.name.clone());
        match self {
            Self::Build { name, .. } => format!("CREATE DERIVED TABLE {name}"),
            Self::Refresh { table, .. } => format!("REFRESH DERIVED TABLE {}", name(table)),
            Self::Advance(all) => format!("REFRESH DERIVED TABLE {}", Vec::from_iter(all.iter().map(name)).join(", ")),
            Self::Rebuild(table) => format!("REBUILD DERIVED TABLE {}", name(table)),
            Self::Drop(table) => format!("DROP DERIVED TABLE {}", name(table)),
        }
    }
}

pub struct Work<'a> {
    run: &'a mut Run,
    transaction: &'a mut Transaction,
    whole: Option<(TableId, u64)>,
}

impl<'a> Work<'a> {
    pub fn new(run: &'a mut Run, transaction: &'a mut Transaction) -> Result<Self> {
        if transaction.is_staged() {
            return Err(Error::unsupported("a derived table in a staged transaction"));
        }
        run.scope.settings.reuse = false;
        Ok(Self { run, transaction, whole: None })
    }

    pub async fn create(&mut self, new: NewDerived) -> Result<()> {
        let derivation = Derivation { definition: Arc::new(define(self.run, &new).await?), reason: None };
        // One that has lost a base table is as good as dropped, but the cluster takes a few seconds to drop it.
        let snapshot = &self.run.view.snapshot;
        let has_lost_a_base = |it: Freshness| it.bases.iter().any(|&(base, _)| snapshot.table_by_id(base).is_none());
        if let Some(old) =
            snapshot.derived_named(&new.name).filter(|&id| snapshot.freshness(id).is_some_and(has_lost_a_base))
        {
            self.transaction.change(Change::DropTable(old));
            self.look_again().await?;
        }
        self.build(&new.name, &derivation, Some(&new.recipe), Limit { rows: u64::MAX, bytes: u64::MAX }).await
    }

    async fn rebuild(&mut self, id: TableId) -> Result<()> {
        let snapshot = &self.run.view.snapshot;
        let recipe = snapshot.recipe(id).ok_or_else(|| Error::unsupported("REBUILD of one of the adviser's tables"))?;
        let new = self.run.scope.watched(|| sql::follow_recipe(&recipe, &system::UserTables(snapshot)))?;
        // Or it could bring back a table that has been dropped meanwhile.
        self.transaction.change(Change::Expect(snapshot.table_by_id(id).ok_or_else(unfit_bases)?));
        self.transaction.change(Change::DropTable(id));
        self.look_again().await?;
        self.create(new).await
    }

    async fn build(
        &mut self,
        name: &str,
        derivation: &Derivation,
        recipe: Option<&Arc<View>>,
        limit: Limit,
    ) -> Result<()> {
        let (snapshot, definition) = (self.run.view.snapshot.clone(), &derivation.definition);
        if snapshot.derived_named(name).is_some() {
            return Err(Error::new(SqlState::DUPLICATE_TABLE, format!("derived table \"{name}\" already exists")));
        }
        let freshness = snapshot.freshness_over(definition.bases());
        let bases = bases(&snapshot, definition).filter(|_| snapshot.churn_since(&freshness).is_some());
        let bases = bases.ok_or_else(unfit_bases)?;
        let id = self.run.scope.node.catalog.reserve_table_id().await?;
        let (table, before) =
            (Arc::new(definition.table(id, FullName::new(DERIVED_SCHEMA, name))), self.transaction.mark());
        self.change(DerivedChange::Create {
            table: table.clone(),
            definition: derivation.stored(&snapshot),
            freshness,
            recipe: recipe.cloned(),
        });
        self.look_again().await?;
        let (mut query, capacity) = (planner::derived::build(definition, &bases, &table), capacity(&definition.layout));
        if capacity.is_some() {
            query.root = Logical::Limit { input: Box::new(query.root), order: Vec::new(), offset: 0, count: capacity };
        }
        let rows = self.append(&table, query, is_small_rollup(definition)).await?;
        if rows > limit.rows || self.look_again().await?.bytes(id) > limit.bytes {
            let message = format!("the derived table is too large, with at least {rows} rows");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        } else if Some(rows) == capacity {
            self.transaction.go_back(before);
            self.look_again().await?;
            let wider = Definition { layout: Layout::Parts(MANY_PARTS), ..Definition::clone(definition) };
            return Box::pin(self.build(
                name,
                &Derivation { definition: Arc::new(wider), ..*derivation },
                recipe,
                limit,
            ))
            .await;
        }
        self.whole = Some((id, rows));
        Ok(())
    }

    async fn refresh(&mut self, id: TableId, most_rows: u64, is_whole: bool) -> Result<()> {
        let (snapshot, available) = (self.run.view.snapshot.clone(), self.available(id)?);
        let Available { definition, table, lag } = &available;
        let bases = bases(&snapshot, definition).ok_or_else(unfit_bases)?;
        let changed_rows: u64 = lag.changed.iter().map(|changed| changed.rows()).sum();
        let is_small = changed_rows * REBUILD_ONE_IN <= bases.iter().map(|base| snapshot.rows(base.id)).sum();
        let mut is_complete = changed_rows == 0;
        if !is_complete
            && is_small
            && !is_whole
            && let Some(difference) = planner::derived::upkeep(definition, &bases, table, lag)
        {
            let is_in_parts = !definition.is_copy() && matches!(definition.layout, Layout::Parts(_));
            is_complete = match self.append(table, difference, is_in_parts && changed_rows <= MOST_ROWS_PER_PART).await
            {
                Ok(_) => true,
                Err(error) if is_passing(&error) => return Err(error),
                // The earlier version may have been collected, or rows of two versions may raise an error together.
                Err(_) => false,
            };
        }
        if !is_complete {
            self.replace(table, planner::derived::build(definition, &bases, table), is_small_rollup(definition))
                .await?;
        } else if !definition.is_copy() && self.look_again().await?.rows(id) > most_rows {
            self.replace(table, planner::derived::consolidate(definition, table), false).await?;
        }
        self.advance(&available);
        Ok(())
    }

    fn available(&self, id: TableId) -> Result<Available> {
        let (reuse, snapshot) = (&self.run.scope.node.reuse, &self.run.view.snapshot);
        snapshot.freshness(id).and_then(|freshness| reuse.available(snapshot, id, &freshness)).ok_or_else(unfit_bases)
    }

    fn advance(&mut self, Available { definition, table, lag }: &Available) {
        let to = self.run.view.snapshot.freshness_over(definition.bases());
        self.change(DerivedChange::Advance { table: table.id, from: lag.after, to });
    }

    async fn append(&mut self, table: &Arc<Table>, query: Query, has_few_rows: bool) -> Result<u64> {
        let written = Box::pin(self.run.write_derived(query, table.clone(), has_few_rows)).await?;
        self.transaction.add_rows(&self.run.scope.node, table.clone(), written)
    }

    async fn replace(&mut self, table: &Arc<Table>, query: Query, has_few_rows: bool) -> Result<()> {
        let written = Box::pin(self.run.write_derived(query, table.clone(), has_few_rows)).await?;
        self.transaction.change(Change::Truncate(table.id));
        self.whole = Some((table.id, self.transaction.add_rows(&self.run.scope.node, table.clone(), written)?));
        Ok(())
    }

    fn change(&mut self, change: DerivedChange) {
        self.transaction.change(Change::Derived(Box::new(change)));
    }

    /// Lets the next plan see what the transaction has done so far.
    async fn look_again(&mut self) -> Result<&Snapshot> {
        self.run.view = self.transaction.peek(&self.run.scope.node).await?;
        Ok(&self.run.view.snapshot)
    }
}

async fn define(
    run: &mut Run,
    NewDerived { query, distribution, order, recipe, .. }: &NewDerived,
) -> Result<Definition> {
    let (shards, snapshot, tables) = (&run.scope.node.shards, &run.view.snapshot, tables_read(query));
    shards.fetch_statistics(snapshot, tables.clone()).await;
    let (mut definition, outputs) =
        run.scope.watched(|| planner::derived::define(query, &run.scope.node.context(snapshot, &tables)?))?;
    let keys_of = |named: &[usize]| {
        let message = "a derived table cannot be distributed or clustered by an aggregate or a constant";
        let keys = named.iter().flat_map(|&at| outputs[at].iter().copied()).unique().collect();
        let are_keys = named.iter().all(|&at| !outputs[at].is_empty());
        if are_keys { Ok(keys) } else { Err(Error::new(SqlState::INVALID_TABLE_DEFINITION, message)) }
    };
    match distribution {
        Some(Distribution::Hashed(key)) => definition.layout = Layout::Hashed(keys_of(key)?),
        Some(Distribution::Replicated) => definition.layout = Layout::Replicated,
        None => {}
    }
    if !order.is_empty() {
        definition.order = keys_of(order)?;
    }
    if model::encoded_len(&(&definition, recipe)) > MOST_DEFINITION_BYTES {
        return Err(Error::new(SqlState::STATEMENT_TOO_COMPLEX, "the query is too long for a derived table"));
    }
    Ok(definition)
}

fn is_small_rollup(definition: &Definition) -> bool {
    !definition.is_copy() && capacity(&definition.layout).is_some()
}

fn capacity(layout: &Layout) -> Option<u64> {
    if let &Layout::Parts(parts @ ..=FEW_PARTS) = layout { Some(u64::from(parts) * MOST_ROWS_PER_PART) } else { None }
}

/// None unless all are there for everybody to see, with the columns that the definition reads.
pub fn bases(snapshot: &Snapshot, definition: &Definition) -> Option<Vec<Arc<Table>>> {
    let is_permanent = |table: &Arc<Table>| !model::temporary::is_temporary(&table.schema);
    let base = |id| snapshot.table(&snapshot.table_by_id(id)?.full_name()).filter(is_permanent);
    definition.bases().into_iter().map(base).collect::<Option<_>>().filter(|_| definition.fits(base))
}

/// Whether the error says nothing about the job, which may well succeed later.
pub fn is_passing(error: &Error) -> bool {
    [SqlState::NODE_UNAVAILABLE, SqlState::SERIALIZATION_FAILURE, SqlState::COMPLETION_UNKNOWN].contains(&error.state)
}

fn unfit_bases() -> Error {
    Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, "the derived table cannot be computed from these base tables")
        .with_detail("One is temporary, has been altered or emptied, or has been written to by this transaction.")
}
