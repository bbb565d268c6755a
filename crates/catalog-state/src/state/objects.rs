//! Schemas, tables and views, with their sizes and statistics, at every version from the GC watermark on.
//!
//! There may be too many for memory, so voters and followers alike keep them among their `Rows`, and read one at a time.
//! Nothing is changed in place: a change is an entry under a later version. A key's entries are stored newest first, so
//! one seek finds the one that a version sees, however long the key's history is.
//!
//! Only statistics have no history. They are large and decide no answer, so every version sees the newest.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use bytes::Bytes;
use model::{
    CounterId, FullName, PUBLIC, Table, TableId, Version, View, ViewSource,
    dependencies::{Mention, Reference},
};
use serde::{Deserialize, Serialize};

use super::rows::{ReadRows, Rows, Space, successor};
use crate::{IntentId, Size, Unflushed};

/// Reading at this version gives the newest entry of each key.
pub const NEWEST: Version = Version(u64::MAX);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ObjectKey {
    Table(TableId),
    Size(TableId),
    Statistics(TableId),
    View(FullName),
    /// All but `public`.
    Schema(String),
    /// An index: the id of the table with this name.
    TableName(FullName),
    /// An index: the id of the table with this origin.
    TableOrigin(TableId),
    /// The mark of a schema, or of a table or view in it, that only its stage may see.
    Staged(String, Option<String>),
    /// There while the stage has marked anything.
    Stage(IntentId),
    SchemaComment(String),
    Counter(CounterId),
    Unflushed(TableId),
    Bookmark(String),
    Churn(TableId),
    /// These two are of derived tables.
    Freshness(TableId),
    Definition(TableId),
    DerivingPaused,
    Recipe(TableId),
    /// That of a schema, or else of the database. Tables and views hold their own.
    Acl(Option<String>),
    /// It never has an object. It has an entry for a commit that changed the rights of this one and dropped it.
    RightsEnded(Box<Self>),
    /// An index: there if the table with this origin has the mention.
    Mention(Mention, TableId),
    PartitionEvents(TableId),
    /// An index: there if the table with this origin may name relations in constants.
    WithConstants(TableId),
    /// An index: the name of the view with this id.
    ViewId(TableId),
    /// An index: there if the view of this name has the reference.
    Reference(Reference, FullName),
    Subscription(String),
    /// That of the subscription of this name.
    Position(String),
    /// These are of a table that holds a past state of another.
    Past(TableId),
    PastDefinition(TableId),
    PastNotes(TableId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Object {
    Table(Arc<Table>),
    Size(Size),
    /// The bytes are stored apart, so that looking up their version does not read them. They are empty when read from
    /// the rows, and when the feed has left them out.
    Statistics(Bytes),
    View(Arc<View>),
    Schema,
    Id(TableId),
    Stage(IntentId),
    Comment(String),
    Count(u64),
    Unflushed(Unflushed),
    Version(Version),
    Churn(crate::Churn),
    Freshness(crate::Freshness),
    Definition(Bytes),
    Flag,
    Acl(Arc<model::acl::Acl>),
    PartitionEvents(Vec<(Version, model::partitions::PartitionEvent)>),
    /// In place of a `Count`, after a `setval` that no plain counter stands for.
    Counter(model::Counter),
    Name(FullName),
    Subscription(Arc<crate::subscription::Subscription>),
    Position(crate::subscription::Lsn),
    Past(model::history::PastState),
    PastNotes(Arc<model::history::PastNotes>),
    /// In place of a `Position`.
    WitnessedPosition(crate::subscription::Lsn, crate::subscription::Witness),
}

/// From this version on, the key has this object, or none.
pub type ObjectEntry = (ObjectKey, Version, Option<Object>);

/// The first byte of an encoded key.
#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Kind {
    Table = 0,
    Size = 1,
    Statistics = 2,
    View = 3,
    Schema = 4,
    TableName = 5,
    TableOrigin = 6,
    Staged = 7,
    Stage = 8,
    SchemaComment = 9,
    Counter = 10,
    Unflushed = 16,
    Bookmark = 17,
    Acl = 24,
    RightsEnded = 25,
    Churn = 40,
    Freshness = 41,
    Definition = 42,
    DerivingPaused = 43,
    Recipe = 45,
    Mention = 48,
    PartitionEvents = 56,
    WithConstants = 57,
    ViewId = 58,
    Reference = 59,
    Subscription = 80,
    Position = 81,
    Past = 72,
    PastDefinition = 73,
    PastNotes = 79,
}

impl ObjectKey {
    /// Sorts as the ids and names do, and is the prefix of no other key's.
    pub(super) fn encoded(&self) -> Vec<u8> {
        let with_id = |kind: Kind, id: &TableId| [&[kind as u8][..], &id.0.to_be_bytes()].concat();
        match self {
            Self::Table(id) => with_id(Kind::Table, id),
            Self::Size(id) => with_id(Kind::Size, id),
            Self::Unflushed(id) => with_id(Kind::Unflushed, id),
            Self::Churn(id) => with_id(Kind::Churn, id),
            Self::Freshness(id) => with_id(Kind::Freshness, id),
            Self::Definition(id) => with_id(Kind::Definition, id),
            Self::Recipe(id) => with_id(Kind::Recipe, id),
            Self::PartitionEvents(id) => with_id(Kind::PartitionEvents, id),
            Self::WithConstants(id) => with_id(Kind::WithConstants, id),
            Self::Past(id) => with_id(Kind::Past, id),
            Self::PastDefinition(id) => with_id(Kind::PastDefinition, id),
            Self::PastNotes(id) => with_id(Kind::PastNotes, id),
            Self::ViewId(id) => with_id(Kind::ViewId, id),
            Self::Reference(reference, view) => {
                [reference_prefix(reference), with_names(Kind::View, &[&view.schema, &view.name])].concat()
            }
            Self::DerivingPaused => vec![Kind::DerivingPaused as u8],
            Self::Statistics(id) => with_id(Kind::Statistics, id),
            Self::View(name) => with_names(Kind::View, &[&name.schema, &name.name]),
            Self::Schema(name) => with_names(Kind::Schema, &[name]),
            Self::TableName(name) => with_names(Kind::TableName, &[&name.schema, &name.name]),
            Self::TableOrigin(id) => with_id(Kind::TableOrigin, id),
            Self::Staged(schema, None) => [with_names(Kind::Staged, &[schema]), vec![0]].concat(),
            Self::Staged(schema, Some(name)) => with_names(Kind::Staged, &[schema, &format!(".{name}")]),
            Self::Stage(stage) => [&[Kind::Stage as u8][..], &stage.0.to_be_bytes()].concat(),
            Self::SchemaComment(name) => with_names(Kind::SchemaComment, &[name]),
            Self::RightsEnded(key) => [vec![Kind::RightsEnded as u8], key.encoded()].concat(),
            Self::Acl(None) => vec![Kind::Acl as u8, 0],
            Self::Acl(Some(schema)) => with_names(Kind::Acl, &[&format!(".{schema}")]),
            Self::Mention(mention, origin) => [&mention_prefix(mention)[..], &origin.0.to_be_bytes()].concat(),
            Self::Bookmark(name) => with_names(Kind::Bookmark, &[name]),
            Self::Subscription(name) => with_names(Kind::Subscription, &[name]),
            Self::Position(name) => with_names(Kind::Position, &[name]),
            Self::Counter(id) => [&[Kind::Counter as u8][..], &id.0.to_be_bytes()].concat(),
        }
    }

    /// The prefix of all of its entries' rows.
    fn history(&self) -> Vec<u8> {
        [Space::Object.key([]), self.encoded()].concat()
    }

    fn row(&self, version: Version) -> Vec<u8> {
        [&self.history()[..], &(!version.0).to_be_bytes()].concat()
    }

    fn change_row(&self, version: Version) -> Vec<u8> {
        [Space::ObjectChange.key([version.0]), self.encoded()].concat()
    }
}

/// UTF-8 has no byte 255, so adding one to each leaves zero free to end a name.
fn with_names(kind: Kind, names: &[&String]) -> Vec<u8> {
    let names = names.iter().flat_map(|name| name.bytes().map(|byte| byte + 1).chain([0]));
    [kind as u8].into_iter().chain(names).collect()
}

/// No schema has the empty name, so the two kinds cannot meet.
fn mention_prefix(mention: &Mention) -> Vec<u8> {
    match mention {
        Mention::Part(name) => with_names(Kind::Mention, &[&name.schema, &name.name]),
        Mention::Other(origin) => [&[Kind::Mention as u8, 0][..], &origin.0.to_be_bytes()].concat(),
    }
}

/// No name begins with a zero or a one.
fn reference_prefix(reference: &Reference) -> Vec<u8> {
    match reference {
        Reference::Id(id) => [&[Kind::Reference as u8, 0][..], &id.0.to_be_bytes()].concat(),
        Reference::Constant => vec![Kind::Reference as u8, 1],
        Reference::Name(name) => with_names(Kind::Reference, &[&name.schema, &name.name]),
    }
}

/// Adds an entry. Entries may be added in any order, but for statistics, which replace all earlier ones.
pub fn write(rows: &mut Rows, (key, version, mut object): ObjectEntry) -> io::Result<()> {
    if let ObjectKey::Statistics(table) = key {
        if let Some((_, replaced, _)) = entry(rows, &key, NEWEST)? {
            rows.erase(&key.row(replaced))?;
            rows.erase(&key.change_row(replaced))?;
        }
        match &mut object {
            Some(Object::Statistics(bytes)) if !bytes.is_empty() => {
                put_statistics(rows, table, &std::mem::take(bytes))?
            }
            _ => rows.erase(&Space::Statistics.key([table.0.into()]))?,
        }
    }
    rows.write(&key.change_row(version), &(&key, version))?;
    rows.write(&key.row(version), &(&key, version, object))
}

pub fn put_statistics(rows: &mut Rows, table: TableId, statistics: &Bytes) -> io::Result<()> {
    rows.write(&Space::Statistics.key([table.0.into()]), statistics)
}

pub fn statistics(rows: &impl ReadRows, table: TableId) -> io::Result<Option<Bytes>> {
    rows.read(&Space::Statistics.key([table.0.into()]))
}

pub fn has_statistics(rows: &impl ReadRows, table: TableId) -> io::Result<bool> {
    rows.contains(&Space::Statistics.key([table.0.into()]))
}

/// The entry that the version sees.
pub fn entry(rows: &impl ReadRows, key: &ObjectKey, version: Version) -> io::Result<Option<ObjectEntry>> {
    let version = if matches!(key, ObjectKey::Statistics(_)) { NEWEST } else { version };
    let read = |version| {
        let row = rows.scan::<ObjectEntry>(key.history(), &key.row(version))?.next().transpose()?;
        Ok(row.map(|(_, (_, made, object))| (made, object)))
    };
    let found = match rows.newest().map(|newest| newest.get_or_read(key.encoded(), || read(NEWEST))).transpose()? {
        Some(found) if found.as_ref().is_none_or(|(made, _)| *made <= version) => found,
        _ => read(version)?,
    };
    Ok(found.map(|(made, object)| (key.clone(), made, object)))
}

/// The table's last definition, even if it has been dropped since the GC watermark.
pub fn last_known(rows: &impl ReadRows, id: TableId) -> io::Result<Option<Arc<Table>>> {
    let history = ObjectKey::Table(id).history();
    for row in rows.scan::<ObjectEntry>(history.clone(), &history)? {
        if let (_, (.., Some(Object::Table(table)))) = row? {
            return Ok(Some(table));
        }
    }
    Ok(None)
}

/// Erases the entries that only versions below `gc_watermark` saw.
pub fn forget_below(rows: &mut Rows, gc_watermark: Version) -> io::Result<()> {
    let (prefix, end) = (Space::ObjectChange.key([]), Space::ObjectChange.key([gc_watermark.0 + 1]));
    rows.visit_mut(&prefix, &end, |rows, (key, version): (ObjectKey, Version)| {
        // A key may have changed thousands of times. Its last change erases for all of them.
        let Some((.., last)) = entry(rows, &key, gc_watermark)?.filter(|(_, made, _)| *made == version) else {
            return Ok(());
        };
        let first = if last.is_none() { key.row(version) } else { successor(&key.row(version)) };
        rows.erase_between(&first, &successor(&key.row(Version(0))))
    })?;
    rows.erase_between(&prefix, &end)
}

/// Changes that are not among the rows: those of a commit that is being checked, or of an open transaction.
#[derive(Clone, Default)]
pub struct Overlay(BTreeMap<Vec<u8>, (ObjectKey, Option<Object>)>);

impl Overlay {
    pub fn put(&mut self, key: ObjectKey, object: Object) {
        self.0.insert(key.encoded(), (key, Some(object)));
    }

    pub fn remove(&mut self, key: ObjectKey) {
        self.0.insert(key.encoded(), (key, None));
    }

    pub fn create_table(&mut self, table: Arc<Table>) {
        self.put(ObjectKey::TableName(table.full_name()), Object::Id(table.id));
        self.put(ObjectKey::TableOrigin(table.origin), Object::Id(table.id));
        self.put(ObjectKey::Table(table.id), Object::Table(table));
    }

    pub fn alter_table(&mut self, old: &Table, new: Arc<Table>) {
        self.remove(ObjectKey::TableName(old.full_name()));
        self.create_table(new);
    }

    pub fn drop_table(&mut self, table: &Table) {
        self.remove(ObjectKey::TableName(table.full_name()));
        self.remove(ObjectKey::TableOrigin(table.origin));
        self.remove(ObjectKey::Table(table.id));
        self.remove(ObjectKey::Size(table.id));
    }

    pub fn comment_on_schema(&mut self, name: String, text: Option<String>) {
        let key = ObjectKey::SchemaComment(name);
        self.0.insert(key.encoded(), (key, text.map(Object::Comment)));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn changes(&self) -> impl Iterator<Item = &(ObjectKey, Option<Object>)> {
        self.0.values()
    }

    pub fn has(&self, key: &ObjectKey) -> bool {
        !self.is_empty() && self.0.contains_key(&key.encoded())
    }

    /// What the version sees, with these changes on top.
    pub fn over<'a, R>(&'a self, rows: &'a R, version: Version) -> Objects<'a, R> {
        Objects { rows, version, overlay: self }
    }
}

pub struct Objects<'a, R> {
    rows: &'a R,
    version: Version,
    overlay: &'a Overlay,
}

impl<R: ReadRows> Objects<'_, R> {
    pub fn get(&self, key: &ObjectKey) -> io::Result<Option<Object>> {
        match self.overlay.0.get(&key.encoded()) {
            Some((_, object)) => Ok(object.clone()),
            None => Ok(entry(self.rows, key, self.version)?.and_then(|(.., object)| object)),
        }
    }

    pub fn table(&self, id: TableId) -> io::Result<Option<Arc<Table>>> {
        Ok(self.get(&ObjectKey::Table(id))?.and_then(Object::into_table))
    }

    /// Looks a table up in one of the indexes.
    pub fn table_id(&self, index: &ObjectKey) -> io::Result<Option<TableId>> {
        Ok(if let Some(Object::Id(id)) = self.get(index)? { Some(id) } else { None })
    }

    pub fn table_by_origin(&self, origin: TableId) -> io::Result<Option<Arc<Table>>> {
        self.table_id(&ObjectKey::TableOrigin(origin))?.map_or(Ok(None), |id| self.table(id))
    }

    pub fn view(&self, name: &FullName) -> io::Result<Option<Arc<View>>> {
        Ok(self.get(&ObjectKey::View(name.clone()))?.and_then(Object::into_view))
    }

    /// The index does not cover the overlay.
    pub fn view_by_id(&self, id: TableId) -> io::Result<Option<Arc<View>>> {
        let stored = match self.get(&ObjectKey::ViewId(id))? {
            Some(Object::Name(name)) => self.view(&name)?.filter(|view| view.id == Some(id)),
            _ => None,
        };
        Ok(stored.or_else(|| self.changed_views().find(|view| view.id == Some(id)).cloned()))
    }

    /// None if the source is a table, or is gone.
    pub fn view_read_by(&self, source: &ViewSource) -> io::Result<Option<Arc<View>>> {
        match source.table {
            Some(id) if self.table_id(&ObjectKey::TableOrigin(id))?.is_some() => Ok(None),
            Some(id) => self.view_by_id(id),
            None => self.view(&source.name),
        }
    }

    fn changed_views(&self) -> impl Iterator<Item = &Arc<View>> {
        let changed = self.overlay.0.range(vec![Kind::View as u8]..vec![Kind::View as u8 + 1]);
        changed.filter_map(|(_, (_, object))| if let Some(Object::View(view)) = object { Some(view) } else { None })
    }

    /// The names of the views that may have one of the references: those in the index, and all in the overlay.
    pub fn referring(&self, references: &BTreeSet<Reference>) -> io::Result<BTreeSet<FullName>> {
        let mut names = BTreeSet::from_iter(self.changed_views().map(|view| view.name.clone()));
        for prefix in references.iter().map(reference_prefix) {
            let mut start = prefix.clone();
            while let Some((key, _)) = self.next_stored(&prefix, &start)? {
                start = past(&key);
                names.extend(if let ObjectKey::Reference(_, name) = key { Some(name) } else { None });
            }
        }
        Ok(names)
    }

    pub fn size(&self, id: TableId) -> io::Result<Option<Size>> {
        Ok(if let Some(Object::Size(size)) = self.get(&ObjectKey::Size(id))? { Some(size) } else { None })
    }

    pub fn unflushed(&self, id: TableId) -> io::Result<Option<Unflushed>> {
        Ok(if let Some(Object::Unflushed(it)) = self.get(&ObjectKey::Unflushed(id))? { Some(it) } else { None })
    }

    /// The last version in which a client added or deleted rows of the table, with files or without.
    pub fn written(&self, id: TableId) -> io::Result<Version> {
        Ok(self.size(id)?.unwrap_or_default().written.max(self.unflushed(id)?.unwrap_or_default().written))
    }

    pub fn bookmark(&self, name: &str) -> io::Result<Option<Version>> {
        Ok(if let Some(Object::Version(it)) = self.get(&ObjectKey::Bookmark(name.into()))? { Some(it) } else { None })
    }

    pub fn has_schema(&self, name: &str) -> io::Result<bool> {
        Ok(name == PUBLIC || self.get(&ObjectKey::Schema(name.into()))?.is_some())
    }

    /// Whether a table, or a view that is not to be replaced, has the name.
    pub fn is_taken(&self, name: &FullName, replace_view: bool) -> io::Result<bool> {
        Ok(self.get(&ObjectKey::TableName(name.clone()))?.is_some() || !replace_view && self.view(name)?.is_some())
    }

    /// The first object of the kind whose key follows `after`.
    pub fn next(&self, kind: Kind, after: Option<&ObjectKey>) -> io::Result<Option<(ObjectKey, Object)>> {
        let start = after.map_or_else(|| vec![kind as u8], past);
        let stored = self.next_stored(&[kind as u8], &start)?;
        let end = stored.as_ref().map_or_else(|| vec![kind as u8 + 1], |(key, _)| key.encoded());
        let added = |(key, object): &(ObjectKey, Option<Object>)| Some((key.clone(), object.clone()?));
        Ok(self.overlay.0.range(start..end).find_map(|(_, change)| added(change)).or(stored))
    }

    /// The origins of the tables that may have the mention: those in the index, and all in the overlay, which that does not cover.
    pub fn mentioning(&self, mention: &Mention) -> io::Result<BTreeSet<TableId>> {
        self.indexed_tables(&mention_prefix(mention))
    }

    /// As `mentioning`, for the tables that may name relations in constants.
    pub fn with_constants(&self) -> io::Result<BTreeSet<TableId>> {
        self.indexed_tables(&[Kind::WithConstants as u8])
    }

    fn indexed_tables(&self, prefix: &[u8]) -> io::Result<BTreeSet<TableId>> {
        let changed = self.overlay.0.range(vec![Kind::Table as u8]..vec![Kind::Table as u8 + 1]);
        let mut origins = BTreeSet::from_iter(changed.filter_map(|(_, it)| Some(it.1.clone()?.into_table()?.origin)));
        let mut start = prefix.to_vec();
        while let Some((key @ (ObjectKey::Mention(_, origin) | ObjectKey::WithConstants(origin)), _)) =
            self.next_stored(prefix, &start)?
        {
            origins.insert(origin);
            start = past(&key);
        }
        Ok(origins)
    }

    /// Passes over the keys that the overlay has.
    fn next_stored(&self, prefix: &[u8], start: &[u8]) -> io::Result<Option<(ObjectKey, Object)>> {
        let space = Space::Object.key([]);
        let (prefix, mut start) = ([&space[..], prefix].concat(), [&space, start].concat());
        while let Some(row) = self.rows.scan::<ObjectEntry>(prefix.clone(), &start)?.next() {
            start = match row?.1 {
                (key, made, _) if made > self.version => key.row(self.version),
                (key, _, Some(object)) if !self.overlay.has(&key) => return Ok(Some((key, object))),
                (key, ..) => [&space[..], &past(&key)].concat(),
            };
        }
        Ok(None)
    }

    pub fn all(&self, kind: Kind) -> impl Iterator<Item = io::Result<(ObjectKey, Object)>> {
        let mut last = None;
        std::iter::from_fn(move || {
            let next = self.next(kind, last.as_ref()).transpose()?;
            Some(next.inspect(|(key, _)| last = Some(key.clone())))
        })
    }
}

/// Follows the key and all of its entries' rows, and precedes the next key.
fn past(key: &ObjectKey) -> Vec<u8> {
    [&key.encoded()[..], &[u8::MAX; size_of::<u64>() + 1]].concat()
}

impl Object {
    pub fn into_table(self) -> Option<Arc<Table>> {
        if let Self::Table(table) = self { Some(table) } else { None }
    }

    pub fn into_view(self) -> Option<Arc<View>> {
        if let Self::View(view) = self { Some(view) } else { None }
    }
}
