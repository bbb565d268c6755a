//! A PostgreSQL server of our own, from the programs that are installed on this machine.

use std::{
    env, fs,
    os::unix::{
        fs::{MetadataExt, PermissionsExt, chown},
        process::CommandExt,
    },
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;

/// PostgreSQL refuses to run as root, who runs it as this user instead.
const NOBODY: u32 = 65_534;

/// Stopped and deleted when dropped. At first it listens only on a socket in its own directory.
pub struct PrivatePostgres {
    programs: PathBuf,
    dir: TempDir,
    as_nobody: bool,
}

impl PrivatePostgres {
    pub fn start() -> Result<Self> {
        let path = env::var_os("PATH").unwrap_or_default();
        let mut places = [PathBuf::from("/usr/lib/postgresql/15/bin")].into_iter().chain(env::split_paths(&path));
        let programs = places.find(|place| place.join("initdb").exists());
        let programs = programs.context("PostgreSQL is not installed: install version 15, or give --postgres")?;
        let dir = TempDir::with_prefix("shardline-postgres-")?;
        let as_nobody = fs::metadata(&dir)?.uid() == 0;
        if as_nobody {
            chown(&dir, Some(NOBODY), Some(NOBODY))?;
        }
        let server = Self { programs, dir, as_nobody };
        server.run(
            "initdb",
            &[
                "--locale=C",
                "--lc-ctype=C.UTF-8",
                "--encoding=UTF8",
                "--username=postgres",
                "--auth=trust",
                "--no-sync",
            ],
        )?;
        server.start_again("-h ''")?;
        Ok(server)
    }

    /// `mode` is pg_ctl's. After `immediate`, the next start recovers as from a crash.
    pub fn stop(&self, mode: &str) -> Result<()> {
        self.run("pg_ctl", &["stop", "--mode", mode])
    }

    /// With these options of `postgres`, which say where else it listens.
    pub fn start_again(&self, options: &str) -> Result<()> {
        let options = format!("-k {} -c fsync=off -c autovacuum=off -N 500 {options}", self.path().display());
        self.run("pg_ctl", &["start", "--log=log", "-o", &options])
    }

    /// Writes a file of its data directory, which only the server may read.
    pub fn write_file(&self, name: &str, text: &str) -> Result<()> {
        let path = self.data().join(name);
        fs::write(&path, text)?;
        fs::set_permissions(&path, PermissionsExt::from_mode(0o600))?;
        if self.as_nobody {
            chown(&path, Some(NOBODY), Some(NOBODY))?;
        }
        Ok(())
    }

    /// Its data directory.
    pub fn data(&self) -> PathBuf {
        self.path().join("data")
    }

    pub fn dsn(&self) -> String {
        format!("host={} user=postgres", self.path().display())
    }

    /// For a client that speaks the protocol itself.
    pub fn socket(&self) -> PathBuf {
        self.path().join(".s.PGSQL.5432")
    }

    fn path(&self) -> &Path {
        self.dir.path()
    }

    fn run(&self, program: &str, arguments: &[&str]) -> Result<()> {
        let mut command = Command::new(self.programs.join(program));
        command.args(arguments).env("PGDATA", self.data()).env_remove("PGPORT").current_dir(self.path());
        if self.as_nobody {
            command.uid(NOBODY).gid(NOBODY);
        }
        let output = command.output().with_context(|| format!("cannot run {program}"))?;
        ensure!(output.status.success(), "{program} failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }
}

impl Drop for PrivatePostgres {
    fn drop(&mut self) {
        self.stop("immediate").ok();
    }
}
