//! Which segments are worth merging. Only neighbours are, so that rows stay in the order in which they were loaded, and a
//! range of dates goes on ruling out most row groups.

use catalog::Segment;

/// A segment with this many values or bytes is left alone: opening it costs a scan little beside reading it.
const LARGE_VALUES: u64 = 1 << 20;
const LARGE_BYTES: u64 = 8 << 20;

/// A segment below this costs more to open and to sync than to copy, so it is merged with any neighbour.
const TINY_BYTES: u64 = 32 << 10;

/// So many tiny segments, or so many of any size, start a merge. The few files that a bulk load leaves never do.
const TINY_SEGMENTS: usize = 4;
const SMALL_SEGMENTS: usize = 16;

/// One job's share, which bounds its commit, its memory, and the work that a crash wastes.
pub(crate) const JOB_SEGMENTS: usize = 1024;
const JOB_BYTES: u64 = 64 << 20;
const JOB_ROWS: u64 = 4 << 20;

/// The first run of `segments` that should become one, which is empty if there is none.
pub(crate) fn mergeable(segments: &[Segment], columns: usize) -> &[Segment] {
    first_worth_it(segments, columns, |run| {
        run.iter().filter(|segment| segment.bytes < TINY_BYTES).count() >= TINY_SEGMENTS || run.len() >= SMALL_SEGMENTS
    })
}

/// The same once a parallel load has ended. No further segments are expected, so waiting for more would leave these for good.
pub(crate) fn mergeable_after_load(segments: &[Segment], columns: usize) -> &[Segment] {
    first_worth_it(segments, columns, |run| run.len() > 1)
}

fn first_worth_it(segments: &[Segment], columns: usize, is_worth_it: impl Fn(&[Segment]) -> bool) -> &[Segment] {
    // A segment that has reached any of the writer's limits is large. So a merge leaves at most one small one, and merging ends.
    let is_large = |segment: &Segment| {
        segment.bytes >= LARGE_BYTES
            || segment.rows * columns as u64 >= LARGE_VALUES
            || storage::is_large_when_decoded(&segment.summary)
    };
    for mut run in segments.split(is_large) {
        // A segment waits until those after it add half of its size, so a row is rewritten only a few times.
        let mut bytes: u64 = run.iter().map(|segment| segment.bytes).sum();
        while let [first, rest @ ..] = run
            && first.bytes >= TINY_BYTES
            && first.bytes > 2 * (bytes - first.bytes)
        {
            (run, bytes) = (rest, bytes - first.bytes);
        }
        if is_worth_it(run) {
            return one_job(run);
        }
    }
    &[]
}

/// The first neighbours that are all marked.
pub(crate) fn first_run<'a>(segments: &'a [Segment], marks: &[bool]) -> &'a [Segment] {
    let start = marks.iter().take_while(|&&mark| !mark).count();
    one_job(&segments[start..][..marks[start..].iter().take_while(|&&mark| mark).count()])
}

fn one_job(run: &[Segment]) -> &[Segment] {
    let (mut bytes, mut rows) = (0, 0);
    let has_room = |segment: &&Segment| {
        let has_room = bytes < JOB_BYTES && rows < JOB_ROWS;
        (bytes, rows) = (bytes + segment.bytes, rows + segment.rows);
        has_room
    };
    &run[..run.iter().take(JOB_SEGMENTS).take_while(has_room).count()]
}

#[cfg(test)]
mod tests {
    use catalog::SegmentId;

    use super::*;

    fn segment(bytes: u64) -> Segment {
        let (intent, writer, table, shard, hashes, kind, ids, holders, summary) = Default::default();
        let id = SegmentId { intent, writer, number: 0 };
        Segment {
            id,
            table,
            shard,
            hashes,
            part_of: None,
            kind,
            ids,
            rows: bytes / 10,
            bytes,
            checksum: 0,
            holders,
            summary,
        }
    }

    #[test]
    fn a_stream_of_inserts_leaves_few_segments_and_rewrites_each_row_few_times() {
        for insert_bytes in [1_000, 20_000, 100_000] {
            let (mut segments, mut rewritten, mut most_small) = (Vec::new(), 0, 0);
            for _ in 0..10_000 {
                segments.push(segment(insert_bytes));
                let run = mergeable(&segments, 1);
                if let Some(first) = run.first() {
                    let start = segments.iter().position(|other| std::ptr::eq(other, first)).unwrap();
                    let (end, bytes) = (start + run.len(), run.iter().map(|segment| segment.bytes).sum());
                    segments.splice(start..end, [segment(bytes)]);
                    rewritten += bytes;
                }
                most_small = most_small.max(segments.iter().filter(|segment| segment.bytes < LARGE_BYTES).count());
            }
            let times = rewritten / (10_000 * insert_bytes);
            assert!(
                most_small <= 2 * SMALL_SEGMENTS && times <= 16,
                "{insert_bytes}: {most_small} segments, {times} times"
            );
        }
    }

    #[test]
    fn a_bulk_load_is_left_alone_and_no_run_crosses_a_large_segment() {
        assert!(mergeable(&[3 << 20, 3 << 20, 100 << 10, 500].map(segment), 1).is_empty());
        assert!(mergeable(&[500, 500, 500, LARGE_BYTES, 500, 500].map(segment), 1).is_empty());
        assert_eq!(mergeable(&[500, LARGE_BYTES, 500, 500, 500, 500].map(segment), 1).len(), 4);
    }
}
