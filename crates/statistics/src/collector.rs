use std::collections::BTreeMap;

use arrow::array::RecordBatch;
use model::{Result, TableStats, Type, Value};
use serde::{Deserialize, Serialize};

use crate::{Sketch, frequent::COUNTERS, sample::Sample, sketch::Grain};

/// What a fine sketch holds at most: its registers, counters and their values.
const SKETCH_MEMORY_BYTES: usize = 16 << 10;

/// Later columns get coarse sketches, since a node may be handed the collectors of all its children at once.
const FINE_COLUMNS: usize = 100;

/// Candidates for the commonest values, in all columns together. Each holds its value, and a write cannot spill them.
const ALL_COUNTERS: usize = 256 * COUNTERS;

/// A summary of a table's rows: a sketch of each column, and a uniform sample.
///
/// Its encoded form is what loads report and what the catalog publishes. It grows with the rows up to tens of KB.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Collector {
    types: Vec<Type>,
    columns: Vec<Sketch>,
    sample: Sample,
}

impl Collector {
    /// Collectors that will be merged should have different seeds.
    pub fn new(types: impl IntoIterator<Item = Type>, seed: u64) -> Self {
        let types: Vec<_> = types.into_iter().collect();
        let columns = (0..types.len()).map(|at| Sketch::with_grain(grain(at))).collect();
        Self { columns, sample: Sample::new(types.len(), seed), types }
    }

    pub fn add(&mut self, batch: &RecordBatch) -> Result<()> {
        self.add_to_sketches(batch).map(|()| self.add_to_sample(batch))
    }

    /// One half of `add`. Collectors that have each done one half for the same rows merge into a whole one.
    pub fn add_to_sample(&mut self, batch: &RecordBatch) {
        self.sample.add(batch);
    }

    /// The other half.
    pub fn add_to_sketches(&mut self, batch: &RecordBatch) -> Result<()> {
        let counters = (ALL_COUNTERS / self.columns.len().max(1)).clamp(1, COUNTERS);
        for (sketch, column) in self.columns.iter_mut().zip(batch.columns()) {
            memory::check()?;
            sketch.add_watching(column, counters);
        }
        Ok(())
    }

    /// Makes it a summary of the same rows with these columns. Those that it lacks, or has in another type, are NULL.
    fn fit(&mut self, types: &[Type]) {
        self.fit_with(types, &BTreeMap::new());
    }

    /// As `fit`. Those that it lacks have these values, by their positions.
    pub fn fit_with(&mut self, types: &[Type], missing_values: &BTreeMap<usize, Value>) {
        if self.types == types {
            return;
        }
        let is_kept = |(ours, theirs): &(&Type, &Type)| ours == theirs || ours.is_narrower_than(**theirs);
        let (kept, rows) = (self.types.iter().zip(types).take_while(is_kept).count(), self.rows());
        let added =
            Vec::from_iter((kept..types.len()).map(|at| missing_values.get(&at).cloned().unwrap_or(Value::Null)));
        let sketch = |(at, value)| Sketch::with_grain(grain(at)).repeating(&Value::to_array(types[at], [value]), rows);
        self.columns.truncate(kept);
        self.columns.extend((kept..).zip(&added).map(sketch));
        self.sample.fit(kept, &added);
        self.types = types.to_vec();
    }

    /// `other` summarizes other rows of the same table, whose columns may have become more or wider between the two.
    pub fn merge(&mut self, mut other: Self) {
        let is_wider = self.types.iter().zip(&other.types).any(|(ours, &theirs)| ours.is_narrower_than(theirs));
        if other.types.len() > self.types.len() || is_wider {
            self.fit(&other.types)
        } else {
            other.fit(&self.types)
        }
        self.columns.iter_mut().zip(&other.columns).for_each(|(ours, theirs)| ours.merge(theirs));
        self.sample.merge(other.sample);
    }

    pub fn rows(&self) -> u64 {
        self.columns.first().map_or(0, Sketch::rows).max(self.sample.seen_rows())
    }

    pub fn sample_bytes(&self) -> usize {
        self.sample.memory_bytes()
    }

    pub fn memory_bytes(&self) -> usize {
        self.columns.len() * SKETCH_MEMORY_BYTES + self.sample.memory_bytes()
    }

    pub fn finish(&self) -> TableStats {
        let sample = self.sample.to_batch(&self.types);
        TableStats {
            rows: self.rows(),
            columns: self.columns.iter().map(Sketch::finish).collect(),
            sample: sample.ok().filter(|sample| sample.num_rows() > 0),
        }
    }
}

fn grain(position: usize) -> Grain {
    if position < FINE_COLUMNS { Grain::Fine } else { Grain::Coarse }
}

#[cfg(test)]
mod tests {
    use std::{ops::Range, sync::Arc};

    use arrow::{
        array::{AsArray, Int64Array, StringArray},
        datatypes::Int64Type,
    };
    use model::schema_of;

    use super::*;

    const TYPES: [Type; 3] = [Type::BigInt, Type::Text, Type::Text];

    fn report(ids: Range<i64>) -> (Collector, usize) {
        let mut collector = Collector::new(TYPES, ids.start as u64);
        for start in ids.clone().step_by(5000) {
            let ids = start..ids.end.min(start + 5000);
            let status = ids.clone().map(|id| if id % 10 == 0 { "open" } else { "shipped" });
            let columns: Vec<arrow::array::ArrayRef> = vec![
                Arc::new(Int64Array::from_iter_values(ids.clone())),
                Arc::new(StringArray::from_iter_values(status)),
                Arc::new(StringArray::from_iter_values(ids.map(|id| format!("{:0200}", id % 20_000)))),
            ];
            collector.add(&RecordBatch::try_new(schema_of(TYPES), columns).unwrap()).unwrap();
        }
        let bytes = model::encode(&collector);
        (model::decode(&bytes).unwrap(), bytes.len())
    }

    #[test]
    fn unequal_parts_merge_into_a_uniform_sample_and_true_figures() {
        let (mut all, bytes) = report(0..90_000);
        assert!(bytes < 12_000, "{bytes}");
        (0..100).for_each(|part| all.merge(report(90_000 + part * 100..90_100 + part * 100).0));
        let stats = all.finish();
        assert_eq!((stats.rows, stats.columns[0].distinct, stats.columns[1].distinct), (100_000, 100_000.0, 2.0));
        assert!((19_000.0..21_000.0).contains(&stats.columns[2].distinct));
        assert_eq!(stats.columns[2].width_bytes, 204.0);
        let (value, share) = &stats.columns[1].frequent[1];
        assert!(*value == Value::Text("open".into()) && (0.09..0.11).contains(share));

        let mut tenths = [0; 10];
        let sample = stats.sample.unwrap();
        sample.column(0).as_primitive::<Int64Type>().values().iter().for_each(|id| tenths[*id as usize / 10_000] += 1);
        assert!(sample.num_rows() == 1000 && tenths.iter().all(|rows| (65..135).contains(rows)), "{tenths:?}");
    }

    #[test]
    fn a_wide_table_watches_few_values_of_each_column_and_finds_a_common_one() {
        let types = vec![Type::BigInt; 1600];
        let mut collector = Collector::new(types.clone(), 1);
        for row in 1..100 {
            let arrays = vec![Arc::new(Int64Array::from(vec![0, row])) as arrow::array::ArrayRef; types.len()];
            collector.add(&RecordBatch::try_new(schema_of(types.clone()), arrays).unwrap()).unwrap();
        }
        let frequent = collector.columns[0].finish().frequent;
        assert_eq!(frequent[0], (Value::Int(0), 0.5));
        assert!(frequent.len() <= ALL_COUNTERS / types.len());
    }

    #[test]
    fn one_sample_of_all_rows_and_sketches_of_their_parts_merge_into_a_whole() {
        let batch = |ids: Range<i64>| {
            RecordBatch::try_new(schema_of([Type::BigInt]), vec![Arc::new(Int64Array::from_iter_values(ids))]).unwrap()
        };
        let new = || Collector::new([Type::BigInt], 1);
        let (mut all, mut sender, mut whole) = (new(), new(), new());
        for ids in [0..300, 300..9000] {
            let mut writer = new();
            writer.add_to_sketches(&batch(ids.clone())).unwrap();
            assert_eq!(writer.rows() as i64, ids.end - ids.start);
            all.merge(model::decode(&model::encode(&writer)).unwrap());
            sender.add_to_sample(&batch(ids.clone()));
            whole.add(&batch(ids)).unwrap();
        }
        all.merge(sender);
        let (stats, expected) = (all.finish(), whole.finish());
        assert_eq!((stats.rows, stats.sample.unwrap().num_rows()), (9000, 1000));
        assert_eq!(stats.columns[0].range, expected.columns[0].range);
    }

    #[test]
    fn a_small_write_has_a_small_report() {
        let (collector, bytes) = report(5..6);
        assert!(bytes < 220, "{bytes}");
        assert_eq!(collector.finish().sample.unwrap().num_rows(), 1);
    }

    #[test]
    fn the_sample_of_many_long_strings_is_small() {
        for columns in [30, 700] {
            let (types, long) = (vec![Type::Text; columns], StringArray::from(vec!["é".repeat(100); 1000]));
            let mut collector = Collector::new(types.clone(), 1);
            let arrays = vec![Arc::new(long) as arrow::array::ArrayRef; columns];
            collector.add(&RecordBatch::try_new(schema_of(types), arrays).unwrap()).unwrap();
            assert!(collector.sample.memory_bytes() < 1 << 20, "{}", collector.sample.memory_bytes());
        }
    }
}
