//! What a footer says of a column: bounds, which rule out row groups and so must be sure, and estimates, which need not.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef},
    datatypes::DataType,
};
use model::{ColumnStats, Type, Value};
use parquet::{
    arrow::{
        ARROW_SCHEMA_META_KEY,
        arrow_reader::{ArrowReaderMetadata, statistics::StatisticsConverter},
    },
    basic::{ColumnOrder, Encoding, SortOrder, Type as Physical},
    file::metadata::{ColumnChunkMetaData, ParquetMetaData},
};
use storage::Extremes;

use super::{ParquetColumn, ParquetFile};

/// Estimates look at no more row groups of a file.
const SAMPLED_GROUPS: usize = 8;

impl ParquetFile {
    /// Of the file's column at `own`, once `to` has converted it.
    pub fn extremes(&self, group: usize, own: usize, to: &ParquetColumn) -> Extremes {
        let Some(chunk) = self.chunk(group, own) else { return Extremes::UNKNOWN };
        let has_nulls = chunk.statistics().and_then(|it| it.null_count_opt()) != Some(0);
        Extremes { has_nulls, has_values: self.may_have_values(group, own), range: self.range(group, own, to) }
    }

    /// Of the whole file.
    pub fn nulls(&self, own: usize) -> Option<u64> {
        (0..self.footer().num_row_groups()).map(|group| self.chunk(group, own)?.statistics()?.null_count_opt()).sum()
    }

    pub fn whole_range(&self, own: usize, to: &ParquetColumn) -> Option<(Value, Value)> {
        let groups = (0..self.footer().num_row_groups()).filter(|&group| self.may_have_values(group, own));
        let ranges = groups.map(|group| self.range(group, own, to)).collect::<Option<Vec<_>>>()?;
        ranges.into_iter().reduce(|one, other| (one.0.min(other.0), one.1.max(other.1)))
    }

    pub(super) fn may_have_values(&self, group: usize, own: usize) -> bool {
        let rows = self.footer().row_group(group).num_rows() as u64;
        let statistics = self.chunk(group, own).and_then(ColumnChunkMetaData::statistics);
        rows > 0 && statistics.is_none_or(|it| it.null_count_opt() != Some(rows) || it.min_bytes_opt().is_some())
    }

    /// None for a nested column.
    pub(super) fn chunk(&self, group: usize, own: usize) -> Option<&ColumnChunkMetaData> {
        let chunk = self.footer().row_group(group).columns().get(self.leaves[own].start)?;
        let is_flat = chunk.column_descr().max_rep_level() == 0 && chunk.column_path().parts().len() == 1;
        (is_flat && self.leaves[own].len() == 1).then_some(chunk)
    }

    fn range(&self, group: usize, own: usize, to: &ParquetColumn) -> Option<(Value, Value)> {
        let (chunk, leaf, about) = (self.chunk(group, own)?, self.leaves[own].start, self.footer().file_metadata());
        let is_integer = matches!(chunk.column_type(), Physical::INT32 | Physical::INT64);
        let is_signed = chunk.column_descr().sort_order() == SortOrder::SIGNED;
        // Early writers compared all values as signed, and bytes one by one. Arrow before 4.0 still did so for decimals.
        let is_modern = !chunk.statistics()?.is_min_max_deprecated()
            && matches!(about.column_order(leaf), ColumnOrder::TYPE_DEFINED_ORDER(_))
            && !about.created_by().is_some_and(|writer| writer.starts_with("parquet-cpp version"));
        if !(to.keeps_order() && (is_modern || is_integer && is_signed)) {
            return None;
        }
        let (field, schema) = (self.metadata.schema().field(own), self.metadata.parquet_schema());
        let converter = StatisticsConverter::from_column_index(leaf, field, schema).ok()?;
        let value = |bound: ArrayRef| {
            to.convert(&bound).ok().filter(|bound| bound.is_valid(0)).map(|bound| Value::from_array(&bound, 0))
        };
        let group = [self.footer().row_group(group)];
        let bounds = value(converter.row_group_mins(group).ok()?).zip(value(converter.row_group_maxes(group).ok()?));
        bounds.filter(|(least, greatest)| least <= greatest)
    }
}

/// Before release 11, Arrow's C++ library wrote the statistics of a dictionary array from some of its entries, and not from
/// its rows. Those are removed. `found` has the types that the file names, if it names any.
pub fn without_false_statistics(found: &ArrowReaderMetadata) -> parquet::errors::Result<Arc<ParquetMetaData>> {
    let (footer, schema) = (found.metadata(), found.parquet_schema());
    let writer = footer.file_metadata().created_by().unwrap_or_default();
    let release = writer
        .strip_prefix("parquet-cpp")
        .and_then(|it| it.split_once("version ")?.1.split('.').next()?.parse::<u32>().ok());
    let may_be_dictionary = |&leaf: &usize| {
        let ty = found.schema().field(schema.get_column_root_idx(leaf)).data_type();
        schema.column(leaf).physical_type() == Physical::BYTE_ARRAY
            && (matches!(ty, DataType::Dictionary(..)) || super::property(footer, ARROW_SCHEMA_META_KEY).is_none())
    };
    let leaves = Vec::from_iter(
        (0..schema.num_columns()).filter(|leaf| release.is_some_and(|it| it < 11) && may_be_dictionary(leaf)),
    );
    if leaves.is_empty() {
        return Ok(footer.clone());
    }
    Ok(Arc::new(super::footer::without_statistics(ParquetMetaData::clone(footer), &leaves)?))
}

/// Sums up some row groups of a column.
#[derive(Default)]
pub struct Estimator {
    rows: f64,
    nulls: f64,
    bytes: f64,
    range: Option<(Value, Value)>,
    /// The rows and the distinct values of the row groups that tell, and the most distinct values of one.
    counted_rows: f64,
    counted_values: f64,
    most_values: f64,
    /// How many values the ranges of those row groups have room for, if they are integers.
    counted_room: f64,
}

impl Estimator {
    pub fn add(&mut self, file: &ParquetFile, own: usize, to: &ParquetColumn) {
        let groups = file.footer().num_row_groups();
        let sampled = groups.min(SAMPLED_GROUPS);
        for group in (0..sampled).map(|at| at * (groups - 1) / (sampled - 1).max(1)) {
            let Some(chunk) = file.chunk(group, own) else { return };
            let (rows, statistics) = (chunk.num_values() as f64, chunk.statistics());
            let bytes = chunk.unencoded_byte_array_data_bytes().unwrap_or(chunk.uncompressed_size()) as f64;
            let bound_bytes = statistics.and_then(|it| it.max_bytes_opt()).map_or(0, <[u8]>::len) as f64;
            self.rows += rows;
            self.nulls += statistics.and_then(|it| it.null_count_opt()).unwrap_or(0) as f64;
            self.bytes += bytes.max(rows * bound_bytes);
            let range = file.range(group, own, to);
            let room = possible_values(&range, Type::Unknown);
            let ranges = self.range.take().into_iter().chain(range);
            self.range = ranges.reduce(|one, other| (one.0.min(other.0), one.1.max(other.1)));
            // Few writers count the values. The size of a dictionary tells roughly, although it is compressed.
            let dictionary_bytes =
                chunk.dictionary_page_offset().map(|start| (chunk.data_page_offset() - start) as f64);
            let entries =
                dictionary_bytes.map(|bytes| (bytes / (bound_bytes / 2.0).max(2.0)).clamp(1.0, rows.max(1.0)));
            // A dictionary that has overflowed tells only that the values are many.
            let has_overflowed = chunk.page_encoding_stats_mask().is_some_and(|it| it.is_set(Encoding::PLAIN));
            let entries = entries.map(|entries| if has_overflowed { rows } else { entries });
            if let Some(values) = statistics.and_then(|it| it.distinct_count_opt()).map(|it| it as f64).or(entries) {
                self.counted_room += room;
                self.counted_rows += rows;
                self.counted_values += values;
                self.most_values = self.most_values.max(values);
            }
        }
    }

    /// How many values differ, if those are few. It is None too if they fill their ranges, as keys and dates do. Those ranges
    /// then tell more, since each row group of a sorted column has other values.
    pub fn repeated_values(&self) -> Option<f64> {
        /// A dictionary of neighbouring numbers compresses so well that its size shows only this part of them.
        const DENSE_SHARE: f64 = 0.2;
        /// If each value occurs this often in a row group, the other groups are taken to have the same ones.
        const REPEATS: f64 = 10.0;
        let is_dense = self.counted_values >= DENSE_SHARE * self.counted_room;
        (!is_dense && self.counted_values * REPEATS <= self.counted_rows).then_some(self.most_values)
    }

    /// `rows` is the estimate for all files.
    pub fn finish(self, ty: Type, rows: f64) -> ColumnStats {
        let varying_bytes = if ty.physical().varies_in_length() { self.bytes / self.rows.max(1.0) } else { 0.0 };
        ColumnStats {
            null_share: (self.nulls / self.rows.max(1.0)).min(1.0),
            width_bytes: memory::least_value_bytes(ty) as f64 + varying_bytes.max(0.0),
            distinct: self.repeated_values().unwrap_or(rows).min(possible_values(&self.range, ty)),
            range: self.range,
            ..ColumnStats::default()
        }
    }
}

/// How many the range has room for.
pub fn possible_values(range: &Option<(Value, Value)>, ty: Type) -> f64 {
    match range {
        Some((Value::Int(least), Value::Int(greatest))) => *greatest as f64 - *least as f64 + 1.0,
        Some((Value::Numeric(least), Value::Numeric(greatest))) => *greatest as f64 - *least as f64 + 1.0,
        _ if ty == Type::Boolean => 2.0,
        _ => f64::INFINITY,
    }
}
