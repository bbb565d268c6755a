use std::{
    fs::{self, File},
    io::ErrorKind,
    net::{Ipv4Addr, SocketAddr, TcpListener},
    num::NonZeroUsize,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use model::format::Format;
use serde::{Deserialize, Serialize};

use super::ports;
use crate::{
    machine,
    node::explained,
    security::{self, Encryption, FIRST_ADMIN},
    size::Size,
    upkeep::Upkeep,
};

pub const FORMAT: Format =
    Format::new("launcher", include_str!("../../../../compatibility/launcher.versions")).read_from(1);

/// The default budget stays between these. The lower one is what a node is designed to work well in.
const DEFAULT_MEMORY_MIB: (usize, usize) = (128, 8192);

/// In the form that PostgreSQL's clients read.
const PASSWORD_FILE: &str = "pgpass";

/// In the directory of a node that has ever started.
const IDENTITY_FILE: &str = "catalog/identity";

/// What `cluster.json` holds. Scripts rely on each node's `name`, `pid`, `dsn` and `data`.
#[derive(Serialize, Deserialize)]
pub struct Layout {
    format: u16,
    pub nodes: Vec<Member>,
    #[serde(rename = "memory_bytes")]
    pub memory: Size,
    pub threads: usize,
    pub upkeep: Upkeep,
    pub encryption: Encryption,
    /// Of the admin that the launcher made. It is in every `dsn` too.
    pub password: String,
    /// If given, the nodes take turns in this many failure domains. Otherwise they are all in the machine's.
    pub domains: Option<NonZeroUsize>,
    pub host: Ipv4Addr,
    /// The first node's SQL port, or 0 for any free ports.
    pub port: u16,
    /// Once this is set no node is given `--init` again, so a wiped first node cannot found a second cluster.
    pub founded: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    /// Of the process that was started last, which may have ended.
    pub pid: u32,
    pub dsn: String,
    pub data: PathBuf,
    pub log: PathBuf,
    pub listen: SocketAddr,
    pub sql: SocketAddr,
    pub http: SocketAddr,
    pub flight: SocketAddr,
}

impl Member {
    pub fn has_identity(&self) -> bool {
        self.data.join(IDENTITY_FILE).exists()
    }

    /// The number in its name, less one. It is its position until a node is drained.
    pub fn ordinal(&self) -> usize {
        self.name.trim_start_matches('n').parse::<usize>().map_or(0, |number| number.saturating_sub(1))
    }
}

impl Layout {
    /// Has no nodes yet, and the defaults that suit `nodes` of them on this machine.
    pub fn new(nodes: usize, port: u16) -> Self {
        let share_mib = (machine::memory().0 / 2 / nodes) >> 20;
        Self {
            format: FORMAT.version,
            nodes: Vec::new(),
            memory: Size(share_mib.clamp(DEFAULT_MEMORY_MIB.0, DEFAULT_MEMORY_MIB.1) << 20),
            threads: machine::cores().div_ceil(nodes),
            upkeep: Upkeep::default(),
            encryption: Encryption::default(),
            password: security::new_password(),
            domains: None,
            host: if port == 0 { ports::private_loopback() } else { Ipv4Addr::LOCALHOST },
            port,
            founded: false,
        }
    }

    pub fn dsns(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.dsn.clone()).collect()
    }

    pub fn position(&self, name: &str) -> Result<usize> {
        let last = self.nodes.last().map_or("", |node| &node.name);
        let missing = || format!("there is no node {name}: they are {} to {last}", self.nodes[0].name);
        self.nodes.iter().position(|node| node.name == name).with_context(missing)
    }

    pub fn grow_to(&mut self, nodes: usize, directory: &Directory) -> Result<()> {
        let mut free = ports::free(self);
        while self.nodes.len() < nodes {
            let at = self.nodes.last().map_or(0, |last| last.ordinal() + 1);
            let mut next_free = || free.next().context("this machine has no free ports left");
            let sql = if self.port == 0 { next_free()? } else { ports::counted(self, at)? };
            let name = format!("n{}", at + 1);
            let (data, log) = (directory.path.join(&name), directory.path.join(format!("{name}.log")));
            let (listen, http, flight) = (next_free()?, next_free()?, next_free()?);
            self.nodes.push(Member { name, pid: 0, dsn: self.dsn(sql), data, log, listen, sql, http, flight });
        }
        Ok(())
    }

    /// Somebody may have taken these ports while the node was stopped. No other node knows them, so they can change.
    pub fn renew_side_ports(&mut self, at: usize) -> Result<()> {
        let mut free = ports::free(self);
        let node = &mut self.nodes[at];
        for address in [&mut node.http, &mut node.flight] {
            if TcpListener::bind(*address).is_err() {
                *address = free.next().context("this machine has no free ports left")?;
            }
        }
        Ok(())
    }

    pub fn move_sql_ports(&mut self, port: u16) -> Result<()> {
        self.port = port;
        for at in 0..self.nodes.len() {
            let sql = ports::counted(self, self.nodes[at].ordinal())?;
            (self.nodes[at].sql, self.nodes[at].dsn) = (sql, self.dsn(sql));
        }
        Ok(())
    }

    fn dsn(&self, sql: SocketAddr) -> String {
        format!("postgresql://{FIRST_ADMIN}:{}@{sql}/shardline", self.password)
    }

    /// A command that connects, without the password on its command line, where anybody could read it.
    pub fn psql(&self) -> String {
        let Member { data, sql, .. } = &self.nodes[0];
        let passwords = data.with_file_name(PASSWORD_FILE);
        format!("PGPASSFILE={} psql postgresql://{FIRST_ADMIN}@{sql}/shardline", passwords.display())
    }
}

/// A cluster's directory, which no other launcher changes for as long as this lives.
pub struct Directory {
    pub path: PathBuf,
    _lock: File,
}

impl Directory {
    pub fn create(path: &Path) -> Result<Self> {
        fs::create_dir_all(path.join("locks")).with_context(|| format!("cannot create {}", path.display()))?;
        let lock = File::create(path.join("locks/launcher"))?;
        lock.lock()?;
        Ok(Self { path: path.canonicalize()?, _lock: lock })
    }

    pub fn open(path: &Path) -> Result<(Self, Layout)> {
        let missing = || format!("there is no cluster in {}", path.display());
        fs::metadata(path.join("cluster.json")).with_context(missing)?;
        let directory = Self::create(path)?;
        let layout = directory.read()?.with_context(missing)?;
        Ok((directory, layout))
    }

    /// A new cluster would replace the secret of the one whose nodes are here, and could not use their directories.
    pub fn check_described(&self) -> Result<()> {
        if self.path.join("cluster.json").exists() {
            return Ok(());
        }
        for entry in fs::read_dir(&self.path)? {
            let node = entry?.path();
            ensure!(
                !node.join(IDENTITY_FILE).exists(),
                "{} has no cluster.json, but {} holds a node's data. Put cluster.json back, or use another directory",
                self.path.display(),
                node.display()
            );
        }
        Ok(())
    }

    pub fn read(&self) -> Result<Option<Layout>> {
        let file = self.path.join("cluster.json");
        let damaged = || format!("{} is damaged", file.display());
        let json: serde_json::Value = match fs::read(&file) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            text => serde_json::from_slice(&text?).with_context(damaged)?,
        };
        FORMAT.check(json["format"].as_u64(), file.display()).map_err(explained)?;
        let mut layout: Layout = serde_json::from_value(json).with_context(damaged)?;
        layout.format = FORMAT.version;
        // The directory may have been moved or copied, and a copy must not run on the original's data.
        for node in &mut layout.nodes {
            (node.data, node.log) = (self.path.join(&node.name), self.path.join(format!("{}.log", node.name)));
        }
        Ok(Some(layout))
    }

    /// A script that reads the file meanwhile sees the old one or the new one, whole.
    pub fn write(&self, layout: &Layout) -> Result<()> {
        self.replace("cluster.json", &serde_json::to_string_pretty(layout)?)
    }

    pub fn secret_file(&self) -> PathBuf {
        self.path.join("secret")
    }

    /// For a cluster that is yet to be founded.
    pub fn write_credentials(&self, layout: &Layout) -> Result<()> {
        fs::remove_file(self.secret_file()).ok();
        security::new_secret(&self.secret_file())?;
        self.replace(PASSWORD_FILE, &format!("*:*:*:{FIRST_ADMIN}:{}", layout.password))
    }

    fn replace(&self, name: &str, text: &str) -> Result<()> {
        let draft = self.path.join(format!("{name}.new"));
        fs::remove_file(&draft).ok();
        security::write_private(&draft, text)?;
        fs::rename(draft, self.path.join(name))?;
        Ok(File::open(&self.path)?.sync_all()?)
    }
}
