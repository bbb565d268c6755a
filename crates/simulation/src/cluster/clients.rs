//! Statements and tasks that a test runs on the nodes, and what it asks them.

use std::{
    path::PathBuf,
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::TryStreamExt;
use model::{Result, Value};
use session::{Engine, Outcome};
use sql::SessionCommand;

use super::{Cluster, PATIENCE, PRESENT};

/// When a statement ended, and its last rows. It stays empty if the node dies first.
pub type Reply = Arc<OnceLock<(Duration, Result<Vec<Vec<Value>>>)>>;

/// A statement that waits as a COMMIT does, while the cluster `holds_commits`.
pub const PAUSE: &str = "SHOW search_path";

impl Cluster {
    /// Runs the statements in a new session. The node must be up. A COPY is sent the last batch that was selected.
    pub fn submit(&mut self, machine: usize, text: &str) -> Reply {
        self.submit_as(machine, None, text)
    }

    /// With a name and a password, it logs in first.
    pub fn submit_as(&mut self, machine: usize, login: Option<[&'static str; 2]>, text: &str) -> Reply {
        let now = self.now();
        let node = self.machines[machine - 1].node.as_mut().unwrap();
        let (engine, statements) = (node.engine.get().unwrap().clone(), sql::parse(text).unwrap());
        let reply = Reply::default();
        let (answered, mut held) = (reply.clone(), self.holds_commits.subscribe());
        node.due = now;
        node.process.runtime.spawn(async move {
            let outcome = async {
                let mut session = match login {
                    Some([user, password]) => {
                        engine.log_in(user, password, "simulation", [127, 0, 0, 1].into()).await?
                    }
                    None => engine.session("simulation", "simulation"),
                };
                let (mut rows, mut last_batch) = (Vec::new(), None);
                for statement in &statements {
                    if matches!(statement.session_command(), Some(SessionCommand::Commit))
                        || statement.text().trim() == PAUSE
                    {
                        let _ = held.wait_for(|held| !held).await;
                    }
                    match session.execute(statement, &[]).await? {
                        Outcome::Rows { mut batches, .. } => {
                            while let Some(batch) = batches.try_next().await? {
                                let row = |row| batch.columns().iter().map(|c| Value::from_array(c, row)).collect();
                                rows.extend((0..batch.num_rows()).map(row));
                                last_batch = Some(batch);
                            }
                        }
                        Outcome::CopyIn(mut copy) => {
                            copy.push(last_batch.take().unwrap()).await?;
                            session.finish_copy(copy).await?;
                        }
                        Outcome::Done { .. } => {}
                    }
                }
                Ok(rows)
            };
            let outcome = outcome.await;
            answered.get_or_init(|| (PRESENT.lock().0, outcome));
        });
        reply
    }

    /// Runs a task beside the node's own. The node must be up.
    pub fn spawn_on<F: Future<Output = ()> + Send + 'static>(
        &mut self,
        machine: usize,
        task: impl FnOnce(Arc<Engine>) -> F,
    ) {
        let node = self.machines[machine - 1].node.as_mut().unwrap();
        node.process.runtime.spawn(task(node.engine.get().unwrap().clone()));
    }

    /// The node must be up.
    pub fn suspected_by(&self, machine: usize) -> Vec<model::NodeId> {
        self.machines[machine - 1].node.as_ref().unwrap().engine.get().unwrap().catalog().suspected()
    }

    /// The node must be up.
    pub fn voters_known_to(&self, machine: usize) -> Vec<model::NodeId> {
        self.machines[machine - 1].node.as_ref().unwrap().engine.get().unwrap().catalog().latest().voters().to_vec()
    }

    /// The node must be up.
    pub fn standbys_known_to(&self, machine: usize) -> Vec<usize> {
        let snapshot = self.machines[machine - 1].node.as_ref().unwrap().engine.get().unwrap().catalog().latest();
        self.machines_with_ids(&Vec::from_iter(catalog::standbys(&snapshot)))
    }

    /// Of those that are up.
    pub fn machines_with_ids(&self, ids: &[model::NodeId]) -> Vec<usize> {
        let id_of = |machine: usize| Some(self.machines[machine - 1].node.as_ref()?.engine.get()?.catalog().me());
        Vec::from_iter(self.machines().into_iter().filter(|&it| id_of(it).is_some_and(|id| ids.contains(&id))))
    }

    /// An operator recovers the catalog on a machine whose node is stopped. The command runs beside another node, which is up.
    pub fn recover(&mut self, machine: usize, beside: usize) -> Result<()> {
        let (dir, outcome) = (self.dir_of(machine).join("catalog"), Arc::new(OnceLock::new()));
        let ended = outcome.clone();
        self.spawn_on(beside, |_| async move {
            let recovered = async { catalog::Replayed::open(&dir, catalog::Limits::REAL).await?.recover().await };
            drop(ended.set(recovered.await));
        });
        assert!(self.run_until(PATIENCE, |_| outcome.get().is_some()), "a recovery never ended");
        outcome.get().unwrap().clone().inspect(|()| self.was_recovered = true)
    }

    pub fn segment_files(&self, machine: usize) -> usize {
        let list = |dir: PathBuf| dir.read_dir().into_iter().flatten().map(|entry| entry.unwrap().path());
        list(self.machines[machine - 1].dir.join("shards")).flat_map(list).count()
    }

    pub fn lose_segment_files(&self, machine: usize) {
        let list = |dir: PathBuf| dir.read_dir().into_iter().flatten().map(|entry| entry.unwrap().path());
        let files = list(self.machines[machine - 1].dir.join("shards")).flat_map(list);
        files.for_each(|file| std::fs::remove_file(file).unwrap());
    }

    pub fn execute(&mut self, machine: usize, text: &str) -> Result<Vec<Vec<Value>>> {
        let reply = self.submit(machine, text);
        self.await_reply(&reply)
    }

    #[track_caller]
    pub fn await_reply(&mut self, reply: &Reply) -> Result<Vec<Vec<Value>>> {
        assert!(self.run_until(PATIENCE, |_| reply.get().is_some()), "a statement was never answered");
        reply.get().unwrap().1.clone()
    }
}
