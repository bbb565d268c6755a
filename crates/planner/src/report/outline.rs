//! A stage as plain data, which a query's history keeps and a picture can be drawn from.

use model::{
    NodeId,
    plan::{Measurement, Operator, OperatorProfile, Profile},
};
use serde::{Deserialize, Serialize};

use crate::{
    report::{explain::Explainer, hindsight},
    search::candidate::{Candidate, Step},
    stages::Round,
};

/// A larger plan makes no readable picture, and every query would pay for describing it.
const MAX_OPERATORS: usize = 300;

/// Saying what changed looks at a held result once for each way that leads to it, and those multiply.
const MAX_CHECKPOINTS: usize = 16;

/// What was expected of a stage and, once it is `done`, what it found. docs/monitoring.md describes the fields.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outline {
    done: bool,
    stopped: bool,
    millis: f64,
    cpu_micros: u64,
    control_bytes: u64,
    spilled_bytes: u64,
    replan: Option<Replan>,
    jobs: Vec<Job>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Replan {
    change: String,
    saved_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Job {
    sink: Sink,
    held: Option<u16>,
    expected_rows: u64,
    measured_rows: Option<u64>,
    /// A sample's rows each stand for this many.
    one_in: f64,
    root: Part,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Sink {
    Hold,
    Sample,
    Answer,
    Write,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Part {
    kind: Kind,
    title: String,
    nodes: u32,
    expected_rows: u64,
    rows: Option<u64>,
    cpu_micros: Option<u64>,
    slowest: Option<Slowest>,
    expected_bytes: Option<u64>,
    bytes: Option<u64>,
    held: Option<u16>,
    inputs: Vec<Part>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Slowest {
    node: String,
    cpu_micros: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Kind {
    Scan,
    Held,
    Values,
    Join,
    Exchange,
    Aggregate,
    Sort,
    Filter,
    Compute,
    Other,
}

impl Outline {
    /// Of the last of `rounds`, unless they have too many operators between them.
    pub(crate) fn new(rounds: &[Round], explainer: &Explainer, last_sink: Sink) -> Option<Self> {
        let (round, earlier) = rounds.split_last()?;
        let (mut operators, mut checkpoints) = (0, 0);
        round.plan.walk(&mut |_| operators += 1);
        operators += earlier.iter().map(|round| round.profile.operators.len()).sum::<usize>();
        if operators > MAX_OPERATORS {
            return None;
        }
        let job = |sink, held, plan: &Candidate, nodes, one_in| {
            let root = Part::new(plan, nodes, explainer);
            Job { sink, held, expected_rows: plan.rows() as u64, measured_rows: None, one_in, root }
        };
        let mut jobs = Vec::new();
        for it in &round.holds {
            jobs.push(job(Sink::Hold, Some(it.hold.id.0), &it.candidate, explainer.holders(&it.candidate), 1.0));
        }
        for it in &round.samples {
            jobs.push(job(Sink::Sample, Some(it.hold.id.0), &it.candidate, it.candidate.nodes(), it.one_in));
        }
        if round.is_last() {
            jobs.push(job(last_sink, None, &round.plan, round.plan.nodes(), 1.0));
        }
        let replan = earlier.last().and_then(|before| {
            before.plan.walk(&mut |it| checkpoints += usize::from(matches!(it.step, Step::Checkpoint(_))));
            let change = (checkpoints <= MAX_CHECKPOINTS).then(|| explainer.change(before, round)).flatten();
            let change =
                explainer.stop(before).into_iter().chain(change).reduce(|cause, it| format!("{cause}: {it}"))?;
            let saved_bytes = hindsight::bytes_if_kept(before) - hindsight::expected_bytes(&round.plan);
            Some(Replan { change, saved_bytes: saved_bytes as u64 })
        });
        Some(Self {
            done: false,
            stopped: false,
            millis: 0.0,
            cpu_micros: 0,
            control_bytes: 0,
            spilled_bytes: 0,
            replan,
            jobs,
        })
    }

    pub fn ran(
        &mut self,
        measurements: &[Measurement],
        profile: &Profile,
        is_stopped: bool,
        node_name: &dyn Fn(NodeId) -> String,
    ) {
        self.stopped = is_stopped;
        (self.done, self.millis) = (true, profile.elapsed.as_secs_f64() * 1e3);
        (self.control_bytes, self.spilled_bytes) = (profile.control_bytes, profile.spilled_bytes);
        self.cpu_micros = profile.cpu().as_micros() as u64;
        let mut actual = profile.operators.iter();
        for job in &mut self.jobs {
            let measurement = measurements.iter().find(|it| Some(it.id.0) == job.held);
            job.measured_rows = measurement.map(|it| (it.rows as f64 * job.one_in) as u64);
            job.root.ran(&mut actual, node_name);
        }
    }
}

impl Part {
    fn new(plan: &Candidate, nodes: f64, explainer: &Explainer) -> Self {
        let (mut held, mut expected_bytes, mut below) = (None, None, nodes);
        let kind = match &plan.step {
            Step::Source(operator, _) | Step::Local(operator) => match **operator {
                Operator::Scan(_) => Kind::Scan,
                Operator::Held { id, .. } => {
                    held = Some(id.0);
                    Kind::Held
                }
                Operator::Values(_) | Operator::Series(_) | Operator::Input => Kind::Values,
                Operator::Aggregate(_) => Kind::Aggregate,
                Operator::Sort { .. } => Kind::Sort,
                Operator::Filter(_) => Kind::Filter,
                Operator::Map(_) => Kind::Compute,
                _ => Kind::Other,
            },
            Step::Join(..) => Kind::Join,
            Step::Exchange(.., bytes) => {
                (expected_bytes, below) = (Some(*bytes as u64), plan.inputs[0].nodes());
                Kind::Exchange
            }
            Step::Checkpoint(_) => Kind::Other,
        };
        Self {
            kind,
            title: explainer.title(plan, nodes),
            nodes: nodes.min(explainer.most_nodes()) as u32,
            expected_rows: plan.rows() as u64,
            rows: None,
            cpu_micros: None,
            slowest: None,
            expected_bytes,
            bytes: None,
            held,
            inputs: plan.inputs.iter().map(|input| Self::new(input, below, explainer)).collect(),
        }
    }

    fn ran(&mut self, actual: &mut std::slice::Iter<OperatorProfile>, node_name: &dyn Fn(NodeId) -> String) {
        if let Some(own) = actual.next() {
            (self.rows, self.cpu_micros) = (Some(own.rows), Some(own.cpu.as_micros() as u64));
            self.slowest =
                own.slowest.map(|(node, cpu)| Slowest { node: node_name(node), cpu_micros: cpu.as_micros() as u64 });
            self.bytes = (self.kind == Kind::Exchange).then_some(own.wire_bytes);
        }
        self.inputs.iter_mut().for_each(|input| input.ran(actual, node_name));
    }
}
