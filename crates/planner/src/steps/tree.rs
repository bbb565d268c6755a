//! A stage's plan with its estimates, made to run on all owners and the coordinator, whichever those are.

use model::{
    Column, ExchangeId, Expr, HeldId,
    kept::Kept,
    plan::{Exceptions, Exchange, Hop, Nodes, Operator, Plan, Route, Scan, Source},
};

use super::Origin;
use crate::{
    Planner,
    costing::cost::encoded_row_bytes,
    search::candidate::{Candidate, Step},
    stages::SCANNED_ROW,
};

/// Estimates of sizes on the wire are for frames of about this many rows.
const FRAME_ROWS: f64 = 2048.0;

pub struct Node {
    pub operator: Operator,
    pub inputs: Vec<Node>,
    pub columns: Vec<Column>,
    /// Its position in `Stage::operators`, and whether it delivers the rows of that operator.
    pub number: usize,
    pub is_counted: bool,
    pub size: Size,
}

#[derive(Clone, Copy, Default)]
pub struct Size {
    /// Delivered, on all nodes together.
    pub rows: f64,
    pub bytes: f64,
    /// The rows that it handles on one node.
    pub work: f64,
}

impl Size {
    /// Adds those of `candidate` and all below it, in the order of `Plan::walk`.
    pub fn list(planner: &Planner, candidate: &Candidate, sizes: &mut Vec<Self>) {
        model::interrupt::poll();
        let (rows, work) = (candidate.rows(), Self::work_of(planner, candidate));
        sizes.push(Self { rows, bytes: rows * encoded_row_bytes(&candidate.estimate, FRAME_ROWS), work });
        candidate.inputs.iter().for_each(|input| Self::list(planner, input, sizes));
    }

    pub fn work_of(planner: &Planner, candidate: &Candidate) -> f64 {
        let context = &planner.context;
        let passed_over = match &candidate.step {
            Step::Source(operator, _) if let Operator::Scan(scan) = &**operator => {
                SCANNED_ROW * context.rows_in(&scan.source).unwrap_or(0.0) * scan.share_read(&context.assignment)
            }
            _ => 0.0,
        };
        let nodes = match candidate.step {
            Step::Exchange(Route::ToNode(_), ..) => context.assignment.owners().len() as f64,
            _ => candidate.nodes(),
        };
        (candidate.rows() + passed_over) / nodes
    }
}

/// Turns the jobs of a stage into trees, one after the other.
pub struct Planter<'a> {
    pub planner: &'a Planner,
    pub sizes: std::iter::Enumerate<std::vec::IntoIter<Size>>,
    /// The held results that every node has whole.
    pub replicated: Vec<HeldId>,
}

impl Planter<'_> {
    /// `nodes` are those of `portable`.
    pub fn tree(&mut self, plan: &Plan, nodes: &Nodes) -> Node {
        model::interrupt::poll();
        let (number, size) = self.sizes.next().unwrap_or_default();
        let (mut operator, mut below) = (plan.operator.clone(), nodes.clone());
        if let Operator::Exchange(exchange) = &mut operator {
            below = self.portable(&plan.inputs[0], &exchange.senders);
            (exchange.senders, exchange.receivers) = (below.clone(), nodes.clone());
            match (&exchange.route, nodes) {
                // Only shards outlive a change of nodes.
                (Route::Spread(key), Nodes::Owners) => exchange.route = Route::ToShards(key.clone()),
                (Route::Spread(_), _) => (exchange.route, exchange.exceptions) = (Route::Gather, Exceptions::default()),
                _ => {}
            }
        }
        let inputs = plan.inputs.iter().map(|input| self.tree(input, &below)).collect();
        let node = Node { operator, inputs, columns: plan.columns.clone(), number, is_counted: true, size };
        let is_divided = match &node.operator {
            Operator::Held { id, .. } if self.replicated.contains(id) => return node.sent(Route::Broadcast, nodes),
            Operator::Held { .. } => true,
            Operator::Scan(scan) => self.planner.validator().is_divided(&scan.source),
            _ => false,
        };
        if is_divided && *nodes != Nodes::Owners { node.sent(Route::Gather, nodes) } else { node }
    }

    /// Where to run the fragment that was planned for `nodes`: on all owners, or on the coordinator.
    pub fn portable(&self, fragment: &Plan, nodes: &Nodes) -> Nodes {
        let mut needs_owners = !matches!(nodes, Nodes::Listed(nodes) if nodes.len() == 1);
        fragment.walk_fragment(&mut |plan| {
            needs_owners |= matches!(
                plan.operator,
                Operator::Exchange(Exchange { route: Route::ToShards(_), .. })
                    | Operator::Scan(Scan { source: Source::Files(_), .. })
            );
        });
        if needs_owners { Nodes::Owners } else { Nodes::Listed(vec![self.planner.context.coordinator]) }
    }
}

impl Node {
    /// Delivers these columns, which are at these positions of a kept result. It takes the place of `like`.
    pub fn scan(kept: Kept, columns: Vec<(usize, Column)>, like: &Self) -> Self {
        let delivered = columns.iter().map(|it| it.1).collect();
        let scan = Scan { source: Source::Kept(Box::new(kept)), columns, filter: Expr::TRUE, splits: None };
        Self { operator: Operator::Scan(scan), inputs: Vec::new(), columns: delivered, ..*like }
    }

    /// Its rows, which are on the owners, as they arrive at `receivers`.
    fn sent(self, route: Route, receivers: &Nodes) -> Self {
        let (senders, receivers) = (Nodes::Owners, receivers.clone());
        let exchange = Exchange { id: ExchangeId(0), route, exceptions: Exceptions::default(), senders, receivers };
        let mut sent = Self { operator: Operator::Exchange(exchange), inputs: Vec::new(), columns: Vec::new(), ..self };
        sent.columns.clone_from(&self.columns);
        sent.inputs.push(Self { is_counted: false, size: Size { work: 0.0, ..self.size }, ..self });
        sent
    }

    pub fn exchange(&self) -> Option<&Exchange> {
        if let Operator::Exchange(exchange) = &self.operator { Some(exchange) } else { None }
    }

    pub fn is_first_hop(&self) -> bool {
        self.exchange().is_some_and(|it| matches!(it.exceptions.hop, Hop::First { .. }))
    }

    /// If it brings each row to the owner of its key: that key, and the exceptions.
    pub fn shuffle(&self) -> Option<(&[Column], &Exceptions)> {
        let Exchange { route: Route::ToShards(key), exceptions, receivers, .. } = self.exchange()? else { return None };
        (!self.is_first_hop() && *receivers == Nodes::Owners).then_some((key, exceptions))
    }

    pub fn kept(&self) -> Option<(&Kept, &[(usize, Column)])> {
        match &self.operator {
            Operator::Scan(Scan { source: Source::Kept(kept), columns, .. }) => Some((kept, columns)),
            _ => None,
        }
    }

    pub fn walk<'a>(&'a self, visit: &mut impl FnMut(&'a Self)) {
        visit(self);
        self.inputs.iter().for_each(|input| input.walk(visit));
    }

    /// As `walk`, but it does not go below exchanges.
    pub fn walk_fragment<'a>(&'a self, visit: &mut impl FnMut(&'a Self)) {
        visit(self);
        self.inputs.iter().filter(|_| self.exchange().is_none()).for_each(|input| input.walk_fragment(visit));
    }

    /// Of it and all below it.
    pub fn work(&self) -> f64 {
        self.size.work + self.inputs.iter().map(Self::work).sum::<f64>()
    }

    /// Adds an origin for each operator. `is_repeated` says which of them waves would not divide, and so all below those.
    pub fn into_plan(self, is_repeated: &dyn Fn(&Self) -> bool, origins: &mut Vec<Origin>) -> Plan {
        model::interrupt::poll();
        let origin = Origin { operator: self.number, is_counted: self.is_counted, is_repeated: is_repeated(&self) };
        origins.push(origin);
        let below: &dyn Fn(&Self) -> bool = if origin.is_repeated { &|_| true } else { is_repeated };
        let inputs = self.inputs.into_iter().map(|input| input.into_plan(below, origins)).collect();
        Plan { operator: self.operator, inputs, columns: self.columns }
    }
}
