//! Which layers make up a statement's kept results, and which nodes have them.

use std::collections::{BTreeMap, BTreeSet};

use executor::{
    Attempt,
    kept::{Leases, mending},
};
use model::{
    Error, NodeId, Result, SplitId,
    kept::{Kept, LayerId},
    plan::{Measurement, Plan, Profile, Stage},
};
use planner::steps::Step;

pub struct Results {
    leases: Leases,
    /// The owners of the attempt that wrote or last mended the layers, but for those that have lost them since.
    holders: Vec<NodeId>,
    /// An attempt has tried to mend with the help of nodes that it avoids, and no mending has succeeded since.
    has_asked_avoided: bool,
    by_id: BTreeMap<u32, Stored>,
    layers: u32,
}

struct Stored {
    /// With the layers of all finished runs.
    kept: Kept,
    rows: u64,
    bytes: u64,
}

impl Results {
    pub fn new(leases: Leases) -> Self {
        Self { leases, holders: Vec::new(), has_asked_avoided: false, by_id: BTreeMap::new(), layers: 0 }
    }

    pub fn next_layer(&mut self, attempt: u32) -> LayerId {
        self.layers += 1;
        LayerId { attempt, number: self.layers }
    }

    pub fn take_room(&self) -> bool {
        self.layers > 0
    }

    /// Adds the layer of a run that has finished.
    pub fn add(&mut self, kept: &Kept, layer: LayerId, measured: &Measurement) {
        let stored = self.by_id.entry(kept.id).or_insert_with(|| Stored { kept: kept.clone(), rows: 0, bytes: 0 });
        stored.kept.layers.push(layer);
        stored.rows += measured.rows;
        stored.bytes += measured.wire_bytes;
    }

    /// Of one copy.
    pub fn rows_and_bytes(&self, id: u32) -> (u64, u64) {
        self.by_id.get(&id).map_or((0, 0), |stored| (stored.rows, stored.bytes))
    }

    /// The plan for one run of `step`. Its scans were proved on what they say of their results, so that must be true.
    pub fn plan_of(&self, step: &Step, wave: Option<&[SplitId]>) -> Result<Plan> {
        let mut is_true = true;
        let plan = step.plan_for(wave, &mut |read| {
            let stored = self.by_id.get(&read.id).map(|stored| &stored.kept);
            read.layers = stored.map(|kept| kept.layers.clone()).unwrap_or_default();
            is_true &= stored == Some(read);
        });
        is_true.then_some(plan).ok_or_else(|| Error::internal("a step reads a result that was not kept in that way"))
    }

    /// Frees all other results, and the layers of runs that did not finish.
    pub fn retain(&mut self, needed: impl Iterator<Item = u32>, attempt: u32) {
        let (needed, before) = (BTreeSet::from_iter(needed), self.by_id.len());
        self.by_id.retain(|id, _| needed.contains(id));
        if self.by_id.len() < before {
            self.free_other_layers(attempt);
        }
    }

    fn free_other_layers(&mut self, attempt: u32) {
        let live = self.by_id.values().flat_map(|stored| stored.kept.layers.iter().copied()).collect();
        self.leases.retain(LayerId { attempt, number: self.layers + 1 }, live);
    }

    /// Puts every frame on its shard's owner in this attempt, and on a second of its nodes. None if some frame is lost.
    ///
    /// The earlier layers stay until all new ones are complete, so a failure meanwhile loses no copy that it need not.
    pub async fn mend<Domain: Ord>(
        &mut self,
        attempt: &mut Attempt,
        number: u32,
        domain: impl Fn(NodeId) -> Domain,
    ) -> Result<Option<Profile>> {
        let owners = attempt.assignment().owners().to_vec();
        let all_holders = self.holders.clone();
        self.leases.forget_ended();
        self.holders.retain(|&node| self.leases.has_one_on(node));
        self.leases.extend_to(&owners).await?;
        if self.by_id.is_empty() {
            self.holders = owners;
            return Ok(Some(Profile::default()));
        }
        // Without the nodes of one domain, each frame still has a copy. A node that is avoided may hang, so it is asked once.
        let mut sources = Vec::from_iter(self.holders.iter().copied().filter(|node| owners.contains(node)));
        let domains = |nodes: &[NodeId]| BTreeSet::from_iter(nodes.iter().copied().map(&domain)).len();
        let left_out = Vec::from_iter(all_holders.iter().copied().filter(|it| !sources.contains(it)));
        let may_lack_frames = domains(&left_out) > 1 || left_out.len() > 1 && domains(&all_holders) == 1;
        if may_lack_frames && !std::mem::replace(&mut self.has_asked_avoided, true) {
            sources.clone_from(&self.holders);
        }
        if sources.is_empty() {
            return Ok(None);
        }
        self.free_other_layers(number);
        let layers = Vec::from_iter((0..self.by_id.len()).map(|_| self.next_layer(number)));
        let job = |(stored, &layer): (&Stored, _)| mending(stored.kept.layers.clone(), sources.clone(), layer);
        let finished = attempt.run(&Stage { jobs: self.by_id.values().zip(&layers).map(job).collect() }).await?;
        if !self.by_id.values().map(|stored| stored.rows).eq(finished.measurements.iter().map(|it| it.rows)) {
            return Ok(None);
        }
        self.by_id.values_mut().zip(layers).for_each(|(stored, layer)| stored.kept.layers = vec![layer]);
        (self.holders, self.has_asked_avoided) = (owners, false);
        self.free_other_layers(number);
        Ok(Some(finished.profile))
    }
}
