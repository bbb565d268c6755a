//! The cluster that a benchmark starts. It uses only what scripts may rely on, so that it can be of any build.

use std::{fs, path::PathBuf, process::Stdio};

use anyhow::{Context, Result, ensure};
use futures::future::BoxFuture;
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde::Deserialize;
use tokio::process::Command;
use workloads::bench::{Launcher, Processes};

use crate::size::Size;

/// A `shardline` binary, and the directory of its cluster.
#[derive(Clone)]
pub struct Build {
    pub binary: PathBuf,
    pub dir: PathBuf,
}

pub struct Local {
    build: Build,
    /// Those that it started with.
    nodes: Vec<LaunchedNode>,
    pub budget: Size,
    pub processes: Processes,
}

/// A part of `cluster.json`.
#[derive(Deserialize)]
struct LaunchedCluster {
    nodes: Vec<LaunchedNode>,
    memory_bytes: Size,
}

#[derive(Deserialize)]
struct LaunchedNode {
    pid: u32,
    dsn: String,
    data: PathBuf,
}

impl Build {
    pub async fn up(&self, options: impl Iterator<Item = String>) -> Result<Local> {
        self.launch("up", options.chain(["--port=0".into()]).collect()).await?;
        let LaunchedCluster { nodes, memory_bytes } = self.describe()?;
        let processes = Processes::watch(nodes.iter().map(|node| node.pid));
        Ok(Local { build: self.clone(), nodes, budget: memory_bytes, processes })
    }

    pub async fn down(&self) -> Result<()> {
        self.launch("down", Vec::new()).await
    }

    async fn launch(&self, verb: &str, options: Vec<String>) -> Result<()> {
        let mut command = Command::new(&self.binary);
        command.args(["cluster", verb, "--dir"]).arg(&self.dir).args(options).stdin(Stdio::null());
        // In a process group of its own, Ctrl-C does not end it with half of the nodes started.
        let output = command.process_group(0).output().await;
        let output = output.with_context(|| format!("cannot run {}", self.binary.display()))?;
        ensure!(output.status.success(), "cluster {verb} failed: {}", String::from_utf8_lossy(&output.stderr).trim());
        Ok(())
    }

    fn describe(&self) -> Result<LaunchedCluster> {
        Ok(serde_json::from_slice(&fs::read(self.dir.join("cluster.json"))?)?)
    }
}

impl Local {
    pub fn dsns(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.dsn.clone()).collect()
    }

    fn signal(&self, node: usize, signal: Signal) -> Result<()> {
        Ok(kill(Pid::from_raw(self.nodes[node].pid as i32), signal)?)
    }
}

impl Launcher for Local {
    fn add(&self, nodes: usize) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            self.build.launch("add", vec![format!("--nodes={nodes}")]).await?;
            self.processes.add(self.build.describe()?.nodes.iter().rev().take(nodes).map(|node| node.pid));
            Ok(())
        })
    }

    fn kill(&self, node: usize) -> Result<()> {
        // This is the last chance to read its CPU time.
        self.processes.cpu_seconds();
        self.signal(node, Signal::SIGKILL)
    }

    fn set_paused(&self, node: usize, paused: bool) -> Result<()> {
        self.signal(node, if paused { Signal::SIGSTOP } else { Signal::SIGCONT })
    }

    fn directories(&self) -> Result<Vec<PathBuf>> {
        Ok(self.build.describe()?.nodes.into_iter().map(|node| node.data).collect())
    }
}
