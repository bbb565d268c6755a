//! What the approximate aggregates keep of a set of rows.
//!
//! Each sketch is a function of the rows alone: neither their order nor how they were divided changes a bit of it. So an
//! answer is the same on any number of nodes, after a spill, and when it is reused.

mod distinct;
mod quantiles;

pub use distinct::DistinctSketch;
pub use quantiles::QuantileSketch;

pub trait Sketch: Clone + Default + Send + Sync + 'static {
    /// Adds a row, by the 64 bits of its hash or of its double.
    fn insert(&mut self, bits: u64);

    fn merge(&mut self, other: &Self);

    /// Reads what `to_bytes` wrote. No bytes stand for no rows.
    fn from_bytes(bytes: &[u8]) -> Self;

    fn to_bytes(&self) -> Vec<u8>;

    fn heap_bytes(&self) -> usize;
}

#[cfg(test)]
mod tests {
    use model::hash::remix;

    use super::*;

    fn of<S: Sketch>(rows: impl IntoIterator<Item = u64>) -> S {
        let mut sketch = S::default();
        rows.into_iter().for_each(|bits| sketch.insert(bits));
        sketch
    }

    fn assert_division_does_not_matter<S: Sketch>(rows: &[u64]) {
        for part_rows in [1, 7, 1000, 5000] {
            let mut merged = S::default();
            for part in rows.chunks(part_rows).rev() {
                merged.merge(&S::from_bytes(&of::<S>(part.iter().copied()).to_bytes()));
            }
            assert_eq!(merged.to_bytes(), of::<S>(rows.iter().copied()).to_bytes());
            assert!(merged.heap_bytes() <= 100 << 10);
        }
    }

    fn uniform(row: u64) -> f64 {
        (remix(row, 1) >> 11) as f64 / (1_u64 << 53) as f64
    }

    #[test]
    fn a_sketch_does_not_depend_on_the_order_or_the_division_of_its_rows() {
        for (rows, distinct) in [(0, 1), (900, 40), (1025, 1025), (2049, 2049), (12_000, 9000)] {
            let hashes = Vec::from_iter((0..rows).map(|row| remix(row % distinct, 1)));
            assert_division_does_not_matter::<DistinctSketch>(&hashes);
            // These are doubles of every sign and size, with some NaNs.
            assert_division_does_not_matter::<QuantileSketch>(&hashes);
            let prices = Vec::from_iter((0..rows).map(|row| uniform(row % distinct).to_bits()));
            assert_division_does_not_matter::<QuantileSketch>(&prices);
        }
    }

    /// Nodes of different builds merge each other's sketches.
    #[test]
    fn the_bytes_of_a_sketch_stay_as_they_are() {
        let hashes = [24, 41, 51, 181, 190, 101, 12, 16, 193, 32, 39, 84, 19, 145, 142, 164];
        assert_eq!(of::<DistinctSketch>([1, -2_i64 as u64]).to_bytes(), hashes);
        let two = [0, 0, 0, 0, 0, 0, 0, 192];
        assert_eq!(
            of::<QuantileSketch>([2_f64.to_bits(); 3]).to_bytes(),
            [&[0][..], &two, &two, &3_u64.to_le_bytes()].concat()
        );
    }

    #[test]
    fn few_values_are_counted_exactly_and_many_within_three_percent() {
        for count in [0, 1, 1024, 1025, 5000, 20_000, 45_000, 100_000, 2_000_000] {
            let error = of::<DistinctSketch>(0..count).estimate().abs_diff(count as i64);
            assert!(error <= if count <= 1024 { 0 } else { count * 3 / 100 }, "{count} is off by {error}");
        }
    }

    #[test]
    fn a_quantile_is_close_in_rank_for_narrow_wide_and_skewed_values() {
        let shapes: [fn(f64) -> f64; 5] = [
            |it| it * 300.0,
            |it| 1.7e15 + it * 1e6,
            |it| (it * 40.0).exp(),
            |it| 1.0 / (it - 0.5),
            |it| if it < 0.01 { f64::INFINITY } else { -it },
        ];
        for shape in shapes {
            let mut values = Vec::from_iter((0..100_000).map(|row| shape(uniform(row))));
            let sketch = of::<QuantileSketch>(values.iter().map(|value| value.to_bits()));
            values.sort_by(f64::total_cmp);
            for fraction in [0.001, 0.25, 0.5, 0.95] {
                let found = sketch.quantile(fraction).unwrap();
                let rank = values.partition_point(|&value| value < found) as f64 / values.len() as f64;
                assert!((rank - fraction).abs() < 0.001, "{fraction} has the rank {rank}");
            }
            assert_eq!(
                [0.0, 1.0].map(|end| sketch.quantile(end)),
                [values.first(), values.last()].map(|it| it.copied())
            );
        }
    }
}
