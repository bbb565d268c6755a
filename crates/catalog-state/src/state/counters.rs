//! The counts of the values that sequences have given out.
//!
//! A count rises by a command of its own, outside any transaction, and only `setval` lowers it. So a value is on a majority of the
//! voters' disks before any row has it, and a snapshot that sees the row sees a count that covers it.

use std::io;

use model::{ClusterVersion, Counter, CounterId, TableId};

use super::{
    Fault, State,
    draft::Draft,
    objects::{NEWEST, Object, ObjectKey, Objects, Overlay},
    rows::Rows,
};
use crate::{Change, change::conflict};

impl State {
    /// Gives the count as it was. A command that is sent twice leaves a gap, and no more.
    pub(super) fn draw(&mut self, rows: &mut Rows, counter: CounterId, count: u32, offset: i64) -> Result<u64, Fault> {
        let (mut draft, key) = (Draft::default(), ObjectKey::Counter(counter));
        let (drawn, object) = match draft.objects.over(rows, NEWEST).get(&key)? {
            Some(Object::Count(drawn)) if offset == 0 => {
                let mut it = Counter::plain(drawn);
                it.draw(count.into());
                // After a `setval` to before the first value, draws bring the count back to zero, which alone means "not called".
                let is_count = it.is_plain() || self.cluster_version() < ClusterVersion::V6;
                (drawn, if is_count { Object::Count(it.drawn) } else { Object::Counter(it) })
            }
            Some(Object::Counter(mut it)) if offset == it.offset => (it.draw(count.into()).drawn, Object::Counter(it)),
            _ => return Err(conflict("the column's sequence was restarted or dropped by another statement").into()),
        };
        draft.objects.put(key, object);
        self.publish(rows, draft)?;
        Ok(drawn)
    }
}

pub(super) fn count(rows: &Rows, counter: CounterId) -> io::Result<Counter> {
    Ok(match Overlay::default().over(rows, NEWEST).get(&ObjectKey::Counter(counter))? {
        Some(Object::Count(drawn)) => Counter::plain(drawn),
        Some(Object::Counter(counter)) => counter,
        _ => Counter::default(),
    })
}

pub(super) fn set(rows: &Rows, draft: &mut Overlay, change: &Change) -> io::Result<()> {
    let (origin, counter, object) = match *change {
        Change::CreateCounter { origin, counter, drawn } => (origin, counter, Object::Count(drawn)),
        Change::SetCounter { origin, counter, to } => (origin, counter, Object::Counter(to)),
        _ => return Ok(()),
    };
    if has(&draft.over(rows, NEWEST), origin, counter)? {
        draft.put(ObjectKey::Counter(counter), object);
    }
    Ok(())
}

/// Removes the counters that the draft leaves without a sequence. A table that it writes anew keeps its own.
pub(super) fn drop_unused(rows: &Rows, draft: &mut Overlay) -> io::Result<()> {
    let (unchanged, mut unused) = (Overlay::default(), Vec::new());
    for (key, _) in draft.changes() {
        let ObjectKey::Table(id) = key else { continue };
        let Some(old) = unchanged.over(rows, NEWEST).table(*id)? else { continue };
        for counter in old.properties.counters() {
            if !has(&draft.over(rows, NEWEST), old.origin, counter)? {
                unused.push(ObjectKey::Counter(counter));
            }
        }
    }
    unused.into_iter().for_each(|key| draft.remove(key));
    Ok(())
}

fn has(objects: &Objects<Rows>, origin: TableId, counter: CounterId) -> io::Result<bool> {
    for owner in [origin, counter.heir()] {
        if objects.table_by_origin(owner)?.is_some_and(|table| table.properties.counters().any(|own| own == counter)) {
            return Ok(true);
        }
    }
    Ok(false)
}
