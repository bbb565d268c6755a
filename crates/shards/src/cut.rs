//! Splits shards. Their segments are first cut into pieces that each lie within one of the shards to be. Then the split
//! itself is one step in the catalog, which touches no file.
//!
//! Every holder cuts its own file. They all get the same bytes, so no row crosses the network.

mod sharers;

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
};

use catalog::{Change, IntentId, Segment, SegmentId};
use futures::{FutureExt, TryStreamExt, future::join_all};
use memory::Account;
use model::{Error, Replica, Result, SegmentKind, Shard, SqlState, Table};
use serde::{Deserialize, Serialize};
use storage::slices;
use timeouts::STRAGGLER_WAIT;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use transport::Service;

use crate::{
    Shards, Written, gate,
    piece::{Piece, divide},
    place::FileId,
    readiness::Readiness,
    repair::{batches, has_active_holder},
    throttle::Pace,
    transfer::Request,
};

/// What a segment's pieces may hold together. It decides where row groups end, so it must not depend on the node.
const BUFFER_BYTES: usize = 8 << 20;

/// The pieces that are filled in one pass over the segment, and the columns that they may have together. Every column of
/// every piece takes memory, and more of them would leave room for few rows in each row group.
const PASS_PIECES: usize = 32;
const PASS_COLUMNS: usize = 2048;

/// A commit ends with the file that takes it to so many replaced listings. The next round does the rest.
const LISTINGS_AT_ONCE: usize = 512;

/// What each holder is asked to do.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Cut {
    table: Table,
    segment: Segment,
    /// Zero, and then the cuts.
    starts: Vec<u64>,
    /// The other pieces' numbers count up from this one's.
    first_id: SegmentId,
}

impl Shards {
    pub(crate) async fn split_shards(&self, pace: Pace) -> Infallible {
        self.on_every_change("a shard is not split yet", || async {
            let latest = self.0.catalog.latest();
            let mut replicas = self.own_replicas(&latest);
            // If the owner changes meanwhile and both cut, the second's commit finds the segments gone.
            replicas.retain(|(shard, replica)| !latest.cuts(shard.id).is_empty() && shard.replicas[0] == *replica);
            let mut outcome = Ok(());
            for (shard, _) in replicas {
                outcome = self.prepare_split(shard, latest.cuts(shard.id), pace).await.and(outcome);
            }
            outcome
        })
        .await
    }

    async fn prepare_split(&self, shard: &Shard, cuts: &[u64], pace: Pace) -> Result<()> {
        if self.0.catalog.kept_segments(shard.id).any(|segment| segment.straddles(cuts)) {
            let cut = self.cut_segments(shard, cuts, pace).await;
            if cut != Ok(true) {
                self.0.ready.forget(shard.id);
                return cut.map(drop);
            }
        }
        gate::pass("split").await;
        self.be_ready(shard.id, Readiness::Cut, false).await
    }

    /// Returns false if the shard's cuts have changed meanwhile.
    pub(crate) async fn cut_segments(&self, shard: &Shard, cuts: &[u64], pace: Pace) -> Result<bool> {
        let catalog = &self.0.catalog;
        // The split itself divides the listing of a file that is lost.
        let down = catalog.pin().await?.down().to_vec();
        let must_be_cut = |segment: &Segment| {
            let is_in_reach = || segment.holders.iter().any(|holder| !down.contains(&holder.node));
            segment.straddles(cuts) && (is_in_reach() || has_active_holder(&catalog.latest(), segment))
        };
        for batch in batches(catalog.kept_segments(shard.id).filter(must_be_cut)) {
            if catalog.latest().cuts(shard.id) != cuts {
                return Ok(false);
            }
            self.replace_by_pieces(batch, cuts, pace).await?;
        }
        Ok(true)
    }

    async fn replace_by_pieces(&self, mut segments: Vec<Segment>, cuts: &[u64], pace: Pace) -> Result<()> {
        gate::pass("cut").await;
        // Old rows must not end up with fewer replicas than they had, so a split waits for a node that is down.
        let wait = || Err(Error::new(SqlState::NODE_UNAVAILABLE, "a holder cannot take the pieces"));
        let pin = self.0.catalog.pin().await?;
        let is_down = |holder: &Replica| pin.down().contains(&holder.node);
        for segment in &mut segments {
            // A stand-in may be kept for another segment's sake, on a node that is full or will never return.
            let stand_ins = pin.snapshot().stand_ins(segment.shard);
            let is_full = |node| pin.snapshot().member(node).is_some_and(|member| member.is_full);
            let is_spare = |holder: &Replica| stand_ins.contains(holder) && (is_down(holder) || is_full(holder.node));
            if segment.holders.iter().filter(|holder| !is_spare(holder)).count() >= placement::REPLICAS {
                segment.holders.retain(|holder| !is_spare(holder));
            }
        }
        if segments.iter().any(|segment| segment.holders.is_empty() || segment.holders.iter().any(is_down)) {
            return wait();
        }
        let (intent, read) = (self.0.catalog.begin_write().await?, pin.snapshot().version());
        let (mut writes, mut removals, mut done) = (Vec::new(), Vec::new(), BTreeSet::new());
        for segment in segments {
            let Some(table) = pin.snapshot().table_by_id(segment.table) else { continue };
            // Clones go on sharing the pieces, so a listing may have been replaced since it was read.
            let mut listings = self.0.catalog.listings_of(&segment);
            listings.retain(|listing| !done.contains(&(listing.table, listing.id)));
            let Some(own) = listings.iter().find(|listing| listing.table == table.id).cloned() else { continue };
            listings.retain(|listing| listing.holders.iter().all(|holder| own.holders.contains(holder)));
            let tables = listings.iter().filter_map(|listing| pin.snapshot().table_by_id(listing.table));
            let (table, sharers) = self.cut_for(pin.snapshot(), (&table, &segment), tables.collect()).await;
            self.0.throttle.pass(segment.bytes, pace).await;
            for sharer in &sharers {
                done.insert((sharer.id, segment.id));
                removals.push(Change::RemoveSegments { table: sharer.id, shard: segment.shard, ids: vec![segment.id] });
            }
            let (holders, mut segments) = (segment.holders.clone(), Vec::new());
            let is_safe = |piece: &Segment| holders.iter().all(|holder| piece.holders.contains(holder));
            for piece in self.cut(&table, segment, cuts, intent.id()).await? {
                segments.push(if is_safe(&piece) {
                    piece
                } else {
                    self.top_up(piece, read, pin.snapshot(), true).await?
                });
            }
            if !segments.iter().all(is_safe) {
                return wait();
            }
            for sharer in sharers {
                let segments = segments.iter().map(|piece| piece.clone().shared_with(sharer.id, false)).collect();
                writes.push((sharer, Written { segments, ..Written::default() }));
            }
            if removals.len() >= LISTINGS_AT_ONCE {
                break;
            }
        }
        gate::pass("replace").await;
        self.commit(&intent, read, writes, removals).await.map(drop)
    }

    /// Gives pieces that straddle none of the cuts, each with the holders that have it.
    pub(crate) async fn cut(
        &self,
        table: &Table,
        segment: Segment,
        cuts: &[u64],
        intent: IntentId,
    ) -> Result<Vec<Segment>> {
        let mut holders = segment.holders.clone();
        if !holders.iter().all(|holder| self.0.is_suspect(holder.node)) {
            holders.retain(|holder| !self.0.is_suspect(holder.node));
        }
        let starts = [0].into_iter().chain(cuts.iter().copied().filter(|&cut| segment.straddles(&[cut]))).collect();
        let first_id = SegmentId { intent, writer: self.0.me, number: rand::random() };
        let cut = Cut { table: table.clone(), segment, starts, first_id };
        let one_is_done = CancellationToken::new();
        let ask = async |&holder: &Replica| {
            let request = Request::Cut(Box::new(cut.clone()), holder);
            let call = self.0.transport.call(holder.node, Service::Shards, &request);
            tokio::select! {
                biased;
                answer = self.0.insist(holder.node, one_is_done.cancelled(), call) => answer.inspect(|_| one_is_done.cancel()),
                () = one_is_done.cancelled().then(|()| sleep(STRAGGLER_WAIT)) => {
                    self.0.note_stall(holder.node);
                    Err(Error::unreachable(holder.node, "it has not cut a segment in time"))
                }
            }
        };
        let asked = Instant::now();
        let answers: Vec<Result<Vec<Segment>>> = join_all(holders.iter().map(ask)).await;
        if answers.iter().any(Result::is_err) {
            crate::commit::waited_in_vain(asked);
        }
        let Some(mut pieces) = answers.iter().flatten().next().cloned() else {
            let lost = || Err(Error::new(SqlState::DATA_CORRUPTED, "no node holds a segment that must be cut"));
            return answers.into_iter().next().unwrap_or_else(lost);
        };
        // A holder that got other bytes, as another release may, is left out and fetches the piece like any that it lacks.
        for piece in &mut pieces {
            let is_same =
                |other: &&Segment| (other.id, other.bytes, other.checksum) == (piece.id, piece.bytes, piece.checksum);
            piece.holders = answers.iter().flatten().flatten().filter(is_same).map(|other| other.holders[0]).collect();
        }
        Ok(pieces)
    }

    /// The holder's side of `cut`.
    pub(crate) async fn cut_here(&self, cut: &Cut, replica: Replica) -> Result<Vec<Segment>> {
        let _turn = self.0.cutting.lock().await;
        let pieces = self.charged(async |account| self.divide_file(cut, replica, &account).await).await;
        if pieces.as_ref().is_err_and(|error| error.state == SqlState::DISK_FULL) {
            self.lacks_room_for_shard(cut.segment.shard);
        }
        let pieces = pieces?;
        if cut.segment.part_of.is_none() && pieces.iter().map(|piece| piece.rows).sum::<u64>() != cut.segment.rows {
            return Err(Error::internal(format!("the pieces of segment {:?} do not add up to it", cut.segment.id)));
        }
        Ok(pieces)
    }

    /// A range of hashes gets more than one piece if its rows do not fit into one.
    async fn divide_file(&self, cut: &Cut, replica: Replica, account: &Account) -> Result<Vec<Segment>> {
        // The rows of a piece do not follow one another, so it must store their ids.
        let kind = if cut.segment.kind == SegmentKind::Loaded { SegmentKind::Compacted } else { cut.segment.kind };
        let (mut finished, mut reservation, mut first_range) = (Vec::new(), account.reservation(), 0);
        while first_range < cut.starts.len() {
            let listed = vec![(FileId::in_replica(&cut.segment, replica), cut.segment.clone())];
            let (table, mut rows) = match kind {
                SegmentKind::Deletions => (cut.table.clone(), self.read_vectors(listed, &cut.table, account)?),
                _ => self.read_rows(listed, &cut.table, account).await?,
            };
            let ranges = first_range..first_range + (PASS_COLUMNS / table.columns.len()).clamp(1, PASS_PIECES);
            let (table, mut pieces) = (Arc::new(table), BTreeMap::new());
            while let Some(batch) = rows.try_next().await? {
                for slice in slices(&batch) {
                    for part in divide(&table, kind, &slice, &cut.starts) {
                        if ranges.contains(&part.range) {
                            let new = || Piece::new(&self.0.disk, &table, kind);
                            pieces.entry(part.range).or_insert_with(new).push(part.copy(&slice)?)?;
                        }
                    }
                    self.keep_pieces(make_room(&mut pieces)?, cut, replica, &mut finished).await?;
                }
                reservation.resize(memory_bytes(&pieces));
                tokio::task::yield_now().await;
            }
            self.keep_pieces(pieces.into_values().collect(), cut, replica, &mut finished).await?;
            first_range = ranges.end;
        }
        Ok(finished)
    }

    /// Makes the pieces durable in the replica, and adds them to `finished`.
    async fn keep_pieces(
        &self,
        pieces: Vec<Piece>,
        cut: &Cut,
        replica: Replica,
        finished: &mut Vec<Segment>,
    ) -> Result<()> {
        let mut syncs = Vec::new();
        for piece in pieces {
            let id = SegmentId { number: cut.first_id.number.wrapping_add(finished.len() as u64), ..cut.first_id };
            let (piece, file) = piece.finish(id, |_| cut.segment.shard)?;
            syncs.push(self.name(file, FileId::in_replica(&piece, replica)));
            finished.push(Segment { holders: vec![replica], ..piece });
        }
        join_all(syncs).await.into_iter().collect()
    }
}

/// Ends row groups until the pieces fit into `BUFFER_BYTES`, and takes out those that must end too.
fn make_room(pieces: &mut BTreeMap<usize, Piece>) -> Result<Vec<Piece>> {
    let mut ended: Vec<_> = pieces.extract_if(.., |_, piece| piece.writer.is_full()).map(|(_, piece)| piece).collect();
    while memory_bytes(pieces) > BUFFER_BYTES
        && let Some((&range, largest)) = pieces.iter_mut().max_by_key(|(_, piece)| piece.writer.memory_bytes())
    {
        let is_mostly_rows = largest.writer.buffered_bytes() > largest.writer.memory_bytes() / 2;
        largest.writer.flush()?;
        if !is_mostly_rows || largest.writer.is_full() {
            ended.extend(pieces.remove(&range));
        }
    }
    Ok(ended)
}

fn memory_bytes(pieces: &BTreeMap<usize, Piece>) -> usize {
    pieces.values().map(|piece| piece.writer.memory_bytes()).sum()
}
