use std::{
    convert::Infallible,
    fs::{DirBuilder, File, TryLockError},
    io,
    net::SocketAddr,
    os::unix::fs::{DirBuilderExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use catalog::{Catalog, MemberState, Start, TicketLimits};
use coordinator::Coordinator;
use exchange::Exchanges;
use executor::{Executor, Workers};
use flight::FlightFrontend;
use memory::{Backstop, Governor, Tasks, TheNode};
use model::{Error, Result, SqlState};
use session::{Engine, SessionThreads};
use shards::{Policy, Shards};
use tokio::{
    net::{TcpListener, TcpSocket},
    runtime::Handle,
};
use tokio_util::task::AbortOnDropHandle;
use transport::{Secret, Transport};
use web::{Console, Https};

use crate::{
    Tls, ownership,
    postgres::PostgresFrontend,
    probes::{self, ProbedThreads},
    stop::Stop,
};

/// The part of the budget that work may reserve. The rest is for what nobody counts: stacks, the catalog, batches
/// in flight, and pages that the allocator has not yet given back.
const POOL_PERCENT: usize = 50;

/// Other nodes' messages come nowhere near this part of the budget, unless one of those nodes is broken.
const MESSAGES_BUDGET_DIVISOR: usize = 4;

/// The pool has this much, on each thread, for one heavy statement and its share of the short ones. Each can finish
/// in far less, by spilling.
const HEAVY_TICKET_BYTES: usize = 16 << 20;
const SHORT_TICKETS_PER_HEAVY: usize = 4;

/// With fewer, one endless query would stop all other heavy ones. More would only share the same cores.
const HEAVY_TICKETS: (usize, usize) = (2, 16);

/// Clients that may wait to be accepted: all of a large team, reconnecting at once.
const BACKLOG: u32 = 1024;

/// A node that has caught up with its cluster, and takes part in other nodes' queries.
pub struct Server {
    engine: Arc<Engine>,
    postgres: Arc<PostgresFrontend>,
    console: Arc<Console>,
    stop: Stop,
    listener_threads: Handle,
    sql_socket: TcpSocket,
    _http: Option<AbortOnDropHandle<Infallible>>,
    flight: Arc<FlightFrontend>,
    flight_socket: Option<TcpSocket>,
    _locks: [File; 2],
}

pub struct Config {
    pub name: String,
    /// Holds `catalog/`, `shards/`, `spill/`, `history/` and `lock`.
    pub data_dir: PathBuf,
    /// Where other nodes reach this one.
    pub address: SocketAddr,
    pub sql_address: SocketAddr,
    /// Where the console, the metrics and the health checks are served, if anywhere.
    pub http_address: Option<SocketAddr>,
    /// Where Arrow Flight SQL is served, if anywhere.
    pub flight_address: Option<SocketAddr>,
    pub start: Start,
    pub domain: String,
    pub memory_bytes: usize,
    /// Without one, only what is reserved is bounded.
    pub backstop: Option<Backstop>,
    /// The quota for spill files, if it is not to be half of the free space.
    pub spill_bytes: Option<u64>,
    pub workers: Workers,
    pub probed: ProbedThreads,
    /// How many each of the workers' runtimes has, and the one on which the node is started.
    pub threads: usize,
    pub policy: Policy,
    /// With it, clients beyond this machine must use TLS.
    pub tls: Option<Tls>,
    /// With it, other nodes must prove that they hold it too, and clients need passwords.
    pub secret: Option<Arc<Secret>>,
}

/// The threads that serve clients. They are not those on which the node is started, which keep it in the cluster.
pub struct ClientThreads {
    /// These accept connections, log clients in, answer health checks and notice cancel requests. No step of theirs is long.
    pub listener: Handle,
    /// These do whatever a client that has logged in asks for, up to the stages that the `Workers` run.
    pub session: Handle,
}

impl Server {
    /// Waits for as long as a majority of the catalog's voters is down.
    pub async fn start(config: Config, client_threads: ClientThreads) -> Result<Self> {
        let Config { ref name, ref data_dir, address, sql_address, memory_bytes, threads, .. } = config;
        if address.ip().is_unspecified() || address.port() == 0 {
            let message = format!("other nodes cannot reach this one at {address}");
            return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
                .with_hint("Give --listen one of this machine's own addresses, and a fixed port."));
        }
        tracing::info!(%name, %address, memory_bytes, threads, "starting");
        let locks = [lock(data_dir)?, ownership::lock(&data_dir.join("shards"))?];
        let claim = |address| bind(address).map_err(|error| failed(format!("cannot listen on {address}"), error));
        let (sql_socket, flight_socket) = (claim(sql_address)?, config.flight_address.map(claim).transpose()?);

        let (tls, stop) = (config.tls.clone(), Stop::default());
        let (listener_threads, session_threads) = (client_threads.listener, SessionThreads(client_threads.session));
        let console = Console::new(name.clone(), session_threads.clone(), stop.begun.clone());
        let http = config.http_address.map(|address| serve_http(address, &console, tls.as_ref(), &listener_threads));
        let http = http.transpose()?;
        let transport = Transport::bind(address, config.secret.clone())?;
        let history_dir = data_dir.join("history");
        let is_alone = matches!(config.start, Start::Alone);
        let (engine, governor) = assemble(config, transport).await?;
        if is_alone {
            check_is_alone(engine.catalog())?;
        }
        engine.keep_history_in(&history_dir);
        engine.start_deriving(&session_threads);
        engine.start_following(&session_threads);
        if engine.authenticator().lets_nobody_in() {
            tracing::info!("nobody can log in until `shardline admin` has made the first user");
        }
        let flight_tls = tls.as_ref().map(|tls| tls.config(&["h2"]));
        let flight = Arc::new(FlightFrontend::new(
            engine.clone(),
            &governor,
            session_threads.clone(),
            flight_tls,
            stop.begun.clone(),
        ));
        let postgres = Arc::new(PostgresFrontend::new(
            engine.clone(),
            governor.clone(),
            threads,
            session_threads,
            tls,
            stop.clone(),
        ));
        Ok(Self {
            engine,
            postgres,
            console,
            stop,
            listener_threads,
            sql_socket,
            flight,
            flight_socket,
            _http: http,
            _locks: locks,
        })
    }

    pub fn log_statements_slower_than(&self, time: Duration) {
        self.engine.tally().set_slow_after(time);
    }

    /// Only now does the SQL port accept, so a client or a load balancer that gets through can be served.
    ///
    /// Once `asked_to_stop`, running work has `grace` to end. When this returns, the process must end too.
    /// It returns an error at once if the process is fenced.
    pub async fn serve(self, asked_to_stop: impl Future, grace: Duration) -> Result<()> {
        let threads = &self.listener_threads;
        let listener = listen(self.sql_socket, BACKLOG, threads)?;
        self.console.open(self.engine.clone());
        let flight_listener = self.flight_socket.map(|socket| listen(socket, BACKLOG, threads)).transpose()?;
        tracing::info!(sql = %listener.local_addr()?, "serving");
        let mut accepting = Tasks::default();
        accepting.spawn_on(threads, TheNode, self.postgres.clone().serve(listener));
        if let Some(listener) = flight_listener {
            accepting.spawn_on(threads, TheNode, self.flight.clone().serve(listener));
        }
        tokio::select! {
            Some(ended) = accepting.join_next() => return ended.map_err(Error::internal)?,
            fenced = self.engine.catalog().fenced() => return Err(fenced),
            _ = asked_to_stop => accepting.shutdown().await,
        }
        self.stop.carry_out(&self.engine, &self.postgres, &self.flight, grace).await;
        Ok(())
    }
}

/// All of a node but its sockets and its lock, which is what the simulation runs.
pub async fn assemble(config: Config, transport: Transport) -> Result<(Arc<Engine>, Arc<Governor>)> {
    let Config {
        name,
        data_dir,
        address,
        sql_address,
        start,
        domain,
        memory_bytes,
        backstop,
        spill_bytes,
        workers,
        probed,
        threads,
        policy,
        secret,
        ..
    } = config;
    let (catalog_dir, segments_dir) = (data_dir.join("catalog"), data_dir.join("shards"));
    ownership::check(&catalog_dir, &segments_dir)?;
    let governor = Governor::new(memory_bytes / 100 * POOL_PERCENT, data_dir.join("spill"))?;
    files::prepare_node(&data_dir, secret.as_deref(), governor.pool_bytes(), threads);
    backstop.into_iter().for_each(|backstop| governor.set_backstop(backstop.for_threads(threads)));
    match spill_bytes {
        Some(bytes) => governor.set_spill_quota(bytes),
        None => governor.limit_spill_by_free_space(),
    }
    transport.limit_messages(memory_bytes / MESSAGES_BUDGET_DIVISOR);
    transport.count_tunnels_in(governor.account());
    expression::set_value_limit(memory_bytes / expression::VALUES_PER_BUDGET);
    let tickets = ticket_limits(governor.pool_bytes(), threads);
    let catalog = catalog::Config {
        dir: catalog_dir.clone(),
        segments_dir: Some(segments_dir.clone()),
        transport: transport.clone(),
        start,
        name,
        address,
        sql_address,
        domain,
        tickets,
    };
    let catalog = Catalog::open(catalog).await?;
    allow_infinite_times_once_upgraded(&catalog);
    ownership::claim(&catalog_dir, &segments_dir)?;
    memory::spawn(TheNode, ownership::keep_claim(catalog_dir, segments_dir.clone()));
    let shards =
        Shards::open(segments_dir, catalog.clone(), transport.clone(), &governor, workers.short.clone()).await?;
    memory::spawn(TheNode, crate::throttling::inform(governor.throttle().clone(), catalog.clone(), threads));
    probes::start(&transport, &catalog, &shards, probed);
    tokio::select! {
        () = shards.start_keeping(policy, &workers.heavy) => {}
        fenced = catalog.fenced() => return Err(fenced),
    }
    let exchanges = Exchanges::new(transport.clone(), &governor);
    let executor = Executor::start(
        transport.clone(),
        catalog.clone(),
        shards.clone(),
        exchanges,
        governor.clone(),
        workers,
        threads,
    );
    let engine = Engine::start(transport, Coordinator::new(catalog, shards, executor, governor.clone(), threads));
    engine.catalog().say_serving().await;
    Ok((engine, governor))
}

fn allow_infinite_times_once_upgraded(catalog: &Catalog) {
    let (mut changes, catalog) = (catalog.changes(), catalog.clone());
    let is_upgraded = move || catalog.latest().cluster_version() >= model::ClusterVersion::V9;
    expression::allow_infinite_times(is_upgraded());
    memory::spawn(TheNode, async move {
        while !is_upgraded() && changes.changed().await.is_ok() {}
        expression::allow_infinite_times(is_upgraded());
    });
}

fn serve_http(
    address: SocketAddr,
    console: &Arc<Console>,
    tls: Option<&Tls>,
    threads: &Handle,
) -> Result<AbortOnDropHandle<Infallible>> {
    let listener = bind(address).and_then(|socket| listen(socket, BACKLOG, threads));
    let listener = listener.map_err(|error| failed(format!("cannot listen on {address}"), error))?;
    Ok(AbortOnDropHandle::new(memory::spawn_on(
        threads,
        TheNode,
        console.clone().serve(
            listener,
            tls.map(|tls| Https { config: tls.config(&["http/1.1"]), is_self_signed: tls.is_self_signed }),
        ),
    )))
}

/// These threads will learn what happens on the socket, and on every connection that it accepts.
fn listen(socket: TcpSocket, backlog: u32, threads: &Handle) -> io::Result<TcpListener> {
    let _entered = threads.enter();
    socket.listen(backlog)
}

fn ticket_limits(pool_bytes: usize, threads: usize) -> TicketLimits {
    let heavy = (pool_bytes / threads / HEAVY_TICKET_BYTES).clamp(HEAVY_TICKETS.0, HEAVY_TICKETS.1);
    TicketLimits { short: SHORT_TICKETS_PER_HEAVY * heavy, heavy }
}

/// If `--alone` worked in a larger cluster, it would stay in the options until the day of a restore from an old disk.
fn check_is_alone(catalog: &Catalog) -> Result<()> {
    let snapshot = catalog.latest();
    let other = snapshot.members().iter().find(|it| it.id != catalog.me() && it.state == MemberState::Active);
    let Some(other) = other else { return Ok(()) };
    let message = format!("--alone is for a cluster of one, but this node's cluster also has {}", other.name);
    Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
        .with_hint("Give --join the addresses of the other nodes instead."))
}

/// Two processes on one directory would vote twice as one node. The lock ends with the process, however it ends.
pub fn lock(dir: &Path) -> Result<File> {
    let file = make_private(dir).and_then(|()| File::create(dir.join("lock")));
    let file = file.map_err(|error| failed(format!("cannot use {}", dir.display()), error))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => {
            Err(Error::new(SqlState::IO_ERROR, format!("another node is running in {}", dir.display())))
        }
        Err(TryLockError::Error(error)) => Err(failed(format!("cannot lock {}", dir.display()), error)),
    }
}

/// It holds every row, and what is kept of passwords. A mount point or a container's volume exists already, and is open.
fn make_private(dir: &Path) -> io::Result<()> {
    const OWNER_ALONE: u32 = 0o700;
    const STICKY: u32 = 0o1000;
    DirBuilder::new().recursive(true).mode(OWNER_ALONE).create(dir)?;
    let mode = dir.metadata()?.permissions().mode();
    // A sticky one, as /tmp is, is meant to be shared, and closing it would break other programs.
    if mode & 0o077 != 0
        && (mode & STICKY != 0 || std::fs::set_permissions(dir, PermissionsExt::from_mode(OWNER_ALONE)).is_err())
    {
        return Err(io::Error::other("other accounts may use it. Give --data a directory of its own inside it"));
    }
    Ok(())
}

/// Binds without listening, so that a port that is taken shows before the node has joined a cluster.
fn bind(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}

fn failed(what: String, why: io::Error) -> Error {
    Error::new(SqlState::IO_ERROR, format!("{what}: {why}"))
}
