//! A view reads as its owner. So a new owner, of the view or of its table, can show the view's readers rows that were hidden
//! from them. PostgreSQL lets that happen in silence. Here it takes a GRANT after the handover.
//!
//! In the refresh of a materialized view, the owner also takes the reader's place: it is `current_user`, and it calls the functions.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use catalog::{Change, Snapshot};
use model::{
    Error, RelationKind, Result, SqlState, Table, View, ViewSource,
    acl::{Acl, Kind, Privileges},
    dependencies::Reference,
    interrupt,
    role::Actor,
};

#[derive(Clone, Copy, PartialEq)]
pub enum Handover {
    /// OWNER TO.
    Named,
    /// REASSIGN OWNED.
    All,
    /// DROP USER, whose sender has chosen no new owner.
    Implied,
}

/// What a view's owner gets of one of its sources.
struct Sight {
    may_select: bool,
    /// The name of a partition with row security of its own may give no row.
    is_closed: bool,
    /// The names of the permissive and of the restrictive policies that apply. None if it is exempt.
    policies: Option<[BTreeSet<String>; 2]>,
}

/// Fails if `changes` would open a view. Gives the changes that keep its tables from getting policies before the commit.
pub fn check(handover: Handover, changes: &[Change], before: &Arc<Snapshot>, actor: &Actor) -> Result<Vec<Change>> {
    let (after, mut read) = (before.with_uncommitted(changes)?, BTreeMap::new());
    for view in affected_views(changes, before).filter(|view| view.kind() != RelationKind::Partition) {
        let [old, new] = [before, &after].map(|snapshot| acl_of(snapshot, &view));
        let has_readers = || match handover {
            Handover::Named => is_shared(&after, &view),
            Handover::All => is_shared(&after, &view) || anybody_reads_all(actor),
            Handover::Implied => true,
        };
        let Reach { sources, asking_for_role } = Reach::of(before, &view, &actor.other(old.owner));
        if let Some(asking) = asking_for_role.filter(|_| old.owner != new.owner && has_readers()) {
            return Err(would_open(&view, format!("{asking} depends on the role that refreshes it.")));
        }
        for source in &sources {
            let Some((table, then)) = sight(before, source, &actor.other(old.owner)) else { continue };
            let Some((_, now)) = sight(&after, source, &actor.other(new.owner)) else { continue };
            // Whoever hands objects over one by one leaves a view without its table's privileges for a moment.
            // So a view that policies narrow must not get into that state, from which the next step could open it.
            let opens = now.exceeds(&then) && (then.may_select || handover != Handover::Named);
            let is_cut_off = then.may_select && !now.may_select && (then.is_closed || then.policies.is_some());
            if (opens || is_cut_off) && has_readers() {
                return Err(would_open(&view, format!("It reads {} under row policies.", table.full_name())));
            }
            read.extend((old.owner != new.owner && handover == Handover::Implied).then_some((table.origin, table)));
        }
    }
    Ok(read.into_values().map(Change::Expect).collect())
}

fn would_open(view: &View, detail: String) -> Error {
    let message = format!("after this change of owners, view {} could show rows that it hides now", view.name);
    Error::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
        .with_detail(detail)
        .with_hint("Revoke SELECT on the view and on those that read it, name the new owner with OWNER TO, and grant it again to those who may see these rows.")
}

/// All that goes by a view's owner.
struct Reach {
    /// What is read with the owner's rights.
    sources: Vec<ViewSource>,
    /// A text in which the owner is `current_user`, and which asks for that.
    asking_for_role: Option<String>,
}

impl Reach {
    fn of(snapshot: &Snapshot, view: &Arc<View>, owner: &Actor) -> Self {
        if view.is_plain() {
            return Self { sources: view.sources.clone(), asking_for_role: None };
        }
        let mut reach = Self { sources: Vec::new(), asking_for_role: None };
        let (mut unvisited, mut seen) = (vec![view.clone()], BTreeSet::new());
        while let Some(text) = unvisited.pop() {
            interrupt::poll();
            // These show what the role may use.
            let goes_by_role = |it: &ViewSource| {
                it.name.schema == "information_schema" || it.name.is_system() && it.name.name == "pg_sequences"
            };
            if sql::asks_for_role(&text.sql) || text.sources.iter().any(goes_by_role) {
                reach.asking_for_role = Some(format!("The query of {}", text.name));
            }
            let reads_as_owner = text.name == view.name || text.is_function();
            let reader = if reads_as_owner { owner } else { &owner.other(text.properties.acl().owner) };
            for source in &text.sources {
                reach.sources.extend(reads_as_owner.then(|| source.clone()));
                let table = origin_of(snapshot, source).and_then(|origin| snapshot.table_by_origin(origin));
                let Some(table) = table else {
                    unvisited.extend(snapshot.view_read_by(source).filter(|it| seen.insert(it.name.clone())));
                    continue;
                };
                let governing = table.policies().filter(|(_, it)| it.governs(reader, Privileges::SELECT));
                let mut conditions = governing.flat_map(|(_, it)| &it.using);
                if table.restricts(reader) && conditions.any(|it| sql::asks_for_role(&it.condition.sql)) {
                    reach.asking_for_role = Some(format!("A row policy of {}", table.full_name()));
                }
            }
        }
        reach
    }
}

fn affected_views<'a>(changes: &'a [Change], snapshot: &'a Snapshot) -> impl Iterator<Item = Arc<View>> + 'a {
    let (mut names, mut policed) = (BTreeSet::new(), BTreeSet::new());
    for change in changes {
        match change {
            Change::CreateView { view, .. } => {
                names.insert(view.name.clone());
                policed.extend(view.properties.row_security.iter().filter_map(|_| view.sources[0].table));
            }
            Change::AlterTable(table) => {
                names.extend(table.properties.materialized.map(|_| table.full_name()));
                policed.extend(table.properties.row_security.iter().map(|_| table.origin));
            }
            _ => {}
        }
    }
    let all = (!policed.is_empty()).then(|| snapshot.views()).into_iter().flatten().inspect(|_| interrupt::poll());
    let is_policed = |source: &ViewSource| origin_of(snapshot, source).is_some_and(|it| policed.contains(&it));
    // A materialized one may reach the table through functions.
    let is_affected = |view: &Arc<View>| !view.is_plain() || view.sources.iter().any(is_policed);
    names.extend(all.filter(is_affected).map(|view| view.name.clone()));
    names.into_iter().inspect(|_| interrupt::poll()).filter_map(|name| snapshot.view(&name))
}

/// Whether SELECT is granted on the view, or on one that reads it, directly or not.
fn is_shared(snapshot: &Snapshot, view: &Arc<View>) -> bool {
    let (mut reached, mut layer) = (BTreeSet::new(), vec![view.clone()]);
    while !layer.is_empty() {
        for acl in layer.iter().map(|view| acl_of(snapshot, view)) {
            if acl
                .of_any_column()
                .items(Kind::Table)
                .iter()
                .any(|it| it.grantee != acl.owner && it.privileges.contains(Privileges::SELECT))
            {
                return true;
            }
        }
        reached.extend(layer.iter().map(|view| view.name.clone()));
        let read_as =
            |view: &Arc<View>| snapshot.table(&view.name).map_or(view.reference(), |it| Reference::Id(it.origin));
        let readers = snapshot.views_referring(layer.iter().map(read_as).collect());
        layer = readers.filter(|above| !reached.contains(&above.name)).collect();
    }
    false
}

/// Such a role needs no grant on a view, and policies still hold for it.
fn anybody_reads_all(actor: &Actor) -> bool {
    let reads_all = |other: Actor| !other.is_admin() && other.on_everything().contains(Privileges::SELECT);
    actor.roles.all().iter().filter(|role| !role.is_built_in()).any(|role| reads_all(actor.other(role.id)))
}

/// That of a materialized view is with its rows.
fn acl_of(snapshot: &Snapshot, view: &View) -> Arc<Acl> {
    let rows = snapshot.table(&view.name).map(|rows| rows.properties.acl());
    rows.or_else(|| snapshot.view(&view.name).map(|it| it.properties.acl())).unwrap_or_default()
}

fn partition_of(snapshot: &Snapshot, source: &ViewSource) -> Option<Arc<View>> {
    snapshot.view_read_by(source).filter(|view| view.kind() == RelationKind::Partition)
}

fn origin_of(snapshot: &Snapshot, source: &ViewSource) -> Option<model::TableId> {
    snapshot.view_read_by(source).map_or(source.table, |view| view.parent())
}

/// With the table that has the rows. None if the source is another view, which reads as its own owner.
fn sight(snapshot: &Snapshot, source: &ViewSource, owner: &Actor) -> Option<(Arc<Table>, Sight)> {
    let (table, partition) = (snapshot.table_by_origin(origin_of(snapshot, source)?)?, partition_of(snapshot, source));
    let acl = partition.as_ref().map_or_else(|| table.properties.acl(), |it| it.properties.acl());
    let applying = |is_permissive| {
        let governing = table.policies().filter(|(_, it)| it.governs(owner, Privileges::SELECT) && it.using.is_some());
        governing.filter(|(_, it)| it.is_permissive == is_permissive).map(|(name, _)| name.clone()).collect()
    };
    let sight = Sight {
        may_select: owner.privileges(Kind::Table, &acl.of_any_column()).contains(Privileges::SELECT),
        is_closed: partition.iter().flat_map(|it| &it.properties.row_security).any(|it| it.restricts(owner, &acl)),
        policies: table.restricts(owner).then(|| [true, false].map(applying)),
    };
    Some((table, sight))
}

impl Sight {
    fn exceeds(&self, old: &Self) -> bool {
        let has_wider_policies = match (&self.policies, &old.policies) {
            (_, None) => false,
            (None, Some(_)) => true,
            (Some([allowing, limiting]), Some([allowed, limited])) => {
                !(allowing.is_empty() || allowing.is_subset(allowed) && limiting.is_superset(limited))
            }
        };
        self.may_select && (old.is_closed && !self.is_closed || has_wider_policies)
    }
}
