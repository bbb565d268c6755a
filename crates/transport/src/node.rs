//! A node's end of the network: who it is, where the others are, and its connections to them.

use std::{
    collections::HashMap,
    net::SocketAddr,
    sync::{Arc, OnceLock, Weak, atomic::AtomicBool},
    time::Duration,
};

use memory::{Account, TheNode, Throttle};
use model::{Error, NodeId, Result, SqlState};
use parking_lot::Mutex;
use tokio::{
    runtime::{Builder, Handle},
    sync::{Semaphore, oneshot},
};

use crate::{
    Channel, Health, Link, OneWayHandler, Secret, Service, UNIDENTIFIED, WIRE, connection::Connection, detour::Detours,
    frame::Hello, incarnation::Incarnations, relay, socket, ticks,
};

/// For the catalog. Three may be waiting for a sync, while two read the state and one writes the node's own copy.
const DISK_THREADS: usize = 6;

/// Data that may wait for all of the node's sockets together. It comes out of the budget's fixed part.
const NODE_UNSENT_BYTES: usize = 4 << 20;

/// Two connections made within this time of each other are two nodes dialing at once.
const CROSSING_TIME: Duration = Duration::from_secs(2);

/// A handle on the node's network. The I/O thread and all connections end with the last handle, or with `close`.
#[derive(Clone)]
pub struct Transport(pub(crate) Arc<TransportNode>);

pub(crate) struct TransportNode {
    pub unsent: Arc<Semaphore>,
    /// Room for the messages that have arrived in part.
    pub unfinished: Arc<Semaphore>,
    pub active: Arc<ticks::Active>,
    pub health: Health,
    pub incarnations: Arc<Incarnations>,
    pub detours: Detours,
    /// Some peer has pinged on a new connection since the last tick, as it does when its usual one is silent.
    pub was_probed: AtomicBool,
    /// Each connection that this node relays for others holds a clone.
    pub tunnels: Arc<()>,
    pub tunnel_account: OnceLock<Account>,
    pub secret: Option<Arc<Secret>>,
    address: SocketAddr,
    pub io: Handle,
    dialer: Dialer,
    state: Mutex<State>,
    /// Apart from `state`, because connections ask for them while they are locked themselves.
    handlers: Mutex<Handlers>,
}

struct State {
    cluster: u64,
    me: NodeId,
    addresses: HashMap<NodeId, SocketAddr>,
    /// The connection that new traffic takes, by peer and urgency.
    chosen: HashMap<(NodeId, bool), Arc<Connection>>,
    all: Vec<Arc<Connection>>,
    /// The I/O thread runs while this is here.
    running: Option<oneshot::Sender<()>>,
}

#[derive(Default)]
struct Handlers {
    services: HashMap<Service, Handler>,
    one_way: Option<Weak<dyn OneWayHandler>>,
}

type Handler = Arc<dyn Fn(NodeId, Channel) + Send + Sync>;

/// Starts the task that carries a new connection's bytes.
type Dialer = Box<dyn Fn(&Handle, SocketAddr, Hello, Arc<Connection>) + Send + Sync>;

impl Transport {
    /// Listens, and starts the I/O thread. With a secret, it talks to nobody who does not prove to hold it too.
    pub fn bind(listen: SocketAddr, secret: Option<Arc<Secret>>) -> Result<Self> {
        let cannot_listen = |error| Error::new(SqlState::IO_ERROR, format!("cannot listen on {listen}: {error}"));
        let listener = socket::listen(listen).map_err(cannot_listen)?;
        let address = listener.local_addr()?;
        let runtime = Builder::new_current_thread().enable_all().max_blocking_threads(DISK_THREADS).build()?;
        let (running, stopped) = oneshot::channel();
        let ours = secret.clone();
        let dial = move |io: &Handle, address, hello, connection| {
            drop(memory::spawn_on(io, TheNode, socket::dial(address, hello, connection, ours.clone())))
        };
        let transport = Self::new(address, runtime.handle().clone(), Box::new(dial), running, secret);
        memory::spawn_on(runtime.handle(), TheNode, socket::accept_all(listener, Arc::downgrade(&transport.0)));
        memory::spawn_thread("io", TheNode, move || runtime.block_on(stopped))?;
        Ok(transport)
    }

    pub(crate) fn new(
        address: SocketAddr,
        io: Handle,
        dialer: Dialer,
        running: oneshot::Sender<()>,
        secret: Option<Arc<Secret>>,
    ) -> Self {
        let node = Arc::new(TransportNode {
            unsent: Arc::new(Semaphore::new(NODE_UNSENT_BYTES)),
            unfinished: Arc::new(Semaphore::new(Semaphore::MAX_PERMITS)),
            active: Arc::default(),
            health: Health::default(),
            incarnations: Arc::default(),
            detours: Detours::new(),
            was_probed: AtomicBool::new(false),
            tunnels: Arc::default(),
            tunnel_account: OnceLock::new(),
            secret,
            address,
            io,
            dialer,
            state: Mutex::new(State {
                cluster: 0,
                me: UNIDENTIFIED,
                addresses: HashMap::new(),
                chosen: HashMap::new(),
                all: Vec::new(),
                running: Some(running),
            }),
            handlers: Mutex::default(),
        });
        memory::spawn_on(&node.io, TheNode, ticks::run(Arc::downgrade(&node)));
        let (weak, io) = (Arc::downgrade(&node), node.io.clone());
        let relay = move |_, channel| drop(memory::spawn_on(&io, TheNode, relay::serve(weak.clone(), channel)));
        node.handlers.lock().services.insert(Service::Relay, Arc::new(relay));
        Self(node)
    }

    /// Where it listens, with the real port if it was bound to port zero.
    pub fn local_address(&self) -> SocketAddr {
        self.0.address
    }

    /// For all messages together that have arrived in part. The one that exceeds it ends its connection. Call it once.
    pub fn limit_messages(&self, bytes: usize) {
        self.0.unfinished.forget_permits(Semaphore::MAX_PERMITS - bytes);
    }

    /// Where the buffers of the connections that this node relays for others are reserved. Call it once.
    pub fn count_tunnels_in(&self, account: Account) {
        self.0.tunnel_account.get_or_init(|| account);
    }

    pub fn has_secret(&self) -> bool {
        self.0.secret.is_some()
    }

    /// The I/O thread, for timers that must not wait behind a join. Nothing on it may block.
    pub fn io_runtime(&self) -> Handle {
        self.0.io.clone()
    }

    /// From now on it accepts the nodes of this cluster that dial `me`.
    pub fn identify(&self, cluster: u128, me: NodeId) {
        let mut state = self.0.state.lock();
        let identity = (fold(cluster), me);
        if (state.cluster, state.me) != identity {
            (state.cluster, state.me) = identity;
            let outdated: Vec<_> = state.all.iter().filter(|other| other.peer != UNIDENTIFIED).cloned().collect();
            drop(state);
            outdated.iter().for_each(|connection| connection.fail("this node has a new id"));
        }
    }

    /// Waits until a member of some cluster has dialed this address before `identify`, and gives the id that it expected.
    pub async fn sought(&self) -> NodeId {
        let mut sought = self.0.incarnations.sought.subscribe();
        sought.wait_for(Option::is_some).await.ok().and_then(|sought| *sought).expect("the sender is alive")
    }

    /// [`UNIDENTIFIED`] until `identify`.
    pub fn me(&self) -> NodeId {
        self.0.me()
    }

    pub fn health(&self) -> &Health {
        &self.0.health
    }

    /// Where the next connection to `node` goes. Those to an earlier address end soon, unless they are answered.
    pub fn set_address(&self, node: NodeId, address: SocketAddr) {
        let earlier = self.0.state.lock().addresses.insert(node, address);
        if earlier.is_some_and(|earlier| earlier != address) {
            self.0.connections(|it| it.peer == node).iter().for_each(|it| it.activate(&mut it.state.lock()));
        }
    }

    /// These nodes were out of the leader's reach, and are back. This one may be among them.
    ///
    /// Where only one end gave up a connection meanwhile, the other still holds it. So they are all tried now, and not one by
    /// one by the statements of the next minutes, each of which would lose an attempt to the reset.
    pub fn welcome_back(&self, nodes: &[NodeId]) {
        let me = self.me();
        self.0.health.update(|monitor| monitor.hear_of_return(me, nodes));
        let was_away = nodes.contains(&me);
        let was_parted = |peer| ![me, UNIDENTIFIED].contains(&peer) && (was_away || nodes.contains(&peer));
        self.0.connections(|it| was_parted(it.peer)).iter().for_each(|connection| connection.ping());
    }

    /// If the node cannot be reached, `send` and `recv` say so.
    pub fn open(&self, to: NodeId, service: Service) -> Channel {
        self.0.connection(to, service.is_urgent()).open(service)
    }

    /// A channel to whichever node listens at `address`, on a connection of its own.
    pub fn open_address(&self, address: SocketAddr, service: Service) -> Channel {
        self.0.open_address(address, service)
    }

    /// Runs `handler` for every channel that is opened to `service`, in a task on the caller's runtime. Until then
    /// such channels fail, as if the node were down.
    pub fn serve<Serving>(&self, service: Service, handler: impl Fn(NodeId, Channel) -> Serving + Send + Sync + 'static)
    where
        Serving: Future<Output = ()> + Send + 'static,
    {
        let (runtime, handler) = (Handle::current(), Arc::new(handler));
        let spawn = move |from, channel| {
            let handler = handler.clone();
            memory::spawn_on(&runtime, TheNode, async move { handler(from, channel).await });
        };
        let replaced = self.0.handlers.lock().services.insert(service, Arc::new(spawn));
        drop(replaced);
    }

    /// How many nodes it has been told of, itself included.
    pub fn known_nodes(&self) -> usize {
        let (me, state) = (self.me(), self.0.state.lock());
        state.addresses.len() + usize::from(!state.addresses.contains_key(&me))
    }

    pub fn link(&self, to: NodeId) -> Link {
        Link(self.0.connection(to, false))
    }

    /// Waits until background work may send so many bytes to that node, or ask it for them.
    pub async fn pace(&self, throttle: &Arc<Throttle>, to: NodeId, bytes: usize) {
        if throttle.admit_bytes(bytes).await {
            self.0.connection(to, false).time_round_trip(throttle);
        }
    }

    pub fn serve_one_way(&self, handler: Weak<dyn OneWayHandler>) {
        self.0.handlers.lock().one_way = Some(handler);
    }

    /// Leaves the network for good, as a crash would, however many handles are left.
    pub fn close(&self) {
        self.0.close();
    }
}

impl TransportNode {
    pub fn me(&self) -> NodeId {
        self.state.lock().me
    }

    pub fn connections(&self, is_wanted: impl Fn(&Connection) -> bool) -> Vec<Arc<Connection>> {
        self.state.lock().all.iter().filter(|connection| is_wanted(connection)).cloned().collect()
    }

    fn is_open(&self, state: &State) -> bool {
        state.running.is_some() && !self.incarnations.is_fenced()
    }

    pub fn address_of(&self, node: NodeId) -> Option<SocketAddr> {
        self.state.lock().addresses.get(&node).copied()
    }

    pub fn addresses(&self) -> Vec<(NodeId, SocketAddr)> {
        self.state.lock().addresses.iter().map(|(&node, &address)| (node, address)).collect()
    }

    pub fn open_address(self: &Arc<Self>, address: SocketAddr, service: Service) -> Channel {
        let connection = Connection::new(self, UNIDENTIFIED, service.is_urgent(), true);
        let channel = connection.open(service);
        self.dial(&mut self.state.lock(), &connection, UNIDENTIFIED, Some(address));
        channel
    }

    pub fn handler(&self, service: Service) -> Option<Handler> {
        self.handlers.lock().services.get(&service).cloned()
    }

    pub fn one_way_handler(&self) -> Option<Arc<dyn OneWayHandler>> {
        self.handlers.lock().one_way.as_ref()?.upgrade()
    }

    fn connection(self: &Arc<Self>, to: NodeId, urgent: bool) -> Arc<Connection> {
        let mut state = self.state.lock();
        if let Some(connection) = state.chosen.get(&(to, urgent)) {
            return connection.clone();
        }
        let connection = Connection::new(self, to, urgent, true);
        if to == state.me && self.is_open(&state) {
            let other_end = Connection::new(self, to, urgent, false);
            state.all.extend([connection.clone(), other_end.clone()]);
            memory::spawn_on(&self.io, TheNode, socket::short_circuit(connection.clone(), other_end.clone()));
            memory::spawn_on(&self.io, TheNode, socket::short_circuit(other_end, connection.clone()));
        } else {
            let address = state.addresses.get(&to).copied();
            if !self.dial(&mut state, &connection, to, address) {
                return connection;
            }
        }
        state.chosen.insert((to, urgent), connection.clone());
        connection
    }

    pub fn dial_probe(self: &Arc<Self>, probe: &Arc<Connection>, to: NodeId) {
        let mut state = self.state.lock();
        let address = state.addresses.get(&to).copied();
        self.dial(&mut state, probe, to, address);
    }

    /// Says whether there is any hope. If not, the new connection has failed already.
    fn dial(
        self: &Arc<Self>,
        state: &mut State,
        connection: &Arc<Connection>,
        to: NodeId,
        address: Option<SocketAddr>,
    ) -> bool {
        let Some(address) = address.filter(|_| self.is_open(state)) else {
            let why = if self.is_open(state) { "its address is not known" } else { "this node is stopping" };
            connection.state.lock().failure = Some(connection.error(why));
            return false;
        };
        // A call to an address names no node, so that a node of another cluster can answer that it is one.
        let from = if connection.peer == UNIDENTIFIED { UNIDENTIFIED } else { state.me };
        let hello = Hello { version: WIRE.oldest, cluster: state.cluster, from, to, urgent: connection.urgent };
        state.all.push(connection.clone());
        connection.state.lock().dialed_at = Some(address).filter(|_| connection.peer != UNIDENTIFIED);
        match self.detours.relay_to(connection.peer) {
            Some((_, relay)) => {
                connection.state.lock().is_relayed = true;
                memory::spawn_on(
                    &self.io,
                    TheNode,
                    relay::dial(Arc::downgrade(self), relay, hello, connection.clone()),
                );
            }
            None => (self.dialer)(&self.io, address, hello, connection.clone()),
        }
        true
    }

    /// The connection for a node that dialed us, unless it meant another node: addresses get reused.
    pub fn admit(self: &Arc<Self>, hello: Hello) -> Option<Arc<Connection>> {
        let mut state = self.state.lock();
        let ours = hello.from == UNIDENTIFIED || hello.cluster == state.cluster;
        let meant = hello.to == UNIDENTIFIED || hello.to == state.me;
        if state.me == UNIDENTIFIED && hello.from != UNIDENTIFIED && !meant {
            self.incarnations.sought.send_replace(Some(hello.to));
        }
        if !ours || !meant || !self.is_open(&state) {
            return None;
        }
        let connection = Connection::new(self, hello.from, hello.urgent, false);
        state.all.push(connection.clone());
        if hello.to != UNIDENTIFIED && hello.from != UNIDENTIFIED {
            let chosen = state.chosen.entry((hello.from, hello.urgent)).or_insert_with(|| connection.clone()).clone();
            drop(state);
            self.health.update_quietly(|monitor| monitor.heard_from(hello.from));
            // The peer has lost the older connection, perhaps with its power. If so, a ping draws a reset at once.
            if chosen.created.elapsed() > CROSSING_TIME {
                chosen.ping();
            }
        }
        Some(connection)
    }

    pub fn forget(&self, connection: &Connection) {
        self.stop_choosing(connection);
        self.state.lock().all.retain(|other| !std::ptr::eq(&**other, connection));
    }

    pub fn stop_choosing(&self, connection: &Connection) {
        let (mut state, key) = (self.state.lock(), (connection.peer, connection.urgent));
        if state.chosen.get(&key).is_some_and(|chosen| std::ptr::eq(&**chosen, connection)) {
            state.chosen.remove(&key);
        }
    }

    fn close(&self) {
        let mut state = self.state.lock();
        let (_running, all) = (state.running.take(), std::mem::take(&mut state.all));
        drop(state);
        all.iter().for_each(|connection| connection.fail("this node is stopping"));
        let handlers = std::mem::take(&mut *self.handlers.lock());
        drop(handlers);
    }
}

pub(crate) fn fold(cluster: u128) -> u64 {
    cluster as u64 ^ (cluster >> 64) as u64
}

impl Drop for TransportNode {
    fn drop(&mut self) {
        self.close();
    }
}
