//! The validator rejects plans with the mistakes that other engines have made, and accepts each once it is mended.

use std::{collections::HashMap, sync::Arc};

use model::{
    Column, ColumnId, Distribution, ExchangeId, Expr, Function, NodeId, ShardId, SortKey, Table, TableColumn, TableId,
    Type, Value,
    kept::{Kept, Place},
    logical::JoinKind,
    plan::{
        Aggregation, Exceptions, Exchange, Hot, Job, Join, JoinKey, Nodes, Operator, Plan, Ranges, Route, Scan, Side,
        Sink, Source, Stage,
    },
};

use super::context;
use crate::{
    Goal,
    steps::{End, Origin, Step, Waves},
    validate::Validator,
};

const BY_FIRST: TableId = TableId(0);
const BY_BOTH: TableId = TableId(1);
const REPLICATED: TableId = TableId(2);

fn table(id: TableId) -> Arc<Table> {
    let distributions = [Distribution::Hashed(vec![0]), Distribution::Hashed(vec![0, 1]), Distribution::Replicated];
    let columns = vec![TableColumn { name: "c".into(), ty: Type::BigInt, not_null: false }; 2];
    Arc::new(Table::new(id, model::FullName::public("t"), columns, distributions[id.0 as usize].clone()))
}

fn column(id: u32) -> Column {
    Column { id: ColumnId(id), ty: Type::BigInt }
}

/// Its columns are `first` and the next.
fn scan(table: TableId, first: u32) -> Plan {
    let columns = vec![column(first), column(first + 1)];
    let scan = Scan {
        source: Source::Table(table),
        columns: columns.iter().copied().enumerate().collect(),
        filter: Expr::TRUE,
        splits: None,
    };
    Plan { operator: Operator::Scan(scan), inputs: vec![], columns }
}

fn above(operator: Operator, input: Plan) -> Plan {
    Plan { operator, columns: input.columns.clone(), inputs: vec![input] }
}

fn exchange(route: Route, senders: Nodes, receivers: Nodes, input: Plan) -> Plan {
    above(
        Operator::Exchange(Exchange {
            id: ExchangeId(0),
            route,
            exceptions: Exceptions::default(),
            senders,
            receivers,
        }),
        input,
    )
}

fn moved(route: Route, input: Plan) -> Plan {
    exchange(route, Nodes::Owners, Nodes::Owners, input)
}

fn join(kind: JoinKind, left: Plan, right: Plan, keys: &[(u32, u32)]) -> Plan {
    let keys = keys.iter().map(|&(a, b)| JoinKey { left: column(a), right: column(b), nulls_match: false }).collect();
    let operator = Operator::Join(Join { kind, build: Side::Right, keys, residual: Expr::TRUE, nearest: None });
    Plan { operator, columns: [&left.columns[..], &right.columns].concat(), inputs: vec![left, right] }
}

fn distinct(input: Plan, key: u32) -> Plan {
    let operator = Operator::Aggregate(Aggregation { keys: vec![column(key)], calls: vec![], partial: false });
    Plan { operator, inputs: vec![input], columns: vec![column(key)] }
}

fn first_node() -> Nodes {
    Nodes::Listed(vec![NodeId(1)])
}

fn accepts(goal: Goal, job: Job) -> bool {
    let tables = [BY_FIRST, BY_BOTH, REPLICATED].map(table);
    Validator::new(&context(4, HashMap::new(), 1 << 20), &goal, &tables).check(&Stage { jobs: vec![job] }).is_ok()
}

fn is_valid_on(nodes: Nodes, plan: Plan) -> bool {
    let plan = exchange(Route::Gather, nodes, first_node(), plan);
    accepts(Goal::Answer, Job { plan, nodes: first_node(), sink: Sink::Answer })
}

fn is_valid(plan: Plan) -> bool {
    is_valid_on(Nodes::Owners, plan)
}

#[test]
fn colocation_needs_the_whole_key_in_its_order() {
    let on = |keys: &[(u32, u32)]| is_valid(join(JoinKind::Inner, scan(BY_BOTH, 0), scan(BY_BOTH, 2), keys));
    assert_eq!([on(&[(0, 2), (1, 3)]), on(&[(0, 2)]), on(&[(0, 3), (1, 2)])], [true, false, false]);
}

#[test]
fn a_spread_does_not_meet_the_shard_map() {
    let by = |route| is_valid(join(JoinKind::Inner, scan(BY_FIRST, 0), moved(route, scan(BY_FIRST, 2)), &[(0, 3)]));
    assert_eq!([by(Route::ToShards(vec![column(3)])), by(Route::Spread(vec![column(3)]))], [true, false]);
}

#[test]
fn a_preserved_side_is_not_replicated() {
    for replicated in [scan(REPLICATED, 0), moved(Route::Broadcast, scan(BY_FIRST, 0))] {
        let left = |kind| is_valid(join(kind, replicated.clone(), scan(BY_FIRST, 2), &[(1, 3)]));
        let right = |kind| is_valid(join(kind, scan(BY_FIRST, 2), replicated.clone(), &[(3, 1)]));
        assert_eq!([left(JoinKind::Inner), left(JoinKind::Left)], [true, false]);
        assert_eq!([right(JoinKind::Left), right(JoinKind::Full)], [true, false]);
    }
}

#[test]
fn a_padded_key_does_not_keep_groups_together() {
    let by = |kind, key| is_valid(distinct(join(kind, scan(BY_FIRST, 0), scan(BY_FIRST, 2), &[(0, 2)]), key));
    assert_eq!([by(JoinKind::Inner, 2), by(JoinKind::Left, 0)], [true, true]);
    assert_eq!([by(JoinKind::Left, 2), by(JoinKind::Full, 0), by(JoinKind::Inner, 1)], [false, false, false]);
}

/// A table that is shuffled by its second column, `first + 1`.
fn shuffled_except(first: u32, nulls_stay: bool, hot: Hot) -> Plan {
    let mut plan = moved(Route::ToShards(vec![column(first + 1)]), scan(BY_FIRST, first));
    if let Operator::Exchange(exchange) = &mut plan.operator {
        exchange.exceptions = Exceptions { nulls_stay, hot, ..Exceptions::default() };
    }
    plan
}

#[test]
fn hot_keys_stay_only_where_their_partners_are_copied() {
    let with = |kind, left, right| {
        is_valid(join(kind, shuffled_except(0, false, left), shuffled_except(2, false, right), &[(1, 3)]))
    };
    let (stay, copied) = (|| Hot::Stay(vec![7]), || Hot::Copied(vec![7]));
    assert!(with(JoinKind::Inner, stay(), copied()) && with(JoinKind::Inner, copied(), stay()));
    assert!(with(JoinKind::Left, stay(), copied()));
    assert!(!with(JoinKind::Semi, copied(), stay()) && !with(JoinKind::Anti, copied(), stay()));
    assert!(!with(JoinKind::Inner, stay(), Hot::None) && !with(JoinKind::Inner, copied(), copied()));
    assert!(!with(JoinKind::Inner, stay(), Hot::Copied(vec![8])));
    assert!(!is_valid(shuffled_except(0, false, copied())));
}

#[test]
fn a_preserved_side_is_copied_only_if_the_key_alone_decides_a_match() {
    let (stay, copied) = (|| Hot::Stay(vec![7]), || Hot::Copied(vec![7]));
    for (kind, left, right, hot_column) in [
        (JoinKind::Left, copied(), stay(), 2),
        (JoinKind::Full, copied(), stay(), 2),
        (JoinKind::Full, stay(), copied(), 0),
    ] {
        let with = |keys: &[_], residual: Expr| {
            let (left, right) = (shuffled_except(0, false, left.clone()), shuffled_except(2, false, right.clone()));
            let mut plan = join(kind, left, right, keys);
            if let Operator::Join(join) = &mut plan.operator {
                join.residual = residual;
            }
            is_valid(plan)
        };
        let reads = |id| Expr::call(Function::IsNull, [column(id).into()], Type::Boolean);
        assert!(with(&[(1, 3)], Expr::TRUE) && with(&[(1, 3)], reads(2 - hot_column)));
        assert!(!with(&[(1, 3), (0, 2)], Expr::TRUE) && !with(&[(1, 3)], reads(hot_column)));
    }
}

#[test]
fn the_first_hop_of_a_grid_partitions_nothing() {
    let shuffled = |input| moved(Route::ToShards(vec![column(1)]), input);
    let mut first = shuffled(scan(BY_FIRST, 0));
    if let Operator::Exchange(exchange) = &mut first.operator {
        exchange.exceptions.hop = model::plan::Hop::First { width: 2 };
    }
    assert!(!is_valid(distinct(first.clone(), 1)) && is_valid(distinct(shuffled(first), 1)));
}

#[test]
fn holders_read_only_what_comes_straight_from_shards() {
    let with = |route, input| {
        let mut plan = moved(route, input);
        if let Operator::Exchange(exchange) = &mut plan.operator {
            exchange.exceptions.holders_read = true;
        }
        is_valid(join(JoinKind::Inner, scan(BY_FIRST, 0), plan, &[(0, 2)]))
    };
    assert!(with(Route::Broadcast, scan(BY_FIRST, 2)));
    assert!(!with(Route::Broadcast, distinct(scan(BY_FIRST, 2), 2)));
    assert!(!with(Route::ToShards(vec![column(2)]), scan(BY_FIRST, 2)));
}

#[test]
fn keys_that_stayed_are_not_grouped_in_one_phase() {
    let grouped = |nulls_stay, left, right| {
        let (left, right) = (shuffled_except(0, nulls_stay, left), shuffled_except(2, false, right));
        is_valid(distinct(join(JoinKind::Left, left, right, &[(1, 3)]), 1))
    };
    assert!(grouped(false, Hot::None, Hot::None));
    assert!(!grouped(false, Hot::Stay(vec![7]), Hot::Copied(vec![7])) && !grouped(true, Hot::None, Hot::None));
}

#[test]
fn fetched_rows_meet_only_the_rows_with_their_stamp() {
    let stamped =
        Plan { columns: [0, 1, 8].map(column).into(), ..above(Operator::Stamp(column(8)), scan(BY_FIRST, 0)) };
    let fetched = moved(Route::ToNode(column(3)), scan(BY_FIRST, 2));
    let on = |kind, keys: &[(u32, u32)]| is_valid(join(kind, stamped.clone(), fetched.clone(), keys));
    assert!(on(JoinKind::Left, &[(1, 2), (8, 3)]));
    // Its result is partitioned as the rows that asked are, and by whatever the join makes equal to their key.
    assert!(is_valid(distinct(join(JoinKind::Inner, stamped.clone(), fetched.clone(), &[(0, 2), (8, 3)]), 2)));
    assert!(!on(JoinKind::Left, &[(1, 2)]) && !on(JoinKind::Full, &[(1, 2), (8, 3)]));
}

#[test]
fn a_key_survives_only_a_widening_cast() {
    let cast_to = |ty| {
        let cast = Column { id: ColumnId(9), ty };
        let map = Operator::Map(vec![(cast, Expr::call(Function::Cast, [column(0).into()], ty))]);
        let input = Plan { operator: map, inputs: vec![scan(BY_FIRST, 0)], columns: vec![cast] };
        is_valid(above(Operator::Aggregate(Aggregation { keys: vec![cast], calls: vec![], partial: false }), input))
    };
    assert_eq!([cast_to(Type::numeric(30, 2)), cast_to(Type::Double)], [true, false]);
}

#[test]
fn every_row_is_read_once() {
    assert_eq!([is_valid(scan(BY_FIRST, 0)), is_valid_on(first_node(), scan(BY_FIRST, 0))], [true, false]);
    assert_eq!([is_valid_on(first_node(), scan(REPLICATED, 0)), is_valid(scan(REPLICATED, 0))], [true, false]);
    let mut pruned = scan(BY_FIRST, 0);
    if let Operator::Scan(scan) = &mut pruned.operator {
        scan.splits = Some(vec![ShardId(0).into()]);
    }
    assert!(!is_valid(pruned));
}

#[test]
fn a_limit_is_taken_once() {
    let limit = |input| above(Operator::Limit { offset: 0, count: Some(5) }, input);
    let with = |right| is_valid(join(JoinKind::Inner, scan(BY_FIRST, 0), right, &[(1, 3)]));
    let before_broadcast = exchange(Route::Broadcast, first_node(), Nodes::Owners, limit(scan(REPLICATED, 2)));
    assert_eq!([with(before_broadcast), with(limit(scan(REPLICATED, 2)))], [true, false]);
    assert!(!is_valid(limit(scan(BY_FIRST, 0))));
}

#[test]
fn rows_are_written_by_their_owners() {
    let writes = |plan| accepts(Goal::Write(table(BY_BOTH)), Job { plan, nodes: Nodes::Owners, sink: Sink::Write });
    let by = |key: [u32; 2]| writes(moved(Route::ToShards(key.map(column).into()), scan(BY_FIRST, 0)));
    assert_eq!([by([0, 1]), by([1, 0]), writes(scan(BY_FIRST, 0))], [true, false, false]);
}

fn ascending(id: u32) -> Vec<SortKey> {
    vec![SortKey { column: column(id), descending: false, nulls_first: false }]
}

/// Two rows with the column 0, on every node.
fn literal_bounds(last: i64) -> Plan {
    let rows = vec![vec![Value::Int(1)], vec![Value::Int(last)]];
    Plan { operator: Operator::Values(rows), inputs: vec![], columns: vec![column(0)] }
}

/// A table, with the node of each row's range in the column 9.
fn cut(bounds: Plan, nodes: &[u32]) -> Plan {
    let ranges = Ranges { order: ascending(0), nodes: nodes.iter().map(|&it| NodeId(it)).collect(), output: column(9) };
    let columns = vec![column(0), column(1), column(9)];
    Plan { operator: Operator::Ranges(ranges), inputs: vec![scan(BY_FIRST, 0), bounds], columns }
}

#[test]
fn a_shuffle_by_ranges_follows_ranges_that_all_nodes_cut_alike() {
    let by = |range, input| is_valid(moved(Route::ToRange(column(range)), input));
    assert!(by(9, cut(literal_bounds(5), &[1, 2, 3])));
    assert!(by(9, cut(moved(Route::Broadcast, scan(BY_FIRST, 0)), &[1, 2, 3])));
    assert!(!by(9, cut(scan(BY_FIRST, 0), &[1, 2, 3])), "each node has other bounds");
    assert!(!by(9, cut(moved(Route::Broadcast, scan(BY_FIRST, 4)), &[1, 2, 3])), "the bounds lack the key");
    assert!(!by(9, cut(literal_bounds(5), &[2, 1, 3])), "the nodes are not in order");
    assert!(!by(9, cut(literal_bounds(5), &[1, 2, 77])), "a range's node is no receiver");
    assert!(!by(1, cut(literal_bounds(5), &[1, 2, 3])), "another column names the node");
    assert!(!by(1, scan(BY_FIRST, 0)), "there are no ranges");
}

#[test]
fn two_readings_are_cut_by_the_same_fixed_bounds() {
    let both = |first, second, nodes| {
        let inputs = vec![cut(first, &[1, 2, 3]), cut(second, nodes)];
        is_valid(Plan { operator: Operator::Union, columns: inputs[0].columns.clone(), inputs })
    };
    let sampled = || moved(Route::Broadcast, scan(BY_FIRST, 0));
    assert!(both(literal_bounds(5), literal_bounds(5), &[1, 2, 3]));
    assert!(!both(literal_bounds(5), literal_bounds(6), &[1, 2, 3]));
    assert!(!both(literal_bounds(5), literal_bounds(5), &[1, 2, 4]));
    assert!(!both(sampled(), sampled(), &[1, 2, 3]));
}

#[test]
fn packed_rows_are_sorted_as_they_were_cut_and_their_frames_by_position() {
    let (position, frame) = (column(7), Column { id: ColumnId(8), ty: Type::Bytea });
    let sorted = |route, by_rows, by_frames: Option<u32>| {
        let sort = |key, input| above(Operator::Sort { order: ascending(key), count: None }, input);
        let rows = sort(by_rows, moved(route, cut(literal_bounds(5), &[1, 2, 3])));
        let (columns, pack) = (rows.columns.clone(), above(Operator::Pack, rows));
        let packed =
            exchange(Route::Gather, Nodes::Owners, first_node(), Plan { columns: vec![position, frame], ..pack });
        let frames = by_frames.map_or(above(Operator::Map(vec![]), packed.clone()), |key| sort(key, packed));
        let plan = Plan { columns, ..above(Operator::Unpack, Plan { columns: vec![frame], ..frames }) };
        accepts(Goal::Answer, Job { plan, nodes: first_node(), sink: Sink::Answer })
    };
    let by_ranges = || Route::ToRange(column(9));
    assert!(sorted(by_ranges(), 0, Some(7)));
    assert!(!sorted(by_ranges(), 1, Some(7)));
    assert!(!sorted(by_ranges(), 0, None));
    assert!(!sorted(Route::ToShards(vec![column(0)]), 0, Some(7)));
}

fn kept_in(place: Place, top: Option<u64>) -> Kept {
    Kept { id: 1, types: vec![Type::BigInt; 2], place, top, layers: vec![] }
}

fn kept_scan(first: u32, place: Place, top: Option<u64>) -> Plan {
    let mut plan = scan(BY_FIRST, first);
    if let Operator::Scan(scan) = &mut plan.operator {
        scan.source = Source::Kept(Box::new(kept_in(place, top)));
    }
    plan
}

/// Whether the plan is right as a step, and whether it is in waves that divide all scans of `BY_FIRST` but the broadcast ones.
fn proofs_of_step(plan: Plan) -> [bool; 2] {
    fn list(plan: &Plan, is_repeated: bool, origins: &mut Vec<Origin>) {
        let is_repeated = is_repeated
            || matches!(&plan.operator, Operator::Exchange(it) if it.route == Route::Broadcast)
            || matches!(&plan.operator, Operator::Scan(it) if it.source == Source::Table(REPLICATED));
        origins.push(Origin { operator: origins.len(), is_counted: true, is_repeated });
        plan.inputs.iter().for_each(|input| list(input, is_repeated, origins));
    }
    let (context, tables) = (context(4, HashMap::new(), 1 << 20), [BY_FIRST, BY_BOTH, REPLICATED].map(table));
    let (validator, mut origins) = (Validator::new(&context, &Goal::Answer, &tables), Vec::new());
    list(&plan, false, &mut origins);
    let waves = Some(Waves { source: Source::Table(BY_FIRST), repeated_rows: 0.0 });
    let end = End::Keep(kept_in(Place::Anywhere, None), None);
    let step = Step { plan, nodes: Nodes::Owners, end, origins, payer: 0, rows: 0.0, waves };
    [validator.check_step(&step, &context.assignment).is_ok(), validator.adds_up_by_waves(&step)]
}

#[test]
fn a_wave_needs_all_partners_of_its_rows_in_its_own_shards() {
    let with = |right| proofs_of_step(join(JoinKind::Full, scan(BY_FIRST, 0), right, &[(0, 3)]));
    let by = |position| kept_scan(2, Place::ByKey(vec![vec![(position, true)]]), None);
    assert_eq!([with(by(1)), with(by(0))], [[true, true], [false, false]]);
    assert_eq!(with(moved(Route::ToShards(vec![column(3)]), scan(BY_FIRST, 2))), [true, false]);
    let groups = |input| proofs_of_step(distinct(input, 1));
    assert_eq!(groups(moved(Route::ToShards(vec![column(1)]), scan(BY_FIRST, 0))), [true, false]);
}

#[test]
fn every_wave_must_get_the_same_broadcast() {
    let with =
        |right| proofs_of_step(join(JoinKind::Left, scan(BY_FIRST, 0), moved(Route::Broadcast, right), &[(1, 3)]));
    let drawn = expression::random().compare(model::Comparison::Less, expression::random());
    let gathered = exchange(Route::Gather, Nodes::Owners, first_node(), scan(BY_BOTH, 2));
    let limited = above(Operator::Limit { offset: 0, count: Some(5) }, gathered);
    let limited = exchange(Route::Broadcast, first_node(), Nodes::Owners, limited);
    assert_eq!(with(scan(BY_BOTH, 2)), [true, true]);
    assert_eq!(with(kept_scan(2, Place::Anywhere, None)), [true, true]);
    assert_eq!(with(above(Operator::Filter(drawn), scan(BY_BOTH, 2))), [true, false]);
    assert_eq!(proofs_of_step(join(JoinKind::Left, scan(BY_FIRST, 0), limited, &[(1, 3)])), [true, false]);
}

#[test]
fn a_kept_top_is_read_only_as_a_top() {
    let top = |count| above(Operator::Limit { offset: 0, count: Some(count) }, kept_scan(0, Place::Anywhere, Some(5)));
    let is_valid_top = |count| {
        let gathered = exchange(Route::Gather, Nodes::Owners, first_node(), top(count));
        let plan = above(Operator::Limit { offset: 0, count: Some(count) }, gathered);
        accepts(Goal::Answer, Job { plan, nodes: first_node(), sink: Sink::Answer })
    };
    assert_eq!(
        [is_valid_top(5), is_valid_top(6), is_valid(kept_scan(0, Place::Anywhere, Some(5)))],
        [true, false, false]
    );
}

#[test]
fn kept_copies_of_hot_rows_are_never_padded() {
    let side = |first, hot| kept_scan(first, Place::ByKeyUnlessHot(vec![vec![(1, true)]], hot), None);
    let (stay, copied) = (|| Hot::Stay(vec![7]), || Hot::Copied(vec![7]));
    let with = |kind, left, right| proofs_of_step(join(kind, side(0, left), side(2, right), &[(1, 3)]))[0];
    assert_eq!([with(JoinKind::Left, stay(), copied()), with(JoinKind::Inner, copied(), stay())], [true, true]);
    assert_eq!([with(JoinKind::Left, copied(), stay()), with(JoinKind::Full, stay(), copied())], [false, false]);
}
