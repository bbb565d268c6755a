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
    logical::JoinKind,
    plan::{Operator, Plan, Scan, Side},
};
use operators::ProbeFilter;
use parking_lot::Mutex;

use crate::{
    answer::{Arriving, Layout},
    local_run::LocalRun,
    message::Orders,
    meter::Meter,
    padding,
    participant::Participant,
    report::Coverage,
    source,
};

/// Turns fragments into streams. Nothing runs until a stream is polled.
pub struct Pipelines<'a> {
    run: &'a LocalRun,
    pub participant: &'a Arc<Participant>,
    orders: &'a Orders,
    context: operators::Context,
    pub coverage: Coverage,
    /// While `on_shards` runs: what its scan reads instead of this node's own shards.
    instead: Option<Vec<SplitId>>,
    /// By the operator's address.
    meters: HashMap<*const Plan, &'a Arc<Meter>>,
}

impl<'a> Pipelines<'a> {
    pub fn new(run: &'a LocalRun, orders: &'a Orders) -> Self {
        let meters = orders.stage.operators().into_iter().map(std::ptr::from_ref).zip(&run.meters).collect();
        let participant = &run.participant;
        let context =
            operators::Context { account: participant.account.clone(), workers: participant.node.workers_per_operator };
        Self { run, participant, orders, context, coverage: Coverage::default(), instead: None, meters }
    }

    /// `plan` must be in the orders, and not a copy.
    pub fn meter(&self, plan: &Plan) -> Result<Arc<Meter>> {
        let meter = self.meters.get(&std::ptr::from_ref(plan)).copied().cloned();
        meter.ok_or_else(|| Error::internal("an operator has no meter"))
    }

    /// The streams of the fragment whose top operator is `plan`.
    pub fn fragment(&mut self, plan: &Plan) -> Result<Vec<Batches>> {
        self.coverage.fragments += 1;
        self.streams(plan, &[])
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
        if let Operator::Exchange(exchange) = &source.operator
            && let Some(positions) = plan.columns.iter().map(position).collect::<Option<Vec<_>>>()
            // Only a Map knows to take few rows at a time when it repeats a column.
            && HashSet::<_>::from_iter(&positions).len() == positions.len()
            && !exchange.exceptions.holders_read
        {
            self.coverage.fragments += 1;
            let mut payloads = self.participant.exchanges.receive_payloads(exchange, &source.columns);
            for plan in passed.into_iter().rev() {
                payloads = self.meter(plan)?.watch(payloads, Payload::rows).boxed();
            }
            return Ok(Arriving { payloads, layout: Layout { schema: schema(source), positions } });
        }
        let payloads = operators::merge(self.fragment(plan)?).map_ok(Payload::Rows).boxed();
        Ok(Arriving { payloads, layout: Layout { schema: schema(plan), positions: (0..plan.columns.len()).collect() } })
    }

    /// The rows of a plan with one scan, which reads these shards. The caller answers for their coverage.
    pub fn on_shards(&mut self, plan: &Plan, shards: Vec<SplitId>) -> Result<Batches> {
        self.instead = Some(shards);
        Ok(operators::merge(self.streams(plan, &[])?))
    }

    /// `filters` come from joins above, which have no use for rows that fail them.
    fn streams(&mut self, plan: &Plan, filters: &[ProbeFilter]) -> Result<Vec<Batches>> {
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
            Operator::Exchange(exchange) => self.share(self.participant.exchanges.receive(exchange, &plan.columns)),
            Operator::Input => {
                let rows =
                    self.run.input.lock().take().ok_or_else(|| Error::internal("the client's rows are not here"))?;
                // Encoding them for other nodes is most of a coordinator's work in a COPY.
                if self.orders.stage.exchanges().is_empty() { vec![rows] } else { self.share(rows) }
            }
            &Operator::Stamp(stamp) => {
                let me = Expr::Literal(Value::Int(self.participant.me().0.into()), stamp.ty);
                let map = Plan { operator: Operator::Map(vec![(stamp, me)]), ..plan.clone() };
                operators::run(&map, vec![self.streams(&plan.inputs[0], filters)?], &self.context)?
            }
            Operator::Join(join) if let Some(copied) = padding::copied_side(plan, join) => {
                let inputs = plan.inputs.iter().map(|input| self.streams(input, &[])).collect::<Result<_>>()?;
                padding::join(self.participant, plan, copied, inputs, &self.context)?
            }
            Operator::Join(join) => {
                // Only a probe side waits for the build sides above it, so only there are their filters ready in time.
                // They stop at a join that keeps unmatched build rows: without a probe row, it would keep more.
                let passes = join.kind == JoinKind::Inner || (join.build == Side::Right && join.kind != JoinKind::Full);
                let filter = ProbeFilter::default();
                let for_probe = [if passes { filters } else { &[] }, std::slice::from_ref(&filter)].concat();
                let (left, right) =
                    if join.build == Side::Left { (&[][..], &*for_probe) } else { (&*for_probe, &[][..]) };
                let inputs = vec![
                    self.streams_in_any_form(&plan.inputs[0], left)?,
                    self.streams_in_any_form(&plan.inputs[1], right)?,
                ];
                operators::run_in_any_form(plan, inputs, &self.context, filter)?
            }
            operator => {
                let filters = if matches!(operator, Operator::Filter(_) | Operator::Map(_)) { filters } else { &[] };
                let inputs =
                    plan.inputs.iter().map(|input| self.streams_in_any_form(input, filters)).collect::<Result<_>>()?;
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
        Ok(streams.into_iter().map(metered).collect())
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
        let splits = self.instead.take().unwrap_or_else(|| {
            let own = scan.splits_of(&[self.participant.me()], &self.participant.assignment);
            self.coverage.add_scan(&own);
            own
        });
        let started = source::open(self.participant, scan, splits, delivered, filters);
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

pub fn with_column(batch: &RecordBatch, column: ArrayRef) -> Result<RecordBatch> {
    let field = Arc::new(Field::new(format!("c{}", batch.num_columns()), column.data_type().clone(), true));
    let fields: Vec<_> = batch.schema_ref().fields().iter().cloned().chain([field]).collect();
    Ok(RecordBatch::try_new(Arc::new(Schema::new(fields)), [batch.columns(), &[column]].concat())?)
}

pub fn without_last_columns(batch: &RecordBatch, count: usize) -> Result<RecordBatch> {
    Ok(batch.project(&(0..batch.num_columns() - count).collect::<Vec<_>>())?)
}
