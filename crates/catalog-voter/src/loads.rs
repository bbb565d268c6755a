//! The leader runs the cluster's [`health::Balancer`]. While statements come, it asks one node of each machine how busy its
//! cores are.

use std::{collections::BTreeMap, convert::Infallible};

use catalog_copy::{node::CatalogNode, protocol::Request};
use catalog_state::MemberState;
use futures::{StreamExt, stream};
use health::Evidence;
use model::ClusterVersion;
use timeouts::LOADS_EVERY;
use tokio::time::{MissedTickBehavior, interval};

use crate::{
    leader::CONCURRENT_CALLS,
    verdicts::call,
    voter::{Office, Voter},
};

impl Voter {
    pub(super) async fn balance_machines(&self, node: &CatalogNode) -> Infallible {
        let mut rounds = interval(LOADS_EVERY);
        rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            rounds.tick().await;
            if !self.office.lock().balancer.begin_round() || node.core_gauge.get().is_none() {
                continue;
            }
            let (latest, verdicts) = (node.follower.latest(), self.office.lock().judge.verdicts());
            let serving = latest.members().iter().filter(|member| {
                matches!(member.state, MemberState::Active | MemberState::Draining)
                    && verdicts.get(&member.id).is_none_or(|verdict| !verdict.is_out_of_service())
            });
            // The last of each machine, since the first may be a voter, which has enough to answer.
            let mut asked = BTreeMap::from_iter(serving.map(|member| (member.address.ip(), member.id)));
            if asked.len() < 2 || latest.cluster_version() < ClusterVersion::V10 {
                asked.clear();
            }
            drop(latest);
            let ask = async |(host, id)| (host, id, call(node, id, &Request::CoreTimes, LOADS_EVERY).await.flatten());
            let answers: Vec<_> = stream::iter(asked).map(ask).buffer_unordered(CONCURRENT_CALLS).collect().await;
            self.office.lock().balancer.end_round(answers);
        }
    }
}

impl Office {
    /// A node that is slow because its machine is crowded is no straggler. Its machine is being relieved instead.
    pub(crate) fn without_excused(&self, evidence: Evidence, node: &CatalogNode) -> Option<Evidence> {
        let is_excused = |suspect| node.follower.latest().is_on_crowded_machine(suspect, &self.balancer.loads());
        match evidence {
            Evidence::Late { mut nodes, took } => {
                nodes.retain(|&late| !is_excused(late));
                Some(Evidence::Late { nodes, took })
            }
            Evidence::Outrun(suspect) if is_excused(suspect) => None,
            other => Some(other),
        }
    }
}
