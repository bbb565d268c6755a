use std::{collections::BTreeMap, sync::Arc};

use model::{ClusterVersion, Lineage, NodeId, ShardId, TableId};

use super::{inlined, log::Logged, manifests::Edit, objects::Overlay};
use crate::{
    Member, Segment, User,
    member::Started,
    records::{Key, Layout, Placed, Record, Records},
};

/// The next version while it is being checked. Reading through it shows the latest records with its changes.
#[derive(Default)]
pub struct Draft {
    records: BTreeMap<Key, Option<Record>>,
    pub objects: Overlay,
    pub edits: Vec<Edit>,
    pub removals: Vec<Segment>,
    pub inlined: inlined::Edits,
    pub logged: BTreeMap<TableId, Logged>,
}

impl Draft {
    pub fn put(&mut self, key: Key, record: Record) {
        self.records.insert(key, Some(record));
    }

    pub fn put_if_new(&mut self, base: &Records, key: Key, record: Record) {
        if self.get(base, &key) != Some(&record) {
            self.put(key, record);
        }
    }

    pub fn remove(&mut self, base: &Records, key: Key) {
        if self.get(base, &key).is_some() {
            self.records.insert(key, None);
        }
    }

    pub fn change_location(&mut self, base: &Records, change: &crate::LocationChange) -> model::Result<()> {
        let location = |record: &Record| if let Record::Location(it) = record { Some(it.clone()) } else { None };
        let (all, users) = (Vec::from_iter(self.all(base).filter_map(location)), self.users(base).map(|user| user.id));
        let (changed, key) = (change.outcome(&all, &Vec::from_iter(users))?, Key::Location(change.name().into()));
        match changed {
            Some(location) => self.put(key, Record::Location(location)),
            None => self.remove(base, key),
        }
        Ok(())
    }

    pub fn change_groups(&mut self, base: &Records, change: &crate::GroupChange) -> model::Result<()> {
        let old = match self.get(base, &Key::ResourceGroups) {
            Some(Record::ResourceGroups(groups)) => groups.clone(),
            _ => Default::default(),
        };
        let new = old.changed(change, self.users(base).map(|user| user.id))?;
        self.put(Key::ResourceGroups, Record::ResourceGroups(new.into()));
        Ok(())
    }

    pub fn has_records(&self) -> bool {
        !self.records.is_empty()
    }

    /// Those of the records that it changes.
    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.records.keys()
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty() && self.objects.is_empty() && self.edits.is_empty()
    }

    pub fn into_parts(self) -> (BTreeMap<Key, Option<Record>>, Vec<Edit>) {
        (self.records, self.edits)
    }

    /// As `Started::upholds`.
    pub fn upholds(&self, base: &Records, node: NodeId, confirmed: model::Version) -> bool {
        self.started(base, node).copied().unwrap_or_default().upholds(self.member(base, node), confirmed)
    }

    pub fn get<'a>(&'a self, base: &'a Records, key: &Key) -> Option<&'a Record> {
        self.records.get(key).map_or_else(|| base.latest(key), Option::as_ref)
    }

    fn all<'a>(&'a self, base: &'a Records) -> impl Iterator<Item = &'a Record> {
        let unchanged = base.all_latest().filter(|(key, ..)| !self.records.contains_key(key));
        unchanged.map(|(.., record)| record).chain(self.records.values().flatten())
    }
}

macro_rules! getters {
    ($($variant:ident($type:ty): $one:ident($($id:ident: $id_type:ty)?) $(, $all:ident)?;)*) => {
        impl Draft {$(
            pub fn $one<'a>(&'a self, base: &'a Records $(, $id: $id_type)?) -> Option<&'a $type> {
                match self.get(base, &Key::$variant$(($id))?)? {
                    Record::$variant(value) => Some(value),
                    _ => None,
                }
            }

            $(pub fn $all<'a>(&'a self, base: &'a Records) -> impl Iterator<Item = &'a $type> {
                self.all(base).filter_map(|record| if let Record::$variant(value) = record { Some(value) } else { None })
            })?
        )*}
    };
}

getters! {
    Layout(Layout): layout();
    Voters(Vec<NodeId>): voters();
    Lineage(Lineage): lineage();
    Member(Member): member(id: NodeId), members;
    Started(Started): started(id: NodeId);
    Shard(Placed): shard(id: ShardId), shards;
    User(Arc<User>): user(name: String), users;
    ClusterVersion(ClusterVersion): cluster_version();
    Build(ClusterVersion): build(id: NodeId);
}
