//! Watches the source's catalog beside its stream. Nothing commits that the source has written after the last look.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    hash::{DefaultHasher, Hash, Hasher},
    time::Duration,
};

use catalog::subscription::{Lsn, Subscription, Truncation};
use model::{ClusterVersion, Error, Result, interrupt};
use tokio::time::Instant;

use super::{Applier, round::Round};
use crate::{
    drift::{self, Drift},
    relations,
    source::{Connection, Look, in_time, is_before},
};

/// While no changes come it looks this often, but for no more than this part of the time.
const LOOK_EVERY: Duration = Duration::from_millis(500);
const IDLE_TIME_DIVISOR: u32 = 20;

/// Of the ends of the log that the stream has not reached. The oldest are kept, and the newest.
const MOST_ENDS: usize = 64;

/// An error names so many further drifts.
const MOST_NAMED: usize = 50;

pub struct Watch {
    source: Connection,
    pub look: Look,
    pub next_look: Instant,
    /// Where the source's log ended at some times.
    ends: VecDeque<(Lsn, i64)>,
    /// Each `Truncation::Awaited` of the baselines, by its table.
    pub awaited: BTreeMap<u32, (u32, Lsn)>,
}

/// The transactions before a drift are applied. It is known which those are from their xids, or from where the log ended.
#[derive(Clone)]
pub struct Stop {
    pub drift: Drift,
    pub end: Lsn,
}

/// The drifts that the last look has found in the table with the earliest one.
#[derive(Default, Hash)]
pub struct Found {
    messages: BTreeSet<String>,
    xids: BTreeSet<u32>,
}

impl Found {
    fn of_first_table(drifts: &[Drift]) -> Self {
        let own = drifts.iter().filter(|it| it.oid == drifts[0].oid);
        Self {
            messages: own.clone().map(|it| it.error.message.clone()).collect(),
            xids: own.filter_map(|it| it.xid).collect(),
        }
    }
}

impl Stop {
    pub fn comes_before(&self, commit: Lsn, xid: u32) -> bool {
        commit >= self.end || self.drift.xid.is_some_and(|own| !is_before(xid, own))
    }
}

impl Watch {
    pub fn new(source: Connection) -> Self {
        Self {
            source,
            look: Look::default(),
            next_look: Instant::now(),
            ends: VecDeque::new(),
            awaited: BTreeMap::new(),
        }
    }

    /// A time at which the source had committed nothing beyond `reached`, if a later one is known than before.
    pub fn time_at(&mut self, reached: Lsn) -> Option<i64> {
        let passed = self.ends.iter().take_while(|(end, _)| *end <= reached).count();
        self.ends.drain(..passed).next_back().map(|(_, micros)| micros)
    }
}

impl Applier {
    /// Gives the earliest drift. Without one, the baselines move on.
    pub(super) async fn look(&mut self, watch: &mut Watch) -> Result<Option<Stop>> {
        let (began, ours, mut drifts) = (Instant::now(), self.node.coordinator.catalog.latest(), Vec::new());
        if !self.keeps_baselines && ours.cluster_version() >= ClusterVersion::V10 {
            let stored = interrupt::caught(|| ours.subscription(&self.name))?;
            self.has_changed_tables |= stored.is_some_and(|(it, _)| it.tables != self.subscription.tables);
            self.keeps_baselines = true;
        }
        let copied = || self.subscription.tables.iter().filter(|table| table.is_copied);
        watch.look = in_time(watch.source.look(&self.subscription.publications, copied())).await?;
        for table in copied() {
            drifts.extend(in_time(drift::of(table, &watch.look, &mut watch.source, &ours)).await?);
        }
        watch.next_look = began + LOOK_EVERY.max(IDLE_TIME_DIVISOR * began.elapsed());
        // Any xid serves as the origin, since they wrap around.
        let origin = drifts.iter().find_map(|it| it.xid).unwrap_or(0);
        drifts.sort_by_key(|it| (it.xid.map(|xid| xid.wrapping_sub(origin) as i32), !it.lasts));
        self.found = Found::of_first_table(&drifts);
        let is_accepted = self.subscription.skipped == Some(self.place_of_drifts());
        let accepted = drifts.first().filter(|_| is_accepted).map(|it| it.oid);
        drifts.retain(|it| Some(it.oid) != accepted);
        self.found = Found::of_first_table(&drifts);
        for table in &mut self.subscription.tables {
            let has_drifted = Some(table.oid) == accepted;
            if !table.is_copied || !drifts.is_empty() && !has_drifted {
                continue;
            }
            let now = watch.look.tables.get(&table.oid);
            let mut local = table.baseline.as_ref().and_then(|it| it.local);
            if has_drifted {
                table.columns.sort_by_key(|it| now.and_then(|now| now.column(&it.name)).map(|it| it.number));
                (table.name, local) = (now.map_or(&table.name, |now| &now.name).clone(), None);
            }
            let local = if local.is_some() { local } else { relations::local_id(&ours, &table.name)? };
            let since = table.baseline.as_ref().filter(|_| !has_drifted).map_or(watch.look.end, |it| it.since);
            let mut baseline = drift::baseline(table, now, local, since);
            if !has_drifted {
                baseline.truncation = in_time(drift::truncation(table, &watch.look, &mut watch.source)).await?;
            }
            let baseline = Some(baseline);
            self.has_changed_tables |= has_drifted || table.baseline != baseline && self.keeps_baselines;
            table.baseline = baseline;
        }
        let awaited = self.subscription.tables.iter().filter_map(|table| match table.baseline.as_ref()?.truncation? {
            Truncation::Awaited(xid, end) => Some((table.oid, (xid, end))),
            Truncation::Sent(_) => None,
        });
        watch.awaited = awaited.collect();
        if let Some(drift) = drifts.into_iter().next() {
            return Ok(Some(Stop { end: if drift.xid.is_some() { watch.look.end } else { self.position }, drift }));
        }
        watch.ends.truncate(MOST_ENDS - 1);
        watch.ends.push_back((watch.look.end, watch.look.micros));
        Ok(None)
    }

    /// For a TRUNCATE that the stream has brought, or that is no longer awaited.
    pub(super) fn settle_truncation(&mut self, watch: &mut Watch, oid: u32, new: Option<Truncation>) {
        watch.awaited.remove(&oid);
        let baseline = self.subscription.tables.iter_mut().find(|it| it.oid == oid).and_then(|it| it.baseline.as_mut());
        if let Some(baseline) = baseline.filter(|it| it.truncation != new && it.parts.iter().any(|it| it.file == 0)) {
            baseline.truncation = new;
            self.has_changed_tables |= self.keeps_baselines;
        }
    }

    /// Fails if the stream has `reached` a place before which it should have brought a TRUNCATE, and old rows may be left here.
    pub(super) async fn check_awaited(&mut self, watch: &mut Watch, round: &mut Round, reached: Lsn) -> Result<()> {
        while let Some((&oid, &(xid, end))) = watch.awaited.iter().find(|(_, (_, end))| *end <= reached) {
            let Subscription { tables, publications, .. } = &self.subscription;
            if let Some(known) = tables.iter().find(|it| it.oid == oid)
                && let Some(drift) =
                    in_time(drift::of_unsent_truncation((known, xid), publications, &watch.look, &mut watch.source))
                        .await?
            {
                round.write_to(&mut self.target).await?;
                if self.target.keeps_rows(&known.name).await? {
                    return Err(self.suspect(drift, end));
                }
            }
            self.settle_truncation(watch, oid, None);
        }
        Ok(())
    }

    /// What SKIP takes in order to accept them. It differs for any other set of them, so that none is accepted unseen. No record of
    /// the log begins there, since those are aligned.
    fn place_of_drifts(&self) -> Lsn {
        let mut digest = DefaultHasher::new();
        self.found.hash(&mut digest);
        Lsn((self.position.0 + (digest.finish() >> 40)) | 1)
    }

    /// For when all transactions before the drift have been applied. One that lasts is recorded, so that it outlives its traces.
    pub(super) async fn halt(&mut self, Drift { oid, error, lasts, .. }: Drift) -> Error {
        let baseline = self.subscription.tables.iter_mut().find(|it| it.oid == oid).and_then(|it| it.baseline.as_mut());
        if let Some(baseline) = baseline.filter(|it| lasts && it.divergence.is_none()) {
            (baseline.divergence, self.has_changed_tables) = (Some(error.message.clone()), true);
        }
        if self.keeps_baselines
            && self.has_changed_tables
            && let Err(failure) = self.commit(self.position).await
        {
            return failure;
        }
        if error.hint.as_ref().is_some_and(|hint| hint != relations::COPY_AGAIN) {
            return error;
        }
        self.found.messages.insert(error.message.clone());
        let others = Vec::from_iter(
            self.found.messages.iter().filter(|it| **it != error.message).take(MOST_NAMED).map(String::as_str),
        );
        let error = if others.is_empty() { error } else { error.with_detail(format!("Also, {}.", others.join("; "))) };
        let (name, place) = (sql::quote(&self.name), self.place_of_drifts());
        let accept =
            format!("To go on with the rows as they are, run ALTER SUBSCRIPTION {name} SKIP (lsn = '{place}').");
        let copy = if self.keeps_baselines { relations::COPY_AGAIN } else { relations::COPY_BY_HAND };
        error.with_hint(format!("{copy} {accept}"))
    }
}
