//! The words that all other crates share: ids, types, errors, the key hash, expressions and plans.
//!
//! Nothing here does I/O.

#![cfg_attr(test, allow(clippy::disallowed_methods, reason = "tests spawn as they like"))]

pub mod acl;
pub mod alarm;
mod cluster_version;
mod counter;
pub mod dependencies;
pub mod derived;
pub mod dictionary;
mod element;
pub mod enums;
mod error;
mod expr;
pub mod files;
pub mod finish;
pub mod foreign_keys;
pub mod form;
pub mod format;
pub mod functions;
pub mod hash;
pub mod history;
mod ids;
mod interleave;
pub mod interrupt;
pub mod kept;
mod kinds;
pub mod lake;
mod lineage;
pub mod logical;
pub mod long_numeric;
pub mod padded_text;
pub mod partitions;
mod physical;
pub mod plan;
pub mod policy;
mod properties;
mod right;
pub mod role;
mod row_id;
pub mod scaled;
mod shard_map;
mod stats;
mod stored;
mod table;
mod take;
pub mod temporary;
mod tenant;
mod types;
mod value;

pub use cluster_version::ClusterVersion;
pub use counter::Counter;
pub use element::Element;
pub use error::{Error, Result, SqlState};
pub use expr::{Aggregate, AggregateCall, Column, ColumnId, Comparison, Expr, Function, FunctionId, OnError, SortKey};
pub use ids::{AttemptId, ExchangeId, HeldId, Incarnation, NodeId, QueryId, RunId, ShardId, SplitId, TableId, Version};
pub use interleave::{Place, interleave};
pub use kinds::RelationKind;
pub use lineage::Lineage;
pub use physical::Physical;
pub use properties::{
    CheckConstraint, CounterId, Formula, Generated, IndexHint, IndexOrder, KeyKind, Materialized, Properties, Sequence,
    SequenceId, UniqueKey,
};
pub use right::Right;
pub use row_id::{RowId, RowIds, SegmentKind};
pub use shard_map::{Assignment, Replica, Shard, ShardMap};
pub use stats::{ColumnStats, TableStats};
pub use table::{Distribution, FullName, PUBLIC, SYSTEM_SCHEMAS, Table, TableColumn, View, ViewClock, ViewSource};
pub use take::{checked_texts, take, take_bits, take_primitive};
pub use tenant::{GroupSetting, ResourceLimits, Tenant, TenantId, UPKEEP_USER};
pub use types::{Numeric, Registry, Temporal, Type, schema_of};
pub use value::{Float, Value};

/// Rows on their way from one operator to the next. Columns go by position: field names mean nothing.
pub type Batches = futures::stream::BoxStream<'static, Result<arrow::array::RecordBatch>>;

/// A batch aims at this many rows: enough to hide the cost of a call, few enough to stay in the processor's cache.
pub const BATCH_ROWS: usize = 8192;

/// A batch of wide rows is cut short at about this size, so that batches in flight stay small beside the budget.
pub const BATCH_BYTES: usize = 512 << 10;

/// The form in which values travel between nodes and rest in the catalog.
pub fn encode<T: serde::Serialize + ?Sized>(value: &T) -> bytes::Bytes {
    postcard::to_stdvec(value).expect("our types always serialize").into()
}

/// As `encode`, in one allocation of just that size.
pub fn encode_exactly<T: serde::Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = vec![0; encoded_len(value)];
    postcard::to_slice(value, &mut bytes).expect("it has just been measured");
    bytes
}

/// The length of what `encode` gives.
pub fn encoded_len<T: serde::Serialize + ?Sized>(value: &T) -> usize {
    let counter = postcard::ser_flavors::Size::default();
    postcard::serialize_with_flavor(value, counter).expect("our types always serialize")
}

pub fn decode<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes)
        .map_err(|error| Error::new(SqlState::PROTOCOL_VIOLATION, format!("bad message: {error}")))
}
