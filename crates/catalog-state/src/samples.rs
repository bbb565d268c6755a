//! Plain values for the tests of this crate and of those above it.

use bytes::Bytes;
use model::{Distribution, NodeId, RowId, RowIds, SegmentKind, Shard, Table, TableId};

use crate::{IntentId, Segment, SegmentId, member::Profile};

pub const ORDERS: TableId = TableId(1);

pub fn profile(port: u16) -> Profile {
    let address = ([127, 0, 0, 1], port).into();
    Profile { name: format!("n{port}"), address, sql_address: address, domain: "here".into() }
}

pub fn table(id: TableId, name: &str) -> Table {
    Table::new(id, model::FullName::public(name), Vec::new(), Distribution::Hashed(Vec::new()))
}

pub fn segment(intent: IntentId, table: TableId, shard: &Shard) -> Segment {
    let id = SegmentId { intent, writer: NodeId(1), number: shard.id.0.into() };
    Segment {
        kind: Default::default(),
        ids: Default::default(),
        id,
        table,
        shard: shard.id,
        hashes: (shard.start, shard.start),
        part_of: None,
        rows: 1,
        bytes: 100,
        checksum: 0,
        holders: shard.replicas.clone(),
        summary: Bytes::new(),
    }
}

/// A deletion vector of `ORDERS`.
pub fn vector(shard: &Shard, intent: IntentId, number: u64, rows: (u64, u64)) -> Segment {
    let (segment, id) = (segment(intent, ORDERS, shard), |number| RowId { write: 1, number });
    let (id, ids) = (SegmentId { number, ..segment.id }, RowIds { first: id(rows.0), last: id(rows.1) });
    Segment { id, ids, kind: SegmentKind::Deletions, ..segment }
}
