//! The rows of a data file that its table has deleted, as one set of positions.
//!
//! Deletes by equality become positions too, in a pass over the file's key columns. Keys that do not fit in memory take
//! several such passes. So the scan itself knows one kind of delete, and no filter ever sees a deleted row.

use std::{collections::HashMap, ops::Range, sync::Arc};

use anyhow::{Context, Result, ensure};
use arrow::{
    array::{ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder},
    datatypes::Int64Type,
    row::{RowConverter, SortField},
};
use lake::vector::{self, Positions};
use memory::{Account, Reservation};
use model::{
    BATCH_BYTES, Type, Value,
    lake::{DataFile, DeleteFile, DeletedRows, EqualityDeletes, FieldKind, LakeField, LakeTable},
};
use parking_lot::Mutex;

use super::{columns::Wanted, store::existing};
use crate::{File, Location, OpenFile, Piece, ReadOptions};

/// The ids of the columns of a file of position deletes.
const PATH_FIELD: i32 = 2_147_483_546;
const POSITION_FIELD: i32 = 2_147_483_545;

/// A scan's deleted keys aim at this part of the statement's memory.
const SHARE_DIVISOR: usize = 4;

/// It takes this much even if it is refused, or the passes would be too many.
const LEAST_KEYS_BYTES: usize = 1 << 20;

/// What a key takes besides its bytes, in a table that doubles.
const KEY_BYTES: usize = 96;

/// Those of one scan on one node.
#[derive(Default)]
pub struct Deletes {
    /// By their index in `LakeTable::equality_deletes`. Whoever reads keys holds the lock.
    kept: Mutex<HashMap<u32, Arc<Keys>>>,
}

/// Each with the highest sequence number that has deleted it.
struct Keys {
    sequences: HashMap<Box<[u8]>, i64>,
    memory: Reservation,
}

/// A data file, and the indexes of the row groups that will be read.
pub struct Subject<'a> {
    pub root: &'a Location,
    pub file: &'a File,
    pub about: &'a DataFile,
    pub groups: &'a [usize],
}

impl Deletes {
    pub fn positions(&self, table: &LakeTable, subject: &Subject, account: &Account) -> Result<Positions> {
        let mut positions = match &subject.about.deleted {
            DeletedRows::None => Positions::new(),
            DeletedRows::InlineVector { vector, rows } => vector::decode(vector, *rows)?,
            DeletedRows::Vector { path, offset, bytes, rows } => {
                let file = existing(&subject.root.join(path)?)?;
                let read = || {
                    let end = offset.checked_add(*bytes).filter(|end| *end <= file.bytes).context("it is too short")?;
                    memory::check_room(2 * *bytes as usize)?;
                    vector::decode_framed(&file.read(*offset..end)?, *rows)
                };
                read().with_context(|| format!("cannot read {}", file.location))?
            }
            DeletedRows::Listed { name, files } => {
                let mut positions = Positions::new();
                for &at in files {
                    add_listed(stored(subject.root, &table.position_deletes[at as usize])?, name, &mut positions)?;
                }
                positions
            }
        };
        for &at in &subject.about.equality_deletes {
            self.add_by_key((at, &table.equality_deletes[at as usize]), subject, account, &mut positions)?;
        }
        Ok(positions)
    }

    fn add_by_key(
        &self,
        (index, EqualityDeletes { key, files }): (u32, &EqualityDeletes),
        subject: &Subject,
        account: &Account,
        positions: &mut Positions,
    ) -> Result<()> {
        let field = |it: &LakeField| SortField::new(it.sql_type().unwrap_or(Type::Unknown).arrow());
        let converter = RowConverter::new(key.iter().map(field).collect())?;
        let mut probe = |keys: &Keys| {
            let (file, wanted) = (subject.file.clone(), Wanted::key(key, Some(subject.about)));
            each_batch(
                file,
                wanted,
                |_, group| Ok(subject.groups.contains(&group)),
                |columns, rows| {
                    let is_deleted =
                        |row: &[u8]| keys.sequences.get(row).is_some_and(|&it| it > subject.about.sequence);
                    let encoded = converter.convert_columns(columns)?;
                    positions.extend(encoded.iter().zip(rows).filter(|it| is_deleted(it.0.data())).map(|it| it.1));
                    Ok(())
                },
            )
        };
        let mut kept = self.kept.lock();
        if let Some(keys) = kept.get(&index).cloned() {
            drop(kept);
            return probe(&keys);
        }
        let most_bytes = account.share_bytes() / SHARE_DIVISOR;
        let (mut keys, mut bytes) = (Keys { sequences: HashMap::new(), memory: account.reservation() }, 0);
        let (mut kept_bytes, mut is_whole) = (kept.values().map(|it| it.memory.bytes()).sum::<usize>(), true);
        for file in files {
            // Keys that are kept serve older data files too.
            if !is_whole && file.sequence <= subject.about.sequence {
                continue;
            }
            let has_key = |open: &OpenFile, _| {
                ensure!((0..key.len()).all(|at| open.has_own(at)), "{} lacks a column that it deletes by", open.name);
                Ok(true)
            };
            each_batch(stored(subject.root, file)?, Wanted::key(key, None), has_key, |columns, _| {
                for row in &converter.convert_columns(columns)? {
                    let sequence = keys.sequences.entry(row.data().into()).or_insert_with(|| {
                        bytes += KEY_BYTES + row.data().len();
                        file.sequence
                    });
                    *sequence = file.sequence.max(*sequence);
                }
                let mut fits = |kept_bytes| kept_bytes + bytes <= most_bytes && keys.memory.try_resize(bytes);
                if fits(kept_bytes) {
                    return Ok(());
                }
                kept.clear();
                kept_bytes = 0;
                if !fits(0) && bytes > LEAST_KEYS_BYTES {
                    probe(&keys)?;
                    (keys.sequences, bytes, is_whole) = (HashMap::new(), 0, false);
                }
                keys.memory.resize(bytes);
                Ok(())
            })?;
        }
        let keys = Arc::new(keys);
        if is_whole {
            kept.insert(index, keys.clone());
            drop(kept);
        }
        probe(&keys)
    }
}

fn stored(root: &Location, file: &DeleteFile) -> Result<File> {
    Ok(File { location: root.join(&file.path)?, bytes: file.bytes, below: String::new(), tag: None })
}

/// Adds the positions that a file of position deletes has for the data file of this name.
fn add_listed(file: File, name: &str, positions: &mut Positions) -> Result<()> {
    let field = |name: &str, id, ty| LakeField {
        name: name.into(),
        id,
        stored_names: vec![name.into()],
        kind: FieldKind::Plain(ty),
        default: Value::Null,
    };
    let fields = [field("file_path", PATH_FIELD, Type::Text), field("pos", POSITION_FIELD, Type::BigInt)];
    let (place, wanted) = (file.location.clone(), Value::Text(name.into()));
    let may_name = |open: &OpenFile, group| {
        let range = open.stored(0).and_then(|(file, own, column)| file.extremes(group, own, column).range);
        Ok(range.is_none_or(|(lowest, highest)| lowest <= wanted && wanted <= highest))
    };
    each_batch(file, Wanted::key(&fields, None), may_name, |columns, _| {
        ensure!(columns.iter().all(|it| it.null_count() == 0), "{place} is no file of position deletes");
        let rows = columns[0].as_string::<i32>().iter().zip(columns[1].as_primitive::<Int64Type>().values());
        positions.extend(rows.filter(|it| it.0 == Some(name)).map(|it| *it.1 as u64));
        Ok(())
    })
}

/// Gives `each` all wanted columns of the row groups that pass `is_read`, flat and with the positions of their rows.
fn each_batch(
    file: File,
    wanted: Wanted,
    is_read: impl Fn(&OpenFile, usize) -> Result<bool>,
    mut each: impl FnMut(&[ArrayRef], Range<u64>) -> Result<()>,
) -> Result<()> {
    let all = Vec::from_iter(0..wanted.shape.columns.len());
    let (open, pieces) = OpenFile::of_table(file, wanted, all, &ReadOptions::default())?;
    for piece in pieces {
        let piece = piece?;
        if matches!(&piece, Piece::Group(group) if is_read(&open, group.index)?) {
            for rows in open.clone().decode(piece, BATCH_BYTES)? {
                let rows = rows?;
                each(&rows.columns()?, rows.span.positions())?;
            }
        }
    }
    Ok(())
}

/// Which of the rows at these positions are left. None if all are.
pub fn live_rows(deleted: &Positions, rows: Range<u64>) -> Option<BooleanArray> {
    let mut later = deleted.iter();
    later.advance_to(rows.start);
    let mut gone = later.take_while(|position| *position < rows.end).peekable();
    gone.peek()?;
    let mut mask = BooleanBufferBuilder::new(0);
    mask.append_n((rows.end - rows.start) as usize, true);
    gone.for_each(|position| mask.set_bit((position - rows.start) as usize, false));
    Some(mask.finish().into())
}
