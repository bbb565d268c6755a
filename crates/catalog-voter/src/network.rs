use std::{
    fs::File,
    io::{self, BufReader, Read, Seek, Write},
    net::SocketAddr,
    path::Path,
    sync::Arc,
};

use bytes::Bytes;
use catalog_copy::HistoryMark;
use catalog_state::state::rows::decode;
use model::{Error, NodeId, Result};
use openraft::{
    EmptyNode, RaftNetworkFactory, RaftNetworkV2,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::RPCOption,
    raft::{
        AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, TransferLeaderRequest,
        TransferLeaderResponse, VoteRequest, VoteResponse,
    },
    type_config::alias::SnapshotOf,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use transport::{Channel, Service, Transport};

use crate::{
    absence::{AbsenceDetector, Reading},
    appender::Appender,
    backoff::Backoff,
    disk::blocking,
    machine::{Image, Piece},
    raft::{LogId, Progress, Types, Vote},
    register::{Incarnations, Register},
    transfers::Transfers,
    vote_fence::{Testimony, VoteFence},
};

/// What voters say to each other. Each is answered by a `Result`, and both follow their sender's `Option<Reading>`.
#[derive(Serialize, Deserialize)]
pub enum Message {
    Append(AppendEntriesRequest<Types>),
    /// These two are answered by a `Ballot`.
    PreVote(VoteRequest<Types>, Incarnations),
    Vote(VoteRequest<Types>, Incarnations),
    /// The heir stands without a pre-vote, so it learns here what it must know to get votes.
    TransferLeader(TransferLeaderRequest<Types>, Incarnations),
    /// Followed by the image's pieces and an empty one.
    Image(Vote, Progress),
    /// Asks the voter to record these, and then for a `Testified`. It gives that even before its Raft has started.
    Testify(Incarnations),
    /// Asks the voter to take on this vote, which no candidate is after. It says no while it hears from a leader.
    Fence(Vote),
    /// Asks a leader whether its history has what the sender has applied. It answers None if it cannot tell yet.
    Vouch(HistoryMark),
    /// Asks whether this is still the voter's latest vote.
    Follows(Vote),
    /// From a standby to the leader, with the last entry that it has. It has many answers, each an `Option` of a
    /// `standby_file::Frame`, of which the last is None. It needs `ClusterVersion::V8`.
    Copy(Option<LogId>),
}

#[derive(Default, Serialize, Deserialize)]
pub struct Testified {
    pub testimony: Testimony,
    /// The voters' addresses that the witness has heard since it started, and all that it knows.
    pub fresh: Vec<(NodeId, SocketAddr)>,
    pub known: Vec<(NodeId, SocketAddr)>,
    pub incarnations: Incarnations,
}

#[derive(Serialize, Deserialize)]
pub struct Ballot {
    /// None for a candidate that may have counted the vote of a fenced process.
    pub response: Option<VoteResponse<Types>>,
    pub incarnations: Incarnations,
}

/// `AppendResult`, which has no form for the wire of its own.
#[derive(Serialize, Deserialize)]
pub enum Appended {
    Through(Option<LogId>),
    Conflict(LogId),
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for Appended {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(last) => Self::Through(last),
            Err(AppendError::Conflict { log_id, .. }) => Self::Conflict(log_id),
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

#[derive(Clone)]
pub struct Network {
    pub transport: Transport,
    pub vote_fence: Arc<Mutex<VoteFence>>,
    pub backoff: Backoff,
    pub appender: Appender,
    pub register: Register,
    pub absence: AbsenceDetector,
    pub transfers: Arc<Transfers>,
}

pub struct Peer {
    network: Network,
    pub node: NodeId,
    /// Kept between messages, and taken out during one so that a cancelled message cannot leave its answer behind.
    channel: Option<Channel>,
}

impl Network {
    pub fn peer(&self, node: NodeId) -> Peer {
        Peer { network: self.clone(), node, channel: None }
    }
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Peer;

    async fn new_client(&mut self, node: NodeId, _: &EmptyNode) -> Peer {
        self.peer(node)
    }
}

impl Peer {
    pub async fn call<T: DeserializeOwned>(&mut self, message: Message) -> Result<T> {
        let mut channel = self.channel.take().unwrap_or_else(|| self.network.transport.open(self.node, Service::Raft));
        self.send(&mut channel, message).await?;
        let answer = tokio::time::timeout(timeouts::RAFT_ANSWER, self.receive_answer(&mut channel)).await;
        let answer = answer.map_err(|_| Error::unreachable(self.node, "no answer"))??;
        self.channel = Some(channel);
        answer
    }

    /// For a node that does not vote, and a message that has many answers.
    pub async fn begin(&self, message: Message) -> Result<Channel> {
        let mut channel = self.network.transport.open(self.node, Service::Raft);
        channel.send(model::encode(&(None::<Reading>, message))).await.map(|()| channel)
    }

    pub async fn next_answer<T: DeserializeOwned>(&self, channel: &mut Channel) -> Result<T> {
        let answer = tokio::time::timeout(timeouts::RAFT_ANSWER, receive::<(Option<Reading>, Bytes)>(channel)).await;
        model::decode(&answer.map_err(|_| Error::unreachable(self.node, "no answer"))??.1)?
    }

    async fn send(&self, channel: &mut Channel, message: Message) -> Result<()> {
        let reading = self.network.absence.reading();
        self.check_presence()?;
        channel.send(model::encode(&(reading, message))).await
    }

    async fn receive_answer<T: DeserializeOwned>(&self, channel: &mut Channel) -> Result<Result<T>> {
        let (reading, answer): (Option<Reading>, Bytes) = receive(channel).await?;
        self.network.absence.hear_answer(self.node, reading)?;
        self.check_presence()?;
        model::decode(&answer)
    }

    fn check_presence(&self) -> Result<()> {
        self.network.absence.absence().map_or(Ok(()), |absence| Err(Error::internal(absence)))
    }

    async fn canvass(
        &mut self,
        request: VoteRequest<Types>,
        message: impl FnOnce(VoteRequest<Types>) -> Message,
    ) -> Result<VoteResponse<Types>> {
        // A candidate has voted for itself, so the vote fence applies to it too.
        if !self.network.vote_fence.lock().allows(&request.vote, request.last_log_id) {
            return Err(Error::internal(
                "this voter may have forgotten entries, and cannot lead before it has caught up",
            ));
        }
        let ballot: Ballot = self.call(message(request)).await?;
        self.network.register.learn(&ballot.incarnations);
        ballot.response.ok_or_else(|| Error::internal("this candidate had not heard of a voter's restart"))
    }

    async fn send_image(&mut self, vote: Vote, image: SnapshotOf<Types, Image>) -> Result<SnapshotResponse<Types>> {
        let mut channel = self.network.transport.open(self.node, Service::Raft);
        self.send(&mut channel, Message::Image(vote, image.meta)).await?;
        let (mut pieces, mut sent_bytes) = (image.snapshot, 0);
        self.network.transfers.note(self.node, sent_bytes);
        drop(self.network.transfers.are_held.subscribe().wait_for(|are_held| !are_held).await);
        loop {
            let piece;
            (piece, pieces) = blocking(move || Ok((pieces.next().transpose()?.unwrap_or_default(), pieces))).await?;
            let bytes = model::encode(&piece);
            sent_bytes += bytes.len();
            channel.send(bytes).await?;
            self.network.transfers.note(self.node, sent_bytes);
            if piece.is_empty() {
                return self.receive_answer(&mut channel).await?;
            }
        }
    }
}

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Image;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        self.network.appender.check_not_hanging().map_err(unreachable)?;
        Ok(match self.call(Message::Append(request)).await.map_err(unreachable)? {
            Appended::Through(last) => Ok(last),
            Appended::Conflict(log_id) => Err(AppendError::Conflict { log_id, hint: None }),
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        })
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        // Every election that Raft's timer starts begins here. The timer tries again, after a time that it draws anew.
        self.network.appender.check_not_hanging().map_err(unreachable)?;
        if !self.network.backoff.is_over() {
            return Err(unreachable(Error::internal("the last election may still be under way")).into());
        }
        let known = self.network.register.all();
        Ok(self.canvass(request, |request| Message::PreVote(request, known)).await.map_err(unreachable)?)
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let known = self.network.register.at_start_of_election(request.vote.leader_id.term);
        Ok(self.canvass(request, |request| Message::Vote(request, known)).await.map_err(unreachable)?)
    }

    async fn transfer_leader(
        &mut self,
        mut request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        // The heir would wait for entries that cannot leave a disk which has stalled.
        if self.network.appender.writing_for() > timeouts::RAFT_HEARTBEAT {
            request = TransferLeaderRequest::new(*request.from_leader(), *request.to_node_id(), None);
        }
        Ok(self.call(Message::TransferLeader(request, self.network.register.all())).await.map_err(unreachable)?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        image: SnapshotOf<Types, Image>,
        cancelled: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let answer = tokio::select! {
            answer = self.send_image(vote, image) => answer.map_err(|error| unreachable(error).into()),
            closed = cancelled => Err(closed.into()),
        };
        answer.inspect_err(|_| self.network.transfers.give_up(self.node))
    }
}

fn unreachable(error: Error) -> Unreachable<Types> {
    Unreachable::new(&error)
}

pub async fn receive<T: DeserializeOwned>(channel: &mut Channel) -> Result<T> {
    model::decode(&channel.recv().await?.ok_or_else(|| Error::internal("the other node closed the channel"))?)
}

/// Collects the pieces in a nameless file: the state may be larger than the node's memory, and is installed at once.
pub async fn receive_image(channel: &mut Channel, dir: &Path) -> Result<Image> {
    let mut file = tempfile::tempfile_in(dir)?;
    loop {
        let piece: Piece = receive(channel).await?;
        let is_last = piece.is_empty();
        file = blocking(move || {
            let bytes = model::encode(&piece);
            file.write_all(&bytes.len().to_le_bytes())?;
            file.write_all(&crc32fast::hash(&bytes).to_le_bytes())?;
            file.write_all(&bytes).map(|()| file)
        })
        .await?;
        if is_last {
            file.rewind()?;
            let mut file = BufReader::new(file);
            return Ok(Box::new(std::iter::from_fn(move || read_piece(&mut file).transpose())));
        }
    }
}

fn read_piece(file: &mut BufReader<File>) -> io::Result<Option<Piece>> {
    let (mut length, mut sum, mut bytes) = ([0; size_of::<usize>()], [0; size_of::<u32>()], Vec::new());
    file.read_exact(&mut length)?;
    file.read_exact(&mut sum)?;
    file.take(usize::from_le_bytes(length) as u64).read_to_end(&mut bytes)?;
    if crc32fast::hash(&bytes) != u32::from_le_bytes(sum) {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "the state that was received is damaged on the disk"));
    }
    Ok(Some(decode::<Piece>(&bytes)?).filter(|piece| !piece.is_empty()))
}
