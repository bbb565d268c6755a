//! The newest entries of the objects that were asked for, already decoded.
//!
//! Each scan asks for its table's definition, size and inlined commits, and each statement for a dozen names. A search of
//! the B-tree for each took longer than the scan's lookup of its rows.

use std::{collections::HashMap, io, sync::RwLock};

use model::Version;

use super::objects::Object;

/// Of entries as they are stored. Decoded, they take a few times as much.
const MOST_BYTES: usize = 64 << 10;
const ENTRY_BYTES: usize = 64;

/// The version that made it, and its object. None if the key has no entry at all.
pub(super) type Found = Option<(Version, Option<Object>)>;

/// It belongs to rows that never change, and so is never out of date.
#[derive(Default)]
pub struct Newest(RwLock<(HashMap<Vec<u8>, Found>, usize)>);

impl Newest {
    pub(super) fn get_or_read(&self, key: Vec<u8>, read: impl FnOnce() -> io::Result<Found>) -> io::Result<Found> {
        if let Some(found) = self.0.read().ok().and_then(|known| known.0.get(&key).cloned()) {
            return Ok(found);
        }
        let found = read()?;
        let own_bytes = ENTRY_BYTES + key.len() + model::encoded_len(&found);
        if let Ok(mut known) = self.0.write()
            && own_bytes <= MOST_BYTES / 8
        {
            if known.1 + own_bytes > MOST_BYTES {
                *known = Default::default();
            }
            known.0.insert(key, found.clone());
            known.1 += own_bytes;
        }
        Ok(found)
    }
}
