//! The names that a statement may use: the snapshot's tables and views, and the views in schema `shardline`.

use std::{collections::BTreeSet, sync::Arc};

use catalog::{Snapshot, Ticket};
use coordinator::View;
use model::{
    Counter, CounterId, Error, FullName, Result, Table, TableId,
    dependencies::{Mention, Reference},
    files::{DeclaredLocation, FileRequest, FoundFiles},
};
use parking_lot::Mutex;
use scheduler::Reading;
use sql::{
    Bound, Parameters, Parsed, Schema, Surroundings, SystemTable,
    rights::{Identity, Newer, Secured},
};

use crate::{
    Caller, System, advice, audit,
    history::coordinator_of,
    listing::Wanted,
    node::check_lists_sessions,
    peers::{Question, Request, view_bytes},
    sessions, skew,
    views::{Facts, Heard, Reads, only_query},
};

/// Gives the location through which the user may read these paths.
pub type Locate<'a> = &'a (dyn Fn(&[String]) -> Result<Arc<DeclaredLocation>> + Sync);

/// What decides a statement's rights.
pub struct Authority {
    /// It is of `latest`.
    pub identity: Identity,
    /// The transaction's snapshot without its own changes, once it has one.
    pub pinned: Option<Arc<Snapshot>>,
    pub latest: Arc<Snapshot>,
}

impl Authority {
    /// As `access::newer`.
    pub fn newer(&self, object: &Secured) -> Option<Newer> {
        access::newer(object, self.pinned.as_ref()?, &self.latest)
    }
}

/// Some views need word from other nodes. We bind once without it, to find out what to ask for. The
/// `Reading` is to be kept for as long as the statement is.
pub async fn bind(
    system: &System,
    caller: &Caller,
    (authority, locate): (&Authority, Locate<'_>),
    view: &View,
    parsed: &Parsed,
    parameters: Parameters<'_>,
    ticket: &mut Option<Ticket>,
) -> Result<(Bound, Option<Reading>)> {
    let (scope, peers) = (&caller.scope, &system.peers);
    let viewer = caller.viewer(&authority.identity);
    let mut names = Visible { found: Some(Vec::new()), ..Visible::new(system, view, caller, authority) };
    // The binder cannot wait. So it fails at the first files that have not been listed yet, and starts again once they are.
    let mut bound = loop {
        let bound = scope.watched(|| sql::bind(parsed, &names, &caller.environment, parameters));
        // Sequences count outside transactions, so one that is read shows more than an old snapshot has.
        if *names.reads_a_count.get_mut() && names.counts.is_none() && !matches!(parameters, Parameters::Declared(_)) {
            drop(bound);
            names.counts = Some(Box::pin(scope.node.catalog.pin()).await?);
            continue;
        }
        if let Some(table) = names.undated.get_mut().take() {
            let since = Box::pin(scope.node.catalog.unchanged_since(table, view.snapshot.version())).await?;
            names.unchanged_since.insert(table, since);
            continue;
        }
        let Some(request) = names.unlisted.get_mut().take() else { break bound? };
        // This may take seconds, for which other statements can have the ticket.
        *ticket = None;
        let found = Box::pin(files::find(
            locate(&request.paths)?,
            request.clone(),
            names.found.as_deref().unwrap_or_default(),
            view.snapshot.cluster_version(),
            scope.node.governor.pool_bytes(),
            caller.warn.clone(),
        ))
        .await?;
        names.found.get_or_insert_default().push((request, Arc::new(found)));
    };
    let named = std::mem::take(names.named.get_mut());
    if named.is_empty() || matches!(parameters, Parameters::Declared(_)) {
        return Ok((bound, None));
    }
    let Reads { profiles, session_texts, skew, shard_states, of_queries, of_history, of_sessions, of_audit } =
        names.facts.reads(&mut bound.statement);
    drop(bound);
    let (node, heard) = (&scope.node, &mut names.facts.heard);
    let mut nodes: Vec<_> = view.snapshot.members().iter().map(|member| member.id).collect();
    nodes.retain(|node| !view.down().contains(node));
    let (limit_bytes, version) = (view_bytes(&node.governor), view.snapshot.cluster_version());
    let asking_for = |wanted: &Wanted| {
        let only = only_query(wanted).map(coordinator_of);
        let nodes = Vec::from_iter(nodes.iter().copied().filter(|&node| only.is_none_or(|only| only == node)));
        (nodes, Request { viewer, wanted: wanted.clone(), with_profiles: profiles, limit_bytes })
    };
    let ask = async {
        for name in &named {
            match name.as_str() {
                "moves" => heard.moves = node.catalog.progress().await?,
                "replication" => heard.replication = node.catalog.replication(view.down()).await?,
                "shards" if shard_states && !named.contains("replication") => {
                    heard.replication = node.catalog.replication(view.down()).await?
                }
                "transactions" => heard.transactions = peers.transactions(&nodes, limit_bytes).await?,
                "derived" => {
                    heard.savings = peers.gather(&Vec::from_iter(node.catalog.leader()), || Question::Savings).await
                }
                "subscriptions" if scope.watched(|| Ok(!view.snapshot.subscription_names().is_empty()))? => {
                    heard.following = peers.gather(&Vec::from_iter(node.catalog.leader()), || Question::Following).await
                }
                "memory" => heard.vitals = peers.gather(&nodes, || Question::Vitals).await,
                "tables" if skew => heard.skews = skew::measure(peers, view).await,
                "advice" => heard.advice = advice::advise(caller, viewer, peers, view, &nodes).await?,
                "queries" => {
                    let (nodes, request) = asking_for(&of_queries);
                    heard.queries = peers.queries(&nodes, request, version).await?;
                }
                sessions::VIEW => {
                    check_lists_sessions(&view.snapshot)?;
                    let request = Request { viewer, wanted: of_sessions.clone(), with_profiles: false, limit_bytes };
                    let with_texts = session_texts || version < model::ClusterVersion::V10;
                    heard.sessions = peers.sessions(&nodes, request, with_texts).await?;
                }
                audit::VIEW => {
                    let request = Request { viewer, wanted: of_audit.clone(), with_profiles: false, limit_bytes };
                    heard.audit = peers.audit(&view.snapshot, view.down(), request).await?;
                }
                "history" => {
                    let (nodes, request) = asking_for(&of_history);
                    heard.history = peers.history(&nodes, request, version).await?;
                }
                _ => {}
            }
        }
        Ok(())
    };
    let reading = match ["queries", "history", "advice", "transactions", sessions::VIEW, audit::VIEW]
        .iter()
        .any(|name| named.contains(*name))
    {
        true => {
            // This may take seconds, for which other statements can have the ticket.
            *ticket = None;
            Some(system.limiter.for_history(&scope.user, ask).await?)
        }
        false => ask.await.map(|()| None)?,
    };
    Ok((scope.watched(|| sql::bind(parsed, &names, &caller.environment, parameters))?, reading))
}

struct Visible<'a> {
    facts: Facts<'a>,
    caller: &'a Caller,
    kept_names: &'a sql::KeptNames,
    /// The views in `shardline` that the binder has asked for.
    named: Mutex<BTreeSet<String>>,
    authority: &'a Authority,
    /// The files that have been listed for the statement, unless it is not to be run, and those that it still needs.
    found: Option<Vec<(FileRequest, Arc<FoundFiles>)>>,
    unlisted: Mutex<Option<FileRequest>>,
    /// Whether the binder has asked how far a sequence has counted, and the snapshot that was then taken for that.
    reads_a_count: Mutex<bool>,
    counts: Option<catalog::Pin>,
    /// What the voters have said of the tables that are read at a time, and the one that they must still be asked about.
    unchanged_since: std::collections::BTreeMap<TableId, Option<i64>>,
    undated: Mutex<Option<TableId>>,
}

impl<'a> Visible<'a> {
    fn new(system: &'a System, view: &'a View, caller: &'a Caller, authority: &'a Authority) -> Self {
        Self {
            facts: Facts { view, actor: &authority.identity.actor, heard: Heard::default() },
            caller,
            kept_names: &system.kept_names,
            named: Mutex::default(),
            authority,
            found: None,
            unlisted: Mutex::default(),
            reads_a_count: Mutex::default(),
            counts: None,
            unchanged_since: Default::default(),
            undated: Mutex::default(),
        }
    }
}

impl Schema for Visible<'_> {
    fn identity(&self) -> Option<&Identity> {
        Some(&self.authority.identity)
    }

    fn newer(&self, object: &Secured) -> Option<Newer> {
        self.authority.newer(object)
    }

    fn acl(&self, schema: Option<&str>) -> Arc<model::acl::Acl> {
        self.facts.view.snapshot.acl(schema)
    }

    fn roles(&self) -> Option<&Arc<model::role::Roles>> {
        Some(self.facts.view.snapshot.roles())
    }

    fn records_owners(&self) -> bool {
        self.facts.view.snapshot.cluster_version() >= model::ClusterVersion::V3
    }

    fn reads_old_rows_anew(&self) -> bool {
        self.facts.view.snapshot.cluster_version() >= model::ClusterVersion::V7
    }

    fn cluster_version(&self) -> model::ClusterVersion {
        self.facts.view.snapshot.cluster_version()
    }

    fn follows_returned_rows(&self) -> bool {
        self.facts.view.snapshot.cluster_version() >= model::ClusterVersion::V10
    }

    fn has_bitwise_aggregates(&self) -> bool {
        self.facts.view.snapshot.cluster_version() >= model::ClusterVersion::V7
    }

    fn records_needs(&self) -> bool {
        self.facts.view.snapshot.cluster_version() >= model::ClusterVersion::V4
    }

    fn has_view_ids(&self) -> bool {
        self.facts.view.snapshot.cluster_version() >= model::ClusterVersion::V7
    }

    fn kept_names(&self) -> Option<(&sql::KeptNames, model::Version)> {
        let View { snapshot, uncommitted, .. } = self.facts.view;
        uncommitted.is_empty().then(|| (self.kept_names, snapshot.version()))
    }

    fn tables_mentioning(&self, mention: Mention) -> Box<dyn Iterator<Item = Arc<Table>> + '_> {
        Box::new(self.facts.view.snapshot.tables_mentioning(mention))
    }

    fn tables_with_constants(&self) -> Box<dyn Iterator<Item = Arc<Table>> + '_> {
        Box::new(self.facts.view.snapshot.tables_with_constants())
    }

    fn version(&self) -> Option<model::Version> {
        Some(self.facts.view.snapshot.version())
    }

    fn bookmark(&self, name: &str) -> Option<model::Version> {
        self.facts.view.snapshot.bookmark(name)
    }

    fn past_states(&self) -> Vec<model::history::PastState> {
        self.facts.view.snapshot.past_states()
    }

    fn past_notes(&self, state: TableId) -> Option<Arc<model::history::PastNotes>> {
        self.facts.view.snapshot.past_notes(state)
    }

    fn is_committed(&self, origin: TableId) -> bool {
        self.authority.latest.table_by_origin(origin).is_some()
    }

    fn has_dropped(&self, name: &FullName) -> bool {
        self.facts.view.snapshot.has_dropped(name)
    }

    fn past_tables(&self, state: TableId) -> Option<(Arc<Table>, Arc<Table>)> {
        let (snapshot, latest) = (&self.facts.view.snapshot, &self.authority.latest);
        let (stored, mut definition) = snapshot.table_by_id(state).zip(snapshot.past_definition(state))?;
        if snapshot.version() < latest.version() && snapshot.table_by_origin(definition.origin).is_none() {
            definition = access::under_latest_rights(definition, latest);
        }
        Some((stored, definition))
    }

    fn unchanged_since(&self, table: &Table) -> Result<Option<i64>> {
        let snapshot = &self.facts.view.snapshot;
        let is_altered = |committed: &Arc<Snapshot>| committed.table_by_id(table.id).as_deref() != Some(table);
        if snapshot.cluster_version() < model::ClusterVersion::V8
            || snapshot.has_written(table.id)
            || self.authority.pinned.as_ref().is_some_and(is_altered)
        {
            return Ok(None);
        }
        self.unchanged_since.get(&table.id).copied().ok_or_else(|| {
            self.undated.lock().get_or_insert(table.id);
            Error::internal("the voters have not been asked about the table yet")
        })
    }

    fn is_being_restored(&self) -> bool {
        self.facts.view.snapshot.is_staged()
    }

    fn is_restored(&self, name: &FullName) -> bool {
        self.facts.view.snapshot.has_staged_relation(name)
    }

    fn has_schema(&self, name: &str) -> bool {
        self.facts.view.snapshot.has_schema(name)
    }

    fn temporary_schema(&self) -> Option<&str> {
        self.facts.view.snapshot.temporary_schema()
    }

    fn schema_comment(&self, name: &str) -> Option<String> {
        self.facts.view.snapshot.schema_comment(name)
    }

    fn drawn(&self, counter: CounterId) -> Counter {
        self.facts.view.snapshot.drawn(counter)
    }

    fn drawn_by_now(&self, counter: CounterId) -> Counter {
        *self.reads_a_count.lock() = true;
        let now = self.counts.as_ref().and_then(|pin| pin.snapshot().count_of(counter));
        now.unwrap_or_else(|| self.drawn(counter))
    }

    fn tables(&self) -> Box<dyn Iterator<Item = Arc<Table>> + '_> {
        Box::new(self.facts.view.snapshot.tables())
    }

    fn views(&self) -> Box<dyn Iterator<Item = Arc<model::View>> + '_> {
        Box::new(self.facts.view.snapshot.views())
    }

    fn table(&self, name: &FullName) -> Option<Arc<Table>> {
        self.facts.view.snapshot.table(name)
    }

    fn table_by_origin(&self, origin: TableId) -> Option<Arc<Table>> {
        self.facts.view.snapshot.table_by_origin(origin)
    }

    fn view(&self, name: &FullName) -> Option<Arc<model::View>> {
        self.facts.view.snapshot.view(name)
    }

    fn view_by_id(&self, id: TableId) -> Option<Arc<model::View>> {
        self.facts.view.snapshot.view_by_id(id)
    }

    fn views_of_all_sessions(&self) -> Box<dyn Iterator<Item = Arc<model::View>> + '_> {
        Box::new(self.facts.view.snapshot.views_of_all_sessions())
    }

    fn views_referring(&self, references: BTreeSet<Reference>) -> Box<dyn Iterator<Item = Arc<model::View>> + '_> {
        Box::new(self.facts.view.snapshot.views_referring(references))
    }

    fn objects(&self, first: usize, count: usize) -> Option<SystemTable> {
        Some(crate::views::objects(&self.facts.view.snapshot, first, count))
    }

    fn surroundings(&self) -> Surroundings {
        let snapshot = &self.facts.view.snapshot;
        Surroundings {
            schemas: snapshot.schemas().collect(),
            settings: (self.caller.settings)(),
            cursors: self.caller.cursors.clone(),
        }
    }

    fn size(&self, table: TableId) -> (u64, u64) {
        (self.facts.view.snapshot.rows(table), self.facts.view.snapshot.size(table).bytes)
    }

    fn files(&self, request: &FileRequest) -> Result<Option<Arc<FoundFiles>>> {
        let Some(found) = &self.found else { return Ok(None) };
        let Some((_, found)) = found.iter().find(|(listed, _)| listed == request) else {
            self.unlisted.lock().get_or_insert_with(|| request.clone());
            return Err(Error::internal("the files have not been listed yet"));
        };
        Ok(Some(found.clone()))
    }

    fn is_lake_catalog(&self, name: &str) -> bool {
        let (actor, mut all) = (self.facts.actor, self.facts.view.snapshot.locations().iter());
        all.any(|it| {
            it.name == name && it.has_catalog() && (actor.is_admin() || it.allows(actor, model::files::Access::Read))
        })
    }

    fn system_table(&self, name: &FullName) -> Option<SystemTable> {
        if name.name == sessions::VIEW && name.schema == "pg_catalog" {
            self.named.lock().insert(name.name.clone());
            return Some(self.facts.sessions());
        }
        if name.schema != "shardline" {
            return None;
        }
        if name.name == "resource_groups" {
            return Some(crate::views::resource_groups(
                &self.facts.view.snapshot,
                Some(self.caller.viewer(&self.authority.identity)),
            ));
        }
        if name.name == "locations" {
            return Some(crate::views::locations(&self.facts.view.snapshot, self.facts.actor));
        }
        let table = match name.name.as_str() {
            "derived" => Some(self.facts.derived(&self.caller.scope.node.reuse)),
            other => self.facts.view_named(other),
        };
        self.named.lock().extend(table.is_some().then(|| name.name.clone()));
        table
    }
}
