use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use arrow::{
    array::{ArrayRef, RecordBatch},
    datatypes::{Field, Schema},
};
use exchange::Payload;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use model::{
    Batches, Column, Error, Expr, HeldId, Result, SplitId, Value,
    plan::{Join, Operator, Plan, Scan, Side},
};
use operators::ProbeFilter;
use parking_lot::Mutex;

use crate::{
    answer::{Arriving, Layout},
    fetch::{self, guards},
    local_run::LocalRun,
    message::Orders,
    meter::Meter,
    packing, padding,
    participant::Participant,
    partition_wise,
    report::Coverage,
    source,
};

/// Turns fragments into streams. Nothing runs until a stream is polled.
pub struct Pipelines<'a> {
    run: &'a Arc<LocalRun>,
    pub participant: &'a Arc<Participant>,
    orders: &'a Orders,
    context: operators::Context,
    pub coverage: Coverage,
    /// While `on_shards` runs: what its scans read instead of this node's own shards.
    instead: Option<Vec<SplitId>>,
    /// Whether it runs a point plan or a part of one, and whether on one worker.
    is_point: bool,
    is_light: bool,
    /// By the operator's address.
    meters: HashMap<*const Plan, &'a Arc<Meter>>,
}

impl<'a> Pipelines<'a> {
    pub fn new(run: &'a Arc<LocalRun>, orders: &'a Orders) -> Self {
        let meters = orders.stage.operators().into_iter().map(std::ptr::from_ref).zip(&run.meters).collect();
        let fetches = orders.stage.operators().iter().any(|plan| matches!(plan.operator, Operator::Fetch(_)));
        let participant = &run.participant;
        let context =
            operators::Context { account: participant.account.clone(), workers: participant.node.workers_per_operator };
        let pipelines = Self {
            run,
            participant,
            orders,
            context,
            coverage: Coverage::default(),
            instead: None,
            is_point: false,
            is_light: false,
            meters,
        };
        if fetches { pipelines.of_point_plan(true) } else { pipelines }
    }

    /// A light one has so few rows that sharing them among workers would cost more than it saves.
    pub fn of_point_plan(mut self, is_light: bool) -> Self {
        (self.is_point, self.is_light) = (true, is_light);
        self.context.workers = if is_light { 1 } else { self.context.workers };
        self
    }

    /// `plan` must be in the orders, and not a copy.
    pub fn meter(&self, plan: &Plan) -> Result<Arc<Meter>> {
        let meter = self.meters.get(&std::ptr::from_ref(plan)).copied().cloned();
        meter.ok_or_else(|| Error::internal("an operator has no meter"))
    }

    /// The streams of the fragment whose top operator is `plan`.
    pub fn fragment(&mut self, plan: &Plan) -> Result<Vec<Batches>> {
        Ok(self.fragment_in_any_form(plan)?.into_iter().map(model::form::flatten_stream).collect())
    }

    pub fn fragment_in_any_form(&mut self, plan: &Plan) -> Result<Vec<Batches>> {
        self.coverage.fragments += 1;
        self.streams_in_any_form(plan, &[])
    }

    /// The same for the fragment that gives the answer. If it only gathers rows and chooses columns, it decodes none.
    pub fn answer(&mut self, plan: &Plan) -> Result<Arriving> {
        let schema = |plan: &Plan| model::schema_of(plan.columns.iter().map(|column| column.ty));
        let (mut source, mut passed) = (plan, vec![plan]);
        while matches!(&source.operator, Operator::Map(computed) if computed.is_empty()) {
            source = &source.inputs[0];
            passed.push(source);
        }
        let position = |column| source.columns.iter().position(|other| other == column);
        if let Some(positions) = plan.columns.iter().map(position).collect::<Option<Vec<_>>>()
            // Only a Map knows to take few rows at a time when it repeats a column.
            && HashSet::<_>::from_iter(&positions).len() == positions.len()
            && let Some(mut payloads) = match &source.operator {
                Operator::Exchange(exchange) if !exchange.exceptions.holders_read => {
                    Some(self.participant.exchanges.receive_payloads(exchange, &source.columns))
                }
                Operator::Unpack => Some(packing::frames(operators::merge(self.streams(&source.inputs[0], &[])?))),
                _ => None,
            }
        {
            self.coverage.fragments += 1;
            for plan in passed.into_iter().rev() {
                payloads = self.meter(plan)?.watch(payloads, Payload::rows).boxed();
            }
            return Ok(Arriving { payloads, layout: Layout { schema: schema(source), positions } });
        }
        let payloads = operators::merge(self.fragment(plan)?).map_ok(Payload::Rows).boxed();
        Ok(Arriving { payloads, layout: Layout { schema: schema(plan), positions: (0..plan.columns.len()).collect() } })
    }

    /// The rows of a plan whose scans read only these shards. The caller answers for their coverage.
    ///
    /// They may have any form.
    pub fn on_shards(&mut self, plan: &Plan, shards: Vec<SplitId>, filters: &[ProbeFilter]) -> Result<Batches> {
        Ok(operators::merge(self.reading_only(shards, |pipelines| pipelines.streams_in_any_form(plan, filters))?))
    }

    pub fn reading_only<T>(&mut self, shards: Vec<SplitId>, make: impl FnOnce(&mut Self) -> T) -> T {
        self.instead = Some(shards);
        let made = make(self);
        self.instead = None;
        made
    }

    /// The operators that are made meanwhile have one in so many of the workers.
    pub fn on_part_of_workers<T>(&mut self, one_in: usize, make: impl FnOnce(&mut Self) -> T) -> T {
        let all = self.context.workers;
        self.context.workers = all / one_in;
        let made = make(self);
        self.context.workers = all;
        made
    }

    /// `filters` come from joins above, which have no use for rows that fail them.
    pub fn streams(&mut self, plan: &Plan, filters: &[ProbeFilter]) -> Result<Vec<Batches>> {
        Ok(self.streams_in_any_form(plan, filters)?.into_iter().map(model::form::flatten_stream).collect())
    }

    fn streams_in_any_form(&mut self, plan: &Plan, filters: &[ProbeFilter]) -> Result<Vec<Batches>> {
        memory::check()?;
        let streams = match &plan.operator {
            Operator::Scan(scan) if expression::can_swell(&scan.filter) => {
                self.scan_then_filter(plan, scan, filters)?
            }
            Operator::Scan(scan) => self.scan(scan, &plan.columns, filters),
            Operator::Held { id, positions } => self.share(self.held(*id, positions.clone())?),
            Operator::Exchange(exchange) if exchange.exceptions.holders_read => {
                self.with_own_replicas(exchange, &plan.inputs[0])?
            }
            Operator::Exchange(exchange) => {
                self.participant.exchanges.receive_in(exchange, &plan.columns, self.context.workers)
            }
            Operator::Fetch(it) => {
                let own =
                    self.orders.stage.operators().into_iter().take_while(|&other| !std::ptr::eq(other, plan)).count();
                vec![fetch::open(self.run.clone(), it, &plan.inputs[0], own + 1, filters)]
            }
            Operator::Input => {
                let rows =
                    self.run.input.lock().take().ok_or_else(|| Error::internal("the client's rows are not here"))?;
                // Encoding them for other nodes is most of a coordinator's work in a COPY.
                if self.orders.stage.exchanges().is_empty() { vec![rows] } else { self.share(rows) }
            }
            &Operator::Stamp(stamp) => {
                let me = Expr::Literal(Value::Int(self.participant.me().0.into()), stamp.ty);
                let map = Plan { operator: Operator::Map(vec![(stamp, me)]), ..plan.clone() };
                let input = self.streams_in_any_form(&plan.inputs[0], filters)?;
                operators::run_in_any_form(&map, vec![input], &self.context, ProbeFilter::default())?
            }
            &Operator::ShardStamp(stamp) => self.stamp_shards(plan, stamp, filters)?,
            Operator::Frames(frames) => {
                let input = plan.inputs.first().map(|input| self.streams_in_any_form(input, &[])).transpose()?;
                self.frames(frames, input.unwrap_or_default())?
            }
            Operator::Pack => {
                let (me, version) = (self.participant.me(), self.participant.snapshot.cluster_version());
                vec![packing::pack(operators::merge(self.streams(&plan.inputs[0], &[])?), me, version)]
            }
            Operator::Unpack => {
                vec![packing::unpack(operators::merge(self.streams(&plan.inputs[0], &[])?), &plan.columns)]
            }
            Operator::Join(join) if let Some(copied) = padding::copied_side(plan, join) => {
                let inputs = plan.inputs.iter().map(|input| self.streams(input, &[])).collect::<Result<_>>()?;
                padding::join(self.participant, plan, copied, inputs, &self.context)?
            }
            Operator::Join(join)
                if self.instead.is_none()
                    && !self.is_point
                    && let Some(turns) = partition_wise::turns(self.participant, plan, join, self.context.workers) =>
            {
                self.join_in_turns(plan, join, filters, turns)?
            }
            Operator::Join(join) => self.join(plan, join, filters)?,
            _ => {
                let input = |(at, input)| self.streams_in_any_form(input, &passed(plan, at, filters));
                let inputs = plan.inputs.iter().enumerate().map(input).collect::<Result<_>>()?;
                operators::run_in_any_form(plan, inputs, &self.context, ProbeFilter::default())?
            }
        };
        // A deep plan allocates as this recursion returns, and again as the first poll descends through it.
        memory::check()?;
        let checked = |mut stream: Batches| {
            let governor = self.participant.node.governor.clone();
            let check = move |batch| {
                governor.check();
                memory::check_room_for(&batch).map(|()| batch)
            };
            stream::poll_fn(move |context| {
                memory::check()?;
                stream.poll_next_unpin(context).map(|next| next.map(|batch| check(batch?)))
            })
        };
        let meter = self.meter(plan)?;
        if let Operator::Scan(_) = plan.operator {
            meter.follow_scan(self.participant.progress.latest());
        }
        let metered = |stream| meter.clone().watch(checked(stream), |batch| Ok(batch.num_rows())).boxed();
        let bounded = |stream| if self.is_point { guards::bounded(stream) } else { stream };
        Ok(streams.into_iter().map(bounded).map(metered).collect())
    }

    pub fn join(&mut self, plan: &Plan, join: &Join, filters: &[ProbeFilter]) -> Result<Vec<Batches>> {
        let probe = usize::from(join.build == Side::Left);
        let filter = ProbeFilter::on(join.keys.iter().map(|key| [key.left, key.right][probe]))
            .preferring_keys(self.is_light)
            .with_most_keys((!self.is_point).then_some(source::MOST_LOCAL_KEYS));
        let mut below = [0, 1].map(|input| passed(plan, input, filters));
        below[probe].push(filter.clone());
        let inputs = vec![
            self.streams_in_any_form(&plan.inputs[0], &below[0])?,
            self.streams_in_any_form(&plan.inputs[1], &below[1])?,
        ];
        operators::run_in_any_form(plan, inputs, &self.context, filter)
    }

    /// A scan filters a whole batch without a pause, while a filter above it takes few rows at a time and can be stopped.
    fn scan_then_filter(&mut self, plan: &Plan, scan: &Scan, filters: &[ProbeFilter]) -> Result<Vec<Batches>> {
        // What can fail comes last, since any other condition may be its guard.
        let is_late = |condition: &Expr| expression::can_swell(condition) || expression::can_fail(condition);
        let (late, early): (Vec<_>, Vec<_>) = scan.filter.clone().conjuncts().into_iter().partition(is_late);
        let scan = Scan { filter: Expr::all(early), ..scan.clone() };
        let columns: Vec<_> = scan.columns.iter().map(|&(_, column)| column).collect();
        let streams = self.scan(&scan, &columns, filters);
        let inputs = vec![Plan { operator: Operator::Scan(scan), inputs: Vec::new(), columns }];
        let filter = Plan { operator: Operator::Filter(Expr::all(late)), inputs, columns: plan.columns.clone() };
        operators::run(&filter, vec![streams], &self.context)
    }

    /// The scan starts when the first of its streams is polled, by when the joins above know their build sides' keys.
    fn scan(&mut self, scan: &Scan, delivered: &[Column], filters: &[ProbeFilter]) -> Vec<Batches> {
        let is_read = |split: &SplitId| scan.splits.as_ref().is_none_or(|only| only.contains(split));
        let instead = self.instead.as_ref().map(|splits| splits.iter().copied().filter(is_read).collect());
        let splits = instead.unwrap_or_else(|| {
            let own = scan.splits_of(&[self.participant.me()], &self.participant.assignment);
            self.coverage.add_scan(&own);
            own
        });
        let started = source::open(self.participant, scan, splits, delivered, filters);
        let is_light = self.is_light;
        let started = started.map_ok(move |streams| if is_light { vec![guards::hurried(streams)] } else { streams });
        let started = started.map_ok(|streams| Arc::new(Mutex::new(streams))).boxed().shared();
        let worker = |_| {
            let claim =
                |unclaimed: Arc<Mutex<Vec<Batches>>>| stream::iter(std::iter::from_fn(move || unclaimed.lock().pop()));
            started.clone().map_ok(move |unclaimed| claim(unclaimed).flatten()).try_flatten_stream().boxed()
        };
        (0..self.context.workers).map(worker).collect()
    }

    fn held(&self, id: HeldId, positions: Vec<usize>) -> Result<Batches> {
        if let Some(held) = self.participant.held.lock().get(&id) {
            return Ok(held.read().map(move |batch| Ok(batch?.project(&positions)?)).boxed());
        }
        match self.orders.held.iter().find(|(held, _)| *held == id) {
            Some((_, made_on)) if !self.participant.is_among(made_on) => Ok(stream::empty().boxed()),
            _ => Err(Error::unreachable(self.participant.me(), "it has lost a held result")),
        }
    }

    /// Shares one stream among the workers.
    pub fn share(&self, batches: Batches) -> Vec<Batches> {
        operators::spread(vec![batches], self.context.workers)
    }
}

/// The filters that also hold for the input at this position. A join polls its probe side only once it has built its table,
/// so its filter is ready in time for all that is below that side.
fn passed(plan: &Plan, input: usize, filters: &[ProbeFilter]) -> Vec<ProbeFilter> {
    let Some(below) = plan.inputs.get(input) else { return Vec::new() };
    let source = |key| match plan.operator {
        Operator::Union => plan.columns.iter().zip(&below.columns).find(|it| *it.0 == key).map(|it| *it.1),
        _ => plan.operator.source_of_key(input, key).filter(|source| below.columns.contains(source)),
    };
    filters.iter().filter_map(|filter| filter.below(source)).collect()
}

pub fn with_column(batch: &RecordBatch, column: ArrayRef) -> Result<RecordBatch> {
    let field = Arc::new(Field::new(format!("c{}", batch.num_columns()), column.data_type().clone(), true));
    let fields: Vec<_> = batch.schema_ref().fields().iter().cloned().chain([field]).collect();
    Ok(RecordBatch::try_new(Arc::new(Schema::new(fields)), [batch.columns(), &[column]].concat())?)
}

pub fn without_last_columns(batch: &RecordBatch, count: usize) -> Result<RecordBatch> {
    Ok(batch.project(&(0..batch.num_columns() - count).collect::<Vec<_>>())?)
}
