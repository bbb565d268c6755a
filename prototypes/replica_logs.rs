//! The critical paths of two ways to commit without files, with nothing but their sockets and syncs.
//!
//!     rustc --edition 2024 -O replica_logs.rs && ./replica_logs DIR (inlined | logs) WRITERS NODES [SYNC_MICROS]
//!
//! Each node appends what it is sent to one file, syncs all that has come meanwhile together, and then answers.
//! `inlined` sends a transaction's rows to five voters and waits for three. `logs` sends each key's rows to its three
//! replicas, waits for all of them, and then sends the voters a record that names the pieces.

use std::{
    env,
    fs::File,
    io::{Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    os::unix::fs::FileExt,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

/// As in the live workload.
const KEYS: usize = 34;
const KEY_BYTES: usize = 100;
const NAME_BYTES: usize = 12;
const LOG_BYTES: u64 = 8 << 20;
const RUN: Duration = Duration::from_secs(2);

static SYNCS: AtomicU64 = AtomicU64::new(0);
static MESSAGES: AtomicU64 = AtomicU64::new(0);
static BYTES: AtomicU64 = AtomicU64::new(0);

fn node(path: String, sync_delay: Duration) -> SocketAddr {
    let (listener, log) = (TcpListener::bind("127.0.0.1:0").unwrap(), File::create(path).unwrap());
    log.write_all_at(&vec![0; LOG_BYTES as usize], 0).and_then(|()| log.sync_all()).unwrap();
    let (address, (sender, receiver)) = (listener.local_addr().unwrap(), mpsc::channel::<(Vec<u8>, Arc<TcpStream>)>());
    thread::spawn(move || {
        let mut offset = 0;
        while let Ok(first) = receiver.recv() {
            let (records, writers): (Vec<_>, Vec<_>) = [first].into_iter().chain(receiver.try_iter()).unzip();
            let bytes = records.concat();
            log.write_all_at(&bytes, offset % LOG_BYTES).and_then(|()| log.sync_data()).unwrap();
            thread::sleep(sync_delay);
            offset += bytes.len() as u64;
            SYNCS.fetch_add(1, Relaxed);
            writers.iter().for_each(|writer| drop((&**writer).write_all(&[1])));
        }
    });
    thread::spawn(move || {
        for stream in listener.incoming() {
            let (stream, sender) = (Arc::new(stream.unwrap()), sender.clone());
            stream.set_nodelay(true).unwrap();
            thread::spawn(move || {
                let mut length = [0; 4];
                while (&*stream).read_exact(&mut length).is_ok() {
                    let mut record = vec![0; u32::from_le_bytes(length) as usize];
                    (&*stream).read_exact(&mut record).unwrap();
                    sender.send((record, stream.clone())).unwrap();
                }
            });
        }
    });
    address
}

/// A connection, and the answers that have yet to be read from it.
struct Link(TcpStream, usize);

impl Link {
    fn send(&mut self, bytes: usize) {
        self.0.write_all(&[&(bytes as u32).to_le_bytes()[..], &vec![7; bytes]].concat()).unwrap();
        self.1 += 1;
        MESSAGES.fetch_add(2, Relaxed);
        BYTES.fetch_add(bytes as u64 + 5, Relaxed);
    }

    fn wait(&mut self) {
        self.0.read_exact(&mut vec![0; std::mem::take(&mut self.1)]).unwrap();
    }
}

fn main() {
    let args: Vec<_> = env::args().collect();
    let number = |at: usize| args.get(at).map_or(0, |text| text.parse::<usize>().unwrap());
    let (is_inlined, writers, delay) = (args[2] == "inlined", number(3), Duration::from_micros(number(5) as u64));
    let start = |name, count| Vec::from_iter((0..count).map(|at| node(format!("{}/{name}{at}", args[1]), delay)));
    let (voters, replicas) = (start("voter", 5), start("replica", if is_inlined { 0 } else { number(4) }));
    let connect = |address: &SocketAddr| {
        let stream = TcpStream::connect(address).unwrap();
        stream.set_nodelay(true).unwrap();
        Link(stream, 0)
    };
    let links = Vec::from_iter((0..writers).map(|_| [&voters, &replicas].map(|all| Vec::from_iter(all.iter().map(connect)))));
    let began = Instant::now();
    let write = |(seed, [mut voters, mut replicas]): (usize, [Vec<Link>; 2])| {
        thread::spawn(move || {
            let (mut random, mut waits) = (seed as u64 + 1, Vec::new());
            while began.elapsed() < RUN {
                let sent = Instant::now();
                if !is_inlined {
                    let mut bytes = vec![0; replicas.len()];
                    for _ in 0..KEYS {
                        random = random.wrapping_mul(6364136223846793005).wrapping_add(1);
                        (0..3).for_each(|copy| bytes[((random >> 33) as usize + 5 * copy) % replicas.len()] += KEY_BYTES);
                    }
                    replicas.iter_mut().zip(bytes).filter(|it| it.1 > 0).for_each(|(link, bytes)| link.send(bytes));
                    replicas.iter_mut().for_each(Link::wait);
                }
                voters.iter_mut().for_each(|link| link.send(KEYS * if is_inlined { KEY_BYTES } else { NAME_BYTES }));
                voters[..3].iter_mut().for_each(Link::wait);
                waits.push(sent.elapsed());
            }
            waits
        })
    };
    let threads = Vec::from_iter(links.into_iter().enumerate().map(write));
    let mut waits = Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().unwrap()));
    waits.sort();
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap();
    let ticks: f64 = stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap()).sum();
    let [syncs, messages, bytes] = [&SYNCS, &MESSAGES, &BYTES].map(|sum| sum.load(Relaxed) as f64 / waits.len() as f64);
    let (rate, median, cpu) = (waits.len() as u64 / RUN.as_secs(), waits[waits.len() / 2], ticks * 1e4 / waits.len() as f64);
    println!("{rate} a second, median {median:.1?}; each: {syncs:.2} syncs, {messages:.0} messages, {bytes:.0} bytes, {cpu:.0} us of CPU");
}
